//! Which of a shop's configured `prefixes` remain intercepted once a version is confirmed.
//!
//! `enroll` copies that day's services into the file, beside the ranges that an operator reserves.
//! The policy decides on a service's prefix, and on whatever a breakout rule names
//! (`journal/configured-prefixes.md`).

use std::collections::BTreeSet;
use std::path::Path;

use ipnet::IpNet;
use nestgate_policy::{BreakoutRule, Policy, is_same_name};

use super::lan_rule::list_default_prefixes;
use super::prefixes::{list_private_prefixes, subtract_prefixes};
use super::state_file::StateFile;
use crate::config::GatewayConfig;

/// In the state directory.
const FILE_NAME: &str = "service-prefixes.json";

/// The configured prefixes that some version has listed for a service.
pub(super) struct ServicePrefixes {
    prefixes: BTreeSet<IpNet>,
    file: StateFile,
}

/// Records that the configuration of a new shop has `prefixes` because they are services'.
pub fn save_service_prefixes(state_directory: &Path, prefixes: &[IpNet]) -> anyhow::Result<()> {
    StateFile::new(state_directory.join(FILE_NAME)).write_value(&prefixes)
}

impl ServicePrefixes {
    pub(super) fn load(gateway: &GatewayConfig) -> Self {
        let file = StateFile::new(gateway.state_directory.join(FILE_NAME));
        Self { prefixes: file.load_value().unwrap_or_default(), file }
    }

    /// Adds the services of `policy` that are in `configured`. If the file is lost, a former service
    /// is refused, like a reserved range.
    pub(super) fn record_policy(&mut self, policy: &Policy, configured: &[IpNet]) {
        let previous_count = self.prefixes.len();
        let listed = policy.services().iter().flat_map(|service| &service.prefixes);
        self.prefixes.extend(listed.filter(|prefix| configured.contains(prefix)));
        if self.prefixes.len() > previous_count {
            self.file.save_value(&self.prefixes);
        }
    }

    /// The parts of `configured` that the confirmed `policy` leaves to the file of a shop in `group`.
    pub(super) fn list_reserved_prefixes(
        &self,
        policy: &Policy,
        group: &str,
        configured: &[IpNet],
    ) -> Vec<IpNet> {
        let rules = policy.document().breakout_rules.iter().filter(|rule| {
            rule.groups.is_empty() || rule.groups.iter().any(|it| is_same_name(it, group))
        });
        let breakout = IpNet::aggregate(&rules.flat_map(list_destinations).collect());
        let reserved = configured.iter().filter(|prefix| !self.prefixes.contains(prefix));
        reserved.flat_map(|prefix| subtract_prefixes(*prefix, &breakout)).collect()
    }
}

fn list_destinations(rule: &BreakoutRule) -> Vec<IpNet> {
    if !rule.prefixes.is_empty() {
        return rule.prefixes.clone();
    }
    list_default_prefixes().map(|it| subtract_prefixes(it, &list_private_prefixes())).concat()
}

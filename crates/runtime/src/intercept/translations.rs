//! Ends the host's source translation of the flows that have become tunnel traffic.
//!
//! Such a flow began on an uplink, before its destination was intercepted. The kernel would keep
//! translating it, so its packets would reach the gateway from the uplink's address.

use std::net::IpAddr;

use ipnet::IpNet;
use tracing::{debug, info};

use super::prefixes::RulePlan;
use crate::netlink::conntrack::ConntrackSocket;

/// The destinations that the kernel's rules intercept: sorted, and without overlaps.
#[derive(Default, PartialEq)]
pub(super) struct InterceptedPrefixes(Vec<IpNet>);

impl InterceptedPrefixes {
    pub(super) fn new(plan: &RulePlan) -> Self {
        let mut prefixes = IpNet::aggregate(&plan.prefixes.concat());
        prefixes.sort_by_key(IpNet::network);
        Self(prefixes)
    }

    /// Call this once the rules of `plan` are installed. A translation toward a destination that was
    /// intercepted before is the operator's, and stays.
    pub(super) fn delete_stale_translations(&mut self, plan: &RulePlan) {
        let previous = std::mem::replace(self, Self::new(plan));
        if *self == previous {
            return;
        }
        let is_new = |address| self.contains(address) && !previous.contains(address);
        match ConntrackSocket::open().and_then(|it| it.delete_source_translations(is_new)) {
            Ok(0) => {}
            Ok(flow_count) => info!(flow_count, "ended the NAT of flows that are now intercepted"),
            // A kernel without connection tracking translates nothing.
            Err(error) => debug!(%error, "cannot list the host's address translations"),
        }
    }

    fn contains(&self, address: IpAddr) -> bool {
        let end = self.0.partition_point(|prefix| prefix.network() <= address);
        self.0[..end].last().is_some_and(|prefix| prefix.contains(&address))
    }
}

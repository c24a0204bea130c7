//! The routing rules that repeat the nftables checks of a packet's interface and source address, so
//! that those hold during a firewall reload. A worker cannot tell where a packet has arrived.

use ipnet::IpNet;
use nestgate_wire::Role;

use super::lan::LanRouting;
use super::lan_rule::{
    ADMISSION_PRIORITY, CLAIM_PRIORITY, LanAction, LanRule, UNLISTED_PRIORITY, VERSION_PRIORITY,
};
use super::prefixes::RulePlan;
use super::routing::{Route, UNTRUSTED_TABLE};
use super::{ADMITTED_MARK, RuleInputs, TUN_NAME_PREFIX};

const DROP: LanAction = LanAction::LookUp(UNTRUSTED_TABLE);

impl LanRouting {
    /// Drops the packets for the tunnel that come from an uplink, from an interface outside
    /// `interfaces` or, with segments, from another LAN than that of their source address.
    pub(super) fn add_input_barrier(&mut self, inputs: &RuleInputs, plan: &RulePlan) {
        let listed = &inputs.config.interfaces;
        if inputs.role != Role::Shop && listed.is_empty() {
            return;
        }
        for name in &plan.untrusted_names {
            let rules = LanRule::for_both_families(CLAIM_PRIORITY, DROP);
            self.rules.extend(rules.map(|rule| rule.with_interface(name)));
        }
        if inputs.policy.as_ref().is_some_and(|policy| !policy.document().segments.is_empty()) {
            for (name, source) in &plan.foreign_sources {
                let rule = LanRule::new(CLAIM_PRIORITY, get_default_prefix(*source), DROP);
                self.rules.insert(LanRule { source: Some(*source), ..rule.with_interface(name) });
            }
        }
        if !listed.is_empty() {
            self.add_interface_list(inputs);
        }
        let prefixes = IpNet::aggregate(&plan.prefixes.concat());
        self.routes.extend(prefixes.into_iter().map(|it| Route::for_drop(UNTRUSTED_TABLE, it)));
    }

    /// It names the admitted interfaces, so that it also covers one that appears later.
    fn add_interface_list(&mut self, inputs: &RuleInputs) {
        let rules =
            LanRule::for_both_families(ADMISSION_PRIORITY, LanAction::Goto(VERSION_PRIORITY));
        // The reverse-path filter looks up each packet with its output interface as the input.
        let devices = (0..inputs.workers.len()).map(|index| format!("{TUN_NAME_PREFIX}{index}"));
        for name in devices.chain(inputs.config.interfaces.clone()).chain(["lo".to_owned()]) {
            self.rules.extend(rules.clone().map(|rule| rule.with_interface(&name)));
        }
        if inputs.has_admission_mark() {
            self.rules.extend(rules.map(|rule| rule.with_mark(ADMITTED_MARK)));
        }
        self.rules.extend(LanRule::for_both_families(UNLISTED_PRIORITY, DROP));
        self.rules.extend(LanRule::for_both_families(VERSION_PRIORITY, LanAction::Continue));
    }
}

/// Whether `rule` is one of [`LanRouting::add_input_barrier`].
pub(super) fn is_input_barrier(rule: &LanRule) -> bool {
    rule.action == DROP
        || rule.priority == ADMISSION_PRIORITY
        || (rule.priority, rule.action) == (VERSION_PRIORITY, LanAction::Continue)
}

/// The nftables rules that exempt a connector's flows to servers behind an unlisted interface: the
/// reverse-path lookup of their requests, and their answers if those are translated.
pub(super) fn build_admission_rules(inputs: &RuleInputs) -> Vec<String> {
    if !inputs.has_admission_mark() {
        return Vec::new();
    }
    let answers =
        (!inputs.config.preserve_source).then(|| "ct direction reply ct status snat".into());
    let conditions = answers.into_iter().chain([format!("iifname \"{TUN_NAME_PREFIX}*\"")]);
    conditions.map(|it| format!("{it} meta mark 0 meta mark set {ADMITTED_MARK}")).collect()
}

fn get_default_prefix(prefix: IpNet) -> IpNet {
    super::lan_rule::list_default_prefixes()[usize::from(prefix.addr().is_ipv6())]
}

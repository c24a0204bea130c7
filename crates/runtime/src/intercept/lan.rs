//! Keeps the kernel's rules for the traffic outside the tunnel current.
//!
//! A routing rule names the confirmed version that a shop's kernel has. It outlasts the process and
//! the nftables tables, and no saved firewall restores it. The disk can be older than an acknowledged
//! version, so without that rule the shop forwards nothing until a version is confirmed.

use std::collections::BTreeSet;

use ipnet::IpNet;
use nestgate_wire::{PolicyVersion, Role, hash_with_label};

use super::access::{
    ACCESS_TABLE, DELETE_ACCESS_TABLE, LocalAccess, build_blocking_table, build_set_deletions,
};
use super::input_barrier::is_input_barrier;
use super::lan_rule::{
    CLAIM_PRIORITY, CONTAINMENT_PRIORITY, EXEMPTION_PRIORITY, FORWARDING_BLOCK_PRIORITY, LanAction,
    LanRule, STALE_MARK_PRIORITY, UNROUTED_PRIORITY, VERSION_PRIORITY, list_default_prefixes,
};
use super::prefixes::RulePlan;
use super::routing::{
    CLAIM_TABLE, ICMP_ERROR_TABLE, LAN_TABLES, Route, RoutingTables, UNROUTED_TABLE,
    UNTRUSTED_TABLE, find_first_error,
};
use super::{
    ACCESS_MARK, ACCESS_MARK_MASK, RuleInputs, TUN_NAME_PREFIX, breakout, is_table_absent, run_tool,
};
use crate::reverse_path::ReversePathFilter;

/// The `icmp_range`s of a refusal: "destination unreachable", except for a closed port and an MTU.
const IPV4_REFUSALS: [(u16, u16); 2] = [(0x0300, 0x0302), (0x0305, 0x030f)];
const IPV6_REFUSALS: [(u16, u16); 1] = [(0x0100, 0x0103)];

/// Routing rules, and the routes of the tables that they refer to.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct LanRouting {
    pub(super) rules: BTreeSet<LanRule>,
    pub(super) routes: BTreeSet<Route>,
}

impl LanRouting {
    /// Keeps the packets for a shop's local addresses off its uplinks, and also the refusals for any
    /// other address, because they quote the payload of the refused packet.
    fn for_containment(inputs: &RuleInputs, plan: &RulePlan) -> Self {
        let Self { mut rules, mut routes } = Self::default();
        let create_refusal = |table, prefix| Route { table, ..Route::for_guard(prefix) };
        rules.extend(LanRule::for_both_families(CLAIM_PRIORITY, LanAction::LookUp(CLAIM_TABLE)));
        routes.extend(plan.claimed_prefixes.iter().map(|it| create_refusal(CLAIM_TABLE, *it)));
        // The reverse-path filter looks up the sender of an ARP request or of a packet for the host, with
        // the uplink's address as the source. An unbound socket or an ICMP error has no source yet.
        for &prefix in plan.claimed_prefixes.iter().filter(|prefix| prefix.addr().is_ipv4()) {
            let rule = LanRule::new(STALE_MARK_PRIORITY, prefix, LanAction::LookUpSpecificRoute);
            let create_rule = |source: &IpNet| LanRule { source: Some(*source), ..rule.clone() };
            rules.extend(
                plan.uplink_addresses.iter().map(|it| create_rule(it).with_interface("lo")),
            );
        }
        for &address in &plan.control_prefixes {
            routes.extend([CLAIM_TABLE, UNROUTED_TABLE].map(|it| Route::for_throw(it, address)));
        }
        for &prefix in &plan.contained_prefixes {
            rules.extend([
                LanRule::new(CONTAINMENT_PRIORITY, prefix, LanAction::LookUpSpecificRoute),
                LanRule::new(UNROUTED_PRIORITY, prefix, LanAction::LookUp(UNROUTED_TABLE)),
            ]);
        }
        let ranges = [&IPV4_REFUSALS[..], &IPV6_REFUSALS[..]];
        for (prefix, ranges) in list_default_prefixes().into_iter().zip(ranges) {
            routes.extend([UNROUTED_TABLE, ICMP_ERROR_TABLE].map(|it| create_refusal(it, prefix)));
            let action = LanAction::LookUp(ICMP_ERROR_TABLE);
            let rule = LanRule::new(CONTAINMENT_PRIORITY, prefix, action).with_interface("lo");
            rules.extend(ranges.iter().map(|it| LanRule { icmp_range: Some(*it), ..rule.clone() }));
        }
        routes.extend(plan.inner_prefixes.iter().map(|it| Route::for_throw(ICMP_ERROR_TABLE, *it)));
        let mut routing = Self { rules, routes };
        routing.add_input_barrier(inputs, plan);
        routing
    }

    /// Makes the host forward only the packets to and from the tunnel, and the exempted ones.
    pub(super) fn add_forwarding_block(&mut self) {
        let block = LanRule::for_both_families(FORWARDING_BLOCK_PRIORITY, LanAction::Prohibit);
        self.rules.extend(block.map(|it| LanRule { is_inverted: true, ..it.with_interface("lo") }));
        self.add_exemption(&format!("{TUN_NAME_PREFIX}0"), &list_default_prefixes());
    }

    /// Exempts the packets from `interface_name` to `destinations` from the forwarding block.
    pub(super) fn add_exemption(&mut self, interface_name: &str, destinations: &[IpNet]) {
        let action = LanAction::Goto(CONTAINMENT_PRIORITY);
        let rules = destinations.iter().map(|it| LanRule::new(EXEMPTION_PRIORITY, *it, action));
        self.rules.extend(rules.map(|rule| rule.with_interface(interface_name)));
        self.rules.extend(LanRule::for_both_families(CONTAINMENT_PRIORITY, LanAction::Continue));
    }

    /// Makes the host forward nothing from one of `prefixes` to another.
    fn add_lan_block(&mut self, prefixes: &[IpNet]) {
        for &source in prefixes {
            let destinations =
                prefixes.iter().filter(|it| it.addr().is_ipv6() == source.addr().is_ipv6());
            self.rules.extend(destinations.map(|it| LanRule {
                source: Some(source),
                ..LanRule::new(FORWARDING_BLOCK_PRIORITY, *it, LanAction::Prohibit)
            }));
            self.add_exemption("lo", &list_default_prefixes());
        }
    }

    /// Makes the kernel hold exactly these rules and routes.
    pub(super) fn install(&self, routing: &RoutingTables) -> anyhow::Result<()> {
        let result = routing.set_routes(LAN_TABLES, &routing.list_routes()?, &self.routes);
        routing.set_lan_rules(&self.rules).and(result)
    }
}

/// The mark of the packets that the access table decides on. It names what that table is built from:
/// the policy `version`, and the shop's entry in the inventory.
pub(super) fn compute_access_mark(inputs: &RuleInputs, version: PolicyVersion) -> u32 {
    let entry = (&inputs.group, &inputs.shop_addresses.own_prefixes);
    let entry = serde_json::to_vec(&entry).expect("prefixes have a JSON form");
    let hash = u32::from_be_bytes(hash_with_label(b"access mark", &entry).as_chunks().0[0]);
    ACCESS_MARK | (hash.wrapping_add(version.0 as u32) & !ACCESS_MARK_MASK)
}

/// The access mark of the kernel's confirmed version. It has none after a boot, and two after an
/// interrupted update.
pub(super) fn find_confirmed_mark(rules: &BTreeSet<LanRule>) -> Option<u32> {
    let rules = rules.iter().filter(|rule| rule.priority == VERSION_PRIORITY);
    let mut marks = BTreeSet::from_iter(rules.filter_map(|rule| Some(rule.mark?.0)));
    marks.pop_first().filter(|_| marks.is_empty())
}

/// Installs the rules, and runs each nftables transaction with `run_transaction`.
pub(super) struct LanInstaller<'a, F> {
    pub(super) inputs: &'a RuleInputs,
    pub(super) plan: &'a RulePlan,
    pub(super) routing: &'a RoutingTables,
    /// The last transaction of the access table; `None` while the kernel's table is unknown.
    pub(super) installed_table: &'a mut Option<String>,
    pub(super) run_transaction: F,
}

impl<F: FnMut(&str) -> anyhow::Result<()>> LanInstaller<'_, F> {
    /// Installs the rules of a shop that has no policy in force, or those of a connector.
    pub(super) fn install_unconfirmed_rules(&mut self) -> anyhow::Result<()> {
        let Self { inputs, plan, routing, .. } = *self;
        let mut expected = LanRouting::default();
        let has_barrier = inputs.config.block_when_stopped || !inputs.workers.is_empty();
        if inputs.role != Role::Shop {
            if inputs.needs_forwarding_block() {
                expected.add_forwarding_block();
                // The store's members can reach each other through this host, and only they end the block.
                let action = LanAction::Goto(CONTAINMENT_PRIORITY);
                let addresses = inputs.control_addresses.iter().copied().map(IpNet::from);
                expected
                    .rules
                    .extend(addresses.map(|it| LanRule::new(EXEMPTION_PRIORITY, it, action)));
            }
            if has_barrier {
                expected.add_input_barrier(inputs, plan);
            }
            // Listing a connector's routes takes long.
            return match expected.routes.is_empty() {
                true => routing.set_lan_rules(&expected.rules),
                false => expected.install(routing),
            };
        }
        let mut rules = routing.list_lan_rules()?;
        if let Some(mark) = find_confirmed_mark(&rules) {
            // The configuration and the host's LANs may have changed since that version's rules.
            expected.add_input_barrier(inputs, plan);
            rules.retain(|rule| !is_input_barrier(rule));
            rules.extend(expected.rules);
            let tables = UNTRUSTED_TABLE..=UNTRUSTED_TABLE;
            let results = [
                routing.set_routes(tables, &routing.list_routes()?, &expected.routes),
                routing.set_lan_rules(&rules),
                self.repair_table(mark),
            ];
            return find_first_error(results);
        }
        let own_prefixes = IpNet::aggregate(&inputs.shop_addresses.own_prefixes);
        let blocked_prefixes = (!inputs.needs_forwarding_block()).then_some(&own_prefixes[..]);
        if inputs.config.block_when_stopped {
            expected = LanRouting::for_containment(inputs, plan);
        } else if has_barrier {
            expected.add_input_barrier(inputs, plan);
        }
        match blocked_prefixes {
            Some(prefixes) => expected.add_lan_block(prefixes),
            None => expected.add_forwarding_block(),
        }
        let result = expected.install(routing);
        self.install_table(build_blocking_table(inputs, plan, blocked_prefixes)).and(result)
    }

    /// Installs the rules of the policy in force. Call it once the tunnel's rules have that policy.
    pub(super) fn install_confirmed_rules(&mut self, version: PolicyVersion) -> anyhow::Result<()> {
        let Self { inputs, plan, routing, .. } = *self;
        let mark = compute_access_mark(inputs, version);
        let version_rules =
            LanRule::for_both_families(VERSION_PRIORITY, LanAction::Goto(CLAIM_PRIORITY));
        let stale_rules = LanRule::for_both_families(STALE_MARK_PRIORITY, LanAction::Prohibit);
        let mut expected = LanRouting::for_containment(inputs, plan);
        expected.rules.extend(version_rules.map(|rule| rule.with_mark(mark)));
        let any_mark = Some((ACCESS_MARK, ACCESS_MARK_MASK));
        expected.rules.extend(stale_rules.map(|rule| LanRule { mark: any_mark, ..rule }));

        // Until the table has changed, the kernel accepts the marks of both versions.
        let access = LocalAccess::new(inputs, plan);
        let is_permissive = access == LocalAccess::allow_all();
        let mut interim = routing.list_lan_rules()?;
        // A barrier without its marking rule would refuse allowed packets.
        interim.retain(|rule| !is_permissive || rule.priority == VERSION_PRIORITY);
        let is_added = |rule: &&LanRule| is_permissive || rule.priority <= CLAIM_PRIORITY;
        interim.extend(expected.rules.iter().filter(is_added).cloned());
        routing.set_lan_rules(&interim)?;
        self.install_table(access.transaction)?;

        let mut filter = ReversePathFilter::default();
        let lans = plan.lan_names.iter().filter(|_| !access.routing.rules.is_empty());
        lans.for_each(|lan| filter.validate_by_mark(lan));
        expected.rules.extend(access.routing.rules);
        expected.routes.extend(access.routing.routes);
        expected.routes.extend(breakout::enable_device(routing, plan)?);
        expected.install(routing)
    }

    /// Restores a removed or outdated access table, if the disk has the version with `mark`. If not,
    /// the routing rules refuse what that version's table would decide on.
    fn repair_table(&mut self, mark: u32) -> anyhow::Result<()> {
        let stored_version = self.inputs.policy.as_ref().map(|policy| policy.version());
        let stored_mark = stored_version.map(|version| compute_access_mark(self.inputs, version));
        if self.installed_table.is_some() || stored_mark != Some(mark) {
            return Ok(());
        }
        let listing = run_tool("nft", &["list", "table", ACCESS_TABLE.0, ACCESS_TABLE.1], "");
        if listing.is_ok_and(|text| text.contains(&format!("{mark:#x}"))) {
            *self.installed_table = Some(String::new());
            return Ok(());
        }
        self.install_table(LocalAccess::new(self.inputs, self.plan).transaction)
    }

    fn install_table(&mut self, transaction: String) -> anyhow::Result<()> {
        let is_installed = self.installed_table.take().is_some_and(|it| it == transaction);
        if !is_installed && (transaction != DELETE_ACCESS_TABLE || !is_table_absent(ACCESS_TABLE)?)
        {
            (self.run_transaction)(&(transaction.clone() + &build_set_deletions(&transaction)))?;
        }
        *self.installed_table = Some(transaction);
        Ok(())
    }
}

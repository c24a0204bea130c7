//! Applies the policy to what a shop's kernel routes: between its own LANs, and to the internet.
//!
//! The rules have a table of their own, which stays when the gateway stops. Routing rules refuse
//! the packets that this table has not marked, so its removal opens nothing.

use std::collections::BTreeSet;

use ipnet::IpNet;
use nestgate_policy::{Action, LocalRule, ShopLan};

use super::prefixes::RulePlan;
use super::routing::{LAN_TABLES, LanRule, Route, RoutingTables};
use super::ruleset::{FAMILIES, Family, build_chain, format_list, format_names, format_ports};
use super::{ACCESS_MARK, RuleInputs, breakout};

pub(super) const ACCESS_TABLE: &str = "nestgate_access";
pub(super) const DELETE_ACCESS_TABLE: &str =
    "table inet nestgate_access\ndelete table inet nestgate_access\n";

/// What the kernel needs for the access rules of one shop.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct LocalAccess {
    /// An nftables transaction. It keeps the hooks of an existing table, so no packet misses them.
    pub(super) transaction: String,
    pub(super) routing_rules: BTreeSet<LanRule>,
    routes: BTreeSet<Route>,
}

/// The nftables expressions for the fields of a flow. `{}` stands for `ip` or `ip6`.
struct FlowFields {
    chain: &'static str,
    source: &'static str,
    destination: &'static str,
    port: &'static str,
}

/// Replies have the fields of their flow, so a new rule ends both directions. The
/// destination is that after any address translation.
const TRACKED_FIELDS: FlowFields = FlowFields {
    chain: "tracked",
    source: "ct original {} saddr",
    destination: "ct reply {} saddr",
    port: "ct reply proto-src",
};
/// A packet that belongs to no tracked flow counts as an opener's.
const UNTRACKED_FIELDS: FlowFields = FlowFields {
    chain: "untracked",
    source: "{} saddr",
    destination: "{} daddr",
    port: "th dport",
};

impl LocalAccess {
    /// No table, rules or routes. The kernel then needs no connection tracking either.
    pub(super) fn allow_all() -> Self {
        let transaction = DELETE_ACCESS_TABLE.to_owned();
        Self { transaction, routing_rules: BTreeSet::new(), routes: BTreeSet::new() }
    }

    pub(super) fn new(inputs: &RuleInputs, plan: &RulePlan) -> Self {
        let lan_names = &plan.lan_names;
        let prefixes = &inputs.shop_addresses.own_prefixes;
        let Some(policy) = inputs.policy.as_ref().filter(|_| !prefixes.is_empty()) else {
            return Self::allow_all();
        };
        let group = inputs.group.as_deref().unwrap_or_default();
        let mut rules = policy.list_local_rules(ShopLan { group, prefixes });
        if rules.iter().all(|it| it.rule.action == Action::Allow) {
            rules.clear();
        }
        if rules.is_empty() && policy.document().segments.is_empty() {
            return Self::allow_all();
        }
        let (mut validation, mut marking, mut selection) = (Vec::new(), Vec::new(), Vec::new());
        // With `bridge-nf-call-iptables`, frames within one bridge pass the forward hook too.
        selection.extend(lan_names.iter().map(|name| {
            format!("iifname {name:?} oifname {name:?} meta iifkind \"bridge\" accept")
        }));
        for family @ Family { header, .. } in &FAMILIES {
            let Some(own) = family.format_prefixes(prefixes) else { continue };
            selection.push(format!("{header} daddr {own} {header} saddr {own} goto decide"));
            let Some(lans) = format_names(lan_names) else { continue };
            // A device must not join a segment by taking an address of another LAN.
            validation.push(format!(
                "{header} saddr {own} iifname {lans} fib saddr . iif oif missing drop"
            ));
            let condition = format!("{header} daddr {own} iifname {lans}");
            marking.push(format!("{condition} meta mark 0 meta mark set {ACCESS_MARK}"));
            selection.push(format!("{condition} goto decide"));
        }
        let decision = [
            "ct state invalid,untracked goto untracked",
            "ct state related meta l4proto { icmp, icmpv6 } accept",
            "goto tracked",
        ];
        let mut chains = [
            ("validation", Some("filter hook prerouting priority raw"), validation),
            ("marking", Some("filter hook prerouting priority dstnat + 10"), marking),
            ("selection", Some("filter hook forward priority filter"), selection),
            ("decide", None, decision.map(str::to_owned).into()),
            (TRACKED_FIELDS.chain, None, TRACKED_FIELDS.build_rules(&rules, prefixes)),
            (UNTRACKED_FIELDS.chain, None, UNTRACKED_FIELDS.build_rules(&rules, prefixes)),
        ];
        if rules.is_empty() {
            chains[2..].iter_mut().for_each(|(.., rules)| rules.clear());
        }
        let mut chains = chains.map(|(name, kind, rules)| build_chain(name, kind, &rules)).to_vec();
        let barriers = lan_names.iter().filter(|_| !rules.is_empty()).flat_map(|name| {
            IpNet::aggregate(prefixes).into_iter().map(|prefix| LanRule::for_barrier(name, prefix))
        });
        let (mut routing_rules, mut routes) = (BTreeSet::from_iter(barriers), BTreeSet::new());
        if policy.has_breakout() {
            chains.push(breakout::build_chains());
            routing_rules.extend(breakout::list_rules(plan));
            routes.extend(breakout::list_guard_routes(plan));
        }
        let (table, chains) = (format!("table inet {ACCESS_TABLE}"), chains.join("\n"));
        let transaction = format!("{table}\nflush {table}\n{table} {{\n{chains}\n}}\n");
        Self { transaction, routing_rules, routes }
    }

    /// Installs everything but the nftables table. `device_routes` lead to the breakout thread.
    pub(super) fn set_routing(
        &self,
        routing: &RoutingTables,
        mut device_routes: BTreeSet<Route>,
    ) -> anyhow::Result<()> {
        device_routes.extend(&self.routes);
        routing.set_routes(LAN_TABLES, &routing.list_routes()?, &device_routes)?;
        routing.set_lan_rules(&self.routing_rules)
    }
}

impl FlowFields {
    fn build_rules(&self, rules: &[LocalRule<'_>], own_prefixes: &[IpNet]) -> Vec<String> {
        let translate_rules = |family| {
            rules.iter().filter_map(move |rule| self.translate_rule(family, rule, own_prefixes))
        };
        FAMILIES.iter().flat_map(translate_rules).collect()
    }

    /// Returns `None` if `local_rule` matches no address of `family`.
    fn translate_rule(
        &self,
        family: &Family,
        local_rule: &LocalRule<'_>,
        own_prefixes: &[IpNet],
    ) -> Option<String> {
        let LocalRule { rule, sources, destinations, .. } = local_rule;
        let destinations = destinations.as_deref().unwrap_or(own_prefixes);
        let mut terms = Vec::new();
        for (field, prefixes) in
            [(self.source, sources.as_deref()), (self.destination, Some(destinations))]
        {
            let Some(prefixes) = prefixes else { continue };
            let field = field.replace("{}", family.header);
            terms.push(format!("{field} {}", family.format_prefixes(prefixes)?));
        }
        let protocols = match rule.protocol {
            Some(protocol) => Some(protocol.0.to_string()),
            None => format_list(&["tcp", "udp"]).filter(|_| !rule.ports.is_empty()),
        };
        terms.extend(protocols.map(|protocols| format!("meta l4proto {protocols}")));
        terms.extend(format_ports(&rule.ports).map(|ports| format!("{} {ports}", self.port)));
        let verdict = match rule.action {
            Action::Allow => "accept",
            Action::Deny => "reject with icmpx admin-prohibited",
        };
        Some(format!("{} {verdict}", terms.join(" ")))
    }
}

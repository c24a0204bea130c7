//! Applies the policy to what a shop's kernel routes: between its own LANs, and to the internet.
//!
//! The rules have a table of their own, which stays when the gateway stops. Routing rules refuse
//! the packets that this table has not marked with the confirmed version, so neither its removal nor
//! its replacement by a saved copy opens anything.

mod named_sets;

use ipnet::IpNet;
use nestgate_policy::{Action, LocalRule, Policy, ShopLan};
use nestgate_wire::{PolicyVersion, Role};

use self::named_sets::NamedSets;
pub(super) use self::named_sets::build_set_deletions;
use super::lan::{LanRouting, compute_access_mark};
use super::lan_rule::{BARRIER_PRIORITY, LanAction, LanRule, list_default_prefixes};
use super::prefixes::RulePlan;
use super::ruleset::{FAMILIES, Family, build_chain, format_list, format_names};
use super::{RuleInputs, TUN_NAME_PREFIX, breakout, gateway_access};
use crate::netlink::nftables::TableName;

pub(super) const ACCESS_TABLE: TableName<'_> = TableName("inet", "nestgate_access");
pub(super) const DELETE_ACCESS_TABLE: &str =
    "table inet nestgate_access\ndelete table inet nestgate_access\n";
/// On a canary, it counts the packets that the candidate denies and the stable text allows.
pub(super) const STAGED_DENIAL_CHAIN: &str = "staged_denial";
const REJECTION: &str = "reject with icmpx admin-prohibited";
const FORWARD_CHAIN: &str = "filter hook forward priority filter";

/// What the kernel needs for the access rules of one shop.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct LocalAccess {
    /// An nftables transaction. It keeps the hooks of an existing table, so no packet misses them.
    pub(super) transaction: String,
    pub(super) routing: LanRouting,
}

/// The nftables expressions for the fields of a flow. `{}` stands for `ip` or `ip6`.
struct FlowFields {
    chain: &'static str,
    source: &'static str,
    destination: &'static str,
    /// Each matches some of the flow's packets.
    ports: &'static [&'static str],
}

/// Replies have the fields of their flow, so a new rule ends both directions. The
/// destination is that after any address translation.
const TRACKED_FIELDS: FlowFields = FlowFields {
    chain: "tracked",
    source: "ct original {} saddr",
    destination: "ct reply {} saddr",
    // nft 1.0.6 cannot load its own listing of `ct reply proto-src`, which breaks a saved firewall.
    ports: &["ct direction original th dport", "ct direction reply th sport"],
};
/// A packet that belongs to no tracked flow counts as an opener's.
const UNTRACKED_FIELDS: FlowFields = FlowFields {
    chain: "untracked",
    source: "{} saddr",
    destination: "{} daddr",
    ports: &["th dport"],
};

impl LocalAccess {
    /// No table, rules or routes. The kernel then needs no connection tracking either.
    pub(super) fn allow_all() -> Self {
        let transaction = DELETE_ACCESS_TABLE.to_owned();
        Self { transaction, routing: LanRouting::default() }
    }

    pub(super) fn new(inputs: &RuleInputs, plan: &RulePlan) -> Self {
        let lan_names = &plan.lan_names;
        let prefixes = &inputs.shop_addresses.own_prefixes;
        let Some(policy) = inputs.policy.as_ref().filter(|_| inputs.role == Role::Shop) else {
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
        let mark =
            format!("meta mark 0 meta mark set {}", compute_access_mark(inputs, policy.version()));
        // With `bridge-nf-call-iptables`, frames within one bridge pass the forward hook too. Only
        // those for an address of the bridge or of one of its ports are routed.
        selection.extend(plan.bridge_addresses.iter().filter_map(|(name, addresses)| {
            let format_address =
                |address: &[u8; 6]| address.map(|it| format!("{it:02x}")).join(":");
            let addresses = format_list(&Vec::from_iter(addresses.iter().map(format_address)))?;
            Some(format!("iifname {name:?} oifname {name:?} ether daddr != {addresses} accept"))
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
            marking.push(format!("{condition} {mark}"));
            // The reverse-path filter looks up the opposite direction, which meets the barrier too.
            let reverse = format!("{header} saddr {own} iifname {lans} {mark}");
            marking.extend((!rules.is_empty()).then_some(reverse));
            selection.push(format!("{condition} goto decide"));
        }
        let decision = [
            "ct state invalid,untracked goto untracked",
            "ct state related meta l4proto { icmp, icmpv6 } accept",
            "goto tracked",
        ];
        let stable = policy.get_stable().filter(|_| !rules.is_empty());
        let mut sets = NamedSets::default();
        let mut build_rules = |fields: &FlowFields| {
            let denial =
                stable.map_or(REJECTION.to_owned(), |_| format!("goto {}_stable", fields.chain));
            fields.build_rules(&rules, prefixes, ["accept", &denial], &mut sets)
        };
        let mut chains = [
            ("validation", Some("filter hook prerouting priority raw"), validation),
            ("marking", Some("filter hook prerouting priority dstnat + 10"), marking),
            ("selection", Some(FORWARD_CHAIN), selection),
            ("decide", None, decision.map(str::to_owned).into()),
            (TRACKED_FIELDS.chain, None, build_rules(&TRACKED_FIELDS)),
            (UNTRACKED_FIELDS.chain, None, build_rules(&UNTRACKED_FIELDS)),
        ];
        if rules.is_empty() {
            chains[2..].iter_mut().for_each(|(.., rules)| rules.clear());
        }
        let mut chains = chains.map(|(name, kind, rules)| build_chain(name, kind, &rules)).to_vec();
        if !rules.is_empty() && !prefixes.is_empty() {
            // Before translation, an opener's packet has the fields of its flow.
            chains.extend(gateway_access::build_chains(inputs, plan, "goto untracked"));
        }
        if let Some(stable) = stable {
            chains.extend(build_stable_chains(stable, ShopLan { group, prefixes }, &mut sets));
        }
        if policy.has_breakout() {
            chains.push(breakout::build_chains(inputs, plan));
        }
        let routing = build_routing(inputs, plan, !rules.is_empty(), policy.has_breakout());
        Self { transaction: build_transaction(&sets, &chains), routing }
    }
}

/// The chains for the packets that a candidate denies. They reject every packet.
fn build_stable_chains(stable: &Policy, shop: ShopLan<'_>, sets: &mut NamedSets) -> Vec<String> {
    let (rules, count) = (stable.list_local_rules(shop), format!("goto {STAGED_DENIAL_CHAIN}"));
    let mut chains = Vec::from([TRACKED_FIELDS, UNTRACKED_FIELDS].map(|fields| {
        let mut rules = fields.build_rules(&rules, shop.prefixes, [&count, REJECTION], sets);
        rules.push(count.clone());
        build_chain(&format!("{}_stable", fields.chain), None, &rules)
    }));
    let rule = format!("counter {REJECTION} {}", format_comment(stable.version()));
    chains.push(build_chain(STAGED_DENIAL_CHAIN, None, &[rule]));
    chains
}

pub(super) fn format_comment(version: PolicyVersion) -> String {
    format!("comment \"version {version}\"")
}

fn build_routing(
    inputs: &RuleInputs,
    plan: &RulePlan,
    has_rules: bool,
    has_breakout: bool,
) -> LanRouting {
    let mut routing = LanRouting::default();
    for prefix in IpNet::aggregate(&inputs.shop_addresses.own_prefixes).iter().filter(|_| has_rules)
    {
        let barrier = LanRule::new(BARRIER_PRIORITY, *prefix, LanAction::Prohibit).with_mark(0);
        routing.rules.extend(plan.lan_names.iter().map(|it| barrier.clone().with_interface(it)));
    }
    if has_breakout {
        breakout::add_routing(plan, &mut routing);
    }
    // The rules above name interfaces, so one that appears later forwards nothing until they name it.
    if has_breakout || (has_rules && inputs.config.interfaces.is_empty()) {
        routing.add_forwarding_block();
        let everything = list_default_prefixes();
        for name in plan.inner_names.union(&plan.lan_names) {
            routing.add_exemption(name, &everything);
        }
        let reachable = if has_breakout { &plan.host_prefixes[..] } else { &everything };
        plan.uplink_names.iter().for_each(|name| routing.add_exemption(name, reachable));
    }
    routing
}

/// The transaction for a shop without a confirmed version. It refuses all forwarded packets outside
/// the tunnel or, given `prefixes`, those between them. No LAN reaches the gateway's address in another.
pub(super) fn build_blocking_table(
    inputs: &RuleInputs,
    plan: &RulePlan,
    prefixes: Option<&[IpNet]>,
) -> String {
    let conditions = match prefixes {
        None => {
            vec![format!("iifname != \"{TUN_NAME_PREFIX}*\" oifname != \"{TUN_NAME_PREFIX}*\"")]
        }
        Some(prefixes) => Vec::from_iter(FAMILIES.iter().filter_map(|family| {
            let (header, own) = (family.header, family.format_prefixes(prefixes)?);
            Some(format!("{header} saddr {own} {header} daddr {own}"))
        })),
    };
    // These can be bridged frames. The routing rules refuse those that are routed.
    let mut rules = vec!["meta iifkind \"bridge\" meta oifkind \"bridge\" accept".to_owned()];
    rules.extend(conditions.iter().map(|it| format!("{it} {REJECTION}")));
    let mut chains = vec![build_chain("selection", Some(FORWARD_CHAIN), &rules)];
    if inputs.has_several_lans(plan) {
        chains.extend(gateway_access::build_chains(inputs, plan, REJECTION));
    }
    build_transaction(&NamedSets::default(), &chains)
}

fn build_transaction(sets: &NamedSets, chains: &[String]) -> String {
    let (table, chains) = (format!("table {ACCESS_TABLE}"), chains.join("\n"));
    let (flushes, sets) = (sets.build_flushes(), sets.build_definitions());
    format!("{table}\nflush {table}\n{flushes}{table} {{\n{sets}{chains}\n}}\n")
}

impl FlowFields {
    /// `verdicts` are those for the actions `allow` and `deny`.
    fn build_rules(
        &self,
        rules: &[LocalRule<'_>],
        own_prefixes: &[IpNet],
        verdicts: [&str; 2],
        sets: &mut NamedSets,
    ) -> Vec<String> {
        let pairs = FAMILIES.iter().flat_map(|family| rules.iter().map(move |rule| (family, rule)));
        let translate_rule = |(family, rule): (_, &LocalRule<'_>)| {
            let verdict = verdicts[usize::from(rule.rule.action == Action::Deny)];
            self.translate_rule(family, rule, own_prefixes, verdict, sets)
        };
        pairs.filter_map(translate_rule).flatten().collect()
    }

    /// Returns `None` if `local_rule` matches no address of `family`.
    fn translate_rule(
        &self,
        family: &Family,
        local_rule: &LocalRule<'_>,
        own_prefixes: &[IpNet],
        verdict: &str,
        sets: &mut NamedSets,
    ) -> Option<Vec<String>> {
        let LocalRule { rule, sources, destinations, .. } = local_rule;
        let destinations = destinations.as_deref().unwrap_or(own_prefixes);
        let mut terms = Vec::new();
        for (field, prefixes) in
            [(self.source, sources.as_deref()), (self.destination, Some(destinations))]
        {
            let Some(prefixes) = prefixes else { continue };
            let field = field.replace("{}", family.header);
            terms.push(format!("{field} {}", sets.add_prefixes(family, prefixes)?));
        }
        let protocols = match rule.protocol {
            Some(protocol) => Some(protocol.0.to_string()),
            None if rule.ports.is_empty() => None,
            None => Some(sets.add_list("inet_proto", "{ tcp, udp }".to_owned())),
        };
        terms.extend(protocols.map(|protocols| format!("meta l4proto {protocols}")));
        let terms = terms.join(" ");
        let Some(ports) = sets.add_ports(&rule.ports) else {
            return Some(vec![format!("{terms} {verdict}")]);
        };
        Some(self.ports.iter().map(|field| format!("{terms} {field} {ports} {verdict}")).collect())
    }
}

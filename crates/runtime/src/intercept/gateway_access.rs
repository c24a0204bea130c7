//! Applies a shop's access rules to the flows that end at its gateway's address in another LAN.
//!
//! Linux accepts a packet for any of its addresses on every interface, and forwards none of them.
//! The rules precede destination translation, so they also cover a container's published port.

use ipnet::IpNet;

use super::lan_rule::list_default_prefixes;
use super::prefixes::RulePlan;
use super::ruleset::{FAMILIES, Family, build_chain, format_names};
use super::{RuleInputs, TUN_NAME_PREFIX};

/// The base chain, and the chain that it leads to.
pub(super) const GATEWAY_CHAINS: [&str; 2] = ["gateway_selection", "gateway"];
const HOST_ADDRESS_TYPES: &str = "type { local, broadcast, anycast }";

/// The chains that apply `verdict` to those packets. Without an inventory entry, every address of
/// the host counts as a LAN's.
pub(super) fn build_chains(inputs: &RuleInputs, plan: &RulePlan, verdict: &str) -> [String; 2] {
    let own_prefixes = &inputs.shop_addresses.own_prefixes[..];
    let (is_known, default_prefixes) = (!own_prefixes.is_empty(), list_default_prefixes());
    let prefixes = if is_known { own_prefixes } else { &default_prefixes };
    let on_input_interface = format!("fib daddr . iif {HOST_ADDRESS_TYPES}");
    let get_header = |prefix: &IpNet| FAMILIES[usize::from(prefix.addr().is_ipv6())].header;
    let match_within = |it: &IpNet| format!("{0} saddr {it} {0} daddr {it}", get_header(it));
    let mut selection = Vec::new();
    let mut exemptions = vec![
        "iifname \"lo\"".to_owned(),
        format!("iifname \"{TUN_NAME_PREFIX}*\""),
        "ct direction reply".to_owned(),
        "ct state related meta l4proto { icmp, icmpv6 }".to_owned(),
        format!("icmpv6 type {{ nd-neighbor-solicit, nd-neighbor-advert }} {on_input_interface}"),
        format!("meta l4proto 112 {on_input_interface}"),
    ];
    // A subnet can span several prefixes, and a prefix several LANs. At boot no subnet exists yet.
    let subnets = plan.lan_subnets.iter();
    exemptions.extend(subnets.map(|(lan, it)| format!("iifname {lan:?} {}", match_within(it))));
    exemptions
        .extend(prefixes.iter().map(|it| format!("{} {on_input_interface}", match_within(it))));
    let not_from_lan = format_names(&plan.lan_names).map(|lans| format!("iifname != {lans}"));
    for family @ Family { header, .. } in &FAMILIES {
        let Some(own) = family.format_prefixes(prefixes) else { continue };
        selection.push(format!("{header} daddr {own} fib daddr {HOST_ADDRESS_TYPES} goto gateway"));
        if is_known {
            let conditions = [&on_input_interface, not_from_lan.as_deref().unwrap_or_default()];
            exemptions.extend(conditions.map(|it| format!("{header} saddr != {own} {it}")));
        }
    }
    exemptions.extend(not_from_lan.filter(|_| !is_known));
    let rules = exemptions.iter().map(|condition| format!("{condition} accept"));
    [
        build_chain(
            GATEWAY_CHAINS[0],
            Some("filter hook prerouting priority dstnat - 10"),
            &selection,
        ),
        build_chain(GATEWAY_CHAINS[1], None, &Vec::from_iter(rules.chain([verdict.to_owned()]))),
    ]
}

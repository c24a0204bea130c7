//! Leads a shop's internet traffic through its [breakout thread](crate::breakout), in both directions.
//!
//! Routing rules divert what arrives on a LAN, and refuse what arrives on an uplink for a LAN. A
//! forward chain refuses both too, so neither barrier's removal lets anything pass. The
//! thread sends each allowed packet again with its uplink's mark. Connection tracking sees such a
//! packet twice, so the second pass, which is translated, has a zone per uplink.

use std::collections::BTreeSet;

use nestgate_wire::MAX_PATHS;

use super::lan::LanRouting;
use super::lan_rule::{BREAKOUT_PRIORITY, LanAction, LanRule, list_default_prefixes};
use super::prefixes::RulePlan;
use super::routing::{BREAKOUT_REPLY_TABLE, BREAKOUT_TABLE, DEFAULT_METRIC, Route, RoutingTables};
use super::ruleset::{build_chain, format_list, format_names};
use super::{BREAKOUT_DEVICE, BREAKOUT_MARK, BREAKOUT_REPLY_MARK, RuleInputs, TUN_NAME_PREFIX};

/// The conntrack zone of the first uplink.
pub(crate) const FIRST_ZONE: u16 = 28263;
const ETHERNET_MTU: u32 = 1500;
const MIN_IPV6_MTU: u32 = 1280;

pub(super) fn build_chains(inputs: &RuleInputs, plan: &RulePlan) -> String {
    let indexes = 0..MAX_PATHS as u16;
    let get_mark = |index| BREAKOUT_MARK + u32::from(index);
    let assign_zone = |index| {
        format!("meta mark {} ct original zone set {}", get_mark(index), FIRST_ZONE + index)
    };
    let last_mark = get_mark(indexes.end - 1);
    let zones = format_list(&Vec::from_iter(indexes.clone().map(|index| FIRST_ZONE + index)));
    let is_translated = format!("ct original zone {}", zones.unwrap_or_default());
    [
        ("bypass", "filter hook forward priority filter", build_bypass_rules(inputs, plan)),
        ("zones", "filter hook output priority raw", indexes.map(assign_zone).collect()),
        ("nat", "nat hook postrouting priority srcnat - 1", vec![format!("{is_translated} masquerade")]),
        // Such a packet would keep its LAN address, for which some carriers end the connection.
        (
            "untranslated",
            "filter hook postrouting priority filter",
            vec![format!("meta mark {BREAKOUT_MARK}-{last_mark} ct state invalid,untracked drop")],
        ),
        (
            "replies",
            "filter hook prerouting priority dstnat + 20",
            vec![format!("{is_translated} meta mark set {BREAKOUT_REPLY_MARK}")],
        ),
        (
            "clamp",
            "filter hook forward priority mangle",
            vec![format!(
                "oifname {BREAKOUT_DEVICE:?} tcp flags & syn == syn tcp option maxseg size set rt mtu"
            )],
        ),
    ]
    .map(|(name, kind, rules)| build_chain(&format!("breakout_{name}"), Some(kind), &rules))
    .join("\n")
}

/// Refuses what the kernel would forward between a LAN and an uplink without the thread.
fn build_bypass_rules(inputs: &RuleInputs, plan: &RulePlan) -> Vec<String> {
    // Without `interfaces`, an interface that appears later is a LAN too.
    let lans = match &inputs.config.interfaces[..] {
        [] => Some(format!("!= \"{TUN_NAME_PREFIX}*\"")),
        _ => format_names(&plan.lan_names),
    };
    let Some((lans, uplinks)) = lans.zip(format_names(&plan.uplink_names)) else {
        return Vec::new();
    };
    vec![
        format!("iifname {uplinks} oifname {lans} drop"),
        format!("iifname {lans} oifname {uplinks} reject with icmpx admin-prohibited"),
    ]
}

/// Adds the rules, and the routes that hold without a gateway: local destinations follow the main
/// table, and all others are unreachable. The caller adds the forwarding block.
pub(super) fn add_routing(plan: &RulePlan, routing: &mut LanRouting) {
    let [diversions, replies] = [BREAKOUT_TABLE, BREAKOUT_REPLY_TABLE].map(|table| {
        let refusals = list_default_prefixes().map(|it| Route { table, ..Route::for_guard(it) });
        routing.routes.extend(refusals);
        LanRule::for_both_families(BREAKOUT_PRIORITY, LanAction::LookUp(table))
    });
    for name in &plan.lan_names {
        routing.rules.extend(diversions.clone().map(|rule| rule.with_interface(name)));
    }
    routing.rules.extend(replies.map(|rule| rule.with_mark(BREAKOUT_REPLY_MARK)));
    routing.routes.extend(plan.lan_prefixes.iter().map(|it| Route::for_throw(BREAKOUT_TABLE, *it)));
    routing.add_exemption(BREAKOUT_DEVICE, &list_default_prefixes());
}

/// Enables the device, if it exists, and returns the routes to it. It gets the least MTU of the
/// interfaces, because the thread's sockets do not fragment.
pub(super) fn enable_device(
    routing: &RoutingTables,
    plan: &RulePlan,
) -> anyhow::Result<BTreeSet<Route>> {
    let Ok(interface_index) = nix::net::if_::if_nametoindex(BREAKOUT_DEVICE) else {
        return Ok(BTreeSet::new());
    };
    let names = plan.uplink_names.iter().chain(&plan.lan_names);
    let mtu = names.filter_map(|name| routing.find_mtu(name)).fold(ETHERNET_MTU, u32::min);
    routing.enable_tun_device(interface_index, mtu)?;
    let prefixes = list_default_prefixes().into_iter();
    let prefixes = prefixes.filter(|prefix| prefix.addr().is_ipv4() || mtu >= MIN_IPV6_MTU);
    let routes = prefixes.flat_map(|prefix| {
        [BREAKOUT_TABLE, BREAKOUT_REPLY_TABLE].map(|table| Route {
            table,
            prefix,
            metric: DEFAULT_METRIC,
            interface_index,
            has_gateway: false,
        })
    });
    Ok(routes.collect())
}

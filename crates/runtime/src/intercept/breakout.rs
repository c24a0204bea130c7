//! Leads a shop's internet traffic through its [breakout thread](crate::breakout), in both directions.
//!
//! Routing rules divert what arrives on a LAN, so no removal of an nftables table lets it pass. The
//! thread sends each allowed packet again with its uplink's mark. Connection tracking sees such a
//! packet twice, so the second pass, which is translated, has a zone per uplink.

use std::collections::BTreeSet;

use ipnet::IpNet;
use nestgate_wire::MAX_PATHS;

use super::prefixes::RulePlan;
use super::routing::{
    BREAKOUT_REPLY_TABLE, BREAKOUT_TABLE, DEFAULT_METRIC, LanRule, Route, RoutingTables,
};
use super::ruleset::{build_chain, format_list};
use super::{BREAKOUT_DEVICE, BREAKOUT_MARK, BREAKOUT_REPLY_MARK};

/// The conntrack zone of the first uplink.
const FIRST_ZONE: u32 = 28263;
const ETHERNET_MTU: u32 = 1500;
const MIN_IPV6_MTU: u32 = 1280;

pub(super) fn build_chains() -> String {
    let indexes = 0..MAX_PATHS as u32;
    let assign_zone = |index| {
        format!("meta mark {} ct original zone set {}", BREAKOUT_MARK + index, FIRST_ZONE + index)
    };
    let last_mark = BREAKOUT_MARK + indexes.end - 1;
    let zones = format_list(&Vec::from_iter(indexes.clone().map(|index| FIRST_ZONE + index)));
    let is_translated = format!("ct original zone {}", zones.unwrap_or_default());
    [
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

pub(super) fn list_rules(plan: &RulePlan) -> impl Iterator<Item = LanRule> {
    list_default_prefixes().into_iter().flat_map(|destination| {
        let lans = plan.lan_names.iter().map(move |name| LanRule::for_breakout(name, destination));
        lans.chain([LanRule::for_breakout_reply(destination)])
    })
}

/// The routes that hold without a gateway: local destinations follow the main table, and all others
/// are unreachable.
pub(super) fn list_guard_routes(plan: &RulePlan) -> impl Iterator<Item = Route> {
    let local = plan.lan_prefixes.iter().map(|prefix| Route::for_throw(BREAKOUT_TABLE, *prefix));
    let tables = [BREAKOUT_TABLE, BREAKOUT_REPLY_TABLE].into_iter();
    local.chain(tables.flat_map(|table| {
        list_default_prefixes().map(|prefix| Route { table, ..Route::for_guard(prefix) })
    }))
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

fn list_default_prefixes() -> [IpNet; 2] {
    [IpNet::V4(Default::default()), IpNet::V6(Default::default())]
}

//! Removes the rules that a successor of an earlier release would never update.

use std::collections::BTreeSet;

use super::access::DELETE_ACCESS_TABLE;
use super::lan::LanRouting;
use super::lan_rule::{BARRIER_PRIORITY, BREAKOUT_PRIORITY};
use super::routing::{
    CLAIM_TABLE, Route, RoutingTables, TRANSIT_TABLE, TUN_TABLE, UNTRUSTED_TABLE,
};
use super::run_transaction;

/// Increases when a release adds a table, a routing rule or a kind of route. Releases that report
/// none have 0.
pub(crate) const RULE_FORMAT: u32 = 2;

/// Call it once a successor with `rule_format` and `software_version` has taken over the rules.
pub(crate) fn remove_unknown_rules(rule_format: u32, software_version: &str) -> anyhow::Result<()> {
    if rule_format >= RULE_FORMAT {
        return Ok(());
    }
    let routing = RoutingTables::open()?;
    [false, true].into_iter().try_for_each(|is_ipv6| routing.delete_transit_rules(is_ipv6))?;
    routing.set_routes(TRANSIT_TABLE..=TRANSIT_TABLE, &routing.list_routes()?, &BTreeSet::new())?;
    if !software_version.starts_with("0.1.") {
        let known_priorities = [BARRIER_PRIORITY, BREAKOUT_PRIORITY];
        // It installs its own forwarding block again if it needs one.
        routing.delete_lan_rules(|rule| !known_priorities.contains(&rule.priority))?;
        let routes = routing.list_routes()?;
        return routing.set_routes(CLAIM_TABLE..=UNTRUSTED_TABLE, &routes, &BTreeSet::new());
    }
    LanRouting::default().install(&routing)?;
    let mut guards = routing.list_routes()?;
    guards.retain(|route| *route == Route::for_guard(route.prefix));
    routing.set_routes(TUN_TABLE..=TUN_TABLE, &guards, &BTreeSet::new())?;
    run_transaction(DELETE_ACCESS_TABLE)
}

//! Applies the policy's link rules to the uplinks of one shop.

use nestgate_policy::Policy;
use nestgate_tunnel::PathRules;
use nestgate_wire::{Class, MAX_PATHS};

use crate::budget_exemption::{SessionRules, list_exempt_preferences};
use crate::message::Uplink;

/// What the policy allows on each uplink of a shop in `group`.
pub(crate) fn make_path_rules(
    policy: &Policy,
    group: &str,
    uplinks: &[Option<Uplink>; MAX_PATHS],
) -> SessionRules {
    let paths = uplinks.map(|uplink| {
        uplink.map_or_else(PathRules::default, |Uplink { kind, metered, lowest_class }| PathRules {
            preferences: Class::ALL.map(|class| {
                policy.get_link_preference(group, class, kind).filter(|_| class <= lowest_class)
            }),
            metered,
            is_satellite: kind == nestgate_wire::LinkKind::Satellite,
        })
    });
    SessionRules { paths, exempt_preferences: list_exempt_preferences(policy, group, uplinks) }
}

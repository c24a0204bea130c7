//! Keeps the services that every payment depends on working while a monthly budget sheds their class.
//!
//! Such a flow takes a higher class with the same link rules. If there is none, it stays in its own.
//! That class then uses a shed uplink while it has no other, and only its exempt flows send.

use nestgate_policy::{Policy, Protocol};
use nestgate_proxy::FlowOpening;
use nestgate_tunnel::PathRules;
use nestgate_wire::{Class, MAX_PATHS, PathSignal};

use crate::message::Uplink;
use nestgate_flow::FlowKey;

/// The server ports of DNS over TCP and over TLS.
const EXEMPT_TCP_PORTS: [u16; 2] = [53, 853];
/// The server ports of DNS, of DHCP and DHCPv6 relays, and of NTP, without which TLS fails.
const EXEMPT_UDP_PORTS: [u16; 4] = [53, 67, 547, 123];

/// The rules of one session's paths.
#[derive(Default)]
pub(crate) struct SessionRules {
    pub(crate) paths: [PathRules; MAX_PATHS],
    /// For each class that keeps its exempt flows, its preference of each path without the budgets.
    pub(crate) exempt_preferences: [[Option<u8>; MAX_PATHS]; 4],
}

impl SessionRules {
    /// The rules for the present `signals`, and the classes in which only exempt flows may then send.
    pub(crate) fn select_rules(
        &self,
        signals: &[PathSignal; MAX_PATHS],
    ) -> ([PathRules; MAX_PATHS], [bool; 4]) {
        let mut rules = self.paths;
        let shed_classes = std::array::from_fn(|class| {
            let has_path = |preferences: [Option<u8>; MAX_PATHS]| {
                preferences
                    .iter()
                    .zip(signals)
                    .any(|(rank, signal)| rank.is_some() && signal.is_up())
            };
            let exempt = self.exempt_preferences[class];
            let is_shed = has_path(exempt) && !has_path(self.paths.map(|it| it.preferences[class]));
            for (rules, rank) in rules.iter_mut().zip(exempt).filter(|_| is_shed) {
                rules.preferences[class] = rank;
            }
            is_shed
        });
        (rules, shed_classes)
    }
}

pub(crate) fn is_exempt(key: &FlowKey) -> bool {
    let server_port = if key.is_reply { key.tuple.source } else { key.tuple.destination }.port();
    is_budget_exempt(key.protocol, server_port)
}

/// Whether flows to `server_port` continue on an uplink whose monthly budget sheds their class.
pub fn is_budget_exempt(protocol: Protocol, server_port: u16) -> bool {
    match protocol {
        Protocol::TCP => EXEMPT_TCP_PORTS.contains(&server_port),
        Protocol::UDP => EXEMPT_UDP_PORTS.contains(&server_port),
        _ => false,
    }
}

pub(crate) fn is_exempt_opening(opening: &FlowOpening) -> bool {
    is_exempt(&FlowKey::from_opening(opening))
}

/// See [`SessionRules::exempt_preferences`].
pub(crate) fn list_exempt_preferences(
    policy: &Policy,
    group: &str,
    uplinks: &[Option<Uplink>; MAX_PATHS],
) -> [[Option<u8>; MAX_PATHS]; 4] {
    Class::ALL.map(|class| match find_exempt_class(class, policy, group, uplinks) {
        Some(_) => [None; MAX_PATHS],
        None => list_preferences(class, policy, group, uplinks),
    })
}

/// The lowest class that has the link rules of `class`, and that none of its uplinks sheds.
pub(crate) fn find_exempt_class(
    class: Class,
    policy: &Policy,
    group: &str,
    uplinks: &[Option<Uplink>; MAX_PATHS],
) -> Option<Class> {
    let preferences = list_preferences(class, policy, group, uplinks);
    let permitted = uplinks.iter().zip(preferences).filter_map(|(uplink, rank)| rank.and(*uplink));
    let lowest_class = permitted.map(|uplink| uplink.lowest_class).fold(class, Class::min);
    let mut candidates = Class::ALL[..=lowest_class as usize].iter().copied();
    candidates
        .rfind(|candidate| list_preferences(*candidate, policy, group, uplinks) == preferences)
}

fn list_preferences(
    class: Class,
    policy: &Policy,
    group: &str,
    uplinks: &[Option<Uplink>; MAX_PATHS],
) -> [Option<u8>; MAX_PATHS] {
    uplinks.map(|uplink| policy.get_link_preference(group, class, uplink?.kind))
}

#[cfg(test)]
mod tests {
    use nestgate_wire::{LinkKind, PolicyVersion, SecretKey};

    use super::*;

    /// The class of a bulk DNS query at a shop whose LTE uplink sheds bulk.
    fn select_class(classes_without_satellite: &str) -> Class {
        let key = SecretKey::from_seed([1; 32]).derive_public_key();
        let text = format!(
            "schema = 1\n[[hub]]\nname = 'hub'\naddresses = ['192.0.2.1:7000']\nkey = '{key}'\n\
             [[link_rule]]\nclasses = [{classes_without_satellite}]\ndeny = ['satellite']"
        );
        let policy = Policy::parse(PolicyVersion(1), &text).unwrap();
        let [lte, satellite] = [(LinkKind::Lte, Class::Video), (LinkKind::Satellite, Class::Bulk)]
            .map(|(kind, lowest_class)| Some(Uplink { kind, metered: false, lowest_class }));
        find_exempt_class(Class::Bulk, &policy, "", &[lte, satellite, None, None])
            .unwrap_or(Class::Bulk)
    }

    #[test]
    fn exempt_flow_gains_no_uplink_that_its_class_is_denied() {
        assert_eq!(select_class("'voice'"), Class::Video);
        assert_eq!(select_class("'bulk', 'video'"), Class::Video);
        assert_eq!(select_class("'bulk', 'voice'"), Class::Voice);
        assert_eq!(select_class("'bulk'"), Class::Bulk);
    }
}

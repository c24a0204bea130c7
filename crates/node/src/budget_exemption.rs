//! Keeps the services that every payment depends on working while a monthly budget sheds their class.

use nestgate_policy::{Policy, Protocol};
use nestgate_wire::{Class, MAX_PATHS};

use crate::authorization::FlowKey;
use crate::message::Uplink;

/// The server ports of DNS over TCP and over TLS.
const EXEMPT_TCP_PORTS: [u16; 2] = [53, 853];
/// The server ports of DNS, of DHCP and DHCPv6 relays, and of NTP, without which TLS fails.
const EXEMPT_UDP_PORTS: [u16; 4] = [53, 67, 547, 123];

/// The class in which a flow travels, given that the policy assigns it `class`. An exempt flow takes
/// the class that can use the most of the uplinks which the policy permits to `class`, and no other one.
/// Among those, it takes one that orders them as `class` does, and then the lowest.
pub(crate) fn apply_budget_exemption(
    key: &FlowKey,
    class: Class,
    policy: &Policy,
    group: &str,
    uplinks: &[Option<Uplink>; MAX_PATHS],
) -> Class {
    let server_port = if key.is_reply { key.tuple.source } else { key.tuple.destination }.port();
    let is_exempt = match key.protocol {
        Protocol::TCP => EXEMPT_TCP_PORTS.contains(&server_port),
        Protocol::UDP => EXEMPT_UDP_PORTS.contains(&server_port),
        _ => false,
    };
    if !is_exempt {
        return class;
    }
    let list_ranks =
        |class| uplinks.map(|uplink| policy.get_link_preference(group, class, uplink?.kind));
    let own_ranks = list_ranks(class);
    let rate_class = |candidate: &Class| {
        let ranks = list_ranks(*candidate);
        let usable = (0..MAX_PATHS).filter(|&index| {
            ranks[index].is_some() && uplinks[index].is_some_and(|it| *candidate <= it.lowest_class)
        });
        let is_permitted = usable.clone().all(|index| own_ranks[index].is_some());
        (is_permitted, usable.count(), ranks == own_ranks)
    };
    Class::ALL[..=class as usize].iter().copied().max_by_key(rate_class).unwrap_or(class)
}

#[cfg(test)]
mod tests {
    use nestgate_wire::{FlowTuple, LinkKind, PolicyVersion, SecretKey};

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
        let [source, destination] =
            ["10.128.0.2:4000", "10.0.0.2:53"].map(|it| it.parse().unwrap());
        let key = FlowKey {
            protocol: Protocol::UDP,
            tuple: FlowTuple { source, destination },
            dscp: 0,
            is_reply: false,
            is_class_reversed: false,
            opener_group: None,
        };
        apply_budget_exemption(&key, Class::Bulk, &policy, "", &[lte, satellite, None, None])
    }

    #[test]
    fn exempt_flow_gains_no_uplink_that_its_class_is_denied() {
        assert_eq!(select_class("'voice'"), Class::Video);
        assert_eq!(select_class("'bulk', 'video'"), Class::Video);
        assert_eq!(select_class("'bulk', 'voice'"), Class::Voice);
        assert_eq!(select_class("'bulk'"), Class::Bulk);
    }
}

//! Keeps the services that every payment depends on working while a monthly budget sheds their class.

use nestgate_policy::{Policy, Protocol};
use nestgate_wire::{Class, MAX_PATHS};

use crate::authorization::FlowKey;
use crate::message::Uplink;

/// The server ports of DNS over TCP and over TLS.
const EXEMPT_TCP_PORTS: [u16; 2] = [53, 853];
/// The server ports of DNS, of DHCP and DHCPv6 relays, and of NTP, without which TLS fails.
const EXEMPT_UDP_PORTS: [u16; 4] = [53, 67, 547, 123];

/// The class in which a flow travels, given that the policy assigns it `class`. For an exempt flow,
/// that is the lowest class that can use every uplink which the policy permits to `class`.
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
    let is_permitted =
        |class, uplink: &Uplink| policy.get_link_preference(group, class, uplink.kind).is_some();
    let can_use_uplinks = |candidate: &Class| {
        let mut required = uplinks.iter().flatten().filter(|uplink| is_permitted(class, uplink));
        required.all(|uplink| *candidate <= uplink.lowest_class && is_permitted(*candidate, uplink))
    };
    Class::ALL[..=class as usize].iter().copied().rfind(can_use_uplinks).unwrap_or(class)
}

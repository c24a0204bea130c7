//! Which conntrack zone each uplink has. A flow keeps its public port only within its zone, so an
//! uplink must keep its zone in an upgrade, even if its index changes.

use std::net::IpAddr;

use nestgate_node::breakout::Translation;
use nestgate_wire::{FlowTuple, MAX_PATHS};

use crate::intercept::FIRST_ZONE;
use crate::netlink::conntrack::ConntrackSocket;
use crate::tunnel_socket::Binding;

/// For each index of an uplink, the offset of its zone and of its mark.
#[derive(Clone, Copy)]
pub(super) struct Zones(pub(super) [u16; MAX_PATHS]);

impl Zones {
    /// Gives each uplink the zone that has the most flows with its address.
    pub(super) fn load(conntrack: &ConntrackSocket, bindings: &[Binding]) -> Self {
        let addresses = Vec::from_iter(bindings.iter().take(MAX_PATHS).map(list_addresses));
        let mut flow_counts = [[0; MAX_PATHS]; MAX_PATHS];
        // A kernel that cannot list its entries leaves each uplink the zone of its index.
        _ = conntrack.list_translated_sources(|zone, address| {
            let offset = usize::from(zone.wrapping_sub(FIRST_ZONE));
            // Two modems can give the shop the same address. The tie then keeps the zones in order.
            let uplinks = addresses.iter().zip(&mut flow_counts);
            let counts = uplinks.filter(|(addresses, _)| addresses.contains(&address));
            counts.filter_map(|(_, counts)| counts.get_mut(offset)).for_each(|count| *count += 1);
        });
        Self::assign_offsets(&flow_counts)
    }

    /// `flow_counts` is indexed by uplink and offset.
    fn assign_offsets(flow_counts: &[[usize; MAX_PATHS]; MAX_PATHS]) -> Self {
        let indexes = (0..MAX_PATHS).flat_map(|uplink| (0..MAX_PATHS).map(move |it| (uplink, it)));
        let mut pairs = Vec::from_iter(indexes);
        pairs.sort_by_key(|&(uplink, offset)| {
            (std::cmp::Reverse(flow_counts[uplink][offset]), uplink != offset)
        });
        let mut offsets = [None; MAX_PATHS];
        for (uplink, offset) in pairs {
            if offsets[uplink].is_none() && !offsets.contains(&Some(offset as u16)) {
                offsets[uplink] = Some(offset as u16);
            }
        }
        Self(offsets.map(Option::unwrap_or_default))
    }

    /// A flow that has changed its uplink has an entry in the zone of each, and the latest expires last.
    pub(super) fn find_translation(
        self,
        conntrack: &ConntrackSocket,
        protocol: u8,
        tuple: FlowTuple,
    ) -> Option<Translation> {
        let entries = self.0.into_iter().enumerate().filter_map(|(uplink, offset)| {
            Some((uplink, conntrack.find_entry(protocol, tuple, FIRST_ZONE + offset)?))
        });
        let (uplink, entry) = entries.max_by_key(|(_, it)| (it.has_reply, it.timeout_s))?;
        Some(Translation { uplink, has_reply: entry.has_reply, window_scale: entry.window_scale })
    }
}

/// The addresses to which the kernel can translate the flows of an uplink.
fn list_addresses(binding: &Binding) -> Vec<IpAddr> {
    let all = nix::ifaddrs::getifaddrs().into_iter().flatten();
    let own = all.filter(|it| Some(&it.interface_name) == binding.interface.as_ref());
    let ips = own.filter_map(|it| {
        let address = it.address?;
        let ipv4 = address.as_sockaddr_in().map(|it| IpAddr::from(it.ip()));
        ipv4.or(address.as_sockaddr_in6().map(|it| it.ip().into()))
    });
    ips.chain(binding.address).collect()
}

#[test]
fn uplink_gets_the_zone_of_its_flows_or_else_of_its_index() {
    assert_eq!(Zones::assign_offsets(&[[0; 4]; 4]).0, [0, 1, 2, 3]);
    assert_eq!(Zones::assign_offsets(&[[0; 4], [1, 0, 0, 0], [0; 4], [0; 4]]).0, [1, 0, 2, 3]);
    assert_eq!(
        Zones::assign_offsets(&[[1, 0, 5, 0], [2, 0, 0, 0], [0; 4], [0; 4]]).0,
        [2, 0, 1, 3]
    );
}

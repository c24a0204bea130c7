//! Which of a shop's interfaces and routes are local, and which lead to an uplink.
//!
//! An uplink's DHCP server or router chooses its subnet and can add any route (RFC 3442, RFC 4191),
//! so no route through an uplink may take a destination out of the tunnel.

use std::collections::BTreeSet;
use std::net::IpAddr;

use nix::net::if_::{if_indextoname, if_nametoindex};

use super::lan_rule::MAX_DEFAULT_PREFIX_LENGTH;
use super::routing::{LOOPBACK_INDEX, MAIN_TABLE, Route};

/// The roles of the host's interfaces at one moment. All sets hold interface indexes.
pub(super) struct Interfaces {
    /// Those that `[intercept]` lists.
    lans: BTreeSet<u32>,
    /// Those that an `[[uplink]]` names, and all others that are no LAN and have a default route or a
    /// `bind_address`.
    uplinks: BTreeSet<u32>,
    with_default_route: BTreeSet<u32>,
    /// If an `[[uplink]]` has no `interface`, every interface that is no LAN can be that uplink.
    has_unnamed_uplink: bool,
}

impl Interfaces {
    /// `uplink_names` has the `interface` of each `[[uplink]]`.
    pub(super) fn detect(
        lan_names: &[String],
        uplink_names: &[Option<String>],
        routes: &BTreeSet<Route>,
    ) -> Self {
        let find_index = |name: &String| if_nametoindex(name.as_str()).ok();
        let mut uplinks: BTreeSet<_> =
            uplink_names.iter().flatten().filter_map(find_index).collect();
        let lans = &lan_names.iter().filter_map(find_index).collect::<BTreeSet<_>>() - &uplinks;
        let defaults = routes.iter().filter(|route| {
            route.prefix.prefix_len() <= MAX_DEFAULT_PREFIX_LENGTH
                && route.interface_index != LOOPBACK_INDEX
                && !route.is_own()
        });
        let with_default_route = defaults.map(|route| route.interface_index).collect();
        uplinks.extend(&with_default_route - &lans);
        Self { lans, uplinks, with_default_route, has_unnamed_uplink: uplink_names.contains(&None) }
    }

    /// Makes the interface that has `address` an uplink, unless it is a LAN.
    pub(super) fn add_uplink_with_address(&mut self, address: IpAddr, routes: &BTreeSet<Route>) {
        let is_local = |it: &&Route| {
            it.table == u32::from(libc::RT_TABLE_LOCAL) && it.prefix == address.into()
        };
        let indexes = routes.iter().filter(is_local).map(|route| route.interface_index);
        self.uplinks.extend(indexes.filter(|it| *it != LOOPBACK_INDEX && !self.lans.contains(it)));
    }

    /// Whether `route` is in the main table, and certainly stays within the shop.
    pub(super) fn is_local(&self, route: &Route) -> bool {
        let index = &route.interface_index;
        let is_local = if self.lans.contains(index) {
            !(route.has_gateway && self.with_default_route.contains(index))
        } else {
            !self.has_unnamed_uplink && !self.uplinks.contains(index)
        };
        is_local && route.table == MAIN_TABLE
    }

    /// Whether `route` is the subnet of an interface that `[intercept]` lists.
    pub(super) fn is_lan_subnet(&self, route: &Route) -> bool {
        self.lans.contains(&route.interface_index) && !route.has_gateway
    }

    pub(super) fn is_uplink(&self, interface_index: u32) -> bool {
        self.uplinks.contains(&interface_index)
    }

    pub(super) fn list_uplink_names(&self) -> impl Iterator<Item = String> {
        self.uplinks.iter().copied().filter_map(find_interface_name)
    }
}

/// Each destination of the main table, with its interface.
pub(crate) fn list_host_routes() -> anyhow::Result<Vec<(ipnet::IpNet, String)>> {
    let routes = super::routing::RoutingTables::open()?.list_routes()?;
    let routes = routes.into_iter().filter(|route| route.table == MAIN_TABLE);
    Ok(routes
        .filter_map(|it| Some((it.prefix, find_interface_name(it.interface_index)?)))
        .collect())
}

pub(super) fn find_interface_name(index: u32) -> Option<String> {
    if_indextoname(index).ok()?.into_string().ok()
}

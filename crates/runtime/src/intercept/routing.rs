//! The gateway's routing rules, routes and link settings in the kernel.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::Context;
use ipnet::IpNet;
use netlink_packet_core::{NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};

use super::{BYPASS_MARK, BYPASS_MASK, PROXY_MARK, TUN_MTU};
use crate::netlink::{HEADER_LENGTH, RouteSocket};

/// Delivers packets with [`PROXY_MARK`] locally. It has no default route, because with
/// `src_valid_mark=1` that would make every source address look like the host's own.
pub(super) const PROXY_TABLE: u32 = 28263;
/// Leads to the TUN devices.
pub(super) const TUN_TABLE: u32 = 28264;
/// No rule refers to it. A connector publishes in it the routes for a routing daemon to announce.
pub(super) const PUBLISHED_TABLE: u32 = 28265;
pub(super) const MAIN_TABLE: u32 = libc::RT_TABLE_MAIN as u32;
/// The metric that the kernel gives an IPv6 route by default.
pub(super) const DEFAULT_METRIC: u32 = 1024;
pub(super) const LOOPBACK_INDEX: u32 = 1;
/// Indexed by `is_ipv6`.
const FAMILIES: [AddressFamily; 2] = [AddressFamily::Inet, AddressFamily::Inet6];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) table: u32,
    pub(super) prefix: IpNet,
    pub(super) metric: u32,
    /// That of the first next hop, if there are several.
    pub(super) interface_index: u32,
    pub(super) has_gateway: bool,
}

pub(super) struct RoutingTables(RouteSocket);

impl RoutingTables {
    pub(super) fn open() -> anyhow::Result<Self> {
        RouteSocket::open().map(Self).context("cannot open an rtnetlink socket")
    }

    /// The unicast and local routes of all tables.
    pub(super) fn list_routes(&self) -> anyhow::Result<BTreeSet<Route>> {
        let mut routes = BTreeSet::new();
        let request = RouteNetlinkMessage::GetRoute(RouteMessage::default());
        let result = self.0.send_request(request, NLM_F_DUMP, |answer| {
            if let RouteNetlinkMessage::NewRoute(message) = answer {
                routes.extend(parse_route(message));
            }
        });
        result.context("cannot list the routes").map(|()| routes)
    }

    /// Makes the gateway's tables hold exactly `expected`, given the kernel's `present` routes.
    pub(super) fn set_routes(
        &self,
        present: &BTreeSet<Route>,
        expected: &BTreeSet<Route>,
    ) -> anyhow::Result<()> {
        for route in expected.difference(present) {
            let request = RouteNetlinkMessage::NewRoute(build_route(route));
            self.send_change(request, NLM_F_CREATE | NLM_F_REPLACE, &[])
                .with_context(|| format!("cannot add {route:?}"))?;
        }
        let is_own = |route: &&Route| (PROXY_TABLE..=PUBLISHED_TABLE).contains(&route.table);
        for route in present.difference(expected).filter(is_own) {
            self.send_change(RouteNetlinkMessage::DelRoute(build_route(route)), 0, &[libc::ESRCH])
                .with_context(|| format!("cannot delete {route:?}"))?;
        }
        Ok(())
    }

    pub(super) fn enable_tun_device(&self, interface_index: u32) -> anyhow::Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = interface_index;
        link.header.flags = LinkFlags::Up;
        link.header.change_mask = LinkFlags::Up;
        link.attributes.push(LinkAttribute::Mtu(TUN_MTU.into()));
        self.send_change(RouteNetlinkMessage::SetLink(link), 0, &[])
            .with_context(|| format!("cannot enable the interface with index {interface_index}"))
    }

    /// Adds the routing rules that are missing.
    pub(super) fn add_rules(&self, is_ipv6: bool) -> anyhow::Result<()> {
        for rule in build_rules(FAMILIES[usize::from(is_ipv6)]) {
            let request = RouteNetlinkMessage::NewRule(rule);
            self.send_change(request, NLM_F_CREATE | NLM_F_EXCL, &[libc::EEXIST])
                .context("cannot add a routing rule")?;
        }
        Ok(())
    }

    /// Removes the routing rules and the routes.
    pub(super) fn remove_all(&self) -> anyhow::Result<()> {
        let absent = [libc::ENOENT, libc::EAFNOSUPPORT];
        for rule in FAMILIES.into_iter().flat_map(build_rules) {
            self.send_change(RouteNetlinkMessage::DelRule(rule), 0, &absent)
                .context("cannot delete a routing rule")?;
        }
        self.set_routes(&self.list_routes()?, &BTreeSet::new())
    }

    fn send_change(
        &self,
        request: RouteNetlinkMessage,
        flags: u16,
        ignored_errors: &[i32],
    ) -> io::Result<()> {
        match self.0.send_request(request, NLM_F_ACK | flags, drop) {
            Err(error) if error.raw_os_error().is_some_and(|it| ignored_errors.contains(&it)) => {
                Ok(())
            }
            result => result,
        }
    }
}

/// Whether a notification of type `kind` concerns a route of the main table.
pub(super) fn is_main_table_change(kind: u16, message: &[u8]) -> bool {
    // The fifth byte of `rtmsg` is the table.
    [libc::RTM_NEWROUTE, libc::RTM_DELROUTE].contains(&kind)
        && message.get(HEADER_LENGTH + 4) == Some(&libc::RT_TABLE_MAIN)
}

fn build_rules(family: AddressFamily) -> [RuleMessage; 2] {
    let build_rule = |priority, table, flags, mark, mask| {
        let mut rule = RuleMessage::default();
        rule.header.family = family;
        rule.header.action = RuleAction::ToTable;
        rule.header.flags = flags;
        rule.attributes = vec![
            RuleAttribute::Priority(priority),
            RuleAttribute::Table(table),
            RuleAttribute::FwMark(mark),
            RuleAttribute::FwMask(mask),
            RuleAttribute::Protocol(RouteProtocol::Kernel),
        ];
        rule
    };
    [
        build_rule(90, PROXY_TABLE, RuleFlags::empty(), PROXY_MARK, u32::MAX),
        build_rule(91, TUN_TABLE, RuleFlags::Invert, BYPASS_MARK, BYPASS_MASK),
    ]
}

fn build_route(route: &Route) -> RouteMessage {
    let mut message = RouteMessage::default();
    let header = &mut message.header;
    header.address_family = route.prefix.addr().into();
    header.destination_prefix_length = route.prefix.prefix_len();
    let is_local = route.table == PROXY_TABLE;
    header.kind = if is_local { RouteType::Local } else { RouteType::Unicast };
    header.scope = if is_local { RouteScope::Host } else { RouteScope::Link };
    // systemd-networkd removes the routes and rules of other programs, except for the kernel's.
    // Routing daemons ignore exactly those.
    let is_published = route.table == PUBLISHED_TABLE;
    header.protocol = if is_published { RouteProtocol::Static } else { RouteProtocol::Kernel };
    message.attributes = vec![
        RouteAttribute::Table(route.table),
        RouteAttribute::Destination(route.prefix.addr().into()),
        RouteAttribute::Priority(route.metric),
        RouteAttribute::Oif(route.interface_index),
    ];
    message
}

fn parse_route(message: RouteMessage) -> Option<Route> {
    let header = message.header;
    let mut address: IpAddr = match header.address_family {
        AddressFamily::Inet => Ipv4Addr::UNSPECIFIED.into(),
        AddressFamily::Inet6 => Ipv6Addr::UNSPECIFIED.into(),
        _ => return None,
    };
    let mut route = Route {
        table: header.table.into(),
        prefix: IpNet::default(),
        metric: 0,
        interface_index: 0,
        has_gateway: false,
    };
    for attribute in message.attributes {
        match attribute {
            RouteAttribute::Destination(RouteAddress::Inet(value)) => address = value.into(),
            RouteAttribute::Destination(RouteAddress::Inet6(value)) => address = value.into(),
            RouteAttribute::Table(table) => route.table = table,
            RouteAttribute::Priority(metric) => route.metric = metric,
            RouteAttribute::Oif(index) => route.interface_index = index,
            RouteAttribute::Gateway(_) | RouteAttribute::Via(_) => route.has_gateway = true,
            RouteAttribute::MultiPath(next_hops) => {
                route.interface_index = next_hops.first()?.interface_index;
                route.has_gateway = true;
            }
            _ => {}
        }
    }
    route.prefix = IpNet::new(address, header.destination_prefix_length).ok()?;
    let is_cached = header.flags.contains(RouteFlags::Cloned);
    (matches!(header.kind, RouteType::Unicast | RouteType::Local) && !is_cached).then_some(route)
}

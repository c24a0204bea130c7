//! The gateway's routing rules, routes and link settings in the kernel.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use anyhow::Context;
use ipnet::IpNet;
use netlink_packet_core::{NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::link::{InfoKind, LinkAttribute, LinkFlags, LinkInfo, LinkMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::rule::{RuleAction, RuleAttribute, RuleFlags, RuleMessage};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage};

use super::lan_rule::{LanAction, LanRule};
use super::{BYPASS_MARK, BYPASS_MASK, PROXY_MARK};
use crate::netlink::{HEADER_LENGTH, RouteSocket};

/// Like [`TUN_TABLE`], but with only the shops' prefixes. A connector's `prefixes` can cover a service.
pub(super) const TRANSIT_TABLE: u32 = 28262;
/// Delivers packets with [`PROXY_MARK`] locally. It has no default route, because with
/// `src_valid_mark=1` that would make every source address look like the host's own.
pub(super) const PROXY_TABLE: u32 = 28263;
/// Leads to the TUN devices. Below those routes it has unreachable ones, which outlast both the
/// process and the nftables tables.
pub(super) const TUN_TABLE: u32 = 28264;
/// No rule refers to it. A connector publishes in it the routes for a routing daemon to announce.
pub(super) const PUBLISHED_TABLE: u32 = 28265;
/// Takes what arrives on a LAN of a shop with internet breakout.
pub(super) const BREAKOUT_TABLE: u32 = 28266;
/// Takes the replies to that traffic.
pub(super) const BREAKOUT_REPLY_TABLE: u32 = 28267;
/// Has an unreachable route for each local address of a shop to which an uplink has the best route.
pub(super) const CLAIM_TABLE: u32 = 28268;
/// Has only unreachable routes. A rule with that action would also fail the lookup of a next hop.
pub(super) const UNROUTED_TABLE: u32 = 28269;
/// Refuses all destinations that are not within the shop.
pub(super) const ICMP_ERROR_TABLE: u32 = 28270;
/// Drops the packets for the intercepted prefixes, from the interfaces where a gateway takes no tunnel traffic.
pub(super) const UNTRUSTED_TABLE: u32 = 28271;
/// The tables of the tunnel's traffic, and those that [`LanRule`]s refer to.
pub(super) const TUNNEL_TABLES: RangeInclusive<u32> = TRANSIT_TABLE..=PUBLISHED_TABLE;
pub(super) const LAN_TABLES: RangeInclusive<u32> = BREAKOUT_TABLE..=UNTRUSTED_TABLE;
pub(super) const MAIN_TABLE: u32 = libc::RT_TABLE_MAIN as u32;
/// The metric that the kernel gives an IPv6 route by default.
pub(super) const DEFAULT_METRIC: u32 = 1024;
pub(super) const LOOPBACK_INDEX: u32 = 1;
/// The `interface_index` of an unreachable route.
const NO_INTERFACE: u32 = 0;
/// That of a throw route, which continues the lookup with the next rule.
const THROW: u32 = u32::MAX;
/// That of a route that drops a packet without an ICMP error.
const BLACKHOLE: u32 = u32::MAX - 1;
/// The priorities of the routing rules of the tunnel's traffic.
const PROXY_PRIORITY: u32 = 90;
const TUN_PRIORITY: u32 = 91;
/// Indexed by `is_ipv6`.
const FAMILIES: [AddressFamily; 2] = [AddressFamily::Inet, AddressFamily::Inet6];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) table: u32,
    pub(super) prefix: IpNet,
    pub(super) metric: u32,
    /// A route with several next hops is listed once for each.
    pub(super) interface_index: u32,
    pub(super) has_gateway: bool,
}

impl Route {
    /// The route that refuses packets for `prefix` while it has no route to a TUN device.
    pub(super) fn for_guard(prefix: IpNet) -> Self {
        let metric = 2 * DEFAULT_METRIC;
        Self { table: TUN_TABLE, prefix, metric, interface_index: NO_INTERFACE, has_gateway: false }
    }

    pub(super) fn for_throw(table: u32, prefix: IpNet) -> Self {
        Self { table, prefix, metric: 1, interface_index: THROW, has_gateway: false }
    }

    pub(super) fn for_drop(table: u32, prefix: IpNet) -> Self {
        Self { interface_index: BLACKHOLE, ..Self::for_throw(table, prefix) }
    }

    pub(super) fn is_own(&self) -> bool {
        TUNNEL_TABLES.contains(&self.table) || LAN_TABLES.contains(&self.table)
    }
}

pub(super) struct RoutingTables(RouteSocket);

impl RoutingTables {
    pub(super) fn open() -> anyhow::Result<Self> {
        RouteSocket::open().map(Self).context("cannot open an rtnetlink socket")
    }

    /// The unicast and local routes of all tables, and the gateway's unreachable ones.
    pub(super) fn list_routes(&self) -> anyhow::Result<BTreeSet<Route>> {
        let mut routes = BTreeSet::new();
        let request = RouteNetlinkMessage::GetRoute(RouteMessage::default());
        let result = self.0.send_request(request, NLM_F_DUMP, |answer| {
            if let RouteNetlinkMessage::NewRoute(message) = answer {
                routes.extend(parse_route(message).into_iter().flatten());
            }
        });
        result.context("cannot list the routes").map(|()| routes)
    }

    /// Makes `tables` hold exactly `expected`, given the kernel's `present` routes. After an error,
    /// it still adds the other routes, and deletes none.
    pub(super) fn set_routes(
        &self,
        tables: RangeInclusive<u32>,
        present: &BTreeSet<Route>,
        expected: &BTreeSet<Route>,
    ) -> anyhow::Result<()> {
        let add_route = |route: &Route| {
            let request = RouteNetlinkMessage::NewRoute(build_route(route));
            // The host or the device has no IPv6, so it forwards no such packet.
            let no_ipv6 = [libc::EOPNOTSUPP, libc::EAFNOSUPPORT, libc::EACCES];
            let ignored_errors = if route.prefix.addr().is_ipv6() { &no_ipv6[..] } else { &[] };
            self.send_change(request, NLM_F_CREATE | NLM_F_REPLACE, ignored_errors)
                .with_context(|| format!("cannot add {route:?}"))
        };
        find_first_error(expected.difference(present).map(add_route))?;
        for route in present.difference(expected).filter(|route| tables.contains(&route.table)) {
            self.send_change(RouteNetlinkMessage::DelRoute(build_route(route)), 0, &[libc::ESRCH])
                .with_context(|| format!("cannot delete {route:?}"))?;
        }
        Ok(())
    }

    pub(super) fn enable_tun_device(&self, interface_index: u32, mtu: u32) -> anyhow::Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = interface_index;
        link.header.flags = LinkFlags::Up;
        link.header.change_mask = LinkFlags::Up;
        link.attributes.push(LinkAttribute::Mtu(mtu));
        self.send_change(RouteNetlinkMessage::SetLink(link), 0, &[])
            .with_context(|| format!("cannot enable the interface with index {interface_index}"))
    }

    pub(super) fn find_mtu(&self, interface_name: &str) -> Option<u32> {
        self.list_link_attributes(interface_name).into_iter().find_map(
            |attribute| match attribute {
                LinkAttribute::Mtu(mtu) => Some(mtu),
                _ => None,
            },
        )
    }

    /// Whether the host may have a bridge. An interface whose message cannot be parsed counts as one.
    pub(super) fn has_bridge(&self) -> bool {
        let (request, mut other_count) = (RouteNetlinkMessage::GetLink(LinkMessage::default()), 0);
        _ = self.0.send_request(request, NLM_F_DUMP, |answer| {
            if let RouteNetlinkMessage::NewLink(link) = answer {
                other_count += usize::from(!link.attributes.iter().any(is_bridge_kind));
            }
        });
        nix::net::if_::if_nameindex().map_or(true, |all| all.iter().count() != other_count)
    }

    /// Returns the Ethernet addresses of `interface_name` and of its ports, if that is a bridge.
    pub(super) fn find_bridge_addresses(&self, interface_name: &str) -> Option<BTreeSet<[u8; 6]>> {
        let mut attributes = self.list_link_attributes(interface_name);
        attributes.iter().find(|attribute| is_bridge_kind(attribute))?;
        let is_port =
            LinkAttribute::Controller(nix::net::if_::if_nametoindex(interface_name).ok()?);
        let request = RouteNetlinkMessage::GetLink(LinkMessage::default());
        let result = self.0.send_request(request, NLM_F_DUMP, |answer| match answer {
            RouteNetlinkMessage::NewLink(link) if link.attributes.contains(&is_port) => {
                attributes.extend(link.attributes)
            }
            _ => {}
        });
        let addresses = attributes.iter().filter_map(|attribute| match attribute {
            LinkAttribute::Address(bytes) => bytes[..].try_into().ok(),
            _ => None,
        });
        result.ok().map(|()| addresses.collect())
    }

    /// Returns none if the interface does not exist.
    fn list_link_attributes(&self, interface_name: &str) -> Vec<LinkAttribute> {
        let (mut link, mut attributes) = (LinkMessage::default(), Vec::new());
        link.attributes.push(LinkAttribute::IfName(interface_name.to_owned()));
        _ = self.0.send_request(RouteNetlinkMessage::GetLink(link), 0, |answer| {
            if let RouteNetlinkMessage::NewLink(link) = answer {
                attributes = link.attributes;
            }
        });
        attributes
    }

    /// Adds the routing rules of a running gateway that are missing.
    pub(super) fn add_rules(&self, is_ipv6: bool) -> anyhow::Result<()> {
        build_rules(FAMILIES[usize::from(is_ipv6)]).into_iter().try_for_each(|it| self.add_rule(it))
    }

    /// Adds the routing rules that only a connector has, if they are missing.
    pub(super) fn add_transit_rules(&self, is_ipv6: bool) -> anyhow::Result<()> {
        let rules = build_transit_rules(FAMILIES[usize::from(is_ipv6)]);
        rules.into_iter().try_for_each(|it| self.add_rule(it))
    }

    fn delete_transit_rules(&self, is_ipv6: bool) -> anyhow::Result<()> {
        let rules = build_transit_rules(FAMILIES[usize::from(is_ipv6)]);
        rules.into_iter().try_for_each(|it| self.delete_rule(it))
    }

    /// Leaves only the rules and the routes that make `prefixes` unreachable.
    pub(super) fn set_guard(&self, prefixes: &[IpNet]) -> anyhow::Result<()> {
        let present = self.list_routes()?;
        let mut routes = BTreeSet::from_iter(prefixes.iter().copied().map(Route::for_guard));
        // The kernel can still send for the closed sockets of a connector.
        let is_transit_guard =
            |it: &&Route| it.table == TRANSIT_TABLE && it.interface_index == NO_INTERFACE;
        routes.extend(present.iter().filter(is_transit_guard).filter(|_| !prefixes.is_empty()));
        self.set_routes(TUNNEL_TABLES, &present, &routes)?;
        for family in FAMILIES {
            let [proxy_rule, tun_rule] = build_rules(family);
            self.delete_rule(proxy_rule)?;
            if prefixes.iter().any(|prefix| family == prefix.addr().into()) {
                self.add_rule(tun_rule)?;
            } else {
                self.delete_transit_rules(family == AddressFamily::Inet6)?;
                self.delete_rule(tun_rule)?;
            }
        }
        Ok(())
    }

    pub(super) fn list_lan_rules(&self) -> anyhow::Result<BTreeSet<LanRule>> {
        Ok(self.list_rules()?.into_iter().filter_map(LanRule::parse_message).collect())
    }

    /// Makes the kernel hold exactly the rules in `expected`. An exemption precedes the rule that it
    /// exempts from, so it is added first and deleted last. After an error, no rule is deleted.
    pub(super) fn set_lan_rules(&self, expected: &BTreeSet<LanRule>) -> anyhow::Result<()> {
        let present = self.list_lan_rules()?;
        let missing = sort_for_addition(expected.difference(&present).cloned());
        find_first_error(missing.iter().map(|it| self.add_rule(it.build_message())))?;
        let unexpected = sort_for_addition(present.difference(expected).cloned());
        unexpected.iter().rev().try_for_each(|rule| self.delete_rule(rule.build_message()))
    }

    /// Returns one of `prefixes` that would follow the main table, given the kernel's `routes`.
    pub(super) fn find_unguarded_prefix(
        &self,
        routes: &BTreeSet<Route>,
        prefixes: &[IpNet],
    ) -> anyhow::Result<Option<IpNet>> {
        let mut rules = self.list_rules()?;
        rules.retain(|rule| {
            rule.attributes.contains(&RuleAttribute::Table(TUN_TABLE))
                && rule.header.flags.contains(RuleFlags::Invert)
        });
        let guards = routes.iter().filter(|route| **route == Route::for_guard(route.prefix));
        let guards = IpNet::aggregate(&guards.map(|route| route.prefix).collect());
        let is_guarded = |prefix: &IpNet| {
            rules.iter().any(|rule| rule.header.family == prefix.addr().into())
                && guards.iter().any(|guard| guard.contains(prefix))
        };
        Ok(prefixes.iter().copied().find(|prefix| !is_guarded(prefix)))
    }

    fn list_rules(&self) -> anyhow::Result<Vec<RuleMessage>> {
        let mut rules = Vec::new();
        let request = RouteNetlinkMessage::GetRule(RuleMessage::default());
        let result = self.0.send_request(request, NLM_F_DUMP, |answer| {
            if let RouteNetlinkMessage::NewRule(message) = answer {
                rules.push(message);
            }
        });
        result.context("cannot list the routing rules").map(|()| rules)
    }

    fn add_rule(&self, rule: RuleMessage) -> anyhow::Result<()> {
        let request = RouteNetlinkMessage::NewRule(rule);
        self.send_change(request, NLM_F_CREATE | NLM_F_EXCL, &[libc::EEXIST, libc::EAFNOSUPPORT])
            .context("cannot add a routing rule")
    }

    fn delete_rule(&self, rule: RuleMessage) -> anyhow::Result<()> {
        self.send_change(RouteNetlinkMessage::DelRule(rule), 0, &[libc::ENOENT, libc::EAFNOSUPPORT])
            .context("cannot delete a routing rule")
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

fn is_bridge_kind(attribute: &LinkAttribute) -> bool {
    let kind = LinkInfo::Kind(InfoKind::Bridge);
    matches!(attribute, LinkAttribute::LinkInfo(items) if items.contains(&kind))
}

/// The kernel skips a jump that has no target, so the targets come first.
fn sort_for_addition(rules: impl IntoIterator<Item = LanRule>) -> Vec<LanRule> {
    let mut rules = Vec::from_iter(rules);
    rules.sort_by_key(|rule| rule.action != LanAction::Continue);
    rules
}

/// Whether a notification of type `kind` concerns a route of the main table.
pub(super) fn is_main_table_change(kind: u16, message: &[u8]) -> bool {
    // The fifth byte of `rtmsg` is the table.
    [libc::RTM_NEWROUTE, libc::RTM_DELROUTE].contains(&kind)
        && message.get(HEADER_LENGTH + 4) == Some(&libc::RT_TABLE_MAIN)
}

fn build_mark_rule(
    family: AddressFamily,
    priority: u32,
    table: u32,
    mark: u32,
    mask: u32,
) -> RuleMessage {
    let mut rule = RuleMessage::default();
    rule.header.family = family;
    rule.header.action = RuleAction::ToTable;
    rule.attributes = vec![
        RuleAttribute::Priority(priority),
        RuleAttribute::Table(table),
        RuleAttribute::FwMark(mark),
        RuleAttribute::FwMask(mask),
        RuleAttribute::Protocol(RouteProtocol::Kernel),
    ];
    rule
}

fn build_rules(family: AddressFamily) -> [RuleMessage; 2] {
    let mut tun_rule = build_mark_rule(family, TUN_PRIORITY, TUN_TABLE, BYPASS_MARK, BYPASS_MASK);
    tun_rule.header.flags = RuleFlags::Invert;
    [build_mark_rule(family, PROXY_PRIORITY, PROXY_TABLE, PROXY_MARK, u32::MAX), tun_rule]
}

/// A connector's own TCP and ICMP sockets have [`BYPASS_MARK`], and between two shops they send to a
/// shop's address. These rules lead those packets into the tunnel, with or without the nftables table.
fn build_transit_rules(family: AddressFamily) -> [RuleMessage; 2] {
    let icmp = if family == AddressFamily::Inet {
        IpProtocol::Icmp
    } else {
        IpProtocol::from(libc::IPPROTO_ICMPV6 as u8)
    };
    [IpProtocol::Tcp, icmp].map(|protocol| {
        let mut rule = build_mark_rule(family, TUN_PRIORITY, TRANSIT_TABLE, BYPASS_MARK, u32::MAX);
        rule.attributes.push(RuleAttribute::IpProtocol(protocol));
        rule
    })
}

/// Consumes all of `results`, also those after an error.
pub(super) fn find_first_error(
    results: impl IntoIterator<Item = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    Vec::from_iter(results).into_iter().collect()
}

pub(super) fn find_unspecified(family: AddressFamily) -> Option<IpAddr> {
    match family {
        AddressFamily::Inet => Some(Ipv4Addr::UNSPECIFIED.into()),
        AddressFamily::Inet6 => Some(Ipv6Addr::UNSPECIFIED.into()),
        _ => None,
    }
}

fn build_route(route: &Route) -> RouteMessage {
    let mut message = RouteMessage::default();
    let header = &mut message.header;
    header.address_family = route.prefix.addr().into();
    header.destination_prefix_length = route.prefix.prefix_len();
    // The kernel's lookup of a next hop skips the scope `universe`, so an uplink can have a gateway
    // inside an unreachable prefix.
    (header.kind, header.scope) = match route {
        Route { table: PROXY_TABLE, .. } => (RouteType::Local, RouteScope::Host),
        Route { interface_index: NO_INTERFACE, .. } => {
            (RouteType::Unreachable, RouteScope::Universe)
        }
        Route { interface_index: THROW, .. } => (RouteType::Throw, RouteScope::Universe),
        Route { interface_index: BLACKHOLE, .. } => (RouteType::BlackHole, RouteScope::Universe),
        _ => (RouteType::Unicast, RouteScope::Link),
    };
    // systemd-networkd removes the routes and rules of other programs, except for the kernel's.
    // Routing daemons ignore exactly those.
    let is_published = route.table == PUBLISHED_TABLE;
    header.protocol = if is_published { RouteProtocol::Static } else { RouteProtocol::Kernel };
    message.attributes = vec![
        RouteAttribute::Table(route.table),
        RouteAttribute::Destination(route.prefix.addr().into()),
        RouteAttribute::Priority(route.metric),
    ];
    if ![THROW, BLACKHOLE].contains(&route.interface_index) {
        message.attributes.push(RouteAttribute::Oif(route.interface_index));
    }
    message
}

fn parse_route(message: RouteMessage) -> Option<Vec<Route>> {
    let header = message.header;
    let mut address = find_unspecified(header.address_family)?;
    let mut route = Route {
        table: header.table.into(),
        prefix: IpNet::default(),
        metric: 0,
        interface_index: 0,
        has_gateway: false,
    };
    let mut hop_interfaces = Vec::new();
    for attribute in message.attributes {
        match attribute {
            RouteAttribute::Destination(RouteAddress::Inet(value)) => address = value.into(),
            RouteAttribute::Destination(RouteAddress::Inet6(value)) => address = value.into(),
            RouteAttribute::Table(table) => route.table = table,
            RouteAttribute::Priority(metric) => route.metric = metric,
            RouteAttribute::Oif(index) => route.interface_index = index,
            RouteAttribute::Gateway(_) | RouteAttribute::Via(_) => route.has_gateway = true,
            RouteAttribute::MultiPath(next_hops) => {
                hop_interfaces.extend(next_hops.iter().map(|hop| hop.interface_index));
                route.has_gateway = true;
            }
            _ => {}
        }
    }
    route.prefix = IpNet::new(address, header.destination_prefix_length).ok()?;
    let is_cached = header.flags.contains(RouteFlags::Cloned);
    let interfaces = match header.kind {
        _ if is_cached => return None,
        RouteType::Unicast if !hop_interfaces.is_empty() => hop_interfaces,
        RouteType::Unicast | RouteType::Local => vec![route.interface_index],
        // An unreachable IPv6 route is listed with the loopback interface.
        RouteType::Unreachable if route.is_own() => vec![NO_INTERFACE],
        RouteType::Throw if route.is_own() => vec![THROW],
        RouteType::BlackHole if route.is_own() => vec![BLACKHOLE],
        _ => return None,
    };
    Some(interfaces.into_iter().map(|interface_index| Route { interface_index, ..route }).collect())
}

//! The routing rules that depend on a gateway's LANs and on its policy, and their netlink form.

use std::net::IpAddr;

use ipnet::IpNet;
use netlink_packet_route::IpProtocol;
use netlink_packet_route::route::RouteProtocol;
use netlink_packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange,
};

use super::routing::{MAIN_TABLE, find_unspecified};

/// Lets the interfaces that `interfaces` lists skip the next rule.
pub(super) const ADMISSION_PRIORITY: u32 = 85;
/// Drops the packets for the tunnel.
pub(super) const UNLISTED_PRIORITY: u32 = 86;
/// Names the version that the kernel's rules have, and lets that version's mark skip the next rule.
pub(super) const VERSION_PRIORITY: u32 = 87;
/// Refuses what the access table of another version has marked. Also exempts from the next rule.
pub(super) const STALE_MARK_PRIORITY: u32 = 88;
/// Refuses a shop's own addresses for which an uplink has the best route.
pub(super) const CLAIM_PRIORITY: u32 = 89;
/// Refuses unmarked packets from a LAN to the shop's own prefixes.
pub(super) const BARRIER_PRIORITY: u32 = 92;
pub(super) const BREAKOUT_PRIORITY: u32 = 93;
/// Exempts an input interface from the next rule.
pub(super) const EXEMPTION_PRIORITY: u32 = 94;
pub(super) const FORWARDING_BLOCK_PRIORITY: u32 = 95;
/// Keeps packets for a shop's own prefixes, and ICMP errors, off the default routes.
pub(super) const CONTAINMENT_PRIORITY: u32 = 96;
/// Refuses the packets for which the previous rule has found no route.
pub(super) const UNROUTED_PRIORITY: u32 = 97;
/// The longest prefix of a default route. Two /1 routes are the usual replacement of one.
pub(super) const MAX_DEFAULT_PREFIX_LENGTH: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LanAction {
    Prohibit,
    LookUp(u32),
    /// Uses the main table, except for its default routes.
    LookUpSpecificRoute,
    /// Continues with the rules of this priority.
    Goto(u32),
    /// Does nothing, and is the target of a [`Goto`](Self::Goto).
    Continue,
}

/// Rules sort by priority.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LanRule {
    pub(super) priority: u32,
    pub(super) action: LanAction,
    /// Its family is that of the rule.
    pub(super) destination: IpNet,
    pub(super) source: Option<IpNet>,
    /// The input interface, which is `lo` for the host's own packets.
    pub(super) interface_name: Option<String>,
    /// The value and the mask.
    pub(super) mark: Option<(u32, u32)>,
    /// The first and the last of the ICMP messages to match, each as `type << 8 | code`. The kernel
    /// keeps those two fields of a route lookup in its destination port.
    pub(super) icmp_range: Option<(u16, u16)>,
    pub(super) is_inverted: bool,
}

impl LanRule {
    pub(super) fn new(priority: u32, destination: IpNet, action: LanAction) -> Self {
        Self {
            priority,
            action,
            destination,
            source: None,
            interface_name: None,
            mark: None,
            icmp_range: None,
            is_inverted: false,
        }
    }

    /// One rule for all destinations of each family.
    pub(super) fn for_both_families(priority: u32, action: LanAction) -> [Self; 2] {
        list_default_prefixes().map(|destination| Self::new(priority, destination, action))
    }

    pub(super) fn with_interface(self, name: &str) -> Self {
        Self { interface_name: Some(name.to_owned()), ..self }
    }

    pub(super) fn with_mark(self, mark: u32) -> Self {
        Self { mark: Some((mark, u32::MAX)), ..self }
    }

    pub(super) fn build_message(&self) -> RuleMessage {
        let mut rule = RuleMessage::default();
        let RuleMessage { header, attributes, .. } = &mut rule;
        header.family = self.destination.addr().into();
        header.flags.set(RuleFlags::Invert, self.is_inverted);
        attributes.push(RuleAttribute::Priority(self.priority));
        attributes.push(RuleAttribute::Protocol(RouteProtocol::Kernel));
        attributes.extend(self.interface_name.clone().map(RuleAttribute::IifName));
        if self.destination.prefix_len() > 0 {
            header.dst_len = self.destination.prefix_len();
            attributes.push(RuleAttribute::Destination(self.destination.addr()));
        }
        if let Some(source) = self.source.filter(|source| source.prefix_len() > 0) {
            header.src_len = source.prefix_len();
            attributes.push(RuleAttribute::Source(source.addr()));
        }
        if let Some((mark, mask)) = self.mark {
            attributes.extend([RuleAttribute::FwMark(mark), RuleAttribute::FwMask(mask)]);
        }
        if let Some((start, end)) = self.icmp_range {
            let is_ipv6 = self.destination.addr().is_ipv6();
            let protocol = if is_ipv6 { libc::IPPROTO_ICMPV6 } else { libc::IPPROTO_ICMP };
            attributes.push(RuleAttribute::IpProtocol(IpProtocol::from(protocol as u8)));
            attributes.push(RuleAttribute::DestinationPortRange(RulePortRange::new(start, end)));
        }
        let (action, arguments) = match self.action {
            LanAction::Prohibit => (RuleAction::Prohibit, vec![]),
            LanAction::LookUp(table) => (RuleAction::ToTable, vec![RuleAttribute::Table(table)]),
            LanAction::LookUpSpecificRoute => {
                let limit = RuleAttribute::SuppressPrefixLen(MAX_DEFAULT_PREFIX_LENGTH.into());
                (RuleAction::ToTable, vec![RuleAttribute::Table(MAIN_TABLE), limit])
            }
            LanAction::Goto(priority) => (RuleAction::Goto, vec![RuleAttribute::Goto(priority)]),
            LanAction::Continue => (RuleAction::Nop, vec![]),
        };
        header.action = action;
        attributes.extend(arguments);
        rule
    }

    /// Returns `None` for the rules of the tunnel's traffic, and for those of other programs.
    pub(super) fn parse_message(message: RuleMessage) -> Option<Self> {
        let RuleMessage { header, attributes, .. } = message;
        let is_own = attributes.contains(&RuleAttribute::Protocol(RouteProtocol::Kernel));
        let create_prefix = |address: IpAddr, length| IpNet::new(address, length).ok();
        let destination = create_prefix(find_unspecified(header.family)?, 0)?;
        let mut rule = Self::new(0, destination, LanAction::Prohibit);
        rule.is_inverted = header.flags.contains(RuleFlags::Invert);
        let (mut table, mut target, mut suppresses_default) = (0, 0, false);
        for attribute in attributes {
            match attribute {
                RuleAttribute::Priority(value) => rule.priority = value,
                RuleAttribute::IifName(name) => rule.interface_name = Some(name),
                RuleAttribute::Destination(it) => {
                    rule.destination = create_prefix(it, header.dst_len)?
                }
                RuleAttribute::Source(it) => rule.source = create_prefix(it, header.src_len),
                RuleAttribute::FwMark(value) => rule.mark.get_or_insert_default().0 = value,
                RuleAttribute::FwMask(value) => rule.mark.get_or_insert_default().1 = value,
                RuleAttribute::DestinationPortRange(it) => {
                    rule.icmp_range = Some((it.start, it.end))
                }
                RuleAttribute::Table(value) => table = value,
                RuleAttribute::Goto(value) => target = value,
                RuleAttribute::SuppressPrefixLen(value) => suppresses_default = value != u32::MAX,
                _ => {}
            }
        }
        rule.action = match header.action {
            RuleAction::Prohibit => LanAction::Prohibit,
            RuleAction::ToTable if suppresses_default => LanAction::LookUpSpecificRoute,
            RuleAction::ToTable => LanAction::LookUp(table),
            RuleAction::Goto => LanAction::Goto(target),
            RuleAction::Nop => LanAction::Continue,
            _ => return None,
        };
        let has_own_priority = matches!(
            rule.priority,
            ADMISSION_PRIORITY..=CLAIM_PRIORITY | BARRIER_PRIORITY..=UNROUTED_PRIORITY
        );
        (is_own && has_own_priority).then_some(rule)
    }
}

pub(super) fn list_default_prefixes() -> [IpNet; 2] {
    [IpNet::V4(Default::default()), IpNet::V6(Default::default())]
}

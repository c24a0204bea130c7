//! A validated policy, and the decisions that it makes about flows and links.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ipnet::IpNet;
use nestgate_wire::{Class, LinkKind, PolicyVersion, PublicKey};

use crate::rule_index::RuleIndex;
use crate::stage::Candidate;
use crate::validate::validate_document;
use crate::{
    ConnectorEntry, FIRST_USER_PORT, HubEntry, Opener, PolicyDocument, PolicyError, PortRange,
    Protocol, Rule, Service, is_same_name, parse_toml,
};

/// A validated policy with its version.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Policy {
    version: PolicyVersion,
    document: PolicyDocument,
    /// See [`Rule::build_reverse_rule`]. Each has the index of its original.
    reverse_rules: Vec<(usize, Rule)>,
    /// Over the document's rules, followed by `reverse_rules`.
    class_index: RuleIndex,
    pub(crate) access_index: RuleIndex,
    pub(crate) candidate: Option<Candidate>,
    /// In a candidate, the text that the other shops use.
    pub(crate) stable: Option<Arc<Self>>,
}

impl Policy {
    /// Validates `document`.
    pub fn new(version: PolicyVersion, document: PolicyDocument) -> Result<Self, PolicyError> {
        validate_document(&document)?;
        Ok(Self::index_rules(version, document))
    }

    /// Parses and validates the text of a policy file.
    pub fn parse(version: PolicyVersion, text: &str) -> Result<Self, PolicyError> {
        let document = parse_toml(text)?;
        validate_document(&document).map_err(|error| error.with_line_in(text))?;
        Ok(Self::index_rules(version, document))
    }

    fn index_rules(version: PolicyVersion, document: PolicyDocument) -> Self {
        let reverse_rules = build_reverse_rules(&document);
        let rules = document.rules.iter().chain(reverse_rules.iter().map(|(_, rule)| rule));
        let class_index = RuleIndex::new(rules.map(|it| (&it.ports[..], &it.prefixes[..])));
        let access_rules = document.access_rules.iter();
        let access_index = RuleIndex::new(access_rules.map(|it| (&it.ports[..], &it.prefixes[..])));
        let (candidate, stable) = (None, None);
        Self { version, document, reverse_rules, class_index, access_index, candidate, stable }
    }

    /// The number that the push assigned.
    pub fn version(&self) -> PolicyVersion {
        self.version
    }

    /// The whole document.
    pub fn document(&self) -> &PolicyDocument {
        &self.document
    }

    /// The rules that apply after those of the document. See [`Rule::build_reverse_rule`].
    pub fn iter_reverse_rules(&self) -> impl Iterator<Item = &Rule> {
        self.reverse_rules.iter().map(|(_, rule)| rule)
    }

    /// The hubs; at least one.
    pub fn hubs(&self) -> &[HubEntry] {
        &self.document.hubs
    }

    /// The connectors.
    pub fn connectors(&self) -> &[ConnectorEntry] {
        &self.document.connectors
    }

    /// The connector with `key`.
    pub fn find_connector(&self, key: PublicKey) -> Option<&ConnectorEntry> {
        self.connectors().iter().find(|entry| entry.key == key)
    }

    /// The services. Their indexes can differ between versions; their names identify them.
    pub fn services(&self) -> &[Service] {
        &self.document.services
    }

    /// Whether shops in `group` may use the service with index `service_index`.
    pub fn is_service_allowed(&self, group: &str, service_index: usize) -> bool {
        let service = self.services().get(service_index);
        service.is_some_and(|service| matches_group(&service.groups, group))
    }

    /// Selects the service and the class of a flow of a shop in `group`.
    ///
    /// Of the services that allow the flow, the longest prefix wins, then the first in the
    /// document. A connector's static port forward has no service address: it matches every prefix.
    pub fn classify(&self, group: &str, flow: &FlowDescriptor) -> Result<Decision, Denial> {
        Ok(self.select_class(group, flow, self.select_service(group, flow)?))
    }

    /// The source ports of the TCP connections that `connector` opens with a device's address. The
    /// ranges of all connectors in pools of two or more are disjoint.
    pub fn get_source_ports(&self, connector: &str) -> RangeInclusive<u16> {
        // The pools of a staged candidate carry the canaries' connections.
        let services = [self].into_iter().chain(self.get_candidate()).flat_map(Self::services);
        let pools = services.filter(|service| service.connectors.len() > 1);
        let names: BTreeSet<_> = pools.flat_map(|service| &service.connectors).collect();
        let Some(index) = names.iter().position(|name| *name == connector) else {
            return 1..=u16::MAX;
        };
        let length = (FIRST_USER_PORT..=u16::MAX).len() / names.len();
        let first = FIRST_USER_PORT + (index * length) as u16;
        first..=first + (length - 1) as u16
    }

    /// The class that the rules give to a flow, whether or not a service allows it.
    pub fn find_class(&self, group: &str, flow: &FlowDescriptor) -> Class {
        self.select_class(group, flow, 0).class
    }

    /// `decision` with the class that the rules give to `flow`, whether or not that is allowed.
    pub fn replace_class(
        &self,
        group: &str,
        flow: &FlowDescriptor,
        decision: Decision,
    ) -> Decision {
        let Decision { class, realtime, rule, .. } = self.select_class(group, flow, 0);
        Decision { class, realtime, rule, ..decision }
    }

    pub(crate) fn select_class(
        &self,
        group: &str,
        flow: &FlowDescriptor,
        service: usize,
    ) -> Decision {
        let rules = &self.document.rules;
        let get_rule = |position: usize| match position.checked_sub(rules.len()) {
            None => (position, &rules[position]),
            Some(offset) => (self.reverse_rules[offset].0, &self.reverse_rules[offset].1),
        };
        let is_match = |position| matches_rule(get_rule(position).1, group, flow);
        let rule = self.class_index.find_first(flow, is_match).map(|it| get_rule(it).0);
        let class = rule.map_or(self.document.default_class, |index| rules[index].class);
        let realtime = rule.and_then(|index| rules[index].realtime);
        let realtime = Protocol(flow.protocol) == Protocol::UDP
            && realtime.unwrap_or(matches!(class, Class::Voice | Class::Video));
        Decision { class, service, realtime, rule, access_rule: None, is_between_shops: false }
    }

    /// The rank of a link kind for a class in `group`: lower is preferred, and `None` is denied.
    pub fn get_link_preference(&self, group: &str, class: Class, kind: LinkKind) -> Option<u8> {
        let mut rank = None;
        for rule in &self.document.link_rules {
            if !matches_group(&rule.groups, group) || !matches_any(&rule.classes, |c| *c == class) {
                continue;
            }
            if rule.deny.contains(&kind) {
                return None;
            }
            if rank.is_none() && !rule.prefer.is_empty() {
                rank = Some(rule.prefer.iter().take_while(|listed| **listed != kind).count() as u8);
            }
        }
        Some(rank.unwrap_or(0))
    }

    fn select_service(&self, group: &str, flow: &FlowDescriptor) -> Result<usize, Denial> {
        let address = flow.service_address.ip().to_canonical();
        let is_forward = !flow.opened_by_shop && address.is_unspecified();
        let is_port_exempt = !flow.opened_by_shop
            || matches!(Protocol(flow.protocol), Protocol::ICMP | Protocol::ICMPV6);
        let mut denial = Denial::NoService;
        let mut best = None;
        for (index, service) in self.services().iter().enumerate() {
            let prefixes = service.prefixes.iter().filter(|prefix| prefix.contains(&address));
            let length = if is_forward { Some(0) } else { prefixes.map(IpNet::prefix_len).max() };
            let Some(length) = length else { continue };
            if !matches_group(&service.groups, group) {
                denial = Denial::GroupNotAllowed { service: index };
            } else if !is_port_exempt && !matches_port(&service.ports, flow.service_address) {
                denial = Denial::PortNotAllowed { service: index };
            } else {
                best = best.max(Some((length, Reverse(index))));
            }
        }
        best.map(|(_, Reverse(index))| index).ok_or(denial)
    }
}

/// What classification knows about a flow or a routed packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowDescriptor {
    /// The IP protocol number.
    pub protocol: u8,
    /// The endpoint on the shop's LAN. Its IP address is unspecified for a static port forward.
    pub shop_address: SocketAddr,
    /// The endpoint in the data centre or in another shop. Ports are 0 in protocols that have none.
    pub service_address: SocketAddr,
    /// The DSCP of the first packet.
    pub dscp: u8,
    /// Whether the shop's side opened the flow.
    pub opened_by_shop: bool,
}

/// How an allowed flow is carried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// Its class.
    pub class: Class,
    /// The index in [`Policy::services`].
    pub service: usize,
    /// Whether its datagrams have the real-time age limit. Only UDP does.
    pub realtime: bool,
    /// The index of the matching rule; `None` for the default class.
    pub rule: Option<usize>,
    /// The index of the access rule that allows it; `None` if none matches.
    pub access_rule: Option<usize>,
    /// Whether its other end is in another shop. `service` then only names its connectors.
    pub is_between_shops: bool,
}

/// Why the policy does not allow a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Denial {
    /// The address on the shop's side belongs to another shop, or to none.
    #[error("the address is not in the shop's prefixes")]
    NonLocalAddress,
    /// The flow is between two shops, and no access rule allows that.
    #[error("no access rule allows this flow between two shops")]
    OtherShop,
    /// The first matching access rule denies the flow.
    #[error("an access rule denies the flow")]
    AccessRule {
        /// The index in [`PolicyDocument::access_rules`].
        rule: usize,
    },
    /// The data-centre address belongs to no service.
    #[error("the address is in no service's `prefixes`")]
    NoService,
    /// The service is restricted to other groups.
    #[error("the shop's group is not in the service's `groups`")]
    GroupNotAllowed {
        /// The index in [`Policy::services`].
        service: usize,
    },
    /// The service is restricted to other ports.
    #[error("the port is not in the service's `ports`")]
    PortNotAllowed {
        /// The index in [`Policy::services`].
        service: usize,
    },
}

fn build_reverse_rules(document: &PolicyDocument) -> Vec<(usize, Rule)> {
    let rules = document.rules.iter().enumerate();
    rules.filter_map(|(index, rule)| Some((index, rule.build_reverse_rule()?))).collect()
}

fn matches_rule(rule: &Rule, group: &str, flow: &FlowDescriptor) -> bool {
    let (opener, source, destination) = if flow.opened_by_shop {
        (Opener::Shop, flow.shop_address, flow.service_address)
    } else {
        (Opener::Service, flow.service_address, flow.shop_address)
    };
    rule.protocol.is_none_or(|protocol| protocol.0 == flow.protocol)
        && rule.opened_by.is_none_or(|expected| expected == opener)
        && matches_port(&rule.ports, destination)
        && matches_port(&rule.source_ports, source)
        && matches_any(&rule.dscp, |dscp| *dscp == flow.dscp)
        && matches_prefix(&rule.prefixes, flow.service_address)
        && matches_prefix(&rule.shop_prefixes, flow.shop_address)
        && matches_group(&rule.groups, group)
}

/// Whether the `groups` of a rule or a service select `group`. An empty list selects all.
pub fn matches_group(groups: &[String], group: &str) -> bool {
    matches_any(groups, |listed| is_same_name(listed, group))
}

pub(crate) fn matches_port(ranges: &[PortRange], address: SocketAddr) -> bool {
    matches_any(ranges, |range| range.contains(address.port()))
}

pub(crate) fn matches_prefix(prefixes: &[IpNet], address: SocketAddr) -> bool {
    matches_any(prefixes, |prefix| prefix.contains(&address.ip().to_canonical()))
}

/// Whether `predicate` holds for one of `values`. An empty list matches everything.
pub(crate) fn matches_any<T>(values: &[T], predicate: impl FnMut(&T) -> bool) -> bool {
    values.is_empty() || values.iter().any(predicate)
}

//! The policy as operators write it. A match field that is absent, or empty in memory, matches
//! everything.

use ipnet::IpNet;
use nestgate_wire::{Class, LinkKind, PublicKey};
use serde::{Deserialize, Serialize};

use crate::syntax::{deserialize_prefix_selector, deserialize_selector};
use crate::{
    AccessRule, HubAddress, PortRange, Protocol, Segment, UplinkEntry, deserialize_prefixes,
};

/// The value of `schema` that this release reads and writes.
pub const POLICY_SCHEMA: u32 = 1;
/// The TCP port on which the operator's commands expect a hub's status.
pub const DEFAULT_METRICS_PORT: u16 = 9464;

/// The first port after the system ports (RFC 6335), which belong to well-known services.
pub const FIRST_USER_PORT: u16 = 1024;

/// The content of a policy file. It has no version: a push assigns one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PolicyDocument {
    /// The format version, [`POLICY_SCHEMA`].
    pub schema: u32,
    /// The class of a flow that no rule matches.
    #[serde(default = "get_default_class")]
    pub default_class: Class,
    /// The hub pool.
    #[serde(default, rename = "hub", skip_serializing_if = "Vec::is_empty")]
    pub hubs: Vec<HubEntry>,
    /// The connectors.
    #[serde(default, rename = "connector", skip_serializing_if = "Vec::is_empty")]
    pub connectors: Vec<ConnectorEntry>,
    /// The destinations that shops may reach.
    #[serde(default, rename = "service", skip_serializing_if = "Vec::is_empty")]
    pub services: Vec<Service>,
    /// Named parts of every shop's LAN.
    #[serde(default, rename = "segment", skip_serializing_if = "Vec::is_empty")]
    pub segments: Vec<Segment>,
    /// Allow and deny rules. The first match decides.
    #[serde(default, rename = "access", skip_serializing_if = "Vec::is_empty")]
    pub access_rules: Vec<AccessRule>,
    /// What may reach the internet directly from a shop. The first match decides.
    #[serde(default, rename = "breakout", skip_serializing_if = "Vec::is_empty")]
    pub breakout_rules: Vec<crate::BreakoutRule>,
    /// Classification rules. The first match decides.
    #[serde(default, rename = "rule", skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<Rule>,
    /// Permitted links and their preference.
    #[serde(default, rename = "link_rule", skip_serializing_if = "Vec::is_empty")]
    pub link_rules: Vec<LinkRule>,
    /// The order of the sites for some groups. The first match decides.
    #[serde(default, rename = "site_rule", skip_serializing_if = "Vec::is_empty")]
    pub site_rules: Vec<SiteRule>,
    /// Changes of the uplinks in the shops' own files.
    #[serde(default, rename = "uplink", skip_serializing_if = "Vec::is_empty")]
    pub uplinks: Vec<UplinkEntry>,
}

impl PolicyDocument {
    /// Serializes the document.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }
}

impl Default for PolicyDocument {
    fn default() -> Self {
        Self {
            schema: POLICY_SCHEMA,
            default_class: get_default_class(),
            hubs: Vec::new(),
            connectors: Vec::new(),
            services: Vec::new(),
            segments: Vec::new(),
            access_rules: Vec::new(),
            breakout_rules: Vec::new(),
            rules: Vec::new(),
            link_rules: Vec::new(),
            site_rules: Vec::new(),
            uplinks: Vec::new(),
        }
    }
}

/// A hub.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubEntry {
    /// Its name, unique among all gateways.
    pub name: String,
    /// Its data centre. A shop's standby hub is in another site where possible.
    #[serde(default = "get_default_site")]
    pub site: String,
    /// Where shops reach worker 0. Worker `i` listens on the port plus `i`.
    pub addresses: Vec<HubAddress>,
    /// Where connectors reach worker 0; empty if they use `addresses`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub connector_addresses: Vec<HubAddress>,
    /// The port of its `metrics_address`, if that is not [`DEFAULT_METRICS_PORT`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_port: Option<u16>,
    /// Its identity.
    pub key: PublicKey,
    /// The number of workers.
    #[serde(default = "get_default_worker_count")]
    pub workers: u16,
}

impl HubEntry {
    /// Where connectors reach worker 0.
    pub fn get_connector_addresses(&self) -> &[HubAddress] {
        if self.connector_addresses.is_empty() {
            &self.addresses
        } else {
            &self.connector_addresses
        }
    }
}

/// A connector.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectorEntry {
    /// Its name, unique among all gateways.
    pub name: String,
    /// The site of the hubs beside it. Without one, it counts as equally near to all hubs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// Its identity.
    pub key: PublicKey,
}

/// Orders the sites for the shops of some groups. Other shops use the nearest site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteRule {
    /// Matches the shop's group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
    /// Sites in order of preference. Unlisted sites follow, nearest first.
    pub prefer: Vec<String>,
}

/// Data-centre addresses, and the pool of connectors that reaches them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Service {
    /// Its name.
    pub name: String,
    /// The names of its connectors, spelled as in their entries.
    pub connectors: Vec<String>,
    /// Its addresses.
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub prefixes: Vec<IpNet>,
    /// The ports that shops may open flows to. ICMP is exempt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub ports: Vec<PortRange>,
    /// The groups of shops that may use it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
}

/// Assigns a class to the flows that match all of its fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// Its name in the output of `nestgate explain`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Matches the shop's group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
    /// Matches the IP protocol.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol: Option<Protocol>,
    /// Matches the address on the data-centre side.
    #[serde(default, deserialize_with = "deserialize_prefix_selector")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub prefixes: Vec<IpNet>,
    /// Matches the address on the shop's LAN.
    #[serde(default, deserialize_with = "deserialize_prefix_selector")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shop_prefixes: Vec<IpNet>,
    /// Matches the port that the opener connected or sent to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub ports: Vec<PortRange>,
    /// Matches the opener's own port.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub source_ports: Vec<PortRange>,
    /// Matches the DSCP of the flow's first packet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub dscp: Vec<u8>,
    /// Matches the side that opened the flow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_by: Option<Opener>,
    /// The class of a matching flow.
    pub class: Class,
    /// Whether UDP datagrams have the real-time age limit. By default, voice and video do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub realtime: Option<bool>,
    /// Whether `connect()` succeeds before the far host has accepted, which saves one round trip per
    /// TCP connection. It is off by default, because a client then cannot distinguish an unreachable
    /// server from a failed request. Turn it on for idempotent requests on links with a long round
    /// trip (`journal/tcp-semantics.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub early_accept: bool,
}

impl Rule {
    /// A rule that assigns `class` to every flow.
    pub fn new(class: Class) -> Self {
        Self {
            name: None,
            groups: Vec::new(),
            protocol: None,
            prefixes: Vec::new(),
            shop_prefixes: Vec::new(),
            ports: Vec::new(),
            source_ports: Vec::new(),
            dscp: Vec::new(),
            opened_by: None,
            class,
            realtime: None,
            early_accept: false,
        }
    }

    /// Whether the UDP flows that match have the real-time age limit.
    pub fn is_realtime(&self) -> bool {
        self.realtime.unwrap_or(matches!(self.class, Class::Voice | Class::Video))
    }

    /// For a real-time rule with ports: the rule that matches the opposite direction of its flows.
    /// Either end of a call can be the first whose packet a gateway sees, as after a change of
    /// connector. It excludes system ports, so that a DNS query from an RTP port does not match.
    pub fn build_reverse_rule(&self) -> Option<Self> {
        let all_ports = [PortRange { first: 1, last: u16::MAX }];
        let ranges = if self.source_ports.is_empty() { &all_ports[..] } else { &self.source_ports };
        let ranges =
            ranges.iter().map(|it| PortRange { first: it.first.max(FIRST_USER_PORT), ..*it });
        let ports: Vec<_> = ranges.filter(|range| range.first <= range.last).collect();
        let has_ports = !(self.ports.is_empty() && self.source_ports.is_empty());
        let is_udp = self.protocol.is_none_or(|protocol| protocol == Protocol::UDP);
        (self.is_realtime() && is_udp && has_ports && !ports.is_empty()).then(|| Self {
            protocol: Some(Protocol::UDP),
            ports,
            source_ports: self.ports.clone(),
            opened_by: self.opened_by.map(|opener| match opener {
                Opener::Shop => Opener::Service,
                Opener::Service => Opener::Shop,
            }),
            ..self.clone()
        })
    }
}

/// The side that opens a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Opener {
    /// A device on the shop's LAN.
    Shop,
    /// An application beside a connector.
    Service,
}

/// Restricts and ranks the links of some classes in some groups.
///
/// The denials of all matching entries apply. The first matching entry with `prefer` sets the order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LinkRule {
    /// Matches the shop's group.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
    /// Matches the class.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[serde(deserialize_with = "deserialize_selector")]
    pub classes: Vec<Class>,
    /// Link kinds that must not be used.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub deny: Vec<LinkKind>,
    /// Link kinds in order of preference. Unlisted kinds share the last rank.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub prefer: Vec<LinkKind>,
}

fn get_default_class() -> Class {
    Class::Bulk
}

fn get_default_site() -> String {
    "default".to_owned()
}

fn get_default_worker_count() -> u16 {
    1
}

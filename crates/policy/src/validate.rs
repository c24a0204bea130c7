//! The checks that a policy document must pass beyond its syntax.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    AccessRule, BreakoutRule, DocumentError, HubEntry, LinkRule, MAX_PREFIXES_PER_SHOP,
    POLICY_SCHEMA, PolicyDocument, PortRange, Protocol, Rule, Segment, Service, is_same_name,
    lowercase_name, normalize_name, validate_name,
};

/// The most workers of one hub or connector.
pub const MAX_WORKERS: u16 = 64;
/// The most services. A shop keeps a session with one connector per service.
const MAX_SERVICES: usize = 64;
/// The most sites with connectors. A shop measures its distance to each.
pub const MAX_CONNECTOR_SITES: usize = 16;
/// The most addresses of one hub on each side.
const MAX_HUB_ADDRESSES: usize = 8;
/// The highest DSCP: the field has six bits (RFC 2474).
const MAX_DSCP: u8 = 63;

/// Returns a [`DocumentError`] for the key `$path.$key` unless the condition holds.
macro_rules! require {
    ($condition:expr, $path:expr, $key:literal, $($message:tt)+) => {
        if !$condition {
            return Err(DocumentError::new(format!("{}.{}", $path, $key), format!($($message)+)));
        }
    };
}

pub(crate) fn validate_document(document: &PolicyDocument) -> Result<(), DocumentError> {
    if document.schema != POLICY_SCHEMA {
        let message = format!("this release reads schema {POLICY_SCHEMA}, not {}", document.schema);
        return Err(DocumentError::new("schema", message));
    }
    if document.hubs.is_empty() {
        // Shops receive the next version through a hub of this one.
        return Err(DocumentError::new("hub", "the policy needs at least one [[hub]]"));
    }
    if document.services.len() > MAX_SERVICES {
        let message = format!("the limit is {MAX_SERVICES} services");
        return Err(DocumentError::new(format!("service.{MAX_SERVICES}"), message));
    }
    validate_identities(document)?;
    for (index, hub) in document.hubs.iter().enumerate() {
        validate_hub(hub, &format!("hub.{index}"))?;
    }
    validate_sites(document)?;
    let mut service_names = FxHashSet::default();
    for (index, service) in document.services.iter().enumerate() {
        let path = format!("service.{index}");
        let is_unique = service_names.insert(lowercase_name(&service.name));
        require!(is_unique, path, "name", "another service is named {:?}", service.name);
        validate_service(service, document, &path)?;
    }
    let mut names = FxHashSet::from_iter(service_names.iter().map(|name| normalize_name(name)));
    for (index, segment) in document.segments.iter().enumerate() {
        let (path, name) = (format!("segment.{index}"), lowercase_name(&segment.name));
        require!(!service_names.contains(&name), path, "name", "a service is named {name:?}");
        validate_segment(segment, &path)?;
        names.insert(normalize_name(&name));
    }
    for (index, rule) in document.access_rules.iter().enumerate() {
        validate_access_rule(rule, &names, &format!("access.{index}"))?;
    }
    for (index, rule) in document.breakout_rules.iter().enumerate() {
        validate_breakout_rule(rule, &document.segments, &format!("breakout.{index}"))?;
    }
    for (index, rule) in document.rules.iter().enumerate() {
        validate_rule(rule, &format!("rule.{index}"))?;
    }
    for (index, rule) in document.link_rules.iter().enumerate() {
        validate_link_rule(rule, &format!("link_rule.{index}"))?;
    }
    for (index, entry) in document.uplinks.iter().enumerate() {
        entry.validate_keys(&format!("uplink.{index}"))?;
    }
    Ok(())
}

/// Checks one hub entry, whose dotted path in its document is `path`.
pub fn validate_hub(hub: &HubEntry, path: &str) -> Result<(), DocumentError> {
    validate_names([&hub.name], path, "name")?;
    validate_names([&hub.site], path, "site")?;
    let workers = hub.workers;
    let is_in_range = (1..=MAX_WORKERS).contains(&workers);
    require!(is_in_range, path, "workers", "expected 1 to {MAX_WORKERS}, not {workers}");
    require!(!hub.addresses.is_empty(), path, "addresses", "a hub needs at least one address");
    for (key, addresses) in
        [("addresses", &hub.addresses), ("connector_addresses", &hub.connector_addresses)]
    {
        for (index, address) in addresses.iter().enumerate() {
            let message = if index >= MAX_HUB_ADDRESSES {
                format!("the limit is {MAX_HUB_ADDRESSES} addresses")
            } else if address.get_socket_address().is_some_and(|it| it.ip().is_unspecified())
                || address.get_port() == 0
            {
                format!("{address} is not an address that other gateways can send to")
            } else if address.get_port().checked_add(workers - 1).is_none() {
                format!("{workers} workers starting at {address} need ports above 65535")
            } else {
                continue;
            };
            return Err(DocumentError::new(format!("{path}.{key}.{index}"), message));
        }
    }
    Ok(())
}

fn validate_identities(document: &PolicyDocument) -> Result<(), DocumentError> {
    let hubs = document.hubs.iter().enumerate();
    let hubs = hubs.map(|(index, hub)| (format!("hub.{index}"), &hub.name, hub.key));
    let connectors = document.connectors.iter().enumerate();
    let connectors =
        connectors.map(|(index, entry)| (format!("connector.{index}"), &entry.name, entry.key));
    let mut names = FxHashSet::default();
    let mut names_by_id = FxHashMap::default();
    for (path, name, key) in hubs.chain(connectors) {
        validate_names([name], &path, "name")?;
        let is_unique = names.insert(lowercase_name(name));
        require!(is_unique, path, "name", "another hub or connector is named {name:?}");
        if let Some(other) = names_by_id.insert(key.derive_id(), name) {
            let message = format!("{name:?} and {other:?} have the same key or key identifier");
            return Err(DocumentError::new(format!("{path}.key"), message));
        }
    }
    Ok(())
}

fn validate_sites(document: &PolicyDocument) -> Result<(), DocumentError> {
    let has_hub = |site: &str| document.hubs.iter().any(|hub| is_same_name(&hub.site, site));
    let mut connector_sites = FxHashSet::default();
    for (index, connector) in document.connectors.iter().enumerate() {
        let (path, Some(site)) = (format!("connector.{index}"), &connector.site) else { continue };
        require!(has_hub(site), path, "site", "no [[hub]] has the site {site:?}");
        connector_sites.insert(normalize_name(site));
        let is_in_range = connector_sites.len() <= MAX_CONNECTOR_SITES;
        require!(is_in_range, path, "site", "at most {MAX_CONNECTOR_SITES} sites have connectors");
    }
    for (index, rule) in document.site_rules.iter().enumerate() {
        let path = format!("site_rule.{index}");
        validate_names(&rule.groups, &path, "groups")?;
        require!(!rule.prefer.is_empty(), path, "prefer", "expected at least one site");
        for (index, site) in rule.prefer.iter().enumerate() {
            require!(has_hub(site), path, "prefer", "no [[hub]] has the site {site:?}");
            let is_repeated = rule.prefer[..index].iter().any(|it| is_same_name(it, site));
            require!(!is_repeated, path, "prefer", "{site:?} is listed twice");
        }
    }
    Ok(())
}

fn validate_service(
    service: &Service,
    document: &PolicyDocument,
    path: &str,
) -> Result<(), DocumentError> {
    validate_names([&service.name], path, "name")?;
    validate_names(&service.groups, path, "groups")?;
    require!(!service.prefixes.is_empty(), path, "prefixes", "expected at least one prefix");
    require!(!service.connectors.is_empty(), path, "connectors", "expected at least one name");
    for (index, name) in service.connectors.iter().enumerate() {
        let is_known = document.connectors.iter().any(|connector| connector.name == *name);
        require!(is_known, path, "connectors", "no [[connector]] is named {name:?}");
        let is_repeated = service.connectors[..index].contains(name);
        require!(!is_repeated, path, "connectors", "{name:?} is listed twice");
    }
    let members = document.connectors.iter().filter(|it| service.connectors.contains(&it.name));
    let [with_site, without_site] = [true, false].map(|has_site| {
        members.clone().find(|it| it.site.is_some() == has_site).map(|it| &it.name)
    });
    if let Some((with_site, without_site)) = with_site.zip(without_site) {
        let message = format!("{with_site:?} has a `site`, so {without_site:?} needs one too");
        return Err(DocumentError::new(format!("{path}.connectors"), message));
    }
    Ok(())
}

fn validate_segment(segment: &Segment, path: &str) -> Result<(), DocumentError> {
    validate_names([&segment.name], path, "name")?;
    validate_names(&segment.groups, path, "groups")?;
    for position in &segment.prefix_positions {
        let is_in_range = (1..=MAX_PREFIXES_PER_SHOP).contains(position);
        require!(
            is_in_range,
            path,
            "prefix_positions",
            "expected 1 to {MAX_PREFIXES_PER_SHOP}, not {position}"
        );
    }
    Ok(())
}

/// `known_names` are the normalized names of all segments and services.
fn validate_access_rule(
    rule: &AccessRule,
    known_names: &FxHashSet<String>,
    path: &str,
) -> Result<(), DocumentError> {
    validate_names(&rule.name, path, "name")?;
    validate_names(&rule.groups, path, "groups")?;
    for (key, names) in [("from", &rule.from), ("to", &rule.to)] {
        if let Some(name) = names.iter().find(|name| !known_names.contains(&normalize_name(name))) {
            let message = format!("no [[segment]] or [[service]] is named {name:?}");
            return Err(DocumentError::new(format!("{path}.{key}"), message));
        }
    }
    validate_ports(rule.protocol, &rule.ports, path)
}

fn validate_breakout_rule(
    rule: &BreakoutRule,
    segments: &[Segment],
    path: &str,
) -> Result<(), DocumentError> {
    validate_names(&rule.name, path, "name")?;
    validate_names(&rule.groups, path, "groups")?;
    require!(!rule.from.is_empty(), path, "from", "expected at least one segment");
    for name in &rule.from {
        let is_known = segments.iter().any(|segment| is_same_name(&segment.name, name));
        require!(is_known, path, "from", "no [[segment]] is named {name:?}");
    }
    for (index, kind) in rule.links.iter().enumerate() {
        require!(!rule.links[..index].contains(kind), path, "links", "{kind} is listed twice");
    }
    validate_ports(rule.protocol, &rule.ports, path)
}

fn validate_ports(
    protocol: Option<Protocol>,
    ports: &[PortRange],
    path: &str,
) -> Result<(), DocumentError> {
    if let Some(protocol) = protocol.filter(|it| ![Protocol::TCP, Protocol::UDP].contains(it)) {
        require!(ports.is_empty(), path, "ports", "only tcp and udp have ports, not {protocol}");
    }
    Ok(())
}

fn validate_rule(rule: &Rule, path: &str) -> Result<(), DocumentError> {
    validate_names(&rule.name, path, "name")?;
    validate_names(&rule.groups, path, "groups")?;
    for dscp in &rule.dscp {
        require!(*dscp <= MAX_DSCP, path, "dscp", "expected 0 to {MAX_DSCP}, not {dscp}");
    }
    if let Some(protocol) = rule.protocol.filter(|protocol| *protocol != Protocol::UDP) {
        let is_realtime = rule.realtime == Some(true);
        require!(!is_realtime, path, "realtime", "only udp can be real-time, not {protocol}");
    }
    Ok(())
}

fn validate_link_rule(rule: &LinkRule, path: &str) -> Result<(), DocumentError> {
    validate_names(&rule.groups, path, "groups")?;
    for (index, kind) in rule.prefer.iter().enumerate() {
        require!(!rule.deny.contains(kind), path, "prefer", "{kind} is also in `deny`");
        require!(!rule.prefer[..index].contains(kind), path, "prefer", "{kind} is listed twice");
    }
    Ok(())
}

fn validate_names<'a>(
    names: impl IntoIterator<Item = &'a String>,
    path: &str,
    key: &str,
) -> Result<(), DocumentError> {
    let result = names.into_iter().try_for_each(|name| validate_name(name));
    result.map_err(|message| DocumentError::new(format!("{path}.{key}"), message))
}

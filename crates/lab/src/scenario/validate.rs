//! The rules that the types of the format cannot express.

use std::fmt::Display;
use std::ops::RangeInclusive;

use nestgate_wire::{Class, MAX_PATHS};
use serde::Serialize;

use super::{
    Check, CrossTraffic, CrossTrafficKind, CutPeer, Fault, FaultDirection, FaultKind, HubTarget,
    LinkProfile, Metric, SCHEMA_VERSION, Scenario, Service, ShopGroup, Traffic, Upstream,
};

/// The most shops in a scenario: twice the size that the product is designed to grow to.
const MAX_SHOPS: usize = 20_000;
/// The most flows of all shops together, and the most occurrences of one fault over all shops.
const MAX_FLOWS: usize = 1_000_000;
const MAX_FAULT_OCCURRENCES: usize = 1_000_000;
/// The longest time in a scenario: a week.
const MAX_TIME_S: f64 = 604_800.0;

/// A value of a scenario is not allowed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {cause}")]
pub struct InvalidValue {
    /// The dotted path of the value, with array indices from 0.
    pub key: String,
    /// What is wrong.
    pub cause: String,
}

type Outcome = Result<(), InvalidValue>;

impl Scenario {
    /// Checks ranges, references, and the fields that each kind of traffic and fault takes.
    pub fn validate(&self) -> Outcome {
        let cause = format!("unsupported version {}, expected {SCHEMA_VERSION}", self.schema);
        require(self.schema == SCHEMA_VERSION, "schema", cause)?;
        // A TOML value cannot hold a seed above `i64::MAX`, and every seed is valid.
        self.validate_numbers("", "", &to_value(&Self { seed: 0, ..self.clone() })?)?;
        let cause = "must not exceed hubs.count";
        require(self.hubs.sites <= self.hubs.count, "hubs.sites", cause)?;
        let cause = format!("expected {} tables, as in hubs.sites", self.hubs.sites);
        require(self.sites.is_empty() || self.sites.len() == self.hubs.sites, "site", cause)?;
        let pool_size = self.connectors.map_or(0, |pool| pool.count).max(self.hubs.count);
        require(pool_size <= 250, "hubs.count", "at most 250 hubs and 250 connectors are allowed")?;
        let shop_count = self.count_shops(&None);
        let cause = format!("expected 1 to {MAX_SHOPS} shops in total, found {shop_count}");
        require((1..=MAX_SHOPS).contains(&shop_count), "shops", cause)?;
        let flow_count: usize =
            self.shops.iter().map(|group| group.count * group.flows.values().sum::<usize>()).sum();
        let cause = format!("expected at most {MAX_FLOWS} flows in total, found {flow_count}");
        require(flow_count <= MAX_FLOWS, "shops", cause)?;
        require(!self.policies.is_empty(), "policy", "at least one policy is required")?;

        validate_each("link", &self.links, |_, profile| validate_link(profile))?;
        validate_each("upstream", &self.upstreams, |_, upstream| validate_upstream(upstream))?;
        validate_each("traffic", &self.traffic, |_, traffic| validate_traffic(traffic))?;
        validate_each("cross_traffic", self.cross_traffic.iter().enumerate(), |_, source| {
            self.validate_cross_traffic(source)
        })?;
        validate_each("shops", self.shops.iter().enumerate(), |_, group| {
            self.validate_group(group)
        })?;
        validate_each("policy", self.policies.iter().enumerate(), |&index, policy| {
            let is_new = self.policies[..index].iter().all(|other| other.version != policy.version);
            require(is_new, "version", format!("version {} is defined twice", policy.version))?;
            self.require_groups(&policy.groups)
        })?;
        validate_each("fault", self.faults.iter().enumerate(), |_, fault| {
            self.validate_fault(fault)
        })?;
        validate_each("check", self.checks.iter().enumerate(), |_, check| {
            self.validate_check(check)
        })
    }

    /// Checks every number below `value` against the range that its field `name` implies.
    fn validate_numbers(&self, key: &str, name: &str, value: &toml::Value) -> Outcome {
        let join =
            |child: &dyn Display| format!("{key}.{child}").trim_start_matches('.').to_owned();
        let number = match value {
            toml::Value::Table(table) => {
                return table.iter().try_for_each(|(child, value)| {
                    // The keys of these tables are not field names.
                    let name =
                        if ["flows", "nameplate_mbit"].contains(&name) { name } else { child };
                    self.validate_numbers(&join(child), name, value)
                });
            }
            toml::Value::Array(items) => {
                let mut items = items.iter().enumerate();
                return items
                    .try_for_each(|(i, item)| self.validate_numbers(&join(&i), name, item));
            }
            toml::Value::Integer(number) => *number as f64,
            toml::Value::Float(number) => *number,
            _ => return Ok(()),
        };
        let range = self.get_allowed_range(name);
        let cause = format!("expected {} to {}, found {number}", range.start(), range.end());
        require(range.contains(&number), key, cause)
    }

    fn get_allowed_range(&self, name: &str) -> RangeInclusive<f64> {
        match name {
            "min" | "max" | "by_ms" | "offset_ms" => -1e20..=1e20,
            "position_ms" | "area_ms" => -1000.0..=1000.0,
            "length_factor" => 0.01..=100.0,
            "drift_ppm" => -10_000.0..=10_000.0,
            "at_s" | "start_s" | "stop_s" | "window_s" => 0.0 - self.run.warmup_s..=MAX_TIME_S,
            "duration_s" | "every_s" | "timeout_s" | "nat_idle_s" | "wall_budget_s" | "talk_s"
            | "silence_s" | "keyframe_every_s" => 0.001..=MAX_TIME_S,
            "every_ms" | "interval_ms" | "bin_ms" => 0.1..=MAX_TIME_S * 1e3,
            "up_share" => 0.0..=1.0,
            "app_stalls_per_s" => 0.0..=1000.0,
            "cpu_speed" => 0.01..=1000.0,
            "mtu" => 68.0..=65_535.0,
            "burst_kb" => 1.5..=1e9,
            "loss_burst" | "repeat" | "buffer_packets" => 1.0..=100_000.0,
            "count" | "sites" | "first" => 1.0..=MAX_SHOPS as f64,
            "flows" => 0.0..=10_000.0,
            "version" => 1.0..=1e15,
            "fps" | "per_min" => 0.001..=1e6,
            "datagram_bytes" => 1.0..=65_507.0,
            "min_pct" | "max_pct" => 0.1..=10_000.0,
            "rate_spread_pct" | "rtt_spread_pct" => 0.0..=99.0,
            _ if name.ends_with("_mbit") => 0.001..=1e7,
            _ if name.ends_with("_pct") => 0.0..=100.0,
            _ if name.ends_with("_bytes") => 1.0..=1e8,
            _ if name.ends_with("_kb") => 0.001..=1e12,
            _ if name.ends_with("_ms") => 0.0..=600_000.0,
            _ => 0.0..=MAX_TIME_S,
        }
    }

    fn validate_cross_traffic(&self, source: &CrossTraffic) -> Outcome {
        require_name("upstream", &source.upstream, self.upstreams.keys())?;
        let (owner, required) = match source.kind {
            CrossTrafficKind::Cubic => ("cubic cross traffic", "flows"),
            CrossTrafficKind::Constant => ("constant cross traffic", "rate_mbit"),
        };
        require_fields(source, owner, required, "upstream direction kind start_s stop_s")?;
        require_order(source.start_s, source.stop_s)
    }

    fn validate_group(&self, group: &ShopGroup) -> Outcome {
        let cause = format!("expected 1 to {MAX_PATHS} uplinks, found {}", group.uplinks.len());
        require((1..=MAX_PATHS).contains(&group.uplinks.len()), "uplinks", cause)?;
        validate_each("uplinks", group.uplinks.iter().enumerate(), |_, uplink| {
            require_name("link", &uplink.link, self.links.keys())?;
            let mut upstream = uplink.upstream.iter();
            upstream.try_for_each(|name| require_name("upstream", name, self.upstreams.keys()))
        })?;
        let has_positions = group.area_ms.is_none() || !self.sites.is_empty();
        require(has_positions, "area_ms", "requires [[site]] tables")?;
        let mut sites = group.prefer_sites.iter().flatten();
        sites.try_for_each(|&site| {
            self.require_hub("prefer_sites", Some(&HubTarget::Site(site)), 0.0)
        })?;
        group.flows.keys().try_for_each(|name| require_name("flows", name, self.traffic.keys()))
    }

    fn validate_fault(&self, fault: &Fault) -> Outcome {
        const SHOPS: &str = "groups first spread_s";
        let (required, optional, selector) = match fault.kind {
            FaultKind::HubKill => ("hub", "disk restart_after_s for_s", ""),
            FaultKind::HubPause => ("hub", "for_s", ""),
            FaultKind::HubCut => ("hub drop", "link connector direction reject for_s", ""),
            FaultKind::HubDegrade => {
                ("hub", "loss_pct mtu drop link connector direction for_s", "")
            }
            FaultKind::HubDrain => ("hub", "restart_after_s for_s", ""),
            FaultKind::SiteKill => ("site", "disk restart_after_s for_s", ""),
            FaultKind::ConnectorKill => ("", "disk restart_after_s for_s", ""),
            FaultKind::ConnectorPause => ("", "for_s", ""),
            FaultKind::ConnectorUpgrade => ("", "", ""),
            FaultKind::ShopUpgrade => ("", "", SHOPS),
            FaultKind::ShopRestart => ("", "disk restart_after_s for_s", SHOPS),
            FaultKind::ShopPause => ("", "for_s", SHOPS),
            FaultKind::UplinkBlackhole => ("", "link direction for_s", SHOPS),
            FaultKind::PortBlackhole => ("", "link", SHOPS),
            FaultKind::NatRebind => ("", "link new", SHOPS),
            FaultKind::ClockStep if fault.hub.is_some() => ("by_ms", "hub for_s", ""),
            FaultKind::ClockStep => ("by_ms", "for_s", SHOPS),
            FaultKind::PolicyPush => ("version", "via", ""),
            FaultKind::AppStopReading => ("traffic", "for_s", SHOPS),
        };
        let optional = format!("at_s kind label repeat every_s {optional} {selector}");
        require_fields(fault, &fault.kind.to_string(), required, &optional)?;
        let is_repeated = fault.repeat.is_some_and(|count| count > 1);
        require(!is_repeated || fault.every_s.is_some(), "repeat", "requires every_s")?;
        require(fault.every_s.is_none() || fault.repeat.is_some(), "every_s", "requires repeat")?;
        let shop_count = self.count_shops(&fault.groups).min(fault.first.unwrap_or(MAX_SHOPS));
        let count =
            fault.repeat.unwrap_or(1) as usize * if selector == SHOPS { shop_count } else { 1 };
        let cause =
            format!("expected at most {MAX_FAULT_OCCURRENCES} over all shops, found {count}");
        require(count <= MAX_FAULT_OCCURRENCES, "repeat", cause)?;
        let has_one_length = fault.for_s.is_none() || fault.restart_after_s.is_none();
        require(has_one_length, "for_s", "cannot be combined with restart_after_s")?;
        let is_degradation = fault.kind == FaultKind::HubDegrade;
        let has_effect = !is_degradation || fault.loss_pct.is_some() || fault.mtu.is_some();
        require(has_effect, "kind", "hub_degrade requires loss_pct or mtu")?;
        let is_cut = fault.kind == FaultKind::HubCut || is_degradation;
        match fault.direction.unwrap_or_default() {
            FaultDirection::Both => Ok(()),
            FaultDirection::In | FaultDirection::Out => {
                require(is_cut, "direction", "expected up, down or both")
            }
            FaultDirection::Up | FaultDirection::Down => {
                require(!is_cut, "direction", "expected in, out or both")
            }
        }?;
        require(fault.drop.as_ref().is_none_or(|peers| !peers.is_empty()), "drop", "is empty")?;
        let drops = |peer| fault.drop.as_ref().is_none_or(|peers| peers.contains(&peer));
        require(fault.link.is_none() || drops(CutPeer::Shops), "link", "requires shops in drop")?;
        if let Some(index) = fault.connector {
            require(drops(CutPeer::Apps), "connector", "requires apps in drop")?;
            let count = self.connectors.map_or(self.hubs.count, |connectors| connectors.count);
            let cause = format!("expected 0 to {}, found {index}", count - 1);
            require(index < count, "connector", cause)?;
        }
        self.require_groups(&fault.groups)?;
        self.require_version(fault.version)?;
        fault.link.iter().try_for_each(|name| require_name("link", name, self.links.keys()))?;
        let mut traffic = fault.traffic.iter();
        traffic.try_for_each(|name| require_name("traffic", name, self.traffic.keys()))?;
        require(
            fault.site.is_none() || !self.sites.is_empty(),
            "site",
            "requires [[site]] tables",
        )?;
        self.require_hub("site", fault.site.map(HubTarget::Site).as_ref(), fault.at_s)?;
        self.require_hub("hub", fault.hub.as_ref(), fault.at_s)?;
        self.require_hub("via", fault.via.as_ref(), fault.at_s)
    }

    fn require_hub(&self, key: &str, target: Option<&HubTarget>, at_s: f64) -> Outcome {
        let require_below = |index: usize, limit: usize| {
            require(index < limit, key, format!("expected 0 to {}, found {index}", limit - 1))
        };
        match target {
            None | Some(HubTarget::Busiest | HubTarget::Standby | HubTarget::All) => Ok(()),
            Some(HubTarget::Site(site)) => require_below(*site, self.hubs.sites),
            Some(HubTarget::Index(index)) => require_below(*index, self.hubs.count),
            Some(HubTarget::Label(label) | HubTarget::Successor(label)) => {
                let is_defined = self.faults.iter().any(|other| {
                    other.label.as_ref() == Some(label)
                        && other.at_s <= at_s
                        && other.hub.as_ref().is_some_and(|hub| Some(hub) != target)
                });
                let cause = format!(
                    "`{label}` is not the label of an earlier hub fault; expected busiest, \
                     standby, all, site:N, index:N, LABEL or successor:LABEL"
                );
                require(is_defined, key, cause)
            }
        }
    }

    fn validate_check(&self, check: &Check) -> Outcome {
        require(check.min.or(check.max).is_some(), "metric", "the check requires min or max")?;
        let is_ordered = check.window_s.is_none_or(|[start_s, end_s]| start_s < end_s);
        require(is_ordered, "window_s", "the end must be after the start")?;
        let has_upstream = check.metric != Metric::UpstreamSwingPct || check.upstream.is_some();
        require(has_upstream, "upstream", "is required for upstream_swing_pct")?;
        self.require_groups(&check.groups)?;
        self.require_version(check.version)?;
        let mut upstream = check.upstream.iter();
        upstream.try_for_each(|name| require_name("upstream", name, self.upstreams.keys()))
    }

    /// Counts the shops of `groups`; by default of all.
    fn count_shops(&self, groups: &Option<Vec<String>>) -> usize {
        let is_selected =
            |group: &&ShopGroup| groups.as_ref().is_none_or(|names| names.contains(&group.group));
        self.shops.iter().filter(is_selected).map(|group| group.count).sum()
    }

    fn require_groups(&self, groups: &Option<Vec<String>>) -> Outcome {
        let defined = self.shops.iter().map(|group| &group.group);
        groups.iter().flatten().try_for_each(|name| require_name("groups", name, defined.clone()))
    }

    fn require_version(&self, version: Option<u64>) -> Outcome {
        let defined = self.policies.iter().map(|policy| &policy.version);
        version.iter().try_for_each(|version| require_name("version", version, defined.clone()))
    }
}

fn validate_link(profile: &LinkProfile) -> Outcome {
    let is_ordered = profile.walk.is_none_or(|walk| walk.min_pct <= walk.max_pct);
    require(is_ordered, "walk", "min_pct must not exceed max_pct")?;
    validate_each("change", profile.changes.iter().enumerate(), |_, change| {
        let cause = "has no effect on a direction with a trace";
        require(change.up_mbit.is_none() || profile.up.trace.is_none(), "up_mbit", cause)?;
        require(change.down_mbit.is_none() || profile.down.trace.is_none(), "down_mbit", cause)
    })
}

fn validate_upstream(upstream: &Upstream) -> Outcome {
    validate_each("change", upstream.changes.iter().enumerate(), |_, change| {
        let value = change.up_mbit.or(change.down_mbit).or(change.loss_pct).or(change.extra_rtt_ms);
        require(value.is_some(), "at_s", "the change sets no value")
    })
}

fn validate_traffic(traffic: &Traffic) -> Outcome {
    const VIDEO_KEYS: &str =
        "direction keyframe_every_s keyframe_kb keyframes_aligned datagram_bytes";
    let (required, optional) = match (traffic.class, traffic.service) {
        (Class::Payment, Service::Reliable) => (
            "per_min request_bytes response_bytes timeout_s",
            "server_ms connection handshake_bytes routed",
        ),
        (Class::Voice, Service::Realtime) => ("datagram_bytes interval_ms", "talk_s silence_s"),
        (Class::Video, Service::Reliable) => ("rate_mbit fps", VIDEO_KEYS),
        (Class::Video, Service::Realtime) => ("rate_mbit fps datagram_bytes", VIDEO_KEYS),
        (Class::Bulk, Service::Reliable) if traffic.once_kb.is_some() => {
            ("direction once_kb", "greedy file_kb routed")
        }
        (Class::Bulk, Service::Reliable) if traffic.greedy == Some(true) => {
            ("direction file_kb greedy", "routed")
        }
        (Class::Bulk, Service::Reliable) => ("direction file_kb rate_mbit", "greedy routed"),
        (Class::Voice, _) => return require(false, "service", "voice must be realtime"),
        (class, _) => return require(false, "service", format!("{class} must be reliable")),
    };
    let optional = format!("class service start_s stop_s opened_by {optional}");
    require_fields(traffic, &format!("this {} traffic", traffic.class), required, &optional)?;
    require_order(traffic.start_s, traffic.stop_s)?;
    for (key, range) in [
        ("request_bytes", traffic.request_bytes),
        ("response_bytes", traffic.response_bytes),
        ("server_ms", traffic.server_ms),
        ("datagram_bytes", traffic.datagram_bytes),
        ("file_kb", traffic.file_kb),
    ] {
        let is_ordered = range.is_none_or(|range| range.min <= range.max);
        require(is_ordered, key, "the first bound must not exceed the second")?;
    }
    let is_paired = traffic.talk_s.is_some() == traffic.silence_s.is_some();
    require(is_paired, "talk_s", "talk_s and silence_s must be set together")?;
    match (traffic.keyframe_kb, traffic.keyframe_every_s, traffic.rate_mbit) {
        (Some(size_kb), Some(period_s), Some(rate_mbit)) => {
            let cause = "the keyframes alone exceed rate_mbit";
            require(size_kb * 8.0 / 1000.0 <= rate_mbit * period_s, "keyframe_kb", cause)
        }
        (None, None, _) => Ok(()),
        _ => require(false, "keyframe_kb", "keyframe_kb and keyframe_every_s must be set together"),
    }
}

/// Validates each item, and prefixes the key of an error with `section` and the item's name.
fn validate_each<Name: Display, Item>(
    section: &str,
    items: impl IntoIterator<Item = (Name, Item)>,
    validate_item: impl Fn(&Name, Item) -> Outcome,
) -> Outcome {
    items.into_iter().try_for_each(|(name, item)| {
        validate_item(&name, item).map_err(|error| InvalidValue {
            key: format!("{section}.{name}.{}", error.key),
            cause: error.cause,
        })
    })
}

fn require(condition: bool, key: &str, cause: impl Into<String>) -> Outcome {
    if condition { Ok(()) } else { Err(InvalidValue { key: key.to_owned(), cause: cause.into() }) }
}

/// Checks the fields that `section` sets against two space-separated lists.
fn require_fields(
    section: &impl Serialize,
    owner: &str,
    required: &str,
    optional: &str,
) -> Outcome {
    let value = to_value(section)?;
    for key in required.split_whitespace() {
        require(value.get(key).is_some(), key, format!("is required for {owner}"))?;
    }
    value.as_table().into_iter().flat_map(|table| table.keys()).try_for_each(|key| {
        let mut allowed = required.split_whitespace().chain(optional.split_whitespace());
        require(allowed.any(|name| name == key), key, format!("does not apply to {owner}"))
    })
}

fn require_name<'a, Name: Display + PartialEq + 'a>(
    key: &str,
    name: &Name,
    defined: impl Iterator<Item = &'a Name> + Clone,
) -> Outcome {
    let list: Vec<_> = defined.clone().map(Name::to_string).collect();
    let cause = format!("`{name}` is not defined; the file defines [{}]", list.join(", "));
    require(defined.into_iter().any(|other| other == name), key, cause)
}

fn require_order(start_s: Option<f64>, stop_s: Option<f64>) -> Outcome {
    let is_ordered = start_s.zip(stop_s).is_none_or(|(start_s, stop_s)| start_s < stop_s);
    require(is_ordered, "stop_s", "must be after start_s")
}

fn to_value(section: &impl Serialize) -> Result<toml::Value, InvalidValue> {
    toml::Value::try_from(section)
        .map_err(|error| InvalidValue { key: "scenario".to_owned(), cause: error.to_string() })
}

//! A shop's uplinks: those of its own file, and the policy's `[[uplink]]` entries that change them.

use std::net::IpAddr;

use nestgate_wire::{LinkKind, MAX_PATHS};
use serde::{Deserialize, Serialize, Serializer};

use crate::syntax::deserialize_selector;
use crate::{DocumentError, Policy, is_same_name, validate_name};

/// The longest interface name in bytes: `IFNAMSIZ` less its terminator.
const MAX_INTERFACE_NAME_BYTES: usize = 15;

/// One uplink of a shop. With neither `interface` nor `bind_address`, routing decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UplinkConfig {
    /// Its name in status output and in the policy.
    pub name: String,
    /// What link rules call it.
    pub kind: LinkKind,
    /// The network interface that its socket is bound to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub interface: Option<String>,
    /// The source address that its socket is bound to.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bind_address: Option<IpAddr>,
    /// Whether it carries a class only while no other permitted uplink works.
    #[serde(default)]
    pub metered: bool,
    /// The data plan in MB per calendar month. Bulk is shed from 80% of it, and video from 100%.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monthly_budget_mb: Option<u64>,
}

impl UplinkConfig {
    /// An unbound, unmetered uplink.
    pub fn new(name: &str, kind: LinkKind) -> Self {
        Self {
            name: name.to_owned(),
            kind,
            interface: None,
            bind_address: None,
            metered: false,
            monthly_budget_mb: None,
        }
    }

    /// Whether `other` has the same name and the same socket.
    pub fn is_same_link(&self, other: &Self) -> bool {
        self.name == other.name && self.get_binding() == other.get_binding()
    }

    fn get_binding(&self) -> Binding<'_> {
        (&self.interface, self.bind_address)
    }
}

/// An `interface` and a `bind_address`.
type Binding<'a> = (&'a Option<String>, Option<IpAddr>);

/// An `[[uplink]]` table of the policy. Its keys replace those of the uplinks that it selects.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct UplinkEntry {
    /// Matches the shop's group.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_selector")]
    pub groups: Vec<String>,
    /// Matches the shop's name.
    #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_selector")]
    pub shops: Vec<String>,
    /// Selects the uplink with this name.
    pub name: Option<String>,
    /// With `name`, the uplink's kind; a shop that lacks the uplink then gets it, if an entry binds
    /// it. Without, it selects the uplinks of this kind.
    pub kind: Option<LinkKind>,
    /// With `bind_address`, replaces both keys of the uplink.
    pub interface: Option<String>,
    /// See `interface`.
    pub bind_address: Option<IpAddr>,
    /// See [`UplinkConfig::metered`].
    pub metered: Option<bool>,
    /// See [`UplinkConfig::monthly_budget_mb`].
    pub monthly_budget_mb: Option<MonthlyBudget>,
    /// `false` removes the uplink.
    pub enabled: Option<bool>,
}

/// A number of MB, or `"none"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct MonthlyBudget(pub Option<u64>);

impl TryFrom<toml::Value> for MonthlyBudget {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match &value {
            toml::Value::Integer(count @ 0..) => Ok(Self(Some(count.unsigned_abs()))),
            toml::Value::String(text) if text.eq_ignore_ascii_case("none") => Ok(Self(None)),
            _ => Err(format!("expected a whole number of MB or \"none\", not {value}")),
        }
    }
}

impl Serialize for MonthlyBudget {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Some(count) => serializer.serialize_u64(count),
            None => serializer.serialize_str("none"),
        }
    }
}

/// The entries of a policy that select one shop, in order of precedence.
#[derive(Clone, Debug, Default)]
pub struct UplinkOverrides(Vec<UplinkEntry>);

impl Policy {
    /// Entries that name the shop come first, then those that name its group, then the others.
    pub fn select_uplink_entries(&self, shop: &str, group: &str) -> UplinkOverrides {
        let matches = |names: &[String], name| {
            names.is_empty() || names.iter().any(|listed| is_same_name(listed, name))
        };
        let entries = self.document().uplinks.iter();
        let entries = entries.filter(|it| matches(&it.shops, shop) && matches(&it.groups, group));
        let mut entries: Vec<_> = entries.cloned().collect();
        entries.sort_by_key(|entry| (entry.shops.is_empty(), entry.groups.is_empty()));
        UplinkOverrides(entries)
    }
}

impl UplinkOverrides {
    /// The uplinks of a shop whose file has `configured`. [`validate_uplinks`] may reject them.
    pub fn resolve_uplinks(&self, configured: &[UplinkConfig]) -> Vec<UplinkConfig> {
        let mut uplinks = configured.to_vec();
        for entry in &self.0 {
            if let (Some(name), Some(kind)) = (&entry.name, entry.kind)
                && !uplinks.iter().any(|uplink| entry.has_name(uplink))
            {
                uplinks.push(UplinkConfig::new(name, kind));
            }
        }
        uplinks.retain_mut(|uplink| apply_entries(uplink, self.0.iter()));
        // An unbound socket would take another uplink's route, past its metering and its link rules.
        let is_only_uplink = uplinks.len() == 1;
        uplinks.retain(|uplink| {
            is_only_uplink
                || uplink.get_binding() != (&None, None)
                || configured.iter().any(|it| it.name == uplink.name)
        });
        uplinks
    }

    /// The name in an entry that is meant for this very shop, and configures none of its uplinks.
    pub fn find_unknown_name(&self, configured: &[UplinkConfig]) -> Option<&str> {
        let resolved = self.resolve_uplinks(configured);
        let is_bound = |name: &&str| {
            let bound = self.0.iter().filter(|entry| entry.get_binding().is_some());
            bound.flat_map(|entry| &entry.name).any(|other| is_same_name(name, other))
        };
        let added = self.0.iter().filter_map(|entry| entry.kind.and(entry.name.as_deref()));
        let uplinks = configured.iter().chain(&resolved).map(|uplink| uplink.name.as_str());
        let known = added.filter(is_bound).chain(uplinks);
        let entries = self.0.iter().filter(|it| !it.shops.is_empty() && it.enabled != Some(false));
        let mut names = entries.filter_map(|entry| entry.name.as_deref());
        names.find(|name| !known.clone().any(|other| is_same_name(name, other)))
    }

    /// Applies the kind, metering and budget to an uplink that stays although it should be removed
    /// or bound elsewhere. An entry with another binding describes another link.
    pub fn update_retained_uplink(&self, uplink: &mut UplinkConfig) {
        let is_applicable =
            |entry: &&UplinkEntry| entry.get_binding().is_none_or(|it| it == uplink.get_binding());
        let entries: Vec<_> = self.0.iter().filter(is_applicable).collect();
        apply_entries(uplink, entries.into_iter());
    }
}

/// Takes each key from the first entry that has it. Returns whether the uplink is enabled.
fn apply_entries<'a>(
    uplink: &mut UplinkConfig,
    entries: impl Iterator<Item = &'a UplinkEntry> + Clone,
) -> bool {
    let mut named = entries.clone().filter(|entry| entry.has_name(uplink));
    uplink.kind = named.find_map(|entry| entry.kind).unwrap_or(uplink.kind);
    let is_selected = |entry: &&UplinkEntry| {
        entry.has_name(uplink) || (entry.name.is_none() && entry.kind == Some(uplink.kind))
    };
    let selected: Vec<_> = entries.filter(is_selected).collect();
    if let Some((interface, address)) = selected.iter().find_map(|entry| entry.get_binding()) {
        (uplink.interface, uplink.bind_address) = (interface.clone(), address);
    }
    uplink.metered = selected.iter().find_map(|entry| entry.metered).unwrap_or(uplink.metered);
    if let Some(MonthlyBudget(budget)) = selected.iter().find_map(|entry| entry.monthly_budget_mb) {
        uplink.monthly_budget_mb = budget;
    }
    selected.iter().find_map(|entry| entry.enabled).unwrap_or(true)
}

impl UplinkEntry {
    fn has_name(&self, uplink: &UplinkConfig) -> bool {
        self.name.as_ref().is_some_and(|name| is_same_name(name, &uplink.name))
    }

    fn get_binding(&self) -> Option<Binding<'_>> {
        let has_binding = self.interface.is_some() || self.bind_address.is_some();
        has_binding.then_some((&self.interface, self.bind_address))
    }

    /// `path` is the entry's dotted path in its document.
    pub(crate) fn validate_keys(&self, path: &str) -> Result<(), DocumentError> {
        let create_error = |key, message| DocumentError::new(format!("{path}.{key}"), message);
        for (key, names) in
            [("groups", &self.groups[..]), ("shops", &self.shops), ("name", self.name.as_slice())]
        {
            let result = names.iter().try_for_each(|name| validate_name(name));
            result.map_err(|message| create_error(key, message))?;
        }
        if self.name.is_none() && self.kind.is_none() {
            return Err(DocumentError::new(path, "expected a `name` or a `kind`"));
        }
        if self.name.is_none() && self.get_binding().is_some() {
            return Err(DocumentError::new(path, "`interface` and `bind_address` need a `name`"));
        }
        let result = self.interface.as_deref().map_or(Ok(()), validate_interface_name);
        result.map_err(|message| create_error("interface", message))
    }
}

/// Checks all uplinks of one shop.
pub fn validate_uplinks(
    uplinks: &[UplinkConfig],
    lan_interfaces: &[String],
) -> Result<(), DocumentError> {
    if !(1..=MAX_PATHS).contains(&uplinks.len()) {
        let message = format!("expected 1 to {MAX_PATHS} [[uplink]] tables, not {}", uplinks.len());
        return Err(DocumentError::new("uplink", message));
    }
    for (index, uplink) in uplinks.iter().enumerate() {
        let create_error =
            |suffix, message| DocumentError::new(format!("uplink.{index}{suffix}"), message);
        validate_name(&uplink.name).map_err(|message| create_error(".name", message))?;
        for other @ UplinkConfig { name, .. } in &uplinks[..index] {
            if *name == uplink.name {
                return Err(create_error(".name", format!("another uplink is named {name:?}")));
            }
            if other.get_binding() == uplink.get_binding() {
                let message = format!(
                    "{:?} needs an `interface` or `bind_address` that differs from {name:?}",
                    uplink.name
                );
                return Err(create_error("", message));
            }
        }
        let Some(interface) = &uplink.interface else { continue };
        validate_interface_name(interface).map_err(|cause| create_error(".interface", cause))?;
        if lan_interfaces.contains(interface) {
            let message = format!("{interface:?} is also in `intercept.interfaces`");
            return Err(create_error(".interface", message));
        }
    }
    Ok(())
}

/// Accepts only characters that are literal in firewall rules and commands.
pub fn validate_interface_name(name: &str) -> Result<(), String> {
    let is_valid = (1..=MAX_INTERFACE_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "{name:?} is not an interface name of 1 to {MAX_INTERFACE_NAME_BYTES} letters, digits, \
             `.`, `_` or `-`"
        )
    })
}

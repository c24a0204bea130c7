//! What a shop and its driver tell each other about uplinks.

use nestgate_policy::{UplinkConfig, validate_uplinks};
use nestgate_wire::{Class, MAX_PATHS};
use serde::{Deserialize, Serialize};

/// The percentage of the budget from which bulk is shed. Video is shed from 100%.
const BULK_LIMIT_PERCENT: u64 = 80;

/// The uplink of each tunnel socket. An uplink keeps its index until it is removed.
pub type UplinkSockets = [Option<UplinkConfig>; MAX_PATHS];

/// A shop's uplinks before a policy is in force.
#[derive(Clone, Debug, Default)]
pub struct UplinkSettings {
    /// The one to [`MAX_PATHS`] uplinks of its file, which the policy can change.
    pub configured: Vec<UplinkConfig>,
    /// The interfaces that no uplink may use.
    pub lan_interfaces: Vec<String>,
    /// What an earlier run has saved.
    pub stored: Option<StoredUplinks>,
}

/// The uplinks with which a shop has last worked, if the policy had changed them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredUplinks {
    /// Those of its file at that time.
    pub configured: Vec<UplinkConfig>,
    /// Those that it used.
    pub proven: Vec<UplinkConfig>,
}

impl UplinkSettings {
    /// The sockets through which a starting shop dials its hubs: the stored uplinks and those of
    /// its file, so that an edit on the device can repair a shop that is cut off.
    pub fn list_initial_sockets(&self) -> UplinkSockets {
        let is_edited = self.stored.as_ref().is_some_and(|it| it.configured != self.configured);
        let mut lists = [self.get_proven_uplinks(), &self.configured];
        lists.rotate_left(usize::from(is_edited));
        let [first, second] = lists;
        let others = second.iter().filter(|uplink| !first.iter().any(|it| it.is_same_link(uplink)));
        let mut uplinks = first.iter().chain(others).cloned();
        std::array::from_fn(|_| uplinks.next())
    }

    /// The uplinks with which the shop has last worked.
    pub fn get_proven_uplinks(&self) -> &[UplinkConfig] {
        let stored = self.stored.as_ref().map(|stored| &stored.proven);
        let is_valid = |uplinks: &&Vec<_>| validate_uplinks(uplinks, &self.lan_interfaces).is_ok();
        stored.filter(is_valid).unwrap_or(&self.configured)
    }
}

impl From<Vec<UplinkConfig>> for UplinkSettings {
    fn from(configured: Vec<UplinkConfig>) -> Self {
        Self { configured, ..Self::default() }
    }
}

/// The content of [`Event::UplinksChanged`](crate::Event::UplinksChanged).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UplinkChange {
    /// The driver binds each socket accordingly, and drops the packets of the others.
    pub sockets: UplinkSockets,
    /// What the driver saves for [`UplinkSettings::stored`].
    pub stored: Option<StoredUplinks>,
    /// Whether the policy in force stays unacknowledged, because its uplinks are not proven.
    pub is_pending: bool,
}

/// What only the driver knows about an uplink.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UplinkReading {
    /// See [`UplinkUsage::used_bytes`].
    pub used_bytes: u64,
    /// Whether the host lacks its `interface`.
    pub is_interface_absent: bool,
    /// Whether its `interface` is absent, is down or has no carrier.
    pub is_link_down: bool,
}

/// The traffic of one uplink in the current month.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkUsage {
    /// The uplink's name; empty for an index that has no uplink.
    pub name: String,
    /// The bytes that its interface has sent and received, or its tunnel's IP bytes if it has no
    /// interface of its own.
    pub used_bytes: u64,
    /// The monthly budget.
    pub budget_bytes: Option<u64>,
}

impl UplinkUsage {
    /// The usage at each index, up to the last that has an uplink.
    pub fn list_by_index(
        uplinks: [Option<&UplinkConfig>; MAX_PATHS],
        readings: [UplinkReading; MAX_PATHS],
    ) -> Vec<Self> {
        let count = uplinks.iter().rposition(Option::is_some).map_or(0, |index| index + 1);
        let build_usage = |(uplink, reading): (Option<&UplinkConfig>, UplinkReading)| {
            uplink.map_or_else(Self::default, |uplink| Self {
                name: uplink.name.clone(),
                used_bytes: reading.used_bytes,
                budget_bytes: get_budget_bytes(uplink),
            })
        };
        uplinks.into_iter().zip(readings).take(count).map(build_usage).collect()
    }

    /// The last class, in the order of [`Class::ALL`], that may still use the uplink.
    pub fn get_lowest_class(&self) -> Class {
        find_lowest_class(self.used_bytes, self.budget_bytes)
    }
}

pub(crate) fn get_budget_bytes(uplink: &UplinkConfig) -> Option<u64> {
    uplink.monthly_budget_mb.map(|budget| budget.saturating_mul(1_000_000))
}

pub(crate) fn find_lowest_class(used_bytes: u64, budget_bytes: Option<u64>) -> Class {
    match budget_bytes {
        Some(budget) if used_bytes >= budget => Class::Voice,
        Some(budget) if used_bytes >= budget / 100 * BULK_LIMIT_PERCENT => Class::Video,
        _ => Class::Bulk,
    }
}

#[test]
fn bulk_is_shed_before_video_and_voice_never() {
    for (used_bytes, expected) in [
        (799, Class::Bulk),
        (800, Class::Video),
        (999, Class::Video),
        (1000, Class::Voice),
        (u64::MAX, Class::Voice),
    ] {
        assert_eq!(find_lowest_class(used_bytes, Some(1000)), expected);
    }
}

//! Moves a shop to the uplinks that its policy gives it, without cutting it off.
//!
//! An uplink is removed only after one of the new set has reached a hub, and it returns if the shop
//! then loses all hubs. The version stays unacknowledged until that can no longer happen, so a
//! restore undoes nothing that was acknowledged. See `journal/central-settings.md`.

use std::time::Duration;

use ipnet::IpNet;
use nestgate_policy::{UplinkConfig, UplinkOverrides, validate_uplinks};
use nestgate_wire::{MAX_PATHS, Timestamp};

use crate::edge::LinkKinds;
use crate::{StoredUplinks, UplinkChange, UplinkSettings};

/// The socket of a removed uplink stays open this long: the connector learns of the removal within
/// a satellite round trip, and its last packets take another.
const CLOSE_DELAY: Duration = Duration::from_millis(1500);
/// New uplinks that have not reached a hub in this time are reported. It covers several source ports.
const REPORT_DELAY: Duration = Duration::from_secs(10);
/// A removal is undone if the shop loses all hubs within this time. It is also the delay of the
/// acknowledgement.
const PROBATION_TIME: Duration = Duration::from_secs(20);
/// The time without a hub that counts as a loss. It outlasts the stalls of a radio link, and
/// keeps the whole interruption under 3 s.
const MAX_OUTAGE: Duration = Duration::from_secs(2);
/// The new uplinks must work this long before a proven one is removed, so that sessions have
/// connected on them: three round trips over a satellite.
const MIN_UPTIME: Duration = Duration::from_secs(2);
/// After a restore, the new uplinks must work this long before the next attempt.
const RETRY_UPTIME: Duration = Duration::from_secs(60);

/// The names of the gateway's TUN devices start with this.
const OWN_INTERFACE_PREFIX: &str = "nestgate";

pub(super) struct UplinkPlan {
    configured: Vec<UplinkConfig>,
    lan_interfaces: Vec<String>,
    /// Each destination of the host's main routing table, with its interface.
    pub(super) host_routes: Vec<(IpNet, String)>,
    /// Indexed like the tunnels' paths. An uplink keeps its index while it exists.
    slots: [Slot; MAX_PATHS],
    /// The uplinks of the last change that completed.
    proven: Vec<UplinkConfig>,
    /// What the policy in force says, and the uplinks that follow from it.
    overrides: UplinkOverrides,
    target: Vec<UplinkConfig>,
    phase: Phase,
    /// Whether the driver must be told, and what it was last told.
    has_changed: bool,
    was_pending: bool,
}

#[derive(Default)]
struct Slot {
    uplink: Option<UplinkConfig>,
    /// When the socket of a removed uplink closes, or has closed.
    closes_at: Option<Timestamp>,
    /// An uplink of the shop's file that an acknowledged version may have removed. It is a way to
    /// a hub, and carries no traffic unless the policy has it.
    is_control_only: bool,
}

#[derive(Debug, PartialEq)]
enum Phase {
    /// No policy is in force, so the uplinks carry only control messages.
    Starting,
    Settled,
    /// The policy's uplinks are invalid for this shop.
    Rejected(String),
    /// The previous uplinks stay until one of the target reaches a hub.
    Waiting {
        started_at: Timestamp,
        is_restored: bool,
        working_since: Option<Timestamp>,
    },
    /// The previous uplinks are removed, but would return.
    Probation {
        ends_at: Timestamp,
        reachable_at: Timestamp,
    },
}

/// For each index whose path to some hub works: when that hub last confirmed a packet.
pub(super) type ProgressTimes = [Option<Timestamp>; MAX_PATHS];

impl UplinkPlan {
    pub(super) fn new(settings: UplinkSettings) -> Self {
        let proven = settings.get_proven_uplinks().to_vec();
        let slots = settings.list_initial_sockets().map(|uplink| Slot {
            is_control_only: !contains_links(&proven, &uplink),
            uplink,
            closes_at: None,
        });
        let UplinkSettings { configured, lan_interfaces, .. } = settings;
        Self {
            slots,
            proven,
            configured,
            lan_interfaces,
            host_routes: Vec::new(),
            overrides: UplinkOverrides::default(),
            target: Vec::new(),
            phase: Phase::Starting,
            has_changed: false,
            was_pending: false,
        }
    }

    /// The uplink that may carry traffic on each path.
    pub(super) fn list_uplinks(&self) -> [Option<&UplinkConfig>; MAX_PATHS] {
        self.slots.each_ref().map(|slot| slot.get_open_uplink().filter(|_| !slot.is_control_only))
    }

    /// The name of the uplink whose socket has `index`; empty if there is none.
    pub(super) fn get_uplink_name(&self, index: usize) -> &str {
        self.slots[index].uplink.as_ref().map_or("", |uplink| &uplink.name)
    }

    /// For each index up to the last on which hubs are dialled. One without an uplink counts as
    /// metered, so that nothing prefers it.
    pub(super) fn list_metered_sockets(&self) -> Vec<bool> {
        let count = self.iter_uplinks().last().map_or(0, |(index, _)| index + 1);
        self.list_uplinks()[..count]
            .iter()
            .map(|it| it.is_none_or(|uplink| uplink.metered))
            .collect()
    }

    /// Whether the policy's uplinks are not yet the shop's permanently.
    pub(super) fn is_pending(&self) -> bool {
        !matches!(self.phase, Phase::Starting | Phase::Settled)
    }

    /// Whether a change depends on the new uplinks' state, which must then be current.
    pub(super) fn is_testing_uplinks(&self) -> bool {
        matches!(
            self.phase,
            Phase::Probation { .. } | Phase::Waiting { working_since: Some(_), .. }
        )
    }

    /// The kinds of the uplinks that `overrides` would give the shop.
    pub(super) fn list_link_kinds(&self, overrides: &UplinkOverrides) -> LinkKinds {
        let uplinks = overrides.resolve_uplinks(&self.configured);
        let by_path = self.slots.each_ref().map(|slot| {
            let current = slot.uplink.as_ref()?;
            Some(uplinks.iter().find(|uplink| uplink.is_same_link(current))?.kind)
        });
        LinkKinds { all: uplinks.iter().map(|uplink| uplink.kind).collect(), by_path }
    }

    /// Takes what a policy that has come into force says, and the shop's own prefixes. Returns
    /// whether the sockets must change.
    pub(super) fn set_overrides(
        &mut self,
        now: Timestamp,
        overrides: UplinkOverrides,
        own_prefixes: &[IpNet],
    ) -> bool {
        let target = overrides.resolve_uplinks(&self.configured);
        self.overrides = overrides;
        if target != self.configured
            && let Some(message) = self.find_error(&target, own_prefixes)
        {
            self.phase = Phase::Rejected(message);
            self.target.clear();
            return false;
        }
        let previous = std::mem::replace(&mut self.target, target);
        if contains_links(&previous, &self.target) && contains_links(&self.target, &previous) {
            return false;
        }
        let current = self.proven.iter().chain(self.iter_uplinks().map(|(_, uplink)| uplink));
        let has_removal = !contains_links(&self.target, current);
        self.phase = match has_removal {
            true => Phase::Waiting { started_at: now, is_restored: false, working_since: None },
            false => Phase::Settled,
        };
        has_removal
    }

    /// Call this about four times a second, and after [`set_overrides`](Self::set_overrides).
    pub(super) fn advance(&mut self, now: Timestamp, progress_times: ProgressTimes) {
        self.update_phase(now, progress_times);
        if self.phase == Phase::Starting
            || (self.phase == Phase::Settled && self.is_target_installed())
        {
            return;
        }
        let expected = self.list_expected_uplinks(progress_times);
        self.assign_slots(now, &expected);
        if self.phase == Phase::Settled && self.proven != self.target {
            self.proven.clone_from(&self.target);
            self.has_changed = true;
        }
    }

    /// Returns the uplinks if they have changed since the last call.
    pub(super) fn poll_change(&mut self) -> Option<UplinkChange> {
        let is_pending = self.is_pending();
        self.has_changed |= std::mem::replace(&mut self.was_pending, is_pending) != is_pending;
        std::mem::take(&mut self.has_changed).then(|| UplinkChange {
            sockets: self.slots.each_ref().map(|slot| slot.uplink.clone()),
            stored: (self.proven != self.configured).then(|| StoredUplinks {
                configured: self.configured.clone(),
                proven: self.proven.clone(),
            }),
            is_pending,
        })
    }

    /// Why the shop does not use the policy's uplinks. Both functions take an index.
    pub(super) fn describe_problem(
        &self,
        now: Timestamp,
        is_interface_absent: impl Fn(usize) -> bool,
        describe_failure: impl Fn(usize) -> &'static str,
    ) -> Option<String> {
        let is_target = |uplink| contains_links(&self.target, [uplink]);
        let find_failure = |(index, uplink): (usize, &UplinkConfig)| {
            let Phase::Waiting { started_at, .. } = self.phase else { return None };
            let failure = match is_interface_absent(index) {
                true => "has no interface",
                false => (now - started_at >= REPORT_DELAY).then(|| describe_failure(index))?,
            };
            Some(format!("{} {failure}", uplink.name))
        };
        let targets = self.iter_uplinks().filter(|(_, uplink)| is_target(uplink));
        let failures: Vec<_> = targets.filter_map(find_failure).collect();
        let cause = match &self.phase {
            Phase::Rejected(message) => format!("the policy's uplinks are invalid: {message}"),
            Phase::Waiting { is_restored: true, .. } => {
                "it lost all hubs after the change to the policy's uplinks".to_owned()
            }
            _ if !failures.is_empty() => failures.join(", "),
            _ => {
                let name = self.overrides.find_unknown_name(&self.configured)?;
                return Some(format!("the policy names the uplink {name}, which it does not have"));
            }
        };
        let retained =
            self.list_uplinks().into_iter().flatten().filter(|uplink| !is_target(uplink));
        let names: Vec<_> = retained.map(|uplink| uplink.name.as_str()).collect();
        Some(match names.is_empty() {
            true => cause,
            false => format!("{cause}; it uses the previous {}", names.join(", ")),
        })
    }

    /// The gateway drops the tunnel traffic that arrives on an uplink's interface. An uplink that the
    /// shop has used stays valid, because a wrong prefix in the inventory can cover its subnet.
    fn find_error(&self, target: &[UplinkConfig], own_prefixes: &[IpNet]) -> Option<String> {
        if let Err(error) = validate_uplinks(target, &self.lan_interfaces) {
            return Some(error.message);
        }
        let is_new = |name: &&String| {
            self.proven.iter().chain(&self.configured).all(|it| it.interface.as_ref() != Some(name))
        };
        let mut added = target.iter().filter_map(|uplink| uplink.interface.as_ref()).filter(is_new);
        added.find_map(|name| {
            if name == "lo" || name.starts_with(OWN_INTERFACE_PREFIX) {
                return Some(format!("{name:?} is internal to the host"));
            }
            let is_lan_route = |(prefix, interface): &&(IpNet, String)| {
                interface == name && own_prefixes.iter().any(|own| own.contains(prefix))
            };
            let (prefix, _) = self.host_routes.iter().find(is_lan_route)?;
            Some(format!("{name:?} leads to the shop's LAN {prefix}"))
        })
    }

    /// Includes those that carry only control messages.
    fn iter_uplinks(&self) -> impl Iterator<Item = (usize, &UplinkConfig)> {
        self.slots.iter().enumerate().filter_map(|(index, it)| Some((index, it.get_open_uplink()?)))
    }

    fn is_target_installed(&self) -> bool {
        let sockets = self.slots.iter().filter(|slot| slot.uplink.is_some());
        self.proven == self.target
            && sockets.count() == self.target.len()
            && self.target.iter().all(|it| self.list_uplinks().contains(&Some(it)))
    }

    fn update_phase(&mut self, now: Timestamp, progress_times: ProgressTimes) {
        let targets = self.iter_uplinks().filter(|(_, it)| contains_links(&self.target, [*it]));
        let progress_at = targets.filter_map(|(index, _)| progress_times[index]).max();
        match &mut self.phase {
            Phase::Waiting { started_at, is_restored, working_since } => {
                // An idle metered path can count as working for a minute after its failure.
                let is_working = progress_at.is_some_and(|time| time >= *started_at);
                *working_since = is_working.then(|| working_since.unwrap_or(now));
                let keeps_proven = contains_links(&self.target, &self.proven);
                let min_uptime = match (*is_restored, keeps_proven) {
                    (true, _) => RETRY_UPTIME,
                    (false, false) => MIN_UPTIME,
                    (false, true) => Duration::ZERO,
                };
                if working_since.is_some_and(|time| now - time >= min_uptime) {
                    self.phase = match keeps_proven {
                        true => Phase::Settled,
                        false => {
                            Phase::Probation { ends_at: now + PROBATION_TIME, reachable_at: now }
                        }
                    };
                }
            }
            Phase::Probation { ends_at, reachable_at } if progress_at.is_some() => {
                *reachable_at = now;
                if now >= *ends_at {
                    self.phase = Phase::Settled;
                }
            }
            Phase::Probation { reachable_at, .. } if now - *reachable_at >= MAX_OUTAGE => {
                self.phase =
                    Phase::Waiting { started_at: now, is_restored: true, working_since: None };
            }
            _ => {}
        }
    }

    fn list_expected_uplinks(&self, progress_times: ProgressTimes) -> Vec<UplinkConfig> {
        if matches!(self.phase, Phase::Settled | Phase::Probation { .. }) {
            return self.target.clone();
        }
        let working = self.iter_uplinks().filter(|(index, _)| progress_times[*index].is_some());
        let working: Vec<_> = working.map(|(_, uplink)| uplink).collect();
        // Not all may fit. One working uplink precedes the target; without one, all proven ones do.
        let first = working.first().map_or(&self.proven[..], |uplink| std::slice::from_ref(uplink));
        let mut expected: Vec<UplinkConfig> = Vec::new();
        // The correction of a change that is still open may have no other way to the shop.
        let control_only = self.slots.iter().filter(|slot| slot.is_control_only);
        let others = working.into_iter().chain(control_only.filter_map(Slot::get_open_uplink));
        for candidate in first.iter().chain(&self.target).chain(&self.proven).chain(others) {
            if expected.len() < MAX_PATHS && !contains_links(&expected, [candidate]) {
                let target = self.target.iter().find(|uplink| uplink.is_same_link(candidate));
                let uplink = expected.push_mut(target.unwrap_or(candidate).clone());
                if target.is_none() {
                    self.overrides.update_retained_uplink(uplink);
                }
            }
        }
        expected
    }

    /// An uplink for which no index is free gets one in a later call.
    fn assign_slots(&mut self, now: Timestamp, expected: &[UplinkConfig]) {
        for slot in &mut self.slots {
            let Some(uplink) = &mut slot.uplink else { continue };
            if let Some(new) = expected.iter().find(|it| it.is_same_link(uplink)) {
                self.has_changed |= std::mem::replace(uplink, new.clone()) != *new;
                slot.closes_at = None;
                slot.is_control_only &= !contains_links(&self.target, [new]);
            } else if now >= *slot.closes_at.get_or_insert(now + CLOSE_DELAY) {
                slot.uplink = None;
                self.has_changed = true;
            }
        }
        for uplink in expected {
            if self.iter_uplinks().any(|(_, it)| it.is_same_link(uplink)) {
                continue;
            }
            // A path keeps the measurements of its previous uplink for a time, so the oldest is best.
            let free = self.slots.iter_mut().filter(|slot| slot.uplink.is_none());
            if let Some(slot) = free.min_by_key(|slot| slot.closes_at) {
                *slot = Slot { uplink: Some(uplink.clone()), ..Slot::default() };
                self.has_changed = true;
            }
        }
    }
}

impl Slot {
    fn get_open_uplink(&self) -> Option<&UplinkConfig> {
        self.uplink.as_ref().filter(|_| self.closes_at.is_none())
    }
}

/// Whether `uplinks` has the name and the socket of each of `others`.
fn contains_links<'a>(
    uplinks: &[UplinkConfig],
    others: impl IntoIterator<Item = &'a UplinkConfig>,
) -> bool {
    others.into_iter().all(|other| uplinks.iter().any(|uplink| uplink.is_same_link(other)))
}

#[cfg(test)]
mod tests;

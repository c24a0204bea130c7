//! Lets a starting shop act on a policy while the store is down.
//!
//! Every version that an earlier run acknowledged came from a hub. A hub answers only after the
//! store has confirmed its own run, so its newest version is at least every one that it has ever
//! handed out. If every hub of the shop's newest policy has answered this run, and none has a newer
//! version, that policy is therefore at least every acknowledged one. One missing hub may be the
//! only one with a newer version. `journal/start-without-the-store.md` has the argument.
//!
//! A hub that only the configuration lists can have handed out a version too. So that a listed hub
//! knows of that version, the shop holds back its acknowledgement. If the version has removed every
//! listed hub, the connectors have left those, and the shop waits for the unlisted hub instead. It
//! acknowledges such a version only once they have left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nestgate_policy::{HubEntry, Policy};
use nestgate_wire::{GatewayId, PolicyVersion, Timestamp};

use super::Shop;

/// The poll starts this long after the first answer of a hub. A working store confirms within one
/// round trip, which is 0.6 s on satellite, and spares the handshakes with all hubs.
const START_DELAY: Duration = Duration::from_secs(1);
/// The time from the start of the poll for which hubs that the policy does not list are awaited too:
/// a handshake and a query on satellite, with one repetition.
const UNLISTED_HUB_TIMEOUT: Duration = Duration::from_secs(2);
/// The time from the start of the poll after which the missing hubs are logged.
const WARNING_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct HubPoll {
    starts_at: Option<Timestamp>,
    /// The newest version of each hub that has answered this run.
    versions: BTreeMap<GatewayId, PolicyVersion>,
    has_warned: bool,
    /// The last policy that this run or an earlier one has acknowledged, or else the first one.
    previous_policy: Option<Arc<Policy>>,
    /// The connectors of `previous_policy` that a hub outside it has reached.
    moved_connectors: BTreeSet<GatewayId>,
}

impl HubPoll {
    pub(super) fn record_answer(&mut self, now: Timestamp, hub: GatewayId, version: PolicyVersion) {
        self.starts_at.get_or_insert(now + START_DELAY);
        let known = self.versions.entry(hub).or_default();
        *known = version.max(*known);
    }

    /// Whether a hub is known to hold `version`, but none that `policy` lists.
    fn has_only_unlisted_holders(&self, version: PolicyVersion, policy: &Policy) -> bool {
        let mut holders = self.versions.iter().filter(|(_, it)| **it >= version).peekable();
        holders.peek().is_some()
            && holders.all(|(id, _)| policy.hubs().iter().all(|hub| hub.key.derive_id() != *id))
    }

    /// Whether `policy` has replaced the previous one, and no hub is known to hold it, as after a handover.
    fn has_no_holder(&self, policy: &Policy) -> bool {
        self.previous_policy.as_ref().is_some_and(|it| it.version() < policy.version())
            && self.versions.values().all(|newest| *newest < policy.version())
    }

    /// The previous policy, while only hubs outside it hold `policy`.
    fn find_uninformed_policy(&self, policy: &Policy) -> Option<&Policy> {
        self.previous_policy.as_deref().filter(|previous| {
            previous.version() < policy.version()
                && self.has_only_unlisted_holders(policy.version(), previous)
        })
    }

    /// The hubs that `policy` keeps from the previous one, while only other hubs hold `policy`.
    fn list_uninformed_hubs<'a>(&self, policy: &'a Policy) -> Vec<&'a HubEntry> {
        let Some(previous) = self.find_uninformed_policy(policy) else { return Vec::new() };
        let is_kept = |hub: &&HubEntry| previous.hubs().iter().any(|it| it.key == hub.key);
        policy.hubs().iter().filter(is_kept).collect()
    }

    /// If `policy` keeps no hub of the previous one: the connectors that it keeps, and that may still
    /// use those hubs.
    fn list_uninformed_connectors(&self, policy: &Policy) -> Vec<GatewayId> {
        let previous = self.find_uninformed_policy(policy);
        let previous = previous.filter(|_| self.list_uninformed_hubs(policy).is_empty());
        (previous.into_iter().flat_map(Policy::connectors))
            .filter(|entry| policy.find_connector(entry.key).is_some())
            .map(|entry| entry.key.derive_id())
            .filter(|id| !self.moved_connectors.contains(id))
            .collect()
    }

    /// Whether the hub `id` may hold a version above `version`. Unless `is_required`, a hub that has
    /// not answered in time is taken to be stopped.
    fn may_be_ahead(
        &self,
        now: Timestamp,
        id: GatewayId,
        is_required: bool,
        version: PolicyVersion,
    ) -> bool {
        match self.versions.get(&id) {
            Some(&newest) => newest > version,
            None => is_required || self.starts_at.is_none_or(|at| now < at + UNLISTED_HUB_TIMEOUT),
        }
    }
}

impl Shop {
    /// Takes the policy that the disk had before its unacknowledged versions; `None` if it has no such
    /// version. Call this before any other method.
    pub fn set_previous_policy(&mut self, policy: Option<Policy>) {
        let stored = self.policy.get_newest_policy().cloned();
        self.hub_poll.previous_policy = policy.map(Arc::new).or(stored);
    }

    /// Whether the newest policy, or the previous one, lists none of the hubs that are known to hold the
    /// newest. A later run would not wait for those, so the shop must not acknowledge it yet.
    pub(super) fn is_version_from_removed_hub(&self) -> bool {
        let Some(policy) = self.policy.get_newest_policy() else { return false };
        self.policy.get_acknowledged_version() < Some(policy.version())
            && (self.hub_poll.has_no_holder(policy)
                || self.hub_poll.has_only_unlisted_holders(policy.version(), policy)
                || !self.hub_poll.list_uninformed_hubs(policy).is_empty()
                || !self.hub_poll.list_uninformed_connectors(policy).is_empty())
    }

    /// The connectors whose states the poll needs.
    pub(super) fn iter_polled_connectors(&self, now: Timestamp) -> impl Iterator<Item = GatewayId> {
        let is_polling =
            self.hub_poll.starts_at.is_some_and(|at| now >= at) && !self.policy.is_confirmed();
        let policy = self.policy.get_newest_policy();
        let uninformed = policy.map(|it| self.hub_poll.list_uninformed_connectors(it));
        let polled = policy.filter(|_| is_polling).into_iter().flat_map(|it| it.connectors());
        polled.map(|entry| entry.key.derive_id()).chain(uninformed.into_iter().flatten())
    }

    /// Dials the hubs of the previous policy, which fetch the newest one, until one of them holds it.
    /// If it keeps none of them, this dials its own hubs until they have reached its connectors.
    fn inform_previous_hubs(&mut self, now: Timestamp) {
        let Some(policy) = self.policy.get_newest_policy() else { return };
        let poll = &mut self.hub_poll;
        if self.policy.get_acknowledged_version() >= Some(policy.version())
            || poll.previous_policy.is_none()
        {
            poll.previous_policy = Some(Arc::clone(policy));
            poll.moved_connectors.clear();
        }
        let connectors = poll.list_uninformed_connectors(policy);
        let new_hubs = if connectors.is_empty() { &[] } else { policy.hubs() };
        let has_moved = |connector: &GatewayId| {
            let links = new_hubs.iter().filter_map(|hub| self.hubs.find_link(hub.key.derive_id()));
            links.filter_map(|link| link.find_report(*connector)).any(|it| it.state.is_reachable())
        };
        poll.moved_connectors.extend(connectors.into_iter().filter(has_moved));
        for hub in poll.list_uninformed_hubs(policy).into_iter().chain(new_hubs) {
            self.hubs.keep_link(now, hub, &mut self.rng);
        }
    }

    /// Dials the hubs that may hold a newer version, and confirms the newest policy once none may.
    pub(super) fn poll_hubs(&mut self, now: Timestamp) {
        self.inform_previous_hubs(now);
        let is_reachable = |id| self.hubs.iter_reports(id).any(|it| it.state.is_reachable());
        let has_connector = self.iter_polled_connectors(now).any(is_reachable);
        let poll = &mut self.hub_poll;
        let is_due = |at: &Timestamp| now >= *at && !self.policy.is_confirmed();
        let Some(started_at) = poll.starts_at.filter(is_due) else { return };
        let Some(policy) = self.policy.get_newest_policy().cloned() else { return };
        let version = policy.version();
        let is_listed = |hub: &HubEntry| policy.hubs().iter().any(|listed| listed.key == hub.key);
        // A connector leaves the hubs that a newer version has removed.
        let may_be_removed = !has_connector && !policy.connectors().is_empty();
        let awaited: Vec<_> = (self.hubs.iter_entries())
            .filter(|(id, hub)| {
                poll.may_be_ahead(now, *id, may_be_removed || is_listed(hub), version)
            })
            .cloned()
            .collect();
        if awaited.is_empty() && poll.versions.values().all(|newest| *newest <= version) {
            tracing::info!(%version, "the store does not answer; every hub has confirmed the policy");
            self.policy.handle_confirmation(version);
        } else if now - started_at >= WARNING_DELAY
            && !std::mem::replace(&mut poll.has_warned, true)
        {
            let hubs: Vec<_> = awaited.iter().map(|(_, hub)| &hub.name).collect();
            tracing::warn!(?hubs, "no policy is confirmed until the store or these hubs answer");
        }
        for (_, hub) in &awaited {
            self.hubs.keep_link(now, hub, &mut self.rng);
        }
    }
}

//! Lets a starting shop act on a policy while the store is down.
//!
//! Every version that an earlier run acknowledged came from a hub. A hub answers only after the
//! store has confirmed its own run, so its newest version is at least every one that it has ever
//! handed out. If every hub of the shop's newest policy has answered this run, and none has a newer
//! version, that policy is therefore at least every acknowledged one. One missing hub may be the
//! only one with a newer version. `journal/start-without-the-store.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use nestgate_policy::HubEntry;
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
    /// The version whose hubs the pool has been given.
    listed_version: PolicyVersion,
    has_warned: bool,
}

impl HubPoll {
    pub(super) fn record_answer(&mut self, now: Timestamp, hub: GatewayId, version: PolicyVersion) {
        self.starts_at.get_or_insert(now + START_DELAY);
        let known = self.versions.entry(hub).or_default();
        *known = version.max(*known);
    }

    /// Whether the hub `id` may hold a version above `version`. An unlisted hub that has not
    /// answered in time is taken to be stopped.
    fn may_be_ahead(
        &self,
        now: Timestamp,
        id: GatewayId,
        is_listed: bool,
        version: PolicyVersion,
    ) -> bool {
        match self.versions.get(&id) {
            Some(&newest) => newest > version,
            None => is_listed || self.starts_at.is_none_or(|at| now < at + UNLISTED_HUB_TIMEOUT),
        }
    }
}

impl Shop {
    /// Whether only hubs that the newest policy does not list are known to hold it. A later run would
    /// not wait for those, so the shop must not acknowledge it yet.
    pub(super) fn is_version_from_removed_hub(&self) -> bool {
        let Some(policy) = self.policy.get_newest_policy() else { return false };
        if self.policy.get_acknowledged_version() >= Some(policy.version()) {
            return false;
        }
        let versions = self.hub_poll.versions.iter();
        let mut holders = versions.filter(|(_, version)| **version >= policy.version()).peekable();
        holders.peek().is_some()
            && holders.all(|(id, _)| policy.hubs().iter().all(|hub| hub.key.derive_id() != *id))
    }

    /// Dials the hubs that may hold a newer version, and confirms the newest policy once none may.
    pub(super) fn poll_hubs(&mut self, now: Timestamp) {
        let poll = &mut self.hub_poll;
        let is_due = |at: &Timestamp| now >= *at && !self.policy.is_confirmed();
        let Some(started_at) = poll.starts_at.filter(is_due) else { return };
        let Some(policy) = self.policy.get_newest_policy().cloned() else { return };
        let version = policy.version();
        if std::mem::replace(&mut poll.listed_version, version) != version {
            // An unconfirmed policy serves only as a list of addresses to dial.
            self.hubs.set_policy_hubs(policy.hubs());
        }
        let is_listed = |hub: &HubEntry| policy.hubs().iter().any(|listed| listed.key == hub.key);
        let awaited: Vec<_> = (self.hubs.iter_entries())
            .filter(|(id, hub)| poll.may_be_ahead(now, *id, is_listed(hub), version))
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

//! The state that all three roles have: an identity, the policy and the roster.

use std::sync::Arc;
use std::time::Duration;

use nestgate_node::{Event, GatewaySettings, Status, StoreEvent, StoreRequest};
use nestgate_policy::{Policy, Roster, SignedPolicy, VerifyingKey};
use nestgate_wire::{GatewayId, Role, Timestamp};

use crate::output::Output;

/// How often an unanswered policy read, and a connector's `Hello`, are repeated.
const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// A gateway's identity, and its view of the store.
pub(crate) struct GatewayState {
    pub(crate) id: GatewayId,
    pub(crate) policy: Option<(SignedPolicy, Arc<Policy>)>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) output: Output,
    pub(crate) next_tick: Timestamp,
    name: String,
    role: Role,
    policy_key: VerifyingKey,
}

impl GatewayState {
    pub(crate) fn new(now: Timestamp, role: Role, settings: GatewaySettings) -> Self {
        Self {
            id: settings.key.derive_public_key().derive_id(),
            policy: None,
            roster: Arc::default(),
            output: Output::default(),
            next_tick: now,
            name: settings.name,
            role,
            policy_key: settings.policy_key,
        }
    }

    /// Returns whether the event brought a newer policy.
    pub(crate) fn handle_store_event(&mut self, event: StoreEvent) -> bool {
        match event {
            StoreEvent::PolicyRead { policy, .. } | StoreEvent::PolicyChanged(policy) => {
                return self.accept_policy(policy);
            }
            StoreEvent::RosterChanged(roster) => self.roster = roster,
            StoreEvent::PolicyPersisted(_)
            | StoreEvent::RulesInstalled(_)
            | StoreEvent::HostResolved { .. } => {}
        }
        false
    }

    /// Returns whether `signed` is valid and newer, and so replaces the policy.
    pub(crate) fn accept_policy(&mut self, signed: SignedPolicy) -> bool {
        if self.get_policy().is_some_and(|policy| policy.version() >= signed.version()) {
            return false;
        }
        let Ok(policy) = signed.verify(&self.policy_key) else { return false };
        self.policy = Some((signed, Arc::new(policy)));
        true
    }

    pub(crate) fn get_policy(&self) -> Option<&Arc<Policy>> {
        self.policy.as_ref().map(|(_, policy)| policy)
    }

    pub(crate) fn announce_policy(&mut self, group: Option<String>) {
        if let Some(policy) = self.get_policy().cloned() {
            self.output.events.push_back(Event::PolicyApplied { policy, group });
        }
    }

    /// Returns whether a tick has passed. Until a policy is known, each tick requests it.
    pub(crate) fn advance_tick(&mut self, now: Timestamp) -> bool {
        if now < self.next_tick {
            return false;
        }
        self.next_tick = now + TICK_INTERVAL;
        if self.policy.is_none() && self.role != Role::Shop {
            self.output.events.push_back(Event::Store(StoreRequest::ReadPolicy { request_id: 0 }));
        }
        true
    }

    pub(crate) fn get_status(&self) -> Status {
        Status {
            name: self.name.clone(),
            role: self.role,
            policy_version: self.get_policy().map(|policy| policy.version()),
            draining: false,
            tunnels: Vec::new(),
            sessions: Vec::new(),
            classes: Default::default(),
            drops: Default::default(),
            realtime_residence: Default::default(),
            hub_switch_count: 0,
            site: None,
        }
    }
}

/// The one hub or connector of `candidates` that serves `shop`.
pub(crate) fn select_for_shop<T>(candidates: &[T], shop: GatewayId) -> Option<&T> {
    candidates.get((shop.0 as usize).checked_rem(candidates.len())?)
}

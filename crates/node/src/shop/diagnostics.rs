//! What the driver needs of a shop to serve an operator's diagnosis.

use std::time::Duration;

use nestgate_policy::{Operators, VerifyingKey};
use nestgate_wire::{GatewayId, MAX_PATHS, Timestamp};

use super::Shop;
use crate::DiagnosticRequest;
use crate::message::{DiagnosticMessage, Message, compute_part_count};
use crate::shop_event::ShopEvent;

/// A throughput test reads one tunnel's counters, so the shop keeps its hub for this long after each
/// call of [`Shop::set_test_load`]. It covers the round trip between the test's two directions.
const TEST_HOLD: Duration = Duration::from_secs(2);

/// The keys that a shop trusts in a diagnosis, from its newest policy.
#[derive(Clone)]
pub struct DiagnosisKeys {
    /// It signs commands only while `operators` is empty.
    pub policy_key: VerifyingKey,
    /// The operators.
    pub operators: Operators,
    /// They sign that the audit trail has a helpdesk operator's capture.
    pub hub_keys: Vec<VerifyingKey>,
}

impl Shop {
    /// Who may diagnose this shop.
    pub fn get_diagnosis_keys(&self) -> DiagnosisKeys {
        let hubs = self.policy.get_newest_policy().into_iter().flat_map(|policy| policy.hubs());
        DiagnosisKeys {
            policy_key: self.policy.get_policy_key(),
            operators: self.policy.get_operators().cloned().unwrap_or_default(),
            hub_keys: hubs.map(|hub| VerifyingKey::from_bytes(hub.key.signing)).collect(),
        }
    }

    /// Sends a response to a [`DiagnosticRequest`] through `hub`.
    pub fn send_diagnostic(&mut self, hub: GatewayId, response: DiagnosticMessage) {
        if let Some(tunnel) = self.hubs.find_link_mut(hub).and_then(|it| it.dialer.tunnel.as_mut())
        {
            Message::Diagnostic(response).send(tunnel);
        }
    }

    /// Adds the start of a diagnosis to the shop's history.
    pub fn record_diagnosis(&mut self, now: Timestamp, operation: String, user: String) {
        self.record_event(now, ShopEvent::DiagnosisStarted { operation, user });
    }

    /// Fills the spare capacity of `uplink` for `duration`, toward the shop if `is_down`. Returns the
    /// test packets that the sessions have received, or `None` if the active hub, whose path the test
    /// reads, carries no working session.
    pub fn set_test_load(
        &mut self,
        now: Timestamp,
        uplink: usize,
        is_down: bool,
        duration: Duration,
    ) -> Option<u64> {
        self.failover.postpone_moves(now + TEST_HOLD);
        let link = self.hubs.find_link(self.get_active_hub()?).filter(|_| uplink < MAX_PATHS)?;
        let (index, _) = self.sessions.peers.iter().find(|(_, peer)| {
            peer.state.secondary.is_none() && link.can_reach(peer.id) && peer.session.is_connected()
        })?;
        self.sessions.update(index, |peer| match is_down {
            true => peer.session.request_test_load(uplink, duration),
            false => peer.session.set_test_load(now, uplink, duration),
        });
        Some(self.sessions.peers.iter().map(|(_, peer)| peer.session.get_test_packet_count()).sum())
    }

    pub(super) fn handle_diagnostic(&mut self, position: usize, message: DiagnosticMessage) {
        let dialer = &self.hubs.links[position].dialer;
        let max_response_count = dialer.tunnel.as_ref().map_or(1, compute_part_count);
        let request = DiagnosticRequest { hub: dialer.hub, message, max_response_count };
        self.sessions.events.push_back(crate::Event::Diagnostic(request));
    }
}

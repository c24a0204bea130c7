//! Which session carries an application's packet.

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Connector;
use super::downlink::Downlink;
use crate::authorization::FlowKey;
use crate::edge::RoutedPacket;
use crate::{PacketHeaders, Refusal};

/// A shop that gets routed packets and is silent for this long may have lost the session. It is
/// above the RTT of a satellite link.
const ROUTED_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

impl Downlink {
    /// Whether the shop needs an invitation, given the `silence` of its session.
    pub(super) fn is_routed_packet_unanswered(&self, now: Timestamp, silence: Duration) -> bool {
        silence > ROUTED_SILENCE_TIMEOUT
            && self.routed_at.is_some_and(|time| now - time < ROUTED_SILENCE_TIMEOUT)
    }
}

impl Connector {
    pub(super) fn resolve_packet(
        &mut self,
        now: Timestamp,
        headers: &PacketHeaders,
    ) -> Result<(usize, RoutedPacket), Refusal> {
        let index = self.find_session(now, &FlowKey::from_packet(headers))?;
        self.sessions.peers[index].state.routed_at = Some(now);
        let peer = &self.sessions.peers[index];
        let packet = self.sessions.resolve_packet(now, Some(peer.id), &peer.shop, headers, false);
        Ok((index, packet.ok_or(Refusal::Denied)?))
    }
}

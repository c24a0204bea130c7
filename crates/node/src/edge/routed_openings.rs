//! Tells a shop that another shop has opened a routed flow to it, so that its replies get that flow's
//! class. A packet names no group, and a service's prefix can cover its source.

use std::time::Duration;

use nestgate_flow::{AllowedPacket, FlowKey};
use nestgate_policy::Protocol;
use nestgate_proxy::{RoutedOpening, Side};
use nestgate_wire::Timestamp;

use super::SessionTable;

/// The messages precede voice, so a session sends one per interval, after a burst of 64. A port scan
/// then adds about 30 kbit/s. A flow's next packet makes another attempt.
const OPENING_INTERVAL: Duration = Duration::from_millis(10);
const BURST_DURATION: Duration = OPENING_INTERVAL.saturating_mul(64);

impl<State> SessionTable<State> {
    /// At a connector, announces the flow of a local `packet`, if the shop of the session at `index`
    /// needs that.
    pub(super) fn announce_opener_group(
        &mut self,
        now: Timestamp,
        index: usize,
        packet: &AllowedPacket,
    ) {
        let peer = &mut self.peers[index];
        let instance = peer.session.get_peer_instance();
        let Some(opener_group) = packet.find_unannounced_group(instance) else { return };
        if peer.openings_limited_until >= now + BURST_DURATION {
            return;
        }
        let FlowKey { protocol: Protocol(protocol), tuple, dscp, .. } = packet.key;
        peer.openings_limited_until = peer.openings_limited_until.max(now) + OPENING_INTERVAL;
        if peer.session.send_routed_opening(RoutedOpening { protocol, tuple, dscp, opener_group }) {
            self.flow_table.record_announcement(packet, opener_group, instance);
        }
    }

    /// Takes such a message, which can arrive before or after the flow's first packet.
    pub(super) fn handle_routed_opening(&mut self, index: usize, opening: RoutedOpening) {
        if self.side != Side::Shop {
            return;
        }
        let RoutedOpening { protocol, tuple, dscp, opener_group } = opening;
        let (protocol, opener_group) = (Protocol(protocol), Some(opener_group));
        let key = FlowKey {
            protocol,
            tuple,
            dscp,
            opener_group,
            is_reply: false,
            is_class_reversed: false,
        };
        let peer = &self.peers[index];
        let carrier = peer.get_carrier(self.side, &self.name);
        self.flow_table.handle_announcement(peer.session.get_receive_time(), &key, carrier);
    }
}

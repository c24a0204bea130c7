//! Queues the routed packets that the flow table has admitted.

use nestgate_flow::FlowKey;
use nestgate_policy::Protocol;
use nestgate_proxy::{DatagramRefusal, ROUTED_MTU, SegmentLayout};
use nestgate_wire::{Class, Timestamp};

use super::SessionTable;
use crate::Refusal;

/// What the flow table has decided about a local application's packet.
pub(super) struct AdmittedPacket {
    pub(super) key: FlowKey,
    pub(super) class: Class,
    /// Whether its flow is real-time. The packet is then an ICMP error.
    pub(super) realtime: bool,
    /// Whether it may use an uplink whose budget sheds its class.
    pub(super) is_exempt: bool,
}

impl<State> SessionTable<State> {
    /// Queues `packet` in the session at `index`, or holds it during a short outage. A GSO
    /// packet, which has a `layout`, is not held.
    pub(super) fn queue_routed(
        &mut self,
        now: Timestamp,
        index: usize,
        &AdmittedPacket { ref key, class, realtime, is_exempt }: &AdmittedPacket,
        packet: &[u8],
        layout: Option<SegmentLayout>,
    ) -> Result<(), Refusal> {
        if layout.map_or(packet.len(), |it| it.get_segment_length()) > ROUTED_MTU {
            return Err(Refusal::TooBig { mtu: ROUTED_MTU as u16 });
        }
        self.record_sent_packet(now, key, class, packet);
        if self.peers[index].session.flows.is_class_shed(class) && !is_exempt {
            return Err(DatagramRefusal::NoPath.into());
        }
        let flow_hash = key.compute_hash();
        let result = self.update(index, |peer| {
            peer.session.send_routed_segments(now, class, flow_hash, packet, layout)
        });
        if layout.is_some() {
            return Ok(result?);
        }
        let queue = &mut self.peers[index].held_packets[class as usize];
        if result.is_err() && !realtime && queue.hold_packet(now, flow_hash, packet) {
            return Ok(());
        }
        // The queue is full. TCP repairs a drop, whereas an error would abort its `connect`.
        if result.is_err() && key.protocol == Protocol::TCP && queue.is_holding(now) {
            self.counters[class as usize].routed_packets_dropped += 1;
            return Ok(());
        }
        Ok(result?)
    }
}

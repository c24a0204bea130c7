//! Moves routed packets between the TUN device and the sessions, as GSO packets where it can.

use bytes::Bytes;
use nestgate_node::{Edge, PacketHeaders, SegmentLayout, complete_checksum};
use nestgate_wire::Timestamp;
use nestgate_wire::packet::Priority;

use super::EdgeSockets;
use super::dispatch::Origin;
use super::tun::{TunPacket, TunQueue};
use crate::clock::get_time;
use crate::moderator::WakeupModerator;

/// The cost of the packets that one iteration of the event loop reads: about 0.2 ms of work.
const READ_BUDGET: usize = 256 << 10;
/// What a packet costs beyond its length, in bytes that take as long.
const PACKET_COST: usize = 1024;
/// From this cost in one iteration, the worker keeps its cycle short. A long one would add to the RTT
/// of a routed flow, and so limit its rate.
const FAST_FLOW_COST: usize = 48 << 10;
/// The budgets in which a worker empties its TUN device before it exits.
const MAX_FINAL_READ_COUNT: usize = 256;

impl EdgeSockets {
    pub(super) fn read_tun_device(
        &mut self,
        edge: &mut impl Edge,
        priority: Priority,
        moderator: &mut WakeupModerator,
    ) {
        // Each poll is followed by one urgent call.
        if let Some(tun) = self.tun.as_mut().filter(|_| priority == Priority::Urgent) {
            tun.start_iteration(get_time());
        }
        let queues: &[_] = match priority {
            Priority::Urgent => &[TunQueue::Urgent],
            Priority::Elastic => &[TunQueue::Syns, TunQueue::Device],
        };
        for &queue in queues {
            if self.read_packets(edge, queue, READ_BUDGET) >= FAST_FLOW_COST {
                moderator.record_fast_stream();
            }
        }
    }

    /// Turns the offloads off, and reads what has arrived with them. A successor of release 0.2.1
    /// would take a GSO packet of UDP for one datagram.
    pub(super) fn drain_tun_device(&mut self, edge: &mut impl Edge) {
        self.tun.iter_mut().for_each(|tun| tun.suspend_offloads());
        // The taps come last, because they have the packets that the device's queue skips.
        for queue in [TunQueue::Device, TunQueue::Urgent, TunQueue::Syns] {
            self.read_packets(edge, queue, MAX_FINAL_READ_COUNT * READ_BUDGET);
        }
    }

    /// Returns the cost of the packets.
    fn read_packets(&mut self, edge: &mut impl Edge, queue: TunQueue, budget: usize) -> usize {
        let mut buffer = std::mem::take(&mut self.packet_buffer);
        buffer.resize(1 << 17, 0);
        let mut cost = 0;
        while cost < budget
            && let Some(TunPacket { bytes, layout, received_at }) =
                self.tun.as_mut().and_then(|tun| tun.read_packet(queue, &mut buffer))
        {
            cost += bytes.len() + PACKET_COST;
            match layout {
                None => self.dispatch_packet(edge, bytes, received_at, Origin::Routed),
                Some(layout) => {
                    cost += PACKET_COST * self.dispatch_segments(edge, bytes, layout, received_at);
                }
            }
        }
        self.packet_buffer = buffer;
        cost
    }

    /// Sends a GSO packet whole if its flow is known. Otherwise each segment takes the path of an
    /// ordinary packet, which also holds, passes and refuses it. Returns the number of those.
    fn dispatch_segments(
        &mut self,
        edge: &mut impl Edge,
        packet: &[u8],
        layout: SegmentLayout,
        received_at: Timestamp,
    ) -> usize {
        let (now, Some(headers)) = (get_time(), PacketHeaders::parse(packet)) else { return 0 };
        if edge.has_routed_flow(now, &headers) {
            let is_sent = (layout.is_tcp
                || self.datagrams.table.find_flow(headers.tuple).is_none())
                && !self.is_stream_packet(edge, &headers)
                && self.is_owner(edge, &headers, packet, received_at)
                && edge.send_ip_segments(now, packet, Some(layout)).is_ok();
            if is_sent {
                return 0;
            }
        } else if self.is_stream_packet(edge, &headers) {
            // A socket takes it as one large segment, here or at another connector.
            let mut packet = packet.to_vec();
            let payload_length = packet.len() - layout.header_length;
            layout.set_payload_length(&mut packet, payload_length);
            complete_checksum(&mut packet[layout.transport_offset..], layout.get_checksum_offset());
            self.dispatch_packet(edge, &packet, received_at, Origin::Routed);
            return 0;
        }
        for segment in layout.split_packet(packet, 0) {
            self.dispatch_packet(edge, &segment, received_at, Origin::Routed);
        }
        layout.count_segments(packet.len() - layout.header_length)
    }

    /// Delivers a routed packet from the far gateway. Unless `segment_size` is 0, it is a GSO packet.
    pub(super) fn deliver_packet(
        &mut self,
        edge: &mut impl Edge,
        packet: Bytes,
        segment_size: u16,
        is_reply: bool,
    ) {
        let parse_layout =
            || (segment_size != 0).then(|| SegmentLayout::parse(&packet, segment_size))?;
        if self.is_for_shop(&packet) {
            match parse_layout() {
                Some(layout) => _ = self.dispatch_segments(edge, &packet, layout, get_time()),
                None => self.dispatch_packet(edge, &packet, get_time(), Origin::Routed),
            }
        } else if is_reply && !self.options.preserves_source {
            // The kernel translates what comes from the TUN device, unless it knows the flow. It can
            // have forgotten that, or the opener's packets can have entered another connector.
            match parse_layout() {
                Some(it) => it.split_packet(&packet, 0).for_each(|it| self.raw.send_packet(&it)),
                None => self.raw.send_packet(&packet),
            }
        } else if let Some(tun) = &mut self.tun {
            tun.write_packet(packet, segment_size);
        }
    }
}

//! Moves routed packets between the TUN device and the sessions, as GSO packets where it can.

use bytes::Bytes;
use nestgate_node::{Edge, SegmentLayout};
use nestgate_wire::packet::Priority;

use super::EdgeSockets;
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
            let (dispatcher, mut kernel) = self.get_dispatcher();
            cost += PACKET_COST
                * dispatcher.handle_packet(edge, &mut kernel, bytes, layout, received_at);
        }
        self.packet_buffer = buffer;
        cost
    }

    /// Delivers a routed packet to a local application. Unless `segment_size` is 0, it is a GSO packet.
    pub(super) fn deliver_packet(&mut self, packet: Bytes, segment_size: u16, is_reply: bool) {
        let parse_layout =
            || (segment_size != 0).then(|| SegmentLayout::parse(&packet, segment_size))?;
        if is_reply && !self.options.preserves_source {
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

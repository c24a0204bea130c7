//! Reads the datagrams of local applications.

use nestgate_node::Edge;
use nestgate_node::dispatch::{Arrival, ArrivalSocket, Dispatcher};
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowTuple, Timestamp};

use super::Datagrams;
use crate::clock::get_time;
use crate::edge::raw::RawSockets;
use crate::socket::{ReceiveBatch, to_ip_address};

/// The most datagrams that a worker refuses from one socket at once. It exceeds a full buffer.
const MAX_FINAL_READ_COUNT: usize = 1 << 14;

impl Datagrams {
    pub(super) fn read_socket(
        &mut self,
        edge: &mut impl Edge,
        dispatcher: &mut Dispatcher,
        raw: &RawSockets,
        batch: &mut ReceiveBatch,
        index: usize,
    ) {
        let Some(socket) = self.sockets.get_mut(index) else { return };
        let step_count = self.wall_clock.get_step_count();
        socket.is_queued = batch.receive(&socket.socket, usize::MAX);
        // The error for a preserved source is routed to it, but this one has reached only the socket.
        if batch.is_refused
            && let Some(tuple) = get_connected_tuple(&socket.socket)
            && let Some(flow) = dispatcher.datagrams.find_flow(tuple)
        {
            edge.report_closed_port(get_time(), flow);
        }
        self.wall_clock.detect_step();
        let has_valid_stamps = socket.step_count == self.wall_clock.get_step_count();
        if socket.is_queued {
            self.ready[socket.priority as usize].push_back(index);
        } else {
            socket.step_count = step_count;
        }
        let (now, ingress, priority) = (get_time(), socket.ingress, socket.priority);
        for (received, payload) in batch.iter_mut() {
            socket.read_at = now;
            let Some(destination) = received.local else { continue };
            let tuple = FlowTuple { source: received.remote, destination };
            // A datagram that was queued across a clock step has an unknown age, so it expires.
            let stamp = received.wall_nanos.filter(|_| has_valid_stamps);
            let received_at = stamp
                .map_or(Timestamp::ZERO, |stamp| self.wall_clock.convert_stamp(stamp).min(now));
            let arrival =
                Arrival { tuple, traffic_class: received.traffic_class, received_at, payload };
            let source = ArrivalSocket { index: index as u32, ingress, priority };
            let move_flow = |priority| raw.record_realtime_flow(tuple, priority);
            match dispatcher.handle_datagram(edge, now, source, &arrival, move_flow) {
                Ok(()) => crate::residence::record_arrival(stamp),
                Err(_) => raw.report_datagram(tuple.source, destination, payload.len(), payload),
            }
        }
        if self.sockets[index].is_closing && !self.sockets[index].is_queued {
            self.sockets.remove(index);
        }
    }

    /// Refuses all queued and further datagrams, because the process exits.
    pub(in crate::edge) fn refuse_input(&self, raw: &RawSockets) {
        self.sockets.iter().for_each(|(_, socket)| socket.close_input());
        self.sockets.iter().for_each(|(_, socket)| refuse_queued_datagrams(&socket.socket, raw));
    }

    /// Refuses what the disabled video sockets hold. The later datagrams of their flows are in the
    /// other socket, which is read first, and only the connector that has a flow would notice that.
    pub(in crate::edge) fn refuse_queued_video(&self, raw: &RawSockets) {
        for (_, video) in self.sockets.iter().filter(|(_, it)| it.priority == Priority::Elastic) {
            refuse_queued_datagrams(&video.socket, raw);
        }
    }
}

fn refuse_queued_datagrams(socket: &socket2::Socket, raw: &RawSockets) {
    let mut batch = ReceiveBatch::new(1);
    for _ in 0..MAX_FINAL_READ_COUNT {
        if !batch.receive(socket, usize::MAX) {
            break;
        }
        for (received, payload) in batch.iter_mut() {
            let Some(destination) = received.local else { continue };
            raw.report_datagram(received.remote, destination, payload.len(), payload);
        }
    }
}

fn get_connected_tuple(socket: &socket2::Socket) -> Option<FlowTuple> {
    let source = to_ip_address(&socket.peer_addr().ok()?).ok()?;
    Some(FlowTuple { source, destination: to_ip_address(&socket.local_addr().ok()?).ok()? })
}

//! Reads the datagrams of local applications.

use nestgate_flow::Route;
use nestgate_node::{Edge, FlowRequest, Refusal};
use nestgate_wire::packet::Priority;
use nestgate_wire::{Class, FlowTuple, Timestamp, Transport};

use super::{Arrival, Datagrams, PendingDatagram};
use crate::clock::get_time;
use crate::edge::Ingress;
use crate::edge::dispatch::Origin;
use crate::edge::raw::RawSockets;
use crate::edge::udp_packet::build_udp_packet;
use crate::socket::{ReceiveBatch, to_ip_address};

/// The most datagrams that an exiting worker reads from one socket. It exceeds a full buffer.
const MAX_FINAL_READ_COUNT: usize = 1 << 14;

impl Datagrams {
    pub(super) fn read_socket(
        &mut self,
        edge: &mut impl Edge,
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
            && let Some(flow) = self.table.find_flow(tuple)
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
        let now = get_time();
        for (received, payload) in batch.iter_mut() {
            self.sockets[index].read_at = now;
            let Some(destination) = received.local else { continue };
            let arrival = Arrival {
                tuple: FlowTuple { source: received.remote, destination },
                traffic_class: received.traffic_class,
                payload,
            };
            // A datagram that was queued across a clock step has an unknown age, so it expires.
            let stamp = received.wall_nanos.filter(|_| has_valid_stamps);
            let received_at = stamp
                .map_or(Timestamp::ZERO, |stamp| self.wall_clock.convert_stamp(stamp).min(now));
            if self.send_arrival(edge, raw, now, index, &arrival, received_at).is_err() {
                let Arrival { tuple, payload, .. } = arrival;
                raw.report_datagram(tuple.source, tuple.destination, payload.len(), payload);
            } else {
                crate::residence::record_arrival(stamp);
            }
        }
        if self.sockets[index].is_closing && !self.sockets[index].is_queued {
            self.sockets.remove(index);
        }
    }

    /// Refuses all queued and further datagrams, because the process exits.
    pub(in crate::edge) fn refuse_input(&self, raw: &RawSockets) {
        self.sockets.iter().for_each(|(_, socket)| socket.close_input());
        let mut batch = ReceiveBatch::new(1);
        for (_, socket) in &self.sockets {
            for _ in 0..MAX_FINAL_READ_COUNT {
                if !batch.receive(&socket.socket, usize::MAX) {
                    break;
                }
                for (received, payload) in batch.iter_mut() {
                    let Some(destination) = received.local else { continue };
                    raw.report_datagram(received.remote, destination, payload.len(), payload);
                }
            }
        }
    }

    /// Takes a datagram from the socket at `index`.
    fn send_arrival(
        &mut self,
        edge: &mut impl Edge,
        raw: &RawSockets,
        now: Timestamp,
        index: usize,
        arrival: &Arrival<'_>,
        received_at: Timestamp,
    ) -> Result<(), Refusal> {
        let Arrival { tuple, traffic_class, payload, .. } = *arrival;
        let ingress = self.sockets[index].ingress;
        let flow = match (self.table.find_flow(tuple), ingress) {
            (Some(flow), _) => flow,
            (None, None) => return Err(Refusal::Denied),
            (None, Some(Ingress::Transparent)) => {
                self.queue_for_dispatch(arrival, received_at, Origin::Proxied);
                return Ok(());
            }
            (None, Some(forward)) => {
                let request = FlowRequest {
                    transport: Transport::Udp,
                    tuple: forward.build_tuple(tuple.source, tuple.destination),
                    dscp: traffic_class >> 2,
                };
                let flow = edge.open_forwarded_flow(now, request, tuple.source.ip())?;
                self.table.insert_flow(flow, tuple, Route::Forward(index as u32));
                flow
            }
        };
        let (priority, record) = (self.sockets[index].priority, self.table.get_flow(flow));
        let record = record.ok_or(Refusal::NoPath)?;
        // The rules do not know the class of a reply, or that a push has changed a class.
        let is_check_due = record.record_arrival(received_at, priority).ok_or(Refusal::NoPath)?;
        if is_check_due && matches!(ingress, Some(Ingress::Transparent)) {
            let is_elastic = edge.get_flow_class(flow) >= Some(Class::Video);
            let expected = if is_elastic { Priority::Elastic } else { Priority::Urgent };
            if priority != expected {
                raw.record_realtime_flow(tuple, expected);
            }
        }
        let ordered_at = record.order_datagram(now, received_at, None, None);
        match (edge.send_datagram(now, flow, ordered_at, traffic_class, payload), ingress) {
            (Err(Refusal::NoPath), Some(Ingress::Transparent)) => {
                self.queue_for_dispatch(arrival, received_at, Origin::Refused);
                Ok(())
            }
            (result, _) => result,
        }
    }

    pub(super) fn queue_for_dispatch(
        &mut self,
        arrival: &Arrival<'_>,
        received_at: Timestamp,
        origin: Origin,
    ) {
        let packet = build_udp_packet(arrival.tuple, arrival.traffic_class, arrival.payload);
        self.pending.extend(packet.map(|packet| PendingDatagram { packet, received_at, origin }));
    }
}

fn get_connected_tuple(socket: &socket2::Socket) -> Option<FlowTuple> {
    let source = to_ip_address(&socket.peer_addr().ok()?).ok()?;
    Some(FlowTuple { source, destination: to_ip_address(&socket.local_addr().ok()?).ok()? })
}

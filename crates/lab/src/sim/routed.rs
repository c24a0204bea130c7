//! The routed connections of one host's applications.

use nestgate_flow::reverse_tuple;
use nestgate_wire::{FlowTuple, Timestamp};
use rustc_hash::FxHashMap;

use super::queue::TimeQueue;
use super::socket::{HostSockets, LanPacket, SEND_BUFFER_BYTES, Stream};
use super::tcp::{Connection, Segment};
use crate::workload::{Application, SocketId};

#[derive(Default)]
pub(super) struct RoutedConnections {
    /// By the addresses of the packets that this host sends.
    sockets: FxHashMap<FlowTuple, SocketId>,
    /// A connection has at least one entry at or before its timeout.
    timers: TimeQueue<SocketId>,
}

impl RoutedConnections {
    /// Takes an IP packet for this host.
    pub(super) fn handle_packet(
        &mut self,
        sockets: &mut HostSockets,
        application: &mut Application,
        packet: &[u8],
    ) {
        let Some(segment) = Segment::parse(packet) else { return };
        let tuple = reverse_tuple(segment.tuple);
        let socket = match self.sockets.get(&tuple) {
            Some(socket) => *socket,
            None if segment.tcp.syn() && !segment.tcp.ack() => {
                let (socket, _) = sockets.allocate_socket();
                let connection = Some(Box::new(Connection::new(tuple, segment.transport)));
                sockets
                    .streams
                    .insert(socket, Stream { connection, is_half_open: true, ..Stream::default() });
                socket
            }
            None => {
                return sockets.sent_packets.extend(segment.build_reset().map(LanPacket::Routed));
            }
        };
        self.run_connection(sockets, application, socket, Some(&segment));
    }

    /// Runs the connections whose timer has expired, or whose application has used its socket.
    pub(super) fn advance(&mut self, sockets: &mut HostSockets, application: &mut Application) {
        while self.poll_timeout() <= sockets.now {
            let Some((_, socket)) = self.timers.pop_before(Timestamp::MAX) else { break };
            sockets
                .streams
                .entry(socket)
                .and_modify(|it| it.timer_at = it.timer_at.filter(|at| *at > sockets.now));
            self.run_connection(sockets, application, socket, None);
        }
        while let Some(socket) = sockets.dirty_connections.pop_front() {
            sockets.streams.entry(socket).and_modify(|stream| stream.is_dirty = false);
            self.run_connection(sockets, application, socket, None);
        }
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.timers.get_next_time()
    }

    fn run_connection(
        &mut self,
        sockets: &mut HostSockets,
        application: &mut Application,
        socket: SocketId,
        segment: Option<&Segment<'_>>,
    ) {
        let Some(stream) = sockets.streams.get_mut(&socket) else { return };
        let Some(mut connection) = stream.connection.take() else { return };
        let get_state = |stream: &Stream, connection: &Connection| {
            (
                stream.inbound.len(),
                stream.is_inbound_finished,
                stream.is_reset,
                connection.is_established(),
            )
        };
        let (now, previous, mut output) = (sockets.now, get_state(stream, &connection), Vec::new());
        if let Some(segment) = segment.filter(|_| !stream.is_reset) {
            connection.handle_segment(now, stream, segment, &mut output);
        }
        // The peer's next segment gets a reset.
        stream.is_reset |= stream.is_closed_by_application && !stream.inbound.is_empty();
        if !stream.is_reset {
            connection.send_segments(now, stream, &mut output);
        }
        sockets.sent_packets.extend(output.into_iter().map(LanPacket::Routed));
        let has_ended = stream.is_reset || connection.is_finished(stream);
        if has_ended && (stream.is_closed_by_application || stream.is_half_open) {
            self.sockets.remove(&connection.tuple);
            return drop(sockets.streams.remove(&socket));
        }
        self.sockets.insert(connection.tuple, socket);
        if !has_ended && connection.timeout < stream.timer_at.unwrap_or(Timestamp::MAX) {
            self.timers.push(*stream.timer_at.insert(connection.timeout), socket);
        }
        let is_writable = stream.outbound.len() <= SEND_BUFFER_BYTES * 2 / 3
            && std::mem::take(&mut stream.is_writer_blocked);
        let is_ready = is_writable || get_state(stream, &connection) != previous;
        let is_accepted = connection.is_established() && std::mem::take(&mut stream.is_half_open);
        stream.connection = Some(connection);
        if is_accepted {
            application.handle_accept(sockets, socket);
        } else if is_ready {
            application.handle_ready(sockets, socket);
        }
    }
}

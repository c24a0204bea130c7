//! The outer layer: a reliable, congestion-controlled connection per path, and a greedy scheduler.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use nestgate_policy::MAX_SIGNED_POLICY_BYTES;
use nestgate_wire::{Class, GatewayId, Timestamp};
use quinn_proto::{Dir, Side, StreamId};

use crate::frame::{Frame, FrameKind};
use crate::output::Output;
use crate::quic::{QuicFactory, QuicPeer, ReadState, read_stream};

/// The length of each class's tail-drop queue: Linux's default for a TUN device.
const MAX_QUEUED_PACKETS: usize = 500;
/// The largest message is a policy with its header.
const MAX_MESSAGE_BYTES: usize = MAX_SIGNED_POLICY_BYTES + 1024;
/// A path that is silent for its RTT plus this gets no new messages: TCP's minimum RTO on Linux.
const SILENCE_MARGIN: Duration = Duration::from_millis(200);

/// One end of the tunnel between a shop and its hub.
///
/// Each message is a QUIC stream of its own, so a loss delays only the lost message.
pub(crate) struct Tunnel {
    shop: GatewayId,
    side: Side,
    paths: Vec<Path>,
    queues: [VecDeque<Bytes>; 4],
    /// The path that is next in the rotation of sprayed messages.
    next_path: usize,
}

struct Path {
    quic: QuicPeer,
    remote: Option<SocketAddr>,
    /// When the first message was written after the last packet arrived.
    silent_since: Option<Timestamp>,
    /// A message of which the window has taken a part, or nothing yet.
    unsent: Option<(StreamId, Bytes)>,
    incomplete: BTreeMap<StreamId, BytesMut>,
}

impl Tunnel {
    /// Creates a shop's end if `hub_address` is given, and otherwise a hub's end.
    pub(crate) fn new(
        factory: &mut QuicFactory,
        shop: GatewayId,
        path_count: usize,
        hub_address: Option<SocketAddr>,
    ) -> Self {
        let side = if hub_address.is_some() { Side::Client } else { Side::Server };
        let make_path = |_| Path {
            quic: factory.make_peer(side),
            remote: hub_address,
            silent_since: None,
            unsent: None,
            incomplete: BTreeMap::new(),
        };
        Self {
            shop,
            side,
            paths: (0..path_count).map(make_path).collect(),
            queues: Default::default(),
            next_path: 0,
        }
    }

    pub(crate) fn handle_packet(
        &mut self,
        now: Timestamp,
        path_index: u8,
        remote: SocketAddr,
        packet: &[u8],
    ) {
        if let Some(path) = self.paths.get_mut(usize::from(path_index)) {
            path.remote = Some(remote);
            path.silent_since = None;
            path.quic.handle_packet(now, packet);
        }
    }

    /// Queues a message, or drops it if the queue of its class is full.
    pub(crate) fn enqueue_message(&mut self, class: Class, message: Vec<u8>) {
        let queue = &mut self.queues[class as usize];
        if queue.len() < MAX_QUEUED_PACKETS {
            queue.push_back(message.into());
        }
    }

    /// Runs the timers, and returns the messages that have arrived.
    pub(crate) fn receive_messages(&mut self, now: Timestamp) -> Vec<BytesMut> {
        let mut messages = Vec::new();
        for path in &mut self.paths {
            if path.quic.advance(now) {
                path.unsent = None;
                path.incomplete.clear();
            }
            path.read_messages(&mut messages);
        }
        messages
    }

    /// Schedules queued messages until every window is full, and returns the next timeout.
    pub(crate) fn send_messages(&mut self, now: Timestamp, output: &mut Output) -> Timestamp {
        self.paths.iter_mut().for_each(Path::write_unsent);
        for class in Class::ALL {
            while !self.queues[class as usize].is_empty()
                && let Some(index) = self.select_path(now, class)
                && let Some(message) = self.queues[class as usize].pop_front()
            {
                self.paths[index].write_message(now, message);
            }
        }

        let mut timeout = Timestamp::MAX;
        for (index, path) in self.paths.iter_mut().enumerate() {
            let Some(remote) = path.remote else { continue };
            let socket = if self.side.is_client() { index } else { 0 };
            let kind = FrameKind::Outer(index as u8);
            timeout = timeout.min(path.quic.flush_packets(now, |payload| {
                output.send_frame(socket, remote, Frame { kind, gateway: self.shop, payload });
            }));
        }
        timeout
    }

    /// Among the paths with capacity in their windows: the next in rotation for bulk, and the
    /// fastest for the other classes.
    fn select_path(&mut self, now: Timestamp, class: Class) -> Option<usize> {
        let path_count = self.paths.len();
        let paths = self.paths.iter_mut().enumerate();
        let candidates = paths.filter_map(|(index, path)| Some((path.poll_rtt(now)?, index)));
        if class != Class::Bulk {
            return candidates.min().map(|(_, index)| index);
        }
        let (_, index) = candidates
            .min_by_key(|(_, index)| (index + path_count - self.next_path) % path_count)?;
        self.next_path = (index + 1) % path_count;
        Some(index)
    }
}

impl Path {
    fn read_messages(&mut self, messages: &mut Vec<BytesMut>) {
        let Some(connection) = self.quic.get_connection() else { return };
        while let Some(stream) = connection.streams().accept(Dir::Uni) {
            self.incomplete.insert(stream, BytesMut::new());
        }
        self.incomplete.retain(|stream, message| {
            let state = read_stream(connection, *stream, message, MAX_MESSAGE_BYTES);
            if state == ReadState::Finished {
                messages.push(std::mem::take(message));
            }
            state == ReadState::Open
        });
    }

    /// The smoothed RTT, if the path can take a message.
    fn poll_rtt(&mut self, now: Timestamp) -> Option<Duration> {
        let rtt = self.quic.get_connection().filter(|_| self.unsent.is_none())?.rtt();
        self.silent_since.is_none_or(|since| now - since < rtt + SILENCE_MARGIN).then_some(rtt)
    }

    /// Drops `message` if the path has no stream identifier left.
    fn write_message(&mut self, now: Timestamp, message: Bytes) {
        let stream = self.quic.get_connection().and_then(|quic| quic.streams().open(Dir::Uni));
        self.unsent = stream.map(|stream| (stream, message));
        self.silent_since.get_or_insert(now);
        self.write_unsent();
    }

    /// Writes as much of `unsent` as the congestion window allows.
    fn write_unsent(&mut self) {
        let Some(connection) = self.quic.get_connection() else { return };
        let Some((stream, message)) = &mut self.unsent else { return };
        connection.set_send_window(connection.congestion_state().window());
        let mut sender = connection.send_stream(*stream);
        message.advance(sender.write(message).unwrap_or(0));
        if message.is_empty() {
            sender.finish().ok();
            self.unsent = None;
        }
    }
}

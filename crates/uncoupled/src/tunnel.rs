//! The outer layer: a reliable, congestion-controlled connection per path, and a greedy scheduler.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use bytes::{Buf, Bytes, BytesMut};
use nestgate_policy::MAX_SIGNED_POLICY_BYTES;
use nestgate_wire::{Class, GatewayId, Timestamp};
use quinn_proto::{Dir, Side, StreamId};

use crate::common::Output;
use crate::frame::{Frame, FrameKind};
use crate::quic::{QuicFactory, QuicPeer, ReadState, read_stream};

/// The length of each class's tail-drop queue: Linux's default for a TUN device.
const MAX_QUEUED_PACKETS: usize = 500;
/// The largest message is a policy with its header.
const MAX_MESSAGE_BYTES: usize = MAX_SIGNED_POLICY_BYTES + 1024;

/// One end of the tunnel between a shop and its hub.
///
/// Each message is a QUIC stream of its own, so a loss delays only the lost message.
pub(crate) struct Tunnel {
    shop: GatewayId,
    side: Side,
    paths: Vec<Path>,
    queues: [VecDeque<Bytes>; 4],
}

struct Path {
    quic: QuicPeer,
    remote: Option<SocketAddr>,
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
            unsent: None,
            incomplete: BTreeMap::new(),
        };
        Self {
            shop,
            side,
            paths: (0..path_count).map(make_path).collect(),
            queues: Default::default(),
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

    /// Fills the window of each path in the order of increasing RTT, and returns the next timeout.
    pub(crate) fn send_messages(&mut self, now: Timestamp, output: &mut Output) -> Timestamp {
        let mut paths: Vec<_> = self
            .paths
            .iter_mut()
            .filter_map(|path| Some((path.quic.get_connection()?.rtt(), path)))
            .collect();
        paths.sort_by_key(|(rtt, _)| *rtt);
        for (_, path) in paths {
            path.write_messages(&mut self.queues);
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

    /// Takes messages in the order of their classes until the congestion window is full.
    fn write_messages(&mut self, queues: &mut [VecDeque<Bytes>; 4]) {
        let Some(connection) = self.quic.get_connection() else { return };
        connection.set_send_window(connection.congestion_state().window());
        loop {
            if let Some((stream, message)) = &mut self.unsent {
                let mut sender = connection.send_stream(*stream);
                message.advance(sender.write(message).unwrap_or(0));
                if !message.is_empty() {
                    return;
                }
                sender.finish().ok();
                self.unsent = None;
            }
            let Some(queue) = queues.iter_mut().find(|queue| !queue.is_empty()) else { return };
            let Some(stream) = connection.streams().open(Dir::Uni) else { return };
            self.unsent = queue.pop_front().map(|message| (stream, message));
        }
    }
}

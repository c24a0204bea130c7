//! The packets of one priority that wait in the kernel, at one address.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use mio::{Interest, Registry};
use nestgate_node::{Arrival, Gateway, PrefetchStage, ReceivedPacket};
use nestgate_wire::Timestamp;
use socket2::Socket;

use super::Binding;
use super::local_addresses::LocalAddresses;
use crate::clock::{WallClock, get_time, measure_tai_offset};
use crate::event_source::{Source, register_source};
use crate::residence;
use crate::socket::{ReceiveBatch, ReceiveRing, Received, count_dropped_messages, receive_error};

/// The bytes of one batch: about 0.1 ms of work, which still fits the L2 cache.
const BATCH_LENGTH: usize = 256 << 10;
/// The same for a ring, whose messages do not wait in buffers of their own.
const RING_BATCH_LENGTH: usize = 64 << 10;
/// A shorter message counts as this long, because it takes as much time.
const MIN_RECORD_LENGTH: usize = 1024;
/// The most entries of an error queue that one iteration of the event loop reads.
const ERROR_BUDGET: usize = 64;
/// How long the previous source port still receives: longer than a stalled link holds packets.
const RETIRED_SOCKET_LIFETIME: Duration = Duration::from_secs(10);

/// What the queues of a worker share.
pub(super) struct Receiver {
    pub(super) local_addresses: LocalAddresses,
    pub(super) wall_clock: WallClock,
}

/// Where a batch comes from.
pub(super) struct BatchSource<'a> {
    pub(super) binding: &'a Binding,
    pub(super) binding_index: usize,
    /// The `complete_until` of the other priority's queue.
    pub(super) other_complete_until: Timestamp,
}

#[derive(Default)]
pub(super) struct ReceiveQueue {
    pub(super) socket: Option<Arc<Socket>>,
    /// The socket of the previous source port, and when it expires. It has the same event token.
    retired: Option<(Socket, Timestamp)>,
    /// A hub's third socket of this port, which sends, and receives only errors. The interrupts' core
    /// writes to `socket` for each packet, so sending through that one costs a hub up to 4% more.
    sender: Option<Socket>,
    pub(super) ring: Option<ReceiveRing>,
    pub(super) is_readable: bool,
    pub(super) has_errors: bool,
    /// Every packet that arrived before this time has been read.
    pub(super) complete_until: Timestamp,
    /// The wall clock's step count when the queue was last empty.
    step_count: u64,
    /// The average size of recent messages, which GRO makes vary from one packet to 64 KiB.
    message_length: usize,
    /// The messages that found the queue full, as of the latest `poll_drop_count`, modulo 2^32.
    drop_count: u32,
}

impl ReceiveQueue {
    pub(super) fn set_socket(
        &mut self,
        registry: &Registry,
        source: Source,
        socket: Arc<Socket>,
    ) -> io::Result<()> {
        register_source(registry, &socket, source.into(), Interest::READABLE)?;
        if let Some(ring) = &self.ring {
            register_source(registry, ring, source.into(), Interest::READABLE)?;
            ring.attach_socket(&socket)?;
        }
        self.drop_count = count_dropped_messages(&socket);
        self.socket = Some(socket);
        Ok(())
    }

    pub(super) fn set_sender(
        &mut self,
        registry: &Registry,
        source: Source,
        sender: Socket,
    ) -> io::Result<()> {
        register_source(registry, self.sender.insert(sender), source.into(), Interest::READABLE)
    }

    /// Returns `None` while the queue is closed.
    pub(super) fn get_send_socket(&self) -> Option<&Socket> {
        self.socket.as_deref().map(|socket| self.sender.as_ref().unwrap_or(socket))
    }

    /// Keeps the socket only for the packets in flight. A successor process is not offered it.
    pub(super) fn retire_socket(&mut self) {
        let socket = self.socket.take().and_then(Arc::into_inner);
        self.retired = socket.map(|socket| (socket, get_time() + RETIRED_SOCKET_LIFETIME));
    }

    /// Closes the previous port once it has expired. `is_needed` restarts its lifetime.
    pub(super) fn update_retired_socket(&mut self, is_needed: bool) {
        if let Some((_, expires_at)) = self.retired.as_mut().filter(|_| is_needed) {
            *expires_at = get_time() + RETIRED_SOCKET_LIFETIME;
        }
        self.retired.take_if(|(_, expires_at)| get_time() >= *expires_at);
    }

    /// Returns the messages that have found the queue full since the previous call.
    pub(super) fn poll_drop_count(&mut self) -> u32 {
        let Some(socket) = &self.socket else { return 0 };
        // The kernel also counts each message that went to the ring. The ring is read second, so a
        // message that arrives in between makes the difference too low, until the next call.
        let count = count_dropped_messages(socket)
            .wrapping_sub(self.ring.as_mut().map_or(0, ReceiveRing::count_records));
        let new_count = (count.wrapping_sub(self.drop_count) as i32).max(0) as u32;
        self.drop_count = self.drop_count.wrapping_add(new_count);
        new_count
    }

    /// Records that the queue was empty after `polled_at`, unless it is readable. That time is read
    /// before the system call, because a pause can follow it.
    pub(super) fn record_poll(&mut self, polled_at: Timestamp, wall_clock: &WallClock) {
        if !self.is_readable {
            self.complete_until = self.complete_until.max(polled_at);
            self.step_count = wall_clock.get_step_count();
        }
    }

    /// Passes the destinations whose hosts have reported a closed port.
    pub(super) fn receive_errors(&mut self, mut handle_closed_port: impl FnMut(SocketAddr)) {
        if !self.has_errors {
            return;
        }
        let sockets = self.socket.as_deref().into_iter().chain(&self.sender);
        let errors = sockets.flat_map(|socket| std::iter::from_fn(|| receive_error(socket)));
        let errors = errors.take(ERROR_BUDGET).inspect(|&(remote, is_port_closed)| {
            if is_port_closed {
                handle_closed_port(remote);
            }
        });
        self.has_errors = errors.count() == ERROR_BUDGET;
    }

    /// Marks the queue as readable if its ring has a record, which the kernel may not have signalled.
    pub(super) fn poll_ring(&mut self) {
        self.is_readable |= self.ring.as_mut().is_some_and(ReceiveRing::has_records);
    }

    /// Passes one batch to `gateway`.
    pub(super) fn receive_batch(
        &mut self,
        gateway: &mut impl Gateway,
        batch: &mut ReceiveBatch,
        receiver: &mut Receiver,
        source: BatchSource<'_>,
    ) {
        if self.socket.is_none() && self.retired.is_none() {
            return self.is_readable = false;
        }
        let polled_at = get_time();
        if let Some(ring) = &mut self.ring {
            let (is_ipv6, mut length) = (ring.is_ipv6, 0);
            let mut records = ring.take_records();
            let mut delivery =
                Delivery::new(receiver, source, self.step_count, &mut self.complete_until);
            let tai_offset = measure_tai_offset();
            // A record's memory arrives while its predecessors are decrypted.
            let mut pipeline = [None; 3];
            loop {
                let next = (length < RING_BATCH_LENGTH).then(|| records.next()).flatten();
                let [oldest, second, newest] = pipeline;
                pipeline = [second, newest, next];
                if let Some((_, payload)) = next {
                    length += payload.len().max(MIN_RECORD_LENGTH);
                    gateway.prefetch_state(payload, PrefetchStage::Peer);
                }
                newest.inspect(|(_, payload)| gateway.prefetch_state(payload, PrefetchStage::Path));
                if let Some((record, payload)) = oldest {
                    let received = record.get_metadata(is_ipv6, tai_offset);
                    delivery.pass_message(gateway, &received, batch.copy_message(payload));
                }
                if pipeline.iter().all(Option::is_none) {
                    break;
                }
            }
            self.is_readable = length >= RING_BATCH_LENGTH;
        } else {
            self.is_readable = self.read_sockets(batch);
            for stage in [PrefetchStage::Peer, PrefetchStage::Path] {
                batch.iter_mut().for_each(|(_, payload)| gateway.prefetch_state(payload, stage));
            }
            let mut delivery =
                Delivery::new(receiver, source, self.step_count, &mut self.complete_until);
            for (received, payload) in batch.iter_mut() {
                self.message_length = (self.message_length * 7 + payload.len()) / 8;
                delivery.pass_message(gateway, received, payload);
            }
        }
        self.record_poll(polled_at, &receiver.wall_clock);
    }

    /// Replaces the content of `batch`, and returns whether the sockets may hold more.
    fn read_sockets(&self, batch: &mut ReceiveBatch) -> bool {
        let max_count = BATCH_LENGTH.div_ceil(self.message_length.max(1));
        // The previous port has the older packets.
        let has_retired_packets = self.retired.as_ref().is_some_and(|(socket, _)| {
            batch.receive(socket, max_count);
            batch.iter_mut().next().is_some()
        });
        has_retired_packets || self.socket.as_ref().is_some_and(|it| batch.receive(it, max_count))
    }
}

/// Passes the messages of one batch to a gateway.
struct Delivery<'a> {
    receiver: &'a mut Receiver,
    source: BatchSource<'a>,
    complete_until: &'a mut Timestamp,
    has_valid_stamps: bool,
    now: Timestamp,
}

impl<'a> Delivery<'a> {
    /// Call it after the messages have arrived. `step_count` is [`ReceiveQueue::step_count`].
    fn new(
        receiver: &'a mut Receiver,
        source: BatchSource<'a>,
        step_count: u64,
        complete_until: &'a mut Timestamp,
    ) -> Self {
        receiver.wall_clock.detect_step();
        let has_valid_stamps = step_count == receiver.wall_clock.get_step_count();
        Self { receiver, source, complete_until, has_valid_stamps, now: get_time() }
    }

    #[inline]
    fn pass_message(
        &mut self,
        gateway: &mut impl Gateway,
        received: &Received,
        payload: &mut [u8],
    ) {
        let Self { receiver: Receiver { local_addresses, wall_clock }, source, now, .. } = self;
        let now = *now;
        // Too early an arrival would lower the path's base delay permanently.
        let stamp = received.wall_nanos.filter(|_| self.has_valid_stamps);
        let time = stamp.map_or(now, |stamp| wall_clock.convert_stamp(stamp).min(now));
        *self.complete_until = time;
        let arrival = Arrival { time, complete_until: time.min(source.other_complete_until) };
        source.binding.count_packets(received.remote, payload, received.segment_size);
        let socket = received
            .local
            .map_or(source.binding_index, |local| local_addresses.assign_socket_index(local));
        let realtime_count = gateway.get_realtime_packet_count();
        let packets = ReceivedPacket::new(now, socket, received.remote, payload);
        gateway.handle_batch(now, ReceivedPacket { arrival, ..packets }, received.segment_size);
        if gateway.get_realtime_packet_count() != realtime_count {
            residence::record_arrival(received.wall_nanos);
        }
    }
}

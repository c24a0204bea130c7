//! The packets of one priority that wait in the kernel, at one address.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Interest, Registry};
use nestgate_node::{Arrival, Gateway, ReceivedPacket};
use nestgate_wire::Timestamp;
use socket2::Socket;

use super::Binding;
use super::local_addresses::LocalAddresses;
use crate::clock::{WallClock, get_time};
use crate::event_source::{Source, register_source};
use crate::residence;
use crate::socket::{ReceiveBatch, ReceiveRing, count_dropped_messages, receive_error};

/// The bytes of one batch: about 0.1 ms of work, which still fits the L2 cache.
const BATCH_LENGTH: usize = 256 << 10;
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

    pub(super) fn receive_errors(&mut self, gateway: &mut impl Gateway) {
        let socket = self.socket.as_ref().filter(|_| self.has_errors);
        self.has_errors = socket.is_some_and(|socket| {
            let errors = std::iter::from_fn(|| receive_error(socket)).take(ERROR_BUDGET);
            let errors = errors.inspect(|&(remote, is_port_closed)| {
                if is_port_closed {
                    gateway.handle_port_unreachable(get_time(), remote);
                }
            });
            errors.count() == ERROR_BUDGET
        });
    }

    /// Passes one batch to `gateway`.
    pub(super) fn receive_batch(
        &mut self,
        gateway: &mut impl Gateway,
        batch: &mut ReceiveBatch,
        Receiver { local_addresses, wall_clock }: &mut Receiver,
        source: BatchSource<'_>,
    ) {
        let polled_at = get_time();
        let max_count = BATCH_LENGTH.div_ceil(self.message_length.max(1));
        // The previous port has the older packets.
        let has_retired_packets = self.retired.as_ref().is_some_and(|(socket, _)| {
            batch.receive(socket, max_count);
            batch.iter_mut().next().is_some()
        });
        self.is_readable = match (&self.socket, &mut self.ring) {
            _ if has_retired_packets => true,
            (Some(_), Some(ring)) => batch.receive_from_ring(ring, max_count),
            (Some(socket), None) => batch.receive(socket, max_count),
            (None, _) => return self.is_readable = false,
        };
        // The first pass fetches a tunnel, and the second what the tunnel points to.
        for _ in 0..2 {
            batch.iter_mut().for_each(|(_, payload)| gateway.prefetch_state(payload));
        }
        wall_clock.detect_step();
        let has_valid_stamps = self.step_count == wall_clock.get_step_count();
        let now = get_time();
        for (received, payload) in batch.iter_mut() {
            // Too early an arrival would lower the path's base delay permanently.
            let stamp = received.wall_nanos.filter(|_| has_valid_stamps);
            let time = stamp.map_or(now, |stamp| wall_clock.convert_stamp(stamp).min(now));
            self.complete_until = time;
            let arrival = Arrival { time, complete_until: time.min(source.other_complete_until) };
            source.binding.count_packets(received.remote, payload, received.segment_size);
            self.message_length = (self.message_length * 7 + payload.len()) / 8;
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
        self.record_poll(polled_at, wall_clock);
    }
}

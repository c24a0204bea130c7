//! The TCP connections of proxied streams.

mod handover;
mod reader;
mod receive_buffer;
mod transfer;
mod transit;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry};
use nestgate_flow::SynAck;
use nestgate_node::{Edge, FlowHandle};
use nestgate_wire::{Class, FlowEnd, FlowTuple, ResetReason, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use slab::Slab;
use socket2::Socket;
use tracing::debug;

pub(super) use self::handover::StreamState;
use self::reader::ReadTimer;
use self::receive_buffer::ReceiveBuffer;
pub(super) use self::receive_buffer::limit_window_scale;
pub(super) use self::transit::{ClosedTransit, TransitMessage};
use self::transit::{Transit, TransitEnd, TransitTable};
use super::route_failover::RouteFailover;
use crate::clock::get_time;
use crate::event_source::{Source, register_source};
use crate::moderator::{STREAM_BUDGET, WakeupModerator};
use crate::socket::{get_tcp_info, set_option, to_ip_address};
use crate::time_budget::TimeBudget;

/// Bytes per send buffer, which the kernel doubles: 2 Gbit/s at 2 ms of LAN round-trip time.
const SEND_BUFFER_SIZE: i32 = 512 << 10;
/// The most bytes that one turn of a stream moves in each direction.
const TURN_SIZE: usize = 256 << 10;
/// The first and the longest interval between checks for the application's TCP acknowledgement.
const CONFIRM_INTERVALS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(64)];
/// The most SYN-ACKs that are kept for a connection's first turn. Stray ones fill the table.
const MAX_SYN_ACKS: usize = 4096;
/// The most unwritten out-of-band bytes of a flow. As in TCP, a further one replaces the latest.
const MAX_OUT_OF_BAND_OFFSETS: usize = 256;

/// Sets the options of an application connection. Accepted sockets inherit their listener's.
pub(super) fn configure_stream_socket(socket: &Socket, is_connector: bool) -> io::Result<()> {
    // Until a flow has ended cleanly, closing it, also by SIGKILL, must not look like its end.
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_nodelay(true)?;
    socket.set_out_of_band_inline(true)?;
    // The host's `tcp_keepalive_*` settings apply, so an idle device may sleep for two hours.
    socket.set_keepalive(true)?;
    limit_window_scale(socket, is_connector)?;
    set_option(socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, SEND_BUFFER_SIZE)
        .or_else(|_| socket.set_send_buffer_size(SEND_BUFFER_SIZE as usize))
}

/// The reason from which the opener's gateway reproduces an error of `connect`.
pub(super) fn classify_connect_error(error: &io::Error) -> ResetReason {
    match error.raw_os_error().unwrap_or_default() {
        libc::EHOSTUNREACH | libc::EHOSTDOWN => ResetReason::HostUnreachable,
        libc::ENETUNREACH | libc::ENETDOWN => ResetReason::NetworkUnreachable,
        libc::EACCES | libc::EPERM => ResetReason::Prohibited,
        // A blackhole route gives EINVAL.
        libc::ETIMEDOUT | libc::EINVAL => ResetReason::ConnectTimeout,
        libc::EMFILE
        | libc::ENFILE
        | libc::ENOBUFS
        | libc::ENOMEM
        | libc::ENOSPC
        | libc::EADDRNOTAVAIL => ResetReason::LimitReached,
        _ => ResetReason::ConnectFailed,
    }
}

/// For each flow, the offsets of the unwritten bytes that are TCP out-of-band data, in ascending order.
/// They can arrive before the flow has its socket.
pub(super) type OutOfBandOffsets = FxHashMap<FlowHandle, VecDeque<u64>>;

/// All streams of a worker. The queues can hold stale indexes; a spurious turn is harmless.
pub(super) struct Streams {
    registry: Registry,
    streams: Slab<Stream>,
    indexes: FxHashMap<FlowHandle, usize>,
    /// Payments and new streams that have become ready. They have a budget of their own.
    urgent: VecDeque<usize>,
    /// Other streams that have become ready. They go before the backlogged ones.
    ready: VecDeque<usize>,
    /// Streams that used up their last turn.
    backlogged: VecDeque<usize>,
    timers: BinaryHeap<Reverse<(Timestamp, usize)>>,
    pub(super) out_of_band_offsets: OutOfBandOffsets,
    pub(super) transits: TransitTable,
    pub(super) failover: RouteFailover,
    /// The SYN-ACKs that have passed a TUN device, by their source and destination.
    syn_acks: FxHashMap<FlowTuple, SynAck>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Connecting,
    Established,
    /// The connection was reset or has timed out. Its receive queue is still readable.
    Failed {
        /// Whether a `read` of 0 bytes proves a FIN. It does not once a call has returned the
        /// socket's error, unless that was `EPIPE`, which Linux reports for a reset after a FIN.
        is_end_reliable: bool,
    },
}

struct Stream {
    flow: FlowHandle,
    socket: Socket,
    receive_buffer: ReceiveBuffer,
    /// The class at its first turn.
    class: Option<Class>,
    is_queued: bool,
    state: State,
    is_readable: bool,
    is_writable: bool,
    has_error: bool,
    /// Whether a short read can leave input behind: an end of stream, or data after an out-of-band mark.
    needs_full_drain: bool,
    /// Whether epoll has reported input without out-of-band data since the last read.
    is_input_ordinary: bool,
    /// Whether the flow knows that the next byte to read is out of band.
    is_mark_reported: bool,
    /// Whether the application's FIN or reset has arrived.
    is_input_closed: bool,
    /// Whether keepalives wait until the application's bytes are delivered.
    is_keepalive_suspended: bool,
    /// Whether `read` has returned the end of stream or an error.
    has_read_end: bool,
    has_read_fin: bool,
    has_written_end: bool,
    /// Whether its FIN has left before the application's, so that it ends in `TIME_WAIT`.
    has_closed_first: bool,
    /// Sequence numbers written and confirmed. As in TCP, the end of stream counts as one.
    written: u64,
    confirmed: u64,
    /// Whether `confirmed` waits for [`Streams::confirm_deferred`].
    is_confirmation_deferred: bool,
    read_timer: ReadTimer,
    /// The time of this stream's valid entry in `timers`.
    timer: Option<Timestamp>,
    confirm_interval: Duration,
    /// Present if its application is in another shop.
    transit: Option<Box<Transit>>,
}

impl Streams {
    pub(super) fn new(registry: Registry) -> Self {
        Self {
            registry,
            streams: Slab::new(),
            indexes: FxHashMap::default(),
            urgent: VecDeque::new(),
            ready: VecDeque::new(),
            backlogged: VecDeque::new(),
            timers: BinaryHeap::new(),
            out_of_band_offsets: OutOfBandOffsets::default(),
            transits: TransitTable::default(),
            failover: RouteFailover::default(),
            syn_acks: FxHashMap::default(),
        }
    }

    /// Adds an accepted connection, or one whose `connect` is in progress.
    pub(super) fn insert(
        &mut self,
        flow: FlowHandle,
        socket: Socket,
        is_connected: bool,
    ) -> io::Result<()> {
        let entry = self.streams.vacant_entry();
        let token = Source::Stream(entry.key()).into();
        register_source(
            &self.registry,
            &socket,
            token,
            Interest::READABLE | Interest::WRITABLE | Interest::PRIORITY,
        )?;
        self.indexes.insert(flow, entry.key());
        entry.insert(Stream {
            flow,
            socket,
            receive_buffer: ReceiveBuffer::default(),
            class: None,
            is_queued: false,
            state: if is_connected { State::Established } else { State::Connecting },
            is_readable: is_connected,
            is_writable: is_connected,
            has_error: false,
            needs_full_drain: false,
            is_input_ordinary: false,
            is_mark_reported: false,
            is_input_closed: false,
            is_keepalive_suspended: false,
            has_read_end: false,
            has_read_fin: false,
            has_written_end: false,
            has_closed_first: false,
            written: 0,
            confirmed: 0,
            is_confirmation_deferred: false,
            read_timer: ReadTimer::default(),
            timer: None,
            confirm_interval: CONFIRM_INTERVALS[0],
            transit: None,
        });
        self.schedule_flow(flow);
        Ok(())
    }

    /// Adds an accepted connection, whose SYN had `sequence_number` if that is known.
    pub(super) fn insert_accepted(
        &mut self,
        flow: FlowHandle,
        socket: Socket,
        sequence_number: Option<u32>,
    ) -> io::Result<()> {
        self.insert(flow, socket, true)?;
        let stream = &mut self.streams[self.indexes[&flow]];
        stream.transit = self.transits.add_stream(flow, &stream.socket, sequence_number);
        Ok(())
    }

    /// Closes a flow's connection: normally after [`FlowEnd::Finished`], otherwise with a reset.
    pub(super) fn close(&mut self, flow: FlowHandle, end: Option<FlowEnd>) {
        self.out_of_band_offsets.remove(&flow);
        let Some(index) = self.indexes.remove(&flow) else { return };
        let stream = self.streams.remove(index);
        if let Some(transit) = stream.transit {
            let closed =
                ClosedTransit { end: transit.end, is_reset: end != Some(FlowEnd::Finished) };
            self.transits.close_stream(get_time(), flow, closed);
        }
        // After a failed upgrade, the new process can still hold the socket. epoll would then report
        // its errors for the next stream with this index.
        _ = self.registry.deregister(&mut SourceFd(&stream.socket.as_raw_fd()));
        if end != Some(FlowEnd::Finished) {
            // Unlike `close`, this sends the reset while that process holds the socket.
            _ = rustix::net::connect_unspec(&stream.socket);
        } else if let Err(error) = stream.socket.set_linger(None) {
            debug!(%error, "cannot clear SO_LINGER");
        }
    }

    pub(super) fn set_ready(&mut self, index: usize, event: &mio::event::Event) {
        let Some(stream) = self.streams.get_mut(index) else { return };
        stream.has_error |= event.is_error();
        // A host discards a closed socket after `tcp_fin_timeout`, and answers a probe with a
        // reset.
        if event.is_read_closed()
            && !std::mem::replace(&mut stream.is_input_closed, true)
            && stream.transit.is_none()
        {
            stream.is_keepalive_suspended = true;
            _ = stream.socket.set_keepalive(false);
        }
        stream.is_readable |= event.is_readable() || event.is_read_closed();
        stream.needs_full_drain |= event.is_read_closed() || event.is_priority();
        // The timer of a postponed read gives the stream its turn.
        let is_waiting = stream.timer == Some(stream.read_timer.get_read_time())
            && stream.is_writable
            && !stream.has_error
            && !stream.needs_full_drain;
        stream.is_input_ordinary = event.is_readable() && !event.is_priority();
        stream.is_writable |= event.is_writable();
        if !is_waiting {
            self.schedule_stream(index);
        }
    }

    /// Whether `flow` ends in a `TIME_WAIT` that no connection can replace, for lack of TCP timestamps.
    pub(super) fn blocks_port_after_close(&self, flow: FlowHandle) -> bool {
        /// From `linux/tcp.h`.
        const TCPI_OPT_TIMESTAMPS: u8 = 1;
        self.indexes.get(&flow).map(|&index| &self.streams[index]).is_some_and(|stream| {
            stream.has_closed_first
                && get_tcp_info(&stream.socket).tcpi_options & TCPI_OPT_TIMESTAMPS == 0
        })
    }

    pub(super) fn get_local_port(&self, flow: FlowHandle) -> Option<u16> {
        let address = self.streams[*self.indexes.get(&flow)?].socket.local_addr().ok()?;
        Some(address.as_socket()?.port())
    }

    /// Probes half-closed connections again once a reset can no longer lose their bytes.
    pub(super) fn resume_keepalives(&mut self, edge: &mut impl Edge) {
        for (_, stream) in &mut self.streams {
            if stream.is_keepalive_suspended && edge.is_finish_acknowledged(stream.flow) {
                stream.is_keepalive_suspended = false;
                _ = stream.socket.set_keepalive(true);
            }
        }
    }

    pub(super) fn resize_receive_buffer(&mut self, flow: FlowHandle, size: usize) {
        if let Some(&index) = self.indexes.get(&flow) {
            let Stream { socket, receive_buffer, .. } = &mut self.streams[index];
            // A connected stream's first turn sets the size in any case.
            if receive_buffer.has_size() {
                receive_buffer.resize(socket, size);
            }
        }
    }

    pub(super) fn set_out_of_band_offset(&mut self, flow: FlowHandle, offset: u64) {
        let offsets = self.out_of_band_offsets.entry(flow).or_default();
        offsets.truncate(MAX_OUT_OF_BAND_OFFSETS - 1);
        offsets.push_back(offset);
    }

    pub(super) fn record_syn_ack(&mut self, tuple: FlowTuple, syn_ack: SynAck) {
        if self.syn_acks.len() >= MAX_SYN_ACKS {
            self.syn_acks.clear();
        }
        self.syn_acks.insert(tuple, syn_ack);
    }

    pub(super) fn schedule_flow(&mut self, flow: FlowHandle) {
        if let Some(&index) = self.indexes.get(&flow) {
            self.schedule_stream(index);
        }
    }

    /// Confirms what is delivered of a stream whose confirmation was deferred. Its timer confirms the rest.
    pub(super) fn confirm_deferred(&mut self, edge: &mut impl Edge, flow: FlowHandle) {
        let Some(&index) = self.indexes.get(&flow) else { return };
        let stream = &mut self.streams[index];
        if std::mem::take(&mut stream.is_confirmation_deferred) {
            let now = get_time();
            stream.confirm_delivery(edge, now, u64::MAX);
            self.arm_timer(now, index);
        }
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        if !self.urgent.is_empty() || !self.ready.is_empty() || !self.backlogged.is_empty() {
            return Timestamp::ZERO;
        }
        self.timers.peek().map_or(Timestamp::MAX, |Reverse((time, _))| *time)
    }

    /// Gives turns to payments and new streams, for at most [`STREAM_BUDGET`].
    pub(super) fn serve_urgent(&mut self, edge: &mut impl Edge, moderator: &mut WakeupModerator) {
        let start = get_time();
        while let Some(&Reverse((time, index))) = self.timers.peek()
            && time <= start
        {
            self.timers.pop();
            if let Some(stream) = self.streams.get_mut(index)
                && stream.timer.take_if(|expected| *expected == time).is_some()
            {
                stream.confirm_interval = (stream.confirm_interval * 4).min(CONFIRM_INTERVALS[1]);
                self.schedule_stream(index);
            }
        }
        self.serve_queue(edge, moderator, |streams| streams.urgent.pop_front());
    }

    /// Gives turns to the other streams, for at most [`STREAM_BUDGET`].
    pub(super) fn serve_elastic(&mut self, edge: &mut impl Edge, moderator: &mut WakeupModerator) {
        // One backlogged stream joins each iteration, so that short flows cannot starve it.
        self.ready.extend(self.backlogged.pop_front());
        self.serve_queue(edge, moderator, |streams| {
            streams.ready.pop_front().or_else(|| streams.backlogged.pop_front())
        });
    }

    fn serve_queue(
        &mut self,
        edge: &mut impl Edge,
        moderator: &mut WakeupModerator,
        pop_index: impl Fn(&mut Self) -> Option<usize>,
    ) {
        let mut budget = TimeBudget::new(moderator.scale_budget(STREAM_BUDGET));
        while let Some(now) = budget.start_unit()
            && let Some(index) = pop_index(self)
        {
            self.serve_stream(edge, now, index, moderator);
        }
    }

    fn schedule_stream(&mut self, index: usize) {
        let stream = &mut self.streams[index];
        if !std::mem::replace(&mut stream.is_queued, true) {
            match stream.class {
                Some(Class::Video | Class::Bulk) => self.ready.push_back(index),
                Some(Class::Payment | Class::Voice) | None => self.urgent.push_back(index),
            }
        }
    }

    fn serve_stream(
        &mut self,
        edge: &mut impl Edge,
        now: Timestamp,
        index: usize,
        moderator: &mut WakeupModerator,
    ) {
        let Some(stream) = self.streams.get_mut(index) else { return };
        if stream.class.is_none() {
            stream.class = edge.get_flow_class(stream.flow);
        }
        let flow = stream.flow;
        if stream.state == State::Connecting && (stream.is_writable || stream.has_error) {
            if let Err(error) = stream.complete_connect() {
                debug!(flow = flow.0, %error, "cannot connect");
                self.close(flow, None);
                let reason = classify_connect_error(&error);
                let reason = self.failover.select_reset_reason(edge, now, flow, reason, false);
                return edge.reset_flow(now, flow, reason);
            }
            if let Ok(server) = stream.socket.peer_addr().and_then(|it| to_ip_address(&it)) {
                self.failover.record_connection(server.ip());
            }
            let syn_ack = take_syn_ack(&mut self.syn_acks, &stream.socket);
            let sequence_number = syn_ack.map(|it| it.syn_sequence_number);
            stream.transit = self.transits.add_stream(flow, &stream.socket, sequence_number);
            edge.confirm_connection(now, flow, syn_ack.map_or(0, |it| it.dscp));
        }
        // Before the handshake, the size would also select the window scale.
        if stream.state != State::Connecting
            && !stream.receive_buffer.has_size()
            && let Some(size) = edge.get_socket_buffer_size(flow)
        {
            stream.receive_buffer.resize(&stream.socket, size);
        }
        let out_of_band_offset = self.out_of_band_offsets.get_mut(&flow).and_then(|offsets| {
            while offsets.pop_front_if(|offset| *offset < stream.written).is_some() {}
            offsets.front().copied()
        });
        let confirmation_limit =
            stream.transit.as_ref().map_or(u64::MAX, |it| it.get_confirmation_limit());
        stream.is_queued =
            stream.transfer(edge, now, out_of_band_offset, confirmation_limit, moderator);
        if let Some(transit) = &mut stream.transit {
            transit.exchange_aborts(edge, now, flow);
        }
        if let Some(transit) = &mut stream.transit
            && !transit.send_query(now, stream.written, &mut self.transits)
        {
            self.close(flow, None);
            return edge.reset_flow(now, flow, ResetReason::PeerTimeout);
        }
        if let State::Failed { .. } = stream.state {
            stream.report_failure(edge, now);
            if stream.has_read_end {
                return self.close(flow, None);
            }
        }
        if stream.is_queued {
            self.backlogged.push_back(index);
        } else {
            self.arm_timer(now, index);
        }
    }

    /// Gives a stream a turn at its next check of delivery, or at its postponed read.
    fn arm_timer(&mut self, now: Timestamp, index: usize) {
        let stream = &mut self.streams[index];
        let confirm_at = (stream.confirmed < stream.written && !stream.is_confirmation_deferred)
            .then(|| now + stream.confirm_interval);
        let read_at =
            Some(stream.read_timer.get_read_time()).filter(|&it| stream.is_readable && now < it);
        if let Some(time) = confirm_at.into_iter().chain(read_at).min()
            && stream.timer.is_none_or(|armed_for| time < armed_for)
        {
            stream.timer = Some(time);
            self.timers.push(Reverse((time, index)));
        }
    }
}

fn take_syn_ack(syn_acks: &mut FxHashMap<FlowTuple, SynAck>, socket: &Socket) -> Option<SynAck> {
    if syn_acks.is_empty() {
        return None;
    }
    let source = to_ip_address(&socket.peer_addr().ok()?).ok()?;
    let destination = to_ip_address(&socket.local_addr().ok()?).ok()?;
    syn_acks.remove(&FlowTuple { source, destination })
}

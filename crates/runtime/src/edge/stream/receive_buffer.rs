//! Bounds the kernel's receive buffer of a stream without dropping a segment.
//!
//! A sender whose segment is dropped doubles its retransmission timeout, and a window update does not
//! wake it. So the window must close, and every byte within it must be accepted, although small
//! segments take many times their length in memory (`journal/bug-small-writes-back-off.md`).

use std::io;
use std::time::Duration;

use nestgate_node::{BURST_SOCKET_BUFFER, INITIAL_SOCKET_BUFFER};
use nestgate_wire::Timestamp;
use socket2::Socket;
use tracing::debug;

use crate::socket::{get_tcp_info, get_unread_length, set_option};

/// The window scale of a shop and of a connector, whose applications can be in another region. Linux
/// rounds the remaining window up to the scale's unit in each ACK, so a window never closes on a
/// sender that writes less than that unit.
const WINDOW_SCALES: [u8; 2] = [4, 6];
/// The buffer that a loaded worker requests for a stream with a backlog. Each opening of its window
/// costs about six packets, and Linux limits a sender's packets to half of the window
/// (`journal/socket-windows.md`).
const BACKLOG_BUFFER: usize = 256 << 10;
/// A sender with at least this round-trip time gets a buffer of `ROUND_GAIN` times the bytes of its
/// latest round trip. Slow start can triple them in the next one.
const MIN_DISTANT_RTT: Duration = Duration::from_millis(2);
const ROUND_GAIN: usize = 4;
/// The window that is offered in [`State::Compacting`].
const COMPACTING_WINDOW: i32 = 2048;
/// The bit of `SO_BUF_LOCK` for the send buffer.
const SOCK_SNDBUF_LOCK: i32 = 1;

/// Selects the window scale, and the first window. Call it before the handshake.
pub(in crate::edge) fn limit_window_scale(socket: &Socket, is_connector: bool) -> io::Result<()> {
    // A locked buffer would select the scale too.
    if unlock_buffer(socket) {
        lock_buffer(socket, compute_max_length(INITIAL_SOCKET_BUFFER));
        unlock_buffer(socket);
    }
    let max_window = 0xffff << WINDOW_SCALES[usize::from(is_connector)];
    set_option(socket, libc::SOL_TCP, libc::TCP_WINDOW_CLAMP, max_window)
}

/// Between reads the buffer is unlocked: the kernel then enlarges it instead of dropping a segment,
/// also while this process is paused.
#[derive(Default)]
pub(super) struct ReceiveBuffer {
    /// The bytes of kernel memory that it may take; 0 until [`resize`](Self::resize).
    size: usize,
    state: State,
    requested_size: usize,
    /// The sender's round-trip time, once it has sent enough for that to matter.
    rtt: Option<Duration>,
    /// The bytes read in the round trip that lasts until `round_end`.
    round_length: usize,
    round_end: Timestamp,
}

/// What one turn has read.
#[derive(Clone, Copy)]
pub(super) struct Read {
    pub(super) length: usize,
    /// Whether the flow could not take all bytes.
    pub(super) has_backlog: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Open,
    /// Small segments have exceeded the size. The buffer is locked, so that the kernel compacts them.
    Compacting,
    /// It is unlocked again for the last `COMPACTING_WINDOW`.
    Full,
}

impl ReceiveBuffer {
    pub(super) fn has_size(&self) -> bool {
        self.size > 0
    }

    pub(super) fn resize(&mut self, socket: &Socket, size: usize) {
        // An offered window cannot be retracted. On an old kernel, it is that of the default buffer.
        let min_size = if unlock_buffer(socket) { self.size } else { BURST_SOCKET_BUFFER };
        self.size = size.max(min_size);
        self.open_window(socket);
        lock_buffer(socket, self.get_max_length());
        unlock_buffer(socket);
    }

    /// Calls `read` with a locked buffer, because the kernel's autotuning would enlarge it during the call.
    pub(super) fn read_bytes(
        &mut self,
        socket: &Socket,
        read: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        if !self.has_size() {
            return read();
        }
        if self.state != State::Open {
            self.open_window(socket);
        }
        lock_buffer(socket, self.get_max_length());
        let result = read();
        unlock_buffer(socket);
        result
    }

    /// Call it when there is input that the flow cannot take.
    pub(super) fn compact_segments(&mut self, socket: &Socket) {
        if self.state == State::Open && socket.recv_buffer_size().is_ok_and(|it| it > self.size) {
            self.state = State::Compacting;
            lock_buffer(socket, self.size);
            set_buffer_option(socket, libc::SOL_TCP, libc::TCP_WINDOW_CLAMP, COMPACTING_WINDOW);
        }
        if self.state == State::Compacting && get_unread_length(socket) >= self.get_max_length() {
            self.state = State::Full;
            unlock_buffer(socket);
        }
    }

    /// Returns the size to request after `read`, if that exceeds all earlier ones.
    pub(super) fn record_read(
        &mut self,
        socket: &Socket,
        now: Timestamp,
        read: Read,
        is_worker_loaded: bool,
    ) -> Option<usize> {
        let size_for_load = match read {
            _ if !is_worker_loaded => 0,
            Read { has_backlog: true, .. } => BACKLOG_BUFFER,
            Read { length, .. } => {
                (ROUND_GAIN * length + 1).next_power_of_two().min(BACKLOG_BUFFER)
            }
        };
        let size = size_for_load.max(self.record_round(socket, now, read.length));
        (size > self.requested_size.max(self.size)).then(|| {
            self.requested_size = size;
            size
        })
    }

    /// Adds `length` bytes to the present round trip, and returns the size that a distant sender needs.
    fn record_round(&mut self, socket: &Socket, now: Timestamp, length: usize) -> usize {
        if let Some(rtt) = self.rtt.filter(|_| now >= self.round_end) {
            (self.round_length, self.round_end) = (0, now + rtt);
        }
        self.round_length += length;
        if self.rtt.is_none() && ROUND_GAIN * self.round_length > BURST_SOCKET_BUFFER {
            let rtt = Duration::from_micros(get_tcp_info(socket).tcpi_min_rtt.into());
            (self.rtt, self.round_end) = (Some(rtt), now + rtt);
        }
        let is_distant = self.rtt >= Some(MIN_DISTANT_RTT);
        if is_distant { (ROUND_GAIN * self.round_length).next_power_of_two() } else { 0 }
    }

    /// Whether a read of `length` bytes suggests that the window has limited the sender.
    pub(super) fn is_window_limited(&self, length: usize) -> bool {
        length >= self.get_max_length() / 3
    }

    fn get_max_length(&self) -> usize {
        compute_max_length(self.size)
    }

    /// The kernel lowers the clamp for a small buffer, and does not raise it for a larger one.
    fn open_window(&mut self, socket: &Socket) {
        self.state = State::Open;
        let max_window = self.get_max_length() as i32;
        set_buffer_option(socket, libc::SOL_TCP, libc::TCP_WINDOW_CLAMP, max_window);
    }
}

/// The most bytes that are unread or within the window of a buffer of `size` bytes. Compacted, they
/// take 15% more memory.
fn compute_max_length(size: usize) -> usize {
    size / 4 * 3
}

fn lock_buffer(socket: &Socket, size: usize) {
    let half_size = (size / 2) as i32;
    if set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, half_size).is_err() {
        set_buffer_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUF, half_size);
    }
}

/// Returns whether it has succeeded. Before Linux 5.15 the buffer stays locked.
fn unlock_buffer(socket: &Socket) -> bool {
    set_option(socket, libc::SOL_SOCKET, libc::SO_BUF_LOCK, SOCK_SNDBUF_LOCK).is_ok()
}

fn set_buffer_option(socket: &Socket, level: i32, name: i32, value: i32) {
    if let Err(error) = set_option(socket, level, name, value) {
        debug!(%error, name, value, "cannot set an option of a receive buffer");
    }
}

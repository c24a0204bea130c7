//! Bounds the kernel's receive buffer of a stream without dropping a segment.
//!
//! A sender whose segment is dropped doubles its retransmission timeout, and a window update does not
//! wake it. So the window must close, and every byte within it must be accepted, although small
//! segments take many times their length in memory (`journal/bug-small-writes-back-off.md`).

use std::io;

use nestgate_node::{BURST_SOCKET_BUFFER, INITIAL_SOCKET_BUFFER};
use socket2::Socket;
use tracing::debug;

use crate::socket::{get_unread_length, set_option};

/// The largest window, which gives the window scale 4. Linux rounds the remaining window up to the
/// scale's unit in each ACK, so a window never closes on a sender that writes less than that unit.
const MAX_WINDOW: i32 = 0xffff << 4;
/// The window that is offered in [`State::Compacting`].
const COMPACTING_WINDOW: i32 = 2048;
/// The bit of `SO_BUF_LOCK` for the send buffer.
const SOCK_SNDBUF_LOCK: i32 = 1;

/// Selects the window scale, and the first window. Call it before the handshake.
pub(in crate::edge) fn limit_window_scale(socket: &Socket) -> io::Result<()> {
    // A locked buffer would select the scale too.
    if unlock_buffer(socket) {
        lock_buffer(socket, compute_max_length(INITIAL_SOCKET_BUFFER));
        unlock_buffer(socket);
    }
    set_option(socket, libc::SOL_TCP, libc::TCP_WINDOW_CLAMP, MAX_WINDOW)
}

/// Between reads the buffer is unlocked: the kernel then enlarges it instead of dropping a segment,
/// also while this process is paused.
#[derive(Default)]
pub(super) struct ReceiveBuffer {
    /// The bytes of kernel memory that it may take; 0 until [`resize`](Self::resize).
    size: usize,
    state: State,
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

//! Sends a datagram only if its system call starts before a deadline.
//!
//! A thread can be stopped, frozen or preempted between reading the clock and making the call. So
//! each sending thread has a timer that expires no later than the deadline. Its signal is handled
//! before the thread continues, and the handler makes the prepared message invalid.
#![expect(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering, compiler_fence};
use std::{io, mem, ptr};

use libc::c_int;
use nestgate_wire::Timestamp;
use nix::sys::signal::{
    SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
};
use nix::sys::socket::{SockaddrLike, SockaddrStorage};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use nix::unistd::gettid;
use rustix::thread::sched_getcpu;
use socket2::Socket;

use super::batch::{ControlBuffer, write_control_message, write_source_address};
use super::check_result;
use crate::clock::{get_time, to_boot_time};

const SIGNAL: Signal = Signal::SIGALRM;
/// An `iov_len` that `sendmsg` rejects with `EINVAL`, because it overflows `ssize_t`.
const INVALID_LENGTH: usize = usize::MAX;

thread_local! {
    /// The `iovec` array of the message that this thread is about to send: two pairs of address and
    /// length. It is constant-initialized and has no destructor, so a signal handler can use it.
    static VECTORS: [AtomicUsize; 4] = const { [const { AtomicUsize::new(0) }; 4] };
    static TIMER: RefCell<Option<Timer>> = const { RefCell::new(None) };
    static EXPIRES_AT: Cell<Timestamp> = const { Cell::new(Timestamp::ZERO) };
    /// The core that the timer was armed on, and so expires on.
    static TIMER_CORE: Cell<usize> = const { Cell::new(usize::MAX) };
}

/// The argument of [`send_before`].
#[derive(Clone, Copy, Default)]
pub struct Datagram<'a> {
    /// The source address, if not the socket's own.
    pub source: Option<IpAddr>,
    /// `None` on a connected socket.
    pub destination: Option<SocketAddr>,
    /// The DSCP and ECN fields. A value other than 0 needs `destination`.
    pub traffic_class: u8,
    /// Bytes that precede `payload`.
    pub header: &'a [u8],
    /// The remaining bytes.
    pub payload: &'a [u8],
}

/// Sends `datagram`, or fails with [`io::ErrorKind::TimedOut`] if the system call would start after
/// `deadline`, which is a time of [`get_time`]. A `SIGALRM` can later interrupt the calling thread.
pub fn send_before(socket: &Socket, datagram: Datagram<'_>, deadline: Timestamp) -> io::Result<()> {
    send_with_hook(socket, datagram, deadline, || ())
}

/// Creates the calling thread's timer now, so that a failure does not wait for the first datagram.
pub(crate) fn create_deadline_timer() -> io::Result<()> {
    let is_created = TIMER.with_borrow(Option::is_some);
    if !is_created {
        let handler = SigHandler::Handler(invalidate_message);
        let action = SigAction::new(handler, SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler only stores to an atomic.
        unsafe { sigaction(SIGNAL, &action) }?;
        SigSet::from(SIGNAL).thread_unblock()?;
        let thread_id = gettid().as_raw();
        let target = SigevNotify::SigevThreadId { signal: SIGNAL, thread_id, si_value: 0 };
        TIMER.set(Some(Timer::new(ClockId::CLOCK_BOOTTIME, SigEvent::new(target))?));
    }
    Ok(())
}

/// `after_check` runs between the last reading of the clock and the system call.
fn send_with_hook(
    socket: &Socket,
    datagram: Datagram<'_>,
    deadline: Timestamp,
    mut after_check: impl FnMut(),
) -> io::Result<()> {
    let destination = datagram.destination.map(SockaddrStorage::from);
    let mut control = ControlBuffer::default();
    let message = build_message(destination.as_ref(), datagram, &mut control);
    loop {
        store_vectors([datagram.header, datagram.payload]);
        let now = get_time();
        if now >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        // A timer that is pending for an earlier deadline serves too, so most calls arm none.
        // On another core it would be late if a hypervisor holds that core.
        let is_on_other_core = TIMER_CORE.get() != sched_getcpu();
        if EXPIRES_AT.get() <= now || EXPIRES_AT.get() > deadline || is_on_other_core {
            arm_timer(deadline)?;
            continue;
        }
        after_check();
        // SAFETY: `message` points to live memory, which the call only reads. `VECTORS` has the
        // layout of two `iovec`, and the kernel validates their lengths before it reads data.
        match check_result(unsafe { libc::sendmsg(socket.as_raw_fd(), &message, 0) } as c_int) {
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) && is_invalidated() => {}
            result => return result.map(drop),
        }
    }
}

fn arm_timer(expires_at: Timestamp) -> io::Result<()> {
    create_deadline_timer()?;
    TIMER_CORE.set(sched_getcpu());
    let expiration = Expiration::OneShot(to_boot_time(expires_at).into());
    TIMER.with_borrow_mut(|timer| {
        let timer = timer.as_mut().expect("the timer is created above");
        timer.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME)
    })?;
    EXPIRES_AT.set(expires_at);
    Ok(())
}

fn build_message(
    destination: Option<&SockaddrStorage>,
    datagram: Datagram<'_>,
    control: &mut ControlBuffer,
) -> libc::msghdr {
    // SAFETY: all zeros is a valid `msghdr`.
    let mut message: libc::msghdr = unsafe { mem::zeroed() };
    if let Some(destination) = destination {
        message.msg_name = ptr::from_ref(destination).cast_mut().cast();
        message.msg_namelen = destination.len();
    }
    message.msg_iov = VECTORS.with(|vectors| vectors.as_ptr().cast_mut().cast());
    message.msg_iovlen = 2;
    message.msg_control = ptr::from_mut(control).cast();
    // SAFETY: `msg_control` points to a `ControlBuffer`.
    datagram.source.into_iter().for_each(|it| unsafe { write_source_address(&mut message, it) });
    if let Some(destination) = datagram.destination.filter(|_| datagram.traffic_class != 0) {
        let (level, kind) = match destination {
            SocketAddr::V4(_) => (libc::SOL_IP, libc::IP_TOS),
            SocketAddr::V6(_) => (libc::SOL_IPV6, libc::IPV6_TCLASS),
        };
        let value = c_int::from(datagram.traffic_class);
        // SAFETY: as above, and at most the source address precedes it.
        unsafe { write_control_message(&mut message, level, kind, value) };
    }
    message
}

fn store_vectors(slices: [&[u8]; 2]) {
    let words = slices.map(|slice| [slice.as_ptr().expose_provenance(), slice.len()]);
    VECTORS.with(|vectors| {
        for (target, word) in vectors.iter().zip(words.as_flattened()) {
            target.store(*word, Ordering::Relaxed);
        }
    });
    // The caller's next reading of the clock must follow these stores.
    compiler_fence(Ordering::SeqCst);
}

extern "C" fn invalidate_message(_signal: c_int) {
    VECTORS.with(|vectors| vectors[1].store(INVALID_LENGTH, Ordering::Relaxed));
}

fn is_invalidated() -> bool {
    VECTORS.with(|vectors| vectors[1].load(Ordering::Relaxed) == INVALID_LENGTH)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::thread;
    use std::time::Duration;

    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    use super::*;

    const LONG_TIMEOUT: Duration = Duration::from_secs(60);

    /// Sends one datagram per timeout, and returns the results and the payloads that arrived. After
    /// the check, the thread sleeps past every deadline that is shorter than `LONG_TIMEOUT`.
    fn send_with_pauses(timeouts: &[Duration]) -> (Vec<Result<(), io::ErrorKind>>, Vec<Vec<u8>>) {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let socket = Socket::from(UdpSocket::bind("127.0.0.1:0").unwrap());
        let destination = receiver.local_addr().ok();
        let mut results = Vec::new();
        for (index, &timeout) in (0u8..).zip(timeouts) {
            let datagram =
                Datagram { destination, header: b"#", payload: &[index], ..Datagram::default() };
            let pause =
                || thread::sleep(if timeout < LONG_TIMEOUT { 2 * timeout } else { Duration::ZERO });
            let result = send_with_hook(&socket, datagram, get_time() + timeout, pause);
            results.push(result.map_err(|error| error.kind()));
        }
        socket.send_to(&[], &destination.unwrap().into()).unwrap();
        let receive_payload = || {
            let mut buffer = [0; 8];
            let length = receiver.recv(&mut buffer).unwrap();
            (length > 0).then(|| buffer[..length].to_vec())
        };
        (results, std::iter::from_fn(receive_payload).collect())
    }

    #[test]
    fn pause_between_check_and_system_call_cancels_the_send() {
        let short_timeout = Duration::from_millis(50);
        let (results, payloads) = send_with_pauses(&[LONG_TIMEOUT, short_timeout, LONG_TIMEOUT]);
        assert_eq!(results, [Ok(()), Err(io::ErrorKind::TimedOut), Ok(())]);
        assert_eq!(payloads, [b"#\0", b"#\x02"]);
    }

    #[test]
    fn timer_follows_the_thread_to_another_core() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let socket = Socket::from(UdpSocket::bind("127.0.0.1:0").unwrap());
        let datagram = Datagram { destination: receiver.local_addr().ok(), ..Datagram::default() };
        let permitted_cores = sched_getaffinity(None).unwrap();
        for core in (0..CpuSet::MAX_CPU).filter(|core| permitted_cores.is_set(*core)).take(2) {
            let mut cores = CpuSet::new();
            cores.set(core);
            sched_setaffinity(None, &cores).unwrap();
            let deadline = get_time() + LONG_TIMEOUT;
            send_before(&socket, datagram, deadline).unwrap();
            assert_eq!((TIMER_CORE.get(), EXPIRES_AT.get()), (core, deadline));
        }
    }

    #[test]
    fn expiry_of_an_earlier_deadline_does_not_cancel_the_send() {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        let socket = Socket::from(UdpSocket::bind("127.0.0.1:0").unwrap());
        let datagram = Datagram {
            destination: receiver.local_addr().ok(),
            payload: b"voice",
            ..Datagram::default()
        };
        let mut signals = [SIGNAL].into_iter();
        let raise_once =
            || signals.by_ref().for_each(|signal| nix::sys::signal::raise(signal).unwrap());
        send_with_hook(&socket, datagram, get_time() + LONG_TIMEOUT, raise_once).unwrap();
        assert_eq!(receiver.recv(&mut [0; 8]).unwrap(), 5);
    }
}

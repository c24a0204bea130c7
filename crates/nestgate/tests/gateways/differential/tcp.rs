//! The sequences of TCP. Side 0 connects and side 1 accepts. When both have closed, side 0 connects
//! again from the same port.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::MsgFlags;
use rand::RngExt;
use socket2::{Protocol, Socket, Type};

use super::udp::{enable_dscp_reports, receive_message};
use super::{
    ABSENT_HOST_NUMBER, Conversation, EFFECT_TIMEOUT, Host, MAX_STEP_COUNT, PROHIBITED_PORT, Rng,
    UNROUTED_HOST_NUMBER, choose_item, draw_dscp, format_result,
};
use crate::cluster::{TIMEOUT, build_payload};

/// A payment port, a video port and two bulk ports.
const PORTS: [u16; 4] = [8583, 554, 443, 5060];
/// Unread bytes stay below the initial receive window, so all of them reach the receiver's host.
const MAX_UNREAD_BYTES: u64 = 20_000;
const MAX_TRANSFER_BYTES: usize = 1_000_000;
/// `POLLRDHUP`: the peer has ended its stream.
const POLL_PEER_SHUTDOWN: PollFlags = PollFlags::from_bits_retain(nix::libc::POLLRDHUP);
/// Side `i` sends these bytes, from offset `i`.
static PAYLOAD: LazyLock<Vec<u8>> =
    LazyLock::new(|| build_payload(MAX_STEP_COUNT * MAX_TRANSFER_BYTES));

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// Side 0 makes `calls` directly after `connect`, before side 1 accepts.
    Connect {
        target: Target,
        port: u16,
        dscp: [u8; 2],
        calls: Vec<Call>,
    },
    Calls {
        side: usize,
        calls: Vec<Call>,
    },
    /// `side` writes more than the buffers hold and makes `last_call`, while its peer reads.
    Transfer {
        side: usize,
        length: usize,
        read_delay: Duration,
        last_call: Call,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Target {
    Listener,
    ClosedPort,
    ProhibitedPort,
    AbsentHost,
    UnroutedHost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Call {
    Write(usize),
    /// Reads up to this many bytes without blocking.
    Read(usize),
    Shutdown,
    Close,
    /// Closes with `SO_LINGER` 0.
    Abort,
    TakeError,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct SocketState {
    unread_bytes: u64,
    has_peer_ended: bool,
    /// Both directions have ended, or the connection was reset.
    is_hung_up: bool,
    /// `getpeername` fails once the last FIN is acknowledged, and so does `shutdown`.
    has_peer_address: bool,
    has_error: bool,
    /// The DSCP values of the received segments that had a payload.
    received_dscp: BTreeSet<u8>,
}

pub(super) struct Connection<'a> {
    hosts: [Host<'a>; 2],
    ends: [Option<End>; 2],
    /// 0 before the first connection.
    client_port: u16,
}

struct End {
    socket: Socket,
    /// A raw socket that gets a copy of each segment for this address.
    capture: Socket,
    /// The first four bytes of this connection's incoming segments.
    ports: Vec<u8>,
    write_offset: usize,
    read_offset: usize,
    is_shut_down: bool,
    received_dscp: BTreeSet<u8>,
}

impl<'a> Connection<'a> {
    pub(super) fn new(hosts: [Host<'a>; 2]) -> Self {
        Self { hosts, ends: [None, None], client_port: 0 }
    }

    fn connect(
        &mut self,
        target: Target,
        port: u16,
        dscp: [u8; 2],
        calls: &[Call],
    ) -> io::Result<Vec<String>> {
        let [(client, client_capture), (listener, server_capture)] = [0, 1].map(|side| {
            let host = self.hosts[side];
            let socket =
                host.bind_socket(Type::STREAM, Protocol::TCP, [self.client_port, port][side]);
            host.set_dscp(&socket, dscp[side]);
            socket.set_tcp_nodelay(true).unwrap();
            socket.set_write_timeout(Some(TIMEOUT)).unwrap();
            socket.set_read_timeout(Some(TIMEOUT)).unwrap();
            let capture = host.bind_socket(Type::RAW, Protocol::TCP, 0);
            enable_dscp_reports(&host, &capture);
            (socket, capture)
        });
        self.client_port = client.local_addr()?.as_socket().unwrap().port();
        let server = self.hosts[1];
        let destination = match target {
            Target::Listener => listener.listen(8).map(|()| server.get_address(port))?,
            Target::ClosedPort => server.get_address(port),
            Target::ProhibitedPort => server.get_address(PROHIBITED_PORT),
            Target::AbsentHost => Host { number: ABSENT_HOST_NUMBER, ..server }.get_address(port),
            Target::UnroutedHost => {
                Host { number: UNROUTED_HOST_NUMBER, ..server }.get_address(port)
            }
        };
        // The closed socket of the previous connection holds the ports until its peer's FIN arrives.
        let deadline = Instant::now() + EFFECT_TIMEOUT;
        while let Err(error) = client.connect_timeout(&destination.into(), EFFECT_TIMEOUT) {
            if error.kind() != io::ErrorKind::AddrNotAvailable || Instant::now() > deadline {
                return Err(error);
            }
            thread::sleep(Duration::from_millis(2));
        }
        self.ends[0] = Some(End::new(0, client, client_capture, destination));
        let mut results = self.apply_calls(0, calls);
        wait_for_event(&listener, PollFlags::POLLIN, EFFECT_TIMEOUT);
        listener.set_nonblocking(true)?;
        let (socket, peer) = listener.accept()?;
        let peer = peer.as_socket().unwrap();
        // The source port is a documented difference.
        results.push(format!("accepted {}", peer.ip()));
        self.ends[1] = Some(End::new(1, socket, server_capture, peer));
        Ok(results)
    }

    fn apply_calls(&mut self, side: usize, calls: &[Call]) -> Vec<String> {
        calls.iter().map(|&call| apply_call(&mut self.ends[side], call)).collect()
    }
}

impl Conversation for Connection<'_> {
    type Step = Step;
    /// `None` for a closed socket.
    type State = [Option<SocketState>; 2];

    fn draw_step(&mut self, rng: &mut Rng) -> Step {
        if self.ends.iter().all(Option::is_none) {
            let failures = [
                Target::ClosedPort,
                Target::ProhibitedPort,
                Target::AbsentHost,
                Target::UnroutedHost,
            ];
            let target =
                if rng.random_bool(0.15) { choose_item(rng, &failures) } else { Target::Listener };
            let calls = if rng.random() {
                draw_calls(rng, Some(&SocketState::default()))
            } else {
                Vec::new()
            };
            let dscp = [draw_dscp(rng), draw_dscp(rng)];
            return Step::Connect { target, port: choose_item(rng, &PORTS), dscp, calls };
        }
        let states = self.observe_state();
        let first_side = rng.random_range(0..2);
        let side =
            [first_side, 1 - first_side].into_iter().find(|&side| states[side].is_some()).unwrap();
        let (state, peer_state) = (states[side].as_ref().unwrap(), states[1 - side].as_ref());
        let can_transfer = peer_state.is_some() && !self.ends[side].as_ref().unwrap().is_shut_down;
        if can_transfer && rng.random_bool(0.15) {
            // A close with unread input discards an unpredictable part of the output.
            let close = if state.unread_bytes == 0 { Call::Close } else { Call::Shutdown };
            return Step::Transfer {
                side,
                length: rng.random_range(1..=MAX_TRANSFER_BYTES),
                read_delay: Duration::from_millis(choose_item(rng, &[0, 100])),
                last_call: choose_item(rng, &[Call::TakeError, Call::Shutdown, close]),
            };
        }
        Step::Calls { side, calls: draw_calls(rng, peer_state) }
    }

    fn apply_step(&mut self, step: &Step) -> Vec<String> {
        match *step {
            Step::Connect { target, port, dscp, ref calls } => {
                let results = self.connect(target, port, dscp, calls);
                results.unwrap_or_else(|error| vec![format_result(Err::<(), _>(error))])
            }
            Step::Calls { side, ref calls } => self.apply_calls(side, calls),
            Step::Transfer { side, length, read_delay, last_call } => {
                let [writer, reader] = self.ends.get_disjoint_mut([side, 1 - side]).unwrap();
                let reader = reader.as_mut().unwrap();
                let total = writer.as_ref().unwrap().write_offset + length - reader.read_offset;
                thread::scope(|scope| {
                    let results = scope.spawn(|| {
                        [Call::Write(length), last_call].map(|call| apply_call(writer, call))
                    });
                    thread::sleep(read_delay);
                    let mut received = Vec::new();
                    let result = (&reader.socket).take(total as u64).read_to_end(&mut received);
                    let result = format_result(result.and_then(|_| reader.check_bytes(&received)));
                    results.join().unwrap().into_iter().chain([result]).collect()
                })
            }
        }
    }

    fn observe_state(&mut self) -> Self::State {
        self.ends.each_mut().map(|end| end.as_mut().map(End::observe_state))
    }
}

impl End {
    fn new(side: usize, socket: Socket, capture: Socket, peer: SocketAddr) -> Self {
        let local = socket.local_addr().unwrap().as_socket().unwrap();
        Self {
            socket,
            capture,
            ports: [peer.port(), local.port()].map(u16::to_be_bytes).concat(),
            write_offset: side,
            read_offset: 1 - side,
            is_shut_down: false,
            received_dscp: BTreeSet::new(),
        }
    }

    /// Returns when the kernel has sent the bytes, because a reset would discard unsent ones.
    fn write_bytes(&mut self, length: usize) -> io::Result<()> {
        self.socket.write_all(&PAYLOAD[self.write_offset..][..length])?;
        self.write_offset += length;
        if length as u64 <= MAX_UNREAD_BYTES {
            self.socket.set_tcp_notsent_lowat(1)?;
            wait_for_event(&self.socket, PollFlags::POLLOUT, TIMEOUT);
            self.socket.set_tcp_notsent_lowat(0)?;
        }
        Ok(())
    }

    fn read_bytes(&mut self, max_length: usize) -> io::Result<usize> {
        let mut buffer = vec![0; max_length];
        self.socket.set_nonblocking(true)?;
        let result = self.socket.read(&mut buffer);
        self.socket.set_nonblocking(false)?;
        self.check_bytes(&buffer[..result?])
    }

    fn check_bytes(&mut self, received: &[u8]) -> io::Result<usize> {
        if !PAYLOAD[self.read_offset..].starts_with(received) {
            return Err(io::Error::other(format!("wrong bytes after offset {}", self.read_offset)));
        }
        self.read_offset += received.len();
        Ok(received.len())
    }

    fn observe_state(&mut self) -> SocketState {
        // `poll` reports a hang-up and an error even if they are not requested.
        let mut descriptors = [PollFd::new(self.socket.as_fd(), PollFlags::empty())];
        poll(&mut descriptors, PollTimeout::ZERO).unwrap();
        let events = descriptors[0].revents().unwrap();
        let has_peer_ended = wait_for_event(&self.socket, POLL_PEER_SHUTDOWN, Duration::ZERO);
        let unread_bytes = rustix::io::ioctl_fionread(&self.socket).unwrap();
        while let Ok(message) = receive_message(&self.capture, MsgFlags::empty()) {
            // Only an IPv4 raw socket includes the IP header.
            let segment = &message.payload[if message.address.is_ipv4() { 20 } else { 0 }..];
            let header_length = usize::from(segment[12] >> 4) * 4;
            if segment.starts_with(&self.ports) && segment.len() > header_length {
                self.received_dscp.extend(message.dscp);
            }
        }
        SocketState {
            unread_bytes,
            has_peer_ended,
            is_hung_up: events.contains(PollFlags::POLLHUP),
            has_peer_address: self.socket.peer_addr().is_ok(),
            has_error: events.contains(PollFlags::POLLERR),
            received_dscp: self.received_dscp.clone(),
        }
    }
}

fn draw_calls(rng: &mut Rng, peer_state: Option<&SocketState>) -> Vec<Call> {
    let mut unread_bytes = peer_state.map_or(0, |state| state.unread_bytes);
    let mut calls = Vec::new();
    for _ in 0..rng.random_range(1..=4) {
        let length = choose_item(rng, &[1, 2, 300, 1448, 9000]);
        let call = match rng.random_range(0..20) {
            0..8 if unread_bytes + length as u64 <= MAX_UNREAD_BYTES => Call::Write(length),
            0..11 => Call::Read(length),
            11..14 => Call::Read(MAX_UNREAD_BYTES as usize),
            14..16 => Call::Shutdown,
            16..18 => Call::Close,
            18 => Call::Abort,
            _ => Call::TakeError,
        };
        calls.push(call);
        match call {
            // The result of the next call would depend on when the peer's reset or ACK arrives.
            Call::Write(_) if peer_state.is_none() => break,
            Call::Shutdown if peer_state.is_none() || rng.random() => break,
            Call::Shutdown => {
                calls.push(choose_item(rng, &[Call::Write(1), Call::Close, Call::Abort]));
                break;
            }
            Call::Close | Call::Abort => break,
            Call::Write(length) => unread_bytes += length as u64,
            Call::Read(_) | Call::TakeError => {}
        }
    }
    calls
}

fn apply_call(slot: &mut Option<End>, call: Call) -> String {
    let end = slot.as_mut().unwrap();
    match call {
        Call::Write(length) => format_result(end.write_bytes(length)),
        Call::Read(max_length) => format_result(end.read_bytes(max_length)),
        Call::Shutdown => {
            end.is_shut_down = true;
            format_result(end.socket.shutdown(Shutdown::Write))
        }
        Call::Close | Call::Abort => {
            let linger = (call == Call::Abort).then_some(Duration::ZERO);
            format_result(slot.take().unwrap().socket.set_linger(linger))
        }
        Call::TakeError => format_result(end.socket.take_error().unwrap().map_or(Ok(()), Err)),
    }
}

/// Returns whether one of `events`, a hang-up or an error occurred within `timeout`.
fn wait_for_event(socket: &Socket, events: PollFlags, timeout: Duration) -> bool {
    poll(&mut [PollFd::new(socket.as_fd(), events)], PollTimeout::try_from(timeout).unwrap())
        .unwrap()
        > 0
}

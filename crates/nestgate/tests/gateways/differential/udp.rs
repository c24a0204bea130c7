//! The sequences of four UDP sockets. Socket `i` is on side `i % 2`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::IoSliceMut;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrIn, SockaddrIn6, SockaddrStorage, recvmsg, setsockopt,
    sockopt,
};
use rand::RngExt;
use socket2::{Protocol, Socket, Type};

use super::{Conversation, Host, PROHIBITED_PORT, Rng, choose_item, draw_dscp, format_result};
use crate::cluster::build_payload;

/// The lengths around the tunnel's MTU are the largest that fit it in IPv6 and IPv4, and one more.
const LENGTHS: [usize; 13] = [0, 1, 40, 172, 172, 1200, 1352, 1353, 1372, 1373, 1472, 5000, 30_000];
/// This many of the first [`LENGTHS`] need no fragmentation in either family.
const UNFRAGMENTED_COUNT: usize = 7;
/// The datagrams of a burst, such as a video frame. All fit the default receive buffer.
const BURST_LENGTH: usize = 40;
/// An ICMP error must quote this much of a datagram's payload.
const QUOTED_LENGTH: usize = 64;

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    Open([Options; 4]),
    /// Sends one datagram per length from socket `from` to the port of socket `to`.
    Send {
        from: usize,
        to: usize,
        lengths: Vec<usize>,
    },
    Close(usize),
    /// Replaces a socket, or opens a closed one.
    Reopen(usize, Options),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Options {
    port: u16,
    dscp: u8,
    /// The socket to which this one is connected.
    peer: Option<usize>,
    /// `IP_RECVERR`.
    has_error_queue: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Observation {
    Datagram {
        source: SocketAddr,
        length: usize,
        hash: u16,
        dscp: Option<u8>,
    },
    /// An entry of the error queue.
    IcmpError {
        destination: SocketAddr,
        quote_hash: u16,
        error: Option<IcmpError>,
    },
    /// The error of a connected socket without an error queue.
    Error(Errno),
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct IcmpError {
    errno: Errno,
    type_and_code: [u8; 2],
    reporter: Option<IpAddr>,
}

pub(super) struct Message {
    pub(super) address: SocketAddr,
    pub(super) payload: Vec<u8>,
    pub(super) dscp: Option<u8>,
    error: Option<IcmpError>,
}

pub(super) struct Exchange<'a> {
    hosts: [Host<'a>; 2],
    options: Vec<Options>,
    sockets: [Option<Socket>; 4],
    sent_count: usize,
    /// What each socket has received since the start of the last step.
    observations: [Vec<Observation>; 4],
}

impl<'a> Exchange<'a> {
    pub(super) fn new(hosts: [Host<'a>; 2]) -> Self {
        Self {
            hosts,
            options: Vec::new(),
            sockets: Default::default(),
            sent_count: 0,
            observations: Default::default(),
        }
    }

    fn get_address(&self, index: usize) -> SocketAddr {
        self.hosts[index % 2].get_address(self.options[index].port)
    }

    fn open_socket(&mut self, index: usize) {
        self.sockets[index] = None;
        let (host, options) = (self.hosts[index % 2], self.options[index]);
        let socket = host.bind_socket(Type::DGRAM, Protocol::UDP, options.port);
        host.set_dscp(&socket, options.dscp);
        enable_dscp_reports(&host, &socket);
        if host.is_ipv6() {
            setsockopt(&socket, sockopt::Ipv6RecvErr, &options.has_error_queue).unwrap();
        } else {
            setsockopt(&socket, sockopt::Ipv4RecvErr, &options.has_error_queue).unwrap();
        }
        if let Some(peer) = options.peer {
            socket.connect(&self.get_address(peer).into()).unwrap();
        }
        self.sockets[index] = Some(socket);
    }
}

impl Conversation for Exchange<'_> {
    type Step = Step;
    type State = [Vec<Observation>; 4];

    fn draw_step(&mut self, rng: &mut Rng) -> Step {
        if self.options.is_empty() {
            return Step::Open([0, 1, 2, 3].map(|index| {
                // The two sockets of a side differ in their fixed ports, and in the others' parity.
                let [rtp, ephemeral] = [5000..10_000, 16_384..30_000]
                    .map(|range| 2 * rng.random_range(range) + index as u16 / 2);
                let [first, second] = if index < 2 { [53, 5060] } else { [123, PROHIBITED_PORT] };
                let port = choose_item(rng, &[first, second, rtp, rtp, ephemeral, ephemeral]);
                draw_options(rng, index, port)
            }));
        }
        let index = choose_item(rng, &[0, 0, 0, 1, 1, 1, 2, 3]);
        let options = self.options[index];
        if self.sockets[index].is_none() || rng.random_bool(0.1) {
            return Step::Reopen(index, draw_options(rng, index, options.port));
        }
        if rng.random_bool(0.1) {
            return Step::Close(index);
        }
        let to = options.peer.unwrap_or_else(|| draw_peer(rng, index));
        let Options { port, peer, .. } = self.options[to];
        let is_accepted = self.sockets[to].is_some()
            && port != PROHIBITED_PORT
            && peer.is_none_or(|peer| peer == index);
        if !is_accepted && options.peer.is_none() && !options.has_error_queue {
            // This socket ignores the ICMP error, which could then reach its replacement.
            return Step::Reopen(index, Options { has_error_queue: true, ..options });
        }
        // The result of a second call would depend on when the ICMP error arrives.
        let count = if is_accepted { choose_item(rng, &[1, 1, 2, 3, 4, BURST_LENGTH]) } else { 1 };
        // The kernel's `reject` answers no fragment.
        let candidates = if port == PROHIBITED_PORT || count == BURST_LENGTH {
            &LENGTHS[..UNFRAGMENTED_COUNT]
        } else {
            &LENGTHS
        };
        let mut lengths: Vec<_> = (0..count).map(|_| choose_item(rng, candidates)).collect();
        // ECMP can send fragments on another path than whole datagrams, so their order is undefined.
        if self.hosts[index % 2].is_server()
            && lengths.iter().any(|length| *length >= LENGTHS[UNFRAGMENTED_COUNT])
        {
            lengths.truncate(1);
        }
        Step::Send { from: index, to, lengths }
    }

    fn apply_step(&mut self, step: &Step) -> Vec<String> {
        self.observations = Default::default();
        let mut results = Vec::new();
        match *step {
            Step::Open(options) => {
                self.options = options.to_vec();
                (0..options.len()).for_each(|index| self.open_socket(index));
            }
            Step::Send { from, to, ref lengths } => {
                for length in lengths {
                    self.sent_count += 1;
                    let payload = &build_payload(self.sent_count + length)[self.sent_count..];
                    let socket = self.sockets[from].as_ref().unwrap();
                    results
                        .push(format_result(socket.send_to(payload, &self.get_address(to).into())));
                }
            }
            Step::Close(index) => self.sockets[index] = None,
            Step::Reopen(index, options) => {
                self.options[index] = options;
                self.open_socket(index);
            }
        }
        results
    }

    fn observe_state(&mut self) -> Self::State {
        for (index, socket) in self.sockets.iter().enumerate() {
            let (Some(socket), observations) = (socket, &mut self.observations[index]) else {
                continue;
            };
            loop {
                match receive_message(socket, MsgFlags::empty()) {
                    Ok(Message { address, payload, dscp, .. }) => {
                        observations.push(Observation::Datagram {
                            source: address,
                            length: payload.len(),
                            hash: compute_hash(&payload),
                            dscp,
                        })
                    }
                    Err(Errno::EAGAIN) => break,
                    // The error queue has the same error.
                    Err(_) if self.options[index].has_error_queue => {}
                    Err(errno) => observations.push(Observation::Error(errno)),
                }
            }
            while let Ok(Message { address, mut payload, error, .. }) =
                receive_message(socket, MsgFlags::MSG_ERRQUEUE)
            {
                payload.truncate(QUOTED_LENGTH);
                observations.push(Observation::IcmpError {
                    destination: address,
                    quote_hash: compute_hash(&payload),
                    error,
                });
            }
        }
        self.observations.clone()
    }

    /// Datagrams may be missing or refused, but none may be changed, duplicated or reordered.
    fn can_result_from_expiry(expected: &Self::State, actual: &Self::State) -> bool {
        expected.iter().zip(actual).all(|(expected, actual)| {
            let mut remaining = expected.iter();
            let mut datagrams =
                actual.iter().filter(|it| matches!(it, Observation::Datagram { .. }));
            datagrams.all(|datagram| remaining.any(|it| it == datagram))
        })
    }
}

fn draw_options(rng: &mut Rng, index: usize, port: u16) -> Options {
    let peer = rng.random_bool(0.3).then(|| draw_peer(rng, index));
    Options { port, dscp: draw_dscp(rng), peer, has_error_queue: rng.random() }
}

/// Returns a socket of the side opposite to socket `index`.
fn draw_peer(rng: &mut Rng, index: usize) -> usize {
    1 - index % 2 + choose_item(rng, &[0, 0, 0, 2])
}

fn compute_hash(bytes: &[u8]) -> u16 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes) as u16
}

pub(super) fn enable_dscp_reports(host: &Host<'_>, socket: &Socket) {
    let set_option =
        if host.is_ipv6() { Socket::set_recv_tclass_v6 } else { Socket::set_recv_tos_v4 };
    set_option(socket, true).unwrap();
}

/// Calls `recvmsg` without blocking.
pub(super) fn receive_message(socket: &Socket, flags: MsgFlags) -> Result<Message, Errno> {
    let (mut payload, mut control) = (vec![0; 32_768], vec![0; 256]);
    let mut vectors = [IoSliceMut::new(&mut payload)];
    let flags = flags | MsgFlags::MSG_DONTWAIT;
    let message =
        recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut vectors, Some(&mut control), flags)?;
    let (mut dscp, mut error) = (None, None);
    for item in message.cmsgs()? {
        match item {
            ControlMessageOwned::Ipv4Tos(tos) => dscp = Some(tos >> 2),
            ControlMessageOwned::Ipv6TClass(class) => dscp = Some(class as u8 >> 2),
            ControlMessageOwned::Ipv4RecvErr(details, reporter) => {
                error = Some((details, reporter.map(|it| SockaddrIn::from(it).ip().into())));
            }
            ControlMessageOwned::Ipv6RecvErr(details, reporter) => {
                error = Some((details, reporter.map(|it| SockaddrIn6::from(it).ip().into())));
            }
            _ => {}
        }
    }
    let error = error.map(|(details, reporter)| IcmpError {
        errno: Errno::from_raw(details.ee_errno as i32),
        type_and_code: [details.ee_type, details.ee_code],
        reporter,
    });
    let (address, length) = (message.address.unwrap().to_string().parse().unwrap(), message.bytes);
    payload.truncate(length);
    Ok(Message { address, payload, dscp, error })
}

//! `recvmmsg` and `sendmmsg` with the control messages that the gateways use. Nothing allocates.
#![expect(unsafe_code)]

use std::mem::{MaybeUninit, zeroed};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::AsRawFd;
use std::{io, ptr};

use libc::{c_int, sockaddr_in, sockaddr_in6};
use nix::sys::socket::{SockaddrLike, SockaddrStorage};
use socket2::Socket;

use super::{canonicalize_address, check_result};

/// The most messages in one `sendmmsg` call.
pub(crate) const SEND_BATCH_SIZE: usize = 64;
/// The most messages in one `recvmmsg` call.
const MAX_RECEIVE_BATCH_SIZE: usize = 32;
/// Bytes per receive buffer: the largest UDP payload or GRO batch, plus an odd number of cache
/// lines, so that the buffers' first lines fall into different cache sets.
const BUFFER_SIZE: usize = 65_536 + 25 * 64;

/// Aligned space for the control messages of one datagram.
pub(super) type ControlBuffer = [u64; 16];

/// Buffers for `recvmmsg`. Only the pages that packets have filled are resident.
pub(crate) struct ReceiveBatch {
    buffers: Vec<u8>,
    received: Vec<Received>,
    /// Whether the latest [`receive`](Self::receive) has returned a port-unreachable error.
    pub(crate) is_refused: bool,
}

/// The metadata of one datagram or GRO batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Received {
    pub(crate) remote: SocketAddr,
    /// The destination in the IP header, with `IP_RECVORIGDSTADDR`.
    pub(crate) local: Option<SocketAddr>,
    /// The size of each datagram of a GRO batch; at least 1.
    pub(crate) segment_size: usize,
    /// The kernel's `CLOCK_REALTIME` stamp, with `SO_TIMESTAMPNS`.
    pub(crate) wall_nanos: Option<i64>,
    /// The DSCP and ECN fields.
    pub(crate) traffic_class: u8,
    /// Whether this entry of the error queue is a port-unreachable error that `remote` itself sent.
    pub(super) is_port_closed: bool,
    pub(super) length: usize,
}

impl ReceiveBatch {
    pub(crate) fn new(capacity: usize) -> Self {
        let capacity = capacity.min(MAX_RECEIVE_BATCH_SIZE);
        let buffers = vec![0; capacity * BUFFER_SIZE];
        Self { buffers, received: Vec::with_capacity(capacity), is_refused: false }
    }

    /// Replaces the content with at most `max_count` queued messages. Returns whether the socket
    /// may hold more.
    pub(crate) fn receive(&mut self, socket: &Socket, max_count: usize) -> bool {
        self.received.clear();
        let buffers = self.buffers.chunks_exact_mut(BUFFER_SIZE).take(max_count);
        let capacity = buffers.len();
        let result = receive_messages(socket, buffers, 0, |received| self.received.push(received));
        self.is_refused =
            result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
        match result {
            Ok(count) => count == capacity,
            // Any other error is the pending error of an ICMP message, which the call has cleared.
            Err(error) => error.kind() != io::ErrorKind::WouldBlock,
        }
    }

    /// Copies one message to a buffer that stays in the cache.
    pub(crate) fn copy_message(&mut self, payload: &[u8]) -> &mut [u8] {
        self.received.clear();
        let buffer = &mut self.buffers[..payload.len()];
        buffer.copy_from_slice(payload);
        buffer
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&Received, &mut [u8])> {
        let buffers = self.buffers.chunks_exact_mut(BUFFER_SIZE);
        let pairs = self.received.iter().zip(buffers);
        pairs.map(|(received, buffer)| (received, &mut buffer[..received.length]))
    }
}

/// Takes the next entry of the error queue: the failed packet's destination, and whether that
/// host has reported its port as closed. A firewall on the way reports from its own address.
pub(crate) fn receive_error(socket: &Socket) -> Option<(SocketAddr, bool)> {
    let mut entry = None;
    let buffers = [&mut [][..]].into_iter();
    receive_messages(socket, buffers, libc::MSG_ERRQUEUE, |received| entry = Some(received))
        .ok()?;
    entry.map(|entry| (entry.remote, entry.is_port_closed))
}

/// Storage that one `mmsghdr` points to.
struct Slot<Address> {
    address: Address,
    vector: libc::iovec,
    control: ControlBuffer,
}

impl<Address> Slot<Address> {
    fn build_header(&mut self, address_length: u32, control_length: usize) -> libc::mmsghdr {
        // SAFETY: all zeros is a valid `mmsghdr`.
        let mut header: libc::mmsghdr = unsafe { zeroed() };
        header.msg_hdr.msg_name = (&raw mut self.address).cast();
        header.msg_hdr.msg_namelen = address_length;
        header.msg_hdr.msg_iov = &raw mut self.vector;
        header.msg_hdr.msg_iovlen = 1;
        header.msg_hdr.msg_control = (&raw mut self.control).cast();
        header.msg_hdr.msg_controllen = control_length as _;
        header
    }
}

fn receive_messages<'a>(
    socket: &Socket,
    buffers: impl Iterator<Item = &'a mut [u8]>,
    flags: c_int,
    mut handle_message: impl FnMut(Received),
) -> io::Result<usize> {
    let mut slots = [const { MaybeUninit::<Slot<sockaddr_in6>>::uninit() }; MAX_RECEIVE_BATCH_SIZE];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); MAX_RECEIVE_BATCH_SIZE];
    let mut capacity = 0;
    for ((buffer, slot), header) in buffers.zip(&mut slots).zip(&mut headers) {
        let vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        // SAFETY: all zeros is a valid `sockaddr_in6`.
        let slot = slot.write(Slot { address: unsafe { zeroed() }, vector, control: [0; 16] });
        header
            .write(slot.build_header(size_of::<sockaddr_in6>() as u32, size_of::<ControlBuffer>()));
        capacity += 1;
    }
    let descriptor = socket.as_raw_fd();
    // SAFETY: the first `capacity` headers point to live slots and exclusively borrowed buffers.
    let count = check_result(unsafe {
        libc::recvmmsg(descriptor, headers.as_mut_ptr().cast(), capacity, flags, ptr::null_mut())
    })?;
    for header in &headers[..count] {
        // SAFETY: `count` is at most `capacity`, and the kernel has filled these headers.
        handle_message(unsafe { parse_header(header.assume_init_ref()) });
    }
    Ok(count)
}

/// # Safety
/// `recvmmsg` has filled `header`, and the slot that it points to is alive.
unsafe fn parse_header(header: &libc::mmsghdr) -> Received {
    let length = header.msg_len as usize;
    // SAFETY: the name has the size of a `sockaddr_in6`. The kernel wrote a valid chain of control
    // messages, each with the payload type of its level and type, and the buffer holds them all.
    unsafe {
        let mut received = Received {
            remote: read_address(header.msg_hdr.msg_name.cast()),
            local: None,
            segment_size: length.max(1),
            wall_nanos: None,
            traffic_class: 0,
            is_port_closed: false,
            length,
        };
        let mut next = libc::CMSG_FIRSTHDR(&header.msg_hdr);
        while let Some(control) = next.as_ref() {
            let data = libc::CMSG_DATA(next);
            let read_integer = || data.cast::<c_int>().read_unaligned();
            match (control.cmsg_level, control.cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => {
                    received.segment_size = read_integer().max(1) as usize;
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let time = data.cast::<libc::timespec>().read_unaligned();
                    received.wall_nanos = Some(crate::clock::to_nanos(time.into()));
                }
                (libc::SOL_IP, libc::IP_ORIGDSTADDR) | (libc::SOL_IPV6, libc::IPV6_ORIGDSTADDR) => {
                    received.local = Some(read_address(data));
                }
                (libc::SOL_IP, libc::IP_TOS) => received.traffic_class = *data,
                (libc::SOL_IPV6, libc::IPV6_TCLASS) => {
                    received.traffic_class = read_integer() as u8
                }
                (libc::SOL_IP, libc::IP_RECVERR) | (libc::SOL_IPV6, libc::IPV6_RECVERR) => {
                    let error = data.cast::<libc::sock_extended_err>().read_unaligned();
                    // The ICMP message's sender follows the structure (`SO_EE_OFFENDER`).
                    let sender = read_address(data.add(size_of_val(&error)));
                    received.is_port_closed = error.ee_errno == libc::ECONNREFUSED as u32
                        && sender.ip() == received.remote.ip();
                }
                _ => {}
            }
            next = libc::CMSG_NXTHDR(&header.msg_hdr, next);
        }
        received
    }
}

/// # Safety
/// `data` points to a `sockaddr_in6`, or to a `sockaddr_in` whose family is not `AF_INET6`.
unsafe fn read_address(data: *const u8) -> SocketAddr {
    // SAFETY: the family is the first field of both structures, and `sockaddr_in` is the shorter.
    let address = unsafe { data.cast::<sockaddr_in>().read_unaligned() };
    let port = u16::from_be(address.sin_port);
    if c_int::from(address.sin_family) != libc::AF_INET6 {
        return (Ipv4Addr::from(u32::from_be(address.sin_addr.s_addr)), port).into();
    }
    // SAFETY: the family is AF_INET6.
    let address = unsafe { data.cast::<sockaddr_in6>().read_unaligned() };
    let ip = Ipv6Addr::from(address.sin6_addr.s6_addr);
    canonicalize_address(SocketAddrV6::new(ip, port, 0, address.sin6_scope_id).into())
}

/// One datagram, or one GSO batch if `payload` is longer than `segment_size`.
#[derive(Clone, Copy)]
pub(crate) struct Message<'a> {
    /// The source address, unless the socket or the route determines it.
    pub(crate) source: Option<IpAddr>,
    pub(crate) destination: SocketAddr,
    /// The IP hop limit, unless it is the socket's.
    pub(crate) hop_limit: Option<u8>,
    pub(crate) payload: &'a [u8],
    pub(crate) segment_size: usize,
}

/// Sends up to [`SEND_BATCH_SIZE`] messages. Returns how many were sent, or the first one's error.
pub(crate) fn send_messages<'a>(
    socket: &Socket,
    messages: impl Iterator<Item = Message<'a>>,
) -> io::Result<usize> {
    let mut slots = [const { MaybeUninit::<Slot<SockaddrStorage>>::uninit() }; SEND_BATCH_SIZE];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); SEND_BATCH_SIZE];
    let mut count = 0;
    for ((slot, header), message) in slots.iter_mut().zip(&mut headers).zip(messages) {
        let Message { source, destination, hop_limit, payload, segment_size } = message;
        let iov_base = payload.as_ptr().cast_mut().cast();
        let vector = libc::iovec { iov_base, iov_len: payload.len() };
        let address = SockaddrStorage::from(destination);
        let slot = slot.write(Slot { address, vector, control: [0; 16] });
        let header = header.write(slot.build_header(address.len(), 0));
        if payload.len() > segment_size {
            let (message, size) = (&mut header.msg_hdr, segment_size as u16);
            // SAFETY: `build_header` has pointed `msg_control` to the slot's `ControlBuffer`.
            unsafe { write_control_message(message, libc::SOL_UDP, libc::UDP_SEGMENT, size) };
        }
        if let Some(hop_limit) = hop_limit {
            let (level, kind) = match destination {
                SocketAddr::V4(_) => (libc::SOL_IP, libc::IP_TTL),
                SocketAddr::V6(_) => (libc::SOL_IPV6, libc::IPV6_HOPLIMIT),
            };
            // SAFETY: as above, and the buffer holds at most one control message of 24 bytes.
            unsafe {
                write_control_message(&mut header.msg_hdr, level, kind, c_int::from(hop_limit))
            };
        }
        if let Some(source) = source {
            // SAFETY: as above, and the buffer holds at most two control messages of 24 bytes.
            unsafe { write_source_address(&mut header.msg_hdr, source) };
        }
        count += 1;
    }
    // SAFETY: the first `count` headers point to live slots and payloads, which are only read.
    // `SockaddrStorage` is a `repr(C)` union of the C address structures.
    check_result(unsafe {
        libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count, 0)
    })
}

/// # Safety
/// See [`write_control_message`].
pub(super) unsafe fn write_source_address(message: &mut libc::msghdr, source: IpAddr) {
    // SAFETY: all zeros is a valid `in_pktinfo` and `in6_pktinfo`.
    unsafe {
        match source {
            IpAddr::V4(source) => {
                let ipi_spec_dst = libc::in_addr { s_addr: source.to_bits().to_be() };
                write_control_message(
                    message,
                    libc::SOL_IP,
                    libc::IP_PKTINFO,
                    libc::in_pktinfo { ipi_spec_dst, ..zeroed() },
                );
            }
            IpAddr::V6(source) => {
                let ipi6_addr = libc::in6_addr { s6_addr: source.octets() };
                write_control_message(
                    message,
                    libc::SOL_IPV6,
                    libc::IPV6_PKTINFO,
                    libc::in6_pktinfo { ipi6_addr, ..zeroed() },
                );
            }
        }
    }
}

/// Appends `value` to the control messages of `message`.
///
/// # Safety
/// `message.msg_control` points to a [`ControlBuffer`], and `message.msg_controllen` covers at
/// most half of it.
pub(super) unsafe fn write_control_message<T>(
    message: &mut libc::msghdr,
    level: c_int,
    kind: c_int,
    value: T,
) {
    const { assert!(size_of::<libc::cmsghdr>() + size_of::<T>() <= size_of::<ControlBuffer>() / 2) };
    // SAFETY: the buffer is aligned, and has room for the header and the value.
    unsafe {
        let control =
            message.msg_control.byte_add(message.msg_controllen as _).cast::<libc::cmsghdr>();
        message.msg_controllen =
            (message.msg_controllen as u32 + libc::CMSG_SPACE(size_of::<T>() as u32)) as _;
        (*control).cmsg_level = level;
        (*control).cmsg_type = kind;
        (*control).cmsg_len = libc::CMSG_LEN(size_of::<T>() as u32) as _;
        libc::CMSG_DATA(control).cast::<T>().write_unaligned(value);
    }
}

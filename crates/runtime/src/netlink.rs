//! Requests to the kernel's routing tables, and notifications of changes.

pub(crate) mod conntrack;
pub(crate) mod nftables;

use std::io::{self, Read};
use std::net::IpAddr;
use std::os::fd::AsRawFd;

use netlink_packet_core::{Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::{RouteAttribute, RouteMessage};
use nix::sys::socket::{NetlinkAddr, bind, setsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, poll};
use socket2::Socket;

use crate::socket::create_netlink_socket;

/// The kernel fills at most this much per read, unless it has seen a larger buffer.
const BUFFER_SIZE: usize = 8192;
/// The length of `nlmsghdr`.
pub(crate) const HEADER_LENGTH: usize = 16;
/// Where the attributes begin in a message with an `nfgenmsg` or an `ndtmsg`.
const ATTRIBUTES_OFFSET: usize = HEADER_LENGTH + 4;
/// The most that the kernel fills per read of a dump.
const DUMP_BUFFER_SIZE: usize = 32_768;

/// An rtnetlink socket. The kernel answers within the system calls, so nothing waits.
pub(crate) struct RouteSocket(Socket);

impl RouteSocket {
    pub(crate) fn open() -> io::Result<Self> {
        create_netlink_socket(libc::NETLINK_ROUTE).map(Self)
    }

    /// The `IFF_` flags of an interface. The library would reject some attributes of newer kernels.
    pub(crate) fn get_link_flags(&self, interface_index: u32) -> io::Result<u32> {
        // An `ifinfomsg` has the index at offset 4, and the flags at offset 8.
        let request = [0, interface_index, 0, 0].map(u32::to_ne_bytes);
        let mut answer = [0; HEADER_LENGTH + 16];
        exchange_message(&self.0, libc::RTM_GETLINK, 0, request.as_flattened(), &mut answer)?;
        Ok(u32::from_ne_bytes(answer.as_chunks().0[HEADER_LENGTH / 4 + 2]))
    }

    /// Sends `request`, and passes each answer to `handle_answer`.
    pub(crate) fn send_request(
        &self,
        request: RouteNetlinkMessage,
        flags: u16,
        mut handle_answer: impl FnMut(RouteNetlinkMessage),
    ) -> io::Result<()> {
        let mut request = NetlinkMessage::from(request);
        request.header.flags = NLM_F_REQUEST | flags;
        let mut bytes = Vec::new();
        request.emit(&mut bytes).map_err(io::Error::other)?;
        self.0.send(&bytes)?;
        let mut buffer = [0; BUFFER_SIZE];
        loop {
            let length = (&self.0).read(&mut buffer)?;
            // Another program's route can have an attribute that the library cannot parse.
            let messages = split_messages(&buffer[..length]).map(|(_, message)| message);
            for message in messages.flat_map(NetlinkMessage::deserialize) {
                match message.payload {
                    NetlinkPayload::InnerMessage(answer) => handle_answer(answer),
                    NetlinkPayload::Error(error) if !error.is_ack() => return Err(error.to_io()),
                    _ => return Ok(()),
                }
            }
            if flags & NLM_F_DUMP != NLM_F_DUMP {
                return Ok(());
            }
        }
    }
}

/// Receives the kernel's notifications.
pub(crate) struct Monitor(Socket);

impl Monitor {
    /// `groups` is a bit mask of the multicast groups of `protocol`.
    pub(crate) fn open(protocol: libc::c_int, groups: u32) -> io::Result<Self> {
        let socket = create_netlink_socket(protocol)?;
        bind(socket.as_raw_fd(), &NetlinkAddr::new(0, groups))?;
        Ok(Self(socket))
    }

    pub(crate) fn get_socket(&self) -> &Socket {
        &self.0
    }

    /// In a user namespace, `net.core.rmem_max` limits `bytes`.
    pub(crate) fn set_queue_size(&self, bytes: usize) {
        if setsockopt(&self.0, sockopt::RcvBufForce, &bytes).is_err() {
            _ = self.0.set_recv_buffer_size(bytes);
        }
    }

    pub(crate) fn wait_for_notification(&self) {
        _ = poll(&mut [PollFd::new(&self.0, PollFlags::IN)], None);
    }

    /// Empties the queue. Returns whether it had overflowed, or `is_relevant` holds for the type and
    /// the bytes of a message.
    pub(crate) fn take_changes(&self, mut is_relevant: impl FnMut(u16, &[u8]) -> bool) -> bool {
        let (mut buffer, mut has_changed) = ([0; BUFFER_SIZE], false);
        loop {
            has_changed |= match (&self.0).read(&mut buffer) {
                Ok(length) => {
                    split_messages(&buffer[..length]).any(|(kind, it)| is_relevant(kind, it))
                }
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => true,
                Err(_) => return has_changed,
            };
        }
    }
}

/// Sends a request for which no library type exists. Returns the length of the answer in `buffer`.
pub(crate) fn exchange_message(
    socket: &Socket,
    kind: u16,
    flags: u16,
    body: &[u8],
    buffer: &mut [u8],
) -> io::Result<usize> {
    let length = ((HEADER_LENGTH + body.len()) as u32).to_ne_bytes();
    let flags = (NLM_F_REQUEST | flags).to_ne_bytes();
    socket.send(&[&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], body].concat())?;
    let length = (&*socket).read(buffer)?;
    let is_error = buffer[4..6] == (libc::NLMSG_ERROR as u16).to_ne_bytes();
    match i32::from_ne_bytes(buffer.as_chunks().0[HEADER_LENGTH / 4]).wrapping_neg() {
        code if is_error && code != 0 => Err(io::Error::from_raw_os_error(code)),
        _ => Ok(length),
    }
}

/// Sends a dump request for which no library type exists, and passes each message of the answer.
fn dump_messages(
    socket: &Socket,
    kind: u16,
    body: &[u8],
    mut handle_message: impl FnMut(&[u8]),
) -> io::Result<()> {
    let mut buffer = vec![0; DUMP_BUFFER_SIZE];
    let mut length = exchange_message(socket, kind, NLM_F_DUMP, body, &mut buffer)?;
    loop {
        for (kind, message) in split_messages(&buffer[..length]) {
            if kind < libc::NLMSG_MIN_TYPE as u16 {
                return Ok(());
            }
            handle_message(message);
        }
        length = (&*socket).read(&mut buffer)?;
    }
}

/// The entry count and the capacity of the kernel's neighbor tables, indexed by `is_ipv6`.
pub(crate) fn list_neighbor_tables() -> io::Result<[Option<(u32, u32)>; 2]> {
    const NDTA_THRESH3: u16 = 4;
    /// An `ndt_config`, which has the entry count at offset 4.
    const NDTA_CONFIG: u16 = 5;
    let (socket, mut tables) = (create_netlink_socket(libc::NETLINK_ROUTE)?, [None; 2]);
    dump_messages(&socket, libc::RTM_GETNEIGHTBL, &[0; 4], |message| {
        let read_number = |kind, index: usize| {
            let value = find_attribute(message.get(ATTRIBUTES_OFFSET..)?, kind)?;
            value.as_chunks().0.get(index).copied().map(u32::from_ne_bytes)
        };
        if let Some(usage) = read_number(NDTA_CONFIG, 1).zip(read_number(NDTA_THRESH3, 0)) {
            tables[usize::from(message[HEADER_LENGTH] == libc::AF_INET6 as u8)] = Some(usage);
        }
    })?;
    Ok(tables)
}

/// The body of an `RTM_GETROUTE` request for the route to `destination`.
pub(crate) fn build_route_query(destination: IpAddr) -> RouteMessage {
    let mut request = RouteMessage::default();
    request.header.address_family = destination.into();
    request.header.destination_prefix_length = if destination.is_ipv4() { 32 } else { 128 };
    request.attributes.push(RouteAttribute::Destination(destination.into()));
    request
}

/// Encodes an attribute, with its padding.
pub(crate) fn build_attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let length = 4 + value.len();
    let mut bytes = [&(length as u16).to_ne_bytes()[..], &kind.to_ne_bytes(), value].concat();
    bytes.resize(length.next_multiple_of(4), 0);
    bytes
}

/// Returns the value of the first attribute of type `kind` in `bytes`.
pub(crate) fn find_attribute(mut bytes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let [length, flags_and_kind] = bytes.as_chunks().0.first_chunk()?.map(u16::from_ne_bytes);
        let value = bytes.get(4..length.into())?;
        if flags_and_kind & libc::NLA_TYPE_MASK as u16 == kind {
            return Some(value);
        }
        bytes = bytes.get(usize::from(length).next_multiple_of(4)..)?;
    }
}

/// Like [`find_attribute`], for a number in network byte order.
fn find_number(attributes: &[u8], kind: u16) -> Option<u32> {
    Some(u32::from_be_bytes(*find_attribute(attributes, kind)?.first_chunk()?))
}

/// The type and the bytes of each message.
fn split_messages(mut bytes: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let length = u32::from_ne_bytes(*bytes.first_chunk()?) as usize;
        let message = bytes.get(..length.max(HEADER_LENGTH))?;
        bytes = bytes.get(message.len().next_multiple_of(4)..).unwrap_or_default();
        Some((u16::from_ne_bytes([message[4], message[5]]), message))
    })
}

//! The packet socket through which one shard reads and writes every link interface.

use std::io::{self, IoSlice};
use std::mem::{size_of, zeroed};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use anyhow::Context;
use nestgate_wire::Timestamp;
use nix::errno::Errno;
use socket2::{Domain, Protocol, Socket, Type};

use super::packet::Packet;
use crate::namespace::network::NODE_MAC;
use crate::namespace::os::system;

/// The most frames in one system call.
pub(super) const BATCH_SIZE: usize = 32;

/// `struct virtio_net_hdr`, which describes a frame's offloads.
const VIRTIO_HEADER_LENGTH: usize = 10;
const ETHERNET_HEADER_LENGTH: usize = 14;
const PREFIX_LENGTH: usize = VIRTIO_HEADER_LENGTH + ETHERNET_HEADER_LENGTH;
const FRAME_CAPACITY: usize = PREFIX_LENGTH + 65_535;
const VIRTIO_NEEDS_CHECKSUM: u8 = 1;
const VIRTIO_GSO_UDP_L4: u8 = 5;
/// The limits of a UDP GSO batch: `UDP_MAX_SEGMENTS`, and a frame under `GSO_LEGACY_MAX_SIZE`.
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_BATCH_LENGTH: usize = 65_000;
/// A batch that fits the MTU is delivered as single packets.
const MIN_BATCH_LENGTH: usize = 1500;
/// The requested socket buffers, in bytes: about 50 ms at 5 Gbit/s.
pub(super) const SOCKET_BUFFER_SIZE: usize = 32 << 20;
const ETHER_TYPE_IPV4: u16 = libc::ETH_P_IP as u16;

/// A frame that a node sent.
pub(super) struct Frame<'a> {
    pub(super) interface_index: u32,
    /// When the node sent it, on `CLOCK_REALTIME`.
    pub(super) wall_time_ns: i64,
    /// The payload size of its GSO segments, or 0.
    pub(super) segment_size: usize,
    /// Whether the socket could send the frame again without splitting it.
    pub(super) can_stay_whole: bool,
    /// The IP packet.
    pub(super) bytes: &'a [u8],
}

/// A packet for a node.
pub(super) struct Delivery {
    pub(super) interface_index: u32,
    pub(super) packet: Packet,
    pub(super) due_time: Timestamp,
}

/// The control message with a frame's receive timestamp.
#[repr(C)]
struct TimestampMessage {
    header: libc::cmsghdr,
    time: libc::timespec,
}

pub(super) struct PacketSocket {
    socket: Socket,
    buffer: Vec<u8>,
    /// Whether the kernel accepts UDP GSO frames, as Linux 6.2 does. `None` before the first one.
    supports_udp_gso: Option<bool>,
}

impl PacketSocket {
    /// Opens `count` sockets in the calling thread's namespace. The classic BPF `program` returns
    /// a number for each frame, whose remainder by `count` is the index of its socket.
    pub(super) fn open_group(
        count: usize,
        program: &[libc::sock_filter],
    ) -> anyhow::Result<Vec<Self>> {
        let program =
            libc::sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
        let open_socket = || {
            let protocol = Protocol::from(i32::from(ETHER_TYPE_IPV4.to_be()));
            let socket = Socket::new(Domain::PACKET, Type::RAW, Some(protocol))?;
            socket.set_nonblocking(true)?;
            set_option(&socket, libc::SOL_PACKET, libc::PACKET_VNET_HDR, &1)?;
            set_option(&socket, libc::SOL_PACKET, libc::PACKET_QDISC_BYPASS, &1)?;
            set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)?;
            system::set_buffer_sizes(&socket, SOCKET_BUFFER_SIZE)?;
            let group = libc::PACKET_FANOUT_CBPF << 16;
            set_option(&socket, libc::SOL_PACKET, libc::PACKET_FANOUT, &group)?;
            set_option(&socket, libc::SOL_PACKET, libc::PACKET_FANOUT_DATA, &program)?;
            let buffer = vec![0; BATCH_SIZE * FRAME_CAPACITY];
            io::Result::Ok(Self { socket, buffer, supports_udp_gso: None })
        };
        (0..count).map(|_| open_socket().context("cannot open a packet socket")).collect()
    }

    /// Passes up to [`BATCH_SIZE`] waiting frames to `handle_frame`, and returns their number.
    #[expect(unsafe_code)]
    pub(super) fn receive_frames(&mut self, mut handle_frame: impl FnMut(Frame<'_>)) -> usize {
        // SAFETY: these C structures are valid when zeroed.
        let (mut messages, mut vectors, mut addresses, mut timestamps) = unsafe {
            (
                zeroed::<[libc::mmsghdr; BATCH_SIZE]>(),
                zeroed::<[libc::iovec; BATCH_SIZE]>(),
                zeroed::<[libc::sockaddr_ll; BATCH_SIZE]>(),
                zeroed::<[TimestampMessage; BATCH_SIZE]>(),
            )
        };
        for (index, buffer) in self.buffer.chunks_mut(FRAME_CAPACITY).enumerate() {
            vectors[index] =
                libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
            let header = &mut messages[index].msg_hdr;
            header.msg_iov = &raw mut vectors[index];
            header.msg_iovlen = 1;
            header.msg_name = (&raw mut addresses[index]).cast();
            header.msg_namelen = size_of::<libc::sockaddr_ll>() as _;
            header.msg_control = (&raw mut timestamps[index]).cast();
            header.msg_controllen = size_of::<TimestampMessage>() as _;
        }
        // SAFETY: each message points to distinct, live buffers of the stated lengths.
        let result = unsafe {
            let (descriptor, no_timeout) = (self.socket.as_raw_fd(), std::ptr::null_mut());
            libc::recvmmsg(descriptor, messages.as_mut_ptr(), BATCH_SIZE as _, 0, no_timeout)
        };
        let frame_count = usize::try_from(result).unwrap_or(0);
        for (index, buffer) in self.buffer.chunks(FRAME_CAPACITY).take(frame_count).enumerate() {
            let time = timestamps[index].time;
            let length = (messages[index].msg_len as usize).max(PREFIX_LENGTH);
            handle_frame(Frame {
                interface_index: addresses[index].sll_ifindex as u32,
                wall_time_ns: time.tv_sec * 1_000_000_000 + time.tv_nsec,
                segment_size: u16::from_ne_bytes([buffer[4], buffer[5]]).into(),
                can_stay_whole: self.supports_udp_gso == Some(true)
                    && length - PREFIX_LENGTH > MIN_BATCH_LENGTH,
                bytes: &buffer[PREFIX_LENGTH..length],
            });
        }
        frame_count
    }

    /// Sends the packets in order, with consecutive UDP packets of one flow as a GSO batch, and
    /// passes each batch that has left `deliveries` to `handle_sent`. Returns the number of dropped
    /// packets.
    ///
    /// A veth device with GRO has a receive ring of 256 frames, where a network card has thousands.
    /// So the packets for a full interface stay in `deliveries`, unless they were due before
    /// `drop_before`.
    pub(super) fn send_packets(
        &mut self,
        deliveries: &mut Vec<Delivery>,
        drop_before: Timestamp,
        mut handle_sent: impl FnMut(&[Delivery]),
    ) -> usize {
        let mut full_interfaces = Vec::new();
        let (mut index, mut kept_count, mut dropped_count) = (0, 0, 0);
        while index < deliveries.len() {
            let count = self.count_batch(&deliveries[index..]);
            let batch = &mut deliveries[index..index + count];
            let interface_index = batch[0].interface_index;
            let is_blocked = full_interfaces.contains(&interface_index);
            let result = if is_blocked { Err(Errno::ENOBUFS) } else { self.send_batch(batch) };
            match result {
                Ok(()) if count > 1 => self.supports_udp_gso = Some(true),
                Ok(()) => {}
                Err(Errno::EINVAL) if count > 1 && self.supports_udp_gso.is_none() => {
                    self.supports_udp_gso = Some(false);
                    continue;
                }
                Err(Errno::ENOBUFS) if batch[0].due_time >= drop_before => {
                    full_interfaces.extend((!is_blocked).then_some(interface_index));
                    (0..count)
                        .for_each(|offset| deliveries.swap(kept_count + offset, index + offset));
                    kept_count += count;
                    index += count;
                    continue;
                }
                Err(_) => {
                    dropped_count +=
                        batch.iter().map(|next| next.packet.count_segments()).sum::<usize>();
                }
            }
            handle_sent(batch);
            index += count;
        }
        deliveries.truncate(kept_count);
        dropped_count
    }

    /// Returns the number of frames that overflowed the receive buffer since the last call.
    pub(super) fn take_drop_count(&self) -> u64 {
        let mut statistics = libc::tpacket_stats { tp_packets: 0, tp_drops: 0 };
        let mut length = size_of::<libc::tpacket_stats>() as libc::socklen_t;
        #[expect(unsafe_code)]
        // SAFETY: the kernel writes at most `length` bytes to `statistics`.
        unsafe {
            let (level, name) = (libc::SOL_PACKET, libc::PACKET_STATISTICS);
            let value = (&raw mut statistics).cast();
            libc::getsockopt(self.socket.as_raw_fd(), level, name, value, &raw mut length);
        }
        statistics.tp_drops.into()
    }

    /// Returns how many of the first deliveries fit into one frame.
    fn count_batch(&self, deliveries: &[Delivery]) -> usize {
        let first = &deliveries[0].packet;
        let size = first.get_segment_size();
        let mut length = first.as_bytes().len();
        let mut segment_count = first.count_segments();
        let mut count = 1;
        for [previous, next] in deliveries.array_windows() {
            if previous.interface_index != next.interface_index
                || !previous.packet.is_same_udp_flow(&next.packet)
            {
                break;
            }
            let next_length = next.packet.get_payload().len();
            segment_count += next.packet.count_segments();
            // Only the last segment may be short.
            let can_follow = previous.packet.get_payload().len().is_multiple_of(size)
                && next.packet.get_segment_size() == size.min(next_length);
            if !can_follow
                || segment_count > MAX_SEGMENT_COUNT
                || length + next_length > MAX_BATCH_LENGTH
            {
                break;
            }
            length += next_length;
            count += 1;
        }
        if length > MIN_BATCH_LENGTH && self.supports_udp_gso != Some(false) { count } else { 1 }
    }

    #[expect(unsafe_code)]
    fn send_batch(&self, batch: &mut [Delivery]) -> nix::Result<()> {
        let [first, others @ ..] = batch else { return Ok(()) };
        let appended_length: usize =
            others.iter().map(|next| next.packet.get_payload().len()).sum();
        let prefix = build_prefix(&mut first.packet, appended_length);
        let mut vectors = [IoSlice::new(&prefix); MAX_SEGMENT_COUNT + 1];
        vectors[1] = IoSlice::new(first.packet.as_bytes());
        for (vector, next) in vectors[2..].iter_mut().zip(&*others) {
            *vector = IoSlice::new(next.packet.get_payload());
        }
        // SAFETY: these C structures are valid when zeroed.
        let (mut address, mut header) = unsafe { zeroed::<(libc::sockaddr_ll, libc::msghdr)>() };
        address.sll_family = libc::AF_PACKET as u16;
        address.sll_protocol = ETHER_TYPE_IPV4.to_be();
        address.sll_ifindex = first.interface_index as i32;
        header.msg_name = (&raw mut address).cast();
        header.msg_namelen = size_of::<libc::sockaddr_ll>() as _;
        header.msg_iov = vectors.as_mut_ptr().cast();
        header.msg_iovlen = (2 + others.len()) as _;
        // SAFETY: `IoSlice` has the layout of `iovec`, and the kernel only reads the live buffers.
        Errno::result(unsafe { libc::sendmsg(self.socket.as_raw_fd(), &raw const header, 0) })
            .map(drop)
    }
}

impl AsFd for PacketSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Builds the virtio and Ethernet headers of a frame with `packet` and `appended_length` bytes of
/// further segments.
fn build_prefix(packet: &mut Packet, appended_length: usize) -> [u8; PREFIX_LENGTH] {
    let mut prefix = [0; PREFIX_LENGTH];
    let mut fields = [ETHERNET_HEADER_LENGTH + packet.get_header_length(), 0, 0, 0];
    let [_, segment_size, checksum_start, checksum_offset] = &mut fields;
    if let Some(offset) = packet.finish_headers(packet.as_bytes().len() + appended_length) {
        prefix[0] = VIRTIO_NEEDS_CHECKSUM;
        *checksum_start = ETHERNET_HEADER_LENGTH + packet.get_transport_offset();
        *checksum_offset = offset;
    }
    if appended_length > 0 || packet.count_segments() > 1 {
        prefix[1] = VIRTIO_GSO_UDP_L4;
        *segment_size = packet.get_segment_size();
    }
    for (bytes, field) in prefix[2..].as_chunks_mut().0.iter_mut().zip(fields) {
        *bytes = (field as u16).to_ne_bytes();
    }
    prefix[VIRTIO_HEADER_LENGTH..][..NODE_MAC.len()].copy_from_slice(&NODE_MAC);
    prefix[PREFIX_LENGTH - 2..].copy_from_slice(&ETHER_TYPE_IPV4.to_be_bytes());
    prefix
}

#[expect(unsafe_code)]
fn set_option<T>(socket: &Socket, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (pointer, length) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `value`, and validates any pointer in them.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, pointer, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

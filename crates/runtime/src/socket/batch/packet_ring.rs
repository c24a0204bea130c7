//! Variants n and p: `TPACKET_V3` rings for all IPv4 traffic of a hub, with GRO and GSO.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering};

use socket2::{Domain, SockFilter, Socket, Type};

use super::{Message, Received};
use crate::socket::set_option;

const BLOCK_SIZE: usize = 128 << 10;
const BLOCK_COUNT: usize = 128;

pub(crate) struct PacketRing {
    socket: Socket,
    memory: usize,
    port: u16,
    block_index: usize,
    /// The offset and the remaining frames of the block that is being read.
    position: Option<(usize, u32)>,
    send_index: usize,
    /// The link-layer source of the latest frame, which is taken as the next hop.
    next_hop: libc::sockaddr_ll,
    is_receiving: bool,
}

impl PacketRing {
    pub(crate) fn new(udp: &Socket) -> std::io::Result<Self> {
        let protocol = i32::from((libc::ETH_P_IP as u16).to_be());
        let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), Some(protocol.into()))?;
        socket.attach_filter(&[SockFilter::new(6, 0, 0, 0)])?;
        crate::socket::set_buffer_sizes(&socket, 8 << 20)?;
        for (name, value) in [
            (libc::PACKET_VERSION, 2),
            (libc::PACKET_VNET_HDR, 1),
            (libc::PACKET_QDISC_BYPASS, 1),
            (libc::PACKET_LOSS, 1),
        ] {
            set_option(&socket, libc::SOL_PACKET, name, value)?;
        }
        // SAFETY: the requests have the layout of `tpacket_req3`, and the mapping is never removed.
        unsafe {
            for (name, timeout) in [(libc::PACKET_RX_RING, 1), (libc::PACKET_TX_RING, 0)] {
                let request = [BLOCK_SIZE, BLOCK_COUNT, BLOCK_SIZE, BLOCK_COUNT, timeout, 0, 0]
                    .map(|value| value as u32);
                crate::socket::check_result(libc::setsockopt(
                    socket.as_raw_fd(),
                    libc::SOL_PACKET,
                    name,
                    request.as_ptr().cast(),
                    28,
                ))?;
            }
            let memory = libc::mmap(
                std::ptr::null_mut(),
                2 * BLOCK_SIZE * BLOCK_COUNT,
                3,
                libc::MAP_SHARED,
                socket.as_raw_fd(),
                0,
            );
            let port = crate::socket::to_ip_address(&udp.local_addr()?)?.port();
            Ok(Self {
                socket,
                memory: memory as usize,
                port,
                block_index: 0,
                position: None,
                send_index: 0,
                next_hop: std::mem::zeroed(),
                is_receiving: false,
            })
        }
    }

    pub(crate) fn set_receiving(
        &mut self,
        udp: &Socket,
        is_receiving: bool,
    ) -> std::io::Result<()> {
        if std::mem::replace(&mut self.is_receiving, is_receiving) == is_receiving {
            return Ok(());
        }
        let [reject, accept] = [0, u32::MAX].map(|length| move || SockFilter::new(6, 0, 0, length));
        if !is_receiving {
            udp.attach_filter(&[accept()])?;
            return self.socket.attach_filter(&[reject()]);
        }
        self.socket.attach_filter(&[
            SockFilter::new(0x28, 0, 0, 36),
            SockFilter::new(0x15, 0, 1, self.port.into()),
            accept(),
            reject(),
        ])?;
        udp.attach_filter(&[reject()])
    }

    /// Returns whether it has found frames. They stay valid until the next call.
    pub(crate) fn receive(&mut self, received: &mut Vec<Received>) -> bool {
        // SAFETY: the kernel does not touch a block whose status is `TP_STATUS_USER`.
        unsafe {
            let block = (self.memory + self.block_index * BLOCK_SIZE) as *mut u32;
            let status = AtomicU32::from_ptr(block.add(2));
            if self.position.take_if(|position| position.1 == 0).is_some() {
                status.store(0, Ordering::Release);
                self.block_index = (self.block_index + 1) % BLOCK_COUNT;
                return self.receive(received);
            }
            if status.load(Ordering::Acquire) & 1 == 0 {
                return false;
            }
            let (offset, count) =
                self.position.get_or_insert((*block.add(4) as usize, *block.add(3)));
            for _ in 0..(*count).min(32) {
                let frame = block.cast::<u8>().add(*offset);
                nestgate_wire::prefetch_value(&*frame.add(1536).cast::<[u8; 1600]>());
                let header = &*frame.cast::<libc::tpacket3_hdr>();
                self.next_hop = frame.add(48).cast::<libc::sockaddr_ll>().read();
                let ip = frame.add(header.tp_net.into());
                let read_address = |address: usize, port: usize| {
                    SocketAddr::from((
                        ip.add(address).cast::<[u8; 4]>().read(),
                        u16::from_be_bytes(ip.add(port).cast::<[u8; 2]>().read()),
                    ))
                };
                let length = (header.tp_snaplen as usize).saturating_sub(42);
                let segment_size = ip.sub(20).cast::<u16>().read_unaligned();
                received.push(Received {
                    remote: read_address(12, 20),
                    local: Some(read_address(16, 22)),
                    segment_size: if segment_size == 0 {
                        length.max(1)
                    } else {
                        segment_size.into()
                    },
                    wall_nanos: Some(
                        i64::from(header.tp_sec) * 1_000_000_000 + i64::from(header.tp_nsec),
                    ),
                    traffic_class: 0,
                    error_number: None,
                    length,
                    address: ip.add(28) as usize,
                });
                *offset += header.tp_next_offset as usize;
                *count -= 1;
            }
        }
        true
    }

    pub(crate) fn send_messages<'a>(
        &mut self,
        messages: impl Iterator<Item = Message<'a>>,
    ) -> usize {
        let mut count = 0;
        for Message { source, destination, payload, segment_size } in
            messages.take(super::SEND_BATCH_SIZE)
        {
            count += 1;
            let (Some(IpAddr::V4(source)), SocketAddr::V4(destination)) = (source, destination)
            else {
                continue;
            };
            let length = payload.len() as u16 + 8;
            let Ok(mut ip) = etherparse::Ipv4Header::new(
                length,
                64,
                etherparse::IpNumber::UDP,
                source.octets(),
                destination.ip().octets(),
            ) else {
                continue;
            };
            ip.header_checksum = ip.calc_header_checksum();
            let sum = etherparse::checksum::Sum16BitWords::new()
                .add_4bytes(ip.source)
                .add_4bytes(ip.destination)
                .add_2bytes([0, 17])
                .add_2bytes(length.to_be_bytes());
            let mut prefix = [0; 52];
            let (kind, size) =
                if payload.len() > segment_size { (0x501, segment_size as u16) } else { (1, 0) };
            prefix[..10]
                .copy_from_slice([kind, 42, size, 34, 6].map(u16::to_le_bytes).as_flattened());
            prefix[10..16].copy_from_slice(&self.next_hop.sll_addr[..6]);
            prefix[22] = 8;
            prefix[24..44].copy_from_slice(&ip.to_bytes());
            prefix[44..].copy_from_slice(
                [self.port, destination.port(), length, (!sum.ones_complement()).to_be()]
                    .map(u16::to_be_bytes)
                    .as_flattened(),
            );
            // SAFETY: the kernel does not touch a frame whose status is `TP_STATUS_AVAILABLE`.
            unsafe {
                let frame = (self.memory + (BLOCK_COUNT + self.send_index) * BLOCK_SIZE)
                    as *mut libc::tpacket3_hdr;
                let status = AtomicU32::from_ptr(&raw mut (*frame).tp_status);
                if status.load(Ordering::Acquire) & 7 != 0 {
                    continue;
                }
                frame.byte_add(48).cast::<[u8; 52]>().write(prefix);
                frame
                    .cast::<u8>()
                    .add(100)
                    .copy_from_nonoverlapping(payload.as_ptr(), payload.len());
                (*frame).tp_len = 52 + payload.len() as u32;
                status.store(1, Ordering::Release);
            }
            self.send_index = (self.send_index + 1) % BLOCK_COUNT;
        }
        // SAFETY: the call reads only the address.
        unsafe {
            libc::sendto(
                self.socket.as_raw_fd(),
                std::ptr::null(),
                0,
                libc::MSG_DONTWAIT,
                (&raw const self.next_hop).cast(),
                20,
            )
        };
        count
    }
}

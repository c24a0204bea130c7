//! Raw sockets: UDP datagrams from a remote host's address, ICMP errors and injected packets.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use etherparse::{
    Icmpv4Header, Icmpv6Header, IpNumber, IpSlice, Ipv4Header, Ipv6Header, UdpHeader,
};
use nestgate_flow::{IcmpError, build_udp_packet, fragment_udp_packet};
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowTuple, Timestamp};
use socket2::{Protocol, SockFilter, Socket, Type};
use tracing::{debug, warn};

use super::SocketOptions;
use crate::intercept::{
    BYPASS_MARK, PROXY_MARK, REPLY_MARK, VIDEO_RECORD_LENGTH, VOICE_RECORD_LENGTH,
};
use crate::socket::{
    Datagram, create_socket, send_before, set_buffer_sizes, set_option, set_transparent,
};

/// The most bytes of a packet that an ICMP error quotes; it then fits in 576 bytes (RFC 1812).
const MAX_QUOTE_LENGTH: usize = 520;
/// Bytes of send buffer. Datagrams occupy it only until the device has sent them.
const KERNEL_BUFFER_SIZE: i32 = 1 << 20;
/// The hop limit in a reconstructed header.
const QUOTED_HOP_LIMIT: u8 = 64;

/// Send-only sockets, indexed by `is_ipv6`; `None` without `CAP_NET_RAW` or that family.
pub(crate) struct RawSockets {
    /// Their mark makes nftables record the flow, so that its answers are proxied.
    udp: [Option<Socket>; 2],
    unrecorded_udp: [Option<Socket>; 2],
    icmp: [Option<Socket>; 2],
    injection: [Option<Socket>; 2],
    /// Sends whole IP packets to applications, at a gateway that does not preserve sources.
    packets: [Option<Socket>; 2],
    /// Sends IPv6 fragments. `IPV6_MTU` has no effect on a packet that fits its interface.
    fragments: Option<Socket>,
}

/// `sockets` are indexed by `is_ipv6`.
fn send_ip_packet(sockets: &[Option<Socket>; 2], packet: &[u8]) {
    let Ok(ip) = IpSlice::from_slice(packet) else { return };
    let destination = ip.destination_addr();
    let Some(socket) = &sockets[usize::from(destination.is_ipv6())] else { return };
    if let Err(error) = socket.send_to(packet, &SocketAddr::new(destination, 0).into()) {
        debug!(%destination, %error, "cannot send an IP packet");
    }
}

impl RawSockets {
    pub(super) fn open(options: SocketOptions) -> io::Result<Self> {
        let (v4, v6) = (Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into());
        let icmp_v4 = open_raw_socket(v4, Protocol::ICMPV4, options.get_mark()).inspect_err(
            |error| warn!(%error, "refused datagrams get no ICMP error: CAP_NET_RAW is missing"),
        );
        let icmp = [icmp_v4.ok(), open_raw_socket(v6, Protocol::ICMPV6, options.get_mark()).ok()];
        let (mut udp, mut unrecorded_udp) = ([None, None], [None, None]);
        let mut injection = [None, None];
        let mut fragments = None;
        if options.is_intercepting {
            fragments = open_udp_socket(v6, libc::IPPROTO_RAW.into(), REPLY_MARK).ok();
            let open = |family| open_raw_socket(family, libc::IPPROTO_RAW.into(), Some(PROXY_MARK));
            injection = [Some(open(v4)?), open(v6).ok()];
            for (sockets, mark) in [(&mut udp, REPLY_MARK), (&mut unrecorded_udp, BYPASS_MARK)] {
                let open = |family| open_udp_socket(family, Protocol::UDP, mark);
                *sockets = [Some(open(v4)?), open(v6).ok()];
            }
        }
        let packets = [v4, v6].map(|family| {
            let open =
                || open_raw_socket(family, libc::IPPROTO_RAW.into(), options.get_mark()).ok();
            (options.is_intercepting && !options.preserves_source).then(open)?
        });
        Ok(Self { udp, unrecorded_udp, icmp, injection, packets, fragments })
    }

    /// Opens only the sockets of [`report_packet`](Self::report_packet).
    pub(crate) fn open_for_errors() -> io::Result<Self> {
        Self::open(SocketOptions::default())
    }

    /// Delivers an IP packet to the gateway's own transparent sockets, through the loopback device.
    pub(super) fn inject_packet(&self, packet: &[u8]) {
        send_ip_packet(&self.injection, packet);
    }

    /// Sends an IP packet to a local application, with its source address unchanged.
    pub(super) fn send_packet(&self, packet: &[u8]) {
        send_ip_packet(&self.packets, packet);
    }

    /// Makes the kernel pass the later datagrams with `tuple` to the TPROXY socket of `priority`.
    pub(super) fn record_realtime_flow(&self, tuple: FlowTuple, priority: Priority) {
        let length = match priority {
            Priority::Urgent => VOICE_RECORD_LENGTH,
            Priority::Elastic => VIDEO_RECORD_LENGTH,
        };
        let Some(mut packet) = build_quoted_headers(tuple.source, tuple.destination, 0) else {
            return;
        };
        // The UDP header ends with its length and its checksum.
        let offset = packet.len() - 4;
        packet[offset..offset + 2].copy_from_slice(&length.to_be_bytes());
        self.inject_packet(&packet);
    }

    /// Like [`send_datagram`](Self::send_datagram), in IPv6 fragments of at most `mtu` bytes.
    pub(super) fn send_fragments(
        &self,
        tuple: FlowTuple,
        traffic_class: u8,
        payload: &[u8],
        mtu: u16,
        deadline: Timestamp,
    ) -> io::Result<()> {
        let socket = self.fragments.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let packet = build_udp_packet(tuple, traffic_class, 0, payload);
        let fragments =
            packet.and_then(|packet| fragment_udp_packet(&packet, mtu.into(), rand::random()));
        fragments.ok_or(io::ErrorKind::InvalidInput)?.iter().try_for_each(|fragment| {
            let datagram = Datagram {
                source: Some(tuple.source.ip()),
                destination: Some(SocketAddr::new(tuple.destination.ip(), 0)),
                payload: fragment,
                ..Datagram::default()
            };
            send_before(socket, datagram, deadline)
        })
    }

    /// Sends a datagram from `source`, which need not be local. No port is bound, so it cannot
    /// conflict with a local application, and answers still reach the TPROXY socket in order,
    /// for five minutes after a call with `records_flow`.
    pub(super) fn send_datagram(
        &self,
        FlowTuple { source, destination }: FlowTuple,
        records_flow: bool,
        traffic_class: u8,
        payload: &[u8],
        deadline: Timestamp,
    ) -> io::Result<()> {
        let sockets = if records_flow { &self.udp } else { &self.unrecorded_udp };
        let socket = sockets[usize::from(source.is_ipv6())].as_ref();
        let mut header = build_udp_header(source, destination, payload.len())?;
        let checksum = match (source.ip(), destination.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                header.calc_checksum_ipv4_raw(from.octets(), to.octets(), payload)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                header.calc_checksum_ipv6_raw(from.octets(), to.octets(), payload)
            }
            _ => return Err(io::ErrorKind::InvalidInput.into()),
        };
        header.checksum = checksum.map_err(io::Error::other)?;
        let datagram = Datagram {
            source: Some(source.ip()),
            destination: Some(SocketAddr::new(destination.ip(), 0)),
            traffic_class,
            header: &header.to_bytes(),
            payload,
        };
        send_before(socket.ok_or(io::ErrorKind::Unsupported)?, datagram, deadline)
    }

    /// Tells `source` that its datagram of `length` bytes, starting with `payload_prefix`, was not
    /// delivered.
    pub(super) fn report_datagram(
        &self,
        source: SocketAddr,
        destination: SocketAddr,
        length: usize,
        payload_prefix: &[u8],
    ) {
        if let Some(mut quote) = build_quoted_headers(source, destination, length) {
            quote.extend_from_slice(&payload_prefix[..payload_prefix.len().min(MAX_QUOTE_LENGTH)]);
            self.report_packet(source.ip(), &quote, IcmpError::HostUnreachable);
        }
    }

    /// Sends `sender` an ICMP error that quotes `packet`. The kernel would rate-limit its own.
    pub(crate) fn report_packet(&self, sender: IpAddr, packet: &[u8], error: IcmpError) {
        let Some(socket) = &self.icmp[usize::from(sender.is_ipv6())] else { return };
        let quote = &packet[..packet.len().min(MAX_QUOTE_LENGTH)];
        let header = match error.to_icmp_types() {
            (kind, _) if sender.is_ipv4() => {
                Icmpv4Header::with_checksum(kind, quote).to_bytes().to_vec()
            }
            // The kernel computes ICMPv6 checksums.
            (_, kind) => Icmpv6Header::new(kind).to_bytes().to_vec(),
        };
        let slices = [IoSlice::new(&header), IoSlice::new(quote)];
        if let Err(error) = socket.send_to_vectored(&slices, &SocketAddr::new(sender, 0).into()) {
            debug!(%sender, %error, "cannot send an ICMP error");
        }
    }
}

pub(crate) fn open_raw_socket(
    family: IpAddr,
    protocol: Protocol,
    mark: Option<u32>,
) -> io::Result<Socket> {
    let socket = create_socket(family, Type::RAW, Some(protocol), mark)?;
    let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket.attach_filter(&[drop_packet])?;
    set_buffer_sizes(&socket, KERNEL_BUFFER_SIZE)?;
    Ok(socket)
}

/// Sets `IP_RECVERR`, without which a write succeeds although the interface's queue has dropped its
/// datagram. Turning it off empties the socket's error queue.
pub(super) fn set_error_reporting(
    socket: &Socket,
    family: IpAddr,
    is_enabled: bool,
) -> io::Result<()> {
    let (level, name) = match family {
        IpAddr::V4(_) => (libc::SOL_IP, libc::IP_RECVERR),
        IpAddr::V6(_) => (libc::SOL_IPV6, libc::IPV6_RECVERR),
    };
    set_option(socket, level, name, is_enabled.into())
}

/// Clears DF in the IPv4 packets of `socket`. The sender of a proxied datagram has not set it here, and
/// would not get a packet-too-big error for its own packet.
pub(super) fn permit_fragmentation(socket: &Socket) -> io::Result<()> {
    set_option(socket, libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DONT)
}

fn open_udp_socket(loopback: IpAddr, protocol: Protocol, mark: u32) -> io::Result<Socket> {
    let socket = open_raw_socket(loopback, protocol, Some(mark))?;
    set_transparent(&socket, loopback)?;
    set_error_reporting(&socket, loopback, true)?;
    if loopback.is_ipv4() {
        permit_fragmentation(&socket)?;
    }
    // The kernel would clone every received UDP packet for an unbound raw socket.
    socket.bind(&SocketAddr::new(loopback, 0).into())?;
    Ok(socket)
}

fn build_udp_header(from: SocketAddr, to: SocketAddr, length: usize) -> io::Result<UdpHeader> {
    let length = u16::try_from(UdpHeader::LEN + length).map_err(io::Error::other)?;
    Ok(UdpHeader { source_port: from.port(), destination_port: to.port(), length, checksum: 0 })
}

/// Reconstructs the IP and UDP headers of a datagram with `length` bytes of payload.
fn build_quoted_headers(from: SocketAddr, to: SocketAddr, length: usize) -> Option<Vec<u8>> {
    let udp = build_udp_header(from, to, length).ok()?;
    let mut quote = Vec::new();
    match (from.ip(), to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let (from, to) = (from.octets(), to.octets());
            let header = Ipv4Header::new(udp.length, QUOTED_HOP_LIMIT, IpNumber::UDP, from, to);
            header.ok()?.write(&mut quote).ok()?;
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let header = Ipv6Header {
                payload_length: udp.length,
                next_header: IpNumber::UDP,
                hop_limit: QUOTED_HOP_LIMIT,
                source: from.octets(),
                destination: to.octets(),
                ..Ipv6Header::default()
            };
            quote.extend(header.to_bytes());
        }
        _ => return None,
    }
    quote.extend(udp.to_bytes());
    Some(quote)
}

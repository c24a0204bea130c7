//! Captures the IP and transport headers of packets. No payload is kept.

use std::collections::BTreeSet;
use std::io::IoSliceMut;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::time::Instant;

use anyhow::{Context, ensure};
use etherparse::LaxIpSlice;
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use nestgate_node::PacketHeaders;
use nestgate_policy::Protocol;
use nix::errno::Errno;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{ControlMessageOwned, LinkAddr, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeVal;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, Socket, Type};

use super::{CaptureOptions, MAX_CAPTURE_COUNT, MAX_CAPTURE_DURATION};
use crate::admin::SnapshotSource;
use crate::intercept::TUN_NAME_PREFIX;

/// The most bytes of a packet: IPv6 and TCP, with options.
const SNAPSHOT_LENGTH: usize = 128;
/// The link-layer header of `LINKTYPE_LINUX_SLL`, which has the direction and the sender's address.
const LINK_TYPE: u32 = 113;
const LINK_HEADER_LENGTH: usize = 16;
/// An ARP packet for IPv4 over Ethernet, and the offsets of its two IP addresses.
const ARP_LENGTH: usize = 28;
const ARP_ADDRESS_OFFSETS: [usize; 2] = [14, 24];
/// The socket's buffer holds about 1,000 packets.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

/// The result of a capture.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Capture {
    /// The interfaces that were read.
    pub interfaces: BTreeSet<String>,
    /// The packets in `pcap`.
    pub packet_count: u32,
    /// The packets that the kernel dropped because the capture was too slow, selected or not.
    pub dropped_count: u32,
    /// A pcap file.
    pub pcap: Vec<u8>,
}

pub(super) fn capture_headers(
    source: &SnapshotSource,
    options: &CaptureOptions,
) -> anyhow::Result<Capture> {
    let interfaces = select_interfaces(options, &source.list_uplink_interfaces())?;
    let indexes = interfaces.iter().map(|name| if_nametoindex(name.as_str()));
    let indexes = indexes.collect::<Result<Vec<_>, _>>()?;
    let socket = open_socket(&indexes).context(
        "cannot open a packet socket; it needs CAP_NET_RAW, and AF_PACKET in the systemd unit",
    )?;
    // The magic number, version 2.4, two reserved fields, the snapshot length and the link type.
    let header =
        [0xa1b2_c3d4, 2 << 16 | 4, 0, 0, (LINK_HEADER_LENGTH + SNAPSHOT_LENGTH) as u32, LINK_TYPE];
    let pcap = header.map(u32::to_be_bytes).concat();
    let mut capture = Capture { interfaces, pcap, ..Capture::default() };
    let deadline = Instant::now() + options.duration.min(MAX_CAPTURE_DURATION);
    let mut control = nix::cmsg_space!(TimeVal, u32);
    while capture.packet_count < options.max_count.min(MAX_CAPTURE_COUNT)
        && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        && timeout.as_millis() > 0
    {
        socket.set_read_timeout(Some(timeout))?;
        let mut packet = [0; SNAPSHOT_LENGTH];
        let buffers = &mut [IoSliceMut::new(&mut packet)];
        let flags = MsgFlags::MSG_TRUNC;
        let message =
            match recvmsg::<LinkAddr>(socket.as_raw_fd(), buffers, Some(&mut control), flags) {
                Err(Errno::EAGAIN | Errno::EINTR) => continue,
                result => result?,
            };
        let mut time = TimeVal::new(0, 0);
        for item in message.cmsgs()? {
            match item {
                ControlMessageOwned::ScmTimestamp(timestamp) => time = timestamp,
                ControlMessageOwned::RxqOvfl(count) => capture.dropped_count = count,
                _ => {}
            }
        }
        // The socket received from every interface until it had its filter.
        let is_selected = |link: &LinkAddr| indexes.contains(&(link.ifindex() as u32));
        let (length, Some(link)) = (message.bytes, message.address.filter(is_selected)) else {
            continue;
        };
        let packet = &packet[..length.min(SNAPSHOT_LENGTH)];
        if let Some(headers) = select_headers(options, u16::from_be(link.protocol()), packet) {
            capture.append_packet(time, &link, headers, length);
        }
    }
    Ok(capture)
}

impl Capture {
    fn append_packet(&mut self, time: TimeVal, link: &LinkAddr, headers: &[u8], length: usize) {
        let [kept_length, length] =
            [headers.len(), length].map(|it| (LINK_HEADER_LENGTH + it) as u32);
        let record = [time.tv_sec() as u32, time.tv_usec() as u32, kept_length, length];
        self.pcap.extend(record.map(u32::to_be_bytes).concat());
        let link_fields = [link.pkttype().into(), link.hatype(), link.halen() as u16];
        self.pcap.extend(link_fields.map(u16::to_be_bytes).concat());
        self.pcap.extend(link.as_ref().sll_addr);
        self.pcap.extend(link.protocol().to_ne_bytes());
        self.pcap.extend(headers);
        self.packet_count += 1;
    }
}

/// By default, the interfaces with an address that is not link-local, which leaves out a bridge's ports.
fn select_interfaces(
    options: &CaptureOptions,
    uplinks: &[String],
) -> anyhow::Result<BTreeSet<String>> {
    let (mut all, mut selected) = (BTreeSet::new(), BTreeSet::new());
    for entry in getifaddrs()? {
        // An IPv4 address can have a label of the form `INTERFACE:ALIAS`.
        let name = entry.interface_name.split(':').next().unwrap_or_default().to_owned();
        let is_lan_address = entry.address.is_some_and(|address| {
            let ipv6 = address.as_sockaddr_in6().map(|address| address.ip());
            address.as_sockaddr_in().is_some_and(|address| !address.ip().is_loopback())
                || ipv6.is_some_and(|ip| !ip.is_loopback() && !ip.is_unicast_link_local())
        });
        let is_lan =
            is_lan_address && !uplinks.contains(&name) && !name.starts_with(TUN_NAME_PREFIX);
        if options.interface.as_ref().map_or(is_lan, |interface| *interface == name) {
            selected.insert(name.clone());
        }
        all.insert(name);
    }
    ensure!(
        !selected.is_empty(),
        "found no {}; pass --interface with one of: {}",
        options.interface.as_ref().map_or("LAN interface".into(), |it| format!("interface {it}")),
        Vec::from_iter(all).join(", ")
    );
    Ok(selected)
}

/// The kernel drops the packets of other interfaces, so that the uplinks' traffic costs little.
fn open_socket(interface_indexes: &[u32]) -> anyhow::Result<Socket> {
    let protocol = i32::from((libc::ETH_P_ALL as u16).to_be());
    let socket = Socket::new(Domain::PACKET, Type::DGRAM, Some(protocol.into()))?;
    let build_instruction =
        |code: u32, skip_if_false, value| SockFilter::new(code as u16, 0, skip_if_false, value);
    let index_offset = (libc::SKF_AD_OFF + libc::SKF_AD_IFINDEX) as u32;
    let mut program = vec![build_instruction(BPF_LD | BPF_W | BPF_ABS, 0, index_offset)];
    for &index in interface_indexes {
        program.push(build_instruction(BPF_JMP | BPF_JEQ | BPF_K, 1, index));
        program.push(build_instruction(BPF_RET | BPF_K, 0, u32::MAX));
    }
    program.push(build_instruction(BPF_RET | BPF_K, 0, 0));
    socket.attach_filter(&program)?;
    setsockopt(&socket, sockopt::RcvBufForce, &RECEIVE_BUFFER_BYTES)
        .or_else(|_| socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES))?;
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    setsockopt(&socket, sockopt::RxqOvfl, &1)?;
    Ok(socket)
}

/// The headers of `packet`, if `options` select it. Of an unknown protocol nothing is kept.
fn select_headers<'a>(
    options: &CaptureOptions,
    ether_type: u16,
    packet: &'a [u8],
) -> Option<&'a [u8]> {
    let (header_length, hosts, ports) = match i32::from(ether_type) {
        libc::ETH_P_IP | libc::ETH_P_IPV6 => parse_ip_packet(packet).unwrap_or_default(),
        libc::ETH_P_ARP => {
            let read_address =
                |offset: usize| Some(IpAddr::from(*packet.get(offset..)?.first_chunk::<4>()?));
            (ARP_LENGTH, ARP_ADDRESS_OFFSETS.map(read_address), None)
        }
        _ => Default::default(),
    };
    let is_selected = options.host.is_none_or(|host| hosts.contains(&Some(host)))
        && options.port.is_none_or(|port| ports.is_some_and(|ports| ports.contains(&port)));
    is_selected.then(|| &packet[..header_length.min(packet.len())])
}

/// The length of a packet's headers, its addresses, and its ports.
type Summary = (usize, [Option<IpAddr>; 2], Option<[u16; 2]>);

fn parse_ip_packet(packet: &[u8]) -> Option<Summary> {
    let (ip, None) = LaxIpSlice::from_slice(packet).ok()? else { return None };
    let (protocol, payload) = (Protocol(ip.payload_ip_number().0), ip.payload().payload);
    let ip_length = payload.as_ptr().addr().checked_sub(packet.as_ptr().addr())?;
    let has_ports = matches!(protocol, Protocol::TCP | Protocol::UDP);
    let tuple = PacketHeaders::parse(packet).map(|headers| headers.tuple).filter(|_| has_ports);
    // A later fragment has no ports.
    let ports =
        tuple.map(|it| [it.source.port(), it.destination.port()]).filter(|it| *it != [0; 2]);
    let transport_length = match protocol {
        Protocol::TCP if ports.is_some() => {
            payload.get(12).map_or(0, |it| usize::from(it >> 4) * 4)
        }
        Protocol::UDP if ports.is_some() => 8,
        Protocol::ICMP | Protocol::ICMPV6 if !ip.is_fragmenting_payload() => 8,
        _ => 0,
    };
    let hosts = [Some(ip.source_addr()), Some(ip.destination_addr())];
    Some((ip_length + transport_length, hosts, ports))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use etherparse::{PacketBuilder, TcpOptionElement};

    use super::*;

    #[test]
    fn no_payload_is_kept_at_any_length_or_in_a_later_fragment() {
        let options = CaptureOptions {
            interface: None,
            host: None,
            port: None,
            duration: Duration::ZERO,
            max_count: 0,
        };
        let create_ipv4 = || PacketBuilder::ipv4([10, 0, 0, 1], [10, 0, 0, 2], 9);
        let (payload, mut packets) = ([0x55; 200], [const { Vec::new() }; 4]);
        create_ipv4().udp(1, 2).write(&mut packets[0], &payload).unwrap();
        create_ipv4().icmpv4_echo_request(1, 2).write(&mut packets[1], &payload).unwrap();
        let tcp = PacketBuilder::ipv6([1; 16], [2; 16], 9).tcp(1, 2, 3, 4);
        let tcp = tcp.options(&[TcpOptionElement::MaximumSegmentSize(1400)]).unwrap();
        tcp.write(&mut packets[2], &payload).unwrap();
        packets[3] = [&packets[0][..6], &[0, 9], &packets[0][8..20], &payload].concat();
        for (packet, expected_length) in packets.iter().zip([28, 28, 64, 20]) {
            for length in 0..=SNAPSHOT_LENGTH {
                let headers = select_headers(&options, 0x0800, &packet[..length]).unwrap();
                assert!(headers.len() == expected_length || length < expected_length);
            }
        }
    }
}

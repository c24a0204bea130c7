//! Linux socket calls that `socket2` and `nix` do not cover.

mod batch;
mod deadline;
mod rights;
mod ring;
mod steering;
mod tap;

use std::fs::{File, OpenOptions};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

use libc::c_int;
use socket2::{Domain, Protocol, Socket, Type};

pub(crate) use self::batch::{
    Message, ReceiveBatch, Received, SEND_BATCH_SIZE, receive_error, send_messages,
};
pub(crate) use self::deadline::create_deadline_timer;
pub use self::deadline::{Datagram, send_before};
pub(crate) use self::rights::{MAX_DESCRIPTORS_PER_MESSAGE, receive_descriptors};
pub(crate) use self::ring::ReceiveRing;
pub(crate) use self::steering::bind_urgent_socket;
pub(crate) use self::tap::open_tap;

/// The length of `virtio_net_hdr`.
pub(crate) const TUN_HEADER_LENGTH: usize = 10;

/// Creates a non-blocking socket of the family of `address`, with an optional firewall mark.
pub(crate) fn create_socket(
    address: IpAddr,
    kind: Type,
    protocol: Option<Protocol>,
    mark: Option<u32>,
) -> io::Result<Socket> {
    let domain = Domain::for_address(SocketAddr::new(address, 0));
    let socket = Socket::new(domain, kind.nonblocking(), protocol)?;
    if let Some(mark) = mark {
        socket.set_mark(mark)?;
    }
    Ok(socket)
}

pub(crate) fn create_netlink_socket(protocol: c_int) -> io::Result<Socket> {
    Socket::new(libc::AF_NETLINK.into(), Type::RAW.nonblocking(), Some(protocol.into()))
}

/// The wildcard address of the family of `address`.
pub(crate) fn get_unspecified(address: IpAddr) -> IpAddr {
    if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// Whether a dual-stack socket that is bound to `listen` receives what is sent to `destination`.
pub(crate) fn covers_address(listen: SocketAddr, destination: SocketAddr) -> bool {
    let (listen_ip, destination_ip) = (listen.ip().to_canonical(), destination.ip().to_canonical());
    let is_wildcard =
        listen_ip.is_unspecified() && (listen_ip.is_ipv6() || destination_ip.is_ipv4());
    let get_link = |address| match address {
        SocketAddr::V6(it) if it.ip().is_unicast_link_local() => NonZero::new(it.scope_id()),
        _ => None,
    };
    let is_same_link = get_link(listen).zip(get_link(destination)).is_none_or(|it| it.0 == it.1);
    listen.port() == destination.port()
        && (is_wildcard || (listen_ip == destination_ip && is_same_link))
}

/// Like [`covers_address`], for the socket of a forward, which follows `net.ipv6.bindv6only`.
pub(crate) fn covers_forward_address(listen: SocketAddr, destination: SocketAddr) -> bool {
    let is_ipv6_only =
        || std::fs::read("/proc/sys/net/ipv6/bindv6only").is_ok_and(|it| it.starts_with(b"1"));
    let is_other_family =
        listen.ip().to_canonical().is_ipv6() && destination.ip().to_canonical().is_ipv4();
    covers_address(listen, destination) && !(is_other_family && is_ipv6_only())
}

/// Converts an IPv4-mapped address to IPv4, and clears the IPv6 flow label.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    if let SocketAddr::V6(address) = &mut address {
        address.set_flowinfo(0);
    }
    address.set_ip(address.ip().to_canonical());
    address
}

/// The address of an IP socket address.
pub(crate) fn to_ip_address(address: &socket2::SockAddr) -> io::Result<SocketAddr> {
    let address = address.as_socket().ok_or(io::ErrorKind::InvalidData)?;
    Ok(canonicalize_address(address))
}

/// Sets a socket option whose value is an integer.
#[expect(unsafe_code)]
pub(crate) fn set_option(
    socket: &Socket,
    level: c_int,
    name: c_int,
    value: c_int,
) -> io::Result<()> {
    let length = size_of::<c_int>() as libc::socklen_t;
    // SAFETY: the pointer and the length describe `value`, which outlives the call.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), length)
    };
    check_result(result).map(drop)
}

/// Lets a socket use, and accept traffic for, addresses that are not local.
pub(crate) fn set_transparent(socket: &Socket, family: IpAddr) -> io::Result<()> {
    if family.is_ipv4() {
        socket.set_ip_transparent_v4(true)
    } else {
        socket.set_ip_transparent_v6(true)
    }
}

/// Sets the DSCP of the packets that a socket sends.
pub(crate) fn set_dscp(socket: &Socket, family: IpAddr, dscp: u8) -> io::Result<()> {
    let traffic_class = u32::from(dscp << 2);
    if family.is_ipv4() {
        socket.set_tos_v4(traffic_class)
    } else {
        socket.set_tclass_v6(traffic_class)
    }
}

/// Sets both buffer sizes. Without `CAP_NET_ADMIN` in the initial user namespace, the kernel
/// limits them to `net.core.rmem_max` and `net.core.wmem_max`.
pub(crate) fn set_buffer_sizes(socket: &Socket, size: c_int) -> io::Result<()> {
    let options =
        [(libc::SO_RCVBUFFORCE, libc::SO_RCVBUF), (libc::SO_SNDBUFFORCE, libc::SO_SNDBUF)];
    for (forced, limited) in options {
        set_option(socket, libc::SOL_SOCKET, forced, size)
            .or_else(|_| set_option(socket, libc::SOL_SOCKET, limited, size))?;
    }
    Ok(())
}

/// The sequence numbers that the TCP peer has not acknowledged (`SIOCOUTQ`). A FIN counts as one.
pub(crate) fn get_unacknowledged_length(socket: &Socket) -> io::Result<u64> {
    Ok(query_socket(socket, SocketQuery::UnacknowledgedLength)? as u64)
}

/// The messages that the kernel has not queued on `socket`, modulo 2^32.
#[expect(unsafe_code)]
pub(crate) fn count_dropped_messages(socket: &Socket) -> u32 {
    let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `values`. A failure leaves zeros.
    unsafe {
        let value = values.as_mut_ptr().cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO, value, &mut length)
    };
    values[libc::SK_MEMINFO_DROPS as usize]
}

/// The kernel's statistics of a TCP socket.
#[expect(unsafe_code)]
pub(crate) fn get_tcp_info(socket: &Socket) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeros is a valid `tcp_info`, and the kernel writes at most `length` bytes to it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let value = (&raw mut info).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, value, &mut length);
        info
    }
}

/// Whether the next byte to read is TCP out-of-band data.
pub(crate) fn is_at_out_of_band_mark(socket: &Socket) -> bool {
    query_socket(socket, SocketQuery::AtUrgentMark).is_ok_and(|value| value != 0)
}

/// The bytes in the receive queue of a TCP socket that is not listening.
pub(crate) fn get_unread_length(socket: &Socket) -> usize {
    query_socket(socket, SocketQuery::UnreadLength).map_or(0, |length| length as usize)
}

/// `SIOCINQ`, `SIOCOUTQ` and `SIOCATMARK`, from `linux/sockios.h`.
enum SocketQuery {
    UnreadLength = libc::FIONREAD as isize,
    UnacknowledgedLength = libc::TIOCOUTQ as isize,
    AtUrgentMark = 0x8905,
}

#[expect(unsafe_code)]
fn query_socket(socket: &Socket, query: SocketQuery) -> io::Result<c_int> {
    let mut value: c_int = 0;
    // SAFETY: each of these requests writes one `c_int`.
    check_result(unsafe { libc::ioctl(socket.as_raw_fd(), query as _, &raw mut value) })?;
    Ok(value)
}

/// The DSCP of the SYN of a connection whose listener has `TCP_SAVE_SYN`; 0 after a SYN cookie.
#[expect(unsafe_code)]
pub(crate) fn get_syn_dscp(socket: &Socket) -> u8 {
    let mut headers = [0u8; 512];
    let mut length = headers.len() as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `headers`. A failure leaves zeros.
    unsafe {
        let value = headers.as_mut_ptr().cast();
        libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_SAVED_SYN, value, &mut length)
    };
    match headers[0] >> 4 {
        6 => (headers[0] & 0x0f) << 2 | headers[1] >> 6,
        _ => headers[1] >> 2,
    }
}

/// Creates a non-blocking TUN device, which exists until the file is closed. A `virtio_net_hdr`
/// precedes each packet.
#[expect(unsafe_code)]
pub(crate) fn create_tun_device(name: &str) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: all zeros is a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *target = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags =
        (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as libc::c_short;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`.
    check_result(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
    Ok(file)
}

/// Sets the offloads of a TUN device to `flags`, which are `TUN_F_` values.
#[expect(unsafe_code)]
pub(crate) fn set_tun_offload(device: &File, flags: u32) -> io::Result<()> {
    let flags = libc::c_ulong::from(flags);
    // SAFETY: TUNSETOFFLOAD takes its argument by value.
    check_result(unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, flags) }).map(drop)
}

fn check_result(result: c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

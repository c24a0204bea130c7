//! Selects the source port of a connection to an application.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use nestgate_policy::PortRange;
use nestgate_wire::{FlowTuple, Timestamp};
use rand::seq::IndexedRandom;
use socket2::Socket;

use crate::socket::{get_unspecified, set_option, set_transparent};

/// The most ports that one `connect` tries. When `TIME_WAIT` holds most ports toward one server, a
/// search of the whole range takes milliseconds, in which the worker forwards no voice.
const WINDOW_LENGTH: u16 = 256;
/// The windows tried before the whole range. A window can lie within `ip_local_reserved_ports`.
const MAX_WINDOW_ATTEMPTS: usize = 8;
/// The random ports tried for a device's address. With 90% of them in use, 0.1% of connections fail.
const MAX_PORT_ATTEMPTS: usize = 64;
/// The part of the ephemeral range in which a connection may replace one in `TIME_WAIT`. The kernel gives
/// a port that was bound explicitly to no other program's `connect`.
const REUSE_DIVISOR: usize = 4;
/// From `linux/in.h`. It also applies to IPv6 sockets.
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;
/// The time between searches for connections outside `device_ports`. It is that of `TIME_WAIT`.
const SCAN_INTERVAL: Duration = Duration::from_secs(60);

/// The result of [`SourcePorts::connect_from_device`].
pub(super) enum PortSelection {
    Connecting(Socket),
    /// It is not known yet whether another connector uses this port.
    Pending(u16),
}

pub(super) struct SourcePorts {
    /// The ports of connections that have a far device's address.
    pub(super) device_ports: RangeInclusive<u16>,
    /// Covers `device_ports` and the ports of all those connections, also in `TIME_WAIT`. `None`
    /// before the first search, as an upgrade hands over connections with any port.
    used_ports: Option<RangeInclusive<u16>>,
    /// Covers those that have been open at some time since the latest search.
    recent_ports: RangeInclusive<u16>,
    /// No search precedes the first policy. It would claim all ports for two intervals, and each
    /// connection of the pool would then wait for this connector's answer.
    scan_at: Timestamp,
    /// Replies to a port of `routed_tcp_ports` would be routed, and never reach the socket.
    excluded_ports: Vec<PortRange>,
    /// The first ports of the windows in the host's ephemeral range, as of the gateway's start;
    /// `None` if the range is unknown or short.
    window_starts: Option<RangeInclusive<u16>>,
    /// The ports to bind when `TIME_WAIT` fills the ephemeral range.
    reusable_ports: Vec<u16>,
}

impl SourcePorts {
    pub(super) fn new(excluded_ports: Vec<PortRange>) -> Self {
        let window_starts = read_port_range().and_then(|text| parse_window_starts(&text));
        let reserved_ports = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_reserved_ports");
        let mut reusable_ports = read_ephemeral_ports()
            .map(|ports| list_reusable_ports(ports, &reserved_ports.unwrap_or_default()))
            .unwrap_or_default();
        reusable_ports.retain(|port| !excluded_ports.iter().any(|it| it.contains(*port)));
        Self {
            device_ports: 1..=u16::MAX,
            used_ports: None,
            recent_ports: 1..=u16::MAX,
            scan_at: Timestamp::MAX,
            excluded_ports,
            window_starts,
            reusable_ports,
        }
    }

    pub(super) fn set_device_ports(&mut self, ports: RangeInclusive<u16>) {
        if let Some(used_ports) = &mut self.used_ports {
            *used_ports = extend_range(used_ports, [*ports.start(), *ports.end()]);
            self.recent_ports = extend_range(&self.recent_ports, [*ports.start(), *ports.end()]);
        } else {
            (self.recent_ports, self.scan_at) = (ports.clone(), Timestamp::ZERO);
        }
        self.device_ports = ports;
    }

    /// Returns a range that covers the ports of all connections that have a far device's address.
    /// `list_open_ports` returns those of the open ones.
    pub(super) fn update_used_ports(
        &mut self,
        now: Timestamp,
        list_open_ports: impl FnOnce() -> Vec<u16>,
    ) -> RangeInclusive<u16> {
        if now >= self.scan_at && self.used_ports.as_ref() != Some(&self.device_ports) {
            self.scan_at = now + SCAN_INTERVAL;
            let open_ports = extend_range(&self.device_ports, list_open_ports());
            let bounds = [*open_ports.start(), *open_ports.end()];
            self.used_ports = Some(extend_range(&self.recent_ports, bounds));
            self.recent_ports = open_ports;
        }
        self.used_ports.clone().unwrap_or(1..=u16::MAX)
    }

    /// Starts a connection from the address in `tuple.source`, and from its port if that is one of
    /// `device_ports` and is free. An explicit `bind` is independent of the ephemeral range.
    /// `is_unique` says whether no other connector uses a port, if that is known.
    pub(super) fn connect_from_device(
        &self,
        tuple: FlowTuple,
        mut is_unique: impl FnMut(u16) -> Option<bool>,
        create_socket: impl Fn() -> io::Result<Socket>,
    ) -> io::Result<PortSelection> {
        let original = Some(tuple.source.port()).filter(|port| self.device_ports.contains(port));
        // Servers such as NFS trust a client whose port is below 1024.
        let last = *self.device_ports.end();
        let first = (*self.device_ports.start()).max(1024).min(last);
        let random = std::iter::repeat_with(|| rand::random_range(first..=last));
        let ports = original.into_iter().chain(random.take(MAX_PORT_ATTEMPTS));
        let ports = ports.filter(|port| !self.excluded_ports.iter().any(|it| it.contains(*port)));
        let mut pending_port = None;
        let ports = ports.map_while(|port| {
            let is_unique = is_unique(port);
            pending_port = is_unique.is_none().then_some(port);
            Some(is_unique?.then_some(port))
        });
        let result = connect_first_available(
            tuple.destination,
            ports.flatten().map(|port| {
                let socket = create_socket()?;
                set_transparent(&socket, tuple.source.ip())?;
                socket.set_reuse_address(true)?;
                socket.bind(&SocketAddr::new(tuple.source.ip(), port).into())?;
                Ok(socket)
            }),
        );
        pending_port
            .map_or(result.map(PortSelection::Connecting), |it| Ok(PortSelection::Pending(it)))
    }

    /// Starts a connection from an address and an ephemeral port of this host.
    ///
    /// One device's closed connections can keep all ports in `TIME_WAIT`. Linux lets a socket with an
    /// explicit port replace such a connection, if that had TCP timestamps.
    pub(super) fn connect_from_host(
        &self,
        destination: SocketAddr,
        create_socket: impl Fn() -> io::Result<Socket>,
    ) -> io::Result<Socket> {
        let create_reusable_socket = || -> io::Result<Socket> {
            let socket = create_socket()?;
            socket.set_reuse_address(true)?;
            Ok(socket)
        };
        let in_windows = (0..MAX_WINDOW_ATTEMPTS)
            .map(|_| create_reusable_socket().inspect(|socket| self.restrict_search(socket)));
        let ports = std::iter::from_fn(|| self.reusable_ports.choose(&mut rand::rng()));
        let bound = ports.take(MAX_PORT_ATTEMPTS).map(|port| {
            let socket = create_reusable_socket()?;
            socket.bind(&SocketAddr::new(get_unspecified(destination.ip()), *port).into())?;
            Ok(socket)
        });
        let in_whole_range = std::iter::once_with(create_reusable_socket);
        connect_first_available(destination, in_windows.chain(bound).chain(in_whole_range))
    }

    /// Restricts `socket` to a random window of the ephemeral range.
    fn restrict_search(&self, socket: &Socket) {
        let Some(starts) = self.window_starts.clone() else { return };
        let first = u32::from(rand::random_range(starts));
        let last = first + u32::from(WINDOW_LENGTH) - 1;
        // Before Linux 6.3 the option is unknown, and the search stays unbounded.
        _ = set_option(socket, libc::SOL_IP, IP_LOCAL_PORT_RANGE, (last << 16 | first) as i32);
    }
}

/// Connects the first of `candidates` that has a free source port.
fn connect_first_available(
    destination: SocketAddr,
    candidates: impl Iterator<Item = io::Result<Socket>>,
) -> io::Result<Socket> {
    let start_connection = |socket: Socket| match socket.connect(&destination.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    };
    let is_port_taken = |error: &io::Error| {
        matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::AddrNotAvailable)
    };
    candidates
        .map(|socket| socket.and_then(start_connection))
        .find(|result| !result.as_ref().is_err_and(is_port_taken))
        .unwrap_or_else(|| Err(io::Error::from_raw_os_error(libc::EADDRNOTAVAIL)))
}

/// The smallest range that covers `range` and `ports`.
fn extend_range(
    range: &RangeInclusive<u16>,
    ports: impl IntoIterator<Item = u16>,
) -> RangeInclusive<u16> {
    let extend =
        |range: RangeInclusive<u16>, port: u16| port.min(*range.start())..=port.max(*range.end());
    ports.into_iter().fold(range.clone(), extend)
}

/// The host's ephemeral ports, in IPv4 and IPv6.
pub(super) fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    parse_port_range(&read_port_range()?)
}

/// The last part of `ephemeral_ports`, without those in the text of `ip_local_reserved_ports`.
fn list_reusable_ports(ephemeral_ports: RangeInclusive<u16>, reserved_ports: &str) -> Vec<u16> {
    let parse_range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse::<u16>().ok()?..=last.parse().ok()?)
    };
    let reserved: Vec<_> = reserved_ports.trim().split(',').filter_map(parse_range).collect();
    let count = ephemeral_ports.len() / REUSE_DIVISOR;
    let free = ephemeral_ports.rev().filter(|port| !reserved.iter().any(|it| it.contains(port)));
    free.take(count).collect()
}

fn read_port_range() -> Option<String> {
    std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()
}

fn parse_port_range(text: &str) -> Option<RangeInclusive<u16>> {
    let mut bounds = text.split_whitespace().map(|bound| bound.parse::<u16>().ok());
    Some(bounds.next()??..=bounds.next()??)
}

fn parse_window_starts(text: &str) -> Option<RangeInclusive<u16>> {
    let (first, last) = parse_port_range(text)?.into_inner();
    let starts = first..=last.checked_sub(WINDOW_LENGTH - 1)?;
    (!starts.is_empty()).then_some(starts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_ports_cover_an_old_range_until_its_connections_have_left_time_wait() {
        let mut ports = SourcePorts::new(Vec::new());
        let update = |ports: &mut SourcePorts, seconds, open_ports: &[u16]| {
            let now = Timestamp::ZERO + Duration::from_secs(seconds);
            ports.update_used_ports(now, || open_ports.to_vec())
        };
        assert_eq!(update(&mut ports, 0, &[1500]), 1..=u16::MAX, "before the first policy");
        ports.set_device_ports(2000..=3000);
        assert_eq!(update(&mut ports, 0, &[1500]), 1500..=3000, "an inherited connection");
        ports.set_device_ports(4000..=5000);
        assert_eq!(update(&mut ports, 1, &[]), 1500..=5000);
        assert_eq!(update(&mut ports, 60, &[2500]), 1500..=5000);
        assert_eq!(update(&mut ports, 120, &[]), 2500..=5000);
        assert_eq!(update(&mut ports, 180, &[]), 4000..=5000);
    }

    #[test]
    fn reusable_ports_omit_the_reserved_ones() {
        assert_eq!(list_reusable_ports(1..=12, "\n"), [12, 11, 10]);
        assert_eq!(list_reusable_ports(1..=12, "8,10-11\n"), [12, 9, 7]);
    }

    #[test]
    fn windows_stay_inside_the_range() {
        assert_eq!(parse_window_starts("32768\t65535\n"), Some(32768..=65280));
        assert_eq!(parse_window_starts("40000\t40100\n"), None);
    }
}

//! The rules that refuse the datagrams for a TPROXY socket that its worker does not read in time.
//!
//! They would overflow the socket, and the kernel only counts such a drop. A worker sends a
//! [`Heartbeat`] per socket, as a packet that updates two sets. An empty table refuses nothing.

use std::time::Duration;

use super::PROXY_MARK;
use super::ruleset::{REJECT, build_chain};

/// The marks that identify a socket. The lower bits are `is_ipv6` and its port.
const SOCKET_MARK: u32 = 0x6e6a_0000;
const SOCKET_MARK_MASK: u32 = 0xfffe_0000;
/// Two of a worker's intervals. A socket holds the datagrams of this time at 1,000 a second.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(2);
/// The length of a heartbeat's IPv4 header.
const HEADER_LENGTH: usize = 20;
/// The defaults of `net.ipv4.icmp_msgs_per_sec` and `icmp_msgs_burst` in kernels that hide them
/// from a network namespace.
const DEFAULT_ICMP_RATE: u32 = 1000;
const DEFAULT_ICMP_BURST: u32 = 50;

/// The state of a socket. The value is the payload length of its packet, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Heartbeat {
    /// The socket takes datagrams for `HEARTBEAT_TIMEOUT`.
    Reading = 1,
    /// The kernel refuses them from now on.
    Overloaded = 2,
    /// The socket takes them without further heartbeats, which an earlier release would not send.
    Unmonitored = 3,
}

/// The mark of the heartbeats for the socket on `port`.
pub(crate) fn compute_socket_mark(is_ipv6: bool, port: u16) -> u32 {
    SOCKET_MARK | u32::from(is_ipv6) << 16 | u32::from(port)
}

/// The statements that follow `tproxy` for the socket on `port`.
pub(super) fn build_socket_verdict(is_ipv6: bool, port: u16) -> String {
    format!("meta mark set {} goto heartbeat_check", compute_socket_mark(is_ipv6, port))
}

/// The rule of the output chain that takes the heartbeats.
pub(super) fn build_output_rule() -> String {
    format!("meta mark & {SOCKET_MARK_MASK} == {SOCKET_MARK} ip daddr 127.0.0.1 goto heartbeat")
}

/// The sets and chains.
pub(super) fn build_heartbeat_items() -> Vec<String> {
    let build_set = |name, timeout_s| {
        format!(
            "set {name} {{ type mark; flags dynamic, timeout; timeout {timeout_s}s; size 4096; }}"
        )
    };
    let updates = [
        (Heartbeat::Reading, "update @reading_sockets"),
        (Heartbeat::Reading, "update @monitored_sockets"),
        (Heartbeat::Overloaded, "delete @reading_sockets"),
        (Heartbeat::Unmonitored, "delete @monitored_sockets"),
    ];
    let mut updates = Vec::from(updates.map(|(heartbeat, statement)| {
        format!("ip length {} {statement} {{ meta mark }}", HEADER_LENGTH + heartbeat as usize)
    }));
    updates.push("drop".to_owned());
    // Beyond its limits, the kernel would drop a datagram without an error. The socket takes those.
    let rate = (read_icmp_limit("icmp_msgs_per_sec", DEFAULT_ICMP_RATE) / 10 * 9).max(1);
    let burst = (read_icmp_limit("icmp_msgs_burst", DEFAULT_ICMP_BURST) / 2).max(1);
    let checks = [
        format!(
            "meta mark != @reading_sockets meta mark @monitored_sockets limit rate {rate}/second burst {burst} packets {REJECT}"
        ),
        format!("meta mark set {PROXY_MARK} accept"),
    ];
    vec![
        build_set("reading_sockets", HEARTBEAT_TIMEOUT.as_secs()),
        build_set("monitored_sockets", 7 * 24 * 3600),
        build_chain("heartbeat", None, &updates),
        build_chain("heartbeat_check", None, &checks),
    ]
}

fn read_icmp_limit(name: &str, default: u32) -> u32 {
    let text = std::fs::read_to_string(format!("/proc/sys/net/ipv4/{name}"));
    text.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(default)
}

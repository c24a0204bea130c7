//! Receives real-time datagrams from a bridge, through netfilter's packet log (NFLOG).
//!
//! With `bridge-nf-call-iptables=1`, the prerouting hook runs inside the bridge, and the IP layer then
//! discards the socket that TPROXY has selected. A TUN device has no receive timestamps; the log has.

use std::io;

use nestgate_node::PacketHeaders;
use netlink_packet_core::{NLM_F_ACK, NlasIterator};
use socket2::Socket;

use super::datagram::Arrival;
use crate::netlink::{HEADER_LENGTH, build_attribute, exchange_message};
use crate::socket::create_netlink_socket;

/// The length of `nfgenmsg`.
const FAMILY_HEADER_LENGTH: usize = 4;

/// Opens a socket that gets one message for each packet that a rule logs to `group`.
pub(super) fn open_packet_log(group: u16) -> io::Result<Socket> {
    let socket = create_netlink_socket(libc::NETLINK_NETFILTER)?;
    let request = [
        &[libc::AF_UNSPEC as u8, 0][..],
        &group.to_be_bytes(),
        &build_attribute(libc::NFULA_CFG_CMD as u16, &[libc::NFULNL_CFG_CMD_BIND as u8]),
        &build_attribute(libc::NFULA_CFG_QTHRESH as u16, &1u32.to_be_bytes()),
    ];
    let kind = (libc::NFNL_SUBSYS_ULOG << 8 | libc::NFULNL_MSG_CONFIG) as u16;
    exchange_message(&socket, kind, NLM_F_ACK, &request.concat(), &mut [0; 64])?;
    Ok(socket)
}

pub(super) fn parse_logged_datagram(message: &[u8]) -> Option<Arrival<'_>> {
    let mut wall_nanos = None;
    // The kernel appends the packet last.
    for attribute in NlasIterator::new(message.get(HEADER_LENGTH + FAMILY_HEADER_LENGTH..)?).ok()? {
        let (kind, value) = (attribute.kind(), attribute.value());
        match (i32::from(kind), value.as_chunks().0) {
            (libc::NFULA_TIMESTAMP, &[seconds, micros]) => {
                let [seconds, micros] = [seconds, micros].map(i64::from_be_bytes);
                wall_nanos = Some(seconds * 1_000_000_000 + micros * 1000);
            }
            (libc::NFULA_PAYLOAD, _) => {
                let (PacketHeaders { tuple, traffic_class, .. }, payload) =
                    PacketHeaders::parse_datagram(value)?;
                return Some(Arrival { tuple, wall_nanos, traffic_class, payload });
            }
            _ => {}
        }
    }
    None
}

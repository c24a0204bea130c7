//! Requests to the kernel's connection tracking table (`linux/netfilter/nfnetlink_conntrack.h`).

use std::io;
use std::net::IpAddr;

use nestgate_wire::FlowTuple;
use socket2::Socket;

use super::{
    ATTRIBUTES_OFFSET, BUFFER_SIZE, HEADER_LENGTH, build_attribute, dump_messages,
    exchange_message, find_attribute, find_number,
};
use crate::socket::create_netlink_socket;

const GET_ENTRY: u16 = (libc::NFNL_SUBSYS_CTNETLINK as u16) << 8 | 1;
const DELETE_ENTRY: u16 = GET_ENTRY + 1;

const CTA_TUPLE_ORIG: u16 = 1;
const CTA_TUPLE_REPLY: u16 = 2;
const CTA_STATUS: u16 = 3;
const CTA_PROTOINFO: u16 = 4;
const CTA_TIMEOUT: u16 = 7;
const CTA_ID: u16 = 12;
const CTA_ZONE: u16 = 18;
const CTA_TUPLE_IP: u16 = 1;
const CTA_TUPLE_PROTO: u16 = 2;
const CTA_TUPLE_ZONE: u16 = 3;
/// The source and the destination, indexed by `is_ipv6`.
const CTA_IP_ADDRESSES: [[u16; 2]; 2] = [[1, 2], [3, 4]];
const CTA_PROTO_NUM: u16 = 1;
const CTA_PROTO_SRC_PORT: u16 = 2;
const CTA_PROTO_DST_PORT: u16 = 3;
const CTA_PROTOINFO_TCP: u16 = 1;
const CTA_PROTOINFO_TCP_STATE: u16 = 1;
const CTA_PROTOINFO_TCP_WSCALE_ORIGINAL: u16 = 2;
/// `TCP_CONNTRACK_TIME_WAIT` and `TCP_CONNTRACK_CLOSE`.
const CLOSED_TCP_STATES: [u8; 2] = [7, 8];
const IPS_SEEN_REPLY: u32 = 1 << 1;
const IPS_SRC_NAT: u32 = 1 << 4;

/// What the kernel knows about one flow.
pub(crate) struct ConntrackEntry {
    pub(crate) has_reply: bool,
    /// The seconds until the entry expires. Each packet of the flow renews them.
    pub(crate) timeout_s: u32,
    /// The window scale of a TCP connection's opener.
    pub(crate) window_scale: Option<u8>,
}

/// A ctnetlink socket. The kernel answers within the system calls, so nothing waits.
pub(crate) struct ConntrackSocket(Socket);

impl ConntrackSocket {
    pub(crate) fn open() -> io::Result<Self> {
        create_netlink_socket(libc::NETLINK_NETFILTER).map(Self)
    }

    /// The entry whose original direction has `protocol`, `tuple` and `zone`. It finds no ICMP flow.
    pub(crate) fn find_entry(
        &self,
        protocol: u8,
        FlowTuple { source, destination }: FlowTuple,
        zone: u16,
    ) -> Option<ConntrackEntry> {
        let encode_address = |kind, ip| match ip {
            IpAddr::V4(ip) => build_attribute(kind, &ip.octets()),
            IpAddr::V6(ip) => build_attribute(kind, &ip.octets()),
        };
        let [source_kind, destination_kind] = CTA_IP_ADDRESSES[usize::from(source.is_ipv6())];
        let addresses = [
            encode_address(source_kind, source.ip()),
            encode_address(destination_kind, destination.ip()),
        ];
        let ports = [
            build_attribute(CTA_PROTO_NUM, &[protocol]),
            build_attribute(CTA_PROTO_SRC_PORT, &source.port().to_be_bytes()),
            build_attribute(CTA_PROTO_DST_PORT, &destination.port().to_be_bytes()),
        ];
        let tuple = [
            build_nested(CTA_TUPLE_IP, &addresses.concat()),
            build_nested(CTA_TUPLE_PROTO, &ports.concat()),
            build_attribute(CTA_TUPLE_ZONE, &zone.to_be_bytes()),
        ];
        let family = if source.is_ipv6() { libc::AF_INET6 } else { libc::AF_INET };
        let request = build_body(family as u8, &build_nested(CTA_TUPLE_ORIG, &tuple.concat()));
        let mut answer = [0; BUFFER_SIZE];
        let length = exchange_message(&self.0, GET_ENTRY, 0, &request, &mut answer).ok()?;
        let attributes = answer.get(ATTRIBUTES_OFFSET..length)?;
        let scale_path = [CTA_PROTOINFO, CTA_PROTOINFO_TCP, CTA_PROTOINFO_TCP_WSCALE_ORIGINAL];
        Some(ConntrackEntry {
            has_reply: find_number(attributes, CTA_STATUS)? & IPS_SEEN_REPLY != 0,
            timeout_s: find_number(attributes, CTA_TIMEOUT)?,
            window_scale: find_nested(attributes, &scale_path).and_then(|it| it.first().copied()),
        })
    }

    /// Deletes the entries that translate the source of a flow whose destination, after any
    /// translation, satisfies `is_selected`. Returns their number.
    pub(crate) fn delete_source_translations(
        &self,
        is_selected: impl Fn(IpAddr) -> bool,
    ) -> io::Result<usize> {
        let mut deletions = Vec::new();
        self.dump_source_translations(|(family, attributes)| {
            if find_addresses(family, attributes, CTA_TUPLE_REPLY)
                .is_some_and(|it| is_selected(it[0]))
            {
                deletions.extend(build_deletion(family, attributes));
            }
        })?;
        self.send_deletions(&deletions)
    }

    /// Deletes the entries of closed TCP connections, and returns their number. Passes the opener
    /// of every other entry.
    pub(crate) fn delete_closed_entries(
        &self,
        mut handle_opener: impl FnMut(IpAddr),
    ) -> io::Result<usize> {
        let mut deletions = Vec::new();
        dump_messages(&self.0, GET_ENTRY, &build_body(libc::AF_UNSPEC as u8, &[]), |message| {
            let (family, attributes) = (message[HEADER_LENGTH], &message[ATTRIBUTES_OFFSET..]);
            let state = find_nested(
                attributes,
                &[CTA_PROTOINFO, CTA_PROTOINFO_TCP, CTA_PROTOINFO_TCP_STATE],
            );
            if state.and_then(<[u8]>::first).is_some_and(|it| CLOSED_TCP_STATES.contains(it)) {
                deletions.extend(build_deletion(family, attributes));
            } else if let Some([opener, _]) = find_addresses(family, attributes, CTA_TUPLE_ORIG) {
                handle_opener(opener);
            }
        })?;
        self.send_deletions(&deletions)
    }

    fn send_deletions(&self, deletions: &[Vec<u8>]) -> io::Result<usize> {
        let (mut buffer, flags) = ([0; BUFFER_SIZE], libc::NLM_F_ACK as u16);
        for request in deletions {
            match exchange_message(&self.0, DELETE_ENTRY, flags, request, &mut buffer) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(deletions.len())
    }

    /// Passes the zone of the original direction and the translated source of each flow that has both.
    pub(crate) fn list_translated_sources(
        &self,
        mut handle_flow: impl FnMut(u16, IpAddr),
    ) -> io::Result<()> {
        self.dump_source_translations(|(family, attributes)| {
            let zone = find_nested(attributes, &[CTA_TUPLE_ORIG, CTA_TUPLE_ZONE]);
            if let Some(zone) = zone.and_then(|it| it.first_chunk())
                && let Some([_, source]) = find_addresses(family, attributes, CTA_TUPLE_REPLY)
            {
                handle_flow(u16::from_be_bytes(*zone), source);
            }
        })
    }

    /// Passes the family and the attributes of each entry that translates a source.
    fn dump_source_translations(
        &self,
        mut handle_entry: impl FnMut((u8, &[u8])),
    ) -> io::Result<()> {
        // Older kernels ignore this filter.
        let filter = build_attribute(CTA_STATUS, &IPS_SRC_NAT.to_be_bytes());
        dump_messages(&self.0, GET_ENTRY, &build_body(libc::AF_UNSPEC as u8, &filter), |message| {
            let attributes = message.get(ATTRIBUTES_OFFSET..).unwrap_or_default();
            if find_number(attributes, CTA_STATUS).is_some_and(|it| it & IPS_SRC_NAT != 0) {
                handle_entry((message[HEADER_LENGTH], attributes));
            }
        })
    }
}

/// The source and the destination in an entry's attribute `tuple`.
fn find_addresses(family: u8, attributes: &[u8], tuple: u16) -> Option<[IpAddr; 2]> {
    let is_ipv6 = family == libc::AF_INET6 as u8;
    let [source, destination] = CTA_IP_ADDRESSES[usize::from(is_ipv6)].map(|kind| {
        let octets = find_nested(attributes, &[tuple, CTA_TUPLE_IP, kind])?;
        match is_ipv6 {
            true => octets.first_chunk::<16>().copied().map(IpAddr::from),
            false => octets.first_chunk::<4>().copied().map(IpAddr::from),
        }
    });
    Some([source?, destination?])
}

/// The request that deletes an entry, and no later one with the same tuple.
fn build_deletion(family: u8, attributes: &[u8]) -> Option<Vec<u8>> {
    let mut key = build_nested(CTA_TUPLE_ORIG, find_attribute(attributes, CTA_TUPLE_ORIG)?);
    for kind in [CTA_ZONE, CTA_ID] {
        key.extend(
            find_attribute(attributes, kind).into_iter().flat_map(|it| build_attribute(kind, it)),
        );
    }
    Some(build_body(family, &key))
}

/// Puts an `nfgenmsg` before `attributes`.
fn build_body(family: u8, attributes: &[u8]) -> Vec<u8> {
    [&[family, libc::NFNETLINK_V0 as u8, 0, 0], attributes].concat()
}

fn build_nested(kind: u16, attributes: &[u8]) -> Vec<u8> {
    build_attribute(kind | libc::NLA_F_NESTED as u16, attributes)
}

fn find_nested<'a>(attributes: &'a [u8], path: &[u16]) -> Option<&'a [u8]> {
    path.iter().try_fold(attributes, |attributes, kind| find_attribute(attributes, *kind))
}

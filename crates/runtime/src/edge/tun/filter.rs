//! Selects TCP packets by their headers, with the same result in the kernel and in the worker.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use ipnet::IpNet;
use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_JEQ, BPF_JGE, BPF_JGT, BPF_JMP,
    BPF_JSET, BPF_LD, BPF_LDX, BPF_MSH, BPF_RET, BPF_RSH, BPF_W,
};
use nestgate_policy::{Policy, PortRange, Protocol, Rule};
use nestgate_wire::Class;
use socket2::SockFilter;

/// The most terms of a filter, which fit the 20 kB that older kernels give a socket's options. The
/// packets of further rules wait with bulk.
const MAX_TERM_COUNT: usize = 96;
/// A rule with more ports than this is recognized by another of its conditions.
const MAX_PORT_COUNT: usize = 1024;
const IPV6_HEADER_LENGTH: u32 = 40;
const TCP_HEADER_LENGTH: u32 = 20;
/// The "more fragments" flag and the offset in IPv4's fourth 16-bit word.
const FRAGMENT_MASK: u32 = 0x3fff;

/// The code, the instructions to skip if a test is true and if it is false, and the operand.
type Instruction = (u32, u8, u8, u32);

/// The header from which a term's offset counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Header {
    Ipv4,
    Ipv6,
    Tcp,
}

/// Holds if the 32 bits at `offset`, under `mask`, lie in `range`.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Term {
    header: Header,
    offset: u32,
    mask: u32,
    range: RangeInclusive<u32>,
}

/// Selects the unfragmented TCP packets for which one of `included` holds, and none of `excluded`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct TcpFilter {
    excluded: Vec<Term>,
    included: Vec<Term>,
}

impl TcpFilter {
    /// The filters for what `policy` may call payments or voice, and for the SYNs of other flows.
    pub(super) fn build_pair(policy: Option<&Policy>) -> [Self; 2] {
        let policies = policy.into_iter().flat_map(|it| [it].into_iter().chain(it.get_candidate()));
        let rules = policies.flat_map(|policy| &policy.document().rules).filter(|rule| {
            rule.class < Class::Video && rule.protocol.is_none_or(|it| it == Protocol::TCP)
        });
        let mut urgent = Vec::new();
        for term in rules.flat_map(list_terms) {
            if urgent.len() < MAX_TERM_COUNT && !urgent.contains(&term) {
                urgent.push(term);
            }
        }
        let syn = Term { header: Header::Tcp, offset: 12, mask: 1 << 17, range: 1..=u32::MAX };
        [
            Self { excluded: Vec::new(), included: urgent.clone() },
            Self { excluded: urgent, included: vec![syn] },
        ]
    }

    pub(super) fn is_match(&self, packet: &[u8]) -> bool {
        let read_word = |offset: u32| {
            packet
                .get(offset as usize..)
                .and_then(<[u8]>::first_chunk)
                .map(|it| u32::from_be_bytes(*it))
        };
        let (ip_header, tcp_offset) = match *packet {
            [first @ 0x40..0x50, _, _, _, _, _, _, _, _, 6, ..]
                if read_word(4).is_some_and(|word| word & FRAGMENT_MASK == 0) =>
            {
                (Header::Ipv4, 4 * u32::from(first & 0xf))
            }
            [0x60..0x70, _, _, _, _, _, 6, ..] => (Header::Ipv6, IPV6_HEADER_LENGTH),
            _ => return false,
        };
        let holds = |Term { header, offset, mask, range }: &Term| {
            let start = if *header == Header::Tcp { tcp_offset } else { 0 };
            [ip_header, Header::Tcp].contains(header)
                && read_word(start + offset).is_some_and(|word| range.contains(&(word & mask)))
        };
        read_word(tcp_offset + TCP_HEADER_LENGTH - 4).is_some()
            && self.included.iter().any(holds)
            && !self.excluded.iter().any(holds)
    }

    /// The classic BPF program for a packet socket. It also rejects what the worker has written.
    pub(super) fn build_program(&self) -> Vec<SockFilter> {
        let ipv4 = [
            build_statement(BPF_LD | BPF_H | BPF_ABS, 6),
            build_jump(BPF_JSET, FRAGMENT_MASK, 0, 1),
            build_statement(BPF_RET, 0),
            build_statement(BPF_LDX | BPF_B | BPF_MSH, 0),
        ];
        let ipv4 = [&require_byte(9, 6)[..], &ipv4, &self.build_terms(Header::Ipv4)].concat();
        let version =
            [build_statement(BPF_LD | BPF_B | BPF_ABS, 0), build_statement(BPF_ALU | BPF_RSH, 4)];
        let type_offset = (libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE) as u32;
        [
            &require_byte(type_offset, libc::PACKET_OUTGOING.into())[..],
            &version,
            &[build_jump(BPF_JEQ, 4, 1, 0), build_statement(BPF_JMP, ipv4.len() as u32)],
            &ipv4,
            &require_value(6),
            &require_byte(6, 6),
            &[build_statement(BPF_LDX | BPF_IMM, IPV6_HEADER_LENGTH)],
            &self.build_terms(Header::Ipv6),
        ]
        .concat()
        .into_iter()
        .map(|(code, if_true, if_false, value)| {
            SockFilter::new(code as u16, if_true, if_false, value)
        })
        .collect()
    }

    /// The instructions for a packet with `ip_header`, whose length is in the index register.
    fn build_terms(&self, ip_header: Header) -> Vec<Instruction> {
        // A load beyond the packet's end rejects the packet.
        let mut program = vec![build_statement(BPF_LD | BPF_W | BPF_IND, TCP_HEADER_LENGTH - 4)];
        for (terms, length) in [(&self.excluded, 0), (&self.included, u32::MAX)] {
            for term in terms.iter().filter(|it| [ip_header, Header::Tcp].contains(&it.header)) {
                let mode = if term.header == Header::Tcp { BPF_IND } else { BPF_ABS };
                program.extend([
                    build_statement(BPF_LD | BPF_W | mode, term.offset),
                    build_statement(BPF_ALU | BPF_AND, term.mask),
                    build_jump(BPF_JGE, *term.range.start(), 0, 2),
                    build_jump(BPF_JGT, *term.range.end(), 1, 0),
                    build_statement(BPF_RET, length),
                ]);
            }
        }
        program.push(build_statement(BPF_RET, 0));
        program
    }
}

/// Terms that together select at least the packets of `rule`, in both directions. They test only its
/// most selective condition. There are none for a rule that selects nearly all packets.
fn list_terms(rule: &Rule) -> Vec<Term> {
    let is_selective = |ranges: &&Vec<PortRange>| {
        let count: usize = ranges.iter().map(|it| (it.first..=it.last).len()).sum();
        (1..=MAX_PORT_COUNT).contains(&count)
    };
    if let Some(ranges) = [&rule.ports, &rule.source_ports].into_iter().find(is_selective) {
        let build_terms = |range: &PortRange| {
            [16, 0].map(|shift| Term {
                header: Header::Tcp,
                offset: 0,
                mask: 0xffff << shift,
                range: u32::from(range.first) << shift..=u32::from(range.last) << shift,
            })
        };
        return ranges.iter().flat_map(build_terms).collect();
    }
    let build_dscp_terms = |&dscp: &u8| {
        [(Header::Ipv4, 18), (Header::Ipv6, 22)].map(|(header, shift)| {
            let value = u32::from(dscp) << shift;
            Term { header, offset: 0, mask: 0x3f << shift, range: value..=value }
        })
    };
    if !rule.dscp.is_empty() {
        return rule.dscp.iter().flat_map(build_dscp_terms).collect();
    }
    let prefixes = if rule.prefixes.is_empty() { &rule.shop_prefixes } else { &rule.prefixes };
    prefixes.iter().flat_map(build_prefix_terms).collect()
}

/// Tests the last 32 bits that an IPv6 prefix covers with whole bytes.
fn build_prefix_terms(prefix: &IpNet) -> [Term; 2] {
    let start = u32::from(prefix.prefix_len()).div_ceil(8).saturating_sub(4);
    let read_word = |address| match address {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => (address.to_bits() >> (96 - 8 * start)) as u32,
    };
    let range = read_word(prefix.network())..=read_word(prefix.broadcast());
    let (header, offsets) =
        if prefix.addr().is_ipv4() { (Header::Ipv4, [12, 16]) } else { (Header::Ipv6, [8, 24]) };
    offsets.map(|it| Term { header, offset: it + start, mask: u32::MAX, range: range.clone() })
}

fn build_statement(code: u32, value: u32) -> Instruction {
    (code, 0, 0, value)
}

fn build_jump(test: u32, value: u32, skip_if_true: u8, skip_if_false: u8) -> Instruction {
    (BPF_JMP | test, skip_if_true, skip_if_false, value)
}

/// Rejects the packet unless the accumulator has `value`.
fn require_value(value: u32) -> [Instruction; 2] {
    [build_jump(BPF_JEQ, value, 1, 0), build_statement(BPF_RET, 0)]
}

fn require_byte(offset: u32, value: u32) -> [Instruction; 3] {
    let [jump, reject] = require_value(value);
    [build_statement(BPF_LD | BPF_B | BPF_ABS, offset), jump, reject]
}

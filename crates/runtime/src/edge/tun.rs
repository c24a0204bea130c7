//! The TUN device that carries routed IP packets.

use std::fs::File;
use std::io::{self, Read, Write};

use etherparse::{IpNumber, IpSlice};
use mio::{Interest, Registry};
use nestgate_node::{Edge, Refusal};
use tracing::debug;

use super::raw::{IcmpError, RawSockets};
use crate::clock::get_time;
use crate::socket::{create_tun_device, register_source};
use crate::worker::Source;

/// The most packets that one iteration of the event loop reads.
const READ_BUDGET: usize = 64;

pub(super) struct TunDevice {
    file: File,
    buffer: Vec<u8>,
    pub(super) is_readable: bool,
}

impl TunDevice {
    pub(super) fn open(registry: &Registry, name: &str) -> io::Result<Self> {
        let file = create_tun_device(name)?;
        register_source(registry, &file, Source::TunDevice.into(), Interest::READABLE)?;
        Ok(Self { file, buffer: vec![0; u16::MAX.into()], is_readable: false })
    }

    /// Routes the waiting packets, except those for which `divert_packet` returns true.
    pub(super) fn read_packets<G: Edge>(
        &mut self,
        edge: &mut G,
        raw: &RawSockets,
        mut divert_packet: impl FnMut(&mut G, &[u8]) -> bool,
    ) {
        for _ in 0..READ_BUDGET {
            if !self.is_readable {
                return;
            }
            match self.file.read(&mut self.buffer) {
                Ok(length) => {
                    let packet = &self.buffer[..length];
                    if !divert_packet(edge, packet)
                        && let Err(refusal) = edge.send_ip_packet(get_time(), packet)
                    {
                        report_refusal(raw, packet, refusal);
                    }
                }
                Err(_) => self.is_readable = false,
            }
        }
    }

    pub(super) fn write_packet(&mut self, packet: &[u8]) {
        if let Err(error) = self.file.write(packet) {
            debug!(%error, "cannot write a packet to the TUN device");
        }
    }
}

fn report_refusal(raw: &RawSockets, packet: &[u8], refusal: Refusal) {
    let error = match refusal {
        // A drop from a full queue is the congestion signal.
        Refusal::LimitReached => return,
        Refusal::TooBig { mtu } => IcmpError::TooBig { mtu },
        Refusal::NotReady | Refusal::Denied | Refusal::NoPath | Refusal::Draining => {
            IcmpError::HostUnreachable
        }
    };
    let Ok(ip) = IpSlice::from_slice(packet) else { return };
    // RFC 1812 section 4.3.2.7: no error about an ICMP error, a fragment or a multicast packet.
    let payload = ip.payload();
    let is_icmp_error = match (payload.ip_number, payload.payload.first()) {
        (IpNumber::ICMP, Some(kind)) => !matches!(kind, 0 | 8),
        (IpNumber::IPV6_ICMP, Some(kind)) => *kind < 128,
        _ => false,
    };
    if !is_icmp_error && !payload.fragmented && !ip.destination_addr().is_multicast() {
        raw.report_packet(ip.source_addr(), packet, error);
    }
}

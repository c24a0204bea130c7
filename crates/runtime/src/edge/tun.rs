//! The TUN device that carries routed IP packets.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::sync::Arc;

use etherparse::checksum::Sum16BitWords;
use mio::{Interest, Registry};
use nestgate_wire::Timestamp;
use tracing::{debug, warn};

use crate::event_source::{Source, register_source};
use crate::handover::inherit_or_open;
use crate::reverse_path::ReversePathFilter;
use crate::socket::{TUN_HEADER_LENGTH, create_tun_device, set_tun_offload};

/// The flag `VIRTIO_NET_HDR_F_NEEDS_CSUM`.
const NEEDS_CHECKSUM: u8 = 1;
/// The index of the transmit direction's `drop` among the counters of `/proc/net/dev`.
const TRANSMIT_DROP_INDEX: usize = 11;

pub(super) struct TunDevice {
    file: Arc<File>,
    name: String,
    has_offload: bool,
    /// Whether the device has that setting. A predecessor reads it until the worker starts.
    is_configured: bool,
    pub(super) is_readable: bool,
    /// A time after which all waiting packets have arrived. The device has no receive timestamps.
    empty_at: Timestamp,
    served_at: Timestamp,
    /// The latest reading of the kernel's count of packets that did not fit the device's queue.
    drop_count: Option<u64>,
    filter: ReversePathFilter,
}

impl TunDevice {
    /// With `has_offload`, a TCP packet can exceed the MTU, so it cannot be routed.
    pub(super) fn open(registry: &Registry, name: &str, has_offload: bool) -> io::Result<Self> {
        let file = inherit_or_open(format!("TUN {name}"), || create_tun_device(name))?;
        register_source(registry, &file, Source::TunDevice.into(), Interest::READABLE)?;
        let mut filter = ReversePathFilter::default();
        filter.loosen_device_filter(name);
        Ok(Self {
            filter,
            file,
            name: name.to_owned(),
            has_offload,
            is_configured: false,
            is_readable: false,
            empty_at: Timestamp::ZERO,
            served_at: Timestamp::ZERO,
            drop_count: read_drop_count(name),
        })
    }

    /// Creates the device again if another program has deleted it, and keeps its filter loose.
    pub(super) fn restore_device(&mut self, registry: &Registry) {
        self.filter.loosen_device_filter(&self.name);
        if self.file.write(&[]).is_err_and(|error| error.raw_os_error() == Some(libc::EBADFD)) {
            let result =
                Self::open(registry, &self.name, self.has_offload).map(|device| *self = device);
            warn!(
                device = self.name,
                ?result,
                "another program deleted the TUN device; creating it again"
            );
        }
    }

    /// The packets that have overflowed the device's queue since the previous call.
    pub(super) fn count_new_drops(&mut self) -> u64 {
        let Some(drop_count) = read_drop_count(&self.name) else { return 0 };
        self.drop_count
            .replace(drop_count)
            .map_or(0, |previous| drop_count.saturating_sub(previous))
    }

    /// Call it once after each poll, before reading.
    pub(super) fn start_iteration(&mut self, now: Timestamp) {
        if !std::mem::replace(&mut self.is_configured, true)
            && let Err(error) = set_tun_offload(&self.file, self.has_offload)
        {
            warn!(device = self.name, %error, "cannot set the TUN device's offloads");
        }
        if !self.is_readable {
            self.empty_at = self.served_at;
        }
        self.served_at = now;
    }

    /// Returns the next packet, and a time before its arrival.
    pub(super) fn read_packet<'a>(
        &mut self,
        buffer: &'a mut [u8],
    ) -> Option<(&'a [u8], Timestamp)> {
        let mut header = [0; TUN_HEADER_LENGTH];
        let mut slices = [IoSliceMut::new(&mut header), IoSliceMut::new(buffer)];
        let length = self.is_readable.then(|| self.file.read_vectored(&mut slices))?;
        if length.is_err() {
            self.is_readable = false;
            self.empty_at = self.served_at;
        }
        let packet = buffer.get_mut(..length.ok()?.checked_sub(TUN_HEADER_LENGTH)?)?;
        if header[0] & NEEDS_CHECKSUM != 0 {
            complete_checksum(header, packet)?;
        }
        Some((packet, self.empty_at))
    }

    pub(super) fn write_packet(&mut self, packet: &[u8]) {
        let slices = [IoSlice::new(&[0; TUN_HEADER_LENGTH]), IoSlice::new(packet)];
        if let Err(error) = self.file.write_vectored(&slices) {
            debug!(%error, "cannot write a packet to the TUN device");
        }
    }
}

/// Unlike sysfs, this file always belongs to the thread's network namespace.
fn read_drop_count(device_name: &str) -> Option<u64> {
    let text = std::fs::read_to_string("/proc/thread-self/net/dev").ok()?;
    let mut devices = text.lines().filter_map(|line| line.split_once(':'));
    let (_, counters) = devices.find(|(name, _)| name.trim_start() == device_name)?;
    counters.split_whitespace().nth(TRANSMIT_DROP_INDEX)?.parse().ok()
}

/// Does what a network card does with `csum_start` and `csum_offset`. The field holds the sum of
/// the pseudo-header.
fn complete_checksum(header: [u8; TUN_HEADER_LENGTH], packet: &mut [u8]) -> Option<()> {
    let [.., start, offset] = *header.as_chunks().0 else { return None };
    let segment = packet.get_mut(usize::from(u16::from_ne_bytes(start))..)?;
    let checksum = Sum16BitWords::new().add_slice(segment).to_ones_complement_with_no_zero();
    *segment.get_mut(usize::from(u16::from_ne_bytes(offset))..)?.first_chunk_mut()? =
        checksum.to_ne_bytes();
    Some(())
}

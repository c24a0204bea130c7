//! The TUN device that carries routed IP packets.
//!
//! The device has one queue, which a flood can fill. So two packet sockets tap it, and get copies of
//! the TCP of payments and voice, and of other SYNs, before that queue. The worker reads those
//! first, and skips the originals (`journal/routed-fast-path.md`).

mod coalescer;
mod filter;
mod header;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::Bytes;
use mio::{Interest, Registry};
use nestgate_node::SegmentLayout;
use nestgate_policy::Policy;
use nestgate_wire::Timestamp;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::SockRef;
use tracing::{debug, warn};

use self::coalescer::Coalescer;
use self::filter::TcpFilter;
use self::header::{HEADER_LENGTH, apply_header};
use crate::event_source::{Source, register_source};
use crate::handover::inherit_or_open;
use crate::reverse_path::ReversePathFilter;
use crate::socket::{create_tun_device, open_tap, set_tun_offload};

const TCP_OFFLOADS: u32 = libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6;
const UDP_OFFLOADS: u32 = libc::TUN_F_USO4 | libc::TUN_F_USO6;
/// The index of the transmit direction's `drop` among the counters of `/proc/net/dev`.
const TRANSMIT_DROP_INDEX: usize = 11;
/// The packets that the device's queue holds, by the kernel's default.
const DEVICE_QUEUE_LENGTH: usize = 500;
/// The receive buffer of a tap: about 2,000 SYNs.
const TAP_BUFFER_BYTES: usize = 1 << 20;

/// The queues from which packets are read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TunQueue {
    /// TCP that the policy may call payments or voice.
    Urgent,
    /// The other SYNs and SYN-ACKs.
    Syns,
    /// The device's own.
    Device,
}

#[derive(Default)]
struct QueueState {
    /// `None` for a tap that is not open.
    file: Option<Arc<File>>,
    is_readable: bool,
    /// A time after which all waiting packets have arrived. The device has no receive timestamps.
    empty_at: Timestamp,
    served_at: Timestamp,
}

pub(super) struct TunDevice {
    registry: Registry,
    file: Arc<File>,
    name: String,
    /// By [`TunQueue`].
    queues: [QueueState; 3],
    tap_filters: [TcpFilter; 2],
    /// The next packets of the device that may have passed other filters, and so are not skipped.
    /// TCP tolerates the duplicates.
    unfiltered_count: usize,
    coalescer: Coalescer,
    /// Whether a GSO packet was read or written. The owner resets it.
    pub(super) has_fast_flow: bool,
    /// Whether the device has its offloads and taps. A predecessor reads it until the worker starts.
    is_configured: bool,
    /// The latest reading of the kernel's count of packets that did not fit the device's queue.
    drop_count: Option<u64>,
    filter: ReversePathFilter,
}

pub(super) struct TunPacket<'a> {
    /// Empty for a packet that is skipped.
    pub(super) bytes: &'a [u8],
    /// Present for a GSO packet.
    pub(super) layout: Option<SegmentLayout>,
    /// A time before its arrival.
    pub(super) received_at: Timestamp,
}

impl TunDevice {
    pub(super) fn open(registry: &Registry, name: &str) -> io::Result<Self> {
        let file = inherit_or_open(format!("TUN {name}"), || create_tun_device(name))?;
        let token = Source::TunDevice(TunQueue::Device as usize).into();
        register_source(registry, &file, token, Interest::READABLE)?;
        let mut filter = ReversePathFilter::default();
        filter.loosen_device_filter(name);
        let queue = QueueState { file: Some(file.clone()), ..QueueState::default() };
        Ok(Self {
            registry: registry.try_clone()?,
            filter,
            file,
            name: name.to_owned(),
            queues: [QueueState::default(), QueueState::default(), queue],
            tap_filters: TcpFilter::build_pair(None),
            unfiltered_count: 0,
            coalescer: Coalescer::default(),
            has_fast_flow: false,
            is_configured: false,
            drop_count: read_drop_count(name),
        })
    }

    /// Creates the device again if another program has deleted it, and keeps its filter loose.
    pub(super) fn restore_device(&mut self) {
        self.filter.loosen_device_filter(&self.name);
        if self.file.write(&[]).is_err_and(|error| error.raw_os_error() == Some(libc::EBADFD)) {
            let tap_filters = self.tap_filters.clone();
            let result = Self::open(&self.registry, &self.name)
                .map(|device| *self = Self { tap_filters, ..device });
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

    pub(super) fn set_policy(&mut self, policy: &Policy) {
        let filters = TcpFilter::build_pair(Some(policy));
        self.is_configured &= self.tap_filters == filters;
        self.tap_filters = filters;
    }

    /// Takes the index of a [`Source::TunDevice`].
    pub(super) fn set_ready(&mut self, index: usize) {
        self.queues[index].is_readable = true;
    }

    /// Call it once after each poll, before reading.
    pub(super) fn start_iteration(&mut self, now: Timestamp) {
        for queue in &mut self.queues {
            if !queue.is_readable {
                queue.empty_at = queue.served_at;
            }
            queue.served_at = now;
        }
        if !self.queues[TunQueue::Device as usize].is_readable {
            self.unfiltered_count = 0;
        }
        if !std::mem::replace(&mut self.is_configured, true) {
            self.enable_offloads();
            if let Err(error) = self.update_taps() {
                warn!(device = self.name, %error, "cannot tap the TUN device; SYNs wait behind bulk");
                self.queues[..TunQueue::Device as usize].fill_with(QueueState::default);
            }
        }
    }

    fn enable_offloads(&mut self) {
        // Linux before 6.2 refuses the offloads for UDP.
        let result = set_tun_offload(&self.file, TCP_OFFLOADS | UDP_OFFLOADS);
        self.coalescer.has_udp_offload = result.is_ok();
        if let Err(error) = result.or_else(|_| set_tun_offload(&self.file, TCP_OFFLOADS)) {
            warn!(device = self.name, %error, "cannot set the TUN device's offloads");
        }
    }

    fn update_taps(&mut self) -> io::Result<()> {
        self.unfiltered_count = DEVICE_QUEUE_LENGTH;
        for (index, (queue, filter)) in self.queues.iter_mut().zip(&self.tap_filters).enumerate() {
            if let Some(file) = &queue.file {
                SockRef::from(file).attach_filter(&filter.build_program())?;
                continue;
            }
            let socket = open_tap(if_nametoindex(self.name.as_str())?, &filter.build_program())?;
            setsockopt(&socket, sockopt::RcvBufForce, &TAP_BUFFER_BYTES)
                .or_else(|_| socket.set_recv_buffer_size(TAP_BUFFER_BYTES))?;
            let token = Source::TunDevice(index).into();
            register_source(&self.registry, &socket, token, Interest::READABLE)?;
            queue.file = Some(Arc::new(OwnedFd::from(socket).into()));
        }
        Ok(())
    }

    /// Turns the offloads off until the next iteration, and makes all queues readable.
    pub(super) fn suspend_offloads(&mut self) {
        self.flush_writes();
        _ = set_tun_offload(&self.file, 0);
        self.is_configured = false;
        self.queues.iter_mut().for_each(|queue| queue.is_readable = true);
    }

    pub(super) fn read_packet<'a>(
        &mut self,
        queue: TunQueue,
        buffer: &'a mut [u8],
    ) -> Option<TunPacket<'a>> {
        let (state, is_device) = (&mut self.queues[queue as usize], queue == TunQueue::Device);
        state.is_readable &= state.file.is_some();
        let mut file = state.file.as_deref().filter(|_| state.is_readable)?;
        let (mut header, received_at) = ([0; HEADER_LENGTH], state.empty_at);
        let length = match file
            .read_vectored(&mut [IoSliceMut::new(&mut header), IoSliceMut::new(buffer)])
        {
            Ok(length) => length.saturating_sub(HEADER_LENGTH),
            // A tap reports once that the device was down.
            Err(error) if error.kind() == io::ErrorKind::NetworkDown => 0,
            Err(_) => {
                (state.is_readable, state.empty_at) = (false, state.served_at);
                return None;
            }
        };
        let bytes = buffer.get_mut(..length)?;
        let is_skipped = is_device && self.is_tapped(bytes);
        Some(match (!is_skipped).then(|| apply_header(header, bytes)).flatten() {
            Some(layout) => {
                self.has_fast_flow |= layout.is_some();
                TunPacket { bytes, layout, received_at }
            }
            None => TunPacket { bytes: &[], layout: None, received_at },
        })
    }

    /// Whether a tap has got a copy of `packet`, the next one of the device.
    fn is_tapped(&mut self, packet: &[u8]) -> bool {
        let is_filtered = self.unfiltered_count == 0;
        self.unfiltered_count = self.unfiltered_count.saturating_sub(1);
        is_filtered
            && self.queues[TunQueue::Urgent as usize].file.is_some()
            && self.tap_filters.iter().any(|filter| filter.is_match(packet))
    }

    /// Writes an ordinary packet, or a GSO packet with `segment_size`, at the latest in
    /// [`flush_writes`](Self::flush_writes).
    pub(super) fn write_packet(&mut self, packet: Bytes, segment_size: u16) {
        self.has_fast_flow |= segment_size != 0;
        self.coalescer.add_packet(packet, segment_size, &mut |it| write_slices(&self.file, it));
    }

    pub(super) fn flush_writes(&mut self) {
        self.coalescer.flush(&mut |slices| write_slices(&self.file, slices));
    }

    /// Whether there are packets to read or to write.
    pub(super) fn has_work(&self) -> bool {
        self.queues.iter().any(|queue| queue.is_readable) || !self.coalescer.is_empty()
    }
}

fn write_slices(mut file: &File, slices: &[IoSlice<'_>]) {
    if let Err(error) = file.write_vectored(slices) {
        debug!(%error, "cannot write a packet to the TUN device");
    }
}

/// Unlike sysfs, this file always belongs to the thread's network namespace.
fn read_drop_count(device_name: &str) -> Option<u64> {
    let text = std::fs::read_to_string("/proc/thread-self/net/dev").ok()?;
    let mut devices = text.lines().filter_map(|line| line.split_once(':'));
    let (_, counters) = devices.find(|(name, _)| name.trim_start() == device_name)?;
    counters.split_whitespace().nth(TRANSMIT_DROP_INDEX)?.parse().ok()
}

//! A ring in shared memory through which a UDP socket's datagrams arrive without a system call.
//!
//! The socket's BPF filter copies each datagram into the ring and discards the original. It runs
//! after routing and the firewall, so the ring gets exactly what the socket would.
#![expect(unsafe_code)]

mod program;

use std::cell::Cell;
use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::num::NonZero;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use nestgate_wire::packet::Priority;
use nestgate_wire::prefetch_value;
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};
use socket2::Socket;

use super::{Received, set_option};

/// By [`Priority`]: 30 ms of bulk at 6 Gbit/s, and 0.2 s of 1,000 calls in both directions. The
/// kernel requires a power of two.
const RING_SIZES: [usize; 2] = [32 << 20, 8 << 20];
/// `BPF_RINGBUF_HDR_SZ`, and `BPF_RINGBUF_BUSY_BIT` in the first word of that header.
const HEADER_SIZE: usize = 8;
const BUSY_BIT: u32 = 1 << 31;
/// The sizes of records, with their headers. The verifier admits only constant sizes. The first
/// holds a voice packet, the second a full datagram, and the last the largest GRO batch.
const RECORD_SIZES: [usize; 8] = [384, 1536, 3072, 6144, 12_288, 24_576, 49_152, MAX_RECORD_SIZE];
const MAX_RECORD_SIZE: usize = 65_600;

/// What the filter writes for one message. The payload follows it.
#[repr(C)]
pub(crate) struct Record {
    /// The arrival on `CLOCK_TAI`, which no time namespace shifts.
    tai_nanos: i64,
    /// The bytes of the UDP header and the payload; 0 if the filter could not copy them.
    length: u16,
    /// The size of each datagram of a GRO batch, or 0.
    segment_size: u16,
    interface_index: u32,
    /// The source and destination addresses, as in the IP header.
    addresses: [u8; 32],
    udp_header: [[u8; 2]; 4],
}

impl Record {
    /// What `recvmsg` would report. `tai_offset` is `CLOCK_TAI` minus `CLOCK_REALTIME`.
    pub(crate) fn get_metadata(&self, is_ipv6: bool, tai_offset: i64) -> Received {
        let ([remote, local], length) = (self.get_addresses(is_ipv6), self.get_payload_length());
        Received {
            remote,
            local: Some(local),
            segment_size: if self.segment_size == 0 {
                length.max(1)
            } else {
                self.segment_size.into()
            },
            wall_nanos: Some(self.tai_nanos - tai_offset),
            traffic_class: 0,
            is_port_closed: false,
            length,
        }
    }

    fn get_payload_length(&self) -> usize {
        usize::from(self.length).saturating_sub(size_of_val(&self.udp_header))
    }

    /// The source and the destination.
    fn get_addresses(&self, is_ipv6: bool) -> [SocketAddr; 2] {
        [0, 1].map(|index| {
            let port = u16::from_be_bytes(self.udp_header[index]);
            if !is_ipv6 {
                return (self.addresses.as_chunks::<4>().0[index], port).into();
            }
            let ip = std::net::Ipv6Addr::from(self.addresses.as_chunks::<16>().0[index]);
            let scope_id = if ip.is_unicast_link_local() { self.interface_index } else { 0 };
            SocketAddrV6::new(ip, port, 0, scope_id).into()
        })
    }
}

/// A `BPF_MAP_TYPE_RINGBUF` and the filter that fills it. Its descriptor signals new records.
pub(crate) struct ReceiveRing {
    pub(crate) is_ipv6: bool,
    map: OwnedFd,
    filter: OwnedFd,
    /// One page, which starts with the consumer's position.
    consumer: Mapping,
    /// One page, which starts with the producer's position, and then the ring. The kernel repeats
    /// the ring's start after its end, so every record is contiguous.
    producer: Mapping,
    size: usize,
    position: Cell<usize>,
    /// The position of the latest record that was taken.
    previous_position: Cell<usize>,
    /// The records before `position`, modulo 2^32.
    taken_count: Cell<u32>,
    /// The producer's position when it was last read.
    end_position: usize,
}

impl ReceiveRing {
    /// Creates a ring for a socket of `family`. It needs `CAP_BPF` and Linux 6.1.
    pub(crate) fn new(family: IpAddr, priority: Priority) -> io::Result<Self> {
        let (is_ipv6, page_size) = (family.is_ipv6(), rustix::param::page_size());
        let size = RING_SIZES[priority as usize];
        let map = program::create_map(size)?;
        Ok(Self {
            is_ipv6,
            filter: program::load_filter(&map, is_ipv6)?,
            consumer: Mapping::new(&map, 0, page_size, ProtFlags::PROT_WRITE)?,
            producer: Mapping::new(
                &map,
                page_size,
                page_size + size + MAX_RECORD_SIZE,
                ProtFlags::empty(),
            )?,
            map,
            size,
            position: Cell::new(0),
            previous_position: Cell::new(0),
            taken_count: Cell::new(0),
            end_position: 0,
        })
    }

    /// Diverts the datagrams of `socket` to this ring. It needs no capability.
    pub(crate) fn attach_socket(&self, socket: &Socket) -> io::Result<()> {
        set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_BPF, self.filter.as_raw_fd())
    }

    /// Returns the taken records to the kernel, and takes the complete ones with their payloads, as the
    /// caller iterates. Later records are not among them.
    ///
    /// The kernel signals only the record at the released position, which costs its core an interrupt.
    /// So the latest record is kept until [`request_signal`](Self::request_signal).
    pub(crate) fn take_records(&mut self) -> impl Iterator<Item = (&Record, &[u8])> {
        self.release_records(self.previous_position.get());
        self.update_end_position();
        let ring = &*self;
        std::iter::from_fn(|| {
            let position = ring.position.get();
            let end = ring.find_record_end(position)?;
            ring.previous_position.set(ring.position.replace(end));
            ring.taken_count.set(ring.taken_count.get().wrapping_add(1));
            // Other cores have written the records, so each cache line is a miss.
            let (record, payload) = ring.get_record(position);
            payload.chunks(RECORD_SIZES[1]).take(1).for_each(prefetch_value);
            prefetch_value(ring.get_record_start(end));
            Some((record, payload))
        })
    }

    /// Whether a complete record has not been taken.
    pub(crate) fn has_records(&mut self) -> bool {
        self.update_end_position();
        self.find_record_end(self.position.get()).is_some()
    }

    /// Makes the descriptor signal the next record. The caller must find the ring empty afterwards
    /// before it waits.
    pub(crate) fn request_signal(&mut self) {
        self.previous_position.set(self.position.get());
        self.release_records(self.position.get());
        std::sync::atomic::fence(Ordering::SeqCst);
    }

    /// The records that the filter has written so far, modulo 2^32.
    pub(crate) fn count_records(&mut self) -> u32 {
        self.update_end_position();
        let ends = std::iter::successors(self.find_record_end(self.position.get()), |&end| {
            self.find_record_end(end)
        });
        self.taken_count.get().wrapping_add(ends.count() as u32)
    }

    fn release_records(&mut self, end: usize) {
        self.consumer.get_position().store(end, Ordering::Release);
    }

    fn update_end_position(&mut self) {
        self.end_position = self.producer.get_position().load(Ordering::Relaxed);
        std::sync::atomic::fence(Ordering::Acquire);
    }

    fn get_address(&self, position: usize) -> NonNull<u8> {
        // SAFETY: the offset is inside the mapping.
        unsafe { self.producer.start.add(self.consumer.length + (position & (self.size - 1))) }
    }

    /// The header, the [`Record`] and the first bytes of the payload.
    fn get_record_start(&self, position: usize) -> &[AtomicU32; 20] {
        // SAFETY: positions are multiples of 8, and the mapping extends past the ring's end. Only the
        // first word is read, which the kernel writes atomically.
        unsafe { self.get_address(position).cast().as_ref() }
    }

    /// `None` unless a complete record starts at `position`.
    fn find_record_end(&self, position: usize) -> Option<usize> {
        // Only relaxed loads are defined on read-only memory.
        let length = self.get_record_start(position)[0].load(Ordering::Relaxed);
        std::sync::atomic::fence(Ordering::Acquire);
        (position != self.end_position && length & BUSY_BIT == 0)
            .then(|| position.wrapping_add(HEADER_SIZE + length as usize))
    }

    /// `position` is that of a complete record.
    fn get_record(&self, position: usize) -> (&Record, &[u8]) {
        // SAFETY: any bytes are a valid `Record`, and its length is less than `MAX_RECORD_SIZE`. The
        // kernel leaves it unchanged until `release_records`, which ends the borrow.
        unsafe {
            let address = self.get_address(position).add(HEADER_SIZE).cast::<Record>();
            let record = address.as_ref();
            let length = record.get_payload_length();
            (record, std::slice::from_raw_parts(address.add(1).cast().as_ptr(), length))
        }
    }
}

impl AsRawFd for ReceiveRing {
    fn as_raw_fd(&self) -> RawFd {
        self.map.as_raw_fd()
    }
}

struct Mapping {
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Mapping {}

impl Mapping {
    /// The mapping is readable, whatever `flags` add.
    fn new(map: &OwnedFd, offset: usize, length: usize, flags: ProtFlags) -> io::Result<Self> {
        let size = NonZero::new(length).ok_or(io::ErrorKind::InvalidInput)?;
        let flags = flags | ProtFlags::PROT_READ;
        // SAFETY: the kernel chooses unused addresses.
        let start = unsafe { mmap(None, size, flags, MapFlags::MAP_SHARED, map, offset as _) }?;
        Ok(Self { start: start.cast(), length })
    }

    fn get_position(&self) -> &AtomicUsize {
        // SAFETY: the mapping starts with an `unsigned long` that the kernel accesses atomically.
        unsafe { self.start.cast().as_ref() }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every reference into the mapping borrows `self`.
        _ = unsafe { munmap(self.start.cast(), self.length) };
    }
}

#[cfg(test)]
mod tests;

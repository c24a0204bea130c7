//! An `AF_XDP` socket: four rings and the frame memory that the process shares with the kernel.
#![expect(unsafe_code)]

use std::io;
use std::mem::zeroed;
use std::os::fd::{AsRawFd, RawFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU32, Ordering};

use libc::{c_int, xdp_desc};
use socket2::{Socket, Type};

use super::{check_result, set_option};

/// Bytes per frame: the kernel's headroom of 256 and a packet of 1,514.
const FRAME_SIZE: usize = 2048;
/// The receive frames hold 30 ms of a loaded hub's input. Both counts are powers of two.
const RECEIVE_FRAME_COUNT: u32 = 8192;
const SEND_FRAME_COUNT: u32 = 512;
/// The most `sendto` calls of one flush. In copy mode, each sends at most 32 frames.
const MAX_SEND_CALLS: u32 = SEND_FRAME_COUNT / 16;

/// An `AF_XDP` socket that is bound to one queue of an interface.
pub(crate) struct XdpSocket {
    socket: Socket,
    frames: Mapping,
    fill: Ring<u64>,
    receive: Ring<xdp_desc>,
    send: Ring<xdp_desc>,
    completion: Ring<u64>,
    /// The offsets of the send frames that the kernel does not hold.
    free_frames: Vec<u64>,
}

impl XdpSocket {
    /// Opens the socket in copy mode, which every driver supports.
    pub(crate) fn bind(interface_index: u32, queue_index: u32) -> io::Result<Self> {
        let socket = Socket::new(libc::AF_XDP.into(), Type::RAW.nonblocking(), None)?;
        let descriptor = socket.as_raw_fd();
        let length = (RECEIVE_FRAME_COUNT + SEND_FRAME_COUNT) as usize * FRAME_SIZE;
        let frames = Mapping::new(length, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0)?;
        for (name, count) in [
            (libc::XDP_UMEM_FILL_RING, RECEIVE_FRAME_COUNT),
            (libc::XDP_RX_RING, RECEIVE_FRAME_COUNT),
            (libc::XDP_TX_RING, SEND_FRAME_COUNT),
            (libc::XDP_UMEM_COMPLETION_RING, SEND_FRAME_COUNT),
        ] {
            set_option(&socket, libc::SOL_XDP, name, count as c_int)?;
        }
        // SAFETY: these C structures are valid when zeroed. Each call gets a live structure with its
        // size, and the kernel pins the registered memory.
        let offsets = unsafe {
            // Huge pages only save TLB misses, so a failure is harmless.
            libc::madvise(frames.start.as_ptr().cast(), length, libc::MADV_HUGEPAGE);
            let (addr, len) = (frames.start.as_ptr() as u64, length as u64);
            let memory =
                libc::xdp_umem_reg { addr, len, chunk_size: FRAME_SIZE as u32, ..zeroed() };
            let (value, size) = ((&raw const memory).cast(), size_of_val(&memory) as u32);
            check_result(libc::setsockopt(
                descriptor,
                libc::SOL_XDP,
                libc::XDP_UMEM_REG,
                value,
                size,
            ))?;
            let mut offsets: libc::xdp_mmap_offsets = zeroed();
            let (value, mut size) = ((&raw mut offsets).cast(), size_of_val(&offsets) as u32);
            let name = libc::XDP_MMAP_OFFSETS;
            check_result(libc::getsockopt(descriptor, libc::SOL_XDP, name, value, &raw mut size))?;
            offsets
        };
        let (fill_page, completion_page) =
            (libc::XDP_UMEM_PGOFF_FILL_RING as _, libc::XDP_UMEM_PGOFF_COMPLETION_RING as _);
        let mut offsets_of_frames = (0..length as u64).step_by(FRAME_SIZE);
        let mut fill = Ring::map(descriptor, fill_page, offsets.fr, RECEIVE_FRAME_COUNT)?;
        let receive_frames = offsets_of_frames.by_ref().take(RECEIVE_FRAME_COUNT as usize);
        receive_frames.for_each(|offset| fill.push(offset));
        fill.publish_pushes();
        let xdp_socket = Self {
            fill,
            receive: Ring::map(
                descriptor,
                libc::XDP_PGOFF_RX_RING,
                offsets.rx,
                RECEIVE_FRAME_COUNT,
            )?,
            send: Ring::map(descriptor, libc::XDP_PGOFF_TX_RING, offsets.tx, SEND_FRAME_COUNT)?,
            completion: Ring::map(descriptor, completion_page, offsets.cr, SEND_FRAME_COUNT)?,
            free_frames: offsets_of_frames.collect(),
            socket,
            frames,
        };
        let address = libc::sockaddr_xdp {
            sxdp_family: libc::AF_XDP as u16,
            sxdp_flags: libc::XDP_COPY,
            sxdp_ifindex: interface_index,
            sxdp_queue_id: queue_index,
            sxdp_shared_umem_fd: 0,
        };
        let size = size_of_val(&address) as u32;
        // SAFETY: the pointer and the size describe `address`.
        check_result(unsafe { libc::bind(descriptor, (&raw const address).cast(), size) })?;
        Ok(xdp_socket)
    }

    /// Passes at most `max_count` Ethernet frames to `handle_frame`, and returns their number.
    pub(crate) fn receive_frames(
        &mut self,
        max_count: u32,
        mut handle_frame: impl FnMut(&mut [u8]),
    ) -> u32 {
        let count = self.receive.count_available().min(max_count);
        for _ in 0..count {
            let xdp_desc { addr, len, .. } = self.receive.pop();
            // SAFETY: the frame is this process's from the receive ring until the fill ring.
            handle_frame(unsafe { self.frames.get_bytes(addr, len as usize) });
            self.fill.push(addr - addr % FRAME_SIZE as u64);
        }
        self.receive.publish_pops();
        self.fill.publish_pushes();
        count
    }

    /// Queues the Ethernet frame of `header` and `payload`. Returns `false` if no frame is free.
    pub(crate) fn queue_frame(&mut self, header: &[u8], payload: &[u8]) -> bool {
        let length = header.len() + payload.len();
        let Some(addr) = self.free_frames.pop_if(|_| length <= FRAME_SIZE) else { return false };
        // SAFETY: a free frame is this process's.
        let (head, tail) =
            unsafe { self.frames.get_bytes(addr, length) }.split_at_mut(header.len());
        head.copy_from_slice(header);
        tail.copy_from_slice(payload);
        self.send.push(xdp_desc { addr, len: length as u32, options: 0 });
        true
    }

    /// Sends the queued frames. Those that the driver does not take now wait for the next flush.
    pub(crate) fn flush(&mut self) {
        self.send.publish_pushes();
        for _ in 0..MAX_SEND_CALLS {
            if self.send.is_consumed()
                || self.socket.send_with_flags(&[], libc::MSG_DONTWAIT).is_ok()
            {
                break;
            }
        }
        for _ in 0..self.completion.count_available() {
            self.free_frames.push(self.completion.pop());
        }
        self.completion.publish_pops();
    }
}

impl AsRawFd for XdpSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

/// One end of a single-producer, single-consumer ring. It has an entry for each of its frames, so it
/// never overflows.
struct Ring<Entry> {
    mapping: Mapping,
    offsets: libc::xdp_ring_offset,
    entry_count: u32,
    /// The producer's or the consumer's position, including what is not published yet.
    position: u32,
    entry: std::marker::PhantomData<Entry>,
}

impl<Entry: Copy> Ring<Entry> {
    fn map(
        descriptor: RawFd,
        page_offset: libc::off_t,
        offsets: libc::xdp_ring_offset,
        entry_count: u32,
    ) -> io::Result<Self> {
        let length = offsets.desc as usize + entry_count as usize * size_of::<Entry>();
        let mapping = Mapping::new(length, libc::MAP_SHARED, descriptor, page_offset)?;
        Ok(Self { mapping, offsets, entry_count, position: 0, entry: Default::default() })
    }

    fn push(&mut self, entry: Entry) {
        // SAFETY: the entry is inside the mapping, and the producer owns it until it publishes it.
        unsafe { self.take_next_entry().write(entry) }
    }

    /// Takes one of the entries that [`count_available`](Self::count_available) has counted.
    fn pop(&mut self) -> Entry {
        // SAFETY: the entry is inside the mapping, and the kernel has published it.
        unsafe { self.take_next_entry().read() }
    }

    fn count_available(&self) -> u32 {
        self.get_cursor(self.offsets.producer).load(Ordering::Acquire).wrapping_sub(self.position)
    }

    fn is_consumed(&self) -> bool {
        self.get_cursor(self.offsets.consumer).load(Ordering::Acquire) == self.position
    }

    fn publish_pushes(&self) {
        self.get_cursor(self.offsets.producer).store(self.position, Ordering::Release);
    }

    fn publish_pops(&self) {
        self.get_cursor(self.offsets.consumer).store(self.position, Ordering::Release);
    }

    fn take_next_entry(&mut self) -> *mut Entry {
        let index = (self.position & (self.entry_count - 1)) as usize;
        self.position = self.position.wrapping_add(1);
        let entries = self.mapping.start.as_ptr().wrapping_add(self.offsets.desc as usize);
        entries.cast::<Entry>().wrapping_add(index)
    }

    fn get_cursor(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: the kernel's offset is that of an aligned `u32` in the mapping, which both sides
        // access atomically.
        unsafe { self.mapping.start.add(offset as usize).cast().as_ref() }
    }
}

/// Mapped memory.
struct Mapping {
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: the mapping has one owner, and no tie to a thread.
unsafe impl Send for Mapping {}

impl Mapping {
    fn new(
        length: usize,
        flags: c_int,
        descriptor: RawFd,
        offset: libc::off_t,
    ) -> io::Result<Self> {
        let protection = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: a new mapping at an address of the kernel's choice aliases nothing.
        let start =
            unsafe { libc::mmap(ptr::null_mut(), length, protection, flags, descriptor, offset) };
        let start = NonNull::new(start).filter(|_| start != libc::MAP_FAILED);
        Ok(Self { start: start.ok_or_else(io::Error::last_os_error)?.cast(), length })
    }

    /// # Safety
    /// The kernel does not access these bytes while the result lives.
    unsafe fn get_bytes(&mut self, offset: u64, length: usize) -> &mut [u8] {
        assert!(offset as usize + length <= self.length, "a frame is outside its memory");
        // SAFETY: the range is inside the mapping, and the caller has exclusive access.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().add(offset as usize), length) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.length) };
    }
}

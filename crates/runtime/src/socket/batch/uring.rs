//! Variant m: multishot `recvmsg` on an io_uring with provided buffers.

use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};

use io_uring::types::{BufRingEntry, Fd};
use io_uring::{IoUring, cqueue, opcode};

use super::{BUFFER_SIZE, Received, parse_header};

const COUNT: usize = 32;

pub(super) struct Uring {
    ring: IoUring,
    entries: usize,
    tail: u16,
    used: Vec<u16>,
}

impl Uring {
    pub(super) fn new() -> Self {
        let ring = IoUring::builder()
            .setup_single_issuer()
            .setup_defer_taskrun()
            .build(64)
            .expect("io_uring is available");
        // SAFETY: the page is never freed.
        let entries = unsafe {
            let entries =
                std::alloc::alloc_zeroed(std::alloc::Layout::from_size_align_unchecked(4096, 4096));
            ring.submitter()
                .register_buf_ring_with_flags(entries as u64, COUNT as u16, 0, 0)
                .expect("buffer rings are available");
            entries as usize
        };
        Self { ring, entries, tail: 0, used: (0..COUNT as u16).collect() }
    }

    pub(super) fn receive(
        &mut self,
        socket: &socket2::Socket,
        buffers: &mut [u8],
        received: &mut Vec<Received>,
    ) -> bool {
        let buffers = buffers.as_mut_ptr();
        // SAFETY: with `MSG_DONTWAIT`, the request ends before this function returns.
        unsafe {
            let entries = self.entries as *mut BufRingEntry;
            for id in self.used.drain(..) {
                let entry = &mut *entries.add(usize::from(self.tail) % COUNT);
                entry.set_addr(buffers.add(usize::from(id) * BUFFER_SIZE) as u64);
                entry.set_len(BUFFER_SIZE as u32);
                entry.set_bid(id);
                self.tail = self.tail.wrapping_add(1);
            }
            AtomicU16::from_ptr(BufRingEntry::tail(entries).cast_mut())
                .store(self.tail, Ordering::Release);
            let mut template: libc::msghdr = std::mem::zeroed();
            (template.msg_namelen, template.msg_controllen) = (48, 128);
            let request = opcode::RecvMsgMulti::new(Fd(socket.as_raw_fd()), &template, 0)
                .flags(libc::MSG_DONTWAIT as u32);
            self.ring.submission().push(&request.build()).expect("the queue is empty");
            loop {
                _ = self.ring.submit_and_wait(1);
                for completion in self.ring.completion() {
                    if let Some(id) = cqueue::buffer_select(completion.flags()) {
                        self.used.push(id);
                        let start = buffers.add(usize::from(id) * BUFFER_SIZE);
                        let [_, control_length, length, _] =
                            start.cast::<[u32; 4]>().read_unaligned();
                        let mut header = libc::mmsghdr { msg_hdr: template, msg_len: length };
                        let mut vector: libc::iovec = std::mem::zeroed();
                        header.msg_hdr.msg_iov = &raw mut vector;
                        header.msg_hdr.msg_name = start.add(16).cast();
                        header.msg_hdr.msg_control = start.add(64).cast();
                        header.msg_hdr.msg_controllen = control_length as usize;
                        received.push(Received {
                            address: start.add(192) as usize,
                            ..parse_header(&header)
                        });
                    }
                    if !cqueue::more(completion.flags()) {
                        return completion.result() != -libc::EAGAIN;
                    }
                }
            }
        }
    }
}

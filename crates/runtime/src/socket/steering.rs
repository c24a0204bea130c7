//! Makes the kernel queue urgent packets on a second socket with the same address.

use std::io;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
use nestgate_wire::packet::Priority;
use nix::sys::socket::{setsockopt, sockopt};
use socket2::Socket;

/// Binds `urgent` to the address of `elastic`, and steers the packets between the two.
///
/// `elastic` was bound without `SO_REUSEPORT`, so no other socket can have had its port. The
/// program needs no capability. It gets the UDP payload, and returns the position of a socket in
/// the order of binding, which is that of [`Priority`].
pub(crate) fn bind_urgent_socket(urgent: &Socket, elastic: &Socket) -> io::Result<()> {
    elastic.set_reuse_port(true)?;
    urgent.set_reuse_port(true)?;
    urgent.bind(&elastic.local_addr()?)?;
    let mut instructions = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 0),
        (BPF_ALU | BPF_AND | BPF_K, 0, Priority::URGENT_MASK),
        (BPF_JMP | BPF_JEQ | BPF_K, 1, Priority::URGENT_VALUE),
        (BPF_RET | BPF_K, 0, Priority::Urgent as u8),
        (BPF_RET | BPF_K, 0, Priority::Elastic as u8),
    ]
    .map(|(code, jf, k)| libc::sock_filter { code: code as u16, jt: 0, jf, k: k.into() });
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    Ok(setsockopt(urgent, sockopt::AttachReusePortCbpf, &program)?)
}

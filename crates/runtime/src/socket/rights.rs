//! Receives file descriptors from a Unix socket.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};

/// `SCM_MAX_FD` of Linux.
pub(crate) const MAX_DESCRIPTORS_PER_MESSAGE: usize = 253;

/// Reads one byte, and returns the descriptors that were sent with it.
#[expect(unsafe_code)]
pub(crate) fn receive_descriptors(socket: BorrowedFd<'_>) -> io::Result<Vec<OwnedFd>> {
    let mut byte = [0];
    let mut payload = [IoSliceMut::new(&mut byte)];
    let mut space = nix::cmsg_space!([RawFd; MAX_DESCRIPTORS_PER_MESSAGE]);
    let flags = MsgFlags::MSG_CMSG_CLOEXEC;
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut payload, Some(&mut space), flags)?;
    let Some(ControlMessageOwned::ScmRights(descriptors)) = message.cmsgs()?.next() else {
        return Err(io::ErrorKind::UnexpectedEof.into());
    };
    // SAFETY: the kernel has just installed these descriptors, and nothing else owns them.
    Ok(descriptors.into_iter().map(|raw| unsafe { OwnedFd::from_raw_fd(raw) }).collect())
}

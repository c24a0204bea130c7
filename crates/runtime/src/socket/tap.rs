//! A packet socket that receives copies of what the kernel sends to an interface.

use std::io;

use socket2::{Domain, SockAddr, SockAddrStorage, SockFilter, Socket, Type};

use super::set_option;

/// Opens a socket for the packets of `interface_index` that `program` accepts. Each follows a
/// `virtio_net_hdr`.
#[expect(unsafe_code)]
pub(crate) fn open_tap(interface_index: u32, program: &[SockFilter]) -> io::Result<Socket> {
    // Without a protocol, it receives nothing until it is bound.
    let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
    set_option(&socket, libc::SOL_PACKET, libc::PACKET_VNET_HDR, 1)?;
    socket.attach_filter(program)?;
    let mut storage = SockAddrStorage::zeroed();
    // SAFETY: `sockaddr_ll` is a socket address, and all zeros is a valid value of it.
    let address = unsafe { storage.view_as::<libc::sockaddr_ll>() };
    address.sll_family = libc::AF_PACKET as u16;
    address.sll_protocol = (libc::ETH_P_ALL as u16).to_be();
    address.sll_ifindex = interface_index as i32;
    // SAFETY: `storage` holds an address of that family and length.
    socket.bind(&unsafe { SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as _) })?;
    Ok(socket)
}

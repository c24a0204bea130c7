//! The addresses at which a hub on a wildcard address was dialled.
//!
//! A NAT or firewall admits only an answer from the dialled address, and the kernel would select
//! the source by its routes. The state machine sees each address as a socket of its own.

use std::net::{IpAddr, SocketAddr};

/// Beyond this many addresses, the kernel selects the source.
const MAX_LOCAL_ADDRESSES: usize = 256;

/// Socket `i + 1` stands for the address at index `i`, and socket 0 for the kernel's choice.
#[derive(Default)]
pub(super) struct LocalAddresses(Vec<IpAddr>);

impl LocalAddresses {
    pub(super) fn assign_socket_index(&mut self, local: SocketAddr) -> usize {
        match self.0.iter().position(|&address| address == local.ip()) {
            Some(index) => index + 1,
            None if self.0.len() == MAX_LOCAL_ADDRESSES => 0,
            None => {
                self.0.push(local.ip());
                self.0.len()
            }
        }
    }

    pub(super) fn get_source(&self, socket_index: usize) -> Option<IpAddr> {
        self.0.get(socket_index.checked_sub(1)?).copied()
    }
}

//! What a shop's tunnels share about uplinks that block UDP.

use super::Shop;

impl Shop {
    /// Lets a path use TCP while UDP fails. A driver that implements
    /// [`PathTransport::Tls`](crate::PathTransport::Tls) calls it.
    pub fn enable_tcp_fallback(&mut self) {
        self.identity.has_tcp_fallback = true;
    }

    /// Marks each uplink on which a hub answers over TCP, so that other tunnels try that at once.
    /// An uplink without a working path keeps its mark.
    pub(super) fn update_blocked_uplinks(&mut self) {
        for (uplink, is_blocked) in self.identity.udp_blocked_sockets.iter_mut().enumerate() {
            let paths = self.hubs.links.iter().filter_map(|link| link.dialer.get_path(uplink));
            let uses_tcp = paths.filter(|path| path.is_up()).map(|it| it.get_address().is_tcp());
            *is_blocked = uses_tcp.max().unwrap_or(*is_blocked);
        }
    }
}

//! Pings a new tunnel a few times, so that its base RTT is good enough to compare sites.

use nestgate_tunnel::Tunnel;
use nestgate_wire::Timestamp;

/// The least of this many samples has about a third of the mean jitter.
const SAMPLE_COUNT: u8 = 8;

#[derive(Default)]
pub(super) struct RttSampler {
    tunnel_id: u64,
    ping_count: u8,
    pinged_at: Timestamp,
}

impl RttSampler {
    /// Sends the next ping when the previous one has returned.
    pub(super) fn advance(&mut self, now: Timestamp, tunnel: &mut Tunnel) {
        let tunnel_id = tunnel.get_handshake_parameters().1.tunnel_id;
        if tunnel_id != self.tunnel_id {
            *self = Self { tunnel_id, ..Self::default() };
        }
        if !self.has_settled()
            && let Some(path) = tunnel.find_control_path().and_then(|it| tunnel.get_path_mut(it))
            && path.get_progress_time() > Some(self.pinged_at)
        {
            (self.ping_count, self.pinged_at) = (self.ping_count + 1, now);
            path.send_ping();
        }
    }

    pub(super) fn has_settled(&self) -> bool {
        self.ping_count == SAMPLE_COUNT
    }
}

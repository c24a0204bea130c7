//! Starts and ends the load of an operator's throughput test, in either direction.

use std::time::Duration;

use nestgate_wire::{Class, MAX_PATHS, Timestamp};

use super::Session;
use crate::message::DatagramHeader;
use crate::quic::subflow_set::SubflowIndex;

/// A load ends this long after the last call or request for it, so none outlives its test.
const MAX_DURATION: Duration = Duration::from_secs(2);

impl Session {
    /// Sends padding for `duration`, at the rate that the controller of `path` leaves to it.
    pub fn set_test_load(&mut self, now: Timestamp, path: usize, duration: Duration) {
        if path < MAX_PATHS {
            self.paths[path].test_load_until = now + duration.min(MAX_DURATION);
            self.subflows.timers.wake_subflow(SubflowIndex::new(path, Class::Bulk));
        }
    }

    /// Asks the peer to call [`set_test_load`](Self::set_test_load). The request can be lost.
    pub fn request_test_load(&mut self, path: usize, duration: Duration) {
        if let Some((attachment, control_path)) = self.attachment.zip(self.routes.control) {
            let duration_ms = duration.min(MAX_DURATION).as_millis() as u16;
            let header = DatagramHeader::TestLoadRequest { path: path as u8, duration_ms };
            self.queue_hub_message(attachment.hub, control_path, &header, 0);
        }
    }

    /// The packets of padding that the peer's present instance has delivered.
    pub fn get_test_packet_count(&self) -> u64 {
        self.peer.test_packet_count
    }
}

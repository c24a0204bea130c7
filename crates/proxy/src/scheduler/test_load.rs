//! Sends the padding of a throughput test. It takes only what video and bulk leave of a path's
//! rate, so the test measures what applications would get, and delays none of them.

use nestgate_wire::{Class, encode_record};

use super::{Content, Scheduler};
use crate::message::DatagramHeader;
use crate::packet::InnerPacket;
use crate::quic::connection::DATAGRAM_OVERHEAD;
use crate::quic::subflow_set::SubflowIndex;

/// The bytes of each packet that are left for an ACK frame.
const ACK_RESERVE: usize = 24;

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// Whether padding waits for the pacer of `path`.
    pub(super) fn has_test_load(&mut self, path: usize) -> bool {
        let sender = &self.paths[path];
        self.now < sender.test_load_until
            && sender.controller.signal.is_up()
            && self.is_within_rate_limit(Class::Bulk)
    }

    /// Sends one packet of padding, and returns its bytes.
    pub(super) fn send_padding(&mut self, path: usize) -> usize {
        let length = self.get_packet_size(path) - DATAGRAM_OVERHEAD - ACK_RESERVE;
        let mut frame = Vec::with_capacity(length);
        encode_record(&DatagramHeader::TestLoad, &mut frame);
        frame.resize(length, 0);
        if let Some(subflow) = self.subflows.get_usable(SubflowIndex::new(path, Class::Bulk)) {
            subflow.send_datagram(self.now, frame.into(), false);
        }
        let bytes = self.flush(path, Class::Bulk, Content::Message);
        self.session_limiter.record_sent(self.now, Class::Bulk, bytes);
        if bytes == 0 {
            // The subflow cannot send. The next renewal of the load tries again.
            self.paths[path].test_load_until = self.now;
        }
        bytes
    }
}

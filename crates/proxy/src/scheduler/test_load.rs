//! Sends the padding of a throughput test. It takes only what video and bulk leave of a path's
//! rate, so the test measures what applications would get, and delays none of them.

use nestgate_wire::frame::RELAY_OVERHEAD;
use nestgate_wire::{Class, encode_record};

use super::{Content, Scheduler};
use crate::message::DatagramHeader;
use crate::packet::InnerPacket;
use crate::quic::connection::DATAGRAM_OVERHEAD;
use crate::quic::subflow_set::SubflowIndex;

/// The bytes of each packet that are left for an ACK frame.
const ACK_RESERVE: usize = 24;

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// Returns whether padding is left waiting for the pacer.
    pub(super) fn send_test_load(&mut self, path: usize) -> bool {
        let sender = &self.paths[path];
        if self.now >= sender.test_load_until || !sender.controller.signal.is_up() {
            return false;
        }
        let packet_size = self.get_packet_size(path);
        let mut frame = Vec::new();
        encode_record(&DatagramHeader::TestLoad, &mut frame);
        frame.resize(packet_size - DATAGRAM_OVERHEAD - ACK_RESERVE, 0);
        let frame = bytes::Bytes::from(frame);
        loop {
            let burst = self.paths[path].pacer.get_burst(packet_size + 1 + RELAY_OVERHEAD);
            if burst == 0 {
                return true;
            }
            for _ in 0..burst {
                let has_credit = self.is_within_rate_limit(Class::Bulk);
                let subflow = self.subflows.get_usable(SubflowIndex::new(path, Class::Bulk));
                let Some(subflow) = subflow.filter(|_| has_credit) else { return false };
                subflow.send_datagram(self.now, frame.clone(), false);
                let bytes = self.flush(path, Class::Bulk, Content::Message);
                if bytes == 0 {
                    return false;
                }
                self.rate_limiter.record_sent(self.now, Class::Bulk, bytes);
            }
            self.paths[path].pacer.record_elastic_turn();
        }
    }
}

//! Paces the segments of a sealed packet. Between its first and its last burst, only the path's
//! pacer decides, so the scheduler does not run (`journal/fast-path-downloads.md`).

use nestgate_wire::frame::RELAY_OVERHEAD;
use nestgate_wire::{Class, MAX_PATHS, Timestamp};

use super::{Content, PathSender, emit_payload};
use crate::packet::InnerPacket;
use crate::quic::segmented_packet::SegmentedPacket;
use crate::quic::send_timers::SendTimers;
use crate::quic::subflow_set::{SubflowIndex, SubflowSet};

/// Sends the bursts that are due. Returns `false` if a path needs the scheduler for its next one.
pub(crate) fn send_due_bursts(
    now: Timestamp,
    paths: &mut [PathSender; MAX_PATHS],
    subflows: &mut SubflowSet,
    emit: &mut impl FnMut(InnerPacket<'_>),
) -> bool {
    for (path, sender) in paths.iter_mut().enumerate() {
        if now < subflows.timers.bursts[path] {
            continue;
        }
        // The packet belongs to its subflow, so whatever withdraws chunks discards it too.
        let has_only_segments = subflows.timers.has_only_segments[path];
        let Some(packet) = subflows.get_sealed_packet_mut(path).filter(|_| has_only_segments)
        else {
            return false;
        };
        sender.pacer.refill(now);
        while let burst @ 1.. = sender.pacer.get_burst(packet.get_segment_size() + RELAY_OVERHEAD) {
            if burst >= packet.count_unsent_segments() {
                // The next packet continues this burst.
                return false;
            }
            sender.send_segments(path, packet, burst, emit);
            sender.pacer.record_elastic_turn();
        }
        subflows.timers.bursts[path] = sender.pacer.get_send_time();
    }
    true
}

impl PathSender {
    /// Moves the timers of the traffic that waits for the pacer of `path`, after new limits.
    pub(crate) fn reschedule_backlog(&self, path: usize, timers: &mut SendTimers) {
        if self.pacer.has_elastic_backlog {
            timers.bursts[path] = self.pacer.get_send_time();
        }
        if self.pacer.has_priority_backlog {
            timers.wake_subflow(SubflowIndex::new(path, Class::Payment));
        }
    }

    /// Sends at most `max_count` segments of `packet`, and returns their bytes on the wire.
    pub(super) fn send_segments(
        &mut self,
        path: usize,
        packet: &mut SegmentedPacket,
        max_count: usize,
        emit: &mut impl FnMut(InnerPacket<'_>),
    ) -> usize {
        let (template, mut bytes) = (Content::Chunks.make_packet(path, packet.class), 0);
        packet.emit_segments(max_count, |segment| {
            bytes += emit_payload(&mut self.pacer, emit, template, segment);
        });
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::congestion::pacer::SendLimits;

    #[test]
    fn new_limits_move_the_next_burst_at_once() {
        let (mut sender, mut timers) = (PathSender::default(), SendTimers::default());
        let limits = SendLimits { rate: 1e6, window: 1e6, ..SendLimits::default() };
        sender.pacer.set_limits(Timestamp::ZERO, limits.clone());
        sender.pacer.record_sent(3000);
        sender.pacer.has_elastic_backlog = true;
        // A closed window lets one packet pass every 500 ms.
        for (rate, window, expected_millis) in
            [(1e6, 1e6, 3), (1e5, 1e6, 30), (1e6, 3000.0, 500), (3e6, 1e6, 1)]
        {
            sender.pacer.set_limits(Timestamp::ZERO, SendLimits { rate, window, ..limits.clone() });
            sender.reschedule_backlog(1, &mut timers);
            assert_eq!(timers.get_burst_time().as_micros() / 1000, expected_millis);
        }
    }
}

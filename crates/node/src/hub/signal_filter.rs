//! Merges the downlink signals of a path that carries little and shows no trouble. A call causes
//! 50 a second, and each costs its connector an update of the controller (`journal/capacity.md`).

use nestgate_wire::{PacketCounts, PathSignal};

/// The most time, in seconds, that one merged sample covers. The path selector gives a longer
/// sample no more weight.
const MAX_MERGED_INTERVAL: f32 = 0.1;
/// The bytes per second that a sender's controller always allows payments and voice, so no signal
/// can change their rate: six calls.
const MAX_STEADY_RATE: f32 = 64_000.0;

/// The signals of one path toward a shop.
#[derive(Default)]
pub(super) struct SignalFilter {
    /// Whether the latest signal was steady.
    is_steady: bool,
    /// The sums of the samples that were held back, in seconds, bytes and packets.
    held_interval: f32,
    held_bytes: f32,
    held_packet_count: u16,
}

impl SignalFilter {
    /// Returns the signal to forward, which includes the samples that were held back.
    /// `has_elastic_traffic` says whether video or bulk has recently gone to the shop.
    pub(super) fn merge_signal(
        &mut self,
        signal: PathSignal,
        has_elastic_traffic: bool,
    ) -> Option<PathSignal> {
        let is_steady = !has_elastic_traffic
            && signal.is_up()
            && !signal.is_suspect
            && signal.sample_packets.lost == 0
            && signal.peak_queue_delay <= signal.jitter + signal.elastic_budget
            && signal.delivery_rate < MAX_STEADY_RATE;
        let was_steady = std::mem::replace(&mut self.is_steady, is_steady);
        if signal.sample_interval == 0.0 {
            return Some(signal);
        }
        self.held_interval += signal.sample_interval;
        self.held_bytes += signal.delivery_rate * signal.sample_interval;
        self.held_packet_count = self.held_packet_count.saturating_add(signal.sample_packets.sent);
        // The next sample is probably as long as this one.
        let has_capacity = self.held_interval + signal.sample_interval <= MAX_MERGED_INTERVAL;
        if is_steady && was_steady && has_capacity {
            return None;
        }
        let merged = std::mem::replace(self, Self { is_steady, ..Self::default() });
        Some(PathSignal {
            sample_interval: merged.held_interval,
            delivery_rate: merged.held_bytes / merged.held_interval,
            sample_packets: PacketCounts {
                sent: merged.held_packet_count,
                ..signal.sample_packets
            },
            ..signal
        })
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::PathState;

    use super::*;

    fn make_call_signal() -> PathSignal {
        PathSignal {
            state: PathState::Up,
            elastic_budget: 0.001,
            sample_interval: 0.019,
            delivery_rate: 10_000.0,
            sample_packets: PacketCounts { sent: 1, lost: 0 },
            ..PathSignal::default()
        }
    }

    #[test]
    fn steady_signals_are_merged_and_keep_their_totals() {
        let mut filter = SignalFilter::default();
        let forwarded: Vec<_> =
            (0..11).filter_map(|_| filter.merge_signal(make_call_signal(), false)).collect();
        let packet_counts: Vec<_> = forwarded.iter().map(|it| it.sample_packets.sent).collect();
        assert_eq!(packet_counts, [1, 5, 5]);
        assert!((forwarded[1].sample_interval - 0.095).abs() < 1e-6);
        assert!((forwarded[1].delivery_rate - 10_000.0).abs() < 0.1);
    }

    #[test]
    fn change_and_recovery_are_forwarded_at_once() {
        let steady = make_call_signal();
        for (changed, has_elastic_traffic) in [
            (steady, true),
            (PathSignal { is_suspect: true, sample_interval: 0.0, ..steady }, false),
            (PathSignal { state: PathState::Silent, ..steady }, false),
            (PathSignal { peak_queue_delay: 0.002, ..steady }, false),
            (PathSignal { delivery_rate: 70_000.0, ..steady }, false),
            (PathSignal { sample_packets: PacketCounts { sent: 2, lost: 1 }, ..steady }, false),
        ] {
            let mut filter = SignalFilter { is_steady: true, ..SignalFilter::default() };
            assert_eq!(filter.merge_signal(steady, false), None);
            assert!(filter.merge_signal(changed, has_elastic_traffic).is_some(), "{changed:?}");
            assert!(filter.merge_signal(steady, false).is_some(), "after {changed:?}");
        }
    }
}

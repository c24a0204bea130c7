//! Finds a device or a network that silently drops the batches of UDP segmentation offload (GSO),
//! and passes single packets (`journal/silent-drops.md`).

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::Timestamp;

/// A window covers at least this time, this many reports on batches, and this many of their packets.
const MIN_WINDOW_TIME: Duration = Duration::from_millis(100);
const MIN_REPORT_COUNT: u32 = 3;
const MIN_BATCHED_COUNT: u64 = 16;
/// Batches explain a window's loss if that is this multiple of their packets. It is not exactly 1,
/// because a report counts a packet as lost only once it cannot be waiting in the peer's host.
const EXPLAINED_LOSS: std::ops::RangeInclusive<f64> = 0.75..=1.5;
/// How long packets are sent singly after the first, the second and each later failure in a row.
const HOLD_WINDOW_COUNTS: [u32; 3] = [20, 600, 18_000];
/// A test ends without a result beyond this many unreported batches.
const MAX_UNREPORTED_COUNT: usize = 1024;

/// It does no work for a batch until the path loses packets.
#[derive(Default)]
pub(crate) struct SegmentationMonitor(Option<Box<Test>>);

#[derive(Default)]
struct Test {
    /// The last sequence number and the packet count of each batch that no report has covered.
    unreported: VecDeque<(u64, u64)>,
    window: Window,
    /// The loss ratio of the latest window, if batches explain it.
    failed_loss_ratio: Option<f64>,
    /// Until when packets are sent singly.
    hold_until: Option<Timestamp>,
    /// The holds in a row that have ended the loss.
    confirmation_count: usize,
}

#[derive(Default)]
struct Window {
    started_at: Timestamp,
    report_count: u32,
    batched_count: u64,
    sent_count: u64,
    lost_count: i64,
}

impl SegmentationMonitor {
    pub(crate) fn can_batch(&self) -> bool {
        self.0.as_ref().is_none_or(|test| test.hold_until.is_none())
    }

    /// Records `packet_count` packets that leave together, and end with `sequence`.
    pub(crate) fn record_batch(&mut self, sequence: u64, packet_count: usize) {
        if let Some(test) = self.0.as_mut().filter(|_| packet_count > 1) {
            test.unreported.push_back((sequence, packet_count as u64));
            self.0.take_if(|test| test.unreported.len() > MAX_UNREPORTED_COUNT);
        }
    }

    /// Takes a report on the `sent_count` packets up to `sequence`. Returns `true` once the loss has
    /// ended without batches, and returned with them.
    pub(crate) fn handle_report(
        &mut self,
        now: Timestamp,
        sequence: u64,
        sent_count: u64,
        received_count: u64,
    ) -> bool {
        let lost_count = sent_count as i64 - received_count as i64;
        let new_window = Window { started_at: now, ..Window::default() };
        let Some(test) = &mut self.0 else {
            self.0 =
                (lost_count > 1).then(|| Box::new(Test { window: new_window, ..Test::default() }));
            return false;
        };
        let mut batched_count = 0;
        while let Some((_, count)) = test.unreported.pop_front_if(|batch| batch.0 <= sequence) {
            batched_count += count;
        }
        let window = &mut test.window;
        // The batches that were in flight at the start of the test are not recorded.
        if window.batched_count + batched_count == 0 && test.hold_until.is_none() {
            *window = new_window;
            return false;
        }
        window.report_count += u32::from(batched_count > 0);
        window.batched_count += batched_count;
        window.sent_count += sent_count;
        // A report without received packets shows an earlier gap, which the peer had counted as unread.
        let is_earlier_loss = test.hold_until.is_some() && received_count == 0;
        window.lost_count += if is_earlier_loss { batched_count as i64 } else { lost_count };
        let (lost_count, sent_count) = (window.lost_count as f64, window.sent_count as f64);
        if let Some(hold_until) = test.hold_until {
            if now >= hold_until {
                // The batches that were in flight at the start of the hold are lost too.
                let batched_count = window.batched_count as f64;
                let expected = test.failed_loss_ratio.unwrap_or(0.0) * (sent_count - batched_count);
                let has_loss_ended = 4.0 * (lost_count - batched_count).max(1.0) < expected;
                test.confirmation_count =
                    if has_loss_ended { test.confirmation_count + 1 } else { 0 };
                (test.hold_until, test.window) = (None, new_window);
            }
            return false;
        }
        if now - window.started_at < MIN_WINDOW_TIME
            || window.report_count < MIN_REPORT_COUNT
            || window.batched_count < MIN_BATCHED_COUNT
        {
            return false;
        }
        if !EXPLAINED_LOSS.contains(&(lost_count / window.batched_count as f64)) {
            self.0 = None;
            return false;
        }
        test.window = new_window;
        // An outage fails only one window.
        if test.failed_loss_ratio.replace(lost_count / sent_count).is_none() {
            return false;
        }
        let window_count = HOLD_WINDOW_COUNTS[test.confirmation_count.min(2)];
        test.hold_until = Some(now + MIN_WINDOW_TIME * window_count);
        test.confirmation_count == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 10 single packets and 10 of a batch per report, 25 ms apart for 30 s. `count_lost` takes
    /// the report's index and the batched packets. Returns the reports without batches, and the findings.
    fn run_path(count_lost: impl Fn(u32, u64) -> u64) -> (usize, usize) {
        let (mut monitor, mut counts) = (SegmentationMonitor::default(), (0, 0));
        for index in 1..=1200 {
            let (now, sequence) =
                (Timestamp::ZERO + MIN_WINDOW_TIME / 4 * index, 20 * u64::from(index));
            let batched_count = if monitor.can_batch() { 10 } else { 0 };
            monitor.record_batch(sequence, batched_count as usize);
            let received_count = 20 - count_lost(index, batched_count);
            counts.0 += usize::from(batched_count == 0);
            counts.1 += usize::from(monitor.handle_report(now, sequence, 20, received_count));
        }
        counts
    }

    #[test]
    fn dropped_batches_are_found_once_and_then_rarely_sent() {
        let (single_count, finding_count) = run_path(|_, batched_count| batched_count);
        assert!(single_count > 1180 && finding_count == 1, "{single_count}, {finding_count}");
    }

    #[test]
    fn gap_that_is_reported_during_a_hold_causes_no_further_test() {
        let counts = run_path(|index, count| if (20..50).contains(&index) { 20 } else { count });
        assert_eq!(counts, run_path(|_, batched_count| batched_count));
    }

    #[test]
    fn other_losses_are_not_attributed_to_batches() {
        assert_eq!(run_path(|_, _| 4), (0, 0));
        assert_eq!(run_path(|index, _| if index % 40 < 3 { 20 } else { 0 }), (0, 0));
        assert_eq!(run_path(|_, _| 10).1, 0);
    }
}

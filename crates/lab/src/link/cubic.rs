//! A model of a greedy Cubic flow, as cross traffic and as the measure of what a link gives to TCP.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use nestgate_wire::Timestamp;

use super::UplinkQueue;
use crate::scenario::{Direction, Plan, convert_millis};

pub(super) const PACKET_BYTES: usize = 1500;
/// The payload of such a packet, after the IPv4 and TCP headers with timestamps.
const SEGMENT_BYTES: f64 = 1448.0;
/// The initial window in packets (RFC 6928).
const INITIAL_WINDOW: f64 = 10.0;
/// The multiplicative decrease and the growth constant of RFC 9438.
const CUBIC_BETA: f64 = 0.7;
const CUBIC_C: f64 = 0.4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Feedback {
    Timer,
    Acknowledged { sent_at: Timestamp },
    Lost { sent_at: Timestamp },
}

/// The window rule of RFC 9438, in packets. It has no HyStart and no pacing.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cubic {
    window: f64,
    in_flight: u32,
    max_window: f64,
    reno_window: f64,
    /// The time of the last decrease; `None` during slow start.
    epoch_start: Option<Timestamp>,
}

/// Runs one flow alone on an uplink from `start`, and returns the payload that arrives in `window`,
/// in bit/s. Acknowledgements take the base delay and are never lost.
pub fn measure_cubic_rate(
    plan: &Plan,
    uplink: usize,
    direction: Direction,
    start: Timestamp,
    window: Range<Timestamp>,
) -> f64 {
    let mut queue = UplinkQueue::new(plan, uplink, direction);
    let one_way_delay = convert_millis(plan.uplinks[uplink].base_rtt_ms.get_value(start) / 2.0);
    let mut cubic = Cubic::new();
    let mut events = BinaryHeap::from([Reverse((start, Feedback::Timer))]);
    let mut delivered_count = 0;
    while let Some(Reverse((now, feedback))) = events.pop()
        && now < window.end
    {
        cubic.handle_feedback(now, feedback);
        while cubic.reserve_packet() {
            let (arrival_time, feedback) = match queue.offer(now, PACKET_BYTES, 0).result {
                Ok(arrival) => {
                    delivered_count += u32::from(window.contains(&arrival.time));
                    (arrival.time, Feedback::Acknowledged { sent_at: now })
                }
                Err(_) => {
                    (now + queue.get_backlog(now) + one_way_delay, Feedback::Lost { sent_at: now })
                }
            };
            events.push(Reverse((arrival_time + one_way_delay, feedback)));
        }
    }
    f64::from(delivered_count) * SEGMENT_BYTES * 8.0 / (window.end - window.start).as_secs_f64()
}

impl Cubic {
    pub(crate) fn new() -> Self {
        Self { window: INITIAL_WINDOW, ..Self::default() }
    }

    /// Counts one more packet in flight if the window allows it, and returns whether it did.
    pub(crate) fn reserve_packet(&mut self) -> bool {
        let has_capacity = f64::from(self.in_flight + 1) <= self.window;
        self.in_flight += u32::from(has_capacity);
        has_capacity
    }

    /// Counts one more packet in flight, whatever the window is.
    pub(crate) fn add_packet(&mut self) {
        self.in_flight += 1;
    }

    /// Keeps the window of a flow that its buffers limit at or below `packet_count`.
    pub(crate) fn limit_window(&mut self, packet_count: f64) {
        self.window = self.window.min(packet_count);
    }

    pub(crate) fn handle_feedback(&mut self, now: Timestamp, feedback: Feedback) {
        let (Feedback::Acknowledged { sent_at } | Feedback::Lost { sent_at }) = feedback else {
            return;
        };
        self.in_flight -= 1;
        if self.epoch_start.is_some_and(|start| sent_at < start) {
            return;
        }
        match (feedback, self.epoch_start) {
            (Feedback::Lost { .. }, _) => {
                let is_shrinking = self.window < self.max_window;
                self.max_window =
                    self.window * if is_shrinking { (1.0 + CUBIC_BETA) / 2.0 } else { 1.0 };
                self.window = (self.window * CUBIC_BETA).max(2.0);
                self.reno_window = self.window;
                self.epoch_start = Some(now);
            }
            (_, None) => self.window += 1.0,
            (_, Some(start)) => {
                let plateau_s = (self.max_window * (1.0 - CUBIC_BETA) / CUBIC_C).cbrt();
                let elapsed_s = ((now - start) + (now - sent_at)).as_secs_f64();
                let target = CUBIC_C * (elapsed_s - plateau_s).powi(3) + self.max_window;
                self.reno_window += 3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA) / self.window;
                let growth = (target / self.window - 1.0).clamp(0.0, 0.5);
                self.window = (self.window + growth).max(self.reno_window);
            }
        }
    }
}

//! Foreign senders on an upstream, modelled packet by packet.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::{Rng, RngExt};

use super::convert_millis;
use super::fifo::Fifo;
use crate::scenario::{CrossTrafficKind, Curve, Direction, Plan};

const PACKET_BYTES: usize = 1500;
/// The round-trip time of Cubic flows on an upstream that no uplink uses.
const DEFAULT_RTT_MS: f64 = 20.0;
/// The initial window in packets (RFC 6928).
const INITIAL_WINDOW: f64 = 10.0;
/// The multiplicative decrease and the growth constant of RFC 9438.
const CUBIC_BETA: f64 = 0.7;
const CUBIC_C: f64 = 0.4;

#[derive(Clone, Debug, Default)]
pub(super) struct CrossTrafficSources {
    sources: Vec<Source>,
    /// Each entry has the time, the index of the source, and what the source learns.
    events: BinaryHeap<Reverse<(Timestamp, usize, Feedback)>>,
    /// The unloaded round-trip time: the lowest of the uplinks that share the upstream.
    base_rtt: Duration,
    pub(super) accepted_bytes: u64,
}

#[derive(Clone, Debug)]
struct Source {
    stop: Timestamp,
    sender: Sender,
}

#[derive(Clone, Debug)]
enum Sender {
    Constant { interval: Duration },
    Cubic(Cubic),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Feedback {
    Timer,
    Acknowledged { sent_at: Timestamp },
    Lost { sent_at: Timestamp },
}

/// The window rule of RFC 9438, in packets. It has no HyStart and no pacing.
#[derive(Clone, Debug, Default)]
struct Cubic {
    window: f64,
    in_flight: u32,
    max_window: f64,
    reno_window: f64,
    /// The time of the last decrease; `None` during slow start.
    epoch_start: Option<Timestamp>,
}

impl CrossTrafficSources {
    pub(super) fn new(plan: &Plan, upstream: usize, direction: Direction) -> Self {
        let members = plan.uplinks.iter().filter(|uplink| uplink.upstream == Some(upstream));
        let rtt_ms = members.map(|uplink| uplink.profile.base_rtt_ms).reduce(f64::min);
        let base_rtt = convert_millis(rtt_ms.unwrap_or(DEFAULT_RTT_MS).max(1.0));
        let mut result = Self { base_rtt, ..Self::default() };
        for spec in &plan.scenario.cross_traffic {
            if spec.upstream != plan.upstreams[upstream].name || spec.direction != direction {
                continue;
            }
            let sender = match spec.kind {
                CrossTrafficKind::Cubic => {
                    Sender::Cubic(Cubic { window: INITIAL_WINDOW, ..Cubic::default() })
                }
                CrossTrafficKind::Constant => {
                    let interval_ms = PACKET_BYTES as f64 / 125.0 / spec.rate_mbit.unwrap_or(1.0);
                    Sender::Constant { interval: convert_millis(interval_ms) }
                }
            };
            let interval = plan.scenario.run.to_interval(spec.start_s, spec.stop_s);
            let count = spec.flows.unwrap_or(1);
            for index in 0..count {
                let start = interval.start + base_rtt.mul_f64(index as f64 / count as f64);
                result.events.push(Reverse((start, result.sources.len(), Feedback::Timer)));
                result.sources.push(Source { stop: interval.end, sender: sender.clone() });
            }
        }
        result
    }

    /// Offers to `fifo` every packet that is sent until `now`.
    pub(super) fn advance(
        &mut self,
        now: Timestamp,
        fifo: &mut Fifo,
        loss_pct: &Curve,
        rng: &mut impl Rng,
    ) {
        while let Some(&Reverse((time, index, feedback))) = self.events.peek()
            && time <= now
        {
            self.events.pop();
            let source = &mut self.sources[index];
            if time >= source.stop {
                continue;
            }
            let mut send_packet = |fifo: &mut Fifo| {
                let is_accepted = fifo.enqueue(time, PACKET_BYTES).is_some();
                self.accepted_bytes += u64::from(is_accepted) * PACKET_BYTES as u64;
                is_accepted && rng.random::<f64>() * 100.0 >= loss_pct.get_value(time)
            };
            match &mut source.sender {
                Sender::Constant { interval } => {
                    send_packet(fifo);
                    self.events.push(Reverse((time + *interval, index, Feedback::Timer)));
                }
                Sender::Cubic(cubic) => {
                    cubic.handle_feedback(time, feedback);
                    while f64::from(cubic.in_flight + 1) <= cubic.window {
                        cubic.in_flight += 1;
                        let feedback = match send_packet(fifo) {
                            true => Feedback::Acknowledged { sent_at: time },
                            false => Feedback::Lost { sent_at: time },
                        };
                        // A sender learns of a loss when the packets around it are acknowledged.
                        self.events.push(Reverse((
                            fifo.busy_until + self.base_rtt,
                            index,
                            feedback,
                        )));
                    }
                }
            }
        }
    }
}

impl Cubic {
    fn handle_feedback(&mut self, now: Timestamp, feedback: Feedback) {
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

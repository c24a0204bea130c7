//! Foreign senders on an upstream, modelled packet by packet.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::{Rng, RngExt};

use super::buffer::{Flow, SharedBuffer};
use super::cubic::{Cubic, Feedback, PACKET_BYTES};
use crate::scenario::{CrossTrafficKind, Curve, Direction, Plan, convert_millis};

/// The round-trip time of Cubic flows on an upstream that no uplink uses.
const DEFAULT_RTT_MS: f64 = 20.0;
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
                CrossTrafficKind::Cubic => Sender::Cubic(Cubic::new()),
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
        buffer: &mut SharedBuffer,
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
            let flow = Flow::CrossTraffic(index);
            let mut send_packet = |buffer: &mut SharedBuffer| {
                let is_accepted = buffer.enqueue(time, flow, PACKET_BYTES).is_some();
                self.accepted_bytes += u64::from(is_accepted) * PACKET_BYTES as u64;
                is_accepted && rng.random::<f64>() * 100.0 >= loss_pct.get_value(time)
            };
            match &mut source.sender {
                Sender::Constant { interval } => {
                    send_packet(buffer);
                    self.events.push(Reverse((time + *interval, index, Feedback::Timer)));
                }
                Sender::Cubic(cubic) => {
                    cubic.handle_feedback(time, feedback);
                    while cubic.reserve_packet() {
                        let feedback = match send_packet(buffer) {
                            true => Feedback::Acknowledged { sent_at: time },
                            false => Feedback::Lost { sent_at: time },
                        };
                        // A sender learns of a loss when the packets around it are acknowledged.
                        self.events.push(Reverse((
                            buffer.get_last_departure(flow) + self.base_rtt,
                            index,
                            feedback,
                        )));
                    }
                }
            }
        }
    }
}

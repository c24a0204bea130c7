//! Greedy senders at one FIFO, with exact signals.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{PROBE_RTT_PERIOD, PacketCounts, PathSignal, PathState, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::congestion::controller::PathController;
use crate::congestion::model::PACKET_SIZE;
use crate::congestion::pacer::Pacer;

const TICK: Duration = Duration::from_micros(200);
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Bottleneck {
    pub(super) rate_mbit: f64,
    pub(super) base_rtt: f64,
    pub(super) buffer_time: f64,
    pub(super) random_loss: f64,
    /// Whether `random_loss` applies to reports too.
    pub(super) loses_reports: bool,
    /// Delay that the senders do not cause.
    pub(super) cross_traffic_delay: f64,
    /// Such delay in the opposite direction.
    pub(super) return_delay: f64,
    senders: Vec<Sender>,
    now: Timestamp,
    busy_until: Timestamp,
    rng: StdRng,
}

/// What happened in one call of [`Bottleneck::run`].
#[derive(Debug, Default)]
pub(super) struct Statistics {
    /// The fraction of the capacity that each sender used.
    pub(super) loads: Vec<f64>,
    pub(super) max_queue_delay: f64,
    /// The fraction of packets that met a full buffer.
    pub(super) overflow_loss: f64,
}

#[derive(Default)]
struct Sender {
    controller: PathController,
    pacer: Pacer,
    has_call: bool,
    in_flight: VecDeque<Packet>,
    last_reported_at: Timestamp,
    /// Until then, reports cover the packets that a pause of the host has held back.
    pause_effect_until: Timestamp,
}

struct Packet {
    sent_at: Timestamp,
    /// When a report of it can reach the sender.
    reported_at: Timestamp,
    /// `None` if it was lost.
    queue_delay: Option<f32>,
}

impl Bottleneck {
    /// Creates a link with a deep buffer and one sender.
    pub(super) fn new(rate_mbit: f64, base_rtt: f64, has_call: bool) -> Self {
        Self {
            rate_mbit,
            base_rtt,
            buffer_time: 5.0,
            random_loss: 0.0,
            loses_reports: false,
            cross_traffic_delay: 0.0,
            return_delay: 0.0,
            senders: vec![Sender { has_call, ..Sender::default() }],
            now: Timestamp::ZERO,
            busy_until: Timestamp::ZERO,
            rng: StdRng::seed_from_u64(1),
        }
    }

    pub(super) fn add_sender(&mut self, has_call: bool) {
        self.senders.push(Sender { has_call, ..Sender::default() });
    }

    /// Stops the link for `duration`, as a handover does.
    pub(super) fn interrupt_service(&mut self, duration: f64) {
        self.busy_until = self.busy_until.max(self.now) + Duration::from_secs_f64(duration);
    }

    /// Stops the senders for `duration`, while the link goes on.
    pub(super) fn pause_senders(&mut self, duration: f64) {
        self.now += Duration::from_secs_f64(duration);
        for sender in &mut self.senders {
            sender.pause_effect_until =
                self.now + Duration::from_secs_f64(self.base_rtt + duration) + FEEDBACK_INTERVAL;
        }
    }

    pub(super) fn run(&mut self, duration: f64) -> Statistics {
        let end = self.now + Duration::from_secs_f64(duration);
        let packet_time = PACKET_SIZE / (self.rate_mbit * 125e3);
        let mut statistics =
            Statistics { loads: vec![0.0; self.senders.len()], ..Statistics::default() };
        while self.now < end {
            self.now += TICK;
            let now = self.now;
            for (sender, load) in self.senders.iter_mut().zip(&mut statistics.loads) {
                if now.as_nanos().is_multiple_of(FEEDBACK_INTERVAL.as_nanos() as u64)
                    && !(self.loses_reports && self.rng.random_bool(self.random_loss))
                {
                    sender.receive_report(now, self.base_rtt, self.return_delay);
                    sender.pacer.set_limits(now, sender.controller.get_send_limits(now));
                    sender.pacer.has_elastic_backlog = true;
                }
                sender.pacer.refill(now);
                while sender.pacer.get_burst(PACKET_SIZE as usize) > 0 {
                    sender.pacer.record_sent(PACKET_SIZE as usize);
                    sender.pacer.record_elastic_turn();
                    let wait = (self.busy_until - now).as_secs_f64();
                    let is_accepted = wait <= self.buffer_time;
                    if is_accepted {
                        self.busy_until = now + Duration::from_secs_f64(wait + packet_time);
                        *load += packet_time / duration;
                        statistics.max_queue_delay = statistics.max_queue_delay.max(wait);
                    } else {
                        statistics.overflow_loss += packet_time / duration;
                    }
                    let delay = wait + self.cross_traffic_delay;
                    let is_delivered = is_accepted && !self.rng.random_bool(self.random_loss);
                    sender.in_flight.push_back(Packet {
                        sent_at: now,
                        reported_at: now
                            + Duration::from_secs_f64(self.base_rtt + delay + self.return_delay),
                        queue_delay: is_delivered.then_some(delay as f32),
                    });
                }
            }
        }
        statistics
    }
}

impl Sender {
    fn receive_report(&mut self, now: Timestamp, base_rtt: f64, return_delay: f64) {
        let packets: Vec<_> =
            std::iter::from_fn(|| self.in_flight.pop_front_if(|packet| packet.reported_at <= now))
                .collect();
        let Some(newest) = packets.last() else { return };
        let previous_at = std::mem::replace(&mut self.last_reported_at, newest.reported_at);
        let interval = (newest.reported_at - previous_at).max(TICK).as_secs_f32();
        let delays = packets.iter().filter_map(|packet| packet.queue_delay);
        let delivered_count = delays.clone().count();
        let previous = self.controller.signal;
        let add_loss = |loss: f32, packet: &Packet| {
            loss + (f32::from(packet.queue_delay.is_none()) - loss) / 400.0
        };
        let signal = PathSignal {
            state: PathState::Up,
            base_rtt: base_rtt as f32,
            queue_delay: delays.clone().reduce(f32::min).unwrap_or(previous.queue_delay),
            peak_queue_delay: delays.reduce(f32::max).unwrap_or(previous.queue_delay),
            return_queue_delay: return_delay as f32,
            queue_budget: if self.has_call { 0.0008 } else { 0.005 },
            elastic_budget: 0.005,
            carries_realtime: self.has_call,
            sample_interval: interval,
            delivery_rate: delivered_count as f32 * PACKET_SIZE as f32 / interval,
            loss: packets.iter().fold(previous.loss, add_loss),
            sample_packets: PacketCounts {
                sent: packets.len() as u16,
                lost: (packets.len() - delivered_count) as u16,
            },
            feedback_age: (now - newest.sent_at).as_secs_f32(),
            feedback_interval: FEEDBACK_INTERVAL.as_secs_f32(),
            time_to_probe_rtt: (-now.as_secs_f64()).rem_euclid(PROBE_RTT_PERIOD.as_secs_f64())
                as f32,
            weight: 1.0,
            follows_pause: now < self.pause_effect_until,
            ..PathSignal::default()
        };
        let sent = self.pacer.record_reported(newest.sent_at);
        self.controller.handle_signal(now, signal, sent, self.controller.get_coupled_rate());
    }
}

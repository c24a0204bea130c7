//! The model of a leg: the network between one hub and one connector. Both runners use it.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::history::GatewayIndex;
use crate::scenario::{Hubs, Plan, convert_millis, derive_seed};

/// This exceeds any run, and keeps the times of very rare stalls within a `Timestamp`.
const MAX_MEAN_MS: f64 = 1e10;

/// One direction of a leg: a tail-drop queue, a delay, and jitter and stalls that keep the order.
pub(crate) struct LegQueue {
    hubs: Hubs,
    rng: Xoshiro256PlusPlus,
    busy_until: Timestamp,
    last_arrival: Timestamp,
    /// A generator of its own makes the stalls independent of the traffic.
    stall_rng: Xoshiro256PlusPlus,
    next_stall: Range<Timestamp>,
}

impl LegQueue {
    pub(crate) fn new(plan: &Plan, source: GatewayIndex, destination: GatewayIndex) -> Self {
        let seed = derive_seed(plan.scenario.seed, &format!("leg {source} to {destination}"), 0);
        Self {
            hubs: Hubs {
                app_rtt_ms: plan
                    .get_leg_rtt_ms([source, destination].map(|it| (it.role, it.index))),
                ..plan.scenario.hubs
            },
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            busy_until: Timestamp::ZERO,
            last_arrival: Timestamp::ZERO,
            stall_rng: Xoshiro256PlusPlus::seed_from_u64(derive_seed(seed, "stalls", 0)),
            next_stall: Timestamp::ZERO..Timestamp::ZERO,
        }
    }

    /// Returns when a packet of `size` IP bytes arrives, or `None` if the buffer is full.
    pub(crate) fn offer_packet(&mut self, now: Timestamp, size: usize) -> Option<Timestamp> {
        let Hubs { app_rtt_ms, app_rate_mbit, app_buffer_ms, app_jitter_ms, .. } = self.hubs;
        let mut departure = now;
        if let Some(rate_mbit) = app_rate_mbit {
            if self.busy_until - now > convert_millis(app_buffer_ms) {
                return None;
            }
            let serialization_time = Duration::from_secs_f64(size as f64 * 8e-6 / rate_mbit);
            departure = self.busy_until.max(now) + serialization_time;
            self.busy_until = departure;
        }
        let delay = convert_millis(app_rtt_ms / 2.0 + app_jitter_ms * self.rng.random::<f64>());
        self.last_arrival = self.last_arrival.max(departure + delay);
        while self.hubs.app_stalls_per_s > 0.0 && self.next_stall.start <= departure + delay {
            self.last_arrival = self.last_arrival.max(self.next_stall.end);
            let start = self.next_stall.start + self.draw_time(1e3 / self.hubs.app_stalls_per_s);
            self.next_stall = start..start + self.draw_time(self.hubs.app_stall_ms);
        }
        Some(self.last_arrival)
    }

    /// Draws from the exponential distribution with the mean `mean_ms`.
    fn draw_time(&mut self, mean_ms: f64) -> Duration {
        convert_millis(-mean_ms.min(MAX_MEAN_MS) * (1.0 - self.stall_rng.random::<f64>()).ln())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use nestgate_wire::Role;

    use super::*;
    use crate::scenario::Scenario;

    fn create_queue(fields: &str) -> LegQueue {
        let text =
            include_str!("../../../scenarios/hub-share.toml").replace("app_rtt_ms = 0.2", fields);
        let plan = Plan::new(Scenario::parse(&text, Path::new("test.toml")).unwrap()).unwrap();
        let [hub, connector] =
            [Role::Hub, Role::Connector].map(|role| GatewayIndex { role, index: 0 });
        LegQueue::new(&plan, hub, connector)
    }

    #[test]
    fn burst_leaves_at_the_rate_until_the_buffer_is_full() {
        let mut queue = create_queue("app_rtt_ms = 2\napp_rate_mbit = 8\napp_buffer_ms = 2.5");
        let arrivals = [(); 4].map(|()| queue.offer_packet(Timestamp::ZERO, 1000));
        let millis = arrivals.map(|arrival| Some((arrival? - Timestamp::ZERO).as_millis()));
        assert_eq!(millis, [Some(2), Some(3), Some(4), None]);
    }

    #[test]
    fn stalls_hold_packets_for_their_fraction_of_the_time() {
        let mut queue = create_queue("app_stalls_per_s = 5\napp_stall_ms = 20");
        let times = (0..100_000).map(|millis| Timestamp::ZERO + Duration::from_millis(millis));
        let held_count = times.filter(|&time| queue.offer_packet(time, 100) > Some(time)).count();
        assert!((8000..11_000).contains(&held_count), "{held_count}");
    }

    #[test]
    fn jitter_covers_its_range_and_keeps_the_order() {
        let mut queue = create_queue("app_jitter_ms = 5");
        let times =
            Vec::from_iter((0..1000).map(|millis| Timestamp::ZERO + Duration::from_millis(millis)));
        let arrivals =
            Vec::from_iter(times.iter().map(|&time| queue.offer_packet(time, 100).unwrap()));
        assert!(arrivals.is_sorted());
        let delays =
            arrivals.iter().zip(&times).map(|(&arrival, &time)| (arrival - time).as_millis());
        assert_eq!((delays.clone().min(), delays.max()), (Some(0), Some(4)));
    }
}

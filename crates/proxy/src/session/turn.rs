//! The turn of a session, which makes its decisions. Most packets, signals and confirmations need
//! none, and one costs a busy connector many cache misses (`journal/fast-path.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Session;

/// The time between checks of subflows and idle flows.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

impl Session {
    /// Records that the owner has changed the session, or that the turn's timer has expired.
    pub fn request_turn(&mut self) {
        self.needs_turn = true;
    }

    /// Whether [`run_turn`](Self::run_turn) must precede the next packet that is sent.
    pub fn needs_turn(&self) -> bool {
        self.needs_turn
    }

    /// When to call [`run_turn`](Self::run_turn), at the latest, if the only input since the previous
    /// call was packets, signals and confirmations of delivery. That call's result still applies.
    pub fn get_turn_time(&self) -> Timestamp {
        if self.needs_turn {
            return Timestamp::ZERO;
        }
        self.maintenance_at.min(self.get_report_time())
    }

    /// Runs the timers, queues a report if one is due, and returns when to call again. Call
    /// [`send_packets`](Self::send_packets) next, with the same `batch_time`.
    pub fn run_turn(&mut self, now: Timestamp, batch_time: Duration) -> Timestamp {
        self.needs_turn = false;
        self.update_reachability(now);
        if now >= self.maintenance_at {
            self.run_maintenance(now);
        }
        if now >= self.datagrams.poll_timeout() {
            self.datagrams.handle_timeout(now);
        }
        self.expire_routed_packets(now);
        self.flows.advanced_at = now;
        self.update_activity(now);
        self.measure_loss(now)
            .min(self.update_hub_state(now))
            .min(self.send_report(now, batch_time))
            .min(self.maintenance_at)
            .min(self.datagrams.poll_timeout())
            .min(self.unconfirmed_routed.poll_timeout())
    }

    fn run_maintenance(&mut self, now: Timestamp) {
        let signals = self.paths.each_ref().map(|path| &path.controller.signal);
        let connect_at = self.subflows.run_maintenance(now, signals, &mut self.flows);
        self.maintenance_at = connect_at.min(now + MAINTENANCE_INTERVAL);
        self.adjusted_routes = self.subflows.adjust_routes(now, &self.routes, signals);
        self.subflows.withdraw_abandoned_elastic_chunks(
            now,
            &self.routes,
            signals,
            &mut self.flows,
        );
        self.withdraw_overdue_control(now);
        self.datagrams.expire_queued(now);
        self.measure_packet_queues();
        self.flows.run_maintenance(now);
        self.update_age_bounds();
        self.paths.iter_mut().for_each(|path| path.update_class_shares(now));
    }
}

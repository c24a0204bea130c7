//! Passes the outer layer's signals to the controllers. Only one that shows trouble causes a turn.

use std::time::Duration;

use nestgate_wire::{Class, PathSignal, Timestamp};

use super::Session;
use crate::scheduler::PathSender;

impl Session {
    /// Takes the outer layer's measurements of a path.
    pub fn handle_signal(&mut self, now: Timestamp, path: usize, mut signal: PathSignal) {
        // A sample that began before the change of hub includes the time that it was a standby.
        if signal.feedback_age + signal.sample_interval > (now - self.attached_at).as_secs_f32() {
            signal.sample_interval = 0.0;
        }
        let PathSender { controller, pacer, .. } = &mut self.paths[path];
        controller.set_carries_copies(self.routes.copy_paths[Class::Voice as usize] == Some(path));
        let has_resumed = signal.is_up() && !controller.signal.is_up();
        let age =
            if has_resumed { Duration::ZERO } else { Duration::from_secs_f32(signal.feedback_age) };
        let sent = pacer.record_reported(now - age);
        if self.session_limiter.get_rate(now, Class::Bulk).is_some() {
            controller.record_rate_limit(now);
        }
        self.datagrams.peer_clock.record_route_change(path, &controller.signal, &signal);
        controller.set_carries_routed(now < self.routed_until[path]);
        let _span = tracing::trace_span!("path", path).entered();
        controller.handle_signal(now, signal, sent, self.coupled_rates.iter().sum());
        self.coupled_rates[path] = controller.get_coupled_rate();
        pacer.set_limits(now, controller.get_send_limits(now));
        self.needs_turn |= signal.is_suspect || signal.sample_packets.lost > 0 || has_resumed;
        self.reschedule_path(now, path);
        if has_resumed {
            self.subflows.resume_path(now, path, &mut self.flows);
            self.maintenance_at = now;
        }
    }

    /// Whether video or bulk that may use `path` has unsent bytes, or a test loads it.
    pub fn has_elastic_backlog(&self, path: usize) -> bool {
        self.flows.advanced_at < self.paths[path].test_load_until
            || [Class::Video, Class::Bulk].into_iter().any(|class| {
                !self.routes.denied[class as usize][path]
                    && self.flows.get_scheduled_count(class) > 0
            })
    }

    /// The latest signal of a path.
    pub fn get_signal(&self, path: usize) -> &PathSignal {
        &self.paths[path].controller.signal
    }
}

//! Decides when a connector's worker gets a new source port.

use nestgate_wire::Timestamp;

use super::Connector;

impl Connector {
    /// Changes the port while no hub answers. All legs and the pool's tunnels share it, so the
    /// silence of some hubs is no reason: shops then use the others.
    pub(super) fn update_source_port(&mut self, now: Timestamp) {
        let mut dialers = self.hubs.legs.iter().map(|(_, leg)| &leg.dialer);
        let is_working = self.hubs.legs.is_empty()
            || dialers.any(|dialer| dialer.is_working() || dialer.is_awaiting_feedback(now));
        // Without an RTT the first change waits, so that a pause of the only hub causes none.
        let socket = format_args!("worker-{}", self.identity.worker_index);
        if self.source_port.record_state(now, socket, is_working, None) {
            for (index, leg) in &mut self.hubs.legs {
                leg.dialer.handle_new_port(now, 0);
                self.hubs.work_queue.mark_ready(index);
            }
        }
    }
}

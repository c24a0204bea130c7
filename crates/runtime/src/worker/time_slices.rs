//! The order in which a worker serves its sockets. Work on video and bulk, and the sleep between
//! iterations, are interrupted for payments and voice after each time slice (`journal/priority.md`).

use std::io;
use std::time::Duration;

use nestgate_node::Gateway;
use nestgate_wire::packet::Priority;

use super::{Applications, EventLoop, EventSink};
use crate::clock::{get_time, read_cpu_time};
use crate::cpu_quota::get_cpu_quota;
use crate::moderator::{RECEIVE_BUDGET, RECEIVE_STEP_COUNT};
use crate::residence;

/// The longest sleep of a worker that waits for its CPU quota. A wake-up takes about 1% of it.
const QUOTA_SLEEP: Duration = Duration::from_millis(4);

impl EventLoop {
    /// Passes one iteration's input to `gateway`.
    pub(super) fn serve_input<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        sink: &mut EventSink<'_>,
    ) -> io::Result<()> {
        self.serve_urgent(gateway, applications, sink);
        if !self.moderator.admit_elastic_input(self.tunnels.is_readable(Priority::Urgent)) {
            return Ok(());
        }
        let step_time = self.moderator.scale_budget(RECEIVE_BUDGET) / RECEIVE_STEP_COUNT;
        // Received bytes reach their applications while they are cached, and before more are taken.
        let mut has_socket_work = false;
        for _ in 0..RECEIVE_STEP_COUNT {
            if !has_socket_work {
                self.receive_packets(gateway, Priority::Elastic, step_time);
                sink.handle_events(gateway, applications);
                self.yield_to_urgent(gateway, applications, sink)?;
            }
            let (batch, moderator) = (&mut self.batch, &mut self.moderator);
            applications.serve_sockets(gateway, Priority::Elastic, batch, moderator);
            has_socket_work = applications.poll_timeout() <= get_time();
            let has_backlog = self.tunnels.is_readable(Priority::Elastic);
            self.yield_to_urgent(gateway, applications, sink)?;
            if !has_backlog && !has_socket_work {
                break;
            }
        }
        Ok(())
    }

    /// Lets video and bulk collect into batches, if the worker is loaded and has no work left.
    pub(super) fn wait_for_cycle_end<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        sink: &mut EventSink<'_>,
    ) -> io::Result<()> {
        let now = get_time();
        self.moderator.end_work(now);
        let has_work = gateway.poll_timeout().min(applications.poll_timeout()) <= now
            || self.tunnels.has_input();
        while !has_work && self.moderator.sleep_for_time_slice() {
            self.yield_to_urgent(gateway, applications, sink)?;
            self.needs_iteration = true;
        }
        self.wait_for_quota(gateway, applications, sink)
    }

    fn wait_for_quota<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        sink: &mut EventSink<'_>,
    ) -> io::Result<()> {
        let core_count = get_cpu_quota();
        self.moderator.set_cpu_quota(core_count);
        let Some(core_count) = core_count else { return Ok(()) };
        let end = self.quota.record_work(get_time(), read_cpu_time(), core_count);
        while end - get_time() > QUOTA_SLEEP {
            std::thread::sleep(QUOTA_SLEEP);
            self.yield_to_urgent(gateway, applications, sink)?;
            self.needs_iteration = true;
        }
        std::thread::sleep(end - get_time());
        Ok(())
    }

    fn yield_to_urgent<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        sink: &mut EventSink<'_>,
    ) -> io::Result<()> {
        // Before its first `advance`, a gateway would refuse the packets queued during a handover.
        if self.has_advanced && self.moderator.is_time_slice_over(get_time()) {
            self.needs_iteration |= self.poll_sockets(applications, Some(Duration::ZERO))?;
            applications.update_host_clock(gateway);
            self.serve_urgent(gateway, applications, sink);
        }
        Ok(())
    }

    /// Takes payments and voice from all sockets, and sends them on.
    fn serve_urgent<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        sink: &mut EventSink<'_>,
    ) {
        // The wall clock would include the time for which the kernel enforces the quota.
        let start_cpu_time = self.moderator.has_cpu_quota().then(read_cpu_time);
        self.receive_packets(gateway, Priority::Urgent, RECEIVE_BUDGET);
        // Datagrams reach their applications before any stream is served.
        sink.handle_events(gateway, applications);
        applications.serve_sockets(gateway, Priority::Urgent, &mut self.batch, &mut self.moderator);
        gateway.advance_urgent(get_time());
        self.tunnels.transmit_early(gateway, self.poll.registry());
        residence::record_departures();
        if let Some(start_cpu_time) = start_cpu_time {
            self.moderator.record_urgent_time(read_cpu_time().saturating_sub(start_cpu_time));
        }
        self.moderator.start_time_slice(get_time());
    }

    fn receive_packets(&mut self, gateway: &mut impl Gateway, priority: Priority, time: Duration) {
        self.pauses.report_pause(get_time(), gateway);
        self.tunnels.receive(gateway, priority, time, &mut self.batch, self.poll.registry());
    }
}

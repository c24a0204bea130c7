//! Takes further bytes from applications whose streams stay blocked.
//!
//! An application may have closed its socket, whose end of stream then waits behind unread bytes.
//! Linux discards such a socket after 5.5 minutes of a zero window, so the window must open now and
//! then. The extra bytes are withheld from the peer until the stream's window has room for them.

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::FlowTable;
use super::memory_pressure::MemoryPressure;
use crate::event::SessionEvent;
use crate::flow::stream::FLOW_WINDOW;

/// When a blocked stream takes one more step of bytes.
struct Schedule {
    /// How long it has been blocked.
    interval: Duration,
    /// The most bytes that it holds afterwards.
    max_length: usize,
    /// The quarters of the memory limit that its owner must have as headroom.
    headroom_quarters: usize,
}

/// In an outage, the gateway takes over what the sender has written, whose host may not wait for long.
/// It leaves room for 15 minutes of `STALL_SCHEDULE`.
const OUTAGE_SCHEDULE: Schedule =
    Schedule { interval: Duration::from_secs(1), max_length: 15 << 19, headroom_quarters: 3 };
/// Otherwise it only keeps a closed socket alive, also if one step does not open the window.
const STALL_SCHEDULE: Schedule =
    Schedule { interval: Duration::from_secs(100), max_length: FLOW_WINDOW, headroom_quarters: 1 };

impl FlowTable {
    /// Gives write credit to each stream that has been blocked for long enough.
    pub(super) fn grant_write_credits(&mut self, now: Timestamp) {
        let due_flows = self.flows.iter().filter_map(|(&id, flow)| {
            let blocked_time = now - flow.window.get_block_start()?;
            let schedules: &[_] = match self.get_memory_pressure(flow) {
                MemoryPressure::Low if self.is_peer_unreachable => {
                    &[OUTAGE_SCHEDULE, STALL_SCHEDULE]
                }
                _ => &[STALL_SCHEDULE],
            };
            let length = flow.stream.send.get_length() + flow.window.get_credit_step();
            let is_due = |it: &&Schedule| blocked_time >= it.interval && length <= it.max_length;
            let headroom_quarters = schedules.iter().rfind(is_due)?.headroom_quarters;
            // After the far application's reset, the bytes have no receiver.
            flow.peer_abort
                .is_none()
                .then(|| (id, flow.get_owner(), flow.window.get_credit_step(), headroom_quarters))
        });
        for (id, owner, step, headroom_quarters) in due_flows.collect::<Vec<_>>() {
            if self.reserve_memory(owner, step, headroom_quarters)
                && let Some(flow) = self.flows.get_mut(&id)
            {
                flow.window.credit = step;
                flow.end_backpressure(now, &mut self.counters);
                self.events.push_back(SessionEvent::Writable(id));
            }
        }
    }
}

//! Flow control: how many bytes a stream takes from its application.

use nestgate_wire::Timestamp;

use super::{FlowId, FlowTable, MAX_FLOWS};
use crate::flow::stream::FLOW_WINDOW;
use crate::session::SessionEvent;

/// Above this many unacknowledged bytes in a session, each flow may hold only `MIN_FLOW_WINDOW`.
const SESSION_WINDOW: usize = 64 << 20;
const MIN_FLOW_WINDOW: usize = 32 << 10;
/// The most bytes that a peer within those limits can make this end hold, with a margin of two.
pub(super) const MAX_HELD_BYTES: usize = 2 * (SESSION_WINDOW + MAX_FLOWS * MIN_FLOW_WINDOW);
/// The unsent bytes that a flow may hold beyond what the scheduler needs for slow paths.
const MIN_READ_AHEAD: usize = 128 << 10;
/// A blocked writer is woken when it can write this much.
const MIN_WRITE: usize = 16 << 10;

impl FlowTable {
    /// How many bytes the stream accepts. After 0, [`SessionEvent::Writable`] follows.
    pub fn poll_write_capacity(&mut self, id: FlowId) -> usize {
        let capacity = self.get_write_capacity(id);
        if capacity == 0
            && let Some(flow) = self.flows.get_mut(&id)
        {
            flow.stream.blocked_at.get_or_insert(self.advanced_at);
        }
        capacity
    }

    fn get_write_capacity(&self, id: FlowId) -> usize {
        let Some(flow) = self.flows.get(&id) else { return 0 };
        let (class, send) = (flow.profile.class as usize, &flow.stream.send);
        let window = (send.get_length() + SESSION_WINDOW.saturating_sub(self.unacknowledged_bytes))
            .clamp(MIN_FLOW_WINDOW, FLOW_WINDOW);
        let read_ahead =
            MIN_READ_AHEAD + self.read_ahead[class] / self.schedules[class].len().max(1);
        let capacity = window
            .saturating_sub(send.get_length())
            .min(read_ahead.saturating_sub(send.get_unsent_length()));
        if capacity < MIN_WRITE { 0 } else { capacity }
    }

    pub(super) fn wake_writer(&mut self, now: Timestamp, id: FlowId) {
        if self.get_write_capacity(id) > 0
            && let Some(flow) = self.flows.get_mut(&id)
            && let Some(blocked_at) = flow.stream.blocked_at.take()
        {
            self.counters[flow.profile.class as usize].backpressure_micros +=
                (now - blocked_at).as_micros() as u64;
            self.events.push_back(SessionEvent::Writable(id));
        }
    }
}

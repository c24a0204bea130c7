//! Collects the small writes of one-way streams, so that a busy receiver gets few, large packets
//! and makes few writes to its applications (`journal/connector-cost.md`).

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{Class, Timestamp};

use super::round_robin::schedule_flow;
use super::{Flow, FlowTable};
use crate::flow_descriptor::FlowId;

/// A stream is one-way after this many bytes in this many writes without a byte from the far
/// application. A request or a response of a few writes is thus never deferred.
const ONE_WAY_LENGTH: usize = 64 << 10;
const ONE_WAY_WRITE_COUNT: u8 = 32;
/// The longest wait of a byte, in the receiver's batch times: 320 ms at their maximum.
const BATCHES_PER_RELEASE: u32 = 40;
/// This many unsent bytes fill the largest packet, so they leave at once.
pub(super) const MAX_DEFERRED_LENGTH: usize = 60 << 10;

/// What the local application has written since the far one last sent a byte.
#[derive(Default)]
pub(super) struct UnansweredWrites {
    length: usize,
    count: u8,
}

/// The streams of a session that wait for their release.
#[derive(Default)]
pub(crate) struct Coalescer {
    /// The receiver's batch time, which is zero unless it is short of CPU time.
    pub(crate) peer_batch_time: Duration,
    /// With the time of the first write that waits, oldest first. An entry counts only while its flow's
    /// `deferred_at` has that time.
    deferred: VecDeque<(FlowId, Timestamp)>,
}

impl Coalescer {
    /// Records a write of `length` bytes, and returns whether `flow` waits for its release.
    pub(super) fn defer_write(
        &mut self,
        now: Timestamp,
        id: FlowId,
        flow: &mut Flow,
        length: usize,
    ) -> bool {
        let unanswered = &mut flow.unanswered;
        unanswered.length = unanswered.length.saturating_add(length);
        unanswered.count = unanswered.count.saturating_add(1);
        let unsent_length = flow.stream.send.get_unsent_length();
        let is_deferred = !self.peer_batch_time.is_zero()
            && flow.is_one_way()
            && unsent_length < MAX_DEFERRED_LENGTH;
        // A flow with earlier unsent bytes is already scheduled or deferred.
        if is_deferred && unsent_length == length {
            flow.deferred_at = now;
            self.deferred.push_back((id, now));
        }
        is_deferred
    }
}

impl Flow {
    /// Whether this end has written last, and neither end has finished.
    pub(super) fn is_awaiting_answer(&self) -> bool {
        let stream = &self.stream;
        self.unanswered.count > 0 && !stream.is_send_finished && !stream.is_receive_finished()
    }

    fn is_one_way(&self) -> bool {
        matches!(self.profile.class, Class::Video | Class::Bulk)
            && self.unanswered.length > ONE_WAY_LENGTH
            && self.unanswered.count > ONE_WAY_WRITE_COUNT
    }
}

impl FlowTable {
    /// Whether `id` is video or bulk that awaits no response, so that its bytes may wait for more.
    pub fn is_one_way(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.is_one_way())
    }

    /// Schedules the deferred streams that are due, and returns when to call again. Those that have
    /// waited for half of their time follow if they fit the same packet. Others keep their own phases,
    /// so that they do not queue behind each other.
    pub(crate) fn release_deferred(&mut self, now: Timestamp) -> Timestamp {
        let Coalescer { peer_batch_time, deferred } = &mut self.coalescer;
        let mut released_length = 0;
        while let Some(&(id, deferred_at)) = deferred.front() {
            let max_wait = BATCHES_PER_RELEASE * *peer_batch_time;
            let release_at = deferred_at + max_wait;
            if now < release_at && (released_length == 0 || now < deferred_at + max_wait / 2) {
                return release_at;
            }
            if let Some(flow) = self.flows.get_mut(&id).filter(|it| it.deferred_at == deferred_at) {
                released_length += flow.stream.send.get_unsent_length();
                if now < release_at && released_length > MAX_DEFERRED_LENGTH {
                    return release_at;
                }
                schedule_flow(&mut self.schedules, id, flow);
            }
            deferred.pop_front();
        }
        Timestamp::MAX
    }
}

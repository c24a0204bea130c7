//! The turns in which the streams of one class send.

use std::collections::VecDeque;
use std::ops::Range;

use nestgate_wire::{Class, Timestamp, prefetch_span};

use super::coalescing::MAX_DEFERRED_LENGTH;
use super::{Flow, FlowTable};
use crate::flow::send_buffer::takes_first_bytes;
use crate::flow_descriptor::FlowId;

/// The bytes of a video flow's turn. Frames then arrive whole instead of interleaved, which is earlier
/// on average and takes the receiver one write each.
const VIDEO_TURN_SIZE: usize = 16 << 10;
/// The same toward a busy receiver, which then takes the frames of one release in one write.
const BUSY_VIDEO_TURN_SIZE: usize = MAX_DEFERRED_LENGTH;

/// Under the least read-ahead, by more than the least write.
const LONG_BACKLOG: usize = MAX_DEFERRED_LENGTH / 4 * 3;

impl FlowTable {
    /// The number of flows of `class` that have unsent bytes.
    pub(crate) fn get_scheduled_count(&self, class: Class) -> usize {
        self.schedules[class as usize].len()
    }

    /// Whether a flow of `class` may have so many unsent bytes that `read_ahead` soon limits it.
    pub(crate) fn may_need_read_ahead(&self, class: Class) -> bool {
        let schedule = &self.schedules[class as usize];
        schedule.len() > 1
            || schedule.front().is_some_and(|id| self.get_unsent_length(*id) >= LONG_BACKLOG)
    }

    pub(crate) fn prefetch_schedules(&self) {
        prefetch_span(&self.schedules, &self.advanced_at);
    }

    /// The unsent bytes of a flow other than the control flow.
    pub(crate) fn get_unsent_length(&self, id: FlowId) -> usize {
        self.flows.get(&id).map_or(0, |flow| flow.stream.send.get_unsent_length())
    }

    /// Returns a flow of `class` with more than `skip` unsent bytes.
    ///
    /// Only a flow's first bytes advance its receiver, so only a path that takes them uses a turn,
    /// and rotates the schedule. Any other path follows the flows that had the latest turns.
    pub(crate) fn find_sendable_flow(&mut self, class: Class, skip: usize) -> Option<FlowId> {
        /// Bounds the work per packet. Later calls reach the other flows.
        const MAX_CANDIDATES: usize = 32;
        let schedule = &mut self.schedules[class as usize];
        if !takes_first_bytes(skip) {
            let has_bytes = |id: &FlowId| {
                self.flows.get(id).is_some_and(|flow| flow.stream.send.get_unsent_length() > skip)
            };
            return schedule.iter().rev().take(MAX_CANDIDATES).copied().find(has_bytes);
        }
        for _ in 0..schedule.len().min(MAX_CANDIDATES) {
            let id = *schedule.front()?;
            match self.flows.get_mut(&id).map(|flow| &mut flow.stream) {
                Some(stream) if stream.send.get_unsent_length() > skip => return Some(id),
                Some(stream) if stream.send.get_unsent_length() > 0 => schedule.rotate_left(1),
                stream => {
                    stream.into_iter().for_each(|stream| stream.is_scheduled = false);
                    schedule.pop_front();
                }
            }
        }
        None
    }

    /// Charges `length` bytes to the flow that [`find_sendable_flow`](Self::find_sendable_flow)
    /// returned, and ends its turn if that is used up or has reached `max_turn` bytes.
    pub(crate) fn charge_turn(
        &mut self,
        now: Timestamp,
        class: Class,
        length: usize,
        max_turn: usize,
    ) {
        if class == Class::Video {
            self.video_turn_bytes += length;
            let is_peer_busy = !self.coalescer.peer_batch_time.is_zero();
            let turn_size = if is_peer_busy { BUSY_VIDEO_TURN_SIZE } else { VIDEO_TURN_SIZE };
            if self.video_turn_bytes < turn_size.min(max_turn) {
                return;
            }
            self.video_turn_bytes = 0;
        }
        let Some(id) = self.schedules[class as usize].pop_front() else { return };
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.stream.is_scheduled = false;
            schedule_flow(&mut self.schedules, id, flow);
            self.wake_writer(now, id);
        }
    }

    /// Schedules again a chunk that its subflow may not have delivered.
    pub(crate) fn reinject_chunk(&mut self, id: FlowId, range: Range<u64>) {
        let length = self.get_stream_mut(id).map_or(0, |stream| stream.send.mark_unsent(range));
        if let Some(flow) = self.flows.get_mut(&id) {
            self.counters[flow.profile.class as usize].stream_bytes_reinjected += length as u64;
            schedule_flow(&mut self.schedules, id, flow);
        }
    }
}

pub(super) fn schedule_flow(schedules: &mut [VecDeque<FlowId>; 4], id: FlowId, flow: &mut Flow) {
    if flow.stream.send.get_unsent_length() > 0
        && !flow.is_shed
        && !std::mem::replace(&mut flow.stream.is_scheduled, true)
    {
        schedules[flow.profile.class as usize].push_back(id);
    }
}

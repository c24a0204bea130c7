//! The unsent datagrams of one class (`journal/realtime-overload.md`).
//!
//! Flows take turns by deficit round robin (Shreedhar and Varghese, 1995), so a flow that sends
//! too much loses only its own datagrams. During an overload, a real-time flow above its share skips
//! to its newest frame: the link then carries whole, recent frames, and not the remains of expiring ones.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{SpareCapacity, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::flow_descriptor::FlowId;

/// The most queued bytes of a class, and of one of its flows.
const MAX_QUEUE_BYTES: usize = 4 << 20;
const MAX_FLOW_BYTES: usize = 2 << 20;
/// The most datagrams that wait without queues of their flows.
const MAX_SINGLE_COUNT: usize = 16;
/// The bytes that a flow earns per round: one packet.
const QUANTUM: isize = 1500;
/// The headers of all layers on a datagram, in bytes.
const DATAGRAM_OVERHEAD: usize = 100;
/// A frame is the datagrams that an application wrote at once. They arrive at most this far apart,
/// which is four packets on a 100 Mbit/s LAN.
const MAX_FRAME_GAP: Duration = Duration::from_micros(500);
/// A stream without such gaps is cut into frames of this duration.
const MAX_FRAME_DURATION: Duration = Duration::from_millis(10);
/// During an overload, a frame that has waited this long yields to a newer one of its flow.
const MAX_STANDING_DELAY: Duration = Duration::from_millis(20);
/// During an overload, a flow far below its share waits at most this long for the frame of another.
const MAX_SMALL_FLOW_WAIT: Duration = Duration::from_millis(50);
/// The flows, from the next turn on, among which such a flow is looked for.
const MAX_SEARCHED_FLOWS: usize = 16;
/// An overload ends this long after the latest dropped real-time datagram.
const OVERLOAD_HOLD: Duration = Duration::from_millis(500);
/// A datagram leaves only with this much time to spare, for jitter and the receiver's scheduling.
const TRANSIT_MARGIN: Duration = Duration::from_millis(15);
/// That margin and the path's queue are estimates, so they drop no datagram that has been queued for
/// less than this. Its age can be far greater, because it includes the bound of an earlier hop.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(20);
/// The real-time age limit less `MIN_QUEUE_TIME`.
const MAX_TRANSIT_TIME: Duration = super::REALTIME_AGE_LIMIT.saturating_sub(MIN_QUEUE_TIME);

/// What a path adds to a datagram's age.
#[derive(Clone, Copy)]
pub(crate) struct TransitTime {
    pub(crate) age_bound: Duration,
    /// The recent peak.
    pub(crate) queue_delay: Duration,
}

pub(super) struct QueuedDatagram {
    pub(super) flow: FlowId,
    pub(super) realtime: bool,
    pub(super) traffic_class: u8,
    pub(super) received_at: Timestamp,
    pub(super) queued_at: Timestamp,
    pub(super) expires_at: Timestamp,
    pub(super) payload: Vec<u8>,
}

impl QueuedDatagram {
    fn get_size(&self) -> usize {
        self.payload.len() + DATAGRAM_OVERHEAD
    }

    fn expires_in_transit(&self, now: Timestamp, transit: TransitTime) -> bool {
        let mut transit_time = transit.age_bound;
        if now - self.queued_at >= MIN_QUEUE_TIME {
            transit_time += transit.queue_delay + TRANSIT_MARGIN;
        }
        self.expires_at <= now + transit_time.min(MAX_TRANSIT_TIME)
    }
}

struct Entry {
    datagram: QueuedDatagram,
    /// When the first datagram of its frame was received.
    frame_at: Timestamp,
    /// The bytes that the other flows had sent when it was queued, less a constant of its flow.
    other_bytes: usize,
}

#[derive(Default)]
struct FlowQueue {
    entries: VecDeque<Entry>,
    queued_bytes: usize,
    sent_bytes: usize,
    credit: isize,
    /// The frame of the latest datagram that left.
    started_frame_at: Option<Timestamp>,
}

impl FlowQueue {
    fn is_inside_frame(&self) -> bool {
        self.entries.front().is_some_and(|entry| Some(entry.frame_at) == self.started_frame_at)
    }

    /// The mean bytes that each other one of `flow_count` flows has sent while its oldest datagram
    /// has waited. All flows have sent `total_bytes`.
    fn compute_share(&self, total_bytes: usize, flow_count: usize) -> usize {
        let other_bytes = total_bytes - self.sent_bytes;
        let passed_bytes = self.entries.front().map_or(0, |it| other_bytes - it.other_bytes);
        passed_bytes / (flow_count - 1).max(1)
    }

    fn pop_if(&mut self, predicate: impl FnOnce(&mut Entry) -> bool) -> Option<Entry> {
        let entry = self.entries.pop_front_if(predicate)?;
        self.queued_bytes -= entry.datagram.get_size();
        Some(entry)
    }
}

#[derive(Default)]
#[repr(C)]
pub(super) struct FairQueue {
    queued_bytes: usize,
    /// All datagrams, while each flow has only one, as calls do. Their turns are then their order here.
    singles: SmallVec<[QueuedDatagram; 1]>,
    flows: FxHashMap<FlowId, FlowQueue>,
    /// The keys of `flows`, in the order of their turns.
    turns: VecDeque<FlowId>,
    sent_bytes: usize,
    overloaded_until: Timestamp,
    /// The storage of the latest flow that emptied. It saves a camera one allocation per frame.
    spare_entries: VecDeque<Entry>,
}

impl FairQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.queued_bytes == 0
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn release_spare_capacity(&mut self) {
        self.flows.release_spare_capacity();
        self.turns.release_spare_capacity();
        self.spare_entries.release_spare_capacity();
    }

    pub(super) fn has_flow(&self, flow: FlowId) -> bool {
        match &self.singles[..] {
            [] => self.flows.get(&flow).is_some_and(|queue| !queue.entries.is_empty()),
            singles => singles.iter().any(|single| single.flow == flow),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &QueuedDatagram> {
        let entries = self.turns.iter().flat_map(|flow| &self.flows[flow].entries);
        entries.map(|entry| &entry.datagram).chain(&self.singles)
    }

    /// Returns whether there was capacity for `datagram`.
    pub(super) fn push(&mut self, datagram: QueuedDatagram) -> bool {
        if self.is_empty()
            || ((1..MAX_SINGLE_COUNT).contains(&self.singles.len())
                && !self.has_flow(datagram.flow))
        {
            self.queued_bytes += datagram.get_size();
            self.singles.push(datagram);
            return true;
        }
        self.enqueue_singles();
        self.queued_bytes <= MAX_QUEUE_BYTES && self.push_to_flow(datagram)
    }

    fn enqueue_singles(&mut self) {
        while !self.singles.is_empty() {
            let single = self.singles.remove(0);
            self.queued_bytes -= single.get_size();
            self.push_to_flow(single);
        }
    }

    fn push_to_flow(&mut self, datagram: QueuedDatagram) -> bool {
        let queue = self.flows.entry(datagram.flow).or_insert_with(|| {
            self.turns.push_back(datagram.flow);
            let entries = std::mem::take(&mut self.spare_entries);
            FlowQueue { entries, credit: QUANTUM, ..FlowQueue::default() }
        });
        if queue.queued_bytes > MAX_FLOW_BYTES {
            return false;
        }
        let at = datagram.received_at;
        let previous = queue.entries.back().filter(|previous| {
            at - previous.datagram.received_at <= MAX_FRAME_GAP
                && at - previous.frame_at <= MAX_FRAME_DURATION
        });
        let frame_at = previous.map_or(at, |previous| previous.frame_at);
        queue.queued_bytes += datagram.get_size();
        self.queued_bytes += datagram.get_size();
        queue.entries.push_back(Entry {
            datagram,
            frame_at,
            other_bytes: self.sent_bytes - queue.sent_bytes,
        });
        true
    }

    /// Removes the next datagram to send, and passes the dropped ones to `handle_drop`. Those that
    /// would expire within `transit_time` are dropped. With `keeps_frames`, the frames of different
    /// real-time flows are not interleaved.
    pub(super) fn pop(
        &mut self,
        now: Timestamp,
        transit_time: TransitTime,
        keeps_frames: bool,
        mut handle_drop: impl FnMut(QueuedDatagram),
    ) -> Option<QueuedDatagram> {
        if self.singles.first().is_some_and(|it| !it.expires_in_transit(now, transit_time)) {
            let single = self.singles.remove(0);
            self.queued_bytes -= single.get_size();
            return Some(single);
        }
        self.enqueue_singles();
        if keeps_frames && now < self.overloaded_until {
            self.promote_small_flow(now);
        }
        loop {
            let flow = *self.turns.front()?;
            let queue = self.flows.get_mut(&flow)?;
            let newest_frame_at = queue.entries.back().map(|entry| entry.frame_at);
            let kept_frames = [queue.started_frame_at, newest_frame_at];
            // A flow may only have waited for the long frame of another, and then catches up.
            let is_above_share =
                queue.queued_bytes > queue.compute_share(self.sent_bytes, self.turns.len());
            while let Some(Entry { datagram, .. }) = queue.pop_if(|entry| {
                let is_superseded = now < self.overloaded_until
                    && is_above_share
                    && entry.datagram.realtime
                    && now - entry.frame_at > MAX_STANDING_DELAY
                    && !kept_frames.contains(&Some(entry.frame_at));
                is_superseded || entry.datagram.expires_in_transit(now, transit_time)
            }) {
                if datagram.realtime {
                    self.overloaded_until = now + OVERLOAD_HOLD;
                }
                self.queued_bytes -= datagram.get_size();
                handle_drop(datagram);
            }
            let continues_frame =
                keeps_frames && queue.is_inside_frame() && queue.entries[0].datagram.realtime;
            if queue.credit <= 0 && !continues_frame {
                queue.credit += QUANTUM;
                self.turns.rotate_left(1);
            } else if let Some(Entry { datagram, frame_at, .. }) = queue.pop_if(|_| true) {
                queue.credit -= datagram.get_size() as isize;
                queue.started_frame_at = Some(frame_at);
                queue.sent_bytes += datagram.get_size();
                self.sent_bytes += datagram.get_size();
                self.queued_bytes -= datagram.get_size();
                return Some(datagram);
            } else {
                self.turns.pop_front();
                self.spare_entries = self.flows.remove(&flow)?.entries;
            }
        }
    }

    /// Gives the turn to a small flow that a long frame would otherwise delay until it expires.
    fn promote_small_flow(&mut self, now: Timestamp) {
        let is_overdue = |flow: &FlowId| {
            let queue = &self.flows[flow];
            queue.entries.front().is_some_and(|it| now - it.frame_at > MAX_SMALL_FLOW_WAIT)
                && 2 * queue.queued_bytes <= queue.compute_share(self.sent_bytes, self.turns.len())
        };
        let index = self.turns.iter().take(MAX_SEARCHED_FLOWS).position(is_overdue);
        if let Some(flow) = index.and_then(|index| self.turns.remove(index)) {
            self.turns.push_front(flow);
            self.flows.entry(flow).and_modify(|queue| queue.credit = queue.credit.max(1));
        }
    }

    /// Passes each flow's oldest datagrams to `handle_drop`, as long as `is_dropped` holds.
    pub(super) fn drop_oldest(
        &mut self,
        is_dropped: impl Fn(&QueuedDatagram) -> bool,
        mut handle_drop: impl FnMut(QueuedDatagram),
    ) {
        self.enqueue_singles();
        for flow in &self.turns {
            let Some(queue) = self.flows.get_mut(flow) else { continue };
            while let Some(entry) = queue.pop_if(|entry| is_dropped(&entry.datagram)) {
                self.queued_bytes -= entry.datagram.get_size();
                handle_drop(entry.datagram);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// A flow that writes `count` datagrams of `length` bytes every `interval_ms`.
    struct Source {
        interval_ms: u64,
        count: usize,
        length: usize,
    }

    const TRANSIT_TIME: TransitTime =
        TransitTime { age_bound: Duration::from_millis(15), queue_delay: Duration::ZERO };
    const CALL: Source = Source { interval_ms: 20, count: 1, length: 172 };
    const FLOOD: Source = Source { interval_ms: 1, count: 1, length: 1200 };
    const CAMERA: Source = Source { interval_ms: 40, count: 16, length: 1200 };

    #[derive(Default)]
    struct Sent {
        /// The datagrams of each frame, by its time.
        frames: BTreeMap<Timestamp, usize>,
        max_wait: Duration,
    }

    fn make_datagram(flow: usize, received_at: Timestamp, length: usize) -> QueuedDatagram {
        QueuedDatagram {
            flow: FlowId(flow as u64),
            realtime: true,
            traffic_class: 0,
            received_at,
            queued_at: received_at,
            expires_at: received_at + Duration::from_millis(148),
            payload: vec![0; length],
        }
    }

    /// Serves `sources` at 1,000 bytes per millisecond, and returns what was sent of the datagrams
    /// from 1 s to 5 s.
    fn run_link(sources: &[Source], keeps_frames: bool) -> Vec<Sent> {
        let (mut queue, mut credit) = (FairQueue::default(), 0);
        let mut results: Vec<_> = sources.iter().map(|_| Sent::default()).collect();
        for millis in 0..5200 {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            for (flow, source) in sources.iter().enumerate() {
                let is_due = (millis + 7 * flow as u64).is_multiple_of(source.interval_ms);
                for _ in 0..source.count * usize::from(is_due) {
                    assert!(queue.push(make_datagram(flow, now, source.length)));
                }
            }
            credit = (credit + 1000).min(1000);
            while credit > 0
                && let Some(sent) = queue.pop(now, TRANSIT_TIME, keeps_frames, drop)
            {
                credit -= sent.get_size() as isize;
                if (1.0..5.0).contains(&sent.received_at.as_secs_f64()) {
                    let result = &mut results[sent.flow.0 as usize];
                    *result.frames.entry(sent.received_at).or_default() += 1;
                    result.max_wait = result.max_wait.max(now - sent.received_at);
                }
            }
        }
        results
    }

    #[test]
    fn floods_share_the_link_without_a_standing_queue_and_spare_a_call() {
        let results = run_link(&[CALL, FLOOD, FLOOD], false);
        assert_eq!(results[0].frames.len(), 200);
        assert!(results[0].max_wait <= Duration::from_millis(6));
        for flood in &results[1..] {
            assert!((1500..1540).contains(&flood.frames.len()), "{}", flood.frames.len());
            assert!(flood.max_wait <= MAX_STANDING_DELAY);
        }
    }

    #[test]
    fn overloaded_link_is_filled_with_whole_frames() {
        for camera in run_link(&[CAMERA; 4], true) {
            assert!((47..=49).contains(&camera.frames.len()), "{}", camera.frames.len());
            assert!(camera.frames.values().all(|&count| count == CAMERA.count));
        }
    }

    #[test]
    fn small_flow_loses_nothing_while_it_waits_for_the_long_frames_of_another() {
        let large_camera = Source { interval_ms: 50, count: 60, ..CAMERA };
        let results = run_link(&[large_camera, Source { count: 4, ..CAMERA }], true);
        assert_eq!(results[1].frames.values().sum::<usize>(), 100 * 4);
    }

    #[test]
    fn small_flow_interrupts_a_frame_that_takes_all_of_its_time() {
        let large_camera = Source { interval_ms: 100, count: 110, ..CAMERA };
        let results = run_link(&[large_camera, Source { count: 2, ..CAMERA }], true);
        assert_eq!(results[1].frames.values().sum::<usize>(), 100 * 2);
        assert!(results[1].max_wait <= MAX_SMALL_FLOW_WAIT + Duration::from_millis(10));
    }

    #[test]
    fn burst_that_meets_its_deadline_loses_nothing() {
        let results = run_link(&[Source { interval_ms: 1000, count: 60, ..CAMERA }, CAMERA], true);
        assert_eq!(results[0].frames.values().sum::<usize>(), 4 * 60);
        assert_eq!(results[1].frames.values().sum::<usize>(), 100 * CAMERA.count);
    }

    #[test]
    fn full_flow_leaves_capacity_for_another() {
        let mut queue = FairQueue::default();
        while queue.push(make_datagram(0, Timestamp::ZERO, 1200)) {}
        assert!(queue.push(make_datagram(1, Timestamp::ZERO, 1200)));
        queue.drop_oldest(|_| true, drop);
        assert!(queue.is_empty());
    }
}

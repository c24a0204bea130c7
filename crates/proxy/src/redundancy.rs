//! Copies of voice datagrams and payment chunks: what was sent recently, and which copies are due
//! (`journal/redundancy.md`). The receiver drops what it already has.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{Class, MAX_PATHS, Timestamp, encode_record};

use crate::datagram::{DatagramFrame, REALTIME_AGE_LIMIT, SparePayloads};
use crate::flow::send_buffer::SendBuffer;
use crate::flow::table::FlowTable;
use crate::flow_descriptor::FlowId;
use crate::message::DatagramHeader;

/// The time from an original to each repeat on its path. The next datagram of a call would overtake
/// a repeat, so it takes the pending one into its own packet.
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(22)];
/// A route that begins to take copies gets the datagrams of the last voice interval, and the chunks
/// that a hub can have lost before it became suspect: those of two RTTs, or of this minimum.
const DATAGRAM_RETENTION: Duration = Duration::from_millis(25);
const MIN_CHUNK_RETENTION: Duration = Duration::from_millis(300);
/// After a datagram without a copy, those that its application writes in this time get none on
/// another route. Such a copy could overtake it, and the receiver would drop it. This covers a burst,
/// and ends before a call's next datagram.
const BURST_DURATION: Duration = Duration::from_millis(15);
/// The most retained originals of a class.
const MAX_ORIGINAL_COUNT: usize = 128;
/// A stream with more unacknowledged bytes is a transfer, for which one round trip does not matter.
const MAX_COPIED_STREAM_BYTES: usize = 16 << 10;
/// The most stream bytes in one copy: with all headers it fits a 1,280-byte IPv4 path.
pub(crate) const MAX_COPY_LENGTH: u64 = 1150;

/// What a copy repeats.
pub(crate) enum Payload {
    /// A whole real-time datagram.
    Datagram(DatagramFrame),
    /// Offsets in a stream. With `needs_repeat`, their path carries them again at any repeat count.
    Chunk { range: Range<u64>, needs_repeat: bool },
}

/// The content of a DATAGRAM frame or a direct packet.
#[derive(Clone, Copy)]
pub(crate) enum Frame<'a> {
    Datagram(&'a DatagramFrame),
    Encoded(&'a [u8]),
}

impl Frame<'_> {
    pub(crate) fn encode(self, buffer: &mut Vec<u8>) {
        match self {
            Self::Datagram(frame) => frame.encode(buffer),
            Self::Encoded(bytes) => buffer.extend_from_slice(bytes),
        }
    }
}

/// Where copies go.
#[derive(Clone, Copy)]
pub(crate) enum CopyRoute {
    /// A path of the active hub, which carries each payload `1 + repeat_count` times.
    Path {
        path: usize,
        repeat_count: u8,
    },
    Standby,
}

struct Original {
    flow: FlowId,
    payload: Payload,
    path: usize,
    sent_at: Timestamp,
    expires_at: Timestamp,
    /// Whether a later datagram of the flow has left.
    has_successor: bool,
    /// The transmissions on each path, and last those through the standby hub.
    send_counts: [u8; MAX_PATHS + 1],
}

impl Original {
    fn is_expired(&self, now: Timestamp) -> bool {
        now > self.expires_at
    }

    /// Counts the transmissions that are due on `route`. Returns whether there were any, and when
    /// the next one is due.
    fn take_due(&mut self, now: Timestamp, route: CopyRoute) -> (bool, Timestamp) {
        let (index, repeat_count) = match route {
            CopyRoute::Path { path, repeat_count } => (path, usize::from(repeat_count)),
            CopyRoute::Standby => (MAX_PATHS, 0),
        };
        let needs_repeat =
            index == self.path && matches!(self.payload, Payload::Chunk { needs_repeat: true, .. });
        let repeat_count = repeat_count.max(needs_repeat.into());
        let mut times = REPEAT_DELAYS.iter().take(repeat_count).map(|&delay| self.sent_at + delay);
        let elapsed_count = times.clone().filter(|&at| self.has_successor || at <= now).count();
        let due_count = 1 + elapsed_count as u8;
        let is_due = self.send_counts[index] < due_count && !self.is_expired(now);
        let next_at = times.nth(elapsed_count).unwrap_or(Timestamp::MAX);
        self.send_counts[index] = self.send_counts[index].max(due_count);
        (is_due, next_at)
    }
}

/// The recent originals of one class. Session control counts as payments.
#[derive(Default)]
pub(crate) struct CopyQueue {
    originals: VecDeque<Original>,
    uncopied: UncopiedDatagrams,
}

/// When the latest datagram without a copy came from each flow's application.
#[derive(Default)]
struct UncopiedDatagrams(Vec<(FlowId, Timestamp)>);

impl UncopiedDatagrams {
    fn record_datagram(&mut self, flow: FlowId, received_at: Timestamp) {
        self.0.retain(|&(other, time)| other != flow && received_at - time < REALTIME_AGE_LIMIT);
        self.0.push((flow, received_at));
    }

    fn is_in_burst(&self, flow: FlowId, received_at: Timestamp) -> bool {
        self.0.iter().any(|&(other, time)| other == flow && received_at - time < BURST_DURATION)
    }
}

impl CopyQueue {
    /// Records an original that leaves on `path`, whose base RTT is `rtt` seconds.
    pub(crate) fn push(
        &mut self,
        now: Timestamp,
        path: usize,
        rtt: f32,
        flow: FlowId,
        payload: Payload,
    ) {
        self.remove_expired(now, drop);
        if self.originals.len() == MAX_ORIGINAL_COUNT
            && let Some(Original { flow, sent_at, payload: Payload::Datagram(frame), .. }) =
                self.originals.pop_front()
            && sent_at == now
        {
            self.uncopied.record_datagram(flow, frame.received_at);
        }
        let send_counts = std::array::from_fn(|index| u8::from(index == path));
        let expires_at = now
            + match payload {
                Payload::Datagram(_) => DATAGRAM_RETENTION,
                Payload::Chunk { .. } => {
                    MIN_CHUNK_RETENTION.max(Duration::from_secs_f32(2.0 * rtt))
                }
            };
        let original = Original {
            flow,
            payload,
            path,
            sent_at: now,
            expires_at,
            has_successor: false,
            send_counts,
        };
        self.originals.push_back(original);
    }

    /// Records a datagram that has left on `path`. Adds the buffers of expired ones to `spare_payloads`.
    pub(crate) fn record_datagram(
        &mut self,
        now: Timestamp,
        path: usize,
        frame: DatagramFrame,
        spare_payloads: &mut SparePayloads,
    ) {
        let flow = frame.header.flow;
        if frame.header.fragment.is_some() {
            // Fragments are not copied.
            self.uncopied.record_datagram(flow, frame.received_at);
            return;
        }
        self.remove_expired(now, |buffer| spare_payloads.push(buffer));
        self.push(now, path, 0.0, flow, Payload::Datagram(frame));
    }

    /// Removes the originals that get no more copies, and passes their datagrams' buffers to `reuse_buffer`.
    fn remove_expired(&mut self, now: Timestamp, mut reuse_buffer: impl FnMut(Vec<u8>)) {
        while let Some(original) = self.originals.pop_front_if(|it| it.is_expired(now)) {
            if let Payload::Datagram(frame) = original.payload {
                reuse_buffer(frame.payload);
            }
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.originals.is_empty()
    }

    /// Makes the repeats of the latest datagram of `flow` due, because the next one leaves. Returns
    /// the one for `route`.
    pub(crate) fn take_last_repeat(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        route: CopyRoute,
    ) -> Option<&DatagramFrame> {
        let original = self.originals.iter_mut().rev().find(|original| original.flow == flow)?;
        original.has_successor = true;
        match (original.take_due(now, route), &original.payload) {
            ((true, _), Payload::Datagram(frame)) => Some(frame),
            _ => None,
        }
    }

    /// Passes the DATAGRAM frames that are due on `route` to `send_frame`, and returns when the next
    /// one is due. A flow that the policy has taken out of `class` gets none. `send_frame` returns
    /// whether it has sent the frame.
    pub(crate) fn poll_copies(
        &mut self,
        now: Timestamp,
        class: Class,
        route: CopyRoute,
        flows: &mut FlowTable,
        mut send_frame: impl FnMut(Frame<'_>) -> bool,
    ) -> Timestamp {
        let mut timeout = Timestamp::MAX;
        if class != Class::Voice {
            // The next datagram removes those of voice, and reuses a buffer.
            self.remove_expired(now, drop);
        }
        for original in &mut self.originals {
            let (is_due, next_at) = original.take_due(now, route);
            timeout = timeout.min(next_at);
            let flow = original.flow;
            let get_class = || match original.payload {
                Payload::Datagram(_) => flows.datagram_flows.find(flow).map(|it| it.profile.class),
                Payload::Chunk { .. } => flows.get_class(flow),
            };
            if !is_due || (flow != FlowId::CONTROL && get_class() != Some(class)) {
                continue;
            }
            let is_repeat = matches!(route, CopyRoute::Path { path, .. } if path == original.path);
            match &original.payload {
                Payload::Datagram(frame)
                    if !is_repeat && self.uncopied.is_in_burst(flow, frame.received_at) => {}
                Payload::Datagram(frame) => {
                    if !send_frame(Frame::Datagram(frame)) && !is_repeat {
                        self.uncopied.record_datagram(flow, frame.received_at);
                    }
                }
                Payload::Chunk { range, .. } => {
                    encode_chunk(flows, flow, range, |frame| _ = send_frame(frame))
                }
            }
        }
        timeout
    }
}

/// Passes the frames with the unacknowledged bytes of `range` to `send_frame`.
fn encode_chunk(
    flows: &mut FlowTable,
    flow: FlowId,
    range: &Range<u64>,
    mut send_frame: impl FnMut(Frame<'_>),
) {
    let Some(send) = flows.get_stream_mut(flow).map(|stream| &stream.send) else { return };
    if send.get_length() > MAX_COPIED_STREAM_BYTES {
        return;
    }
    for offset in (range.start.max(send.get_start())..range.end).step_by(MAX_COPY_LENGTH as usize) {
        let range = offset..range.end.min(offset + MAX_COPY_LENGTH);
        send_frame(Frame::Encoded(&encode_chunk_frame(flow, send, range)));
    }
}

/// The DATAGRAM frame with the unacknowledged bytes `range` of `flow`, whose buffer is `send`.
pub(crate) fn encode_chunk_frame(flow: FlowId, send: &SendBuffer, range: Range<u64>) -> Vec<u8> {
    let mut frame = Vec::with_capacity(32 + (range.end - range.start) as usize);
    encode_record(&DatagramHeader::Chunk { flow, offset: range.start }, &mut frame);
    send.copy_range(range, &mut frame);
    frame
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::ApplicationHeader;
    use crate::side::Side;

    fn build_datagram(received_at: Timestamp, fragment: Option<(u8, u8)>) -> DatagramFrame {
        let flow = FlowId::CONTROL;
        let header =
            ApplicationHeader { flow, sequence: 0, deadline: 0, fragment, traffic_class: 0 };
        DatagramFrame { header, realtime: true, received_at, payload: Vec::new() }
    }

    /// The milliseconds in which `route` gets a copy of a datagram that left on path 0 at time 0.
    fn list_copy_times(route: CopyRoute, first_ms: u64, successor_ms: u64) -> Vec<u64> {
        let (mut queue, mut flows) = (CopyQueue::default(), FlowTable::new(Side::Shop));
        queue.record_datagram(
            Timestamp::ZERO,
            0,
            build_datagram(Timestamp::ZERO, None),
            &mut SparePayloads::new(),
        );
        let mut times = Vec::new();
        for millis in first_ms..50 {
            let now = Timestamp::ZERO + Duration::from_millis(millis);
            if millis == successor_ms {
                times.extend(queue.take_last_repeat(now, FlowId::CONTROL, route).map(|_| millis));
            }
            queue.poll_copies(now, Class::Voice, route, &mut flows, |_| {
                times.push(millis);
                true
            });
        }
        times
    }

    #[test]
    fn repeats_are_spaced_and_never_follow_the_next_datagram() {
        let make_route = |path, repeat_count| CopyRoute::Path { path, repeat_count };
        assert_eq!(list_copy_times(make_route(0, 0), 0, 20), [0; 0]);
        assert_eq!(list_copy_times(make_route(0, 1), 0, 20), [5]);
        assert_eq!(list_copy_times(make_route(0, 2), 0, 20), [5, 20]);
        assert_eq!(list_copy_times(make_route(0, 2), 0, 2), [2]);
        assert_eq!(list_copy_times(make_route(1, 2), 0, 400), [0, 5, 22]);
    }

    #[test]
    fn copy_never_overtakes_an_uncopied_datagram_of_its_burst() {
        for is_fragmented in [true, false] {
            let (mut queue, mut flows) = (CopyQueue::default(), FlowTable::new(Side::Shop));
            let mut copy_times = Vec::new();
            for (received_ms, millis) in [(0, 0), (1, 1), (2, 18), (20, 20)] {
                let received_at = Timestamp::ZERO + Duration::from_millis(received_ms);
                let now = Timestamp::ZERO + Duration::from_millis(millis);
                let fragment = (millis == 0 && is_fragmented).then_some((0, 2));
                queue.record_datagram(
                    now,
                    0,
                    build_datagram(received_at, fragment),
                    &mut SparePayloads::new(),
                );
                let has_credit = millis > 0;
                queue.poll_copies(now, Class::Voice, CopyRoute::Standby, &mut flows, |_| {
                    copy_times.extend(has_credit.then_some(millis));
                    has_credit
                });
            }
            assert_eq!(copy_times, [20]);
        }
    }

    #[test]
    fn standby_gets_the_chunks_of_a_long_round_trip() {
        for (rtt, expected_count) in [(0.02, 0), (0.6, 1)] {
            let (mut queue, mut flows) = (CopyQueue::default(), FlowTable::new(Side::Shop));
            flows.control.send.append(b"open");
            queue.push(
                Timestamp::ZERO,
                0,
                rtt,
                FlowId::CONTROL,
                Payload::Chunk { range: 0..4, needs_repeat: false },
            );
            let now = Timestamp::ZERO + Duration::from_millis(750);
            let mut count = 0;
            queue.poll_copies(now, Class::Payment, CopyRoute::Standby, &mut flows, |_| {
                count += 1;
                true
            });
            assert_eq!(count, expected_count, "RTT {rtt}");
        }
    }

    #[test]
    fn new_route_gets_only_a_recent_datagram() {
        assert_eq!(list_copy_times(CopyRoute::Standby, 15, 400), [15]);
        assert_eq!(list_copy_times(CopyRoute::Standby, 30, 400), [0; 0]);
    }
}

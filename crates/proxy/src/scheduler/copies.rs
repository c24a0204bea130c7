//! Sends the copies of voice and payments, and the messages that must cross a particular hub.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use nestgate_wire::{Class, GatewayId, MAX_PATHS, Timestamp};

use super::{Content, Scheduler, emit_payload};
use crate::congestion::pacer::{Pacer, PriorityTraffic};
use crate::flow::table::FlowTable;
use crate::flow_descriptor::FlowId;
use crate::packet::InnerPacket;
use crate::quic::subflow::Subflow;
use crate::quic::subflow_set::SubflowIndex;
use crate::redundancy::{CopyQueue, CopyRoute, Frame, Payload};

/// A hub that has relayed an Initial takes copies for this long: three RTTs of a satellite.
const RELAY_LIFETIME: Duration = Duration::from_secs(2);

/// What a session sends beside the originals.
#[derive(Default)]
pub(crate) struct Copies {
    /// The standby hub, while it takes copies.
    pub(crate) standby: Option<GatewayId>,
    /// See [`Session::set_handshake_hub`](crate::Session::set_handshake_hub).
    pub(crate) handshake_hub: Option<GatewayId>,
    pub(crate) handshake_relays: HandshakeRelays,
    pub(crate) hub_messages: VecDeque<HubMessage>,
    /// Those of payments and of voice, indexed by `Class as usize`.
    pub(crate) queues: [CopyQueue; 2],
    pub(crate) direct_control: Option<DirectControl>,
}

/// Bytes of the control flow that only direct packets have carried.
pub(crate) struct DirectControl {
    pub(crate) range: Range<u64>,
    /// When the peer should have acknowledged them.
    pub(crate) overdue_at: Timestamp,
}

impl Copies {
    /// Returns the unacknowledged bytes of `direct_control` to the control flow, for a QUIC stream.
    pub(crate) fn withdraw_direct_control(&mut self, flows: &mut FlowTable) {
        if let Some(DirectControl { range, .. }) = self.direct_control.take() {
            flows.control.send.mark_unsent(range);
        }
    }

    /// Discards all that belongs to the peer's previous instance.
    pub(crate) fn clear(&mut self) {
        let Self { handshake_hub, handshake_relays, .. } = *self;
        *self = Self { handshake_hub, handshake_relays, ..Self::default() };
    }
}

/// The hubs that the first packets of a subflow cross (see `Subflow::is_copied`).
#[derive(Clone, Copy, Default)]
pub(crate) struct HandshakeRelays {
    /// The hub of the session's attachment.
    pub(crate) active: Option<GatewayId>,
    /// The latest two, newest first, each with the time until which it counts. At a shop that is its
    /// standby, and at a connector each hub that has relayed an Initial.
    hubs: [Option<(GatewayId, Timestamp)>; 2],
}

impl HandshakeRelays {
    pub(crate) fn set_standby(&mut self, hub: Option<GatewayId>) {
        self.hubs = [hub.map(|hub| (hub, Timestamp::MAX)), None];
    }

    pub(crate) fn record_initial(&mut self, now: Timestamp, hub: GatewayId) {
        let other = self.hubs.into_iter().flatten().find(|&(other, _)| other != hub);
        self.hubs = [Some((hub, now + RELAY_LIFETIME)), other];
    }

    /// The hub that takes the copy of a packet for `hub`, where `None` is the active one.
    pub(super) fn find_copy_hub(
        &self,
        now: Timestamp,
        hub: Option<GatewayId>,
    ) -> Option<GatewayId> {
        let original = hub.or(self.active).or(self.hubs[0].map(|(newest, _)| newest));
        let mut relays = self.hubs.into_iter().flatten();
        relays.find(|&(hub, until)| Some(hub) != original && now < until).map(|(hub, _)| hub)
    }
}

/// A DATAGRAM frame for one path of one hub.
pub(crate) struct HubMessage {
    pub(crate) hub: GatewayId,
    pub(crate) path: usize,
    pub(crate) frame: Bytes,
}

/// Sends frames on one subflow: at once in direct packets, or else with its next flush.
pub(super) struct FrameWriter<'a, Emit> {
    pub(super) now: Timestamp,
    pub(super) subflow: &'a mut Subflow,
    pub(super) pacer: &'a mut Pacer,
    pub(super) buffer: &'a mut Vec<u8>,
    pub(super) emit: &'a mut Emit,
    pub(super) template: InnerPacket<'static>,
    pub(super) output: FrameOutput,
}

#[derive(Clone, Copy, Default)]
pub(super) struct FrameOutput {
    pub(super) sent_bytes: usize,
    pub(super) needs_flush: bool,
}

impl<Emit: FnMut(InnerPacket<'_>)> FrameWriter<'_, Emit> {
    pub(super) fn write_frame(&mut self, frame: Frame<'_>) {
        let Self { now, template, .. } = *self;
        if template.realtime
            && self.subflow.seal_direct_packet(now, self.buffer, |buffer| frame.encode(buffer))
        {
            self.output.sent_bytes += emit_payload(self.pacer, self.emit, template, self.buffer);
        } else {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            self.subflow.send_datagram(now, bytes.into(), template.realtime);
            self.output.needs_flush = true;
        }
    }
}

impl<Emit: FnMut(InnerPacket<'_>)> Scheduler<'_, Emit> {
    /// The number of chunks in flight on the priority subflow of `path`.
    pub(super) fn count_priority_chunks(&mut self, path: usize) -> usize {
        let subflow = self.subflows.get_usable(SubflowIndex::new(path, Class::Payment));
        subflow.map_or(0, |subflow| subflow.sent_chunks.len())
    }

    /// Records the chunks of that subflow after the first `known_count`.
    pub(super) fn record_priority_chunks(&mut self, path: usize, known_count: usize) {
        let subflow = self.subflows.get_usable(SubflowIndex::new(path, Class::Payment));
        let chunks =
            subflow.iter().flat_map(|subflow| subflow.sent_chunks.iter().skip(known_count));
        // Control beside a payment may open its flow. Other control is mostly receipts of transfers.
        let needs_repeat = self.routes.repeats_payments[path]
            && chunks.clone().any(|chunk| chunk.flow != FlowId::CONTROL);
        for chunk in chunks {
            let is_voice = chunk.flow != FlowId::CONTROL
                && self.flows.get_class(chunk.flow) == Some(Class::Voice);
            let class = if is_voice { Class::Voice } else { Class::Payment };
            let payload = Payload::Chunk { range: chunk.range.clone(), needs_repeat };
            let rtt = self.paths[path].controller.signal.base_rtt;
            self.copies.queues[class as usize].push(self.now, path, rtt, chunk.flow, payload);
        }
    }

    /// Sends all that is due. Call it after the originals.
    pub(super) fn send_copies(&mut self) {
        if self.copies.standby.is_some() || !self.copies.hub_messages.is_empty() {
            // No waiting report may share their packets: it attaches to the hub that relays it.
            for path in 0..MAX_PATHS {
                self.flush(path, Class::Payment, Content::Message);
            }
        }
        while let Some(HubMessage { hub, path, frame }) = self.copies.hub_messages.pop_front() {
            if let Some(subflow) = self.subflows.get_usable(SubflowIndex::new(path, Class::Payment))
            {
                subflow.send_datagram(self.now, frame, false);
                self.flush_through(Some(hub), path, Content::Message);
            }
        }
        self.send_class_copies(Class::Voice);
        self.send_class_copies(Class::Payment);
    }

    pub(super) fn send_class_copies(&mut self, class: Class) {
        let Some(pinned) = self.routes.pinned[class as usize] else { return };
        if self.copies.standby.is_some() {
            self.send_route_copies(class, pinned, CopyRoute::Standby);
        }
        for path in std::iter::once(pinned).chain(self.routes.copy_paths[class as usize]) {
            let repeat_count = self.routes.repeat_counts[path];
            let repeats_payments = class == Class::Payment && self.routes.repeats_payments[path];
            // Copies would add to the load of a data centre that already sheds video.
            if (path != pinned || repeat_count > 0 || repeats_payments)
                && self.session_limiter.get_rate(self.now, Class::Video).is_none()
            {
                self.send_route_copies(class, path, CopyRoute::Path { path, repeat_count });
            }
        }
    }

    /// Copies count against the rate of their class. Those that exceed it are skipped. They do not
    /// wait for a shallow buffer, which is never empty beside a transfer.
    fn send_route_copies(&mut self, class: Class, path: usize, route: CopyRoute) {
        let (now, queue) = (self.now, &mut self.copies.queues[class as usize]);
        if queue.is_empty() {
            return;
        }
        let Some(subflow) = self.subflows.get_usable(SubflowIndex::new(path, class)) else {
            return;
        };
        let (traffic, content) = match class {
            Class::Voice => (PriorityTraffic::Voice, Content::Realtime),
            _ => (PriorityTraffic::Payments, Content::Message),
        };
        let hub = self.copies.standby.filter(|_| matches!(route, CopyRoute::Standby));
        let mut writer = FrameWriter {
            now,
            subflow,
            pacer: &mut self.paths[path].pacer,
            buffer: self.buffer,
            emit: &mut self.emit,
            template: InnerPacket { hub, ..content.make_packet(path, class) },
            output: FrameOutput::default(),
        };
        let mut has_credit = None;
        let next_at = queue.poll_copies(now, class, route, self.flows, |frame| {
            let has_credit = *has_credit.get_or_insert_with(|| {
                writer.pacer.refill(now);
                writer.pacer.get_priority_credit_time(traffic) <= now
            });
            if has_credit {
                writer.write_frame(frame);
            }
            has_credit
        });
        let FrameOutput { mut sent_bytes, needs_flush } = writer.output;
        self.timeout = self.timeout.min(next_at);
        if needs_flush {
            sent_bytes += self.flush_through(hub, path, content);
        }
        if sent_bytes > 0 {
            self.paths[path].pacer.charge_priority(traffic, sent_bytes);
        }
    }

    /// Flushes the priority subflow of `path` through `hub`, and returns the bytes.
    fn flush_through(&mut self, hub: Option<GatewayId>, path: usize, content: Content) -> usize {
        self.hub = hub;
        let bytes = self.flush(path, Class::Payment, content);
        self.hub = None;
        bytes
    }
}

//! What a session does about a hub that may have failed: it sends copies through the standby hub,
//! measures its loss from end to end, and echoes the probes that compare two hubs.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{Class, GatewayId, Timestamp, encode_record};

use super::Session;
use crate::message::{DatagramHeader, HubProbe, Report};
use crate::quic::subflow::LONG_RTT;
use crate::quic::subflow_set::{SUBFLOW_CLASSES, SubflowIndex};
use crate::scheduler::HubMessage;
use crate::side::Side;

/// While the active hub is suspect, the peer is told so at this interval. It sends copies for one
/// RTT and `PEER_SUSPICION_HOLD` after each notice, which covers the shop's comparison of hubs.
const NOTICE_INTERVAL: Duration = Duration::from_millis(40);
const PEER_SUSPICION_HOLD: Duration = Duration::from_millis(100);
/// A suspicion that has led to no change of hub in this time causes no more copies.
const MAX_SUSPICION: Duration = Duration::from_secs(1);
/// An idle session sends its first notice after this long, when a pause of the hub would have ended.
const IDLE_NOTICE_DELAY: Duration = Duration::from_millis(150);
/// So a shop suspects its hub by itself if its first payload after an idle period has had no answer
/// for one RTT and this margin.
const FIRST_ANSWER_MARGIN: Duration = Duration::from_millis(45);
/// A confirmation is overdue after one more RTT and this margin, which covers the peer's wait for its
/// next report, and a normal pause of the hub or the peer.
const CONFIRMATION_MARGIN: Duration = Duration::from_millis(300);
/// The most messages that wait for the scheduler, and echoes that wait for the owner.
const MAX_PENDING_COUNT: usize = 64;
/// The padding of a large probe. With all headers and an ACK it just fits the 1,200 bytes of UDP
/// payload that every path must carry. To any greater limit, the outer layer adapts.
const LARGE_PROBE_PADDING: usize = 1110;
/// The loss averages this time, and counts at least `MIN_LOSS_PACKETS` as sent.
const LOSS_TIME: Duration = Duration::from_secs(1);
const MIN_LOSS_PACKETS: f32 = 50.0;
/// The least time between samples: about that between QUIC's ACKs. It adds to the time in which a
/// shop leaves a lossy hub.
const LOSS_SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// From this loss, a timer takes each sample.
const MIN_SAMPLED_LOSS: f32 = 0.015;
/// The stream bytes that count as one packet.
const PACKET_BYTES: u64 = 1400;
/// A loss that has doubled and risen by this many percent is reported at once.
const LOSS_STEP_PERCENT: u8 = 3;

#[derive(Default)]
pub(super) struct HubState {
    standby: Option<GatewayId>,
    suspected_at: Option<Timestamp>,
    /// When its own stream bytes ended the idle state, until the peer answers.
    pub(super) resumed_at: Option<Timestamp>,
    next_notice_at: Timestamp,
    peer_suspects_until: Timestamp,
    /// The path of the peer's latest notice.
    notice_path: usize,
    echoes: VecDeque<HubProbe>,
    /// The loss on the control path's priority subflow, and that of all streams.
    meters: [LossMeter; 2],
    /// The loss of this end's packets in its latest report, and that in the peer's.
    pub(super) reported_loss_percent: u8,
    peer_loss_percent: u8,
}

/// Derives a recent loss from cumulative counts of sent and lost packets.
#[derive(Clone, Copy, Default)]
struct LossMeter {
    updated_at: Timestamp,
    totals: [u64; 2],
    recent_counts: [f32; 2],
}

impl LossMeter {
    fn record_totals(&mut self, now: Timestamp, totals: [u64; 2]) {
        let decay = (-(now - self.updated_at).div_duration_f32(LOSS_TIME)).exp();
        let recent_counts = std::array::from_fn(|index| {
            self.recent_counts[index] * decay
                + totals[index].saturating_sub(self.totals[index]) as f32
        });
        *self = Self { updated_at: now, totals, recent_counts };
    }

    fn get_loss(&self) -> f32 {
        let [sent_count, lost_count] = self.recent_counts;
        (lost_count / sent_count.max(MIN_LOSS_PACKETS)).min(1.0)
    }
}

impl Session {
    /// At the shop: names the hub that takes copies while the active one is suspect.
    pub fn set_standby(&mut self, now: Timestamp, hub: Option<GatewayId>) {
        if hub.is_some() && hub != self.hubs.standby {
            self.peer.reported_at = None;
            self.subflows.repeat_handshakes(now);
        }
        self.hubs.standby = hub;
        self.copies.handshake_relays.set_standby(hub);
    }

    /// At the connector: records that `hub` has relayed an Initial. If another one has too, the answer
    /// crosses both.
    pub fn record_handshake_relay(&mut self, now: Timestamp, hub: GatewayId) {
        self.copies.handshake_relays.record_initial(now, hub);
    }

    /// Whether the control path has a base RTT of at least [`LONG_RTT`].
    pub fn has_long_rtt(&self) -> bool {
        let signal = self.routes.control.map(|path| self.get_signal(path));
        signal.is_some_and(|signal| signal.base_rtt >= LONG_RTT.as_secs_f32())
    }

    /// At the shop: says whether the active hub drops packets for lack of CPU time.
    pub fn set_hub_saturated(&mut self, is_saturated: bool) {
        self.subflows.is_hub_saturated = is_saturated;
    }

    /// The standby hub that the shop has named.
    pub fn get_standby(&self) -> Option<GatewayId> {
        self.hubs.standby
    }

    /// Says whether the active hub may have failed. Both ends then copy voice, payments and session
    /// control through the standby.
    pub fn set_hub_suspect(&mut self, now: Timestamp, is_suspect: bool) {
        self.hubs.suspected_at = is_suspect.then(|| self.hubs.suspected_at.unwrap_or(now));
    }

    /// Whether this end's own suspicion causes copies at `now`.
    pub fn is_hub_suspect(&self, now: Timestamp) -> bool {
        self.hubs.suspected_at.is_some_and(|at| now - at < MAX_SUSPICION)
    }

    /// Whether the peer has just shown that `path` works through the standby hub.
    pub fn works_through_standby(&self, now: Timestamp, path: usize) -> bool {
        now < self.hubs.peer_suspects_until && path == self.hubs.notice_path
    }

    /// The fraction of packets that was recently lost between the two ends, in the worse direction.
    pub fn get_end_to_end_loss(&self) -> f32 {
        f32::from(self.get_loss_percent().max(self.hubs.peer_loss_percent)) / 100.0
    }

    /// Whether the peer has not confirmed a handshake or a chunk of the control path in time. Only its
    /// answers show a loss, so heavy loss can be measured as none.
    pub fn is_confirmation_overdue(&self, now: Timestamp) -> bool {
        let Some(path) = self.routes.control else { return false };
        let rtt = Duration::from_secs_f32(self.get_signal(path).get_rtt());
        SUBFLOW_CLASSES.into_iter().any(|class| {
            let expected_at =
                self.subflows.get_confirmation_time(SubflowIndex::new(path, class), rtt);
            expected_at.is_some_and(|at| now > at + rtt + CONFIRMATION_MARGIN)
        })
    }

    /// Sends `probe` on `path`. The connector echoes those of the shop, through the same hub.
    /// Returns `false` if the subflow's handshake is incomplete.
    pub fn send_probe(&mut self, path: usize, probe: HubProbe) -> bool {
        if !self.subflows.is_confirmed(SubflowIndex::new(path, Class::Payment))
            && self.subflows.credentials.side == Side::Shop
        {
            return false;
        }
        let padding = if probe.is_large { LARGE_PROBE_PADDING } else { 0 };
        self.queue_hub_message(probe.hub, path, &DatagramHeader::HubProbe(probe), padding);
        true
    }

    /// At the shop: returns the next probe whose echo has arrived.
    pub fn poll_echo(&mut self) -> Option<HubProbe> {
        self.hubs.echoes.pop_front()
    }

    /// Discards the suspicion and loss that belong to the previous active hub, and limits the rate at
    /// which a long path repeats what that hub has lost.
    pub(super) fn clear_previous_hub(&mut self) {
        let has_failed = self.attachment.is_some_and(|attachment| !attachment.graceful);
        for (path, sender) in self.paths.iter_mut().enumerate().filter(|_| has_failed) {
            let is_long = sender.controller.signal.base_rtt >= LONG_RTT.as_secs_f32();
            let index = SubflowIndex::new(path, Class::Bulk);
            let is_only_route =
                self.routes.pinned[Class::Bulk as usize].is_none_or(|it| it == path);
            if is_long && is_only_route && self.subflows.has_chunks_in_flight(index) {
                sender.controller.limit_estimate_for_backlog();
            }
        }
        let meters = self.hubs.meters.map(|meter| LossMeter { recent_counts: [0.0; 2], ..meter });
        self.hubs = HubState { meters, ..HubState::default() };
    }

    pub(super) fn handle_probe(&mut self, path: usize, probe: HubProbe) {
        match self.subflows.credentials.side {
            Side::Connector => drop(self.send_probe(path, probe)),
            Side::Shop if self.hubs.echoes.len() < MAX_PENDING_COUNT => {
                self.hubs.echoes.push_back(probe)
            }
            Side::Shop => {}
        }
    }

    pub(super) fn handle_suspicion(&mut self, now: Timestamp, path: usize, standby: GatewayId) {
        if self.subflows.credentials.side == Side::Connector {
            self.hubs.standby = Some(standby);
        }
        let rtt = Duration::from_secs_f32(self.get_signal(path).base_rtt);
        self.needs_turn = true;
        self.hubs.notice_path = path;
        self.hubs.peer_suspects_until = now + (rtt + PEER_SUSPICION_HOLD).min(MAX_SUSPICION);
    }

    pub(super) fn read_hub_fields(&mut self, report: &Report) {
        self.hubs.peer_loss_percent = report.loss_percent;
        if self.hubs.standby != report.standby && self.subflows.credentials.side == Side::Connector
        {
            self.hubs.standby = report.standby;
            self.needs_turn = true;
        }
    }

    /// The loss for a report that leaves now.
    pub(super) fn take_loss_percent(&mut self) -> u8 {
        self.hubs.reported_loss_percent = self.get_loss_percent();
        self.hubs.reported_loss_percent
    }

    /// Counts what the inner layer has lost. Unlike the outer layer's loss, that covers both legs.
    /// Returns when to measure again. While nothing is lost, the next turn is early enough.
    pub(super) fn measure_loss(&mut self, now: Timestamp) -> Timestamp {
        let sample_at = self.hubs.meters[0].updated_at + LOSS_SAMPLE_INTERVAL;
        let index = self.routes.control.map(|path| SubflowIndex::new(path, Class::Payment));
        let subflow =
            index.filter(|_| now >= sample_at).and_then(|it| self.subflows.get_usable(it));
        if let Some(subflow) = subflow {
            let mut stream_totals = [0; 2];
            for counters in &self.flows.counters {
                stream_totals[0] += counters.stream_bytes_accepted / PACKET_BYTES;
                stream_totals[1] += counters.stream_bytes_reinjected / PACKET_BYTES;
            }
            let totals = [subflow.count_sent_and_lost_packets(), stream_totals];
            for (meter, totals) in self.hubs.meters.iter_mut().zip(totals) {
                meter.record_totals(now, totals);
                // These packets were lost with the previous hub.
                if now - self.attached_at < LOSS_TIME {
                    meter.recent_counts = [0.0; 2];
                }
            }
        }
        let is_lossy = self.hubs.meters.iter().any(|meter| meter.get_loss() >= MIN_SAMPLED_LOSS);
        let sample_at = self.hubs.meters[0].updated_at + LOSS_SAMPLE_INTERVAL;
        if is_lossy && now < sample_at { sample_at } else { Timestamp::MAX }
    }

    /// Decides whether the standby takes copies, and queues the notice for the peer. Returns when
    /// the next one is due.
    pub(super) fn update_hub_state(&mut self, now: Timestamp) -> Timestamp {
        if self.get_loss_percent() >= 2 * self.hubs.reported_loss_percent + LOSS_STEP_PERCENT {
            self.peer.reported_at = None;
        }
        self.copies.handshake_relays.active = self.attachment.map(|attachment| attachment.hub);
        let answer_due_at = self.poll_first_answer(now);
        let is_suspect = self.is_hub_suspect(now) || now >= answer_due_at;
        // A shop that only waits for a response notices nothing until its next keepalive.
        let is_downlink_suspect = self.subflows.credentials.side == Side::Connector
            && self.routes.control.is_some_and(|path| self.get_signal(path).is_suspect)
            && !self.routes.is_overloaded;
        self.copies.standby = self.hubs.standby.filter(|&hub| {
            (is_suspect || is_downlink_suspect || now < self.hubs.peer_suspects_until)
                && self.attachment.is_some_and(|attachment| attachment.hub != hub)
                && self.flows.get_flow_count() > 0
        });
        // Any packet or signal can end the copies, so each one gets a turn meanwhile.
        self.needs_turn |= self.copies.standby.is_some();
        let (true, Some(hub), Some(path)) = (is_suspect, self.copies.standby, self.routes.control)
        else {
            return if now < answer_due_at { answer_due_at } else { Timestamp::MAX };
        };
        let first_notice_at = self.hubs.suspected_at.unwrap_or(now) + IDLE_NOTICE_DELAY;
        if self.is_idle(now) && now < first_notice_at {
            return first_notice_at;
        }
        if now >= self.hubs.next_notice_at {
            self.hubs.next_notice_at = now + NOTICE_INTERVAL;
            self.queue_hub_message(hub, path, &DatagramHeader::HubSuspect { standby: hub }, 0);
        }
        self.hubs.next_notice_at
    }

    /// When the answer to a shop's first payload after an idle period is overdue. On a metered uplink
    /// it never is, because a radio that wakes up would cause copies of each payment.
    fn poll_first_answer(&mut self, now: Timestamp) -> Timestamp {
        let is_expected = self.subflows.credentials.side == Side::Shop && !self.is_metered;
        self.hubs
            .resumed_at
            .take_if(|&mut at| !is_expected || self.received_at >= at || now - at >= MAX_SUSPICION);
        self.hubs.resumed_at.zip(self.routes.control).map_or(Timestamp::MAX, |(at, path)| {
            at + Duration::from_secs_f32(self.get_signal(path).get_rtt()) + FIRST_ANSWER_MARGIN
        })
    }

    fn get_loss_percent(&self) -> u8 {
        let path_loss = self.routes.control.map_or(0.0, |path| self.get_signal(path).loss);
        (100.0 * self.hubs.meters.iter().map(LossMeter::get_loss).fold(path_loss, f32::max)) as u8
    }

    pub(super) fn queue_hub_message(
        &mut self,
        hub: GatewayId,
        path: usize,
        header: &DatagramHeader,
        padding: usize,
    ) {
        if self.copies.hub_messages.len() < MAX_PENDING_COUNT {
            let mut frame = Vec::new();
            encode_record(header, &mut frame);
            frame.resize(frame.len() + padding, 0);
            self.copies.hub_messages.push_back(HubMessage { hub, path, frame: frame.into() });
            self.needs_send = true;
        }
    }
}

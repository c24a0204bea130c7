//! Measures each call in the direction that this gateway sends, and logs it when it ends.
//!
//! A call is a run of datagrams on one voice flow. Its loss is exact, because every datagram gets
//! an outcome. Its delay is sampled from the path that carries it.

use std::time::Duration;

use nestgate_flow::HandleMap;
use nestgate_proxy::FlowId;
use nestgate_wire::{Class, FlowTuple, GatewayId, LinkKind, SpareCapacity, Timestamp};

use super::Peer;
use crate::FlowHandle;
use crate::call_quality::{CallQuality, CallRecord};

/// A call ends after this long without a datagram. By then every outcome is known.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The interval over which [`CallQuality::min_mos`] is computed, and between checks for ended calls.
const SCORE_INTERVAL: Duration = Duration::from_secs(5);
/// Fewer datagrams, one second of the usual 20 ms packets, are signalling or a keepalive.
const MIN_DATAGRAM_COUNT: u32 = 50;
/// The most ended calls that wait for their report to a hub. All calls of a worker can end at once.
const MAX_UNREPORTED_CALLS: usize = 4096;
/// What phones add to the one-way delay: 20 ms of packetization and a 40 ms jitter buffer.
const TERMINAL_DELAY_MS: f32 = 60.0;

/// The datagram flows of one worker, with their calls.
#[derive(Default)]
pub(crate) struct CallTable {
    flows: HandleMap<FlowState>,
    scored_at: Timestamp,
    unreported: Vec<EndedCall>,
}

/// The far gateway, the call, and the time of its last datagram.
type EndedCall = (GatewayId, CallRecord, Timestamp);

/// Each datagram reads the fields up to the start of `call`.
#[repr(C)]
struct FlowState {
    session_index: usize,
    id: FlowId,
    /// The far gateway's datagrams that arrived in the present interval. The expired ones count as lost.
    received: Totals,
    /// `None` unless the flow is voice.
    log: Option<Box<CallLog>>,
    call: Option<Call>,
}

/// What the end of a call needs.
pub(super) struct CallLog {
    peer: GatewayId,
    shop: String,
    is_upstream: bool,
    tuple: FlowTuple,
    previous: Option<CallQuality>,
}

impl CallLog {
    pub(super) fn new(
        peer: GatewayId,
        shop: &str,
        is_upstream: bool,
        tuple: FlowTuple,
    ) -> Box<Self> {
        Box::new(Self { peer, shop: shop.to_owned(), is_upstream, tuple, previous: None })
    }
}

impl CallTable {
    /// The slot for the handle of a new datagram flow.
    pub(super) fn find_vacant_slot(&self) -> usize {
        self.flows.find_vacant_slot()
    }

    /// Adds a datagram flow. Only voice has a `log`.
    pub(super) fn add_flow(
        &mut self,
        flow: FlowHandle,
        session_index: usize,
        id: FlowId,
        log: Option<Box<CallLog>>,
    ) {
        let received = Totals::default();
        self.flows.insert(flow, FlowState { session_index, id, received, log, call: None });
    }

    /// The index of a datagram flow's session, and its identifier there.
    pub(super) fn find_flow(&self, flow: FlowHandle) -> Option<(usize, FlowId)> {
        self.flows.get(flow).map(|flow| (flow.session_index, flow.id))
    }

    /// Counts a datagram from the local application. It ignores flows that are not voice.
    pub(super) fn record_datagram<State>(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        peer: &Peer<State>,
    ) {
        let Some(flow) = self.flows.get_mut(flow).filter(|it| it.log.is_some()) else { return };
        let call = flow.call.get_or_insert_with(|| Call::new(now));
        call.sent_at = now;
        call.interval.datagram_count += 1;
        if now >= call.sample_at
            && let Some(path) = peer.session.get_routes().pinned[Class::Voice as usize]
        {
            let signal = peer.session.get_signal(path);
            let rtt = signal.base_rtt + signal.peak_queue_delay + signal.return_queue_delay;
            call.sample_at = now + SAMPLE_INTERVAL;
            call.record_sample(rtt * 1e3, peer.uplinks[path].map(|uplink| uplink.kind));
        }
    }

    /// Counts a datagram that was refused, expired or lost.
    pub(super) fn record_loss(&mut self, flow: FlowHandle) {
        if let Some(call) = self.flows.get_mut(flow).and_then(|flow| flow.call.as_mut()) {
            call.interval.lost_count += 1;
        }
    }

    /// Counts a datagram from the far gateway. It ignores flows that are not voice.
    pub(super) fn record_arrival(&mut self, flow: FlowHandle, is_expired: bool) {
        if let Some(FlowState { received, log: Some(_), .. }) = self.flows.get_mut(flow) {
            received.datagram_count += 1;
            received.lost_count += u32::from(is_expired);
        }
    }

    /// Whether, in the present interval, the flow's call has lost 2% of the datagrams that this
    /// gateway sent, or 2% of those that it received had expired.
    pub(super) fn is_lossy(&self, flow: FlowHandle) -> bool {
        self.flows.get(flow).is_some_and(|flow| {
            flow.received.is_lossy() || flow.call.as_ref().is_some_and(|it| it.interval.is_lossy())
        })
    }

    /// The quality of the flow's current call, or else of its last.
    pub(super) fn get_quality(&self, flow: FlowHandle) -> Option<CallQuality> {
        let flow = self.flows.get(flow)?;
        flow.call
            .as_ref()
            .and_then(Call::compute_quality)
            .or_else(|| flow.log.as_ref()?.previous.clone())
    }

    pub(super) fn remove_flow(&mut self, flow: FlowHandle) -> Option<CallQuality> {
        let mut flow = self.flows.remove(flow)?;
        flow.end_call(Timestamp::ZERO, &mut self.unreported);
        flow.log?.previous
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) {
        if now - self.scored_at < SCORE_INTERVAL {
            return;
        }
        self.scored_at = now;
        self.flows.release_spare_capacity();
        for flow in self.flows.values_mut() {
            flow.received = Totals::default();
            match &mut flow.call {
                Some(call) if now - call.sent_at >= CALL_TIMEOUT => {
                    flow.end_call(now, &mut self.unreported)
                }
                Some(call) => call.end_interval(),
                None => {}
            }
        }
    }

    /// Returns an ended call, and the gateway that it went to.
    pub(crate) fn poll_unreported(&mut self, now: Timestamp) -> Option<(GatewayId, CallRecord)> {
        let (peer, record, ended_at) = self.unreported.pop()?;
        Some((peer, CallRecord { age_s: (now - ended_at).as_secs() as u32, ..record }))
    }
}

impl FlowState {
    fn end_call(&mut self, now: Timestamp, unreported: &mut Vec<EndedCall>) {
        let (Some(call), Some(log)) = (self.call.take(), &mut self.log) else { return };
        let Some(quality) = call.compute_quality() else { return };
        log.previous = Some(quality.clone());
        let record =
            CallRecord { tuple: log.tuple, age_s: (now - call.sent_at).as_secs() as u32, quality };
        record.write_log_line(&log.shop, if log.is_upstream { "up" } else { "down" }, None);
        if unreported.len() < MAX_UNREPORTED_CALLS {
            unreported.push((log.peer, record, call.sent_at));
        }
    }
}

#[repr(C)]
struct Call {
    sent_at: Timestamp,
    sample_at: Timestamp,
    /// The current score interval, and the sum of the earlier ones.
    interval: Totals,
    earlier: Totals,
    started_at: Timestamp,
    max_rtt_ms: f32,
    min_mos: f32,
    uplinks: Vec<LinkKind>,
}

#[derive(Clone, Copy, Default)]
struct Totals {
    datagram_count: u32,
    lost_count: u32,
    rtt_sum_ms: f32,
    sample_count: u32,
}

impl Call {
    fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            sent_at: now,
            sample_at: now,
            interval: Totals::default(),
            earlier: Totals::default(),
            max_rtt_ms: 0.0,
            min_mos: f32::MAX,
            uplinks: Vec::new(),
        }
    }

    fn record_sample(&mut self, rtt_ms: f32, uplink: Option<LinkKind>) {
        self.interval.rtt_sum_ms += rtt_ms;
        self.interval.sample_count += 1;
        self.max_rtt_ms = self.max_rtt_ms.max(rtt_ms);
        self.uplinks.extend(uplink.filter(|kind| !self.uplinks.contains(kind)));
    }

    /// An interval that is too short to score continues.
    fn end_interval(&mut self) {
        if let Some(mos) = self.interval.compute_mos() {
            self.min_mos = self.min_mos.min(mos);
            self.earlier = self.earlier.add_totals(std::mem::take(&mut self.interval));
        }
    }

    fn compute_quality(&self) -> Option<CallQuality> {
        let totals = self.earlier.add_totals(self.interval);
        let mos = totals.compute_mos()?;
        Some(CallQuality {
            duration_s: (self.sent_at - self.started_at).as_secs_f32(),
            datagram_count: totals.datagram_count,
            loss_pct: totals.get_loss_pct(),
            mean_rtt_ms: totals.get_mean_rtt_ms(),
            max_rtt_ms: self.max_rtt_ms,
            uplinks: self.uplinks.clone(),
            mos,
            min_mos: self.min_mos.min(mos).min(self.interval.compute_mos().unwrap_or(mos)),
        })
    }
}

impl Totals {
    fn add_totals(self, other: Self) -> Self {
        Self {
            datagram_count: self.datagram_count.saturating_add(other.datagram_count),
            lost_count: self.lost_count.saturating_add(other.lost_count),
            rtt_sum_ms: self.rtt_sum_ms + other.rtt_sum_ms,
            sample_count: self.sample_count + other.sample_count,
        }
    }

    /// A loss can be reported in the interval after its datagram's, so the ratio can exceed 1.
    fn get_loss_pct(self) -> f32 {
        (100.0 * self.lost_count as f32 / self.datagram_count as f32).min(100.0)
    }

    fn is_lossy(self) -> bool {
        self.datagram_count >= MIN_DATAGRAM_COUNT && self.lost_count > self.datagram_count / 50
    }

    fn get_mean_rtt_ms(self) -> f32 {
        self.rtt_sum_ms / self.sample_count.max(1) as f32
    }

    fn compute_mos(self) -> Option<f32> {
        (self.datagram_count >= MIN_DATAGRAM_COUNT)
            .then(|| estimate_mos(self.get_mean_rtt_ms(), self.get_loss_pct()))
    }
}

/// The E-model of ITU-T G.107 with Cole and Rosenbluth's linear delay term, for random loss and
/// G.711 with loss concealment (a robustness factor of 25.1).
fn estimate_mos(rtt_ms: f32, loss_pct: f32) -> f32 {
    let delay_ms = rtt_ms / 2.0 + TERMINAL_DELAY_MS;
    let delay_impairment = 0.024 * delay_ms + 0.11 * (delay_ms - 177.3).max(0.0);
    let loss_impairment = 95.0 * loss_pct / (loss_pct + 25.1);
    let rating = (93.2 - delay_impairment - loss_impairment).max(0.0);
    (1.0 + 0.035 * rating + 7e-6 * rating * (rating - 60.0) * (100.0 - rating)).max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn score_falls_with_loss_and_delay() {
        for (rtt_ms, loss_pct, expected) in
            [(20.0, 0.0, 4.37), (20.0, 7.0, 3.63), (600.0, 0.0, 3.33)]
        {
            let mos = estimate_mos(rtt_ms, loss_pct);
            assert!((mos - expected).abs() < 0.01, "{rtt_ms} ms and {loss_pct}% give {mos}");
        }
    }

    #[test]
    fn call_is_lossy_while_over_two_percent_of_its_received_datagrams_expire() {
        let (flow, address) = (FlowHandle(1), "192.0.2.1:5004".parse().unwrap());
        let tuple = FlowTuple { source: address, destination: address };
        for (datagram_count, expired_count, expected) in
            [(49, 49, false), (100, 2, false), (100, 3, true)]
        {
            let mut calls = CallTable::default();
            let log = CallLog::new(GatewayId(1), "shop", true, tuple);
            calls.add_flow(flow, 0, FlowId::default(), Some(log));
            (0..datagram_count).for_each(|index| calls.record_arrival(flow, index < expired_count));
            assert_eq!(calls.is_lossy(flow), expected, "{expired_count} of {datagram_count}");
            calls.handle_timeout(Timestamp::ZERO + SCORE_INTERVAL);
            assert!(!calls.is_lossy(flow));
        }
    }

    #[test]
    fn short_outage_in_a_long_call_shows_in_the_minimum() {
        let mut call = Call::new(Timestamp::ZERO);
        for index in 0..100 {
            call.interval.datagram_count = 250;
            call.interval.lost_count = if index == 40 { 100 } else { 0 };
            call.record_sample(
                20.0,
                Some(if index > 40 { LinkKind::Lte } else { LinkKind::Fiber }),
            );
            call.end_interval();
        }
        let quality = call.compute_quality().unwrap();
        assert!(quality.mos > 4.3 && quality.min_mos < 2.0, "{quality:?}");
        assert_eq!(
            (quality.loss_pct, quality.uplinks),
            (0.4, vec![LinkKind::Fiber, LinkKind::Lte])
        );
    }
}

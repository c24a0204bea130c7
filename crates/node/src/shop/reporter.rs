//! Tells the active hub what the shop's traffic gets, and logs the changes of its paths.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_policy::Policy;
use nestgate_tunnel::Tunnel;
use nestgate_wire::{
    Class, ClassCounters, FlowEnd, GatewayId, Impairment, PolicyVersion, ResetReason, Timestamp,
};

use super::Shop;
use super::hub_link::HubState;
use crate::authorization::FlowKey;
use crate::health::{REPORT_INTERVAL, RecentCounts};
use crate::message::Message;
use crate::shop_event::{EventQueue, ShopEvent};
use crate::uplink_log::UplinkLog;
use crate::{FlowRecord, LossCounts, Refusal, TrafficReport, UplinkUsage};

/// A failed payment counts as recent for this long.
const RECENT_FAILURE_AGE: Duration = Duration::from_secs(60);
/// A request with no answer for this long has failed. An authorization takes 1 to 3 s.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// The classes whose choice of uplink is logged.
const PINNED_CLASSES: [Class; 2] = [Class::Payment, Class::Voice];

#[derive(Default)]
pub(super) struct Reporter {
    pub(super) report: TrafficReport,
    /// The last report that was sent, without the packet counts.
    sent_report: TrafficReport,
    /// The tunnel and the time of that report.
    sent_tunnel_id: u64,
    sent_at: Timestamp,
    /// The payment counters at the last query.
    payments: ClassCounters,
    /// The queries since the last answer at which the tills had sent more.
    unanswered_times: VecDeque<Timestamp>,
    /// Whether a payment connection has ended normally since the last query.
    has_finished_payment: bool,
    /// The payments in a row that the server has reset after earlier bytes, such as a TLS handshake.
    aborted_payment_count: u32,
    /// When bytes first arrived after the last of those. Only time tells an answer from a handshake.
    answered_after_abort_at: Option<Timestamp>,
    payment_failed_at: Option<Timestamp>,
    voice: RecentCounts,
    /// The packets from the active hub on each uplink, and the tunnel that they were last read from.
    downlinks: [RecentCounts; nestgate_wire::MAX_PATHS],
    counted_tunnel_id: Option<u64>,
    pub(super) events: EventQueue,
    uplink_log: UplinkLog,
    /// The uplink of each of `PINNED_CLASSES`, by connector.
    pinned_paths: Vec<(GatewayId, [Option<usize>; 2])>,
}

impl Reporter {
    /// Makes the next query carry a report.
    pub(super) fn schedule_report(&mut self) {
        self.sent_tunnel_id = 0;
    }

    /// Whether the active hub lacks an event or a change of the report.
    pub(super) fn has_changes(&self) -> bool {
        self.sent_tunnel_id == 0 || self.report != self.sent_report || !self.events.is_empty()
    }

    pub(super) fn record_closed_flow(&mut self, record: &FlowRecord) {
        let is_unanswered =
            record.opened_locally && record.accepted_bytes > 0 && record.delivered_bytes == 0;
        match record.end.filter(|_| record.class == Class::Payment) {
            None => {}
            Some(_) if record.opened_locally && record.is_request_aborted && !is_unanswered => {
                self.aborted_payment_count = self.aborted_payment_count.saturating_add(1);
                self.answered_after_abort_at = None;
                self.unanswered_times.clear();
                self.has_finished_payment = true;
                self.record_failed_payment();
            }
            Some(FlowEnd::Finished | FlowEnd::Reset(ResetReason::Application))
                if !is_unanswered =>
            {
                if record.delivered_bytes > 0 {
                    self.clear_aborted_payments();
                }
                // Its last bytes, such as the end of a TLS session, need no answer.
                self.unanswered_times.clear();
                self.has_finished_payment = true;
            }
            // One lost connector resets every till at once, which says nothing about the next payment.
            Some(FlowEnd::Reset(
                ResetReason::PeerLost | ResetReason::PeerTimeout | ResetReason::Shutdown,
            )) => self.report.failed_payment_count += 1,
            Some(_) => self.record_failed_payment(),
        }
    }

    /// Tills keep their connections for days, so a server that hangs closes no flow.
    fn check_payment_answers(&mut self, now: Timestamp, counters: ClassCounters) {
        let previous = std::mem::replace(&mut self.payments, counters);
        let has_finished_payment = std::mem::take(&mut self.has_finished_payment);
        if counters.stream_bytes_delivered != previous.stream_bytes_delivered {
            self.report.consecutive_payment_failures = self.aborted_payment_count;
            self.answered_after_abort_at.get_or_insert(now);
            self.unanswered_times.clear();
        } else if counters.stream_bytes_accepted != previous.stream_bytes_accepted
            && !has_finished_payment
        {
            self.unanswered_times.push_back(now);
        }
        if self.answered_after_abort_at.is_some_and(|time| now - time >= PAYMENT_TIMEOUT) {
            self.clear_aborted_payments();
        }
        while self.unanswered_times.pop_front_if(|time| now - *time >= PAYMENT_TIMEOUT).is_some() {
            self.record_failed_payment();
        }
    }

    fn clear_aborted_payments(&mut self) {
        let count = &mut self.report.consecutive_payment_failures;
        *count = count.saturating_sub(std::mem::take(&mut self.aborted_payment_count));
        self.answered_after_abort_at = None;
    }

    /// A hub of an earlier release takes only calls, and confirms nothing.
    fn send_events(&mut self, now: Timestamp, accepts_events: bool, tunnel: &mut Tunnel) {
        if accepts_events {
            self.events
                .build_batch(now)
                .into_iter()
                .for_each(|it| Message::Events(it).send(tunnel));
            return;
        }
        while let Some((age, event)) = self.events.pop_event(now) {
            if let ShopEvent::CallEnded(call) = event {
                Message::Call(call.add_age(age)).send(tunnel);
            }
        }
    }

    fn count_downlinks(&mut self, now: Timestamp, tunnel: &Tunnel) {
        let tunnel_id = tunnel.get_handshake_parameters().1.tunnel_id;
        if self.counted_tunnel_id.replace(tunnel_id) != Some(tunnel_id) {
            self.downlinks.iter_mut().for_each(RecentCounts::skip_interval);
        }
        for (index, path) in tunnel.iter_paths() {
            self.downlinks[index].record_totals(now, LossCounts::from_path(path));
        }
    }

    /// Discards the loss of the uplink that has had `index`.
    pub(super) fn clear_downlink(&mut self, index: usize) {
        self.downlinks[index] = RecentCounts::default();
    }

    fn record_failed_payment(&mut self) {
        self.report.failed_payment_count += 1;
        self.report.consecutive_payment_failures =
            self.report.consecutive_payment_failures.saturating_add(1);
    }
}

impl Shop {
    /// Takes the worst fault of the host, which the shop reports to its hub.
    pub fn set_host_problem(&mut self, problem: Option<crate::HostProblem>) {
        self.reporter.report.host_problem = problem;
    }

    /// The version in force, if this shop is one of its canaries.
    pub fn get_candidate_version(&self) -> Option<PolicyVersion> {
        self.policy.get_policy()?.get_stable().map(Policy::version)
    }

    /// Records that the candidate of `version` has denied traffic outside the tunnel, which the
    /// stable text allows.
    pub fn record_denying_version(&mut self, version: PolicyVersion) {
        let recorded = &mut self.reporter.report.denying_version;
        *recorded = Some(version).max(*recorded);
    }

    /// Counts a denied flow or packet. A payment that no service accepts has failed; one that an
    /// access rule denies is that rule's purpose.
    pub(super) fn record_denial(&mut self, key: &FlowKey) -> Refusal {
        let is_allowed = |policy: Option<&Policy>| {
            policy
                .zip(self.profile.as_ref())
                .is_some_and(|(policy, profile)| key.decide(policy, profile, None, true).is_some())
        };
        let policy = self.policy.get_policy().map(|policy| &**policy);
        if is_allowed(policy.and_then(Policy::get_stable)) && !is_allowed(policy) {
            self.reporter.report.denying_version = self.policy.get_version();
        }
        let flow = key.build_descriptor(true);
        if let Some((policy, profile)) = self.policy.get_policy().zip(self.profile.as_ref())
            && policy.classify(&profile.group, &flow).is_err()
            && policy.find_class(&profile.group, &flow) == Class::Payment
        {
            self.reporter.record_failed_payment();
        }
        Refusal::Denied
    }

    /// Logs `event`, and queues it for the active hub.
    pub(super) fn record_event(&mut self, now: Timestamp, event: ShopEvent) {
        self.reporter.events.record_event(now, self.policy.get_name(), event);
    }

    /// Call this after the queries of a run of the control loop.
    pub(super) fn report_health(&mut self, now: Timestamp) {
        self.log_path_changes(now);
        let denial = self.sessions.iter_candidate_denials().next();
        denial.into_iter().for_each(|(_, version)| self.record_denying_version(version));
        // Payments also time out while no query can leave.
        let [payment, voice, ..] = self.sessions.sum_counters();
        self.reporter.check_payment_answers(now, payment);
        let has_connectors = self.services.iter_current().all(|connector| {
            let peer = self.sessions.find_index(connector).map(|index| &self.sessions.peers[index]);
            let peer = peer.filter(|peer| peer.session.is_connected());
            peer.and_then(|peer| self.find_session_link(peer))
                .is_some_and(|link| link.can_reach(connector))
        });
        let Some(link) = self.get_active_hub().and_then(|hub| self.hubs.find_link_mut(hub)) else {
            return;
        };
        if let Some(tunnel) = &link.dialer.tunnel {
            self.reporter.count_downlinks(now, tunnel);
        }
        while let Some((_, call)) = self.sessions.calls.poll_unreported(now) {
            self.reporter.events.push_event(now, ShopEvent::CallEnded(call));
        }
        if link.queried_at != now {
            return;
        }
        self.reporter.report.has_connectors = has_connectors;
        let Some(tunnel) = &mut link.dialer.tunnel else { return };
        let reporter = &mut self.reporter;
        if let Some(answer) = link.answer.as_ref().filter(|_| tunnel.find_control_path().is_some())
        {
            reporter.send_events(now, answer.accepts_events, tunnel);
        }
        if reporter.report.failed_payment_count != reporter.sent_report.failed_payment_count {
            reporter.payment_failed_at = Some(now);
        }
        reporter.report.has_recent_payment_failure =
            reporter.payment_failed_at.is_some_and(|time| now - time < RECENT_FAILURE_AGE);
        let is_due = now >= reporter.sent_at + REPORT_INTERVAL
            || reporter.sent_tunnel_id != link.remote_tunnel_id;
        if !is_due && reporter.report == reporter.sent_report {
            return;
        }
        reporter.sent_at = now;
        reporter.sent_tunnel_id = link.remote_tunnel_id;
        reporter.sent_report.clone_from(&reporter.report);
        let voice = LossCounts::from_datagrams(&voice);
        reporter.voice.record_totals(now, voice);
        let report = TrafficReport {
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            voice_datagram_count: voice.sent,
            sends_events: true,
            uplinks: UplinkUsage::list_by_index(
                self.uplink_plan.list_uplinks(),
                self.uplink_readings,
            ),
            recent_downlinks: Some(reporter.downlinks.each_ref().map(RecentCounts::get_counts)),
            recent_voice: reporter.voice.get_counts(),
            downlinks: std::array::from_fn(|index| {
                tunnel.get_path(index).map(LossCounts::from_path).unwrap_or_default()
            }),
            ..reporter.report.clone()
        };
        Message::Report(Box::new(report)).send(tunnel);
    }

    /// Says why the shop is about to leave its active hub.
    pub(super) fn describe_switch(&self) -> &'static str {
        let Some(hub) = self.get_active_hub() else { return "the shop has started" };
        let Some(link) = self.hubs.find_link(hub) else { return "the previous hub was removed" };
        let mut paths = link.dialer.tunnel.iter().flat_map(|tunnel| tunnel.iter_paths());
        match link.get_state() {
            HubState::Draining => "the previous hub is draining",
            _ if link.get_impairment().is_some() => "the previous hub loses packets or stalls",
            _ if self.sessions.peers.iter().any(|(_, peer)| !link.can_reach(peer.id)) => {
                "the previous hub does not reach a connector"
            }
            _ if !link.dialer.is_working() || paths.any(|(_, path)| path.is_suspect()) => {
                "the previous hub does not answer on an uplink"
            }
            _ if link.routes.is_slower => "the previous hub's route is too slow for calls",
            _ => "this hub is preferred or less loaded",
        }
    }

    fn log_path_changes(&mut self, now: Timestamp) {
        let shop = self.policy.get_name();
        let link = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub));
        if let Some(tunnel) = link.and_then(|link| link.dialer.tunnel.as_ref()) {
            for event in self.reporter.uplink_log.list_changes(now, tunnel, &self.uplinks) {
                self.reporter.events.record_event(now, shop, event);
            }
        }
        let known = &mut self.reporter.pinned_paths;
        known.retain(|(connector, _)| self.sessions.find_index(*connector).is_some());
        for (_, peer) in &self.sessions.peers {
            let index = known.iter().position(|(connector, _)| *connector == peer.id);
            let (_, paths) = match index {
                Some(index) => &mut known[index],
                None => known.push_mut((peer.id, [None; 2])),
            };
            let routes = peer.session.get_routes();
            for (class, known_path) in PINNED_CLASSES.into_iter().zip(paths) {
                let Some(path) = routes.pinned[class as usize] else { continue };
                let Some(previous) = known_path.replace(path).filter(|it| *it != path) else {
                    continue;
                };
                let signal = peer.session.get_signal(previous);
                let cause = if routes.denied[class as usize][previous] {
                    "the policy forbids the previous uplink"
                } else if !signal.is_up() || signal.is_suspect {
                    "the previous uplink does not answer"
                } else {
                    routes.impairments[previous]
                        .map_or("this uplink is preferred or faster", describe_impairment)
                };
                let [from, to] =
                    [previous, path].map(|index| self.uplinks[index].map(|it| it.kind));
                let event = ShopEvent::TrafficMoved {
                    class,
                    connector: peer.name.clone(),
                    from,
                    to,
                    cause: cause.to_owned(),
                    previous_queue_ms: (signal.queue_delay * 1e3) as u32,
                    previous_loss_pct: (signal.loss * 100.0).round() as u32,
                };
                self.reporter.events.record_event(now, shop, event);
            }
        }
    }
}

fn describe_impairment(impairment: Impairment) -> &'static str {
    match impairment {
        Impairment::Congested => "other traffic keeps a queue on the previous uplink",
        Impairment::Lossy => "the previous uplink loses packets",
        Impairment::Unsteady => "the previous uplink stalls often",
        Impairment::HubLossy => "the previous hub loses packets",
        Impairment::HubDropsLargePackets => "the previous hub drops large packets",
        Impairment::HubStalls => "the previous hub's process freezes",
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::{FlowTuple, Transport};

    use super::*;

    #[test]
    fn handshakes_hide_no_aborted_payments_and_an_answer_ends_the_series() {
        let address = "192.0.2.1:1".parse().unwrap();
        let record = FlowRecord {
            flow: crate::FlowHandle(0),
            peer: String::new(),
            opened_locally: true,
            transport: Transport::Tcp,
            tuple: FlowTuple { source: address, destination: address },
            class: Class::Payment,
            accepted_bytes: 2,
            acknowledged_bytes: 2,
            delivered_bytes: 1,
            is_request_aborted: true,
            end: Some(FlowEnd::Reset(ResetReason::Application)),
            call: None,
        };
        let (mut reporter, mut counters) = (Reporter::default(), ClassCounters::default());
        for _ in 0..3 {
            reporter.record_closed_flow(&record);
            counters.stream_bytes_delivered += 1;
            reporter.check_payment_answers(Timestamp::ZERO, counters);
        }
        assert_eq!(reporter.report.consecutive_payment_failures, 3);
        reporter.check_payment_answers(Timestamp::ZERO + PAYMENT_TIMEOUT, counters);
        assert_eq!(reporter.report.consecutive_payment_failures, 0);
        assert_eq!(reporter.report.failed_payment_count, 3);
    }
}

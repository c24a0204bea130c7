//! Tells the active hub what the shop's traffic gets, and logs the changes of its paths.

use nestgate_policy::Policy;
use nestgate_tunnel::Tunnel;
use nestgate_wire::{Class, GatewayId, Impairment, PolicyVersion, Timestamp};

use super::Shop;
use super::hub_link::HubState;
use crate::health::{REPORT_INTERVAL, RecentCounts, RecentVoice, ReportState};
use crate::load::QueueSampler;
use crate::message::Message;
use crate::shop_event::{EventQueue, ShopEvent};
use crate::uplink_log::UplinkLog;
use crate::{LossCounts, Refusal, TrafficReport, UplinkUsage};
use nestgate_flow::{Classifier, FlowKey};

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
    /// The last query that has carried a change of the report, until the hub answers it.
    unconfirmed_query: Option<u32>,
    voice: RecentVoice,
    /// Whether the last report had a recent loss of voice.
    has_sent_voice_loss: bool,
    /// The packets from the active hub on each uplink, and the tunnel that they were last read from.
    downlinks: [RecentCounts; nestgate_wire::MAX_PATHS],
    counted_tunnel_id: Option<u64>,
    pub(super) events: EventQueue,
    uplink_log: UplinkLog,
    queues: QueueSampler,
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
        self.sent_tunnel_id == 0 || self.has_report_changed() || !self.events.is_empty()
    }

    fn has_report_changed(&self) -> bool {
        self.report != self.sent_report || self.has_voice_loss() != self.has_sent_voice_loss
    }

    fn has_voice_loss(&self) -> bool {
        self.voice.get_counts().lost > 0
    }

    pub(super) fn export_state(&self) -> ReportState {
        ReportState {
            denying_version: self.report.denying_version,
            voice: self.voice.clone(),
            downlinks: self.downlinks.clone(),
        }
    }

    pub(super) fn import_state(&mut self, state: ReportState) {
        self.report.denying_version = state.denying_version;
        (self.voice, self.downlinks) = (state.voice, state.downlinks);
        // The totals restart with the process.
        self.voice.skip_interval();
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
}

impl Shop {
    /// Takes the worst fault of the host, which the shop reports to its hub.
    pub fn set_host_problem(&mut self, problem: Option<crate::HostProblem>) {
        self.reporter.report.host_problem = problem;
    }

    /// Adds traffic that has passed outside the tunnel to the shop's top talkers.
    pub fn record_talkers(&mut self, talkers: &[crate::Talker]) {
        talkers.iter().for_each(|talker| self.sessions.traffic.talkers.record_bytes(*talker));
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
    pub(super) fn record_denial(&mut self, now: Timestamp, key: &FlowKey) -> Refusal {
        let is_allowed = |policy: Option<&Policy>| {
            policy.zip(self.profile.as_ref()).is_some_and(|(policy, profile)| {
                Classifier::for_shop(policy, profile).decide_flow(key, true).is_ok()
            })
        };
        let policy = self.policy.get_policy().map(|policy| &**policy);
        if is_allowed(policy.and_then(Policy::get_stable)) && !is_allowed(policy) {
            self.reporter.report.denying_version = self.policy.get_version();
        }
        let flow = key.build_descriptor(true);
        if let Some((policy, profile)) = self.policy.get_policy().zip(self.profile.as_ref())
            && policy.classify(&profile.group, &flow).is_err()
        {
            self.sessions.record_refused_flow(now, key, policy.find_class(&profile.group, &flow));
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
        // An idle shop on a metered uplink queries early only if the report has changed.
        self.sessions.payments.update_report(now, &mut self.reporter.report);
        let voice =
            LossCounts::from_datagrams(&self.sessions.sum_counters()[Class::Voice as usize]);
        self.reporter.voice.record_totals(now, voice);
        self.reporter.report.down_uplinks = self.reporter.uplink_log.list_outages(now);
        self.reporter.report.has_connectors = self.services.iter_current().all(|connector| {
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
            let has_backlog = |path| {
                self.sessions.peers.iter().any(|(_, it)| {
                    it.session.has_elastic_backlog(path) || it.session.has_elastic_packets()
                })
            };
            self.reporter.report.queued_uplinks =
                self.reporter.queues.sample_paths(now, tunnel, has_backlog);
        }
        // While no hub confirms events, the talkers must not displace any.
        if self.reporter.events.is_empty()
            && let Some(talkers) = self.sessions.traffic.talkers.take_report()
        {
            self.reporter.events.push_event(now, ShopEvent::Talkers(talkers));
        }
        while let Some((_, call)) = self.sessions.calls.poll_unreported(now) {
            self.reporter.events.push_event(now, ShopEvent::CallEnded(call));
        }
        if link.queried_at != now {
            return;
        }
        let Some(tunnel) = &mut link.dialer.tunnel else { return };
        let reporter = &mut self.reporter;
        if link.answer.is_some()
            && tunnel.find_control_path().is_some()
            && let Some(batch) = reporter.events.build_batch(now)
        {
            Message::Events(batch).send(tunnel);
        }
        let answered_query = link.answer.as_ref().map(|answer| answer.query_number);
        let is_unconfirmed = reporter.unconfirmed_query > answered_query;
        let has_change = is_unconfirmed
            || reporter.has_report_changed()
            || reporter.sent_tunnel_id != link.remote_tunnel_id;
        reporter.unconfirmed_query = has_change.then_some(link.query_count);
        if !has_change && now < reporter.sent_at + REPORT_INTERVAL {
            return;
        }
        reporter.sent_at = now;
        reporter.sent_tunnel_id = link.remote_tunnel_id;
        reporter.sent_report.clone_from(&reporter.report);
        reporter.has_sent_voice_loss = reporter.has_voice_loss();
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

//! A shop's tunnel to one hub, and the state by which it ranks that hub (`journal/hub-choice.md`).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use nestgate_cluster::{LoadHistory, SiteId};
use nestgate_policy::HubEntry;
use nestgate_tunnel::{Path, Tunnel};
use nestgate_wire::{GatewayId, Impairment, MAX_PATHS, Role, Timestamp};
use rand::rngs::StdRng;

use super::hub_routes::RouteComparison;
use super::hub_stalls::StallComparison;
use super::rtt_sampler::RttSampler;
use crate::dialer::Dialer;
use crate::health::{LossCounts, RecentCounts};
use crate::message::{Answer, ConnectorReport, MAX_WATCHED_CONNECTORS};
use crate::select_worker;
use crate::shares::PathShares;

/// The reports of two hubs on a connector that starts or stops agree within this time.
const REPORT_SKEW: Duration = Duration::from_millis(900);
/// A report in a message of its own serves this many later answers too, whose own may be lost.
const MAX_REPORT_AGE: u32 = 3;
/// The loss of a path is unknown until this many recent packets have been sent on it.
const MIN_LOSS_SAMPLE_COUNT: u64 = 4;

/// What a shop knows about a hub, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HubState {
    /// It works, and has capacity for more shops.
    Up,
    /// It works, and has recently been full.
    Recovering,
    /// It sheds video or bulk.
    Full,
    /// It loses packets, stalls, or is too slow for calls that another hub can carry.
    Impaired,
    /// It still works, and has asked its shops to leave.
    Draining,
    /// It has not answered a query on the present tunnel.
    Connecting,
    /// It answers on no uplink, or reaches no connector.
    Down,
}

/// The connector of a session.
#[derive(Clone, Copy)]
pub(super) struct SessionConnector {
    pub(super) id: GatewayId,
    /// Whether the session has recently had a flow or payload.
    pub(super) is_used: bool,
}

/// The number of connectors that a hub reaches. One of a used session outweighs all others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReachCount {
    used: usize,
    total: usize,
}

/// The tunnel to one hub, and what that hub has said.
pub(super) struct HubLink {
    pub(super) dialer: Dialer,
    pub(super) site: SiteId,
    pub(super) answer: Option<Answer>,
    /// The tunnel identifier that `answer` and the query numbers belong to.
    pub(super) remote_tunnel_id: u64,
    /// Identifies the hub's worker and its run.
    pub(super) remote_run_id: Option<u64>,
    pub(super) dialled_at: Timestamp,
    /// When the latest answer arrived whose reports the hub had verified.
    pub(super) answered_at: Timestamp,
    pub(super) query_count: u32,
    pub(super) queried_at: Timestamp,
    pub(super) needs_query: bool,
    pub(super) impairment_record: Option<ImpairmentRecord>,
    /// Whether the hub has lost as many probes as the active one, so that a third must be compared.
    pub(super) is_lossy_reference: bool,
    /// Whether the shop has left the hub for a failure, and has not tested it since.
    pub(super) is_untested_since_failure: bool,
    /// Until then, each query comes with an impairment report.
    pub(super) reports_impairment_until: Timestamp,
    pub(super) rtt_sampler: RttSampler,
    pub(super) load: LoadHistory,
    pub(super) routes: RouteComparison,
    pub(super) stalls: StallComparison,
    /// When the pool last had a use for this link.
    pub(super) needed_at: Timestamp,
    /// If this is a secondary hub: the latest counter of its sessions' attachments, and their shares.
    pub(super) secondary_counter: Option<u32>,
    pub(super) secondary_shares: PathShares,
    /// The reports that did not fit their answers, with the numbers of those.
    further_reports: BTreeMap<GatewayId, (u32, ConnectorReport)>,
    state: HubState,
    changed_at: Timestamp,
    /// Whether each path was up at the latest update; `None` if it has never been.
    working_paths: [Option<bool>; MAX_PATHS],
    /// For each uplink, the packets to the hub and those from it.
    recent_packets: [[RecentCounts; 2]; MAX_PATHS],
    /// Since when another hub reaches a connector that this one does not.
    lacks_connector_since: Option<Timestamp>,
}

/// What the latest test of a hub has found.
#[derive(Clone, Copy)]
pub(super) struct ImpairmentRecord {
    pub(super) impairment: Impairment,
    pub(super) retest_at: Timestamp,
}

impl HubLink {
    pub(super) fn new(now: Timestamp, shop: GatewayId, hub: &HubEntry, rng: &mut StdRng) -> Self {
        Self {
            dialer: Dialer::new(now, Role::Shop, hub, select_worker(shop, hub.workers), rng),
            site: SiteId::from_name(&hub.site),
            answer: None,
            remote_tunnel_id: 0,
            remote_run_id: None,
            dialled_at: now,
            answered_at: Timestamp::ZERO,
            query_count: 0,
            queried_at: now,
            needs_query: true,
            changed_at: now,
            working_paths: [None; MAX_PATHS],
            impairment_record: None,
            is_lossy_reference: false,
            is_untested_since_failure: false,
            recent_packets: Default::default(),
            reports_impairment_until: Timestamp::ZERO,
            rtt_sampler: RttSampler::default(),
            load: LoadHistory::default(),
            routes: RouteComparison::default(),
            state: HubState::Connecting,
            stalls: StallComparison::default(),
            lacks_connector_since: None,
            needed_at: now,
            secondary_counter: None,
            further_reports: BTreeMap::new(),
            secondary_shares: PathShares::default(),
        }
    }

    pub(super) fn get_state(&self) -> HubState {
        self.state
    }

    /// Why the hub is used only while no other one works.
    pub(super) fn get_impairment(&self) -> Option<Impairment> {
        (self.stalls.stalls_more)
            .then_some(Impairment::HubStalls)
            .or(self.impairment_record.map(|record| record.impairment))
    }

    /// Whether the hub answers, reaches a connector and is not draining.
    pub(super) fn is_healthy(&self) -> bool {
        self.state <= HubState::Impaired
    }

    /// Whether the hub says that it drops packets for lack of CPU time. Copies, probes and
    /// further shops would keep it in that state.
    pub(super) fn is_saturated(&self) -> bool {
        self.dialer.tunnel.as_ref().is_some_and(Tunnel::is_hub_saturated)
    }

    /// When [`is_healthy`](Self::is_healthy) last changed.
    pub(super) fn get_change_time(&self) -> Timestamp {
        self.changed_at
    }

    /// Orders hubs for the sessions with `connectors`, best first. Load does not count: a full hub is
    /// left slowly, and its standby must not change with every burst.
    pub(super) fn compute_rank(
        &self,
        connectors: &[SessionConnector],
    ) -> (Reverse<ReachCount>, HubState, bool) {
        (
            Reverse(self.count_reached(connectors)),
            self.state.max(HubState::Full),
            self.is_lossy_reference,
        )
    }

    /// Whether the hub cannot replace another, so that the shop needs a further one.
    pub(super) fn is_deficient(&self) -> bool {
        self.get_impairment().is_some()
            || self.is_lossy_reference
            || self.routes.needs_replacement
            || self.lacks_connector_since.is_some_and(|at| self.answered_at >= at + REPORT_SKEW)
    }

    /// Counts a connector that only another hub reaches at once, because traffic may soon need a hub
    /// that reaches all.
    pub(super) fn confirm_lacking_connector(&mut self) {
        let confirmed_since = self.answered_at - REPORT_SKEW;
        self.lacks_connector_since
            .iter_mut()
            .for_each(|since| *since = confirmed_since.min(*since));
    }

    pub(super) fn count_reached(&self, connectors: &[SessionConnector]) -> ReachCount {
        let reached = connectors.iter().filter(|connector| self.can_reach(connector.id));
        ReachCount { used: reached.clone().filter(|it| it.is_used).count(), total: reached.count() }
    }

    /// The base RTT of the fastest working path.
    pub(super) fn get_fastest_rtt(&self) -> Option<Duration> {
        let tunnel = self.dialer.tunnel.as_ref()?;
        tunnel.get_path(tunnel.find_fastest_path()?).map(Path::get_base_rtt)
    }

    /// Whether the path of `uplink` works.
    pub(super) fn is_path_up(&self, uplink: usize) -> bool {
        self.dialer.get_path(uplink).is_some_and(Path::is_up)
    }

    /// Whether this hub answers on an uplink on which `other` does not.
    pub(super) fn has_uplink_missing_at(&self, other: &Self) -> bool {
        (0..MAX_PATHS).any(|uplink| self.is_path_up(uplink) && !other.is_path_up(uplink))
    }

    /// The recent probability that a ping on `uplink` gets no answer; `None` without measurements.
    pub(super) fn get_round_trip_loss(&self, uplink: usize) -> Option<f64> {
        let [up, down] = self.recent_packets[uplink].each_ref().map(RecentCounts::get_counts);
        (up.sent >= MIN_LOSS_SAMPLE_COUNT)
            .then(|| 1.0 - (1.0 - up.get_loss_ratio()) * (1.0 - down.get_loss_ratio()))
    }

    /// Call this when traffic moves to the hub: a path that is pinged rarely may have failed unnoticed.
    pub(super) fn ping_paths(&mut self) {
        let paths = self.dialer.tunnel.iter_mut().flat_map(Tunnel::iter_paths_mut);
        paths.for_each(|(_, path)| path.send_ping());
    }

    pub(super) fn find_report(&self, connector: GatewayId) -> Option<&ConnectorReport> {
        self.answer.as_ref()?.connectors.iter().find(|report| report.id == connector)
    }

    pub(super) fn record_further_reports(
        &mut self,
        answer_number: u32,
        reports: Vec<ConnectorReport>,
    ) {
        for report in reports {
            if self.further_reports.len() < 2 * MAX_WATCHED_CONNECTORS {
                self.further_reports.insert(report.id, (answer_number, report));
            }
        }
    }

    /// Completes `answer` with the reports that the hub has sent before it.
    pub(super) fn add_further_reports(&mut self, answer: &mut Answer) {
        self.further_reports.retain(|id, (number, _)| {
            number.abs_diff(answer.number) <= MAX_REPORT_AGE
                && answer.connectors.iter().all(|report| report.id != *id)
        });
        answer.connectors.extend(self.further_reports.values().map(|(_, report)| *report));
    }

    /// Whether the answer covers every connector that the shop watches.
    pub(super) fn has_current_answer(&self) -> bool {
        !self.needs_query
            && self.answer.as_ref().is_some_and(|it| it.query_number == self.query_count)
    }

    pub(super) fn has_key_conflict(&self) -> bool {
        self.answer.as_ref().is_some_and(|answer| answer.has_key_conflict)
    }

    pub(super) fn can_reach(&self, connector: GatewayId) -> bool {
        self.answer.as_ref().is_some_and(|answer| answer.can_reach(connector))
    }

    /// Asks again when a path recovers, because the hub may have announced a change on that one.
    fn query_after_outage(&mut self, now: Timestamp) {
        for (index, was_up) in self.working_paths.iter_mut().enumerate() {
            let is_up = self.dialer.get_path(index).is_some_and(Path::is_up);
            self.needs_query |= is_up && *was_up == Some(false) && self.answered_at < now;
            *was_up = (is_up || was_up.is_some()).then_some(is_up);
        }
    }

    /// Leaves out the packets that an outage has lost.
    fn measure_loss(&mut self, now: Timestamp) {
        for (uplink, [up, down]) in self.recent_packets.iter_mut().enumerate() {
            if let Some(path) = self.dialer.get_path(uplink).filter(|path| path.is_up()) {
                let (sent, received) = path.get_outgoing_packet_counts();
                up.record_totals(now, LossCounts { sent, lost: sent.saturating_sub(received) });
                down.record_totals(now, LossCounts::from_path(path));
            } else {
                up.skip_interval();
                down.skip_interval();
            }
        }
    }

    fn update_state(&mut self, now: Timestamp) {
        self.measure_loss(now);
        let state = match &self.answer {
            None => HubState::Connecting,
            Some(_) if !self.dialer.is_working() => HubState::Down,
            Some(answer) if answer.is_draining => HubState::Draining,
            Some(answer) if !answer.has_connectors => HubState::Down,
            Some(_) if self.get_impairment().is_some() || self.routes.is_slower => {
                HubState::Impaired
            }
            Some(_) if self.load.get_full_time(now).is_some() => HubState::Full,
            Some(_) if !self.load.has_capacity(now) => HubState::Recovering,
            Some(_) => HubState::Up,
        };
        let was_healthy = self.is_healthy();
        self.query_after_outage(now);
        if std::mem::replace(&mut self.state, state) != state {
            tracing::debug!(hub = self.dialer.name, ?state, "a hub has entered a state");
        }
        if self.is_healthy() != was_healthy {
            self.changed_at = now;
        }
    }
}

/// Derives the state of every hub. No other function changes one.
pub(super) fn update_states(now: Timestamp, links: &mut [HubLink]) {
    for index in 0..links.len() {
        compare_reach(now, links, index);
        links[index].update_state(now);
    }
}

fn compare_reach(now: Timestamp, links: &mut [HubLink], index: usize) {
    let answers = links.iter().filter(|link| link.is_healthy()).flat_map(|link| &link.answer);
    let mut reports = answers.flat_map(|answer| &answer.connectors);
    let is_lacking = links[index].is_healthy()
        && reports.any(|report| report.state.is_reachable() && !links[index].can_reach(report.id));
    let since = &mut links[index].lacks_connector_since;
    *since = is_lacking.then(|| since.unwrap_or(now));
}

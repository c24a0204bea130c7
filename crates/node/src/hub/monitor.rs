//! Derives one active shop's health, and logs its changes.

use std::sync::Arc;

use nestgate_policy::{ConnectorEntry, Roster};
use nestgate_wire::{Class, GatewayId, MAX_PATHS, PolicyVersion, Timestamp};

use super::peers::HubPeer;
use super::{Hub, ShopState};
use crate::health::{REPORT_INTERVAL, RecentCounts};
use crate::load::{LoadRecorder, LoadSample, PathReading};
use crate::message::{MAX_WATCHED_CONNECTORS, Message};
use crate::shop_event::{EventBatch, ShopEvent};
use crate::uplink_log::{MIN_OUTAGE, START_DELAY};
use crate::{
    DirectedLoss, Fault, HealthLevel, LossCounts, ServiceConnector, ShopHealth, TrafficReport,
    UplinkHealth, UplinkUsage,
};

/// An uplink is lossy from this ratio. Radio links lose up to 1% in normal operation.
const PACKET_LOSS_LIMIT: f64 = 0.02;
/// Voice loss is audible from the first ratio, and makes a call useless from the second.
const VOICE_LOSS_LIMIT: f64 = 0.01;
const VOICE_FAILURE_LIMIT: f64 = 0.2;
/// A ratio counts only with this many recent losses, since an idle uplink has few packets.
const MIN_LOST_COUNT: f64 = 3.0;
/// Payments fail when this many in a row have.
const PAYMENT_FAILURE_LIMIT: u32 = 3;
/// A token bucket limits a shop's events, so that none displaces the others' history: it holds this
/// many, and gains one every few updates, or 2 s. Further events wait at the shop.
const MAX_EVENT_BURST: usize = 256;
const UPDATES_PER_EVENT: usize = 4;
/// The longest text that is taken from a report, in characters.
const MAX_TEXT_LENGTH: usize = 32;
/// The same for an uplink's name and for a cause.
const MAX_SENTENCE_LENGTH: usize = 256;

#[derive(Default)]
pub(super) struct ShopMonitor {
    report: Option<TrafficReport>,
    /// Since when its reports have lacked a connector. A connector's pause causes one such report.
    connector_lost_at: Option<Timestamp>,
    /// See [`ShopHealth::missing_services`], and whether those are all of the shop's services.
    missing_services: Vec<String>,
    lacks_all_services: bool,
    /// When a service was last missing, and the consecutive payment failures of that outage.
    service_missing_at: Option<Timestamp>,
    outage_failure_count: u32,
    usage: Vec<UplinkUsage>,
    load: LoadRecorder,
    /// The packets from the shop on each uplink.
    uplinks: [RecentCounts; MAX_PATHS],
    /// Each connector's recent voice toward the shop, and the update before that report.
    downstream_voice: Vec<(GatewayId, LossCounts, Timestamp)>,
    /// The latest version whose candidate stops traffic of the shop at a connector.
    denying_version: Option<PolicyVersion>,
    next_event_number: u64,
    /// The updates until the token bucket is full.
    refill_count: usize,
    started_at: Option<Timestamp>,
    updated_at: Timestamp,
    /// `None` until the first line.
    logged_faults: Option<Vec<Fault>>,
}

impl ShopMonitor {
    /// The payments that have failed in a row. Those of a service's outage stop counting with its
    /// end, because an idle shop makes no payment that would clear them.
    fn count_payment_failures(&self) -> u32 {
        let count = self.report.as_ref().map_or(0, |report| report.consecutive_payment_failures);
        if self.missing_services.is_empty() {
            count.saturating_sub(self.outage_failure_count)
        } else {
            count
        }
    }

    fn has_lost_connector(&self, now: Timestamp) -> bool {
        self.connector_lost_at.is_some_and(|at| now - at >= MIN_OUTAGE)
    }

    /// `services` are those of the shop, each with whether the hub reaches one of its connectors.
    fn record_services(&mut self, now: Timestamp, services: &[(&str, bool)]) {
        let missing = services.iter().filter(|(_, is_up)| !is_up);
        self.missing_services = missing.map(|(name, _)| (*name).to_owned()).collect();
        self.lacks_all_services = self.missing_services.len() == services.len();
        if !self.missing_services.is_empty() {
            self.service_missing_at = Some(now);
        }
        let count = self.report.as_ref().map_or(0, |report| report.consecutive_payment_failures);
        // An unanswered payment counts after 10 s, and the report follows.
        if self.service_missing_at.is_some_and(|at| now - at < 3 * REPORT_INTERVAL) {
            self.outage_failure_count = count;
        } else if count < self.outage_failure_count {
            self.outage_failure_count = 0;
        }
    }

    pub(super) fn record_downstream_voice(&mut self, connector: GatewayId, recent: LossCounts) {
        self.downstream_voice.retain(|(sender, ..)| *sender != connector);
        if self.downstream_voice.len() < MAX_WATCHED_CONNECTORS {
            self.downstream_voice.push((connector, recent, self.updated_at));
        }
    }

    fn count_event_tokens(&self) -> usize {
        MAX_EVENT_BURST - self.refill_count.div_ceil(UPDATES_PER_EVENT)
    }

    /// Discards a shop that has moved to another hub, so that its return starts from new baselines.
    pub(super) fn clear_state(&mut self) {
        if self.started_at.is_some() {
            let load = std::mem::take(&mut self.load).into_finished();
            *self = Self { next_event_number: self.next_event_number, load, ..Self::default() };
        }
    }

    /// The voice from the shop, and that to it.
    fn get_voice_counts(&self) -> [LossCounts; 2] {
        let mut down = LossCounts::default();
        for (_, counts, _) in &self.downstream_voice {
            down.sent = down.sent.saturating_add(counts.sent);
            down.lost = down.lost.saturating_add(counts.lost);
        }
        [self.report.as_ref().map(|report| report.recent_voice).unwrap_or_default(), down]
    }

    fn is_reported_down(&self, index: usize) -> bool {
        self.report.as_ref().is_some_and(|report| report.down_uplinks[index])
    }

    fn get_uplink_counts(&self, index: usize) -> [LossCounts; 2] {
        let reported = self.report.as_ref().and_then(|report| report.recent_downlinks);
        [self.uplinks[index].get_counts(), reported.unwrap_or_default()[index]]
    }
}

impl Hub {
    /// The enrolled shops, once the store has delivered them.
    pub fn get_roster(&self) -> Option<Arc<Roster>> {
        self.policy.roster.clone()
    }

    /// The hub's name.
    pub fn get_name(&self) -> &str {
        self.policy.get_name()
    }

    /// The hub's site, once it has a policy.
    pub fn get_site(&self) -> Option<&str> {
        let hubs = self.policy.get_policy()?.hubs();
        hubs.iter().find(|hub| hub.name == self.get_name()).map(|hub| hub.site.as_str())
    }

    /// Takes the finished samples of the shops' load, each with its shop's name and its end.
    pub fn take_load_samples(&mut self) -> Vec<(String, Timestamp, LoadSample)> {
        let mut samples = Vec::new();
        for (_, shop) in &mut self.shops.peers {
            let finished = shop.state.monitor.load.take_finished().into_iter();
            samples.extend(finished.map(|(end, sample)| (shop.name.clone(), end, sample)));
        }
        samples
    }

    /// The samples of the shop with `name` that were not taken yet, and the unfinished one.
    pub fn list_unstored_load(&self, name: &str) -> Vec<(Timestamp, LoadSample)> {
        let shops = self.shops.peers.iter().filter(|(_, shop)| shop.name == name);
        shops.flat_map(|(_, shop)| shop.state.monitor.load.list_samples()).collect()
    }

    /// The connectors of each service of the policy in force.
    pub fn list_service_connectors(&self) -> Vec<ServiceConnector> {
        let Some(policy) = self.policy.get_policy() else { return Vec::new() };
        let legs = self.connectors.table.peers.iter().map(|(_, leg)| leg);
        let build_items = |entry: &ConnectorEntry| {
            let id = entry.key.derive_id();
            let is_up = legs.clone().any(|leg| leg.key.id == id && leg.state.state.is_reachable());
            let services =
                policy.services().iter().filter(|it| it.connectors.contains(&entry.name));
            Vec::from_iter(services.map(|service| ServiceConnector {
                service: service.name.clone(),
                connector: entry.name.clone(),
                site: entry.site.clone(),
                is_up,
            }))
        };
        policy.connectors().iter().flat_map(build_items).collect()
    }

    /// Finds out whether a service's outage explains why a shop lacks a connector. The shop's report
    /// does not name the service.
    pub(super) fn update_missing_services(&mut self, now: Timestamp) {
        let (Some(policy), Some(roster)) = (self.policy.get_policy(), &self.policy.roster) else {
            return;
        };
        let is_needed =
            self.shops.peers.iter().any(|(_, it)| it.state.monitor.has_lost_connector(now));
        let connectors = if is_needed { self.list_service_connectors() } else { Vec::new() };
        let services = Vec::from_iter(policy.services().iter().map(|service| {
            let is_up = connectors.iter().any(|it| it.is_up && it.service == service.name);
            (service.name.as_str(), is_up)
        }));
        for (_, shop) in &mut self.shops.peers {
            let monitor = &mut shop.state.monitor;
            let record = monitor.has_lost_connector(now).then(|| roster.get(shop.key)).flatten();
            let allowed = services.iter().enumerate().filter(|(index, _)| {
                record.is_some_and(|record| policy.is_service_allowed(&record.group, *index))
            });
            monitor.record_services(now, &Vec::from_iter(allowed.map(|(_, service)| *service)));
        }
    }

    pub(super) fn record_denying_version(&mut self, shop: GatewayId, version: PolicyVersion) {
        let is_known = self.policy.get_version() >= Some(version);
        if let Some(index) = self.shops.find_index(shop).filter(|_| is_known) {
            let recorded = &mut self.shops.peers[index].state.monitor.denying_version;
            *recorded = Some(version).max(*recorded);
            // Only the active hub exports the health, and it may not reach that connector.
            if !self.shops.peers[index].state.query.is_hub_active() {
                Message::CandidateDenial { shop, version }
                    .send(&mut self.shops.schedule_peer(index).tunnel);
            }
        }
    }

    /// Takes a `DownstreamVoice` or a `DownstreamCall`, and ignores other messages.
    pub(super) fn handle_downstream_report(&mut self, connector: GatewayId, message: &Message) {
        let (Message::DownstreamVoice { shop, .. } | Message::DownstreamCall { shop, .. }) =
            message
        else {
            return;
        };
        let Some(index) = self.shops.find_index(*shop) else { return };
        let shop = &mut self.shops.peers[index];
        if let Message::DownstreamCall { call, .. } = message {
            call.write_log_line(&shop.name, "down", None);
        } else if let Message::DownstreamVoice { recent, .. } = *message {
            if shop.state.query.is_secondary {
                Message::RelayedVoice { connector, recent }
                    .send(&mut self.shops.schedule_peer(index).tunnel);
            } else {
                shop.state.monitor.record_downstream_voice(connector, recent);
            }
        }
    }
}

impl HubPeer<GatewayId, ShopState> {
    pub(super) fn handle_report(&mut self, now: Timestamp, mut report: TrafficReport) {
        let subject = report.host_problem.as_mut().map(|problem| &mut problem.subject);
        for text in subject.into_iter().chain([&mut report.software_version]) {
            text.retain(|character| {
                character.is_ascii_alphanumeric() || "._+-".contains(character)
            });
            text.truncate(MAX_TEXT_LENGTH);
        }
        report.uplinks.truncate(MAX_PATHS);
        let names = report.uplinks.iter_mut().map(|uplink| &mut uplink.name);
        for text in names.chain(&mut report.uplink_problem) {
            *text = text.chars().filter(|it| !it.is_control()).take(MAX_SENTENCE_LENGTH).collect();
        }
        self.state.monitor.usage = std::mem::take(&mut report.uplinks);
        let lost_at = &mut self.state.monitor.connector_lost_at;
        *lost_at = (!report.has_connectors).then(|| lost_at.unwrap_or(now));
        self.state.monitor.report = Some(report);
    }

    pub(super) fn handle_events(&mut self, batch: &EventBatch) {
        let monitor = &mut *self.state.monitor;
        let max_count = monitor.count_event_tokens();
        let handle_event = |event, age_ms| match event {
            ShopEvent::Talkers(talkers) => monitor.load.record_talkers(&talkers),
            event => event.write_log_line(&self.name, Some(age_ms)),
        };
        let count = batch.read_events(&mut monitor.next_event_number, max_count, handle_event);
        monitor.refill_count += UPDATES_PER_EVENT * count;
        Message::EventReceipt { next_number: monitor.next_event_number }.send(&mut self.tunnel);
    }

    /// Call this about twice a second while the shop is active.
    pub(super) fn update_health(&mut self, now: Timestamp) {
        let monitor = &mut *self.state.monitor;
        monitor.refill_count = monitor.refill_count.saturating_sub(1);
        monitor.updated_at = now;
        monitor.downstream_voice.retain(|(.., time)| now - *time < 2 * REPORT_INTERVAL);
        for (index, path) in self.tunnel.iter_paths() {
            match self.state.query.uplinks[index] {
                Some(_) => monitor.uplinks[index].record_totals(now, LossCounts::from_path(path)),
                None => monitor.uplinks[index] = RecentCounts::default(),
            }
        }
        let readings = std::array::from_fn(|index| {
            let (uplink, path) = (self.state.query.uplinks[index]?, self.tunnel.get_path(index)?);
            let (sent, received) = path.get_byte_counts();
            Some(PathReading {
                kind: uplink.kind,
                byte_counts: [received, sent],
                signal: path.get_signal(now),
                is_queued_at_shop: monitor
                    .report
                    .as_ref()
                    .is_some_and(|it| it.queued_uplinks[index]),
            })
        });
        monitor.load.record_readings(now, readings);
        let faults = self.list_faults(now);
        let monitor = &mut self.state.monitor;
        if now - *monitor.started_at.get_or_insert(now) >= START_DELAY
            && monitor.logged_faults.as_ref() != Some(&faults)
        {
            let level = faults.first().map_or(HealthLevel::Healthy, |fault| fault.get_level());
            let causes: Vec<_> = faults
                .iter()
                .map(|it| it.describe_with_services(&monitor.missing_services))
                .collect();
            tracing::info!(
                shop = self.name, health = %level, cause = causes.join("; "),
                attach_counter = self.state.query.attach_counter, "shop health changed"
            );
            monitor.logged_faults = Some(faults);
        }
    }

    pub(super) fn get_health(&self, now: Timestamp) -> ShopHealth {
        let monitor = &self.state.monitor;
        let uplinks = self.state.query.uplinks.iter().enumerate().filter_map(|(index, uplink)| {
            let path = self.tunnel.get_path(index);
            let signal = path.map(|path| path.get_signal(now)).unwrap_or_default();
            let loss = DirectedLoss::from(monitor.get_uplink_counts(index));
            let uplink = uplink.as_ref()?;
            Some(UplinkHealth {
                index,
                kind: uplink.kind,
                is_up: signal.is_up() && !monitor.is_reported_down(index),
                transport: path.map(|it| it.get_address().get_protocol()).unwrap_or_default(),
                rtt_ms: f64::from(signal.base_rtt + signal.queue_delay + signal.return_queue_delay)
                    * 1e3,
                loss_pct: loss.get_max_pct(),
                loss,
                shed_classes: Class::ALL[uplink.lowest_class as usize + 1..].to_vec(),
                byte_count: path
                    .map(|path| path.get_byte_counts())
                    .map_or(0, |(sent, received)| sent + received),
                is_metered: uplink.metered,
                is_full: monitor.load.get_state(index).map(|(is_full, _)| is_full),
                capacity_kbit: monitor.load.get_state(index).map(|(_, capacity)| capacity),
                usage: monitor.usage.get(index).filter(|it| !it.name.is_empty()).cloned(),
            })
        });
        let voice_loss = DirectedLoss::from(monitor.get_voice_counts());
        ShopHealth {
            faults: self.list_faults(now),
            report: monitor.report.clone().map(|report| TrafficReport {
                denying_version: report.denying_version.max(monitor.denying_version),
                ..report
            }),
            policy_version: self.state.query.acknowledged_version,
            voice_loss_pct: voice_loss.get_max_pct(),
            voice_loss,
            uplinks: uplinks.collect(),
            silence_ms: (now - self.state.received_at).as_millis() as u64,
            missing_services: monitor.missing_services.clone(),
        }
    }

    fn list_faults(&self, now: Timestamp) -> Vec<Fault> {
        let ShopState { monitor, query, .. } = &self.state;
        let is_up = |index| {
            self.tunnel.get_path(index).is_some_and(|path| {
                path.is_up() || path.get_progress_time().is_some_and(|time| now - time < MIN_OUTAGE)
            })
        };
        if !(0..MAX_PATHS).any(is_up) {
            return vec![Fault::Offline];
        }
        let report = monitor.report.as_ref();
        let host_problem = report.and_then(|report| report.host_problem.as_ref());
        // A logged fault ends below its limit, so that a ratio near the limit does not flap. Half of
        // the limit for failing calls would let one bad window mark a merely lossy shop for good.
        let check_loss = |fault, counts: &[LossCounts], limit: f64| {
            let is_logged = monitor.logged_faults.iter().flatten().any(|logged| *logged == fault);
            let end_scale = if fault == Fault::CallsFail { 0.75 } else { 0.5 };
            let scale = if is_logged { end_scale } else { 1.0 };
            let exceeds_limit = |it: &LossCounts| {
                it.lost as f64 >= MIN_LOST_COUNT * scale && it.get_loss_ratio() >= limit * scale
            };
            (fault, counts.iter().any(exceeds_limit))
        };
        let voice = &monitor.get_voice_counts()[..];
        let uplinks: [_; MAX_PATHS] = std::array::from_fn(|index| {
            query.uplinks[index].map(|_| monitor.get_uplink_counts(index)).unwrap_or_default()
        });
        let (_, do_calls_fail) = check_loss(Fault::CallsFail, voice, VOICE_FAILURE_LIMIT);
        let do_payments_fail = monitor.count_payment_failures() >= PAYMENT_FAILURE_LIMIT;
        let has_lost_connector = monitor.has_lost_connector(now);
        let has_other_services =
            !monitor.missing_services.is_empty() && !monitor.lacks_all_services;
        let checks = [
            (Fault::KeyConflict, self.key_conflict_at.is_some()),
            (Fault::NoPolicy, query.nonce.is_some()),
            (Fault::NoConnector, has_lost_connector && !has_other_services),
            (Fault::HostError, host_problem.is_some_and(|problem| problem.is_error)),
            (Fault::PaymentsFail, do_payments_fail),
            (Fault::CallsFail, do_calls_fail),
            (Fault::ServiceDown, has_lost_connector && has_other_services),
            (
                Fault::PaymentFailed,
                !do_payments_fail && report.is_some_and(|it| it.has_recent_payment_failure),
            ),
            check_loss(Fault::VoiceLoss, if do_calls_fail { &[] } else { voice }, VOICE_LOSS_LIMIT),
            check_loss(Fault::PacketLoss, uplinks.as_flattened(), PACKET_LOSS_LIMIT),
            (Fault::UplinksRetained, report.is_some_and(|it| it.uplink_problem.is_some())),
            (
                Fault::UplinkDown,
                (0..MAX_PATHS).any(|index| {
                    query.uplinks[index].is_some()
                        && (!is_up(index) || monitor.is_reported_down(index))
                }),
            ),
            (
                Fault::Shedding,
                query.uplinks.iter().flatten().any(|it| it.lowest_class < Class::Bulk),
            ),
            (Fault::HostWarning, host_problem.is_some_and(|problem| !problem.is_error)),
        ];
        checks.into_iter().filter_map(|(fault, is_present)| is_present.then_some(fault)).collect()
    }
}

#[test]
fn failures_of_a_service_outage_stop_counting_with_its_end() {
    let mut monitor = ShopMonitor::default();
    let steps =
        [(0, false, 5), (1, true, 5), (11, true, 6), (20, true, 9), (21, true, 0), (22, true, 3)];
    let counts = steps.map(|(seconds, is_up, consecutive_payment_failures)| {
        monitor.report = Some(TrafficReport { consecutive_payment_failures, ..Default::default() });
        let now = Timestamp::ZERO + std::time::Duration::from_secs(seconds);
        monitor.record_services(now, &[("cards", is_up)]);
        monitor.count_payment_failures()
    });
    assert_eq!(counts, [5, 0, 0, 3, 0, 3]);
}

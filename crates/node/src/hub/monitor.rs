//! Derives one active shop's health, and logs its changes.

use std::time::Duration;

use nestgate_wire::{GatewayId, MAX_PATHS, Timestamp};

use super::ShopState;
use super::peers::HubPeer;
use crate::edge::CallRecord;
use crate::uplink_log::UplinkLog;
use crate::{Fault, HealthLevel, PacketCounts, ShopHealth, TrafficReport, UplinkHealth};

/// The time constant, in seconds, with which counts decay. It defines "recent".
const DECAY_TIME: f64 = 30.0;
/// One event counts as recent until it has decayed to this, which takes about a minute.
const RECENT_COUNT: f64 = 0.13;
/// An uplink is lossy from this ratio. Radio links lose up to 1% in normal operation.
const PACKET_LOSS_LIMIT: f64 = 0.02;
/// Voice loss is audible from the first ratio, and makes a call useless from the second.
const VOICE_LOSS_LIMIT: f64 = 0.01;
const VOICE_FAILURE_LIMIT: f64 = 0.2;
/// A ratio counts only with this many recent losses, since an idle uplink has few packets.
const MIN_LOST_COUNT: f64 = 3.0;
/// Payments fail when this many in a row have.
const PAYMENT_FAILURE_LIMIT: u32 = 3;
/// A new tunnel has this long, several satellite round trips, before its faults are logged.
const START_DELAY: Duration = Duration::from_secs(5);
/// A shop's calls are not logged beyond this recent count, so that no shop can flood the log.
const MAX_RECENT_CALLS: f64 = 100.0;
/// The longest text that is taken from a report, in characters.
const MAX_TEXT_LENGTH: usize = 32;

#[derive(Default)]
pub(super) struct ShopMonitor {
    report: Option<TrafficReport>,
    uplink_log: UplinkLog,
    /// For each uplink, the packets from the shop and those to it.
    uplinks: [[RecentLoss; 2]; MAX_PATHS],
    voice: RecentLoss,
    recent_payment_failures: f64,
    recent_denials: f64,
    recent_calls: f64,
    started_at: Option<Timestamp>,
    updated_at: Timestamp,
    logged_faults: Vec<Fault>,
}

impl ShopMonitor {
    pub(super) fn handle_report(&mut self, mut report: TrafficReport) {
        let subject = report.host_problem.as_mut().map(|problem| &mut problem.subject);
        for text in subject.into_iter().chain([&mut report.software_version]) {
            text.retain(|character| {
                character.is_ascii_alphanumeric() || "._+-".contains(character)
            });
            text.truncate(MAX_TEXT_LENGTH);
        }
        for ([_, downlink], counts) in self.uplinks.iter_mut().zip(report.downlinks) {
            downlink.record_counts(counts);
        }
        self.voice.record_counts(report.voice);
        if let Some(previous) = &self.report {
            self.recent_payment_failures +=
                report.failed_payment_count.saturating_sub(previous.failed_payment_count) as f64;
            self.recent_denials += report.denied_count.saturating_sub(previous.denied_count) as f64;
        }
        self.report = Some(report);
    }

    pub(super) fn handle_call(&mut self, shop: &str, call: &CallRecord) {
        if self.recent_calls < MAX_RECENT_CALLS {
            self.recent_calls += 1.0;
            call.write_log_line(shop, "up");
        }
    }

    /// Forgets a shop that has moved to another hub, so that its return starts from new baselines.
    pub(super) fn clear_state(&mut self) {
        if self.started_at.is_some() {
            *self = Self { recent_calls: self.recent_calls, ..Self::default() };
        }
    }
}

impl HubPeer<GatewayId, ShopState> {
    /// Call this about twice a second while the shop is active.
    pub(super) fn update_health(&mut self, now: Timestamp) {
        let monitor = &mut *self.state.monitor;
        let elapsed = now - std::mem::replace(&mut monitor.updated_at, now);
        let factor = (-elapsed.as_secs_f64() / DECAY_TIME).exp();
        for loss in monitor.uplinks.as_flattened_mut().iter_mut().chain([&mut monitor.voice]) {
            loss.sent *= factor;
            loss.lost *= factor;
        }
        for count in [
            &mut monitor.recent_payment_failures,
            &mut monitor.recent_denials,
            &mut monitor.recent_calls,
        ] {
            *count *= factor;
        }
        for (index, path) in self.tunnel.iter_paths() {
            match path.is_up() {
                true => monitor.uplinks[index][0].record_counts(PacketCounts::from_path(path)),
                // The packets of an outage are no random loss.
                false => monitor.uplinks[index] = Default::default(),
            }
        }
        monitor.uplink_log.log_changes(now, &self.name, &self.tunnel, &self.state.query.uplinks);
        let faults = self.list_faults();
        let monitor = &mut self.state.monitor;
        if now - *monitor.started_at.get_or_insert(now) >= START_DELAY
            && faults != monitor.logged_faults
        {
            let level = faults.first().map_or(HealthLevel::Healthy, |fault| fault.get_level());
            let causes: Vec<_> = faults.iter().map(Fault::to_string).collect();
            tracing::info!(shop = self.name, health = %level, cause = causes.join("; "), "shop health changed");
            monitor.logged_faults = faults;
        }
    }

    pub(super) fn get_health(&self, now: Timestamp) -> ShopHealth {
        let monitor = &self.state.monitor;
        let uplinks = self.state.query.uplinks.iter().enumerate().filter_map(|(index, uplink)| {
            let path = self.tunnel.get_path(index);
            let signal = path.map(|path| path.get_signal(now)).unwrap_or_default();
            let [up, down] = &monitor.uplinks[index];
            Some(UplinkHealth {
                index,
                kind: uplink.as_ref()?.kind,
                is_up: signal.is_up(),
                rtt_ms: f64::from(signal.base_rtt + signal.queue_delay + signal.return_queue_delay)
                    * 1e3,
                loss_pct: up.get_ratio().max(down.get_ratio()) * 100.0,
                byte_count: path
                    .map(|path| path.get_byte_counts())
                    .map_or(0, |(sent, received)| sent + received),
            })
        });
        ShopHealth {
            faults: self.list_faults(),
            report: monitor.report.clone(),
            policy_version: self.state.query.acknowledged_version,
            voice_loss_pct: monitor.voice.get_ratio() * 100.0,
            has_recent_denials: monitor.recent_denials > RECENT_COUNT,
            uplinks: uplinks.collect(),
        }
    }

    fn list_faults(&self) -> Vec<Fault> {
        let ShopState { monitor, query, .. } = &self.state;
        let is_up = |index| self.tunnel.get_path(index).is_some_and(|path| path.is_up());
        if !(0..MAX_PATHS).any(is_up) {
            return vec![Fault::Offline];
        }
        let report = monitor.report.as_ref();
        let host_problem = report.and_then(|report| report.host_problem.as_ref());
        // A logged fault ends at half its limit, so that a ratio near the limit does not flap.
        let check_loss = |fault, losses: &[RecentLoss], limit: f64| {
            let scale = if monitor.logged_faults.contains(&fault) { 0.5 } else { 1.0 };
            let exceeds_limit = |loss: &RecentLoss| {
                loss.lost >= MIN_LOST_COUNT * scale && loss.get_ratio() >= limit * scale
            };
            (fault, losses.iter().any(exceeds_limit))
        };
        let voice = std::slice::from_ref(&monitor.voice);
        let (_, do_calls_fail) = check_loss(Fault::CallsFail, voice, VOICE_FAILURE_LIMIT);
        let do_payments_fail =
            report.is_some_and(|it| it.consecutive_payment_failures >= PAYMENT_FAILURE_LIMIT);
        let checks = [
            (Fault::KeyConflict, self.key_conflict_at.is_some()),
            (Fault::NoPolicy, query.nonce.is_some()),
            (Fault::NoConnector, report.is_some_and(|report| !report.has_connectors)),
            (Fault::HostError, host_problem.is_some_and(|problem| problem.is_error)),
            (Fault::PaymentsFail, do_payments_fail),
            (Fault::CallsFail, do_calls_fail),
            (
                Fault::PaymentFailed,
                !do_payments_fail && monitor.recent_payment_failures > RECENT_COUNT,
            ),
            check_loss(Fault::VoiceLoss, if do_calls_fail { &[] } else { voice }, VOICE_LOSS_LIMIT),
            check_loss(Fault::PacketLoss, monitor.uplinks.as_flattened(), PACKET_LOSS_LIMIT),
            (
                Fault::UplinkDown,
                (0..MAX_PATHS).any(|index| query.uplinks[index].is_some() && !is_up(index)),
            ),
            (Fault::HostWarning, host_problem.is_some_and(|problem| !problem.is_error)),
        ];
        checks.into_iter().filter_map(|(fault, is_present)| is_present.then_some(fault)).collect()
    }
}

/// The decaying increases of a pair of counters.
#[derive(Default)]
struct RecentLoss {
    previous: Option<PacketCounts>,
    sent: f64,
    lost: f64,
}

impl RecentLoss {
    fn record_counts(&mut self, counts: PacketCounts) {
        if let Some(previous) = self.previous.replace(counts).filter(|it| it.sent <= counts.sent) {
            self.sent += (counts.sent - previous.sent) as f64;
            // A reordered packet counts as lost until it arrives, so `lost` can decrease.
            self.lost = (self.lost + counts.lost as f64 - previous.lost as f64).max(0.0);
        }
    }

    fn get_ratio(&self) -> f64 {
        (self.lost / self.sent.max(1.0)).min(1.0)
    }
}

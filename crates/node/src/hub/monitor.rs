//! Derives one active shop's health, and logs its changes.

use std::time::Duration;

use nestgate_wire::{GatewayId, MAX_PATHS, Timestamp};

use super::ShopState;
use super::peers::HubPeer;
use crate::edge::CallRecord;
use crate::health::RecentCounts;
use crate::uplink_log::{START_DELAY, UplinkLog};
use crate::{Fault, HealthLevel, PacketCounts, ShopHealth, TrafficReport, UplinkHealth};

/// A shorter outage is logged, but does not change the health.
const MIN_OUTAGE: Duration = Duration::from_secs(2);
/// An uplink is lossy from this ratio. Radio links lose up to 1% in normal operation.
const PACKET_LOSS_LIMIT: f64 = 0.02;
/// Voice loss is audible from the first ratio, and makes a call useless from the second.
const VOICE_LOSS_LIMIT: f64 = 0.01;
const VOICE_FAILURE_LIMIT: f64 = 0.2;
/// A ratio counts only with this many recent losses, since an idle uplink has few packets.
const MIN_LOST_COUNT: f64 = 3.0;
/// Payments fail when this many in a row have.
const PAYMENT_FAILURE_LIMIT: u32 = 3;
/// The most calls of one shop that are logged between two updates, so that none floods the log.
const MAX_CALLS_PER_UPDATE: u8 = 4;
/// The longest text that is taken from a report, in characters.
const MAX_TEXT_LENGTH: usize = 32;

#[derive(Default)]
pub(super) struct ShopMonitor {
    report: Option<TrafficReport>,
    uplink_log: UplinkLog,
    /// For each uplink, the packets from the shop and those to it.
    uplinks: [[RecentCounts; 2]; MAX_PATHS],
    logged_call_count: u8,
    started_at: Option<Timestamp>,
    logged_faults: Vec<Fault>,
}

impl ShopMonitor {
    pub(super) fn handle_report(&mut self, now: Timestamp, mut report: TrafficReport) {
        let subject = report.host_problem.as_mut().map(|problem| &mut problem.subject);
        for text in subject.into_iter().chain([&mut report.software_version]) {
            text.retain(|character| {
                character.is_ascii_alphanumeric() || "._+-".contains(character)
            });
            text.truncate(MAX_TEXT_LENGTH);
        }
        for ([_, downlink], counts) in self.uplinks.iter_mut().zip(report.downlinks) {
            downlink.record_totals(now, counts);
        }
        self.report = Some(report);
    }

    pub(super) fn handle_call(&mut self, shop: &str, call: &CallRecord) {
        if self.logged_call_count < MAX_CALLS_PER_UPDATE {
            self.logged_call_count += 1;
            call.write_log_line(shop, "up");
        }
    }

    /// Forgets a shop that has moved to another hub, so that its return starts from new baselines.
    pub(super) fn clear_state(&mut self) {
        if self.started_at.is_some() {
            *self = Self::default();
        }
    }

    fn get_voice_counts(&self) -> PacketCounts {
        self.report.as_ref().map(|report| report.recent_voice).unwrap_or_default()
    }

    fn get_uplink_counts(&self, index: usize) -> [PacketCounts; 2] {
        self.uplinks[index].each_ref().map(RecentCounts::get_counts)
    }
}

impl HubPeer<GatewayId, ShopState> {
    /// Call this about twice a second while the shop is active.
    pub(super) fn update_health(&mut self, now: Timestamp) {
        let monitor = &mut *self.state.monitor;
        monitor.logged_call_count = 0;
        for (index, path) in self.tunnel.iter_paths() {
            match path.is_up() {
                true => monitor.uplinks[index][0].record_totals(now, PacketCounts::from_path(path)),
                // The packets of an outage are no random loss.
                false => monitor.uplinks[index].iter_mut().for_each(RecentCounts::skip_interval),
            }
        }
        monitor.uplink_log.log_changes(now, &self.name, &self.tunnel, &self.state.query.uplinks);
        let faults = self.list_faults(now);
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
            let [up, down] = monitor.get_uplink_counts(index);
            Some(UplinkHealth {
                index,
                kind: uplink.as_ref()?.kind,
                is_up: signal.is_up(),
                rtt_ms: f64::from(signal.base_rtt + signal.queue_delay + signal.return_queue_delay)
                    * 1e3,
                loss_pct: up.get_loss_ratio().max(down.get_loss_ratio()) * 100.0,
                byte_count: path
                    .map(|path| path.get_byte_counts())
                    .map_or(0, |(sent, received)| sent + received),
            })
        });
        ShopHealth {
            faults: self.list_faults(now),
            report: monitor.report.clone(),
            policy_version: self.state.query.acknowledged_version,
            voice_loss_pct: monitor.get_voice_counts().get_loss_ratio() * 100.0,
            uplinks: uplinks.collect(),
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
        // A logged fault ends at half its limit, so that a ratio near the limit does not flap.
        let check_loss = |fault, counts: &[PacketCounts], limit: f64| {
            let scale = if monitor.logged_faults.contains(&fault) { 0.5 } else { 1.0 };
            let exceeds_limit = |it: &PacketCounts| {
                it.lost as f64 >= MIN_LOST_COUNT * scale && it.get_loss_ratio() >= limit * scale
            };
            (fault, counts.iter().any(exceeds_limit))
        };
        let voice = &[monitor.get_voice_counts()][..];
        let uplinks: [_; MAX_PATHS] = std::array::from_fn(|index| monitor.get_uplink_counts(index));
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
                !do_payments_fail && report.is_some_and(|it| it.has_recent_payment_failure),
            ),
            check_loss(Fault::VoiceLoss, if do_calls_fail { &[] } else { voice }, VOICE_LOSS_LIMIT),
            check_loss(Fault::PacketLoss, uplinks.as_flattened(), PACKET_LOSS_LIMIT),
            (
                Fault::UplinkDown,
                (0..MAX_PATHS).any(|index| query.uplinks[index].is_some() && !is_up(index)),
            ),
            (Fault::HostWarning, host_problem.is_some_and(|problem| !problem.is_error)),
        ];
        checks.into_iter().filter_map(|(fault, is_present)| is_present.then_some(fault)).collect()
    }
}

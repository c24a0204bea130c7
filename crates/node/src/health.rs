//! A shop's health, which its active hub derives from the tunnel and from the shop's reports.

use std::fmt;
use std::time::Duration;

use nestgate_wire::{Class, ClassCounters, LinkKind, MAX_PATHS, PolicyVersion, Timestamp};
use serde::{Deserialize, Serialize};

use crate::UplinkUsage;

/// The time constant of recent counts: long enough for a scrape to see a burst of loss, and for an
/// idle uplink's two packets a second to show 7% of loss.
const DECAY_TIME: Duration = Duration::from_secs(30);
/// The time between a shop's reports. Each shares the packet of a query.
pub(crate) const REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// What a hub knows about the traffic of one of its active shops.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShopHealth {
    /// What is wrong, worst first.
    pub faults: Vec<Fault>,
    /// The shop's latest report; `None` until the first.
    pub report: Option<TrafficReport>,
    /// The policy version that the shop has acknowledged.
    pub policy_version: Option<PolicyVersion>,
    /// The share of the recent voice datagrams that was not delivered, in the worse direction.
    pub voice_loss_pct: f64,
    /// The same in each direction.
    pub voice_loss: DirectedLoss,
    /// The shop's uplinks, in the order of its configuration.
    pub uplinks: Vec<UplinkHealth>,
    /// The time since the shop's last packet.
    pub silence_ms: u64,
    /// While the shop lacks a connector: its services of which the hub reaches none either.
    #[serde(default)]
    pub missing_services: Vec<String>,
}

impl ShopHealth {
    /// The level of the worst fault.
    pub fn get_level(&self) -> HealthLevel {
        self.faults.first().map_or(HealthLevel::Healthy, |fault| fault.get_level())
    }
}

/// One connector of one service, as a hub's worker sees it.
#[derive(Clone, Debug)]
pub struct ServiceConnector {
    /// The service's name.
    pub service: String,
    /// The connector's name.
    pub connector: String,
    /// The connector's site.
    pub site: Option<String>,
    /// Whether any of its workers answers.
    pub is_up: bool,
}

/// A recent loss in each direction.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DirectedLoss {
    /// From the shop.
    pub up_pct: f64,
    /// Toward the shop.
    pub down_pct: f64,
}

impl DirectedLoss {
    /// The loss of the worse direction.
    pub fn get_max_pct(self) -> f64 {
        self.up_pct.max(self.down_pct)
    }
}

impl From<[LossCounts; 2]> for DirectedLoss {
    fn from(counts: [LossCounts; 2]) -> Self {
        let [up_pct, down_pct] = counts.map(|counts| counts.get_loss_ratio() * 100.0);
        Self { up_pct, down_pct }
    }
}

impl fmt::Display for DirectedLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.1}/{:.1}", self.up_pct, self.down_pct)
    }
}

/// One uplink, in both directions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UplinkHealth {
    /// Its index among the shop's uplinks.
    pub index: usize,
    /// Its kind.
    pub kind: LinkKind,
    /// Whether it works.
    pub is_up: bool,
    /// What carries its path to the active hub.
    #[serde(default)]
    pub transport: nestgate_wire::Transport,
    /// The round-trip time between shop and hub, queues included.
    pub rtt_ms: f64,
    /// The recent packet loss of the worse direction.
    pub loss_pct: f64,
    /// The same in each direction.
    pub loss: DirectedLoss,
    /// The classes that its monthly budget keeps off it.
    #[serde(default)]
    pub shed_classes: Vec<Class>,
    /// IP bytes in both directions since the tunnel was set up.
    pub byte_count: u64,
    /// Whether it is used only while no other uplink works.
    #[serde(default)]
    pub is_metered: bool,
    /// Its name and its bytes in this month; `None` until the shop has reported them.
    #[serde(default)]
    pub usage: Option<UplinkUsage>,
    /// Whether it has a standing queue: from the shop, and toward it.
    #[serde(default)]
    pub is_full: [bool; 2],
    /// The tunnel's rate in those directions when each was last full.
    #[serde(default)]
    pub capacity_kbit: [Option<u32>; 2],
}

/// What only the shop can see. The counts are since its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficReport {
    /// The release that the shop runs.
    pub software_version: String,
    /// Whether a connector of each of its services is connected.
    pub has_connectors: bool,
    /// What its host's own checks have found.
    pub host_problem: Option<HostProblem>,
    /// Payment connections that failed or got no answer.
    pub failed_payment_count: u64,
    /// Those since the last successful payment.
    pub consecutive_payment_failures: u32,
    /// Whether a payment has failed in the last minute.
    pub has_recent_payment_failure: bool,
    /// The last staged version whose candidate denied traffic that its stable text allows.
    pub denying_version: Option<PolicyVersion>,
    /// The voice datagrams from its LAN.
    pub voice_datagram_count: u64,
    /// The recent ones. The shop keeps this count, so that it survives a change of hub.
    pub recent_voice: LossCounts,
    /// Unused. It keeps the later fields at their released positions.
    pub downlinks: [LossCounts; MAX_PATHS],
    /// Always set. A hub of 0.2.1 would otherwise derive the shop's events a second time.
    #[serde(default)]
    pub sends_events: bool,
    /// By index. A hub moves them to [`UplinkHealth::usage`].
    #[serde(default)]
    pub uplinks: Vec<UplinkUsage>,
    /// Why it does not use the uplinks that the policy gives it.
    #[serde(default)]
    pub uplink_problem: Option<String>,
    /// The recent packets from the active hub on each uplink. They survive a change of hub.
    #[serde(default)]
    pub recent_downlinks: Option<[LossCounts; MAX_PATHS]>,
    /// The uplinks that have been down for 2 s. A hub probes an idle metered one only rarely.
    #[serde(default)]
    pub down_uplinks: [bool; MAX_PATHS],
    /// The uplinks on which its traffic has a queue now.
    #[serde(default)]
    pub queued_uplinks: [bool; MAX_PATHS],
}

/// The inputs of a shop's report that a handover keeps.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ReportState {
    pub(crate) denying_version: Option<PolicyVersion>,
    pub(crate) voice: RecentVoice,
    pub(crate) downlinks: [RecentCounts; MAX_PATHS],
}

/// How many packets were sent, and how many of them did not arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossCounts {
    /// All packets.
    pub sent: u64,
    /// The lost ones.
    pub lost: u64,
}

impl LossCounts {
    pub(crate) fn get_loss_ratio(self) -> f64 {
        (self.lost as f64 / self.sent.max(1) as f64).min(1.0)
    }

    /// The local datagrams that have an outcome.
    pub(crate) fn from_datagrams(counters: &ClassCounters) -> Self {
        let lost =
            counters.datagrams_refused + counters.datagrams_expired + counters.datagrams_lost;
        Self { sent: counters.datagrams_delivered + lost, lost }
    }

    /// The packets that the peer has sent on `path`.
    pub(crate) fn from_path(path: &nestgate_tunnel::Path) -> Self {
        let (sent, received) = path.get_incoming_packet_counts();
        Self { sent, lost: sent.saturating_sub(received) }
    }
}

/// The increases of a pair of counters, which decay with [`DECAY_TIME`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentCounts {
    previous: Option<(LossCounts, Timestamp)>,
    sent: f64,
    lost: f64,
}

impl RecentCounts {
    pub(crate) fn record_totals(&mut self, now: Timestamp, totals: LossCounts) {
        let Some((previous, time)) = self.previous.replace((totals, now)) else { return };
        let factor = (-(now - time).div_duration_f64(DECAY_TIME)).exp();
        self.sent = self.sent * factor + totals.sent.saturating_sub(previous.sent) as f64;
        // A reordered packet counts as lost until it arrives, so `lost` can decrease.
        let increase = totals.lost as f64 - previous.lost as f64;
        self.lost = (self.lost * factor + increase).max(0.0);
    }

    /// Leaves out the increases until the next totals.
    pub(crate) fn skip_interval(&mut self) {
        self.previous = None;
    }

    pub(crate) fn get_counts(&self) -> LossCounts {
        LossCounts { sent: self.sent.round() as u64, lost: self.lost.round() as u64 }
    }
}

/// The recent voice datagrams. A decay alone would keep the loss ratio of a call that has ended.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentVoice {
    counts: RecentCounts,
    lost_at: Timestamp,
}

impl RecentVoice {
    /// Discards the loss once `totals.lost` has not risen for [`DECAY_TIME`].
    pub(crate) fn record_totals(&mut self, now: Timestamp, totals: LossCounts) {
        if self.counts.previous.is_some_and(|(previous, _)| totals.lost > previous.lost) {
            self.lost_at = now;
        }
        self.counts.record_totals(now, totals);
        if now - self.lost_at >= DECAY_TIME {
            self.counts.lost = 0.0;
        }
    }

    /// Leaves out the increases until the next totals.
    pub(crate) fn skip_interval(&mut self) {
        self.counts.skip_interval();
    }

    pub(crate) fn get_counts(&self) -> LossCounts {
        self.counts.get_counts()
    }
}

/// A fault of a gateway's host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostProblem {
    /// The name under which `nestgate doctor` reports it.
    pub subject: String,
    /// Whether it stops traffic.
    pub is_error: bool,
}

/// How well a shop works. The value is that of the metric `nestgate_shop_health`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthLevel {
    /// Nothing is wrong.
    Healthy,
    /// Its payments and calls pass, with loss, or without a spare uplink or one of its services.
    Degraded,
    /// It reaches a hub, but its payments or calls do not pass.
    Failing,
    /// It reaches no hub.
    Offline,
}

impl HealthLevel {
    /// The name in status output and logs.
    pub fn as_str(self) -> &'static str {
        ["healthy", "degraded", "failing", "offline"][self as usize]
    }
}

impl fmt::Display for HealthLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// Why a shop is not healthy, worst first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Fault {
    #[error("does not reach this hub")]
    Offline,
    #[error("two devices use its key")]
    KeyConflict,
    #[error("has no confirmed policy")]
    NoPolicy,
    #[error("reaches no connector of a service")]
    NoConnector,
    #[error("its host stops traffic")]
    HostError,
    #[error("payments fail")]
    PaymentsFail,
    #[error("calls fail")]
    CallsFail,
    #[error("a service is down")]
    ServiceDown,
    #[error("a payment failed")]
    PaymentFailed,
    #[error("calls lose datagrams")]
    VoiceLoss,
    #[error("an uplink loses packets")]
    PacketLoss,
    #[error("keeps its previous uplinks")]
    UplinksRetained,
    #[error("an uplink is down")]
    UplinkDown,
    #[error("an uplink sheds traffic for its budget")]
    Shedding,
    #[error("its host has a problem")]
    HostWarning,
    #[error("has a fault that this release does not know")]
    #[serde(other)]
    Unknown,
}

impl Fault {
    /// The message, with the `missing_services` of [`ShopHealth`] if they are the cause.
    pub fn describe_with_services(self, missing_services: &[String]) -> String {
        match self {
            Self::NoConnector | Self::ServiceDown if !missing_services.is_empty() => {
                format!("{self} ({})", missing_services.join(", "))
            }
            _ => self.to_string(),
        }
    }

    /// How much the fault matters.
    pub fn get_level(self) -> HealthLevel {
        match self {
            Self::Offline => HealthLevel::Offline,
            _ if self <= Self::CallsFail => HealthLevel::Failing,
            _ => HealthLevel::Degraded,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voice_loss_expires_after_a_call() {
        let mut voice = RecentVoice::default();
        voice.record_totals(Timestamp::ZERO, LossCounts::default());
        let lost_counts = [8, 37, 38].map(|seconds| {
            let now = Timestamp::ZERO + Duration::from_secs(seconds);
            voice.record_totals(now, LossCounts { sent: 400, lost: 100 });
            voice.get_counts().lost
        });
        assert_eq!(lost_counts, [100, 38, 0]);
    }

    #[test]
    fn outage_neither_counts_as_loss_nor_erases_it() {
        let mut recent = RecentCounts::default();
        for (sent, lost, is_after_outage) in
            [(50, 50, false), (150, 60, false), (650, 560, true), (750, 570, false)]
        {
            if is_after_outage {
                recent.skip_interval();
            }
            recent.record_totals(Timestamp::ZERO, LossCounts { sent, lost });
        }
        assert_eq!(recent.get_counts(), LossCounts { sent: 200, lost: 20 });
        recent.record_totals(Timestamp::ZERO + DECAY_TIME * 5, LossCounts { sent: 850, lost: 570 });
        assert_eq!(recent.get_counts().lost, 0);
    }
}

//! The sections of a scenario file that describe links, upstreams and cross traffic.

use std::path::PathBuf;

use nestgate_wire::LinkKind;
use serde::{Deserialize, Serialize};

use super::Direction;
use super::format::get_constant;

/// `[link.NAME]`: a profile of which each shop gets its own instance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkProfile {
    /// What policies call the link.
    pub kind: LinkKind,
    /// The unloaded round-trip time between shop and hub.
    pub base_rtt_ms: f64,
    /// The fraction of the round-trip time that is spent going up.
    #[serde(default = "get_default_up_share")]
    pub up_share: f64,
    /// The largest IP packet that passes.
    #[serde(default = "get_default_mtu")]
    pub mtu: u16,
    /// The treatment of the ECN field.
    #[serde(default)]
    pub ecn: EcnMode,
    /// If set, the shop is behind a NAT whose mappings expire after this idle time.
    pub nat_idle_s: Option<f64>,
    /// The rate that the operator has declared.
    pub nameplate_mbit: Option<Nameplate>,
    /// Whether the shop's configuration marks the uplink as a standby.
    #[serde(default)]
    pub metered: bool,
    /// The bound of a fixed per-shop factor on both rates.
    #[serde(default)]
    pub rate_spread_pct: f64,
    /// The bound of a fixed per-shop factor on the round-trip time.
    #[serde(default)]
    pub rtt_spread_pct: f64,
    /// The direction from the shop.
    pub up: LinkDirection,
    /// The direction to the shop.
    pub down: LinkDirection,
    /// A per-shop random walk of both rates.
    pub walk: Option<Walk>,
    /// The periodic change of satellite on a low-orbit link.
    pub handover: Option<Handover>,
    /// Scheduled changes.
    #[serde(rename = "change", default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<LinkChange>,
}

impl LinkProfile {
    /// Returns `up` or `down`.
    pub fn get_direction(&self, direction: Direction) -> &LinkDirection {
        [&self.up, &self.down][direction as usize]
    }
}

/// The rate that the operator has declared for a link, in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a number, [up, down] or { up = ..., down = ... }")]
pub enum Nameplate {
    /// The same in both directions.
    Symmetric(f64),
    /// One rate per direction.
    Asymmetric {
        /// From the shop.
        up: f64,
        /// To the shop.
        down: f64,
    },
}

/// What a link does with the ECN field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EcnMode {
    /// Clears it.
    Bleach,
    /// Keeps it.
    #[default]
    Pass,
    /// Sets CE on ECN-capable packets that were queued for more than 5 ms.
    Mark,
}

/// One direction of a link profile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkDirection {
    /// The initial rate of IP bytes.
    pub rate_mbit: f64,
    /// The size of the tail-drop buffer, converted to bytes at the initial rate.
    pub buffer_ms: f64,
    /// The most packets that wait in the buffer, whatever their size.
    pub buffer_packets: Option<usize>,
    /// The bound of a uniform extra delay that keeps order.
    #[serde(default)]
    pub jitter_ms: f64,
    /// The mean packet loss.
    #[serde(default)]
    pub loss_pct: f64,
    /// The mean number of consecutive losses; 1 means independent losses.
    #[serde(default = "get_constant::<1>")]
    pub loss_burst: f64,
    /// The share of packets that arrive twice.
    #[serde(default)]
    pub duplicate_pct: f64,
    /// The share of packets that are held 10 ms longer.
    #[serde(default)]
    pub reorder_pct: f64,
    /// A capacity trace in mahimahi format, which replaces the rate.
    pub trace: Option<PathBuf>,
    /// A token bucket in front of the buffer.
    pub policer: Option<Policer>,
    /// Scheduled transmission, as on an LTE or DOCSIS uplink.
    pub grant: Option<Grant>,
    /// Link-layer retransmission.
    pub retransmission: Option<Retransmission>,
    /// The radio's return from its idle state.
    pub wakeup: Option<Wakeup>,
}

/// A token bucket that drops packets and delays none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policer {
    /// The rate at which tokens accrue.
    pub rate_mbit: f64,
    /// The size of the bucket.
    pub burst_kb: f64,
}

/// Periodic transmission grants. The packets of one period arrive together at its end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// The time between grants.
    pub every_ms: f64,
    /// The wait for the first grant after a period without packets.
    #[serde(default)]
    pub request_ms: f64,
}

/// Retransmission of the packets of one millisecond, or of one grant. Later packets wait for them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retransmission {
    /// The share of transmissions that fail.
    pub error_pct: f64,
    /// The delay that each retransmission adds.
    pub delay_ms: f64,
}

/// The delay of the first packet after an idle period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Wakeup {
    /// The time without packets after which the radio is idle.
    pub idle_ms: f64,
    /// The time until it transmits again.
    pub delay_ms: f64,
}

/// A periodic interruption of both directions, after which the route has another length.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The time between handovers, counted from the start of warm-up.
    pub every_s: f64,
    /// The time in which no packet leaves.
    #[serde(default)]
    pub gap_ms: f64,
    /// The bound of a uniform extra round-trip time, which each handover draws anew.
    #[serde(default)]
    pub extra_rtt_ms: f64,
}

/// A bounded random walk of a link's rates, in percent of the scheduled rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Walk {
    /// The time between steps.
    pub every_ms: f64,
    /// The largest step.
    pub max_step_pct: f64,
    /// The lower bound.
    pub min_pct: f64,
    /// The upper bound.
    pub max_pct: f64,
}

/// A scheduled change of a link profile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkChange {
    /// When the change starts.
    pub at_s: f64,
    /// The duration of the linear transition.
    #[serde(default)]
    pub ramp_s: f64,
    /// The new rate from the shop.
    pub up_mbit: Option<f64>,
    /// The new rate to the shop.
    pub down_mbit: Option<f64>,
    /// The new round-trip time.
    pub base_rtt_ms: Option<f64>,
    /// The new share of the round-trip time.
    pub up_share: Option<f64>,
    /// The new loss in both directions.
    pub loss_pct: Option<f64>,
    /// The new MTU.
    pub mtu: Option<u16>,
}

/// `[upstream.NAME]`: one tail-drop queue per direction, shared by uplinks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Upstream {
    /// The initial rate from the shops.
    pub up_mbit: f64,
    /// The initial rate to the shops.
    pub down_mbit: f64,
    /// The size of each buffer, converted to bytes at the initial rate.
    pub buffer_ms: f64,
    /// How flows share each buffer.
    #[serde(default)]
    pub queue: QueueDiscipline,
    /// Scheduled changes.
    #[serde(rename = "change", default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<UpstreamChange>,
}

/// How flows share the buffer of an upstream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum QueueDiscipline {
    /// One queue for all.
    #[default]
    Fifo,
    /// A queue for each uplink and each cross-traffic sender, with equal shares of rate and buffer.
    PerFlow,
}

/// A scheduled change of an upstream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpstreamChange {
    /// When the change starts.
    pub at_s: f64,
    /// The duration of the linear transition.
    #[serde(default)]
    pub ramp_s: f64,
    /// The new rate from the shops.
    pub up_mbit: Option<f64>,
    /// The new rate to the shops.
    pub down_mbit: Option<f64>,
    /// The new loss in both directions.
    pub loss_pct: Option<f64>,
    /// The new additional round-trip time, half in each direction.
    pub extra_rtt_ms: Option<f64>,
}

/// `[[cross_traffic]]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrossTraffic {
    /// The name of the loaded upstream.
    pub upstream: String,
    /// The loaded direction.
    pub direction: Direction,
    /// The type of sender.
    pub kind: CrossTrafficKind,
    /// The number of Cubic flows.
    pub flows: Option<usize>,
    /// The constant rate.
    pub rate_mbit: Option<f64>,
    /// The start; by default the start of warm-up.
    pub start_s: Option<f64>,
    /// The end; by default `duration_s`.
    pub stop_s: Option<f64>,
}

/// The type of a cross-traffic sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CrossTrafficKind {
    /// Greedy TCP flows with Cubic congestion control.
    Cubic,
    /// A fixed rate that ignores loss.
    Constant,
}

fn get_default_up_share() -> f64 {
    0.5
}

fn get_default_mtu() -> u16 {
    1500
}

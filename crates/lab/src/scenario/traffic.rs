//! The `[traffic.NAME]` section of a scenario file.

use nestgate_wire::Class;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

use super::Direction;

/// `[traffic.NAME]`: one flow. Validation guarantees the fields that its class requires.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// Selects the generator and the traffic class.
    pub class: Class,
    /// TCP or UDP.
    pub service: Service,
    /// The start; by default the start of warm-up.
    pub start_s: Option<f64>,
    /// The end; by default `duration_s`.
    pub stop_s: Option<f64>,
    /// The side that opens the flow.
    #[serde(default)]
    pub opened_by: Opener,
    /// Reliable payments and bulk: the endpoints' own transport; by default TCP that the gateways proxy.
    pub routed: Option<RoutedTransport>,
    /// Payment (required): the mean number of Poisson arrivals per minute.
    pub per_min: Option<f64>,
    /// Payment (required): the request size.
    pub request_bytes: Option<Range>,
    /// Payment (required): the response size.
    pub response_bytes: Option<Range>,
    /// Payment: the server's processing time; by default 0.
    pub server_ms: Option<Range>,
    /// Payment (required): the timeout, from the scheduled arrival.
    pub timeout_s: Option<f64>,
    /// Payment: connection reuse; by default persistent.
    pub connection: Option<ConnectionMode>,
    /// Payment: `[up, down]` sizes of the exchanges before a connection's first request.
    pub handshake_bytes: Option<Vec<[u32; 2]>>,
    /// Voice and realtime video (required): the UDP payload size.
    pub datagram_bytes: Option<Range>,
    /// Voice (required): the time between datagrams.
    pub interval_ms: Option<f64>,
    /// Voice: the mean length of a talk period. Set together with `silence_s`.
    pub talk_s: Option<f64>,
    /// Voice: the mean length of a silence period.
    pub silence_s: Option<f64>,
    /// Video (required) and paced bulk: the mean payload rate.
    pub rate_mbit: Option<f64>,
    /// Video (required): frames per second.
    pub fps: Option<f64>,
    /// Video: the time between keyframes. Set together with `keyframe_kb`.
    pub keyframe_every_s: Option<f64>,
    /// Video: the size of a keyframe.
    pub keyframe_kb: Option<f64>,
    /// Video: whether a shop's cameras are in phase.
    pub keyframes_aligned: Option<bool>,
    /// Bulk (required) and video: the direction of the files or frames; for video by default up.
    pub direction: Option<Direction>,
    /// Bulk (required without `once_kb`): the log-uniform file size.
    pub file_kb: Option<Range>,
    /// Bulk: whether the source writes as fast as it is allowed.
    pub greedy: Option<bool>,
    /// Bulk: the size of a single file that is sent greedily.
    pub once_kb: Option<f64>,
}

/// The delivery service of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Service {
    /// A byte stream (TCP).
    Reliable,
    /// Datagrams with an age limit (UDP).
    Realtime,
}

/// A transport whose packets the gateways route, and whose rate its endpoints control.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoutedTransport {
    /// TCP to one of the `routed_tcp_ports`.
    Tcp,
    /// Rate-adaptive UDP, like HTTP/3.
    Udp,
}

/// The side that opens a flow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Opener {
    /// A device on the shop's LAN.
    #[default]
    Shop,
    /// An application in the data centre.
    #[serde(alias = "app", alias = "application", alias = "hub", alias = "dc")]
    #[serde(alias = "datacentre", alias = "data-centre", alias = "datacenter")]
    Connector,
}

/// How payments use connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ConnectionMode {
    /// One connection for all requests.
    #[default]
    Persistent,
    /// A new connection for each request.
    PerRequest,
}

/// An inclusive range, written as `[min, max]` or as one number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "RangeSyntax", into = "[f64; 2]")]
pub struct Range {
    /// The lower bound.
    pub min: f64,
    /// The upper bound.
    pub max: f64,
}

impl Range {
    /// Draws from the uniform distribution.
    pub fn draw_uniform(&self, rng: &mut impl Rng) -> f64 {
        self.min + (self.max - self.min) * rng.random::<f64>()
    }

    /// Draws from the log-uniform distribution. `min` must be positive.
    pub fn draw_log_uniform(&self, rng: &mut impl Rng) -> f64 {
        self.min * (self.max / self.min).powf(rng.random())
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number or [min, max]")]
enum RangeSyntax {
    Value(f64),
    Bounds([f64; 2]),
}

impl From<RangeSyntax> for Range {
    fn from(syntax: RangeSyntax) -> Self {
        match syntax {
            RangeSyntax::Value(value) => Self { min: value, max: value },
            RangeSyntax::Bounds([min, max]) => Self { min, max },
        }
    }
}

impl From<Range> for [f64; 2] {
    fn from(range: Range) -> Self {
        [range.min, range.max]
    }
}

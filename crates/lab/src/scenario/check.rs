//! The `[[check]]` section of a scenario file.

use std::fmt;

use nestgate_wire::{Class, LinkKind};
use serde::{Deserialize, Serialize};

use super::Direction;

/// A limit on one metric. Validation guarantees that `min` or `max` is set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    /// A free label that `--basis` selects.
    #[serde(default)]
    pub basis: String,
    /// The measured quantity.
    pub metric: Metric,
    /// The lowest value that passes.
    pub min: Option<f64>,
    /// The highest value that passes.
    pub max: Option<f64>,
    /// Keeps only shops of these groups.
    pub groups: Option<Vec<String>>,
    /// Keeps only flows of these classes.
    pub classes: Option<Vec<Class>>,
    /// Keeps only uplinks of this kind.
    pub link_kind: Option<LinkKind>,
    /// Keeps only this direction.
    pub direction: Option<Direction>,
    /// The name of the measured upstream.
    pub upstream: Option<String>,
    /// The measured policy version.
    pub version: Option<u64>,
    /// The measured interval; by default 0 to `duration_s`.
    pub window_s: Option<[f64; 2]>,
    /// The bin width of `upstream_swing_pct`; by default 1,000.
    pub bin_ms: Option<f64>,
    /// Keeps shops by their relation to hub faults.
    #[serde(default)]
    pub shops: ShopFilter,
    /// How shops are combined.
    #[serde(default)]
    pub over: Aggregation,
    /// Whether `settle_s` after each disturbance of a shop is omitted.
    #[serde(default)]
    pub settled: bool,
    /// The disturbances that `settled` considers.
    #[serde(default)]
    pub settle_on: SettleOn,
}

impl Check {
    /// Creates a check of `metric` with no filter and no limit.
    pub fn new(metric: Metric) -> Self {
        Self {
            basis: String::new(),
            metric,
            min: None,
            max: None,
            groups: None,
            classes: None,
            link_kind: None,
            direction: None,
            upstream: None,
            version: None,
            window_s: None,
            bin_ms: None,
            shops: ShopFilter::All,
            over: Aggregation::EachShop,
            settled: false,
            settle_on: SettleOn::All,
        }
    }
}

/// Selects shops by their relation to hub faults.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShopFilter {
    /// Every shop.
    #[default]
    All,
    /// Shops that no hub failing inside the window was serving.
    Bystanders,
}

/// How the values of several shops are combined.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Aggregation {
    /// The worst shop decides.
    #[default]
    EachShop,
    /// The samples of all shops form one set.
    Pooled,
}

/// The disturbances that start a settling interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettleOn {
    /// Faults, and changes of links and upstreams.
    #[default]
    All,
    /// Faults only.
    Faults,
}

/// A measured quantity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/internals/checks.md defines each metric under the same name")]
pub enum Metric {
    VoiceAddedRttP99Ms,
    VoiceDeliveredPct,
    VoiceUnaccountedPct,
    VideoFramesPct,
    PaymentAddedP99Ms,
    PaymentsFailed,
    StallMaxMs,
    FlowResets,
    BacklogMaxKb,
    CompletionMeanMs,
    LinkLoadPct,
    LinkQueueP99Ms,
    GoodputPct,
    WirePerPayload,
    LinkMeanKbit,
    LinkPeakKbit,
    PayloadMinKbit,
    PayloadTotalGbit,
    PathReversals,
    UpstreamSwingPct,
    HubPeakToMean,
    RouteAddedMs,
    PolicyAckMaxMs,
    FairnessIndex,
    SpuriousRetransmitPct,
    HubCores,
    ConnectorCores,
    ShopRssMb,
    HubRssMb,
}

impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

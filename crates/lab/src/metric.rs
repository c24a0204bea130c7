//! The metrics that a `[[check]]` can limit. docs/internals/checks.md defines them.

mod gateway;
mod goodput;
mod link;
mod measurement;
mod realtime;
mod reliable;
mod worst_interval;

use nestgate_wire::{Class, Role};

pub(crate) use self::gateway::{get_cores, get_peak_rss_mb};
pub(crate) use self::measurement::{Measurement, Value};
pub(crate) use self::realtime::list_added_rtts;
pub(crate) use self::worst_interval::{WorstInterval, find_worst_interval};
use crate::run_history::{FlowHistory, LinkHistory, RunHistory, ShopHistory, Window};
use crate::scenario::{Aggregation, Check, Direction, FlowPlan, Metric, ShopFilter, UplinkPlan};

/// What one check selects of one shop.
struct Selection<'a> {
    shop: &'a ShopHistory<'a>,
    check: &'a Check,
    window: Window,
}

/// Whether the simulator can measure `metric`.
pub(crate) fn is_simulated(metric: Metric) -> bool {
    !matches!(
        metric,
        Metric::HubCores | Metric::ConnectorCores | Metric::ShopRssMb | Metric::HubRssMb
    )
}

/// Whether the measurements of all selected shops form one value.
pub(crate) fn is_pooled(check: &Check) -> bool {
    check.over == Aggregation::Pooled
        || matches!(
            check.metric,
            Metric::PayloadTotalGbit | Metric::FairnessIndex | Metric::HubPeakToMean
        )
}

/// Measures a metric that is not about shops. Returns `None` for other metrics, and if there are
/// no samples.
pub(crate) fn measure_run(run: &RunHistory, check: &Check) -> Option<f64> {
    let get_window = || run.get_window(check);
    match check.metric {
        Metric::UpstreamSwingPct => link::measure_upstream_swing(run, check, &get_window()),
        Metric::HubCores => get_cores(run, Role::Hub, &get_window()).reduce(f64::max),
        Metric::ConnectorCores => {
            get_cores(run, Role::Connector, &get_window()).reduce(|a, b| a + b)
        }
        Metric::HubRssMb => {
            run.list_gateways(Role::Hub).filter_map(get_peak_rss_mb).reduce(f64::max)
        }
        _ => None,
    }
}

/// Measures one shop. Returns `None` if the check leaves the shop out.
pub(crate) fn measure_shop(shop: &ShopHistory<'_>, check: &Check) -> Option<Measurement> {
    let selection = &Selection::new(shop, check)?;
    match check.metric {
        Metric::VoiceAddedRttP99Ms => realtime::measure_added_rtt(selection),
        Metric::VoiceDeliveredPct => realtime::measure_share(selection, |d| d.delay.is_some()),
        Metric::VoiceUnaccountedPct => {
            realtime::measure_share(selection, |d| d.delay.is_none() && d.refusal_delay.is_none())
        }
        Metric::VideoFramesPct => realtime::measure_frames(selection),
        Metric::PathReversals => realtime::measure_reversals(selection),
        Metric::PaymentAddedP99Ms => reliable::measure_payment_delay(selection),
        Metric::PaymentsFailed => reliable::measure_failed_payments(selection),
        Metric::FlowResets => reliable::measure_resets(selection),
        Metric::BacklogMaxKb => reliable::measure_backlog(selection),
        Metric::CompletionMeanMs => reliable::measure_completion_time(selection),
        Metric::StallMaxMs => measure_stall(selection),
        Metric::LinkLoadPct => link::measure_load(selection),
        Metric::LinkQueueP99Ms => link::measure_queue(selection),
        Metric::LinkMeanKbit => link::measure_mean_rate(selection),
        Metric::LinkPeakKbit => link::measure_peak_rate(selection),
        Metric::WirePerPayload => link::measure_overhead(selection),
        Metric::HubPeakToMean => link::measure_hub_bytes(selection),
        Metric::RouteAddedMs => {
            let distances =
                shop.iter_added_distances().filter(|it| selection.window.contains(it.0));
            distances.map(|it| it.1).reduce(f64::max).map(Measurement::Max)
        }
        Metric::GoodputPct => goodput::measure_goodput(selection),
        Metric::PayloadMinKbit => {
            Some(Measurement::Ratio(selection.get_payload_rate()? / 1e3, 1.0))
        }
        Metric::PayloadTotalGbit => Some(Measurement::Sum(selection.get_payload_rate()? / 1e9)),
        Metric::FairnessIndex => Some(Measurement::Fairness(vec![selection.get_payload_rate()?])),
        Metric::PolicyAckMaxMs => gateway::measure_acknowledgement(selection),
        Metric::SpuriousRetransmitPct => gateway::measure_duplicates(selection),
        Metric::ShopRssMb => {
            get_peak_rss_mb(shop.run.get_events(Role::Shop, shop.index)).map(Measurement::Max)
        }
        Metric::UpstreamSwingPct | Metric::HubCores | Metric::ConnectorCores | Metric::HubRssMb => {
            None
        }
    }
}

fn measure_stall(selection: &Selection<'_>) -> Option<Measurement> {
    let stalls = selection.list_flows().flat_map(|(plan, flow)| {
        selection.list_directions().map(move |direction| {
            let mut longest = 0.0_f64;
            let mut add_stall =
                |stall| longest = longest.max(selection.window.get_longest_overlap(stall));
            reliable::find_stalls(plan, flow, direction, &mut add_stall);
            realtime::find_stalls(flow, direction, &mut add_stall);
            longest * 1e3
        })
    });
    stalls.reduce(f64::max).map(Measurement::Max)
}

fn list_directions(check: &Check) -> impl Iterator<Item = usize> + Clone + use<> {
    let selected = check.direction;
    let directions = Direction::ALL.into_iter().filter(move |&d| selected.is_none_or(|s| s == d));
    directions.map(|direction| direction as usize)
}

impl<'a> Selection<'a> {
    /// Returns `None` if `check` leaves `shop` out.
    fn new(shop: &'a ShopHistory<'a>, check: &'a Check) -> Option<Self> {
        let is_in_groups =
            check.groups.as_ref().is_none_or(|groups| groups.contains(&shop.plan.group));
        if !is_in_groups
            || (check.shops == ShopFilter::Bystanders
                && !shop.is_bystander(&shop.run.get_interval(check)))
        {
            return None;
        }
        let window = shop.get_window(check);
        (!window.get_intervals().is_empty()).then_some(Self { shop, check, window })
    }

    fn list_directions(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        list_directions(self.check)
    }

    fn list_flows(&self) -> impl Iterator<Item = &'a (&'a FlowPlan, FlowHistory)> + use<'a> {
        let classes = self.check.classes.as_ref();
        self.shop
            .flows
            .iter()
            .filter(move |(plan, _)| classes.is_none_or(|c| c.contains(&plan.class)))
    }

    fn list_flows_of(&self, class: Class) -> impl Iterator<Item = &'a FlowHistory> + use<'a> {
        self.list_flows().filter(move |(plan, _)| plan.class == class).map(|(_, flow)| flow)
    }

    fn is_selected(&self, uplink: &UplinkPlan) -> bool {
        let upstream = uplink.upstream.map(|index| &self.shop.run.plan.upstreams[index].name);
        self.check.link_kind.is_none_or(|kind| kind == uplink.kind)
            && self.check.upstream.as_ref().is_none_or(|name| Some(name) == upstream)
    }

    /// The selected directions of the selected uplinks; `None` if there is none with records.
    fn get_links(&self) -> Option<Vec<&'a LinkHistory>> {
        let uplinks = self.shop.uplinks.iter().filter(|(uplink, _)| self.is_selected(uplink));
        let links = uplinks.flat_map(|(_, links)| self.list_directions().map(|d| &links[d]));
        Some(links.collect::<Vec<_>>())
            .filter(|links| links.iter().any(|link| !link.bins.is_empty()))
    }

    /// The delivered payload bytes; `None` if no selected flow has data for a selected direction.
    fn sum_payload(&self) -> Option<f64> {
        let has_data = self.list_directions().any(|direction| self.has_data(direction));
        has_data
            .then(|| self.list_directions().map(|direction| self.sum_direction(direction)).sum())
    }

    fn sum_direction(&self, direction: usize) -> f64 {
        self.list_flows().map(|(_, flow)| flow.sum_payload(direction, &self.window)).sum()
    }

    /// Whether a selected flow sends more than headers and receipts in `direction`.
    fn has_data(&self, direction: usize) -> bool {
        self.list_flows().any(|(plan, _)| {
            crate::workload::get_data_direction(plan).is_none_or(|d| d as usize == direction)
        })
    }

    /// The delivered payload in bit/s.
    fn get_payload_rate(&self) -> Option<f64> {
        Some(self.sum_payload()? * 8.0 / self.window.get_length())
    }
}

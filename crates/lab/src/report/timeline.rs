//! The time series that the HTML report plots.

use std::ops::Range;

use nestgate_wire::Class;
use serde::Serialize;

use crate::history::LinkBin;
use crate::metric::list_added_rtts;
use crate::run_history::{LinkHistory, ShopHistory};
use crate::scenario::Direction;

/// A plot has at most this many points per series.
const MAX_POINT_COUNT: f64 = 300.0;
/// The interval of one point is a multiple of this. It is twice the bin width of an uplink.
const MIN_STEP_S: f64 = 0.2;

/// The plots of one shop or one group.
#[derive(Debug, Serialize)]
pub(crate) struct Timeline {
    /// `None` for a group.
    shop: Option<String>,
    group: String,
    shop_count: usize,
    /// The start of the first point, counted from the end of warm-up.
    start_s: f64,
    step_s: f64,
    charts: Vec<Chart>,
}

#[derive(Debug, Serialize)]
struct Chart {
    title: String,
    unit: &'static str,
    /// Whether a group shows its worst shop; otherwise the sum of its shops.
    is_maximum: bool,
    series: Vec<Series>,
}

#[derive(Debug, Serialize)]
struct Series {
    name: String,
    /// Selects the color.
    color_index: usize,
    is_dashed: bool,
    /// NaN where there is no sample.
    values: Vec<f32>,
}

/// The points of a plot: `count` intervals of `step` from the clock's origin.
#[derive(Clone, Copy)]
struct Axis {
    step: f64,
    count: usize,
}

impl Timeline {
    pub(crate) fn from_shop(shop: &ShopHistory<'_>) -> Self {
        let end = shop.run.plan.get_stop_time().as_secs_f64();
        let step = (end / MAX_POINT_COUNT / MIN_STEP_S).ceil().max(1.0) * MIN_STEP_S;
        let axis = Axis { step, count: (end / step + 1e-9) as usize };
        let mut charts = vec![plot_voice_delay(shop, axis), plot_voice_loss(shop, axis)];
        charts.extend(Direction::ALL.map(|direction| plot_goodput(shop, axis, direction)));
        charts.extend(Direction::ALL.map(|direction| plot_link_rates(shop, axis, direction)));
        charts.extend(Direction::ALL.map(|direction| plot_link_queues(shop, axis, direction)));
        charts.retain(|chart| !chart.series.is_empty());
        Self {
            shop: Some(shop.plan.name.clone()),
            group: shop.plan.group.clone(),
            shop_count: 1,
            start_s: -shop.run.plan.scenario.run.warmup_s,
            step_s: step,
            charts,
        }
    }

    pub(crate) fn into_group(self) -> Self {
        Self { shop: None, ..self }
    }

    /// Adds shops of the same group, which have the same series.
    pub(crate) fn merge(&mut self, other: &Self) {
        self.shop_count += other.shop_count;
        for (chart, other) in self.charts.iter_mut().zip(&other.charts) {
            for (series, other) in chart.series.iter_mut().zip(&other.series) {
                for (value, &other) in series.values.iter_mut().zip(&other.values) {
                    *value = if chart.is_maximum { value.max(other) } else { *value + other };
                }
            }
        }
    }
}

impl Axis {
    fn create_series(
        self,
        name: &str,
        color_index: usize,
        mut get: impl FnMut(usize, Range<f64>) -> f64,
    ) -> Series {
        let get_value =
            |index| get(index, index as f64 * self.step..(index + 1) as f64 * self.step) as f32;
        let values = (0..self.count).map(get_value).collect();
        Series { name: name.to_owned(), color_index, is_dashed: false, values }
    }

    fn find_point(self, time: f64) -> Option<usize> {
        Some((time / self.step) as usize).filter(|&index| index < self.count)
    }

    fn to_mbit(self, bytes: f64) -> f64 {
        bytes * 8.0 / 1e6 / self.step
    }
}

fn plot_voice_delay(shop: &ShopHistory<'_>, axis: Axis) -> Chart {
    let mut samples = vec![Vec::new(); axis.count];
    let calls = Vec::from_iter(shop.flows.iter().filter(|(plan, _)| plan.class == Class::Voice));
    for (time, added_ms) in calls.iter().flat_map(|(_, call)| list_added_rtts(shop, call)) {
        axis.find_point(time).into_iter().for_each(|index| samples[index].push(added_ms));
    }
    samples.iter_mut().for_each(|point| point.sort_by(f32::total_cmp));
    let to_value = |sample: Option<&f32>| sample.map_or(f64::NAN, |&ms| f64::from(ms));
    let series = [
        axis.create_series("maximum", 0, |index, _| to_value(samples[index].last())),
        axis.create_series("median", 1, |index, _| {
            to_value(samples[index].get(samples[index].len() / 2))
        }),
    ];
    let series = series.into_iter().filter(|_| !calls.is_empty()).collect();
    Chart {
        title: "Voice round trip above the best base RTT".to_owned(),
        unit: "ms",
        is_maximum: true,
        series,
    }
}

fn plot_voice_loss(shop: &ShopHistory<'_>, axis: Axis) -> Chart {
    let calls = Vec::from_iter(shop.flows.iter().filter(|(plan, _)| plan.class == Class::Voice));
    let series = Direction::ALL.into_iter().filter(|_| !calls.is_empty()).map(|direction| {
        let mut counts = vec![(0.0, 0.0); axis.count];
        for datagram in calls.iter().flat_map(|(_, call)| &call.datagrams[direction as usize]) {
            if let Some(index) = axis.find_point(datagram.sent_at) {
                counts[index].0 += f64::from(datagram.delay.is_none());
                counts[index].1 += 1.0;
            }
        }
        let get_loss = |index: usize, _| 100.0 * counts[index].0 / counts[index].1;
        axis.create_series(direction.as_str(), direction as usize, get_loss)
    });
    Chart {
        title: "Voice datagrams not delivered".to_owned(),
        unit: "%",
        is_maximum: true,
        series: series.collect(),
    }
}

fn plot_goodput(shop: &ShopHistory<'_>, axis: Axis, direction: Direction) -> Chart {
    let series = Class::ALL.into_iter().filter_map(|class| {
        let mut flows = shop.flows.iter().filter(|(plan, _)| plan.class == class).peekable();
        flows.peek()?;
        let mut totals = vec![0.0; axis.count + 1];
        for (calls, bytes) in flows.flat_map(|(_, flow)| flow.list_payload(direction as usize)) {
            // A run of calls is shorter than a step, so it touches at most two points.
            let Some(index) = axis.find_point(calls.start) else { continue };
            let excess_fraction =
                (calls.end - (index + 1) as f64 * axis.step) / (calls.end - calls.start);
            let later_bytes =
                if excess_fraction > 0.0 { bytes * excess_fraction.min(1.0) } else { 0.0 };
            totals[index] += bytes - later_bytes;
            totals[index + 1] += later_bytes;
        }
        Some(
            axis.create_series(class.as_str(), class as usize, |index, _| {
                axis.to_mbit(totals[index])
            }),
        )
    });
    let title = format!("Goodput {}", direction.as_str());
    Chart { title, unit: "Mbit/s", is_maximum: false, series: series.collect() }
}

fn plot_link_rates(shop: &ShopHistory<'_>, axis: Axis, direction: Direction) -> Chart {
    let series = list_links(shop, direction).flat_map(|(index, name, link)| {
        let create_series = |name: &str, get_bytes: fn(&LinkBin) -> u64| {
            axis.create_series(name, index, |_, point| {
                axis.to_mbit(link.sum_interval(&point, get_bytes))
            })
        };
        let capacity = create_series(&format!("{name} capacity"), |bin| bin.capacity_bytes);
        [create_series(name, |bin| bin.departed_bytes), Series { is_dashed: true, ..capacity }]
    });
    let title = format!("Link rate {}", direction.as_str());
    Chart { title, unit: "Mbit/s", is_maximum: false, series: series.collect() }
}

fn plot_link_queues(shop: &ShopHistory<'_>, axis: Axis, direction: Direction) -> Chart {
    let series = list_links(shop, direction).map(|(index, name, link)| {
        axis.create_series(name, index, |_, point| {
            link.get_queue_p99_ms(&point).unwrap_or(f64::NAN)
        })
    });
    let title = format!("Link queue {}, p99", direction.as_str());
    Chart { title, unit: "ms", is_maximum: true, series: series.collect() }
}

/// Yields the position, the profile name and the history of each uplink.
fn list_links<'a>(
    shop: &'a ShopHistory<'_>,
    direction: Direction,
) -> impl Iterator<Item = (usize, &'a str, &'a LinkHistory)> {
    let uplinks = shop.uplinks.iter().enumerate();
    uplinks.map(move |(index, (uplink, links))| {
        (index, &*uplink.profile_name, &links[direction as usize])
    })
}

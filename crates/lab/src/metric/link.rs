//! Metrics from the link emulator's records.

use std::collections::BTreeMap;

use super::measurement::get_quantile;
use super::{Measurement, Selection, list_directions};
use crate::history::{Histogram, LinkBin};
use crate::run_history::{RunHistory, Window};
use crate::scenario::Check;

pub(super) fn measure_load(selection: &Selection<'_>) -> Option<Measurement> {
    let departed_bytes = sum_links(selection, |bin| bin.departed_bytes)?;
    Some(Measurement::Ratio(
        100.0 * departed_bytes,
        sum_links(selection, |bin| bin.capacity_bytes)?,
    ))
}

pub(super) fn measure_queue(selection: &Selection<'_>) -> Option<Measurement> {
    let mut delays = Histogram::default();
    for link in selection.get_links()? {
        for (index, bin) in link.bins.iter().enumerate() {
            if selection.window.get_coverage(link.get_bin_interval(index)) >= 0.5 {
                delays.merge(&bin.queue_delays);
            }
        }
    }
    Some(Measurement::QueueDelays(delays))
}

pub(super) fn measure_mean_rate(selection: &Selection<'_>) -> Option<Measurement> {
    let offered_kbit = sum_links(selection, |bin| bin.offered_bytes)? * 8.0 / 1e3;
    Some(Measurement::Ratio(offered_kbit, selection.window.get_length()))
}

pub(super) fn measure_peak_rate(selection: &Selection<'_>) -> Option<Measurement> {
    let links = selection.get_links()?;
    let rates = selection.window.list_bins(1.0).map(|second| {
        let bytes: f64 =
            links.iter().map(|l| l.sum_interval(&second, |bin| bin.offered_bytes)).sum();
        ((second.start * 1e3).round() as u64, bytes * 8.0 / 1e3)
    });
    Some(Measurement::Peak(rates.collect()))
}

pub(super) fn measure_overhead(selection: &Selection<'_>) -> Option<Measurement> {
    Some(Measurement::Ratio(
        sum_links(selection, |bin| bin.offered_bytes)?,
        selection.sum_payload()?,
    ))
}

/// A hub is live if no fault makes it unavailable anywhere in the check's interval.
pub(super) fn measure_hub_bytes(selection: &Selection<'_>) -> Option<Measurement> {
    let run = selection.shop.run;
    let window = Window::new(run.get_interval(selection.check));
    let is_live = |hub: &usize| {
        !run.list_hub_failures().any(|fault| {
            fault.hubs.contains(hub) && window.get_longest_overlap(fault.interval.clone()) > 0.0
        })
    };
    let mut bytes: BTreeMap<_, _> =
        (0..run.plan.hub_count).filter(is_live).map(|hub| (hub as u64, 0.0)).collect();
    for traffic in &selection.shop.hub_traffic {
        if let Some(total) = bytes.get_mut(&(traffic.hub as u64)) {
            *total += traffic.bytes as f64 * selection.window.get_coverage(traffic.get_interval());
        }
    }
    Some(Measurement::HubBytes(bytes))
}

/// Without a `direction` filter, the direction with the larger swing decides.
pub(super) fn measure_upstream_swing(
    run: &RunHistory,
    check: &Check,
    window: &Window,
) -> Option<f64> {
    let mut upstreams = run.plan.upstreams.iter();
    let index = upstreams.position(|upstream| Some(&upstream.name) == check.upstream.as_ref())?;
    let swings = list_directions(check).filter_map(|direction| {
        let link = &run.upstreams[index][direction];
        let bins = window.list_bins(check.bin_ms.unwrap_or(1000.0) / 1e3);
        let mut bytes: Vec<_> =
            bins.map(|bin| link.sum_interval(&bin, |bin| bin.offered_bytes) as f32).collect();
        let mean = bytes.iter().copied().map(f64::from).sum::<f64>() / bytes.len() as f64;
        let spread = get_quantile(&mut bytes, 0.95)? - get_quantile(&mut bytes, 0.05)?;
        (mean > 0.0).then_some(100.0 * spread / mean)
    });
    swings.reduce(f64::max)
}

fn sum_links(selection: &Selection<'_>, get_value: fn(&LinkBin) -> u64) -> Option<f64> {
    Some(
        selection
            .get_links()?
            .iter()
            .map(|link| link.sum_window(&selection.window, get_value))
            .sum(),
    )
}

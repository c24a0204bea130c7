//! Finds the flow and the time that explain a failed check best.

use std::ops::Range;

use nestgate_wire::Class;

use super::{Selection, realtime, reliable};
use crate::run_history::{Datagram, ShopHistory, find_datagrams};
use crate::scenario::{Check, Direction, Metric};

/// Delay and loss of datagrams are compared in bins of this many seconds.
const BIN_WIDTH_S: f64 = 1.0;

/// One direction of a flow during an interval on the reference clock.
pub(crate) struct WorstInterval {
    /// The index in the shop's flows.
    pub(crate) position: usize,
    pub(crate) direction: Direction,
    pub(crate) interval: Range<f64>,
    /// What made it the worst, and the unit of `severity`.
    pub(crate) criterion: &'static str,
    pub(crate) severity: f64,
}

/// Returns the second with the most delay or loss for a metric of datagrams, and the longest stall
/// for any other. `None` if `check` selects no flow of `shop`.
pub(crate) fn find_worst_interval(shop: &ShopHistory<'_>, check: &Check) -> Option<WorstInterval> {
    let selection = Selection::new(shop, check)?;
    let mut worst: Option<WorstInterval> = None;
    for (position, (plan, flow)) in shop.flows.iter().enumerate() {
        if check.classes.as_ref().is_some_and(|classes| !classes.contains(&plan.class)) {
            continue;
        }
        for index in selection.list_directions() {
            let mut add_candidate = |criterion, interval, severity| {
                if worst.as_ref().is_none_or(|worst| severity > worst.severity) {
                    let direction = Direction::ALL[index];
                    worst =
                        Some(WorstInterval { position, direction, interval, criterion, severity });
                }
            };
            let Some((class, criterion, measure)) = find_datagram_criterion(check.metric) else {
                let mut add_stall = |stall| {
                    for part in selection.window.list_overlaps(stall) {
                        add_candidate("ms of stall", part.clone(), (part.end - part.start) * 1e3);
                    }
                };
                reliable::find_stalls(plan, flow, index, &mut add_stall);
                realtime::find_stalls(flow, index, &mut add_stall);
                continue;
            };
            for bin in selection.window.list_bins(BIN_WIDTH_S).filter(|_| plan.class == class) {
                let datagrams = find_datagrams(&flow.datagrams[index], &bin);
                if !datagrams.is_empty() {
                    add_candidate(criterion, bin, measure(datagrams));
                }
            }
        }
    }
    worst
}

type MeasureDatagrams = fn(&[Datagram]) -> f64;

fn find_datagram_criterion(metric: Metric) -> Option<(Class, &'static str, MeasureDatagrams)> {
    let count_lost: MeasureDatagrams =
        |datagrams| datagrams.iter().filter(|datagram| datagram.delay.is_none()).count() as f64;
    let get_mean_delay_ms: MeasureDatagrams = |datagrams| {
        let delays = datagrams.iter().filter_map(|datagram| datagram.delay);
        delays.clone().sum::<f64>() * 1e3 / delays.count().max(1) as f64
    };
    match metric {
        Metric::VoiceAddedRttP99Ms | Metric::PathReversals => {
            Some((Class::Voice, "ms of mean one-way delay", get_mean_delay_ms))
        }
        Metric::VoiceDeliveredPct | Metric::VoiceUnaccountedPct => {
            Some((Class::Voice, "undelivered datagrams", count_lost))
        }
        Metric::VideoFramesPct => Some((Class::Video, "undelivered datagrams", count_lost)),
        _ => None,
    }
}

//! Metrics from facts about gateway processes.

use nestgate_wire::Role;

use super::{Measurement, Selection};
use crate::history::{GatewayEvent, SessionCounters};
use crate::run_history::{RunHistory, Window};
use crate::scenario::FaultAction;

/// The CPU seconds per second of each gateway with `role`.
pub(crate) fn get_cores(
    run: &RunHistory,
    role: Role,
    window: &Window,
) -> impl Iterator<Item = f64> {
    run.list_gateways(role).filter_map(move |events| {
        let cpu_micros = sum_increase(events, window, |event| match event {
            GatewayEvent::Usage { cpu_micros, .. } | GatewayEvent::ModelledUsage { cpu_micros } => {
                Some(*cpu_micros)
            }
            _ => None,
        });
        Some(cpu_micros? / 1e6 / window.get_length())
    })
}

/// One gateway's peak resident memory over the whole run.
pub(crate) fn get_peak_rss_mb(events: &[(f64, GatewayEvent)]) -> Option<f64> {
    let peaks = events.iter().filter_map(|(_, event)| match event {
        GatewayEvent::Usage { peak_rss_bytes, .. } => Some(*peak_rss_bytes),
        _ => None,
    });
    peaks.max().map(|bytes| bytes as f64 / 1e6)
}

/// A shop that is stopped at the push is left out. One that is stopped before it acknowledges
/// counts until then.
pub(super) fn measure_acknowledgement(selection: &Selection<'_>) -> Option<Measurement> {
    let shop = selection.shop;
    let events = shop.run.get_events(Role::Shop, shop.index);
    let delays = shop.faults.iter().filter_map(|fault| {
        let FaultAction::PolicyPush { version, .. } = fault.action else { return None };
        let pushed_at = fault.interval.start;
        let is_selected = selection.check.version.is_none_or(|selected| selected == version)
            && selection.window.contains(pushed_at);
        if !is_selected || shop.list_stops().any(|stop| stop.contains(&pushed_at)) {
            return None;
        }
        let acknowledgement = events.iter().find(|(_, event)| {
            matches!(event, GatewayEvent::PolicyAcknowledged(other) if other.0 >= version)
        });
        let later_stops =
            shop.list_stops().map(|stop| stop.start).filter(|&time| time >= pushed_at);
        let end =
            later_stops.fold(acknowledgement.map_or(f64::INFINITY, |(time, _)| *time), f64::min);
        Some((end - pushed_at).max(0.0) * 1e3)
    });
    delays.reduce(f64::max).map(Measurement::Max)
}

/// The counters are per session, so `classes` has no effect.
pub(super) fn measure_duplicates(selection: &Selection<'_>) -> Option<Measurement> {
    let sum_sessions = |get_value: fn(&SessionCounters) -> u64| {
        let sessions = (selection.shop.sessions.iter()).filter(|((direction, _), _)| {
            selection.check.direction.is_none_or(|d| d == *direction)
        });
        let increases = sessions.filter_map(|(_, samples)| {
            sum_increase(samples, &selection.window, |counters| Some(get_value(counters)))
        });
        increases.reduce(|a, b| a + b)
    };
    let duplicated_bytes = sum_sessions(|counters| counters.duplicated_bytes)?;
    Some(Measurement::Ratio(
        100.0 * duplicated_bytes,
        sum_sessions(|counters| counters.delivered_bytes)?,
    ))
}

/// How much a sampled counter grew inside `window`, interpolated between samples. The counter
/// starts at 0 with each process.
fn sum_increase<T>(
    events: &[(f64, T)],
    window: &Window,
    get_value: impl Fn(&T) -> Option<u64>,
) -> Option<f64> {
    let samples = events.iter().filter_map(|(time, event)| Some((*time, get_value(event)?)));
    let increases = samples.scan((0.0, 0), |previous, (time, value)| {
        let (previous_time, previous_value) = std::mem::replace(previous, (time, value));
        let increase = value.checked_sub(previous_value).unwrap_or(value);
        Some(increase as f64 * window.get_coverage(previous_time..time))
    });
    increases.reduce(|a, b| a + b)
}

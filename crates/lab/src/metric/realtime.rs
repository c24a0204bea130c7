//! Metrics of calls and realtime cameras.

use std::ops::Range;

use nestgate_wire::Class;

use super::measurement::get_quantile;
use super::{Measurement, Selection};
use crate::run_history::{Datagram, FlowHistory, ShopHistory, find_datagrams};
use crate::scenario::Direction;

/// A change of a call's median delay above this, in milliseconds, counts as a move.
const MOVE_THRESHOLD_MS: f64 = 15.0;

/// For each delivered up datagram of `call`, yields its send time and the round trip above the
/// best base RTT in milliseconds.
pub(crate) fn list_added_rtts(
    shop: &ShopHistory<'_>,
    call: &FlowHistory,
) -> impl Iterator<Item = (f64, f32)> {
    let list_delivered = |direction: Direction| {
        call.datagrams[direction as usize].iter().filter_map(|d| Some((d.sent_at, d.delay?)))
    };
    let down: Vec<_> = list_delivered(Direction::Down).collect();
    list_delivered(Direction::Up).filter_map(move |(sent_at, up_delay)| {
        let next = down.partition_point(|&(time, _)| time < sent_at);
        let neighbors = down[next.saturating_sub(1)..].iter().take(2);
        let get_distance = |candidate: &(f64, f64)| (candidate.0 - sent_at).abs();
        let (_, down_delay) =
            neighbors.min_by(|a, b| get_distance(a).total_cmp(&get_distance(b)))?;
        let added = up_delay + down_delay - shop.get_best_rtt(Class::Voice, sent_at);
        Some((sent_at, (added * 1e3) as f32))
    })
}

pub(super) fn measure_added_rtt(selection: &Selection<'_>) -> Option<Measurement> {
    let (mut samples, mut delivered_count, mut offered_count) = (Vec::new(), 0, 0);
    for call in selection.list_flows_of(Class::Voice) {
        let rtts = list_added_rtts(selection.shop, call);
        samples.extend(rtts.filter(|&(time, _)| selection.window.contains(time)).map(|(_, ms)| ms));
        for datagram in
            call.datagrams.iter().flatten().filter(|d| selection.window.contains(d.sent_at))
        {
            offered_count += 1;
            delivered_count += usize::from(datagram.delay.is_some());
        }
    }
    Some(Measurement::VoiceDelays { samples, delivered_count, offered_count })
}

/// The percentage of offered voice datagrams for which `is_counted` holds.
pub(super) fn measure_share(
    selection: &Selection<'_>,
    is_counted: fn(&Datagram) -> bool,
) -> Option<Measurement> {
    let datagrams = list_streams(selection, Class::Voice).flatten();
    count_percentage(datagrams.filter(|d| selection.window.contains(d.sent_at)).map(is_counted))
}

pub(super) fn measure_frames(selection: &Selection<'_>) -> Option<Measurement> {
    let frames = list_streams(selection, Class::Video)
        .flat_map(|datagrams| datagrams.chunk_by(|_, next| !next.starts_frame))
        .filter(|frame| selection.window.contains(frame[0].sent_at));
    count_percentage(frames.map(|frame| frame.iter().all(|datagram| datagram.delay.is_some())))
}

pub(super) fn measure_reversals(selection: &Selection<'_>) -> Option<Measurement> {
    let counts = list_streams(selection, Class::Voice).filter_map(|datagrams| {
        let get_median = |bin: Range<f64>| {
            let delays = find_datagrams(datagrams, &bin).iter().filter_map(|d| d.delay);
            get_quantile(&mut delays.map(|delay| (delay * 1e3) as f32).collect::<Vec<_>>(), 0.5)
        };
        let medians: Vec<_> = selection.window.list_bins(1.0).filter_map(get_median).collect();
        let changes = medians.windows(2).map(|pair| pair[1] - pair[0]);
        let moves: Vec<_> = changes.filter(|change| change.abs() > MOVE_THRESHOLD_MS).collect();
        let count = moves.windows(2).filter(|pair| pair[0] * pair[1] < 0.0).count();
        (!medians.is_empty()).then_some(count as f64)
    });
    counts.reduce(f64::max).map(Measurement::Max)
}

/// Reports each time that a datagram newer than the last delivered one was outstanding and nothing
/// arrived.
pub(super) fn find_stalls(
    flow: &FlowHistory,
    direction: usize,
    add_stall: &mut impl FnMut(Range<f64>),
) {
    let datagrams = &flow.datagrams[direction];
    let arrivals = flow.deliveries[direction].iter().map(|d| (d.time, d.entry.sequence));
    let (mut previous_time, mut next_index) = (0.0_f64, 0);
    for (time, sequence) in arrivals.chain([(f64::INFINITY, 0)]) {
        if let Some(outstanding) = datagrams.get(next_index) {
            // After the sender's last datagram has expired, nothing is outstanding any more.
            let last_expiry = datagrams[datagrams.len() - 1].sent_at + MAX_AGE_S;
            add_stall(previous_time.max(outstanding.sent_at)..time.min(last_expiry));
        }
        previous_time = time;
        next_index += datagrams[next_index..].partition_point(|d| d.sequence <= sequence);
    }
}

/// The promised age limit of a datagram.
const MAX_AGE_S: f64 = 0.15;

/// Iterates over the selected directions of the flows of `class`.
fn list_streams<'a>(
    selection: &Selection<'a>,
    class: Class,
) -> impl Iterator<Item = &'a [Datagram]> {
    let directions = selection.list_directions();
    (selection.list_flows_of(class))
        .flat_map(move |flow| directions.clone().map(|direction| &flow.datagrams[direction][..]))
}

fn count_percentage(outcomes: impl Iterator<Item = bool>) -> Option<Measurement> {
    let (counted, total) = outcomes
        .fold((0.0, 0.0), |(counted, total), outcome| (counted + f64::from(outcome), total + 1.0));
    (total > 0.0).then_some(Measurement::Ratio(100.0 * counted, total))
}

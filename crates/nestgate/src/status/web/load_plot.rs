//! Plots of a shop's load, as SVG without scripts.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use maud::{Html, html};

use crate::status::history::format_time;
use crate::status::load::{DIRECTION_NAMES, HubSample, compute_mean_mbit, list_directions};

/// The size of a plot's area. Samples that start within the same `COLUMN_WIDTH` are drawn as one.
const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 110.0;
const COLUMN_WIDTH: f64 = 2.0;

/// Adjacent samples of one direction of one uplink.
#[derive(Default)]
struct Column {
    start_ms: u64,
    end_ms: u64,
    /// The sum of each mean rate in Mbit/s times its duration.
    weighted_mbit: f64,
    peak_mbit: f64,
    capacity_mbit: Option<f64>,
    full_ms: u64,
    /// From when the link was first full.
    full_at_ms: Option<u64>,
}

/// One plot for each direction of each uplink. Their axes span the samples in `period`.
pub(super) fn render_plots(samples: &[HubSample], period: &RangeInclusive<u64>) -> Html {
    let (Some((_, first)), Some(end_ms)) =
        (samples.first(), samples.iter().map(|it| it.1.get_end_ms()).max())
    else {
        return html! { p.note { "No hub has a sample of this period." } };
    };
    let start_ms = first.unix_ms.max(*period.start());
    let span = start_ms..=end_ms.min(*period.end()).max(start_ms + 1);
    let mut plots = BTreeMap::<_, BTreeMap<u32, Column>>::new();
    for (_, stored) in samples {
        for uplink in &stored.sample.uplinks {
            for (direction, load) in list_directions(uplink).into_iter().enumerate() {
                let columns =
                    plots.entry((uplink.index, uplink.kind.as_str(), direction)).or_default();
                let column =
                    columns.entry((compute_x(stored.unix_ms, &span) / COLUMN_WIDTH) as u32);
                let column =
                    column.or_insert(Column { start_ms: stored.unix_ms, ..Column::default() });
                column.end_ms = column.end_ms.max(stored.get_end_ms());
                column.weighted_mbit +=
                    compute_mean_mbit(load, stored) * f64::from(stored.sample.duration_ms);
                column.peak_mbit = column.peak_mbit.max(f64::from(load.peak_kbit) / 1e3);
                column.capacity_mbit =
                    load.capacity_kbit.map(|it| f64::from(it) / 1e3).or(column.capacity_mbit);
                column.full_ms += u64::from(load.full_ms);
                let full_at_ms =
                    (load.full_ms > 0).then(|| stored.unix_ms + u64::from(load.full_after_ms));
                column.full_at_ms = column.full_at_ms.or(full_at_ms);
            }
        }
    }
    html! {
        p.legend {
            @for (class, text) in [("mean", "mean"), ("peak", "peak"), ("capacity", "capacity when last full"), ("full", "full")] {
                span { svg width="14" height="10" { rect.(class) width="14" y=(if class == "capacity" { 4 } else { 0 }) height=(if class == "capacity" { 2 } else { 10 }) {} } " " (text) }
            }
            span.note { "Mbit/s through the tunnel, over UTC" }
        }
        div.plots { @for ((index, kind, direction), columns) in &plots {
            figure {
                figcaption { "Uplink " (index) ", " (kind) ", " (DIRECTION_NAMES[*direction]) }
                (render_plot(columns, &span))
            }
        } }
    }
}

fn render_plot(columns: &BTreeMap<u32, Column>, span: &RangeInclusive<u64>) -> Html {
    let compute_mean = |it: &Column| it.weighted_mbit / (it.end_ms - it.start_ms).max(1) as f64;
    let rates = columns
        .values()
        .flat_map(|it| [it.peak_mbit, compute_mean(it), it.capacity_mbit.unwrap_or(0.0)]);
    let highest = rates.fold(0.1, f64::max);
    let unit = 10_f64.powf(highest.log10().floor()) / 2.0;
    let max_mbit = (highest / unit).ceil() * unit;
    let compute_y = |mbit: f64| HEIGHT * (1.0 - mbit / max_mbit);
    let render_bar = |class: &str, [start_ms, end_ms]: [u64; 2], y: f64, height: f64| {
        let x = compute_x(start_ms, span);
        let width = (compute_x(end_ms, span) - x).max(COLUMN_WIDTH);
        html! { path.(class) d=(format!("M{x:.1} {y:.1}h{width:.1}v{height:.1}h-{width:.1}z")) {} }
    };
    html! {
        svg viewBox=(format!("-50 -14 {} {}", WIDTH + 60.0, HEIGHT + 34.0)) role="img" {
            @for share in [0.0, 0.5, 1.0] {
                @let y = compute_y(share * max_mbit);
                line x2=(WIDTH) y1=(y) y2=(y) {}
                text x="-6" y=(y + 4.0) text-anchor="end" { ((share * max_mbit * 1e3).round() / 1e3) }
            }
            @for (step, anchor) in [(0, "start"), (1, "middle"), (2, "end")] {
                @let time = span.start() + (span.end() - span.start()) / 2 * step;
                text x=(compute_x(time, span)) y=(HEIGHT + 16.0) text-anchor=(anchor) { (format_time(time)[5..19]) }
            }
            @for column in columns.values() { g {
                @let (times, mean_mbit) = ([column.start_ms, column.end_ms], compute_mean(column));
                title {
                    (format_time(column.start_ms)[..19])
                    (format!(": mean {mean_mbit:.2}, peak {:.2}, full for {} s", column.peak_mbit, column.full_ms / 1000))
                }
                @for (class, mbit) in [("peak", column.peak_mbit), ("mean", mean_mbit)] {
                    (render_bar(class, times, compute_y(mbit), HEIGHT - compute_y(mbit)))
                }
                @if let Some(mbit) = column.capacity_mbit { (render_bar("capacity", times, compute_y(mbit) - 0.75, 1.5)) }
                @if let Some(time) = column.full_at_ms { (render_bar("full", [time, time + column.full_ms], -12.0, 7.0)) }
            } }
        }
    }
}

fn compute_x(unix_ms: u64, span: &RangeInclusive<u64>) -> f64 {
    let offset_ms = unix_ms.clamp(*span.start(), *span.end()) - span.start();
    WIDTH * offset_ms as f64 / (span.end() - span.start()) as f64
}

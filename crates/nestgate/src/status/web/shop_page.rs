//! One shop's links, calls and events.

use maud::{Html, html};
use nestgate_node::UplinkHealth;
use nestgate_policy::is_same_name;
use nestgate_runtime::admin::http::Request;
use serde_json::Value;

use super::FleetView;
use super::layout::{build_link, render_level, render_page, render_table};
use super::load_plot::render_plots;
use crate::output::join_items;
use crate::status::fleet::{describe_conditions, list_circuit_cells, list_plan_cells};
use crate::status::history::{
    MergedEvent, combine_moves, fetch_history, format_fields, format_time, parse_time,
};
use crate::status::load::{NO_TALKERS_TEXT, list_talker_cells, list_top_talkers};
use crate::status::render::format_option;
use crate::status::{ShopStatus, list_shops};

/// The most calls, and the most other events, on the page.
const MAX_ROW_COUNT: usize = 200;
/// Below this mean opinion score, many listeners are dissatisfied (ITU-T G.107, annex B).
const MIN_ACCEPTABLE_MOS: f64 = 3.6;

/// The parameters are `name`, and `since` and `until` as for `nestgate history`.
pub(super) fn render_shop(view: &FleetView, request: &Request) -> anyhow::Result<Html> {
    let get_parameter = |name| request.get_parameter(name).filter(|value| !value.is_empty());
    let name = get_parameter("name").unwrap_or_default();
    let (shop, state) =
        match list_shops(&view.sample).into_iter().find(|it| is_same_name(it.name, &name)) {
            Some(shop) => (shop, None),
            None => {
                let entry = view.sample.fleet.find_inventory_shop(&name)?;
                let shop = ShopStatus {
                    name: &entry.name,
                    group: Some(&entry.group),
                    labels: Some(&entry.labels),
                    ..Default::default()
                };
                (shop, Some(entry.get_state_name()))
            }
        };
    let (since, until) =
        (get_parameter("since").unwrap_or("24h".to_owned()), get_parameter("until"));
    let period = parse_time(&since)?..=until.as_deref().map_or(Ok(u64::MAX), parse_time)?;
    let history = fetch_history(&view.sampler, shop.name, &period);
    let events = combine_moves(history.events);
    let (calls, events): (Vec<_>, Vec<_>) =
        events.iter().rev().partition(|it| it.event.message == "call ended");
    let report = shop.health.and_then(|health| health.report.as_ref());
    let uplinks = shop.health.map_or(&[][..], |health| &health.uplinks);
    let content = html! {
        @match state {
            None => p { (render_level(&shop)) " " (shop.describe_faults()) },
            Some("revoked") => p { "Its device is revoked." },
            Some("removed") => p { "It was removed from the inventory." },
            Some(_) => p { "It has no enrolled device." },
        }
        dl {
            @if let Some(group) = shop.group {
                div { dt { "Group" } dd { a href=(build_link("shops", &[("group", group)])) { (group) } } }
            }
            @for (label, value) in shop.labels.iter().flat_map(|labels| labels.iter()) {
                div { dt { (label) } dd { a href=(build_link("shops", &[("label", label), ("value", value)])) { (value) } } }
            }
            @for (term, value) in [
                ("Hub", format_option(shop.hub)),
                ("Release", format_option(shop.get_software_version())),
                ("Policy", format_option(shop.health.and_then(|health| health.policy_version))),
                ("Voice loss % up/down", shop.describe_voice_loss()),
                ("Failed payments since its start", format_option(report.map(|it| it.failed_payment_count))),
            ] {
                div { dt { (term) } dd { (value) } }
            }
        }
        h2 { "Links" }
        (render_table(
            "Uplink|Kind|State|RTT ms|Loss % up/down|Capacity Mbit/s up/down|Carrier|Circuit|MB through this hub|Metered|MB this month|Budget MB|Shed for the budget",
            uplinks.iter().map(|uplink| render_uplink_row(&shop, uplink)),
            "No hub has a tunnel to this shop.",
        ))
        h2 { "Period" }
        form action="shop" {
            input type="hidden" name="name" value=(shop.name);
            label { "From " input name="since" value=(since); }
            label { "to " input name="until" value=[until] placeholder="now"; }
            button { "Show" }
            span.note { " An age such as 2h, or UTC such as 2027-01-08 18:00" }
        }
        @for warning in history.warnings.iter().chain(&history.load_warnings) { p.note { (warning) } }
        @for error in &history.errors { p.error { (format!("{error:#}")) } }
        h2 { "Load" }
        (render_plots(&history.samples, &period))
        h2 { "Top talkers" }
        (render_table(
            "Device|Remote|Port|MB up|MB down",
            list_top_talkers(&history.samples).iter().map(|it| html! { @for cell in list_talker_cells(it) { td { (cell) } } }),
            NO_TALKERS_TEXT,
        ))
        h2 { "Calls" }
        (render_rows(
            "Ended (UTC)|Direction|Opener|Destination|Duration s|Loss %|Mean RTT ms|Max RTT ms|Uplinks|MOS|Worst 5 s",
            &calls,
            render_call_row,
        ))
        h2 { "Events" }
        (render_rows("Time (UTC)|Hub|Event|Details", &events, render_event_row))
    };
    Ok(render_page(view, shop.name, None, content))
}

fn render_rows(
    header: &str,
    events: &[&MergedEvent],
    render_row: fn(&MergedEvent) -> Html,
) -> Html {
    let rows = events.iter().take(MAX_ROW_COUNT).map(|event| render_row(event));
    html! {
        (render_table(header, rows, "None in this period."))
        @if events.len() > MAX_ROW_COUNT {
            p.note { "The latest " (MAX_ROW_COUNT) " of " (events.len()) ". Shorten the period for the others." }
        }
    }
}

fn render_uplink_row(shop: &ShopStatus<'_>, uplink: &UplinkHealth) -> Html {
    html! {
        @let [name, kind, plan @ ..] = list_plan_cells(uplink);
        td { (name) }
        td { (kind) }
        @if uplink.is_up {
            td.healthy { "up" (describe_conditions(uplink)) }
            td { (format!("{:.1}", uplink.rtt_ms)) } td { (uplink.loss) }
        } @else {
            td.level.offline colspan="3" { "down" }
        }
        @for cell in list_circuit_cells(shop, uplink) { td { (cell) } }
        td { (format!("{:.1}", uplink.byte_count as f64 / 1e6)) }
        @for cell in plan { td { (cell) } }
        td { (join_items(&uplink.shed_classes, ", ")) }
    }
}

fn render_call_row(MergedEvent { event, .. }: &MergedEvent) -> Html {
    let format_field = |name| match event.fields.get(name) {
        Some(Value::String(text)) => text.clone(),
        value => format_option(value),
    };
    let is_poor = |name| event.fields.get(name).and_then(Value::as_f64) < Some(MIN_ACCEPTABLE_MOS);
    let names = [
        "direction",
        "source",
        "destination",
        "duration_s",
        "loss_pct",
        "mean_rtt_ms",
        "max_rtt_ms",
        "uplinks",
    ];
    html! {
        td { (format_time(event.unix_ms)) }
        @for name in names { td { (format_field(name)) } }
        @for name in ["mos", "min_mos"] { td.failing[is_poor(name)] { (format_field(name)) } }
    }
}

fn render_event_row(MergedEvent { hub, event }: &MergedEvent) -> Html {
    html! {
        td { (format_time(event.unix_ms)) }
        td { (hub) }
        td { (event.message) }
        td.text { (format_fields(event)) }
    }
}

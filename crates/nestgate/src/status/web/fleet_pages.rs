//! The overview of sites, groups and the worst shops, and the list of shops.

use std::collections::{BTreeMap, BTreeSet};

use maud::{Html, html};
use nestgate_node::HealthLevel;
use nestgate_policy::{HubEntry, normalize_name};
use nestgate_runtime::admin::http::Request;
use nestgate_wire::Role;

use super::FleetView;
use super::layout::{build_link, render_level, render_page, render_table};
use crate::output::join_items;
use crate::status::fleet::describe_uplink;
use crate::status::render::{describe_state, format_counts, format_option, is_reachable};
use crate::status::{ShopStatus, list_shops};

/// The values of [`ShopStatus::get_level_name`], worst first.
const LEVEL_NAMES: [&str; 6] =
    ["offline", "failing", "unknown", "degraded", "never connected", "healthy"];
const WORST_SHOP_COUNT: usize = 20;
const SHOPS_PER_PAGE: usize = 200;
const REFRESH_INTERVAL_S: u32 = 30;

pub(super) fn render_overview(view: &FleetView) -> Html {
    let shops = list_shops(&view.sample);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for shop in &shops {
        groups.entry(shop.group.unwrap_or_default()).or_default().push(shop);
    }
    let group_rows = groups.iter().map(|(&group, shops)| {
        let releases = shops.iter().filter_map(|shop| shop.get_software_version());
        let releases: Vec<_> = releases.map(|release| format!("on {release}")).collect();
        html! {
            td { a href=(build_link("shops", &[("group", group)])) { (group) } }
            td { (shops.len()) }
            @for level in LEVEL_NAMES { (render_count_cell(shops, level, ("group", group))) }
            td { (format_counts(releases.iter().map(|release| (release.as_str(), 1)))) }
        }
    });
    let mut hubs: Vec<_> = view.sample.fleet.hubs.iter().collect();
    hubs.sort_by_key(|hub| &hub.site);
    let worst = shops.iter().filter(|shop| shop.level != Some(HealthLevel::Healthy));
    let content = html! {
        div.counts {
            @for level in LEVEL_NAMES {
                @let count = shops.iter().filter(|shop| shop.get_level_name() == level).count();
                a.(select_count_class(level, count)) href=(build_link("shops", &[("health", level)])) {
                    b { (count) } (level)
                }
            }
        }
        h2 { "Worst shops" }
        (render_shop_table(worst.take(WORST_SHOP_COUNT), "Every shop is healthy."))
        h2 { "Sites" }
        (render_table(
            "Site|Hub|State|Release|Policy|Connectors|Sent Mbit/s|Active shops|Failing|Degraded",
            hubs.into_iter().map(|hub| render_hub_row(view, hub, &shops)),
            "The policy has no hub.",
        ))
        h2 { "Groups" }
        (render_table(
            "Group|Shops|Offline|Failing|Unknown|Degraded|Never connected|Healthy|Releases",
            group_rows,
            "No shop is enrolled.",
        ))
    };
    render_page(view, "Fleet", Some(REFRESH_INTERVAL_S), content)
}

/// The parameters `name` (a part of it), `group`, `hub` and `health` select shops.
pub(super) fn render_shop_list(view: &FleetView, request: &Request) -> Html {
    let keys = ["name", "group", "hub", "health"];
    let values = keys.map(|key| request.get_parameter(key).unwrap_or_default());
    let [name, group, hub, level] = &values;
    let name = normalize_name(name);
    let mut shops = list_shops(&view.sample);
    shops.retain(|shop| {
        (name.is_empty() || normalize_name(shop.name).contains(&name))
            && (group.is_empty() || shop.is_in_group(group))
            && (hub.is_empty() || shop.hub == Some(hub))
            && (level.is_empty() || shop.get_level_name() == level)
    });
    let filters = keys.into_iter().zip(values.iter().map(String::as_str));
    let filters: Vec<_> = filters.filter(|(_, value)| !value.is_empty()).collect();
    let page_count = shops.len().div_ceil(SHOPS_PER_PAGE).max(1);
    let page = request.get_parameter("page").and_then(|page| page.parse().ok());
    let page = page.unwrap_or(1).clamp(1, page_count);
    let link_page =
        |page: usize| build_link("shops", &[&filters[..], &[("page", &page.to_string())]].concat());
    let content = html! {
        p {
            (shops.len()) " found, worst first"
            @for (key, value) in &filters { " · " (key) ": " (value) }
            " · page " (page) " of " (page_count)
            @if page > 1 { " · " a href=(link_page(page - 1)) { "previous" } }
            @if page < page_count { " · " a href=(link_page(page + 1)) { "next" } }
        }
        (render_shop_table(
            shops.iter().skip((page - 1) * SHOPS_PER_PAGE).take(SHOPS_PER_PAGE),
            "No shop matches.",
        ))
    };
    render_page(view, "Shops", None, content)
}

fn render_hub_row(view: &FleetView, hub: &HubEntry, shops: &[ShopStatus<'_>]) -> Html {
    let mut snapshots = view.sample.snapshots.iter();
    let snapshot = snapshots.find(|it| it.workers.iter().any(|worker| worker.name == hub.name));
    let workers = snapshot.map_or(&[][..], |snapshot| &snapshot.workers);
    let tunnels = workers.iter().flat_map(|worker| &worker.tunnels);
    let legs = tunnels.clone().filter(|it| it.peer_role == Role::Connector && is_reachable(it));
    let rate: f64 = tunnels.flat_map(|tunnel| &tunnel.paths).map(|path| path.delivery_mbit).sum();
    let is_active = |shop: &&ShopStatus<'_>| {
        shop.hub == Some(&hub.name) && shop.level != Some(HealthLevel::Offline)
    };
    let shops: Vec<_> = shops.iter().filter(is_active).collect();
    html! {
        td { (format_option(Some(&hub.site).filter(|site| !site.is_empty()))) }
        td { a href=(build_link("shops", &[("hub", &hub.name)])) { (hub.name) } }
        @if let Some(snapshot) = snapshot {
            td { (describe_state(workers)) }
            td { (snapshot.software_version) }
            td { (format_option(workers.iter().map(|it| it.policy_version).min().flatten())) }
            td { (legs.map(|leg| &leg.peer).collect::<BTreeSet<_>>().len()) }
            td { (format!("{:.1}", rate.abs())) }
            td { (shops.len()) }
            @for level in ["failing", "degraded"] {
                (render_count_cell(&shops, level, ("hub", &hub.name)))
            }
        } @else {
            td.level.offline colspan="8" { "does not answer" }
        }
    }
}

fn render_shop_table<'a>(
    shops: impl Iterator<Item = &'a ShopStatus<'a>>,
    empty_text: &str,
) -> Html {
    let rows = shops.map(|shop| {
        let uplinks =
            shop.health.map(|it| join_items(it.uplinks.iter().map(describe_uplink), ", "));
        html! {
            td { a href=(build_link("shop", &[("name", shop.name)])) { (shop.name) } }
            td { (render_level(shop)) }
            td.text { (shop.describe_faults()) }
            td { (format_option(shop.group)) }
            td { (format_option(shop.hub)) }
            td { (format_option(shop.get_software_version())) }
            td { (shop.describe_voice_loss()) }
            td { (format_option(uplinks)) }
        }
    });
    let header = "Shop|Health|Cause|Group|Hub|Release|Voice loss % up/down|Uplinks (RTT, loss)";
    render_table(header, rows, empty_text)
}

/// The number of `shops` that have `level`, as a link to those that also match `filter`.
fn render_count_cell(shops: &[&ShopStatus<'_>], level: &str, filter: (&str, &str)) -> Html {
    let count = shops.iter().filter(|shop| shop.get_level_name() == level).count();
    let link = build_link("shops", &[filter, ("health", level)]);
    html! { td { a.(select_count_class(level, count)) href=(link) { (count) } } }
}

fn select_count_class(level: &str, count: usize) -> String {
    if count == 0 { "zero".to_owned() } else { level.replace(' ', "-") }
}

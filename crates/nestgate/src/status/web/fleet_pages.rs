//! The overview of sites, groups and the worst shops, and the list of shops.

use std::collections::{BTreeMap, BTreeSet};

use maud::{Html, html};
use nestgate_control::store::build_label_name;
use nestgate_node::HealthLevel;
use nestgate_policy::{HubEntry, normalize_name};
use nestgate_runtime::admin::http::Request;
use nestgate_wire::Role;

use super::FleetView;
use super::layout::{build_link, render_level, render_page, render_table};
use crate::output::join_items;
use crate::status::labels::{
    CARRIER, LEVEL_NAMES, LabelSummary, check_label, has_label, list_label_names,
    summarize_by_label,
};
use crate::status::render::{describe_state, format_counts, format_option, is_reachable};
use crate::status::{ShopStatus, list_shops};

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
    let carriers = summarize_by_label(&shops, CARRIER);
    let content = html! {
        div.counts {
            @for level in LEVEL_NAMES {
                @let count = shops.iter().filter(|shop| shop.get_level_name() == level).count();
                a.(select_count_class(level, count)) href=(build_link("shops", &[("health", level)])) {
                    b { (count) } (level)
                }
            }
        }
        @if carriers.iter().any(|it| it.value.is_some()) {
            h2 { "Carriers" }
            (render_summaries(CARRIER, &carriers, WORST_SHOP_COUNT))
        }
        h2 { "Worst shops" }
        (render_shop_table(worst.take(WORST_SHOP_COUNT), "Every shop is healthy."))
        h2 { "Sites" }
        (render_table(
            "Site|Hub|State|Release|Policy|Connectors|Sent Mbit/s|Active shops|Failing|Degraded",
            hubs.into_iter().map(|hub| render_hub_row(view, hub, &shops)),
            "The policy has no hub.",
        ))
        (render_services(view))
        h2 { "Groups" }
        (render_table(
            "Group|Shops|Offline|Failing|Unknown|Degraded|Never connected|Healthy|Releases",
            group_rows,
            "No shop is enrolled.",
        ))
    };
    render_page(view, "Fleet", Some(REFRESH_INTERVAL_S), content)
}

/// The parameters `name` (a part of it), `group`, `hub`, `health`, and `label` with `value` select shops.
pub(super) fn render_shop_list(view: &FleetView, request: &Request) -> Html {
    let keys = ["name", "group", "hub", "health", "label", "value"];
    let values = keys.map(|key| request.get_parameter(key).unwrap_or_default());
    let [name, group, hub, level, label, value] = &values;
    let name = normalize_name(name);
    let mut shops = list_shops(&view.sample);
    shops.retain(|shop| {
        (name.is_empty() || normalize_name(shop.name).contains(&name))
            && (group.is_empty() || shop.is_in_group(group))
            && (hub.is_empty() || shop.hub == Some(hub))
            && (level.is_empty() || shop.get_level_name() == level)
            && (label.is_empty() || has_label(shop, label, value))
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

/// The parameter `by` names the label.
pub(super) fn render_label_page(view: &FleetView, request: &Request) -> anyhow::Result<Html> {
    let names = list_label_names(&view.sample.fleet);
    let default_name = if names.contains(CARRIER) { CARRIER } else { "group" };
    let name = build_label_name(&request.get_parameter("by").unwrap_or(default_name.to_owned()));
    check_label(&view.sample.fleet, &name, None)?;
    let content = html! {
        p.labels { @for other in names {
            @if other == name { b { (other) } } @else { a href=(build_link("labels", &[("by", other)])) { (other) } }
        } }
        (render_summaries(&name, &summarize_by_label(&list_shops(&view.sample), &name), SHOPS_PER_PAGE))
    };
    Ok(render_page(view, "Labels", Some(REFRESH_INTERVAL_S), content))
}

fn render_summaries(name: &str, summaries: &[LabelSummary<'_>], limit: usize) -> Html {
    let rows = summaries.iter().take(limit).map(|it| {
        let filters = [("label", name), ("value", it.value.unwrap_or_default())];
        html! {
            td.name { a href=(build_link("shops", &filters)) { (it.value.unwrap_or("(none)")) } }
            td { (it.uplink_count) }
            @for (level, count) in [("offline", it.down_count), ("degraded", it.lossy_count), ("degraded", it.full_count)] {
                td.(select_count_class(level, count)) { (count) }
            }
            td { (it.shop_count) }
            @for level in LEVEL_NAMES {
                @let link = build_link("shops", &[filters[0], filters[1], ("health", level)]);
                td { a.(select_count_class(level, it.count_shops(level))) href=(link) { (it.count_shops(level)) } }
            }
        }
    });
    let header = format!(
        "{name}|Uplinks|Down|Lossy|Full|Shops|Offline|Failing|Unknown|Degraded|Never connected|Healthy"
    );
    html! {
        (render_table(&header, rows, "No shop is enrolled."))
        @if summaries.len() > limit { p.note { "The worst " (limit) " of " (summaries.len()) " values." } }
    }
}

/// The tables of services and connectors. A connector is up if any hub reaches it.
fn render_services(view: &FleetView) -> Html {
    let (fleet, hub_count) = (&view.sample.fleet, view.sample.snapshots.len());
    let mut legs = BTreeMap::<&str, (BTreeSet<&str>, f64)>::new();
    for worker in view.sample.snapshots.iter().flat_map(|snapshot| &snapshot.workers) {
        for tunnel in
            worker.tunnels.iter().filter(|it| it.peer_role == Role::Connector && is_reachable(it))
        {
            let (hubs, rate) = legs.entry(&tunnel.peer).or_default();
            hubs.insert(&worker.name);
            *rate += tunnel.paths.iter().map(|path| path.delivery_mbit).sum::<f64>();
        }
    }
    let render_state = |up_count: usize, count: usize| match up_count {
        0 if hub_count == 0 => html! { td.level.unknown { "unknown" } },
        0 => html! { td.level.offline { "down" } },
        _ if up_count < count => html! { td.level.degraded { "degraded" } },
        _ => html! { td.healthy { "up" } },
    };
    let service_rows = fleet.services.iter().map(|service| {
        let up_count =
            service.connectors.iter().filter(|it| legs.contains_key(it.as_str())).count();
        html! {
            td { (service.name) }
            (render_state(up_count, service.connectors.len()))
            td { (up_count) " of " (service.connectors.len()) }
            td.text { (service.connectors.join(", ")) }
            td.text { (join_items(&service.prefixes, " ")) }
        }
    });
    let connector_rows = fleet.connectors.iter().map(|connector| {
        let (up_count, rate) =
            legs.get(connector.name.as_str()).map_or((0, 0.0), |it| (it.0.len(), it.1));
        let services = fleet.services.iter().filter(|it| it.connectors.contains(&connector.name));
        html! {
            td { (connector.name) }
            (render_state(up_count, hub_count))
            td { (format_option(connector.site.as_ref())) }
            td { (up_count) " of " (hub_count) }
            td { (format_option(fleet.acknowledgements.get(&connector.name))) }
            td { (format!("{:.1}", rate.abs())) }
            td.text { (join_items(services.map(|it| &it.name), ", ")) }
        }
    });
    html! {
        h2 { "Services" }
        (render_table("Service|State|Connectors up|Connectors|Prefixes", service_rows, "The policy has no service."))
        h2 { "Connectors" }
        (render_table("Connector|State|Site|Hubs that reach it|Policy|Mbit/s from hubs|Services", connector_rows, "The policy has no connector."))
    }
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
        html! {
            td { a href=(build_link("shop", &[("name", shop.name)])) { (shop.name) } }
            td { (render_level(shop)) }
            td.text { (shop.describe_faults()) }
            td { (format_option(shop.group)) }
            td { (format_option(shop.hub)) }
            td { (format_option(shop.get_software_version())) }
            td { (shop.describe_voice_loss()) }
            td.text { (shop.describe_uplinks()) }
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

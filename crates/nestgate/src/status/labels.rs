//! Groups and selects shops by their labels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use nestgate_control::store::build_label_name;
use nestgate_node::{HealthLevel, UplinkHealth};
use nestgate_policy::is_same_name;
use serde::Serialize;

use super::render::{MAX_FAULT_ROWS, format_option, render_table};
use super::sampler::Fleet;
use super::{ShopStatus, StatusArguments};

/// It stands for the carriers of all of a shop's uplinks.
pub(super) const CARRIER: &str = "carrier";
/// The values of [`ShopStatus::get_level_name`], worst first.
pub(super) const LEVEL_NAMES: [&str; 6] =
    ["offline", "failing", "unknown", "degraded", "never connected", "healthy"];
/// An uplink counts as lossy from this percentage, as in a shop's health.
const LOSSY_PCT: f64 = 2.0;

/// The shops that have one value of a label.
#[derive(Default, Serialize)]
pub(super) struct LabelSummary<'a> {
    /// `None` for the shops that lack the label.
    pub(super) value: Option<&'a str>,
    pub(super) shop_count: usize,
    /// The number of shops with each health.
    pub(super) health: BTreeMap<&'static str, usize>,
    /// Those whose state is known. For a carrier, only its own count.
    pub(super) uplink_count: usize,
    pub(super) down_count: usize,
    pub(super) lossy_count: usize,
    pub(super) full_count: usize,
}

impl LabelSummary<'_> {
    pub(super) fn count_shops(&self, level: &str) -> usize {
        self.health.get(level).copied().unwrap_or_default()
    }

    /// `uplink` is `None` for one of an offline shop that no hub lists.
    fn record_uplink(&mut self, uplink: Option<&UplinkHealth>) {
        let working = uplink.filter(|it| it.is_up);
        self.uplink_count += 1;
        self.down_count += usize::from(working.is_none());
        self.lossy_count += usize::from(working.is_some_and(|it| it.loss_pct >= LOSSY_PCT));
        self.full_count += usize::from(working.is_some_and(|it| it.is_full.contains(&true)));
    }
}

/// Parses `NAME=VALUE`.
pub(super) fn parse_selector(text: &str) -> anyhow::Result<(String, String)> {
    let (name, value) =
        text.split_once('=').context("expected NAME=VALUE, such as region=North")?;
    Ok((build_label_name(name), value.trim().to_owned()))
}

/// The labels of the enrolled shops, with `group`, and with [`CARRIER`] if any uplink has one.
pub(super) fn list_label_names(fleet: &Fleet) -> BTreeSet<&str> {
    let labels = fleet.listings.values().flat_map(|shop| shop.labels.iter());
    let mut names = BTreeSet::from(["group"]);
    labels.for_each(|(name, _)| _ = names.insert(name));
    if names.iter().any(|name| name.ends_with("_carrier")) {
        names.insert(CARRIER);
    }
    names
}

/// Rejects a label or a value that no enrolled shop has, which is probably misspelt.
pub(super) fn check_label(fleet: &Fleet, name: &str, value: Option<&str>) -> anyhow::Result<()> {
    let names = list_label_names(fleet);
    ensure!(
        names.contains(name),
        "no enrolled shop has the label {name:?}; the labels are {names:?}"
    );
    let Some(value) = value.filter(|value| !value.is_empty()) else { return Ok(()) };
    let labels = fleet
        .listings
        .values()
        .flat_map(|it| it.labels.iter().chain([("group", it.group.as_str())]));
    let labels = labels.filter(|it| it.0 == name || name == CARRIER && it.0.ends_with("_carrier"));
    let values = BTreeSet::from_iter(labels.map(|(_, value)| value));
    ensure!(
        values.iter().any(|it| is_same_name(it, value)),
        "no enrolled shop has the {name} {value:?}; its {} values include {:?}",
        values.len(),
        Vec::from_iter(values.iter().take(MAX_FAULT_ROWS))
    );
    Ok(())
}

/// An empty `value` matches the shops that lack the label.
pub(super) fn has_label(shop: &ShopStatus<'_>, name: &str, value: &str) -> bool {
    list_values(shop, name).iter().any(|(it, _)| is_same_name(it.unwrap_or_default(), value))
}

/// One summary for each value of the label `name`. Those with the most faulty uplinks or shops come first.
pub(super) fn summarize_by_label<'a>(
    shops: &[ShopStatus<'a>],
    name: &str,
) -> Vec<LabelSummary<'a>> {
    let mut summaries = BTreeMap::<_, LabelSummary<'_>>::new();
    for shop in shops {
        for (value, uplinks) in list_values(shop, name) {
            let summary = summaries
                .entry(value)
                .or_insert_with(|| LabelSummary { value, ..Default::default() });
            summary.shop_count += 1;
            *summary.health.entry(shop.get_level_name()).or_default() += 1;
            uplinks.into_iter().for_each(|uplink| summary.record_uplink(uplink));
        }
    }
    let mut summaries = Vec::from_iter(summaries.into_values());
    summaries.sort_by_key(|it| {
        let faulty_count = if name == CARRIER { it.down_count + it.lossy_count } else { 0 };
        Reverse((
            faulty_count,
            it.count_shops("offline") + it.count_shops("failing"),
            it.count_shops("degraded"),
        ))
    });
    summaries
}

/// The table of `--by`. Without that option, it has the carriers, if there are any.
pub(super) fn render_label_table(shops: &[ShopStatus<'_>], arguments: &StatusArguments) -> String {
    let name = arguments.by.as_deref().unwrap_or(CARRIER);
    let summaries = summarize_by_label(shops, name);
    if arguments.by.is_none()
        && (arguments.peer.is_some() || summaries.iter().all(|it| it.value.is_none()))
    {
        return String::new();
    }
    let limit = if arguments.all { usize::MAX } else { MAX_FAULT_ROWS };
    let rows = summaries.iter().take(limit).map(|it| {
        let uplink_counts = [it.uplink_count, it.down_count, it.lossy_count, it.full_count];
        let counts = [it.shop_count]
            .into_iter()
            .chain(LEVEL_NAMES.map(|level| it.count_shops(level)))
            .chain(uplink_counts);
        [format_option(it.value)].into_iter().chain(counts.map(|count| count.to_string())).collect()
    });
    let header = format!("{name}|shops|{}|uplinks|down|lossy|full", LEVEL_NAMES.join("|"));
    let table = render_table(&header.to_uppercase(), rows.collect());
    match summaries.len().saturating_sub(limit) {
        0 => table,
        count => format!("{table}\n{count} more values; use --all"),
    }
}

/// The values of the label `name` that `shop` has, each with the uplinks that it covers.
fn list_values<'a>(
    shop: &ShopStatus<'a>,
    name: &str,
) -> Vec<(Option<&'a str>, Vec<Option<&'a UplinkHealth>>)> {
    let mut uplinks = Vec::new();
    if let Some(health) = shop.health {
        uplinks.extend(
            health.uplinks.iter().map(|it| (shop.find_uplink_label(CARRIER, it), Some(it))),
        );
    } else {
        uplinks.extend(
            shop.labels.iter().flat_map(|it| it.iter_carriers()).map(|it| (Some(it), None)),
        );
    }
    let is_known =
        shop.health.is_some() || shop.has_connected && shop.level == Some(HealthLevel::Offline);
    let select_uplinks = |carrier: Option<Option<&str>>| {
        let selected =
            uplinks.iter().filter(|it| is_known && carrier.is_none_or(|carrier| it.0 == carrier));
        selected.map(|it| it.1).collect()
    };
    if name == CARRIER && !uplinks.is_empty() {
        let carriers = BTreeSet::from_iter(uplinks.iter().map(|it| it.0));
        return carriers.into_iter().map(|it| (it, select_uplinks(Some(it)))).collect();
    }
    let value = if name == "group" { shop.group } else { shop.labels.and_then(|it| it.get(name)) };
    vec![(value, select_uplinks(None))]
}

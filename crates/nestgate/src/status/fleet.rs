//! Combines the hubs' answers and the inventory into one state per shop.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use nestgate_control::store::Labels;
use nestgate_node::{Fault, HealthLevel, ShopHealth, UplinkHealth};
use nestgate_policy::is_same_name;
use nestgate_runtime::admin::find_uplink_label;
use nestgate_wire::{PathState, Role, Transport};
use serde::Serialize;

use super::labels::{has_label, render_label_table};
use super::render::{MAX_FAULT_ROWS, format_counts, format_option, render_table};
use super::{Sample, StatusArguments};
use crate::output::join_items;

/// One shop.
#[derive(Default, Serialize)]
pub(crate) struct ShopStatus<'a> {
    pub(crate) name: &'a str,
    /// `None` without the inventory.
    pub(crate) group: Option<&'a str>,
    pub(crate) labels: Option<&'a Labels>,
    /// Whether a hub knows it now, or it has ever acknowledged a policy.
    pub(crate) has_connected: bool,
    /// `None` if the shop may be active on a hub that was not asked, or did not answer.
    pub(crate) level: Option<HealthLevel>,
    /// The active hub, and what it says.
    pub(crate) hub: Option<&'a str>,
    pub(crate) health: Option<&'a ShopHealth>,
    /// Whether `level` would be `Offline` if all hubs had answered, because one lists the shop so.
    #[serde(skip)]
    pub(crate) is_listed_offline: bool,
}

impl<'a> ShopStatus<'a> {
    /// The `carrier` or the `circuit` of one of its uplinks.
    pub(super) fn find_uplink_label(
        &self,
        property: &str,
        uplink: &UplinkHealth,
    ) -> Option<&'a str> {
        find_uplink_label(self.labels?, property, self.health?, uplink)
    }

    pub(super) fn describe_uplinks(&self) -> String {
        let describe = |uplink| match self.find_uplink_label("carrier", uplink) {
            Some(carrier) => format!("{} ({carrier})", describe_uplink(uplink)),
            None => describe_uplink(uplink),
        };
        format_option(self.health.map(|it| join_items(it.uplinks.iter().map(describe), ", ")))
    }

    pub(crate) fn describe_faults(&self) -> String {
        let Some(health) = self.health.filter(|_| self.level != Some(HealthLevel::Offline)) else {
            return match self.level {
                None => "not active on a hub that answered".to_owned(),
                Some(_) if !self.has_connected => "has never reached a hub".to_owned(),
                Some(HealthLevel::Offline) => "reaches no hub".to_owned(),
                Some(_) => "reaches a hub, but is active on none".to_owned(),
            };
        };
        let problem = health.report.as_ref().and_then(|report| report.host_problem.as_ref());
        let uplink_problem = health.report.as_ref().and_then(|it| it.uplink_problem.as_ref());
        let describe_fault = |fault: &Fault| match (fault, problem, uplink_problem) {
            (Fault::HostError | Fault::HostWarning, Some(problem), _) => {
                format!("{fault} ({})", problem.subject)
            }
            (Fault::UplinksRetained, _, Some(cause)) => cause.clone(),
            _ => fault.describe_with_services(&health.missing_services),
        };
        join_items(health.faults.iter().map(describe_fault), "; ")
    }

    pub(super) fn describe_voice_loss(&self) -> String {
        format_option(self.health.map(|health| health.voice_loss))
    }

    pub(super) fn is_in_group(&self, name: &str) -> bool {
        self.group.is_some_and(|group| is_same_name(group, name))
    }

    pub(super) fn get_level_name(&self) -> &'static str {
        match self.level {
            None => "unknown",
            Some(_) if !self.has_connected => "never connected",
            Some(level) => level.as_str(),
        }
    }

    pub(super) fn get_software_version(&self) -> Option<&str> {
        Some(&self.health?.report.as_ref()?.software_version)
    }

    /// Orders by level, then by the worst fault, the highest loss and the lowest RTT. An unknown
    /// shop ranks just above a degraded one, and one that has never connected just above a healthy one.
    fn compute_rank(&self) -> impl Ord + use<> {
        let working = self.health.into_iter().flat_map(|it| &it.uplinks).filter(|it| it.is_up);
        let voice_loss_pct = self.health.map_or(0.0, |health| health.voice_loss_pct);
        let loss_pct = working.clone().map(|it| it.loss_pct).fold(voice_loss_pct, f64::max);
        let rtt_micros = working.map(|uplink| (uplink.rtt_ms * 1e3) as u64).min();
        let fault = self.health.and_then(|health| health.faults.first().copied());
        let level = self.level.or(Some(HealthLevel::Degraded));
        (
            level.filter(|_| self.has_connected).unwrap_or(HealthLevel::Healthy),
            !self.has_connected,
            fault.is_none(),
            Reverse(fault),
            (loss_pct * 10.0) as u32,
            rtt_micros,
        )
    }
}

/// Every shop that is enrolled or that a hub knows, worst first.
pub(crate) fn list_shops(sample: &Sample) -> Vec<ShopStatus<'_>> {
    let level = sample.errors.is_empty().then_some(HealthLevel::Offline);
    let enrolled = sample.fleet.listings.iter().map(|(name, shop)| ShopStatus {
        name,
        group: Some(&shop.group),
        labels: Some(&shop.labels),
        has_connected: sample.fleet.acknowledgements.contains_key(name),
        level,
        ..ShopStatus::default()
    });
    let mut shops: BTreeMap<_, _> = enrolled.map(|shop| (shop.name, shop)).collect();
    for worker in sample.snapshots.iter().flat_map(|snapshot| &snapshot.workers) {
        for tunnel in worker.tunnels.iter().filter(|tunnel| tunnel.peer_role == Role::Shop) {
            let name = tunnel.peer.as_str();
            let unknown = || ShopStatus { name, ..ShopStatus::default() };
            let shop = shops.entry(name).or_insert_with(unknown);
            shop.has_connected = true;
            let is_reachable = tunnel.paths.iter().any(|path| path.state == PathState::Up);
            if shop.health.is_none() && is_reachable {
                shop.level = shop.level.map(|_| HealthLevel::Failing);
            }
            // A hub that the shop has left without notice still lists it.
            if let Some(health) = &tunnel.health
                && shop.health.is_none_or(|known| health.silence_ms < known.silence_ms)
            {
                (shop.level, shop.hub) = (Some(health.get_level()), Some(worker.name.as_str()));
                shop.health = Some(health);
            }
        }
    }
    // A shop that has left a hub can be active on one that did not answer.
    for shop in shops.values_mut().filter(|_| !sample.errors.is_empty()) {
        if shop.level == Some(HealthLevel::Offline) {
            (shop.level, shop.hub, shop.health) = (None, None, None);
            shop.is_listed_offline = true;
        }
    }
    let mut shops: Vec<_> = shops.into_values().collect();
    shops.sort_by_cached_key(|shop| Reverse(shop.compute_rank()));
    shops
}

/// Like [`list_shops`], for the shops with the groups and labels of `arguments`.
pub(super) fn select_shops<'a>(
    sample: &'a Sample,
    arguments: &StatusArguments,
) -> Vec<ShopStatus<'a>> {
    let (mut shops, groups) = (list_shops(sample), &arguments.groups);
    shops.retain(|shop| {
        (groups.names.is_empty() || groups.names.iter().any(|it| shop.is_in_group(it)))
            && arguments.label.iter().all(|(name, value)| has_label(shop, name, value))
    });
    shops
}

/// The summary, the tables of a label, of shops and of their uplinks, and a note about omitted rows.
pub(super) fn render_shops(sample: &Sample, arguments: &StatusArguments) -> [String; 5] {
    let mut shops = select_shops(sample, arguments);
    if shops.is_empty() {
        return Default::default();
    }
    let policies: Vec<_> = shops
        .iter()
        .filter_map(|shop| Some(format!("on policy {}", shop.health?.policy_version?)))
        .collect();
    let releases: Vec<_> = shops
        .iter()
        .filter_map(|shop| Some(format!("on {}", shop.get_software_version()?)))
        .collect();
    let count_names = |names: &[String]| format_counts(names.iter().map(|name| (name.as_str(), 1)));
    let summary = format!(
        "Shops: {}\nVersions: {}; {}",
        format_counts(shops.iter().map(|shop| (shop.get_level_name(), 1))),
        count_names(&releases),
        count_names(&policies),
    );
    let label_table = render_label_table(&shops, arguments);
    shops.retain(|shop| match &arguments.peer {
        Some(name) => is_same_name(name, shop.name),
        None => {
            arguments.all || arguments.worst.is_some() || shop.level != Some(HealthLevel::Healthy)
        }
    });
    let limit = arguments.worst.unwrap_or(if arguments.all { usize::MAX } else { MAX_FAULT_ROWS });
    let note = (arguments.worst.is_none() && shops.len() > limit)
        .then(|| format!("{} more shops; use --all or --worst COUNT", shops.len() - limit));
    let header = "SHOP|HEALTH|HUB|VERSION|POLICY|VOICE LOSS % UP/DOWN|UPLINKS (RTT, LOSS)|CAUSE";
    let is_detailed = arguments.all || arguments.peer.is_some();
    let detailed = shops.iter().take(if is_detailed { limit } else { 0 });
    let uplink_rows = detailed.flat_map(|shop| {
        let uplinks = shop.health.into_iter().flat_map(|health| &health.uplinks);
        uplinks.map(|uplink| {
            [
                &[shop.name.to_owned()],
                &list_plan_cells(uplink)[..],
                &list_circuit_cells(shop, uplink),
            ]
            .concat()
        })
    });
    [
        summary,
        label_table,
        render_table(header, shops.iter().take(limit).map(build_row).collect()),
        render_table(
            "SHOP|UPLINK|KIND|METERED|MONTH MB|BUDGET MB|CAPACITY Mbit/s UP/DOWN|CARRIER|CIRCUIT",
            uplink_rows.collect(),
        ),
        note.unwrap_or_default(),
    ]
}

fn describe_uplink(uplink: &UplinkHealth) -> String {
    let UplinkHealth { kind, rtt_ms, loss_pct, .. } = uplink;
    match uplink.is_up {
        true => format!("{kind} {rtt_ms:.0} ms {loss_pct:.1}%{}", describe_conditions(uplink)),
        false => format!("{kind} down"),
    }
}

/// What follows the figures of a working uplink.
pub(super) fn describe_conditions(uplink: &UplinkHealth) -> String {
    let conditions = [
        (uplink.transport == Transport::Tcp, " over tcp"),
        (uplink.is_full.contains(&true), " full"),
    ];
    conditions.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect()
}

/// The uplink's name, kind and metering, and its month's and its budget's MB.
pub(super) fn list_plan_cells(uplink: &UplinkHealth) -> [String; 5] {
    let usage = uplink.usage.as_ref();
    [
        usage.map_or_else(|| uplink.index.to_string(), |usage| usage.name.clone()),
        uplink.kind.to_string(),
        if uplink.is_metered { "yes" } else { "no" }.to_owned(),
        format_option(usage.map(|usage| format!("{:.1}", usage.used_bytes as f64 / 1e6))),
        format_option(usage.and_then(|usage| Some(usage.budget_bytes? / 1_000_000))),
    ]
}

/// The uplink's capacity, its carrier and its circuit.
pub(super) fn list_circuit_cells(shop: &ShopStatus<'_>, uplink: &UplinkHealth) -> [String; 3] {
    let capacities = uplink
        .capacity_kbit
        .map(|it| format_option(it.map(|kbit| format!("{:.1}", f64::from(kbit) / 1e3))));
    let [carrier, circuit] =
        ["carrier", "circuit"].map(|it| format_option(shop.find_uplink_label(it, uplink)));
    [capacities.join("/"), carrier, circuit]
}

fn build_row(shop: &ShopStatus<'_>) -> Vec<String> {
    vec![
        shop.name.to_owned(),
        shop.get_level_name().to_owned(),
        format_option(shop.hub),
        format_option(shop.get_software_version()),
        format_option(shop.health.and_then(|health| health.policy_version)),
        shop.describe_voice_loss(),
        shop.describe_uplinks(),
        shop.describe_faults(),
    ]
}

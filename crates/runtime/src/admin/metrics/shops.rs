//! The series that a hub exports for each of its active shops, which Prometheus cannot reach
//! behind NAT: seven per shop, and up to eleven per uplink. It exports one more for each enrolled shop.

use std::collections::{HashMap, HashSet};
use std::fmt::Write;

use nestgate_node::{HealthLevel, ShopHealth, Status, TrafficReport, UplinkHealth};
use nestgate_wire::{PathState, Role, Transport};

use super::{Definition, HubFleet, Labels, Metrics, build_label};
use crate::admin::find_uplink_label;

/// A label with more distinct values, such as an address, groups nothing, and is not exported.
const MAX_LABEL_VALUE_COUNT: usize = 256;
const SHOP_COUNTERS: [Definition<TrafficReport, u64>; 2] = [
    ("shop_failed_payments", "Payment connections that failed", |it| it.failed_payment_count),
    ("shop_voice_datagrams", "Voice datagrams from the shop's LAN", |it| it.voice_datagram_count),
];
const UPLINK_GAUGES: [Definition<UplinkHealth, Option<f64>>; 6] = [
    ("shop_uplink_up", "Whether the uplink works", |it| Some(it.is_up.into())),
    ("shop_uplink_tcp", "Whether the uplink uses TCP", |it| {
        it.is_up.then_some((it.transport == Transport::Tcp).into())
    }),
    ("shop_uplink_rtt_seconds", "RTT with queues", |it| it.is_up.then_some(it.rtt_ms / 1e3)),
    ("shop_uplink_loss_ratio", "Recent loss of the worse direction", |it| {
        it.is_up.then_some(it.loss_pct / 100.0)
    }),
    ("shop_uplink_month_bytes", "Bytes in this month", |it| {
        Some(it.usage.as_ref()?.used_bytes as f64)
    }),
    ("shop_uplink_budget_bytes", "Monthly budget", |it| {
        Some(it.usage.as_ref()?.budget_bytes? as f64)
    }),
];

impl Metrics {
    /// Every hub lists every shop, so an offline shop has a series for as long as any hub runs.
    pub(super) fn add_enrollment_metrics(&mut self, fleet: &HubFleet) {
        let Some(roster) = &fleet.roster else { return };
        let names = list_exported_labels(fleet);
        let shops = roster.iter().map(|shop| {
            let labels = fleet.listings.get(&shop.name).into_iter().flat_map(|it| it.labels.iter());
            let labels = labels.filter_map(|(name, value)| {
                Some((names.get(name)?.clone().into(), value.to_owned()))
            });
            let own_labels = [build_label("shop", &shop.name), build_label("group", &shop.group)];
            (own_labels.into_iter().chain(labels).collect(), 1.0)
        });
        self.add_gauge("shop_enrolled", "A shop that has a key in the inventory", f64::max, shops);
        let shops = fleet.never_connected.iter().map(|name| (vec![build_label("shop", name)], 1.0));
        self.add_gauge(
            "shop_never_connected",
            "Its device has never had a policy",
            f64::max,
            shops,
        );
    }

    pub(super) fn add_shop_metrics(&mut self, workers: &[Status], fleet: &HubFleet) {
        let tunnels = workers.iter().flat_map(|worker| &worker.tunnels);
        let standbys = tunnels.clone().filter(|it| {
            it.peer_role == Role::Shop
                && !it.active
                && it.paths.iter().any(|path| path.state == PathState::Up)
        });
        let standbys = standbys.map(|tunnel| (vec![build_label("shop", &tunnel.peer)], 1.0));
        self.add_gauge(
            "shop_standby",
            "The shop reaches this hub, and uses another",
            f64::max,
            standbys,
        );
        let shops: Vec<(Labels, &ShopHealth)> = tunnels
            .filter_map(|tunnel| {
                Some((vec![build_label("shop", &tunnel.peer)], tunnel.health.as_ref()?))
            })
            .collect();
        if shops.is_empty() {
            return;
        }
        let levels = shops
            .iter()
            .map(|(labels, health)| (labels.clone(), f64::from(health.get_level() as u8)));
        self.add_gauge(
            "shop_health",
            "0 healthy, 1 degraded, 2 failing, 3 offline",
            f64::min,
            levels,
        );
        let silences =
            shops.iter().map(|(labels, health)| (labels.clone(), health.silence_ms as f64 / 1e3));
        self.add_gauge("shop_silence_seconds", "Time since the last packet", f64::min, silences);
        // A shop that has left for another hub without notice looks offline here.
        let online = shops.iter().filter(|(_, health)| health.get_level() != HealthLevel::Offline);
        let faults = online.clone().flat_map(|(labels, health)| {
            health.faults.iter().filter_map(|fault| {
                let name = serde_json::to_value(fault).ok()?;
                Some(([&labels[..], &[build_label("fault", name.as_str()?)]].concat(), 1.0))
            })
        });
        self.add_gauge("shop_fault", "Why the shop is not healthy", f64::max, faults);
        let services = online.clone().flat_map(|(labels, health)| {
            let names = health.missing_services.iter();
            names.map(|name| ([&labels[..], &[build_label("service", name)]].concat(), 1.0))
        });
        self.add_gauge(
            "shop_missing_service",
            "Neither shop nor hub reaches it",
            f64::max,
            services,
        );
        let losses = online.clone().flat_map(|(labels, health)| {
            let voice_loss = health.voice_loss;
            [("up", voice_loss.up_pct), ("down", voice_loss.down_pct)].map(
                |(direction, loss_pct)| {
                    (
                        [&labels[..], &[build_label("direction", direction)]].concat(),
                        loss_pct / 100.0,
                    )
                },
            )
        });
        self.add_gauge(
            "shop_voice_loss_ratio",
            "Recent voice that was not delivered",
            f64::max,
            losses,
        );
        let reports = online.filter_map(|(labels, health)| Some((labels, health.report.as_ref()?)));
        let versions = reports.clone().map(|(labels, report)| {
            ([&labels[..], &[build_label("version", &report.software_version)]].concat(), 1.0)
        });
        self.add_gauge("shop_version", "The release that the shop runs", f64::max, versions);
        for (name, help, read_value) in SHOP_COUNTERS {
            self.add_counter(
                name,
                help,
                reports.clone().map(|(labels, it)| (labels.clone(), read_value(it) as f64)),
            );
        }
        let uplinks = shops.iter().flat_map(|(labels, health)| {
            let listing = fleet.listings.get(&labels[0].1);
            health.uplinks.iter().map(move |uplink| {
                let carrier =
                    listing.and_then(|it| find_uplink_label(&it.labels, "carrier", health, uplink));
                let own_labels =
                    [build_label("uplink", uplink.index), build_label("kind", uplink.kind)];
                let labels = labels.iter().cloned().chain(own_labels);
                (Vec::from_iter(labels.chain(carrier.map(|it| build_label("carrier", it)))), uplink)
            })
        });
        for (name, help, read_value) in UPLINK_GAUGES {
            let samples =
                uplinks.clone().filter_map(|(labels, it)| Some((labels, read_value(it)?)));
            self.add_gauge(name, help, f64::max, samples);
        }
        let directions = uplinks.clone().flat_map(|(labels, uplink)| {
            let states = ["up", "down"].into_iter().zip(uplink.is_full).zip(uplink.capacity_kbit);
            states.filter_map(move |((direction, is_full), capacity_kbit)| {
                let capacity = f64::from(capacity_kbit?) * 1e3;
                Some((
                    [&labels[..], &[build_label("direction", direction)]].concat(),
                    capacity,
                    is_full,
                ))
            })
        });
        let capacities = directions.clone().map(|(labels, capacity, _)| (labels, capacity));
        self.add_gauge(
            "shop_uplink_capacity_bits_per_second",
            "Rate when it was last full",
            f64::max,
            capacities,
        );
        let states = directions.map(|(labels, _, is_full)| (labels, f64::from(is_full)));
        self.add_gauge("shop_uplink_full", "Whether it has a standing queue", f64::max, states);
        let bytes = uplinks.map(|(labels, uplink)| (labels, uplink.byte_count as f64));
        self.add_counter("shop_uplink_bytes", "IP bytes in both directions", bytes);
    }
}

/// The Prometheus name of each label that is exported. That has only ASCII letters, digits and `_`.
fn list_exported_labels(fleet: &HubFleet) -> HashMap<&str, String> {
    let mut values = HashMap::<_, HashSet<_>>::new();
    for (name, value) in fleet.listings.values().flat_map(|listing| listing.labels.iter()) {
        values.entry(name).or_default().insert(value);
    }
    values.retain(|_, values| values.len() <= MAX_LABEL_VALUE_COUNT);
    // No label's name has two `_` in a row, so the escaped names are distinct.
    let escape_name = |name: &str| {
        name.chars().fold("label_".to_owned(), |mut text, character| {
            match character.is_ascii() {
                true => text.push(character),
                false => _ = write!(text, "__{:x}_", u32::from(character)),
            }
            text
        })
    };
    values.into_keys().map(|name| (name, escape_name(name))).collect()
}

//! Prometheus metrics. Only a hub's `shop_` series grow with the fleet, and none with its flows.

mod shops;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use nestgate_node::{ClassCounters, PathStatus, ServiceConnector, Status};
use nestgate_policy::Roster;
use nestgate_wire::{Class, Role, Transport};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::Snapshot;
use crate::health::Subject;

type Labels = Vec<(Cow<'static, str>, String)>;
type Sample = (Labels, f64);
/// The name of a metric, its help text, and the function that reads its value.
type Definition<T, Value> = (&'static str, &'static str, fn(&T) -> Value);

const CLASS_COUNTERS: [Definition<ClassCounters, f64>; 8] = [
    ("flows_opened", "Flows opened from either side", |c| c.flows_opened as f64),
    ("flows_reset", "Flows that ended with a reset", |c| c.flows_reset as f64),
    ("stream_accepted_bytes", "Bytes taken from applications", |c| c.stream_bytes_accepted as f64),
    ("stream_delivered_bytes", "Bytes given to applications", |c| c.stream_bytes_delivered as f64),
    ("stream_duplicated_bytes", "Bytes that arrived twice", |c| c.stream_bytes_duplicated as f64),
    ("stream_reinjected_bytes", "Bytes resent after a fault", |c| c.stream_bytes_reinjected as f64),
    ("backpressure_seconds", "Time that streams waited", |c| c.backpressure_micros as f64 / 1e6),
    ("routed_dropped_packets", "Routed packets dropped from a queue", |c| {
        c.routed_packets_dropped as f64
    }),
];
const PATH_MAXIMA: [Definition<PathStatus, f64>; 3] = [
    ("path_base_rtt_seconds", "Largest RTT with empty queues", |path| path.base_rtt_ms / 1e3),
    ("path_queue_delay_seconds", "Largest one-way queue delay", |path| path.queue_delay_ms / 1e3),
    ("path_loss_ratio", "Largest recent packet loss", |path| path.loss_pct / 100.0),
];
const PATH_SUMS: [Definition<PathStatus, f64>; 4] = [
    ("path_delivery_bits_per_second", "Rate arriving at peers", |path| path.delivery_mbit * 1e6),
    ("path_capacity_bits_per_second", "Capacity, where it is known", |path| {
        path.capacity_mbit.unwrap_or(0.0) * 1e6
    }),
    ("tcp_paths", "Paths that use TCP", |path| f64::from(path.transport == Transport::Tcp)),
    ("realtime_paths", "Paths fast enough for voice", |path| f64::from(path.realtime_capable)),
];

/// What a hub knows about the whole fleet. It is empty in other gateways.
#[derive(Default)]
pub(super) struct HubFleet {
    pub(super) site: Option<String>,
    pub(super) roster: Option<Arc<Roster>>,
    pub(super) listings: Arc<BTreeMap<String, super::ShopListing>>,
    /// The names of the enrolled shops that have never connected.
    pub(super) never_connected: Vec<String>,
    /// Each worker's items.
    pub(super) connectors: Vec<ServiceConnector>,
}

/// Renders the OpenMetrics text format.
pub(super) fn encode_metrics(snapshot: &Snapshot, fleet: &HubFleet) -> String {
    let mut metrics = Metrics(Registry::with_prefix("nestgate"));
    metrics.add_gateway_metrics(snapshot);
    metrics.add_breakout_metrics(snapshot);
    metrics.add_health_metrics(snapshot);
    metrics.add_tunnel_metrics(&snapshot.workers);
    metrics.add_traffic_metrics(&snapshot.workers);
    metrics.add_shop_metrics(&snapshot.workers, fleet);
    metrics.add_topology_metrics(&snapshot.workers, fleet);
    metrics.add_enrollment_metrics(fleet);
    let mut text = String::new();
    encode(&mut text, &metrics.0).expect("a String accepts every write");
    text
}

struct Metrics(Registry);

impl Metrics {
    fn add_gateway_metrics(&mut self, Snapshot { workers, uplinks, .. }: &Snapshot) {
        let read_workers =
            |read: fn(&Status) -> f64| workers.iter().map(move |w| (vec![], read(w)));
        let identities = workers.iter().map(|worker| {
            (
                vec![
                    build_label("role", worker.role),
                    build_label("version", env!("CARGO_PKG_VERSION")),
                ],
                1.0,
            )
        });
        self.add_gauge("workers", "Worker threads", add_values, identities);
        let versions = read_workers(|worker| worker.policy_version.map_or(0.0, |v| v.0 as f64));
        self.add_gauge("policy_version", "Policy in force; 0 before the first", f64::min, versions);
        let is_draining = read_workers(|worker| f64::from(worker.draining));
        self.add_gauge("draining", "Whether a drain has begun", f64::max, is_draining);
        let switches = read_workers(|worker| worker.hub_switch_count as f64);
        self.add_counter("hub_switches", "Changes of the active hub", switches);
        let uplinks = uplinks
            .iter()
            .enumerate()
            .filter(|(_, usage)| !usage.name.is_empty())
            .map(|(index, usage)| (vec![build_label("uplink", index)], usage));
        let used = uplinks.clone().map(|(labels, usage)| (labels, usage.used_bytes as f64));
        self.add_gauge("uplink_used_bytes", "Bytes in this month", add_values, used);
        let budgets =
            uplinks.filter_map(|(labels, usage)| Some((labels, usage.budget_bytes? as f64)));
        self.add_gauge("uplink_budget_bytes", "Monthly budget", add_values, budgets);
    }

    /// With these, the alerts attribute a gateway's silence to its site or to its services.
    fn add_topology_metrics(&mut self, workers: &[Status], fleet: &HubFleet) {
        let build_site = |site: &Option<String>| build_label("site", site.as_deref().unwrap_or(""));
        let identity = workers.first().map(|it| {
            (
                vec![
                    build_label("gateway", &it.name),
                    build_label("role", it.role),
                    build_site(&fleet.site),
                ],
                1.0,
            )
        });
        self.add_gauge("gateway", "Its name, and a hub's site", f64::max, identity.into_iter());
        let connectors = fleet.connectors.iter().map(|it| {
            let names =
                [build_label("service", &it.service), build_label("connector", &it.connector)];
            ([&names[..], &[build_site(&it.site)]].concat(), f64::from(it.is_up))
        });
        self.add_gauge("service_connector_up", "Whether the hub reaches it", f64::max, connectors);
    }

    fn add_breakout_metrics(&mut self, snapshot: &Snapshot) {
        let samples = snapshot.breakout.iter().flat_map(|status| {
            ["up", "down"].into_iter().zip(status.bytes).map(|(direction, bytes)| {
                let labels =
                    [build_label("uplink", status.uplink), build_label("direction", direction)];
                (labels.into(), bytes as f64)
            })
        });
        self.add_counter("breakout_bytes", "IP bytes to and from the internet", samples);
    }

    fn add_health_metrics(&mut self, snapshot: &Snapshot) {
        let problems = Subject::ALL.iter().map(|subject| {
            let exists = snapshot.problems.iter().any(|problem| problem.subject == subject.name);
            (vec![build_label("subject", subject.name)], f64::from(exists))
        });
        self.add_gauge("problem", "Whether the operator must act", f64::max, problems);
        let dropped = [(vec![], snapshot.dropped_log_line_count as f64)].into_iter();
        self.add_counter("dropped_log_lines", "Lines that a log did not accept", dropped);
    }

    fn add_tunnel_metrics(&mut self, workers: &[Status]) {
        let mut paths = Vec::new();
        for worker in workers {
            for tunnel in worker.tunnels.iter().filter(|tunnel| tunnel.active) {
                for path in &tunnel.paths {
                    let kind = path.kind.map_or("none", |kind| kind.as_str());
                    let mut labels =
                        vec![build_label("peer_role", tunnel.peer_role), build_label("kind", kind)];
                    labels.extend(
                        (worker.role == Role::Shop).then(|| build_label("uplink", path.index)),
                    );
                    paths.push((labels, path));
                }
            }
        }
        let tunnels = workers.iter().flat_map(|worker| &worker.tunnels).map(|tunnel| {
            (
                vec![
                    build_label("peer_role", tunnel.peer_role),
                    build_label("active", tunnel.active),
                ],
                1.0,
            )
        });
        self.add_gauge("tunnels", "Outer tunnels", add_values, tunnels);
        let states = paths.iter().map(|(labels, path)| {
            (labels.iter().cloned().chain([build_label("state", path.state)]).collect(), 1.0)
        });
        self.add_gauge("paths", "Paths of active tunnels", add_values, states);
        let groups =
            [(&PATH_MAXIMA[..], f64::max as fn(f64, f64) -> f64), (&PATH_SUMS, add_values)];
        for (definitions, combine) in groups {
            for (name, help, read_value) in definitions {
                let samples = paths.iter().map(|(labels, path)| (labels.clone(), read_value(path)));
                self.add_gauge(name, help, combine, samples);
            }
        }
        let drops = workers.iter().flat_map(|worker| super::list_drops(&worker.drops));
        let drops = drops.map(|(cause, count)| (vec![build_label("cause", cause)], count as f64));
        self.add_counter("dropped_packets", "Tunnel packets dropped", drops);
    }

    fn add_traffic_metrics(&mut self, workers: &[Status]) {
        let sessions = workers.iter().flat_map(|worker| &worker.sessions);
        let states = sessions
            .clone()
            .map(|session| (vec![build_label("connected", session.connected)], 1.0));
        self.add_gauge("sessions", "Inner sessions", add_values, states);
        let flows = sessions.map(|session| (vec![], session.flow_count as f64));
        self.add_gauge("flows", "Open flows", add_values, flows);
        let edges = workers.iter().filter(|worker| worker.role != Role::Hub);
        let classes = edges.flat_map(|worker| Class::ALL.into_iter().zip(&worker.classes));
        for (name, help, read_value) in CLASS_COUNTERS {
            let samples = classes
                .clone()
                .map(|(class, c)| (vec![build_label("class", class)], read_value(c)));
            self.add_counter(name, help, samples);
        }
        let datagrams = classes.flat_map(|(class, counters)| {
            super::list_datagram_outcomes(counters).map(|(outcome, count)| {
                (vec![build_label("class", class), build_label("outcome", outcome)], count as f64)
            })
        });
        self.add_counter("datagrams", "Datagrams from local applications", datagrams);
    }

    /// Registers a gauge. `combine` merges the samples that have the same labels.
    fn add_gauge(
        &mut self,
        name: &str,
        help: &str,
        combine: fn(f64, f64) -> f64,
        samples: impl Iterator<Item = Sample>,
    ) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in samples {
            let previous = family.get(&labels).map(|gauge| gauge.get());
            family
                .get_or_create(&labels)
                .set(previous.map_or(value, |other| combine(other, value)));
        }
        self.0.register(name, help, family);
    }

    fn add_counter(&mut self, name: &str, help: &str, samples: impl Iterator<Item = Sample>) {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        for (labels, value) in samples {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }
}

fn add_values(first: f64, second: f64) -> f64 {
    first + second
}

fn build_label(name: &'static str, value: impl ToString) -> (Cow<'static, str>, String) {
    (name.into(), value.to_string())
}

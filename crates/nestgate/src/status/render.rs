//! The tables of `nestgate status`.

use std::collections::{BTreeMap, BTreeSet};

use nestgate_node::{ClassCounters, PathStatus, Status, TunnelStatus};
use nestgate_runtime::admin::{Snapshot, list_datagram_outcomes, list_drops};
use nestgate_wire::{Class, Impairment, PathState, Role};

use super::fleet::render_shops;
use super::{Sample, StatusArguments};
use crate::output::format_table;

/// The most rows of a table without `--all`.
pub(super) const MAX_FAULT_ROWS: usize = 40;

type Row = Vec<String>;

pub(super) fn render_sample(
    sample: &Sample,
    previous: Option<&Sample>,
    arguments: &StatusArguments,
) -> String {
    let gateways = sample.snapshots.iter().filter(|snapshot| !snapshot.workers.is_empty());
    let mut sections = vec![
        render_table(
            "GATEWAY|ROLE|STATE|VERSION|POLICY|ACTIVE PEERS|STANDBY|SESSIONS|FLOWS|SENT Mbit/s|HUB SWITCHES|DROPPED PACKETS",
            gateways.clone().map(build_gateway_row).collect(),
        ),
        render_problems(gateways.clone()),
    ];
    sections.extend(render_shops(sample, arguments));
    sections.extend(render_paths(&sample.snapshots, arguments));
    for snapshot in gateways.filter(|snapshot| snapshot.workers[0].role != Role::Hub) {
        let earlier = previous.and_then(|previous| {
            let has_name = |other: &&Snapshot| {
                other.workers.iter().any(|w| w.name == snapshot.workers[0].name)
            };
            Some((
                previous.snapshots.iter().find(has_name)?,
                (sample.time - previous.time).as_secs_f64(),
            ))
        });
        sections.extend([
            render_site(&snapshot.workers[0]),
            render_sessions(snapshot),
            render_classes(snapshot, earlier),
            render_budgets(snapshot),
            render_breakout(snapshot),
        ]);
    }
    sections.retain(|section| !section.is_empty());
    sections.iter().map(|section| format!("{section}\n")).collect::<Vec<_>>().join("\n")
}

fn build_gateway_row(Snapshot { workers, software_version, .. }: &Snapshot) -> Row {
    let tunnels = || workers.iter().flat_map(|worker| &worker.tunnels);
    let sessions = || workers.iter().flat_map(|worker| &worker.sessions);
    let count_peers = |is_active| {
        let selected =
            tunnels().filter(|tunnel| tunnel.active == is_active && is_reachable(tunnel));
        selected.map(|tunnel| &tunnel.peer).collect::<BTreeSet<_>>().len()
    };
    let version = workers.iter().map(|worker| worker.policy_version).min().flatten();
    let rate: f64 = tunnels().flat_map(|tunnel| &tunnel.paths).map(|path| path.delivery_mbit).sum();
    vec![
        workers[0].name.clone(),
        workers[0].role.to_string(),
        describe_state(workers).to_owned(),
        software_version.clone(),
        format_option(version),
        count_peers(true).to_string(),
        count_peers(false).to_string(),
        format!(
            "{}/{}",
            sessions().filter(|session| session.connected).count(),
            sessions().count()
        ),
        sessions().map(|session| session.flow_count).sum::<usize>().to_string(),
        format!("{:.1}", rate.abs()),
        workers.iter().map(|worker| worker.hub_switch_count).sum::<u64>().to_string(),
        format_counts(workers.iter().flat_map(|worker| list_drops(&worker.drops))),
    ]
}

pub(super) fn describe_state(workers: &[Status]) -> &'static str {
    if workers.iter().any(|worker| worker.draining) {
        "draining"
    } else if workers.iter().any(|worker| worker.policy_version.is_none()) {
        "waiting for the policy"
    } else {
        "running"
    }
}

/// Empty unless the worker is a shop with several sites.
fn render_site(Status { name, site, .. }: &Status) -> String {
    let rows = site.iter().filter(|site| site.ranking.len() > 1).map(|site| {
        vec![name.clone(), site.home.clone(), site.reason.to_string(), site.describe_ranking()]
    });
    render_table("GATEWAY|SITE|REASON|ORDER OF SITES", rows.collect())
}

fn render_problems<'a>(snapshots: impl Iterator<Item = &'a Snapshot>) -> String {
    let rows = snapshots.flat_map(|snapshot| {
        let name = &snapshot.workers[0].name;
        snapshot
            .problems
            .iter()
            .map(|it| vec![name.clone(), it.subject.clone(), it.description.clone()])
    });
    render_table("GATEWAY|PROBLEM|DESCRIPTION", rows.collect())
}

fn render_paths(snapshots: &[Snapshot], arguments: &StatusArguments) -> [String; 2] {
    let mut rows = Vec::new();
    for Snapshot { workers, uplinks, .. } in snapshots {
        for (worker, tunnel) in workers.iter().flat_map(|w| w.tunnels.iter().map(move |t| (w, t))) {
            let is_listed = match &arguments.peer {
                Some(name) => nestgate_policy::is_same_name(name, &tunnel.peer),
                None => {
                    arguments.all
                        || worker.role != Role::Hub
                        || tunnel.peer_role != Role::Shop && has_fault(tunnel)
                }
            };
            for path in tunnel.paths.iter().filter(|_| is_listed) {
                let name = uplinks.get(path.index).map(|uplink| uplink.name.clone());
                let name = name.unwrap_or_else(|| format_option(path.kind));
                rows.push(build_path_row(worker, tunnel, name, path));
            }
        }
    }
    let omitted_count = if arguments.all { 0 } else { rows.len().saturating_sub(MAX_FAULT_ROWS) };
    rows.truncate(rows.len() - omitted_count);
    let header = "GATEWAY|PEER|UPLINK|STATE|RTT ms|QUEUE/BUDGET ms|Mbit/s|CAPACITY|LOSS %|MTU|TRANSPORT|REASON";
    let note =
        (omitted_count > 0).then(|| format!("{omitted_count} more rows; use --all or --peer NAME"));
    [render_table(header, rows), note.unwrap_or_default()]
}

fn build_path_row(
    worker: &Status,
    tunnel: &TunnelStatus,
    uplink: String,
    path: &PathStatus,
) -> Row {
    let reason = match path.state {
        PathState::Connecting => "no packet is acknowledged yet",
        PathState::SendFailed => "packets arrive, but the peer receives none",
        PathState::Silent => "nothing arrives from the peer",
        PathState::Up if tunnel.active && !path.realtime_capable => {
            "too slow for real-time traffic"
        }
        PathState::Up => match path.impairment {
            None => "",
            Some(Impairment::Congested) => "other traffic keeps a queue",
            Some(Impairment::Lossy) => "loses packets",
            Some(Impairment::Unsteady) => "stalls often",
            Some(Impairment::HubLossy) => "the hub loses packets",
            Some(Impairment::HubDropsLargePackets) => "the hub drops large packets",
            Some(Impairment::HubStalls) => "the hub's process freezes",
        },
    };
    vec![
        worker.name.clone(),
        format!("{}{}", tunnel.peer, if tunnel.active { "" } else { " (standby)" }),
        uplink,
        path.state.to_string(),
        format!("{:.1}", path.base_rtt_ms),
        format!("{:.1}/{:.0}", path.queue_delay_ms, path.queue_budget_ms),
        format!("{:.2}", path.delivery_mbit),
        format_option(path.capacity_mbit.map(|capacity| format!("{capacity:.1}"))),
        format!("{:.1}", path.loss_pct),
        path.mtu.to_string(),
        path.transport.to_string(),
        reason.to_owned(),
    ]
}

/// A shop's sessions. A connector has one per shop, which only `--json` lists.
fn render_sessions(snapshot: &Snapshot) -> String {
    let shops = snapshot.workers.iter().filter(|worker| worker.role == Role::Shop);
    let rows = shops.flat_map(|worker| &worker.sessions).map(|session| {
        let get_uplink = |class: Class| {
            format_option(
                session.pinned_paths[class as usize]
                    .and_then(|index| Some(&snapshot.uplinks.get(index)?.name)),
            )
        };
        vec![
            session.peer.clone(),
            format_option(session.hub.as_ref()),
            if session.connected { "connected" } else { "disconnected" }.to_owned(),
            session.flow_count.to_string(),
            get_uplink(Class::Payment),
            get_uplink(Class::Voice),
            format_option(
                session
                    .age_bound_ms
                    .map(|bound| format!("{bound:.0} ({})", session.age_bound_source)),
            ),
        ]
    });
    render_table("CONNECTOR|HUB|STATE|FLOWS|PAYMENTS ON|VOICE ON|AGE BOUND ms", rows.collect())
}

/// `earlier` is a snapshot of the same gateway, and its age in seconds.
fn render_classes(snapshot: &Snapshot, earlier: Option<(&Snapshot, f64)>) -> String {
    let build_row = |class: Class| {
        let sum_counter = |snapshot: &Snapshot, read: fn(&ClassCounters) -> u64| -> u64 {
            snapshot.workers.iter().map(|worker| read(&worker.classes[class as usize])).sum()
        };
        let format_rate = |read, scale: f64| {
            format_option(earlier.map(|(earlier, seconds)| {
                let increase =
                    sum_counter(snapshot, read).saturating_sub(sum_counter(earlier, read));
                format!("{:.2}", increase as f64 * scale / seconds)
            }))
        };
        let workers = snapshot.workers.iter();
        vec![
            class.to_string(),
            format_rate(|counters| counters.stream_bytes_accepted, 8e-6),
            format_rate(|counters| counters.stream_bytes_delivered, 8e-6),
            format_rate(|counters| counters.datagrams_delivered, 1.0),
            format!(
                "{:.1}",
                sum_counter(snapshot, |counters| counters.backpressure_micros) as f64 / 1e6
            ),
            sum_counter(snapshot, |counters| counters.flows_opened).to_string(),
            sum_counter(snapshot, |counters| counters.flows_reset).to_string(),
            format_counts(workers.flat_map(|w| list_datagram_outcomes(&w.classes[class as usize]))),
        ]
    };
    let header = "CLASS|OUT Mbit/s|IN Mbit/s|DATAGRAMS/s|BACKPRESSURE s|OPENED|RESET|DATAGRAMS";
    render_table(header, Class::ALL.map(build_row).into())
}

fn render_budgets(snapshot: &Snapshot) -> String {
    let rows = snapshot.uplinks.iter().filter_map(|usage| {
        let shed_classes = &Class::ALL[usage.get_lowest_class() as usize + 1..];
        Some(vec![
            usage.name.clone(),
            format!("{:.1}", usage.used_bytes as f64 / 1e6),
            (usage.budget_bytes? / 1_000_000).to_string(),
            shed_classes.iter().map(|class| class.as_str()).collect::<Vec<_>>().join(", "),
        ])
    });
    render_table("UPLINK|MONTH MB|BUDGET MB|SHED", rows.collect())
}

fn render_breakout(snapshot: &Snapshot) -> String {
    let rows = snapshot.breakout.iter().filter_map(|status| {
        let name = snapshot.uplinks.get(status.uplink)?.name.clone();
        let figures = status.bytes.map(|it| it as f64 / 1e6).into_iter().chain(status.limits_mbit);
        let figures = figures.map(|figure| format!("{figure:.1}"));
        Some([name, status.flow_count.to_string()].into_iter().chain(figures).collect())
    });
    let header = "BREAKOUT|FLOWS|UP MB|DOWN MB|UP LIMIT Mbit/s|DOWN LIMIT Mbit/s";
    render_table(header, rows.collect())
}

pub(super) fn is_reachable(tunnel: &TunnelStatus) -> bool {
    tunnel.paths.iter().any(|path| path.state == PathState::Up)
}

fn has_fault(tunnel: &TunnelStatus) -> bool {
    tunnel.paths.iter().any(|path| path.state != PathState::Up)
}

/// Without rows the result is empty.
pub(super) fn render_table(header: &str, rows: Vec<Row>) -> String {
    if rows.is_empty() { String::new() } else { format_table(header, rows) }
}

/// Sums the counts per name, and lists those above 0.
pub(super) fn format_counts<'a>(counts: impl Iterator<Item = (&'a str, u64)>) -> String {
    let mut totals = BTreeMap::<_, u64>::new();
    counts
        .filter(|(_, count)| *count > 0)
        .for_each(|(name, count)| *totals.entry(name).or_default() += count);
    let parts: Vec<_> = totals.iter().map(|(name, count)| format!("{count} {name}")).collect();
    format_option((!parts.is_empty()).then(|| parts.join(", ")))
}

pub(super) fn format_option(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

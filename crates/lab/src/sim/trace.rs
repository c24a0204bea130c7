//! A CSV trace of the gateways' estimates for each path, beside the link's true state.

use std::fs::File;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_node::{DirectedLoss, PathStatus, SessionStatus, Status};
use nestgate_wire::{Class, PathState, Role, Timestamp};
use serde::Serialize;

use super::TraceOptions;
use super::engine::World;
use crate::scenario::{Direction, Plan};

pub(super) struct StatusTrace {
    writer: csv::Writer<File>,
    shops: Vec<usize>,
    pub(super) interval: Duration,
}

/// One direction of one uplink. Path columns come from the shop (up) or its active hub (down),
/// session columns from the shop or its connectors, `health_` columns from the active hub's view of
/// the shop, and `link_` columns from the link model.
#[derive(Serialize)]
struct Row<'a> {
    time_s: f64,
    shop: usize,
    direction: Direction,
    path: usize,
    hub: Option<&'a str>,
    link_mbit: f64,
    link_queue_ms: f64,
    rate_mbit: f64,
    state: Option<PathState>,
    delivery_mbit: Option<f64>,
    capacity_mbit: Option<f64>,
    queue_delay_ms: Option<f64>,
    queue_budget_ms: Option<f64>,
    base_rtt_ms: Option<f64>,
    loss_pct: Option<f64>,
    mtu: Option<u16>,
    realtime_capable: Option<bool>,
    pinned_classes: String,
    health_rtt_ms: Option<f64>,
    health_loss_pct: Option<f64>,
    health_voice_loss_pct: Option<f64>,
    health_bytes: Option<u64>,
    health_failed_payments: Option<u64>,
}

impl StatusTrace {
    pub(super) fn create(plan: &Plan, options: &TraceOptions) -> anyhow::Result<Self> {
        let shop_count = plan.shops.len();
        let are_shops_valid = options.shops.iter().all(|&shop| shop < shop_count);
        ensure!(are_shops_valid, "a traced shop index must be below {shop_count}");
        ensure!(!options.interval.is_zero(), "the trace interval must be above 0");
        let writer = csv::Writer::from_path(&options.path)
            .with_context(|| format!("cannot create {}", options.path.display()))?;
        Ok(Self { writer, shops: options.shops.clone(), interval: options.interval })
    }

    pub(super) fn sample(&mut self, world: &mut World, now: Timestamp) -> anyhow::Result<()> {
        let datacenter: Vec<_> =
            world.datacenter.iter_mut().filter_map(|node| node.get_status(now)).collect();
        for &shop in &self.shops {
            let node = &mut world.shops[shop];
            let Some(status) = node.get_status(now) else { continue };
            let up_tunnel = status.tunnels.iter().find(|tunnel| tunnel.active);
            let hub = up_tunnel.map(|tunnel| tunnel.peer.as_str());
            let down_tunnel = (datacenter.iter().filter(|other| Some(other.name.as_str()) == hub))
                .flat_map(|hub| &hub.tunnels)
                .find(|tunnel| tunnel.peer == status.name);
            for (direction, tunnel) in Direction::ALL.into_iter().zip([up_tunnel, down_tunnel]) {
                let sessions = list_sessions(&status, &datacenter, direction);
                let health = down_tunnel.and_then(|tunnel| tunnel.health.as_ref());
                let get_loss_pct =
                    |loss: DirectedLoss| round([loss.up_pct, loss.down_pct][direction as usize]);
                for (index, uplink) in node.interfaces.uplinks.iter().enumerate() {
                    let path = tunnel.and_then(|t| t.paths.iter().find(|path| path.index == index));
                    let get = |field: fn(&PathStatus) -> f64| path.map(|path| round(field(path)));
                    let queue = &uplink.queues[direction as usize];
                    let capacity_bytes = queue.get_capacity().get_bytes(now, now + self.interval);
                    let is_pinned = |class: &Class| {
                        sessions.iter().any(|s| s.pinned_paths[*class as usize] == Some(index))
                    };
                    let pinned = Class::ALL.into_iter().filter(is_pinned).map(Class::as_str);
                    let uplink_health = health.and_then(|health| health.uplinks.get(index));
                    self.writer.serialize(Row {
                        time_s: round(world.plan.scenario.run.to_seconds(now)),
                        shop,
                        direction,
                        path: index,
                        hub,
                        link_mbit: round(capacity_bytes * 8e-6 / self.interval.as_secs_f64()),
                        link_queue_ms: round(queue.get_backlog(now).as_secs_f64() * 1e3),
                        rate_mbit: round(
                            sessions.iter().filter_map(|s| s.rates_mbit.get(index)).sum(),
                        ),
                        state: path.map(|path| path.state),
                        delivery_mbit: get(|path| path.delivery_mbit),
                        capacity_mbit: path.and_then(|path| path.capacity_mbit.map(round)),
                        queue_delay_ms: get(|path| path.queue_delay_ms),
                        queue_budget_ms: get(|path| path.queue_budget_ms),
                        base_rtt_ms: get(|path| path.base_rtt_ms),
                        loss_pct: get(|path| path.loss_pct),
                        mtu: path.map(|path| path.mtu),
                        realtime_capable: path.map(|path| path.realtime_capable),
                        pinned_classes: pinned.collect::<Vec<_>>().join("+"),
                        health_rtt_ms: uplink_health.map(|uplink| round(uplink.rtt_ms)),
                        health_loss_pct: uplink_health.map(|it| it.loss).map(get_loss_pct),
                        health_voice_loss_pct: health.map(|it| it.voice_loss).map(get_loss_pct),
                        health_bytes: uplink_health.map(|uplink| uplink.byte_count),
                        health_failed_payments: health
                            .and_then(|it| Some(it.report.as_ref()?.failed_payment_count)),
                    })?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> anyhow::Result<()> {
        self.writer.flush().context("cannot write the status trace")
    }
}

/// Lists the sessions that send in `direction` for `shop`.
fn list_sessions<'a>(
    shop: &'a Status,
    datacenter: &'a [Status],
    direction: Direction,
) -> Vec<&'a SessionStatus> {
    match direction {
        Direction::Up => shop.sessions.iter().collect(),
        Direction::Down => (datacenter.iter().filter(|status| status.role == Role::Connector))
            .flat_map(|connector| &connector.sessions)
            .filter(|session| session.peer == shop.name)
            .collect(),
    }
}

fn round(value: f64) -> f64 {
    // Adding zero turns the -0.0 of an empty sum into 0.0.
    (value * 1e3).round() / 1e3 + 0.0
}

//! A simulated shop on a network outside the simulator, for `lab run --shop-processes`.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nestgate_runtime::config::ShopConfig;
use nestgate_wire::{Role, Timestamp};

use super::{Environment, Input, Node};
use crate::history::{GatewayEvent, GatewayIndex, Record};
use crate::link::HubCuts;
use crate::scenario::{Disk, Plan};
use crate::sim::Stack;
use crate::sim::deployment::Deployment;
use crate::sim::lan::Lan;
use crate::sim::network::Packet;
use crate::sim::process::ProcessInput;
use crate::topology;
use crate::workload::Application;

/// A shop's state machine with its disk and its applications. The caller supplies time and packets.
pub(crate) struct HostedShop {
    environment: Arc<Environment>,
    node: Node,
    /// The applications, until the run starts.
    pending_lan: Option<Lan>,
}

/// What a fault does to a [`HostedShop`].
#[derive(Clone, Debug)]
pub(crate) enum ShopAction {
    Kill,
    Restart(Disk),
    Upgrade,
    SetPaused(bool),
    SetReading { flows: Vec<usize>, is_enabled: bool },
}

impl HostedShop {
    /// Starts one shop for each index and configuration. Their applications wait for
    /// [`start_run`](Self::start_run).
    pub(crate) fn start_all(
        plan: Arc<Plan>,
        stack: Stack,
        configs: &[(usize, ShopConfig)],
    ) -> anyhow::Result<Vec<Self>> {
        let mut deployment = Deployment::new(plan, stack)?;
        for (index, config) in configs {
            deployment.import_shop(*index, config)?;
        }
        Ok(Self::start_shops(deployment, configs.iter().map(|(index, _)| *index)))
    }

    fn start_shops(deployment: Deployment, indices: impl Iterator<Item = usize>) -> Vec<Self> {
        let environment = Arc::new(Environment {
            deployment,
            cuts: HubCuts::default(),
            datacenter_delay: Duration::ZERO,
        });
        let start_shop = |index| {
            let mut node = Node::new(&environment, GatewayIndex { role: Role::Shop, index });
            node.external_packets = Some(Vec::new());
            Self { environment: environment.clone(), pending_lan: node.lan.take(), node }
        };
        indices.map(start_shop).collect()
    }

    pub(crate) fn get_index(&self) -> usize {
        self.node.gateway.index
    }

    /// Whether the shop has applied a policy. Valid until the first records are taken.
    pub(crate) fn is_ready(&self) -> bool {
        self.node.outbox.records.iter().any(|record| {
            matches!(record, Record::Gateway { event: GatewayEvent::PolicyApplied(_), .. })
        })
    }

    /// Returns its applications, once the run has started.
    pub(crate) fn get_application(&self) -> Option<&Application> {
        self.node.lan.as_ref().map(|lan| &lan.application)
    }

    /// Makes `origin` the zero of all later times, and starts the applications. The shop has run up
    /// to `now`, which is at or after `origin`. Returns `now` on the new scale. The gateway's own
    /// clock does not step, which would make the deadlines of its datagrams late by as much.
    pub(crate) fn start_run(&mut self, origin: Timestamp, now: Timestamp) -> Timestamp {
        let node = &mut self.node;
        let shift = origin - Timestamp::ZERO;
        let now = now - shift;
        node.clock = node.clock.move_origin(origin);
        let mut inbox = std::mem::take(&mut node.inbox);
        while let Some((time, input)) = inbox.pop_before(Timestamp::MAX) {
            node.inbox.push(time - shift, input);
        }
        for record in &mut node.outbox.records {
            if let Record::Gateway { time, .. } = record {
                *time = Timestamp::ZERO;
            }
        }
        if let Some(process) = &mut node.process {
            process.reset_timers(now);
        }
        node.lan = self.pending_lan.take();
        node.wake(now);
        now
    }

    /// Queues a packet that reaches the uplink with index `socket` at `time`. Returns by how much
    /// the shop has already run past that time.
    pub(crate) fn push_packet(
        &mut self,
        time: Timestamp,
        socket: usize,
        packet: Packet,
    ) -> Duration {
        if self.node.is_port_open(socket, &packet) {
            self.node.inbox.push(time, Input::Process(ProcessInput::Packet { socket, packet }));
        }
        self.node.now - time
    }

    /// Handles everything that happens before `end`. Returns the sent packets with their times.
    pub(crate) fn run_until(
        &mut self,
        end: Timestamp,
    ) -> impl Iterator<Item = (Timestamp, Packet)> {
        self.node.run_until(&self.environment, end);
        self.node.external_packets.iter_mut().flat_map(|packets| packets.drain(..))
    }

    /// Runs only the applications in `interval`, up to whose start the shop has run. The gateway's
    /// input waits, as in the socket buffers of a process.
    pub(crate) fn pause_during(&mut self, interval: Range<Timestamp>) {
        let was_paused = std::mem::replace(&mut self.node.is_paused, true);
        self.node.wake(interval.start);
        self.node.run_until(&self.environment, interval.end);
        self.apply_action(interval.end, ShopAction::SetPaused(was_paused));
    }

    /// Applies `action` at `now`, up to which the shop has run.
    pub(crate) fn apply_action(&mut self, now: Timestamp, action: ShopAction) {
        let node = &mut self.node;
        node.wake(now);
        match action {
            ShopAction::Kill => node.stop(now),
            ShopAction::Restart(disk) => node.start(&self.environment, now, disk),
            ShopAction::Upgrade => node.upgrade_process(&self.environment),
            ShopAction::SetPaused(is_paused) => node.is_paused = is_paused,
            ShopAction::SetReading { flows, is_enabled } => {
                if let Some(lan) = &mut node.lan {
                    lan.application.set_reading(&mut lan.sockets, &flows, is_enabled);
                }
            }
        }
    }

    /// Records the counters of its sessions.
    pub(crate) fn record_counters(&mut self, now: Timestamp) {
        self.node.record_counters(now);
    }

    /// Completes the records at the end of the run.
    pub(crate) fn finish(&mut self, now: Timestamp) {
        self.node.finish(now);
    }

    /// Removes the records that are complete.
    pub(crate) fn drain_records(&mut self) -> impl Iterator<Item = Record> {
        let applications = self.node.lan.iter_mut().flat_map(|lan| lan.application.drain_records());
        self.node.outbox.records.drain(..).chain(applications)
    }
}

/// Builds the packet that `shop` sends from `port` on the uplink with index `socket`.
pub(super) fn create_external_packet(
    shop: usize,
    port: u16,
    (socket, destination): (usize, SocketAddr),
    payload: &[u8],
) -> Packet {
    let source = SocketAddr::from((topology::get_uplink_address(shop, socket), port));
    Packet { source, destination, payload: payload.to_vec() }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn clock_does_not_step_if_the_shop_has_run_past_the_origin() {
        let text = include_str!("../../../../../scenarios/hub-faults.toml");
        let plan = Plan::new(Scenario::parse(text, Path::new("test.toml")).unwrap()).unwrap();
        let deployment = Deployment::new(Arc::new(plan), Stack::find("coupled").unwrap()).unwrap();
        let mut shop = HostedShop::start_shops(deployment, [0].into_iter()).remove(0);
        let (origin, delay) = (Timestamp::ZERO + Duration::from_secs(1), Duration::from_millis(30));
        shop.run_until(origin + delay).for_each(drop);
        let expected = shop.node.clock.to_local(origin + delay);

        let now = shop.start_run(origin, origin + delay);
        assert_eq!((now, shop.node.now), (Timestamp::ZERO + delay, now));
        let error_nanos = shop.node.clock.to_local(now).as_nanos().abs_diff(expected.as_nanos());
        assert!(error_nanos <= 1, "the clock stepped by {error_nanos} ns");
    }
}

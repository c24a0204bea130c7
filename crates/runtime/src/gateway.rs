//! Runs a shop, a hub or a connector on real sockets.
//!
//! Each function takes the constructor of the state machine, and returns when the gateway has
//! drained (SIGTERM or the admin socket), was interrupted (SIGINT) or has failed.

mod budget;

use std::net::{IpAddr, Ipv4Addr};

use anyhow::Context;
use nestgate_node::{ConnectorSettings, Edge, Gateway, HubSettings, ShopSettings};
use nestgate_wire::packet::Priority;
use nestgate_wire::{Role, Timestamp};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use self::budget::create_budget;
use crate::clock::get_time;
use crate::config::{ConnectorConfig, ForwardConfig, HubConfig, ShopConfig};
use crate::edge::{EdgeSettings, EdgeSockets};
pub use crate::handover::Start;
use crate::intercept::{
    BYPASS_MARK, GuardConfig, Interception, RuleInputs, initialize_forward_filter,
};
use crate::socket::ReceiveRing;
use crate::stored_uplinks::load_uplink_settings;
use crate::supervisor::Supervisor;
use crate::tls_listener::start_listener;
use crate::tunnel_socket::Binding;
use crate::uplinks::ShopUplinks;
use crate::worker::EventLoop;
use nestgate_control::enrollment::start_enrollment_service;

/// Runs a shop.
pub fn run_shop<G: Edge>(
    config: &ShopConfig,
    start: Start,
    create_shop: impl Fn(Timestamp, ShopSettings) -> G + Sync,
) -> anyhow::Result<()> {
    crate::allocator::select_system_allocator();
    let mut supervisor = Supervisor::new(&config.gateway, None, start)?;
    supervisor.role_config = serde_json::to_value(config)?;
    let uplink_settings = load_uplink_settings(config);
    let mark = config.intercept.as_ref().map(|_| BYPASS_MARK);
    let uplinks = supervisor.uplinks.insert(ShopUplinks::start(config, &uplink_settings, mark)?);
    let edge = EdgeConfig {
        role: Role::Shop,
        bindings: uplinks.list_bindings(),
        guard: GuardConfig::for_shop(config),
        forwards: &config.forwards,
        worker_count: 1,
    };
    let workers = edge.open_workers(&mut supervisor)?;
    let budget = create_budget(&config.gateway, workers.len())?;
    let addresses = supervisor.interception.as_ref().map(|it| it.inputs.shop_addresses.clone());
    supervisor.run(workers, |gateway, _| {
        let settings =
            ShopSettings { gateway, hubs: config.hubs.clone(), uplinks: uplink_settings.clone() };
        let mut shop = create_shop(get_time(), settings);
        shop.set_budget(budget.clone());
        if let Some(shop) = (&mut shop as &mut dyn Gateway).downcast_mut::<nestgate_node::Shop>() {
            shop.enable_tcp_fallback();
            shop.restore_addresses(addresses.clone().unwrap_or_default());
        }
        shop
    })
}

/// Runs a hub.
pub fn run_hub<G: Gateway>(
    config: &HubConfig,
    create_hub: impl Fn(Timestamp, HubSettings) -> G + Sync,
) -> anyhow::Result<()> {
    let address = config.listen.ip();
    let mut families = vec![address];
    if address.is_ipv6() && address.is_unspecified() {
        families.push(Ipv4Addr::UNSPECIFIED.into());
    }
    let rings = create_rings(&families.repeat(config.workers.into()));
    let supervisor = Supervisor::new(&config.gateway, Some(&config.store), Start::Fresh)?;
    if let Err(error) = &rings {
        tracing::info!(%error, "receiving without rings, which need CAP_BPF and Linux 6.1");
    }
    let mut rings = rings.into_iter().flatten();
    let enrollment = start_enrollment_service(config)?;
    crate::shop_history::start_history(&config.gateway.state_directory)?;
    let open_worker = |index| {
        let binding = Binding {
            name: format!("worker {index}"),
            address: (!address.is_unspecified()).then_some(address),
            port: config.listen.port() + index,
            ..Binding::default()
        };
        let context = || format!("cannot listen on {address}, UDP port {}", binding.port);
        let mut event_loop = EventLoop::new(std::slice::from_ref(&binding), Role::Hub)?;
        for &family in &families {
            event_loop.listen(family, [rings.next(), rings.next()]).with_context(context)?;
        }
        Ok((event_loop, ()))
    };
    let workers = (0..config.workers).map(open_worker).collect::<anyhow::Result<Vec<_>>>()?;
    let handles = Vec::from_iter(workers.iter().map(|(event_loop, ())| event_loop.get_handle()));
    crate::shop_history::load::start_recording(
        config.gateway.state_directory.clone(),
        handles.clone(),
    )?;
    start_listener(config.list_tcp_addresses(), handles, enrollment, supervisor.health.clone())?;
    supervisor.run(workers, |gateway, _| create_hub(get_time(), HubSettings { gateway }))
}

/// Creates a ring for each priority in each of `families`, and drops `CAP_BPF`. Call this before
/// any thread starts, because each thread has its own capabilities.
fn create_rings(families: &[IpAddr]) -> std::io::Result<Vec<ReceiveRing>> {
    let rings = families
        .iter()
        .flat_map(|&family| Priority::ALL.map(|it| ReceiveRing::new(family, it)))
        .collect();
    let mut sets = capabilities(None)?;
    if sets.permitted.contains(CapabilitySet::BPF) {
        for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
            set.remove(CapabilitySet::BPF);
        }
        set_capabilities(None, sets)?;
    }
    rings
}

/// Runs a connector.
pub fn run_connector<G: Edge>(
    config: &ConnectorConfig,
    start: Start,
    create_connector: impl Fn(Timestamp, ConnectorSettings) -> G + Sync,
) -> anyhow::Result<()> {
    let mut supervisor = Supervisor::new(&config.gateway, Some(&config.store), start)?;
    supervisor.role_config = serde_json::to_value(config)?;
    // The default depends on the available cores, and a successor needs its predecessor's count.
    let inherited_count =
        supervisor.get_inherited_worker_count().filter(|_| config.workers.is_none());
    let worker_count = inherited_count.unwrap_or_else(|| config.get_worker_count());
    let binding =
        Binding { name: "hubs".to_owned(), address: config.bind_address, ..Binding::default() };
    let edge = EdgeConfig {
        role: Role::Connector,
        bindings: vec![binding],
        guard: GuardConfig::for_connector(config),
        forwards: &config.forwards,
        worker_count,
    };
    let workers = edge.open_workers(&mut supervisor)?;
    let budget = create_budget(&config.gateway, workers.len())?;
    let drain_group = nestgate_node::DrainGroup::new(workers.len());
    supervisor.run(workers, |gateway, worker_index| {
        let settings = ConnectorSettings { gateway, worker_index, worker_count };
        let mut connector = create_connector(get_time(), settings);
        connector.set_budget(budget.clone());
        if let Some(connector) = crate::edge::downcast_connector(&mut connector) {
            connector.join_drain_group(drain_group.clone());
        }
        connector
    })
}

/// What the configurations of a shop and of a connector have in common.
struct EdgeConfig<'a> {
    role: Role,
    bindings: Vec<Binding>,
    guard: GuardConfig,
    forwards: &'a [ForwardConfig],
    worker_count: u16,
}

impl EdgeConfig<'_> {
    fn open_workers(
        mut self,
        supervisor: &mut Supervisor<'_>,
    ) -> anyhow::Result<Vec<(EventLoop, EdgeSockets)>> {
        let Self { role, forwards, worker_count, .. } = self;
        let intercept = self.guard.intercept.as_ref();
        self.bindings.iter_mut().for_each(|binding| binding.mark = intercept.map(|_| BYPASS_MARK));
        let inputs = intercept.map(|config| {
            let uplinks = supervisor.list_uplink_interfaces();
            // Until the store answers, the worker must refuse each datagram: the kernel refuses few.
            let mut inputs = RuleInputs::load(supervisor.config, config.clone(), uplinks);
            inputs.forwards = forwards.to_vec();
            inputs.roster = supervisor.roster.clone().or(inputs.roster);
            inputs
        });
        inputs.as_ref().map_or(Ok(()), initialize_forward_filter)?;
        let mut workers = Vec::new();
        for worker_index in 0..worker_count {
            let event_loop = EventLoop::new(&self.bindings, role)?;
            let log = supervisor.log.clone();
            let host_clock = crate::clock::HostClockReader::new(supervisor.config);
            let settings = EdgeSettings {
                is_connector: role == Role::Connector,
                bind_address: self.bindings.first().and_then(|binding| binding.address),
                intercept,
                forwards,
                worker_index,
                worker_count,
                log,
                roster: supervisor.roster.clone(),
                host_clock,
            };
            let sockets = EdgeSockets::open(event_loop.get_registry(), settings)?;
            workers.push((event_loop, sockets));
        }
        if let Some(inputs) = inputs {
            let targets = workers.iter_mut().map(|(_, sockets)| sockets.open_interception());
            let inputs = inputs.with_workers(targets.collect::<anyhow::Result<_>>()?);
            supervisor.interception = Some(Interception::new(inputs)?);
        }
        supervisor.guard_config = Some(self.guard);
        Ok(workers)
    }
}

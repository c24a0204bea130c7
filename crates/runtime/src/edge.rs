//! The application side of shops and connectors.

mod backlog_barrier;
mod datagram;
mod flow_log;
mod handover;
mod host;
mod listener;
mod liveness;
mod neighbor;
mod port_shares;
pub(crate) mod raw;
mod route_failover;
mod routed;
mod socket_lookup;
mod source_port;
mod stream;
mod tcp;
mod transit;
mod tun;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Context;
use mio::Registry;
use nestgate_node::dispatch::{Delivery, DispatchSettings, Dispatcher, Ingress};
use nestgate_node::{Connector, Edge, Event, FlowHandle, Gateway, select_worker};
use nestgate_policy::Roster;
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowTuple, ResetReason, Timestamp, Transport};
use socket2::{Socket, Type};
use tracing::{debug, warn};

use self::datagram::Datagrams;
use self::flow_log::FlowLog;
use self::liveness::LivenessDialer;
use self::port_shares::{PortShares, PortSpace};
use self::raw::RawSockets;
use self::socket_lookup::SocketLookup;
use self::tcp::TcpProxy;
use self::tun::TunDevice;
use crate::clock::{HostClockReader, get_time};
use crate::config::{ForwardConfig, InterceptConfig};
use crate::event_log::EventLog;
use crate::event_source::Source;
use crate::handover::Channel;
use crate::intercept::{
    BYPASS_MARK, ProxyPorts, TUN_NAME_PREFIX, WorkerTarget, attach_forward_filter,
};
use crate::moderator::WakeupModerator;
use crate::socket::{ReceiveBatch, create_socket, set_transparent};
use crate::worker::Applications;

/// What the application side of one worker is told when it starts.
pub(crate) struct EdgeSettings<'a> {
    pub(crate) intercept: Option<&'a InterceptConfig>,
    pub(crate) forwards: &'a [ForwardConfig],
    pub(crate) is_connector: bool,
    /// The source address of a connector's packets to its hubs.
    pub(crate) bind_address: Option<IpAddr>,
    pub(crate) worker_index: u16,
    pub(crate) worker_count: u16,
    pub(crate) log: EventLog,
    /// The roster of the process that this one replaces.
    pub(crate) roster: Option<Arc<Roster>>,
    pub(crate) host_clock: HostClockReader,
}

/// The sockets between one worker and local applications.
pub(crate) struct EdgeSockets {
    registry: Registry,
    options: SocketOptions,
    tcp: TcpProxy,
    datagrams: Datagrams,
    udp_ports: PortShares,
    raw: RawSockets,
    tun: Option<TunDevice>,
    packet_buffer: Vec<u8>,
    dispatcher: Dispatcher,
    /// Present at a connector that has a TUN device.
    socket_lookup: Option<SocketLookup>,
    liveness: LivenessDialer,
    /// Each forward, with the index of its socket. Only the worker that serves a UDP forward has one.
    forwards: Vec<(ForwardConfig, Option<usize>)>,
    worker_index: u16,
    worker_count: u16,
    flow_log: FlowLog,
    host_clock: HostClockReader,
}

#[derive(Clone, Copy, Default)]
struct SocketOptions {
    is_connector: bool,
    is_intercepting: bool,
    preserves_source: bool,
}

impl EdgeSockets {
    pub(crate) fn open(registry: &Registry, settings: EdgeSettings<'_>) -> anyhow::Result<Self> {
        let options = SocketOptions {
            is_connector: settings.is_connector,
            is_intercepting: settings.intercept.is_some(),
            preserves_source: settings.intercept.is_some_and(|config| config.preserve_source),
        };
        let mut sockets = Self {
            registry: registry.try_clone()?,
            options,
            tcp: TcpProxy::new(registry, options, settings.intercept)?,
            raw: RawSockets::open(options).context(
                "[intercept] needs CAP_NET_ADMIN, CAP_NET_RAW and a loopback interface that is up",
            )?,
            datagrams: Datagrams::new(registry, options)?,
            udp_ports: PortShares::new(),
            tun: None,
            packet_buffer: Vec::new(),
            dispatcher: Dispatcher::new(DispatchSettings {
                has_tun_device: options.is_intercepting,
                is_connector: settings.is_connector,
                preserves_source: options.preserves_source,
                routed_tcp_ports: settings
                    .intercept
                    .iter()
                    .flat_map(|it| it.routed_tcp_ports.clone())
                    .collect(),
                seed: rand::random(),
            }),
            socket_lookup: None,
            liveness: LivenessDialer::new(settings.bind_address),
            forwards: settings.forwards.iter().map(|forward| (forward.clone(), None)).collect(),
            worker_index: settings.worker_index,
            worker_count: settings.worker_count,
            host_clock: settings.host_clock,
            flow_log: FlowLog::new(settings.log, settings.worker_index),
        };
        sockets.tcp.streams.transits.roster.clone_from(&settings.roster);
        sockets.dispatcher.roster = settings.roster;
        sockets.open_forwards()?;
        Ok(sockets)
    }

    /// Opens the TPROXY sockets and the TUN device, and returns where rules must send traffic.
    pub(crate) fn open_interception(&mut self) -> anyhow::Result<WorkerTarget> {
        let ports_v4 = self.open_proxy_ports(Ipv4Addr::LOCALHOST.into());
        let ports_v4 = ports_v4.context("cannot open the TPROXY sockets")?;
        let ports_v6 = self
            .open_proxy_ports(Ipv6Addr::LOCALHOST.into())
            .inspect_err(|error| warn!(%error, "IPv6 traffic is not intercepted"));
        let name = format!("{TUN_NAME_PREFIX}{}", self.worker_index);
        let tun = TunDevice::open(&self.registry, &name);
        self.tun = Some(tun.with_context(|| format!("cannot create {name} with /dev/net/tun"))?);
        if self.options.is_connector {
            self.socket_lookup =
                Some(SocketLookup::open().context("cannot open a sock_diag socket")?);
        }
        Ok(WorkerTarget { ports: [Some(ports_v4), ports_v6.ok()], tun_name: name })
    }

    fn open_proxy_ports(&mut self, loopback: IpAddr) -> io::Result<ProxyPorts> {
        let address = SocketAddr::new(loopback, 0);
        let (_, tcp) = self.open_listener(Transport::Tcp, address, Ingress::Transparent)?;
        let (_, udp) = self.open_listener(Transport::Udp, address, Ingress::Transparent)?;
        let video = self.datagrams.open_video_listener(&self.registry, address)?;
        Ok(ProxyPorts { tcp, udp, video })
    }

    fn open_listener(
        &mut self,
        transport: Transport,
        address: SocketAddr,
        ingress: Ingress,
    ) -> io::Result<(usize, u16)> {
        match transport {
            Transport::Tcp => {
                self.tcp.listeners.open(&self.registry, self.options, address, ingress)
            }
            Transport::Udp => self.datagrams.open_listener(&self.registry, address, ingress),
        }
    }

    /// Whether this worker serves the shop that `forward` leads to. Worker 0 serves unknown ones.
    fn is_forward_owner(&self, forward: &ForwardConfig) -> bool {
        let roster = self.dispatcher.roster.as_ref();
        let shop = roster.and_then(|roster| roster.find_by_address(forward.destination.ip()));
        let owner = shop.map_or(0, |shop| select_worker(shop.key.derive_id(), self.worker_count));
        owner == self.worker_index
    }

    fn open_forwards(&mut self) -> anyhow::Result<()> {
        for index in 0..self.forwards.len() {
            let (forward, socket_index) = &self.forwards[index];
            let is_needed = forward.transport == Transport::Tcp || self.is_forward_owner(forward);
            if socket_index.is_none() && is_needed {
                let ForwardConfig { transport, listen, destination } = *forward;
                let (socket_index, _) = self
                    .open_listener(transport, listen, Ingress::Forward { destination })
                    .with_context(|| {
                        format!("cannot listen on {transport} {listen} for [[forward]]")
                    })?;
                self.forwards[index].1 = Some(socket_index);
            }
        }
        self.assign_tcp_forwards();
        Ok(())
    }

    /// Connections wait in the kernel until the roster says which worker serves their shop.
    fn assign_tcp_forwards(&mut self) {
        let is_owner_known = self.dispatcher.roster.is_some() || self.worker_count == 1;
        for (forward, index) in &self.forwards {
            if let Some(index) = index.filter(|_| forward.transport == Transport::Tcp) {
                let is_accepting = is_owner_known && self.is_forward_owner(forward);
                self.tcp.listeners.set_accepting(index, is_accepting);
            }
        }
    }

    fn connect_datagram_flow(
        &mut self,
        edge: &mut impl Edge,
        flow: FlowHandle,
        tuple: FlowTuple,
    ) -> Result<(), ResetReason> {
        // Replies must come from the address to which the application sends.
        let preserves_source = self.options.is_source_preserved(tuple)
            || (self.options.is_intercepting && edge.is_reply_flow(get_time(), flow));
        let needs_port = !preserves_source;
        if needs_port && !self.udp_ports.has_headroom(edge, flow, PortSpace::Udp) {
            return Err(ResetReason::LimitReached);
        }
        self.datagrams
            .connect(&mut self.dispatcher.datagrams, &self.registry, flow, tuple, preserves_source)
            .map_err(|error| {
                debug!(destination = %tuple.destination, %error, "cannot connect");
                // A UDP socket that finds no free port gets `EAGAIN`.
                let is_limit = error.kind() == io::ErrorKind::WouldBlock
                    || stream::classify_connect_error(&error) == ResetReason::LimitReached;
                if is_limit { ResetReason::LimitReached } else { ResetReason::ConnectFailed }
            })?;
        if needs_port {
            self.udp_ports.add_flow(edge, flow, PortSpace::Udp);
        }
        Ok(())
    }

    fn dispatch_queued(&mut self, edge: &mut impl Edge) {
        let (dispatcher, mut kernel) = self.get_dispatcher();
        dispatcher.dispatch_queued(edge, &mut kernel);
    }

    /// Tells the pool the source ports in use. Connections keep theirs when a policy moves the range.
    fn report_source_ports(&mut self, edge: &mut impl Edge) {
        if self.socket_lookup.is_none() {
            return;
        }
        let ports = self.tcp.source_ports.update_used_ports(get_time(), || {
            let records = edge.iter_flow_records();
            let connected =
                records.filter(|it| it.transport == Transport::Tcp && !it.opened_locally);
            let from_devices = connected.filter(|it| {
                self.options.is_stream_source_preserved(it.tuple, self.dispatcher.roster.as_deref())
            });
            from_devices.filter_map(|it| self.tcp.streams.get_local_port(it.flow)).collect()
        });
        downcast_connector(edge).into_iter().for_each(|it| it.set_source_ports(&ports));
    }

    fn maintain_liveness(&mut self, edge: &mut impl Edge) {
        downcast_connector(edge).into_iter().for_each(|it| self.liveness.maintain_connections(it));
    }

    /// Closes the UDP forwards that the roster has moved to another worker.
    fn close_moved_forwards(&mut self, edge: &mut impl Edge) {
        for index in 0..self.forwards.len() {
            let is_moved = !self.is_forward_owner(&self.forwards[index].0);
            let (forward, socket_index) = &mut self.forwards[index];
            let closed = socket_index.take_if(|_| is_moved && forward.transport == Transport::Udp);
            for flow in closed
                .into_iter()
                .flat_map(|it| self.datagrams.close_listener(&mut self.dispatcher.datagrams, it))
            {
                edge.reset_flow(get_time(), flow, ResetReason::Shutdown);
            }
        }
    }
}

impl<G: Edge> Applications<G> for EdgeSockets {
    fn set_ready(&mut self, source: Source, event: &mio::event::Event) {
        match source {
            Source::Stream(index) => self.tcp.streams.set_ready(index, event),
            Source::Datagram(index) => self.datagrams.set_ready(index),
            Source::Listener(index) => self.tcp.listeners.set_ready(index),
            Source::TunDevice(index) => self.tun.iter_mut().for_each(|tun| tun.set_ready(index)),
            Source::NetworkChange => {
                if self.datagrams.neighbors.handle_changes() {
                    self.dispatcher.datagrams.clear_resolutions();
                }
            }
            Source::ClockStep => self.datagrams.handle_clock_step(),
            Source::Wakeup | Source::Tunnel(_) | Source::Tls(_) => {}
        }
    }

    fn serve_sockets(
        &mut self,
        edge: &mut G,
        priority: Priority,
        batch: &mut ReceiveBatch,
        moderator: &mut WakeupModerator,
    ) {
        if priority == Priority::Urgent {
            edge.set_batch_time(moderator.get_batch_time());
        }
        self.tun.iter_mut().for_each(TunDevice::flush_writes);
        self.datagrams.serve(edge, &mut self.dispatcher, priority, &self.raw, batch);
        self.dispatch_queued(edge);
        self.tcp.serve(edge, &mut self.dispatcher.syns, priority, moderator);
        self.send_transit_messages(edge);
        self.read_tun_device(edge, priority, moderator);
        self.dispatch_queued(edge);
        if let Some(tun) = &mut self.tun {
            self.tcp.answer_syns(&mut self.dispatcher.syns, &self.raw, tun);
            tun.flush_writes();
            if std::mem::take(&mut tun.has_fast_flow) {
                moderator.record_routed_flow();
            }
        }
    }

    fn handle_event(&mut self, edge: &mut G, event: Event) -> Option<Event> {
        let event = match event {
            Event::Datagram { .. } | Event::StreamReadable(_) | Event::StreamWritable(_) => event,
            Event::PassedPacket { ref packet, hop, .. }
                if self.receive_transit_message(edge, packet, hop) =>
            {
                return None;
            }
            event => {
                let (dispatcher, mut kernel) = self.get_dispatcher();
                dispatcher.handle_event(edge, &mut kernel, event)?
            }
        };
        match event {
            Event::FlowOpened { flow, transport: Transport::Tcp, tuple, dscp, .. } => {
                let preserves_source = self
                    .options
                    .is_stream_source_preserved(tuple, self.dispatcher.roster.as_deref());
                self.tcp.connect_stream(
                    edge,
                    &mut self.dispatcher.syns,
                    flow,
                    tuple,
                    dscp,
                    preserves_source,
                );
            }
            Event::FlowOpened { flow, transport: Transport::Udp, tuple, .. } => {
                if let Err(reason) = self.connect_datagram_flow(edge, flow, tuple) {
                    edge.reset_flow(get_time(), flow, reason);
                }
            }
            Event::SocketBufferResized { flow, size } => {
                self.tcp.streams.resize_receive_buffer(flow, size)
            }
            Event::StreamOutOfBand { flow, offset } => {
                self.tcp.streams.set_out_of_band_offset(flow, offset)
            }
            Event::StreamReadable(flow) | Event::StreamWritable(flow) => {
                self.tcp.streams.schedule_flow(flow);
            }
            Event::ConfirmationRequested(flow) => self.tcp.streams.confirm_deferred(edge, flow),
            Event::FlowClosed(record) => {
                self.tcp.close_flow(record.flow, record.end);
                self.datagrams.close(&mut self.dispatcher.datagrams, record.flow);
                self.udp_ports.remove_flow(record.flow);
                self.flow_log.record_closed_flow(*record);
            }
            Event::Datagram { flow, deadline, traffic_class, payload, datagram_id } => {
                self.datagrams.deliver(
                    edge,
                    &mut self.dispatcher,
                    &self.raw,
                    Delivery { flow, deadline, traffic_class, payload, datagram_id },
                );
                self.dispatch_queued(edge);
            }
            Event::DatagramUndelivered { flow, length, payload_prefix } => {
                let tuple = self.dispatcher.datagrams.get_flow(flow)?.tuple;
                self.raw.report_datagram(tuple.source, tuple.destination, length, &payload_prefix);
            }
            Event::IpPacket { packet, segment_size, is_reply } => {
                self.deliver_packet(packet, segment_size, is_reply)
            }
            Event::HubStateChanged => self.maintain_liveness(edge),
            Event::LookupResumed(key) => self.tcp.resume_connection(edge, key.tuple),
            Event::PolicyApplied { ref policy, .. } => {
                self.tun.iter_mut().for_each(|tun| tun.set_policy(policy));
                if let Some(connector) = downcast_connector(edge).filter(|_| self.tun.is_some()) {
                    let ports = policy.get_source_ports(connector.get_policy_name());
                    self.tcp.source_ports.set_device_ports(ports);
                    self.report_source_ports(edge);
                }
                self.tcp.listeners.resume();
                return Some(event);
            }
            event => return Some(event),
        }
        None
    }

    fn update_host_clock(&mut self, edge: &mut G) {
        if let Some(clock) = self.host_clock.poll_clock() {
            edge.set_host_clock(clock);
        }
    }

    fn set_roster(&mut self, roster: Arc<Roster>) {
        self.tcp.streams.transits.roster = Some(roster.clone());
        self.dispatcher.roster = Some(roster);
        self.assign_tcp_forwards();
    }

    fn handle_tick(&mut self, edge: &mut G) {
        self.close_moved_forwards(edge);
        if let Err(error) = self.open_forwards() {
            warn!("{error:#}; retrying in a second");
        }
        self.dispatcher.handle_tick(edge, get_time());
        self.tcp.handle_tick(edge);
        self.maintain_transits(edge);
        self.maintain_liveness(edge);
        self.report_source_ports(edge);
        self.datagrams.handle_tick();
        self.udp_ports.remove_expired(get_time());
        if let Some(tun) = &mut self.tun {
            edge.record_routed_drops(tun.count_new_drops());
            tun.restore_device();
        }
        self.flow_log.record_changed_flows(edge);
    }

    fn poll_timeout(&self) -> Timestamp {
        if self.tun.as_ref().is_some_and(TunDevice::has_work)
            || !self.dispatcher.syns.answers.is_empty()
        {
            return Timestamp::ZERO;
        }
        self.tcp.poll_timeout().min(self.datagrams.poll_timeout())
    }

    fn send_state(&mut self, edge: &mut G, channel: &Channel) -> anyhow::Result<()> {
        self.send_worker_state(edge, channel)
    }

    fn receive_state(&mut self, edge: &mut G, channel: &Channel) -> anyhow::Result<()> {
        self.receive_worker_state(edge, channel)
    }

    fn reset_flows(&mut self, edge: &mut G) {
        self.datagrams.refuse_input(&self.raw);
        self.drain_tun_device(edge);
        edge.discard_routed_packets();
        downcast_connector(edge).into_iter().for_each(Connector::discard_pool_packets);
        for record in edge.iter_flow_records().collect::<Vec<_>>() {
            edge.reset_flow(get_time(), record.flow, ResetReason::Shutdown);
        }
    }
}

impl SocketOptions {
    /// The mark that exempts the gateway's own packets from interception.
    fn get_mark(self) -> Option<u32> {
        self.is_intercepting.then_some(BYPASS_MARK)
    }

    fn is_source_preserved(self, tuple: FlowTuple) -> bool {
        self.preserves_source && !tuple.source.ip().is_unspecified()
    }

    /// A second shop always needs the opener's address, for its access rules.
    fn is_stream_source_preserved(mut self, tuple: FlowTuple, roster: Option<&Roster>) -> bool {
        let destination = tuple.destination.ip();
        self.preserves_source |= roster.is_some_and(|it| it.find_by_address(destination).is_some());
        self.is_source_preserved(tuple)
    }

    fn create_listener(
        self,
        address: SocketAddr,
        kind: Type,
        ingress: Ingress,
    ) -> io::Result<Socket> {
        let socket = create_socket(address.ip(), kind, None, self.get_mark())?;
        match ingress {
            Ingress::Transparent => set_transparent(&socket, address.ip())?,
            Ingress::Forward { .. } => attach_forward_filter(&socket)?,
        }
        Ok(socket)
    }
}

pub(crate) fn downcast_connector(gateway: &mut dyn Gateway) -> Option<&mut Connector> {
    gateway.downcast_mut()
}

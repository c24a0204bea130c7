//! The TCP side of a worker: it opens, accepts and serves the connections of applications.

use std::collections::HashMap;
use std::io;

use mio::Registry;
use nestgate_node::dispatch::{SynAnswer, SynTable};
use nestgate_node::{Edge, FlowHandle, LookupKey, LookupKind};
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowEnd, FlowTuple, ResetReason, Timestamp};
use socket2::{Socket, Type};
use tracing::debug;

use super::listener::Listeners;
use super::port_shares::{PortShares, PortSpace};
use super::raw::RawSockets;
use super::source_port::{PortSelection, SourcePorts};
use super::stream::{Streams, classify_connect_error, configure_stream_socket};
use super::tun::TunDevice;
use super::{SocketOptions, downcast_connector};
use crate::clock::get_time;
use crate::config::InterceptConfig;
use crate::intercept::TableProbe;
use crate::moderator::WakeupModerator;
use crate::socket::{create_socket, set_dscp};

pub(super) struct TcpProxy {
    pub(super) listeners: Listeners,
    pub(super) streams: Streams,
    pub(super) source_ports: SourcePorts,
    /// Counts the connections from an address of this host.
    host_ports: PortShares,
    /// The flows that wait for a lookup of their source port, by the tuple of the replies. Each is
    /// an admitted flow, and a lookup ends within seconds.
    pending: HashMap<FlowTuple, PendingConnection>,
    options: SocketOptions,
    table_probe: Option<TableProbe>,
}

#[derive(Clone, Copy)]
struct PendingConnection {
    flow: FlowHandle,
    /// Its source port is the one to try first.
    tuple: FlowTuple,
    dscp: u8,
    preserves_source: bool,
}

impl TcpProxy {
    pub(super) fn new(
        registry: &Registry,
        options: SocketOptions,
        intercept: Option<&InterceptConfig>,
    ) -> io::Result<Self> {
        let routed_ports = intercept.map(|it| it.routed_tcp_ports.clone()).unwrap_or_default();
        let mut streams = Streams::new(registry.try_clone()?);
        streams.failover.set_mark(options.get_mark());
        Ok(Self {
            listeners: Listeners::default(),
            streams,
            source_ports: SourcePorts::new(routed_ports),
            host_ports: PortShares::new(),
            pending: HashMap::new(),
            options,
            table_probe: intercept.map(|_| TableProbe::open()).transpose()?,
        })
    }

    pub(super) fn serve(
        &mut self,
        edge: &mut impl Edge,
        syns: &mut SynTable,
        priority: Priority,
        moderator: &mut WakeupModerator,
    ) {
        match priority {
            Priority::Urgent => {
                self.listeners.serve(edge, &mut self.streams, syns);
                self.streams.serve_urgent(edge, moderator);
            }
            Priority::Elastic => self.streams.serve_elastic(edge, moderator),
        }
    }

    /// Sends the queued answers to held SYNs.
    pub(super) fn answer_syns(
        &mut self,
        syns: &mut SynTable,
        raw: &RawSockets,
        tun: &mut TunDevice,
    ) {
        for answer in syns.answers.drain(..) {
            match answer {
                // Without its TPROXY rule, IPv6 would answer with a reset. The sender repeats the SYN.
                SynAnswer::Accept { syn, .. }
                    if syn[0] >> 4 == 6
                        && self
                            .table_probe
                            .as_ref()
                            .is_some_and(TableProbe::is_main_table_absent) => {}
                SynAnswer::Accept { syn, dscp: 0 } => raw.inject_packet(&syn),
                SynAnswer::Accept { syn, dscp } => {
                    // The loopback device delivers the SYN within the call, unless RPS defers it.
                    self.listeners.set_dscp(dscp);
                    raw.inject_packet(&syn);
                    self.listeners.set_dscp(0);
                }
                SynAnswer::Reset(reset) => tun.write_packet(reset.into(), 0),
                SynAnswer::Icmp { sender, syn, error } => raw.report_packet(sender, &syn, error),
            }
        }
    }

    /// Connects to the destination of a flow that the far gateway has opened.
    pub(super) fn connect_stream(
        &mut self,
        edge: &mut impl Edge,
        syns: &mut SynTable,
        flow: FlowHandle,
        tuple: FlowTuple,
        dscp: u8,
        preserves_source: bool,
    ) {
        if self.streams.failover.refuse_before_connect(edge, get_time(), flow) {
            return edge.reset_flow(get_time(), flow, ResetReason::Shutdown);
        }
        let keeps_source_port =
            preserves_source && self.source_ports.device_ports.contains(&tuple.source.port());
        if !syns.resolve_simultaneous_open(edge, get_time(), tuple, keeps_source_port) {
            return edge.reset_flow(get_time(), flow, ResetReason::ConnectTimeout);
        }
        self.start_connection(
            edge,
            PendingConnection { flow, tuple, dscp, preserves_source },
            true,
        );
    }

    /// Continues the connection whose replies have `reply_tuple`, after a lookup of its source port.
    pub(super) fn resume_connection(&mut self, edge: &mut impl Edge, reply_tuple: FlowTuple) {
        let connection = self.pending.remove(&reply_tuple);
        if let Some(connection) = connection.filter(|it| edge.get_flow_class(it.flow).is_some()) {
            self.start_connection(edge, connection, true);
        }
    }

    /// Gives each flow a socket, as a handover requires.
    pub(super) fn start_pending_connections(&mut self, edge: &mut impl Edge) {
        for connection in std::mem::take(&mut self.pending).into_values() {
            if edge.get_flow_class(connection.flow).is_some() {
                self.start_connection(edge, connection, false);
            }
        }
    }

    /// A SYN with the ports of another connector's connection would reset that connection.
    fn start_connection(
        &mut self,
        edge: &mut impl Edge,
        connection: PendingConnection,
        can_wait: bool,
    ) {
        let PendingConnection { flow, mut tuple, dscp, preserves_source } = connection;
        let family = tuple.destination.ip();
        let build_reply_tuple = move |port| FlowTuple {
            source: tuple.destination,
            destination: (tuple.source.ip(), port).into(),
        };
        let create_stream_socket = || -> io::Result<Socket> {
            let socket = create_socket(family, Type::STREAM, None, self.options.get_mark())?;
            configure_stream_socket(&socket, self.options.is_connector)?;
            if dscp != 0 {
                set_dscp(&socket, family, dscp)?;
            }
            Ok(socket)
        };
        let socket = if preserves_source {
            let is_unique = |port| {
                let key = LookupKey::for_stream(LookupKind::SourcePort, build_reply_tuple(port));
                match downcast_connector(edge).filter(|_| can_wait) {
                    _ if self.pending.contains_key(&key.tuple) => Some(false),
                    Some(connector) => connector.is_connection_unique(get_time(), key),
                    None => Some(true),
                }
            };
            self.source_ports.connect_from_device(tuple, is_unique, create_stream_socket)
        } else {
            let space = PortSpace::Tcp { server: tuple.destination };
            if !self.host_ports.has_headroom(edge, flow, space) {
                return edge.reset_flow(get_time(), flow, ResetReason::LimitReached);
            }
            self.host_ports.add_flow(edge, flow, space);
            let socket =
                self.source_ports.connect_from_host(tuple.destination, create_stream_socket);
            socket.map(PortSelection::Connecting)
        };
        let result = socket.and_then(|selection| match selection {
            PortSelection::Connecting(socket) => self.streams.insert(flow, socket, false),
            PortSelection::Pending(port) => {
                tuple.source.set_port(port);
                self.pending
                    .insert(build_reply_tuple(port), PendingConnection { tuple, ..connection });
                Ok(())
            }
        });
        if let Err(error) = result {
            debug!(destination = %tuple.destination, %error, "cannot connect");
            let reason = match classify_connect_error(&error) {
                // For an `unreachable` route, an IPv6 router reports that it has no route.
                ResetReason::HostUnreachable if family.is_ipv6() => ResetReason::NetworkUnreachable,
                reason => reason,
            };
            let now = get_time();
            let reason = self.streams.failover.select_reset_reason(edge, now, flow, reason, true);
            edge.reset_flow(now, flow, reason);
        }
    }

    pub(super) fn close_flow(&mut self, flow: FlowHandle, end: Option<FlowEnd>) {
        if end == Some(FlowEnd::Finished) && self.streams.blocks_port_after_close(flow) {
            self.host_ports.remove_flow_later(get_time(), flow);
        } else {
            self.host_ports.remove_flow(flow);
        }
        self.streams.close(flow, end);
    }

    pub(super) fn handle_tick(&mut self, edge: &mut impl Edge) {
        self.streams.resume_keepalives(edge);
        self.host_ports.remove_expired(get_time());
        self.streams.transits.remove_expired(get_time());
        self.streams.failover.remove_expired(get_time());
        self.listeners.resume();
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        let has_work = self.listeners.has_input() || !self.streams.transits.outgoing.is_empty();
        if has_work { Timestamp::ZERO } else { self.streams.poll_timeout() }
    }
}

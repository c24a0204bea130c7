//! What a connector tells its pool that it has of a flow.

use std::collections::HashSet;

use nestgate_flow::DatagramTable;
use nestgate_policy::Protocol;
use nestgate_wire::FlowTuple;

use super::{Host, SynTable};
use crate::{Connector, Edge, FlowPresence, Gateway, LookupKey, LookupKind};

#[derive(Default)]
pub(super) struct PoolMember {
    /// The connections that the kernel has shown as open since the last [`clear_cache`](Self::clear_cache).
    open_connections: HashSet<FlowTuple>,
}

impl PoolMember {
    pub(super) fn clear_cache(&mut self) {
        self.open_connections.clear();
    }

    /// Whether the connection that receives the packets with `tuple` was open at a recent query.
    pub(super) fn was_open(&self, tuple: FlowTuple) -> bool {
        self.open_connections.contains(&tuple)
    }

    /// Whether that connection is open, or was at a recent query.
    pub(super) fn has_open_connection(
        &mut self,
        host: &mut dyn Host,
        syns: &SynTable,
        tuple: FlowTuple,
    ) -> bool {
        self.was_open(tuple) || self.find_connection(host, syns, tuple, false) == FlowPresence::Open
    }

    pub(super) fn find_presence(
        &mut self,
        host: &mut dyn Host,
        datagrams: &DatagramTable,
        syns: &SynTable,
        LookupKey { kind, tuple, protocol }: LookupKey,
    ) -> FlowPresence {
        let is_open = match (kind, Protocol(protocol)) {
            // The asking connector routes this port, which it may not have done when the connection began.
            (LookupKind::Datagram, Protocol::TCP) => self.has_open_connection(host, syns, tuple),
            (LookupKind::Datagram, _) => datagrams.find_flow(tuple).is_some(),
            _ => {
                let is_syn = matches!(kind, LookupKind::Syn | LookupKind::Handshake);
                return self.find_connection(host, syns, tuple, is_syn);
            }
        };
        if is_open { FlowPresence::Open } else { FlowPresence::Absent }
    }

    fn find_connection(
        &mut self,
        host: &mut dyn Host,
        syns: &SynTable,
        tuple: FlowTuple,
        is_syn: bool,
    ) -> FlowPresence {
        let socket = host.find_connection(tuple);
        if socket == FlowPresence::Open {
            self.open_connections.insert(tuple);
        } else {
            self.open_connections.remove(&tuple);
        }
        match (socket, syns.get_presence(tuple)) {
            // A SYN that was answered with a cookie has no socket.
            (FlowPresence::Open, _) | (_, FlowPresence::Open) => FlowPresence::Open,
            (_, held @ (FlowPresence::Held | FlowPresence::Answering)) if is_syn => held,
            // Here it would capture the packets of the new connection, wherever that is.
            (FlowPresence::Closed, syn) if is_syn && host.end_time_wait(tuple) => syn,
            (FlowPresence::Absent, syn) if is_syn => syn,
            (socket, _) => socket,
        }
    }
}

pub(super) fn get_connector(edge: &mut dyn Edge) -> Option<&mut Connector> {
    (edge as &mut dyn Gateway).downcast_mut()
}

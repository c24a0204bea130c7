//! Exchanges the [`TransitMessage`]s of a worker's streams with the other workers and connectors.

use nestgate_node::{Connector, Edge, PoolHop};

use super::stream::TransitMessage;
use super::{EdgeSockets, downcast_connector};
use crate::clock::get_time;

impl EdgeSockets {
    /// Sends the queued messages.
    pub(super) fn send_transit_messages(&mut self, edge: &mut impl Edge) {
        while let Some(message) = self.tcp.streams.transits.outgoing.pop() {
            let Some(connector) = downcast_connector(edge) else { continue };
            self.deliver_transit_message(connector, message, PoolHop::default());
        }
    }

    /// Takes a passed packet, and returns true, if it is a message.
    pub(super) fn receive_transit_message(
        &mut self,
        edge: &mut impl Edge,
        bytes: &[u8],
        hop: PoolHop,
    ) -> bool {
        let message = TransitMessage::parse(bytes).zip(downcast_connector(edge));
        message.map(|(message, it)| self.deliver_transit_message(it, message, hop)).is_some()
    }

    pub(super) fn maintain_transits(&mut self, edge: &mut impl Edge) {
        let Some(connector) = downcast_connector(edge) else { return };
        self.tcp.streams.reset_orphaned_transits(|id| connector.has_member_exited(id));
    }

    fn deliver_transit_message(
        &mut self,
        connector: &mut Connector,
        message: TransitMessage,
        hop: PoolHop,
    ) {
        let get_acknowledged_length = |flow| connector.get_acknowledged_length(flow);
        if self.tcp.streams.handle_transit_message(message, hop.sender, get_acknowledged_length) {
            return;
        }
        // A passed message arrives at the worker that serves the recipient's shop.
        if hop.sender.is_some() && message.expected_connector.is_some_and(|it| connector.has_id(it))
        {
            self.tcp.streams.transits.report_missing_end(message.recipient);
        } else {
            let address = message.recipient.tuple.source.ip();
            connector.pass_transit_message(get_time(), address, &message.encode(), hop);
        }
    }
}

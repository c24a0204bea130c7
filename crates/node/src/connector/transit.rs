//! Carries a driver's messages between the two ends of a connection that joins two shops.
//!
//! An end is in the worker that serves its shop, on any connector. A message goes to that worker of
//! this connector, and from there to that worker of each other connector.

use std::net::IpAddr;

use nestgate_wire::{Class, GatewayId, Timestamp};

use super::Connector;
use super::pool::OutgoingPacket;
use crate::{FlowHandle, PoolHop, select_worker};

impl Connector {
    /// Passes on a `message` for the end at the shop with `address`, which this worker does not have.
    /// It arrives as an [`Event::PassedPacket`](crate::Event::PassedPacket), or is lost.
    pub fn pass_transit_message(
        &mut self,
        now: Timestamp,
        address: IpAddr,
        message: &[u8],
        hop: PoolHop,
    ) {
        let Some(pool) = self.ownership.as_mut().map(|it| &mut it.pool) else { return };
        let record = self.policy.roster.as_ref().and_then(|roster| roster.find_by_address(address));
        let Some(shop) = record.map(|record| record.key.derive_id()) else { return };
        let own_id = pool.get_id();
        let is_shops_worker =
            select_worker(shop, self.identity.worker_count) == self.identity.worker_index;
        let connectors: Vec<GatewayId> = match hop.sender {
            None if !is_shops_worker => vec![own_id],
            Some(sender) if sender != own_id => return,
            _ => pool.iter_connectors().filter(|id| *id != own_id).collect(),
        };
        for connector in connectors {
            let packet = OutgoingPacket {
                shop,
                class: Class::Payment,
                hop: PoolHop::default(),
                received_at: now,
                needs_receipt: false,
                bytes: message,
            };
            // An unreachable connector gets the driver's next repetition.
            _ = pool.send_packet(now, connector, packet);
        }
    }

    /// Whether `id` names this connector in its pool.
    pub fn has_id(&self, id: GatewayId) -> bool {
        self.ownership.as_ref().is_some_and(|it| it.pool.get_id() == id)
    }

    /// Whether a hub has reported the exit of the latest process of the connector `id`.
    pub fn has_member_exited(&self, id: GatewayId) -> bool {
        !self.has_id(id) && self.ownership.as_ref().is_some_and(|it| it.pool.has_exited(id))
    }

    /// The bytes of a stream that its shop has acknowledged. The end of stream counts as one.
    pub fn get_acknowledged_length(&mut self, flow: FlowHandle) -> Option<u64> {
        let (flows, id) = self.sessions.find_flow_mut(flow)?;
        flows.get_acknowledged_length(id)
    }
}

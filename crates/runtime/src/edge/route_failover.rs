//! Sends a shop to its next connector if this host has no usable route to a connection's server.
//!
//! The refusal has the reason `Shutdown`, after which every shop opens the flow again. If the same
//! connection returns, the next connector has refused it too, and it gets the error of `connect`.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use nestgate_node::{Edge, FlowHandle};
use nestgate_wire::{FlowTuple, ResetReason, SpareCapacity, Timestamp};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::route::{RouteAttribute, RouteFlags};
use rustc_hash::{FxHashMap, FxHashSet};
use tracing::{debug, warn};

use crate::netlink::{RouteSocket, build_route_query};

/// Covers a neighbor timeout of 3 s at the next connector, another at this one, and the round trips.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);
/// The most stored refusals. A further connection gets the error of `connect`.
const MAX_REFUSAL_COUNT: usize = 4096;
/// The most stored servers. A further one empties the set.
const MAX_SERVER_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct RouteFailover {
    /// The mark of the sockets that connect to servers.
    mark: Option<u32>,
    /// The time of each recent refusal.
    refusals: FxHashMap<FlowTuple, Timestamp>,
    /// The servers that have accepted a connection. Only their missing routes count as this host's
    /// fault, because a refusal also moves the shop's other new flows of the class.
    reached_servers: FxHashSet<IpAddr>,
    /// The latest server whose route had no carrier. While it is set, routes are queried before
    /// `connect`, which would fail only after the neighbor timeout.
    carrierless_server: Option<IpAddr>,
}

impl RouteFailover {
    pub(super) fn set_mark(&mut self, mark: Option<u32>) {
        self.mark = mark;
    }

    pub(super) fn record_connection(&mut self, server: IpAddr) {
        if self.reached_servers.len() >= MAX_SERVER_COUNT && !self.reached_servers.contains(&server)
        {
            self.reached_servers.clear();
        }
        self.reached_servers.insert(server);
    }

    /// Whether to refuse `flow` with `Shutdown` instead of calling `connect`.
    pub(super) fn refuse_before_connect(
        &mut self,
        edge: &impl Edge,
        now: Timestamp,
        flow: FlowHandle,
    ) -> bool {
        self.carrierless_server.is_some()
            && edge.find_retryable_tuple(flow).is_some_and(|tuple| {
                self.detect_carrier_loss(tuple.destination.ip()) && self.record_refusal(now, tuple)
            })
    }

    /// The reason with which to reset `flow`, whose `connect` has failed with `reason`.
    /// `is_synchronous` means that the call itself failed, and so the host's route lookup.
    pub(super) fn select_reset_reason(
        &mut self,
        edge: &impl Edge,
        now: Timestamp,
        flow: FlowHandle,
        reason: ResetReason,
        is_synchronous: bool,
    ) -> ResetReason {
        let is_refused =
            matches!(reason, ResetReason::HostUnreachable | ResetReason::NetworkUnreachable)
                && edge.find_retryable_tuple(flow).is_some_and(|tuple| {
                    let server = tuple.destination.ip();
                    let is_route_lost = is_synchronous && self.reached_servers.contains(&server);
                    (is_route_lost || self.detect_carrier_loss(server))
                        && self.record_refusal(now, tuple)
                });
        if is_refused { ResetReason::Shutdown } else { reason }
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.refusals.retain(|_, refused_at| now - *refused_at < REFUSAL_LIFETIME);
        self.refusals.release_spare_capacity();
        self.carrierless_server = self.carrierless_server.filter(|it| self.is_link_down(*it));
    }

    /// Returns `false` if `tuple` has been refused before, or the table is full.
    fn record_refusal(&mut self, now: Timestamp, tuple: FlowTuple) -> bool {
        if self.refusals.len() >= MAX_REFUSAL_COUNT || self.refusals.contains_key(&tuple) {
            return false;
        }
        self.refusals.insert(tuple, now);
        true
    }

    fn detect_carrier_loss(&mut self, server: IpAddr) -> bool {
        let is_link_down = self.is_link_down(server);
        if is_link_down && self.carrierless_server.replace(server).is_none() {
            warn!(%server, "the route to a server has no carrier; shops try their next connector");
        }
        is_link_down
    }

    fn is_link_down(&self, server: IpAddr) -> bool {
        let flags = self.query_route_flags(server);
        let flags = flags.inspect_err(|error| debug!(%server, %error, "cannot query a route"));
        flags.is_ok_and(|flags| flags.contains(RouteFlags::LinkDown))
    }

    /// With `FibMatch`, the answer has the flags of the routing table entry.
    fn query_route_flags(&self, server: IpAddr) -> io::Result<RouteFlags> {
        let mut request = build_route_query(server);
        request.header.flags = RouteFlags::FibMatch;
        request.attributes.extend(self.mark.map(RouteAttribute::Mark));
        let mut flags = RouteFlags::empty();
        RouteSocket::open()?.send_request(RouteNetlinkMessage::GetRoute(request), 0, |answer| {
            if let RouteNetlinkMessage::NewRoute(route) = answer {
                flags = route.header.flags;
            }
        })?;
        Ok(flags)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_tuple(port: u16) -> FlowTuple {
        FlowTuple { source: ([10, 1, 0, 2], port).into(), destination: ([10, 0, 0, 2], 80).into() }
    }

    #[test]
    fn connection_is_refused_once_per_lifetime() {
        let mut failover = RouteFailover::default();
        let results = [0, 7, 11, 12].map(|seconds| {
            let now = Timestamp::ZERO + Duration::from_secs(seconds);
            failover.remove_expired(now);
            failover.record_refusal(now, build_tuple(1))
        });
        assert_eq!(results, [true, false, true, false]);
    }

    #[test]
    fn full_table_refuses_no_connection() {
        let mut failover = RouteFailover::default();
        let refused_ports =
            (0..5000).filter(|port| failover.record_refusal(Timestamp::ZERO, build_tuple(*port)));
        assert_eq!(refused_ports.count(), MAX_REFUSAL_COUNT);
    }
}

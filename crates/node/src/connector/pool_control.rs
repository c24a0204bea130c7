//! What a connector's pool needs from hubs: the other connectors' addresses, and a relay.

mod slow_members;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nestgate_cluster::SiteOrder;
use nestgate_wire::{DropCause, GatewayId, Timestamp};

use self::slow_members::SlowMembers;
use super::ownership::Ownership;
use super::pool::relay::RelayAddress;
use super::{Connector, has_path};
use crate::ReceivedPacket;
use crate::dialer::LocalIdentity;
use crate::message::{Message, PoolMember};
use crate::{Event, Reachability, Transmit};

/// The time between requests for the other connectors' addresses, once a hub has answered.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a change of reachability must last before the routes follow. Shops and other
/// connectors need about 300 ms on fiber to connect to a connector that has started.
const ROUTE_HOLD_TIME: Duration = Duration::from_millis(500);
/// The routes follow after this long in any case, or one flapping connector would stop all updates.
const MAX_ROUTE_HOLD_TIME: Duration = Duration::from_millis(1250);
/// A relayed tunnel leaves a leg that loses this fraction of its packets.
const MAX_RELAY_LOSS: f32 = 0.02;

#[derive(Default)]
pub(super) struct PoolControl {
    answered_at: Option<Timestamp>,
    query_count: usize,
    slow_members: SlowMembers,
    /// For each silent connector, by how much it had lowered its routes' metrics. Its routes remain
    /// when a policy removes it.
    pub(super) frozen_undercuts: BTreeMap<GatewayId, u8>,
    /// How the shops order the sites, whether the driver lacks a change, and when it was last told.
    pub(super) site_orders: BTreeMap<GatewayId, SiteOrder>,
    has_new_site_order: bool,
    reported_at: Timestamp,
    /// What is reachable, since when that has been so, and what the driver was last told.
    reachability: Reachability,
    changed_at: Option<Timestamp>,
    reported: Option<Reachability>,
    /// Since when `reported` has been outdated.
    outdated_at: Option<Timestamp>,
}

impl Connector {
    /// Asks the hubs in turn for the other connectors' addresses, and reports what is reachable.
    pub(super) fn maintain_pool(&mut self, now: Timestamp) {
        let Some(Ownership { control, pool, .. }) = &mut self.ownership else { return };
        let legs = self.hubs.legs.iter().filter(|(_, leg)| leg.dialer.is_working());
        let working: Vec<_> = legs.map(|(index, _)| index).collect();
        let has_hub = !working.is_empty();
        let restarted = std::mem::take(&mut pool.restarted);
        let is_listed = |id| pool.iter_connectors().any(|it| it == id);
        control.slow_members.retain_connectors(|id| is_listed(id) && !restarted.contains(&id));
        let is_fast = |id: &_| !control.slow_members.is_slow(now, *id);
        let connectors = pool.iter_reachable().filter(is_fast).collect();
        control
            .frozen_undercuts
            .retain(|&id, _| !pool.has_exited(id) && pool.iter_reachable().all(|it| it != id));
        // Only the deepest of the removed ones matters.
        let removed = control.frozen_undercuts.iter().filter(|(id, _)| !is_listed(**id));
        let deepest = removed.max_by_key(|(_, depth)| **depth).map(|(id, _)| *id);
        control.frozen_undercuts.retain(|&id, _| is_listed(id) || Some(id) == deepest);
        let min_undercut =
            control.frozen_undercuts.values().max().map_or(0, |it| it.saturating_add(1));
        let LocalIdentity { worker_index, run_id, .. } = self.identity;
        let mut reachability =
            Reachability { worker_index, has_hub, min_undercut, connectors, ..Default::default() };
        let is_failed = |id: &_| *id != pool.get_id() && !reachability.connectors.contains(id);
        let failed_count = pool.iter_connectors().filter(is_failed).count();
        let mut depth = min_undercut.max(failed_count.try_into().unwrap_or(u8::MAX));
        let reached_hubs =
            BTreeSet::from_iter(working.iter().map(|&it| self.hubs.legs[it].dialer.hub));
        if depth > 0 && self.hubs.legs.iter().any(|(_, it)| !reached_hubs.contains(&it.dialer.hub))
        {
            let peers = self.sessions.peers.iter().map(|(_, peer)| peer);
            let attached = peers.filter(|it| has_path(now, it) && !it.state.has_other_active_hub);
            reachability.attached_shops = Some(attached.map(|peer| peer.id).collect());
            depth = depth.saturating_add(1);
        }
        // The first worker's view decides the routes.
        if depth > 0 && worker_index == 0 {
            let message = Message::RouteUndercut { depth };
            self.hubs.send_message(&message, |_| true);
        }
        let unreached = self.hubs.legs.iter().filter(|(_, leg)| !leg.dialer.is_working());
        for hub in BTreeSet::from_iter(unreached.map(|(_, leg)| leg.dialer.hub)) {
            let connector = pool.get_id();
            pool.send_to_all(&Message::ConnectorAlive { connector, worker_index, run_id, hub });
        }
        // A shop that has just attached already waits for its route.
        if let Some((known, attached)) =
            control.reachability.attached_shops.as_mut().zip(reachability.attached_shops.as_ref())
            && known.is_subset(attached)
        {
            known.clone_from(attached);
        }
        if control.reachability != reachability {
            // The rest of a lost connector's site may have failed with it.
            if !reachability.connectors.is_superset(&control.reachability.connectors) {
                self.hubs.ping_unused_legs();
                pool.ping_members(|_| true);
            }
            control.reachability = reachability.clone();
            control.changed_at = None;
        }
        let is_stable = now - *control.changed_at.get_or_insert(now) >= ROUTE_HOLD_TIME;
        let is_outdated = control.reported.as_ref() != Some(&reachability);
        control.outdated_at = is_outdated.then(|| control.outdated_at.unwrap_or(now));
        let is_due =
            control.outdated_at.take_if(|at| is_stable || now - *at >= MAX_ROUTE_HOLD_TIME);
        // Shops that change their sites must not delay the routes of a failure.
        let is_order_due = control.has_new_site_order
            && !is_outdated
            && now - control.reported_at >= QUERY_INTERVAL;
        if is_due.is_some() || is_order_due {
            control.reported = Some(reachability.clone());
            (control.reported_at, control.has_new_site_order) = (now, false);
            reachability.site_orders = control.site_orders.clone();
            self.sessions.events.push_back(Event::Reachability(reachability));
        }
        if has_hub && control.answered_at.is_none_or(|time| now - time >= QUERY_INTERVAL) {
            control.query_count += 1;
            let leg = working[control.query_count % working.len()];
            self.query_pool_members(leg);
        }
        self.move_relays(now);
    }

    /// Moves the tunnels that run through a hub off the legs that are lossy or do not answer.
    pub(super) fn move_relays(&mut self, now: Timestamp) {
        let Some(ownership) = &mut self.ownership else { return };
        ownership.pool.move_relays(now, |leg| {
            let path = self.hubs.legs.get(leg).and_then(|leg| leg.dialer.get_path(0));
            path.is_some_and(|it| {
                it.is_up() && !it.is_suspect() && it.get_signal(now).loss < MAX_RELAY_LOSS
            })
        });
    }

    /// Takes a packet of a tunnel between connectors.
    pub(super) fn handle_pool_packet(
        &mut self,
        now: Timestamp,
        packet: ReceivedPacket<'_>,
    ) -> Result<(), DropCause> {
        let ownership = self.ownership.as_mut().ok_or(DropCause::UnknownPeer)?;
        let result =
            ownership.handle_packet(now, &self.identity, packet, &mut self.sessions.events);
        for report in ownership.pool.alive_reports.drain(..) {
            if let Message::ConnectorAlive { hub, .. } = report {
                self.hubs.send_message(&report, |leg| leg.dialer.hub == hub && leg.condition.is_up);
            }
        }
        result
    }

    pub(super) fn query_pool_members(&mut self, leg: usize) {
        if self.ownership.is_some()
            && let Some(path) = self.hubs.schedule_path(leg)
        {
            Message::PoolQuery.send_on(path);
        }
    }

    /// Takes a message from `leg` that concerns the pool.
    pub(super) fn handle_pool_message(
        &mut self,
        now: Timestamp,
        leg: usize,
        message: Message,
    ) -> Result<(), DropCause> {
        self.download_policy(now, leg, &message);
        let Some(ownership) = &mut self.ownership else { return Ok(()) };
        match message {
            Message::PoolMembers(members, newest_version, mut slow_bits, undercuts) => {
                ownership.pool.ping_members(|id| undercuts.iter().any(|silent| silent.0 == id));
                let own_id = ownership.pool.get_id();
                let is_other =
                    |id| id != own_id && ownership.pool.iter_connectors().any(|it| it == id);
                for (connector, depth) in undercuts.into_iter().filter(|it| is_other(it.0)) {
                    let known = ownership.control.frozen_undercuts.entry(connector).or_default();
                    *known = depth.max(*known);
                }
                if Some(newest_version) > self.policy.get_version() {
                    ownership.pool.mark_outdated(now);
                }
                if !members.is_empty() {
                    ownership.control.answered_at = Some(now);
                }
                for member @ PoolMember { id: connector, worker_index, .. } in members {
                    let slow_members = &mut ownership.control.slow_members;
                    slow_members.record_report(now, (connector, worker_index), slow_bits & 1 == 1);
                    slow_bits >>= 1;
                    let address = RelayAddress { connector, worker_index, leg }.encode();
                    ownership.pool.add_member(now, &self.identity, member);
                    ownership.pool.add_member(
                        now,
                        &self.identity,
                        PoolMember { address, ..member },
                    );
                }
                Ok(())
            }
            Message::PoolRelay { connector, worker_index, mut packet } => {
                let remote = RelayAddress { connector, worker_index, leg }.encode();
                self.handle_pool_packet(now, ReceivedPacket::new(now, 0, remote, &mut packet))
            }
            Message::SiteOrder { order, shops } => {
                let (control, roster) = (&mut ownership.control, self.policy.roster.as_ref());
                for shop in
                    shops.into_iter().filter(|&id| roster.is_some_and(|it| it.get(id).is_some()))
                {
                    let previous = control.site_orders.insert(shop, order.clone());
                    control.has_new_site_order |= previous.unwrap_or_default() != order;
                }
                Ok(())
            }
            Message::ConnectorExited { connector, run_id } => {
                ownership.pool.record_exit(connector, run_id);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Fetches a newer policy from a hub. A connector that is cut off from the store would otherwise
    /// not know the connectors that have joined its pool since.
    fn download_policy(&mut self, now: Timestamp, leg: usize, message: &Message) {
        let Some(tunnel) = &mut self.hubs.legs[leg].dialer.tunnel else { return };
        match message {
            Message::PoolMembers(_, newest_version, ..) => {
                self.policy.request_parts(now, &mut self.download, *newest_version, tunnel);
            }
            Message::PolicyPart { .. } => {
                self.policy.handle_transfer(now, message.clone(), &mut self.download, tunnel);
            }
            _ => return,
        }
        self.hubs.work_queue.mark_ready(leg);
    }

    /// Returns the pool's next direct packets, and queues its relayed ones on their legs.
    pub(super) fn poll_pool_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        loop {
            let transmit = self.ownership.as_mut()?.pool.poll_transmit(now, buffer)?;
            let Some(RelayAddress { connector, worker_index, leg }) =
                RelayAddress::decode(transmit.destination)
            else {
                return Some(transmit);
            };
            let packets: Vec<_> = buffer.drain(buffer.len() - transmit.length..).collect();
            let Some(path) = self.hubs.schedule_path(leg) else { continue };
            for packet in packets.chunks(transmit.segment_size) {
                Message::PoolRelay { connector, worker_index, packet: packet.to_vec() }
                    .send_on(path);
            }
        }
    }
}

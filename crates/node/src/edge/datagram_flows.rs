//! Gives a proxied datagram flow the opener and the class of its tracked flow.
//!
//! A proxied flow ends with its session or its connector, and either end's next datagram opens
//! another. The tracked flow outlives them all, so their opener, permission and class stay the same.

use std::time::Duration;

use nestgate_policy::Protocol;
use nestgate_proxy::{FlowOpening, FlowProfile, FlowSummary};
use nestgate_wire::{FlowEnd, FlowTuple, ResetReason, Timestamp, Transport};

use super::SessionTable;
use super::routed::is_earlier_rule;
use super::tracker::{TrackedFlow, TrackingKey};
use crate::authorization::FlowKey;
use crate::packet::{UnreachableCode, reverse_tuple};
use crate::{Event, FlowHandle, FlowRequest, PacketHeaders};

/// After the opening of a real-time flow, the far gateway can still route its datagrams for this
/// long. It is the longest time for which a routed packet is held.
const ROUTED_OVERLAP_TIME: Duration = Duration::from_secs(2);

/// Whether `opening` has a tracked flow. A forward's client has no address of its own in the tunnel.
pub(super) fn is_tracked_opening(opening: &FlowOpening) -> bool {
    opening.transport == Transport::Udp && !opening.tuple.source.ip().is_unspecified()
}

impl<State> SessionTable<State> {
    /// The key and the profile of a new flow of the session at `index`, if the policy allows it.
    pub(super) fn authorize_opening(
        &mut self,
        now: Timestamp,
        index: usize,
        opening: &FlowOpening,
        is_local: bool,
    ) -> Option<(FlowKey, FlowProfile)> {
        let mut key = FlowKey::from_opening(opening);
        if is_tracked_opening(opening) {
            let FlowOpening { transport, tuple, dscp, opener_group, .. } = *opening;
            let headers = PacketHeaders::from(FlowRequest { transport, tuple, dscp });
            let (shop, is_from_shop) = (self.get_shop_id(index), self.is_from_shop(is_local));
            let profile = &self.peers[index].shop;
            let Some(packet) = self.resolve_packet(now, shop, profile, &headers, is_from_shop)
            else {
                self.check_denied_packet(now, index, &headers, is_local);
                self.refresh_denied_flow(now, shop, &headers, is_from_shop);
                // The shop reports the flow's datagrams only as undelivered.
                if !is_local && self.is_prohibited_between_shops(index, key) {
                    self.send_flow_error(now, index, tuple, UnreachableCode::Prohibited);
                }
                return None;
            };
            key = FlowKey { opener_group: opener_group.or(packet.key.opener_group), ..packet.key };
            if !is_local && !self.decide_flow(index, &key, false)?.realtime {
                key = self.find_realtime_key(index, FlowKey { dscp, ..key }).unwrap_or(key);
            }
        }
        self.check_candidate(index, &key, is_local);
        Some((key, self.authorize_tracked_key(index, &key, is_local)?))
    }

    /// At a connector: whether a shop's denied opening with `key` is for another shop, which may not open
    /// the flow either. Any other opening can be a reply whose flow has moved from another connector,
    /// or be allowed by a newer policy version, so its error must end no socket.
    fn is_prohibited_between_shops(&self, index: usize, key: FlowKey) -> bool {
        let destination = key.tuple.destination.ip();
        self.policy.is_some()
            && self.roster.as_ref().is_some_and(|it| it.is_inventory_address(destination))
            && self.decide_flow(index, &key.into_reply(key.dscp), false).is_none()
    }

    /// The profile that the policy in force gives to an open flow; `None` if it denies the flow.
    pub(super) fn authorize_open_flow(
        &mut self,
        now: Timestamp,
        index: usize,
        summary: &FlowSummary,
    ) -> Option<FlowProfile> {
        let key = FlowKey::from_opening(&summary.opening);
        let is_from_shop = self.is_from_shop(summary.opened_locally);
        let flow = self.find_flow_of_opening(now, index, summary);
        let key = flow.map_or(key, |flow| flow.build_key(key, is_from_shop));
        self.check_candidate(index, &key, summary.opened_locally);
        self.authorize_tracked_key(index, &key, summary.opened_locally)
    }

    /// Records that a flow with `opening` carries the tracked flow of `key`.
    pub(super) fn track_opening(
        &mut self,
        now: Timestamp,
        index: usize,
        opening: &FlowOpening,
        key: &FlowKey,
        is_local: bool,
    ) {
        if is_tracked_opening(opening) {
            let flow = TrackedFlow {
                is_proxied: true,
                refuses_routed_until: now + ROUTED_OVERLAP_TIME,
                ..TrackedFlow::new(now, self.peers[index].id, key, self.is_from_shop(is_local))
            };
            self.record_flow(index, key, is_local, flow);
        }
    }

    /// See [`Edge::is_reply_flow`](crate::Edge::is_reply_flow).
    pub(crate) fn is_reply_flow(&self, now: Timestamp, flow: FlowHandle) -> bool {
        let find_tracked_flow = || {
            let (index, id) = *self.flows.get(&flow)?;
            let opening = self.peers[index].session.flows.get_opening(id)?;
            let key = TrackingKey::new(Protocol::UDP, opening.tuple, self.is_from_shop(false));
            is_tracked_opening(&opening)
                .then(|| self.routed.find_flow(now, self.get_shop_id(index), &key))?
        };
        find_tracked_flow().is_some_and(|it| it.opened_by_shop == self.is_from_shop(true))
    }

    /// Tracks a flow of the previous process, unless its state says how that flow was opened.
    pub(super) fn track_imported_flow(&mut self, now: Timestamp, index: usize, flow: &FlowSummary) {
        if !self.find_flow_of_opening(now, index, flow).is_some_and(|it| it.is_proxied) {
            let key = FlowKey::from_opening(&flow.opening);
            self.track_opening(now, index, &flow.opening, &key, flow.opened_locally);
        }
    }

    /// Records the end of a datagram flow. Only a flow that has been idle takes its tracked flow along.
    pub(super) fn release_datagram_flow(&mut self, index: usize, flow: &FlowSummary, end: FlowEnd) {
        let tuple = flow.opening.tuple;
        self.routed.remove_open_flow(tuple);
        if end == FlowEnd::Finished && !self.routed.has_open_flow(tuple) {
            let key =
                TrackingKey::new(Protocol::UDP, tuple, self.is_from_shop(flow.opened_locally));
            self.routed.get_tracker(self.get_shop_id(index)).remove_proxied_flow(&key);
        }
    }

    /// Takes a real-time datagram of `flow` that the session at `index` has routed, and returns
    /// whether it must be refused, because it has neither an age nor a sequence number.
    ///
    /// The far gateway has restarted, or is another connector, and so does not know the flow. An
    /// opening tells it. If it goes on routing, its policy or its version differs, and its datagrams
    /// pass again.
    pub(super) fn handle_bypassing_datagram(
        &mut self,
        now: Timestamp,
        index: usize,
        key: &FlowKey,
        mut flow: TrackedFlow,
    ) -> bool {
        let peer = self.peers[index].id;
        if flow.is_proxied && !(flow.peer == peer && self.routed.has_open_flow(key.tuple)) {
            if self.get_shop_id(index).is_none() {
                self.close_bypassed_flows(index, key.tuple);
            }
            let refuses_routed_until = now + ROUTED_OVERLAP_TIME;
            flow = TrackedFlow { peer, is_proxied: false, refuses_routed_until, ..flow };
            self.record_flow(index, key, false, flow);
            self.events.push_back(Event::DatagramFlowNeeded(FlowRequest {
                transport: Transport::Udp,
                tuple: reverse_tuple(key.tuple),
                dscp: key.dscp,
            }));
        }
        now < flow.refuses_routed_until
    }

    /// Closes the datagram flows with the addresses of `tuple` in the sessions other than `index`.
    /// That session's connector gets the server's datagrams, so the flow must move to it.
    fn close_bypassed_flows(&mut self, index: usize, tuple: FlowTuple) {
        let tuples = [tuple, reverse_tuple(tuple)];
        for other in self.list_indexes().into_iter().filter(|other| *other != index) {
            let summaries = self.peers[other].session.flows.iter_summaries();
            let bypassed = summaries.filter(|FlowSummary { opening, .. }| {
                opening.transport == Transport::Udp && tuples.contains(&opening.tuple)
            });
            for summary in bypassed.collect::<Vec<_>>() {
                self.update(other, |peer| {
                    peer.session.flows.reset_flow(summary.flow, ResetReason::PeerTimeout)
                });
            }
        }
    }

    /// The far gateway opens a flow because it is real-time, and may remember a first packet that
    /// this one has not seen. Returns the variant of `key` for which this policy agrees.
    fn find_realtime_key(&self, index: usize, key: FlowKey) -> Option<FlowKey> {
        let sender_key = FlowKey { is_class_reversed: key.is_reply, ..key };
        let sender = self.decide_flow(index, &sender_key, false)?;
        if sender.realtime {
            return Some(sender_key);
        }
        let receiver_key = FlowKey { is_class_reversed: !key.is_reply, ..key };
        let receiver = self.decide_flow(index, &receiver_key, false)?;
        (receiver.realtime && is_earlier_rule(receiver.rule, sender.rule)).then_some(receiver_key)
    }

    /// A connector that does not know the opener takes the sender of an opening for it. The service,
    /// and so the connector, of that direction can differ.
    fn authorize_tracked_key(
        &self,
        index: usize,
        key: &FlowKey,
        is_local: bool,
    ) -> Option<FlowProfile> {
        self.authorize(index, key, is_local).or_else(|| {
            self.decide_flow(index, key, is_local).filter(|_| key.is_reply)?;
            let is_class_reversed = !key.is_class_reversed;
            self.authorize(index, &FlowKey { is_reply: false, is_class_reversed, ..*key }, is_local)
        })
    }

    fn find_flow_of_opening(
        &self,
        now: Timestamp,
        index: usize,
        summary: &FlowSummary,
    ) -> Option<TrackedFlow> {
        let is_from_shop = self.is_from_shop(summary.opened_locally);
        let key = TrackingKey::new(Protocol::UDP, summary.opening.tuple, is_from_shop);
        let is_tracked = is_tracked_opening(&summary.opening);
        is_tracked.then(|| self.routed.find_flow(now, self.get_shop_id(index), &key))?
    }
}

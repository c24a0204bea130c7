//! Authorizes proxied flows. A datagram flow takes the opener and the class of its entry in the flow table.

use nestgate_flow::{FlowKey, IcmpError, TrackedFlow, reverse_tuple};
use nestgate_policy::Protocol;
use nestgate_proxy::{FlowOpening, FlowProfile, FlowSummary};
use nestgate_wire::{FlowTuple, ResetReason, Timestamp, Transport};

use super::SessionTable;
use crate::{FlowHandle, FlowRequest, PacketHeaders};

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
            let Some(packet) = self.classify_packet(now, index, &headers, is_local) else {
                self.deny_packet(now, index, &headers, is_local);
                // The shop reports the flow's datagrams only as undelivered.
                if !is_local && self.is_prohibited_between_shops(index, key) {
                    self.send_flow_error(now, index, tuple, IcmpError::Prohibited);
                }
                return None;
            };
            key = FlowKey { opener_group: opener_group.or(packet.key.opener_group), ..packet.key };
            if !is_local && !self.decide_flow(index, &key, false)?.realtime {
                let (classifier, is_from_shop) =
                    (self.get_classifier(index)?, self.is_from_shop(false));
                key = classifier
                    .find_realtime_key(FlowKey { dscp, ..key }, is_from_shop)
                    .unwrap_or(key);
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
        self.flow_table.get_policy().is_some()
            && self.flow_table.get_roster().is_some_and(|it| it.is_inventory_address(destination))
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
        let flow = self.find_tracked_flow(now, index, &summary.opening, summary.opened_locally);
        let key = flow.map_or(key, |flow| flow.build_key(key, is_from_shop));
        self.check_candidate(index, &key, summary.opened_locally);
        self.authorize_tracked_key(index, &key, summary.opened_locally)
    }

    /// Records that a new flow with `opening` carries the flow with `key`.
    pub(super) fn track_opening(
        &mut self,
        now: Timestamp,
        index: usize,
        opening: &FlowOpening,
        key: &FlowKey,
        is_local: bool,
    ) {
        if opening.transport == Transport::Udp {
            let direction = self.get_direction(index, is_local);
            self.flow_table.open_datagram_flow(now, direction, key, self.peers[index].id);
        }
    }

    /// See [`Edge::is_reply_flow`](crate::Edge::is_reply_flow).
    pub(crate) fn is_reply_flow(&self, now: Timestamp, flow: FlowHandle) -> bool {
        let tracked = self.flows.get(&flow).and_then(|&(index, id)| {
            let opening = self.peers[index].session.flows.get_opening(id)?;
            self.find_tracked_flow(now, index, &opening, false)
        });
        tracked.is_some_and(|it| it.opened_by_shop == self.is_from_shop(true))
    }

    /// Closes the datagram flows with the addresses of `tuple` in the sessions other than `index`.
    /// That session's connector gets the server's datagrams, so the flow must move to it.
    pub(super) fn close_bypassed_flows(&mut self, index: usize, tuple: FlowTuple) {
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

    fn find_tracked_flow(
        &self,
        now: Timestamp,
        index: usize,
        opening: &FlowOpening,
        is_local: bool,
    ) -> Option<TrackedFlow> {
        let direction = is_tracked_opening(opening).then(|| self.get_direction(index, is_local))?;
        self.flow_table.find_flow(now, direction, Protocol::UDP, opening.tuple)
    }
}

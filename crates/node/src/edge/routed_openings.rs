//! Tells a shop that another shop has opened a routed flow to it, so that its replies get that flow's
//! class. A packet names no group, and a service's prefix can cover its source.

use std::time::Duration;

use nestgate_policy::{Decision, Protocol, hash_group};
use nestgate_proxy::{RoutedOpening, Side};
use nestgate_wire::Timestamp;

use super::SessionTable;
use super::tracker::{TrackedFlow, TrackingKey};
use crate::authorization::FlowKey;

/// The messages precede voice, so a session sends one per interval, after a burst of 64. A port scan
/// then adds about 30 kbit/s. A flow's next packet makes another attempt.
const OPENING_INTERVAL: Duration = Duration::from_millis(10);
const BURST_DURATION: Duration = OPENING_INTERVAL.saturating_mul(64);

impl<State> SessionTable<State> {
    /// At a connector, announces the flow of a local packet with `key`, if the shop of the session at
    /// `index` could give it another class. Returns the group's hash if the message was sent.
    pub(super) fn send_routed_opening(
        &mut self,
        now: Timestamp,
        index: usize,
        key: &FlowKey,
    ) -> Option<u64> {
        let opener = self.roster.as_ref()?.find_by_address(key.tuple.source.ip());
        let opener = opener.filter(|_| !key.is_reply)?;
        let peer = &self.peers[index];
        let (policy, group) = (self.select_policy(Some(peer.id))?, &peer.shop.group);
        let decision = self.decide_flow(index, key, true)?;
        let Decision { class, realtime, .. } =
            policy.replace_class(group, &key.build_descriptor(false), decision);
        let depends_on_group = opener.group != *group
            && policy.document().rules.iter().any(|rule| !rule.groups.is_empty());
        let is_needed =
            depends_on_group || (class, realtime) != (decision.class, decision.realtime);
        if !is_needed || peer.openings_limited_until >= now + BURST_DURATION {
            return None;
        }
        let opening = RoutedOpening {
            protocol: key.protocol.0,
            tuple: key.tuple,
            dscp: key.dscp,
            opener_group: hash_group(&opener.group),
        };
        let peer = &mut self.peers[index];
        peer.openings_limited_until = peer.openings_limited_until.max(now) + OPENING_INTERVAL;
        peer.session.send_routed_opening(opening).then_some(opening.opener_group)
    }

    /// Takes such a message, which can arrive before or after the flow's first packet.
    pub(super) fn handle_routed_opening(&mut self, index: usize, opening: RoutedOpening) {
        if self.side != Side::Shop {
            return;
        }
        let RoutedOpening { protocol, tuple, dscp, opener_group } = opening;
        let (protocol, opener_group) = (Protocol(protocol), Some(opener_group));
        let key = FlowKey {
            protocol,
            tuple,
            dscp,
            opener_group,
            is_reply: false,
            is_class_reversed: false,
        };
        let peer = &self.peers[index];
        let now = peer.session.get_receive_time();
        let flow = self.routed.find_flow(now, None, &TrackingKey::new(protocol, tuple, false));
        let flow = flow.or_else(|| {
            self.authorize(index, &key, false)?;
            Some(TrackedFlow::new(now, peer.id, &key, false))
        });
        if let Some(flow) = flow {
            self.record_flow(index, &key, false, TrackedFlow { opener_group, ..flow });
        }
    }
}

//! Finds the traffic that a canary's candidate stops and its stable text carries, so that a staged
//! push is rolled back.

use nestgate_policy::Policy;
use nestgate_wire::{GatewayId, LinkKind, PolicyVersion};

use super::SessionTable;
use crate::authorization::FlowKey;

impl<State> SessionTable<State> {
    /// Records it if only the stable text carries the flow with `key` in the session at `index`.
    pub(super) fn check_candidate(&mut self, index: usize, key: &FlowKey, is_local: bool) {
        let Some(candidate) = self.select_policy(self.get_shop_id(index)) else { return };
        let Some(stable) = candidate.get_stable() else { return };
        let peer = &self.peers[index];
        let is_carried = |policy: &Policy, kinds: &[LinkKind]| {
            let decision =
                key.decide(policy, &peer.shop, self.roster.as_deref(), self.is_from_shop(is_local));
            decision.is_some_and(|decision| {
                let get_preference =
                    |&kind| policy.get_link_preference(&peer.shop.group, decision.class, kind);
                kinds.is_empty() || kinds.iter().any(|kind| get_preference(kind).is_some())
            })
        };
        let [candidate_kinds, stable_kinds] = &self.staged_link_kinds;
        if !is_carried(candidate, candidate_kinds) && is_carried(stable, stable_kinds) {
            self.denied_peers.insert(peer.id);
        }
    }

    /// The peers of the sessions with such traffic, each with the version in force.
    pub(crate) fn iter_candidate_denials(
        &self,
    ) -> impl Iterator<Item = (GatewayId, PolicyVersion)> {
        self.denied_peers.iter().filter_map(|peer| Some((*peer, self.policy.as_ref()?.version())))
    }
}

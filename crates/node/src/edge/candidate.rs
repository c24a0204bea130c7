//! Finds the traffic that a canary's candidate stops and its stable text carries, so that a staged
//! push is rolled back.

use nestgate_policy::{Decision, Policy};
use nestgate_wire::{GatewayId, LinkKind, MAX_PATHS, PolicyVersion, is_realtime_capable};

use super::SessionTable;
use crate::budget_exemption::is_exempt;
use nestgate_flow::FlowKey;

/// The kinds of a shop's uplinks under one text of the policy.
#[derive(Default)]
pub(crate) struct LinkKinds {
    pub(crate) all: Vec<LinkKind>,
    /// The kind of each path whose uplink that text has.
    pub(crate) by_path: [Option<LinkKind>; MAX_PATHS],
}

impl<State> SessionTable<State> {
    /// Records it if only the stable text carries the flow with `key` in the session at `index`.
    pub(super) fn check_candidate(&mut self, index: usize, key: &FlowKey, is_local: bool) {
        let Some(classifier) = self.get_classifier(index) else { return };
        let candidate = classifier.policy;
        let Some(stable) = candidate.get_stable() else { return };
        let peer = &self.peers[index];
        let is_carried = |policy: &Policy, kinds: &LinkKinds| {
            let decision =
                classifier.with_policy(policy).decide_flow(key, self.is_from_shop(is_local));
            decision.is_ok_and(|decision| {
                let is_usable = |&kind| {
                    policy.get_link_preference(&peer.shop.group, decision.class, kind).is_some()
                        && self.can_carry_flow(index, kinds, kind, key, &decision)
                };
                kinds.all.is_empty() || kinds.all.iter().any(is_usable)
            })
        };
        let [candidate_kinds, stable_kinds] = &self.staged_link_kinds;
        if !is_carried(candidate, candidate_kinds) && is_carried(stable, stable_kinds) {
            self.denied_peers.insert(peer.id);
        }
    }

    /// Whether an uplink that has `kind` in `kinds` can carry the flow, given its state, its delay and
    /// its budget. A kind that the shop does not use now, or has not tested yet, is assumed to.
    fn can_carry_flow(
        &self,
        index: usize,
        kinds: &LinkKinds,
        kind: LinkKind,
        key: &FlowKey,
        decision: &Decision,
    ) -> bool {
        let peer = &self.peers[index];
        let signals: [_; MAX_PATHS] = std::array::from_fn(|path| *peer.session.get_signal(path));
        let [_, stable_kinds] = &self.staged_link_kinds;
        let results = peer.uplinks.iter().zip(&signals).enumerate();
        let mut results = results
            .filter_map(|(path, (uplink, signal))| {
                let uplink = uplink.filter(|it| kinds.by_path[path].unwrap_or(it.kind) == kind)?;
                let is_shed = decision.class > uplink.lowest_class && !is_exempt(key);
                let is_down = !signal.is_up()
                    && self.paths_down_at_push[path]
                    && (stable_kinds.all.contains(&kind) || stable_kinds.by_path[path].is_some());
                let is_too_slow = decision.realtime
                    && signal.base_rtt > 0.0
                    && !is_realtime_capable(signal, &signals, peer.session.get_clock_credit());
                Some(!is_shed && !is_down && !is_too_slow)
            })
            .peekable();
        results.peek().is_none() || results.any(|can_carry| can_carry)
    }

    /// Starts the checks of a new version.
    pub(super) fn reset_candidate_checks(&mut self) {
        self.denied_peers.clear();
        self.paths_down_at_push = std::array::from_fn(|path| {
            self.peers.iter().all(|(_, peer)| !peer.session.get_signal(path).is_up())
        });
    }

    /// The peers of the sessions with such traffic, each with the version in force.
    pub(crate) fn iter_candidate_denials(
        &self,
    ) -> impl Iterator<Item = (GatewayId, PolicyVersion)> {
        self.denied_peers
            .iter()
            .filter_map(|peer| Some((*peer, self.flow_table.get_policy()?.version())))
    }
}

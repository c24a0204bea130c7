//! The store: always available (`file`), or a quorum inside the hubs' failure domains (`etcd`).

use std::time::Duration;

use nestgate_node::StoreEvent;
use nestgate_policy::SignedPolicy;
use nestgate_wire::{PolicyVersion, Timestamp};

use super::StoreModel;
use super::network::get_endpoint;
use super::node::{Environment, Input, Node};
use super::process::ProcessInput;
use crate::link::{Endpoint, HubCuts};
use crate::scenario::convert_millis;

/// The time from the loss of a leader to the election of the next: the mean of etcd's randomized
/// election timeout of 1 to 2 s.
const ELECTION_TIME: Duration = Duration::from_millis(1500);
/// The time for an operator's script to add a member with an old or empty disk as a learner, or to
/// rebuild a cluster that has lost its quorum that way and push the latest version again.
const REJOIN_TIME: Duration = Duration::from_secs(2);
/// The time that the store takes to answer, without the round trip of a quorum.
const BASE_LATENCY: Duration = Duration::from_millis(1);

pub(super) struct Store {
    /// Member `i` runs beside hub `i`. The `file` store has none.
    members: Vec<Member>,
    leader: Option<usize>,
    /// Since when an election could have succeeded.
    election_start: Option<Timestamp>,
    latency: Duration,
    committed: SignedPolicy,
    /// The pushes that the operator retries, with the host that each enters at.
    pending_pushes: Vec<(SignedPolicy, Endpoint)>,
    /// For each hub and connector, the start count and the latest version of its watch.
    watches: Vec<Option<(u16, PolicyVersion)>>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    is_running: bool,
    /// When the member came back with an old or empty disk; `None` if it can vote.
    disk_loss: Option<Timestamp>,
}

impl Store {
    pub(super) fn new(environment: &Environment, model: StoreModel) -> Self {
        let plan = &environment.deployment.plan;
        let member_count = match (model, plan.hub_count) {
            (StoreModel::File, _) => 0,
            (StoreModel::Etcd, 5..) => 5,
            (StoreModel::Etcd, 3..) => 3,
            (StoreModel::Etcd, _) => 1,
        };
        let quorum_rtt_ms = if member_count > 1 { plan.scenario.hubs.peer_rtt_ms } else { 0.0 };
        Self {
            members: vec![Member::default(); member_count],
            leader: Some(0),
            election_start: None,
            latency: BASE_LATENCY + convert_millis(quorum_rtt_ms),
            committed: environment.deployment.policies[0].clone(),
            pending_pushes: Vec::new(),
            watches: vec![None; plan.hub_count + plan.connector_count],
        }
    }

    pub(super) fn push_policy(&mut self, policy: SignedPolicy, origin: Endpoint) {
        self.pending_pushes.push((policy, origin));
    }

    /// Reports that `hub` has restarted with an old or empty disk.
    pub(super) fn handle_disk_loss(&mut self, now: Timestamp, hub: usize) {
        if let Some(member) = self.members.get_mut(hub) {
            member.disk_loss = Some(now);
        }
    }

    /// Commits pushes, answers reads and feeds watches. `nodes` are the hubs, then the connectors.
    pub(super) fn serve(&mut self, environment: &Environment, now: Timestamp, nodes: &mut [Node]) {
        let cuts = &environment.cuts;
        for (member, node) in self.members.iter_mut().zip(&*nodes) {
            member.is_running = node.has_power && !node.is_paused;
        }
        self.update_quorum(cuts, now);
        for (policy, origin) in std::mem::take(&mut self.pending_pushes) {
            let is_origin_down = matches!(origin, Endpoint::Hub(hub) if !nodes[hub].is_running());
            let origin = if is_origin_down { Endpoint::Application } else { origin };
            if !self.is_reachable(cuts, origin) {
                self.pending_pushes.push((policy, origin));
            } else if policy.version() > self.committed.version() {
                self.committed = policy;
            }
        }
        let version = self.committed.version();
        for (index, node) in nodes.iter_mut().enumerate() {
            let reads = std::mem::take(&mut node.outbox.policy_reads);
            let watch = Some((node.start_count, version));
            let has_work = !reads.is_empty() || self.watches[index] != watch;
            if !has_work
                || !node.is_running()
                || !self.is_reachable(cuts, get_endpoint(node.gateway))
            {
                continue;
            }
            let previous = std::mem::replace(&mut self.watches[index], watch);
            let is_new = previous.is_none_or(|(start_count, _)| start_count != node.start_count);
            let roster =
                is_new.then(|| StoreEvent::RosterChanged(environment.deployment.roster.clone()));
            // A new watch starts with the present version. An upgraded gateway reads none itself.
            let has_update = if is_new { reads.is_empty() } else { previous != watch };
            let update = has_update.then(|| StoreEvent::PolicyChanged(self.committed.clone()));
            let answers = reads.into_iter().map(|request_id| StoreEvent::PolicyRead {
                request_id,
                policy: self.committed.clone(),
            });
            for event in roster.into_iter().chain(update).chain(answers) {
                let input = Input::Reply(node.start_count, ProcessInput::Store(event));
                node.inbox.push(now + self.latency, input);
            }
        }
    }

    fn update_quorum(&mut self, cuts: &HubCuts, now: Timestamp) {
        self.leader = self.leader.filter(|&leader| self.has_quorum(cuts, leader));
        if self.leader.is_none() {
            let candidate = (0..self.members.len()).find(|&member| self.has_quorum(cuts, member));
            self.election_start = candidate.map(|_| self.election_start.unwrap_or(now));
            if self.election_start.take_if(|start| now - *start >= ELECTION_TIME).is_some() {
                self.leader = candidate;
            }
        }
        let voter_count = self.members.iter().filter(|member| member.disk_loss.is_none()).count();
        let can_rejoin = self.leader.is_some() || voter_count <= self.members.len() / 2;
        for member in self.members.iter_mut().filter(|member| can_rejoin && member.is_running) {
            member.disk_loss.take_if(|time| now - *time >= REJOIN_TIME);
        }
    }

    fn has_quorum(&self, cuts: &HubCuts, leader: usize) -> bool {
        self.list_followers(cuts, leader).count() > self.members.len() / 2
    }

    /// Lists the voting members, `leader` included, that can exchange messages with `leader`.
    fn list_followers(&self, cuts: &HubCuts, leader: usize) -> impl Iterator<Item = usize> {
        let can_vote = |index: usize| {
            self.members[index].is_running && self.members[index].disk_loss.is_none()
        };
        (0..self.members.len()).filter(move |&member| {
            can_vote(leader)
                && can_vote(member)
                && is_connected(cuts, Endpoint::Hub(member), Endpoint::Hub(leader))
        })
    }

    fn is_reachable(&self, cuts: &HubCuts, client: Endpoint) -> bool {
        self.members.is_empty()
            || self.leader.is_some_and(|leader| {
                let mut followers = self.list_followers(cuts, leader);
                followers.any(|member| is_connected(cuts, client, Endpoint::Hub(member)))
            })
    }
}

fn is_connected(cuts: &HubCuts, first: Endpoint, second: Endpoint) -> bool {
    !cuts.is_blocked(first, second) && !cuts.is_blocked(second, first)
}

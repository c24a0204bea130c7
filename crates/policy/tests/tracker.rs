//! Promise 4: applied versions never go down, across restarts with old or empty disks too.

#![cfg(test)]

use std::collections::VecDeque;
use std::sync::LazyLock;

use nestgate_policy::{
    HubEntry, PolicyDocument, PolicyError, SignedPolicy, SigningKey, VersionAction, VersionTracker,
};
use nestgate_wire::{PolicyVersion, SecretKey};
use proptest::prelude::*;
use proptest::sample::Index;

const MAX_STEPS: usize = 60;

/// The policy with version `n` is at index `n - 1`.
static POLICIES: LazyLock<Vec<SignedPolicy>> =
    LazyLock::new(|| (1..=MAX_STEPS as u64 + 1).map(|version| sign_policy(1, version)).collect());

fn sign_policy(key_seed: u8, version: u64) -> SignedPolicy {
    let hub = HubEntry {
        name: "hub".to_owned(),
        site: "site".to_owned(),
        addresses: vec!["192.0.2.1:7000".parse().unwrap()],
        connector_addresses: Vec::new(),
        metrics_port: None,
        key: SecretKey::from_seed([9; 32]).derive_public_key(),
        workers: 1,
    };
    let text = PolicyDocument { hubs: vec![hub], ..PolicyDocument::default() }.to_toml();
    SignedPolicy::sign(&SigningKey::from_seed([key_seed; 32]), PolicyVersion(version), &text)
}

fn create_tracker(stored: Option<SignedPolicy>) -> VersionTracker {
    VersionTracker::new(SigningKey::from_seed([1; 32]).derive_verifying_key(), stored)
}

#[derive(Clone, Debug)]
enum Step {
    Push,
    /// Any committed version arrives, however late.
    Deliver(Index),
    /// A linearizable read returns any version that was current during this run.
    Confirm(Index),
    CompleteWrite,
    /// The disk returns to any earlier state, or is empty.
    Restart(Index),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        2 => Just(Step::Push),
        4 => any::<Index>().prop_map(Step::Deliver),
        2 => any::<Index>().prop_map(Step::Confirm),
        4 => Just(Step::CompleteWrite),
        1 => any::<Index>().prop_map(Step::Restart),
    ]
}

/// A gateway and its surroundings. Versions are plain numbers, and 0 means none.
struct Model {
    tracker: VersionTracker,
    committed: usize,
    committed_at_start: usize,
    disk: usize,
    writes: VecDeque<usize>,
    applied_in_this_run: usize,
    acknowledged: usize,
}

impl Model {
    fn run_step(&mut self, step: &Step) {
        match step {
            Step::Push => self.committed += 1,
            Step::Deliver(index) => self.deliver_version(1 + index.index(self.committed)),
            Step::Confirm(index) => {
                let offset = index.index(self.committed - self.committed_at_start + 1);
                let version = PolicyVersion((self.committed_at_start + offset) as u64);
                self.tracker.handle_confirmation(version);
            }
            Step::CompleteWrite => {
                if let Some(version) = self.writes.pop_front() {
                    assert!(version > self.disk, "version {version} would replace {}", self.disk);
                    self.disk = version;
                    self.tracker.handle_persisted(PolicyVersion(version as u64));
                }
            }
            Step::Restart(index) => {
                self.disk = index.index(self.disk + 1);
                self.tracker = create_tracker(POLICIES[..self.disk].last().cloned());
                self.committed_at_start = self.committed;
                self.applied_in_this_run = 0;
                self.writes.clear();
            }
        }
        self.drain_actions();
    }

    fn deliver_version(&mut self, version: usize) {
        self.tracker.handle_candidate(POLICIES[version - 1].clone()).unwrap();
        self.drain_actions();
    }

    fn drain_actions(&mut self) {
        while let Some(action) = self.tracker.poll_action() {
            match action {
                VersionAction::Persist(signed) => {
                    self.writes.push_back(signed.version().0 as usize)
                }
                VersionAction::Apply(policy) => {
                    let version = policy.version().0 as usize;
                    assert!(version > self.applied_in_this_run && version >= self.acknowledged);
                    assert!(version >= self.committed_at_start);
                    self.applied_in_this_run = version;
                }
                VersionAction::Acknowledge(PolicyVersion(version)) => {
                    let version = version as usize;
                    assert!(version == self.applied_in_this_run && version <= self.disk);
                    self.acknowledged = version;
                }
            }
        }
    }
}

proptest! {
    #[test]
    fn versions_increase_and_converge(steps in prop::collection::vec(generate_step(), 0..MAX_STEPS)) {
        let mut model = Model {
            tracker: create_tracker(None),
            committed: 1,
            committed_at_start: 1,
            disk: 0,
            writes: VecDeque::new(),
            applied_in_this_run: 0,
            acknowledged: 0,
        };
        steps.iter().for_each(|step| model.run_step(step));
        model.tracker.handle_confirmation(PolicyVersion(model.committed as u64));
        model.deliver_version(model.committed);
        prop_assert_eq!(model.applied_in_this_run, model.committed);
        while !model.writes.is_empty() {
            model.run_step(&Step::CompleteWrite);
        }
        prop_assert_eq!(model.acknowledged, model.committed);
    }
}

#[test]
fn disk_above_the_confirmed_version_wins() {
    let mut tracker = create_tracker(Some(sign_policy(1, 5)));
    assert!(tracker.poll_action().is_none() && !tracker.is_confirmed());
    tracker.handle_confirmation(PolicyVersion(3));
    let Some(VersionAction::Apply(policy)) = tracker.poll_action() else { panic!("not applied") };
    assert_eq!(policy.version(), PolicyVersion(5));
}

#[test]
fn policies_of_another_key_have_no_effect() {
    let mut tracker = create_tracker(Some(sign_policy(2, 5)));
    assert_eq!(tracker.handle_candidate(sign_policy(2, 6)), Err(PolicyError::BadSignature));
    assert_eq!(tracker.get_newest(), None);
    tracker.handle_candidate(sign_policy(1, 1)).unwrap();
    assert!(matches!(tracker.poll_action(), Some(VersionAction::Persist(_))));
}

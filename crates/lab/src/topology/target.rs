//! Resolves the targets of hub and connector faults from the traffic of the last second.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nestgate_wire::Timestamp;

use crate::scenario::{HubTarget, Plan};

/// The interval over which `busiest` and `successor` compare traffic.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// The bytes that each of a set of nodes carried in the last second.
#[derive(Clone, Debug, Default)]
pub struct ByteRates {
    samples: VecDeque<(Timestamp, Vec<u64>)>,
}

impl ByteRates {
    /// Adds each node's cumulative byte count. Call it about every 100 ms.
    pub fn record(&mut self, now: Timestamp, total_bytes: Vec<u64>) {
        self.samples.push_back((now, total_bytes));
        while self.samples.get(1).is_some_and(|(time, _)| *time + RATE_WINDOW <= now) {
            self.samples.pop_front();
        }
    }

    /// Returns the bytes of `node` in the second before the latest sample.
    pub fn get_recent_bytes(&self, node: usize) -> u64 {
        let get_total = |sample: Option<&(_, Vec<u64>)>| sample.map_or(0, |(_, bytes)| bytes[node]);
        get_total(self.samples.back()).saturating_sub(get_total(self.samples.front()))
    }

    /// Returns the node with the most recent bytes among those for which `is_healthy` is true.
    pub fn find_busiest(&self, is_healthy: &[bool]) -> Option<usize> {
        find_maximum(is_healthy, |node| self.get_recent_bytes(node).into())
    }
}

/// Resolves [`HubTarget`]s and remembers labels.
#[derive(Clone, Debug, Default)]
pub struct HubSelector {
    /// The shop-side bytes of each hub. The runner records them.
    pub rates: ByteRates,
    /// The hubs of each labelled fault, and the rates when it started.
    labels: BTreeMap<String, (Vec<usize>, ByteRates)>,
}

impl HubSelector {
    /// Returns the hubs that `target` selects, and stores them under `label`. A hub is healthy if
    /// no fault affects it. The result is empty if `target` needs a healthy hub and there is none.
    pub fn resolve(
        &mut self,
        plan: &Plan,
        target: &HubTarget,
        label: Option<&str>,
        is_healthy: &[bool],
    ) -> Vec<usize> {
        let all_hubs = 0..plan.hub_count;
        let hubs = match target {
            HubTarget::Busiest => Vec::from_iter(self.rates.find_busiest(is_healthy)),
            HubTarget::Standby => {
                let mut is_candidate = is_healthy.to_vec();
                self.rates.find_busiest(is_healthy).inspect(|&hub| is_candidate[hub] = false);
                Vec::from_iter(self.rates.find_busiest(&is_candidate))
            }
            HubTarget::All => all_hubs.collect(),
            HubTarget::Site(site) => {
                all_hubs.filter(|&hub| plan.get_hub_site(hub) == *site).collect()
            }
            HubTarget::Index(hub) => vec![*hub],
            HubTarget::Label(name) => {
                self.labels.get(name).map(|(hubs, _)| hubs.clone()).unwrap_or_default()
            }
            HubTarget::Successor(name) => {
                Vec::from_iter(self.labels.get(name).and_then(|(_, old)| {
                    find_maximum(is_healthy, |hub| {
                        i128::from(self.rates.get_recent_bytes(hub))
                            - i128::from(old.get_recent_bytes(hub))
                    })
                }))
            }
        };
        if let Some(label) = label {
            self.labels.insert(label.to_owned(), (hubs.clone(), self.rates.clone()));
        }
        hubs
    }
}

/// Returns the healthy node with the highest score; of equal ones, the first.
fn find_maximum(is_healthy: &[bool], get_score: impl Fn(usize) -> i128) -> Option<usize> {
    (0..is_healthy.len()).rev().filter(|&node| is_healthy[node]).max_by_key(|&node| get_score(node))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn targets_follow_recent_traffic_and_health() {
        let text = include_str!("../../../../scenarios/hub-faults.toml");
        let plan = Plan::new(Scenario::parse(text, Path::new("test.toml")).unwrap()).unwrap();
        let at = |seconds| Timestamp::ZERO + Duration::from_secs(seconds);
        let mut selector = HubSelector::default();
        let mut is_healthy = [true; 6];
        selector.rates.record(at(0), vec![0; 6]);
        selector.rates.record(at(1), vec![900, 0, 0, 0, 0, 0]);
        selector.rates.record(at(2), vec![910, 50, 40, 0, 0, 0]);
        assert_eq!(selector.resolve(&plan, &HubTarget::Busiest, Some("a"), &is_healthy), [1]);
        is_healthy[1] = false;
        selector.rates.record(at(3), vec![920, 50, 90, 30, 0, 0]);
        let mut resolve = |target| selector.resolve(&plan, &target, None, &is_healthy);
        assert_eq!(resolve(HubTarget::Busiest), [2]);
        assert_eq!(resolve(HubTarget::Standby), [3]);
        assert_eq!(resolve(HubTarget::Successor("a".into())), [3]);
        assert_eq!(resolve(HubTarget::Label("a".into())), [1]);
        assert_eq!(resolve(HubTarget::Site(2)), [2, 5]);
    }
}

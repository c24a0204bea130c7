//! The faults that are in effect. Several can affect one gateway, and the last to end undoes them.

use std::collections::BTreeMap;

use nestgate_wire::Role;

use crate::history::GatewayIndex;
use crate::scenario::{CutScope, Disk, FaultAction};

/// The gateways of each fault that has started and not ended.
#[derive(Default)]
pub(crate) struct ActiveFaults {
    /// By the fault's index in the plan.
    faults: BTreeMap<usize, (Effect, Vec<GatewayIndex>)>,
    /// The disk with which a stopped gateway will start, unless it is kept.
    damaged_disks: BTreeMap<GatewayIndex, Disk>,
}

/// What the runner must do to a gateway when a fault ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recovery {
    Resume,
    Restart(Disk),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Pause,
    Stop,
    Other,
}

impl ActiveFaults {
    pub(crate) fn insert(&mut self, index: usize, action: &FaultAction, targets: &[GatewayIndex]) {
        use FaultAction::*;
        let effect = match action {
            HubKill { disk, .. } | ConnectorKill { disk, .. } | ShopRestart { disk, .. } => {
                if *disk != Disk::Kept {
                    self.damaged_disks.extend(targets.iter().map(|&target| (target, *disk)));
                }
                Effect::Stop
            }
            // Such a hub still serves shops, so a later fault can select it.
            HubCut { scope, .. } if *scope != CutScope::default() => return,
            HubDrain { .. } => Effect::Stop,
            HubPause { .. } | ConnectorPause | ShopPause { .. } => Effect::Pause,
            _ => Effect::Other,
        };
        self.faults.insert(index, (effect, targets.to_vec()));
    }

    /// Ends the fault with `index`. Returns its gateways, each with its recovery if one is due.
    pub(crate) fn remove(&mut self, index: usize) -> Vec<(GatewayIndex, Option<Recovery>)> {
        let Some((effect, targets)) = self.faults.remove(&index) else { return Vec::new() };
        let add_recovery = |target| {
            let mut others = self.faults.values();
            let continues = others.any(|other| other.0 == effect && other.1.contains(&target));
            let recovery = match effect {
                Effect::Pause if !continues => Some(Recovery::Resume),
                Effect::Stop if !continues => {
                    Some(Recovery::Restart(self.damaged_disks.remove(&target).unwrap_or_default()))
                }
                _ => None,
            };
            (target, recovery)
        };
        targets.into_iter().map(add_recovery).collect()
    }

    /// Returns, for each of the `count` gateways with `role`, whether no fault affects it.
    pub(crate) fn list_health(&self, role: Role, count: usize) -> Vec<bool> {
        let mut is_healthy = vec![true; count];
        let targets = self.faults.values().flat_map(|(_, targets)| targets);
        targets.filter(|target| target.role == role).for_each(|t| is_healthy[t.index] = false);
        is_healthy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_of_overlapping_faults_recovers_a_gateway() {
        let [first, second] = [0, 1].map(|index| GatewayIndex { role: Role::Connector, index });
        let mut faults = ActiveFaults::default();
        faults.insert(0, &FaultAction::ConnectorKill { disk: Disk::Lost, site: None }, &[first]);
        faults.insert(
            1,
            &FaultAction::ConnectorKill { disk: Disk::Kept, site: None },
            &[first, second],
        );
        faults.insert(2, &FaultAction::ConnectorPause, &[second]);
        faults.insert(3, &FaultAction::ConnectorPause, &[second]);
        assert_eq!(faults.remove(0), [(first, None)]);
        let [lost, kept] = [Disk::Lost, Disk::Kept].map(|disk| Some(Recovery::Restart(disk)));
        assert_eq!(faults.remove(1), [(first, lost), (second, kept)]);
        assert_eq!(faults.list_health(Role::Connector, 2), [true, false]);
        assert_eq!(faults.remove(2), [(second, None)]);
        assert_eq!(faults.remove(3), [(second, Some(Recovery::Resume))]);
    }
}

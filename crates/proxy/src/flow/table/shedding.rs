//! Pauses the flows of a class whose only paths are reserved for its exempt flows.

use nestgate_wire::Class;

use super::FlowTable;
use super::round_robin::schedule_flow;
use crate::flow_descriptor::{FlowId, FlowOpening};

/// The classes in which only exempt flows send.
#[derive(Clone, Copy, Default)]
pub(super) struct Shedding {
    classes: [bool; 4],
    is_exempt: Option<fn(&FlowOpening) -> bool>,
}

impl FlowTable {
    /// In each of `classes`, which is indexed by `Class as usize`, only the flows for which `is_exempt`
    /// holds may send. The other streams block, and the other datagrams are refused.
    pub fn set_shed_classes(&mut self, classes: [bool; 4], is_exempt: fn(&FlowOpening) -> bool) {
        let shedding = Shedding { classes, is_exempt: Some(is_exempt) };
        if std::mem::replace(&mut self.shedding, shedding).classes != classes {
            self.schedules.iter_mut().for_each(|schedule| schedule.clear());
            for (&id, flow) in &mut self.flows {
                flow.is_shed = shedding.is_shed(flow.profile.class, flow.opening.as_ref());
                flow.stream.is_scheduled = false;
                schedule_flow(&mut self.schedules, id, flow);
                self.datagram_flows
                    .find_mut(id)
                    .into_iter()
                    .for_each(|it| it.is_shed = flow.is_shed);
            }
        }
    }

    /// Whether only the exempt flows of `class` may send.
    pub fn is_class_shed(&self, class: Class) -> bool {
        self.shedding.classes[class as usize]
    }

    /// Call it when the class or the opening of a flow has changed.
    pub(super) fn update_shedding(&mut self, id: FlowId) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let is_shed = self.shedding.is_shed(flow.profile.class, flow.opening.as_ref());
        if std::mem::replace(&mut flow.is_shed, is_shed) != is_shed {
            self.schedules[flow.profile.class as usize].retain(|&other| other != id);
            flow.stream.is_scheduled = false;
            schedule_flow(&mut self.schedules, id, flow);
        }
    }
}

impl Shedding {
    fn is_shed(&self, class: Class, opening: Option<&FlowOpening>) -> bool {
        self.classes[class as usize]
            && !self.is_exempt.zip(opening).is_some_and(|(is_exempt, opening)| is_exempt(opening))
    }
}

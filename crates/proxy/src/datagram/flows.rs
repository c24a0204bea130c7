//! What each datagram needs of its flow, in one cache line per flow.

use std::collections::VecDeque;

use nestgate_wire::{SpareCapacity, Timestamp};

use super::receiver::DatagramReceiver;
use crate::flow_descriptor::{FlowId, FlowProfile};

/// They fill the cache line of the queue's header.
const HINT_COUNT: usize = 31;

/// One datagram flow. The flow table updates `profile` and `is_shed` whenever it changes them.
#[repr(align(64))]
pub(crate) struct DatagramFlow {
    pub(crate) id: FlowId,
    /// See [`FlowTable::set_datagram_handle`](crate::FlowTable::set_datagram_handle).
    pub(crate) handle: u64,
    pub(crate) profile: FlowProfile,
    pub(crate) is_shed: bool,
    /// When it last sent or received a datagram.
    pub(crate) active_at: Timestamp,
    pub(crate) receiver: DatagramReceiver,
}

const _: () = assert!(size_of::<DatagramFlow>() == 64);

/// The datagram flows of a session, sorted by identifier. Most begin at the back and end at the front.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct DatagramFlows {
    flows: VecDeque<DatagramFlow>,
    /// The index at which a flow with each remainder of its identifier was found last. Each step of a
    /// binary search would be a cache miss.
    hints: [u8; HINT_COUNT],
}

impl DatagramFlows {
    pub(crate) fn find(&self, id: FlowId) -> Option<&DatagramFlow> {
        Some(&self.flows[self.search_index(id).ok()?])
    }

    pub(crate) fn find_mut(&mut self, id: FlowId) -> Option<&mut DatagramFlow> {
        let index = self.search_index(id).ok()?;
        self.hints[id.0 as usize % HINT_COUNT] = index as u8;
        Some(&mut self.flows[index])
    }

    /// Adds the flow, as active at `now`, or else changes how it is treated.
    pub(crate) fn update_flow(
        &mut self,
        now: Timestamp,
        id: FlowId,
        profile: FlowProfile,
        is_shed: bool,
    ) {
        match self.search_index(id) {
            Ok(index) => {
                (self.flows[index].profile, self.flows[index].is_shed) = (profile, is_shed)
            }
            Err(index) => {
                let receiver = DatagramReceiver::default();
                let flow =
                    DatagramFlow { id, handle: 0, profile, is_shed, active_at: now, receiver };
                self.flows.insert(index, flow);
            }
        }
    }

    pub(crate) fn remove_flow(&mut self, id: FlowId) {
        if let Ok(index) = self.search_index(id) {
            self.flows.remove(index);
            self.flows.release_spare_capacity();
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &DatagramFlow> {
        self.flows.iter()
    }

    fn search_index(&self, id: FlowId) -> Result<usize, usize> {
        let hint = usize::from(self.hints[id.0 as usize % HINT_COUNT]);
        if self.flows.get(hint).is_some_and(|flow| flow.id == id) {
            return Ok(hint);
        }
        self.flows.binary_search_by_key(&id, |flow| flow.id)
    }
}

//! What each datagram needs of its flow, in one cache line per flow.

use std::collections::VecDeque;

use nestgate_wire::{SpareCapacity, Timestamp};

use super::receiver::DatagramReceiver;
use crate::flow_descriptor::{FlowId, FlowProfile};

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
pub(crate) struct DatagramFlows(VecDeque<DatagramFlow>);

impl DatagramFlows {
    pub(crate) fn find(&self, id: FlowId) -> Option<&DatagramFlow> {
        Some(&self.0[self.search_index(id).ok()?])
    }

    pub(crate) fn find_mut(&mut self, id: FlowId) -> Option<&mut DatagramFlow> {
        self.search_index(id).ok().map(|index| &mut self.0[index])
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
            Ok(index) => (self.0[index].profile, self.0[index].is_shed) = (profile, is_shed),
            Err(index) => {
                let receiver = DatagramReceiver::default();
                let flow =
                    DatagramFlow { id, handle: 0, profile, is_shed, active_at: now, receiver };
                self.0.insert(index, flow);
            }
        }
    }

    pub(crate) fn remove_flow(&mut self, id: FlowId) {
        if let Ok(index) = self.search_index(id) {
            self.0.remove(index);
            self.0.release_spare_capacity();
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &DatagramFlow> {
        self.0.iter()
    }

    fn search_index(&self, id: FlowId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&id, |flow| flow.id)
    }
}

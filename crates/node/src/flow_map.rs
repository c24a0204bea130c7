//! A table that is indexed by the slot in a [`FlowHandle`].

use crate::FlowHandle;

/// The low bits of a handle are its slot, and the others its generation.
const SLOT_BITS: u32 = 24;

/// Maps the handles of one worker to values, with one cache miss per lookup.
pub struct FlowMap<T> {
    slots: Vec<Option<(FlowHandle, T)>>,
    length: usize,
    next_slot: usize,
}

impl<T> Default for FlowMap<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), length: 0, next_slot: 0 }
    }
}

fn get_slot(flow: FlowHandle) -> usize {
    (flow.0 % (1 << SLOT_BITS)) as usize
}

impl<T: Copy> FlowMap<T> {
    /// The value of `flow`.
    pub fn get(&self, flow: &FlowHandle) -> Option<&T> {
        let (handle, value) = self.slots.get(get_slot(*flow))?.as_ref()?;
        (handle == flow).then_some(value)
    }

    /// Sets the value of `flow`.
    pub fn insert(&mut self, flow: FlowHandle, value: T) {
        self.slots.resize(self.slots.len().max(get_slot(flow) + 1), None);
        self.length += usize::from(self.slots[get_slot(flow)].replace((flow, value)).is_none());
    }

    /// Removes the value of `flow`.
    pub fn remove(&mut self, flow: &FlowHandle) -> Option<T> {
        let (_, value) =
            self.slots.get_mut(get_slot(*flow))?.take_if(|(handle, _)| handle == flow)?;
        self.length -= 1;
        Some(value)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// A handle with a free slot. Slots are reused in turn, after the driver has closed their flows.
    pub(crate) fn make_handle(&mut self, generation: u64) -> FlowHandle {
        let count = 2 * self.length + 64;
        let is_free = |slot: &usize| self.slots.get(*slot).is_none_or(Option::is_none);
        let slot = (self.next_slot..).map(|slot| slot % count).find(is_free).unwrap_or(count);
        self.next_slot = slot + 1;
        FlowHandle(generation << SLOT_BITS | slot as u64)
    }
}

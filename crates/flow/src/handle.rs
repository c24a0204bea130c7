//! Names proxied flows, and finds the record of a datagram flow by an index in its name.

use nestgate_wire::SpareCapacity;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The bits of a handle that hold its serial number.
const SERIAL_BITS: u32 = 40;

/// Identifies a proxied flow within one worker, also across upgrades.
///
/// Its low bits are a serial number, which repeats after 10¹² flows. In a datagram flow's handle, the
/// high bits are a *slot* that no other open flow has. Slots count from 1, and are dense.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowHandle(pub u64);

impl FlowHandle {
    /// A `slot` of 0 means none.
    pub fn new(serial: u64, slot: usize) -> Self {
        Self(Self(serial).get_serial() | (slot as u64) << SERIAL_BITS)
    }

    /// It increases with the time of the opening.
    pub fn get_serial(self) -> u64 {
        self.0 & ((1 << SERIAL_BITS) - 1)
    }

    fn get_index(self) -> Option<usize> {
        ((self.0 >> SERIAL_BITS) as usize).checked_sub(1)
    }
}

/// A map that stores each value at its handle's slot, so that a lookup has one cache miss and no hash.
pub struct HandleMap<T> {
    slots: Vec<Option<(FlowHandle, T)>>,
    /// A set bit for each occupied element of `slots`.
    occupancy: Vec<u64>,
    /// The values whose handle has no slot, or whose slot still had a closed flow's value.
    overflow: FxHashMap<FlowHandle, T>,
}

impl<T> Default for HandleMap<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), occupancy: Vec::new(), overflow: FxHashMap::default() }
    }
}

impl<T> HandleMap<T> {
    /// The lowest slot without a value.
    pub fn find_vacant_slot(&self) -> usize {
        let full_count = self.occupancy.iter().take_while(|word| **word == u64::MAX).count();
        let word = self.occupancy.get(full_count).unwrap_or(&0);
        1 + 64 * full_count + word.trailing_ones() as usize
    }

    /// Adds the value of a `handle` that the map does not have.
    pub fn insert(&mut self, handle: FlowHandle, value: T) {
        let is_vacant = |index: &usize| self.slots.get(*index).is_none_or(Option::is_none);
        let Some(index) = handle.get_index().filter(is_vacant) else {
            return drop(self.overflow.insert(handle, value));
        };
        self.slots.resize_with(self.slots.len().max(index + 1), || None);
        self.occupancy.resize(self.slots.len().div_ceil(64), 0);
        self.slots[index] = Some((handle, value));
        self.occupancy[index / 64] |= 1 << (index % 64);
    }

    /// Removes the value of `handle`.
    pub fn remove(&mut self, handle: FlowHandle) -> Option<T> {
        let Some(index) = self.find_index(handle) else { return self.overflow.remove(&handle) };
        self.occupancy[index / 64] &= !(1 << (index % 64));
        self.slots[index].take().map(|(_, value)| value)
    }

    /// The value of `handle`.
    pub fn get(&self, handle: FlowHandle) -> Option<&T> {
        match self.find_index(handle) {
            Some(index) => self.slots[index].as_ref().map(|(_, value)| value),
            None => self.overflow.get(&handle),
        }
    }

    /// The value of `handle`.
    pub fn get_mut(&mut self, handle: FlowHandle) -> Option<&mut T> {
        match self.find_index(handle) {
            Some(index) => self.slots[index].as_mut().map(|(_, value)| value),
            None => self.overflow.get_mut(&handle),
        }
    }

    /// All handles with their values, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (FlowHandle, &T)> {
        let slots = self.slots.iter().flatten().map(|(handle, value)| (*handle, value));
        slots.chain(self.overflow.iter().map(|(handle, value)| (*handle, value)))
    }

    /// All values, in no particular order.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten().map(|(_, value)| value).chain(self.overflow.values_mut())
    }

    fn find_index(&self, handle: FlowHandle) -> Option<usize> {
        let has_handle =
            |index: &usize| matches!(self.slots.get(*index), Some(Some((it, _))) if *it == handle);
        handle.get_index().filter(has_handle)
    }
}

impl<T> SpareCapacity for HandleMap<T> {
    fn release_spare_capacity(&mut self) {
        self.slots
            .truncate(self.slots.iter().rposition(Option::is_some).map_or(0, |last| last + 1));
        self.slots.shrink_to(2 * self.slots.len());
        self.overflow.release_spare_capacity();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_vacant_slot_is_reused_and_its_previous_handle_finds_nothing() {
        let mut map = HandleMap::default();
        let handles = Vec::from_iter((0..200).map(|serial| {
            let handle = FlowHandle::new(serial, map.find_vacant_slot());
            map.insert(handle, serial);
            handle
        }));
        assert_eq!([150, 70, 70].map(|it| map.remove(handles[it])), [Some(150), Some(70), None]);
        let reused = FlowHandle::new(200, map.find_vacant_slot());
        map.insert(reused, 200);
        assert_eq!((reused.get_index(), map.find_vacant_slot()), (Some(70), 151));
        assert_eq!((map.get(reused), map.get(handles[70])), (Some(&200), None));
        assert!(map.overflow.is_empty());
    }

    #[test]
    fn handles_without_a_slot_or_with_an_occupied_one_are_found() {
        let mut map = HandleMap::default();
        let handles = [FlowHandle(900_000), FlowHandle::new(1, 1), FlowHandle::new(2, 1)];
        handles.iter().for_each(|handle| map.insert(*handle, handle.0));
        map.release_spare_capacity();
        assert_eq!((map.slots.len(), map.iter().count()), (1, 3));
        assert_eq!(handles.map(|it| map.remove(it)), handles.map(|it| Some(it.0)));
    }
}

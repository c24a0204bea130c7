//! The datagram flows of a worker as its applications address them, and the order of their datagrams.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowTuple, GatewayId, MAX_REALTIME_AGE, SpareCapacity, Timestamp};
use rustc_hash::FxBuildHasher;

use crate::{FlowHandle, HandleMap};

/// How datagrams reach the application. The numbers are the driver's indexes of sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// From the far application's own address.
    Transparent,
    /// The application is in another shop, so they enter a second flow.
    Transit,
    /// From the socket of a static port forward.
    Forward(u32),
    /// From a socket that only this flow uses.
    Connected(u32),
}

/// One datagram flow. What every datagram reads comes first.
#[repr(C)]
pub struct DatagramFlow {
    /// The addresses of the datagrams that the local application sends.
    pub tuple: FlowTuple,
    /// How datagrams reach the application.
    pub route: Route,
    /// Before this time the driver knows that a write does not wait for address resolution.
    pub resolved_until: Timestamp,
    /// Before this time the driver need not renew the kernel's record that answers are proxied.
    pub recorded_until: Timestamp,
    /// The datagrams that the driver holds for the application.
    pub held_count: u16,
    /// The smallest MTU that a router toward the application has reported in IPv6.
    pub path_mtu: Option<u16>,
    has_siblings: bool,
    /// The priority of the socket that has received the latest datagram, and when that arrived.
    socket_priority: Option<Priority>,
    received_at: Timestamp,
    /// The connector that has passed the latest datagram, and when the flow took that.
    sender: Option<GatewayId>,
    taken_at: Timestamp,
    /// When it took the latest one that had not been held.
    unheld_at: Timestamp,
    written_at: Timestamp,
    /// A call has two flows while it moves to another connector, and must stay in order. Only a
    /// datagram with a later deadline was certainly sent after the other flow's latest was written.
    superseded_until: Timestamp,
}

impl DatagramFlow {
    /// Records that a socket with `priority` has received a datagram at `received_at`. Returns `None`
    /// if the kernel's rules have moved the flow to the other socket, which was read first. Otherwise
    /// it returns true once a second, when the driver should compare `priority` with the flow's class.
    pub fn record_arrival(&mut self, received_at: Timestamp, priority: Priority) -> Option<bool> {
        if self.socket_priority.unwrap_or(Priority::Urgent) != priority
            && received_at < self.received_at
        {
            return None;
        }
        let get_second = |time: Timestamp| time.as_nanos() / 1_000_000_000;
        let is_first = self.socket_priority.replace(priority).is_none();
        Some(
            get_second(std::mem::replace(&mut self.received_at, received_at))
                != get_second(received_at)
                || is_first,
        )
    }

    /// Records the arrival of the datagram that has opened the flow.
    pub fn record_first_arrival(&mut self, received_at: Timestamp) {
        self.received_at = received_at;
    }

    /// Whether a datagram that has arrived after `time` follows all that a socket has received.
    pub fn is_in_order(&self, time: Timestamp) -> bool {
        self.received_at <= time
    }

    /// Returns the arrival time to give a datagram that no connector had before `received_at`. It can
    /// come from a socket, from the connector `sender`, or from a lookup that has held it since `held_at`.
    /// Unless it certainly follows the previous ones, it is too old, and is reported to its sender.
    pub fn order_datagram(
        &mut self,
        now: Timestamp,
        received_at: Timestamp,
        sender: Option<GatewayId>,
        held_at: Option<Timestamp>,
    ) -> Timestamp {
        if (sender != self.sender && received_at < self.taken_at)
            || held_at.is_some_and(|held_at| held_at < self.unheld_at)
        {
            return received_at - MAX_REALTIME_AGE;
        }
        (self.sender, self.taken_at) = (sender, now);
        if held_at.is_none() {
            self.unheld_at = now;
        }
        received_at
    }

    /// Whether the application may have got a later datagram than the one with `deadline` from a
    /// sibling, which is another flow with the same addresses.
    pub fn is_superseded(&self, deadline: Timestamp) -> bool {
        self.has_siblings && deadline < self.superseded_until
    }
}

/// The datagram flows of one worker. Their number is limited where they are opened.
#[derive(Default)]
pub struct DatagramTable {
    flows: HandleMap<DatagramFlow>,
    /// By the hash of the tuple.
    handles: HashTable<FlowHandle>,
}

impl DatagramTable {
    /// Adds a flow whose application sends with `tuple`.
    pub fn insert_flow(&mut self, handle: FlowHandle, tuple: FlowTuple, route: Route) {
        let (mut has_siblings, mut superseded_until) = (false, Timestamp::ZERO);
        self.update_flows(tuple, |_, sibling| {
            (has_siblings, sibling.has_siblings) = (true, true);
            superseded_until = superseded_until.max(sibling.written_at + MAX_REALTIME_AGE);
        });
        let flow = DatagramFlow {
            tuple,
            route,
            resolved_until: Timestamp::ZERO,
            recorded_until: Timestamp::ZERO,
            held_count: 0,
            path_mtu: None,
            has_siblings,
            socket_priority: None,
            received_at: Timestamp::ZERO,
            sender: None,
            taken_at: Timestamp::ZERO,
            unheld_at: Timestamp::ZERO,
            written_at: Timestamp::ZERO,
            superseded_until,
        };
        self.flows.insert(handle, flow);
        self.handles.insert_unique(hash_tuple(&tuple), handle, |it| hash_flow(&self.flows, *it));
    }

    /// Removes a flow that has ended.
    pub fn remove_flow(&mut self, handle: FlowHandle) -> Option<DatagramFlow> {
        let flow = self.flows.remove(handle)?;
        self.handles.find_entry(hash_tuple(&flow.tuple), |it| *it == handle).ok()?.remove();
        Some(flow)
    }

    /// The flow for a datagram that a local application has sent with `tuple`. Of siblings, which
    /// exist if both ends have opened a flow at once, it is the oldest.
    pub fn find_flow(&self, tuple: FlowTuple) -> Option<FlowHandle> {
        let has_tuple = |it: &FlowHandle| self.flows.get(*it).is_some_and(|it| it.tuple == tuple);
        let handles = self.handles.iter_hash(hash_tuple(&tuple)).copied();
        handles.filter(has_tuple).min_by_key(|handle| handle.get_serial())
    }

    /// The record of an open flow.
    pub fn get_flow(&mut self, handle: FlowHandle) -> Option<&mut DatagramFlow> {
        self.flows.get_mut(handle)
    }

    /// All flows, oldest first.
    pub fn list_flows(&self) -> Vec<(FlowHandle, &DatagramFlow)> {
        let mut flows = Vec::from_iter(self.flows.iter());
        flows.sort_unstable_by_key(|(handle, _)| handle.get_serial());
        flows
    }

    /// Records that the application has got a datagram of `handle` by `now`.
    pub fn record_delivery(&mut self, now: Timestamp, handle: FlowHandle) {
        let Some(flow) = self.flows.get_mut(handle) else { return };
        flow.written_at = now;
        if flow.has_siblings {
            let tuple = flow.tuple;
            self.update_flows(tuple, |sibling, flow| {
                if sibling != handle {
                    flow.superseded_until = now + MAX_REALTIME_AGE;
                }
            });
        }
    }

    /// Takes the `mtu` of a packet-too-big error about datagrams to the source of `tuple`. The
    /// kernel only forwards such an error, because it is addressed to the preserved source.
    pub fn reduce_path_mtu(&mut self, tuple: FlowTuple, mtu: u16) {
        self.update_flows(tuple, |_, it| it.path_mtu = Some(it.path_mtu.unwrap_or(mtu).min(mtu)));
    }

    /// Sets [`DatagramFlow::resolved_until`] of all flows to zero.
    pub fn clear_resolutions(&mut self) {
        self.flows.values_mut().for_each(|flow| flow.resolved_until = Timestamp::ZERO);
    }

    fn update_flows(
        &mut self,
        tuple: FlowTuple,
        mut change: impl FnMut(FlowHandle, &mut DatagramFlow),
    ) {
        for &handle in self.handles.iter_hash(hash_tuple(&tuple)) {
            if let Some(flow) = self.flows.get_mut(handle).filter(|flow| flow.tuple == tuple) {
                change(handle, flow);
            }
        }
    }
}

impl SpareCapacity for DatagramTable {
    fn release_spare_capacity(&mut self) {
        self.flows.release_spare_capacity();
        self.handles.shrink_to(2 * self.handles.len(), |it| hash_flow(&self.flows, *it));
    }
}

fn hash_tuple(tuple: &FlowTuple) -> u64 {
    FxBuildHasher.hash_one(tuple)
}

fn hash_flow(flows: &HandleMap<DatagramFlow>, handle: FlowHandle) -> u64 {
    flows.get(handle).map_or(0, |flow| hash_tuple(&flow.tuple))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn make_time(millis: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(1000 + millis)
    }

    fn make_tuple(port: u16) -> FlowTuple {
        FlowTuple { source: ([10, 0, 0, 1], port).into(), destination: ([10, 1, 0, 1], 1).into() }
    }

    /// Each datagram has the times of its reading and its arrival in milliseconds, its sender, and
    /// whether it was held since its arrival.
    fn list_taken<const N: usize>(datagrams: [(u64, u64, Option<u32>, bool); N]) -> [bool; N] {
        let mut table = DatagramTable::default();
        table.insert_flow(FlowHandle(1), make_tuple(1), Route::Transparent);
        let flow = table.get_flow(FlowHandle(1)).unwrap();
        datagrams.map(|(now, received_at, sender, was_held)| {
            let (now, at) = (make_time(now), make_time(received_at));
            flow.order_datagram(now, at, sender.map(GatewayId), was_held.then_some(at)) == at
        })
    }

    #[test]
    fn datagram_that_another_way_may_have_overtaken_expires() {
        let overtaken = [(10, 10, None, false), (12, 7, Some(1), false), (20, 15, Some(1), false)];
        assert_eq!(list_taken(overtaken), [true, false, true]);
        let read_late = [(60, 5, Some(1), false), (61, 8, None, false), (70, 70, None, false)];
        assert_eq!(list_taken(read_late), [true, false, true]);
        assert_eq!(list_taken([(10, 5, Some(1), false), (11, 4, Some(2), false)]), [true, false]);
    }

    #[test]
    fn held_datagrams_pass_unless_a_later_one_has_found_the_flow() {
        let held_first = [(5, 1, None, true), (6, 2, None, true), (7, 4, None, false)];
        assert_eq!(list_taken(held_first), [true; 3]);
        assert_eq!(list_taken([(4, 4, None, false), (5, 1, None, true)]), [true, false]);
    }

    #[test]
    fn oldest_sibling_sends_and_a_delivery_supersedes_the_other() {
        let mut table = DatagramTable::default();
        let [old, new] = [FlowHandle::new(1, 300), FlowHandle::new(2, 1)];
        [old, new].iter().for_each(|it| table.insert_flow(*it, make_tuple(1), Route::Transit));
        for port in 2..200 {
            table.insert_flow(FlowHandle::new(9, port.into()), make_tuple(port), Route::Transit);
        }
        table.record_delivery(make_time(0), new);
        let results = [(old, 149), (old, 150), (new, 149)]
            .map(|(it, deadline)| table.get_flow(it).unwrap().is_superseded(make_time(deadline)));
        assert_eq!(results, [true, false, false]);
        for expected in [Some(old), Some(new), None] {
            assert_eq!(table.find_flow(make_tuple(1)), expected);
            expected.map(|handle| table.remove_flow(handle));
        }
        assert_eq!(table.find_flow(make_tuple(7)), Some(FlowHandle::new(9, 7)));
    }
}

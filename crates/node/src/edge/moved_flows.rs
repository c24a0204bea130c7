//! Keeps a shop's datagrams in order when their flow moves to another connector.
//!
//! The two connectors write to the application independently. So the new one gets datagrams only
//! once all that the previous one has got are delivered or too old.

use std::collections::HashMap;
use std::time::Duration;

use nestgate_wire::{FlowTuple, GatewayId, MAX_REALTIME_AGE, Timestamp};
use rustc_hash::FxHashMap;

use crate::packet::reverse_tuple;

#[derive(Default)]
pub(super) struct MovedFlows {
    /// When the latest datagram that each connector's session has accepted is too old.
    deadlines: FxHashMap<GatewayId, Timestamp>,
    /// The connector and the deadline of each flow that was reset recently. Either end can open the
    /// next flow, so the key is the lower of the two tuples.
    reset_flows: HashMap<FlowTuple, (GatewayId, Timestamp)>,
}

impl MovedFlows {
    pub(super) fn record_datagram(&mut self, now: Timestamp, connector: GatewayId) {
        self.deadlines.insert(connector, now + MAX_REALTIME_AGE);
    }

    pub(super) fn record_reset(&mut self, connector: GatewayId, tuple: FlowTuple) {
        if let Some(&deadline) = self.deadlines.get(&connector) {
            let latest = self.reset_flows.entry(build_key(tuple)).or_insert((connector, deadline));
            if latest.1 < deadline {
                *latest = (connector, deadline);
            }
        }
    }

    /// Returns the age to add to a datagram for `connector`: [`MAX_REALTIME_AGE`] if it could
    /// overtake an earlier one. A real-time datagram then expires, and is reported to its sender.
    pub(super) fn compute_added_age(
        &self,
        now: Timestamp,
        connector: GatewayId,
        get_tuple: impl FnOnce() -> Option<FlowTuple>,
    ) -> Duration {
        let find_previous = || self.reset_flows.get(&build_key(get_tuple()?));
        match (!self.reset_flows.is_empty()).then(find_previous).flatten() {
            Some(&(previous, deadline)) if previous != connector && now < deadline => {
                MAX_REALTIME_AGE
            }
            _ => Duration::ZERO,
        }
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.deadlines.retain(|_, deadline| now < *deadline);
        self.reset_flows.retain(|_, (_, deadline)| now < *deadline);
        self.reset_flows.shrink_to_fit();
    }
}

fn build_key(tuple: FlowTuple) -> FlowTuple {
    tuple.min(reverse_tuple(tuple))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_connector_gets_datagrams_once_the_previous_ones_are_too_old() {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let make_tuple = |port| FlowTuple {
            source: ([10, 1, 0, 1], port).into(),
            destination: ([10, 0, 0, 1], 5004).into(),
        };
        let (mut moved, previous, next) = (MovedFlows::default(), GatewayId(1), GatewayId(2));
        moved.record_datagram(make_time(100), previous);
        moved.record_reset(previous, reverse_tuple(make_tuple(1)));
        let is_refused = |millis, connector, port| {
            !moved
                .compute_added_age(make_time(millis), connector, || Some(make_tuple(port)))
                .is_zero()
        };
        assert!(is_refused(249, next, 1));
        assert!(
            !is_refused(250, next, 1) && !is_refused(101, next, 2) && !is_refused(101, previous, 1)
        );
    }
}

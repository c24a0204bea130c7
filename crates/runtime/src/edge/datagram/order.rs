//! Keeps the order of a flow's datagrams when they reach their owner by different ways: from its own
//! socket, from other connectors, or after a wait for a lookup.

use std::time::Duration;

use nestgate_node::PoolHop;
use nestgate_wire::{GatewayId, MAX_REALTIME_AGE, Timestamp};

#[derive(Default)]
pub(super) struct ArrivalOrder {
    /// The connector that has passed the latest datagram, and when the flow took that.
    sender: Option<GatewayId>,
    taken_at: Timestamp,
    /// When it took the latest one that had not been held.
    unheld_at: Timestamp,
}

impl ArrivalOrder {
    /// Returns the age to add to a datagram: [`MAX_REALTIME_AGE`] unless it certainly follows the
    /// previous ones. It then expires, and is reported to its sender. No connector had it before
    /// `received_at`.
    pub(super) fn record_datagram(
        &mut self,
        now: Timestamp,
        received_at: Timestamp,
        hop: PoolHop,
    ) -> Duration {
        if (hop.sender != self.sender && received_at < self.taken_at)
            || hop.held_at.is_some_and(|held_at| held_at < self.unheld_at)
        {
            return MAX_REALTIME_AGE;
        }
        (self.sender, self.taken_at) = (hop.sender, now);
        if hop.held_at.is_none() {
            self.unheld_at = now;
        }
        Duration::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each datagram has the times of its reading and its arrival in milliseconds, its sender, and
    /// whether it was held since its arrival.
    fn list_taken<const N: usize>(datagrams: [(u64, u64, Option<u32>, bool); N]) -> [bool; N] {
        let mut order = ArrivalOrder::default();
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        datagrams.map(|(now, received_at, sender, was_held)| {
            let mut hop = PoolHop::default();
            hop.sender = sender.map(GatewayId);
            hop.held_at = was_held.then_some(make_time(received_at));
            order.record_datagram(make_time(now), make_time(received_at), hop).is_zero()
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
        assert_eq!(
            list_taken([(5, 1, None, true), (6, 2, None, true), (7, 4, None, false)]),
            [true; 3]
        );
        assert_eq!(list_taken([(4, 4, None, false), (5, 1, None, true)]), [true, false]);
    }
}

//! The routed packets of a session that will not arrive: lost, stalled or withdrawn ones.

use nestgate_wire::{Class, Timestamp};

use super::Session;
use crate::routed::{RoutedQueue, is_udp};

impl Session {
    /// Lets the owner filter the queued routed packets of `class` without borrowing the session.
    pub fn swap_routed_queue(&mut self, class: Class, queue: &mut RoutedQueue) {
        std::mem::swap(&mut self.routed[class as usize], queue);
    }

    /// Reports the UDP packets that have no receipt in time, or whose queue has had no working path.
    pub(super) fn expire_routed_packets(&mut self, now: Timestamp) {
        while let Some((class, quote)) = self.unconfirmed_routed.pop_lost_packet(now) {
            self.expire_routed(class, quote);
        }
        for class in Class::ALL {
            let signal = self.adjusted_routes.pinned[class as usize].map(|it| self.get_signal(it));
            let has_path = signal.is_some_and(|signal| signal.is_up() && !signal.is_suspect);
            for packet in self.routed[class as usize].extract_stalled_packets(now, has_path) {
                if is_udp(&packet) {
                    self.expire_routed(class, packet);
                } else {
                    self.routed[class as usize].drop_count += 1;
                }
            }
        }
    }
}

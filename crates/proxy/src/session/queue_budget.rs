//! Counts the queues of datagrams and routed packets against the gateway's memory limit.

use nestgate_wire::{Class, SpareCapacity};

use super::Session;
use crate::routed::RoutedQueue;

/// A queue may always hold this many bytes: the largest UDP datagram, also in IP fragments.
const MIN_QUEUE_BYTES: usize = 70_000;

impl Session {
    /// Whether datagrams or routed packets of video or bulk wait to be sent.
    pub fn has_elastic_packets(&self) -> bool {
        [Class::Video, Class::Bulk].into_iter().any(|class| {
            self.datagrams.has_queued(class) || !self.routed[class as usize].is_empty()
        })
    }

    /// Shrinks the queues that a burst has enlarged. Call it every few seconds.
    pub fn release_spare_capacity(&mut self) {
        self.flows.events.release_spare_capacity();
        self.datagrams.release_spare_capacity();
        self.routed.iter_mut().for_each(RoutedQueue::release_spare_capacity);
        self.unconfirmed_routed.release_spare_capacity();
    }

    /// Returns whether a queue of `class` that holds `length` bytes may grow.
    pub(super) fn check_queue_headroom(&mut self, class: Class, length: usize) -> bool {
        if length < MIN_QUEUE_BYTES {
            return true;
        }
        self.measure_packet_queues();
        self.flows.has_queue_headroom(class, length)
    }

    pub(super) fn measure_packet_queues(&mut self) {
        let lengths = Class::ALL.map(|class| {
            self.datagrams.get_queued_bytes(class) + self.routed[class as usize].get_queued_bytes()
        });
        self.flows.set_queued_packet_bytes(lengths.iter().sum());
    }
}

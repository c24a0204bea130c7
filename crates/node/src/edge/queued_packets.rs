//! Applies a new policy or roster to the routed packets that a session has accepted and not sent.

use nestgate_flow::AllowedPacket;
use nestgate_proxy::RoutedQueue;
use nestgate_wire::{Class, Timestamp};

use super::SessionTable;
use crate::Event;

impl<State> SessionTable<State> {
    /// Applies a new roster to the packets of a session whose own shop is unchanged. They can come
    /// from another shop.
    pub(crate) fn reauthorize_queued_packets(&mut self, now: Timestamp, index: usize) {
        let withdrawn = self.withdraw_outdated_packets(now, index);
        withdrawn.into_iter().for_each(|packet| self.requeue_packet(now, index, packet));
    }

    /// Removes the packets that the policy in force denies, or gives another class.
    pub(super) fn withdraw_outdated_packets(
        &mut self,
        now: Timestamp,
        index: usize,
    ) -> Vec<Vec<u8>> {
        let mut withdrawn = Vec::new();
        for class in Class::ALL {
            let mut queue = RoutedQueue::default();
            self.peers[index].session.swap_routed_queue(class, &mut queue);
            let mut held = std::mem::take(&mut self.peers[index].held_packets[class as usize]);
            let mut is_outdated = |packet: &[u8]| {
                let routed = self.classify_queued_packet(now, index, packet);
                let routed = routed.filter(|routed| !routed.is_realtime());
                let profile = routed.and_then(|routed| self.authorize_packet(index, &routed));
                profile.is_none_or(|profile| profile.class != class)
            };
            withdrawn.extend(queue.extract_packets(|_, packet| is_outdated(packet)));
            withdrawn.extend(held.extract_packets(is_outdated));
            self.peers[index].held_packets[class as usize] = held;
            self.peers[index].session.swap_routed_queue(class, &mut queue);
        }
        withdrawn
    }

    /// Queues a withdrawn packet in its new class, or refuses it.
    pub(super) fn requeue_packet(&mut self, now: Timestamp, index: usize, packet: Vec<u8>) {
        let routed = self.classify_queued_packet(now, index, &packet);
        if routed
            .is_none_or(|routed| self.send_ip_packet(now, index, &routed, &packet, None).is_err())
        {
            self.events.push_back(Event::PacketUndelivered { quote: packet });
        }
    }

    fn classify_queued_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        packet: &[u8],
    ) -> Option<AllowedPacket> {
        let headers = self.parse_local_packet(packet)?;
        self.classify_packet(now, index, &headers, true)
    }
}

//! Applies a new policy to the routed packets that a session has accepted and not sent.

use nestgate_proxy::RoutedQueue;
use nestgate_wire::{Class, Timestamp};

use super::{RoutedPacket, SessionTable};
use crate::Event;

impl<State> SessionTable<State> {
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
                let routed = self.resolve_queued_packet(now, index, packet);
                let routed = routed.filter(|routed| !routed.is_realtime);
                let profile = routed.and_then(|routed| self.authorize(index, &routed.key, true));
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
        let routed = self.resolve_queued_packet(now, index, &packet);
        if routed.is_none_or(|routed| self.send_ip_packet(now, index, &routed, &packet).is_err()) {
            self.events.push_back(Event::PacketUndelivered { quote: packet });
        }
    }

    fn resolve_queued_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        packet: &[u8],
    ) -> Option<RoutedPacket> {
        let headers = self.parse_local_packet(packet)?;
        let (shop, profile) = (self.get_shop_id(index), &self.peers[index].shop);
        self.resolve_packet(now, shop, profile, &headers, self.is_from_shop(true))
    }
}

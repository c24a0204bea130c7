//! Datagrams that overtake the opening of their flow, which travels on the control flow.

use bytes::Bytes;
use nestgate_wire::Timestamp;

use super::Session;
use crate::event::SessionEvent;
use crate::message::ApplicationHeader;

/// The most datagrams and fragments that wait, about 350 kB: a camera's first keyframe.
const MAX_EARLY_DATAGRAMS: usize = 256;

impl Session {
    pub(super) fn handle_datagram(
        &mut self,
        now: Timestamp,
        header: ApplicationHeader,
        payload: Bytes,
    ) {
        if self.flows.is_opening_pending(header.flow) {
            if self.peer.early_datagrams.len() < MAX_EARLY_DATAGRAMS {
                self.peer.early_datagrams.push((header, Bytes::copy_from_slice(&payload)));
            }
        } else if let Some(payload) = self.flows.receive_datagram(now, header, payload) {
            let datagram = self.datagrams.make_received(header, payload);
            self.plan_clock_sample(now, datagram.deadline);
            self.flows.events.push_back(SessionEvent::Datagram(datagram));
        }
    }

    /// Call it after each item of input, so that a later datagram cannot pass those that waited.
    pub(super) fn release_early_datagrams(&mut self, now: Timestamp) {
        let is_open = |(header, _): &mut (ApplicationHeader, Bytes)| {
            !self.flows.is_opening_pending(header.flow)
        };
        let released: Vec<_> = self.peer.early_datagrams.extract_if(.., is_open).collect();
        for (header, payload) in released {
            self.handle_datagram(now, header, payload);
        }
    }
}

//! Cache hints for each kind of event. A busy worker's other sessions evict a session from the cache
//! between two of its events, so the owner announces each event in steps, while it handles earlier ones.
//! A step reads only what the previous step has fetched (`journal/fast-path-events.md`).

use nestgate_wire::{Class, MAX_PATHS, Timestamp, prefetch_span, prefetch_value};

use super::Session;
use crate::quic::subflow_set::SubflowIndex;

impl Session {
    /// The first step of every event: the session's flags and timers.
    pub fn prefetch_header(&self) {
        prefetch_span(&self.needs_turn, &self.adjusted_routes);
        prefetch_value(&self.subflows.timers);
    }

    /// With the first step of a packet from `path`.
    pub fn prefetch_packet_state(&self, path: usize, class: Class, is_direct: bool) {
        self.subflows.prefetch_slot(SubflowIndex::new(path, class));
        if is_direct {
            prefetch_value(&self.flows.datagram_flows);
            prefetch_value(&self.datagrams.peer_clock);
        } else {
            self.flows.prefetch_state();
            prefetch_value(&self.incoming);
        }
    }

    /// The second step of that packet.
    pub fn prefetch_packet_keys(&self, path: usize, class: Class, is_direct: bool) {
        let Some(subflow) = self.subflows.get_current(SubflowIndex::new(path, class)) else {
            return;
        };
        if is_direct { subflow.prefetch_receive_key() } else { subflow.prefetch_connection() }
    }

    /// With the first step of a signal of `path`.
    pub fn prefetch_signal_state(&self, path: usize) {
        prefetch_value(&self.paths[path]);
        prefetch_value(&self.datagrams.peer_clock);
        self.flows.prefetch_schedules();
    }

    /// The second step of that signal.
    pub fn prefetch_send_history(&self, path: usize) {
        self.paths[path].pacer.prefetch_history();
    }

    /// The second step of a visit by the send stage at `now`.
    pub fn prefetch_send_state(&self, now: Timestamp) {
        let timers = &self.subflows.timers;
        self.flows.prefetch_state();
        prefetch_value(&self.copies);
        if self.needs_turn {
            return self.prefetch_turn_state();
        }
        for path in 0..MAX_PATHS {
            let [priority, elastic] =
                [Class::Payment, Class::Bulk].map(|class| SubflowIndex::new(path, class));
            let is_due = |index: SubflowIndex| now >= timers.subflows[index.0];
            if is_due(priority) || is_due(elastic) || self.may_send_chunks(now, path) {
                self.paths[path].prefetch_send_state();
                self.subflows.prefetch_slot(priority);
                self.subflows.prefetch_slot(elastic);
            }
        }
    }

    /// The third step of that visit.
    pub fn prefetch_send_data(&self, now: Timestamp) {
        for path in (0..MAX_PATHS).filter(|&path| self.may_send_chunks(now, path)) {
            self.paths[path].pacer.prefetch_history();
            let subflow = self.subflows.get_current(SubflowIndex::new(path, Class::Bulk));
            if let Some(packet) = subflow.and_then(|subflow| subflow.elastic.unsent.as_ref()) {
                packet.prefetch_next_segment();
            }
        }
    }

    /// What a turn or a received report reads.
    pub(super) fn prefetch_turn_state(&self) {
        prefetch_value(&self.hubs);
        prefetch_value(&self.datagrams.peer_clock);
        prefetch_value(&self.unconfirmed_routed);
        SubflowIndex::iter_all().for_each(|index| self.subflows.prefetch_slot(index));
        self.paths.iter().for_each(|path| prefetch_value(&path.controller.signal));
    }

    fn may_send_chunks(&self, now: Timestamp, path: usize) -> bool {
        now >= self.subflows.timers.bursts[path]
            || (self.needs_send && self.adjusted_routes.pinned[Class::Bulk as usize] == Some(path))
    }
}

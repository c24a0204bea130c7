//! Selects the flow records that the flow log gets.

use nestgate_node::{Edge, FlowHandle, FlowRecord};
use nestgate_wire::SpareCapacity;
use rustc_hash::FxHashMap;

use crate::event_log::{EventLog, LogEvent};

pub(super) struct FlowLog {
    log: EventLog,
    worker: u16,
    /// The offsets in the last line of each open flow.
    logged_offsets: FxHashMap<FlowHandle, [u64; 3]>,
}

impl FlowLog {
    pub(super) fn new(log: EventLog, worker: u16) -> Self {
        Self { log, worker, logged_offsets: FxHashMap::default() }
    }

    pub(super) fn record_closed_flow(&mut self, record: FlowRecord) {
        self.logged_offsets.remove(&record.flow);
        self.log.record_events([LogEvent::Flow { worker: self.worker, record }]);
    }

    pub(super) fn record_changed_flows(&mut self, edge: &impl Edge) {
        if !self.log.is_enabled() {
            return;
        }
        self.logged_offsets.release_spare_capacity();
        let changed = edge.iter_flow_records().filter(|record| {
            let offsets =
                [record.accepted_bytes, record.acknowledged_bytes, record.delivered_bytes];
            self.logged_offsets.insert(record.flow, offsets) != Some(offsets)
        });
        self.log
            .record_events(changed.map(|record| LogEvent::Flow { worker: self.worker, record }));
    }
}

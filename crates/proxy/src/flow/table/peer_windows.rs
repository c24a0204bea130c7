//! Limits the peer's windows before its streams fill the receive buffers.
//!
//! A window limit takes a round trip, in which fast streams can send their whole windows. Those stay
//! here if the applications pause, or if one packet is late.

use std::collections::BTreeMap;

use nestgate_wire::Timestamp;

use super::FlowTable;
use super::window::{INITIAL_WINDOW, MIN_WINDOW};
use crate::flow::stream::FLOW_WINDOW;
use crate::flow_descriptor::Owner;

/// A window can grow by about this factor before a limit arrives.
const GROWTH_FACTOR: usize = 4;

impl FlowTable {
    /// For each owner, the sizes that the peer's windows above the initial one can soon reach.
    pub(super) fn predict_peer_windows(&self, now: Timestamp) -> BTreeMap<Owner, Vec<usize>> {
        let mut windows = BTreeMap::<_, Vec<_>>::new();
        for flow in self.flows.values() {
            let size = GROWTH_FACTOR * flow.window.estimate_peer_window(now);
            if size > INITIAL_WINDOW {
                windows.entry(flow.get_owner()).or_default().push(size);
            }
        }
        windows
    }
}

/// How often the largest window must halve so that `windows` take at most `memory` bytes.
pub(super) fn count_needed_halvings(windows: &[usize], memory: usize) -> u8 {
    let is_too_large = |limit: usize| {
        limit > MIN_WINDOW && windows.iter().map(|size| limit.min(*size)).sum::<usize>() > memory
    };
    (0..).take_while(|halvings| is_too_large(FLOW_WINDOW >> halvings)).count() as u8
}

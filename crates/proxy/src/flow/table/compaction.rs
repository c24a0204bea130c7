//! Moves the blocks of send buffers to new allocations, so that they leave sparse pages.

use super::FlowTable;
use crate::flow_descriptor::FlowId;

/// What the visit of a flow costs beyond its blocks, in bytes that take as long to copy.
const FLOW_COST: usize = 512;

/// The first block that a compaction has not moved. The default is the start of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompactionCursor {
    flow: u64,
    offset: u64,
}

impl FlowTable {
    /// The bytes in all send and receive buffers.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Moves the blocks from `cursor` on, and subtracts their bytes from `budget`. Returns where to
    /// continue if `budget` has reached 0 first.
    pub fn compact_buffers(
        &mut self,
        cursor: CompactionCursor,
        budget: &mut usize,
    ) -> Option<CompactionCursor> {
        for (id, flow) in self.flows.range_mut(FlowId(cursor.flow)..) {
            let start = if id.0 == cursor.flow { cursor.offset } else { 0 };
            if *budget == 0 {
                return Some(CompactionCursor { flow: id.0, offset: start });
            }
            if let Some(offset) = flow.stream.send.reallocate_blocks(start, budget) {
                return Some(CompactionCursor { flow: id.0, offset });
            }
            *budget = budget.saturating_sub(FLOW_COST);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::Timestamp;

    use super::*;
    use crate::flow::table::Flow;
    use crate::side::Side;

    #[test]
    fn compaction_copies_each_block_once_in_bounded_steps_and_keeps_the_bytes() {
        const STEP_BYTES: usize = 1600;
        let mut table = FlowTable::new(Side::Shop);
        let bytes = Vec::from_iter((0..10_007).map(|offset| (offset % 251) as u8));
        for id in [2, 4, 6].map(FlowId) {
            table.flows.entry(id).or_insert(Flow::new(Timestamp::ZERO)).stream.send.append(&bytes);
        }
        let (mut cursor, mut step_count) = (Some(CompactionCursor::default()), 0);
        while let Some(start) = cursor {
            cursor = table.compact_buffers(start, &mut { STEP_BYTES });
            step_count += 1;
            if step_count == 2 {
                // The flow at the cursor ends.
                table.flows.remove(&FlowId(2));
            }
        }
        assert_eq!(step_count, 2 + (2 * bytes.len() + FLOW_COST).div_ceil(STEP_BYTES));
        for flow in table.flows.values() {
            let mut copy = Vec::new();
            flow.stream.send.copy_range(0..bytes.len() as u64, &mut copy);
            assert_eq!(copy, bytes);
        }
    }
}

//! During a call, acknowledgements of deliveries travel beside the report in a direct packet. In a
//! QUIC packet they would cost four calls of quinn, with the ACK (`journal/fast-path.md`).
//!
//! They remain bytes of the control flow, which the peer's reports acknowledge. Each report repeats the
//! unacknowledged ones. QUIC takes them over when they are overdue, or when another message follows.

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::Session;
use crate::flow_descriptor::FlowId;
use crate::quic::subflow_set::{ABANDONED_CHUNK_MARGIN, SubflowIndex};
use crate::redundancy::{MAX_COPY_LENGTH, encode_chunk_frame};
use crate::scheduler::DirectControl;

impl Session {
    /// Queues the acknowledgements of new deliveries, for a report that leaves on the subflow at `index`.
    pub(super) fn announce_deliveries(&mut self, now: Timestamp, index: SubflowIndex) {
        let send = &self.flows.control.send;
        let has_other_messages = send.get_unsent_length() > 0;
        let start = self.copies.direct_control.as_ref().map_or(send.get_end(), |it| it.range.start);
        self.flows.announce_deliveries();
        let send = &mut self.flows.control.send;
        let range = start.max(send.get_start())..send.get_end();
        let subflow = self.subflows.get_usable(index).filter(|subflow| {
            !has_other_messages
                && (1..=MAX_COPY_LENGTH).contains(&(range.end - range.start))
                && subflow.is_report_direct(now)
        });
        let Some(subflow) = subflow else {
            return self.copies.withdraw_direct_control(&mut self.flows);
        };
        while send.take_unsent(0, MAX_COPY_LENGTH as usize).is_some() {}
        subflow.send_report(now, encode_chunk_frame(FlowId::CONTROL, send, range.clone()).into());
        let rtt = Duration::from_secs_f32(self.get_signal(index.get_path()).get_rtt());
        let overdue_at = now + rtt + ABANDONED_CHUNK_MARGIN + self.get_extra_report_delay();
        self.copies.direct_control = Some(DirectControl { range, overdue_at });
    }

    pub(super) fn withdraw_overdue_control(&mut self, now: Timestamp) {
        if self.copies.direct_control.as_ref().is_some_and(|it| now >= it.overdue_at) {
            self.copies.withdraw_direct_control(&mut self.flows);
        }
    }
}

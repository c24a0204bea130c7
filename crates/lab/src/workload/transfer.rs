//! Reliable video and bulk flows. The source writes a file and half-closes; the sink answers with
//! a receipt. A camera's stream is one endless file.

use nestgate_wire::Timestamp;

use super::connection::{Connection, RECONNECT_DELAY};
use super::payload::StreamHeader;
use super::schedule::{BurstSchedule, RandomStream, create_rng, get_data_direction};
use super::{Context, State, Step};
use crate::scenario::FlowPlan;

/// The size of the sink's answer to a file.
const RECEIPT_BYTES: u64 = 32;

/// One end of a transfer. An opener lives as long as its flow, and an acceptor as long as its
/// connection.
pub(super) struct Transfer {
    pub(super) connection: Option<Connection>,
    /// The header of the current or next connection.
    header: StreamHeader,
    is_opener: bool,
    is_source: bool,
    schedule: Option<BurstSchedule>,
    next_open_time: Timestamp,
}

impl Transfer {
    /// Creates the acceptor of `connection`, or the opener of `flow` if there is none.
    pub(super) fn new(state: &State, flow: usize, connection: Option<Connection>) -> Self {
        let first_header = StreamHeader { flow, connection_number: 0, position: 0 };
        Self {
            header: connection.as_ref().map_or(first_header, |connection| connection.header),
            is_opener: connection.is_none(),
            is_source: get_data_direction(&state.plan.flows[flow])
                == Some(state.get_send_direction()),
            schedule: BurstSchedule::new(&state.plan, flow),
            next_open_time: Timestamp::ZERO,
            connection,
        }
    }

    pub(super) fn advance(&mut self, context: &mut Context<'_>) -> Step {
        loop {
            let now = context.get_time();
            let flow = &context.state.plan.flows[self.header.flow];
            let (stop, is_single_file) = (flow.stop, flow.traffic.once_kb.is_some());
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None if now.max(self.next_open_time) >= stop => return Step::Done,
                None if now < self.next_open_time => return Step::Wait(self.next_open_time),
                None => {
                    let Some(connection) = Connection::open(context, self.header) else {
                        self.header.connection_number += 1;
                        self.next_open_time = now + RECONNECT_DELAY;
                        continue;
                    };
                    connection
                }
            };

            connection.read(context);
            let timeout = if self.is_source {
                self.write_file(context, &mut connection)
            } else {
                write_receipt(context, &mut connection)
            };
            let is_complete =
                connection.is_read_finished() && (self.is_source || connection.is_write_finished());
            if !is_complete && !connection.has_failed() {
                let timeout = timeout.min(connection.get_timeout(context));
                self.connection = Some(connection);
                return Step::Wait(timeout);
            }

            connection.close(context);
            let transferred_bytes = if self.is_source {
                connection.get_written_bytes()
            } else {
                connection.get_read_bytes()
            };
            // A sender never resends, so a single file gets another connection only if none of it
            // was transferred.
            if !self.is_opener || (is_single_file && (is_complete || transferred_bytes > 0)) {
                return Step::Done;
            }
            self.header.connection_number += 1;
            self.header.position += transferred_bytes;
            if connection.has_failed() {
                self.next_open_time = now + RECONNECT_DELAY;
            }
        }
    }

    /// Writes what the source has produced, and returns when it produces more.
    fn write_file(&self, context: &mut Context<'_>, connection: &mut Connection) -> Timestamp {
        let now = context.get_time();
        let flow = &context.state.plan.flows[self.header.flow];
        let (stop, file_bytes) = (flow.stop, draw_file_bytes(flow, self.header.connection_number));
        if now < stop && !connection.is_write_finished() {
            let produced_bytes = self.schedule.map_or(u64::MAX, |s| s.get_produced_bytes(now));
            let available_bytes = produced_bytes.saturating_sub(self.header.position);
            connection.write(context, available_bytes.min(file_bytes));
            if connection.get_written_bytes() < file_bytes {
                let next_burst = self.schedule.map(|s| s.get_burst_time(s.count_bursts(now)));
                return next_burst.map_or(stop, |time| time.min(stop));
            }
        }
        connection.finish_write(context);
        Timestamp::MAX
    }
}

fn write_receipt(context: &mut Context<'_>, connection: &mut Connection) -> Timestamp {
    connection.write(context, if connection.is_read_finished() { RECEIPT_BYTES } else { 0 });
    if connection.get_written_bytes() == RECEIPT_BYTES {
        connection.finish_write(context);
    }
    Timestamp::MAX
}

fn draw_file_bytes(flow: &FlowPlan, connection_number: u32) -> u64 {
    let mut rng = create_rng(flow.seed, RandomStream::FileSize, connection_number.into());
    let file_kb = flow.traffic.file_kb.map(|range| range.draw_log_uniform(&mut rng));
    flow.traffic.once_kb.or(file_kb).map_or(u64::MAX, |kb| ((kb * 1e3).round() as u64).max(1))
}

//! The control flow, whose messages open, acknowledge and close the others.

use nestgate_wire::{FlowEnd, RecordError, ResetReason, Timestamp, encode_record, split_record};

use super::reopening::Reopening;
use super::{Flow, FlowTable};
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow::stream::Delivery;
use crate::flow_descriptor::FlowId;
use crate::message::ControlMessage;

impl FlowTable {
    pub(super) fn read_control_messages(&mut self, now: Timestamp) -> Result<(), ProtocolError> {
        loop {
            let bytes = self.control.readable.make_contiguous();
            let (message, rest) = match split_record(bytes) {
                Ok(record) => record,
                Err(RecordError::Incomplete) => {
                    self.control.readable.release_packets();
                    return Ok(());
                }
                Err(RecordError::TooLong) => {
                    return Err(ProtocolError::Malformed("control message"));
                }
            };
            let length = bytes.len() - rest.len();
            self.control.consume(length);
            if let Some(message) = message {
                self.handle_control_message(now, message)?;
            }
        }
    }

    fn handle_control_message(
        &mut self,
        now: Timestamp,
        message: ControlMessage,
    ) -> Result<(), ProtocolError> {
        match message {
            ControlMessage::Open(id, opening) => {
                let highest_id = self.highest_remote_id;
                if self.is_local(id) || id.0 <= highest_id {
                    return Err(ProtocolError::InvalidFlowId { flow: id, highest_id });
                }
                self.check_flow_count()?;
                self.highest_remote_id = id.0;
                let flow = self.flows.entry(id).or_insert_with(|| Flow::new(now));
                if flow.is_aborted {
                    self.reset_flow(id, ResetReason::LimitReached);
                    return Ok(());
                }
                flow.opening = Some(opening);
                self.events.push_back(SessionEvent::Opened(id, opening));
                if flow.stream.readable.get_length() > 0 {
                    self.events.push_back(SessionEvent::Readable(id));
                }
            }
            ControlMessage::Finish { flow: id, length } => {
                if let Some(flow) = self.flows.get_mut(&id) {
                    flow.stream.set_final_length(id, length)?;
                    self.events.push_back(SessionEvent::Readable(id));
                }
            }
            ControlMessage::Delivered { flow: id, offset, finished } => {
                let Some(flow) = self.flows.get_mut(&id) else { return Ok(()) };
                let end = flow.stream.send.get_end();
                if offset > end || (finished && !(flow.stream.is_send_finished && offset == end)) {
                    return Err(ProtocolError::AcknowledgedUnsentData {
                        flow: id,
                        offset,
                        length: end,
                    });
                }
                let length = flow.stream.send.acknowledge(offset);
                self.buffered_bytes -= length;
                flow.window.record_delivery(now, length);
                flow.stream.is_finish_acknowledged |= finished;
                self.apply_window(now, id);
                self.remove_if_complete(id);
            }
            ControlMessage::Close(id, reason) => {
                if matches!(reason, Some(ResetReason::LimitReached | ResetReason::Shutdown))
                    && self.is_local(id)
                    && let Some(class) = self.get_class(id)
                {
                    self.refused_at[class as usize] = Some(now);
                    self.record_answer(id, Reopening::Refused);
                }
                if reason == Some(ResetReason::Application) {
                    self.record_peer_reset(now, id);
                }
                self.remove_flow(id, reason.map_or(FlowEnd::Finished, FlowEnd::Reset));
            }
            ControlMessage::Connected { flow, dscp } => {
                self.record_answer(flow, Reopening::Impossible);
                self.handle_connected(flow, dscp)
            }
            ControlMessage::WindowLimit { owner, halvings } => {
                self.handle_window_limit(now, owner, halvings)
            }
            ControlMessage::Urgent { flow, offset } => {
                self.events.push_back(SessionEvent::OutOfBand(flow, offset));
                self.send_control(ControlMessage::UrgentReceived(flow));
            }
            ControlMessage::UrgentReceived(id) => {
                if let Some(flow) = self.flows.get_mut(&id) {
                    flow.window.confirm_out_of_band_mark();
                    self.wake_writer(now, id);
                }
            }
            ControlMessage::Abort { flow, length } => self.handle_abort(now, flow, length),
            ControlMessage::RoutedOpening(opening) => {
                self.events.push_back(SessionEvent::RoutedOpened(opening))
            }
            ControlMessage::DatagramError(packet) => self
                .events
                .push_back(SessionEvent::Routed { packet: packet.into(), segment_size: 0 }),
        }
        Ok(())
    }

    /// Queues an acknowledgement for every flow with new deliveries.
    pub(crate) fn announce_deliveries(&mut self) {
        self.unannounced_bytes = 0;
        let mut bytes = Vec::new();
        while let Some(id) = self.unannounced.pop() {
            self.encode_delivery(id, &mut bytes);
        }
        self.append_control(&bytes);
    }

    pub(super) fn announce_delivery(&mut self, id: FlowId) {
        let mut bytes = Vec::new();
        self.encode_delivery(id, &mut bytes);
        self.append_control(&bytes);
    }

    fn encode_delivery(&mut self, id: FlowId, bytes: &mut Vec<u8>) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let delivered @ Delivery { offset, is_finished: finished } = flow.stream.delivered;
        if std::mem::replace(&mut flow.stream.announced, delivered) != delivered {
            bytes.reserve(128);
            encode_record(&ControlMessage::Delivered { flow: id, offset, finished }, bytes);
            self.remove_if_complete(id);
        }
    }

    fn append_control(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.control.send.append(bytes);
        }
    }

    pub(crate) fn send_control(&mut self, message: ControlMessage) {
        let mut bytes = Vec::with_capacity(64);
        encode_record(&message, &mut bytes);
        self.control.send.append(&bytes);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use nestgate_wire::{FlowTuple, Transport};

    use super::*;
    use crate::flow_descriptor::FlowOpening;
    use crate::message::ApplicationHeader;
    use crate::side::Side;

    #[test]
    fn duplicate_datagram_is_dropped_before_its_flow_is_accepted() {
        let (mut table, now, flow) = (FlowTable::new(Side::Shop), Timestamp::ZERO, FlowId(1));
        let address = "192.0.2.1:1".parse().unwrap();
        let tuple = FlowTuple { source: address, destination: address };
        let opening = FlowOpening {
            transport: Transport::Udp,
            tuple,
            dscp: 0,
            opener_group: None,
            forward_client: None,
            has_alternative: false,
        };
        table.handle_control_message(now, ControlMessage::Open(flow, opening)).unwrap();
        let header =
            ApplicationHeader { flow, sequence: 0, deadline: 0, fragment: None, traffic_class: 0 };
        assert!(table.receive_datagram(now, header, Bytes::new()).is_some());
        assert!(table.receive_datagram(now, header, Bytes::new()).is_none());
    }
}

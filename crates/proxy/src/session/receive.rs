//! The receive stage of a session: from a QUIC packet to the bytes of its flows.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use nestgate_wire::{Class, ResetReason, Timestamp, encode_record, split_record};

use super::{DirectInput, Session};
use crate::chunk::StreamItem;
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow_descriptor::FlowId;
use crate::message::DatagramHeader;
use crate::quic::direct::is_direct_packet;
use crate::quic::subflow::Incoming;
use crate::quic::subflow_set::SubflowIndex;

impl Session {
    /// Takes a packet of the subflow with `path` and `class`, from a
    /// [`SegmentJoiner`](crate::SegmentJoiner).
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        path: usize,
        class: Class,
        mut packet: BytesMut,
    ) {
        if is_direct_packet(&packet) {
            let input = self.receive_direct_packet(now, path, class, packet);
            if let DirectInput::Datagram(_, datagram) = input {
                self.flows.events.push_back(SessionEvent::Datagram(datagram));
            }
            return;
        }
        let Some(&generation) = packet.last() else { return };
        packet.truncate(packet.len() - 1);
        let index = SubflowIndex::new(path, class);
        let Some(subflow) = self.subflows.find(index, generation) else {
            return self.subflows.accept(
                now,
                index,
                generation,
                &self.paths[path].controller.signal,
                &packet,
            );
        };
        let mut incoming = std::mem::take(&mut self.incoming);
        let result = subflow.handle_packet(now, packet, &mut incoming);
        let mut instance = subflow.get_peer_instance();
        let transmit_at = subflow.get_transmit_time();
        self.subflows.timers.set_timer(index, transmit_at);
        let result = result.and_then(|()| {
            incoming.drain(..).try_for_each(|item| match item {
                Incoming::Stream(StreamItem::Instance(announced)) => {
                    if instance.is_none() && self.accept_instance(announced) {
                        self.subflows.promote_candidate(
                            index,
                            generation,
                            announced,
                            &mut self.flows,
                        );
                        instance = Some(announced);
                        self.maintenance_at = now;
                    } else if let (None, Some(subflow)) =
                        (instance, self.subflows.find(index, generation))
                    {
                        let mut frame = Vec::new();
                        encode_record(&DatagramHeader::Retired { instance: announced }, &mut frame);
                        subflow.send_datagram(now, frame.into(), false);
                        self.subflows.timers.wake_subflow(index);
                    }
                    Ok(())
                }
                item if instance.is_some() => {
                    self.handle_incoming(now, path, class, generation, item)
                }
                _ => Ok(()),
            })
        });
        incoming.clear();
        self.incoming = incoming;
        result.unwrap_or_else(|error| self.handle_protocol_error(error));
    }

    pub(super) fn handle_protocol_error(&mut self, error: ProtocolError) {
        tracing::warn!(%error, "the peer violated the session protocol");
        self.reset(ResetReason::ProtocolError);
    }

    pub(super) fn handle_incoming(
        &mut self,
        now: Timestamp,
        path: usize,
        class: Class,
        generation: u8,
        item: Incoming,
    ) -> Result<(), ProtocolError> {
        match item {
            Incoming::Stream(StreamItem::Data(flow, offset, data)) => {
                self.received_at = now;
                self.peer.has_unreported_priority_chunk = true;
                self.receive_priority_chunk(now, flow, offset, data)?;
            }
            Incoming::Stream(StreamItem::Instance(_)) => {}
            Incoming::Duplicate(length) => {
                self.flows.counters[class as usize].stream_bytes_duplicated += length as u64
            }
            Incoming::Datagram(frame) => {
                self.received_at = now;
                let (header, payload) = split_record(&frame)
                    .map_err(|_| ProtocolError::Malformed("datagram header"))?;
                let Some(header) = header else { return Ok(()) };
                let payload = frame.slice_ref(payload);
                match header {
                    DatagramHeader::Report(report) => self.handle_report(now, path, report)?,
                    DatagramHeader::Application(header) => {
                        self.handle_datagram(now, header, payload)
                    }
                    DatagramHeader::Chunk { flow, offset } => {
                        self.peer.has_unreported_priority_chunk |= flow != FlowId::CONTROL;
                        self.receive_priority_chunk(now, flow, offset, payload)?
                    }
                    DatagramHeader::Chunks { number, is_drained } => {
                        self.record_chunk_packet(
                            now,
                            SubflowIndex::new(path, class),
                            generation,
                            number,
                        );
                        self.peer.unreported_bytes += frame.len() as u64;
                        self.flows.receive_chunks(now, payload, is_drained)?;
                    }
                    DatagramHeader::Retired { instance } => {
                        if instance == self.subflows.local_instance {
                            tracing::warn!(
                                "another gateway with this key replaced the session; starting a new one"
                            );
                            self.reset(ResetReason::PeerLost);
                        }
                    }
                    DatagramHeader::HubSuspect { standby } => {
                        self.handle_suspicion(now, path, standby)
                    }
                    DatagramHeader::HubProbe(probe) => self.handle_probe(path, probe),
                    DatagramHeader::TestLoad => self.peer.test_packet_count += 1,
                    DatagramHeader::TestLoadRequest { path, duration_ms } => self.set_test_load(
                        now,
                        path.into(),
                        Duration::from_millis(duration_ms.into()),
                    ),
                    DatagramHeader::Routed { number } => self.receive_routed(number, payload, 0),
                    DatagramHeader::RoutedBatch => self.receive_routed_batch(payload)?,
                }
            }
        }
        self.release_early_datagrams(now);
        Ok(())
    }

    fn receive_priority_chunk(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        offset: u64,
        data: Bytes,
    ) -> Result<(), ProtocolError> {
        self.peer.unreported_bytes += data.len() as u64;
        self.flows.receive_chunk(now, flow, offset, data)?;
        self.record_answer();
        Ok(())
    }

    /// Records an elastic subflow's packet for the next receipt, which a gap makes due earlier.
    fn record_chunk_packet(
        &mut self,
        now: Timestamp,
        index: SubflowIndex,
        generation: u8,
        number: u64,
    ) {
        let Some(subflow) = self.subflows.find(index, generation) else { return };
        subflow.elastic.received.insert(now, number);
        let loss_at = subflow.elastic.received.get_next_loss_time(now);
        self.peer.loss_at = loss_at.into_iter().chain(self.peer.loss_at).min();
    }
}

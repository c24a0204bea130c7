//! The tunnels that other connectors have dialled.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_policy::ConnectorEntry;
use nestgate_tunnel::{HandshakeParameters, PathAddress, Received, Tunnel, TunnelKind};
use nestgate_wire::packet::{DataHeader, Packet};
use nestgate_wire::{DropCause, GatewayId, SecretKey, Timestamp, split_record};
use rustc_hash::FxHashMap;

use super::order::{ReorderDetector, SenderRun};
use super::{PartHeader, relay};
use crate::hub::acceptor::{Acceptor, Admission};
use crate::hub::peers::PeerTable;
use crate::leg_keepalive::UNUSED_KEEPALIVE;
use crate::lookup::{FlowStatus, LookupRequest};
use crate::message::{Message, PoolMember, PoolReceipt};
use crate::{Event, PoolHop, ReceivedPacket, Transmit};

/// The largest IPv6 packet.
const MAX_PACKET_LENGTH: usize = 40 + 65_535;
/// The least time between two readings of the clock that a sender gets.
const CLOCK_INTERVAL: Duration = Duration::from_millis(20);

/// Each reading draws feedback, which draws the next. That ends this long after the last use of the
/// tunnel. From then on only its keepalives draw one.
const BUSY_TIME: Duration = UNUSED_KEEPALIVE.start.saturating_mul(2);

type Connectors = FxHashMap<GatewayId, ConnectorEntry>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct WorkerKey {
    id: GatewayId,
    worker_index: u16,
}

#[derive(Default)]
struct SenderState {
    /// The parts of an incomplete packet, and its number.
    partial: Vec<u8>,
    packet_number: u64,
    clock_at: Timestamp,
    busy_until: Timestamp,
    receipt: PoolReceipt,
}

/// A worker that has completed its handshake.
pub(super) struct NewSender {
    pub(super) member: PoolMember,
    pub(super) run_id: u64,
    /// Whether it replaces another process. After an upgrade, both have the same address.
    pub(super) is_new_process: bool,
}

pub(super) struct InboundTunnels {
    acceptor: Acceptor,
    senders: PeerTable<WorkerKey, SenderState>,
}

impl InboundTunnels {
    pub(super) fn new(key: &SecretKey, seed: [u8; 32]) -> Self {
        Self { acceptor: Acceptor::new(key, seed), senders: PeerTable::new(TunnelKind::Pool) }
    }

    pub(super) fn has_key_index(&self, key_index: u32) -> bool {
        self.senders.find_by_key_index(key_index).is_some()
    }

    pub(super) fn remove_revoked(&mut self, connectors: &Connectors) {
        self.acceptor.clear_refusals();
        for index in self.senders.list_indexes() {
            if !connectors.contains_key(&self.senders.peers[index].key.id) {
                self.senders.remove(index);
            }
        }
    }

    /// Returns the sender if the packet has completed its handshake.
    pub(super) fn handle_packet(
        &mut self,
        now: Timestamp,
        connectors: &Connectors,
        packet: ReceivedPacket<'_>,
        source_ports: (u16, u16),
        detector: &mut ReorderDetector,
        events: &mut VecDeque<Event>,
    ) -> Result<Option<NewSender>, DropCause> {
        let (source, ReceivedPacket { arrival, bytes, .. }) = (packet.get_source(), packet);
        let header = match Packet::parse(bytes)? {
            Packet::Initiation { checksum, cookie, message } => {
                self.acceptor.handle_initiation(now, source, checksum, cookie, message)?;
                return Ok(None);
            }
            Packet::Data(header) => header,
            _ => return Err(DropCause::UnknownPeer),
        };
        let mut new_sender = None;
        if !self.has_key_index(header.key_index) {
            new_sender = Some(self.confirm_keys(now, connectors, source, header, bytes)?);
        }
        let index = self.senders.find_by_key_index(header.key_index);
        let sender = self.senders.schedule_peer(index.ok_or(DropCause::UnknownPeer)?);
        let &HandshakeParameters { run_id, worker_index, .. } =
            sender.tunnel.get_handshake_parameters().1;
        let run = SenderRun { run_id, worker_index };
        let (connector, is_relayed) = (sender.key.id, relay::is_relayed(source.remote));
        sender.tunnel.handle_packet(
            now,
            arrival,
            header,
            Some(source),
            bytes,
            |item| match item {
                Received::Relay(_, payload) => {
                    sender.state.busy_until = now + BUSY_TIME;
                    events
                        .extend(sender.state.receive_part(now, connector, run, detector, payload));
                }
                Received::Message(bytes) => {
                    if let Ok(Message::PoolLookup(question)) = Message::parse(bytes) {
                        let request =
                            LookupRequest { question, connector, worker_index, is_relayed };
                        events.push_back(Event::LookupRequested(request));
                    }
                }
                Received::Signal(_) => {}
            },
        )?;
        if new_sender.is_some() {
            sender.state.busy_until = now + BUSY_TIME;
        }
        let idle_time =
            if now < sender.state.busy_until { Duration::ZERO } else { UNUSED_KEEPALIVE.start / 2 };
        if now >= sender.state.clock_at + idle_time {
            sender.state.clock_at = now + CLOCK_INTERVAL;
            let (micros, receipt) = (now.as_nanos() / 1000, sender.state.receipt);
            Message::PoolClock { micros, receipt, source_ports: Some(source_ports) }
                .send(&mut sender.tunnel);
        }
        Ok(new_sender)
    }

    /// Makes every sender get readings of the clock, and with them the source ports.
    pub(super) fn restart_clocks(&mut self, now: Timestamp) {
        for index in self.senders.list_indexes() {
            let sender = self.senders.schedule_peer(index);
            sender.state.busy_until = now + BUSY_TIME;
            sender.tunnel.iter_paths_mut().for_each(|(_, path)| path.send_ping());
        }
    }

    pub(super) fn send_to_all(&mut self, message: &Message) {
        for index in self.senders.list_indexes() {
            message.send(&mut self.senders.schedule_peer(index).tunnel);
        }
    }

    pub(super) fn send_answer(&mut self, request: LookupRequest, status: FlowStatus) {
        let LookupRequest { question, connector: id, worker_index, .. } = request;
        if let Some(index) = self.senders.find_index(WorkerKey { id, worker_index }) {
            Message::PoolAnswer { question, status }
                .send(&mut self.senders.schedule_peer(index).tunnel);
        }
    }

    pub(super) fn advance(&mut self, now: Timestamp, connectors: &Connectors) {
        let admit = |key: &[u8; 32], parameters: &HandshakeParameters| {
            let HandshakeParameters { worker_index, tunnel_id, .. } = *parameters;
            let id = GatewayId::from_exchange_key(key);
            let is_valid = worker_index < nestgate_policy::MAX_WORKERS;
            connectors.get(&id).filter(|connector| connector.key.exchange == *key && is_valid)?;
            let tunnel = self.senders.get_tunnel(WorkerKey { id, worker_index });
            let continued = tunnel
                .map(Tunnel::get_handshake_parameters)
                .filter(|(_, remote)| remote.tunnel_id == tunnel_id);
            Some(Admission { continued_tunnel_id: continued.map(|(local, _)| local.tunnel_id) })
        };
        let is_in_use = |key_index| self.senders.find_by_key_index(key_index).is_some();
        if let Err(cause) = self.acceptor.process_initiation(now, admit, is_in_use) {
            tracing::debug!(?cause, "refused a handshake");
        }
        self.senders.handle_timeouts(now);
    }

    pub(super) fn poll_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.senders.poll_transmit(now, buffer).or_else(|| self.acceptor.poll_transmit(buffer))
    }

    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.senders.work_queue.poll_timeout().min(self.acceptor.poll_timeout())
    }

    fn confirm_keys(
        &mut self,
        now: Timestamp,
        connectors: &Connectors,
        source: PathAddress,
        header: DataHeader,
        packet: &[u8],
    ) -> Result<NewSender, DropCause> {
        let pending = self.acceptor.confirm_keys(header, packet, |id, parameters| {
            self.senders.get_tunnel(WorkerKey { id, worker_index: parameters.worker_index })
        })?;
        let (id, HandshakeParameters { worker_index, worker_count, run_id, .. }) =
            (pending.peer, pending.keys.remote);
        let connector = connectors.get(&id).ok_or(DropCause::UnknownPeer)?;
        let previous = self.senders.get_tunnel(WorkerKey { id, worker_index });
        let is_new_process =
            previous.is_some_and(|tunnel| tunnel.get_handshake_parameters().1.run_id != run_id);
        self.senders.install_keys(
            now,
            WorkerKey { id, worker_index },
            &connector.name,
            pending.keys,
        );
        let member = PoolMember { id, worker_index, worker_count, address: source.remote };
        Ok(NewSender { member, run_id, is_new_process })
    }
}

impl SenderState {
    /// Returns the packet that the part completes. A packet with a lost part is dropped.
    fn receive_part(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        run: SenderRun,
        detector: &mut ReorderDetector,
        payload: &[u8],
    ) -> Option<Event> {
        let (header, part) = split_record(payload).ok()?;
        let PartHeader { received_micros, hop, offset, is_last, packet_number, needs_receipt } =
            header?;
        if offset == 0 {
            self.partial.clear();
            self.packet_number = packet_number;
        }
        let is_next = offset as usize == self.partial.len() && packet_number == self.packet_number;
        if !is_next || self.partial.len() + part.len() > MAX_PACKET_LENGTH {
            return None;
        }
        self.partial.extend_from_slice(part);
        if is_last && needs_receipt {
            self.receipt.record_packet(packet_number);
        }
        let received_at = Timestamp::from_nanos(received_micros.saturating_mul(1000)).min(now);
        is_last.then(|| Event::PassedPacket {
            received_at: received_at
                - detector.record_packet(now, run, packet_number, &self.partial),
            packet: std::mem::take(&mut self.partial),
            hop: PoolHop { sender: Some(connector), ..hop },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp::from_nanos(1_000_000_000);

    /// The direct and the relayed tunnel from one worker.
    #[derive(Default)]
    struct Receiver {
        tunnels: [SenderState; 2],
        detector: ReorderDetector,
        run_id: u64,
    }

    impl Receiver {
        /// Returns the completed packet, and its age in milliseconds.
        fn receive_part(
            &mut self,
            tunnel: usize,
            header: PartHeader,
            part: &[u8],
        ) -> Option<(Vec<u8>, u128)> {
            let mut payload = Vec::new();
            let header = PartHeader { received_micros: NOW.as_nanos() / 1000, ..header };
            nestgate_wire::encode_record(&header, &mut payload);
            payload.extend_from_slice(part);
            let run = SenderRun { run_id: self.run_id, worker_index: 0 };
            match self.tunnels[tunnel].receive_part(
                NOW,
                GatewayId(1),
                run,
                &mut self.detector,
                &payload,
            )? {
                Event::PassedPacket { packet, received_at, .. } => {
                    Some((packet, (NOW - received_at).as_millis()))
                }
                _ => None,
            }
        }
    }

    #[test]
    fn parts_of_two_packets_are_never_joined() {
        let mut receiver = Receiver::default();
        let mut receive_part = |packet_number: u64, offset| {
            let header =
                PartHeader { packet_number, offset, is_last: offset > 0, ..Default::default() };
            Some(receiver.receive_part(0, header, &[packet_number as u8])?.0)
        };
        assert_eq!([receive_part(1, 0), receive_part(2, 1)], [None, None]);
        assert_eq!([receive_part(3, 0), receive_part(3, 1)], [None, Some(vec![3, 3])]);
    }

    #[test]
    fn datagram_that_the_direct_tunnel_overtakes_expires() {
        let mut receiver = Receiver::default();
        let mut receive_datagram = |run_id, tunnel, packet_number, host| {
            let mut packet = Vec::new();
            let builder = etherparse::PacketBuilder::ipv4([10, 0, 0, 1], [10, 1, 0, host], 64);
            builder.udp(10_000, 10_000).write(&mut packet, &[]).unwrap();
            let header = PartHeader { packet_number, is_last: true, ..Default::default() };
            receiver.run_id = run_id;
            receiver.receive_part(tunnel, header, &packet).unwrap().1
        };
        assert_eq!(receive_datagram(0, 0, 9, 1), 0);
        assert_eq!(receive_datagram(0, 1, 7, 1), 150);
        assert_eq!(receive_datagram(0, 1, 8, 2), 0, "another destination");
        assert_eq!(receive_datagram(1, 0, 1, 1), 0, "another run");
    }
}

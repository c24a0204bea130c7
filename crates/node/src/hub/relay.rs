//! The hub's forwarding path: inner packets in both directions, and downlink signals.

use std::time::Duration;

use nestgate_tunnel::{OpenedPacket, Path, Received};
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::packet::{DATA_OVERHEAD, DataHeader, MAX_BATCH_PACKETS, Packet, Priority};
use nestgate_wire::{
    Class, DropCause, GatewayId, LinkKind, MAX_PATHS, PathSignal, Timestamp, prefetch_span,
};

use super::{ConnectorKey, ConnectorTable, Hub, ShopState};
use crate::message::{DownlinkSignal, Message, Uplink};
use crate::{PrefetchStage, ReceivedPacket, select_worker};

impl Hub {
    /// Takes packets of `segment_size` bytes, of which only the last can be shorter.
    pub(super) fn receive_batch(
        &mut self,
        now: Timestamp,
        mut batch: ReceivedPacket<'_>,
        segment_size: usize,
    ) {
        while !batch.bytes.is_empty() {
            let mut headers = batch.bytes.chunks(segment_size).map(parse_data_header);
            let header = headers.next().flatten();
            let shop =
                header.and_then(|it| Some((self.shops.find_by_key_index(it.key_index)?, it)));
            let leg = header.filter(|_| shop.is_none()).and_then(|first| {
                let index = self.connectors.table.find_by_key_index(first.key_index)?;
                let is_similar = |other: &Option<DataHeader>| {
                    other.is_some_and(|it| {
                        (it.key_index, it.priority) == (first.key_index, first.priority)
                    })
                };
                Some((
                    index,
                    1 + headers.take(MAX_BATCH_PACKETS - 1).take_while(is_similar).count(),
                ))
            });
            let length = leg.map_or(1, |(_, packet_count)| packet_count) * segment_size;
            let (bytes, rest) = batch.bytes.split_at_mut(length.min(batch.bytes.len()));
            let packets = ReceivedPacket { bytes, ..batch };
            let result = match (shop, leg) {
                (Some((index, header)), _) => self.receive_from_shop(now, index, header, packets),
                (_, Some((index, _))) => {
                    self.receive_from_connector(now, index, packets, segment_size);
                    Ok(())
                }
                (None, None) => self.receive_handshake_packet(now, packets),
            };
            result.unwrap_or_else(|cause| self.drops.record(cause));
            batch.bytes = rest;
        }
    }

    /// Prefetches the state of the shop that has sent `packet`.
    pub(super) fn prefetch_sender(&self, packet: &[u8], stage: PrefetchStage) {
        // The first packet of a batch has its header at the same position.
        let Some(header) = packet.get(..DATA_OVERHEAD).and_then(parse_data_header) else { return };
        let Some(index) = self.shops.find_by_key_index(header.key_index) else { return };
        let shop = &self.shops.peers[index];
        match (stage, header.priority) {
            (PrefetchStage::Peer, Priority::Elastic) => {
                prefetch_span(&shop.tunnel, &shop.state.received_at)
            }
            (PrefetchStage::Peer, Priority::Urgent) => {
                prefetch_span(&shop.tunnel, &shop.state.query)
            }
            (PrefetchStage::Path, _) => {
                shop.tunnel.prefetch_receive_state(header);
                self.shops.work_queue.prefetch_entry(index);
            }
        }
    }

    /// Prefetches the state of the shops to which `packets` go.
    fn prefetch_recipients(&mut self, packets: &[Option<OpenedPacket<'_>>]) {
        let mut previous = None;
        let headers = packets.iter().flatten().flat_map(OpenedPacket::iter_relay_headers);
        for RelayHeader { peer, path, .. } in headers {
            if previous.replace((peer, path)) != Some((peer, path))
                && let Some(index) = self.shops.find_index(peer)
            {
                let shop = &self.shops.peers[index];
                prefetch_span(&shop.tunnel, &shop.state.shares);
                self.shops.work_queue.prefetch_entry(index);
                self.recipients.push((index, path));
            }
        }
        for (index, path) in self.recipients.drain(..) {
            self.shops.peers[index].tunnel.prefetch_send_state(path);
        }
    }

    fn receive_from_shop(
        &mut self,
        now: Timestamp,
        index: usize,
        header: DataHeader,
        packet: ReceivedPacket<'_>,
    ) -> Result<(), DropCause> {
        self.worker_delay.admit_packet(now, &packet)?;
        let shop = &mut *self.shops.peers[index];
        let (shop_id, state) = (shop.key, &mut shop.state);
        let mut messages = Vec::new();
        let mut limit_message = None;
        let source = Some(packet.get_source());
        shop.tunnel.handle_packet(now, packet.arrival, header, source, packet.bytes, |item| {
            let result = match item {
                Received::Relay(relay, _) if self.stalls.is_stale(packet.arrival.time, relay) => {
                    Err(DropCause::QueueFull)
                }
                Received::Relay(relay, payload) => {
                    self.realtime_packet_count += u64::from(relay.realtime);
                    let leg = self.connectors.find_leg(relay.peer, shop_id).and_then(|leg| {
                        let leg = self.connectors.table.schedule_peer(leg);
                        if leg.state.limiter.record_packet(index, relay.class, payload.len())
                            && let Some(limits) = leg.state.limiter.get_limits()
                        {
                            limit_message =
                                Some(Message::RateLimits { connector: relay.peer, limits });
                        }
                        Some((leg.tunnel.get_path_mut(0)?, &mut leg.state.limiter))
                    });
                    leg.ok_or(DropCause::NoRoute).and_then(|(leg, limiter)| {
                        limiter.admit_packet(index, relay.class, relay.realtime, payload.len())?;
                        leg.send_relay(now, RelayHeader { peer: shop_id, ..relay }, payload)
                    })
                }
                Received::Message(bytes) => Message::parse(bytes)
                    .map(|it| messages.push(it.add_age(now - packet.arrival.time))),
                Received::Signal(signal) => {
                    send_signal(now, shop_id, state, header.path, signal, &mut self.connectors);
                    Ok(())
                }
            };
            result.unwrap_or_else(|cause| self.drops.record(cause));
        })?;
        state.received_at = now;
        if let Some(path) = shop.tunnel.get_path_mut(header.path) {
            limit_message.iter().for_each(|message| message.piggyback_on(path));
            self.shops.work_queue.set_timer(index, path.poll_timeout());
        }
        for message in messages {
            self.shops.work_queue.mark_ready(index);
            self.handle_shop_message(now, index, header.path, message);
        }
        Ok(())
    }

    /// Takes at most `MAX_BATCH_PACKETS` data packets with one key and one priority. They pass each stage together.
    fn receive_from_connector(
        &mut self,
        now: Timestamp,
        index: usize,
        batch: ReceivedPacket<'_>,
        segment_size: usize,
    ) {
        // A standing queue drops only real-time datagrams: lost feedback would fail the leg for all
        // of its shops.
        let realtime_admission = self.worker_delay.admit_packet(now, &batch);
        let (arrival, source) = (batch.arrival, Some(batch.get_source()));
        let tunnel = &mut self.connectors.table.peers[index].tunnel;
        let mut packets = [None; MAX_BATCH_PACKETS];
        let packets = &mut packets[..batch.bytes.len().div_ceil(segment_size)];
        for (bytes, opened) in batch.bytes.chunks_mut(segment_size).zip(&mut *packets) {
            let header =
                parse_data_header(bytes).filter(|it| it.path == 0).ok_or(DropCause::Malformed);
            match header.and_then(|header| tunnel.open_packet(now, arrival, header, source, bytes))
            {
                Ok(packet) => *opened = Some(packet),
                Err(cause) => self.drops.record(cause),
            }
        }
        if packets.iter().all(Option::is_none) {
            return;
        }
        self.prefetch_recipients(packets);
        let leg = self.connectors.table.schedule_peer(index);
        let (connector, mut messages) = (leg.key.id, Vec::new());
        for &packet in packets.iter().flatten() {
            let result = leg.tunnel.handle_frames(now, packet, |item| {
                let result = match item {
                    Received::Relay(relay, _) if self.stalls.is_stale(arrival.time, relay) => {
                        Err(DropCause::QueueFull)
                    }
                    Received::Relay(relay, _) if relay.realtime && realtime_admission.is_err() => {
                        realtime_admission
                    }
                    Received::Relay(relay, payload) => {
                        self.realtime_packet_count += u64::from(relay.realtime);
                        self.shops.find_index(relay.peer).ok_or(DropCause::NoRoute).and_then(
                            |shop| {
                                leg.state.limiter.record_incoming_packet(
                                    shop,
                                    relay.class,
                                    payload.len(),
                                );
                                let shop = self.shops.schedule_peer(shop);
                                shop.state.shares.record_packet(
                                    now,
                                    connector,
                                    relay.path,
                                    relay.class,
                                    payload.len(),
                                );
                                let path = shop
                                    .tunnel
                                    .get_path_mut(relay.path)
                                    .ok_or(DropCause::NoRoute)?;
                                path.send_relay(
                                    now,
                                    RelayHeader { peer: connector, ..relay },
                                    payload,
                                )
                            },
                        )
                    }
                    Received::Message(bytes) => Message::parse(bytes)
                        .map(|it| messages.push(it.add_age(now - arrival.time))),
                    Received::Signal(signal) => {
                        leg.state.limiter.record_signal(&signal);
                        Ok(())
                    }
                };
                result.unwrap_or_else(|cause| self.drops.record(cause));
            });
            result.unwrap_or_else(|cause| self.drops.record(cause));
        }
        for message in messages {
            match message {
                Message::InputDelay { micros } => {
                    self.connectors.table.peers[index].state.limiter.set_peer_delay(now, micros)
                }
                message => self.handle_connector_message(now, index, &message),
            }
        }
        self.update_connector_state(now, index);
    }

    pub(super) fn update_rate_limits(&mut self, now: Timestamp) {
        let Some(sample) = self.worker_delay.poll_sample(now) else { return };
        if self.worker_delay.poll_saturation_notice(now) {
            for index in self.shops.list_indexes() {
                let tunnel = &self.shops.peers[index].tunnel;
                if tunnel.iter_paths().any(|(_, path)| is_recently_used(now, path)) {
                    self.send_saturation_notice(now, index);
                }
            }
        }
        let table = &mut self.connectors.table;
        for (index, leg) in &mut table.peers {
            if let Some(path) = leg.tunnel.get_path_mut(0) {
                leg.state.limiter.update(now, sample, path, leg.state.unused_keepalive.is_none());
                table.work_queue.set_timer(index, path.poll_timeout());
            }
        }
    }

    /// The notice carries the shop's rate limits. They otherwise answer its video and bulk, all of
    /// which a saturated hub may drop unread, and an unlimited shop would keep that queue.
    fn send_saturation_notice(&mut self, now: Timestamp, index: usize) {
        let shop = self.shops.schedule_peer(index);
        shop.tunnel.announce_saturation(now);
        let (shop_id, query) = (shop.key, &shop.state.query);
        for &(connector, _) in
            query.connectors.iter().filter(|watched| watched.1 && query.attach_counter.is_some())
        {
            let leg = self.connectors.find_leg(connector, shop_id);
            let limiter = leg.map(|leg| &self.connectors.table.peers[leg].state.limiter);
            if let Some(limits) = limiter.and_then(|limiter| limiter.get_limits()) {
                Message::RateLimits { connector, limits }.send(&mut shop.tunnel);
            }
        }
    }

    /// Sends the state of every uplink of a shop to its connectors. That includes an uplink which
    /// has never reached this hub, because the previous hub may have reported it as up.
    pub(super) fn send_all_signals(&mut self, now: Timestamp, index: usize) {
        let shop = &mut *self.shops.peers[index];
        for path in 0..MAX_PATHS {
            let signal = shop.tunnel.get_path(path).map(|path| path.get_signal(now));
            let signal = signal.unwrap_or_default();
            send_signal(now, shop.key, &mut shop.state, path, signal, &mut self.connectors);
        }
    }
}

impl ConnectorTable {
    /// The tunnel to the worker of `connector` that serves `shop`.
    pub(super) fn find_leg(&self, connector: GatewayId, shop: GatewayId) -> Option<usize> {
        let worker_index = select_worker(shop, *self.worker_counts.get(&connector)?);
        self.table.find_index(ConnectorKey { id: connector, worker_index })
    }
}

fn parse_data_header(packet: &[u8]) -> Option<DataHeader> {
    if let Ok(Packet::Data(header)) = Packet::parse(packet) { Some(header) } else { None }
}

/// A shop that has been silent for this long adds no load, and may pay for each saturation notice.
const MAX_NOTICE_SILENCE: Duration = Duration::from_secs(5);

fn is_recently_used(now: Timestamp, path: &Path) -> bool {
    path.get_receive_time().is_some_and(|at| now - at < MAX_NOTICE_SILENCE)
}

/// Stands for the uplink of a path that is only ever reported as down.
const UNDESCRIBED_UPLINK: Uplink =
    Uplink { kind: LinkKind::Satellite, metered: true, lowest_class: Class::Payment };

fn send_signal(
    now: Timestamp,
    shop: GatewayId,
    state: &mut ShopState,
    path: usize,
    signal: PathSignal,
    connectors: &mut ConnectorTable,
) {
    // No query describes a path that carries only control messages. A connector can still have the
    // uplink that had its index in the shop's previous run.
    let uplink = state.known_uplinks[path].or(signal.is_up().then_some(UNDESCRIBED_UPLINK));
    let (Some(attach_counter), Some(uplink)) = (state.query.attach_counter, uplink) else {
        return;
    };
    // The path of a removed uplink still answers for a moment.
    let signal = if state.query.uplinks[path].is_some() { signal } else { PathSignal::default() };
    let has_elastic_traffic = state.shares.has_claims(now);
    let Some(signal) = state.signal_filters[path].merge_signal(signal, has_elastic_traffic) else {
        return;
    };
    for (connector, signal) in state.shares.divide_signal(now, path, signal) {
        let leg = connectors
            .find_leg(connector, shop)
            .and_then(|leg| connectors.table.schedule_peer(leg).tunnel.get_path_mut(0));
        if let Some(leg) = leg {
            Message::Signal(DownlinkSignal {
                shop,
                attach_counter,
                path: path as u8,
                uplink,
                signal,
            })
            .send_on(leg);
        }
    }
}

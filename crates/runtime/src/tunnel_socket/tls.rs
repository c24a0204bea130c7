//! Tunnel packets over TLS, for uplinks that block UDP (`journal/tcp-fallback.md`).
//!
//! A *channel* stands for one [`PathAddress`]. It has one connection per priority, so a payment or a
//! call never waits for the retransmission of bulk.

mod congestion;
pub(crate) mod connection;
mod dial;
pub(crate) mod limits;
mod segment_size;

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use mio::{Interest, Registry};
use nestgate_control::tcp_fallback::{ChannelId, TunnelPreface};
use nestgate_node::{Arrival, Gateway, PathAddress, PathTransport, ReceivedPacket, Transmit};
use nestgate_wire::Timestamp;
use nestgate_wire::packet::{Packet, Priority};
use slab::Slab;
use tracing::debug;

use self::connection::Connection;
use self::segment_size::{Failure, SegmentSize};
use super::Binding;
use crate::clock::get_time;
use crate::event_source::{Source, register_source};
use crate::moderator::RECEIVE_BUDGET;
use crate::socket::get_tcp_info;
use crate::time_budget::TimeBudget;

/// A channel is closed when no authenticated path has used it for this long. At a shop, sending a
/// packet counts too. It covers a handshake and the validation of the address over a satellite.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time between two attempts to open one connection.
const REDIAL_INTERVAL: Duration = Duration::from_millis(500);
/// A shop sends nothing while it waits for the hub's part of the TLS handshake, so TCP does not notice
/// that the hub has given up. This equals the hub's own limit.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A NAT can have dropped a connection that has been idle for this long. Only the shop can find out
/// and dial again, so a hub then sends one packet of video or bulk on the urgent connection. While
/// it has no connection for those, it does so at the interval. A shop prevents most such drops: with its
/// first packet after this time, it also writes on the idle connection.
const MIN_NAT_TIMEOUT: Duration = Duration::from_secs(10);
const DIVERSION_INTERVAL: Duration = Duration::from_millis(250);
/// A packet can arrive this long after a later one on the other connection, and not count as lost.
const MAX_REORDERING_TIME: Duration = Duration::from_secs(1);

/// The channels of one worker. Without one, it allocates nothing.
#[derive(Default)]
pub(crate) struct TlsChannels {
    channels: Slab<Channel>,
    by_address: HashMap<PathAddress, usize>,
    by_id: HashMap<ChannelId, usize>,
    /// For each priority, the channels whose connection may have input.
    readable: [VecDeque<usize>; 2],
    /// The connections that may have output.
    writable: Vec<(usize, Priority)>,
    /// The number of channels that a hub has accepted. It makes their addresses unique.
    accepted_count: usize,
    /// The packets that have found a connection's queue full.
    pub(crate) drop_count: u64,
}

/// A connection that a hub's listener passes to a worker.
pub(crate) struct AcceptedConnection {
    pub(crate) connection: Box<Connection>,
    pub(crate) remote: SocketAddr,
    pub(crate) preface: TunnelPreface,
}

struct Channel {
    id: ChannelId,
    address: PathAddress,
    /// Indexed by [`Priority`].
    slots: [Slot; 2],
    used_at: Timestamp,
    /// At a shop: that of the next connection.
    segment_size: SegmentSize,
    /// When this end last had video or bulk to send, or a shop a probe in their place.
    elastic_sent_at: Timestamp,
    /// At a hub: when it last diverted such a packet.
    diverted_at: Timestamp,
}

#[derive(Default)]
struct Slot {
    connection: Option<Box<Connection>>,
    /// At a shop: when the latest connection was dialled, and with which segment size.
    latest_dial: Option<(Timestamp, SegmentSize)>,
    /// Whether [`TlsChannels::readable`] has it.
    is_readable: bool,
}

impl Channel {
    /// At a shop that sends a packet of `priority`: whether the elastic connection needs a keepalive.
    fn poll_keepalive(&mut self, priority: Priority) -> bool {
        let is_due =
            priority == Priority::Urgent && self.used_at - self.elastic_sent_at >= MIN_NAT_TIMEOUT;
        if is_due || priority == Priority::Elastic {
            self.elastic_sent_at = self.used_at;
        }
        is_due
    }

    /// At a hub that is about to send video or bulk: whether to divert one packet.
    fn poll_diversion(&mut self, now: Timestamp) -> bool {
        let is_due = now - std::mem::replace(&mut self.elastic_sent_at, now) >= MIN_NAT_TIMEOUT
            || (self.slots[Priority::Elastic as usize].connection.is_none()
                && now - self.diverted_at >= DIVERSION_INTERVAL);
        if is_due {
            self.diverted_at = now;
        }
        is_due
    }
}

impl TlsChannels {
    /// Takes the index of a [`Source::Tls`].
    pub(crate) fn set_ready(&mut self, token_index: usize) {
        let (index, priority) = (token_index / 2, token_index % 2);
        let Some(channel) = self.channels.get_mut(index) else { return };
        if !std::mem::replace(&mut channel.slots[priority].is_readable, true) {
            self.readable[priority].push_back(index);
        }
    }

    pub(crate) fn is_readable(&self, priority: Priority) -> bool {
        !self.readable[priority as usize].is_empty()
    }

    /// At a hub: adds a connection to its channel, where it replaces an earlier one.
    pub(crate) fn add_connection(&mut self, registry: &Registry, accepted: AcceptedConnection) {
        let AcceptedConnection { connection, remote, preface } = accepted;
        let index = self.by_id.get(&preface.channel_id).copied().unwrap_or_else(|| {
            self.accepted_count += 1;
            let transport = PathTransport::Tls { worker_index: preface.worker_index };
            let address = PathAddress { socket: self.accepted_count, remote, transport };
            self.insert_channel(preface.channel_id, address)
        });
        self.install_connection(registry, index, preface.priority, Ok(connection));
    }

    /// Passes packets of `priority` to `gateway` for a bounded time, one read per connection in turn.
    pub(crate) fn receive_packets(&mut self, gateway: &mut impl Gateway, priority: Priority) {
        let mut budget = TimeBudget::new(RECEIVE_BUDGET);
        while self.is_readable(priority)
            && budget.start_unit().is_some()
            && let Some(index) = self.readable[priority as usize].pop_front()
        {
            let Channel { address, slots, .. } = &mut self.channels[index];
            let PathAddress { socket, remote, transport } = *address;
            let slot = &mut slots[priority as usize];
            slot.is_readable = false;
            let Some(connection) = &mut slot.connection else { continue };
            let (is_shop, mut has_diverted_packet) = (slot.latest_dial.is_some(), false);
            let result = connection.receive_packets(|now, bytes| {
                has_diverted_packet |= is_shop
                    && matches!(Packet::parse(bytes), Ok(Packet::Data(it)) if it.priority != priority);
                let arrival = Arrival { time: now, complete_until: now - MAX_REORDERING_TIME };
                gateway.handle_packet(
                    now,
                    ReceivedPacket { socket, remote, transport, arrival, bytes },
                );
            });
            if connection.has_output() {
                self.writable.push((index, priority));
            }
            if has_diverted_packet {
                self.probe_elastic_connection(index);
            }
            match result {
                Ok(true) => self.set_ready(index * 2 + priority as usize),
                Ok(false) => {}
                Err(error) => self.close_connection(index, priority, &error),
            }
        }
    }

    /// Queues a batch until [`flush_output`](Self::flush_output). A shop passes the `binding` of its
    /// uplink, and so opens the connections that are missing.
    pub(crate) fn queue_batch(
        &mut self,
        registry: &Registry,
        binding: Option<&Binding>,
        transmit: &Transmit,
        payload: &[u8],
    ) {
        let Transmit { socket, destination: remote, transport, segment_size, .. } = *transmit;
        let address = PathAddress { socket, remote, transport };
        let index = match (self.by_address.get(&address), binding) {
            (Some(&index), _) => index,
            (None, Some(_)) => self.insert_channel(rand::random(), address),
            (None, None) => return,
        };
        let mut packets = payload.chunks(segment_size.max(1));
        // A probe of the transport is a handshake, and needs only one connection.
        let (priority, required) = match packets.clone().next().map(Packet::parse) {
            Some(Ok(Packet::Data(header))) => (header.priority, &Priority::ALL[..]),
            _ => (Priority::Urgent, &[Priority::Urgent][..]),
        };
        if let Some(binding) = binding {
            self.channels[index].used_at = get_time();
            required.iter().for_each(|&it| self.open_connection(registry, binding, index, it));
            if self.channels[index].poll_keepalive(priority) {
                self.probe_elastic_connection(index);
            }
        } else if priority == Priority::Elastic && self.channels[index].poll_diversion(get_time()) {
            self.queue_packets(index, Priority::Urgent, packets.by_ref().take(1));
        }
        self.queue_packets(index, priority, packets);
    }

    fn queue_packets<'a>(
        &mut self,
        index: usize,
        priority: Priority,
        packets: impl Iterator<Item = &'a [u8]>,
    ) {
        let Some(connection) = &mut self.channels[index].slots[priority as usize].connection else {
            return;
        };
        // A connection that has output is in the list, or waits for an event.
        if !connection.has_output() {
            self.writable.push((index, priority));
        }
        self.drop_count += packets.filter(|packet| !connection.queue_packet(packet)).count() as u64;
    }

    /// Writes as much as the kernel takes.
    pub(crate) fn flush_output(&mut self) {
        self.writable.sort_unstable_by_key(|&(_, priority)| priority == Priority::Urgent);
        while let Some((index, priority)) = self.writable.pop() {
            if let Some(connection) = &mut self.channels[index].slots[priority as usize].connection
                && let Err(error) = connection.flush_output()
            {
                self.close_connection(index, priority, &error);
            }
        }
    }

    /// Counts metered bytes, and closes unused channels. Call it about once a second.
    pub(crate) fn run_maintenance(&mut self, gateway: &impl Gateway) {
        if self.channels.is_empty() {
            return;
        }
        let now = get_time();
        for address in gateway.list_tcp_addresses() {
            let Some(&index) = self.by_address.get(&address) else { continue };
            self.channels[index].used_at = now;
            for connection in
                self.channels[index].slots.iter_mut().flat_map(|it| &mut it.connection)
            {
                connection.permit.iter_mut().for_each(limits::Permit::mark_authenticated);
                connection.run_maintenance(now);
            }
        }
        self.remove_channels(|channel| now - channel.used_at > UNUSED_TIMEOUT);
    }

    /// Closes the channels of a shop's uplink.
    pub(crate) fn close_uplink(&mut self, uplink_index: usize) {
        self.remove_channels(|channel| channel.address.socket == uplink_index);
    }

    /// At a shop whose hubs have stopped answering on an uplink: closes the connections that the
    /// hub's host does not acknowledge either. After a change of address, only new ones can work.
    pub(crate) fn close_silent_connections(&mut self, uplink_index: usize) {
        let is_silent = |channel: &Channel| {
            let connection = channel.slots[Priority::Urgent as usize].connection.as_ref();
            channel.address.socket == uplink_index && connection.is_some_and(|it| it.is_silent())
        };
        let silent = self.channels.iter().filter(|(_, channel)| is_silent(channel));
        for index in silent.map(|(index, _)| index).collect::<Vec<_>>() {
            for priority in Priority::ALL {
                let error = std::io::Error::from_raw_os_error(libc::ETIMEDOUT);
                self.close_connection(index, priority, &error);
            }
        }
    }

    fn probe_elastic_connection(&mut self, index: usize) {
        let slot = &mut self.channels[index].slots[Priority::Elastic as usize];
        if let Some(connection) = &mut slot.connection {
            connection.send_liveness_probe();
            self.writable.push((index, Priority::Elastic));
        }
    }

    fn insert_channel(&mut self, id: ChannelId, address: PathAddress) -> usize {
        let channel = Channel {
            id,
            address,
            slots: Default::default(),
            used_at: get_time(),
            segment_size: SegmentSize::default(),
            elastic_sent_at: get_time(),
            diverted_at: Timestamp::ZERO,
        };
        let index = self.channels.insert(channel);
        self.by_address.insert(address, index);
        self.by_id.insert(id, index);
        index
    }

    fn remove_channels(&mut self, is_removed: impl Fn(&Channel) -> bool) {
        self.channels.retain(|_, channel| !is_removed(channel));
        let exists = |index: &usize| self.channels.contains(*index);
        self.by_address.retain(|_, index| exists(index));
        self.by_id.retain(|_, index| exists(index));
        self.readable.iter_mut().for_each(|indexes| indexes.retain(exists));
        self.writable.retain(|(index, _)| exists(index));
    }

    fn open_connection(
        &mut self,
        registry: &Registry,
        binding: &Binding,
        index: usize,
        priority: Priority,
    ) {
        let Channel { ref slots, used_at: now, .. } = self.channels[index];
        let Slot { connection, latest_dial, .. } = &slots[priority as usize];
        if connection.as_ref().is_some_and(|connection| connection.is_handshaking())
            && latest_dial.is_some_and(|(dialled_at, _)| now - dialled_at > HANDSHAKE_TIMEOUT)
        {
            self.close_connection(index, priority, &std::io::ErrorKind::TimedOut.into());
        }
        let Channel { id: channel_id, address, ref mut slots, used_at: now, segment_size, .. } =
            self.channels[index];
        let slot = &mut slots[priority as usize];
        if slot.connection.is_none()
            && slot.latest_dial.is_none_or(|(dialled_at, _)| now - dialled_at >= REDIAL_INTERVAL)
            && let PathTransport::Tls { worker_index } = address.transport
        {
            slot.latest_dial = Some((now, segment_size));
            let preface = TunnelPreface { priority, worker_index, channel_id };
            let result = dial::dial_hub(binding, address.remote, preface, segment_size.get_bytes());
            self.install_connection(registry, index, priority, result);
        }
    }

    fn install_connection(
        &mut self,
        registry: &Registry,
        index: usize,
        priority: Priority,
        connection: std::io::Result<Box<Connection>>,
    ) {
        let token = Source::Tls(index * 2 + priority as usize).into();
        // The first event, for writing, also starts the handshake or reads what followed the preface.
        let result = connection.and_then(|connection| {
            register_source(
                registry,
                &connection.socket,
                token,
                Interest::READABLE | Interest::WRITABLE,
            )?;
            self.channels[index].slots[priority as usize].connection = Some(connection);
            Ok(())
        });
        if let Err(error) = result {
            self.close_connection(index, priority, &error);
        }
    }

    /// A shop opens the connection again with its next packet of either priority.
    fn close_connection(&mut self, index: usize, priority: Priority, error: &std::io::Error) {
        let channel = &mut self.channels[index];
        debug!(peer = %channel.address.remote.ip(), ?priority, %error, "a TLS connection has ended");
        // The end of the urgent connection causes a write on the other, which can cross its reset.
        let urgent = channel.slots[Priority::Urgent as usize].connection.as_ref();
        let follows_urgent =
            priority == Priority::Elastic && urgent.is_none_or(|it| it.is_handshaking());
        let slot = &mut channel.slots[priority as usize];
        if let Some((connection, (dialled_at, size))) = slot.connection.take().zip(slot.latest_dial)
        {
            let has_timed_out = error.raw_os_error() == Some(libc::ETIMEDOUT);
            let info = get_tcp_info(&connection.socket);
            let next = size.select_next(&Failure {
                lifetime: get_time() - dialled_at,
                silence: Duration::from_millis(info.tcpi_last_data_recv.into()),
                acknowledged_bytes: info.tcpi_bytes_acked,
                has_hub_given_up: !has_timed_out && !follows_urgent,
                is_handshaking: connection.is_handshaking(),
                segments: connection.segments,
            });
            // The other connection may have found a size that this one had no reason to test.
            if next.get_bytes() != size.get_bytes() {
                channel.segment_size = next;
            }
            if priority == Priority::Urgent {
                // A NAT that has restarted has dropped both connections.
                self.probe_elastic_connection(index);
            }
        }
    }
}

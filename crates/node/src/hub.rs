//! The hub: it relays inner packets between outer tunnels. It holds no flow state, so losing it
//! loses nothing.

pub(crate) mod acceptor;
mod control;
mod diagnostics;
mod exit;
mod impairment;
mod leg_delay;
mod leg_use;
mod monitor;
pub(crate) mod peers;
mod relay;
mod signal_filter;
mod site_orders;
mod stalls;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nestgate_tunnel::{HandshakeParameters, Path, PathAddress, Tunnel, TunnelKind};
use nestgate_wire::packet::{DataHeader, Packet};
use nestgate_wire::{
    DropCause, DropCounters, GatewayId, MAX_PATHS, PolicyVersion, Role, Timestamp,
};
use rustc_hash::FxHashMap;

use self::acceptor::{Acceptor, Admission, PendingKeys};
use self::monitor::ShopMonitor;
use self::peers::PeerTable;
use self::signal_filter::SignalFilter;
use self::stalls::StallDetector;
use crate::message::{ConnectorState, Query, Uplink};
use crate::overload::{LegLimiter, WorkerDelay};
use crate::policy_agent::{PolicyAgent, PolicyDownload};
use crate::shares::PathShares;
use crate::{
    Event, Gateway, HubSettings, PrefetchStage, ReceivedPacket, Status, StoreEvent, Transmit,
    TunnelStatus,
};

/// The time between two announcements of one change.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(30);
/// The time between checks of silent shops and of a drain.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// The tunnel of a shop that is silent for this long is dropped.
const SHOP_TIMEOUT: Duration = Duration::from_secs(20 * 60);
/// Two gateways with one key are reported for this long.
const KEY_CONFLICT_DURATION: Duration = Duration::from_secs(10 * 60);
/// An active shop pings an idle path every second, and a metered one every minute. After this long
/// without feedback the hub pings, so that its status shows a path that failed while it was idle.
const IDLE_PATH_TIMEOUT: Duration = Duration::from_secs(4);
const METERED_IDLE_PATH_TIMEOUT: Duration = Duration::from_secs(150);
/// The same toward a shop whose standby this hub is. Each exceeds two of that shop's keepalives.
const STANDBY_PATH_TIMEOUT: Duration = Duration::from_secs(20);
const METERED_STANDBY_PATH_TIMEOUT: Duration = Duration::from_secs(630);
/// A drain ends when no shop has used the hub for `DRAIN_QUIET_TIME`, which covers the packets in
/// flight on a satellite, or after `DRAIN_TIMEOUT`.
const DRAIN_QUIET_TIME: Duration = Duration::from_millis(1500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A leg with this many queued bytes sends them at once. With padding, they nearly fill a GSO batch.
const FULL_BATCH_BYTES: usize = 40 << 10;

/// One worker of a hub.
pub struct Hub {
    policy: PolicyAgent,
    acceptor: Acceptor,
    shops: PeerTable<GatewayId, ShopState>,
    connectors: ConnectorTable,
    events: VecDeque<Event>,
    /// Whether a shop waits for a read of the store.
    has_waiting_shops: bool,
    read_at: Timestamp,
    announcement_at: Timestamp,
    maintenance_at: Timestamp,
    delay_sample_at: Timestamp,
    drain_started_at: Option<Timestamp>,
    /// During a drain: when a shop last had this hub as its active one.
    active_at: Option<Timestamp>,
    stalls: StallDetector,
    /// When the latest forwarded impairment report arrived.
    impairment_reported_at: Option<Timestamp>,
    diagnostics: diagnostics::DiagnosticRelay,
    drops: DropCounters,
    realtime_packet_count: u64,
    worker_delay: WorkerDelay,
    /// The shops and paths of one batch from a connector; empty between batches.
    recipients: Vec<(usize, usize)>,
}

/// The fields up to `query` are in the order in which uploads, downloads and signals need them.
#[derive(Default)]
#[repr(C)]
struct ShopState {
    received_at: Timestamp,
    shares: PathShares,
    signal_filters: [SignalFilter; MAX_PATHS],
    /// What the latest query that had an uplink at each index said about it.
    known_uplinks: [Option<Uplink>; MAX_PATHS],
    /// The latest query.
    query: Query,
    answer_count: u32,
    /// The connectors with which the previous tunnel's run had a session, and the invitations left.
    previous_sessions: Vec<(GatewayId, u8)>,
    /// The unsolicited answers that are still to be sent.
    announcement_count: u8,
    /// Whether the shop has sent no query since the latest announcement.
    has_unconfirmed_announcement: bool,
    /// Until then, the connectors are told the shop's order of sites.
    site_order_due_until: Timestamp,
    confirmation: Option<Confirmation>,
    download: PolicyDownload,
    monitor: Box<ShopMonitor>,
}

/// The progress of the read that lets a starting shop act on a policy.
#[derive(Clone, Copy)]
enum Confirmation {
    Waiting { nonce: u64, first_request_id: u64 },
    Read { nonce: u64, version: PolicyVersion },
}

struct ConnectorTable {
    table: PeerTable<ConnectorKey, LegState>,
    worker_counts: FxHashMap<GatewayId, u16>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ConnectorKey {
    id: GatewayId,
    worker_index: u16,
}

#[derive(Default)]
struct LegState {
    limiter: LegLimiter,
    /// The connector's latest `Message::LegOverload`, and when it expires.
    downstream_overload: Option<(crate::message::Bottleneck, Timestamp)>,
    delay: leg_delay::LegDelay,
    /// What shops have been told.
    state: ConnectorState,
    is_draining: bool,
    /// The time between pings while no shop depends on the leg; `None` otherwise.
    unused_keepalive: Option<Duration>,
    /// When a shop last depended on it, and when it last ceased to be unused.
    needed_at: Timestamp,
    used_since: Timestamp,
    exit: exit::ExitDetector,
    /// The depth of the latest `RouteUndercut` message, and when that arrived.
    undercut: Option<(u8, Timestamp)>,
}

impl Hub {
    /// Creates a worker. It answers handshakes when the store has confirmed a policy.
    pub fn new(now: Timestamp, settings: HubSettings) -> Self {
        let gateway = settings.gateway;
        Self {
            policy: PolicyAgent::new(&gateway),
            acceptor: Acceptor::new(&gateway.key, gateway.seed),
            shops: PeerTable::new(TunnelKind::Uplinks),
            connectors: ConnectorTable {
                table: PeerTable::new(TunnelKind::Backbone),
                worker_counts: FxHashMap::default(),
            },
            events: VecDeque::new(),
            has_waiting_shops: false,
            read_at: now,
            announcement_at: Timestamp::MAX,
            maintenance_at: now,
            delay_sample_at: now,
            drain_started_at: None,
            active_at: None,
            stalls: StallDetector::default(),
            impairment_reported_at: None,
            diagnostics: Default::default(),
            drops: DropCounters::default(),
            realtime_packet_count: 0,
            worker_delay: WorkerDelay::default(),
            recipients: Vec::new(),
        }
    }

    fn is_ready(&self) -> bool {
        self.policy.get_policy().is_some() && self.policy.roster.is_some()
    }

    /// Takes a packet that is not from an established tunnel.
    fn receive_handshake_packet(
        &mut self,
        now: Timestamp,
        received: ReceivedPacket<'_>,
    ) -> Result<(), DropCause> {
        self.worker_delay.admit_packet(now, &received)?;
        match Packet::parse(received.bytes)? {
            Packet::Initiation { checksum, cookie, message } => {
                let source = received.get_source();
                self.acceptor.handle_initiation(now, source, checksum, cookie, message)
            }
            Packet::Response { .. } | Packet::Cookie { .. } => Err(DropCause::Malformed),
            Packet::Data(header) => {
                self.confirm_keys(now, header, received.bytes)?;
                self.handle_packet(now, received);
                Ok(())
            }
        }
    }

    /// Installs the keys of a handshake if `packet` proves that the initiator has them.
    fn confirm_keys(
        &mut self,
        now: Timestamp,
        header: DataHeader,
        packet: &[u8],
    ) -> Result<(), DropCause> {
        let PendingKeys { peer, keys, .. } =
            self.acceptor.confirm_keys(header, packet, |peer, parameters| {
                find_tunnel(&self.shops, &self.connectors, peer, parameters)
            })?;
        let parameters = keys.remote;
        let (name, _) =
            find_member(&self.policy, peer, parameters.role).ok_or(DropCause::UnknownPeer)?;
        if parameters.role == Role::Shop {
            let replaced = self.shops.find_index(peer).map(|index| &self.shops.peers[index]);
            let replaced = replaced.filter(|shop| !shop.tunnel.is_rekey(&keys));
            let sessions = replaced.map(|shop| shop.state.list_sessions());
            self.shops.install_keys(now, peer, name, keys);
            if let Some((index, sessions)) = self.shops.find_index(peer).zip(sessions) {
                self.shops.peers[index].state.previous_sessions = sessions;
            }
        } else {
            self.connectors.worker_counts.insert(peer, parameters.worker_count);
            self.connectors.table.install_keys(
                now,
                ConnectorKey { id: peer, worker_index: parameters.worker_index },
                name,
                keys,
            );
        }
        Ok(())
    }

    fn answer_initiation(&mut self, now: Timestamp) {
        let admit = |key: &[u8; 32], parameters: &HandshakeParameters| {
            let id = GatewayId::from_exchange_key(key);
            let has_valid_workers = parameters.worker_index < parameters.worker_count
                && parameters.worker_count <= nestgate_policy::MAX_WORKERS;
            find_member(&self.policy, id, parameters.role)
                .filter(|member| member.1 == *key && has_valid_workers)?;
            let parameter_pair = find_tunnel(&self.shops, &self.connectors, id, parameters)
                .map(Tunnel::get_handshake_parameters);
            let continued =
                parameter_pair.filter(|(_, remote)| remote.tunnel_id == parameters.tunnel_id);
            Some(Admission { continued_tunnel_id: continued.map(|(local, _)| local.tunnel_id) })
        };
        let is_in_use = |key_index| {
            self.shops
                .find_by_key_index(key_index)
                .or(self.connectors.table.find_by_key_index(key_index))
                .is_some()
        };
        if let Err(cause) = self.acceptor.process_initiation(now, admit, is_in_use) {
            self.drops.record(cause);
        }
    }

    /// Closes the tunnels of gateways that the policy or the roster no longer lists.
    fn remove_revoked_peers(&mut self) {
        self.acceptor.clear_refusals();
        for index in self.shops.list_indexes() {
            if find_member(&self.policy, self.shops.peers[index].key, Role::Shop).is_none() {
                tracing::info!(
                    shop = self.shops.peers[index].name,
                    "closed the tunnel of a revoked shop"
                );
                self.shops.remove(index);
            }
        }
        for index in self.connectors.table.list_indexes() {
            if find_member(&self.policy, self.connectors.table.peers[index].key.id, Role::Connector)
                .is_none()
            {
                self.connectors.table.remove(index);
            }
        }
    }

    fn ping_silent_paths(&mut self, now: Timestamp, index: usize) {
        let is_attached = self.shops.peers[index].state.query.attach_counter.is_some();
        // An attached shop sends on one of its uplinks at least every 3 s.
        let is_shop_silent = now - self.shops.peers[index].state.received_at > IDLE_PATH_TIMEOUT;
        let is_silent = |path: &Path| {
            let timeout = match (is_attached, path.is_metered) {
                (true, false) => IDLE_PATH_TIMEOUT,
                (true, true) if is_shop_silent => IDLE_PATH_TIMEOUT,
                (true, true) => METERED_IDLE_PATH_TIMEOUT,
                (false, false) => STANDBY_PATH_TIMEOUT,
                (false, true) => METERED_STANDBY_PATH_TIMEOUT,
            };
            path.is_up() && path.get_progress_time().is_some_and(|time| now - time > timeout)
        };
        if self.shops.peers[index].tunnel.iter_paths().any(|(_, path)| is_silent(path)) {
            let paths = self.shops.schedule_peer(index).tunnel.iter_paths_mut();
            paths.filter(|(_, path)| is_silent(path)).for_each(|(_, path)| path.send_ping());
        }
    }

    fn run_maintenance(&mut self, now: Timestamp) {
        self.mark_unused_legs(now);
        self.announce_site_orders(now);
        for index in self.connectors.table.list_indexes() {
            self.update_connector_state(now, index);
        }
        self.update_missing_services(now);
        let mut has_active_shops = false;
        for index in self.shops.list_indexes() {
            self.shops.peers[index].key_conflict_at.take_if(|at| now - *at > KEY_CONFLICT_DURATION);
            let state = &self.shops.peers[index].state;
            has_active_shops |=
                state.query.attach_counter.is_some() && now - state.received_at < DRAIN_TIMEOUT;
            if now - state.received_at > SHOP_TIMEOUT {
                self.shops.remove(index);
                continue;
            }
            let is_active = state.query.is_hub_active();
            if state.query.attach_counter.is_some() {
                self.repeat_announcement(now, index);
            }
            self.ping_silent_paths(now, index);
            if is_active {
                self.shops.peers[index].update_health(now);
            } else {
                self.shops.peers[index].state.monitor.clear_state();
            }
        }
        let (Some(started_at), Some(active_at)) = (self.drain_started_at, &mut self.active_at)
        else {
            return;
        };
        if has_active_shops {
            *active_at = now;
        }
        if now - *active_at >= DRAIN_QUIET_TIME || now - started_at >= DRAIN_TIMEOUT {
            self.active_at = None;
            self.events.push_back(Event::Drained);
        }
    }
}

impl Gateway for Hub {
    fn handle_packet(&mut self, now: Timestamp, packet: ReceivedPacket<'_>) {
        match packet.bytes.len() {
            0 => self.drops.record(DropCause::Malformed),
            length => self.receive_batch(now, packet, length),
        }
    }

    fn handle_batch(&mut self, now: Timestamp, batch: ReceivedPacket<'_>, segment_size: usize) {
        self.receive_batch(now, batch, segment_size);
    }

    fn prefetch_state(&self, packet: &[u8], stage: PrefetchStage) {
        self.prefetch_sender(packet, stage);
    }

    fn handle_port_unreachable(&mut self, now: Timestamp, remote: SocketAddr) {
        for index in self.connectors.table.list_indexes() {
            let leg = &mut self.connectors.table.peers[index];
            if let Some(path) =
                leg.tunnel.get_path(0).filter(|it| it.get_address().remote == remote)
            {
                leg.state.exit.record_error(now, path, leg.state.unused_keepalive);
                self.update_connector_state(now, index);
            }
        }
    }

    fn handle_store_event(&mut self, now: Timestamp, event: StoreEvent) {
        let is_roster = matches!(event, StoreEvent::RosterChanged(_));
        if let Some((request_id, version)) = self.policy.handle_store_event(event) {
            self.handle_read(now, request_id, version);
        }
        if is_roster {
            self.remove_revoked_peers();
        }
    }

    fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.shops.handle_pause(now, duration);
        self.connectors.table.handle_pause(now, duration);
        self.stalls.record_pause(now, duration);
        self.worker_delay.record_pause(duration);
    }

    fn advance(&mut self, now: Timestamp) {
        self.announce_stalls(now);
        let needs_read = self.has_waiting_shops || !self.policy.is_confirmed();
        self.read_at = if needs_read {
            self.policy.request_read(now, &mut self.events)
        } else {
            Timestamp::MAX
        };
        while let Some(policy) = self.policy.poll_policy(&mut self.events) {
            self.remove_revoked_peers();
            self.policy.announce_policy(None, &mut self.events);
            self.schedule_announcements(now, |_, query| query.newest_version < policy.version());
            self.announce_version_to_connectors(policy.version());
        }
        if self.is_ready() {
            self.answer_initiation(now);
        }
        if now >= self.maintenance_at {
            self.maintenance_at = now + MAINTENANCE_INTERVAL;
            self.run_maintenance(now);
        }
        self.update_rate_limits(now);
        self.update_leg_delays(now);
        for index in self.shops.handle_timeouts(now) {
            self.send_all_signals(now, index);
        }
        for index in self.connectors.table.handle_timeouts(now) {
            self.update_connector_state(now, index);
        }
        if now >= self.announcement_at {
            self.announcement_at = if self.send_announcements(now) {
                now + ANNOUNCEMENT_INTERVAL
            } else {
                Timestamp::MAX
            };
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let transmit = self.connectors.table.poll_transmit(now, buffer);
        transmit
            .or_else(|| self.shops.poll_transmit(now, buffer))
            .or_else(|| self.acceptor.poll_transmit(buffer))
    }

    fn poll_early_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let has_full_batch = |path: &Path| path.count_queued_bytes() >= FULL_BATCH_BYTES;
        // Legs come first, because an empty `buffer` takes their batches without a copy.
        let mut legs = self.connectors.table.peers.iter_mut().map(|(_, leg)| &mut leg.tunnel);
        let batch = legs.find_map(|leg| {
            if leg.get_path(0).is_some_and(has_full_batch) {
                leg.poll_transmit(now, buffer)
            } else {
                leg.poll_urgent_transmit(now, buffer)
            }
        });
        batch.map(Into::into).or_else(|| self.shops.poll_transmit(now, buffer))
    }

    fn list_tcp_addresses(&self) -> Vec<PathAddress> {
        self.shops.peers.iter().flat_map(|(_, shop)| shop.tunnel.iter_tcp_addresses()).collect()
    }

    fn poll_timeout(&self) -> Timestamp {
        let handshake_at =
            if self.is_ready() { self.acceptor.poll_timeout() } else { Timestamp::MAX };
        let tunnels_at = self
            .shops
            .work_queue
            .poll_timeout()
            .min(self.connectors.table.work_queue.poll_timeout());
        tunnels_at
            .min(handshake_at)
            .min(self.read_at)
            .min(self.announcement_at)
            .min(self.maintenance_at)
            .min(self.stalls.poll_timeout())
    }

    fn start_drain(&mut self, now: Timestamp, _timeout: Duration) {
        if self.drain_started_at.is_none() {
            self.drain_started_at = Some(now);
            self.active_at = Some(now);
            self.schedule_announcements(now, |_, _| true);
        }
    }

    fn count_shops(&self) -> usize {
        self.shops.peers.len()
    }

    fn get_realtime_packet_count(&self) -> u64 {
        self.realtime_packet_count
    }

    fn get_status(&self, now: Timestamp) -> Status {
        let shops = self.shops.peers.iter().map(|(_, shop)| {
            let query = &shop.state.query;
            let status = TunnelStatus::new(
                now,
                &shop.name,
                Role::Shop,
                query.is_hub_active(),
                Some(&shop.tunnel),
                &query.uplinks,
            );
            let health = status.active.then(|| shop.get_health(now));
            TunnelStatus { has_key_conflict: shop.key_conflict_at.is_some(), health, ..status }
        });
        let legs = self.connectors.table.peers.iter();
        let legs = legs.map(|(_, leg)| {
            TunnelStatus::new(
                now,
                &leg.name,
                Role::Connector,
                true,
                Some(&leg.tunnel),
                &[None; MAX_PATHS],
            )
        });
        Status {
            name: self.policy.get_name().to_owned(),
            role: Role::Hub,
            policy_version: self.policy.get_version(),
            draining: self.drain_started_at.is_some(),
            tunnels: shops.chain(legs).collect(),
            sessions: Vec::new(),
            classes: Default::default(),
            drops: self.drops,
            realtime_residence: Default::default(),
            hub_switch_count: 0,
            site: None,
        }
    }
}

/// The name and X25519 key of the enrolled shop, or the policy's connector, with `id`.
fn find_member(policy: &PolicyAgent, id: GatewayId, role: Role) -> Option<(&str, [u8; 32])> {
    match role {
        Role::Shop => {
            policy.roster.as_ref()?.get(id).map(|shop| (shop.name.as_str(), shop.key.exchange))
        }
        Role::Connector => {
            let connector = policy
                .get_policy()?
                .connectors()
                .iter()
                .find(|connector| connector.key.derive_id() == id)?;
            Some((&connector.name, connector.key.exchange))
        }
        Role::Hub => None,
    }
}

fn find_tunnel<'a>(
    shops: &'a PeerTable<GatewayId, ShopState>,
    connectors: &'a ConnectorTable,
    id: GatewayId,
    parameters: &HandshakeParameters,
) -> Option<&'a Tunnel> {
    match parameters.role {
        Role::Shop => shops.get_tunnel(id),
        Role::Hub | Role::Connector => {
            connectors.table.get_tunnel(ConnectorKey { id, worker_index: parameters.worker_index })
        }
    }
}

//! The shop: one end of both layers.

mod call_notice;
mod control;
mod diagnostics;
mod failover;
mod flow_moves;
mod hub_health;
mod hub_link;
mod hub_names;
mod hub_poll;
mod hub_pool;
mod hub_probe;
mod hub_queue;
mod hub_routes;
mod hub_stalls;
mod keepalive;
mod observation;
mod placement;
mod profile;
mod rebinding;
mod reporter;
mod role;
mod rtt_sampler;
mod secondary;
mod services;
mod tcp_fallback;
mod unmetered_search;
mod uplink_plan;
mod uplinks;

use std::time::Duration;

use nestgate_policy::Policy;
use nestgate_proxy::Side;
use nestgate_tunnel::{PathAddress, Received, Tunnel};
use nestgate_wire::packet::{Packet, Priority};
use nestgate_wire::{
    Attachment, DropCause, DropCounters, GatewayId, MAX_PATHS, PathSignal, PathState, Role,
    Timestamp,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::call_notice::CallNotices;
pub use self::diagnostics::DiagnosisKeys;
use self::failover::{Failover, Switch};
use self::hub_health::HubHealth;
use self::hub_link::HubLink;
use self::hub_names::HubNames;
use self::hub_poll::HubPoll;
use self::hub_pool::HubPool;
use self::keepalive::Activity;
use self::observation::TunnelBytes;
use self::placement::Placement;
use self::profile::ProfileHistory;
use self::rebinding::Rebinding;
use self::reporter::Reporter;
use self::services::Services;
use self::unmetered_search::UnmeteredSearch;
use self::uplink_plan::UplinkPlan;
use self::uplinks::describe_uplinks;
use crate::bare_probe::parse_probe;
use crate::dialer::LocalIdentity;
use crate::edge::{Drain, SessionTable, detach_unsent_streams, relay_packet, reopen_streams};
use crate::input_wait::InputWait;
use crate::message::{Message, ShopProfile, Uplink};
use crate::policy_agent::{PolicyAgent, PolicyDownload};
use crate::shares::PathShares;
use crate::{
    Event, Gateway, ReceivedPacket, ShopSettings, Status, StoreEvent, Transmit, TunnelStatus,
    UplinkReading,
};

/// The longest time that a drain gives open streams: no other gateway takes the new ones meanwhile.
/// With the time for the resets, the shop exits within 2 s.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(1400);

/// Above the time in which a store confirms a policy over a satellite link, which is about 3 s.
const FALLBACK_DELAY: Duration = Duration::from_secs(5);

/// Senders see this fraction of the wait of video and bulk for CPU time as a queue of the downlink.
/// It takes two feedback intervals to reach them, and they oscillate at full gain.
const WAIT_SIGNAL_DIVISOR: u32 = 4;
/// A longer queue would make a sender refuse voice on an LTE path.
const MAX_WAIT_SIGNAL: Duration = Duration::from_millis(60);

/// A shop gateway.
pub struct Shop {
    id: GatewayId,
    identity: LocalIdentity,
    uplinks: [Option<Uplink>; MAX_PATHS],
    uplink_plan: UplinkPlan,
    uplink_readings: [UplinkReading; MAX_PATHS],
    tunnel_bytes: TunnelBytes,
    policy: PolicyAgent,
    download: PolicyDownload,
    /// The local policy, and the time from which it applies if no version is confirmed.
    fallback: Option<(Policy, Timestamp)>,
    /// Identifies the read of the store that confirms the policy for this run.
    nonce: u64,
    hub_poll: HubPoll,
    /// What the hubs' roster says about this shop, and its hash.
    profile: Option<ShopProfile>,
    profile_hash: u32,
    profile_history: ProfileHistory,
    placement: Placement,
    hubs: HubPool,
    hub_names: HubNames,
    unmetered_search: Option<UnmeteredSearch>,
    failover: Failover,
    rebinding: Rebinding,
    hub_health: HubHealth,
    attachment: Option<Attachment>,
    /// The counter of the latest attachment, to the active hub or to a secondary one.
    attach_counter: u32,
    services: Services,
    reporter: Reporter,
    shares: PathShares,
    call_notices: CallNotices,
    sessions: SessionTable<ConnectorView>,
    control_at: Timestamp,
    /// What the sessions did when the control loop last ran, and when they were last idle.
    activity: Activity,
    idle_at: Timestamp,
    /// Which paths to the active hub were suspect when the control loop last ran.
    suspect_paths: [bool; MAX_PATHS],
    drain: Drain,
    input_wait: InputWait,
    drops: DropCounters,
    rng: StdRng,
}

/// The hub of a session, and what that hub has said about its connector.
pub(crate) struct ConnectorView {
    run_id: Option<u32>,
    /// The base RTT between hub and connector, in seconds.
    leg_rtt: f32,
    reachable_at: Timestamp,
    /// What the session was last told about the active hub.
    is_hub_suspect: bool,
    /// When the session last had a flow or payload.
    used_at: Option<Timestamp>,
    /// Present while the session does not use the active hub.
    secondary: Option<Attachment>,
    /// Since when the session has a reason to move to a secondary hub, or back.
    move_due_since: Option<Timestamp>,
    /// Since when the session has had a path, but no subflow.
    unconnected_since: Option<Timestamp>,
}

impl ConnectorView {
    fn new(now: Timestamp) -> Self {
        Self {
            run_id: None,
            leg_rtt: 0.0,
            reachable_at: now,
            is_hub_suspect: false,
            used_at: None,
            secondary: None,
            move_due_since: None,
            unconnected_since: None,
        }
    }

    /// Extends a signal of an uplink to the whole way to the connector. The leg's queue is
    /// omitted, because the hub's rate limits control it.
    fn add_leg(&self, signal: PathSignal) -> PathSignal {
        PathSignal { base_rtt: signal.base_rtt + self.leg_rtt, ..signal }
    }
}

impl Shop {
    /// Creates a shop. It carries traffic when a hub has confirmed the policy.
    pub fn new(now: Timestamp, settings: ShopSettings) -> Self {
        let ShopSettings { gateway, hubs, uplinks } = settings;
        let mut rng = StdRng::from_seed(gateway.seed);
        let id = gateway.key.derive_public_key().derive_id();
        let uplink_plan = UplinkPlan::new(uplinks);
        let uplinks = describe_uplinks(uplink_plan.list_uplinks(), Default::default());
        let metered_sockets = uplink_plan.list_metered_sockets();
        Self {
            id,
            uplinks,
            uplink_plan,
            uplink_readings: Default::default(),
            tunnel_bytes: TunnelBytes::default(),
            policy: PolicyAgent::for_shop(&gateway, id),
            download: PolicyDownload::default(),
            fallback: None,
            nonce: rng.random(),
            hub_poll: HubPoll::default(),
            profile: None,
            profile_hash: 0,
            profile_history: ProfileHistory::default(),
            placement: Placement::default(),
            hubs: HubPool::new(id, hubs),
            hub_names: HubNames::default(),
            unmetered_search: None,
            failover: Failover::default(),
            rebinding: Rebinding::default(),
            hub_health: HubHealth::default(),
            attachment: None,
            attach_counter: 0,
            services: Services::default(),
            reporter: Reporter::default(),
            shares: PathShares::default(),
            call_notices: CallNotices::default(),
            sessions: SessionTable::new(Side::Shop, &gateway.name, &gateway.key, &mut rng),
            identity: LocalIdentity {
                key: gateway.key,
                role: Role::Shop,
                run_id: rng.random(),
                worker_index: 0,
                worker_count: 1,
                metered_sockets,
                has_tcp_fallback: false,
                udp_blocked_sockets: Default::default(),
            },
            control_at: now,
            activity: Activity::Idle,
            idle_at: Timestamp::ZERO,
            suspect_paths: [false; MAX_PATHS],
            drain: Drain::default(),
            input_wait: InputWait::default(),
            drops: DropCounters::default(),
            rng,
        }
    }

    /// Sets a local policy with version 0, which is never acknowledged. It applies from a few
    /// seconds after `now` until a version is confirmed.
    pub fn set_fallback_policy(&mut self, now: Timestamp, policy: Policy) {
        self.fallback = Some((policy, now + FALLBACK_DELAY));
    }

    fn get_active_hub(&self) -> Option<GatewayId> {
        self.attachment.map(|attachment| attachment.hub)
    }

    fn get_tunnel_status(&self, now: Timestamp, link: &HubLink) -> TunnelStatus {
        let dialer = &link.dialer;
        let is_active = self.get_active_hub() == Some(dialer.hub);
        let mut status = TunnelStatus::new(
            now,
            &dialer.name,
            Role::Hub,
            is_active,
            dialer.tunnel.as_ref(),
            &self.uplinks,
        );
        status.has_key_conflict = link.has_key_conflict();
        for path in &mut status.paths {
            path.impairment = link.get_impairment();
            for (_, peer) in self.sessions.peers.iter().filter(|_| is_active) {
                let routes = peer.session.get_routes();
                path.realtime_capable |= routes.realtime_capable[path.index];
                path.impairment = path.impairment.or(routes.impairments[path.index]);
            }
        }
        status
    }

    /// The session with `connector`, which is created if the policy allows it.
    fn open_session(&mut self, now: Timestamp, connector: GatewayId) -> Option<usize> {
        if let Some(index) = self.sessions.find_index(connector) {
            return Some(index);
        }
        let entry = self.services.find_connector(connector)?;
        let view = ConnectorView::new(now);
        let index = self.sessions.insert(now, &entry.name, entry.key, self.profile.clone()?, view);
        let peer = &mut self.sessions.peers[index];
        peer.uplinks = self.uplinks;
        self.attachment
            .into_iter()
            .for_each(|attachment| peer.session.set_attachment(now, attachment));
        self.sessions.apply_policy(now, index);
        self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        self.control_at = now;
        Some(index)
    }

    /// Tells the sessions about every path whose state differs from what they know.
    fn refresh_signals(&mut self, now: Timestamp) {
        for index in self.sessions.list_indexes() {
            for path in 0..MAX_PATHS {
                let peer = &self.sessions.peers[index];
                let link = self.find_session_link(peer);
                let is_reachable = link.is_some_and(|link| link.can_reach(peer.id))
                    || peer.session.is_hub_suspect(now);
                let signal = link
                    .and_then(|link| link.dialer.get_path(path))
                    .map(|path| path.get_signal(now));
                let signal = signal.unwrap_or_default();
                let signal = PathSignal {
                    state: if is_reachable { signal.state } else { PathState::Silent },
                    ..signal
                };
                if signal.get_condition() != peer.session.get_signal(path).get_condition() {
                    self.sessions.update(index, |peer| {
                        peer.handle_signal(now, path, peer.state.add_leg(signal))
                    });
                }
            }
        }
    }

    fn run_sessions(&mut self, now: Timestamp, lowest_priority: Priority) {
        let active = self.get_active_hub();
        self.sessions.advance(now, lowest_priority, |connector, view, packet| {
            let secondary = view.get_hub(None).and_then(|hub| self.hubs.find_link_mut(hub));
            secondary.map_or(&mut self.shares, |link| &mut link.secondary_shares).record_packet(
                now,
                connector,
                packet.path,
                packet.class,
                packet.payload.len(),
            );
            let link =
                packet.hub.or(view.get_hub(active)).and_then(|hub| self.hubs.find_link_mut(hub));
            let path = link.and_then(|link| link.dialer.get_path_mut(packet.path));
            self.call_notices.record_packet(connector, packet.path, packet.realtime);
            relay_packet(now, path, connector, packet, &mut self.drops);
        });
    }

    fn receive_packet(
        &mut self,
        now: Timestamp,
        received: ReceivedPacket<'_>,
    ) -> Result<(), DropCause> {
        let (packet, socket) = (Packet::parse(received.bytes)?, received.socket);
        let position = self
            .hubs
            .links
            .iter()
            .position(|link| link.dialer.is_recipient(&packet))
            .ok_or(DropCause::UnknownPeer)?;
        let is_active = self.get_active_hub() == Some(self.hubs.links[position].dialer.hub);
        let link = &mut self.hubs.links[position];
        let hub = link.dialer.hub;
        let (mut messages, mut signal) = (Vec::new(), None);
        link.dialer.handle_packet(now, &self.identity, received, |path, item| {
            if let Received::Relay(header, payload) = item {
                match parse_probe(payload) {
                    // The echo of a call notice.
                    Some(_) if header.realtime => return,
                    Some(number) => return self.hub_health.handle_bare_echo(hub, number),
                    None => self.call_notices.record_packet(header.peer, path, header.realtime),
                }
            }
            let result = match item {
                Received::Relay(header, payload) => self
                    .sessions
                    .find_index(header.peer)
                    .ok_or(DropCause::NoRoute)
                    .map(|index| _ = self.sessions.receive_packet(now, index, header, payload)),
                Received::Message(bytes) => {
                    Message::parse(bytes).map(|message| messages.push(message))
                }
                Received::Signal(new_signal) => {
                    signal = Some((path, new_signal));
                    Ok(())
                }
            };
            result.unwrap_or_else(|cause| self.drops.record(cause));
        })?;
        if let Some(path) = link.dialer.get_path_mut(socket) {
            let wait = self.input_wait.get_standing_wait();
            path.set_onward_delay((wait / WAIT_SIGNAL_DIVISOR).min(MAX_WAIT_SIGNAL));
        }
        let remote = link.dialer.tunnel.as_ref().map(|tunnel| *tunnel.get_handshake_parameters().1);
        let mut has_new_worker = false;
        if let Some(remote) = remote.filter(|remote| remote.tunnel_id != link.remote_tunnel_id) {
            link.remote_tunnel_id = remote.tunnel_id;
            has_new_worker = link
                .remote_run_id
                .replace(remote.run_id)
                .is_some_and(|run_id| run_id != remote.run_id);
            link.answer = None;
            link.query_count = 0;
            self.control_at = now;
        }
        if let Some((path, signal)) = signal {
            let shares = if is_active { &mut self.shares } else { &mut link.secondary_shares };
            for (connector, signal) in shares.divide_signal(now, path, signal) {
                let is_reachable = link.answer.as_ref().is_some_and(|it| it.can_reach(connector));
                if let Some(index) = self.sessions.find_index(connector).filter(|_| is_reachable) {
                    self.sessions.pass_input(now, index, |peer| {
                        peer.handle_signal(now, path, peer.state.add_leg(signal))
                    });
                }
            }
        }
        // A connector keeps sending through the worker that relayed the last attachment. A secondary
        // hub loses its sessions with its answer.
        if has_new_worker && is_active {
            self.switch_hub(now, &Switch { hub, graceful: false });
        }
        for message in messages {
            self.handle_message(now, position, message);
        }
        Ok(())
    }
}

impl Gateway for Shop {
    fn handle_packet(&mut self, now: Timestamp, packet: ReceivedPacket<'_>) {
        self.tunnel_bytes.record_packet(&packet);
        let admission = self.input_wait.admit_packet(now, &packet);
        if let Err(cause) = admission.and_then(|()| self.receive_packet(now, packet)) {
            self.drops.record(cause);
        }
        reopen_streams(self, now);
    }

    fn handle_store_event(&mut self, now: Timestamp, event: StoreEvent) {
        if let StoreEvent::HostResolved { host, ips } = &event {
            self.hub_names.handle_lookup(now, host, ips);
            for link in &mut self.hubs.links {
                link.dialer.handle_lookup(now, host, ips);
            }
        }
        self.policy.handle_store_event(event);
        self.control_at = now;
    }

    fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.hubs.links.iter_mut().for_each(|link| link.dialer.handle_pause(now, duration));
        self.hubs.shop_stalls.record_pause(now, duration);
        self.failover.handle_pause(duration);
        self.hub_health.handle_pause(duration);
        for (_, peer) in &mut self.sessions.peers {
            peer.session.handle_pause(duration);
            // The hub's latest answer is older than the pause, so a connector's silence excludes it.
            let last_contact_at = peer.state.reachable_at.max(peer.session.get_receive_time());
            peer.state.reachable_at = (last_contact_at + duration).min(now);
        }
    }

    fn advance(&mut self, now: Timestamp) {
        self.input_wait.poll_interval(now);
        let mut has_changed = false;
        for link in &mut self.hubs.links {
            has_changed |= link.dialer.handle_timeout(now, &self.identity, &mut self.rng);
        }
        let link = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub));
        let suspect_paths = std::array::from_fn(|path| {
            link.and_then(|link| link.dialer.get_path(path)).is_some_and(|path| path.is_suspect())
        });
        if has_changed
            || std::mem::replace(&mut self.suspect_paths, suspect_paths) != suspect_paths
            || now >= self.control_at
            || self.is_hub_test_due(now)
        {
            self.run_control_loop(now);
            detach_unsent_streams(self, now);
        }
        reopen_streams(self, now);
        self.run_sessions(now, Priority::Elastic);
        if self.activity != Activity::Busy && self.activity != self.get_activity(now) {
            self.control_at = now;
        }
    }

    fn advance_urgent(&mut self, now: Timestamp) {
        self.run_sessions(now, Priority::Urgent);
    }

    fn poll_event(&mut self) -> Option<Event> {
        let event = self.sessions.events.pop_front()?;
        match &event {
            Event::FlowClosed(record) => self.sessions.record_closed_flow(record),
            Event::Datagram { flow, payload, .. } => {
                self.sessions.traffic.record_datagram(*flow, false, payload.len())
            }
            _ => {}
        }
        Some(event)
    }

    fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let mut links = self.hubs.links.iter_mut();
        let transmit = links.find_map(|link| link.dialer.poll_transmit(now, buffer));
        transmit.inspect(|transmit| self.tunnel_bytes.record_transmit(transmit))
    }

    fn poll_early_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.poll_transmit(now, buffer)
    }

    fn poll_rebind(&mut self) -> Option<usize> {
        self.rebinding.poll_uplink()
    }

    fn list_tcp_addresses(&self) -> Vec<PathAddress> {
        let tunnels = self.hubs.links.iter().flat_map(|link| &link.dialer.tunnel);
        tunnels.flat_map(Tunnel::iter_tcp_addresses).collect()
    }

    fn poll_timeout(&self) -> Timestamp {
        let timeout = self.sessions.poll_timeout().min(self.control_at);
        self.hubs.links.iter().map(|link| link.dialer.poll_timeout()).fold(timeout, Timestamp::min)
    }

    fn start_drain(&mut self, now: Timestamp, timeout: Duration) {
        self.drain.start(now, timeout.min(DRAIN_TIMEOUT), &mut self.sessions);
        self.control_at = now;
    }

    fn get_realtime_packet_count(&self) -> u64 {
        self.sessions.realtime_packet_count
    }

    fn get_status(&self, now: Timestamp) -> Status {
        let get_hub_name = |peer| Some(self.find_session_link(peer)?.dialer.name.clone());
        let tunnels = self.hubs.links.iter().map(|link| self.get_tunnel_status(now, link));
        let mut peers = Vec::from_iter(self.sessions.peers.iter().map(|(_, peer)| peer));
        peers.sort_by_key(|peer| self.services.iter_current().all(|id| id != peer.id));
        Status {
            name: self.policy.get_name().to_owned(),
            role: Role::Shop,
            policy_version: self.policy.get_version(),
            draining: self.sessions.is_draining,
            tunnels: tunnels.collect(),
            sessions: peers.into_iter().map(|peer| peer.get_status(get_hub_name(peer))).collect(),
            classes: self.sessions.sum_counters(),
            drops: self.drops,
            realtime_residence: Default::default(),
            site: self.placement.selector.get_status(),
            hub_switch_count: self.attachment.map_or(0, |attachment| attachment.counter.into()),
        }
    }
}

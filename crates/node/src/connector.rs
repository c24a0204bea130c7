//! The connector: the data-centre end of the inner tunnels.

mod compaction;
mod downlink;
mod legs;
mod ownership;
mod pool;
mod pool_control;
mod rebinding;
mod receive;
mod reporter;
mod role;
mod transit;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use nestgate_proxy::Side;
use nestgate_wire::packet::Priority;
use nestgate_wire::{DropCounters, GatewayId, MAX_PATHS, ResetReason, Role, Timestamp};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::compaction::Compaction;
use self::downlink::{Downlink, replay_signals};
use self::legs::{Leg, LegTable};
use self::ownership::Ownership;
use crate::dialer::{LocalIdentity, PortSchedule};
use crate::edge::{Drain, Peer, SESSION_TIMEOUT, SessionTable, relay_packet};
use crate::leg_keepalive::compute_unused_keepalive;
use crate::message::{Bottleneck, Message, ShopProfile};
use crate::overload::WorkerDelay;
use crate::policy_agent::{PolicyAgent, PolicyDownload};
use crate::{
    ConnectorSettings, Event, Gateway, ReceivedPacket, Status, StoreEvent, Transmit, TunnelStatus,
    select_worker,
};

/// The time between invitations, drain announcements and checks of session timeouts.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);
/// A shop with busy flows reports every second. After this long, it may have lost the session.
const SILENCE_BEFORE_INVITATION: Duration = Duration::from_secs(2);
/// The same while it owes a receipt. It then reports five times in this time.
const OVERDUE_SILENCE: Duration = Duration::from_millis(500);

/// One worker of a connector.
pub struct Connector {
    identity: LocalIdentity,
    policy: PolicyAgent,
    download: PolicyDownload,
    hubs: LegTable,
    source_port: PortSchedule,
    /// Present if the driver intercepts packets.
    ownership: Option<Ownership>,
    sessions: SessionTable<Downlink>,
    read_at: Timestamp,
    maintenance_at: Timestamp,
    compaction: Compaction,
    drain: Drain,
    reporter: reporter::VoiceReporter,
    worker_delay: WorkerDelay,
    drops: DropCounters,
    rng: StdRng,
}

impl Connector {
    /// Creates a worker. It connects to its hubs when the store has confirmed a policy.
    pub fn new(now: Timestamp, settings: ConnectorSettings) -> Self {
        let ConnectorSettings { gateway, worker_index, worker_count } = settings;
        let mut rng = StdRng::from_seed(gateway.seed);
        Self {
            policy: PolicyAgent::new(&gateway),
            download: PolicyDownload::default(),
            sessions: SessionTable::new(Side::Connector, &gateway.name, &gateway.key, &mut rng),
            identity: LocalIdentity {
                key: gateway.key,
                role: Role::Connector,
                run_id: rng.random(),
                worker_index,
                worker_count,
                metered_sockets: vec![false],
                has_tcp_fallback: false,
                udp_blocked_sockets: Default::default(),
            },
            hubs: LegTable::default(),
            source_port: PortSchedule::default(),
            ownership: None,
            read_at: now,
            maintenance_at: now,
            compaction: Compaction::default(),
            drain: Drain::default(),
            reporter: Default::default(),
            worker_delay: WorkerDelay::default(),
            drops: DropCounters::default(),
            rng,
        }
    }

    /// Makes this worker's drain last until all workers of `group` are finished.
    pub fn join_drain_group(&mut self, group: crate::DrainGroup) {
        self.drain.group = Some(group);
    }

    /// The identifier of this worker's run, as its hubs know it.
    pub fn get_run_id(&self) -> u64 {
        self.identity.run_id
    }

    /// Each hub of the policy, with its address if a tunnel to it works.
    pub fn list_hub_addresses(&self) -> BTreeMap<GatewayId, Option<IpAddr>> {
        let mut hubs = BTreeMap::new();
        for (_, Leg { dialer, .. }) in &self.hubs.legs {
            let path = dialer.get_path(0).filter(|path| path.is_up());
            let address: &mut Option<_> = hubs.entry(dialer.hub).or_default();
            *address = address.or(path.map(|path| path.get_address().remote.ip()));
        }
        hubs
    }

    /// Takes a leg's latest measurements. If its state has changed, so has that of its shops' paths.
    fn update_leg(&mut self, now: Timestamp, index: usize) {
        let leg = &mut self.hubs.legs[index];
        let was_up = leg.condition.is_up;
        if leg.update_condition() {
            if leg.condition.is_up != was_up {
                tracing::info!(hub = leg.dialer.name, is_up = !was_up, "hub state changed");
                self.query_pool_members(index);
                if was_up {
                    self.hubs.ping_unused_legs();
                }
                self.sessions.events.push_back(Event::HubStateChanged);
            }
            self.move_relays(now);
            for session in self.sessions.list_indexes() {
                if self.sessions.peers[session].state.leg == Some(index) {
                    self.apply_leg_condition(now, session);
                }
            }
        }
    }

    /// Tells a session the state of its leg, and whether the standby hub should take copies.
    fn apply_leg_condition(&mut self, now: Timestamp, session: usize) {
        let peer = &self.sessions.peers[session];
        let get_condition = |leg: Option<usize>| Some(self.hubs.legs.get(leg?)?.condition);
        let Some(condition) = get_condition(peer.state.leg) else { return };
        let standby = peer.session.get_standby().and_then(|hub| self.hubs.find_leg(hub, peer.id));
        let is_suspect = !condition.is_responsive
            && get_condition(standby).is_some_and(|standby| standby.is_responsive);
        self.sessions.update(session, |peer| {
            peer.session.set_hub_suspect(now, is_suspect);
            replay_signals(now, peer, condition);
        });
    }

    fn update_rate_limits(&mut self, now: Timestamp) {
        let Some(sample) = self.worker_delay.poll_sample(now) else { return };
        let mut has_limits = false;
        for (index, leg) in &mut self.hubs.legs {
            if let Some(path) = leg.dialer.get_path_mut(0) {
                leg.limiter.update(now, sample, path, leg.unused_keepalive.is_none());
                self.hubs.work_queue.set_timer(index, path.poll_timeout());
                has_limits |= leg.limiter.get_limits().is_some();
            }
        }
        for (_, peer) in self.sessions.peers.iter_mut().take_while(|_| has_limits) {
            if let Some(limits) =
                peer.state.leg.and_then(|leg| self.hubs.legs.get(leg)?.limiter.get_limits())
            {
                peer.session.set_rate_limits(now, limits);
            }
        }
    }

    /// Tells each hub what limits the traffic toward its shops, which its own limiter does not see.
    fn report_overloads(&mut self) {
        // A limiter names the causes as a hub sees them, so `Hub` is its own end.
        for (own_cause, cause) in [
            (Bottleneck::Hub, Bottleneck::Connector),
            (Bottleneck::Leg, Bottleneck::Leg),
            (Bottleneck::Connector, Bottleneck::Hub),
        ] {
            let is_limited = |leg: &Leg| leg.limiter.get_bottleneck() == Some(own_cause);
            self.hubs.send_message(&Message::LegOverload(cause), is_limited);
        }
    }

    /// Ends the sessions of revoked shops, and follows changes of groups and prefixes.
    fn apply_roster(&mut self, now: Timestamp) {
        let Some(roster) = self.policy.roster.clone() else { return };
        self.sessions.flow_table.set_roster(roster.clone());
        for index in self.sessions.list_indexes() {
            let peer = &mut self.sessions.peers[index];
            match roster.get(peer.id).map(ShopProfile::from_record) {
                None => self.sessions.remove(index, ResetReason::Denied),
                Some(profile) if profile == peer.shop => {
                    self.sessions.reauthorize_queued_packets(now, index)
                }
                Some(profile) => {
                    peer.shop = profile;
                    self.sessions.apply_policy(now, index);
                }
            }
        }
    }

    fn run_sessions(&mut self, now: Timestamp, lowest_priority: Priority) {
        self.sessions.advance(now, lowest_priority, |shop, downlink, packet| {
            if let Some(leg) = downlink.leg.and_then(|leg| self.hubs.legs.get_mut(leg)) {
                // Identifiers are uniform, so few of a leg's shops share a remainder.
                let (sender, length) = (shop.0 as usize % 4096, packet.payload.len());
                leg.limiter.record_packet(sender, packet.class, length);
                self.worker_delay.record_bytes(length);
                let admission =
                    leg.limiter.admit_packet(sender, packet.class, packet.realtime, length);
                if let Err(cause) = admission {
                    return self.drops.record(cause);
                }
            }
            let leg = packet.hub.map_or(downlink.leg, |hub| self.hubs.find_leg(hub, shop));
            let path = leg.and_then(|leg| self.hubs.schedule_path(leg));
            relay_packet(now, path, shop, packet, &mut self.drops);
        });
    }

    fn run_maintenance(&mut self, now: Timestamp) {
        for (_, leg) in &mut self.hubs.legs {
            leg.dialer.request_lookups(now, &mut self.sessions.events);
        }
        let keepalive = compute_unused_keepalive(self.policy.get_policy().map(|it| &**it));
        self.hubs.mark_unused_legs(
            keepalive,
            self.sessions.peers.iter().filter_map(|(_, it)| it.state.leg),
        );
        self.update_source_port(now);
        self.maintain_pool(now);
        self.maintain_ownership(now);
        self.report_voice(now);
        self.report_overloads();
        for index in self.sessions.list_indexes() {
            if std::mem::take(&mut self.sessions.peers[index].state.depends_on_standby) {
                self.apply_leg_condition(now, index);
            }
            let peer = &self.sessions.peers[index];
            let silence = now - peer.session.get_receive_time();
            let is_waiting = peer.state.is_routed_packet_unanswered(now, silence)
                || (silence > OVERDUE_SILENCE && peer.session.is_confirmation_overdue(now))
                || (silence > SILENCE_BEFORE_INVITATION
                    && peer.session.flows.get_flow_count() > 0
                    && is_signal_overdue(now, peer))
                || (peer.session.flows.get_flow_count() > 0
                    && silence
                        > peer.session.get_report_interval(now) + SILENCE_BEFORE_INVITATION / 2);
            if silence > SESSION_TIMEOUT {
                self.sessions.remove(index, ResetReason::PeerTimeout);
            } else if is_waiting || peer.state.leg.is_none() {
                // A shop whose configuration lacks the hub's `workers` uses worker 0.
                let is_shops_leg = |leg: &Leg| {
                    [0, select_worker(peer.id, leg.worker_count)].contains(&leg.worker_index)
                };
                self.hubs.send_message(&Message::Invite(peer.id), is_shops_leg);
            }
        }
        if self.sessions.is_draining {
            self.hubs.send_message(&Message::Draining, |_| true);
            self.drain.advance(now, &mut self.sessions);
        }
    }
}

/// A path's signal covers the leg too, and stays valid while an idle shop sends no query.
fn has_path(now: Timestamp, peer: &Peer<Downlink>) -> bool {
    (0..MAX_PATHS).any(|path| peer.session.get_signal(path).is_up())
        && !is_signal_overdue(now, peer)
}

/// Whether a shop has stopped naming this connector in its queries, as after a
/// restart. Each query draws a signal, and only a shop on a metered uplink queries rarely.
fn is_signal_overdue(now: Timestamp, peer: &Peer<Downlink>) -> bool {
    let has_working_uplink = |is_metered| {
        (0..MAX_PATHS).any(|path| {
            peer.uplinks[path].is_some_and(|uplink| uplink.metered == is_metered)
                && peer.session.get_signal(path).is_up()
        })
    };
    peer.state.signalled_at.is_some_and(|at| now - at > SILENCE_BEFORE_INVITATION)
        && (has_working_uplink(false) || !has_working_uplink(true))
}

impl Gateway for Connector {
    fn handle_packet(&mut self, now: Timestamp, packet: ReceivedPacket<'_>) {
        let length = packet.bytes.len();
        self.receive_from_leg(now, packet, length);
    }

    fn handle_batch(&mut self, now: Timestamp, batch: ReceivedPacket<'_>, segment_size: usize) {
        self.receive_batch(now, batch, segment_size);
    }

    fn handle_store_event(&mut self, now: Timestamp, event: StoreEvent) {
        let is_roster = matches!(event, StoreEvent::RosterChanged(_));
        if let StoreEvent::HostResolved { host, ips } = &event {
            for (index, leg) in &mut self.hubs.legs {
                if leg.dialer.handle_lookup(now, host, ips) {
                    self.hubs.work_queue.mark_ready(index);
                }
            }
        }
        self.policy.handle_store_event(event);
        if is_roster {
            self.apply_roster(now);
        }
    }

    fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.hubs.legs.iter_mut().for_each(|(_, leg)| leg.dialer.handle_pause(now, duration));
        self.ownership.iter_mut().for_each(|it| it.pool.handle_pause(now, duration));
        self.sessions.peers.iter_mut().for_each(|(_, peer)| peer.session.handle_pause(duration));
        self.worker_delay.record_pause(duration);
    }

    fn advance(&mut self, now: Timestamp) {
        self.read_at = if self.policy.is_confirmed() {
            Timestamp::MAX
        } else {
            self.policy.request_read(now, &mut self.sessions.events)
        };
        while self.policy.roster.is_some()
            && let Some(policy) = self.policy.poll_policy(&mut self.sessions.events)
        {
            self.hubs.set_hubs(now, policy.hubs(), &mut self.rng, |removed| {
                for (_, peer) in &mut self.sessions.peers {
                    peer.state.leg.take_if(|leg| *leg == removed);
                }
            });
            self.ownership.iter_mut().for_each(|ownership| ownership.set_policy(&policy));
            // Hubs and shops know a connector by its key, so a version can rename it.
            if let Some(entry) = policy.find_connector(self.identity.key.derive_public_key()) {
                self.sessions.set_name(&entry.name);
            }
            self.sessions.set_policy(now, policy, None);
            self.policy.announce_policy(None, &mut self.sessions.events);
        }
        self.update_rate_limits(now);
        for index in self.hubs.handle_timeouts(now, &self.identity, &mut self.rng) {
            self.update_leg(now, index);
        }
        if let Some(ownership) = &mut self.ownership {
            ownership.advance(now, &self.identity, &mut self.sessions.events);
        }
        if now >= self.maintenance_at {
            self.maintenance_at = now + MAINTENANCE_INTERVAL;
            self.run_maintenance(now);
        }
        self.advance_compaction(now);
        self.run_sessions(now, Priority::Elastic);
    }

    fn advance_urgent(&mut self, now: Timestamp) {
        self.run_sessions(now, Priority::Urgent);
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.sessions.events.pop_front().or_else(|| self.ownership.as_mut()?.poll_event())
    }

    fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.poll_pool_transmit(now, buffer).or_else(|| self.hubs.poll_transmit(now, buffer))
    }

    fn poll_early_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.poll_pool_transmit(now, buffer).or_else(|| self.hubs.poll_urgent_transmit(now, buffer))
    }

    fn poll_rebind(&mut self) -> Option<usize> {
        self.source_port.poll_change().then_some(0)
    }

    fn needs_previous_port(&self) -> bool {
        self.source_port.is_port_unconfirmed()
    }

    fn poll_timeout(&self) -> Timestamp {
        let timeout = self.sessions.poll_timeout().min(self.read_at).min(self.maintenance_at);
        let timeout = timeout.min(self.compaction.poll_timeout());
        let pool_at = self.ownership.as_ref().map_or(Timestamp::MAX, Ownership::poll_timeout);
        timeout.min(pool_at).min(self.hubs.work_queue.poll_timeout())
    }

    fn start_drain(&mut self, now: Timestamp, timeout: Duration) {
        self.drain.start(now, timeout, &mut self.sessions);
        self.maintenance_at = now;
    }

    fn count_shops(&self) -> usize {
        self.sessions.peers.len()
    }

    fn get_realtime_packet_count(&self) -> u64 {
        self.sessions.realtime_packet_count
    }

    fn get_status(&self, now: Timestamp) -> Status {
        let get_hub_name =
            |peer: &Peer<Downlink>| Some(self.hubs.legs.get(peer.state.leg?)?.dialer.name.clone());
        let tunnels = self.hubs.legs.iter().map(|(_, Leg { dialer, .. })| {
            TunnelStatus::new(
                now,
                &dialer.name,
                Role::Hub,
                true,
                dialer.tunnel.as_ref(),
                &[None; MAX_PATHS],
            )
        });
        Status {
            name: self.policy.get_name().to_owned(),
            role: Role::Connector,
            policy_version: self.policy.get_version(),
            draining: self.sessions.is_draining,
            tunnels: tunnels.collect(),
            sessions: self
                .sessions
                .peers
                .iter()
                .map(|(_, peer)| {
                    let mut status = peer.get_status(get_hub_name(peer));
                    // The signals of a shop that is off stay as they were.
                    status.connected &= !is_signal_overdue(now, peer);
                    status
                })
                .collect(),
            classes: self.sessions.sum_counters(),
            drops: self.drops,
            realtime_residence: Default::default(),
            hub_switch_count: 0,
            site: None,
        }
    }
}

//! The hub's answers to shops: connector states, policy versions and start-up confirmations.

use std::time::Duration;

use nestgate_tunnel::{MAX_NORMAL_PAUSE, Path};
use nestgate_wire::{GatewayId, PolicyVersion, Timestamp};

use super::{Confirmation, Hub, ShopState};
use crate::leg_keepalive::USED_KEEPALIVE;
use crate::message::{
    Answer, Bottleneck, ConnectorReport, ConnectorState, MAX_CONNECTORS_PER_MESSAGE,
    MAX_POOL_MEMBERS, MAX_WATCHED_CONNECTORS, Message, OVERLOAD_REPORT_LIFETIME, PoolMember, Query,
    ShopProfile, compute_profile_hash,
};
use crate::stall_counter::STALL_RATIO;
use crate::{Event, StoreRequest, select_worker};

/// The number of times that a change is announced, one maintenance interval apart at most.
pub(super) const ANNOUNCEMENT_COUNT: u8 = 2;
/// The number of queries after which a restarted shop is invited to a previous session.
const INVITATION_COUNT: u8 = 5;
/// A connector that runs for this long without a `RouteUndercut` message has restored its metrics.
const UNDERCUT_LIFETIME: Duration = Duration::from_secs(2);

impl ShopState {
    /// The value of `previous_sessions` for the shop's next tunnel.
    pub(super) fn list_sessions(&self) -> Vec<(GatewayId, u8)> {
        let sessions = self.query.connectors.iter().filter(|watched| watched.1);
        let mut ids: Vec<_> = sessions.map(|watched| watched.0).collect();
        // A run can end before it has opened them.
        ids.extend(self.previous_sessions.iter().map(|(id, _)| id));
        ids.sort_unstable();
        ids.dedup();
        ids.into_iter().take(MAX_WATCHED_CONNECTORS).map(|id| (id, INVITATION_COUNT)).collect()
    }
}

impl Hub {
    pub(super) fn handle_shop_message(
        &mut self,
        now: Timestamp,
        index: usize,
        path: usize,
        message: Message,
    ) {
        let shop = &mut self.shops.peers[index];
        match message {
            Message::Query(query) if query.number > shop.state.query.number => {
                self.handle_query(now, index, path, query)
            }
            // The path that delivered the first copy may not work toward the shop.
            Message::Query(query) if query.number == shop.state.query.number => {
                self.send_answer(now, index, path)
            }
            Message::ImpairmentReport => self.handle_impairment_report(now, index),
            Message::Report(report) => shop.handle_report(now, *report),
            Message::Events(batch) => shop.handle_events(&batch),
            Message::RelayedVoice { connector, recent } => {
                shop.state.monitor.record_downstream_voice(connector, recent)
            }
            Message::Diagnostic(response) => self.diagnostics.handle_response(shop.key, response),
            message => self.policy.handle_transfer(
                now,
                message,
                &mut shop.state.download,
                &mut shop.tunnel,
            ),
        }
    }

    pub(super) fn handle_connector_message(
        &mut self,
        now: Timestamp,
        index: usize,
        message: &Message,
    ) {
        let leg = &mut self.connectors.table.peers[index];
        match *message {
            Message::Draining => leg.state.is_draining = true,
            Message::DownstreamVoice { .. } | Message::DownstreamCall { .. } => {
                let connector = leg.key.id;
                self.handle_downstream_report(connector, message);
            }
            Message::ConnectorAlive { connector: id, worker_index, run_id, .. } => {
                let legs = &mut self.connectors.table;
                if let Some(index) = legs.find_index(super::ConnectorKey { id, worker_index })
                    && legs.peers[index].tunnel.get_handshake_parameters().1.run_id == run_id
                {
                    legs.peers[index].state.exit.alive_at = now;
                }
            }
            Message::CandidateDenial { shop, version } => {
                self.record_denying_version(shop, version)
            }
            Message::LegOverload(cause) => {
                leg.state.downstream_overload = Some((cause, now + OVERLOAD_REPORT_LIFETIME))
            }
            Message::RouteUndercut { depth } => leg.state.undercut = Some((depth, now)),
            Message::PoolQuery => {
                self.send_pool_members(index);
                self.send_site_orders(now, &[index], |_| true);
                self.send_frozen_undercuts(index);
                self.announce_exits(&self.connectors.table.list_indexes(), &[index]);
            }
            Message::PolicyRequest { .. } => {
                let tunnel = &mut self.connectors.table.schedule_peer(index).tunnel;
                self.policy.handle_transfer(now, message.clone(), &mut Default::default(), tunnel);
            }
            Message::PoolRelay { connector: id, worker_index, ref packet } => {
                let relayed = Message::PoolRelay {
                    connector: leg.key.id,
                    worker_index: leg.key.worker_index,
                    packet: packet.clone(),
                };
                let legs = &mut self.connectors.table;
                if let Some(receiver) = legs.find_index(super::ConnectorKey { id, worker_index }) {
                    relayed.send(&mut legs.schedule_peer(receiver).tunnel);
                }
            }
            Message::Invite(shop) => {
                // A standby forwards it too, because the active hub may not reach this connector.
                if let Some(shop) = self.shops.find_index(shop) {
                    Message::Invite(leg.key.id).send(&mut self.shops.schedule_peer(shop).tunnel);
                }
            }
            _ => {}
        }
    }

    fn send_pool_members(&mut self, index: usize) {
        let members = self.connectors.table.peers.iter().filter_map(|(_, leg)| {
            let member = PoolMember {
                id: leg.key.id,
                worker_index: leg.key.worker_index,
                worker_count: leg.tunnel.get_handshake_parameters().1.worker_count,
                address: leg.tunnel.get_path(0).filter(|path| path.is_up())?.get_address().remote,
            };
            Some((member, leg.state.delay.is_mostly_late()))
        });
        for part in members.collect::<Vec<_>>().chunks(MAX_POOL_MEMBERS) {
            let leg = self.connectors.table.schedule_peer(index);
            let slow_bits = part.iter().rfold(0, |bits, member| bits << 1 | u64::from(member.1));
            let members = part.iter().map(|member| member.0).collect();
            Message::PoolMembers(members, self.policy.get_newest_version(), slow_bits, Vec::new())
                .send(&mut leg.tunnel);
        }
    }

    /// A frozen connector keeps the routes that it has published last, and the others must outrank them.
    fn send_frozen_undercuts(&mut self, index: usize) {
        let legs = &mut self.connectors.table;
        let undercuts = legs.peers.iter().filter_map(|(_, leg)| {
            let received_at = leg.tunnel.get_path(0)?.get_receive_time()?;
            let is_frozen =
                matches!(leg.state.state, ConnectorState::Silent | ConnectorState::Rejecting);
            let undercut = leg.state.undercut.filter(|it| received_at - it.1 < UNDERCUT_LIFETIME);
            is_frozen.then_some((leg.key.id, undercut.map_or(0, |(depth, _)| depth)))
        });
        for part in undercuts.collect::<Vec<_>>().chunks(MAX_POOL_MEMBERS) {
            Message::PoolMembers(Vec::new(), self.policy.get_newest_version(), 0, part.to_vec())
                .send(&mut legs.schedule_peer(index).tunnel);
        }
    }

    /// A connector that cannot reach the store must know at once that its pool may have grown.
    pub(super) fn announce_version_to_connectors(&mut self, version: PolicyVersion) {
        let legs = &mut self.connectors.table;
        for index in legs.list_indexes() {
            Message::PoolMembers(Vec::new(), version, 0, Vec::new())
                .send(&mut legs.schedule_peer(index).tunnel);
        }
    }

    /// Tells the shops that watch a connector if its state has changed.
    pub(super) fn update_connector_state(&mut self, now: Timestamp, index: usize) {
        self.connectors.update_keepalive(index);
        let leg = &mut self.connectors.table.peers[index];
        let path = leg.tunnel.get_path(0);
        let state = match (path.is_some_and(Path::is_up), leg.state.is_draining) {
            (true, false) => ConnectorState::Up,
            (true, true) => ConnectorState::Draining,
            _ => path.map_or(ConnectorState::Silent, |path| leg.state.exit.get_state(now, path)),
        };
        if let Some(path) = path.filter(|_| leg.state.state.is_reachable() != state.is_reachable())
        {
            leg.state.exit.record_change(now, path);
        }
        let previous = std::mem::replace(&mut leg.state.state, state);
        if previous != state {
            tracing::info!(connector = leg.name, ?state, "connector state changed");
            let key = leg.key;
            let worker_count = leg.tunnel.get_handshake_parameters().1.worker_count;
            self.schedule_announcements(now, |shop, query| {
                select_worker(shop, worker_count) == key.worker_index
                    && query.connectors.iter().any(|watched| watched.0 == key.id)
            });
            self.announce_exits(&[index], &self.connectors.table.list_indexes());
            if previous.is_reachable() && !state.is_reachable() {
                self.connectors.ping_unused_legs();
                // The other connectors then ping this one, and their routes follow.
                for other in self.connectors.table.list_indexes() {
                    if self.connectors.table.peers[other].state.state.is_reachable() {
                        self.send_frozen_undercuts(other);
                    }
                }
            }
        }
    }

    /// Sends unsolicited answers to the active shops whose identifier and latest query are selected.
    pub(super) fn schedule_announcements(
        &mut self,
        now: Timestamp,
        is_selected: impl Fn(GatewayId, &Query) -> bool,
    ) {
        for (_, shop) in &mut self.shops.peers {
            if shop.state.query.attach_counter.is_some() && is_selected(shop.key, &shop.state.query)
            {
                shop.state.announcement_count = ANNOUNCEMENT_COUNT;
                shop.state.has_unconfirmed_announcement = true;
                self.announcement_at = now;
            }
        }
    }

    /// Repeats an announcement to an active shop that has not reacted. The
    /// next query of an idle one would come too late.
    pub(super) fn repeat_announcement(&mut self, now: Timestamp, index: usize) {
        let shop = &mut self.shops.peers[index];
        let is_outdated = self.drain_started_at.is_some()
            || shop.state.has_unconfirmed_announcement
            || shop.state.query.newest_version < self.policy.get_newest_version();
        if is_outdated && shop.tunnel.find_control_path().is_some() {
            shop.state.announcement_count = shop.state.announcement_count.max(1);
            self.announcement_at = self.announcement_at.min(now);
        }
    }

    /// Returns whether announcements are left.
    pub(super) fn send_announcements(&mut self, now: Timestamp) -> bool {
        let mut has_more = false;
        for index in self.shops.list_indexes() {
            let count = &mut self.shops.peers[index].state.announcement_count;
            if *count > 0 {
                *count -= 1;
                has_more |= *count > 0;
                self.send_unsolicited_answer(now, index);
                self.send_all_signals(now, index);
                self.forward_impairment_report(now, index);
            }
        }
        has_more
    }

    /// Confirms `version` to the shops whose nonces arrived before the read began.
    pub(super) fn handle_read(&mut self, now: Timestamp, request_id: u64, version: PolicyVersion) {
        self.has_waiting_shops = false;
        for index in self.shops.list_indexes() {
            let state = &mut self.shops.peers[index].state;
            let Some(Confirmation::Waiting { nonce, first_request_id }) = state.confirmation else {
                continue;
            };
            if request_id >= first_request_id {
                state.confirmation = Some(Confirmation::Read { nonce, version });
                self.send_unsolicited_answer(now, index);
            } else {
                self.has_waiting_shops = true;
            }
        }
    }

    fn handle_query(&mut self, now: Timestamp, index: usize, path: usize, mut query: Query) {
        query.connectors.append(&mut query.further_connectors);
        let shop = &mut self.shops.peers[index];
        let state = &mut shop.state;
        if let Some(version) = query
            .acknowledged_version
            .filter(|_| query.acknowledged_version > state.query.acknowledged_version)
        {
            self.events.push_back(Event::Store(StoreRequest::RecordAcknowledgement {
                gateway: shop.name.clone(),
                version,
            }));
        }
        let known_nonce = state
            .confirmation
            .map(|(Confirmation::Waiting { nonce, .. } | Confirmation::Read { nonce, .. })| nonce);
        if query.nonce != known_nonce {
            let first_request_id = self.policy.get_next_request_id();
            state.confirmation =
                query.nonce.map(|nonce| Confirmation::Waiting { nonce, first_request_id });
            self.has_waiting_shops |= query.nonce.is_some();
        }
        for (path_index, path) in shop.tunnel.iter_paths_mut() {
            path.is_metered = query.uplinks[path_index].is_none_or(|uplink| uplink.metered);
            if query.uplinks[path_index].is_none() && path.is_up() {
                // The shop closes the socket of a removed uplink, and only a ping finds that out.
                path.send_ping();
            }
        }
        for (known, uplink) in state.known_uplinks.iter_mut().zip(query.uplinks) {
            *known = uplink.or(*known);
        }
        self.policy.request_parts(now, &mut state.download, query.newest_version, &mut shop.tunnel);
        state.shares.set_connectors(
            query.connectors.iter().filter(|watched| watched.1).map(|watched| watched.0),
        );
        state.record_site_order(now, &query);
        state.query = query;
        state.has_unconfirmed_announcement = false;
        self.mark_used_legs(now, index);
        self.send_answer(now, index, path);
        self.invite_to_previous_sessions(index);
        self.send_hub_role(index);
        self.send_all_signals(now, index);
        self.forward_impairment_report(now, index);
    }

    /// A shop opens its flows through a connector that its active hub reaches. In a partition, the
    /// routes to it must therefore lead to that hub's side.
    fn send_hub_role(&mut self, index: usize) {
        let (shop, query) = (self.shops.peers[index].key, &self.shops.peers[index].state.query);
        let legs = &mut self.connectors;
        let is_reachable = |&(id, _): &(GatewayId, bool)| {
            let leg = legs.find_leg(id, shop);
            leg.is_some_and(|leg| legs.table.peers[leg].state.state.is_reachable())
        };
        if query.connectors.iter().all(is_reachable) {
            return;
        }
        for &(connector, _) in query.connectors.iter().filter(|watched| watched.1) {
            if let Some(leg) = legs.find_leg(connector, shop) {
                Message::HubRole { shop, is_active: query.is_hub_active() }
                    .send(&mut legs.table.schedule_peer(leg).tunnel);
            }
        }
    }

    fn send_answer(&mut self, now: Timestamp, index: usize, path: usize) {
        let messages = split_answer(self.make_answer(now, index));
        if let Some(path) = self.shops.peers[index].tunnel.get_path_mut(path) {
            messages.iter().for_each(|message| message.send_on(path));
        }
    }

    fn send_unsolicited_answer(&mut self, now: Timestamp, index: usize) {
        for message in split_answer(self.make_answer(now, index)) {
            message.send(&mut self.shops.schedule_peer(index).tunnel);
        }
    }

    /// Invites a shop that has restarted to the connectors that still have a session with its previous
    /// run. Its handshake ends that session, and would reset a flow that the connector opens later.
    fn invite_to_previous_sessions(&mut self, index: usize) {
        let shop = &mut self.shops.peers[index];
        let ShopState { query, previous_sessions, .. } = &mut shop.state;
        if query.nonce.is_some() {
            return;
        }
        previous_sessions.retain_mut(|(connector, remaining_count)| {
            let leg = self.connectors.find_leg(*connector, shop.key);
            let is_due = !query.connectors.contains(&(*connector, true))
                && leg
                    .is_some_and(|leg| self.connectors.table.peers[leg].state.state.is_reachable());
            if is_due {
                Message::Invite(*connector).send(&mut shop.tunnel);
            }
            *remaining_count -= 1;
            is_due && *remaining_count > 0
        });
    }

    fn make_answer(&mut self, now: Timestamp, index: usize) -> Answer {
        let shop = &mut self.shops.peers[index];
        shop.state.answer_count += 1;
        let (state, legs) = (&shop.state, &self.connectors.table.peers);
        let reports = state.query.connectors.iter().filter_map(|&(id, _)| {
            let leg = &legs[self.connectors.find_leg(id, shop.key)?];
            let path = leg.tunnel.get_path(0)?;
            // A standby must not claim a connector that the active hub has just found silent.
            let is_suspect = state.query.attach_counter.is_none()
                && path.is_up()
                && path.get_overdue_duration(now) > MAX_NORMAL_PAUSE - USED_KEEPALIVE;
            Some(ConnectorReport {
                id,
                state: if is_suspect { ConnectorState::Silent } else { leg.state.state },
                run_id: leg.tunnel.get_handshake_parameters().1.run_id as u32,
                bottleneck: if leg.state.delay.is_slow {
                    Some(Bottleneck::Connector)
                } else {
                    let downstream = leg.state.downstream_overload.filter(|it| now < it.1);
                    leg.state.limiter.get_bottleneck().or(downstream.map(|it| it.0))
                },
                rtt_micros: path.get_base_rtt().as_micros() as u32,
            })
        });
        // A move gains nothing while a session's connector stalls too.
        let sessions = state.query.connectors.iter().filter(|watched| watched.1);
        let leg_stall_count = (sessions
            .filter_map(|&(id, _)| self.connectors.find_leg(id, shop.key)))
        .map(|leg| legs[leg].state.delay.stalls.compute_decayed_count(now))
        .reduce(f32::min);
        let stall_count = (self.stalls.get_count(now))
            .saturating_sub((STALL_RATIO * leg_stall_count.unwrap_or_default()) as u8);
        let profile = self
            .policy
            .roster
            .as_ref()
            .and_then(|roster| ShopProfile::from_roster(roster, shop.key));
        Answer {
            query_number: state.query.number,
            number: state.answer_count,
            newest_version: self.policy.get_newest_version(),
            confirmation: match state.confirmation {
                Some(Confirmation::Read { nonce, version }) => Some((nonce, version)),
                _ => None,
            },
            profile: profile
                .filter(|profile| compute_profile_hash(profile) != state.query.profile_hash),
            connectors: reports.collect(),
            has_connectors: legs.iter().any(|(_, leg)| leg.state.state.is_reachable()),
            is_draining: self.drain_started_at.is_some(),
            has_key_conflict: shop.key_conflict_at.is_some(),
            is_stalling: false,
            accepts_events: true,
            stall_count,
            is_unverified: self.connectors.has_unverified_leg(shop.key, state),
            inventory_version: self.policy.roster.as_ref().map(|it| it.version).unwrap_or_default(),
        }
    }
}

/// The messages that carry `answer`. The last is the answer itself.
fn split_answer(mut answer: Answer) -> Vec<Message> {
    let further =
        answer.connectors.split_off(answer.connectors.len().min(MAX_CONNECTORS_PER_MESSAGE));
    let answer_number = answer.number;
    let parts = further.chunks(MAX_CONNECTORS_PER_MESSAGE);
    let parts = parts.map(|part| Message::FurtherReports { answer_number, reports: part.to_vec() });
    parts.chain([Message::Answer(answer)]).collect()
}

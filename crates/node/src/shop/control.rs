//! The shop's control loop: queries to its hubs, the choice of hub, and the state of its connectors.

use std::time::Duration;

use nestgate_proxy::FlowSummary;
use nestgate_tunnel::Path;
use nestgate_wire::{Attachment, GatewayId, MAX_PATHS, ResetReason, Timestamp, Transport};

use super::Shop;
use super::failover::Switch;
use super::hub_link::{HubState, SessionConnector};
use super::hub_routes::compare_routes;
use super::keepalive::{Activity, Schedule};
use super::secondary::set_attachment;
use crate::Event;
use crate::edge::SESSION_TIMEOUT;
use crate::message::{
    Answer, Bottleneck, ConnectorReport, ConnectorState, MAX_CONNECTORS_PER_MESSAGE,
    MAX_WATCHED_CONNECTORS, Message, Query,
};
use crate::path_rules::make_path_rules;
use crate::shop_event::ShopEvent;

/// The time between runs of the control loop: during a comparison of hubs, while something is
/// pending, and otherwise.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(5);
const BUSY_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between queries to a saturated hub.
const SATURATED_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// While other connectors work, datagram flows leave a silent one after the first time, and its
/// streams are reset after the second.
const DATAGRAM_MOVE_DELAY: Duration = Duration::from_secs(1);
const CONNECTOR_TIMEOUT: Duration = Duration::from_secs(30);
/// After this long, a hub that finds a connector silent confirms the active hub's report of its exit.
const EXIT_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl Shop {
    pub(super) fn run_control_loop(&mut self, now: Timestamp) {
        self.activity = self.get_activity(now);
        if self.activity == Activity::Idle {
            self.idle_at = now;
        }
        self.update_placement(now);
        self.poll_hubs(now);
        self.update_uplinks(now);
        let is_cell_pending = self.is_cell_pending(now);
        if !is_cell_pending {
            self.apply_new_policies(now);
        }
        let active = self.get_active_hub();
        let test_at = self.test_hubs(now);
        let connectors = self.list_session_connectors(now);
        self.failover.permitted_classes = self.list_permitted_classes();
        // New calls do not use the connectors of a site that the shop has left.
        let mut local_connectors = connectors.clone();
        local_connectors.retain(|it| !self.services.is_in_other_site(it.id));
        compare_routes(
            now,
            &mut self.hubs.links,
            &local_connectors,
            &self.failover.permitted_classes,
        );
        let dial_at = self.hubs.update_links(now, active, &mut self.rng);
        self.search_needed_connectors(now);
        self.search_unmetered_hub(now);
        if !is_cell_pending
            && let Some(switch) =
                self.failover.select_hub(now, &mut self.hubs, active, &connectors, &mut self.rng)
        {
            self.switch_hub(now, &switch);
        }
        self.update_secondary_hubs(now, &connectors);
        self.send_call_notices(now);
        self.update_source_ports(now);
        self.update_blocked_uplinks();
        self.update_standbys(now);
        self.check_sessions(now);
        let peers = self.sessions.peers.iter().filter(|(_, peer)| peer.state.secondary.is_none());
        self.shares.set_connectors(peers.map(|(_, peer)| peer.id));
        self.drain.advance(now, &mut self.sessions);
        let is_waiting = self.send_queries(now);
        self.report_health(now);
        self.hub_names.advance(now, &mut self.hubs, &mut self.sessions.events);
        for link in &mut self.hubs.links {
            link.dialer.request_lookups(now, &mut self.sessions.events);
        }
        let interval = match self.failover.is_comparing(now) {
            true => COMPARISON_INTERVAL,
            false if is_waiting || self.attachment.is_none() => BUSY_INTERVAL,
            false => IDLE_INTERVAL,
        };
        self.control_at = (now + interval).min(test_at).min(self.failover.get_move_time());
        self.control_at = self.control_at.min(self.hubs.get_search_time(now)).min(dial_at);
        self.control_at = self.control_at.min(self.drain.get_deadline());
    }

    fn search_needed_connectors(&mut self, now: Timestamp) {
        let peers = self.sessions.peers.iter().map(|(_, peer)| peer);
        let connectors: Vec<_> = (peers.filter(|peer| self.is_session_needed(now, peer)))
            .map(|peer| SessionConnector { id: peer.id, is_used: peer.state.is_used(now) })
            .collect();
        let is_quiet = self.hubs.links.iter().any(|link| link.dialer.is_quiet);
        self.hubs.search_connectors(now, &connectors, is_quiet, &mut self.rng);
        self.hubs.search_faster_route(now, self.get_active_hub(), is_quiet, &mut self.rng);
    }

    fn list_permitted_classes(&self) -> [[bool; 4]; MAX_PATHS] {
        let Some((policy, profile)) = self.policy.get_policy().zip(self.profile.as_ref()) else {
            return Default::default();
        };
        let rules = make_path_rules(policy, &profile.group, &self.uplinks);
        rules.paths.map(|rules| rules.preferences.map(|preference| preference.is_some()))
    }

    /// A shop is never idle before it has an active hub.
    pub(super) fn get_activity(&self, now: Timestamp) -> Activity {
        let mut sessions = self.sessions.peers.iter().map(|(_, peer)| &peer.session);
        if self.attachment.is_some() && sessions.all(|session| session.is_idle(now)) {
            Activity::Idle
        } else if self.sessions.has_flows() {
            Activity::Busy
        } else {
            Activity::Routing
        }
    }

    pub(super) fn handle_message(&mut self, now: Timestamp, position: usize, message: Message) {
        if let Message::RateLimits { connector, limits } = message {
            if let Some(index) = self.sessions.find_index(connector) {
                self.sessions.peers[index].session.set_rate_limits(now, limits);
            }
            return;
        }
        self.control_at = now;
        match message {
            Message::Answer(answer) => self.handle_answer(now, position, answer),
            Message::FurtherReports { answer_number, reports } => {
                self.hubs.links[position].record_further_reports(answer_number, reports)
            }
            Message::ImpairmentReport => {
                if self.get_active_hub() == Some(self.hubs.links[position].dialer.hub) {
                    self.hub_health.record_impairment_report(now);
                }
            }
            Message::EventReceipt { next_number } => {
                self.reporter.events.handle_receipt(next_number)
            }
            Message::CandidateDenial { version, .. } => {
                if self.get_candidate_version() == Some(version) {
                    self.record_denying_version(version);
                }
            }
            Message::RelayedVoice { .. } => self.send_to_active_hub(&message),
            Message::Diagnostic(request) => self.handle_diagnostic(position, request),
            Message::Invite(connector) => {
                if let Some(index) = self.open_session(now, connector) {
                    self.sessions.update(index, |peer| peer.session.handle_invitation(now));
                }
            }
            message => {
                if let Some(tunnel) = &mut self.hubs.links[position].dialer.tunnel {
                    self.policy.handle_transfer(now, message, &mut self.download, tunnel);
                }
            }
        }
    }

    fn handle_answer(&mut self, now: Timestamp, position: usize, mut answer: Answer) {
        let is_active =
            self.get_active_hub().is_none_or(|hub| hub == self.hubs.links[position].dialer.hub);
        let known = self.hubs.links[position].answer.as_ref();
        if known.is_some_and(|known| known.number >= answer.number) {
            return;
        }
        let has_new_profile = is_active && self.update_profile(position, &mut answer);
        let link = &mut self.hubs.links[position];
        self.hub_poll.record_answer(now, link.dialer.hub, answer.newest_version);
        if let Some((_, version)) =
            answer.confirmation.filter(|confirmation| confirmation.0 == self.nonce)
        {
            self.policy.handle_confirmation(version);
        }
        if let Some(tunnel) = &mut link.dialer.tunnel {
            self.policy.request_parts(now, &mut self.download, answer.newest_version, tunnel);
        }
        link.add_further_reports(&mut answer);
        // An answer to an earlier query may lack connectors, but an exit cannot wait for the next.
        let is_decisive = answer.query_number == link.query_count
            || answer.connectors.iter().any(|report| {
                matches!(report.state, ConnectorState::Rejecting | ConnectorState::Exited)
            });
        if answer.has_key_conflict && !link.has_key_conflict() {
            tracing::warn!(
                hub = link.dialer.name,
                "another gateway uses this shop's key; stop it, or enroll the shop again"
            );
            // The other gateway may have replaced this one at the connectors.
            for index in self.sessions.list_indexes() {
                self.sessions.update(index, |peer| peer.session.reconnect());
            }
        }
        let mut bottlenecks = answer.connectors.iter().filter_map(|report| report.bottleneck);
        link.load.record_state(now, bottlenecks.any(|cause| cause != Bottleneck::Connector));
        // The hub repeats the announcement of a connector's state until the next query.
        link.needs_query |= link.answer.as_ref().is_some_and(|known| {
            let get_state = |report: &ConnectorReport| (report.id, report.state);
            let [old, new] = [known, &answer].map(|it| it.connectors.iter().map(get_state));
            known.query_number == answer.query_number && !old.eq(new)
        });
        if answer.is_unverified {
            // No comparison may be running that would ask a new hub again.
            link.needs_query |= link.answered_at == Timestamp::ZERO;
        } else {
            link.answered_at = now;
        }
        link.answer = Some(answer);
        if is_active && is_decisive && self.attachment.is_some() {
            let links = &mut self.hubs.links;
            links[position].needs_query |= self.services.update(now, &links[position], links);
        }
        if has_new_profile {
            self.apply_policy(now);
        }
    }

    fn apply_new_policies(&mut self, now: Timestamp) {
        let acknowledged_version = self.policy.get_acknowledged_version();
        while self.profile.is_some() && self.policy.poll_policy(&mut self.sessions.events).is_some()
        {
            self.apply_policy(now);
        }
        if self.policy.get_acknowledged_version() != acknowledged_version {
            self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        }
        let needs_fallback = self.profile.is_some() && self.policy.get_policy().is_none();
        if let Some((policy, _)) = self.fallback.take_if(|(_, at)| needs_fallback && now >= *at) {
            tracing::warn!("no policy version is confirmed; carrying only the fallback route");
            self.policy.set_unversioned_policy(policy);
            self.apply_policy(now);
        }
    }

    /// Applies the policy in force with the present profile.
    fn apply_policy(&mut self, now: Timestamp) {
        self.plan_uplinks(now);
        self.update_placement(now);
        self.order_connectors();
        let (Some(policy), Some(profile)) = (self.policy.get_policy(), &self.profile) else {
            return;
        };
        self.sessions.peers.iter_mut().for_each(|(_, peer)| peer.shop.clone_from(profile));
        self.sessions.staged_link_kinds =
            [policy, policy.get_stable().unwrap_or(policy)].map(|text| {
                let overrides = text.select_uplink_entries(self.policy.get_name(), &profile.group);
                self.uplink_plan.list_link_kinds(&overrides)
            });
        self.sessions.set_policy(now, policy.clone(), Some(profile.clone()));
        self.policy.announce_policy(Some(&profile.group), &mut self.sessions.events);
    }

    pub(super) fn switch_hub(&mut self, now: Timestamp, &Switch { hub, graceful }: &Switch) {
        let cause = match self.get_active_hub() == Some(hub) {
            true if graceful => "a session has left its secondary hub",
            true => "the hub has restarted, or another of its workers answers",
            false => self.describe_switch(),
        };
        if self.get_active_hub().is_some_and(|previous| previous != hub) {
            self.sessions.events.push_back(Event::HubChanged(cause));
        }
        self.hub_health.handle_hub_change(now);
        let intact_connectors = self.list_intact_connectors(hub);
        self.attach_counter += u32::from(self.attachment.is_some());
        let counter = self.attach_counter;
        let attachment = *self.attachment.insert(Attachment { counter, hub, graceful });
        self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        if let Some(link) = self.hubs.find_link_mut(hub) {
            let (hub, cause) = (link.dialer.name.clone(), cause.to_owned());
            let event = ShopEvent::HubChanged { hub, graceful, cause, attach_counter: counter };
            self.reporter.events.record_event(now, self.policy.get_name(), event);
            link.ping_paths();
        }
        for index in self.sessions.list_indexes() {
            let peer = &self.sessions.peers[index];
            let graceful = match peer.state.secondary {
                None => graceful || intact_connectors.contains(&peer.id),
                Some(_) if !self.is_return_due(now, index, hub) => continue,
                Some(_) => self
                    .find_session_link(peer)
                    .is_some_and(|link| link.dialer.is_working() && link.can_reach(peer.id)),
            };
            self.sessions.update(index, |peer| {
                peer.state.secondary = None;
                set_attachment(now, peer, Attachment { graceful, ..attachment });
            });
        }
        self.refresh_signals(now);
    }

    /// The connectors that the active hub still reaches, if the shop moves to `next_hub` only for the
    /// sake of another. Their sessions have lost no packet, so they repeat no handshake or chunk.
    fn list_intact_connectors(&self, next_hub: GatewayId) -> Vec<GatewayId> {
        let active = self.get_active_hub().filter(|&hub| hub != next_hub);
        let link = active.and_then(|hub| self.hubs.find_link(hub)).filter(|link| {
            link.get_state() <= HubState::Full && !self.suspect_paths.contains(&true)
        });
        let connectors = self.sessions.peers.iter().map(|(_, peer)| peer.id);
        let (reached, unreached): (Vec<_>, Vec<_>) =
            connectors.partition(|&connector| link.is_some_and(|link| link.can_reach(connector)));
        if unreached.is_empty() { Vec::new() } else { reached }
    }

    /// Opens the sessions that services need, and ends those whose connectors are gone.
    fn check_sessions(&mut self, now: Timestamp) {
        let current: Vec<GatewayId> = self.services.iter_current().collect();
        for connector in self.services.iter_settled(now).collect::<Vec<_>>() {
            self.open_session(now, connector);
        }
        let active = self.get_active_hub();
        for index in self.sessions.list_indexes() {
            let peer = &mut self.sessions.peers[index];
            let link = peer.state.get_hub(active).and_then(|hub| self.hubs.find_link_mut(hub));
            let link = link.filter(|link| link.dialer.is_working());
            let answer = link.as_ref().and_then(|link| link.answer.as_ref());
            let has_connectors = answer.is_some_and(|answer| answer.has_connectors);
            let report = link.as_ref().and_then(|link| link.find_report(peer.id)).copied();
            let state = report.map_or(ConnectorState::Silent, |report| report.state);
            let is_replaced = !current.contains(&peer.id);
            if state.is_reachable() || !has_connectors {
                peer.state.reachable_at = now;
            }
            let contact_at = peer.state.reachable_at.max(peer.session.get_receive_time());
            let (silence, timeout_at) = (now - contact_at, contact_at + CONNECTOR_TIMEOUT);
            // A quiet shop's latest answer can be older than the connector's return.
            let has_timed_out = link.is_some_and(|link| {
                link.needs_query |= link.queried_at < timeout_at && timeout_at < now;
                link.answered_at > timeout_at
            });
            // A session that has seen no run yet waits for a restart only if it has no successor.
            let has_exited = report.is_some_and(|report| {
                report.state == ConnectorState::Exited
                    && peer.state.run_id.map_or(is_replaced, |run_id| run_id == report.run_id)
            });
            // A firewall that blocks both directions looks like an exit to one hub, so the others must agree.
            let is_exit_confirmed = self.hubs.iter_reports(peer.id).all(|other| {
                other.state == ConnectorState::Exited
                    || report.is_some_and(|report| report.run_id != other.run_id)
                    || (!other.state.is_reachable() && silence > EXIT_CONFIRMATION_TIMEOUT)
            });
            let is_leaving = state == ConnectorState::Draining
                || (state == ConnectorState::Rejecting
                    && !self.hubs.iter_reports(peer.id).any(|other| other.state.is_reachable()));
            if has_exited && is_exit_confirmed {
                self.sessions.remove(index, ResetReason::PeerLost);
            } else if self.services.find_connector(peer.id).is_none() {
                self.remove_unlisted_session(index);
            } else if (is_replaced && has_timed_out)
                || now - peer.session.get_receive_time() > SESSION_TIMEOUT
            {
                self.sessions.remove(index, ResetReason::PeerTimeout);
            } else if is_replaced && (is_leaving || silence > DATAGRAM_MOVE_DELAY) {
                self.sessions.reset_flows(index, Some(Transport::Udp), ResetReason::PeerTimeout);
            } else {
                self.move_flows(index, has_timed_out, is_leaving || silence > DATAGRAM_MOVE_DELAY);
                let Some(report) = report.filter(|_| state.is_reachable()) else { continue };
                let peer = &mut self.sessions.peers[index];
                peer.state.leg_rtt = report.rtt_micros as f32 / 1e6;
                if peer
                    .state
                    .run_id
                    .replace(report.run_id)
                    .is_some_and(|run_id| run_id != report.run_id)
                {
                    self.sessions.update(index, |peer| peer.session.reconnect());
                }
            }
        }
        self.refresh_signals(now);
        self.update_unresponsive_connectors(now);
    }

    /// Ends the flows of the session at `index` that are better off on their service's current
    /// connector. A full or distant connector can still carry calls well, so only those that suffer leave it.
    fn move_flows(&mut self, index: usize, has_timed_out: bool, is_failing: bool) {
        let id = self.sessions.peers[index].id;
        let is_avoided = self.services.is_avoided(id) || self.services.is_in_other_site(id);
        if has_timed_out || is_failing || is_avoided {
            self.reset_replaced_flows(index, |shop, flow: &FlowSummary| {
                has_timed_out
                    || (is_failing && flow.opening.transport == Transport::Udp)
                    || (is_avoided && shop.sessions.is_lossy_call(index, flow.flow))
            });
        }
    }

    /// Sets keepalives and sends the queries that are due. Returns whether an answer is awaited.
    fn send_queries(&mut self, now: Timestamp) -> bool {
        let active = self.get_active_hub();
        let peers = self.sessions.peers.iter();
        // Each watched connector, with the hub of its session.
        let mut connectors: Vec<_> =
            peers.map(|(_, peer)| (peer.id, Some(peer.state.get_hub(active)))).collect();
        // A handshake waits for the hub's report, so asking early saves a starting shop one RTT.
        let expected = self.list_expected_connectors();
        let polled = self.iter_polled_connectors(now);
        for watched in self
            .services
            .iter_watched()
            .chain(expected)
            .chain(polled)
            .chain(self.placement.iter_watched_connectors())
        {
            if connectors.iter().all(|known| known.0 != watched) {
                connectors.push((watched, None));
            }
        }
        connectors.truncate(MAX_WATCHED_CONNECTORS);
        let active_link = active.and_then(|hub| self.hubs.find_link(hub));
        let is_routine = self.sessions.peers.iter().all(|(_, peer)| {
            peer.state.secondary.is_some()
                || active_link.is_none_or(|link| {
                    link.can_reach(peer.id)
                        || (link.find_report(peer.id).is_none() && !link.has_current_answer())
                })
        });
        let mut is_waiting = false;
        let schedule = Schedule::new(
            self.activity,
            now - self.idle_at,
            &self.hubs,
            active,
            &self.failover.permitted_classes,
        );
        for link in &mut self.hubs.links {
            link.dialer.is_quiet = schedule.is_quiet();
            let is_throttled =
                link.is_saturated() && now < link.queried_at + SATURATED_QUERY_INTERVAL;
            let Some(tunnel) = &mut link.dialer.tunnel else { continue };
            let attachment = self.attachment.filter(|it| it.hub == link.dialer.hub);
            let attach_counter = attachment.map(|it| it.counter).or(link.secondary_counter);
            schedule.set_keepalives(tunnel, attach_counter.is_some());
            let control = tunnel.find_control_path().and_then(|index| tunnel.get_path(index));
            let rtt = control.map(Path::get_base_rtt);
            let is_unanswered = link.answer.as_ref().is_none_or(|answer| {
                answer.query_number != link.query_count
                    || answer.newest_version > self.policy.get_newest_version()
            });
            let interval = match rtt {
                Some(rtt) if is_unanswered || !self.policy.is_confirmed() => {
                    2 * BUSY_INTERVAL + rtt
                }
                Some(_) => schedule.get_query_interval(
                    tunnel,
                    attach_counter.is_some(),
                    attachment.is_some() && self.reporter.has_changes(),
                ),
                None if link.query_count == 0 => Duration::ZERO,
                None => continue,
            };
            is_waiting |= is_unanswered;
            if is_throttled {
                continue;
            }
            let is_urgent = std::mem::take(&mut link.needs_query);
            if is_urgent || now >= link.queried_at + interval {
                link.query_count += 1;
                link.queried_at = now;
                let hub = if attach_counter.is_some() { Some(link.dialer.hub) } else { active };
                let mut watched = connectors.iter().map(|&(id, it)| (id, it == Some(hub)));
                let query = Query {
                    number: link.query_count,
                    attach_counter,
                    uplinks: self.uplinks,
                    connectors: watched.by_ref().take(MAX_CONNECTORS_PER_MESSAGE).collect(),
                    further_connectors: watched.collect(),
                    newest_version: self.policy.get_newest_version(),
                    acknowledged_version: self.policy.get_acknowledged_version(),
                    nonce: (!self.policy.is_confirmed()).then_some(self.nonce),
                    profile_hash: self.profile_hash,
                    is_routine,
                    site_order: attachment
                        .map(|_| self.placement.get_announced_order())
                        .unwrap_or_default(),
                    is_secondary: attachment.is_none() && attach_counter.is_some(),
                };
                if is_urgent {
                    Message::Query(query).send_urgently(tunnel);
                } else {
                    Message::Query(query).send(tunnel);
                }
                if now < link.reports_impairment_until {
                    Message::ImpairmentReport.send(tunnel);
                }
            }
        }
        is_waiting
    }
}

//! Dials further hubs while none with a tunnel reaches a connector, or while the active one has a leg
//! that is too slow for calls. The new tunnels stay for `LINGER`, in which the failover can choose one.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{GatewayId, Timestamp};
use rand::rngs::StdRng;

use super::{HubPool, create_link};
use crate::message::ConnectorState;
use crate::shop::hub_link::{HubLink, SessionConnector};

/// The time between rounds. A paused connector makes all its shops search, so the first is small.
const ROUND_INTERVAL: Duration = Duration::from_millis(200);
const FIRST_ROUND_SIZE: usize = 2;
/// Each round is this many times as large as the previous one: three rounds cover 42 hubs.
const ROUND_GROWTH: usize = 4;
/// The next pass starts when the search has lasted twice as long, with a pause in this range.
const BACKOFF: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(120);
/// The longest pause while traffic waits for the connector.
const MAX_USED_BACKOFF: Duration = Duration::from_secs(10);
/// The longest pause of a quiet shop that only prepares for a service's next flow.
const MAX_QUIET_BACKOFF: Duration = Duration::from_secs(3600);
/// A connector that rejects packets has usually exited, which a hub confirms within this time.
const REJECTION_WAIT: Duration = Duration::from_secs(1);
/// A connector that has exited restarts within this time, and may then reach only other hubs.
const RESTART_WAIT: Duration = Duration::from_secs(10);
/// The search for a faster route starts after this long, in which the standby may turn out to have one.
const ROUTE_WAIT: Duration = Duration::from_millis(500);
/// Its longest pause. Where every hub is far from the connector, it never ends.
const MAX_ROUTE_BACKOFF: Duration = Duration::from_secs(600);

/// The search for a hub that reaches one connector.
pub(super) struct Search {
    connector: SessionConnector,
    schedule: DialSchedule,
}

/// The progress of repeated passes over all hubs.
pub(super) struct DialSchedule {
    started_at: Timestamp,
    next_dial_at: Timestamp,
    /// The index in the pool's entries of the next hub.
    next_index: usize,
    round_size: usize,
}

impl DialSchedule {
    fn new(now: Timestamp, wait: Duration) -> Self {
        Self {
            started_at: now,
            next_dial_at: now + wait,
            next_index: 0,
            round_size: FIRST_ROUND_SIZE,
        }
    }
}

impl HubPool {
    /// When a search dials its next round.
    pub(in crate::shop) fn get_search_time(&self, now: Timestamp) -> Timestamp {
        let schedules = self.searches.iter().map(|it| &it.schedule).chain(&self.route_search);
        let times = schedules.map(|schedule| schedule.next_dial_at);
        times.filter(|&at| at > now).min().unwrap_or(Timestamp::MAX)
    }

    /// Starts, continues or ends the search for each of `connectors`.
    pub(in crate::shop) fn search_connectors(
        &mut self,
        now: Timestamp,
        connectors: &[SessionConnector],
        is_quiet: bool,
        rng: &mut StdRng,
    ) {
        let mut previous = std::mem::take(&mut self.searches);
        for &connector in connectors {
            let states: Vec<_> = self.iter_reports(connector.id).map(|it| it.state).collect();
            let running = previous.extract_if(.., |it| it.connector.id == connector.id).next();
            // A hub has no report on a connector that it has not heard since its start.
            let has_answered = |link: &HubLink| {
                link.is_healthy() && (running.is_some() || link.has_current_answer())
            };
            if states.iter().any(|state| state.is_reachable())
                || (states.is_empty() && !self.links.iter().any(has_answered))
            {
                continue;
            }
            // The first traffic for the connector ends the backoff.
            let running = running.filter(|it| it.connector.is_used || !connector.is_used);
            let mut schedule =
                running.map_or(DialSchedule::new(now, ROUND_INTERVAL), |it| it.schedule);
            let waits = states.iter().map(|state| match state {
                ConnectorState::Exited => RESTART_WAIT,
                ConnectorState::Rejecting => REJECTION_WAIT,
                _ => Duration::ZERO,
            });
            let wait = waits.max().unwrap_or_default();
            if now >= schedule.next_dial_at.max(schedule.started_at + wait) {
                let max_pause = match (connector.is_used, is_quiet) {
                    (true, _) => MAX_USED_BACKOFF,
                    (false, true) => MAX_QUIET_BACKOFF,
                    (false, false) => BACKOFF.end,
                };
                self.dial_round(now, &mut schedule, max_pause, rng);
            }
            self.searches.push(Search { connector, schedule });
        }
    }

    /// Starts, continues or ends the search for a hub with a faster leg than that of `active`.
    pub(in crate::shop) fn search_faster_route(
        &mut self,
        now: Timestamp,
        active: Option<GatewayId>,
        is_quiet: bool,
        rng: &mut StdRng,
    ) {
        // An outage hides the slow route, and must not restart the backoff.
        let active = active.and_then(|hub| self.find_link(hub)).filter(|link| link.is_healthy());
        let Some(is_needed) = active.map(|link| link.routes.needs_replacement) else { return };
        let running = self.route_search.take();
        if is_needed {
            let mut schedule = running.unwrap_or(DialSchedule::new(now, ROUTE_WAIT));
            if now >= schedule.next_dial_at {
                let max_pause = if is_quiet { MAX_QUIET_BACKOFF } else { MAX_ROUTE_BACKOFF };
                self.dial_round(now, &mut schedule, max_pause, rng);
            }
            self.route_search = Some(schedule);
        }
    }

    fn dial_round(
        &mut self,
        now: Timestamp,
        search: &mut DialSchedule,
        max_pause: Duration,
        rng: &mut StdRng,
    ) {
        let max_link_count = self.links.len() + search.round_size;
        while self.links.len() < max_link_count
            && let Some((id, hub)) = self.entries.get(search.next_index)
        {
            search.next_index += 1;
            match self.links.iter_mut().find(|link| link.dialer.hub == *id) {
                // Another search may have dialled it almost `LINGER` ago.
                Some(link) => link.needed_at = now,
                None => self.links.push(create_link(now, self.shop, hub, &self.configured, rng)),
            }
        }
        if search.next_index < self.entries.len() {
            search.next_dial_at = now + ROUND_INTERVAL;
            search.round_size *= ROUND_GROWTH;
        } else {
            search.next_dial_at = now + (now - search.started_at).clamp(BACKOFF.start, max_pause);
            search.next_index = 0;
            search.round_size = FIRST_ROUND_SIZE;
        }
        self.sort_links();
    }
}

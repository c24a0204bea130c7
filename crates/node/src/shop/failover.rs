//! Decides when a shop changes its active hub.
//!
//! Silence alone does not show whether the hub or the uplink has failed. So the shop asks all its
//! hubs at once, and switches only if another one reaches what the active one does not.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::time::Duration;

use nestgate_cluster::{MOVE_DELAY, RETURN_DELAY};
use nestgate_proxy::LONG_RTT;
use nestgate_tunnel::{Path, Tunnel};
use nestgate_wire::{Class, GatewayId, MAX_PATHS, MAX_REALTIME_DELAY, Timestamp};
use rand::RngExt;
use rand::rngs::StdRng;

use super::hub_link::{HubLink, HubState, SessionConnector};
use super::hub_pool::HubPool;
use super::hub_routes::is_route_slower;

/// The time between two rounds of a comparison, and the time by which the active hub's answer may
/// trail another's. Each grows by an eighth of the RTT.
const ROUND_INTERVAL: Duration = Duration::from_millis(30);
const ANSWER_MARGIN: Duration = Duration::from_millis(50);
/// A comparison without a result ends after this long plus three RTTs.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);
/// While the active hub answers on another uplink, it is left only after one has failed for this
/// long. Random loss rarely hides every answer of so many rounds.
const LIVE_HUB_MARGIN: Duration = Duration::from_millis(750);
/// On a lossy uplink, a comparison lasts until chance explains the active hub's silence with at most
/// this probability. It sends that hub a ping in about each `PING_INTERVAL`, after `EARLY_PING_COUNT`
/// that have made the path suspect or follow at once.
const MAX_CHANCE_OF_SILENCE: f64 = 1e-6;
const PING_INTERVAL: Duration = Duration::from_millis(35);
const EARLY_PING_COUNT: f64 = 5.0;
/// An uplink is equivalent to another if its base RTT is within this.
const RTT_TOLERANCE: Duration = Duration::from_millis(10);
/// At the start, a more preferred hub may take this much longer to answer than another.
pub(super) const START_WAIT: Duration = Duration::from_millis(300);
/// Shops leave a draining hub within this time.
const DRAIN_SPREAD: Duration = Duration::from_secs(2);

/// Shops leave an impaired hub within this time: one voice interval, as they leave a crashed one.
const IMPAIRMENT_SPREAD: Duration = Duration::from_millis(20);

/// A decision to change the active hub.
pub(super) struct Switch {
    pub(super) hub: GatewayId,
    /// Whether the previous hub still works.
    pub(super) graceful: bool,
}

#[derive(Default)]
pub(super) struct Failover {
    /// A comparison for each uplink on which the active hub is suspect.
    uplinks: [Option<Comparison>; MAX_PATHS],
    /// A comparison while the active hub does not reach a connector.
    connectors: Option<Comparison>,
    /// The hub of a voluntary move, and its time.
    planned: Option<(GatewayId, Timestamp)>,
    /// When that hub was last the best.
    planned_confirmed_at: Timestamp,
    /// While the active hub is full: the earlier value of `planned`, which applies again afterwards.
    planned_before_overload: Option<Option<(GatewayId, Timestamp)>>,
    /// See [`Self::postpone_moves`].
    postponed_until: Timestamp,
    /// See [`Self::skip_return_delay`].
    undelayed_until: Timestamp,
    /// For each uplink and class: whether link rules and the budget permit it.
    pub(super) permitted_classes: [[bool; 4]; MAX_PATHS],
}

/// Simultaneous probes of every hub.
struct Comparison {
    started_at: Timestamp,
    ends_at: Timestamp,
    next_round_at: Timestamp,
    /// When another hub first answered.
    answered_at: Option<Timestamp>,
    /// Whether the active hub has answered on another uplink since the start.
    is_active_alive: bool,
}

enum Step {
    Wait,
    Probe,
    Switch,
}

impl Comparison {
    fn new(now: Timestamp, rtt: Duration) -> Self {
        Self {
            started_at: now,
            ends_at: now + COMPARISON_TIMEOUT + 3 * rtt,
            next_round_at: now,
            answered_at: None,
            is_active_alive: false,
        }
    }

    /// `evidence_at` is when another hub last showed that it is better.
    fn advance(&mut self, now: Timestamp, rtt: Duration, evidence_at: Option<Timestamp>) -> Step {
        if now >= self.ends_at {
            if evidence_at.is_none_or(|at| at <= self.ends_at) {
                return Step::Wait;
            }
            *self = Self::new(now, rtt);
        }
        match evidence_at {
            Some(at) if at >= self.started_at + rtt => {
                if now >= *self.answered_at.get_or_insert(at) + ANSWER_MARGIN + rtt / 8 {
                    return Step::Switch;
                }
            }
            _ => self.answered_at = None,
        }
        if now < self.next_round_at {
            return Step::Wait;
        }
        self.next_round_at = now + ROUND_INTERVAL + rtt / 8;
        Step::Probe
    }
}

impl Failover {
    /// Whether a comparison is running, so that [`select_hub`](Self::select_hub) is needed every few
    /// milliseconds.
    pub(super) fn is_comparing(&self, now: Timestamp) -> bool {
        self.uplinks
            .iter()
            .chain([&self.connectors])
            .flatten()
            .any(|comparison| now < comparison.ends_at)
    }

    /// Whether the active hub has stopped answering, and no comparison has shown why.
    pub(super) fn is_active_hub_suspect(&self, now: Timestamp) -> bool {
        let mut comparisons = self.uplinks.iter().flatten();
        comparisons.any(|comparison| now < comparison.ends_at && !comparison.is_active_alive)
    }

    /// Extends the comparisons by a pause of this gateway, in which it could read no answer.
    pub(super) fn handle_pause(&mut self, duration: Duration) {
        for comparison in self.uplinks.iter_mut().chain([&mut self.connectors]).flatten() {
            comparison.ends_at += duration;
            comparison.answered_at.iter_mut().for_each(|at| *at += duration);
        }
    }

    /// Keeps the active hub until `time`, unless it fails, drains or is impaired.
    pub(super) fn postpone_moves(&mut self, time: Timestamp) {
        self.postponed_until = time;
    }

    /// A return to a more preferred hub that becomes possible soon after `now` has no random delay.
    pub(super) fn skip_return_delay(&mut self, now: Timestamp) {
        self.undelayed_until = now + MOVE_DELAY.start;
    }

    /// When a voluntary move is due.
    pub(super) fn get_move_time(&self) -> Timestamp {
        self.planned.map_or(Timestamp::MAX, |(_, at)| at)
    }

    /// Queues the probes that are due, and returns a decision. `connectors` have sessions.
    pub(super) fn select_hub(
        &mut self,
        now: Timestamp,
        pool: &mut HubPool,
        active: Option<GatewayId>,
        connectors: &[SessionConnector],
        rng: &mut StdRng,
    ) -> Option<Switch> {
        let links = &mut pool.links[..];
        let switch = match links.iter().position(|link| active == Some(link.dialer.hub)) {
            None => choose_first_hub(now, links).map(|hub| Switch { hub, graceful: false }),
            Some(active) => (0..MAX_PATHS)
                .find_map(|uplink| self.compare_uplink(now, links, active, uplink, connectors))
                .or_else(|| self.compare_connectors(now, links, active, connectors))
                .map(|hub| Switch { hub, graceful: false })
                .or_else(|| self.plan_move(now, links, active, connectors, rng)),
        };
        switch.inspect(|_| *self = Self::default())
    }

    fn compare_uplink(
        &mut self,
        now: Timestamp,
        links: &mut [HubLink],
        active: usize,
        uplink: usize,
        connectors: &[SessionConnector],
    ) -> Option<GatewayId> {
        let active_dialer = &links[active].dialer;
        let rtts =
            links.iter().filter_map(|link| link.dialer.get_path(uplink)).map(Path::get_base_rtt);
        let rtt = rtts.filter(|rtt| !rtt.is_zero()).min();
        let is_usable = |other: usize| {
            let is_fast = |path: &Path| {
                other == uplink || rtt.is_none_or(|rtt| path.get_base_rtt() <= rtt + RTT_TOLERANCE)
            };
            // An idle path shows a dead hub only after its next keepalive.
            let is_recent = |path: &Path| {
                let answered_at = active_dialer.get_path(uplink).and_then(Path::get_progress_time);
                other == uplink
                    || path.get_progress_time() >= answered_at.map(|at| at + path.get_base_rtt())
            };
            active_dialer.get_path(other).is_some_and(|path| {
                self.is_substitute((&links[active], other), (&links[active], uplink))
                    && !path.is_suspect()
                    && is_fast(path)
                    && is_recent(path)
            })
        };
        let Some(rtt) = rtt.filter(|_| !(0..MAX_PATHS).any(is_usable)) else {
            self.uplinks[uplink] = None;
            return None;
        };
        // After an upgrade all hubs are dialled together, so their first answers are a comparison.
        let has_answered = (0..MAX_PATHS)
            .any(|path| active_dialer.get_path(path).and_then(Path::get_progress_time).is_some());
        let started_at = if has_answered || rtt < LONG_RTT { now } else { now - rtt };
        let has_no_gain: Vec<_> = (links.iter())
            .filter(|link| {
                self.has_better_substitute(&links[active], (link, uplink), connectors)
                    || self.is_worse_trade(link, &links[active])
            })
            .map(|link| link.dialer.hub)
            .collect();
        let comparison = self.uplinks[uplink]
            .get_or_insert_with(|| Comparison { started_at, ..Comparison::new(now, rtt) });
        // A comparison that ended before a new hub's first answer would need one more round trip.
        if links.iter().any(|link| link.answer.is_none() && link.dialer.is_awaiting_feedback(now)) {
            comparison.ends_at = comparison.ends_at.max(now + COMPARISON_TIMEOUT);
        }
        let get_answer_time = |link: &HubLink| {
            link.dialer.get_path(uplink).filter(|path| path.is_up())?.get_progress_time()
        };
        let active_reach = links[active].count_reached(connectors);
        let is_candidate = |link: &HubLink| {
            let is_useful = !active_dialer.is_working()
                || (link.is_healthy()
                    && link.impairment_record.is_none()
                    && !has_no_gain.contains(&link.dialer.hub)
                    && link.count_reached(connectors) >= active_reach);
            link.answer.is_some()
                && is_useful
                && get_answer_time(link) >= Some(comparison.started_at + rtt)
        };
        let best = find_best(links, active, connectors, is_candidate);
        let is_alive =
            (0..MAX_PATHS).filter_map(|other| active_dialer.get_path(other)).any(|path| {
                !path.is_suspect()
                    && path.get_progress_time() >= Some(comparison.started_at + path.get_base_rtt())
            });
        comparison.is_active_alive = is_alive;
        let min_duration =
            if is_alive { LIVE_HUB_MARGIN } else { rtt + compute_loss_margin(links, uplink) };
        let has_failed =
            !links[active].is_path_up(uplink) && now >= comparison.started_at + min_duration;
        match comparison.advance(now, rtt, best.and_then(|best| get_answer_time(&links[best]))) {
            Step::Switch if has_failed => return best.map(|best| links[best].dialer.hub),
            Step::Probe => {
                // A metered path that keeps the shop on its hub may have failed unnoticed.
                let started_at = Some(comparison.started_at);
                let has_rejected_hub = links.iter().any(|link| {
                    has_no_gain.contains(&link.dialer.hub) && get_answer_time(link) > started_at
                });
                send_probes(links, active, uplink, has_rejected_hub && !is_alive)
            }
            Step::Switch | Step::Wait => {}
        }
        None
    }

    /// Whether the first path may carry all that the second does, at no greater cost. Each is a hub
    /// and an uplink.
    fn is_substitute(&self, path: (&HubLink, usize), replaced: (&HubLink, usize)) -> bool {
        let [permitted, needed] = [path.1, replaced.1].map(|it| self.permitted_classes[it]);
        let [is_metered, was_metered] = [path, replaced]
            .map(|(link, uplink)| link.dialer.get_path(uplink).is_some_and(|it| it.is_metered));
        needed.iter().zip(permitted).all(|(needed, it)| it || !needed)
            && (was_metered || !is_metered)
    }

    /// Whether `link` lacks an uplink of `active`, and its own are no better in total. Each uplink's
    /// comparison would otherwise prefer the other hub.
    fn is_worse_trade(&self, link: &HubLink, active: &HubLink) -> bool {
        active.has_uplink_missing_at(link) && self.rank_uplinks(link) <= self.rank_uplinks(active)
    }

    /// Orders hubs by their working paths, best last: by the classes that those carry, payments first,
    /// then by the classes without a charge, and then by the least RTT.
    fn rank_uplinks(&self, link: &HubLink) -> ([bool; 4], [bool; 4], Reverse<Duration>) {
        let (mut carried, mut unmetered, mut min_rtt) = ([false; 4], [false; 4], Duration::MAX);
        for (uplink, path) in link.dialer.tunnel.iter().flat_map(Tunnel::iter_paths) {
            if !path.is_up() {
                continue;
            }
            min_rtt = min_rtt.min(path.get_base_rtt());
            for class in Class::ALL {
                let is_carried = self.permitted_classes[uplink][class as usize]
                    && (class != Class::Voice
                        || path.get_base_rtt().as_secs_f32() < MAX_REALTIME_DELAY);
                carried[class as usize] |= is_carried;
                unmetered[class as usize] |= is_carried && !path.is_metered;
            }
        }
        (carried, unmetered, Reverse(min_rtt))
    }

    /// Whether the route of `replaced` stalls or is too slow for calls, and `link` has a substitute
    /// that is clearly better.
    fn has_better_substitute(
        &self,
        link: &HubLink,
        replaced: (&HubLink, usize),
        connectors: &[SessionConnector],
    ) -> bool {
        let get_rtt = |(link, uplink): (&HubLink, usize)| {
            let path = link.dialer.get_path(uplink).filter(|path| path.is_up())?;
            Some(path.get_base_rtt().as_secs_f32())
        };
        let avoids_impairment =
            replaced.0.get_impairment().is_some() && link.get_state() <= HubState::Full;
        (0..MAX_PATHS).filter(|&other| other != replaced.1).any(|other| {
            get_rtt(replaced).zip(get_rtt((link, other))).is_some_and(|(replaced_rtt, rtt)| {
                self.is_substitute((link, other), replaced)
                    && (avoids_impairment
                        || is_route_slower((replaced.0, replaced_rtt), (link, rtt), connectors))
            })
        })
    }

    fn compare_connectors(
        &mut self,
        now: Timestamp,
        links: &mut [HubLink],
        active: usize,
        connectors: &[SessionConnector],
    ) -> Option<GatewayId> {
        let active_link = &links[active];
        let active_reach = active_link.count_reached(connectors);
        let has_unreached = connectors.iter().any(|it| !active_link.can_reach(it.id));
        let Some(rtt) = active_link.get_fastest_rtt().filter(|_| has_unreached) else {
            self.connectors = None;
            return None;
        };
        let comparison = self.connectors.get_or_insert_with(|| Comparison::new(now, rtt));
        let reaches_more =
            |link: &HubLink| link.is_healthy() && link.count_reached(connectors) > active_reach;
        // An impaired hub must not win by answering first.
        let best_rank = find_best(links, active, connectors, reaches_more)
            .map(|best| links[best].compute_rank(connectors));
        let is_candidate = |link: &HubLink| {
            Some(link.compute_rank(connectors)) == best_rank
                && link.answered_at >= comparison.started_at + rtt
        };
        let best = find_best(links, active, connectors, is_candidate);
        match comparison.advance(now, rtt, best.map(|best| links[best].answered_at)) {
            Step::Switch => return best.map(|best| links[best].dialer.hub),
            Step::Probe => links.iter_mut().for_each(|link| link.needs_query = true),
            Step::Wait => {}
        }
        None
    }

    /// Leaves a draining, impaired or full hub, or returns to a more preferred one, after a random delay.
    fn plan_move(
        &mut self,
        now: Timestamp,
        links: &[HubLink],
        active: usize,
        connectors: &[SessionConnector],
        rng: &mut StdRng,
    ) -> Option<Switch> {
        let active_link = &links[active];
        // A shop that prefers the other hub would otherwise keep the short delay, and fill that one.
        if active_link.get_state() == HubState::Full {
            self.planned_before_overload.get_or_insert(self.planned);
        } else if let Some(planned) = self.planned_before_overload.take() {
            self.planned = planned;
        }
        // The worst state of a hub that is worth the move, the hubs to consider, and the move's delay.
        let (worst_state, candidate_count, delays) = match active_link.get_state() {
            HubState::Draining => (HubState::Impaired, links.len(), Duration::ZERO..DRAIN_SPREAD),
            // Heavy loss also makes a hub count as down for moments.
            state if state == HubState::Impaired || active_link.impairment_record.is_some() => {
                (HubState::Full, links.len(), Duration::ZERO..IMPAIRMENT_SPREAD)
            }
            HubState::Full => (HubState::Up, links.len(), MOVE_DELAY),
            _ if now < self.undelayed_until => {
                (HubState::Up, active, Duration::ZERO..IMPAIRMENT_SPREAD)
            }
            _ => (HubState::Up, active, RETURN_DELAY),
        };
        let has_all_uplinks = |link: &HubLink| {
            (0..MAX_PATHS).all(|uplink| {
                link.is_path_up(uplink)
                    || !active_link.is_path_up(uplink)
                    || self.has_better_substitute(link, (active_link, uplink), connectors)
            })
        };
        let must_leave = active_link.get_state() == HubState::Draining
            || active_link.impairment_record.is_some();
        let is_eligible = |link: &HubLink| {
            link.get_state() <= worst_state
                && link.count_reached(connectors) >= active_link.count_reached(connectors)
        };
        let candidates = &links[..candidate_count];
        let best = find_best(candidates, active, connectors, |link| {
            is_eligible(link) && (must_leave || has_all_uplinks(link))
        });
        // From a hub that lacks an uplink, the shop would move again.
        let target = best.map(|best| {
            let rank = links[best].compute_rank(connectors);
            let is_better = |link: &HubLink| {
                is_eligible(link) && link.compute_rank(connectors) == rank && has_all_uplinks(link)
            };
            links[find_best(candidates, active, connectors, is_better).unwrap_or(best)].dialer.hub
        });
        // A pause of the target or of its leg must not restart a long delay.
        let grace_ends_at = self.planned_confirmed_at + MOVE_DELAY.start;
        if let Some((hub, at)) = &mut self.planned
            && target != Some(*hub)
            && worst_state == HubState::Up
            && now < grace_ends_at
        {
            *at = grace_ends_at.max(*at);
            return None;
        }
        let Some(target) = target else {
            self.planned = None;
            return None;
        };
        self.planned_confirmed_at = now;
        self.planned.take_if(|&mut (hub, at)| hub != target || at > now + delays.end);
        let (_, at) = self.planned.get_or_insert_with(|| (target, now + rng.random_range(delays)));
        if worst_state == HubState::Up {
            *at = self.postponed_until.max(*at);
        }
        let graceful = active_link.get_impairment().is_none();
        (now >= *at).then_some(Switch { hub: target, graceful })
    }
}

/// The time by which the loss of `uplink` extends a comparison. That is the loss of its best path,
/// because a lossy hub must not delay its own replacement.
fn compute_loss_margin(links: &[HubLink], uplink: usize) -> Duration {
    let losses = links.iter().filter_map(|link| link.get_round_trip_loss(uplink));
    let loss = losses.reduce(f64::min).unwrap_or_default().min(0.99);
    let ping_count = MAX_CHANCE_OF_SILENCE.log(loss) - EARLY_PING_COUNT;
    PING_INTERVAL.mul_f64(ping_count.max(0.0)).min(LIVE_HUB_MARGIN)
}

/// Pings every hub on `uplink`, and the active one on its other uplinks too: on the metered ones only
/// if `includes_metered`.
fn send_probes(links: &mut [HubLink], active: usize, uplink: usize, includes_metered: bool) {
    for (position, link) in links.iter_mut().enumerate() {
        for (index, path) in link.dialer.tunnel.iter_mut().flat_map(Tunnel::iter_paths_mut) {
            let is_permitted = includes_metered || !path.is_metered;
            if index == uplink || (position == active && path.is_up() && is_permitted) {
                path.send_ping();
            }
        }
    }
}

fn choose_first_hub(now: Timestamp, links: &[HubLink]) -> Option<GatewayId> {
    let position = links.iter().position(HubLink::is_healthy)?;
    let first = &links[position];
    let dial_time = 2 * first.get_fastest_rtt().unwrap_or_default();
    let is_awaited = |link: &HubLink| {
        link.answer.is_none()
            && now < first.get_change_time().max(link.dialled_at + dial_time) + START_WAIT
    };
    (!links[..position].iter().any(is_awaited)).then_some(first.dialer.hub)
}

/// The candidate with the best rank, and of those the most preferred.
fn find_best(
    links: &[HubLink],
    active: usize,
    connectors: &[SessionConnector],
    is_candidate: impl Fn(&HubLink) -> bool,
) -> Option<usize> {
    let is_active_saturated = links.get(active).is_some_and(HubLink::is_saturated);
    // A move between two saturated hubs gains nothing, and adds to the load of both.
    let is_futile = |link: &HubLink| link.is_saturated() && is_active_saturated;
    let candidates = (0..links.len()).filter(|&index| {
        index != active && !is_futile(&links[index]) && is_candidate(&links[index])
    });
    candidates.min_by_key(|&index| links[index].compute_rank(connectors))
}

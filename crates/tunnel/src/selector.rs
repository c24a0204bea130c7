//! Chooses the paths of one sender. Times are seconds.
//!
//! Pinned traffic leaves a failed path at once, leaves a degraded one with a probability
//! proportional to the gain (Fischer and Vöcking, 2005), and returns after a hold-down. Where
//! other senders probably move too, its moves are damped (`journal/path-moves.md`).

mod quality;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::time::Duration;

use nestgate_wire::frame::MIN_INNER_PACKET;
use nestgate_wire::{
    Class, ClockCredit, MAX_PATHS, MAX_REALTIME_DELAY, PathSignal, Routes, Timestamp,
    is_realtime_capable,
};
use rand::RngExt;
use rand::rngs::StdRng;

use self::quality::{COPY_BACKOFF, PathQuality};

/// The time between two chances to move: five round trips of a fiber path.
const DECISION_INTERVAL: Duration = Duration::from_millis(100);
/// A move must gain this much round-trip time, plus `MIN_RELATIVE_GAIN` of the present one.
const MIN_GAIN: f32 = 0.008;
const MIN_RELATIVE_GAIN: f32 = 0.1;
/// The decisions for which a gain must last. Bulk traffic yields within that time.
const MIN_GAIN_DECISIONS: u32 = 4;
/// The cost of one level of the policy's preference, and of losing every packet.
const PREFERENCE_COST: f32 = 0.050;
const LOSS_COST: f32 = 1.0;
/// Repeats repair a loss below this fraction, so it is no reason to move.
const TOLERATED_LOSS: f32 = 0.06;
/// The size of a typical payment. It takes one packet at an MTU of 1,228 bytes, and three at 576.
const MESSAGE_BYTES: usize = 1100;
/// The hold-down of a path that was left. It doubles with each flap, up to the maximum.
const MIN_HOLD_DOWN: Duration = Duration::from_secs(1);
const MAX_HOLD_DOWN: Duration = Duration::from_secs(32);
/// While moves are damped, the shops of an upstream move a few at a time, and stop when the effect shows.
const DAMPED_DEPARTURE: Damping = Damping { first_probability: 0.02, doubling_decisions: 4.0 };
const DAMPED_RETURN: Damping = Damping { first_probability: 0.005, doubling_decisions: 40.0 };
/// A queue grows by the excess fraction of its load. That fraction of the shops should leave within
/// this time, after which the effect shows. So few move that `MIN_DAMPED_DECISIONS` suffice.
const EXCESS_REMOVAL_TIME: f32 = 0.25;
const MIN_DAMPED_DECISIONS: u32 = 2;
/// Damped moves wait while the present path's cost falls by this much per decision, and a path whose
/// load costs more than `MAX_SPARE_LOAD_COST` takes no return and no copies.
const DRAINING_COST: f32 = 0.003;
const MAX_SPARE_LOAD_COST: f32 = 0.005;
/// Each time the load cost of a path that was left rises from there to this, the returns of other
/// shops have overloaded it again. That halves the probability of a return, up to a limit.
const REPEATED_OVERLOAD_COST: f32 = 0.025;
const MAX_REPEATED_OVERLOAD_COUNT: u8 = 3;

struct Damping {
    first_probability: f32,
    /// The number of decisions in which the probability of a move doubles.
    doubling_decisions: f32,
}

impl Damping {
    fn compute_probability(&self, gain_decisions: u32) -> f32 {
        let age = gain_decisions.saturating_sub(MIN_GAIN_DECISIONS) as f32;
        self.first_probability * (age / self.doubling_decisions).exp2()
    }
}

/// Video stays on a real-time capable path for this long after its last datagram.
const VIDEO_DATAGRAM_HOLD_TIME: Duration = Duration::from_secs(10);

/// What the policy and the configuration say about one path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathRules {
    /// The preference of each class, lowest first; `None` if the class is denied.
    pub preferences: [Option<u8>; 4],
    /// Whether the path is used only while no unmetered path can carry the class.
    pub metered: bool,
    /// Whether it is a satellite link. One that is fast enough for calls stalls at each handover,
    /// but too rarely to count as unsteady.
    pub is_satellite: bool,
}

/// The path choices of one sender.
#[derive(Default)]
pub struct PathSelector {
    /// One per class, and the last for session control.
    assignments: [PathAssignment; 5],
    histories: [PathHistory; MAX_PATHS],
    qualities: [PathQuality; MAX_PATHS],
    /// The end of the backoff after the path of voice has overflowed its buffer.
    overflow_until: Timestamp,
    /// The end of the backoff after other senders have built a queue on that path.
    contended_until: Timestamp,
    next_decision_at: Timestamp,
    /// The video datagrams so far, and until when their class needs a real-time capable path.
    video_datagram_count: u64,
    video_datagrams_until: Timestamp,
}

#[derive(Clone, Copy, Default)]
struct PathAssignment {
    path: Option<usize>,
    gain_decisions: u32,
    /// The failed path that this traffic had to leave. A return to it needs no lasting gain.
    evicted_from: Option<usize>,
    /// The path's cost at the previous decision with a gain.
    previous_cost: f32,
}

impl PathAssignment {
    /// The probability of a move to `target`, from a path with `cost` that may be overloaded.
    fn compute_damped_probability(
        &mut self,
        cost: f32,
        is_overloaded: bool,
        target: &PathHistory,
    ) -> f32 {
        match (is_overloaded, target.was_overloaded) {
            (false, false) => 1.0,
            (true, _) if cost < self.previous_cost - DRAINING_COST => 0.0,
            (true, _) => {
                DAMPED_DEPARTURE.compute_probability(self.gain_decisions)
                    + (cost - self.previous_cost).max(0.0) / EXCESS_REMOVAL_TIME
            }
            (false, true) if target.load_cost > MAX_SPARE_LOAD_COST => {
                self.gain_decisions = 0;
                0.0
            }
            // After a single overload, the bulk of other senders has probably yielded.
            (false, true)
                if target.hold_down == MIN_HOLD_DOWN && target.repeated_overload_count == 0 =>
            {
                DAMPED_DEPARTURE.compute_probability(self.gain_decisions)
            }
            (false, true) => {
                DAMPED_RETURN.compute_probability(self.gain_decisions)
                    / f32::from(1u8 << target.repeated_overload_count)
            }
        }
    }
}

#[derive(Clone, Copy, Default)]
struct PathHistory {
    was_up: bool,
    /// When the path failed, if another one still worked. Otherwise the cause was common to all.
    failed_at: Option<Timestamp>,
    hold_down: Duration,
    left_at: Timestamp,
    held_until: Timestamp,
    /// The part of the cost that queues and loss cause.
    load_cost: f32,
    /// Whether that was the reason for the latest move away.
    was_overloaded: bool,
    base_rtt: f32,
    /// The overloads since `was_overloaded` was set, and whether the latest one has ended.
    repeated_overload_count: u8,
    has_spare_capacity: bool,
}

impl PathHistory {
    fn record_load_cost(&mut self, now: Timestamp, load_cost: f32) {
        self.load_cost = load_cost;
        if !self.is_recently_overloaded(now) {
            self.repeated_overload_count = 0;
            self.has_spare_capacity = false;
        } else if load_cost < MAX_SPARE_LOAD_COST {
            self.has_spare_capacity = true;
        } else if load_cost > REPEATED_OVERLOAD_COST && std::mem::take(&mut self.has_spare_capacity)
        {
            self.repeated_overload_count =
                (self.repeated_overload_count + 1).min(MAX_REPEATED_OVERLOAD_COUNT);
        }
    }

    fn is_recently_overloaded(&self, now: Timestamp) -> bool {
        self.was_overloaded && now - self.left_at < 2 * MAX_HOLD_DOWN
    }

    fn record_departure(&mut self, now: Timestamp) {
        if now >= self.held_until {
            let is_flap = now - self.left_at < 2 * MAX_HOLD_DOWN;
            self.hold_down = if is_flap { 2 * self.hold_down } else { Duration::ZERO }
                .clamp(MIN_HOLD_DOWN, MAX_HOLD_DOWN);
        }
        self.left_at = now;
        self.held_until = now + self.hold_down;
    }

    /// Starts a hold-down when the path recovers from a failure of its own.
    fn record_state(&mut self, now: Timestamp, signal: &PathSignal, has_working_path: bool) {
        if std::mem::replace(&mut self.was_up, signal.is_up()) && !signal.is_up() {
            self.failed_at = has_working_path.then_some(now);
        } else if let Some(failed_at) = self.failed_at.take_if(|_| signal.is_up())
            && !signal.follows_pause
        {
            self.record_departure(failed_at);
            self.held_until = self.held_until.max(now + MIN_HOLD_DOWN);
        }
    }
}

impl PathSelector {
    /// When [`select_routes`](Self::select_routes) can next move traffic between working paths.
    pub fn get_decision_time(&self) -> Timestamp {
        self.next_decision_at
    }

    /// Takes every signal of `path`, and whether video or bulk waits for that path.
    pub fn record_signal(
        &mut self,
        now: Timestamp,
        path: usize,
        signal: &PathSignal,
        has_backlog: bool,
    ) {
        self.qualities[path].record_signal(now, signal, has_backlog);
    }

    /// Takes the number of video datagrams that local applications have sent so far.
    pub fn record_video_datagrams(&mut self, now: Timestamp, count: u64) {
        if std::mem::replace(&mut self.video_datagram_count, count) != count {
            self.video_datagrams_until = now + VIDEO_DATAGRAM_HOLD_TIME;
        }
    }

    /// Chooses the routes. Call it when a path's state or the rules change, and at the decision time.
    pub fn select_routes(
        &mut self,
        now: Timestamp,
        signals: &[PathSignal; MAX_PATHS],
        rules: &[PathRules; MAX_PATHS],
        credit: ClockCredit,
        rng: &mut StdRng,
    ) -> Routes {
        let is_decision = now >= self.next_decision_at;
        if is_decision {
            self.next_decision_at = now + DECISION_INTERVAL.mul_f32(rng.random_range(0.8..1.2));
        }
        // A rise of `base_rtt` clears `was_overloaded`, so that the move that it causes is not damped.
        let has_route_change = (self.histories.iter().zip(signals))
            .any(|(history, signal)| signal.base_rtt > history.base_rtt + MIN_GAIN);
        for (history, signal) in self.histories.iter_mut().zip(signals) {
            history.base_rtt = signal.base_rtt;
            history.was_overloaded &= !has_route_change;
            history.record_state(now, signal, signals.iter().any(PathSignal::is_up));
            history.record_load_cost(now, compute_load_cost(signal));
        }

        if has_route_change {
            self.contended_until = Timestamp::ZERO;
        }
        self.detect_overload(now, signals);

        let has_overflowed = now < self.overflow_until;
        let realtime_capable = signals.map(|signal| is_realtime_capable(&signal, signals, credit));
        let mut routes = Routes {
            realtime_capable,
            repeat_counts: std::array::from_fn(|path| {
                let quality = &self.qualities[path];
                match (has_overflowed, signals[path].is_reliable) {
                    (true, _) => 0,
                    (false, true) => quality.get_tcp_repeat_count(now),
                    (false, false) => quality.get_repeat_count(now),
                }
            }),
            // A metered path pays for repeats only once it has measurable loss.
            repeats_payments: std::array::from_fn(|path| {
                let quality = &self.qualities[path];
                !has_overflowed
                    && !signals[path].is_reliable
                    && quality.should_repeat_payments(now)
                    && (!rules[path].metered || quality.get_repeat_count(now) > 0)
            }),
            is_overloaded: self.is_overloaded(now),
            impairments: self.qualities.each_ref().map(|quality| quality.get_impairment(now)),
            ..Routes::default()
        };
        for slot in 0..self.assignments.len() {
            let preferences =
                rules.map(|rules| rules.preferences.get(slot).copied().unwrap_or(Some(0)));
            let is_working = |path: usize| signals[path].is_up() && preferences[path].is_some();
            let needs_realtime = (slot == Class::Voice as usize
                || (slot == Class::Video as usize && now < self.video_datagrams_until))
                && (0..MAX_PATHS).any(|path| is_working(path) && realtime_capable[path]);
            let is_too_slow = |path: usize| needs_realtime && !realtime_capable[path];
            let is_unmetered = |path: &usize| is_working(*path) && !rules[*path].metered;
            let mut unmetered = (0..MAX_PATHS).filter(is_unmetered);
            // Video streams stay off a metered path that only real-time video needs.
            let avoids_metered_streams =
                slot == Class::Video as usize && unmetered.clone().next().is_some();
            let has_unmetered = unmetered.any(|path| !is_too_slow(path));
            let delays_streams: [bool; MAX_PATHS] = std::array::from_fn(|path| {
                self.qualities[path].delays_streams(now)
                    || passes_only_small_packets(&signals[path])
            });
            let avoids_heavy_loss = (slot == Class::Video as usize || slot == Class::Bulk as usize)
                && (0..MAX_PATHS)
                    .any(|path| is_unmetered(&path) && !delays_streams[path] && !is_too_slow(path));
            let usable_preferences: [Option<u8>; MAX_PATHS] = std::array::from_fn(|path| {
                let is_avoided = (has_unmetered && rules[path].metered)
                    || (avoids_heavy_loss && delays_streams[path]);
                preferences[path].filter(|_| is_working(path) && !is_avoided)
            });
            let fast_preferences =
                std::array::from_fn(|path| usable_preferences[path].filter(|_| !is_too_slow(path)));
            let costs: [Option<f32>; MAX_PATHS] = std::array::from_fn(|path| {
                let preference = usable_preferences[path]?;
                Some(
                    compute_cost(&signals[path], preference)
                        + compute_rtt_offset(signals, &fast_preferences, preference)
                        + if is_too_slow(path) { 100.0 } else { 0.0 },
                )
            });
            let path = self.update_assignment(now, slot, &costs, is_decision, rng);
            if let (Some(copy_path), Some(path)) = (routes.copy_paths.get_mut(slot), path) {
                let has_handovers = rules[path].is_satellite && realtime_capable[path];
                let others = (0..MAX_PATHS).filter(|&other| {
                    other != path
                        && realtime_capable[other]
                        && self.is_copy_useful(now, signals, path, other, has_handovers)
                });
                // A metered path would take all traffic if this one failed, so it is the last resort.
                let last_cost = signals[path].is_failure_likely.then_some(f32::MAX);
                let others = others.filter_map(|other| {
                    Some((other, costs[other].or(last_cost.filter(|_| is_working(other)))?))
                });
                *copy_path = find_cheapest(others).map(|(other, _)| other);
            }
            if slot < Class::ALL.len() {
                routes.pinned[slot] = path;
                routes.usable[slot] = std::array::from_fn(|path| {
                    costs[path].is_some() && !(avoids_metered_streams && rules[path].metered)
                });
                let pinned_preference = path.and_then(|path| preferences[path]);
                routes.preference_ranks[slot] = preferences.map(|it| {
                    it.zip(pinned_preference).map_or(0, |(it, pinned)| it.saturating_sub(pinned))
                });
                routes.denied[slot] = preferences.map(|preference| preference.is_none());
            } else {
                routes.control = path;
            }
        }
        routes
    }

    fn detect_overload(&mut self, now: Timestamp, signals: &[PathSignal; MAX_PATHS]) {
        let Some(path) = self.assignments[Class::Voice as usize].path else { return };
        let (quality, signal) = (&self.qualities[path], &signals[path]);
        if quality.is_overflowing(signal) {
            self.overflow_until = now + COPY_BACKOFF;
        }
        // The queue of a radio link grows without other senders too, but that link has stalled before.
        if quality.has_growing_queue(now, signal)
            && (!quality.is_unsteady() || now < self.contended_until)
        {
            self.contended_until = now + COPY_BACKOFF;
        }
    }

    /// See [`Routes::is_overloaded`].
    fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.overflow_until.max(self.contended_until)
    }

    /// Whether traffic that is pinned to `path` should be copied to `other`.
    fn is_copy_useful(
        &self,
        now: Timestamp,
        signals: &[PathSignal; MAX_PATHS],
        path: usize,
        other: usize,
        has_handovers: bool,
    ) -> bool {
        let (quality, other_quality) = (&self.qualities[path], &self.qualities[other]);
        let needs_spare_capacity = self.is_damped(now) && !signals[path].is_suspect;
        let covers_failure = signals[path].is_unfit_for_voice()
            && !signals[other].is_unfit_for_voice()
            && (!needs_spare_capacity || self.histories[other].load_cost < MAX_SPARE_LOAD_COST);
        // A faster path that was left for its stalls still delivers most packets first.
        let is_faster = signals[other].base_rtt + MIN_GAIN < signals[path].base_rtt;
        let covers_stalls =
            (has_handovers || quality.is_unsteady() || (is_faster && other_quality.is_unsteady()))
                && other_quality.can_take_copies(now)
                && !self.is_overloaded(now);
        covers_failure || covers_stalls
    }

    /// Whether other senders have recently overloaded the path of voice, or traffic has left two
    /// overloaded paths, or one of them twice.
    fn is_damped(&self, now: Timestamp) -> bool {
        let overloaded =
            self.histories.iter().filter(|history| history.is_recently_overloaded(now));
        overloaded.map(|history| history.hold_down).sum::<Duration>() > MIN_HOLD_DOWN
            || now < self.contended_until
    }

    fn update_assignment(
        &mut self,
        now: Timestamp,
        slot: usize,
        costs: &[Option<f32>; MAX_PATHS],
        is_decision: bool,
        rng: &mut StdRng,
    ) -> Option<usize> {
        let is_damped = self.is_damped(now);
        let assignment = &mut self.assignments[slot];
        let candidates =
            || costs.iter().enumerate().filter_map(|(path, cost)| Some((path, (*cost)?)));
        let Some((path, cost)) = assignment.path.and_then(|path| Some((path, costs[path]?))) else {
            *assignment = PathAssignment {
                path: find_cheapest(candidates()).map(|(best, _)| best),
                evicted_from: assignment.evicted_from.or(assignment.path),
                ..PathAssignment::default()
            };
            return assignment.path;
        };
        // A hold-down never keeps traffic on a path that is too slow for a call.
        let is_urgent = |other_cost: f32| cost > other_cost + MAX_REALTIME_DELAY;
        let allowed = candidates().filter(|&(other, other_cost)| {
            now >= self.histories[other].held_until || is_urgent(other_cost)
        });
        let better = find_cheapest(allowed)
            .filter(|(_, best_cost)| cost - best_cost > MIN_GAIN + MIN_RELATIVE_GAIN * cost);
        let Some((best, best_cost)) = better else {
            assignment.gain_decisions = 0;
            return assignment.path;
        };
        let target = &self.histories[best];
        let is_overloaded =
            self.histories[path].load_cost - target.load_cost > 0.5 * (cost - best_cost);
        // A shared queue reaches any threshold for all of its senders at once.
        let shared_cost = if is_damped { self.histories[path].load_cost } else { 0.0 };
        let mut should_move = exceeds_immediate_switch_threshold(cost - shared_cost, best_cost);
        if is_decision && !should_move {
            assignment.gain_decisions += 1;
            let is_eviction_over = assignment.evicted_from == Some(best);
            let max_probability = if is_damped && !is_eviction_over {
                assignment.compute_damped_probability(cost, is_overloaded, target)
            } else {
                1.0
            };
            let is_queue_draining =
                !is_damped && is_overloaded && cost < assignment.previous_cost - MIN_GAIN;
            assignment.previous_cost = cost;
            let min_decisions =
                if is_damped && is_overloaded { MIN_DAMPED_DECISIONS } else { MIN_GAIN_DECISIONS };
            should_move = !is_queue_draining
                && (assignment.gain_decisions >= min_decisions || is_eviction_over)
                && rng.random::<f32>() < max_probability.min(1.0 - best_cost / cost);
        }
        if should_move {
            *assignment = PathAssignment { path: Some(best), ..PathAssignment::default() };
            let history = &mut self.histories[path];
            history.record_departure(now);
            history.was_overloaded = is_overloaded;
            // Shops that left together must not return together.
            history.held_until += history.hold_down.mul_f64(rng.random());
        }
        assignment.path
    }
}

/// The pair of path and cost with the lowest cost.
fn find_cheapest(candidates: impl Iterator<Item = (usize, f32)>) -> Option<(usize, f32)> {
    candidates.min_by(|(_, first), (_, second)| first.total_cmp(second))
}

/// Whether the present path is so much slower that it is a different kind of link: a satellite,
/// where the traffic went only because nothing else worked.
fn exceeds_immediate_switch_threshold(cost: f32, best_cost: f32) -> bool {
    cost > best_cost + 3.0 * MAX_REALTIME_DELAY
}

/// The round-trip time that pinned traffic would see. The queue within the budget does not count,
/// as the budget tightens when real-time traffic arrives.
fn compute_cost(signal: &PathSignal, preference: u8) -> f32 {
    signal.base_rtt + compute_load_cost(signal) + PREFERENCE_COST * f32::from(preference)
}

/// What cancels the lead in base RTT that the paths with `preference` have over more preferred ones,
/// with the relative gain that a move needs. Only queues and loss then outweigh the policy's order.
fn compute_rtt_offset(
    signals: &[PathSignal; MAX_PATHS],
    preferences: &[Option<u8>; MAX_PATHS],
    preference: u8,
) -> f32 {
    let (mut max_preferred_rtt, mut min_rtt) = (0.0f32, f32::INFINITY);
    for (signal, other) in signals.iter().zip(preferences) {
        match other.map(|other| other.cmp(&preference)) {
            Some(Ordering::Less) => max_preferred_rtt = max_preferred_rtt.max(signal.base_rtt),
            Some(Ordering::Equal) => min_rtt = min_rtt.min(signal.base_rtt),
            _ => {}
        }
    }
    (max_preferred_rtt / (1.0 - MIN_RELATIVE_GAIN) - min_rtt).max(0.0)
}

fn compute_load_cost(signal: &PathSignal) -> f32 {
    (signal.queue_delay - signal.queue_budget).max(0.0)
        + (signal.return_queue_delay - signal.queue_budget).max(0.0)
        + LOSS_COST * (compute_message_loss(signal) - TOLERATED_LOSS).max(0.0)
}

/// The probability that a message loses one of the packets into which a small MTU cuts it. A path that
/// begins to pass only small packets shows little loss at first, since most of its packets are small.
fn compute_message_loss(signal: &PathSignal) -> f32 {
    match count_message_packets(signal) {
        1 => signal.loss,
        packet_count => 1.0 - (1.0 - signal.loss).powi(packet_count as i32),
    }
}

/// Whether the path loses most messages although its MTU has fallen. Its average loss shows that
/// only a second later.
fn passes_only_small_packets(signal: &PathSignal) -> bool {
    count_message_packets(signal) > 1 && compute_message_loss(signal) > 0.5
}

fn count_message_packets(signal: &PathSignal) -> usize {
    match usize::from(signal.max_inner_packet) {
        0 => 1,
        packet_size => MESSAGE_BYTES.div_ceil(packet_size.max(MIN_INNER_PACKET)),
    }
}

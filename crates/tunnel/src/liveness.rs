//! Decides whether a path works, and when it needs a ping.
//!
//! A path is suspect as soon as feedback is overdue, which starts copies. It fails, which moves
//! traffic, only when the peer has answered on another path meanwhile, or after `MAX_COMMON_SILENCE`.
//! A path with recent pauses may be silent for longer.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_wire::{PathState, Timestamp, prefetch_value};

use crate::pause::MAX_NORMAL_PAUSE;
use crate::receiver::MAX_FEEDBACK_DELAY;

/// Packets closer than this share an entry, so that one burst is one piece of evidence.
const ENTRY_SPACING: Duration = Duration::from_millis(4);
/// The most unacknowledged entries: 4 s of continuous sending.
const MAX_ENTRIES: usize = 1024;
/// A path fails when this many entries are overdue. At 1% loss each way, chance gives 8 in 10^6.
const FAILURE_COUNT: usize = 3;
/// A path fails only after this long without progress: over two feedback intervals.
const MIN_SILENCE: Duration = Duration::from_millis(60);
/// A failure that ends within one timeout and `MAX_BURST_DURATION` was a burst of loss or a stall.
/// Each adds `EXTRA_COUNT_STEP` to the entries of the next failure, and as many ping intervals to
/// its silence, until feedback has not been overdue for `EXTRA_COUNT_HOLD`.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
const EXTRA_COUNT_STEP: u32 = 6;
const MAX_EXTRA_COUNT: u32 = 18;
const EXTRA_COUNT_HOLD: Duration = Duration::from_secs(15);
/// The time between pings while feedback is overdue: until enough are unanswered for a failure, and
/// from then on.
const OVERDUE_PING_INTERVAL: Duration = Duration::from_millis(8);
const SILENT_PING_INTERVAL: Duration = Duration::from_millis(25);
/// The longest timeout: a satellite with full buffers in both directions.
const MAX_TIMEOUT: Duration = Duration::from_millis(2500);
/// Where no path answers, the cause is common to all, and no move helps. Shared hosts hold the packets
/// of a virtual machine for up to 160 ms; with the timeout, this makes about 0.5 s on fiber.
const MAX_COMMON_SILENCE: Duration = Duration::from_millis(450);
/// Within this time of a pause of the peer, or of a hold of the path's packets, a silence is probably
/// another one.
const PAUSE_MEMORY: Duration = Duration::from_secs(600);
/// The lengths of a host's pauses have a heavy tail, so the next may be this many times the longest
/// so far (`journal/fleet-tail.md`).
const PAUSE_FACTOR: u32 = 12;
/// No pause explains a longer silence. Sessions copy calls and payments through the standby for 1 s.
const MAX_PAUSE_SILENCE: Duration = Duration::from_millis(950);
/// The interval between pings on a failed path grows to this; on a standby path, to its keepalive.
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A passive end stops pinging a failed path after this long, until it receives a packet.
const PASSIVE_RETRY_LIMIT: Duration = Duration::from_secs(5);
/// The least time between the pings that a passive end returns, each of which costs a third packet.
/// They are just under one keepalive of an unused uplink, and under two of a metered one.
const RETURN_PING_INTERVAL: Duration = Duration::from_millis(900);
const METERED_RETURN_PING_INTERVAL: Duration = Duration::from_secs(115);
/// The least time between pings while the hub is saturated. Faster ones would keep it saturated.
const THROTTLED_PING_INTERVAL: Duration = Duration::from_millis(250);
/// Feedback is then overdue this much later, which leaves a real failure 1 s of the promised 3 s.
const SATURATION_ALLOWANCE: Duration = Duration::from_millis(1500);

/// Each deadline leads to the next state, and progress back to the first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    Responsive,
    /// Feedback is overdue.
    Overdue,
    /// So much is overdue that either the path has failed or the peer is paused.
    Unresponsive,
    /// The silence has outlasted a normal pause. The path is not up, which counts against the peer,
    /// but its signal still is, so that traffic stays on its uplink.
    Silent,
    Down,
}

pub(crate) struct Liveness {
    pub(crate) state: State,
    /// The sequence number and send time of unacknowledged packets that need feedback.
    outstanding: VecDeque<(u64, Timestamp)>,
    /// The longest time from sending a packet to receiving its feedback.
    timeout: Duration,
    /// The interval between pings on an idle path; `None` at the passive end.
    keepalive: Option<Duration>,
    sent_at: Option<Timestamp>,
    progress_at: Option<Timestamp>,
    received_at: Option<Timestamp>,
    failed_at: Timestamp,
    /// See [`EXTRA_COUNT_STEP`].
    extra_count: u32,
    overdue_at: Timestamp,
    /// See [`Liveness::follows_pause`].
    pause_effect_until: Timestamp,
    /// The longest silence within [`PAUSE_MEMORY`] that turned out to be a pause of the peer or a hold
    /// of packets, and when one of at least half its length last ended.
    longest_pause: Option<(Duration, Timestamp)>,
    /// See [`Liveness::record_peer_activity`].
    peer_active_at: Timestamp,
    /// Whether the hub is saturated. Pings are then at least [`THROTTLED_PING_INTERVAL`] apart.
    pub(crate) is_throttled: bool,
    /// Whether a ping waits for the end of that interval.
    pub(crate) has_deferred_ping: bool,
}

impl Liveness {
    pub(crate) fn new(now: Timestamp) -> Self {
        Self {
            state: State::Down,
            outstanding: VecDeque::new(),
            timeout: Duration::from_secs(1),
            keepalive: None,
            sent_at: None,
            progress_at: None,
            received_at: None,
            failed_at: now,
            extra_count: 0,
            overdue_at: now,
            pause_effect_until: Timestamp::ZERO,
            longest_pause: None,
            peer_active_at: Timestamp::MAX,
            is_throttled: false,
            has_deferred_ping: false,
        }
    }

    /// Prefetches what [`record_received`](Self::record_received) writes.
    pub(crate) fn prefetch_receive_time(&self) {
        prefetch_value(&self.received_at);
    }

    /// Prefetches the entries that sending and feedback read.
    pub(crate) fn prefetch_entries(&self) {
        self.outstanding
            .front()
            .into_iter()
            .chain(self.outstanding.back())
            .for_each(prefetch_value);
    }

    /// Whether this end dialed the hub.
    pub(crate) fn is_active_end(&self) -> bool {
        self.keepalive.is_some()
    }

    pub(crate) fn get_state(&self, now: Timestamp) -> PathState {
        let is_receiving = self.received_at.is_some_and(|at| {
            at > self.failed_at && now - at < 2 * self.timeout + 4 * MAX_RETRY_INTERVAL
        });
        match self.progress_at {
            _ if self.state != State::Down => PathState::Up,
            None => PathState::Connecting,
            Some(_) if is_receiving => PathState::SendFailed,
            Some(_) => PathState::Silent,
        }
    }

    pub(crate) fn is_up(&self) -> bool {
        self.state < State::Silent
    }

    /// Whether feedback is overdue, although the path may not have failed yet.
    pub(crate) fn is_suspect(&self) -> bool {
        self.state != State::Responsive
    }

    /// Whether the path has not failed yet, although its earlier pauses do not explain its silence.
    pub(crate) fn is_failure_likely(&self) -> bool {
        self.state == State::Silent
            || (self.state == State::Unresponsive && self.longest_pause.is_none())
    }

    pub(crate) fn get_overdue_duration(&self, now: Timestamp) -> Duration {
        now - self.get_suspicion_time()
    }

    /// Whether reports still cover the packets that a pause of either end has held back.
    pub(crate) fn follows_pause(&self, now: Timestamp) -> bool {
        now < self.pause_effect_until
    }

    /// Takes a pause of this end, in which feedback could not be read.
    pub(crate) fn record_pause(&mut self, now: Timestamp, duration: Duration) {
        for (_, sent_at) in &mut self.outstanding {
            *sent_at = (*sent_at + duration).min(now);
        }
        self.peer_active_at = Timestamp::MAX;
        self.start_pause_effect(now, duration);
    }

    /// Takes the time for which the peer has held the feedback that arrives at `now`.
    pub(crate) fn record_peer_pause(&mut self, now: Timestamp, duration: Duration) {
        if !duration.is_zero() && duration + MAX_FEEDBACK_DELAY >= self.get_overdue_duration(now) {
            self.update_longest_pause(now, duration);
            self.start_pause_effect(now, duration);
        }
    }

    /// The longest pause that the recent ones make plausible.
    pub(crate) fn get_max_pause(&self) -> Duration {
        let longest = self.longest_pause.map_or(Duration::ZERO, |(duration, _)| duration);
        (PAUSE_FACTOR * longest).clamp(MAX_NORMAL_PAUSE, MAX_PAUSE_SILENCE)
    }

    /// Takes the time at which the peer's newest feedback on any path would have arrived on this one.
    /// If feedback was overdue by then, the silence is this path's own.
    pub(crate) fn record_peer_activity(&mut self, at: Timestamp) {
        if at >= self.get_suspicion_time() {
            self.peer_active_at = self.peer_active_at.min(at);
        }
    }

    /// When feedback last acknowledged a new packet.
    pub(crate) fn get_progress_time(&self) -> Option<Timestamp> {
        self.progress_at
    }

    pub(crate) fn get_receive_time(&self) -> Option<Timestamp> {
        self.received_at
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns whether the interval has changed.
    pub(crate) fn set_keepalive(&mut self, keepalive: Duration) -> bool {
        self.keepalive.replace(keepalive) != Some(keepalive)
    }

    /// Records a sent packet that needs feedback.
    pub(crate) fn record_sent(&mut self, now: Timestamp, sequence: u64) {
        self.sent_at = Some(now);
        self.has_deferred_ping = false;
        match self.outstanding.back() {
            Some(&(_, at)) if now - at < ENTRY_SPACING => {}
            _ if self.outstanding.len() == MAX_ENTRIES => {}
            _ => self.outstanding.push_back((sequence, now)),
        }
    }

    pub(crate) fn record_received(&mut self, now: Timestamp) {
        self.received_at = Some(now);
    }

    /// Whether the answer to a ping should ask for feedback in turn. That keeps the passive end's
    /// measurements fresh without a timer of its own.
    pub(crate) fn should_return_ping(&self, now: Timestamp, is_metered: bool) -> bool {
        let interval = match (self.is_up(), is_metered) {
            (false, _) => 5 * ENTRY_SPACING,
            (true, false) => RETURN_PING_INTERVAL,
            (true, true) => METERED_RETURN_PING_INTERVAL,
        };
        (self.keepalive.is_none() || !self.is_up())
            && self.sent_at.is_none_or(|at| now - at >= interval)
    }

    /// Records feedback for every packet up to `sequence`. `rtt` and `jitter` are in seconds.
    pub(crate) fn record_progress(&mut self, now: Timestamp, sequence: u64, rtt: f64, jitter: f64) {
        while self.outstanding.pop_front_if(|&mut (sent, _)| sent <= sequence).is_some() {}
        // The margin is RFC 9002's time threshold of 9/8, plus scheduling delay at both ends.
        let timeout =
            Duration::from_secs_f64(rtt * 1.125 + 2.0 * jitter + 0.003) + MAX_FEEDBACK_DELAY;
        self.longest_pause.take_if(|(_, at)| now - *at > PAUSE_MEMORY);
        // After a loss, unlike after a hold, the packets that do arrive are on time.
        if self.is_suspect()
            && self.progress_at.is_some()
            && timeout > self.timeout + MAX_FEEDBACK_DELAY
        {
            self.update_longest_pause(now, timeout - self.timeout);
        }
        // It rises at once and falls slowly, so a link that stalls often gets a longer one.
        self.timeout = match self.progress_at {
            _ if timeout > MAX_TIMEOUT => self.timeout,
            Some(at) if self.timeout > timeout => {
                let weight = (now - at).as_secs_f64().clamp(0.01, 1.0);
                self.timeout - (self.timeout - timeout).mul_f64(weight)
            }
            _ => timeout,
        };
        if !self.is_up()
            && self.progress_at.is_some()
            && !self.follows_pause(now)
            && now - self.failed_at < self.timeout + MAX_BURST_DURATION
        {
            self.extra_count = (self.extra_count + EXTRA_COUNT_STEP).min(MAX_EXTRA_COUNT);
        } else if now - self.overdue_at > EXTRA_COUNT_HOLD {
            self.extra_count = 0;
        }
        self.progress_at = Some(now);
        self.state = State::Responsive;
        self.peer_active_at = Timestamp::MAX;
    }

    /// Suspects or fails the path if a deadline has passed, and returns whether it did.
    pub(crate) fn check_deadline(&mut self, now: Timestamp) -> bool {
        let has_expired = now >= self.get_deadline();
        while now >= self.get_deadline() {
            self.overdue_at = now;
            self.state = match self.state {
                State::Responsive => State::Overdue,
                State::Overdue => State::Unresponsive,
                State::Unresponsive => {
                    self.failed_at = now;
                    State::Silent
                }
                State::Silent | State::Down => State::Down,
            };
        }
        has_expired
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        match self.state {
            State::Responsive => self.get_suspicion_time(),
            State::Overdue => {
                let silence = MIN_SILENCE + self.extra_count * OVERDUE_PING_INTERVAL;
                self.get_overdue_time(self.get_failure_count() - 1, silence)
            }
            State::Unresponsive => self.get_failure_time(self.get_pause_allowance()),
            State::Silent => {
                self.get_failure_time(MAX_COMMON_SILENCE.max(self.get_pause_allowance()))
            }
            State::Down => Timestamp::MAX,
        }
    }

    /// Starts the backoff of a failed path's pings again.
    pub(crate) fn reset_backoff(&mut self, now: Timestamp) {
        self.failed_at = now;
    }

    /// When the next ping is due.
    pub(crate) fn get_ping_time(&self) -> Timestamp {
        let Some(sent_at) = self.sent_at else { return Timestamp::ZERO };
        let due_at = if self.has_deferred_ping { sent_at } else { self.compute_ping_time(sent_at) };
        if self.is_throttled { due_at.max(sent_at + THROTTLED_PING_INTERVAL) } else { due_at }
    }

    /// When a ping must follow the packet that left at `sent_at`.
    fn compute_ping_time(&self, sent_at: Timestamp) -> Timestamp {
        if !self.is_up() {
            let outage = sent_at - self.failed_at;
            let limit = match self.keepalive {
                None if outage > PASSIVE_RETRY_LIMIT => return Timestamp::MAX,
                Some(keepalive) if keepalive > 4 * MAX_RETRY_INTERVAL => keepalive,
                _ => MAX_RETRY_INTERVAL,
            };
            return sent_at + (outage / 8).clamp(10 * ENTRY_SPACING, limit);
        }
        let keepalive_at = self.keepalive.map_or(Timestamp::MAX, |keepalive| sent_at + keepalive);
        let interval = match (self.outstanding.len() < self.get_failure_count(), self.is_suspect())
        {
            (true, _) => OVERDUE_PING_INTERVAL,
            (false, true) => SILENT_PING_INTERVAL,
            (false, false) => return keepalive_at,
        };
        keepalive_at.min(self.get_overdue_time(0, Duration::ZERO).max(sent_at + interval))
    }

    /// For how long feedback may be overdue before the path fails, unless another path answers.
    fn get_pause_allowance(&self) -> Duration {
        let max_allowance = MAX_PAUSE_SILENCE.saturating_sub(self.timeout);
        self.get_max_pause().min(max_allowance).max(MAX_NORMAL_PAUSE)
    }

    fn update_longest_pause(&mut self, now: Timestamp, duration: Duration) {
        let longest = self.longest_pause.map_or(duration, |(longest, _)| longest.max(duration));
        if 2 * duration >= longest {
            self.longest_pause = Some((longest, now));
        }
    }

    /// The packets that were held back leave as a burst, whose queue lasts up to as long again.
    fn start_pause_effect(&mut self, now: Timestamp, duration: Duration) {
        let until = now + self.timeout + duration.min(MAX_NORMAL_PAUSE);
        self.pause_effect_until = self.pause_effect_until.max(until);
    }

    /// After a common silence, a faster path's feedback leaves the peer up to half a timeout earlier.
    /// Repeated holds let single answers pass on any path, so there the evidence must outlast one.
    fn get_failure_time(&self, allowance: Duration) -> Timestamp {
        let margin =
            self.timeout / 2 + self.longest_pause.map_or(Duration::ZERO, |_| MAX_NORMAL_PAUSE);
        (self.get_suspicion_time() + allowance).min(self.peer_active_at + margin)
    }

    fn get_suspicion_time(&self) -> Timestamp {
        self.get_overdue_time(0, MAX_FEEDBACK_DELAY + ENTRY_SPACING)
    }

    fn get_failure_count(&self) -> usize {
        FAILURE_COUNT + self.extra_count as usize
    }

    fn get_overdue_time(&self, index: usize, silence: Duration) -> Timestamp {
        self.outstanding.get(index).map_or(Timestamp::MAX, |&(_, sent_at)| {
            let silence = silence + self.timeout / 8;
            let allowance = if self.is_throttled { SATURATION_ALLOWANCE } else { Duration::ZERO };
            (sent_at + self.timeout).max(self.progress_at.unwrap_or_default() + silence) + allowance
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends every 5 ms without feedback, and returns the milliseconds until the path fails.
    fn measure_failure_millis(liveness: &mut Liveness, now: &mut Timestamp) -> u128 {
        let started_at = *now;
        liveness.record_progress(*now, u64::MAX, 0.020, 0.0);
        while liveness.is_up() {
            liveness.record_sent(*now, 1);
            *now += Duration::from_millis(5);
            liveness.check_deadline(*now);
        }
        (*now - started_at).as_millis()
    }

    #[test]
    fn only_recent_short_failures_delay_the_next_one() {
        let mut now = Timestamp::ZERO;
        let mut liveness = Liveness::new(now);
        let times = [0, 5000, 100, 100, 100, 100, 20_000].map(|outage_millis| {
            now += Duration::from_millis(outage_millis);
            measure_failure_millis(&mut liveness, &mut now)
        });
        assert_eq!(times, [155, 155, 155, 165, 215, 215, 155]);
    }

    #[test]
    fn recent_pause_of_the_peer_postpones_the_failure_to_at_most_a_second() {
        for (pause_millis, age_seconds, expected_millis) in
            [(5, 0, 155), (20, 0, 295), (500, 0, 950), (500, 601, 155)]
        {
            let (mut liveness, mut now) = (Liveness::new(Timestamp::ZERO), Timestamp::ZERO);
            liveness.record_peer_pause(now, Duration::from_millis(pause_millis));
            now += Duration::from_secs(age_seconds);
            assert_eq!(measure_failure_millis(&mut liveness, &mut now), expected_millis);
        }
    }

    #[test]
    fn path_fails_early_only_if_the_peer_answers_on_another() {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        // The peer's answers on other paths end at the first time.
        for (active_millis, expected_millis) in [(0, 505), (45, 505), (1000, 85)] {
            let mut liveness = Liveness::new(make_time(0));
            liveness.record_progress(make_time(0), 0, 0.020, 0.0);
            let failure_millis = (0..1000).step_by(5).find(|&millis| {
                liveness.record_sent(make_time(millis), 1);
                liveness.record_peer_activity(make_time(millis.min(active_millis)));
                liveness.check_deadline(make_time(millis));
                liveness.get_state(make_time(millis)) != PathState::Up
            });
            assert_eq!(failure_millis, Some(expected_millis));
        }
    }

    #[test]
    fn only_a_silence_with_late_packets_counts_as_a_pause() {
        for (rtt, expects_pause) in [(0.020, false), (0.080, true)] {
            let (mut liveness, now) =
                (Liveness::new(Timestamp::ZERO), Timestamp::from_nanos(80_000_000));
            liveness.record_progress(Timestamp::ZERO, 0, 0.020, 0.0);
            liveness.record_sent(Timestamp::ZERO, 1);
            liveness.check_deadline(now);
            liveness.record_progress(now, 1, rtt, 0.0);
            assert_eq!(liveness.longest_pause.is_some(), expects_pause);
            liveness.record_progress(now + 2 * PAUSE_MEMORY, 2, 0.020, 0.0);
            assert_eq!(liveness.longest_pause, None);
        }
    }

    #[test]
    fn feedback_from_a_paused_peer_does_not_delay_the_detection_of_its_next_failure() {
        let mut now = Timestamp::ZERO;
        let mut liveness = Liveness::new(now);
        liveness.record_progress(now, 1, 0.020, 0.0);
        now += Duration::from_secs(40);
        liveness.record_progress(now, 2, 40.0, 0.0);
        for sequence in 3..23 {
            liveness.record_sent(now, sequence);
            now += Duration::from_millis(10);
            liveness.check_deadline(now);
        }
        assert!(!liveness.is_up());
    }
}

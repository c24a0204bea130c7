//! A paired test of two hubs: equal probes cross both, on one uplink, to one connector and back. A
//! lossy uplink or connector affects both alike, so a difference is the fault of a hub
//! (`journal/degraded-hubs.md`).

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_proxy::HubProbe;
use nestgate_wire::{GatewayId, Impairment, Timestamp};

/// The time between two pairs of probes, plus a 32nd of the RTT. They take under 160 kbit/s,
/// and up to four times that while only the tested hub loses them.
const PAIR_INTERVAL: Duration = Duration::from_millis(9);
/// Its limit. On a long path, the pairs of the first round trip must suffice for a verdict.
const MAX_PAIR_INTERVAL: Duration = Duration::from_millis(11);
/// A probe is lost if its echo takes this much longer than 5/4 of the RTT, or if one that has left
/// this much later has returned through the same hub.
const ECHO_MARGIN: Duration = Duration::from_millis(60);
/// Each lost probe of the reference excuses this many of the tested hub.
const LOSS_RATIO: u32 = 5;
/// Further consecutive losses count only once their run has outlasted `MAX_PAUSE`, so that one pause
/// of the hub is no finding. Shared hosts hold packets for up to 160 ms.
const MAX_COUNTED_RUN_LENGTH: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_millis(250);
/// The test ends when the reference has lost this many probes: the fault is then elsewhere.
const MAX_REFERENCE_LOST_COUNT: u32 = 4;
/// It also ends after this many pairs, and `PAIRS_PER_LOSS` more for each loss of the tested hub.
/// It thus continues to a verdict where the round trip loses over 3%.
const MIN_PAIR_COUNT: u32 = 50;
const PAIRS_PER_LOSS: u32 = 30;
/// One large pair leaves per RTT and `LARGE_INTERVAL`, until one crosses the tested hub.
const LARGE_INTERVAL: Duration = Duration::from_millis(30);
/// The uplink limits the size of packets if both hubs have lost all of at least this many large pairs.
const MIN_SIZE_LIMIT_COUNT: u32 = 3;

const TESTED: usize = 0;
const REFERENCE: usize = 1;

/// The losses from which the tested hub counts as impaired.
#[derive(Clone, Copy)]
struct LossThresholds {
    /// Small probes, beyond those that `LOSS_RATIO` excuses.
    small_count: u32,
    large_count: u32,
}

impl LossThresholds {
    /// With equal hubs on a lossy uplink, chance gives `small_count` in about one test of 1,000.
    /// `large_count` pairs outlast the adaptation of an uplink to a smaller MTU.
    const INDEPENDENT: Self = Self { small_count: 10, large_count: 6 };
    /// Half of that, after another shop has found the same hub impaired.
    const CONFIRMING: Self = Self { small_count: 5, large_count: 3 };
}

/// What a test has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Impaired(Impairment),
    /// The tested hub is no worse than the reference.
    Equal,
}

pub(super) struct PairedProbe {
    /// The tested hub and the reference.
    hubs: [GatewayId; 2],
    next_number: u32,
    next_pair_at: Timestamp,
    next_large_at: Timestamp,
    /// The pairs without a result, up to the one before `next_number`.
    pending: VecDeque<Pair>,
    /// For each hub: when the newest probe that has returned was sent.
    echoed_until: [Timestamp; 2],
    small: Counts,
    large: Counts,
    loss_run: Option<LossRun>,
    /// Whether another shop has just found the tested hub impaired.
    pub(super) is_confirming: bool,
    /// How much longer an echo may take because the tested hub has recently paused.
    pub(super) pause_margin: Duration,
}

/// The latest consecutive losses of small probes through the tested hub.
struct LossRun {
    started_at: Timestamp,
    length: u32,
    counted_length: u32,
}

impl LossRun {
    /// Adds a loss at `lost_at`, and returns how many more losses of the run count.
    fn add_loss(&mut self, lost_at: Timestamp) -> u32 {
        self.length += 1;
        if self.length > MAX_COUNTED_RUN_LENGTH && lost_at - self.started_at <= MAX_PAUSE {
            return 0;
        }
        self.length - std::mem::replace(&mut self.counted_length, self.length)
    }
}

struct Pair {
    sent_at: Timestamp,
    expires_at: Timestamp,
    is_large: bool,
    is_echoed: [bool; 2],
}

#[derive(Default)]
struct Counts {
    pair_count: u32,
    lost_counts: [u32; 2],
}

impl PairedProbe {
    /// Starts a test. `first_number` distinguishes its probes from those of earlier tests.
    pub(super) fn new(tested: GatewayId, reference: GatewayId, first_number: u32) -> Self {
        Self {
            hubs: [tested, reference],
            next_number: first_number,
            next_pair_at: Timestamp::ZERO,
            next_large_at: Timestamp::ZERO,
            pending: VecDeque::new(),
            echoed_until: Default::default(),
            small: Counts::default(),
            large: Counts::default(),
            loss_run: None,
            is_confirming: false,
            pause_margin: Duration::ZERO,
        }
    }

    pub(super) fn get_tested_hub(&self) -> GatewayId {
        self.hubs[TESTED]
    }

    pub(super) fn get_reference_hub(&self) -> GatewayId {
        self.hubs[REFERENCE]
    }

    /// Whether the losses of the reference have ended the test.
    pub(super) fn has_lossy_reference(&self) -> bool {
        self.small.lost_counts[REFERENCE] >= MAX_REFERENCE_LOST_COUNT
    }

    /// Whether the reference has shown that it no longer has `impairment`.
    pub(super) fn has_reference_passed(&self, impairment: Impairment) -> bool {
        let Counts { pair_count, lost_counts } = match impairment {
            Impairment::HubDropsLargePackets => &self.large,
            _ => &self.small,
        };
        *pair_count > 0 && lost_counts[REFERENCE] * LOSS_RATIO < *pair_count
    }

    /// Whether the tested hub has lost many probes before its latest echo, which a cut does not explain.
    pub(super) fn has_scattered_losses(&self) -> bool {
        let run_length = self.loss_run.as_ref().map_or(0, |run| run.counted_length);
        self.small.lost_counts[TESTED] >= run_length + LossThresholds::CONFIRMING.small_count
    }

    /// Whether both hubs together have lost half of the probes, which no usable uplink explains.
    pub(super) fn has_heavy_loss(&self) -> bool {
        self.small.lost_counts.iter().sum::<u32>() >= self.small.pair_count
    }

    /// Whether only the tested hub has lost probes so far, and more than one.
    pub(super) fn is_loss_one_sided(&self) -> bool {
        matches!(self.small.lost_counts, [(2..), 0])
    }

    /// Gives the pending echoes `duration` more.
    pub(super) fn extend_timeouts(&mut self, duration: Duration) {
        self.pending.iter_mut().for_each(|pair| pair.expires_at += duration);
    }

    /// When the next pair is due.
    pub(super) fn poll_timeout(&self) -> Timestamp {
        self.next_pair_at
    }

    /// Returns the probes that are due. That of the tested hub leaves first, so that a full queue
    /// on the uplink drops the other.
    pub(super) fn poll_pair(&mut self, now: Timestamp, rtt: Duration) -> Option<[HubProbe; 2]> {
        if now < self.next_pair_at {
            return None;
        }
        let [tested_count, reference_count] = self.small.lost_counts;
        let speedup = match [tested_count + u32::from(self.is_confirming), reference_count] {
            [1, 0] => 2,
            [(2..), 0] => 4,
            _ => 1,
        };
        self.next_pair_at = now + ((PAIR_INTERVAL + rtt / 32) / speedup).min(MAX_PAIR_INTERVAL);
        let is_large = now >= self.next_large_at
            && self.large.pair_count < LossThresholds::INDEPENDENT.large_count;
        if is_large {
            self.next_large_at = now + LARGE_INTERVAL + rtt;
        }
        let expires_at = now + rtt * 5 / 4 + ECHO_MARGIN + self.pause_margin;
        self.pending.push_back(Pair { sent_at: now, expires_at, is_large, is_echoed: [false; 2] });
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        Some(self.hubs.map(|hub| HubProbe { hub, number, is_large }))
    }

    pub(super) fn handle_echo(&mut self, probe: HubProbe) {
        let age = self.next_number.wrapping_sub(probe.number) as usize;
        let pair =
            self.pending.len().checked_sub(age).and_then(|index| self.pending.get_mut(index));
        if let Some((pair, hub)) = pair.zip(self.hubs.iter().position(|&hub| hub == probe.hub)) {
            pair.is_echoed[hub] = true;
            self.echoed_until[hub] = self.echoed_until[hub].max(pair.sent_at);
            if pair.is_large && hub == TESTED {
                self.next_large_at = Timestamp::MAX;
            }
        }
    }

    /// Returns the verdict, once there is one.
    pub(super) fn poll_verdict(&mut self, now: Timestamp) -> Option<Verdict> {
        let thresholds = if self.is_confirming {
            LossThresholds::CONFIRMING
        } else {
            LossThresholds::INDEPENDENT
        };
        let echoed_until = self.echoed_until[TESTED].min(self.echoed_until[REFERENCE]);
        let has_result =
            |pair: &mut Pair| now >= pair.expires_at || echoed_until >= pair.sent_at + ECHO_MARGIN;
        while let Some(pair) = self.pending.pop_front_if(has_result) {
            let counts = if pair.is_large { &mut self.large } else { &mut self.small };
            counts.pair_count += 1;
            if pair.is_echoed[TESTED] {
                self.loss_run = None;
            } else if pair.is_large {
                counts.lost_counts[TESTED] += 1;
            } else {
                let new_run = LossRun { started_at: pair.expires_at, length: 0, counted_length: 0 };
                counts.lost_counts[TESTED] +=
                    self.loss_run.get_or_insert(new_run).add_loss(pair.expires_at);
            }
            counts.lost_counts[REFERENCE] += u32::from(!pair.is_echoed[REFERENCE]);
        }
        let [tested_count, reference_count] = self.small.lost_counts;
        let drops_large = self.large.lost_counts[TESTED] == self.large.pair_count
            && self.large.lost_counts[REFERENCE] <= 1;
        let is_complete = self.small.pair_count >= MIN_PAIR_COUNT + PAIRS_PER_LOSS * tested_count;
        if tested_count >= thresholds.small_count + LOSS_RATIO * reference_count {
            // Probes through the active hub share their packets, and so exceed a lower size limit.
            let is_size_limited = self.large.pair_count >= MIN_SIZE_LIMIT_COUNT
                && self.large.lost_counts == [self.large.pair_count; 2];
            Some(if is_size_limited {
                Verdict::Equal
            } else {
                Verdict::Impaired(Impairment::HubLossy)
            })
        } else if drops_large && self.large.pair_count >= thresholds.large_count {
            Some(Verdict::Impaired(Impairment::HubDropsLargePackets))
        } else {
            (self.has_lossy_reference() || (is_complete && !drops_large)).then_some(Verdict::Equal)
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const TESTED_HUB: GatewayId = GatewayId(1);

    /// Returns the verdict and its time in milliseconds, on an uplink with an RTT of 20 ms.
    fn run_test(mut is_lost: impl FnMut(HubProbe) -> bool) -> (Verdict, u64) {
        let mut test = PairedProbe::new(TESTED_HUB, GatewayId(2), u32::MAX - 20);
        loop {
            let now = test.poll_timeout();
            let pair = test.poll_pair(now, Duration::from_millis(20)).unwrap();
            pair.into_iter()
                .filter(|&probe| !is_lost(probe))
                .for_each(|echo| test.handle_echo(echo));
            if let Some(verdict) = test.poll_verdict(now) {
                return (verdict, now.as_micros() / 1000);
            }
        }
    }

    #[test]
    fn faults_of_the_tested_hub_are_named_in_time() {
        let (verdict, millis) =
            run_test(|probe| probe.hub == TESTED_HUB && probe.number.is_multiple_of(3));
        assert_eq!((verdict, millis < 600), (Verdict::Impaired(Impairment::HubLossy), true));
        let (verdict, millis) = run_test(|probe| probe.hub == TESTED_HUB);
        assert_eq!((verdict, millis < 400), (Verdict::Impaired(Impairment::HubLossy), true));
        let (verdict, millis) = run_test(|probe| probe.hub == TESTED_HUB && probe.is_large);
        let expected = Verdict::Impaired(Impairment::HubDropsLargePackets);
        assert_eq!((verdict, millis < 600), (expected, true));
    }

    #[test]
    fn faults_of_the_uplink_are_not_attributed_to_the_hub() {
        assert_eq!(run_test(|probe| probe.is_large).0, Verdict::Equal);
        let is_too_large = |probe: HubProbe| {
            probe.is_large || (probe.hub == TESTED_HUB && probe.number.is_multiple_of(4))
        };
        assert_eq!(run_test(is_too_large).0, Verdict::Equal);
        let mut rng = StdRng::seed_from_u64(1);
        for loss in [0.0, 0.02, 0.06, 0.2, 0.5, 1.0] {
            let verdicts = (0..2000).map(|_| run_test(|_| rng.random_bool(loss)).0);
            let false_count = verdicts.filter(|&verdict| verdict != Verdict::Equal).count();
            assert!(false_count <= 6, "{false_count} false verdicts at a loss of {loss}");
        }
    }

    #[test]
    fn late_echoes_within_the_pause_margin_are_no_loss() {
        for (margin_millis, expected) in
            [(0, Verdict::Impaired(Impairment::HubLossy)), (500, Verdict::Equal)]
        {
            let mut test = PairedProbe::new(TESTED_HUB, GatewayId(2), 0);
            test.pause_margin = Duration::from_millis(margin_millis);
            let (mut held, release_at) = (Vec::new(), Timestamp::ZERO + Duration::from_millis(500));
            let verdict = std::iter::repeat(()).find_map(|()| {
                let now = test.poll_timeout();
                held.extend(test.poll_pair(now, Duration::from_millis(20)).unwrap());
                let echoes = held.extract_if(.., |it| it.hub != TESTED_HUB || now >= release_at);
                echoes.for_each(|echo| test.handle_echo(echo));
                test.poll_verdict(now)
            });
            assert_eq!(verdict, Some(expected));
        }
    }

    #[test]
    fn one_pause_of_the_tested_hub_is_no_loss() {
        let is_paused = |probe: HubProbe| probe.hub == TESTED_HUB && probe.number < 15;
        assert_eq!(run_test(is_paused).0, Verdict::Equal);
    }
}

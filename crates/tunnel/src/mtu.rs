//! Path MTU discovery without ICMP, after RFC 8899. Sizes are UDP payload bytes.

use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::packet::MIN_UDP_PAYLOAD;

/// The size that a new path assumes and then tests (RFC 8899's `BASE_PLPMTU`, as for QUIC).
const BASE_SIZE: usize = 1200;
/// The size while a probe of the present one is overdue. It fits the 576 bytes of RFC 791.
const SAFE_SIZE: usize = 548;
/// What replaces a size that has failed.
const FALLBACK_SIZES: [usize; 2] = [BASE_SIZE, SAFE_SIZE];
/// Unanswered probes after which a size counts as too large (RFC 8899's `MAX_PROBES`). If a
/// size up to `BASE_SIZE` is in use, loss is the likelier cause, so more leave in the same time.
const MAX_PROBES: u8 = 3;
const MAX_BASE_PROBES: u8 = 5;
/// If so many large packets in a row are unreported, the size is suspect before its first probe.
const MIN_SUSPECT_COUNT: u32 = 32;
/// The search ends when its bounds are this close.
const RESOLUTION: usize = 8;
/// The time until a path below the maximum is searched again. Below its expected size it starts at
/// the minimum and doubles, because heavy loss or a pause also leads there.
const MIN_RAISE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RAISE_INTERVAL: Duration = Duration::from_secs(300);

pub(crate) struct MtuSearch {
    ceiling: usize,
    /// Whether that is the expected size, and not `BASE_SIZE`. A leg with less cuts every full packet of
    /// a shop in two.
    expects_ceiling: bool,
    confirmed: usize,
    /// Whether a probe of `confirmed` or of its predecessor is overdue, or many packets are.
    is_suspect: bool,
    /// The smallest size that is known to be too large.
    too_large: usize,
    probe: Option<Probe>,
    next_probe_at: Timestamp,
    /// When `too_large` is tested again, and the time from then to the next test.
    raise_at: Option<Timestamp>,
    raise_interval: Duration,
    unconfirmed: Option<UnconfirmedPackets>,
    /// The size of an unreported packet, until one as large is reported.
    missing_size: Option<usize>,
    /// The sequence number and size of each probe that no report has covered.
    unreported_probes: Vec<(u64, usize)>,
    lost_probe_count: u32,
}

/// A size under test.
#[derive(Clone, Copy)]
struct Probe {
    size: usize,
    sent_count: u8,
    max_count: u8,
}

impl Probe {
    fn for_larger_size(size: usize) -> Self {
        Self { size, sent_count: 0, max_count: MAX_PROBES }
    }

    fn for_present_size(size: usize) -> Self {
        let max_count = if size > BASE_SIZE { MAX_PROBES } else { MAX_BASE_PROBES };
        Self { size, sent_count: 0, max_count }
    }
}

/// The large packets sent since one of `max_size` was reported.
struct UnconfirmedPackets {
    max_size: usize,
    first_sent_at: Timestamp,
    /// Those sent since a packet of nearly that size was reported.
    sent_count: u32,
}

impl MtuSearch {
    pub(crate) fn new(ceiling: usize, expects_ceiling: bool) -> Self {
        Self {
            ceiling,
            expects_ceiling,
            confirmed: BASE_SIZE,
            is_suspect: false,
            too_large: ceiling + 1,
            probe: Some(Probe::for_present_size(BASE_SIZE)),
            next_probe_at: Timestamp::ZERO,
            raise_at: None,
            raise_interval: MIN_RAISE_INTERVAL,
            unconfirmed: None,
            missing_size: None,
            unreported_probes: Vec::new(),
            lost_probe_count: 0,
        }
    }

    /// Discards all results.
    pub(crate) fn restart(&mut self, ceiling: usize) {
        *self = Self {
            lost_probe_count: self.lost_probe_count,
            ..Self::new(ceiling, self.expects_ceiling)
        };
    }

    pub(crate) fn get_size(&self) -> usize {
        if self.is_suspect { SAFE_SIZE.min(self.confirmed) } else { self.confirmed }
    }

    pub(crate) fn is_below_base_size(&self) -> bool {
        self.get_size() < BASE_SIZE
    }

    /// Without `can_raise`, only the size in use is tested.
    pub(crate) fn get_probe_time(&self, can_raise: bool) -> Timestamp {
        if can_raise || self.probe.is_some() { self.next_probe_at } else { Timestamp::MAX }
    }

    /// Returns the size of a probe that is due. Its feedback takes at most `timeout`.
    pub(crate) fn poll_probe(
        &mut self,
        now: Timestamp,
        timeout: Duration,
        can_raise: bool,
    ) -> Option<usize> {
        if now < self.next_probe_at {
            return None;
        }
        if let Some(probe) = self.probe.take_if(|probe| probe.sent_count == probe.max_count) {
            self.record_failure(probe.size);
        }
        if can_raise && self.probe.is_none() {
            self.probe = self.select_larger_size(now).map(Probe::for_larger_size);
        }
        let probe = self.probe.as_mut()?;
        self.is_suspect |= probe.sent_count > 0 && probe.size <= self.confirmed;
        probe.sent_count += 1;
        // The probes between the first and the last share one timeout.
        let max_count = probe.max_count;
        let divisor = if (2..max_count).contains(&probe.sent_count) { max_count - 2 } else { 1 };
        self.next_probe_at = now + timeout / divisor.into();
        Some(probe.size)
    }

    pub(crate) fn record_sent_probe(&mut self, sequence: u64, size: usize) {
        self.unreported_probes.push((sequence, size));
    }

    /// Takes the highest `sequence` and the largest size in a report. Returns the number of all
    /// lost probes, modulo 2^32. Their loss says nothing about smaller packets.
    pub(crate) fn count_lost_probes(&mut self, sequence: u64, max_size: usize) -> u32 {
        let reported = self.unreported_probes.extract_if(.., |probe| probe.0 <= sequence);
        let lost_count = reported.filter(|probe| probe.1 > max_size).count();
        self.lost_probe_count = self.lost_probe_count.wrapping_add(lost_count as u32);
        self.lost_probe_count
    }

    /// Records a sent packet that is no probe.
    pub(crate) fn record_sent(&mut self, now: Timestamp, size: usize) {
        if size > MIN_UDP_PAYLOAD {
            let unconfirmed = self.unconfirmed.get_or_insert(UnconfirmedPackets {
                max_size: size,
                first_sent_at: now,
                sent_count: 0,
            });
            unconfirmed.max_size = unconfirmed.max_size.max(size);
            unconfirmed.sent_count = unconfirmed.sent_count.saturating_add(1);
        }
    }

    /// Takes the largest size in a report. If large packets stay unreported for over a timeout while
    /// small ones pass, the confirmed size is tested again. For packets under three quarters of
    /// that size, which can be rare, it must happen twice.
    ///
    /// The peer has read what was sent until `reported_at`. Later packets may wait in its host.
    pub(crate) fn handle_feedback(
        &mut self,
        now: Timestamp,
        max_size: usize,
        (reported_at, timeout): (Timestamp, Duration),
    ) {
        if let Some(Probe { size, .. }) = self.probe.take_if(|probe| max_size >= probe.size) {
            self.confirmed = self.confirmed.max(size);
            self.is_suspect = false;
            if size == self.too_large {
                self.too_large = self.ceiling + 1;
            }
            self.next_probe_at = now;
        }
        self.missing_size.take_if(|size| max_size >= *size);
        self.unconfirmed.take_if(|unconfirmed| max_size >= unconfirmed.max_size);
        if let Some(unconfirmed) =
            self.unconfirmed.as_mut().filter(|it| 4 * max_size > 3 * it.max_size)
        {
            unconfirmed.sent_count = 0;
        }
        let missing = self.unconfirmed.take_if(|it| {
            now - it.first_sent_at > timeout * 5 / 4 && reported_at >= it.first_sent_at
        });
        // A packet from before a fall of the MTU says nothing about the present size.
        if let Some(UnconfirmedPackets { max_size: size, sent_count, .. }) = missing
            && size <= self.confirmed
            && (self.missing_size.replace(size).is_some() || 4 * size > 3 * self.confirmed)
            && self.probe.is_none_or(|probe| probe.size > self.confirmed)
        {
            self.probe = Some(Probe::for_present_size(self.confirmed));
            self.next_probe_at = now;
            self.is_suspect |= sent_count >= MIN_SUSPECT_COUNT;
        }
    }

    fn record_failure(&mut self, size: usize) {
        self.too_large = size;
        if size <= self.confirmed {
            let fallback = FALLBACK_SIZES.into_iter().find(|it| *it < size);
            self.confirmed = fallback.unwrap_or(MIN_UDP_PAYLOAD);
            self.probe = fallback.map(Probe::for_present_size);
        } else if size == self.ceiling {
            // The MTU may have fallen since the latest test.
            self.probe = Some(Probe::for_present_size(self.confirmed));
        }
    }

    /// Returns the next size of the search, or sets the time of the next search.
    fn select_larger_size(&mut self, now: Timestamp) -> Option<usize> {
        if self.confirmed < self.ceiling && self.too_large > self.ceiling {
            return Some(self.ceiling);
        }
        if self.too_large - self.confirmed > RESOLUTION {
            return Some(self.confirmed.midpoint(self.too_large));
        }
        let is_small = self.confirmed < if self.expects_ceiling { self.ceiling } else { BASE_SIZE };
        if !is_small {
            self.raise_interval = MIN_RAISE_INTERVAL;
        }
        if self.confirmed == self.ceiling {
            (self.raise_at, self.next_probe_at) = (None, Timestamp::MAX);
            return None;
        }
        if self.raise_at.take_if(|at| now >= *at).is_some() {
            self.raise_interval = (2 * self.raise_interval).min(MAX_RAISE_INTERVAL);
            return Some(self.too_large);
        }
        let raise_at = now + if is_small { self.raise_interval } else { MAX_RAISE_INTERVAL };
        self.next_probe_at = *self.raise_at.insert(raise_at.min(self.raise_at.unwrap_or(raise_at)));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(50);

    /// Returns the number of probes. A path that `has_traffic` sends packets of its full size.
    fn run_path(
        search: &mut MtuSearch,
        now: &mut Timestamp,
        (limit, duration_s): (usize, u32),
        has_traffic: bool,
    ) -> usize {
        let probes = (0..duration_s * 20).filter_map(|_| {
            let probe = search.poll_probe(*now, TIMEOUT, has_traffic);
            let size = if has_traffic { search.get_size() } else { 0 };
            search.record_sent(*now, size);
            *now += TIMEOUT;
            let sizes = [size, 100].into_iter().chain(probe);
            search.handle_feedback(
                *now,
                sizes.filter(|&it| it <= limit).max().unwrap(),
                (*now, TIMEOUT),
            );
            probe
        });
        probes.count()
    }

    #[test]
    fn search_follows_a_black_hole_and_its_repair() {
        let (mut search, mut now) = (MtuSearch::new(1472, false), Timestamp::ZERO);
        let steps = [(1464, 2), (1252, 3), (1472, 310), (1172, 3), (228, 3), (600, 10), (1472, 20)];
        for (limit, duration_s) in steps {
            run_path(&mut search, &mut now, (limit, duration_s), true);
            assert!((limit - RESOLUTION..=limit).contains(&search.get_size()), "limit {limit}");
        }
    }

    #[test]
    fn leg_soon_repeats_a_search_that_lost_its_first_probes() {
        let (mut search, mut now) = (MtuSearch::new(1472, true), Timestamp::ZERO);
        let sizes = [(1471, 1), (1472, 2)].map(|step| {
            run_path(&mut search, &mut now, step, true);
            search.get_size()
        });
        assert_eq!(sizes, [1467, 1472]);
    }

    #[test]
    fn overdue_probe_lowers_the_size_until_another_is_reported() {
        let mut search = MtuSearch::new(1472, false);
        let sizes = [0, 1].map(|count| {
            search.poll_probe(Timestamp::ZERO + count * TIMEOUT, TIMEOUT, false);
            search.get_size()
        });
        search.handle_feedback(
            Timestamp::ZERO + 2 * TIMEOUT,
            BASE_SIZE,
            (Timestamp::ZERO, TIMEOUT),
        );
        assert_eq!((sizes, search.get_size()), ([BASE_SIZE, SAFE_SIZE], BASE_SIZE));
    }

    #[test]
    fn many_unreported_packets_lower_the_size_before_a_probe_is_overdue() {
        for (sent_count, reported_size, expected) in
            [(31, 100, BASE_SIZE), (32, 100, SAFE_SIZE), (32, 1100, BASE_SIZE)]
        {
            let mut search = MtuSearch::new(BASE_SIZE, false);
            search.handle_feedback(Timestamp::ZERO, BASE_SIZE, (Timestamp::ZERO, TIMEOUT));
            (0..sent_count).for_each(|_| search.record_sent(Timestamp::ZERO, BASE_SIZE));
            search.handle_feedback(
                Timestamp::ZERO + 2 * TIMEOUT,
                reported_size,
                (Timestamp::ZERO, TIMEOUT),
            );
            assert_eq!(search.get_size(), expected);
        }
    }

    #[test]
    fn packets_that_wait_in_the_peers_host_do_not_lower_the_size() {
        let (mut search, sent_at) = (MtuSearch::new(BASE_SIZE, false), Timestamp::ZERO + TIMEOUT);
        search.handle_feedback(sent_at, BASE_SIZE, (sent_at, TIMEOUT));
        (0..100).for_each(|_| search.record_sent(sent_at, BASE_SIZE));
        let sizes = [Timestamp::ZERO, sent_at + TIMEOUT].map(|reported_at| {
            search.handle_feedback(sent_at + 4 * TIMEOUT, SAFE_SIZE, (reported_at, TIMEOUT));
            search.get_size()
        });
        assert_eq!(sizes, [BASE_SIZE, SAFE_SIZE]);
    }

    #[test]
    fn only_probes_above_the_reported_size_count_as_lost() {
        let mut search = MtuSearch::new(1472, false);
        for (sequence, size) in [(2, 1472), (4, 1472), (6, 1336)] {
            search.record_sent_probe(sequence, size);
        }
        let reports = [(1, 100), (3, 100), (6, 1336), (9, 100)];
        assert_eq!(reports.map(|(it, size)| search.count_lost_probes(it, size)), [0, 1, 2, 2]);
    }

    #[test]
    fn idle_path_only_finds_a_size_that_its_peer_can_join() {
        for (limit, expected) in [(1472, (1200, 1)), (1172, (548, 6)), (300, (228, 10))] {
            let (mut search, mut now) = (MtuSearch::new(1472, false), Timestamp::ZERO);
            let probe_count = run_path(&mut search, &mut now, (limit, 600), false);
            assert_eq!((search.get_size(), probe_count), expected);
        }
    }
}

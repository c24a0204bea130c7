//! Path MTU discovery without ICMP, after RFC 8899. Sizes are UDP payload bytes.

use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::packet::MIN_UDP_PAYLOAD;

/// Unanswered probes after which a size counts as too large (RFC 8899's `MAX_PROBES`).
const MAX_PROBES: u8 = 3;
/// The search ends when its bounds are this close.
const RESOLUTION: usize = 8;
/// The time until a path below the maximum is searched again.
const RAISE_INTERVAL: Duration = Duration::from_secs(300);

pub(crate) struct MtuSearch {
    ceiling: usize,
    confirmed: usize,
    /// The smallest size that is known to be too large.
    too_large: usize,
    probe: Option<Probe>,
    next_probe_at: Timestamp,
    unconfirmed: Option<UnconfirmedPackets>,
}

/// A size under test.
#[derive(Clone, Copy)]
struct Probe {
    size: usize,
    sent_count: u8,
}

/// The large packets sent since one of `max_size` was reported.
struct UnconfirmedPackets {
    max_size: usize,
    first_sent_at: Timestamp,
}

impl MtuSearch {
    pub(crate) fn new(ceiling: usize) -> Self {
        Self {
            ceiling,
            confirmed: MIN_UDP_PAYLOAD,
            too_large: ceiling + 1,
            probe: None,
            next_probe_at: Timestamp::ZERO,
            unconfirmed: None,
        }
    }

    pub(crate) fn get_size(&self) -> usize {
        self.confirmed
    }

    pub(crate) fn get_probe_time(&self) -> Timestamp {
        self.next_probe_at
    }

    /// Returns the size of a probe that is due. Its feedback takes at most `timeout`.
    pub(crate) fn poll_probe(&mut self, now: Timestamp, timeout: Duration) -> Option<usize> {
        if now < self.next_probe_at {
            return None;
        }
        if let Some(Probe { size, .. }) = self.probe.take_if(|probe| probe.sent_count == MAX_PROBES)
        {
            if size <= self.confirmed {
                self.confirmed = MIN_UDP_PAYLOAD;
            }
            self.too_large = size;
        }
        let size = match self.probe {
            Some(probe) => probe.size,
            None if self.confirmed == self.ceiling => {
                self.next_probe_at = Timestamp::MAX;
                return None;
            }
            None if self.too_large > self.ceiling => self.ceiling,
            None if self.too_large - self.confirmed > RESOLUTION => {
                self.confirmed.midpoint(self.too_large)
            }
            None => {
                self.too_large = self.ceiling + 1;
                self.next_probe_at = now + RAISE_INTERVAL;
                return None;
            }
        };
        self.probe.get_or_insert(Probe { size, sent_count: 0 }).sent_count += 1;
        self.next_probe_at = now + timeout;
        Some(size)
    }

    /// Records a sent packet that is no probe.
    pub(crate) fn record_sent(&mut self, now: Timestamp, size: usize) {
        if size > MIN_UDP_PAYLOAD {
            let unconfirmed = self
                .unconfirmed
                .get_or_insert(UnconfirmedPackets { max_size: size, first_sent_at: now });
            unconfirmed.max_size = unconfirmed.max_size.max(size);
        }
    }

    /// Takes the largest size in a report. If large packets stay unreported for `timeout` while
    /// small ones pass, the confirmed size is tested again.
    pub(crate) fn handle_feedback(&mut self, now: Timestamp, max_size: usize, timeout: Duration) {
        if let Some(Probe { size, .. }) = self.probe.take_if(|probe| max_size >= probe.size) {
            self.confirmed = self.confirmed.max(size);
            self.next_probe_at = now;
        }
        self.unconfirmed.take_if(|unconfirmed| max_size >= unconfirmed.max_size);
        if self
            .unconfirmed
            .take_if(|unconfirmed| now - unconfirmed.first_sent_at > 2 * timeout)
            .is_some()
            && self.probe.is_none_or(|probe| probe.size > self.confirmed)
            && self.confirmed > MIN_UDP_PAYLOAD
        {
            self.probe = Some(Probe { size: self.confirmed, sent_count: 0 });
            self.next_probe_at = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(50);

    fn run_path(search: &mut MtuSearch, now: &mut Timestamp, limit: usize, duration_s: u32) {
        for _ in 0..duration_s * 20 {
            let sizes = [search.poll_probe(*now, TIMEOUT).unwrap_or(0), search.get_size(), 100];
            search.record_sent(*now, search.get_size());
            *now += TIMEOUT;
            let max_size = sizes.into_iter().filter(|&size| size <= limit).max().unwrap();
            search.handle_feedback(*now, max_size, TIMEOUT);
        }
    }

    #[test]
    fn search_follows_a_black_hole_and_its_repair() {
        let (mut search, mut now) = (MtuSearch::new(1472), Timestamp::ZERO);
        for (limit, duration_s) in [(1464, 2), (1252, 3), (1472, 310)] {
            run_path(&mut search, &mut now, limit, duration_s);
            assert!((limit - RESOLUTION..=limit).contains(&search.get_size()), "limit {limit}");
        }
    }
}

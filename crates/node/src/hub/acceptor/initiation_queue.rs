//! The initiations that wait for a key exchange.
//!
//! Anyone with the hub's public key can send one, from any source address. Under load the hub
//! therefore queues only those with a cookie, which proves that the sender receives at its address,
//! as WireGuard does. Each address then gets a bounded part of the queue.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use nestgate_tunnel::PathAddress;
use nestgate_wire::packet::{Checksum, Cookie};
use nestgate_wire::{Timestamp, hash_with_label};

/// The most initiations that wait: four seconds of work.
pub(super) const MAX_QUEUED: usize = 4096;
/// The most that wait before cookies are required: a quarter of a second of work.
const MAX_UNVALIDATED: usize = 256;
/// The most from one IPv4 address or IPv6 /64: one for each worker of a connector.
const MAX_PER_SOURCE: usize = nestgate_policy::MAX_WORKERS as usize;
/// Cookies stay required for this long after a limit was reached.
const COOKIE_MODE_DURATION: Duration = Duration::from_secs(2);
/// Cookies change with this period, which is WireGuard's.
const COOKIE_PERIOD_MICROS: u64 = 120_000_000;

pub(super) struct Initiation {
    pub(super) source: PathAddress,
    pub(super) checksum: Checksum,
    pub(super) message: Vec<u8>,
}

/// Why an initiation is not queued.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Rejection {
    /// The sender must repeat it with this cookie.
    NeedsCookie(Cookie),
    QueueFull,
}

pub(super) struct InitiationQueue {
    secret: [u8; 32],
    /// Initiations with a valid cookie, which are answered first.
    validated: SourceLimitedQueue,
    unvalidated: SourceLimitedQueue,
    cookie_mode_until: Timestamp,
}

impl InitiationQueue {
    pub(super) fn new(secret: [u8; 32]) -> Self {
        Self {
            secret,
            validated: SourceLimitedQueue::default(),
            unvalidated: SourceLimitedQueue::default(),
            cookie_mode_until: Timestamp::ZERO,
        }
    }

    pub(super) fn push(
        &mut self,
        now: Timestamp,
        initiation: Initiation,
        cookie: &Cookie,
    ) -> Result<(), Rejection> {
        let expected = self.compute_cookie(now, initiation.source);
        if *cookie == expected {
            let is_queued = self.validated.push(initiation, MAX_QUEUED);
            return if is_queued { Ok(()) } else { Err(Rejection::QueueFull) };
        }
        if now >= self.cookie_mode_until {
            let capacity = MAX_UNVALIDATED.saturating_sub(self.validated.entries.len());
            if self.unvalidated.push(initiation, capacity) {
                return Ok(());
            }
            self.cookie_mode_until = now + COOKIE_MODE_DURATION;
        }
        Err(Rejection::NeedsCookie(expected))
    }

    pub(super) fn pop(&mut self, now: Timestamp) -> Option<Initiation> {
        if self.validated.entries.len() > 1 {
            // An initiation without a cookie would wait for as long as this queue stays filled.
            self.cookie_mode_until = now + COOKIE_MODE_DURATION;
        }
        self.validated.pop().or_else(|| self.unvalidated.pop())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.validated.entries.is_empty() && self.unvalidated.entries.is_empty()
    }

    /// Half of a keyed SHA-256 hash. The truncation prevents length extension.
    fn compute_cookie(&self, now: Timestamp, source: PathAddress) -> Cookie {
        let input = format!("{} {}", now.as_micros() / COOKIE_PERIOD_MICROS, source.remote);
        hash_with_label(&self.secret, input.as_bytes()).as_chunks().0[0]
    }
}

/// A FIFO with at most [`MAX_PER_SOURCE`] entries from one source.
#[derive(Default)]
struct SourceLimitedQueue {
    entries: VecDeque<Initiation>,
    counts: HashMap<IpAddr, usize>,
}

impl SourceLimitedQueue {
    fn push(&mut self, initiation: Initiation, capacity: usize) -> bool {
        if self.entries.len() >= capacity {
            return false;
        }
        let count =
            self.counts.entry(get_source_prefix(initiation.source.remote.ip())).or_default();
        if *count == MAX_PER_SOURCE {
            return false;
        }
        *count += 1;
        self.entries.push_back(initiation);
        true
    }

    fn pop(&mut self) -> Option<Initiation> {
        let initiation = self.entries.pop_front()?;
        if let Entry::Occupied(mut count) =
            self.counts.entry(get_source_prefix(initiation.source.remote.ip()))
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        Some(initiation)
    }
}

/// What limits per source count as one: an IPv4 address, or an IPv6 /64.
pub fn get_source_prefix(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address @ IpAddr::V4(_) => address,
    }
}

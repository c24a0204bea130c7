//! The initiations that wait for a key exchange.
//!
//! Anyone with the hub's public key can send one, from any source address. Under load the hub
//! therefore queues only those with a cookie, which proves that the sender receives at its address,
//! as WireGuard does. The addresses are then served in round-robin order.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Duration;

use nestgate_tunnel::PathAddress;
use nestgate_wire::packet::{Checksum, Cookie};
use nestgate_wire::{Timestamp, hash_with_label};

/// The number of waiting initiations from which only an address without one may add another: four
/// seconds of work.
pub(super) const MAX_QUEUED: usize = 4096;
/// The most addresses that have a waiting initiation. One round then ends within the 10 s for which
/// an initiator accepts a response.
const MAX_SOURCE_COUNT: usize = 8192;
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
            let has_capacity = if self.validated.contains_source(initiation.source) {
                self.validated.length < MAX_QUEUED
            } else {
                self.validated.order.len() < MAX_SOURCE_COUNT
            };
            let is_queued = has_capacity && self.validated.push(initiation);
            return if is_queued { Ok(()) } else { Err(Rejection::QueueFull) };
        }
        if now >= self.cookie_mode_until {
            let has_capacity = self.validated.length + self.unvalidated.length < MAX_UNVALIDATED;
            if has_capacity && self.unvalidated.push(initiation) {
                return Ok(());
            }
            self.cookie_mode_until = now + COOKIE_MODE_DURATION;
        }
        Err(Rejection::NeedsCookie(expected))
    }

    pub(super) fn pop(&mut self, now: Timestamp) -> Option<Initiation> {
        if self.validated.length > 1 {
            // An initiation without a cookie would wait for as long as this queue stays filled.
            self.cookie_mode_until = now + COOKIE_MODE_DURATION;
        }
        self.validated.pop().or_else(|| self.unvalidated.pop())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.validated.length + self.unvalidated.length == 0
    }

    /// Half of a keyed SHA-256 hash. The truncation prevents length extension.
    fn compute_cookie(&self, now: Timestamp, source: PathAddress) -> Cookie {
        let input = format!("{} {}", now.as_micros() / COOKIE_PERIOD_MICROS, source.remote);
        hash_with_label(&self.secret, input.as_bytes()).as_chunks().0[0]
    }
}

/// One FIFO of at most [`MAX_PER_SOURCE`] entries for each source, served in round-robin order.
#[derive(Default)]
struct SourceLimitedQueue {
    /// None of these is empty.
    queues: HashMap<IpAddr, VecDeque<Initiation>>,
    /// The keys of `queues`, the next one to serve first.
    order: VecDeque<IpAddr>,
    length: usize,
}

impl SourceLimitedQueue {
    fn contains_source(&self, source: PathAddress) -> bool {
        self.queues.contains_key(&get_source_prefix(source.remote.ip()))
    }

    fn push(&mut self, initiation: Initiation) -> bool {
        let prefix = get_source_prefix(initiation.source.remote.ip());
        let queue = self.queues.entry(prefix).or_default();
        match queue.len() {
            0 => self.order.push_back(prefix),
            MAX_PER_SOURCE => return false,
            _ => {}
        }
        queue.push_back(initiation);
        self.length += 1;
        true
    }

    fn pop(&mut self) -> Option<Initiation> {
        let prefix = self.order.pop_front()?;
        let queue = self.queues.get_mut(&prefix)?;
        let initiation = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&prefix);
        } else {
            self.order.push_back(prefix);
        }
        self.length -= 1;
        initiation
    }
}

/// What limits per source count as one: an IPv4 address, or an IPv6 /64.
pub fn get_source_prefix(ip: IpAddr) -> IpAddr {
    match ip {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address @ IpAddr::V4(_) => address,
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddr};

    use super::*;
    use crate::ReceivedPacket;

    fn push_with_cookie(queue: &mut InitiationQueue, index: usize) -> Result<(), Rejection> {
        let (now, remote) = (Timestamp::ZERO, SocketAddr::from((to_address(index), 1)));
        let source = ReceivedPacket::new(now, 0, remote, &mut []).get_source();
        let cookie = queue.compute_cookie(now, source);
        queue.push(now, Initiation { source, checksum: [0; 16], message: Vec::new() }, &cookie)
    }

    fn to_address(index: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(index as u32)
    }

    #[test]
    fn new_address_waits_for_one_initiation_of_each_flooding_address() {
        const FLOOD_COUNT: usize = 200;
        let mut queue = InitiationQueue::new([0; 32]);
        for index in 0..FLOOD_COUNT * MAX_PER_SOURCE {
            _ = push_with_cookie(&mut queue, index % FLOOD_COUNT);
        }
        assert_eq!(queue.validated.length, MAX_QUEUED);
        assert_eq!(push_with_cookie(&mut queue, FLOOD_COUNT), Ok(()));
        let position = std::iter::from_fn(|| queue.pop(Timestamp::ZERO))
            .position(|initiation| initiation.source.remote.ip() == to_address(FLOOD_COUNT));
        assert_eq!(position, Some(FLOOD_COUNT));
    }

    #[test]
    fn number_of_addresses_is_limited() {
        let mut queue = InitiationQueue::new([0; 32]);
        (0..MAX_SOURCE_COUNT).for_each(|index| push_with_cookie(&mut queue, index).unwrap());
        assert_eq!(push_with_cookie(&mut queue, MAX_SOURCE_COUNT), Err(Rejection::QueueFull));
        assert_eq!(std::iter::from_fn(|| queue.pop(Timestamp::ZERO)).count(), MAX_SOURCE_COUNT);
        assert!(queue.is_empty() && queue.validated.queues.is_empty());
    }
}

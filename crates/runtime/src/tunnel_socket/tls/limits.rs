//! Bounds a hub's connections. A connection is *unauthenticated* until a shop's path uses it.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

/// Two connections for each of 16,384 paths.
const MAX_CONNECTIONS: usize = 32_768;
const MAX_UNAUTHENTICATED: usize = 8192;
/// For one IPv4 address or IPv6 /64. A shop's connections count for about a second, so 64 shops
/// behind one NAT connect in each.
const MAX_UNAUTHENTICATED_PER_SOURCE: usize = 128;

#[derive(Clone)]
pub(crate) struct ConnectionLimits(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    available: usize,
    unauthenticated: usize,
    unauthenticated_by_source: HashMap<IpAddr, usize>,
}

/// One connection's part of the limits, until it is dropped.
pub(crate) struct Permit {
    limits: ConnectionLimits,
    unauthenticated_source: Option<IpAddr>,
}

impl ConnectionLimits {
    /// Leaves half of the process's `descriptor_limit` to the store and the logs.
    pub(crate) fn new(descriptor_limit: u64) -> Self {
        let available = (descriptor_limit / 2).min(MAX_CONNECTIONS as u64) as usize;
        Self(Arc::new(Mutex::new(Counts { available, ..Counts::default() })))
    }

    /// The error names the limit that a connection from `remote` would exceed.
    pub(crate) fn acquire_permit(&self, remote: IpAddr) -> Result<Permit, &'static str> {
        let source = nestgate_node::get_source_prefix(remote);
        let mut counts = self.lock_counts();
        if counts.available == 0 {
            return Err("connections");
        } else if counts.unauthenticated == MAX_UNAUTHENTICATED {
            return Err("unauthenticated connections");
        }
        let source_count = counts.unauthenticated_by_source.entry(source).or_default();
        if *source_count == MAX_UNAUTHENTICATED_PER_SOURCE {
            return Err("unauthenticated connections per address");
        }
        *source_count += 1;
        counts.unauthenticated += 1;
        counts.available -= 1;
        Ok(Permit { limits: self.clone(), unauthenticated_source: Some(source) })
    }

    fn lock_counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Permit {
    pub(crate) fn mark_authenticated(&mut self) {
        let Some(source) = self.unauthenticated_source.take() else { return };
        let mut counts = self.limits.lock_counts();
        counts.unauthenticated -= 1;
        if let Some(count @ 2..) = counts.unauthenticated_by_source.remove(&source) {
            counts.unauthenticated_by_source.insert(source, count - 1);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.mark_authenticated();
        self.limits.lock_counts().available += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all(limits: &ConnectionLimits, get_ip: impl Fn(u32) -> IpAddr) -> Vec<Permit> {
        (0..).map_while(|index| limits.acquire_permit(get_ip(index)).ok()).collect()
    }

    #[test]
    fn each_limit_holds_and_is_released() {
        let limits = ConnectionLimits::new(20_000);
        for _ in 0..2 {
            let in_one_prefix = |index| IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 0, index as u16]);
            assert_eq!(acquire_all(&limits, in_one_prefix).len(), MAX_UNAUTHENTICATED_PER_SOURCE);
            let get_distinct_ip = |index: u32| IpAddr::from(index.to_be_bytes());
            let mut permits = acquire_all(&limits, get_distinct_ip);
            assert_eq!(permits.len(), MAX_UNAUTHENTICATED);
            permits.iter_mut().for_each(Permit::mark_authenticated);
            assert_eq!(acquire_all(&limits, get_distinct_ip).len(), 10_000 - MAX_UNAUTHENTICATED);
        }
        assert!(limits.lock_counts().unauthenticated_by_source.is_empty());
    }
}

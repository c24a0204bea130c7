//! Shares the kernel's connection tracking table among the devices (`journal/kernel-tables.md`).
//!
//! A full table drops the first packet of every new flow. Once it is half full, a thread deletes the
//! entries of closed TCP connections, and refuses new flows to each source that has as many entries
//! as are free.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use ipnet::IpNet;
use tracing::debug;

use super::kernel_tables::{Usage, list_host_addresses, read_conntrack_usage};
use super::limits::LIMIT_TABLES;
use super::ruleset::{FAMILIES, Family};
use super::transaction::run_nft;
use crate::netlink::conntrack::ConntrackSocket;

/// The [rate limits](super::limits) let one interface fill at most 3/8 of the table in this time.
/// A table that is half full is checked five times as often.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The entries of a table that does not grow are counted again after this many such intervals.
const RECOUNT_INTERVAL_COUNT: u32 = 10;
/// A refusal outlasts two counts, and ends by itself after a crash.
const REFUSAL_TIMEOUT: &str = "20s";
/// A source may always have this fraction of the table.
const MIN_SHARE_DIVISOR: u64 = 32;

static REFUSED_SOURCES: Mutex<Vec<IpNet>> = Mutex::new(Vec::new());

pub(super) fn start_thread() -> io::Result<()> {
    let run_checks = || {
        // The least count since the entries were counted.
        let (mut least_count, mut counted_at) = (0, Instant::now());
        loop {
            let usage = read_conntrack_usage().unwrap_or_default();
            least_count = usage.count.min(least_count);
            let has_grown = usage.count - least_count > usage.capacity / MIN_SHARE_DIVISOR;
            if has_grown || counted_at.elapsed() >= RECOUNT_INTERVAL_COUNT * CHECK_INTERVAL {
                let deleted_count = enforce_shares(usage).unwrap_or_else(|error| {
                    debug!("cannot share the connection tracking table: {error:#}");
                    0
                });
                (least_count, counted_at) =
                    (usage.count.saturating_sub(deleted_count), Instant::now());
            }
            std::thread::sleep(
                CHECK_INTERVAL / if usage.count > usage.capacity / 2 { 5 } else { 1 },
            );
        }
    };
    std::thread::Builder::new().name("conntrack".to_owned()).spawn(run_checks).map(drop)
}

/// The devices and subnets whose new flows the kernel refuses.
pub(crate) fn list_refused_sources() -> Vec<IpNet> {
    REFUSED_SOURCES.lock().unwrap_or_else(PoisonError::into_inner).clone()
}

/// Returns the number of entries that it has deleted.
fn enforce_shares(usage: Usage) -> anyhow::Result<u64> {
    let (mut counts, mut deleted_count) = (BTreeMap::new(), 0);
    if usage.count > usage.capacity / 2 {
        let count_entry = |source| *counts.entry(source).or_default() += 1;
        deleted_count = ConntrackSocket::open()?.delete_closed_entries(count_entry)? as u64;
    }
    let free_count = usage.capacity.saturating_sub(counts.values().sum());
    if !counts.is_empty() {
        // The host's own flows are never refused, and neither is a subnet because of them.
        let host_addresses = list_host_addresses()?;
        counts
            .retain(|source: &IpAddr, _| !source.is_loopback() && !host_addresses.contains(source));
    }
    let refused =
        select_refused_sources(&counts, free_count.max(usage.capacity / MIN_SHARE_DIVISOR));
    if !(refused.is_empty() && list_refused_sources().is_empty()) {
        run_nft(&String::from_iter(
            FAMILIES.iter().map(|family| build_refusals(family, &refused)),
        ))?;
        *REFUSED_SOURCES.lock().unwrap_or_else(PoisonError::into_inner) = refused;
    }
    Ok(deleted_count)
}

/// The sources that have at least `share` entries, and the subnets whose other sources have twice
/// that in all, because a device can take many addresses.
fn select_refused_sources(counts: &BTreeMap<IpAddr, u64>, share: u64) -> Vec<IpNet> {
    let (mut refused, mut subnet_counts) = (Vec::new(), BTreeMap::<_, u64>::new());
    for (&source, &count) in counts {
        if count >= share {
            refused.push(source.into());
        } else {
            let subnet = IpNet::new_assert(source, if source.is_ipv4() { 24 } else { 64 });
            *subnet_counts.entry(subnet.trunc()).or_default() += count;
        }
    }
    refused.extend(subnet_counts.into_iter().filter(|it| it.1 >= 2 * share).map(|it| it.0));
    IpNet::aggregate(&refused)
}

fn build_refusals(family: &Family, sources: &[IpNet]) -> String {
    let set = format!("{} refused_{}", LIMIT_TABLES[0], family.header);
    let sources = sources.iter().filter(|source| source.addr().is_ipv6() == family.is_ipv6);
    let additions =
        sources.map(|it| format!("add element {set} {{ {it} timeout {REFUSAL_TIMEOUT} }}\n"));
    format!("flush set {set}\n{}", String::from_iter(additions))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sources_and_subnets_above_their_share_are_refused() {
        let mut counts = BTreeMap::new();
        let devices = [("10.0.0.1", 5000), ("10.0.0.2", 999), ("10.0.1.1", 999), ("10.0.1.2", 999)];
        counts.extend(devices.map(|(source, count)| (source.parse::<IpAddr>().unwrap(), count)));
        counts.extend((0..2000).map(|host| (IpAddr::from([0xfd00, 0, 0, 1, 0, 0, 0, host]), 1)));
        let expected = ["10.0.0.1/32", "fd00:0:0:1::/64"].map(|it| it.parse().unwrap());
        assert_eq!(select_refused_sources(&counts, 1000), expected);
    }
}

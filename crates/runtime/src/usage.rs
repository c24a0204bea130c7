//! Counts the bytes of each uplink per calendar month (UTC).
//!
//! An uplink with an interface of its own takes the kernel's counters, which include all that a
//! carrier bills: other programs' traffic, and that while no gateway ran. Any other uplink counts
//! the packets of its socket.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use nestgate_node::{UplinkReading, UplinkSockets, UplinkUsage};
use nestgate_wire::MAX_PATHS;
use nix::net::if_::if_nametoindex;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

/// A wall clock before this year has not been set.
const FIRST_VALID_YEAR: i32 = 2026;
/// The value of `schema` in the usage file.
const USAGE_SCHEMA: u32 = 1;
/// A count is saved early when it has grown by this share and by these bytes.
const MAX_UNSAVED_PERCENT: u64 = 1;
const MIN_UNSAVED_BYTES: u64 = 1_000_000;

/// A counter that the worker increments and other threads read.
#[derive(Debug, Default)]
pub(crate) struct Meter(AtomicU64);

impl Meter {
    /// Counts the UDP payloads in a batch of `length` bytes, with their IP and UDP headers.
    pub(crate) fn add_packets(&self, is_ipv6: bool, length: usize, segment_size: usize) {
        let header_bytes = length.div_ceil(segment_size) * if is_ipv6 { 48 } else { 28 };
        self.add_bytes(length + header_bytes);
    }

    pub(crate) fn add_bytes(&self, byte_count: usize) {
        self.0.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}

/// The counts, as the state directory has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UsageRecord {
    schema: u32,
    /// Months since year 0; `None` until the wall clock has been set.
    month: Option<i32>,
    /// By the uplink's name.
    used_bytes: BTreeMap<String, u64>,
    /// The kernel's counters that `used_bytes` includes.
    #[serde(default)]
    counters: HostCounters,
}

impl UsageRecord {
    /// Whether a crash would now lose more than [`MAX_UNSAVED_PERCENT`] of a count, or the first
    /// reading of an interface.
    pub(crate) fn is_far_ahead(&self, saved: &Self) -> bool {
        !self.counters.interfaces.keys().eq(saved.counters.interfaces.keys())
            || self.used_bytes.iter().any(|(name, count)| {
                let increase =
                    count.saturating_sub(saved.used_bytes.get(name).copied().unwrap_or(0));
                increase >= (count / 100 * MAX_UNSAVED_PERCENT).max(MIN_UNSAVED_BYTES)
            })
    }
}

/// The kernel's counters, which restart with the host and with each new device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostCounters {
    boot_id: String,
    /// By name. An absent interface has the index 0.
    interfaces: BTreeMap<String, InterfaceCounter>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct InterfaceCounter {
    index: u32,
    /// Sent and received.
    byte_count: u64,
}

impl HostCounters {
    /// Reads the interfaces of `sockets`.
    pub(crate) fn read_interfaces(sockets: &UplinkSockets) -> std::io::Result<Self> {
        let names: Vec<_> =
            (0..MAX_PATHS).filter_map(|it| find_own_interface(sockets, it)).collect();
        if names.is_empty() {
            return Ok(Self::default());
        }
        let table = fs::read_to_string("/proc/thread-self/net/dev")?;
        let read_counter = |name: &str| {
            let find_row = |line| str::trim_start(line).strip_prefix(name)?.strip_prefix(':');
            // Eight fields for each direction, of which the first is bytes; see proc_net(5).
            let fields = table.lines().find_map(find_row)?.split_whitespace().step_by(8);
            let byte_count = fields.filter_map(|field| field.parse::<u64>().ok()).sum();
            Some(InterfaceCounter { index: if_nametoindex(name).ok()?, byte_count })
        };
        let counters =
            names.into_iter().map(|it| (it.to_owned(), read_counter(it).unwrap_or_default()));
        Ok(Self {
            boot_id: fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default(),
            interfaces: counters.collect(),
        })
    }

    /// The bytes since `earlier`. An interface that `earlier` lacks counts from now.
    fn compute_increase(&self, earlier: &Self, name: &str) -> Option<u64> {
        let (current, previous) = (self.interfaces.get(name)?, earlier.interfaces.get(name)?);
        let is_continued = (&self.boot_id, current.index) == (&earlier.boot_id, previous.index);
        let increase = current.byte_count.checked_sub(previous.byte_count);
        Some(increase.filter(|_| is_continued).unwrap_or(current.byte_count))
    }
}

/// The counts of a shop's uplinks. Clones share them. A hub's and a connector's are empty.
#[derive(Clone, Default)]
pub(crate) struct Usage(Arc<Mutex<Ledger>>);

#[derive(Default)]
struct Ledger {
    record: UsageRecord,
    sockets: UplinkSockets,
    /// What each socket has counted since the last update.
    meters: [Arc<Meter>; MAX_PATHS],
}

impl Usage {
    pub(crate) fn new(record: UsageRecord, sockets: UplinkSockets) -> Self {
        let record = UsageRecord { schema: USAGE_SCHEMA, ..record };
        Self(Arc::new(Mutex::new(Ledger { record, sockets, meters: Default::default() })))
    }

    /// Call [`update_counts`](Self::update_counts) directly before.
    pub(crate) fn set_sockets(&self, sockets: UplinkSockets) {
        self.lock_ledger().sockets = sockets;
    }

    /// The meter of the socket with `index`.
    pub(crate) fn get_meter(&self, index: usize) -> Arc<Meter> {
        self.lock_ledger().meters[index].clone()
    }

    /// Adds the traffic since the last call, and restarts the counts if a later month has begun.
    /// Without `counters`, every uplink counts its socket's packets.
    pub(crate) fn update_counts(&self, now: OffsetDateTime, counters: HostCounters) -> UsageRecord {
        let Ledger { record, sockets, meters } = &mut *self.lock_ledger();
        for (uplink, meter) in sockets.iter().zip(meters) {
            let socket_bytes = meter.0.swap(0, Ordering::Relaxed);
            let Some(uplink) = uplink else { continue };
            let interface = uplink.interface.as_ref();
            let increase = interface.and_then(|it| counters.compute_increase(&record.counters, it));
            let count = record.used_bytes.entry(uplink.name.clone()).or_default();
            *count = count.saturating_add(increase.unwrap_or(socket_bytes));
        }
        record.counters = counters;
        let current =
            (now.year() >= FIRST_VALID_YEAR).then(|| now.year() * 12 + now.month() as i32);
        record.month = match (record.month, current) {
            (Some(saved), Some(current)) if current > saved => {
                record.used_bytes.clear();
                Some(current)
            }
            // The clock stepped back across the start of the month, which must not begin twice.
            (Some(saved), Some(current)) if current == saved - 1 => Some(saved),
            (saved, current) => current.or(saved),
        };
        record.clone()
    }

    pub(crate) fn get_readings(&self) -> [UplinkReading; MAX_PATHS] {
        let Ledger { record, sockets, .. } = &*self.lock_ledger();
        sockets.each_ref().map(|uplink| {
            let Some(uplink) = uplink else { return UplinkReading::default() };
            let counter =
                uplink.interface.as_ref().and_then(|it| record.counters.interfaces.get(it));
            UplinkReading {
                used_bytes: record.used_bytes.get(&uplink.name).copied().unwrap_or(0),
                is_interface_absent: counter.is_some_and(|counter| counter.index == 0),
            }
        })
    }

    pub(crate) fn list_uplinks(&self) -> Vec<UplinkUsage> {
        let readings = self.get_readings();
        UplinkUsage::list_by_index(
            self.lock_ledger().sockets.each_ref().map(Option::as_ref),
            readings,
        )
    }

    /// The interfaces that the uplinks name.
    pub(crate) fn list_interfaces(&self) -> Vec<String> {
        self.lock_ledger().sockets.iter().flatten().filter_map(|it| it.interface.clone()).collect()
    }

    fn lock_ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The interface of the uplink with `index`, unless another uplink shares it.
fn find_own_interface(sockets: &UplinkSockets, index: usize) -> Option<&str> {
    let interface = &sockets[index].as_ref()?.interface;
    let user_count = sockets.iter().flatten().filter(|it| it.interface == *interface).count();
    interface.as_deref().filter(|_| user_count == 1)
}

#[cfg(test)]
mod tests {
    use nestgate_policy::UplinkConfig;
    use nestgate_wire::LinkKind;

    use super::*;

    const FEBRUARY_2027: i64 = 1_801_440_000;

    /// Restarts the gateway with `record`, and sends 1,000 bytes through its socket.
    fn count_after_restart(record: &mut UsageRecord, time: i64, counters: HostCounters) -> u64 {
        let interface = Some("wwan0".to_owned());
        let uplink = UplinkConfig { interface, ..UplinkConfig::new("lte", LinkKind::Lte) };
        let saved = serde_json::from_slice(&serde_json::to_vec(record).unwrap()).unwrap();
        let usage = Usage::new(saved, [Some(uplink), None, None, None]);
        usage.get_meter(0).add_packets(false, 944, 500);
        *record = usage.update_counts(OffsetDateTime::from_unix_timestamp(time).unwrap(), counters);
        usage.list_uplinks()[0].used_bytes
    }

    #[test]
    fn count_survives_restarts_and_wrong_clocks_and_resets_once_a_month() {
        let mut record = UsageRecord::default();
        for (unix_seconds, expected_bytes) in [
            (0, 1000),
            (FEBRUARY_2027 - 1800, 2000),
            (0, 3000),
            (FEBRUARY_2027 + 1800, 0),
            (FEBRUARY_2027 - 1800, 1000),
            (FEBRUARY_2027 + 1800, 2000),
        ] {
            let count = count_after_restart(&mut record, unix_seconds, HostCounters::default());
            assert_eq!(count, expected_bytes);
        }
    }

    #[test]
    fn interface_counts_across_reboots_and_new_devices() {
        let mut record = UsageRecord::default();
        for (boot_id, index, byte_count, expected_bytes) in [
            ("a", 5, 70_000, 1000),
            ("a", 5, 70_500, 1500),
            ("b", 5, 80_000, 81_500),
            ("b", 0, 0, 81_500),
            ("b", 6, 100, 81_600),
            ("b", 7, 200, 81_800),
            ("b", 7, 50, 81_850),
        ] {
            let interfaces = [("wwan0".to_owned(), InterfaceCounter { index, byte_count })].into();
            let counters = HostCounters { boot_id: boot_id.to_owned(), interfaces };
            assert_eq!(count_after_restart(&mut record, FEBRUARY_2027, counters), expected_bytes);
        }
    }
}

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
/// The most months that can continue after the clock has left them.
const MAX_OTHER_MONTHS: usize = 4;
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
    /// The latest valid reading of the wall clock, in seconds since 1970.
    #[serde(default)]
    clock_s: i64,
    /// The months that were left, the latest first. One continues if the clock returns to it.
    #[serde(default)]
    other_months: Vec<MonthRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct MonthRecord {
    month: i32,
    used_bytes: BTreeMap<String, u64>,
    /// [`UsageRecord::clock_s`] when the month was left.
    clock_s: i64,
}

impl UsageRecord {
    /// The bytes count in the earlier months too, one of which is the true one if the clock is ahead.
    fn add_bytes(&mut self, name: &str, byte_count: u64) {
        let earlier = self.other_months.iter_mut().filter(|other| Some(other.month) < self.month);
        for counts in earlier.map(|it| &mut it.used_bytes).chain([&mut self.used_bytes]) {
            let count = counts.entry(name.to_owned()).or_default();
            *count = count.saturating_add(byte_count);
        }
    }

    /// Selects the month for the wall clock `now`. A clock that is behind, as after a boot without a
    /// working RTC, changes nothing, unless it shows that the present month began by mistake.
    fn follow_clock(&mut self, now: OffsetDateTime) {
        let Some(current) = compute_month(now.unix_timestamp()) else { return };
        let clock_s = std::mem::replace(&mut self.clock_s, now.unix_timestamp());
        let month = *self.month.get_or_insert(current);
        // Without the second condition, a month in the far future would never end.
        let has_advanced = current > month || compute_month(clock_s).is_some_and(|it| current > it);
        let resumed = self.other_months.iter().position(|other| {
            other.month == current && (has_advanced || self.clock_s > other.clock_s)
        });
        if current != month && (has_advanced || resumed.is_some()) {
            let counts = resumed.map(|index| self.other_months.remove(index).used_bytes);
            let used_bytes = std::mem::replace(&mut self.used_bytes, counts.unwrap_or_default());
            self.other_months.insert(0, MonthRecord { month, used_bytes, clock_s });
            self.other_months.truncate(MAX_OTHER_MONTHS);
            self.month = Some(current);
        }
    }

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
    /// The last reading of each absent interface. A renamed one returns with its counters.
    #[serde(default)]
    absent_interfaces: BTreeMap<String, InterfaceCounter>,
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
            absent_interfaces: BTreeMap::new(),
        })
    }

    fn remember_absent_interfaces(&mut self, earlier: &Self) {
        let is_same_boot = self.boot_id == earlier.boot_id;
        let absent = self.interfaces.iter().filter(|(_, it)| it.index == 0 && is_same_boot);
        let readings =
            absent.filter_map(|(name, _)| Some((name.clone(), *earlier.find_reading(name)?)));
        self.absent_interfaces = readings.collect();
    }

    fn find_reading(&self, name: &str) -> Option<&InterfaceCounter> {
        self.absent_interfaces.get(name).or(self.interfaces.get(name))
    }

    /// The bytes since `earlier`. An interface that `earlier` lacks counts from now.
    fn compute_increase(&self, earlier: &Self, name: &str) -> Option<u64> {
        let (current, previous) = (self.interfaces.get(name)?, earlier.find_reading(name)?);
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
    pub(crate) fn update_counts(
        &self,
        now: OffsetDateTime,
        mut counters: HostCounters,
    ) -> UsageRecord {
        let Ledger { record, sockets, meters } = &mut *self.lock_ledger();
        // An interface's increase can cover a long stop, so it counts in the month that follows that.
        let mut interface_increases = Vec::new();
        for (uplink, meter) in sockets.iter().zip(meters) {
            let socket_bytes = meter.0.swap(0, Ordering::Relaxed);
            let Some(uplink) = uplink else { continue };
            let interface = uplink.interface.as_ref();
            match interface.and_then(|it| counters.compute_increase(&record.counters, it)) {
                Some(increase) => interface_increases.push((&uplink.name, increase)),
                None => record.add_bytes(&uplink.name, socket_bytes),
            }
        }
        counters.remember_absent_interfaces(&record.counters);
        record.counters = counters;
        record.follow_clock(now);
        interface_increases.into_iter().for_each(|(name, count)| record.add_bytes(name, count));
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
                ..UplinkReading::default()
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

/// The months since year 0 at `clock_s` seconds since 1970; `None` if the clock has not been set.
fn compute_month(clock_s: i64) -> Option<i32> {
    let time = OffsetDateTime::from_unix_timestamp(clock_s).ok()?;
    (time.year() >= FIRST_VALID_YEAR).then(|| time.year() * 12 + time.month() as i32)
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

    fn build_counters(boot_id: &str, index: u32, byte_count: u64) -> HostCounters {
        let interfaces = [("wwan0".to_owned(), InterfaceCounter { index, byte_count })].into();
        HostCounters { boot_id: boot_id.to_owned(), interfaces, ..HostCounters::default() }
    }

    #[test]
    fn wrong_clock_loses_no_count_and_holds_no_month() {
        const DAY: i64 = 86_400;
        // Each step has the seconds since 1 February and the expected count, and adds 1,000 bytes.
        let cases: [&[(i64, u64)]; 7] = [
            // The clock is months behind.
            &[(DAY, 1000), (-70 * DAY, 2000), (2 * DAY, 3000), (29 * DAY, 1000)],
            // It is briefly in the next month, which then begins with the bytes of that time.
            &[(DAY, 1000), (30 * DAY, 1000), (2 * DAY, 3000), (3 * DAY, 4000), (29 * DAY, 2000)],
            // It is briefly years ahead.
            &[(DAY, 1000), (900 * DAY, 1000), (2 * DAY, 3000), (29 * DAY, 1000)],
            // It is ahead twice in a row.
            &[(DAY, 1000), (900 * DAY, 1000), (1800 * DAY, 1000), (2 * DAY, 4000)],
            // It is behind, and is corrected in two steps.
            &[(DAY, 1000), (-70 * DAY, 2000), (-10 * DAY, 1000), (2 * DAY, 3000)],
            // It is years ahead from the start, and the shop is off when the month ends.
            &[(900 * DAY, 1000), (DAY, 2000), (29 * DAY, 1000)],
            // It is years ahead from the start.
            &[(900 * DAY, 1000), (DAY, 2000), (28 * DAY - 1, 3000), (28 * DAY, 1000)],
        ];
        for steps in cases {
            let mut record = UsageRecord::default();
            for (&(offset_s, expected_bytes), number) in steps.iter().zip(0..) {
                let counters = build_counters("a", 5, 1000 * number);
                let count = count_after_restart(&mut record, FEBRUARY_2027 + offset_s, counters);
                assert_eq!(count, expected_bytes, "step {number} of {steps:?}");
            }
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
            ("b", 0, 0, 81_850),
            ("b", 0, 0, 81_850),
            ("b", 7, 60, 81_860),
        ] {
            let counters = build_counters(boot_id, index, byte_count);
            assert_eq!(count_after_restart(&mut record, FEBRUARY_2027, counters), expected_bytes);
        }
    }
}

//! Counts the bytes of each uplink per calendar month (UTC), and derives limits from its budget.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Context;
use nestgate_wire::Class;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use tracing::warn;

use crate::config::ShopConfig;
use crate::log_queue::LogQueue;
use nestgate_control::store::replace_file;

/// The percentage of the budget from which bulk is shed. Video is shed from 100%.
const BULK_LIMIT_PERCENT: u64 = 80;
/// A wall clock before this year has not been set.
const FIRST_VALID_YEAR: i32 = 2026;
/// The value of `schema` in the usage file.
const USAGE_SCHEMA: u32 = 1;
/// One save in progress, and one with later counts.
const MAX_PENDING_SAVES: usize = 2;

/// The traffic of one uplink in the current month.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UplinkUsage {
    /// The uplink's name.
    pub name: String,
    /// IP bytes sent and received. Only an uplink with a budget keeps its count across restarts.
    pub used_bytes: u64,
    /// The configured budget.
    pub budget_bytes: Option<u64>,
}

impl UplinkUsage {
    /// The last class, in the order of [`Class::ALL`], that may still use the uplink.
    pub fn get_lowest_class(&self) -> Class {
        match self.budget_bytes {
            Some(budget) if self.used_bytes >= budget => Class::Voice,
            Some(budget) if self.used_bytes >= budget / 100 * BULK_LIMIT_PERCENT => Class::Video,
            _ => Class::Bulk,
        }
    }
}

/// A counter that the worker increments and other threads read.
#[derive(Debug)]
pub(crate) struct Meter {
    name: String,
    pub(crate) interface: Option<String>,
    budget_bytes: Option<u64>,
    used_bytes: AtomicU64,
}

impl Meter {
    /// Counts the UDP payloads in a batch of `length` bytes, with their IP and UDP headers.
    pub(crate) fn add_packets(&self, is_ipv6: bool, length: usize, segment_size: usize) {
        let header_bytes = length.div_ceil(segment_size) * if is_ipv6 { 48 } else { 28 };
        self.used_bytes.fetch_add((length + header_bytes) as u64, Ordering::Relaxed);
    }

    pub(crate) fn get_usage(&self) -> UplinkUsage {
        let used_bytes = self.used_bytes.load(Ordering::Relaxed);
        UplinkUsage { name: self.name.clone(), used_bytes, budget_bytes: self.budget_bytes }
    }
}

/// The meters of a shop, and their copy in the state directory.
pub(crate) struct UsageFile {
    pub(crate) meters: Vec<Arc<Meter>>,
    path: PathBuf,
    saved: Record,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Record {
    schema: u32,
    /// Months since year 0; `None` until the wall clock has been set.
    month: Option<i32>,
    used_bytes: BTreeMap<String, u64>,
}

impl UsageFile {
    pub(crate) fn load(config: &ShopConfig) -> Self {
        let path = config.gateway.state_directory.join("usage.json");
        let saved: Record = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Record::default(),
            bytes => (bytes.context("cannot read it"))
                .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
                .inspect_err(|error| warn!("ignoring {}: {error:#}", path.display()))
                .unwrap_or_default(),
        };
        let meters = config.uplinks.iter().map(|uplink| Meter {
            name: uplink.name.clone(),
            interface: uplink.interface.clone(),
            budget_bytes: uplink.monthly_budget_mb.map(|budget| budget.saturating_mul(1_000_000)),
            used_bytes: saved.used_bytes.get(&uplink.name).copied().unwrap_or(0).into(),
        });
        Self { meters: meters.map(Arc::new).collect(), path, saved }
    }

    /// Starts a thread that saves the counts for each queued time, because the disk can block.
    pub(crate) fn start_writer(mut self) -> io::Result<LogQueue<OffsetDateTime>> {
        LogQueue::start("usage", MAX_PENDING_SAVES, move |times| {
            if let Some(Err(error)) = times.last().map(|&time| self.save(time)) {
                warn!("{error:#}");
            }
        })
    }

    /// Restarts the counts if a later month has begun, and saves those that have a budget.
    fn save(&mut self, now: OffsetDateTime) -> anyhow::Result<()> {
        let current =
            (now.year() >= FIRST_VALID_YEAR).then(|| now.year() * 12 + now.month() as i32);
        let month = match (self.saved.month, current) {
            (Some(saved), Some(current)) if current > saved => {
                self.meters.iter().for_each(|meter| meter.used_bytes.store(0, Ordering::Relaxed));
                Some(current)
            }
            // The clock stepped back across the start of the month, which must not begin twice.
            (Some(saved), Some(current)) if current == saved - 1 => Some(saved),
            (saved, current) => current.or(saved),
        };
        self.saved.month = month;
        let usages = self.meters.iter().map(|meter| meter.get_usage());
        let budgeted = usages.filter(|usage| usage.budget_bytes.is_some());
        let used_bytes = budgeted.map(|usage| (usage.name, usage.used_bytes)).collect();
        let record = Record { schema: USAGE_SCHEMA, month, used_bytes };
        if record.used_bytes != self.saved.used_bytes {
            replace_file(&self.path, |file| file.write_all(&serde_json::to_vec(&record)?))?;
            self.saved = record;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nestgate_policy::SigningKey;
    use nestgate_wire::{LinkKind, Role};

    use super::*;
    use crate::config::{GatewayConfig, UplinkConfig};

    const FEBRUARY_2027: i64 = 1_801_440_000;

    #[test]
    fn bulk_is_shed_before_video_and_voice_never() {
        for (used_bytes, expected) in [
            (799, Class::Bulk),
            (800, Class::Video),
            (999, Class::Video),
            (1000, Class::Voice),
            (u64::MAX, Class::Voice),
        ] {
            let usage = UplinkUsage { name: String::new(), used_bytes, budget_bytes: Some(1000) };
            assert_eq!(usage.get_lowest_class(), expected);
        }
    }

    #[test]
    fn count_survives_restarts_and_wrong_clocks_and_resets_once_a_month() {
        let directory = tempfile::tempdir().unwrap();
        let policy_key = SigningKey::from_seed([1; 32]).derive_verifying_key();
        let mut gateway = GatewayConfig::new(Role::Shop, "shop", policy_key);
        gateway.state_directory = directory.path().to_owned();
        let uplink =
            UplinkConfig { monthly_budget_mb: Some(1), ..UplinkConfig::new("lte", LinkKind::Lte) };
        let config = ShopConfig::new(gateway, Vec::new(), vec![uplink]);
        for (unix_seconds, expected_bytes) in [
            (0, 1000),
            (FEBRUARY_2027 - 1800, 2000),
            (0, 3000),
            (FEBRUARY_2027 + 1800, 0),
            (FEBRUARY_2027 - 1800, 1000),
            (FEBRUARY_2027 + 1800, 2000),
        ] {
            let mut file = UsageFile::load(&config);
            file.meters[0].add_packets(false, 944, 500);
            file.save(OffsetDateTime::from_unix_timestamp(unix_seconds).unwrap()).unwrap();
            assert_eq!(UsageFile::load(&config).meters[0].get_usage().used_bytes, expected_bytes);
        }
    }
}

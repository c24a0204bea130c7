//! Measures what one uplink carries while a session fills it with padding.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nestgate_node::{Gateway, PathStatus};
use nestgate_wire::PathState;
use serde::{Deserialize, Serialize};

use super::{MAX_TEST_DURATION, ThroughputOptions};
use crate::admin::SnapshotSource;
use crate::clock::get_time;

/// The time between samples of the path. Each renews the load.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The load ends this long after its last renewal, which covers several lost requests.
const LOAD_DURATION: Duration = Duration::from_millis(500);

/// How long a test waits for a path and a connector: above the 3 s of a hub failover.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(4);
/// One direction starts again after at most this many changes of hub.
const MAX_RESTART_COUNT: usize = 2;

/// Held during a test, because two would share the uplink, or the shop's CPU.
static TEST_LOCK: Mutex<()> = Mutex::new(());

/// The result of a test.
#[derive(Debug, Serialize, Deserialize)]
pub struct UplinkThroughput {
    /// The uplink's name.
    pub uplink: String,
    /// The hub that the test crossed last.
    pub hub: String,
    /// The round-trip time to that hub with empty queues.
    pub base_rtt_ms: f64,
    /// From the shop.
    pub up: Throughput,
    /// Toward the shop.
    pub down: Throughput,
}

/// One direction of a test.
#[derive(Debug, Serialize, Deserialize)]
pub struct Throughput {
    /// The IP bytes that arrived in the second half of the test, those of other traffic included.
    pub mbit: f64,
    /// The IP bytes of both directions during the test.
    pub used_bytes: u64,
    /// Whether the limit on those bytes ended the test early.
    pub is_truncated: bool,
}

struct Sample {
    time: Instant,
    hub: String,
    path: PathStatus,
    test_packet_count: u64,
}

pub(super) fn measure_throughput(
    source: &SnapshotSource,
    options: &ThroughputOptions,
) -> anyhow::Result<UplinkThroughput> {
    let _guard = TEST_LOCK.try_lock().ok().context("another throughput test is running")?;
    let names: Vec<_> = source.collect_snapshot()?.uplinks.into_iter().map(|it| it.name).collect();
    let uplink = options.uplink.clone();
    let index = names.iter().position(|name| *name == uplink);
    let index =
        index.with_context(|| format!("no uplink is named {uplink}: {}", names.join(", ")))?;
    // An uplink that is down from the start fails at once.
    take_sample(source, index, false, Duration::ZERO)?;
    let measure = |is_down| measure_direction(source, options, index, is_down);
    let ((up, _), (down, Sample { hub, path, .. })) = (measure(false)?, measure(true)?);
    Ok(UplinkThroughput { uplink, hub, base_rtt_ms: path.base_rtt_ms, up, down })
}

/// Also returns the first sample of the hub that it has measured.
fn measure_direction(
    source: &SnapshotSource,
    options: &ThroughputOptions,
    index: usize,
    is_down: bool,
) -> anyhow::Result<(Throughput, Sample)> {
    let wait_for_sample = |load_duration| {
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        loop {
            match take_sample(source, index, is_down, load_duration) {
                Err(_) if Instant::now() < deadline => thread::sleep(SAMPLE_INTERVAL),
                result => return result,
            }
        }
    };
    let count_bytes = |sample: &Sample| sample.path.sent_bytes + sample.path.received_bytes;
    let mut first = wait_for_sample(LOAD_DURATION)?;
    // Each hub's path has its own counters.
    let (mut used_bytes, mut counter) = (0, (first.hub.clone(), count_bytes(&first)));
    let mut count_used_bytes = |sample: &Sample| {
        let (hub, count) =
            std::mem::replace(&mut counter, (sample.hub.clone(), count_bytes(sample)));
        used_bytes += if hub == sample.hub { counter.1.saturating_sub(count) } else { 0 };
        used_bytes
    };
    let (mut samples, mut is_truncated, mut restart_count) = (Vec::new(), false, 0);
    let duration = options.duration.min(MAX_TEST_DURATION);
    while samples.len() < 2 || (first.time.elapsed() < duration && !is_truncated) {
        thread::sleep(SAMPLE_INTERVAL);
        let sample = wait_for_sample(LOAD_DURATION)?;
        let used_bytes = count_used_bytes(&sample);
        is_truncated = options.max_bytes.is_some_and(|limit| used_bytes >= limit);
        if sample.hub == first.hub {
            samples.push(sample);
            continue;
        }
        restart_count += 1;
        ensure!(
            restart_count <= MAX_RESTART_COUNT,
            "the shop has changed its hub {restart_count} times"
        );
        (first, samples) = (sample, Vec::new());
    }
    wait_for_sample(Duration::ZERO)?;
    // The packets in flight belong to this direction's bytes.
    thread::sleep(SAMPLE_INTERVAL + Duration::from_secs_f64(first.path.base_rtt_ms / 1e3));
    let last = wait_for_sample(Duration::ZERO)?;
    ensure!(
        !is_down || last.test_packet_count > first.test_packet_count,
        "no test packet has arrived from the connector; its release may have no throughput test"
    );
    let settled = &samples[(samples.len() - 1) / 2..];
    let (start, end) = (&settled[0], &settled[settled.len() - 1]);
    let mbit = if is_down {
        let byte_count = end.path.received_bytes.saturating_sub(start.path.received_bytes);
        byte_count as f64 * 8e-6 / (end.time - start.time).as_secs_f64()
    } else {
        settled.iter().map(|sample| sample.path.delivery_mbit).sum::<f64>() / settled.len() as f64
    };
    Ok((Throughput { mbit, used_bytes: count_used_bytes(&last), is_truncated }, first))
}

/// Also sets the load for the next `load_duration`.
fn take_sample(
    source: &SnapshotSource,
    index: usize,
    is_down: bool,
    load_duration: Duration,
) -> anyhow::Result<Sample> {
    source.call_shop(move |shop| {
        let now = get_time();
        let tunnel = shop.get_status(now).tunnels.into_iter().find(|tunnel| tunnel.active);
        let tunnel = tunnel.context("the shop has no active hub")?;
        let mut paths = tunnel.paths.into_iter();
        let path = paths.find(|path| path.index == index && path.state == PathState::Up);
        let path = path.context("the uplink is down")?;
        let count = shop.set_test_load(now, index, is_down, load_duration);
        let test_packet_count = count.context("the shop reaches no connector")?;
        Ok(Sample { time: Instant::now(), hub: tunnel.peer, path, test_packet_count })
    })?
}

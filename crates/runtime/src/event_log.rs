//! The flow log: JSON lines with flow offsets and policy versions.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use nestgate_node::FlowRecord;
use nestgate_wire::PolicyVersion;
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::clock::read_clock;

/// The most batches of events that wait for the disk. Further events are dropped and reported.
const QUEUE_CAPACITY: usize = 4096;
/// The pause between writes, which spares workers a wake-up per event.
const WRITE_INTERVAL: Duration = Duration::from_millis(5);

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    /// The time of the event on `CLOCK_MONOTONIC`.
    pub monotonic_ns: u64,
    /// The time of the event in Unix milliseconds.
    pub unix_ms: i64,
    /// What happened.
    #[serde(flatten)]
    pub event: LogEvent,
}

/// What a line of the log records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum LogEvent {
    /// The process has opened its sockets. Flow handles are unique per worker until the next start.
    Started,
    /// A flow has closed, or its offsets have changed in the last second.
    Flow {
        /// The index of the worker that owns the flow.
        worker: u16,
        /// The flow's state.
        #[serde(flatten)]
        record: FlowRecord,
    },
    /// Every worker applies this version.
    PolicyApplied {
        /// The version.
        version: PolicyVersion,
    },
    /// Every worker acknowledges this version.
    PolicyAcknowledged {
        /// The version.
        version: PolicyVersion,
    },
}

/// Queues events for the writer thread without blocking. The default value discards them.
#[derive(Clone, Default)]
pub(crate) struct EventLog {
    sender: Option<SyncSender<Vec<LogLine>>>,
    dropped_count: Arc<AtomicU64>,
}

impl EventLog {
    /// Opens `path` for appending. The returned thread ends after the last clone is dropped.
    pub(crate) fn open(path: &Path) -> anyhow::Result<(Self, JoinHandle<()>)> {
        let file = OpenOptions::new().create(true).append(true).mode(0o640).open(path);
        let file = file.with_context(|| format!("cannot open flow_log {}", path.display()))?;
        let (sender, receiver) = sync_channel(QUEUE_CAPACITY);
        let log = Self { sender: Some(sender), dropped_count: Arc::default() };
        let dropped_count = log.dropped_count.clone();
        let builder = thread::Builder::new().name("flow-log".to_owned());
        Ok((log, builder.spawn(move || write_lines(file, &receiver, &dropped_count))?))
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.sender.is_some()
    }

    pub(crate) fn record_events(&self, events: impl IntoIterator<Item = LogEvent>) {
        let Some(sender) = &self.sender else { return };
        let monotonic_ns = read_clock(ClockId::CLOCK_MONOTONIC) as u64;
        let unix_ms = read_clock(ClockId::CLOCK_REALTIME) / 1_000_000;
        let lines: Vec<_> =
            events.into_iter().map(|event| LogLine { monotonic_ns, unix_ms, event }).collect();
        let line_count = lines.len() as u64;
        if line_count > 0 && sender.try_send(lines).is_err() {
            self.dropped_count.fetch_add(line_count, Ordering::Relaxed);
        }
    }
}

fn write_lines(mut file: File, receiver: &Receiver<Vec<LogLine>>, dropped_count: &AtomicU64) {
    let mut text = Vec::new();
    let mut is_failing = false;
    for first in receiver {
        text.clear();
        for line in first.into_iter().chain(receiver.try_iter().take(QUEUE_CAPACITY).flatten()) {
            serde_json::to_writer(&mut text, &line).expect("every field has a JSON form");
            text.push(b'\n');
        }
        let result = file.write_all(&text);
        if let (Err(error), false) = (&result, is_failing) {
            warn!(%error, "cannot write the flow log");
        }
        is_failing = result.is_err();
        let line_count = dropped_count.swap(0, Ordering::Relaxed);
        if line_count > 0 {
            warn!(line_count, "dropped flow log lines because the disk is too slow");
        }
        thread::sleep(WRITE_INTERVAL);
    }
}

//! The flow log: JSON lines with flow offsets and policy versions.

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use nestgate_node::FlowRecord;
use nestgate_wire::PolicyVersion;
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::clock::read_clock;
use crate::log_queue::{LineWriter, LogQueue};

/// The most batches of events that wait for the disk. Further events are dropped and reported.
const QUEUE_CAPACITY: usize = 4096;

/// One line of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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
    /// A shop has left its active hub for another.
    HubChanged {
        /// As in the shop's log.
        cause: String,
    },
}

/// Queues events for the writer thread without blocking. The default value discards them.
#[derive(Clone, Default)]
pub(crate) struct EventLog {
    queue: Option<LogQueue<Vec<LogLine>>>,
    state: Arc<WriterState>,
}

#[derive(Default)]
struct WriterState {
    dropped_count: AtomicU64,
    must_reopen: AtomicBool,
    /// The error of the latest write.
    failure: Mutex<Option<String>>,
}

impl EventLog {
    /// Starts a thread that appends to `path`. It opens the file too, because that can block.
    pub(crate) fn start(path: PathBuf) -> io::Result<Self> {
        let state = Arc::<WriterState>::default();
        let mut writer = Writer { path, file: None, state: state.clone(), reported_count: 0 };
        let queue =
            LogQueue::start("flow-log", QUEUE_CAPACITY, move |it| writer.write_batches(it))?;
        Ok(Self { queue: Some(queue), state })
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.queue.is_some()
    }

    pub(crate) fn record_events(&self, events: impl IntoIterator<Item = LogEvent>) {
        let Some(queue) = &self.queue else { return };
        let monotonic_ns = read_clock(ClockId::CLOCK_MONOTONIC) as u64;
        let unix_ms = read_clock(ClockId::CLOCK_REALTIME) / 1_000_000;
        let lines: Vec<_> =
            events.into_iter().map(|event| LogLine { monotonic_ns, unix_ms, event }).collect();
        let line_count = lines.len() as u64;
        if line_count > 0 && !queue.try_push(lines) {
            self.state.dropped_count.fetch_add(line_count, Ordering::Relaxed);
        }
    }

    /// Makes the next write open the path again, as a log rotation requires.
    pub(crate) fn reopen_file(&self) {
        self.state.must_reopen.store(true, Ordering::Relaxed);
    }

    /// Waits for the queued events, with a timeout.
    pub(crate) fn flush(&self) {
        self.queue.iter().for_each(LogQueue::flush);
    }

    pub(crate) fn get_dropped_line_count(&self) -> u64 {
        self.state.dropped_count.load(Ordering::Relaxed)
    }

    pub(crate) fn get_failure(&self) -> Option<String> {
        if self.queue.as_ref().is_some_and(LogQueue::is_blocked) {
            return Some("opening or writing the file blocks".to_owned());
        }
        self.state.failure.lock().expect("no holder of this lock panics").clone()
    }
}

struct Writer {
    path: PathBuf,
    file: Option<LineWriter<File>>,
    state: Arc<WriterState>,
    /// The dropped lines that the log on standard error has reported.
    reported_count: u64,
}

impl Writer {
    fn write_batches(&mut self, batches: &[Vec<LogLine>]) {
        let failure = self.append_lines(batches).err().map(|error| {
            format!("dropping lines, because {} cannot be written: {error}", self.path.display())
        });
        let line_count = self.state.dropped_count.load(Ordering::Relaxed) - self.reported_count;
        if failure.is_none() && line_count > 0 {
            warn!(line_count, "dropped flow log lines that the file did not accept");
            self.reported_count += line_count;
        }
        *self.state.failure.lock().expect("no holder of this lock panics") = failure;
    }

    fn append_lines(&mut self, batches: &[Vec<LogLine>]) -> io::Result<()> {
        let WriterState { dropped_count, must_reopen, .. } = &*self.state;
        if must_reopen.swap(false, Ordering::Relaxed) {
            self.file = None;
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let file = File::options().create(true).append(true).mode(0o640).open(&self.path);
                let line_count = batches.iter().flatten().count() as u64;
                let file = file
                    .inspect_err(|_| _ = dropped_count.fetch_add(line_count, Ordering::Relaxed))?;
                self.file.insert(LineWriter::new(file))
            }
        };
        let mut text = Vec::new();
        for line in batches.iter().flatten() {
            serde_json::to_writer(&mut text, line).expect("every field has a JSON form");
            text.push(b'\n');
        }
        file.write_lines(&text, dropped_count)
    }
}

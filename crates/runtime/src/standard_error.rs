//! Standard error that neither blocks nor ends a gateway.
//!
//! A gateway's lines pass through a bounded queue to a thread. Those that do not fit, or that the
//! file or pipe refuses, are dropped and counted.

use std::backtrace::Backtrace;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use tracing::{error, warn};

use crate::log_queue::{LineWriter, LogQueue};

/// The most lines that wait for standard error.
const QUEUE_CAPACITY: usize = 4096;

static QUEUE: OnceLock<LogQueue<Vec<u8>>> = OnceLock::new();
pub(crate) static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Takes one line per call of `write`, which never fails.
pub struct StandardError;

impl Write for StandardError {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let is_accepted = match QUEUE.get() {
            Some(queue) => queue.try_push(line.to_vec()),
            None => io::stderr().write_all(line).is_ok(),
        };
        DROPPED_LINE_COUNT.fetch_add(u64::from(!is_accepted), Ordering::Relaxed);
        Ok(line.len())
    }

    /// Waits for the queued lines, with a timeout.
    fn flush(&mut self) -> io::Result<()> {
        QUEUE.get().into_iter().for_each(LogQueue::flush);
        Ok(())
    }
}

/// Makes all later writes asynchronous, including the message of a panic.
pub(crate) fn start_writer_thread() -> io::Result<()> {
    let mut writer = LineWriter::new(io::stderr());
    let mut reported_count = 0;
    let queue = LogQueue::start("log", QUEUE_CAPACITY, move |lines: &[Vec<u8>]| {
        if writer.write_lines(&lines.concat(), &DROPPED_LINE_COUNT).is_ok() {
            let total = DROPPED_LINE_COUNT.load(Ordering::Relaxed);
            let line_count = total - std::mem::replace(&mut reported_count, total);
            if line_count > 0 {
                warn!(line_count, "dropped log lines that standard error did not accept");
            }
        }
    })?;
    QUEUE.get_or_init(|| queue);
    std::panic::set_hook(Box::new(|panic| {
        error!(backtrace = %Backtrace::capture(), "{panic}");
        _ = StandardError.flush();
    }));
    Ok(())
}

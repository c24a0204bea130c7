//! Separates the threads that log from a file or pipe that can block or fail.

use std::io::{self, ErrorKind, Write};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// The pause between writes, which spares workers a wake-up per item.
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
/// The longest time by which a blocked log delays the exit of the process.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// A write that takes longer counts as blocked.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// A bounded queue to a writer thread.
#[derive(Clone)]
pub(crate) struct LogQueue<T> {
    sender: Sender<T>,
    capacity: usize,
    /// The items in the queue or in the writer's current batch.
    pending_count: Arc<AtomicUsize>,
    write_started_at: Arc<Mutex<Option<Instant>>>,
}

impl<T: Send + 'static> LogQueue<T> {
    /// Starts a thread that passes batches to `write_items`, until the last clone is dropped.
    pub(crate) fn start(
        thread_name: &str,
        capacity: usize,
        mut write_items: impl FnMut(&[T]) + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = channel();
        let queue = Self {
            sender,
            capacity,
            pending_count: Arc::default(),
            write_started_at: Arc::default(),
        };
        let pending_count = queue.pending_count.clone();
        let started_at = queue.write_started_at.clone();
        let set_start =
            move |time| *started_at.lock().expect("no holder of this lock panics") = time;
        thread::Builder::new().name(thread_name.to_owned()).spawn(move || {
            for first in &receiver {
                let items: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
                set_start(Some(Instant::now()));
                write_items(&items);
                set_start(None);
                pending_count.fetch_sub(items.len(), Ordering::Relaxed);
                thread::sleep(WRITE_INTERVAL);
            }
        })?;
        Ok(queue)
    }

    /// Returns `false` if the queue is full. It never blocks.
    pub(crate) fn try_push(&self, item: T) -> bool {
        let has_capacity = self.pending_count.fetch_add(1, Ordering::Relaxed) < self.capacity;
        let is_queued = has_capacity && self.sender.send(item).is_ok();
        self.pending_count.fetch_sub(usize::from(!is_queued), Ordering::Relaxed);
        is_queued
    }

    pub(crate) fn is_blocked(&self) -> bool {
        let started_at = *self.write_started_at.lock().expect("no holder of this lock panics");
        started_at.is_some_and(|time| time.elapsed() > WRITE_TIMEOUT)
    }

    /// Waits until the queue is empty, for at most [`FLUSH_TIMEOUT`].
    pub(crate) fn flush(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.pending_count.load(Ordering::Relaxed) > 0 && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Writes lines, and keeps one that was cut short, as on a full disk, apart from the next.
pub(crate) struct LineWriter<W> {
    output: W,
    is_within_line: bool,
}

impl<W: Write> LineWriter<W> {
    pub(crate) fn new(output: W) -> Self {
        Self { output, is_within_line: false }
    }

    /// Adds the lines of `text` that it cannot write completely to `dropped_count`.
    pub(crate) fn write_lines(
        &mut self,
        mut text: &[u8],
        dropped_count: &AtomicU64,
    ) -> io::Result<()> {
        let mut separator = &b"\n"[..usize::from(self.is_within_line)];
        let result = self.write_bytes(&mut separator).and_then(|()| self.write_bytes(&mut text));
        let line_count = text.iter().filter(|&&byte| byte == b'\n').count();
        dropped_count.fetch_add(line_count as u64, Ordering::Relaxed);
        result
    }

    /// Leaves the unwritten part in `bytes`.
    fn write_bytes(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.output.write(bytes) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(length) => {
                    self.is_within_line = bytes[length - 1] != b'\n';
                    *bytes = &bytes[length..];
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_line_is_counted_and_ended() {
        let (mut full_disk, mut free_disk) = ([0; 6], [0; 6]);
        let dropped_count = AtomicU64::new(0);
        let mut writer = LineWriter::new(&mut full_disk[..]);
        assert!(writer.write_lines(b"one\ntwo\nthree\n", &dropped_count).is_err());
        writer.output = &mut free_disk;
        writer.write_lines(b"four\n", &dropped_count).unwrap();
        assert_eq!([full_disk, free_disk].concat(), b"one\ntw\nfour\n");
        assert_eq!(dropped_count.into_inner(), 2);
    }

    #[test]
    fn blocked_writer_fills_the_queue_without_blocking_the_caller() {
        let (unblock, blocked) = channel::<()>();
        let queue = LogQueue::start("test", 3, move |_| _ = blocked.recv()).unwrap();
        assert_eq!([0; 5].map(|item| queue.try_push(item)), [true, true, true, false, false]);
        while !queue.is_blocked() {
            thread::sleep(WRITE_INTERVAL);
        }
        drop(unblock);
        queue.flush();
        assert!(queue.try_push(0));
    }
}

//! A hub's history of its shops: its log lines that name a shop, as JSON lines in two files of its
//! state directory. When the newer file is full, it replaces the older one.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::log_queue::{LineWriter, LogQueue};
use crate::standard_error::DROPPED_LINE_COUNT;

/// The size of each file. A line has about 250 bytes, so the two hold at least 260,000 events.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// The older and the newer file.
const FILE_NAMES: [&str; 2] = ["history.1.jsonl", "history.jsonl"];
/// The most lines that wait for the disk: four for each of 4,000 shops that arrive at once.
const QUEUE_CAPACITY: usize = 16_384;
/// The most events in one answer.
const MAX_EVENT_COUNT: usize = 10_000;

static HISTORY: OnceLock<(PathBuf, LogQueue<Vec<u8>>)> = OnceLock::new();

/// What one hub has logged about one shop.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShopHistory {
    /// The hub's name.
    pub hub: String,
    /// The events, in the order in which they were logged.
    pub events: Vec<HistoryEvent>,
    /// If the hub has discarded or left out earlier events: from when its answer is complete.
    pub complete_from_ms: Option<u64>,
}

/// One event.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryEvent {
    /// When it happened by the hub's clock, which can be before it was logged.
    pub unix_ms: u64,
    /// The log message.
    pub message: String,
    /// The other fields of the log line.
    pub fields: Map<String, Value>,
}

/// Takes one JSON log line per write. It discards them, except in a hub.
pub struct HistoryWriter;

impl Write for HistoryWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if HISTORY.get().is_some_and(|(_, queue)| !queue.try_push(line.to_vec())) {
            DROPPED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        HISTORY.get().into_iter().for_each(|(_, queue)| queue.flush());
        Ok(())
    }
}

/// Makes [`HistoryWriter`] append to the files in `directory`.
pub(crate) fn start_history(directory: &Path) -> io::Result<()> {
    let path = directory.to_owned();
    let queue =
        LogQueue::start(
            "history",
            QUEUE_CAPACITY,
            move |lines: &[Vec<u8>]| match open_newer_file(&path, MAX_FILE_BYTES) {
                Ok(file) => {
                    _ = LineWriter::new(file).write_lines(&lines.concat(), &DROPPED_LINE_COUNT)
                }
                Err(_) => _ = DROPPED_LINE_COUNT.fetch_add(lines.len() as u64, Ordering::Relaxed),
            },
        )?;
    HISTORY.get_or_init(|| (directory.to_owned(), queue));
    Ok(())
}

/// Returns the newest events of `shop` in `period`, which is in Unix milliseconds.
pub(crate) fn read_history(shop: &str, period: &RangeInclusive<u64>) -> io::Result<ShopHistory> {
    HISTORY.get().map_or(Ok(ShopHistory::default()), |(path, _)| read_files(path, shop, period))
}

/// Rotates the files if the newer one has `max_bytes`, and ends a line that a crash has cut short.
fn open_newer_file(directory: &Path, max_bytes: u64) -> io::Result<File> {
    let [older, newer] = FILE_NAMES.map(|name| directory.join(name));
    if fs::metadata(&newer).is_ok_and(|metadata| metadata.len() >= max_bytes) {
        fs::rename(&newer, older)?;
    }
    let mut file = File::options().create(true).read(true).append(true).mode(0o640).open(newer)?;
    let mut last_byte = *b"\n";
    file.read_at(&mut last_byte, file.metadata()?.len().saturating_sub(1))?;
    file.write_all(&b"\n"[..usize::from(last_byte != *b"\n")])?;
    Ok(file)
}

fn read_files(
    directory: &Path,
    shop: &str,
    period: &RangeInclusive<u64>,
) -> io::Result<ShopHistory> {
    let pattern = format!("\"shop\":{}", Value::from(shop));
    let finder = memchr::memmem::Finder::new(&pattern);
    let (mut events, mut complete_from_ms) = (VecDeque::new(), None);
    let mut line = Vec::new();
    for (index, file) in
        FILE_NAMES.map(|name| File::open(directory.join(name))).into_iter().enumerate()
    {
        let mut reader = match file {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            file => BufReader::with_capacity(1 << 16, file?),
        };
        while reader.read_until(b'\n', &mut line)? > 0 {
            if index == 0 && complete_from_ms.is_none() {
                complete_from_ms = parse_event(&line).map(|event| event.unix_ms);
            }
            let event = finder.find(&line).and_then(|_| parse_event(&line));
            events.extend(event.filter(|event| period.contains(&event.unix_ms)));
            if events.len() > MAX_EVENT_COUNT {
                complete_from_ms = events.pop_front().map(|event| event.unix_ms);
            }
            line.clear();
        }
    }
    let complete_from_ms = complete_from_ms.filter(|time| time > period.start());
    Ok(ShopHistory { hub: String::new(), events: events.into(), complete_from_ms })
}

fn parse_event(line: &[u8]) -> Option<HistoryEvent> {
    let mut fields: Map<String, Value> = serde_json::from_slice(line).ok()?;
    let logged_at = humantime::parse_rfc3339(fields.remove("timestamp")?.as_str()?).ok()?;
    let logged_ms = logged_at.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
    let [ago_ms, ago_s] = ["ago_ms", "ended_ago_s"]
        .map(|name| fields.remove(name).and_then(|value| value.as_u64()).unwrap_or(0));
    let message = fields.remove("message")?.as_str()?.to_owned();
    fields.remove("shop");
    let unix_ms = logged_ms.saturating_sub(ago_ms).saturating_sub(ago_s.saturating_mul(1000));
    Some(HistoryEvent { unix_ms, message, fields })
}

#[test]
fn history_is_bounded_survives_a_cut_line_and_says_where_it_starts() {
    let directory = tempfile::tempdir().unwrap();
    for second in 10..60 {
        let shop = ["a\"", "a"][second % 2];
        let line = serde_json::json!({
            "timestamp": format!("1970-01-01T00:00:{second}Z"), "message": "m", "shop": shop, "ago_ms": 500,
        });
        // Each round also leaves the start of a line, as a crash does.
        write!(open_newer_file(directory.path(), 800).unwrap(), "{line}\n{{\"ti").unwrap();
    }
    let read_times = |period| {
        let history = read_files(directory.path(), "a", &period).unwrap();
        (history.complete_from_ms, history.events.iter().map(|it| it.unix_ms).collect::<Vec<_>>())
    };
    assert_eq!(read_times(54_000..=57_000), (None, vec![54_500, 56_500]));
    let (complete_from_ms, times) = read_times(0..=u64::MAX);
    assert!((5..12).contains(&times.len()) && times.last() == Some(&58_500), "{times:?}");
    assert!(complete_from_ms.is_some_and(|time| times[0] - time <= 1000), "{complete_from_ms:?}");
}

//! A hub's history of its shops: its log lines that name a shop, as JSON lines in two files of its
//! state directory. When the newer file is full, it replaces the older one.

pub mod load;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::log_queue::LogQueue;
use crate::standard_error::DROPPED_LINE_COUNT;

/// The size of each file. A line has about 250 bytes, so the two hold at least 260,000 events.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// The older and the newer file.
const FILE_NAMES: [&str; 2] = ["history.1.jsonl", "history.jsonl"];
/// The most lines that wait for the disk: four for each of 4,000 shops that arrive at once.
const QUEUE_CAPACITY: usize = 16_384;
/// The size of the lines that are kept in memory while the disk refuses them.
const MAX_BACKLOG_BYTES: usize = 4 << 20;
/// The most events in one answer.
const MAX_EVENT_COUNT: usize = 10_000;

static HISTORY: OnceLock<(PathBuf, LogQueue<Vec<u8>>)> = OnceLock::new();
static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog::EMPTY);

/// What one hub has logged about one shop.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShopHistory {
    /// The hub's name.
    pub hub: String,
    /// The events, in the order in which they were logged.
    pub events: Vec<HistoryEvent>,
    /// If the hub has discarded or left out earlier events: from when its answer is complete.
    pub complete_from_ms: Option<u64>,
    /// `None` from a hub of release 0.2.1.
    #[serde(default)]
    pub load: Option<load::LoadHistory>,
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
            lock_backlog(&BACKLOG).record_dropped_lines(1);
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
    let queue = LogQueue::start("history", QUEUE_CAPACITY, move |lines: &[Vec<u8>]| {
        append_lines(&path, &BACKLOG, lines)
    })?;
    HISTORY.get_or_init(|| (directory.to_owned(), queue));
    Ok(())
}

/// Returns why the history does not reach the disk. It also repeats a failed write.
pub(crate) fn check_history() -> Option<String> {
    let (directory, queue) = HISTORY.get()?;
    let cause = match queue.is_blocked() {
        true => "the disk does not respond".to_owned(),
        false => {
            lock_backlog(&BACKLOG).failure.clone().inspect(|_| _ = queue.try_push(Vec::new()))?
        }
    };
    Some(format!("the history cannot be written to {}: {cause}", directory.display()))
}

/// A hub's state directory.
fn get_directory() -> Option<&'static Path> {
    HISTORY.get().map(|(directory, _)| directory.as_path())
}

/// Returns the newest events of `shop` in `period`, which is in Unix milliseconds.
pub(crate) fn read_history(shop: &str, period: &RangeInclusive<u64>) -> io::Result<ShopHistory> {
    let Some((directory, _)) = HISTORY.get() else { return Ok(ShopHistory::default()) };
    read_files(directory, &BACKLOG, shop, period)
}

/// The lines that the disk has refused.
struct Backlog {
    text: Vec<u8>,
    /// The error of the latest write.
    failure: Option<String>,
    /// When a line was last dropped, in Unix milliseconds.
    dropped_ms: Option<u64>,
}

impl Backlog {
    const EMPTY: Self = Self { text: Vec::new(), failure: None, dropped_ms: None };

    fn record_dropped_lines(&mut self, line_count: usize) {
        DROPPED_LINE_COUNT.fetch_add(line_count as u64, Ordering::Relaxed);
        self.dropped_ms = UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as u64);
    }
}

fn lock_backlog(backlog: &Mutex<Backlog>) -> MutexGuard<'_, Backlog> {
    backlog.lock().expect("no holder of this lock panics")
}

/// Writes `backlog` and `lines`, or leaves them in `backlog`. The lock is not held during a write.
fn append_lines(directory: &Path, backlog: &Mutex<Backlog>, lines: &[Vec<u8>]) {
    let new_text = lines.concat();
    let text = [&lock_backlog(backlog).text[..], &new_text].concat();
    let result = open_newer_file(FILE_NAMES.map(|it| directory.join(it)), MAX_FILE_BYTES).and_then(
        |mut file| {
            let length = file.metadata()?.len();
            file.write_all(&text).inspect_err(|_| _ = file.set_len(length))
        },
    );
    let mut backlog = lock_backlog(backlog);
    match &result {
        Ok(()) => backlog.text = Vec::new(),
        Err(_) if text.len() <= MAX_BACKLOG_BYTES => backlog.text = text,
        Err(_) if new_text.is_empty() => {}
        Err(_) => backlog.record_dropped_lines(memchr::memchr_iter(b'\n', &new_text).count()),
    }
    backlog.failure = result.err().map(|error| error.to_string());
}

/// Rotates the files if the newer one has `max_bytes`, and ends a line that a crash has cut short.
fn open_newer_file([older, newer]: [PathBuf; 2], max_bytes: u64) -> io::Result<File> {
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
    backlog: &Mutex<Backlog>,
    shop: &str,
    period: &RangeInclusive<u64>,
) -> io::Result<ShopHistory> {
    let pattern = format!("\"shop\":{}", Value::from(shop));
    let finder = memchr::memmem::Finder::new(&pattern);
    let (mut events, mut complete_from_ms) = (VecDeque::new(), None);
    let mut line = Vec::new();
    let (unwritten, dropped_ms) = {
        let backlog = lock_backlog(backlog);
        (backlog.text.clone(), backlog.dropped_ms)
    };
    let open_file = |name| Ok(Box::new(File::open(directory.join(name))?) as Box<dyn Read>);
    let sources: [io::Result<_>; 2] = FILE_NAMES.map(open_file);
    for (index, file) in sources.into_iter().chain([Ok(Box::new(&unwritten[..]) as _)]).enumerate()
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
    let complete_from_ms = complete_from_ms.max(dropped_ms).filter(|time| time > period.start());
    Ok(ShopHistory { events: events.into(), complete_from_ms, ..ShopHistory::default() })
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
        write!(
            open_newer_file(FILE_NAMES.map(|it| directory.path().join(it)), 800).unwrap(),
            "{line}\n{{\"ti"
        )
        .unwrap();
    }
    let read_times = |period| {
        let history =
            read_files(directory.path(), &Mutex::new(Backlog::EMPTY), "a", &period).unwrap();
        (history.complete_from_ms, history.events.iter().map(|it| it.unix_ms).collect::<Vec<_>>())
    };
    assert_eq!(read_times(54_000..=57_000), (None, vec![54_500, 56_500]));
    let (complete_from_ms, times) = read_times(0..=u64::MAX);
    assert!((5..12).contains(&times.len()) && times.last() == Some(&58_500), "{times:?}");
    assert!(complete_from_ms.is_some_and(|time| times[0] - time <= 1000), "{complete_from_ms:?}");
}

#[test]
fn refused_lines_are_served_and_written_later_and_an_overflow_is_reported() {
    let parent = tempfile::tempdir().unwrap();
    let (directory, backlog) = (parent.path().join("state"), Mutex::new(Backlog::EMPTY));
    let line = br#"{"timestamp":"1970-01-01T00:00:01Z","message":"m","shop":"a"}"#;
    let read_summary = || {
        let history = read_files(&directory, &backlog, "a", &(0..=u64::MAX)).unwrap();
        let has_failure = lock_backlog(&backlog).failure.is_some();
        (history.events.len(), has_failure, history.complete_from_ms.is_some())
    };
    append_lines(&directory, &backlog, &[line.into(), b"\n".into()]);
    assert_eq!(read_summary(), (1, true, false));
    append_lines(&directory, &backlog, &[vec![b'\n'; MAX_BACKLOG_BYTES]]);
    assert_eq!(read_summary(), (1, true, true));
    fs::create_dir(&directory).unwrap();
    append_lines(&directory, &backlog, &[]);
    assert_eq!(read_summary(), (1, false, true));
}

//! A hub's samples of its shops' load, one line each in the directory `load` of its state directory.
//!
//! The hash of a shop's name selects one pair of files, so a query reads a small part of the whole.
//! When the newer file is full, it replaces the older one. A line has that hash in hexadecimal, and
//! a [`StoredSample`] in base64.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD as BASE64;
use nestgate_node::{Hub, LoadSample};
use nestgate_wire::{Timestamp, decode_record_body, encode_message, hash_with_label};
use serde::{Deserialize, Serialize};

use super::{get_directory, open_newer_file};
use crate::clock::get_time;
use crate::worker::WorkerHandle;

/// The number of pairs of files, and the size of a file: 256 MiB in all.
const SHARD_COUNT: u64 = 32;
const MAX_FILE_BYTES: u64 = 4 << 20;
/// The most samples in one answer: a week with a full link, or five weeks without.
const MAX_SAMPLE_COUNT: usize = 10_000;
/// The time between two collections of the workers' finished samples.
const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);

/// What one hub knows about one shop's load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadHistory {
    /// Oldest first. The last can be unfinished.
    pub samples: Vec<StoredSample>,
    /// If the hub has discarded or left out earlier samples: from when its answer is complete.
    pub complete_from_ms: Option<u64>,
}

/// A sample with its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredSample {
    /// The start of its interval by the hub's clock.
    pub unix_ms: u64,
    /// The traffic.
    pub sample: LoadSample,
}

impl StoredSample {
    fn new(ended_at: Timestamp, sample: LoadSample) -> Self {
        let end = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(get_time() - ended_at);
        Self { unix_ms: (end.as_millis() as u64).saturating_sub(sample.duration_ms.into()), sample }
    }

    /// The end of its interval in Unix milliseconds.
    pub fn get_end_ms(&self) -> u64 {
        self.unix_ms.saturating_add(self.sample.duration_ms.into())
    }

    fn overlaps(&self, period: &RangeInclusive<u64>) -> bool {
        self.unix_ms <= *period.end() && self.get_end_ms() >= *period.start()
    }
}

/// Starts a thread that stores the samples of a hub's `workers`. One that the disk refuses is lost.
pub(crate) fn start_recording(directory: PathBuf, workers: Vec<WorkerHandle>) -> io::Result<()> {
    let record_samples = move || {
        let mut has_failed = false;
        loop {
            thread::sleep(COLLECTION_INTERVAL);
            let answers = workers.iter().filter_map(|worker| {
                worker
                    .call_gateway(|it| Some(it.downcast_mut::<Hub>()?.take_load_samples()))
                    .ok()?
            });
            let samples =
                answers.flatten().map(|(shop, end, it)| (shop, StoredSample::new(end, it)));
            let samples = Vec::from_iter(samples);
            if !samples.is_empty() {
                let result = append_samples(&directory, &samples, MAX_FILE_BYTES);
                if let (Err(error), false) =
                    (&result, std::mem::replace(&mut has_failed, result.is_err()))
                {
                    tracing::warn!(%error, "cannot write the shops' load to the state directory");
                }
            }
        }
    };
    thread::Builder::new().name("load-history".to_owned()).spawn(record_samples).map(drop)
}

/// Returns the newest samples of `shop` that overlap `period`, which is in Unix milliseconds.
pub(crate) fn read_samples(
    workers: &[WorkerHandle],
    shop: &str,
    period: &RangeInclusive<u64>,
) -> io::Result<LoadHistory> {
    let Some(directory) = get_directory() else { return Ok(LoadHistory::default()) };
    let mut history = read_files(directory, shop, period)?;
    for worker in workers {
        let name = shop.to_owned();
        let unstored = worker
            .call_gateway(move |it| Some(it.downcast_mut::<Hub>()?.list_unstored_load(&name)))?;
        let unstored = unstored.into_iter().flatten().map(|(end, it)| StoredSample::new(end, it));
        history.samples.extend(unstored.filter(|it| it.overlaps(period)));
    }
    Ok(history)
}

fn hash_name(shop: &str) -> u64 {
    let [a, b, c, d, e, f, ..] = hash_with_label(b"nestgate load history", shop.as_bytes());
    u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
}

/// The older and the newer file for a name's `hash`.
fn list_paths(directory: &Path, hash: u64) -> [PathBuf; 2] {
    [".1", ""].map(|suffix| directory.join(format!("load/{}{suffix}", hash % SHARD_COUNT)))
}

fn append_samples(
    directory: &Path,
    samples: &[(String, StoredSample)],
    max_file_bytes: u64,
) -> io::Result<()> {
    fs::create_dir_all(directory.join("load"))?;
    let mut texts = BTreeMap::<_, Vec<u8>>::new();
    for (shop, sample) in samples {
        let (hash, mut bytes) = (hash_name(shop), Vec::new());
        encode_message(sample, &mut bytes);
        writeln!(
            texts.entry(hash % SHARD_COUNT).or_default(),
            "{hash:x} {};",
            BASE64.encode(bytes)
        )?;
    }
    texts.iter().try_for_each(|(shard, text)| {
        open_newer_file(list_paths(directory, *shard), max_file_bytes)?.write_all(text)
    })
}

fn read_files(
    directory: &Path,
    shop: &str,
    period: &RangeInclusive<u64>,
) -> io::Result<LoadHistory> {
    let (hash, mut history) = (hash_name(shop), LoadHistory::default());
    let prefix = format!("{hash:x} ");
    for (index, path) in list_paths(directory, hash).iter().enumerate() {
        let text = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            text => text?,
        };
        let lines = text.split(|byte| *byte == b'\n');
        if index == 0 {
            history.complete_from_ms = lines.clone().find_map(parse_line).map(|it| it.get_end_ms());
        }
        let samples =
            lines.filter(|line| line.starts_with(prefix.as_bytes())).filter_map(parse_line);
        history.samples.extend(samples.filter(|sample| sample.overlaps(period)));
    }
    let omitted_count = history.samples.len().saturating_sub(MAX_SAMPLE_COUNT);
    let last_omitted = history.samples.drain(..omitted_count).next_back();
    let start = last_omitted.map(|it| it.get_end_ms()).or(history.complete_from_ms);
    history.complete_from_ms = start.filter(|time| time > period.start());
    Ok(history)
}

/// A line that a crash has cut short lacks its `;`.
fn parse_line(line: &[u8]) -> Option<StoredSample> {
    let text = line.strip_suffix(b";")?.rsplit(|byte| *byte == b' ').next()?;
    decode_record_body(&BASE64.decode(text).ok()?)
}

#[test]
fn files_are_bounded_survive_a_cut_line_and_say_where_they_start() {
    let directory = tempfile::tempdir().unwrap();
    let paths = list_paths(directory.path(), hash_name("a"));
    let neighbor = (0..)
        .map(|it| format!("b{it}"))
        .find(|it| list_paths(directory.path(), hash_name(it)) == paths);
    for second in 0..100 {
        let sample = StoredSample {
            unix_ms: second * 1000,
            sample: LoadSample { duration_ms: 999, ..Default::default() },
        };
        let samples = [("a".to_owned(), sample.clone()), (neighbor.clone().unwrap(), sample)];
        append_samples(directory.path(), &samples, 500).unwrap();
        let text = fs::read(&paths[1]).unwrap();
        fs::write(&paths[1], [&text[..], &text[..18]].concat()).unwrap();
    }
    let read_times = |period| {
        let history = read_files(directory.path(), "a", &period).unwrap();
        (history.complete_from_ms, Vec::from_iter(history.samples.iter().map(|it| it.unix_ms)))
    };
    assert_eq!(read_times(96_500..=97_000), (None, vec![96_000, 97_000]));
    let (complete_from_ms, times) = read_times(0..=u64::MAX);
    assert!((8..20).contains(&times.len()) && times.last() == Some(&99_000), "{times:?}");
    assert_eq!(complete_from_ms, Some(times[0] + 999));
}

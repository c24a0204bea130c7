//! The noise trace: a CSV file with one hold per row.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use nestgate_wire::{Role, Timestamp};
use serde::Deserialize;

use super::{ScenarioError, convert_millis};
use crate::gateway_index::GatewayIndex;
use crate::noise::{Channel, Hold, normalize_holds};

/// The latest end of a hold: a week, like every time of a scenario.
const MAX_TIME_MS: f64 = 604_800_000.0;

/// A machine of a trace: the role of its gateways, and its index among the machines of that role.
pub(crate) type TraceHost = GatewayIndex;

/// Normalized holds, with times from the start of the recording.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct NoiseTrace {
    pub(crate) channels: BTreeMap<(TraceHost, Channel<TraceHost>), Vec<Hold>>,
}

/// A pause has a `thread`, and a delay has a `destination`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Row {
    host: String,
    thread: Option<usize>,
    destination: Option<String>,
    start_ms: f64,
    length_ms: f64,
}

impl NoiseTrace {
    /// Parses `text`. `path` appears in errors.
    pub(crate) fn parse(text: &str, path: &Path) -> Result<Self, ScenarioError> {
        let create_error = |position: Option<&csv::Position>, cause: String| ScenarioError {
            path: path.to_owned(),
            line: position.map(|position| position.line() as usize),
            cause,
        };
        let convert_error = |error: csv::Error| create_error(error.position(), error.to_string());
        let text = text.to_ascii_lowercase();
        let mut reader =
            csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(text.as_bytes());
        let headers = reader.headers().map_err(convert_error)?.clone();
        let mut trace = Self::default();
        for record in reader.records() {
            let record = record.map_err(convert_error)?;
            if record.iter().any(|field| !field.is_empty()) {
                let row = record.deserialize(Some(&headers)).map_err(convert_error)?;
                trace.add_row(&row).map_err(|cause| create_error(record.position(), cause))?;
            }
        }
        if trace.channels.is_empty() {
            return Err(create_error(None, "the noise trace has no rows".to_owned()));
        }
        trace.channels.values_mut().for_each(normalize_holds);
        Ok(trace)
    }

    /// Writes the file, with times in whole milliseconds.
    pub(crate) fn write_file(&self, path: &Path) -> io::Result<()> {
        let format_host = |host: TraceHost| format!("{}-{}", host.role, host.index);
        let mut writer = csv::Writer::from_path(path)?;
        writer.write_record(["host", "thread", "destination", "start_ms", "length_ms"])?;
        for (&(host, channel), holds) in &self.channels {
            let (thread, destination) = match channel {
                Channel::Thread(thread) => (thread.to_string(), String::new()),
                Channel::Packets(peer) => (String::new(), format_host(peer)),
            };
            for hold in holds {
                let [start_ms, end_ms] =
                    [hold.start, hold.end].map(|time| (time.as_micros() + 500) / 1000);
                let times = [start_ms, end_ms - start_ms].map(|millis| millis.to_string());
                let names = [format_host(host), thread.clone(), destination.clone()];
                writer.write_record(names.into_iter().chain(times))?;
            }
        }
        writer.flush()
    }

    fn add_row(&mut self, row: &Row) -> Result<(), String> {
        let Row { host, thread, destination, start_ms, length_ms } = row;
        let channel = match (thread, destination) {
            (Some(thread), None) => Channel::Thread(*thread),
            (None, Some(destination)) => Channel::Packets(parse_host(destination)?),
            _ => return Err("expected either a thread or a destination".to_owned()),
        };
        if !(*start_ms >= 0.0 && *length_ms >= 0.001 && start_ms + length_ms <= MAX_TIME_MS) {
            return Err(format!(
                "expected start_ms >= 0, length_ms >= 0.001 and a sum <= {MAX_TIME_MS}, found \
                 {start_ms} and {length_ms}"
            ));
        }
        let start = Timestamp::ZERO + convert_millis(*start_ms);
        let holds = self.channels.entry((parse_host(host)?, channel)).or_default();
        holds.push(start..start + convert_millis(*length_ms));
        Ok(())
    }
}

fn parse_host(name: &str) -> Result<TraceHost, String> {
    let parse = || {
        let (role, index) = name.split_once('-')?;
        let role = Role::ALL.into_iter().find(|candidate| candidate.as_str() == role)?;
        Some(TraceHost { role, index: index.parse().ok()? })
    };
    parse().ok_or_else(|| format!("expected shop-N, hub-N or connector-N, found {name:?}"))
}

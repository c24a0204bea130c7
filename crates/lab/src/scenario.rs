//! Scenario files: the format ([`Scenario`]), its validation, and the expanded form ([`Plan`]).

mod check;
mod curve;
mod fault;
mod format;
mod link;
mod noise_replay;
mod noise_trace;
mod plan;
mod sites;
mod traffic;
mod validate;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use check::{Aggregation, Check, Metric, SettleOn, ShopFilter};
pub use curve::Curve;
pub use fault::{
    CutPeer, CutScope, Degradation, Disk, Fault, FaultAction, FaultDirection, FaultKind, HubTarget,
    NatChange, ScheduledFault,
};
pub use format::*;
pub use link::*;
pub use noise_replay::NoiseReplay;
pub(crate) use noise_trace::NoiseTrace;
pub use plan::{FlowPlan, Plan, ShopPlan, UplinkPlan, UpstreamPlan, derive_seed};
use toml::de::{DeTable, DeValue};
pub use traffic::*;
pub use validate::InvalidValue;

/// A scenario file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {cause}", path.display(), line.map(|line| format!(":{line}")).unwrap_or_default())]
pub struct ScenarioError {
    /// The scenario file or a trace file.
    pub path: PathBuf,
    /// The line number, from 1.
    pub line: Option<usize>,
    /// What is wrong.
    pub cause: String,
}

impl Scenario {
    /// Reads and validates a file.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        Self::parse(&read_text(path)?, path)
    }

    /// Parses and validates `text`. `path` appears in errors and locates trace files.
    pub fn parse(text: &str, path: &Path) -> Result<Self, ScenarioError> {
        let create_error = |offset: Option<usize>, cause: String| ScenarioError {
            path: path.to_owned(),
            line: offset
                .map(|offset| text.bytes().take(offset).filter(|&b| b == b'\n').count() + 1),
            cause,
        };
        let mut scenario: Self = toml::from_str(text).map_err(|error| {
            create_error(error.span().map(|span| span.start), error.message().to_owned())
        })?;
        scenario.path = path.to_owned();
        scenario
            .validate()
            .map_err(|error| create_error(find_key_offset(text, &error.key), error.to_string()))?;
        Ok(scenario)
    }

    /// Formats the scenario as a file that [`parse`](Self::parse) reads back.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every scenario field has a TOML representation")
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, ScenarioError> {
    fs::read_to_string(path).map_err(|error| ScenarioError {
        path: path.to_owned(),
        line: None,
        cause: error.to_string(),
    })
}

/// Returns the byte offset of the value at the dotted `key`, or of its nearest existing parent.
fn find_key_offset(text: &str, key: &str) -> Option<usize> {
    let root = DeValue::Table(DeTable::parse(text).ok()?.into_inner());
    let mut value = &root;
    let mut offset = None;
    for segment in key.split('.') {
        let child = match (value, segment.parse::<usize>()) {
            (DeValue::Array(_), Ok(index)) => value.get(index),
            _ => value.get(segment),
        };
        let Some(child) = child else { break };
        offset = Some(child.span().start);
        value = child.get_ref();
    }
    offset
}

#[cfg(test)]
mod tests;

/// Converts non-negative milliseconds.
pub fn convert_millis(millis: f64) -> Duration {
    Duration::from_nanos((millis * 1e6).round() as u64)
}

//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use nestgate_runtime::shop_history::HistoryWriter;
use nestgate_runtime::standard_error::StandardError;
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, filter_fn};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

/// How a log event is printed.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum LogFormat {
    /// A message followed by key=value fields.
    Text,
    /// One JSON object per line.
    Json,
}

/// Installs the global subscriber. Its output on standard error is filtered by the `NESTGATE_LOG`
/// environment variable, and a hub's history of its shops is not.
pub(crate) fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("NESTGATE_LOG")
        .from_env_lossy();
    let output = fmt::layer().with_writer(|| StandardError);
    let output = match format {
        LogFormat::Text => output.with_ansi(io::stderr().is_terminal()).with_target(false).boxed(),
        LogFormat::Json => output.json().flatten_event(true).boxed(),
    };
    let is_shop_event = filter_fn(|metadata| {
        *metadata.level() <= Level::INFO && metadata.fields().field("shop").is_some()
    });
    let history = fmt::layer().json().flatten_event(true).with_level(false).with_target(false);
    let history = history.with_writer(|| HistoryWriter);
    tracing_subscriber::registry()
        .with(output.with_filter(filter))
        .with(history.with_filter(is_shop_event.with_max_level_hint(Level::INFO)))
        .init();
}

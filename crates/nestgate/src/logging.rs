//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use nestgate_runtime::standard_error::StandardError;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// How a log event is printed.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum LogFormat {
    /// A message followed by key=value fields.
    Text,
    /// One JSON object per line.
    Json,
}

/// Installs the global subscriber, filtered by the `NESTGATE_LOG` environment variable.
pub(crate) fn initialize_logging(format: LogFormat) {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("NESTGATE_LOG")
        .from_env_lossy();
    let subscriber =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| StandardError);
    match format {
        LogFormat::Text => {
            subscriber.with_ansi(io::stderr().is_terminal()).with_target(false).init();
        }
        LogFormat::Json => subscriber.json().flatten_event(true).init(),
    }
}

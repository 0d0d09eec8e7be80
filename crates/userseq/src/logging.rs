//! A node's log, on standard error. A record that cannot be written is dropped.

use std::io::IsTerminal;

use anyhow::Result;
use clap::ValueEnum;
use tracing_subscriber::EnvFilter;

const DEFAULT_LOG_FILTER: &str = "warn,userseq=info,openraft=off";

/// The form of a log record.
#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    /// For people
    Text,
    /// One JSON object per line
    Json,
}

/// Installs the global subscriber, with the filter in `USERSEQ_LOG`.
pub fn start_logging(format: LogFormat) -> Result<()> {
    let filter = std::env::var("USERSEQ_LOG").unwrap_or_else(|_| DEFAULT_LOG_FILTER.to_owned());
    let builder = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(filter)?).with_writer(std::io::stderr);
    // The subscriber would report a failed write with a macro that panics.
    let builder = builder.log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}

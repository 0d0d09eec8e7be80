//! Standard output carries a command's result and nothing else; notices and progress go to standard error.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;
use userseq_client::ClientError;
use userseq_client::wire::ErrorBody;

/// How a command prints its result.
#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum OutputFormat {
    Table,
    Json,
}

/// Writes `text` to standard output. A reader that has closed the pipe, such as `head`, is not an error.
pub fn print_text(text: impl Display) -> Result<()> {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(text.to_string().as_bytes()).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to standard output"),
    }
}

/// Writes `value` to standard output as one line of JSON.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_text(serde_json::to_string(value)? + "\n")
}

/// Writes the body of the HTTP error response that caused `error`, if one did, to standard output.
pub fn print_error_response(error: &anyhow::Error) {
    if let Some(ClientError::Api { error, .. }) = error.chain().find_map(|cause| cause.downcast_ref()) {
        // The command fails in any case, and standard error has the message.
        let _ = print_json(&ErrorBody { error: error.clone() });
    }
}

/// Reports a command that has no result to show: `response` under `--format json`, else `message` on standard error.
pub fn print_outcome(format: OutputFormat, response: &impl Serialize, message: &str) -> Result<()> {
    match format {
        OutputFormat::Json => print_json(response)?,
        OutputFormat::Table => eprintln!("{message}"),
    }
    Ok(())
}

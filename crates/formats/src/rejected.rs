//! The destination of invalid rows, for a user who asked to load the others.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use parking_lot::Mutex;
use serde::Serialize;

use crate::{Error, Result, RowError};

/// The number of errors kept in memory for a summary.
const MAX_EXAMPLE_COUNT: usize = 20;

/// Collects invalid rows. Units that are read in parallel add theirs in no particular order.
#[derive(Debug, Default)]
pub struct RejectedRows(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// It has no buffer, since a stream commits rows until a signal ends it.
    output: Option<File>,
    row_count: u64,
    /// The errors with the lowest row numbers, in order.
    examples: Vec<RowError>,
}

#[derive(Serialize)]
struct RejectedRow<'a> {
    #[serde(flatten)]
    error: &'a RowError,
    record: &'a str,
}

impl RejectedRows {
    /// Creates the file at `path`, which gets one JSON object per invalid row: the fields of [`RowError`] and the
    /// row's text as `record`. An existing file is an error, since it may be an input or an earlier load's only record.
    pub fn create(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let file = File::create_new(path).map_err(|cause| Error::Write(format!("{}: {cause}", path.display())))?;
        Ok(Self(Mutex::new(State { output: Some(file), ..State::default() })))
    }

    /// Closes the file and returns the number of rows in it. Call it before committing the other rows.
    pub fn finish(&self) -> Result<u64> {
        let mut state = self.0.lock();
        state.output.take().as_mut().map_or(Ok(()), Write::flush).map_err(Error::from_write)?;
        Ok(state.row_count)
    }

    pub(crate) fn add(&self, error: RowError, record: &str) -> Result<()> {
        let mut state = self.0.lock();
        if let Some(output) = &mut state.output {
            let line = serde_json::to_string(&RejectedRow { error: &error, record }).map_err(Error::from_write)?;
            output.write_all((line + "\n").as_bytes()).map_err(Error::from_write)?;
        }
        state.row_count += 1;
        let index = state.examples.partition_point(|example| example.row <= error.row);
        state.examples.insert(index, error);
        state.examples.truncate(MAX_EXAMPLE_COUNT);
        Ok(())
    }

    pub(crate) fn get_examples(&self) -> Vec<RowError> {
        self.0.lock().examples.clone()
    }
}

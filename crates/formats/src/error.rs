//! The errors of reading and writing.

use std::fmt;

use serde::Serialize;
use userseq_model::ErrorCode;

use crate::parse::Problem;

/// The number of characters of a value that an error quotes.
const MAX_QUOTED_CHARACTERS: usize = 80;

/// The result of reading or writing.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an input cannot be read, or an output cannot be written.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// One row is invalid.
    #[error(transparent)]
    Row(Box<RowError>),
    /// A row contradicts a setting, or needs one that nothing decides. It is never skipped, since it may be valid and
    /// other rows may have been misread.
    #[error(transparent)]
    Setting(Box<RowError>),
    /// A row needs the result of [`Input::infer_load_settings`](crate::Input::infer_load_settings).
    #[error(transparent)]
    NeedsSurvey(Box<RowError>),
    /// The input as a whole is unreadable, truncated, corrupt or has the wrong columns.
    #[error("{input}: {message}")]
    Input {
        /// The input's name.
        input: String,
        /// The cause, and the fix if there is one.
        message: String,
    },
    /// The input exceeds one of the [`limits`](crate::limits).
    #[error("{input}: {message}")]
    TooLarge {
        /// The input's name.
        input: String,
        /// Which limit it exceeds.
        message: String,
    },
    /// Other bodies hold the [`BodyBudget`](crate::BodyBudget).
    #[error("this node has too many decoded bodies in memory")]
    Overloaded,
    /// An output cannot be written.
    #[error("cannot write the output: {0}")]
    Write(String),
}

impl Error {
    pub(crate) fn from_input(input: &str, message: impl fmt::Display) -> Self {
        Self::Input { input: input.to_owned(), message: message.to_string() }
    }

    pub(crate) fn from_read(input: &str, cause: std::io::Error) -> Self {
        match cause.kind() {
            std::io::ErrorKind::FileTooLarge => Self::TooLarge { input: input.to_owned(), message: cause.to_string() },
            std::io::ErrorKind::UnexpectedEof => Self::from_input(input, format!("the data is truncated ({cause})")),
            _ => Self::from_input(input, format!("cannot read: {cause}")),
        }
    }

    pub(crate) fn from_write(cause: impl fmt::Display) -> Self {
        Self::Write(cause.to_string())
    }
}

impl From<Error> for userseq_model::Error {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::Row(_) | Error::Setting(_) | Error::Input { .. } => ErrorCode::InvalidRequest,
            Error::NeedsSurvey(_) => ErrorCode::Conflict,
            Error::TooLarge { .. } => ErrorCode::TooLarge,
            Error::Overloaded => ErrorCode::Overloaded,
            Error::Write(_) => ErrorCode::Internal,
        };
        Self::new(code, error.to_string())
    }
}

/// An invalid row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RowError {
    /// The input's name.
    pub file: String,
    /// The row's number, from 1. In CSV and NDJSON it is the line on which the row starts.
    pub row: u64,
    /// The column, unless the row as a whole is malformed.
    pub column: Option<String>,
    /// The start of the value, or of the row's text if it is malformed.
    pub value: Option<String>,
    /// The cause, and the fix if there is one.
    pub message: String,
}

impl std::error::Error for RowError {}

impl fmt::Display for RowError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: row {}", self.file, self.row)?;
        if let Some(column) = &self.column {
            write!(formatter, ", column {column:?}")?;
        }
        if let Some(value) = &self.value {
            write!(formatter, ", value {value:?}")?;
        }
        write!(formatter, ": {}", self.message)
    }
}

/// A [`RowError`] whose input and row are not yet known.
#[derive(Clone, Debug)]
pub(crate) struct RowProblem {
    column: Option<String>,
    value: Option<String>,
    problem: Problem,
}

impl RowProblem {
    #[cold]
    pub(crate) fn new(column: Option<&str>, value: Option<&str>, problem: Problem) -> Box<Self> {
        Box::new(Self { column: column.map(shorten_text), value: value.map(shorten_text), problem })
    }

    /// Returns an [`Error::Row`], unless the problem concerns other rows too.
    pub(crate) fn locate(self, input: &str, row: u64) -> Error {
        let Self { column, value, problem } = self;
        let error = Box::new(RowError { file: input.to_owned(), row, column, value, message: problem.to_string() });
        match problem {
            Problem::ContradictedSetting(_)
            | Problem::MixedIds
            | Problem::AmbiguousNumber
            | Problem::AmbiguousDate
            | Problem::AmbiguousFloatLabel
            | Problem::AmbiguousDateLabel
            | Problem::SerialDateLabel
            | Problem::NumericCode => Error::Setting(error),
            Problem::NeedsSurvey => Error::NeedsSurvey(error),
            _ => Error::Row(error),
        }
    }
}

pub(crate) fn shorten_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTERS) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}

//! Converts errors to those of PostgreSQL.

use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use userseq_model::{Error, ErrorCode, catch_panic};
use userseq_sql::find_offset;

pub(crate) const UNAUTHORIZED_STATE: &str = "28P01";
pub(crate) const FORBIDDEN_STATE: &str = "42501";

/// `text` is the SQL to which a line and a column in the message refer.
pub(crate) fn convert_error(error: Error, text: &str) -> PgWireError {
    let (severity, state) = match error.code {
        ErrorCode::Unauthorized => ("FATAL", UNAUTHORIZED_STATE),
        ErrorCode::Forbidden => ("ERROR", FORBIDDEN_STATE),
        ErrorCode::InvalidRequest if error.message.contains("Divide by zero") => ("ERROR", "22012"),
        ErrorCode::InvalidRequest => ("ERROR", "42000"),
        ErrorCode::NotFound => ("ERROR", "42P01"),
        ErrorCode::Conflict => ("ERROR", "42P07"),
        ErrorCode::TooLarge => ("ERROR", "54000"),
        ErrorCode::Overloaded => ("ERROR", "53000"),
        ErrorCode::Timeout | ErrorCode::Cancelled => ("ERROR", "57014"),
        ErrorCode::SnapshotExpired => ("ERROR", "72000"),
        ErrorCode::Internal => ("ERROR", "XX000"),
        _ => ("ERROR", "58000"),
    };
    let position = find_position(&error.message, text);
    let mut info = ErrorInfo::new(severity.to_owned(), state.to_owned(), error.message);
    info.position = position.map(|position| position.to_string());
    PgWireError::UserError(info.into())
}

/// Runs `work`, a conversion by a library that panics on some values.
pub(crate) fn run_conversion<T>(work: impl FnOnce() -> PgWireResult<T>) -> PgWireResult<T> {
    catch_panic(work).map_err(|error| convert_error(error, ""))?
}

/// Returns the number, from 1, of the character of `text` that `message` names.
fn find_position(message: &str, text: &str) -> Option<usize> {
    let (line, column) = message.rsplit_once(" at Line: ")?.1.split_once(", Column: ")?;
    Some(text[..find_offset(text, line.parse().ok()?, column.parse().ok()?)].chars().count() + 1)
}

//! Converts between the errors of DataFusion and those of the rest of the system.

use datafusion::error::DataFusionError;
use userseq_model::{Error, ErrorCode};

pub(crate) type Result<T, E = DataFusionError> = std::result::Result<T, E>;

/// What a user can do about a statement that exceeds a budget.
pub(crate) const REWRITE_ADVICE: &str = "filter on timestamp or event_type, aggregate or add a LIMIT, include user_id \
    in each large join, window and GROUP BY, and put long lists in a table; EXPLAIN shows which rows leave their node";

/// Wraps `error` so that [`convert_error`] returns it unchanged.
pub(crate) fn wrap_error(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub(crate) fn convert_error(error: DataFusionError) -> Error {
    let root = error.find_root();
    if let DataFusionError::External(source) = root
        && let Some(error) = source.downcast_ref::<Error>()
    {
        return error.clone();
    }
    let mut message = match root {
        DataFusionError::SQL(error, _) => error.to_string(),
        DataFusionError::NotImplemented(feature) => format!("not supported: {feature}"),
        _ => root.message().replace(".\n", ". "),
    };
    if let Some(span) = error.diagnostic().and_then(|diagnostic| diagnostic.span) {
        message =
            format!("{} at Line: {}, Column: {}", message.trim_end_matches('.'), span.start.line, span.start.column);
    }
    let is_too_large = matches!(root, DataFusionError::ResourcesExhausted(_));
    Error::new(if is_too_large { ErrorCode::TooLarge } else { ErrorCode::InvalidRequest }, message)
}

//! Converts between the errors of DataFusion and those of the rest of the system.

use std::sync::LazyLock;

use datafusion::error::DataFusionError;
use regex::Regex;
use userseq_model::{Error, ErrorCode};

pub(crate) type Result<T, E = DataFusionError> = std::result::Result<T, E>;

/// What a user can do about a statement that exceeds a budget.
pub(crate) const REWRITE_ADVICE: &str = "filter on timestamp or event_type, aggregate or add a LIMIT, include user_id \
    in each large join, window and GROUP BY, and put long lists in a table; EXPLAIN shows which rows leave their node";

/// Functions of PostgreSQL that are missing here, and what to write instead.
const REPLACEMENTS: [(&str, &str); 9] = [
    ("age", "subtract the times"),
    ("array", "use (SELECT array_agg(...) ...)"),
    ("format", "use concat"),
    ("generate_series", "call it in FROM"),
    ("make_interval", "multiply an interval, as in day_count * interval '1 day'"),
    ("mode", "use GROUP BY, ORDER BY count(*) DESC and LIMIT 1"),
    ("regexp_matches", "use regexp_match"),
    ("regexp_split_to_array", "use string_to_array"),
    ("width_bucket", "use floor((value - low) * bucket_count / (high - low)) + 1"),
];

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
        _ => explain_failure(&root.message()),
    };
    if let Some(span) = error.diagnostic().and_then(|diagnostic| diagnostic.span) {
        message =
            format!("{} at Line: {}, Column: {}", message.trim_end_matches('.'), span.start.line, span.start.column);
    }
    let is_too_large = matches!(root, DataFusionError::ResourcesExhausted(_));
    Error::new(if is_too_large { ErrorCode::TooLarge } else { ErrorCode::InvalidRequest }, message)
}

/// Returns a `message` of DataFusion without the internals of its planner, and with a rewrite if one is known.
fn explain_failure(message: &str) -> String {
    static PATTERNS: LazyLock<[Regex; 5]> = LazyLock::new(|| {
        [
            r"^Invalid function '(.*)'\.",
            r"(?s)user-defined coercion failed with: This feature is not implemented: (.*?)(?:\. No function matches|$)",
            r"(?s)(?:failed to match any signature|Failed to coerce arguments).*argument types '(.*?)'\.",
            r"^Projections require unique expression names|^Schema contains (?:duplicate|qualified field name)",
            r"\.?\s*This issue was likely caused by a bug in DataFusion(?s:.*)",
        ]
        .map(|pattern| Regex::new(pattern).expect("the pattern is valid"))
    });
    let [missing_function, refused_arguments, wrong_arguments, repeated_name, bug_report] = &*PATTERNS;
    if let Some(captures) = missing_function.captures(message) {
        let replacement = REPLACEMENTS.iter().find(|(name, _)| *name == &captures[1]);
        let advice = replacement.map_or("check its name; the functions are those of DataFusion", |(_, advice)| advice);
        format!("not supported: the function {}; {advice}", &captures[1])
    } else if let Some(captures) = refused_arguments.captures(message) {
        format!("not supported: {}", &captures[1])
    } else if let Some(captures) = wrong_arguments.captures(message) {
        format!("not supported: the function {}; check the number of its arguments, or cast them", &captures[1])
    } else if repeated_name.is_match(message) {
        format!("not supported: two columns of one name; give one of them another alias. {message}")
    } else {
        bug_report.replace(message, "").replace(".\n", ". ")
    }
}

//! Marks the rows of a result that later events can still change, and those whose period the range cuts.

use std::ops::Range;

use userseq_model::query::{Analysis, RetentionMode};
use userseq_model::{Period, Query, QueryResult, Timestamp};

use crate::calendar::get_period_times;

/// Sets `open` and `partial` in the rows of `result`, the answer to `query`.
pub(crate) fn mark_rows(query: &Query, result: &mut QueryResult, complete_until: Timestamp) {
    let interval = match &query.analysis {
        Analysis::Count(count) => count.interval,
        Analysis::Funnel(funnel) => funnel.interval,
        Analysis::Attribution(attribution) => attribution.interval,
        Analysis::Retention(retention) => Some(retention.interval),
        _ => None,
    };
    let get_marks = |period: Option<Period>| {
        let Some((interval, period)) = interval.zip(period) else { return (false, false) };
        let Range { start, end } = get_period_times(interval, &query.timezone, period);
        let is_open = end.min(query.range.end) + query.find_forward_window().unwrap_or(0) > complete_until;
        (is_open, start < query.range.start || end > query.range.end)
    };
    match (&query.analysis, result) {
        (_, QueryResult::Count { rows, .. }) => {
            rows.iter_mut().for_each(|row| (row.open, row.partial) = get_marks(row.period))
        }
        (_, QueryResult::Funnel { rows, .. }) => {
            rows.iter_mut().for_each(|row| (row.open, row.partial) = get_marks(row.period))
        }
        (_, QueryResult::Attribution { rows, .. }) => {
            rows.iter_mut().for_each(|row| (row.open, row.partial) = get_marks(row.period))
        }
        (Analysis::Retention(retention), QueryResult::Retention { rows, .. }) => {
            for row in rows {
                row.open = retention.mode == RetentionMode::OnOrAfter;
                (_, row.partial) = get_marks(Some(Period::Date(row.cohort)));
            }
        }
        _ => {}
    }
}

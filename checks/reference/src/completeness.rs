//! The marks `open` and `partial`.

use userseq_model::query::{Analysis, Direction, Funnel, Interval, RetentionMode};
use userseq_model::{Period, Query, QueryResult, Timestamp};

use crate::calendar::Calendar;

/// Returns whether the response to `query` has the mark `open`.
pub fn is_response_open(query: &Query, complete_until: Timestamp) -> bool {
    let window = match &query.analysis {
        Analysis::Funnel(funnel) => compute_window(funnel),
        Analysis::Paths(paths) if paths.direction == Direction::Forward => paths.window,
        // A backward path has no later events, but the range can gain anchors.
        Analysis::Paths(_) => 0,
        _ => return false,
    };
    query.range.end + window > complete_until
}

/// Sets the marks of the rows of `result` that have a period or a cohort.
pub fn mark_rows(query: &Query, result: &mut QueryResult, complete_until: Timestamp) {
    let compute_marks = |interval: Option<Interval>, period: Option<Period>, window: i64| {
        let (Some(interval), Some(period)) = (interval, period) else { return (false, false) };
        let calendar = Calendar { timezone: &query.timezone, interval };
        let (start, end) = calendar.get_bounds(period);
        (end.min(query.range.end) + window > complete_until, query.range.start > start || query.range.end < end)
    };
    match (&query.analysis, result) {
        (Analysis::Count(count), QueryResult::Count { rows, .. }) => {
            for row in rows {
                (row.open, row.partial) = compute_marks(count.interval, row.period, 0);
            }
        }
        (Analysis::Funnel(funnel), QueryResult::Funnel { rows, .. }) => {
            for row in rows {
                (row.open, row.partial) = compute_marks(funnel.interval, row.period, compute_window(funnel));
            }
        }
        (Analysis::Attribution(attribution), QueryResult::Attribution { rows, .. }) => {
            for row in rows {
                (row.open, row.partial) = compute_marks(attribution.interval, row.period, 0);
            }
        }
        (Analysis::Retention(retention), QueryResult::Retention { rows, .. }) => {
            for row in rows {
                (_, row.partial) = compute_marks(Some(retention.interval), Some(Period::Date(row.cohort)), 0);
                row.open = retention.mode == RetentionMode::OnOrAfter;
            }
        }
        _ => {}
    }
}

/// Returns the longest time from the first step to the last.
fn compute_window(funnel: &Funnel) -> i64 {
    let step_limits = funnel.step_limits[1..].iter().map(|limit| limit.unwrap_or(funnel.window));
    step_limits.fold(0, i64::saturating_add).min(funnel.window)
}

//! Marks the rows of a result that later events can still change, and those whose period the range cuts.

use std::ops::Range;

use jiff::civil::Date;
use userseq_model::query::{Analysis, Funnel, Interval, RetentionMode};
use userseq_model::{Query, QueryResult, Timestamp};

use crate::calendar::get_period_times;

/// Sets `open` and `partial` in the rows of `result`, the answer to `query`.
pub(crate) fn mark_rows(query: &Query, result: &mut QueryResult, complete_until: Timestamp) {
    // A row depends on the events up to `window` after the end of its part of the range.
    let get_marks = |interval: Option<Interval>, period: Option<Date>, window: i64| {
        let Range { start, end } = match interval.zip(period) {
            Some((interval, first_date)) => get_period_times(interval, &query.timezone, first_date),
            None => query.range.clone(),
        };
        (end.min(query.range.end) + window > complete_until, start < query.range.start || end > query.range.end)
    };
    match (&query.analysis, result) {
        (Analysis::Count(count), QueryResult::Count { rows, .. }) if count.interval.is_some() => {
            rows.iter_mut().for_each(|row| (row.open, row.partial) = get_marks(count.interval, row.period, 0));
        }
        (Analysis::Attribution(attribution), QueryResult::Attribution { rows, .. })
            if attribution.interval.is_some() =>
        {
            rows.iter_mut().for_each(|row| (row.open, row.partial) = get_marks(attribution.interval, row.period, 0));
        }
        (Analysis::Funnel(funnel), QueryResult::Funnel { rows, .. }) => {
            let window = get_longest_attempt(funnel);
            rows.iter_mut().for_each(|row| (row.open, row.partial) = get_marks(funnel.interval, row.period, window));
        }
        (Analysis::Retention(retention), QueryResult::Retention { rows, .. }) => {
            for row in rows {
                row.open = retention.mode == RetentionMode::OnOrAfter;
                (_, row.partial) = get_marks(Some(retention.interval), Some(row.cohort), 0);
            }
        }
        _ => {}
    }
}

/// Returns the longest time from the first step of an attempt to its last.
fn get_longest_attempt(funnel: &Funnel) -> i64 {
    let step_limits = funnel.step_limits[1..].iter().map(|limit| limit.unwrap_or(funnel.window));
    step_limits.fold(0, |sum, limit| (sum + limit).min(funnel.window))
}

//! The marks of rows that can still change, or whose period the range cuts.

use std::fmt::Display;

use userseq_model::{FunnelRow, QueryResult};

pub const OPEN_MARK: char = '*';
const PARTIAL_MARK: char = '~';

/// Returns `text`, followed by the mark if `is_open`.
pub fn mark_open(text: String, is_open: bool) -> String {
    if is_open { format!("{text}{OPEN_MARK}") } else { text }
}

/// Returns the cell for the period of a row, if it has one.
pub fn format_period(period: Option<impl Display>, is_open: bool, is_partial: bool) -> Option<String> {
    Some(mark_open(period?.to_string(), is_open) + &String::from_iter(is_partial.then_some(PARTIAL_MARK)))
}

/// A row without a period has the mark of the whole response.
pub fn is_funnel_row_open(row: &FunnelRow, has_open_window: bool) -> bool {
    row.open || (row.period.is_none() && has_open_window)
}

/// Explains the marks that the rows of `result` have.
pub fn describe_marks(result: &QueryResult, has_open_window: bool) -> Vec<String> {
    const OPEN_PERIOD_NOTE: &str = "The data ends before this period does, so it can still grow.";
    let (marks, open_note): (Vec<_>, _) = match result {
        QueryResult::Count { rows, .. } => (rows.iter().map(|row| (row.open, row.partial)).collect(), OPEN_PERIOD_NOTE),
        QueryResult::Attribution { rows, .. } => {
            (rows.iter().map(|row| (row.open, row.partial)).collect(), OPEN_PERIOD_NOTE)
        }
        QueryResult::Funnel { rows, .. } => (
            rows.iter().map(|row| (is_funnel_row_open(row, has_open_window), row.partial)).collect(),
            "The data ends before the window of the last attempts does, so later steps can still grow.",
        ),
        QueryResult::Paths { .. } if has_open_window => {
            return vec![
                "The data ends before the window of the last paths does, so there can be more, and forward ones can still grow longer.".to_owned(),
            ];
        }
        QueryResult::Retention { rows, .. } => (
            rows.iter().map(|row| (row.open, row.partial)).collect(),
            "A lower bound: any later return raises every earlier period.",
        ),
        _ => return Vec::new(),
    };
    let open_note = marks.iter().any(|(is_open, _)| *is_open).then(|| format!("{OPEN_MARK} {open_note}"));
    let has_partial_row = marks.iter().any(|(_, is_partial)| *is_partial);
    let partial_note = has_partial_row.then(|| format!("{PARTIAL_MARK} The range covers only part of this period."));
    open_note.into_iter().chain(partial_note).collect()
}

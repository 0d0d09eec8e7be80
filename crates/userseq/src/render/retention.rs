//! The cohort table of a retention analysis.

use userseq_model::query::{Interval, Retention};
use userseq_model::{Query, RetentionRow};

use super::analyses::{create_group_table, format_group};
use super::marks::{OPEN_MARK, format_period};
use super::table::Table;
use super::text::{format_count, format_percentage};

/// Without `--full`, a table shows this many consecutive periods, then up to `SAMPLED_PERIOD_COUNT` later ones.
const LEADING_PERIOD_COUNT: usize = 8;
const SAMPLED_PERIOD_COUNT: usize = 4;

/// Returns one row for each group and cohort, and the notes that explain the table.
pub fn build_retention_table(
    query: &Query,
    retention: &Retention,
    rows: &[RetentionRow],
    is_full: bool,
) -> (Table, Vec<String>) {
    let periods = if is_full { (0..=retention.periods).collect() } else { select_periods(retention.periods) };
    let unit = match retention.interval {
        Interval::Day => "day",
        Interval::Week => "week",
        Interval::Month => "month",
        Interval::Hour => "hour",
    };
    let mut table = create_group_table(query, Some("cohort"));
    table.add_number_columns(["users"]);
    table.add_number_columns(periods.iter().map(|period| format!("{unit} {period} ")));
    let mut has_incomplete_period = false;
    for row in rows {
        let mut cells = format_group(&row.group, format_period(Some(row.cohort), false, row.partial));
        cells.push(format_count(row.cohort_size));
        let period_cells: Vec<String> = periods.iter().map(|&period| format_share(row, period)).collect();
        has_incomplete_period |= !row.open && period_cells.iter().any(|cell| cell.ends_with(OPEN_MARK));
        table.add_row(cells.into_iter().chain(period_cells));
    }
    let mut notes = Vec::new();
    if has_incomplete_period {
        notes.push(format!("{OPEN_MARK} The data ends before this {unit} does, so it can still grow."));
    }
    if periods.len() <= retention.periods {
        notes.push(format!("--full shows every {unit}."));
    }
    (table, notes)
}

/// Chooses few enough of the periods `0..=last_period` to fit a terminal, the first ones and the last among them.
fn select_periods(last_period: usize) -> Vec<usize> {
    if last_period < LEADING_PERIOD_COUNT + SAMPLED_PERIOD_COUNT {
        return (0..=last_period).collect();
    }
    // For days, the stride is a whole number of weeks.
    let last_leading_period = LEADING_PERIOD_COUNT - 1;
    let stride = (last_period - last_leading_period).div_ceil(SAMPLED_PERIOD_COUNT).next_multiple_of(7);
    let is_shown = |period: &usize| {
        *period <= last_leading_period
            || *period == last_period
            || (period - last_leading_period).is_multiple_of(stride)
    };
    (0..=last_period).filter(is_shown).collect()
}

/// A period that begins after `complete_until` is blank, unless it has events with timestamps in the future.
fn format_share(row: &RetentionRow, period: usize) -> String {
    let user_count = row.users.get(period).copied().unwrap_or(0);
    if period > row.complete_periods && user_count == 0 {
        return String::new();
    }
    let mark = if period < row.complete_periods && !row.open { ' ' } else { OPEN_MARK };
    format!("{}{mark}", format_percentage(user_count as f64, row.cohort_size as f64))
}

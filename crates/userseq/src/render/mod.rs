//! Results as text for a terminal.

mod analyses;
mod bench;
mod histograms;
mod lookups;
mod marks;
mod matcher;
mod retention;
mod sql;
mod table;
#[cfg(test)]
mod tests;
mod text;

use console::style;
use userseq_model::query::Analysis;
use userseq_model::{MICROS_PER_SECOND, Query, QueryResponse, QueryResult, Timestamp, format_timestamp};

pub use bench::{render_feeds, render_load, render_report, render_verification};
pub use sql::render_sql_response;
pub use table::Table;
pub use text::{escape_text, format_count};

/// The number of rows that a table shows without `--full`.
const SUMMARY_ROW_COUNT: usize = 50;

/// Renders `result` as tables. Unless `is_full`, long tables are cut short, and say so.
pub fn render_result(query: &Query, result: &QueryResult, has_open_window: bool, is_full: bool) -> String {
    let (tables, notes, is_truncated) = match (&query.analysis, result) {
        (Analysis::Count(count), QueryResult::Count { rows, truncated }) => {
            (vec![analyses::build_count_table(query, count, rows)], Vec::new(), truncated)
        }
        (Analysis::Funnel(funnel), QueryResult::Funnel { rows, truncated }) => {
            let mut tables = vec![analyses::build_funnel_table(query, funnel, rows, has_open_window)];
            tables.extend(funnel.time_to_convert.is_some().then(|| histograms::build_time_table(query, funnel, rows)));
            (tables, Vec::new(), truncated)
        }
        (Analysis::Frequency(frequency), QueryResult::Frequency { rows, truncated }) => {
            (histograms::build_frequency_tables(query, frequency, rows), Vec::new(), truncated)
        }
        (Analysis::Retention(retention), QueryResult::Retention { rows, truncated }) => {
            let (table, notes) = retention::build_retention_table(query, retention, rows, is_full);
            (vec![table], notes, truncated)
        }
        (Analysis::Paths(paths), QueryResult::Paths { rows, truncated, total_users, flows }) => {
            let note = format!("{} users have a path.", format_count(*total_users));
            let mut tables = vec![analyses::build_paths_table(paths, rows, *total_users)];
            tables.extend(flows.iter().map(|flows| analyses::build_flows_table(flows, *total_users)));
            (tables, vec![note], truncated)
        }
        (Analysis::Attribution(attribution), QueryResult::Attribution { rows, truncated, total, unattributed }) => {
            let tables = analyses::build_attribution_tables(query, attribution, rows, total);
            (tables, vec![analyses::describe_conversions(attribution, total, unattributed)], truncated)
        }
        (_, QueryResult::Users { rows, truncated }) => (vec![lookups::build_users_table(rows)], Vec::new(), truncated),
        (_, QueryResult::Timeline { rows, truncated, total_events }) => {
            let note = format!("The user has {} matching events.", format_count(*total_events));
            (vec![lookups::build_timeline_table(rows)], vec![note], truncated)
        }
        _ => unreachable!("a result has the type of its query"),
    };
    let row_limit = if is_full { usize::MAX } else { SUMMARY_ROW_COUNT };
    let mut text = tables.into_iter().map(|table| render_table(table, row_limit)).collect::<Vec<_>>().join("\n");
    text.extend(marks::describe_marks(result, has_open_window).into_iter().chain(notes).map(|note| note + "\n"));
    if *is_truncated {
        let limit = query.sample.as_ref().map_or(query.limit, |sample| sample.limit);
        text += &format!("Only the top {limit} are included; raise \"limit\" for more.\n");
        if matches!(&query.analysis, Analysis::Attribution(attribution) if attribution.rank_by.is_none() && query.sample.is_none())
        {
            text += "Each model has its own top by conversions; \"rank_by\" ranks by value, or lists the same groups for all.\n";
        }
    }
    text
}

fn render_table(mut table: Table, row_limit: usize) -> String {
    match table.truncate(row_limit) {
        0 => table.to_string(),
        hidden_count => format!("{table}... and {} more rows; --full shows them.\n", format_count(hidden_count as u64)),
    }
}

fn render_warnings(warnings: &[String]) -> String {
    warnings.iter().map(|warning| format!("{} {}\n", style("warning:").yellow(), escape_text(warning))).collect()
}

/// Renders the result of `response`, followed by its warnings, snapshot, completeness and cost.
pub fn render_response(query: &Query, response: &QueryResponse, is_full: bool) -> String {
    let text = render_result(query, &response.result, response.open, is_full) + &render_warnings(&response.warnings);
    let format_second = |timestamp: Timestamp| format_timestamp(timestamp - timestamp.rem_euclid(MICROS_PER_SECOND));
    let scope = if response.stats.has_row_filter {
        "the token's row filter applies".to_owned()
    } else {
        format!("{} events", format_count(response.stats.event_count))
    };
    let footer = format!(
        "snapshot {}, complete until {}, watermark {} (lag {:.1} s), {}, {:.0} ms",
        response.snapshot,
        response.complete_until.map_or("(no events)".to_owned(), format_second),
        format_second(response.watermark),
        response.lag_seconds,
        scope,
        response.stats.elapsed_seconds * 1e3,
    );
    format!("{text}{}\n", style(footer).dim())
}

//! The report of a benchmark.

use bytesize::ByteSize;
use userseq_bench::{CriticalPathReport, FeedReport, LoadReport, Percentiles, QueryReport, Report, Verification};

use super::table::Table;
use super::text::{escape_text, format_count};

const MAX_LISTED_MISMATCHES: usize = 10;

/// Renders everything that a run measured.
pub fn render_report(report: &Report, query_seed: u64) -> String {
    let mut sections = vec![format!(
        "Ran for {:.1} s with --query-seed {query_seed}. The driver used {:.1} CPU s. The dataset has {} events.\n",
        report.elapsed_seconds,
        report.driver_cpu_seconds,
        format_count(report.event_count),
    )];
    if !report.queries.is_empty() {
        let errors = report.query_errors.iter().map(|(text, count)| format!("{count} failed: {}\n", escape_text(text)));
        sections.push(build_query_table(&report.queries).to_string() + &errors.collect::<String>());
    }
    sections.extend(build_critical_path_table(&report.critical_paths).as_ref().map(Table::to_string));
    if !report.feeds.is_empty() {
        sections.push(render_feeds(&report.feeds));
    }
    sections.extend(report.nightly_load.iter().map(|load| render_load("Nightly file", load)));
    sections.push(report.verification.as_ref().map_or("Answers were not checked.\n".to_owned(), render_verification));
    sections.join("\n")
}

/// Describes a bulk load in one line.
pub fn render_load(label: &str, load: &LoadReport) -> String {
    let swap = match (load.compaction_seconds, load.unfinished_swap_seconds) {
        (Some(seconds), _) => format!(", base swapped in {seconds:.1} s"),
        (None, Some(seconds)) => format!(", base swaps unfinished after {seconds:.1} s"),
        (None, None) => String::new(),
    };
    format!(
        "{label}: {} events staged in {:.1} s, committed in {:.1} s{swap}.\n",
        format_count(load.event_count),
        load.staging_seconds,
        load.commit_seconds,
    )
}

fn build_query_table(reports: &[QueryReport]) -> Table {
    let mut table = Table::default();
    table.add_text_columns(["shape"]);
    table.add_number_columns(["queries", "errors", "p50 ms", "p99 ms", "max ms", "CPU ms", "max", "largest reply"]);
    for report in reports {
        let mut cells =
            vec![report.shape.to_owned(), format_count(report.query_count), format_count(report.error_count)];
        cells.extend(format_percentiles(report.latency_seconds));
        cells.extend([
            format_milliseconds(report.mean_cpu_seconds),
            format_milliseconds(report.max_cpu_seconds),
            ByteSize(report.max_reply_bytes).to_string(),
        ]);
        table.add_row(cells);
    }
    table
}

fn build_critical_path_table(reports: &[CriticalPathReport]) -> Option<Table> {
    let mut table = Table::default();
    table.add_text_columns(["mean ms in"]);
    table.add_number_columns(reports.first()?.phase_seconds.iter().map(|(phase, _)| *phase));
    table.add_text_columns(["most awaited node"]);
    for report in reports {
        let mut cells = vec![report.queries.to_owned()];
        cells.extend(report.phase_seconds.iter().map(|(_, seconds)| format_milliseconds(*seconds)));
        cells.extend(
            report.awaited_nodes.first().map(|(node, share)| format!("{} ({:.0}%)", escape_text(node), share * 100.0)),
        );
        table.add_row(cells);
    }
    Some(table)
}

/// Renders a table with a row for each live feed.
pub fn render_feeds(reports: &[FeedReport]) -> String {
    let mut table = Table::default();
    table.add_text_columns(["live feed"]);
    table.add_number_columns([
        "drivers",
        "events",
        "events/s",
        "429s",
        "unsent batches",
        "longest gap ms",
        "acknowledged p50 ms",
        "p99",
        "max",
        "visible p50 ms",
        "p99",
        "max",
    ]);
    for report in reports {
        let mut cells = vec![escape_text(&report.format).to_string()];
        cells.extend([report.driver_count, report.event_count, report.events_per_second as u64].map(format_count));
        cells.extend([report.refusal_count, report.unsent_batch_count].map(format_count));
        cells.push(format_milliseconds(report.longest_gap_seconds));
        cells.extend(
            [report.acknowledgement_seconds, report.visibility_seconds].into_iter().flat_map(format_percentiles),
        );
        table.add_row(cells);
    }
    table.to_string()
}

fn format_percentiles(Percentiles { p50, p99, max }: Percentiles) -> [String; 3] {
    [p50, p99, max].map(|seconds| seconds.map_or("miss".to_owned(), format_milliseconds))
}

fn format_milliseconds(seconds: f64) -> String {
    format!("{:.1}", seconds * 1e3)
}

/// Renders the outcome of the comparison with the reference engine.
pub fn render_verification(Verification { answer_count, snapshot_count, mismatches, .. }: &Verification) -> String {
    if mismatches.is_empty() {
        return format!(
            "{answer_count} answers and the event counts of {snapshot_count} snapshots match the reference.\n"
        );
    }
    mismatches.iter().take(MAX_LISTED_MISMATCHES).map(|text| format!("MISMATCH: {}\n", escape_text(text))).collect()
}

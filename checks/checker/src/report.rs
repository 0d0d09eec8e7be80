//! The verdict on a run, and its measurements.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::BufWriter;
use std::path::Path;

use anyhow::{Context, Result};
use userseq_model::{ErrorCode, MICROS_PER_SECOND, Timestamp, format_timestamp};
use userseq_testkit::history::History;

use crate::measurements::{Measurements, to_seconds};
use crate::record::{Failure, Operation, Record};

const MAX_SHOWN_VIOLATION_COUNT: usize = 20;
/// The length of a row of the table when the faults came from outside.
const TIMELINE_STEP: i64 = 60 * MICROS_PER_SECOND;

/// The outcome of a run.
pub struct Report {
    /// Every broken guarantee. The run passes if there is none.
    pub violations: Vec<String>,
    record: Record,
}

impl Report {
    pub(crate) fn new(record: Record, has_outside_faults: bool) -> Self {
        let mut violations = record.violations.clone();
        for (index, history) in record.histories.iter().enumerate() {
            let found = history.find_violations().into_iter();
            violations.extend(
                found.map(|violation| format!("{:?}, dataset {index}: {}", violation.guarantee, violation.message)),
            );
        }
        let unexplained_failures =
            record.failures.iter().filter(|failure| !is_explained(&record, failure, has_outside_faults));
        violations.extend(unexplained_failures.map(|Failure { operation, node, sent_at, code, message, .. }| {
            format!("{operation:?} sent to {node} at {} failed with {code:?}: {message}", format_timestamp(*sent_at))
        }));
        Self { violations, record }
    }

    /// Writes every request, reply and fault to `path` as lines of JSON.
    pub fn write_record(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        self.record.write_json_lines(BufWriter::new(file))
    }

    fn write_totals(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let histories = &self.record.histories;
        let row_counts: Vec<u64> =
            histories.iter().flat_map(History::iter_acknowledged).map(|(_, reply)| reply.event_count).collect();
        let answer_count: usize = histories.iter().map(|history| history.reads.len()).sum();
        let export_count: usize = histories.iter().map(|history| history.exports.len()).sum();
        let (commit_count, row_count) = (row_counts.len(), row_counts.iter().sum::<u64>());
        writeln!(
            formatter,
            "{commit_count} commits of {row_count} rows; {answer_count} answers and {export_count} exports compared with the reference"
        )?;
        let overall = Measurements::new(&self.record, Timestamp::MIN..Timestamp::MAX, &[]);
        let [median, p99, maximum] = [0.5, 0.99, 1.0].map(|quantile| overall.get_visibility_delay(quantile));
        writeln!(formatter, "acknowledged to visible: median {median:.1} s, p99 {p99:.1} s, maximum {maximum:.1} s")?;
        let mut failure_counts: BTreeMap<String, usize> = BTreeMap::new();
        for failure in &self.record.failures {
            let cause = failure.code.map_or("no reply".to_owned(), |code| format!("{code:?}"));
            *failure_counts.entry(format!("{:?} {cause}", failure.operation)).or_default() += 1;
        }
        writeln!(formatter, "failed attempts: {failure_counts:?}")
    }

    fn write_table(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<28}write gap  slowest query  visible after  failed queries  recovery", "")?;
        let mut write_row = |label: &str, measured: Measurements, recovery: String| {
            let Measurements { longest_write_gap, slowest_query, failed_query_count, .. } = measured;
            let visibility_delay = measured.get_visibility_delay(1.0);
            writeln!(
                formatter,
                "{label:<28}{longest_write_gap:>7.1} s{slowest_query:>13.1} s{visibility_delay:>13.1} s{failed_query_count:>16}{recovery:>10}"
            )
        };
        // The faults of one procedure share a row.
        for windows in self.record.windows.chunk_by(|left, right| left.name == right.name) {
            let period = windows[0].started_at..windows[windows.len() - 1].recovered_at;
            let targets: Vec<String> = windows.iter().flat_map(|window| window.targets.clone()).collect();
            let recovery = windows.iter().map(|window| window.recovered_at - window.ended_at).fold(0, i64::max);
            let measured = Measurements::new(&self.record, period, &targets);
            write_row(windows[0].name, measured, format!("{:.1} s", to_seconds(recovery)))?;
        }
        let times = self.record.histories.iter().flat_map(|history| &history.writes).map(|write| write.sent_at);
        if let (true, Some(first), Some(last)) = (self.record.windows.is_empty(), times.clone().min(), times.max()) {
            for start in (first - first % TIMELINE_STEP..=last).step_by(TIMELINE_STEP as usize) {
                write_row(
                    &format_timestamp(start),
                    Measurements::new(&self.record, start..start + TIMELINE_STEP, &[]),
                    String::new(),
                )?;
            }
        }
        Ok(())
    }
}

/// Writes may fail for a moment and be retried. A query may fail only on a target, or during a fault that the cluster
/// does not promise to survive. An expired snapshot was judged when it was reported, and the history judges a result
/// that was too large.
fn is_explained(record: &Record, failure: &Failure, has_outside_faults: bool) -> bool {
    let mut windows = record
        .windows
        .iter()
        .filter(|window| window.started_at <= failure.failed_at && failure.sent_at <= window.recovered_at);
    match failure.operation {
        Operation::Query if matches!(failure.code, Some(ErrorCode::SnapshotExpired | ErrorCode::TooLarge)) => true,
        Operation::Query if !has_outside_faults => {
            failure.is_transient()
                && windows.any(|window| !window.is_survivable || window.targets.contains(&failure.node))
        }
        // Outside an upgrade, such a refusal fails its writer.
        _ => failure.is_transient() || failure.code == Some(ErrorCode::AmbiguousIdentity),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_table(formatter)?;
        self.record.notes.iter().try_for_each(|note| writeln!(formatter, "{note}"))?;
        self.write_totals(formatter)?;
        for violation in self.violations.iter().take(MAX_SHOWN_VIOLATION_COUNT) {
            writeln!(formatter, "VIOLATION: {violation}")?;
        }
        write!(formatter, "{} violations", self.violations.len())
    }
}

//! What a stretch of the record shows about speed and availability.

use std::ops::Range;

use userseq_model::{MICROS_PER_SECOND, Timestamp};
use userseq_testkit::CommitKind;
use userseq_testkit::history::{History, Read};

use crate::reader::is_pinned;
use crate::record::{Operation, Record};
use crate::session::FAILOVER_PREFIX;

pub fn to_seconds(micros: i64) -> f64 {
    micros as f64 / MICROS_PER_SECOND as f64
}

/// Durations are in seconds.
pub struct Measurements {
    /// The longest time without any acknowledged live batch.
    pub longest_write_gap: f64,
    /// The slowest answered query for the newest snapshot.
    pub slowest_query: f64,
    /// From an acknowledgement until some query returned a snapshot with that write, ascending.
    pub visibility_delays: Vec<f64>,
    pub failed_query_count: usize,
}

impl Measurements {
    /// Measures the requests within `period`, other than the queries to the nodes at `ignored_urls`.
    pub fn new(record: &Record, period: Range<Timestamp>, ignored_urls: &[String]) -> Self {
        let writes = record.histories.iter().flat_map(History::iter_acknowledged);
        let mut acknowledged_at: Vec<Timestamp> =
            writes.filter(|(write, _)| write.kind == CommitKind::Live).map(|(_, reply)| reply.received_at).collect();
        acknowledged_at.sort_unstable();
        let gaps = acknowledged_at.windows(2).filter(|pair| pair[1] > period.start && pair[0] < period.end);
        let is_measured = |node: &String, sent_at: Timestamp| period.contains(&sent_at) && !ignored_urls.contains(node);
        let reads = record.histories.iter().flat_map(|history| &history.reads);
        // A query with `min_snapshot` also waits for visibility, which is measured apart. A client that fails over
        // may first wait for a target.
        let reads = reads.filter(|read| {
            is_measured(&read.node, read.sent_at)
                && !read.query_json.contains("min_snapshot")
                && !read.node.starts_with(FAILOVER_PREFIX)
        });
        let failures =
            record.failures.iter().filter(|failure| failure.operation == Operation::Query && failure.is_transient());
        let mut visibility_delays: Vec<f64> =
            record.histories.iter().flat_map(|history| list_visibility_delays(history, &period)).collect();
        visibility_delays.sort_by(f64::total_cmp);
        Self {
            longest_write_gap: to_seconds(gaps.map(|pair| pair[1] - pair[0]).max().unwrap_or(0)),
            slowest_query: to_seconds(reads.map(|read| read.received_at - read.sent_at).max().unwrap_or(0)),
            visibility_delays,
            failed_query_count: failures
                .filter(|failure| is_measured(&failure.node, failure.failed_at) && failure.sent_at >= period.start)
                .count(),
        }
    }

    /// Returns the visibility delay at `quantile`, from 0 to 1.
    pub fn get_visibility_delay(&self, quantile: f64) -> f64 {
        let index = (self.visibility_delays.len().saturating_sub(1) as f64 * quantile).round() as usize;
        self.visibility_delays.get(index).copied().unwrap_or(0.0)
    }
}

fn list_visibility_delays(history: &History, period: &Range<Timestamp>) -> Vec<f64> {
    let mut reads: Vec<&Read> = history.reads.iter().filter(|read| !is_pinned(read)).collect();
    reads.sort_by_key(|read| (read.received_at, read.response.snapshot));
    // Only the reads that first showed a newer snapshot remain.
    reads.dedup_by(|later, earlier| later.response.snapshot <= earlier.response.snapshot);
    let replies =
        history.iter_acknowledged().map(|(_, reply)| reply).filter(|reply| period.contains(&reply.received_at));
    let delays = replies.filter_map(|reply| {
        let read = reads.get(reads.partition_point(|read| read.response.snapshot < reply.sequence))?;
        Some(to_seconds(read.received_at - reply.received_at).max(0.0))
    });
    delays.collect()
}

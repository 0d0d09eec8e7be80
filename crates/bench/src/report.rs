//! The figures of a run.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::queries::Measurement;
use crate::{CriticalPathReport, FeedReport, MixKind};

/// Everything that one run measured.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The wall time of the workload.
    pub elapsed_seconds: f64,
    /// The CPU time of this process during the workload, which matters if it shares a machine with nodes.
    pub driver_cpu_seconds: f64,
    /// The number of events in the dataset after the run.
    pub event_count: u64,
    /// Each query shape, then `all`.
    pub queries: Vec<QueryReport>,
    /// Where the time of the answered queries went.
    pub critical_paths: Vec<CriticalPathReport>,
    /// The number of failed queries with each message.
    pub query_errors: BTreeMap<String, u64>,
    /// The live feed, once for each format.
    pub feeds: Vec<FeedReport>,
    /// The nightly load, if there was one.
    pub nightly_load: Option<LoadReport>,
    /// The check of the answers, unless it was skipped.
    pub verification: Option<Verification>,
    /// The start and the duration of every request, as CSV.
    #[serde(skip)]
    pub timeline: String,
}

/// Nearest-rank percentiles of durations, in seconds. A miss is slower than any duration, and appears as `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The maximum.
    pub max: Option<f64>,
}

impl FromIterator<Option<f64>> for Percentiles {
    fn from_iter<I: IntoIterator<Item = Option<f64>>>(durations: I) -> Self {
        let mut sorted: Vec<f64> = durations.into_iter().map(|seconds| seconds.unwrap_or(f64::INFINITY)).collect();
        sorted.sort_by(f64::total_cmp);
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            let rank = (sorted.len() * percent).div_ceil(100);
            sorted.get(rank.saturating_sub(1)).copied().filter(|seconds| seconds.is_finite())
        });
        Self { p50, p99, max }
    }
}

/// The queries of one shape.
#[derive(Debug, Serialize)]
pub struct QueryReport {
    /// The name of the shape.
    pub shape: &'static str,
    /// The number sent.
    pub query_count: u64,
    /// The number that failed.
    pub error_count: u64,
    /// From the scheduled send to the end of the response.
    pub latency_seconds: Percentiles,
    /// The mean CPU time of the scans of an answered query, over all nodes.
    pub mean_cpu_seconds: f64,
    /// The most that one query took.
    pub max_cpu_seconds: f64,
    /// The query that took it.
    pub costliest_query: Option<String>,
    /// The largest partial aggregate that one node sent for one query, in bytes.
    pub max_reply_bytes: u64,
}

impl QueryReport {
    /// Summarises each shape that has queries, then all of them.
    pub(crate) fn summarize_shapes(mix: MixKind, measurements: &[Measurement]) -> Vec<Self> {
        let shapes = mix.iter_shape_names().map(|shape| {
            Self::summarize(shape, measurements.iter().filter(|measurement| measurement.shape == shape).collect())
        });
        let all = Self::summarize("all", measurements.iter().collect());
        shapes.chain([all]).filter(|report| report.query_count > 0).collect()
    }

    fn summarize(shape: &'static str, measurements: Vec<&Measurement>) -> Self {
        let answer_count = measurements.iter().filter(|measurement| measurement.latency_seconds.is_some()).count();
        let stats = || measurements.iter().map(|measurement| &measurement.stats);
        let costliest =
            measurements.iter().max_by(|left, right| left.stats.cpu_seconds.total_cmp(&right.stats.cpu_seconds));
        Self {
            shape,
            query_count: measurements.len() as u64,
            error_count: (measurements.len() - answer_count) as u64,
            latency_seconds: measurements.iter().map(|measurement| measurement.latency_seconds).collect(),
            mean_cpu_seconds: stats().map(|stats| stats.cpu_seconds).sum::<f64>() / answer_count.max(1) as f64,
            max_cpu_seconds: costliest.map_or(0.0, |measurement| measurement.stats.cpu_seconds),
            costliest_query: costliest.map(|measurement| measurement.query_json.clone()),
            max_reply_bytes: stats().map(|stats| stats.largest_reply_bytes).max().unwrap_or(0),
        }
    }
}

/// A bulk load.
#[derive(Debug, Serialize)]
pub struct LoadReport {
    /// The sequence of the commit.
    pub sequence: u64,
    /// The number of rows, duplicates included.
    pub event_count: u64,
    /// The time to generate, sort and stage them.
    pub staging_seconds: f64,
    /// The time that the commit took.
    pub commit_seconds: f64,
    /// The sequence of the expiry that followed it, if one did.
    pub expiry_sequence: Option<u64>,
    /// The time until the nodes had swapped their bases after a nightly load, unless the run ended first.
    pub compaction_seconds: Option<f64>,
    /// In that case, the time for which it had waited.
    pub unfinished_swap_seconds: Option<f64>,
}

/// The comparison with the reference engine. Any mismatch voids the run.
#[derive(Debug, Serialize)]
pub struct Verification {
    /// The number of answers compared row by row.
    pub answer_count: u64,
    /// Their shapes.
    pub shapes: BTreeSet<String>,
    /// The number of snapshots whose event counts were compared.
    pub snapshot_count: u64,
    /// A description of each difference.
    pub mismatches: Vec<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_use_the_nearest_rank_and_count_misses_as_slowest() {
        let summarize = |miss_count| (1..=100).map(|rank| (rank > miss_count).then_some(f64::from(rank))).collect();
        assert_eq!(Percentiles { p50: Some(50.0), p99: Some(99.0), max: Some(100.0) }, summarize(0));
        assert_eq!(Percentiles { p50: Some(51.0), p99: Some(100.0), max: None }, summarize(1));
        assert_eq!(Percentiles { p50: Some(52.0), p99: None, max: None }, summarize(2));
    }
}

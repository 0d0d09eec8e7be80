//! The guarantee on `complete_until`.
//!
//! A client knows the time of a commit only to lie between its first request and its first acknowledgement. An event
//! with a timestamp between the two may count or not, so the expected value is a range.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use userseq_model::{MICROS_PER_SECOND, Query, QueryResponse, Timestamp, format_timestamp};
use userseq_reference::is_response_open;

use super::History;

/// How far a wrong clock may move the time of a commit.
const WRONG_CLOCK_TOLERANCE: i64 = 60 * MICROS_PER_SECOND;

/// For each sequence, the lowest and the highest value that `complete_until` can have before the watermark limits it.
pub(super) struct LatestTimestamps(BTreeMap<u64, [Option<Timestamp>; 2]>);

impl LatestTimestamps {
    pub fn new(history: &History) -> Self {
        let bounds = history.iter_acknowledged().map(|(write, acknowledgement)| {
            let timestamps = write.batches.iter().flat_map(|batch| batch.timestamps.iter().copied());
            let committed_by = acknowledgement.received_at.max(history.upgraded_at);
            let has_wrong_clock = history
                .wrong_clock_periods
                .iter()
                .any(|period| period.start <= committed_by && write.sent_at <= period.end);
            let tolerance = history.clock_tolerance + if has_wrong_clock { WRONG_CLOCK_TOLERANCE } else { 0 };
            let commit_times = [write.sent_at - tolerance, committed_by + tolerance];
            let find_latest = |commit_time| timestamps.clone().filter(|timestamp| *timestamp <= commit_time).max();
            (acknowledgement.sequence, commit_times.map(find_latest))
        });
        let (mut bounds, mut latest) = (BTreeMap::from_iter(bounds), [None; 2]);
        for [lowest, highest] in bounds.values_mut() {
            latest = [latest[0].max(*lowest), latest[1].max(*highest)];
            [*lowest, *highest] = latest;
        }
        Self(bounds)
    }

    /// Checks the fields `complete_until` and `open` of `response`.
    pub fn check_response(&self, query: &Query, response: &QueryResponse) -> Result<()> {
        let bounds = self.0.range(..=response.snapshot).next_back().map_or([None; 2], |(_, bounds)| *bounds);
        let [lowest, highest] = bounds.map(|bound| bound.min(Some(response.watermark)));
        let [actual_text, lowest_text, highest_text] =
            [response.complete_until, lowest, highest].map(|timestamp| timestamp.map(format_timestamp));
        ensure!(
            (lowest..=highest).contains(&response.complete_until),
            "complete_until is {actual_text:?}, expected {lowest_text:?} to {highest_text:?}"
        );
        let is_open = is_response_open(query, response.get_complete_until());
        ensure!(response.open == is_open, "open is not {is_open} with complete_until {actual_text:?}");
        Ok(())
    }
}

//! Finds the stretches of time in which a scan has events, so that a calendar need not cover the years between them.

use std::ops::Range;

use userseq_model::{MICROS_PER_DAY, Timestamp};
use userseq_storage::{PackedColumn, Section, StorageError};

use super::plan::RunPlan;

/// A run, section or user whose events span at most this is taken to have some at all times between.
const MAX_UNREAD_SPAN: i64 = 400 * MICROS_PER_DAY;

/// Returns sorted, disjoint ranges within `times` that hold every row of `runs` in `times`.
pub(super) fn find_occupied_times(
    runs: &[RunPlan],
    times: &Range<Timestamp>,
) -> Result<Vec<Range<Timestamp>>, StorageError> {
    let mut occupied = OccupiedTimes { times: times.clone(), ranges: Vec::new() };
    for run in runs {
        if !occupied.add_short_span(run.view.run().time_range()) {
            let reader = run.view.run().open_reader();
            for section in reader.find_blocks(run.hash_range).flat_map(|block| block.sections()) {
                if !occupied.add_short_span(section.time_range()) {
                    occupied.add_entries(section)?;
                }
            }
        }
    }
    Ok(occupied.ranges)
}

struct OccupiedTimes {
    times: Range<Timestamp>,
    /// Sorted. Those that are closer than a tenth of [`MAX_UNREAD_SPAN`] are joined.
    ranges: Vec<Range<Timestamp>>,
}

impl OccupiedTimes {
    /// Adds the times from `first_time` to `last_time`, unless they are new and long. Returns whether they are covered.
    #[inline]
    fn add_short_span(&mut self, (first_time, last_time): (Timestamp, Timestamp)) -> bool {
        const MIN_GAP: i64 = MAX_UNREAD_SPAN / 10;
        let span = first_time.max(self.times.start)..last_time.saturating_add(1).min(self.times.end);
        if span.is_empty() {
            return true;
        }
        let first_index = self.ranges.partition_point(|range| range.end + MIN_GAP < span.start);
        if self.ranges.get(first_index).is_some_and(|range| range.start <= span.start && span.end <= range.end) {
            return true;
        }
        if span.end - span.start > MAX_UNREAD_SPAN {
            return false;
        }
        let end_index = self.ranges.partition_point(|range| range.start <= span.end + MIN_GAP);
        let neighbors = self.ranges.drain(first_index..end_index);
        let joined = neighbors.fold(span, |span, range| span.start.min(range.start)..span.end.max(range.end));
        self.ranges.insert(first_index, joined);
        true
    }

    fn add_entries(&mut self, section: Section) -> Result<(), StorageError> {
        let (first_times, last_times) = (section.first_timestamps()?, section.last_timestamps()?);
        for entry in 0..section.entry_count() {
            if !self.add_short_span((first_times.get(entry), last_times.get(entry))) {
                let offsets = section.user_offsets()?;
                self.add_rows(&section.timestamps()?, offsets.get(entry) as usize..offsets.get(entry + 1) as usize);
            }
        }
        Ok(())
    }

    /// Halves the sorted `rows` until each part is short.
    fn add_rows(&mut self, timestamps: &PackedColumn, rows: Range<usize>) {
        if !self.add_short_span((timestamps.get(rows.start), timestamps.get(rows.end - 1))) {
            let middle = rows.start.midpoint(rows.end);
            self.add_rows(timestamps, rows.start..middle);
            self.add_rows(timestamps, middle..rows.end);
        }
    }
}

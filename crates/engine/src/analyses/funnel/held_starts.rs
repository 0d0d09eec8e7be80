//! Finds, for each event of the second step, the latest start that has its held value.
//!
//! If starts of one value are also of one group, no other start has a deeper chain. A click usually follows its
//! impression closely, so a few rows are read for each click instead of all impressions.

use std::ops::Range;

use super::Steps;
use crate::scan::{EventRef, MASK_ROWS, Source, User};

/// Decoding this many starts costs as much as one probe of up to [`MASK_ROWS`] rows.
const ROWS_PER_PROBE: usize = 8;
/// So many probes for each event cost no more than the rest of its work.
const FREE_PROBE_COUNT: usize = 2;

/// Sets `starts` to the time of each such start, with its event of the second step. Returns `None` if the searches
/// would cost more than decoding all starts.
pub(super) fn find_held_starts<'a>(steps: &Steps, user: User<'a>, starts: &mut Vec<(i64, EventRef<'a>)>) -> Option<()> {
    let (pieces, seconds) = (steps.get_series(user, 0), steps.get_series(user, 1));
    if seconds.count_rows() / 2 > pieces.count_rows() / ROWS_PER_PROBE + FREE_PROBE_COUNT {
        return None;
    }
    let mut probe_budget = count_affordable_probes(pieces.count_rows(), seconds.count_rows());
    let (limit, mut is_complete) = (steps.limits[1].unwrap_or(steps.window).min(steps.window), true);
    seconds.for_each_chunk(&steps.find_chain_times(user), |chunk| {
        for event in chunk.iter_events() {
            let mut times = steps.start_times.start.max(event.time - limit)..steps.start_times.end.min(event.time + 1);
            let mut latest_time = None;
            for piece in pieces.pieces.iter().rev() {
                if is_complete && !times.is_empty() && piece.first_time < times.end && piece.last_time >= times.start {
                    let rows = piece.rows().start..piece.seek(times.end);
                    match search_back(piece.source, rows, &event, times.start, &mut probe_budget) {
                        Some(Some(time)) => (latest_time, times.start) = (Some(time), time + 1),
                        found => is_complete = found.is_some(),
                    }
                }
            }
            starts.extend(latest_time.map(|time| (time, event)));
        }
    });
    starts.sort_unstable_by_key(|(time, _)| *time);
    is_complete.then_some(())
}

/// Returns the probes that cost as much as a join of `start_count` starts with `event_count` events.
#[inline]
pub(super) fn count_affordable_probes(start_count: usize, event_count: usize) -> usize {
    start_count / ROWS_PER_PROBE + FREE_PROBE_COUNT * (event_count + 1)
}

/// Returns the time of the last match among `rows` that has the key of `event`, unless it is before `min_time`.
/// Returns `None` at the end of the budget.
#[inline]
pub(super) fn search_back(
    source: &Source,
    Range { start, mut end }: Range<usize>,
    event: &EventRef,
    min_time: i64,
    probe_budget: &mut usize,
) -> Option<Option<i64>> {
    let mut probe_rows = 1;
    while end > start && source.timestamps.get(end - 1) >= min_time {
        *probe_budget = probe_budget.checked_sub(1)?;
        let rows = end.saturating_sub(probe_rows).max(start)..end;
        let mut matches = source.get_key().match_value(rows.clone(), event.source.get_key(), event.row);
        if matches != 0 && !source.test.accepts_all() {
            matches &= source.test.match_word(rows.clone());
        }
        if let Some(offset) = matches.checked_ilog2() {
            return Some(Some(source.timestamps.get(rows.start + offset as usize)).filter(|time| *time >= min_time));
        }
        (end, probe_rows) = (rows.start, MASK_ROWS);
    }
    Some(None)
}

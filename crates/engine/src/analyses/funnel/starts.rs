//! Gives start events their depths in bulk, without merging them into slabs.
//!
//! The depth of a start depends on its time alone, if it is not held and no other step accepts its type. The sweep
//! reports each event of the second step, which yields for each depth a range of times whose starts reach it.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::{Attempts, Funnel};

use super::Steps;
use super::counts::FunnelCounts;
use crate::control::get_heap_bytes;
use crate::memory::push_charged;
use crate::scan::{Piece, Plan, User};

/// Skipping a range of starts saves time only if it spans at least this fraction of their piece.
const MIN_SKIPPED_SHARE_DIVISOR: i64 = 16;

#[derive(Clone)]
pub(super) struct BulkStarts {
    /// By type id.
    is_bulk_type: Vec<bool>,
    has_durations: bool,
    /// Indexed by depth: the disjoint ranges of the starts that reach it, latest first.
    ranges: Vec<Vec<StartRange>>,
}

#[derive(Clone)]
struct StartRange {
    times: Range<Timestamp>,
    /// Meaningful only for the last depth, and with durations.
    finish: Timestamp,
}

impl BulkStarts {
    pub fn new(plan: &Plan, funnel: &Funnel, steps: &Steps) -> Self {
        let has_durations = funnel.time_to_convert.is_some();
        // With a held value, the first second step that leads to the end need not be the one that gets there first.
        let is_supported = (steps.held.is_empty() || (steps.held.start > 0 && !has_durations))
            && (funnel.attempts, steps.breakdown_step) == (Attempts::All, 0);
        let is_shared = |type_id| steps.selections[1..].iter().any(|selection| plan.accepts_type(*selection, type_id));
        Self {
            is_bulk_type: (0..=plan.event_types.len() as u32).map(|id| is_supported && !is_shared(id)).collect(),
            has_durations,
            ranges: vec![Vec::new(); steps.count + 2],
        }
    }

    /// Returns whether the starts of `piece` can be counted in bulk.
    #[inline]
    pub fn accepts_piece(&self, piece: &Piece) -> bool {
        self.is_bulk_type[piece.source.type_id as usize]
    }

    pub fn begin_user(&mut self, steps: &Steps) {
        self.ranges.iter_mut().for_each(Vec::clear);
        self.ranges[1].push(StartRange { times: steps.start_times.clone(), finish: 0 });
    }

    /// Records the earliest `step_times` of the chains through an event of the second step, which is not later than
    /// those before it.
    #[inline]
    pub fn add_second_step(&mut self, steps: &Steps, user: User, step_times: &[Timestamp]) {
        let time = step_times[1];
        let min_time = steps.find_earliest_time(user, 0, time - steps.window, time);
        for (&finish, depth) in step_times[1..].iter().take_while(|finish| **finish <= time + steps.window).zip(2..) {
            let (ranges, times) = (&mut self.ranges[depth], min_time.max(finish - steps.window)..time + 1);
            if let Some(later) = ranges.last_mut().filter(|later| later.times.start <= times.end) {
                if !self.has_durations || depth < steps.count || later.finish == finish {
                    later.times.start = later.times.start.min(times.start);
                    continue;
                }
                later.times.start = times.end;
            }
            push_charged(ranges, StartRange { times, finish });
        }
    }

    /// Counts the starts in `slab_times`, which the sweep has passed.
    pub fn count_starts(
        &mut self,
        steps: &Steps,
        user: User,
        slab_times: &Range<Timestamp>,
        counts: &mut FunnelCounts,
    ) {
        let Self { is_bulk_type, ranges, .. } = self;
        for piece in steps.get_series(user, 0).pieces.iter().filter(|piece| is_bulk_type[piece.source.type_id as usize])
        {
            let start = slab_times.start.max(piece.first_time);
            let end = slab_times.end.min(steps.start_times.end).min(piece.last_time + 1);
            for depth in (1..=steps.count).rev().take_while(|_| start < end) {
                let is_long =
                    |hole: &&StartRange| hole.times.end - hole.times.start >= (end - start) / MIN_SKIPPED_SHARE_DIVISOR;
                subtract_ranges(&ranges[depth], ranges[depth + 1].iter().filter(is_long), |times, finish| {
                    let rows = piece.find_rows(&(times.start.max(start)..times.end.min(end)));
                    counts.add_starts(piece, rows, depth, finish);
                });
            }
        }
        ranges.iter_mut().for_each(|ranges| ranges.retain(|range| range.times.start < slab_times.start));
    }

    pub fn memory_bytes(&self) -> usize {
        self.ranges.iter().map(get_heap_bytes).sum()
    }
}

/// Visits the parts of `ranges` outside `holes`, each with its finish time. Both are disjoint and latest first, and
/// each hole lies in a range or, for the range of all starts, may extend beyond it.
#[inline]
fn subtract_ranges<'a>(
    ranges: &[StartRange],
    holes: impl DoubleEndedIterator<Item = &'a StartRange>,
    mut visit: impl FnMut(Range<Timestamp>, Timestamp),
) {
    let mut holes = holes.rev().map(|hole| hole.times.clone()).peekable();
    for StartRange { times, finish } in ranges.iter().rev() {
        let mut start = times.start;
        while start < times.end {
            let hole = holes.next_if(|hole| hole.start < times.end).unwrap_or(times.end..times.end);
            if start < hole.start {
                visit(start..hole.start, *finish);
            }
            start = start.max(hole.end);
        }
    }
}

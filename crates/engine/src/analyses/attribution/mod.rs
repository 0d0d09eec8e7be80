//! Attribution. First and last touch are one search per conversion. The models that share a conversion among all its
//! touches are in [`shares`], which takes time linear in touches plus conversions.

mod credit;
mod decay;
mod shares;
mod touches;

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::{Attribution, AttributionModel, Touch, UNBOUNDED_RANGE};
use userseq_model::{Query, Timestamp};

pub(crate) use self::credit::build_result;
use self::credit::{CreditTable, FixedCredit, Totals};
use self::shares::Shares;
use crate::scan::{EventRef, GroupSums, Grouper, Plan, Reads, Scanner, Selection, SortedRuns, User};

const CONVERSION: usize = 0;
/// The most conversions of one user whose touches are prefetched.
const PREFETCHED_CONVERSION_COUNT: usize = 8;

fn sort_touches(attribution: &Attribution) -> Vec<&Touch> {
    let mut touches: Vec<&Touch> = attribution.touches.iter().collect();
    touches.sort_by_key(|touch| Reverse(touch.lookback));
    touches
}

/// Selects the conversions, then one disjoint *class* of touches per entry of `touches`. An event that matches
/// several entries belongs to the one with the longest lookback.
pub(crate) fn describe_reads(query: &Query, attribution: &Attribution) -> Reads {
    let Range { start, end } = query.range;
    let touches = sort_touches(attribution);
    let conversion_start = if attribution.reset_on_conversion { start - touches[0].lookback } else { start };
    let classes = touches.iter().enumerate().map(|(index, touch)| Selection {
        excluded: touches[..index].iter().map(|touch| touch.matcher.clone()).collect(),
        ..Selection::new(&touch.matcher, start - touch.lookback..end)
    });
    let selections = std::iter::once(Selection::new(&attribution.conversion, conversion_start..end)).chain(classes);
    Reads { selections: selections.collect(), operand: attribution.value.clone(), interval: None }
}

#[derive(Clone, Copy)]
struct Conversion {
    time: Timestamp,
    /// No touch of this conversion is earlier. It never decreases from one conversion to the next.
    min_touch_time: Timestamp,
    /// The stored value, with 0 for null.
    value: i64,
    piece_index: u32,
    row: u32,
}

impl Conversion {
    #[inline]
    fn get_event<'a>(&self, user: User<'a>) -> EventRef<'a> {
        let source = user.get_series(CONVERSION).pieces[self.piece_index as usize].source;
        EventRef { source, row: self.row as usize, time: self.time }
    }

    /// Returns the times of the touches of a class with `lookback`.
    #[inline]
    fn get_window(&self, lookback: i64) -> Range<Timestamp> {
        self.min_touch_time.max(self.time - lookback)..self.time + 1
    }

    /// Returns the first touch; `lookbacks` has an entry per class.
    #[inline]
    fn find_first_touch<'a>(&self, user: User<'a>, lookbacks: &[i64]) -> Option<EventRef<'a>> {
        let (event, mut first) = (self.get_event(user), None::<EventRef>);
        for (selection_index, lookback) in (CONVERSION + 1..).zip(lookbacks) {
            let times = self.get_window(*lookback).start..first.map_or(self.time, |first| first.time) + 1;
            let touch = user.get_series(selection_index).find_first_except(times, Some(&event));
            first = first.into_iter().chain(touch).min_by(EventRef::compare);
        }
        first
    }

    #[inline]
    fn find_last_touch<'a>(&self, user: User<'a>, lookbacks: &[i64]) -> Option<EventRef<'a>> {
        let (event, mut last) = (self.get_event(user), None::<EventRef>);
        for (selection_index, lookback) in (CONVERSION + 1..).zip(lookbacks) {
            let window = self.get_window(*lookback);
            let times = last.map_or(window.start, |last| last.time.max(window.start))..window.end;
            let touch = user.get_series(selection_index).find_last_except(times, Some(&event));
            last = last.into_iter().chain(touch).max_by(EventRef::compare);
        }
        last
    }
}

#[derive(Clone)]
pub(crate) struct AttributionScanner {
    plan: Arc<Plan>,
    /// Per class of touches.
    lookbacks: Vec<i64>,
    reset_on_conversion: bool,
    grouper: Grouper,
    conversions: SortedRuns<Conversion>,
    shares: Shares,
    tables: Vec<(AttributionModel, CreditTable)>,
    totals: Totals,
}

impl AttributionScanner {
    pub fn new(plan: &Arc<Plan>, attribution: &Attribution) -> Self {
        let lookbacks: Vec<i64> = sort_touches(attribution).iter().map(|touch| touch.lookback).collect();
        Self {
            plan: plan.clone(),
            shares: Shares::new(plan, attribution, &lookbacks),
            lookbacks,
            reset_on_conversion: attribution.reset_on_conversion,
            grouper: Grouper::for_breakdown(plan, attribution.models.len() * size_of::<FixedCredit>()),
            conversions: SortedRuns::default(),
            tables: attribution.models.iter().map(|model| (*model, CreditTable::default())).collect(),
            totals: Totals::default(),
        }
    }
}

/// Returns the user's conversions in event order.
fn collect_conversions<'b>(user: User, plan: &Plan, runs: &'b mut SortedRuns<Conversion>) -> &'b mut [Conversion] {
    runs.clear();
    for (piece, piece_index) in user.get_series(CONVERSION).pieces.iter().zip(0..) {
        piece.for_each_chunk(piece.find_rows(&plan.range), |chunk| {
            runs.extend(chunk.iter_events().map(|event| Conversion {
                time: event.time,
                min_touch_time: UNBOUNDED_RANGE.start,
                value: plan.operand.as_ref().and_then(|_| event.get_operand()).unwrap_or(0),
                piece_index,
                row: event.row as u32,
            }));
        });
        runs.end_run();
    }
    let conversions = runs.merge(|conversion| conversion.time);
    // Rates are summed as floats, so the order of tied conversions must not depend on the runs.
    for tied in conversions.chunk_by_mut(|left, right| left.time == right.time) {
        if tied[0].piece_index != tied[tied.len() - 1].piece_index {
            tied.sort_by(|left, right| left.get_event(user).compare(&right.get_event(user)));
        }
    }
    conversions
}

/// Limits each conversion to the touches after the conversion that precedes it in event order.
fn reset_windows(user: User, plan: &Plan, conversions: &mut [Conversion]) {
    let earlier = user.get_series(CONVERSION).find_last(UNBOUNDED_RANGE.start..plan.range.start);
    let mut min_touch_time = earlier.map_or(UNBOUNDED_RANGE.start, |event| event.time + 1);
    for conversion in conversions {
        conversion.min_touch_time = std::mem::replace(&mut min_touch_time, conversion.time + 1);
    }
}

impl Scanner for AttributionScanner {
    type Output = GroupSums;

    fn prefetch(&self, user: User) {
        for piece in user.get_series(CONVERSION).pieces {
            if self.shares.is_needed() {
                for (selection_index, lookback) in (CONVERSION + 1..).zip(&self.lookbacks) {
                    let times = piece.first_time.max(self.plan.range.start) - lookback
                        ..piece.last_time.min(self.plan.range.end);
                    user.get_series(selection_index).prefetch_stream(&times, true);
                }
                continue;
            }
            let times = piece.rows().take(PREFETCHED_CONVERSION_COUNT).map(|row| piece.get_event(row).time);
            for time in times.filter(|time| self.plan.range.contains(time)) {
                for (selection_index, lookback) in (CONVERSION + 1..).zip(&self.lookbacks) {
                    for (model, _) in &self.tables {
                        let target = if *model == AttributionModel::FirstTouch { time - lookback } else { time };
                        user.get_series(selection_index).prefetch_search(target);
                    }
                }
            }
        }
    }

    fn scan_user(&mut self, user: User) {
        let Self { plan, lookbacks, grouper, shares, tables, totals, .. } = self;
        let conversions = collect_conversions(user, plan, &mut self.conversions);
        if conversions.is_empty() {
            return;
        }
        if self.reset_on_conversion {
            reset_windows(user, plan, conversions);
        }
        if shares.is_needed() {
            shares.read_touches(user, conversions, grouper);
        }
        // Every model attributes the same conversions.
        let mut attributed = FixedCredit::default();
        for (model, table) in tables {
            attributed = match model {
                AttributionModel::FirstTouch | AttributionModel::LastTouch => {
                    let mut attributed = FixedCredit::default();
                    for conversion in &*conversions {
                        let touch = match model {
                            AttributionModel::FirstTouch => conversion.find_first_touch(user, lookbacks),
                            _ => conversion.find_last_touch(user, lookbacks),
                        };
                        if let Some(touch) = touch {
                            table.add(grouper.get_group(&touch), FixedCredit::whole(conversion.value));
                            attributed += FixedCredit::whole(conversion.value);
                        }
                    }
                    attributed
                }
                _ => shares.share_credit(*model, user, conversions, grouper, table),
            };
        }
        totals.add_user(conversions.iter().map(|conversion| conversion.value), attributed);
    }

    fn memory_bytes(&self) -> usize {
        let table_bytes: usize = self.tables.iter().map(|(_, table)| table.memory_bytes()).sum();
        self.grouper.memory_bytes() + self.conversions.memory_bytes() + self.shares.memory_bytes() + table_bytes
    }

    fn finish(self, output: &mut GroupSums) {
        self.totals.add_to_sums(output);
        let mut row = Vec::new();
        for group in 0..self.grouper.group_count() {
            row.splice(.., self.tables.iter().flat_map(|(_, table)| table.get(group).to_counters()));
            if row.iter().any(|counter| *counter != 0) {
                self.grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

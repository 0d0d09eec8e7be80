//! First and last touch for many conversions at once, of many users or of one bot.

use std::hint::select_unpredictable;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::{Attribution, AttributionModel};

use super::super::grow_to;
use super::CONVERSION;
use super::credit::{Totals, WholeCredit};
use super::tier::Tier;
use crate::ScanError;
use crate::control::get_heap_bytes;
use crate::scan::{
    Batch, BatchScanner, Cursor, Cursors, EventRef, GroupSums, Grouper, MemoryCheck, NEVER, Plan, Seek, WorkList,
    seek_all,
};

/// Conversions are attributed once this many are listed.
const PENDING_CONVERSION_COUNT: usize = 256;
/// Shortcuts for a whole run of conversions are worth their branches from this length on.
const LONG_RUN_LEN: usize = 16;

#[derive(Clone)]
pub(crate) struct SingleTouchScanner {
    plan: Arc<Plan>,
    tiers: Vec<Tier>,
    models: Vec<AttributionModel>,
    grouper: Grouper,
    /// Indexed by group, then model.
    credits: Vec<WholeCredit>,
    totals: Totals,
}

#[derive(Clone, Copy)]
struct Conversion<'a> {
    user: u32,
    time: Timestamp,
    /// The stored value, with 0 for null.
    value: i64,
    /// The best touch so far. Its time is [`NEVER`], or the negation for the last touch, if there is none.
    touch: EventRef<'a>,
}

impl SingleTouchScanner {
    /// Returns the scanner, unless the attribution has other models, or a conversion's touches depend on more than
    /// its user and time.
    pub fn new(plan: &Arc<Plan>, attribution: &Attribution) -> Option<Self> {
        let Attribution { models, touches, .. } = attribution;
        let is_supported =
            models.iter().all(|model| matches!(model, AttributionModel::FirstTouch | AttributionModel::LastTouch))
                && attribution.match_field.is_none()
                && !attribution.reset_on_conversion
                && !(1..=touches.len()).any(|class| plan.may_overlap(CONVERSION, CONVERSION + class));
        is_supported.then(|| Self {
            plan: plan.clone(),
            tiers: Tier::list(attribution),
            models: models.clone(),
            grouper: Grouper::for_breakdown(plan, models.len() * size_of::<WholeCredit>()),
            credits: Vec::new(),
            totals: Totals::default(),
        })
    }

    /// Credits the touches of the conversions of `search`, and removes these.
    fn attribute_conversions<'a>(&mut self, search: &mut TouchSearch<'a>, selections: &[Cursors<'a>]) {
        let Self { plan, tiers, models, grouper, credits, totals } = self;
        totals.add_conversions(search.conversions.iter().map(|conversion| conversion.value));
        for (tier_index, tier) in tiers.iter().enumerate() {
            if tier_index > 0 {
                search.conversions.update_and_retain(|conversion| !conversion.has_touch());
            }
            for (model_index, model) in models.iter().enumerate() {
                let classes = selections[tier.first_selection..].iter().zip(tier.lookbacks.iter().copied());
                match model {
                    AttributionModel::FirstTouch => search.find_touches::<true>(classes),
                    _ => search.find_touches::<false>(classes),
                }
                search.indexes.clear();
                for (conversion, index) in search.conversions.iter().zip(0..) {
                    conversion.touch.prefetch_fields(plan.breakdown.len());
                    search.indexes.push_if(conversion.has_touch(), index);
                }
                search.groups.clear();
                search.groups.extend(search.indexes.iter().map(|index| {
                    let conversion = &search.conversions[*index as usize];
                    if let Some(calendar) = &plan.calendar {
                        grouper.fix_period(calendar.find_period(conversion.time));
                    }
                    grouper.get_group(&conversion.touch)
                }));
                let credits = grow_to(credits, grouper.group_count() * models.len());
                for (group, index) in search.groups.iter().zip(&search.indexes) {
                    credits[group * models.len() + model_index]
                        .add_conversion(search.conversions[*index as usize].value);
                }
            }
        }
        search.conversions.clear();
    }
}

impl BatchScanner for SingleTouchScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, mut batch: Batch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        batch.retain_users_with(CONVERSION);
        let [starts, ends] = [self.plan.range.start, self.plan.range.end].map(|time| batch.build_probes(time));
        let (mut spans, mut search) = (Vec::with_capacity(ends.len()), TouchSearch::default());
        batch.selections[CONVERSION].skip_before(&starts);
        batch.selections[CONVERSION].take_before(&ends, |cursor, rows| spans.push((*cursor, rows)));
        let has_value = self.plan.operand.is_some();
        for (cursor, rows) in spans {
            let (Cursor { source, user, .. }, mut result) = (cursor, Ok(()));
            cursor.to_piece().for_each_chunk(rows, |chunk| {
                search.conversions.extend(chunk.iter_events().map(|event| Conversion {
                    user,
                    time: event.time,
                    value: if has_value { event.get_operand().unwrap_or(0) } else { 0 },
                    touch: EventRef { source, row: 0, time: NEVER },
                }));
                if result.is_err() {
                    search.conversions.clear();
                } else if search.conversions.len() >= PENDING_CONVERSION_COUNT {
                    self.attribute_conversions(&mut search, &batch.selections);
                    result = check_memory(self.memory_bytes());
                }
            });
            result?;
        }
        self.attribute_conversions(&mut search, &batch.selections);
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.credits)
    }

    fn finish(mut self, output: &mut GroupSums) {
        let mut row = Vec::new();
        for (group, credits) in self.credits.chunks(self.models.len()).enumerate() {
            if credits.iter().any(|credit| credit.conversion_count > 0) {
                // Every model attributes the same conversions.
                self.totals.add_attributed(credits[0].to_fixed());
                row.splice(.., credits.iter().flat_map(|credit| credit.to_fixed().to_counters()));
                self.grouper.add_to_sums(group, &row, output);
            }
        }
        self.totals.add_to_sums(output);
    }
}

impl<'a> Conversion<'a> {
    #[inline]
    fn has_touch(&self) -> bool {
        self.touch.time.abs() != NEVER
    }

    /// Returns the time that the first touch is the first event from, or the last touch the last event before.
    #[inline]
    fn get_boundary<const IS_FIRST: bool>(&self, lookback: i64) -> Timestamp {
        if IS_FIRST { self.time - lookback } else { self.time + 1 }
    }

    /// Takes `event` as the touch if it is within `lookback` and better than the touch so far.
    #[inline(always)]
    fn offer_touch<const IS_FIRST: bool>(&mut self, event: EventRef<'a>, lookback: i64) {
        let is_in_window = (self.time - event.time) as u64 <= lookback as u64;
        let is_better = if event.time == self.touch.time {
            event.compare(&self.touch).is_lt() == IS_FIRST
        } else {
            (event.time < self.touch.time) == IS_FIRST
        };
        let is_taken = is_in_window & is_better;
        self.touch = EventRef {
            source: select_unpredictable(is_taken, event.source, self.touch.source),
            row: select_unpredictable(is_taken, event.row, self.touch.row),
            time: select_unpredictable(is_taken, event.time, self.touch.time),
        };
    }
}

#[derive(Default)]
struct TouchSearch<'a> {
    conversions: Vec<Conversion<'a>>,
    /// The end of each run of conversions that have one user and ascend in time.
    run_ends: Vec<u32>,
    seeks: Vec<Seek>,
    groups: Vec<usize>,
    /// The index of the conversion of each seek or group.
    indexes: Vec<u32>,
}

impl<'a> TouchSearch<'a> {
    /// Sets the touch of each conversion. `classes` lists the touches of each class and its lookback.
    fn find_touches<'b, const IS_FIRST: bool>(&mut self, classes: impl Iterator<Item = (&'b Cursors<'a>, i64)>)
    where
        'a: 'b,
    {
        self.conversions
            .iter_mut()
            .for_each(|conversion| conversion.touch.time = if IS_FIRST { NEVER } else { -NEVER });
        self.run_ends.clear();
        for ([previous, next], index) in self.conversions.array_windows().zip(1..) {
            self.run_ends.push_if((previous.user != next.user) | (previous.time > next.time), index);
        }
        self.run_ends.push_if(!self.conversions.is_empty(), self.conversions.len() as u32);
        for (touches, lookback) in classes {
            self.visit_cursors::<IS_FIRST>(touches, lookback);
            let (cursors, conversions) = (touches.as_slice(), &mut self.conversions[..]);
            seek_all(cursors, &mut self.seeks);
            if touches.is_filtered() {
                self.seeks.iter().for_each(|seek| cursors[seek.cursor_index as usize].prefetch_test(seek.row as usize));
            }
            for (seek, index) in self.seeks.iter().zip(&self.indexes) {
                if let Some(event) = cursors[seek.cursor_index as usize].find_adjacent::<IS_FIRST>(seek.row as usize) {
                    conversions[*index as usize].offer_touch::<IS_FIRST>(event, lookback);
                }
            }
        }
    }

    /// Offers each conversion the outermost touch of each cursor of its user, and lists a seek where the boundary lies
    /// inside the cursor.
    fn visit_cursors<const IS_FIRST: bool>(&mut self, touches: &Cursors<'a>, lookback: i64) {
        let (mut seeks, mut indexes, mut run_start) =
            (std::mem::take(&mut self.seeks), std::mem::take(&mut self.indexes), 0);
        seeks.clear();
        indexes.clear();
        for &run_end in &self.run_ends {
            let run = &mut self.conversions[run_start as usize..run_end as usize];
            let (user, mut times) = (run[0].user, run[0].time - lookback..run[run.len() - 1].time + 1);
            let is_long = run.len() >= LONG_RUN_LEN;
            // A touch that all conversions of the run can take bounds the search, which spares a bot most of its slices.
            if is_long {
                let shared_times = run[run.len() - 1].time - lookback..=run[0].time;
                let cursors = touches.iter_user(user).filter(|cursor| cursor.is_unfiltered());
                for time in cursors
                    .flat_map(|cursor| [cursor.first_time, cursor.last_time])
                    .filter(|time| shared_times.contains(time))
                {
                    times =
                        if IS_FIRST { times.start..times.end.min(time + 1) } else { times.start.max(time)..times.end };
                }
            }
            for (cursor_index, cursor) in touches.enumerate_user(user) {
                let Cursor { first_time, last_time, .. } = *cursor;
                let get_boundary = |conversion: &Conversion| conversion.get_boundary::<IS_FIRST>(lookback);
                let is_needed = (first_time < times.end) & (last_time >= times.start);
                if is_long
                    && is_needed
                        & (first_time < get_boundary(&run[0]))
                        & (get_boundary(&run[run.len() - 1]) <= last_time)
                {
                    seeks.extend(run.iter().map(|conversion| Seek {
                        time: get_boundary(conversion),
                        cursor_index,
                        row: 0,
                    }));
                    indexes.extend(run_start..run_end);
                } else if is_needed {
                    let (piece, rows) = (cursor.to_piece(), cursor.rows());
                    let outermost = if IS_FIRST { piece.find_next(rows.start) } else { piece.find_previous(rows.end) };
                    for (conversion, index) in run.iter_mut().zip(run_start..) {
                        let Some(event) = outermost else { break };
                        conversion.offer_touch::<IS_FIRST>(event, lookback);
                        let time = get_boundary(conversion);
                        let is_inside = cursor.has_rows_around(time);
                        seeks.push_if(is_inside, Seek { time, cursor_index, row: 0 });
                        indexes.push_if(is_inside, index);
                    }
                }
                if cursor.rest_time >= times.end {
                    break;
                }
            }
            run_start = run_end;
        }
        (self.seeks, self.indexes) = (seeks, indexes);
    }
}

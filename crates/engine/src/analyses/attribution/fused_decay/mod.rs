//! Time decay for ordinary users, in a few [loops](kernels) and without the layers of the general [passes](super::passes).
//!
//! One loop unpacks the ages of a piece and notes where they cross an edge. The next weighs the touches of all pieces. The
//! last adds credit to a table of the piece's run, by its codes. Any user who needs more is left to the general scanner.
//! Which one takes a user depends on the runs, so both must give the same bits: they share the weights, their exact
//! sums, the order in which rates are added, and the rounding.

mod conversions;
mod kernels;
mod segments;

use std::sync::Arc;

use fearless_simd::{Level, Simd, dispatch};
use userseq_model::Timestamp;
use userseq_model::query::{Attribution, AttributionModel};

use self::conversions::{ConversionList, UserConversions};
use self::kernels::{MAX_SLICE_ROWS, Slice, Touches, has_exact_ages};
use self::segments::Segments;
use super::CONVERSION;
use super::credit::Totals;
use super::credit_table::{DROPPED_BITS, NARROW_CAPACITY};
use super::decay::{Decay, MAX_AGE};
use super::shares::{MAX_NARROW_TOUCHES, has_own_touches};
use super::tier::Tier;
use super::time_decay::EPOCH_HALF_LIVES;
use crate::ScanError;
use crate::control::get_heap_bytes;
use crate::memory::{abort_if_cancelled, push_charged};
use crate::scan::{CodeColumns, Cursor, Cursors, GroupSums, Plan, Probe, RunSums, UserBatch, split_rows};

/// No older touch has a weight that fixed point rounds to 0.
const MAX_HALF_LIVES: i64 = 90;
/// A user with more rows is weighed twice, which costs less than keeping the weights outside the cache.
const MAX_KEPT_ROWS: usize = 48 << 10;
/// The general passes skip the rows between windows, and those that fail a condition. They are faster if fewer than one
/// in this many is a touch.
const MAX_ROWS_PER_TOUCH: usize = 4;
/// Fewer rows cost less to read than to skip.
const MIN_SKIPPED_ROWS: usize = 256;
/// Every piece crosses all edges within its times, so many pieces and many conversions would take quadratic time.
const MAX_PIECE_COUNT: usize = 64;
/// How many users ahead the first rows of the pieces are prefetched.
const PREFETCH_DISTANCE: usize = 2;

#[derive(Clone)]
pub(super) struct FusedDecay {
    plan: Arc<Plan>,
    half_life: i64,
    /// Per class of touches, longest first.
    lookbacks: Vec<i64>,
    conversions: ConversionList,
    segments: Segments,
    touches: Touches,
    /// The slices in `touches`, each after the index of its piece.
    slices: Vec<(usize, Slice)>,
    sums: RunSums,
    /// Bounds the magnitude of all of `sums`.
    sum_bound: f64,
    totals: Totals,
}

/// The rows of one cursor.
#[derive(Clone, Copy)]
struct ClassPiece<'a, 'b> {
    class: usize,
    cursor: &'b Cursor<'a>,
    codes: &'b CodeColumns<'a>,
}

impl FusedDecay {
    /// Returns the scanner, unless the attribution has another model or an option that it lacks.
    pub fn new(plan: &Arc<Plan>, attribution: &Attribution) -> Option<Self> {
        let tiers = Tier::list(attribution);
        let is_supported = attribution.models == [AttributionModel::TimeDecay]
            && tiers.len() == 1
            && attribution.match_field.is_none()
            && attribution.conversion_field_count == 0
            && attribution.interval.is_none()
            && !attribution.reset_on_conversion
            && !has_own_touches(attribution);
        Some(Self {
            sums: RunSums::new(plan, DROPPED_BITS).filter(|_| is_supported)?,
            plan: plan.clone(),
            half_life: attribution.half_life,
            lookbacks: tiers[0].lookbacks.clone(),
            conversions: ConversionList::default(),
            segments: Segments::default(),
            touches: Touches::default(),
            slices: Vec::new(),
            sum_bound: 0.0,
            totals: Totals::default(),
        })
    }

    /// Attributes the conversions of some users of `batch`, and removes those users from it.
    pub fn take_users(&mut self, batch: &mut UserBatch) -> Result<(), ScanError> {
        let Touches { row_count, mismatch_count, .. } = self.touches;
        if row_count > MIN_SKIPPED_ROWS + MAX_ROWS_PER_TOUCH * (row_count - mismatch_count) {
            return Ok(());
        }
        batch.narrow_to(CONVERSION, &self.plan.range);
        let mut list = std::mem::take(&mut self.conversions);
        list.read_batch(&self.plan, batch, &mut self.totals);
        let classes = &mut batch.selections[CONVERSION + 1..][..self.lookbacks.len()];
        for (touches, lookback) in classes.iter_mut().zip(&self.lookbacks) {
            let get_start = |user: UserConversions| Probe { user: user.user, time: user.times[0] - lookback };
            touches.skip_before(&Vec::from_iter((0..list.user_count()).map(|index| get_start(list.get_user(index)))));
        }
        let (classes, mut pieces) = (&*classes, Vec::new());
        let codes = self.bind_sources(classes)?;
        dispatch!(Level::new(), simd => for index in 0..list.user_count() {
            if index + PREFETCH_DISTANCE < list.user_count() {
                prefetch_user(list.get_user(index + PREFETCH_DISTANCE), classes);
            }
            let user = list.get_user(index);
            if !self.attribute_user(simd, user, (classes, &codes), &mut pieces) {
                batch.users.push(user.user);
            }
        });
        batch.users.sort_unstable();
        self.conversions = list;
        Ok(())
    }

    /// Returns, by the id of each section of `classes`, its codes if the loops can read it.
    fn bind_sources<'a>(&mut self, classes: &[Cursors<'a>]) -> Result<Vec<Option<CodeColumns<'a>>>, ScanError> {
        let cursors =
            classes.iter().flat_map(|touches| touches.as_slice().chunk_by(|a, b| std::ptr::eq(a.source, b.source)));
        let sources = Vec::from_iter(cursors.map(|cursors| cursors[0].source));
        let mut run_indexes = Vec::from_iter(sources.iter().map(|source| source.run_index));
        run_indexes.sort_unstable();
        run_indexes.dedup();
        self.sums.open_tables(&run_indexes, classes.iter().map(Cursors::count_rows).sum());
        let mut codes = vec![None; sources.iter().map(|source| source.section_id as usize + 1).max().unwrap_or(0)];
        for source in sources {
            if codes[source.section_id as usize].is_none() && has_exact_ages(&source.timestamps, &self.plan) {
                codes[source.section_id as usize] = self.sums.bind_codes(source)?;
            }
        }
        Ok(codes)
    }

    /// Returns false, and changes no sum, if `user` needs the general scanner. `pieces` is a buffer.
    #[inline(always)]
    fn attribute_user<'a, 'b, S: Simd>(
        &mut self,
        simd: S,
        user: UserConversions,
        (classes, codes): (&'b [Cursors<'a>], &'b [Option<CodeColumns<'a>>]),
        pieces: &mut Vec<ClassPiece<'a, 'b>>,
    ) -> bool {
        let (last_time, mut row_count) = (user.times[user.times.len() - 1], 0);
        let (span, lookback) = (last_time - user.times[0], self.lookbacks[0]);
        if span > self.half_life.saturating_mul(EPOCH_HALF_LIVES)
            || span + lookback > self.half_life.saturating_mul(MAX_HALF_LIVES).min(MAX_AGE)
        {
            return false;
        }
        pieces.clear();
        self.segments.clear();
        for (class, (touches, &lookback)) in classes.iter().zip(&self.lookbacks).enumerate() {
            let (mut first_time, mut class_row_count) = (Timestamp::MAX, 0);
            for (_, cursor) in touches.enumerate_user(user.user, last_time) {
                if cursor.first_time <= last_time {
                    let Some(codes) = &codes[cursor.source.section_id as usize] else { return false };
                    pieces.push(ClassPiece { class, cursor, codes });
                    first_time = first_time.min(cursor.first_time);
                    class_row_count += cursor.rows().len();
                }
            }
            if span > lookback && class_row_count > MIN_SKIPPED_ROWS && has_long_gaps(user.times, lookback) {
                return false;
            }
            row_count += class_row_count;
            self.segments.add_class(user.times, lookback, first_time);
        }
        if row_count > MAX_NARROW_TOUCHES * user.times.len() || pieces.len() > MAX_PIECE_COUNT {
            return false;
        }
        let (decay, is_kept) = (Decay::new(self.half_life, last_time), row_count <= MAX_KEPT_ROWS);
        // A second pass weighs the touches again, after the rates are known.
        for pass in 0..2 - usize::from(is_kept) {
            for (piece_index, &ClassPiece { class, cursor, codes }) in pieces.iter().enumerate() {
                let mut edges = self.segments.find_edges(class, last_time - cursor.first_time);
                for rows in split_rows(cursor.rows(), MAX_SLICE_ROWS) {
                    let edge_ages = self.segments.get_edge_ages();
                    let slice =
                        self.touches.add_slice(simd, (cursor.source, rows, codes), decay, edge_ages, &mut edges);
                    if is_kept || pass > 0 {
                        push_charged(&mut self.slices, (piece_index, slice));
                    }
                    if !is_kept {
                        abort_if_cancelled();
                        self.touches.compute_weights(decay, (pass == 0).then_some(self.segments.get_weights()));
                        self.add_credits(pieces);
                    }
                    if edges.is_empty() {
                        break;
                    }
                }
            }
            self.touches.compute_weights(decay, Some(self.segments.get_weights()));
            if pass == 0 && !self.compute_rates(user, decay, row_count) {
                self.slices.clear();
                self.touches.clear();
                return false;
            }
        }
        self.add_credits(pieces);
        true
    }

    /// Turns the weights of the segments into rates and counts the conversions, unless that needs the general scanner.
    #[inline(always)]
    fn compute_rates(&mut self, user: UserConversions, decay: Decay, row_count: usize) -> bool {
        let Some(credit) = self.segments.compute_rates(user, decay) else { return false };
        let sum_bound = credit.magnitude + row_count as f64;
        if self.sum_bound + sum_bound > NARROW_CAPACITY {
            self.sums.flush();
            self.sum_bound = 0.0;
        }
        self.sum_bound += sum_bound;
        self.totals.add_conversions(user.values.iter().map(|value| i128::from(*value)));
        self.totals.add_attributed(credit.attributed.to_fixed());
        true
    }

    /// Credits the touches that have been weighed, and removes them.
    #[inline(never)]
    fn add_credits(&mut self, pieces: &[ClassPiece]) {
        dispatch!(Level::new(), simd => for (piece_index, slice) in &self.slices {
            let ClassPiece { cursor, codes, .. } = pieces[*piece_index];
            let table = self.sums.get_table(cursor.source.run_index);
            self.touches.add_credits(simd, (slice, codes), self.segments.get_rates(), table);
        });
        self.slices.clear();
        self.touches.clear();
    }

    pub fn memory_bytes(&self) -> usize {
        self.conversions.memory_bytes()
            + self.segments.memory_bytes()
            + self.touches.memory_bytes()
            + get_heap_bytes(&self.slices)
            + self.sums.memory_bytes()
    }

    pub fn finish(self, output: &mut GroupSums) {
        self.totals.add_to_sums(output);
        self.sums.finish(output);
    }
}

/// Returns whether the windows of conversions at `times` cover little of the time that they span.
fn has_long_gaps(times: &[Timestamp], lookback: i64) -> bool {
    let covered_time = lookback + times.windows(2).map(|pair| lookback.min(pair[1] - pair[0])).sum::<i64>();
    covered_time < (times[times.len() - 1] - times[0] + lookback) / MAX_ROWS_PER_TOUCH as i64
}

#[inline(always)]
fn prefetch_user(user: UserConversions, classes: &[Cursors]) {
    let last_time = user.times[user.times.len() - 1];
    for touches in classes {
        for (_, cursor) in touches.enumerate_user(user.user, last_time) {
            if cursor.first_time <= last_time {
                kernels::prefetch_first_rows(cursor);
            }
        }
    }
}

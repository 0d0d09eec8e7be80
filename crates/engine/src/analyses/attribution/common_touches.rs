//! Keeps sums, by group, of the touches that serve every conversion of a period.
//!
//! The models run once for each period, and a lookback may span hundreds of periods. The *common* times of a period lie in
//! the windows of all its conversions. They move little from one period to the next, so their sums are updated with the
//! touches that enter and leave, and a period costs its own touches plus one step for each group.
//!
//! Invariant: the sums are exact integers of the touches in the common times, whatever the earlier periods were. Whether
//! they are used depends on the user's events alone, so every replica gives the same bits.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::UNBOUNDED_RANGE;

use super::super::grow_to;
use super::decay::Decay;
use super::shares::to_float;
use super::tier::{Conversion, ConversionBatch};
use super::time_decay::EPOCH_HALF_LIVES;
use crate::calendar::Calendar;
use crate::control::get_heap_bytes;
use crate::memory::push_charged;
use crate::scan::{ChunkBuffer, EventRef, Grouper, Series};

/// The sums pay off once the passes would read a touch this many times, and the user has this many touches. Fewer
/// have nearly as many groups, each of which costs more than a touch.
const MIN_READ_COUNT: usize = 16;
const MIN_TOUCH_COUNT: usize = 1 << 15;
/// A sum of weights has this many limbs, each for this many binary exponents. They cover the half-lives that time decay
/// reads, and one epoch more.
const LIMB_COUNT: usize = 5;
const LIMB_EXPONENT_COUNT: u64 = 40;
const FRACTION_BITS: u64 = f64::MANTISSA_DIGITS as u64 - 1;
/// The biased exponent at which the first limb starts. That of the weight 1 ends the last.
const MIN_EXPONENT: u64 = f64::MAX_EXP as u64 - LIMB_COUNT as u64 * LIMB_EXPONENT_COUNT;

/// Each kind has its own sums, since its common times differ from the others' in the same period.
#[derive(Clone, Copy)]
pub(super) enum SumKind {
    Counts,
    Weights,
    DeferredWeights,
}

const SUM_KIND_COUNT: usize = 3;

/// Returns whether the periods of `batch` share enough touches for [`CommonTouches`].
#[inline]
pub(super) fn has_common_touches(batch: ConversionBatch, calendar: &Calendar) -> bool {
    let (conversions, lookback) = (batch.conversions, batch.tier.lookbacks[0]);
    let touches = batch.get_touches(0..batch.tier.lookbacks.len());
    if conversions.len() < MIN_READ_COUNT || touches.count_rows() < MIN_TOUCH_COUNT {
        return false;
    }
    let (first, last) = (conversions[0], conversions[conversions.len() - 1]);
    let get_period = |conversion: &Conversion| calendar.find_period(conversion.time());
    let period_count = conversions.chunk_by(|left, right| get_period(left) == get_period(right)).count();
    let covered_share = (lookback as f64 / (last.time() - first.time() + 1) as f64).min(1.0);
    let count_touches =
        |(series, lookback): (Series, i64)| series.count_events(&(first.get_window(lookback).start..last.time()));
    // Windows that a conversion resets do not overlap.
    last.min_touch_time == UNBOUNDED_RANGE.start
        && period_count as f64 * covered_share >= MIN_READ_COUNT as f64
        && batch.iter_classes().map(count_touches).sum::<usize>() >= MIN_TOUCH_COUNT
}

#[derive(Clone, Default)]
pub(super) struct CommonTouches {
    is_enabled: bool,
    /// Created by the first use.
    reader: Option<Box<Reader>>,
    /// By class and [`SumKind`].
    sums: Vec<[SlidingSums; SUM_KIND_COUNT]>,
}

#[derive(Clone)]
struct Reader {
    /// It has no period.
    grouper: Grouper,
    times: ChunkBuffer<Timestamp>,
    weights: ChunkBuffer<f64>,
}

/// The touches of one class in a range of time.
#[derive(Clone, Default)]
pub(super) struct SlidingSums {
    times: Range<Timestamp>,
    decay: Option<Decay>,
    /// The factor from a weight under `decay` to one under the decay of the period.
    weight_scale: f64,
    total: TouchSum,
    /// The groups that have touches, in no order.
    entries: Vec<GroupEntry>,
    /// By group: one more than its index in `entries`, or 0.
    positions: Vec<u32>,
}

#[derive(Clone, Copy)]
struct GroupEntry {
    group: u32,
    /// Any touch of the group.
    piece_index: u32,
    row: u32,
    sum: TouchSum,
}

#[derive(Clone, Copy, Default)]
struct TouchSum {
    count: i64,
    limbs: [i128; LIMB_COUNT],
}

impl TouchSum {
    /// Adds `sign`, which is 1 or -1, times a touch of `weight`.
    #[inline(always)]
    fn add_touch(&mut self, weight: Option<f64>, sign: i64) {
        self.count += sign;
        if let Some(bits) = weight.map(f64::to_bits) {
            let (exponent, mantissa) =
                ((bits >> FRACTION_BITS) - MIN_EXPONENT, (bits % (1 << FRACTION_BITS)) | (1 << FRACTION_BITS));
            self.limbs[(exponent / LIMB_EXPONENT_COUNT) as usize] +=
                i128::from(sign * mantissa as i64) * i128::from(1i64 << (exponent % LIMB_EXPONENT_COUNT));
        }
    }

    #[inline]
    fn get_weight(&self) -> f64 {
        let get_unit =
            |limb: u64| f64::from_bits((MIN_EXPONENT + limb * LIMB_EXPONENT_COUNT - FRACTION_BITS) << FRACTION_BITS);
        self.limbs.iter().zip(0..).map(|(sum, limb)| to_float(*sum) * get_unit(limb)).sum()
    }
}

impl CommonTouches {
    /// Must enclose the periods of one batch, with `true` before and `false` after them.
    pub fn set_enabled(&mut self, is_enabled: bool) {
        self.is_enabled = is_enabled;
        self.sums.iter_mut().flatten().for_each(SlidingSums::clear);
    }

    #[inline]
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Returns the common times of `conversions` within `times`, if there are any. They precede all conversions.
    #[inline]
    pub fn find_times(
        &self,
        conversions: &[Conversion],
        lookback: i64,
        times: &Range<Timestamp>,
    ) -> Option<Range<Timestamp>> {
        let (first, last) = (conversions.first().filter(|_| self.is_enabled)?, conversions.last()?);
        Some(last.get_window(lookback).start.max(times.start)..first.time().min(times.end)).filter(|it| !it.is_empty())
    }

    /// Returns the sums of `series`, the touches of `class`, in `times`. `grouper` is that of the credit.
    pub fn update_sums(
        &mut self,
        (class, series): (usize, Series),
        (kind, decay): (SumKind, Option<Decay>),
        times: Range<Timestamp>,
        grouper: &Grouper,
    ) -> &SlidingSums {
        let create_reader = || Reader {
            grouper: grouper.without_period(size_of::<u32>()),
            times: ChunkBuffer::default(),
            weights: ChunkBuffer::default(),
        };
        let reader = self.reader.get_or_insert_with(|| create_reader().into());
        let sums = &mut grow_to(&mut self.sums, class + 1)[class][kind as usize];
        let (rounded_decay, old_times) = (decay.map(|it| it.round_up(EPOCH_HALF_LIVES)), sums.times.clone());
        let kept_length = old_times.end.min(times.end) - old_times.start.max(times.start);
        if rounded_decay == sums.decay && kept_length > (old_times.end - old_times.start) / 2 {
            sums.add_touches(series, times.start..old_times.start, 1, reader);
            sums.add_touches(series, old_times.end..times.end, 1, reader);
            sums.add_touches(series, old_times.start..times.start, -1, reader);
            sums.add_touches(series, times.end..old_times.end, -1, reader);
        } else {
            sums.clear();
            sums.decay = rounded_decay;
            sums.add_touches(series, times.clone(), 1, reader);
        }
        sums.times = times;
        sums.weight_scale =
            rounded_decay.zip(decay).map_or(1.0, |(rounded, decay)| 1.0 / rounded.get_weight(decay.reference_time));
        sums
    }

    /// Returns what [`Self::update_sums`] returned last for `class` and `kind`.
    pub fn get_sums(&self, class: usize, kind: SumKind) -> &SlidingSums {
        &self.sums[class][kind as usize]
    }

    pub fn memory_bytes(&self) -> usize {
        let count_bytes = |sums: &SlidingSums| get_heap_bytes(&sums.entries) + get_heap_bytes(&sums.positions);
        self.reader.as_ref().map_or(0, |reader| reader.grouper.memory_bytes())
            + self.sums.iter().flatten().map(count_bytes).sum::<usize>()
    }
}

impl SlidingSums {
    /// Returns the number of all touches, and their weight if they decay.
    pub fn get_total(&self) -> (usize, f64) {
        self.read_sum(&self.total)
    }

    /// Visits each group of `grouper` that has touches, with their number and their weight. `series` holds them.
    #[inline]
    pub fn for_each_group(&self, series: Series, grouper: &mut Grouper, mut visit: impl FnMut(usize, (usize, f64))) {
        for entry in &self.entries {
            let source = series.pieces[entry.piece_index as usize].source;
            // The period is fixed, so the time does not matter.
            let group = grouper.get_group(&EventRef { source, row: entry.row as usize, time: 0 });
            visit(group, self.read_sum(&entry.sum));
        }
    }

    #[inline]
    fn read_sum(&self, sum: &TouchSum) -> (usize, f64) {
        (sum.count as usize, self.decay.map_or(0.0, |_| sum.get_weight() * self.weight_scale))
    }

    fn clear(&mut self) {
        self.entries.drain(..).for_each(|entry| self.positions[entry.group as usize] = 0);
        (self.times, self.total) = Default::default();
    }

    /// Adds the touches of `series` in `times` if `sign` is 1, and removes them if it is -1.
    fn add_touches(&mut self, series: Series, times: Range<Timestamp>, sign: i64, reader: &mut Reader) {
        let Self { decay, total, entries, positions, .. } = self;
        for (piece, piece_index) in series.pieces.iter().zip(0..).filter(|_| !times.is_empty()) {
            piece.for_each_chunk(piece.find_rows(&times), |chunk| {
                let (groups, weights) = (reader.grouper.read_groups(chunk), reader.weights.get_slice(chunk));
                decay.inspect(|decay| decay.compute_weights(chunk.read_raw_times(&mut reader.times), weights));
                let positions = grow_to(positions, groups.group_count);
                for ((&group, weight), row) in groups.as_slice().iter().zip(&*weights).zip(chunk.iter_rows()) {
                    if positions[group as usize] == 0 {
                        let entry = GroupEntry { group, piece_index, row: row as u32, sum: TouchSum::default() };
                        push_charged(entries, entry);
                        positions[group as usize] = entries.len() as u32;
                    }
                    let (index, weight) = (positions[group as usize] as usize - 1, decay.map(|_| *weight));
                    total.add_touch(weight, sign);
                    entries[index].sum.add_touch(weight, sign);
                    if entries[index].sum.count == 0 {
                        positions[entries[entries.len() - 1].group as usize] = index as u32 + 1;
                        positions[group as usize] = 0;
                        entries.swap_remove(index);
                    }
                }
            });
        }
    }
}

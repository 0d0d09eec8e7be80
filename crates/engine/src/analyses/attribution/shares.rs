//! The models that share a conversion among all its touches: linear, position based and time decay.
//!
//! Visiting every pair of touch and conversion would be quadratic. Instead, one of the [`passes`](super::passes) finds
//! each conversion's total weight, which gives its *rate*: credit per unit of weight. The other sums the rates that
//! apply to each touch, which then receives its credit once.

use std::ops::Range;

use userseq_model::query::{Attribution, UNBOUNDED_RANGE};
use userseq_model::{DECIMAL_SCALE, Timestamp};

use super::super::grow_to;
use super::common_touches::{CommonTouches, SumKind};
use super::credit::{FixedCredit, Rate};
use super::credit_table::CreditTable;
use super::decay::{Decay, UNIT_WEIGHT, to_fixed_weight};
use super::outer_touches::OuterTouches;
use super::own_touches::OwnTouches;
use super::passes::{ClassPasses, CompensatedSum};
use super::tier::{Conversion, ConversionBatch};
use super::windows::Windows;
use crate::control::get_heap_bytes;
use crate::memory::push_charged;
use crate::scan::{Grouper, Groups, Series};

/// With more touches per conversion, their credits are too small for the narrow sums of a [`CreditTable`].
pub(super) const MAX_NARROW_TOUCHES: usize = 1 << 14;

/// Which touches count, and for how much.
pub(super) struct Weighting {
    /// `None` weighs all alike.
    pub decay: Option<Decay>,
    pub times: Range<Timestamp>,
    pub sum_kind: SumKind,
}

const EQUAL: &Weighting = &Weighting { decay: None, times: UNBOUNDED_RANGE, sum_kind: SumKind::Counts };

#[derive(Clone)]
pub(super) struct Shares {
    passes: TierPasses,
    /// The shares of the first and the last touch under the position-based model, in millionths.
    position_weights: [i64; 2],
    /// Per conversion: the number of its touches or, with decay, their fixed-point weights.
    weight_sums: Vec<i128>,
    /// Under the position-based model: the sum, before each conversion, of the fixed-point parts of the rates. Only
    /// the remainders are summed as floats, so that an end touch can give back the rate of a middle one exactly.
    fixed_rate_sums: Vec<FixedCredit>,
}

/// Runs the passes over all classes of a tier.
#[derive(Clone, Default)]
struct TierPasses {
    /// Per class: the passes over all touches, or over those before and after the common ones.
    classes: Vec<[ClassPasses; 2]>,
    common_touches: CommonTouches,
    /// Whether a conversion can match a touch's matcher. It must not serve itself, so the touches at its own time are
    /// then left out of the passes and handled in fixed point.
    has_own_touches: bool,
    /// The touches that the latest first pass found.
    touch_count: usize,
    /// The passes over the touches at the conversions' own times, and the number of those for each conversion.
    tied_classes: Vec<ClassPasses>,
    tied_counts: Vec<i128>,
    /// For each time at which other touches serve conversions: the first of those, and the credit of one touch.
    tied_credits: Vec<(usize, FixedCredit)>,
}

/// Returns whether a conversion can match the matcher of a touch, whatever the data.
pub(super) fn has_own_touches(attribution: &Attribution) -> bool {
    attribution.touches.iter().any(|touch| match (&touch.matcher.event_types, &attribution.conversion.event_types) {
        (Some(touch_types), Some(types)) => touch_types.iter().any(|name| types.contains(name)),
        _ => true,
    })
}

impl Shares {
    pub fn new(attribution: &Attribution) -> Self {
        Self {
            passes: TierPasses { has_own_touches: has_own_touches(attribution), ..TierPasses::default() },
            position_weights: attribution.position_weights,
            weight_sums: Vec::new(),
            fixed_rate_sums: Vec::new(),
        }
    }

    pub fn get_common_touches(&mut self) -> &mut CommonTouches {
        &mut self.passes.common_touches
    }

    /// Returns the total weight of each conversion's touches. One that is set to 0 gives no credit.
    pub fn sum_weights(&mut self, batch: ConversionBatch, weighting: &Weighting, grouper: &mut Grouper) -> &mut [i128] {
        self.weight_sums.clear();
        let (sums, passes) = (grow_to(&mut self.weight_sums, batch.conversions.len()), &mut self.passes);
        grow_to(&mut passes.classes, batch.tier.lookbacks.len());
        let mut touch_count = 0;
        passes.for_each_class(batch, weighting, |class, touches| {
            touch_count += class.sum_weights(touches, weighting.decay, grouper, sums);
        });
        passes.touch_count = touch_count;
        if passes.common_touches.is_enabled() {
            passes.add_common_weights(batch, weighting, grouper, sums);
        }
        if passes.has_own_touches {
            passes.add_tied_weights(batch, weighting, grouper, sums);
        }
        sums
    }

    /// Adds to `table` the credit in proportion to the weights that [`Self::sum_weights`] has summed, and returns it.
    pub fn share_by_weight(
        &mut self,
        batch: ConversionBatch,
        weighting: &Weighting,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        let (sums, unit) = (&self.weight_sums[..], if weighting.decay.is_some() { UNIT_WEIGHT as f64 } else { 1.0 });
        let get_conversion_rate = |index: usize| match sums[index] {
            0 => [0.0; 2],
            sum => get_rate(&batch.conversions[index], unit / to_float(sum)),
        };
        self.passes.add_credits(batch, weighting, (get_conversion_rate, &[]), grouper, table);
        self.sum_attributed(batch)
    }

    /// Adds the batch's linear credit to `table`, and returns that of the conversions that have touches.
    pub fn share_equally(
        &mut self,
        batch: ConversionBatch,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        self.sum_weights(batch, EQUAL, grouper);
        self.share_by_weight(batch, EQUAL, grouper, table)
    }

    /// Like [`Self::share_equally`], for the position-based model. Every touch receives the rate of a middle one, and
    /// the two ends then get the difference.
    pub fn share_by_position(
        &mut self,
        batch: ConversionBatch,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        self.sum_weights(batch, EQUAL, grouper);
        let Self { passes, position_weights, weight_sums: touch_counts, fixed_rate_sums } = self;
        let get_shares = |index: usize| get_position_shares(*position_weights, touch_counts[index] as u64);
        let split_rate = |index| FixedCredit::split_rate(get_rate(&batch.conversions[index], get_shares(index).1));
        let fixed_rate_sums = grow_to(fixed_rate_sums, batch.conversions.len() + 1);
        let [mut first_touches, mut last_touches] = [true, false].map(|is_first| OuterTouches::new(batch, is_first));
        for (index, conversion) in batch.conversions.iter().enumerate() {
            let (fixed_rate, _) = split_rate(index);
            fixed_rate_sums[index + 1] = fixed_rate_sums[index];
            fixed_rate_sums[index + 1] += fixed_rate;
            if touch_counts[index] > 1 {
                let ends = [first_touches.find_touch(index), last_touches.find_touch(index)];
                for (touch, end_share) in ends.iter().flatten().zip(get_shares(index).0) {
                    let mut credit = FixedCredit::from_rate(get_rate(conversion, end_share));
                    credit += -fixed_rate;
                    table.add(grouper.get_group(touch), credit);
                }
            }
        }
        passes.add_credits(batch, EQUAL, (|index| split_rate(index).1, fixed_rate_sums), grouper, table);
        self.sum_attributed(batch)
    }

    #[inline]
    fn sum_attributed(&self, batch: ConversionBatch) -> FixedCredit {
        let mut attributed = FixedCredit::default();
        for (conversion, _) in batch.conversions.iter().zip(&self.weight_sums).filter(|(_, sum)| **sum > 0) {
            attributed += FixedCredit::from_conversion(conversion.value);
        }
        attributed
    }

    pub fn memory_bytes(&self) -> usize {
        let classes = self.passes.classes.iter().flatten().chain(&self.passes.tied_classes);
        classes.map(ClassPasses::memory_bytes).sum::<usize>()
            + self.passes.common_touches.memory_bytes()
            + get_heap_bytes(&self.passes.tied_counts)
            + get_heap_bytes(&self.passes.tied_credits)
            + get_heap_bytes(&self.weight_sums)
            + get_heap_bytes(&self.fixed_rate_sums)
    }
}

impl TierPasses {
    /// Visits the passes of each class, with windows that leave out the common touches.
    #[inline]
    fn for_each_class(
        &mut self,
        batch: ConversionBatch,
        weighting: &Weighting,
        mut visit: impl FnMut(&mut ClassPasses, (Series, &Windows)),
    ) {
        let (conversions, includes_end, times) = (batch.conversions, !self.has_own_touches, &weighting.times);
        for (class, (series, lookback)) in self.classes.iter_mut().zip(batch.iter_classes()) {
            let (parts, part_count) = match self.common_touches.find_times(conversions, lookback, times) {
                Some(common_times) => ([times.start..common_times.start, common_times.end..times.end], 2),
                None => ([times.clone(), 0..0], 1),
            };
            for (passes, times) in class[..part_count].iter_mut().zip(parts) {
                visit(passes, (series, &Windows { conversions, lookback, includes_end, times }));
            }
        }
    }

    /// Adds the weight of the common touches to each of `sums`.
    #[inline(never)]
    fn add_common_weights(
        &mut self,
        batch: ConversionBatch,
        weighting: &Weighting,
        grouper: &Grouper,
        sums: &mut [i128],
    ) {
        let Weighting { decay, times, sum_kind } = weighting;
        for (class, (series, lookback)) in batch.iter_classes().enumerate() {
            let Some(times) = self.common_touches.find_times(batch.conversions, lookback, times) else { continue };
            let (count, weight) =
                self.common_touches.update_sums((class, series), (*sum_kind, *decay), times, grouper).get_total();
            let fixed_weight = if decay.is_some() && count > 0 { to_fixed_weight(weight) } else { count as i128 };
            sums.iter_mut().for_each(|sum| *sum += fixed_weight);
        }
    }

    /// Gives the common touches, which serve all conversions, their part of [`Self::add_credits`].
    #[inline(never)]
    fn add_common_credits(
        &self,
        batch: ConversionBatch,
        weighting: &Weighting,
        (get_rate, fixed_rate_sums): (impl Fn(usize) -> Rate, &[FixedCredit]),
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) {
        let (indexes, mut rate_sum) = (0..batch.conversions.len(), CompensatedSum::default());
        let rate = indexes.clone().fold([0.0; 2], |_, index| rate_sum.add(get_rate(index)));
        let touch_credit = join_rate(fixed_rate_sums, indexes, rate);
        for (class, (series, lookback)) in batch.iter_classes().enumerate() {
            if self.common_touches.find_times(batch.conversions, lookback, &weighting.times).is_some() {
                let sums = self.common_touches.get_sums(class, weighting.sum_kind);
                sums.for_each_group(series, grouper, |group, (count, weight)| match weighting.decay {
                    Some(_) => table.add_rounded(group, rate.map(|rate| rate * weight)),
                    None => table.add(group, touch_credit.repeat(count)),
                });
            }
        }
    }

    /// Adds to `sums` the weights of the other touches at each conversion's own time, and sets `tied_counts` to their
    /// numbers.
    fn add_tied_weights(
        &mut self,
        batch: ConversionBatch,
        weighting: &Weighting,
        grouper: &mut Grouper,
        sums: &mut [i128],
    ) {
        let (windows, class_count) =
            (Windows::at_conversions(batch.conversions, &weighting.times), batch.tier.lookbacks.len());
        self.tied_counts.clear();
        let counts = grow_to(&mut self.tied_counts, sums.len());
        for (class, (series, _)) in grow_to(&mut self.tied_classes, class_count).iter_mut().zip(batch.iter_classes()) {
            class.sum_weights((series, &windows), None, grouper, counts);
        }
        let own_touches = OwnTouches::new(batch, 0..class_count);
        for ((conversion, count), sum) in batch.conversions.iter().zip(counts).zip(sums) {
            *count -= i128::from(*count > 0 && own_touches.contains(conversion));
            if *count > 0 {
                *sum +=
                    *count * weighting.decay.map_or(1, |decay| to_fixed_weight(decay.get_weight(conversion.time())));
            }
        }
    }

    /// Gives each touch its weight times the rates of the conversions that it serves. A rate is the sum of a float
    /// and, if `fixed_rate_sums` is not empty, a fixed-point part.
    #[inline]
    fn add_credits(
        &mut self,
        batch: ConversionBatch,
        weighting: &Weighting,
        (get_rate, fixed_rate_sums): (impl Fn(usize) -> Rate, &[FixedCredit]),
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) {
        let (decay, is_narrow) = (weighting.decay, self.touch_count <= MAX_NARROW_TOUCHES * batch.conversions.len());
        self.for_each_class(batch, weighting, |class, class_touches| {
            class.sum_rates(class_touches, decay, grouper, &get_rate, |touches, slab, rates| {
                if decay.is_some() {
                    return table.add_weighted(touches, rates, is_narrow);
                }
                for span in touches.get_spans() {
                    let (groups, segment) = (&touches.groups[span.get_indexes()], span.segment as usize);
                    let credit = join_rate(fixed_rate_sums, slab.get_served(segment), rates[segment]);
                    table.add_equal(Groups::new(groups, touches.group_count), credit);
                }
            });
        });
        if self.common_touches.is_enabled() {
            self.add_common_credits(batch, weighting, (&get_rate, fixed_rate_sums), grouper, table);
        }
        if self.has_own_touches && self.tied_counts.iter().any(|count| *count > 0) {
            let get_credit = |index: usize| {
                let weight = decay.map_or(1.0, |decay| decay.get_weight(batch.conversions[index].time()));
                join_rate(fixed_rate_sums, index..index + 1, get_rate(index).map(|rate| rate * weight))
            };
            self.add_tied_credits(batch, weighting, get_credit, grouper, table);
        }
    }

    /// Gives the touches at the time of each conversion the result of `get_credit` for it. Fixed point lets the share of
    /// a conversion that is among them be taken back exactly.
    fn add_tied_credits(
        &mut self,
        batch: ConversionBatch,
        weighting: &Weighting,
        get_credit: impl Fn(usize) -> FixedCredit,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) {
        let (Self { tied_classes, tied_counts, tied_credits, .. }, conversions) = (self, batch.conversions);
        let (own_touches, mut start) = (OwnTouches::new(batch, 0..batch.tier.lookbacks.len()), 0);
        tied_credits.clear();
        for tied in conversions.chunk_by(|left, right| left.time() == right.time()) {
            let mut credit_sum = FixedCredit::default();
            for index in (start..start + tied.len()).filter(|index| tied_counts[*index] > 0) {
                let credit = get_credit(index);
                credit_sum += credit;
                if own_touches.contains(&conversions[index]) {
                    table.add(grouper.get_group(&batch.get_event(&conversions[index])), -credit);
                }
            }
            if credit_sum != FixedCredit::default() {
                push_charged(tied_credits, (start, credit_sum));
            }
            start += tied.len();
        }
        let windows = Windows::at_conversions(conversions, &weighting.times);
        for (class, (series, _)) in tied_classes.iter_mut().zip(batch.iter_classes()) {
            class.sum_rates(
                (series, &windows),
                None,
                grouper,
                |_| [0.0; 2],
                |touches, slab, _| {
                    for span in touches.get_spans() {
                        let start = slab.get_served(span.segment as usize).start;
                        if let Ok(index) = tied_credits.binary_search_by_key(&start, |(start, _)| *start) {
                            let groups = Groups::new(&touches.groups[span.get_indexes()], touches.group_count);
                            table.add_equal(groups, tied_credits[index].1);
                        }
                    }
                },
            );
        }
    }
}

/// Converts a positive sum of weights, several times faster than `as` does.
#[inline]
pub(super) fn to_float(sum: i128) -> f64 {
    (sum >> 63) as i64 as f64 * (1u64 << 63) as f64 + (sum as i64 & i64::MAX) as f64
}

#[inline]
fn get_rate(conversion: &Conversion, share: f64) -> Rate {
    let value =
        i64::try_from(conversion.value).map_or_else(|_| convert_wide_value(conversion.value), |value| value as f64);
    [share, share * value]
}

/// The conversion from 128 bits is a library call. If it were inlined, the compiler could make it for every `value`.
#[cold]
#[inline(never)]
fn convert_wide_value(value: i128) -> f64 {
    value as f64
}

/// Returns `rate` plus the fixed-point parts, if there are any, of the rates of `conversions`.
#[inline]
fn join_rate(fixed_rate_sums: &[FixedCredit], conversions: Range<usize>, rate: Rate) -> FixedCredit {
    let mut credit = FixedCredit::from_rate(rate);
    if !fixed_rate_sums.is_empty() && !conversions.is_empty() {
        credit += fixed_rate_sums[conversions.end];
        credit += -fixed_rate_sums[conversions.start];
    }
    credit
}

/// Returns the shares of the two ends and of each middle touch. A sole touch counts as a middle one.
fn get_position_shares([first, last]: [i64; 2], touch_count: u64) -> ([f64; 2], f64) {
    let divide_ends = |divisor: i64| [first, last].map(|weight| weight as f64 / divisor as f64);
    match touch_count {
        0 | 1 => ([0.0; 2], touch_count as f64),
        2 => (if first + last == 0 { [0.5; 2] } else { divide_ends(first + last) }, 0.0),
        _ => {
            let middle_weight = (DECIMAL_SCALE - first - last) as f64 / DECIMAL_SCALE as f64;
            (divide_ends(DECIMAL_SCALE), middle_weight / (touch_count - 2) as f64)
        }
    }
}

//! The models that share a conversion among all its touches: linear, position based and time decay.
//!
//! Visiting every pair of touch and conversion would be quadratic. Instead, a first pass slides over the segments to
//! find each conversion's total weight, which gives its *rate*: credit per unit of weight. A second pass slides over
//! the conversions to sum the rates that apply to each segment, and each touch then receives its credit once.

use std::ops::Range;

use userseq_model::DECIMAL_SCALE;
use userseq_model::query::{Attribution, AttributionModel};

use super::super::grow_to;
use super::credit::{FixedCredit, Rate};
use super::credit_table::CreditTable;
use super::decay::{Decay, SlidingSum, Weighted};
use super::tier::{Batch, Conversion};
use super::touches::{ClassTouches, Segment};
use crate::control::get_heap_bytes;
use crate::scan::Grouper;

#[derive(Clone)]
pub(super) struct Shares {
    /// Whether any of these models is asked for.
    is_needed: bool,
    /// Per class of the current tier; further entries are unused.
    classes: Vec<ClassTouches>,
    /// The shares of the first and the last touch under the position-based model, in millionths.
    position_weights: [i64; 2],
    /// Present if time decay is among the models.
    time_decay: Option<Decay>,
    /// Per conversion: its total weight, and then its rate. The time of a rate is negated, as a rate counts for less
    /// the earlier its segment is.
    rates: Vec<Option<Weighted>>,
    /// Under the position-based model: the sum, before each conversion, of the fixed-point parts of the rates. `rates`
    /// then holds only the remainders, so that an end touch can give back the rate of a middle one exactly.
    fixed_rate_sums: Vec<FixedCredit>,
    /// Per segment of one class: the later conversions that it serves, and the sum of their `rates`.
    segment_rates: Vec<(Range<usize>, Rate)>,
    /// Per segment of one class: what each touch receives from the conversions at its own time.
    tied_credits: Vec<FixedCredit>,
    sliding_sum: SlidingSum,
}

impl Shares {
    pub fn new(attribution: &Attribution) -> Self {
        let has_model = |model| attribution.models.contains(&model);
        Self {
            is_needed: [AttributionModel::Linear, AttributionModel::TimeDecay, AttributionModel::PositionBased]
                .into_iter()
                .any(has_model),
            classes: vec![ClassTouches::default(); attribution.touches.len()],
            position_weights: attribution.position_weights,
            time_decay: has_model(AttributionModel::TimeDecay).then(|| Decay::from_half_life(attribution.half_life)),
            rates: Vec::new(),
            fixed_rate_sums: Vec::new(),
            segment_rates: Vec::new(),
            tied_credits: Vec::new(),
            sliding_sum: SlidingSum::default(),
        }
    }

    /// Reads the batch's touches, once for all models.
    #[inline]
    pub fn read_touches(&mut self, batch: Batch, grouper: &mut Grouper) {
        for (class, (series, lookback)) in
            self.classes.iter_mut().zip(batch.iter_classes()).take_while(|_| self.is_needed)
        {
            class.read(series, batch.conversions, lookback, grouper);
            if let Some(decay) = self.time_decay {
                class.compute_weights(decay);
            }
        }
    }

    /// Adds the batch's credit under `model` to `table`, and returns that of the conversions that have touches.
    pub fn share_credit(
        &mut self,
        model: AttributionModel,
        batch: Batch,
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        let decay = self.time_decay.filter(|_| model == AttributionModel::TimeDecay);
        self.sum_weights(decay, batch);
        let mut attributed = FixedCredit::default();
        for (conversion, rate) in batch.conversions.iter().zip(&mut self.rates) {
            let Some(Weighted { time, amounts: [weight, _] }) = *rate else { continue };
            attributed += FixedCredit::whole(conversion.value);
            if model != AttributionModel::PositionBased {
                *rate = Some(Weighted { time: -time, amounts: get_rate(conversion, 1.0 / weight) });
            }
        }
        self.fixed_rate_sums.clear();
        if model == AttributionModel::PositionBased {
            self.credit_end_touches(batch, grouper, table);
        }
        for class_index in 0..batch.tier.lookbacks.len() {
            self.sum_earlier_rates(decay.unwrap_or(Decay::NONE), class_index);
            self.sum_tied_credits(class_index, batch, grouper, table);
            let (class, series) = (&self.classes[class_index], batch.get_touches(class_index..class_index + 1));
            for span in &class.spans {
                let (groups, (served, rate)) =
                    (class.get_groups(span, series, grouper), self.segment_rates[span.segment].clone());
                match decay {
                    Some(_) => table.add_weighted(groups, &class.times_or_weights[span.touches.clone()], rate),
                    None => table.add_equal(groups, join_rate(&self.fixed_rate_sums, served, rate)),
                }
                if let Some(credit) =
                    self.tied_credits.get(span.segment).filter(|credit| **credit != FixedCredit::default())
                {
                    table.add_equal(groups, *credit);
                }
            }
        }
        attributed
    }

    /// Sets `rates` to those of middle touches. Every touch receives that rate, so the two ends get the rest here.
    fn credit_end_touches(&mut self, batch: Batch, grouper: &mut Grouper, table: &mut CreditTable) {
        let mut fixed_rate_sum = FixedCredit::default();
        for (conversion, rate) in batch.conversions.iter().zip(&mut self.rates) {
            self.fixed_rate_sums.push(fixed_rate_sum);
            let Some(Weighted { time, amounts: [touch_count, _] }) = *rate else { continue };
            let (end_shares, middle_share) = get_position_shares(self.position_weights, touch_count);
            let (fixed_rate, remainder) = FixedCredit::split_rate(get_rate(conversion, middle_share));
            fixed_rate_sum += fixed_rate;
            *rate = Some(Weighted { time: -time, amounts: remainder });
            if touch_count > 1.0 {
                let ends = [batch.find_first_touch(conversion), batch.find_last_touch(conversion)];
                for (touch, end_share) in ends.iter().flatten().zip(end_shares) {
                    let mut credit = FixedCredit::from_rate(get_rate(conversion, end_share));
                    credit += -fixed_rate;
                    table.add(grouper.get_group(touch), credit);
                }
            }
        }
        self.fixed_rate_sums.push(fixed_rate_sum);
    }

    /// Returns the segment at the time of a conversion, and how many of its touches serve that conversion: all but
    /// the conversion itself. Returns `None` if none does.
    #[inline]
    fn find_tied_touches(&self, class_index: usize, batch: Batch, index: usize) -> Option<(usize, usize)> {
        let class = &self.classes[class_index];
        let segment = class.windows[index].tied_segment?;
        let is_touch =
            batch.get_touches(class_index..class_index + 1).contains(&batch.get_event(&batch.conversions[index]));
        Some((segment, class.segments[segment].touch_count - usize::from(is_touch))).filter(|(_, count)| *count > 0)
    }

    /// Sets `rates` to the total weight of each conversion's touches. Without `decay`, each weighs 1.
    fn sum_weights(&mut self, decay: Option<Decay>, batch: Batch) {
        let weigh = |segment: &Segment| {
            let weight = if decay.is_some() { segment.get_weight_sum() } else { segment.touch_count as f64 };
            Some(Weighted { time: segment.last_time, amounts: [weight, 0.0] })
        };
        let decay = decay.unwrap_or(Decay::NONE);
        self.rates.splice(.., batch.conversions.iter().map(|_| None));
        for (class_index, class) in self.classes[..batch.tier.lookbacks.len()].iter().enumerate() {
            self.sliding_sum.reset();
            for (index, window) in class.windows.iter().enumerate() {
                let earlier = self
                    .sliding_sum
                    .sum_window(decay, window.earlier_segments.clone(), |segment| weigh(&class.segments[segment]));
                let tied = self.find_tied_touches(class_index, batch, index);
                let tied = tied
                    .map(|(_, count)| Weighted { time: batch.conversions[index].time(), amounts: [count as f64, 0.0] });
                self.rates[index] = decay.add(self.rates[index], decay.add(earlier, tied));
            }
        }
    }

    /// Sets `segment_rates` to the sum of the rates of the later conversions that each segment serves.
    fn sum_earlier_rates(&mut self, decay: Decay, class_index: usize) {
        let ClassTouches { segments, windows, .. } = &self.classes[class_index];
        let mut served = 0..0;
        self.sliding_sum.reset();
        let rates = segments.iter().enumerate().map(|(index, segment)| {
            served.start +=
                windows[served.start..].iter().take_while(|window| window.earlier_segments.end <= index).count();
            served.end +=
                windows[served.end..].iter().take_while(|window| window.earlier_segments.start <= index).count();
            let sum = self.sliding_sum.sum_window(decay, served.clone(), |conversion| self.rates[conversion]);
            let rate = sum.map_or([0.0; 2], |sum| {
                sum.amounts.map(|amount| amount * decay.get_weight(-sum.time - segment.last_time))
            });
            (served.clone(), rate)
        });
        self.segment_rates.splice(.., rates);
    }

    /// Sets `tied_credits` for the touches at each conversion's own time, which all weigh 1. Fixed point lets the
    /// share of a conversion that is among them be taken back exactly.
    fn sum_tied_credits(&mut self, class_index: usize, batch: Batch, grouper: &mut Grouper, table: &mut CreditTable) {
        let segments = &self.classes[class_index].segments;
        self.tied_credits.clear();
        for (index, conversion) in batch.conversions.iter().enumerate() {
            let tied = self.find_tied_touches(class_index, batch, index);
            let (Some((segment, touch_count)), Some(rate)) = (tied, self.rates[index]) else { continue };
            let credit = join_rate(&self.fixed_rate_sums, index..index + 1, rate.amounts);
            grow_to(&mut self.tied_credits, segment + 1)[segment] += credit;
            if touch_count < segments[segment].touch_count {
                table.add(grouper.get_group(&batch.get_event(conversion)), -credit);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.classes.iter().map(ClassTouches::memory_bytes).sum::<usize>()
            + get_heap_bytes(&self.rates)
            + get_heap_bytes(&self.fixed_rate_sums)
            + get_heap_bytes(&self.segment_rates)
            + get_heap_bytes(&self.tied_credits)
            + self.sliding_sum.memory_bytes()
    }
}

#[inline]
fn get_rate(conversion: &Conversion, share: f64) -> Rate {
    [share, share * conversion.value as f64]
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
fn get_position_shares([first, last]: [i64; 2], touch_count: f64) -> ([f64; 2], f64) {
    let divide_ends = |divisor: i64| [first, last].map(|weight| weight as f64 / divisor as f64);
    if touch_count > 2.0 {
        (divide_ends(DECIMAL_SCALE), (DECIMAL_SCALE - first - last) as f64 / DECIMAL_SCALE as f64 / (touch_count - 2.0))
    } else if touch_count == 1.0 {
        ([0.0; 2], 1.0)
    } else {
        (if first + last == 0 { [0.5; 2] } else { divide_ends(first + last) }, 0.0)
    }
}

//! The models that share a conversion among all its touches: linear, position based and time decay.
//!
//! Visiting every pair of touch and conversion would be quadratic. Instead, a first pass slides over the segments to
//! find each conversion's total weight, which gives its *rate*: credit per unit of weight. A second pass slides over
//! the conversions to sum the rates that apply to each segment, and each touch then receives its credit once.

use userseq_model::query::{Attribution, AttributionModel};

use super::credit::{CreditTable, FixedCredit, Rate};
use super::decay::{Decay, SlidingSum, Weighted};
use super::touches::{ClassTouches, Segment, Span};
use super::{CONVERSION, Conversion};
use crate::control::get_heap_bytes;
use crate::scan::{Grouper, Plan, User};

/// The share of the first touch, and of the last, under the position-based model.
const END_SHARE: f64 = 0.4;

#[derive(Clone)]
pub(super) struct Shares {
    lookbacks: Vec<i64>,
    /// Per class; empty if no model needs them.
    classes: Vec<ClassTouches>,
    /// Per class: whether a conversion can be one of its touches.
    may_hold_conversions: Vec<bool>,
    /// Present if time decay is among the models.
    time_decay: Option<Decay>,
    /// Per conversion: its total weight, and then its rate. The time of a rate is negated, as a rate counts for less
    /// the earlier its segment is.
    rates: Vec<Option<Weighted>>,
    /// Per segment of one class.
    segment_rates: Vec<Rate>,
    sliding_sum: SlidingSum,
}

impl Shares {
    pub fn new(plan: &Plan, attribution: &Attribution, lookbacks: &[i64]) -> Self {
        let has_one_touch =
            |model: &AttributionModel| matches!(model, AttributionModel::FirstTouch | AttributionModel::LastTouch);
        let class_count = if attribution.models.iter().all(has_one_touch) { 0 } else { lookbacks.len() };
        let has_time_decay = attribution.models.contains(&AttributionModel::TimeDecay);
        Self {
            lookbacks: lookbacks.to_vec(),
            classes: vec![ClassTouches::default(); class_count],
            may_hold_conversions: (1..=class_count)
                .map(|class| plan.may_overlap(CONVERSION, CONVERSION + class))
                .collect(),
            time_decay: has_time_decay.then(|| Decay::from_half_life(attribution.half_life)),
            rates: Vec::new(),
            segment_rates: Vec::new(),
            sliding_sum: SlidingSum::default(),
        }
    }

    pub fn is_needed(&self) -> bool {
        !self.classes.is_empty()
    }

    /// Reads the user's touches, once for all models.
    pub fn read_touches(&mut self, user: User, conversions: &[Conversion], grouper: &mut Grouper) {
        for (index, class) in self.classes.iter_mut().enumerate() {
            class.read(user.get_series(CONVERSION + 1 + index), conversions, self.lookbacks[index], grouper);
            if let Some(decay) = self.time_decay {
                class.compute_weights(decay);
            }
        }
    }

    /// Adds the user's credit under `model` to `table`, and returns that of the conversions that have touches.
    pub fn share_credit(
        &mut self,
        model: AttributionModel,
        user: User,
        conversions: &[Conversion],
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) -> FixedCredit {
        let decay = self.time_decay.filter(|_| model == AttributionModel::TimeDecay);
        self.sum_weights(decay, user, conversions);
        let mut attributed = FixedCredit::default();
        for (conversion, rate) in conversions.iter().zip(&mut self.rates) {
            let Some(Weighted { time, amounts: [weight, _] }) = *rate else { continue };
            attributed += FixedCredit::whole(conversion.value);
            let get_rate = |share: f64| [share, share * conversion.value as f64];
            let mut share = 1.0 / weight;
            if model == AttributionModel::PositionBased && weight > 2.0 {
                // Every touch receives the share of a middle one, and the two ends the remainder of theirs.
                share = (1.0 - 2.0 * END_SHARE) / (weight - 2.0);
                let ends = [
                    conversion.find_first_touch(user, &self.lookbacks),
                    conversion.find_last_touch(user, &self.lookbacks),
                ];
                for touch in ends.iter().flatten() {
                    table.add(grouper.get_group(touch), FixedCredit::from_rate(get_rate(END_SHARE - share)));
                }
            }
            *rate = Some(Weighted { time: -time, amounts: get_rate(share) });
        }
        for class_index in 0..self.classes.len() {
            self.sum_earlier_rates(decay.unwrap_or(Decay::NONE), class_index);
            self.add_tied_rates(class_index, user, conversions, grouper, table);
            let ClassTouches { spans, groups, weights, .. } = &self.classes[class_index];
            for Span { segment, touches } in spans {
                let (groups, rate) = (&groups[touches.clone()], self.segment_rates[*segment]);
                match decay {
                    Some(_) => table.add_weighted(groups, grouper.group_count(), &weights[touches.clone()], rate),
                    None => table.add_equal(groups, grouper.group_count(), rate),
                }
            }
        }
        attributed
    }

    /// Returns the segment at the time of a conversion, and how many of its touches serve that conversion: all but
    /// the conversion itself. Returns `None` if none does.
    #[inline]
    fn find_tied_touches(
        &self,
        class_index: usize,
        user: User,
        conversions: &[Conversion],
        index: usize,
    ) -> Option<(usize, usize)> {
        let class = &self.classes[class_index];
        let segment = class.windows[index].tied_segment?;
        let is_touch = self.may_hold_conversions[class_index]
            && user.get_series(CONVERSION + 1 + class_index).contains(&conversions[index].get_event(user));
        Some((segment, class.segments[segment].touch_count - usize::from(is_touch))).filter(|(_, count)| *count > 0)
    }

    /// Sets `rates` to the total weight of each conversion's touches. Without `decay`, each weighs 1.
    fn sum_weights(&mut self, decay: Option<Decay>, user: User, conversions: &[Conversion]) {
        let weigh = |segment: &Segment| {
            let weight = if decay.is_some() { segment.get_weight_sum() } else { segment.touch_count as f64 };
            Some(Weighted { time: segment.last_time, amounts: [weight, 0.0] })
        };
        let decay = decay.unwrap_or(Decay::NONE);
        self.rates.splice(.., conversions.iter().map(|_| None));
        for (class_index, class) in self.classes.iter().enumerate() {
            self.sliding_sum.reset();
            for (index, window) in class.windows.iter().enumerate() {
                let earlier = self
                    .sliding_sum
                    .sum_window(decay, window.earlier_segments.clone(), |segment| weigh(&class.segments[segment]));
                let tied = self.find_tied_touches(class_index, user, conversions, index);
                let tied =
                    tied.map(|(_, count)| Weighted { time: conversions[index].time, amounts: [count as f64, 0.0] });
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
            sum.map_or([0.0; 2], |sum| {
                sum.amounts.map(|amount| amount * decay.get_weight(-sum.time - segment.last_time))
            })
        });
        self.segment_rates.splice(.., rates);
    }

    /// Adds to `segment_rates` the rates of the conversions at each segment's own time.
    fn add_tied_rates(
        &mut self,
        class_index: usize,
        user: User,
        conversions: &[Conversion],
        grouper: &mut Grouper,
        table: &mut CreditTable,
    ) {
        for (index, conversion) in conversions.iter().enumerate() {
            let tied = self.find_tied_touches(class_index, user, conversions, index);
            let (Some((segment, touch_count)), Some(Weighted { amounts, .. })) = (tied, self.rates[index]) else {
                continue;
            };
            self.segment_rates[segment] = [0, 1].map(|index| self.segment_rates[segment][index] + amounts[index]);
            if touch_count < self.classes[class_index].segments[segment].touch_count {
                // The conversion is in the segment, but does not serve itself.
                table.add(
                    grouper.get_group(&conversion.get_event(user)),
                    FixedCredit::from_rate(amounts.map(|amount| -amount)),
                );
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.classes.iter().map(ClassTouches::memory_bytes).sum::<usize>()
            + get_heap_bytes(&self.rates)
            + get_heap_bytes(&self.segment_rates)
            + self.sliding_sum.memory_bytes()
    }
}

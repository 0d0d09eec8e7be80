//! Runs every model of a query on one batch of conversions.

use std::sync::Arc;

use userseq_model::query::{Attribution, AttributionModel};

use super::common_touches::has_common_touches;
use super::conversion_groups::ConversionGroups;
use super::credit::{FixedCredit, Totals};
use super::credit_table::CreditTable;
use super::journeys::Journeys;
use super::outer_touches::OuterTouches;
use super::shapley::Shapley;
use super::shares::Shares;
use super::tier::{Conversion, ConversionBatch, Tier};
use super::time_decay::TimeDecay;
use crate::control::get_heap_bytes;
use crate::memory::reserve_exact_charged;
use crate::scan::{EventRef, Grouper, Plan};

/// How many conversions ahead touches are prefetched.
pub(super) const PREFETCHED_CONVERSION_COUNT: usize = 4;

/// The state of all models.
#[derive(Clone)]
pub(super) struct Models {
    pub grouper: Grouper,
    /// Present if the breakdown has fields of the conversion.
    pub conversion_groups: Option<Box<ConversionGroups>>,
    shares: Shares,
    time_decay: TimeDecay,
    shapley: Shapley,
    /// Present if the Markov model is asked for.
    pub journeys: Option<Journeys>,
    pub tables: Vec<(AttributionModel, CreditTable)>,
    pub totals: Totals,
    /// The conversions for which no tier has had a touch so far.
    unattributed: Vec<Conversion>,
    /// For each of them: whether it has a touch in the latest tier.
    has_touch: Vec<bool>,
}

impl Models {
    /// Returns whether some model shares a conversion among touches.
    #[inline]
    pub fn has_fractional_model(&self) -> bool {
        self.tables.iter().any(|(model, _)| model.is_fractional())
    }

    pub fn new(plan: &Arc<Plan>, attribution: &Attribution) -> Self {
        let touch_field_count = plan.breakdown.len() - attribution.conversion_field_count;
        let conversion_groups =
            (attribution.conversion_field_count > 0).then(|| ConversionGroups::new(plan, touch_field_count).into());
        Self {
            grouper: match conversion_groups {
                Some(_) => Grouper::for_first_fields(plan, touch_field_count),
                None => {
                    Grouper::for_breakdown(plan, attribution.models.len() * size_of::<FixedCredit>()).with_packed_ids()
                }
            },
            conversion_groups,
            shares: Shares::new(attribution),
            time_decay: TimeDecay::new(attribution.half_life),
            shapley: Shapley::new(plan),
            journeys: attribution.models.contains(&AttributionModel::Markov).then(|| Journeys::new(plan)),
            tables: attribution.models.iter().map(|model| (*model, CreditTable::default())).collect(),
            totals: Totals::default(),
            unattributed: Vec::new(),
            has_touch: Vec::new(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { grouper, shares, time_decay, shapley, journeys, tables, unattributed, .. } = self;
        get_heap_bytes(unattributed)
            + get_heap_bytes(&self.has_touch)
            + grouper.memory_bytes()
            + self.conversion_groups.as_ref().map_or(0, |groups| groups.memory_bytes())
            + shares.memory_bytes()
            + time_decay.memory_bytes()
            + shapley.memory_bytes()
            + journeys.as_ref().map_or(0, Journeys::memory_bytes)
            + tables.iter().map(|(_, table)| table.memory_bytes()).sum::<usize>()
    }

    /// Gives each conversion of `batch`, which has the first tier, to the first tier in which it has a touch.
    #[inline]
    pub fn attribute(&mut self, plan: &Plan, tiers: &[Tier], batch: ConversionBatch) {
        self.attribute_by_period(plan, batch);
        if tiers.len() > 1 {
            let mut unattributed = std::mem::take(&mut self.unattributed);
            reserve_exact_charged(&mut unattributed, batch.conversions.len());
            unattributed.splice(.., batch.conversions.iter().copied());
            for (previous_tier, tier) in tiers.iter().zip(&tiers[1..]) {
                let previous_batch = ConversionBatch { conversions: &unattributed, tier: previous_tier, ..batch };
                let mut touches = OuterTouches::new(previous_batch, false);
                self.has_touch.splice(.., (0..unattributed.len()).map(|index| touches.find_touch(index).is_some()));
                drop(touches);
                let mut has_touch = self.has_touch.iter();
                unattributed.retain(|_| has_touch.next() == Some(&false));
                self.attribute_by_period(plan, ConversionBatch { conversions: &unattributed, tier, ..batch });
            }
            self.unattributed = unattributed;
        }
    }

    #[inline]
    fn attribute_by_period(&mut self, plan: &Plan, batch: ConversionBatch) {
        let shares_touches = (plan.calendar.as_ref())
            .is_some_and(|calendar| self.has_fractional_model() && has_common_touches(batch, calendar));
        if shares_touches {
            self.enable_common_touches(true);
        }
        self.run_models_by_period(plan, batch, shares_touches);
        if shares_touches {
            self.enable_common_touches(false);
        }
    }

    fn enable_common_touches(&mut self, is_enabled: bool) {
        self.shares.get_common_touches().set_enabled(is_enabled);
        self.shapley.common_touches.set_enabled(is_enabled);
    }

    /// The periods ascend if `needs_time_order`.
    #[inline]
    fn run_models_by_period(&mut self, plan: &Plan, batch: ConversionBatch, needs_time_order: bool) {
        if let Some(mut groups) = self.conversion_groups.take() {
            groups.split_batch(batch, needs_time_order, |group, batch| {
                self.grouper.fix_period(group);
                self.run_models(batch);
            });
            self.conversion_groups = Some(groups);
            return;
        }
        let get_period = |conversion: &Conversion| {
            plan.calendar.as_ref().map_or(0, |calendar| calendar.find_period(conversion.time()))
        };
        for conversions in batch.conversions.chunk_by(|left, right| get_period(left) == get_period(right)) {
            self.grouper.fix_period(get_period(&conversions[0]));
            self.run_models(ConversionBatch { conversions, ..batch });
        }
    }

    fn run_models(&mut self, batch: ConversionBatch) {
        let Self { grouper, shares, time_decay, shapley, tables, totals, .. } = self;
        // Every model attributes the same conversions.
        let has_other_model = tables.len() > 1;
        let mut attributed = FixedCredit::default();
        for (model, table) in tables {
            attributed = match model {
                AttributionModel::FirstTouch | AttributionModel::LastTouch => {
                    credit_one_touch(batch, *model, |touch, credit| table.add(grouper.get_group(touch), credit))
                }
                // Its shares are known only once all journeys are counted.
                AttributionModel::Markov if has_other_model => continue,
                AttributionModel::Markov => credit_one_touch(batch, AttributionModel::LastTouch, |_, _| ()),
                AttributionModel::Shapley => shapley.share_credit(batch, grouper, table),
                AttributionModel::Linear => shares.share_equally(batch, grouper, table),
                AttributionModel::PositionBased => shares.share_by_position(batch, grouper, table),
                AttributionModel::TimeDecay => time_decay.share_credit(batch, shares, grouper, table),
            };
        }
        totals.add_attributed(attributed);
    }
}

/// Gives each conversion to its first or last touch, as `model` says, and returns the credit given.
#[inline]
fn credit_one_touch(
    batch: ConversionBatch,
    model: AttributionModel,
    mut add_credit: impl FnMut(&EventRef, FixedCredit),
) -> FixedCredit {
    let mut attributed = FixedCredit::default();
    let mut touches = OuterTouches::new(batch, model == AttributionModel::FirstTouch);
    for (index, conversion) in batch.conversions.iter().enumerate() {
        if touches.is_searching()
            && let Some(later) = batch.conversions.get(index + PREFETCHED_CONVERSION_COUNT)
        {
            batch.prefetch_touch(model, later.time());
        }
        if let Some(touch) = touches.find_touch(index) {
            add_credit(&touch, FixedCredit::from_conversion(conversion.value));
            attributed += FixedCredit::from_conversion(conversion.value);
        }
    }
    attributed
}

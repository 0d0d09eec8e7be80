//! Attribution. First and last touch are one search per conversion, and [`single_touch`] does those in bulk if the
//! query has no other model. The others are in [`shares`], [`shapley`] and [`journeys`], and each takes time near-linear
//! in touches plus conversions.

mod credit;
mod credit_table;
mod decay;
mod journeys;
mod markov;
mod passes;
mod result;
mod shapley;
mod shares;
mod single_touch;
mod tier;
mod time_decay;
mod touch_search;
mod touches;
mod windows;

use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::{Attribution, AttributionModel, UNBOUNDED_RANGE};
use userseq_model::{Query, Timestamp};

use self::credit::{FixedCredit, Totals};
use self::credit_table::CreditTable;
use self::journeys::Journeys;
pub(crate) use self::result::build_result;
use self::shapley::Shapley;
use self::shares::Shares;
pub(crate) use self::single_touch::SingleTouchScanner;
use self::tier::{Batch, Conversion, Tier, sort_touches};
use self::time_decay::TimeDecay;
use crate::control::get_heap_bytes;
use crate::scan::{
    self, EventRef, GroupSums, Grouper, KeySplit, ListedEvent, Plan, Probe, Reads, Scanner, Selection, SortedRuns, User,
};

const CONVERSION: usize = 0;
/// How many conversions ahead touches are prefetched.
const PREFETCHED_CONVERSION_COUNT: usize = 4;
/// More conversions lie so close together that their touches are in the cache already.
const MAX_PREFETCHED_BATCH_LEN: usize = 1024;
/// The models need up to 150 bytes per conversion of a batch, and each batch reads a lookback of touches again.
const MAX_BATCH_CONVERSIONS: usize = (40 << 20) / size_of::<Conversion>();

/// Selects the conversions, then the classes of each [`Tier`].
pub(crate) fn describe_reads(query: &Query, attribution: &Attribution) -> Reads {
    let (Range { start, end }, touches) = (query.range.clone(), sort_touches(attribution));
    let reset_lookback = touches.iter().map(|touch| touch.lookback).max().filter(|_| attribution.reset_on_conversion);
    let conversions = Selection::new(&attribution.conversion, start - reset_lookback.unwrap_or(0)..end);
    let classes = touches.iter().enumerate().map(|(index, touch)| {
        let longer_touches = touches[..index].iter().filter(|other| other.priority == touch.priority);
        Selection {
            excluded: longer_touches.map(|other| other.matcher.clone()).collect(),
            ..Selection::new(&touch.matcher, start - touch.lookback..end)
        }
    });
    Reads {
        selections: std::iter::once(conversions).chain(classes).collect(),
        key: attribution.match_field.clone(),
        operand: attribution.value.clone(),
        interval: attribution.interval,
    }
}

#[derive(Clone)]
pub(crate) struct AttributionScanner {
    plan: Arc<Plan>,
    tiers: Vec<Tier>,
    reset_on_conversion: bool,
    listed_conversions: SortedRuns<ListedEvent>,
    conversions: Vec<Conversion>,
    key_split: KeySplit,
    /// The key and index of each of `conversions` that has a key, and the conversions of one key.
    conversion_keys: Vec<(u32, u32)>,
    key_conversions: Vec<Conversion>,
    models: Models,
}

/// The state of all models.
#[derive(Clone)]
struct Models {
    grouper: Grouper,
    shares: Shares,
    time_decay: TimeDecay,
    shapley: Shapley,
    /// Present if the Markov model is asked for.
    journeys: Option<Journeys>,
    tables: Vec<(AttributionModel, CreditTable)>,
    totals: Totals,
    /// The conversions for which no tier has had a touch so far.
    unattributed: Vec<Conversion>,
}

impl AttributionScanner {
    pub fn new(plan: &Arc<Plan>, attribution: &Attribution) -> Self {
        let models = Models {
            grouper: Grouper::for_breakdown(plan, attribution.models.len() * size_of::<FixedCredit>()),
            shares: Shares::new(attribution),
            time_decay: TimeDecay::new(attribution.half_life),
            shapley: Shapley::default(),
            journeys: attribution.models.contains(&AttributionModel::Markov).then(Journeys::default),
            tables: attribution
                .models
                .iter()
                .map(|model| (*model, CreditTable::new(attribution.value.as_ref().map(|field| field.property_type))))
                .collect(),
            totals: Totals::default(),
            unattributed: Vec::new(),
        };
        Self {
            plan: plan.clone(),
            tiers: Tier::list(attribution),
            reset_on_conversion: attribution.reset_on_conversion,
            listed_conversions: SortedRuns::default(),
            conversions: Vec::new(),
            key_split: KeySplit::new(plan),
            conversion_keys: Vec::new(),
            key_conversions: Vec::new(),
            models,
        }
    }

    /// Attributes the conversions of `user` in batches, in event order. Returns the time of the last.
    fn attribute_conversions(&mut self, user: User) -> Option<Timestamp> {
        let (series, range) = (user.get_series(CONVERSION), self.plan.range.clone());
        let earlier = self.reset_on_conversion.then(|| series.find_last(UNBOUNDED_RANGE.start..range.start)).flatten();
        let mut next_min_time = earlier.map_or(UNBOUNDED_RANGE.start, |event| event.time + 1);
        self.conversions.clear();
        if series.count_rows() > self.conversions.capacity() {
            self.conversions.reserve_exact(series.count_events(&range).min(MAX_BATCH_CONVERSIONS));
        }
        let mut listed_conversions = std::mem::take(&mut self.listed_conversions);
        listed_conversions.for_each_event(series, &range, |event| {
            if self.conversions.len() == MAX_BATCH_CONVERSIONS {
                self.attribute_batch(user);
                self.conversions.clear();
            }
            let value = self.plan.operand.as_ref().and_then(|_| event.resolve(series).get_operand()).unwrap_or(0);
            self.conversions.push(Conversion { event, min_touch_time: next_min_time, value });
            self.models.totals.add_conversion(value);
            if self.reset_on_conversion {
                next_min_time = event.time + 1;
            }
        });
        self.listed_conversions = listed_conversions;
        let last_time = self.conversions.last()?.time();
        self.attribute_batch(user);
        Some(last_time)
    }

    /// Attributes `conversions`, of which there is at least one.
    #[inline(never)]
    fn attribute_batch(&mut self, user: User) {
        if self.plan.key.is_some() {
            return self.attribute_by_key(user);
        }
        let Self { plan, tiers, conversions, models, .. } = self;
        let batch = Batch { conversions, conversion_series: user.get_series(CONVERSION), tier: &tiers[0], user };
        models.attribute(plan, tiers, batch);
        if let Some(journeys) = &mut models.journeys {
            journeys.add_conversions(batch, &mut models.grouper);
        }
    }

    /// Attributes the conversions of each key to the touches that carry it.
    fn attribute_by_key(&mut self, user: User) {
        let Self { plan, tiers, conversions, key_split, conversion_keys, key_conversions, models, .. } = self;
        let conversion_series = user.get_series(CONVERSION);
        let (first, last) = (conversions[0], conversions[conversions.len() - 1]);
        let events = conversions.iter().map(|conversion| conversion.event.resolve(conversion_series));
        conversion_keys.clear();
        conversion_keys
            .extend(events.zip(0..).filter_map(|(event, index)| Some((key_split.request_key(&event)?, index))));
        conversion_keys.sort_unstable();
        let lookbacks = tiers.iter().flat_map(|tier| &tier.lookbacks);
        let times = lookbacks.map(|lookback| first.get_window(*lookback).start..last.time() + 1);
        key_split.index_user(user, (CONVERSION + 1..).zip(times));
        for same_key in conversion_keys.chunk_by(|left, right| left.0 == right.0) {
            key_conversions.clear();
            key_conversions.extend(same_key.iter().map(|(_, index)| conversions[*index as usize]));
            key_split.visit_key(user, same_key[0].0, |user| {
                models.attribute(
                    plan,
                    tiers,
                    Batch { conversions: key_conversions, conversion_series, tier: &tiers[0], user },
                )
            });
        }
    }
}

impl Models {
    /// Gives each conversion of `batch`, which has the first tier, to the first tier in which it has a touch.
    #[inline]
    fn attribute(&mut self, plan: &Plan, tiers: &[Tier], batch: Batch) {
        self.attribute_by_period(plan, batch);
        if tiers.len() > 1 {
            let mut unattributed = std::mem::take(&mut self.unattributed);
            unattributed.splice(.., batch.conversions.iter().copied());
            for (previous_tier, tier) in tiers.iter().zip(&tiers[1..]) {
                unattributed
                    .retain(|conversion| Batch { tier: previous_tier, ..batch }.find_last_touch(conversion).is_none());
                self.attribute_by_period(plan, Batch { conversions: &unattributed, tier, ..batch });
            }
            self.unattributed = unattributed;
        }
    }

    #[inline]
    fn attribute_by_period(&mut self, plan: &Plan, batch: Batch) {
        let get_period = |conversion: &Conversion| {
            plan.calendar.as_ref().map_or(0, |calendar| calendar.find_period(conversion.time()))
        };
        for conversions in batch.conversions.chunk_by(|left, right| get_period(left) == get_period(right)) {
            self.grouper.fix_period(get_period(&conversions[0]));
            self.run_models(Batch { conversions, ..batch });
        }
    }

    fn run_models(&mut self, batch: Batch) {
        let Self { grouper, shares, time_decay, shapley, tables, totals, .. } = self;
        // Every model attributes the same conversions.
        let mut attributed = FixedCredit::default();
        for (model, table) in tables {
            attributed = match model {
                AttributionModel::FirstTouch | AttributionModel::LastTouch => {
                    credit_one_touch(batch, *model, |touch, credit| table.add(grouper.get_group(touch), credit))
                }
                // Its shares are known only once all journeys are counted.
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
    batch: Batch,
    model: AttributionModel,
    mut add_credit: impl FnMut(&EventRef, FixedCredit),
) -> FixedCredit {
    let mut attributed = FixedCredit::default();
    for (index, conversion) in batch.conversions.iter().enumerate() {
        if batch.conversions.len() <= MAX_PREFETCHED_BATCH_LEN
            && let Some(later) = batch.conversions.get(index + PREFETCHED_CONVERSION_COUNT)
        {
            batch.prefetch_touch(model, later.time());
        }
        let touch = if model == AttributionModel::FirstTouch {
            batch.find_first_touch(conversion)
        } else {
            batch.find_last_touch(conversion)
        };
        if let Some(touch) = touch {
            add_credit(&touch, FixedCredit::whole(conversion.value));
            attributed += FixedCredit::whole(conversion.value);
        }
    }
    attributed
}

impl Scanner for AttributionScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut scan::Batch) {
        // Journeys that end without a conversion count too.
        if self.models.journeys.is_some() {
            return;
        }
        batch.retain_users_with(CONVERSION);
        if !self.models.tables.iter().any(|(model, _)| model.is_fractional()) {
            return;
        }
        let (range, tier) = (&self.plan.range, &self.tiers[0]);
        if !self.reset_on_conversion {
            batch.narrow_to(CONVERSION, range);
        }
        let find_bounds = |&user: &u32| {
            let spans =
                batch.selections[CONVERSION].iter_user(user).map(|cursor| (cursor.first_time, cursor.last_time));
            let (first_time, last_time) =
                spans.fold((range.end, range.start), |all, span| (all.0.min(span.0), all.1.max(span.1)));
            (Probe { user, time: first_time - tier.lookbacks[0] }, Probe { user, time: last_time + 1 })
        };
        let (starts, ends): (Vec<Probe>, Vec<Probe>) = batch.users.iter().map(find_bounds).unzip();
        for touches in &mut batch.selections[tier.first_selection..][..tier.lookbacks.len()] {
            touches.narrow_to(&starts, &ends);
        }
    }

    fn prefetch(&self, user: User) {
        let (range, conversion_series) = (&self.plan.range, user.get_series(CONVERSION));
        let batch = Batch { conversions: &[], conversion_series, tier: &self.tiers[0], user };
        if self.models.tables.iter().any(|(model, _)| model.is_fractional()) {
            return batch.iter_classes().for_each(|(series, _)| series.prefetch_stream(true));
        }
        for piece in conversion_series.pieces {
            let times = piece.rows().take(PREFETCHED_CONVERSION_COUNT).map(|row| piece.get_event(row).time);
            for time in times.filter(|time| range.contains(time)) {
                self.models.tables.iter().for_each(|(model, _)| batch.prefetch_touch(*model, time));
            }
        }
    }

    fn scan_user(&mut self, user: User) {
        // Journeys hold groups that cannot be swapped.
        if let Models { grouper, tables, journeys: None, .. } = &mut self.models
            && tables.iter().any(|(model, _)| model.is_fractional())
        {
            let touches = user.get_union(CONVERSION + 1..CONVERSION + 1 + self.tiers[0].lookbacks.len());
            grouper.align_codes(touches, |left, right| {
                tables.iter_mut().for_each(|(_, table)| table.swap_groups(left, right))
            });
        }
        let last_time = self.attribute_conversions(user);
        if let Models { grouper, journeys: Some(journeys), .. } = &mut self.models {
            let (range, conversion_series) = (&self.plan.range, user.get_series(CONVERSION));
            let batch = Batch { conversions: &[], conversion_series, tier: &self.tiers[0], user };
            journeys.add_lost_journey(batch, last_time.map_or(range.start, |time| time + 1)..range.end, grouper);
        }
    }

    fn memory_bytes(&self) -> usize {
        let Models { grouper, shares, time_decay, shapley, journeys, tables, unattributed, .. } = &self.models;
        self.listed_conversions.memory_bytes()
            + get_heap_bytes(&self.conversions)
            + get_heap_bytes(unattributed)
            + self.key_split.memory_bytes()
            + get_heap_bytes(&self.conversion_keys)
            + get_heap_bytes(&self.key_conversions)
            + grouper.memory_bytes()
            + shares.memory_bytes()
            + time_decay.memory_bytes()
            + shapley.memory_bytes()
            + journeys.as_ref().map_or(0, Journeys::memory_bytes)
            + tables.iter().map(|(_, table)| table.memory_bytes()).sum::<usize>()
    }

    /// A row has two counters per model, followed for the Markov model by the ends of journeys.
    fn finish(self, output: &mut GroupSums) {
        let Models { grouper, journeys, tables, totals, .. } = self.models;
        totals.add_to_sums(output);
        journeys.iter().for_each(|journeys| journeys.add_transitions_to_sums(&grouper, output));
        let mut row = Vec::new();
        for group in 0..grouper.group_count() {
            row.splice(.., tables.iter().flat_map(|(_, table)| table.get(group).to_counters()));
            row.extend(journeys.iter().flat_map(|journeys| journeys.get_ends(group).map(i128::from)));
            if row.iter().any(|counter| *counter != 0) {
                grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

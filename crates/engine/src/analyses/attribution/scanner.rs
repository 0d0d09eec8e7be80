//! Scans an attribution with any options, one user at a time.

use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::{Attribution, UNBOUNDED_RANGE};

use super::CONVERSION;
use super::fused_decay::FusedDecay;
use super::models::{Models, PREFETCHED_CONVERSION_COUNT};
use super::tier::{Conversion, ConversionBatch, Tier};
use crate::ScanError;
use crate::control::get_heap_bytes;
use crate::memory::reserve_exact_charged;
use crate::scan::{self, GroupSums, KeySplit, ListedEvent, Plan, Probe, Scanner, SortedRuns, UnitPart, User};

/// The models need up to 150 bytes per conversion of a batch, and each batch reads a lookback of touches again.
const MAX_BATCH_CONVERSIONS: usize = (40 << 20) / size_of::<Conversion>();

#[derive(Clone)]
pub(crate) struct AttributionScanner {
    plan: Arc<Plan>,
    tiers: Vec<Tier>,
    reset_on_conversion: bool,
    /// The parts take turns with a user's batches of conversions. The first part also does all that no batch does.
    part: UnitPart,
    listed_conversions: SortedRuns<ListedEvent>,
    conversions: Vec<Conversion>,
    key_split: KeySplit,
    /// The key and index of each of `conversions` that has a key, and the conversions of one key.
    conversion_keys: Vec<(u32, u32)>,
    key_conversions: Vec<Conversion>,
    models: Models,
    fused_decay: Option<FusedDecay>,
}

impl AttributionScanner {
    /// The clones of a scanner share their sums, unless it `is_sampling`.
    pub fn new(plan: &Arc<Plan>, attribution: &Attribution, is_sampling: bool) -> Self {
        Self {
            plan: plan.clone(),
            tiers: Tier::list(attribution),
            reset_on_conversion: attribution.reset_on_conversion,
            part: UnitPart::WHOLE,
            listed_conversions: SortedRuns::default(),
            conversions: Vec::new(),
            key_split: KeySplit::new(plan),
            conversion_keys: Vec::new(),
            key_conversions: Vec::new(),
            models: Models::new(plan, attribution),
            fused_decay: FusedDecay::new(plan, attribution).filter(|_| !is_sampling),
        }
    }

    /// Attributes the conversions of `user` in batches, in event order. Returns the time of the last.
    fn attribute_conversions(&mut self, user: User) -> Option<Timestamp> {
        let (series, range) = (user.get_series(CONVERSION), self.plan.range.clone());
        let earlier = self.reset_on_conversion.then(|| series.find_last(UNBOUNDED_RANGE.start..range.start)).flatten();
        let mut next_min_time = earlier.map_or(UNBOUNDED_RANGE.start, |event| event.time + 1);
        self.conversions.clear();
        let (UnitPart { index: part_index, count: part_count }, mut batch_index) = (self.part, 0);
        let mut listed_conversions = std::mem::take(&mut self.listed_conversions);
        listed_conversions.for_each_event(series, &range, |event| {
            if self.conversions.len() == MAX_BATCH_CONVERSIONS {
                if batch_index % part_count == part_index {
                    self.attribute_batch(user);
                }
                self.conversions.clear();
                batch_index += 1;
            }
            if self.conversions.len() == self.conversions.capacity() {
                let capacity = (2 * self.conversions.len()).clamp(1, MAX_BATCH_CONVERSIONS);
                reserve_exact_charged(&mut self.conversions, capacity);
            }
            let addend = self.plan.operand.as_ref().map_or(0, |_| event.resolve(series).get_addend());
            let value = self.models.totals.read_value(&self.plan, addend);
            self.conversions.push(Conversion { event, min_touch_time: next_min_time, value });
            if part_index == 0 {
                self.models.totals.add_conversion(value);
            }
            if self.reset_on_conversion {
                next_min_time = event.time + 1;
            }
        });
        self.listed_conversions = listed_conversions;
        let last_time = self.conversions.last()?.time();
        if batch_index % part_count == part_index {
            self.attribute_batch(user);
        }
        Some(last_time)
    }

    /// Attributes `conversions`, of which there is at least one.
    #[inline(never)]
    fn attribute_batch(&mut self, user: User) {
        if self.plan.key.is_some() {
            return self.attribute_by_key(user);
        }
        let Self { plan, tiers, conversions, models, .. } = self;
        let batch =
            ConversionBatch { conversions, conversion_series: user.get_series(CONVERSION), tier: &tiers[0], user };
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
        reserve_exact_charged(conversion_keys, conversions.len());
        conversion_keys
            .extend(events.zip(0..).filter_map(|(event, index)| Some((key_split.request_key(&event)?, index))));
        conversion_keys.sort_unstable();
        let lookbacks = tiers.iter().flat_map(|tier| &tier.lookbacks);
        let times = lookbacks.map(|lookback| first.get_window(*lookback).start..last.time() + 1);
        key_split.index_user(user, (CONVERSION + 1..).zip(times));
        for same_key in conversion_keys.chunk_by(|left, right| left.0 == right.0) {
            key_conversions.clear();
            reserve_exact_charged(key_conversions, same_key.len());
            key_conversions.extend(same_key.iter().map(|(_, index)| conversions[*index as usize]));
            key_split.visit_key(user, same_key[0].0, |user| {
                models.attribute(
                    plan,
                    tiers,
                    ConversionBatch { conversions: key_conversions, conversion_series, tier: &tiers[0], user },
                )
            });
        }
    }
}

impl Scanner for AttributionScanner {
    type Output = GroupSums;

    const HAS_PARTS: bool = true;

    fn has_large_units(&self) -> bool {
        self.fused_decay.is_some()
    }

    fn select_part(&mut self, part: UnitPart) {
        self.part = part;
    }

    fn take_users(&mut self, batch: &mut scan::UserBatch) -> Result<(), ScanError> {
        let fused_decay = self.fused_decay.as_mut().filter(|_| self.part.index == 0);
        fused_decay.map_or(Ok(()), |scanner| scanner.take_users(batch))
    }

    fn narrow_batch(&self, batch: &mut scan::UserBatch) {
        if self.part.index > 0 {
            let count_rows = |user: u32| {
                batch.selections[CONVERSION].iter_user(user).map(|cursor| cursor.rows().len()).sum::<usize>()
            };
            batch.users.retain(|user| count_rows(*user) > self.part.index * MAX_BATCH_CONVERSIONS);
        }
        // Journeys that end without a conversion count too.
        if self.models.journeys.is_some() {
            return;
        }
        batch.retain_users_with(CONVERSION);
        if !self.models.has_fractional_model() {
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
        let batch = ConversionBatch { conversions: &[], conversion_series, tier: &self.tiers[0], user };
        if self.models.has_fractional_model() {
            conversion_series.prefetch_stream(true);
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
        let has_fractional_model = self.models.has_fractional_model();
        if let Models { grouper, tables, journeys: None, .. } = &mut self.models {
            let touches = user.get_union(CONVERSION + 1..CONVERSION + 1 + self.tiers[0].lookbacks.len());
            let swap_groups = |left, right| tables.iter_mut().for_each(|(_, table)| table.swap_groups(left, right));
            match has_fractional_model {
                true => grouper.align_codes(touches, swap_groups),
                false => grouper.renumber_dense_groups(swap_groups),
            }
        }
        let last_time = self.attribute_conversions(user);
        if let Models { grouper, journeys: Some(journeys), .. } = &mut self.models
            && self.part.index == 0
        {
            let (range, conversion_series) = (&self.plan.range, user.get_series(CONVERSION));
            let batch = ConversionBatch { conversions: &[], conversion_series, tier: &self.tiers[0], user };
            journeys.add_lost_journey(batch, last_time.map_or(range.start, |time| time + 1)..range.end, grouper);
        }
    }

    fn memory_bytes(&self) -> usize {
        self.listed_conversions.memory_bytes()
            + get_heap_bytes(&self.conversions)
            + self.key_split.memory_bytes()
            + get_heap_bytes(&self.conversion_keys)
            + get_heap_bytes(&self.key_conversions)
            + self.models.memory_bytes()
            + self.fused_decay.as_ref().map_or(0, FusedDecay::memory_bytes)
    }

    /// A row has two counters per model, followed for the Markov model by the ends of journeys.
    fn finish(self, output: &mut GroupSums) {
        self.fused_decay.into_iter().for_each(|scanner| scanner.finish(output));
        let Models { grouper, conversion_groups, journeys, tables, totals, .. } = self.models;
        totals.add_to_sums(output);
        journeys.iter().for_each(|journeys| journeys.add_transitions_to_sums(&grouper, output));
        let mut row = Vec::new();
        for group in 0..grouper.group_count() {
            if journeys.is_none() && tables.iter().all(|(_, table)| table.is_zero(group)) {
                continue;
            }
            row.clear();
            tables.iter().for_each(|(_, table)| row.extend(table.get(group).to_counters()));
            row.extend(journeys.iter().flat_map(|journeys| journeys.get_ends(group).map(i128::from)));
            if row.iter().any(|counter| *counter != 0) {
                match &conversion_groups {
                    Some(groups) => groups.add_to_sums((&grouper, group), &row, output),
                    None => grouper.add_to_sums(group, &row, output),
                }
            }
        }
    }
}

//! First and last touch for many conversions at once, of many users or of one bot.

use std::sync::Arc;

use userseq_model::query::{Attribution, AttributionModel};

use super::super::grow_to;
use super::CONVERSION;
use super::credit::{FRACTION_BITS, Totals, WholeCredit};
use super::tier::Tier;
use super::touch_search::{CursorSearch, FinderSearch, TouchSearch};
use crate::ScanError;
use crate::control::get_heap_bytes;
use crate::scan::{
    BatchScanner, EventRef, EventSums, GroupSums, Grouper, MemoryCheck, Plan, Probes, UserBatch, UserSet, WorkList,
};

/// Conversions are attributed once this many are listed.
const PENDING_CONVERSION_COUNT: usize = 256;
/// The conversions of a user with a larger entry of them are merged with the touches.
const MAX_SEARCHED_CONVERSION_COUNT: usize = 128;
/// So are those of all users of a unit whose entries have more on average.
const MAX_MEAN_CONVERSION_COUNT: usize = 6;
const MIN_ROWS_PER_RARE_CONVERSION: usize = 64;
/// This many conversions are rare in any number of rows.
const FREE_CONVERSION_COUNT: usize = 1024;

#[derive(Clone)]
pub(crate) struct SingleTouchScanner {
    plan: Arc<Plan>,
    tiers: Vec<Tier>,
    models: Vec<AttributionModel>,
    grouper: Grouper,
    /// Indexed by group, then model.
    credits: Vec<WholeCredit>,
    /// If present, it replaces `grouper` and `credits`.
    sums: Option<EventSums>,
    totals: Totals,
    /// Whether they are few enough for a [`FinderSearch`], which does more work than cursors for each of them.
    has_rare_conversions: bool,
    probes: Probes,
}

impl SingleTouchScanner {
    /// Returns the scanner, unless the attribution has other models, or a conversion's touches depend on more than
    /// its user and time. Its clones share their sums, unless it `is_sampling`.
    pub fn new(plan: &Arc<Plan>, attribution: &Attribution, is_sampling: bool) -> Option<Self> {
        let Attribution { models, touches, .. } = attribution;
        let is_supported =
            models.iter().all(|model| matches!(model, AttributionModel::FirstTouch | AttributionModel::LastTouch))
                && attribution.match_field.is_none()
                && attribution.conversion_field_count == 0
                && !attribution.reset_on_conversion
                && !(1..=touches.len()).any(|class| plan.may_overlap(CONVERSION, CONVERSION + class));
        is_supported.then(|| Self {
            plan: plan.clone(),
            tiers: Tier::list(attribution),
            models: models.clone(),
            grouper: Grouper::for_breakdown(plan, models.len() * size_of::<WholeCredit>()),
            credits: Vec::new(),
            sums: EventSums::new(plan, models.len(), FRACTION_BITS).filter(|_| !is_sampling),
            totals: Totals::default(),
            has_rare_conversions: plan.count_selected_rows(CONVERSION)
                <= FREE_CONVERSION_COUNT + plan.count_rows() / MIN_ROWS_PER_RARE_CONVERSION,
            probes: Probes::default(),
        })
    }

    /// Credits the touches of the conversions of `search`, and removes these.
    fn attribute_conversions<'a>(&mut self, search: &mut impl TouchSearch<'a>) {
        let Self { plan, tiers, models, grouper, credits, sums, totals, .. } = self;
        let conversions = search.get_conversions();
        conversions.iter_mut().for_each(|conversion| conversion.value = totals.read_value(plan, conversion.value));
        totals.add_conversions(conversions.iter().map(|conversion| conversion.value));
        let (mut touches, mut values, mut groups) = (Vec::new(), Vec::new(), Vec::new());
        for (tier_index, tier) in tiers.iter().enumerate() {
            if tier_index > 0 {
                search.remove_attributed();
            }
            for (model_index, model) in models.iter().enumerate() {
                match model {
                    AttributionModel::FirstTouch => search.find_touches::<true>(tier),
                    _ => search.find_touches::<false>(tier),
                }
                let conversions = &*search.get_conversions();
                touches.assign_selected(conversions.iter().map(|conversion| {
                    // The period is that of the conversion.
                    (conversion.has_touch(), EventRef { time: conversion.time, ..conversion.touch })
                }));
                values.assign_selected(conversions.iter().map(|conversion| (conversion.has_touch(), conversion.value)));
                // Every model attributes the same conversions.
                if model_index == 0 {
                    let mut attributed = WholeCredit::default();
                    values.iter().for_each(|value| attributed.add_conversion(*value));
                    totals.add_attributed(attributed.to_fixed());
                }
                if let Some(sums) = sums {
                    sums.add_events(model_index, &touches, &values);
                    continue;
                }
                touches.iter().for_each(|touch| touch.prefetch_fields(plan.breakdown.len()));
                grouper.list_groups(&touches, &mut groups);
                let credits = grow_to(credits, grouper.group_count() * models.len());
                for (group, value) in groups.iter().zip(&values) {
                    credits[*group as usize * models.len() + model_index].add_conversion(*value);
                }
            }
        }
        search.clear();
    }
}

/// Returns whether a [`FinderSearch`] suits the unit of `users`. Only cursors remember the long gaps between the matches
/// of a selective condition.
fn is_finder_faster(users: &UserSet, selection_count: usize) -> bool {
    let sections = || users.iter_sources(CONVERSION).map(|source| source.section);
    let entry_count = sections().map(|section| section.entry_count()).sum::<usize>();
    sections().map(|section| section.row_count()).sum::<usize>() <= MAX_MEAN_CONVERSION_COUNT * entry_count
        && (CONVERSION + 1..selection_count).all(|selection_index| users.has_byte_conditions(selection_index))
}

impl BatchScanner for SingleTouchScanner {
    type Output = GroupSums;

    fn has_large_units(&self) -> bool {
        true
    }

    fn scan_set(&mut self, mut users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        let selection_count = self.tiers.iter().map(|tier| tier.lookbacks.len()).sum::<usize>() + 1;
        if !self.has_rare_conversions || !is_finder_faster(&users, selection_count) {
            return self.scan_batches(users, check_memory);
        }
        let large_users = users.split_off_large_users(CONVERSION, MAX_SEARCHED_CONVERSION_COUNT);
        let finders = Vec::from_iter((0..selection_count).map(|index| users.create_finder(index)));
        let (mut probes, range) = (std::mem::take(&mut self.probes), self.plan.range.clone());
        let mut search = FinderSearch::new(&finders, &mut probes);
        users.visit_events(CONVERSION, &range, |events| {
            search.add_conversions(events, self.plan.operand.is_some());
            if search.get_conversions().len() >= PENDING_CONVERSION_COUNT {
                self.attribute_conversions(&mut search);
            }
        });
        self.attribute_conversions(&mut search);
        self.probes = probes;
        check_memory(self.memory_bytes())?;
        self.scan_batches(large_users, check_memory)
    }

    fn scan_batch(&mut self, mut batch: UserBatch, _: MemoryCheck) -> Result<(), ScanError> {
        batch.narrow_to(CONVERSION, &self.plan.range);
        let (mut search, end_time, has_value) =
            (CursorSearch::new(&batch.selections), self.plan.range.end, self.plan.operand.is_some());
        for &user in &batch.users {
            for piece in batch.selections[CONVERSION].iter_pieces(user).filter(|piece| piece.first_time < end_time) {
                piece.for_each_chunk(piece.rows(), |chunk| {
                    search.add_conversions(user, chunk, has_value);
                    if search.get_conversions().len() >= PENDING_CONVERSION_COUNT {
                        self.attribute_conversions(&mut search);
                    }
                });
            }
        }
        self.attribute_conversions(&mut search);
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + self.probes.memory_bytes()
            + get_heap_bytes(&self.credits)
            + self.sums.as_ref().map_or(0, EventSums::memory_bytes)
    }

    fn finish(self, output: &mut GroupSums) {
        let mut row = Vec::new();
        for (group, credits) in self.credits.chunks(self.models.len()).enumerate() {
            if credits.iter().any(|credit| credit.conversion_count > 0) {
                row.splice(.., credits.iter().flat_map(|credit| credit.to_fixed().to_counters()));
                self.grouper.add_to_sums(group, &row, output);
            }
        }
        self.totals.add_to_sums(output);
        self.sums.into_iter().for_each(|sums| sums.finish(output));
    }
}

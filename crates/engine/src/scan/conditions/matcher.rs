//! Binds the conditions of a matcher to a section: as a test of its rows, and as a set of its entries.

use std::ops::RangeInclusive;
use std::sync::Arc;

use once_cell::sync::OnceCell;
use userseq_model::PropertyType;
use userseq_model::query::{Condition, Matcher};
use userseq_storage::{Candidates, PackedColumn, PropertyView, RunReader, Section};

use super::filter::RowTest;
use super::numbers::AcceptedNumbers;
use super::texts::{AcceptedCodes, is_text_match};
use crate::scan::bitmap::Bitmap;
use crate::{ScanControl, ScanError};

/// An index lists the entries of all event types. A section with a smaller share of its block's rows is read instead.
const MIN_INDEXED_SHARE_DIVISOR: usize = 16;

pub(crate) struct MatcherPlan {
    /// Indexed by type id.
    pub accepts_type: Vec<bool>,
    conditions: Vec<Arc<ConditionPlan>>,
    /// Empty if the matcher has none.
    alternatives: Vec<MatcherPlan>,
}

/// A condition on a property. Its state for a run is computed by the first thread that needs it.
pub(crate) struct ConditionPlan {
    condition: Condition,
    property_index: usize,
    /// `None` for text.
    numbers: Option<AcceptedNumbers>,
    runs: Vec<RunState>,
}

#[derive(Default)]
struct RunState {
    codes: OnceCell<AcceptedCodes>,
    candidates: OnceCell<Option<Candidates>>,
}

/// A section, and what evaluating a condition on it needs.
#[derive(Clone, Copy)]
pub(crate) struct SectionInput<'a> {
    pub section: Section<'a>,
    pub reader: &'a RunReader,
    pub run_index: usize,
    /// The id of the section's event type.
    pub type_id: u32,
    pub block_row_count: usize,
    pub control: &'a ScanControl,
}

/// One bit per entry of a section. `None` stands for all of them.
pub(crate) type EntryMask = Option<Bitmap>;

impl MatcherPlan {
    /// `known_conditions` collects those of all matchers of a query, so that equal ones are evaluated once.
    pub fn new(
        matcher: &Matcher,
        event_types: &[String],
        run_count: usize,
        known_conditions: &mut Vec<Arc<ConditionPlan>>,
    ) -> Self {
        let plan_alternative = |alternative| Self::new(alternative, event_types, run_count, known_conditions);
        let alternatives = Vec::from_iter(matcher.alternatives.iter().map(plan_alternative));
        let type_conditions = matcher.conditions.iter().filter(|condition| condition.field.property_index.is_none());
        let is_accepted = |(name, type_id): (&String, usize)| {
            (alternatives.is_empty() || alternatives.iter().any(|alternative| alternative.accepts_type[type_id]))
                && matcher.event_types.as_ref().is_none_or(|names| names.contains(name))
                && type_conditions.clone().all(|condition| is_text_match(&condition.predicate, name))
        };
        let conditions = matcher.conditions.iter().filter_map(|condition| {
            let property_index = condition.field.property_index?;
            let known = known_conditions.iter().find(|known| known.condition == *condition).cloned();
            Some(known.unwrap_or_else(|| {
                known_conditions.push_mut(Arc::new(ConditionPlan::new(condition, property_index, run_count))).clone()
            }))
        });
        Self {
            accepts_type: std::iter::once(false).chain(event_types.iter().zip(1..).map(is_accepted)).collect(),
            conditions: conditions.collect(),
            alternatives,
        }
    }

    /// Returns the entries that may have a match, whether all of those are known to, and a test that is exact for their
    /// rows.
    pub fn bind_entries<'a>(&'a self, input: SectionInput<'a>) -> Result<(EntryMask, bool, RowTest<'a>), ScanError> {
        let (mut entries, mut row_conditions) = (None, Vec::new());
        for condition in &self.conditions {
            if condition.rejects_run(input)? {
                return Ok((None, false, RowTest::Constant(false)));
            }
            match input.section.read_entry_property(condition.property_index, condition.get_type())? {
                Some(property) => match condition.bind_property(input, property, &None)? {
                    test @ RowTest::Constant(false) => return Ok((None, false, test)),
                    RowTest::Constant(true) => {}
                    test => intersect_entries(&mut entries, test.build_mask(0..input.section.entry_count()).into()),
                },
                None => row_conditions.push(condition),
            }
        }
        let mut has_exact_index = false;
        for condition in &row_conditions {
            if let Some(candidates) = condition.find_candidates(input)? {
                intersect_entries(&mut entries, candidates.iter_entries(&input.section).collect());
                has_exact_index = candidates.is_exact() && row_conditions.len() == 1;
            }
        }
        if entries.as_ref().is_some_and(Bitmap::is_empty) {
            return Ok((None, false, RowTest::Constant(false)));
        }
        let tests = row_conditions.iter().map(|condition| condition.bind_rows(input, &entries));
        let test = RowTest::all(tests.chain([self.bind_alternatives(input, &entries)]).collect::<Result<Vec<_>, _>>()?);
        Ok((entries, (has_exact_index && self.alternatives.is_empty()) || test.accepts_all(), test))
    }

    /// Returns a bound on the share of the entries of the run `run_index` that its indexes leave to be read.
    pub fn estimate_entry_share(
        &self,
        reader: &RunReader,
        run_index: usize,
        control: &ScanControl,
    ) -> Result<f64, ScanError> {
        self.conditions.iter().try_fold(1.0, |min_share: f64, condition| {
            let Some(ranges) = condition.find_indexed_ranges(reader, run_index, control)? else { return Ok(min_share) };
            let share = reader.estimate_candidate_share(condition.property_index, condition.get_type(), ranges)?;
            Ok(min_share.min(share.unwrap_or(1.0)))
        })
    }

    /// Returns a test that is exact for the rows of `entries`.
    pub fn bind_rows<'a>(&'a self, input: SectionInput<'a>, entries: &EntryMask) -> Result<RowTest<'a>, ScanError> {
        let tests = self.conditions.iter().map(|condition| condition.bind_rows(input, entries));
        Ok(RowTest::all(tests.chain([self.bind_alternatives(input, entries)]).collect::<Result<Vec<_>, _>>()?))
    }

    fn bind_alternatives<'a>(&'a self, input: SectionInput<'a>, entries: &EntryMask) -> Result<RowTest<'a>, ScanError> {
        if self.alternatives.is_empty() {
            return Ok(RowTest::Constant(true));
        }
        let alternatives =
            self.alternatives.iter().filter(|alternative| alternative.accepts_type[input.type_id as usize]);
        let failures = alternatives.map(|alternative| alternative.bind_rows(input, entries).map(RowTest::negate));
        Ok(RowTest::all(failures.collect::<Result<Vec<_>, _>>()?).negate())
    }
}

fn intersect_entries(entries: &mut EntryMask, mut mask: Bitmap) {
    entries.iter().for_each(|entries| mask.intersect(entries));
    *entries = Some(mask);
}

impl ConditionPlan {
    fn new(condition: &Condition, property_index: usize, run_count: usize) -> Self {
        let is_text = condition.field.property_type == PropertyType::String;
        Self {
            condition: condition.clone(),
            property_index,
            numbers: (!is_text).then(|| AcceptedNumbers::new(condition)),
            runs: (0..run_count).map(|_| RunState::default()).collect(),
        }
    }

    fn get_type(&self) -> PropertyType {
        self.condition.field.property_type
    }

    /// The property must be text.
    fn get_codes(&self, input: SectionInput) -> Result<&AcceptedCodes, ScanError> {
        self.get_run_codes(input.reader, input.run_index, input.control)
    }

    fn get_run_codes(
        &self,
        reader: &RunReader,
        run_index: usize,
        control: &ScanControl,
    ) -> Result<&AcceptedCodes, ScanError> {
        self.runs[run_index].codes.get_or_try_init(|| {
            AcceptedCodes::new(&self.condition.predicate, &reader.dictionary(self.property_index)?, control)
        })
    }

    /// Returns the accepted codes or integers of a run, if an index can look them up.
    fn find_indexed_ranges(
        &self,
        reader: &RunReader,
        run_index: usize,
        control: &ScanControl,
    ) -> Result<Option<&[RangeInclusive<i64>]>, ScanError> {
        Ok(match &self.numbers {
            Some(numbers) => numbers.get_ranges().filter(|_| self.get_type() == PropertyType::Integer),
            None => self.get_run_codes(reader, run_index, control)?.get_ranges(),
        })
    }

    /// Returns whether the dictionary shows that no row of the run passes.
    fn rejects_run(&self, input: SectionInput) -> Result<bool, ScanError> {
        Ok(self.numbers.is_none() && self.get_codes(input)?.get_ranges().is_some_and(<[_]>::is_empty))
    }

    /// Returns a superset of the run's entries that have a match, if an index is worth using.
    fn find_candidates(&self, input: SectionInput) -> Result<Option<&Candidates>, ScanError> {
        let ranges = self.find_indexed_ranges(input.reader, input.run_index, input.control)?;
        let is_large = input.section.row_count() * MIN_INDEXED_SHARE_DIVISOR >= input.block_row_count;
        let Some(ranges) = ranges.filter(|_| is_large) else { return Ok(None) };
        let candidates = self.runs[input.run_index].candidates.get_or_try_init(|| {
            let candidates = input.reader.find_candidates(self.property_index, self.get_type(), ranges)?;
            input.control.charge_memory(candidates.as_ref().map_or(0, Candidates::len) * size_of::<u32>())?;
            Ok::<_, ScanError>(candidates)
        })?;
        Ok(candidates.as_ref())
    }

    fn bind_rows<'a>(&'a self, input: SectionInput<'a>, entries: &EntryMask) -> Result<RowTest<'a>, ScanError> {
        self.bind_property(input, input.section.property_as(self.property_index, self.get_type())?, entries)
    }

    /// Returns a test of `property` that is exact for the rows of `entries`.
    fn bind_property<'a>(
        &'a self,
        input: SectionInput<'a>,
        property: PropertyView<'a>,
        entries: &EntryMask,
    ) -> Result<RowTest<'a>, ScanError> {
        if let Some(numbers) = &self.numbers {
            return Ok(numbers.build_test(property));
        }
        let (codes, predicate) = (self.get_codes(input)?, &self.condition.predicate);
        if !codes.is_complete() {
            let dictionary = input.reader.dictionary(self.property_index)?;
            let max_count = codes.get_single_entry_budget(&dictionary, input.reader.blocks().len());
            match list_codes(input.section, property.values, entries, max_count)? {
                Some(listed_codes) => codes.evaluate_codes(predicate, &dictionary, listed_codes.into_iter())?,
                None => codes.evaluate_all(predicate, &dictionary, input.control)?,
            }
        }
        Ok(codes.build_test(property.values))
    }
}

/// Returns the `codes` of the rows of `entries`, unless they are more than `max_count`.
fn list_codes(
    section: Section,
    codes: PackedColumn,
    entries: &EntryMask,
    max_count: usize,
) -> Result<Option<Vec<i64>>, ScanError> {
    let Some(mask) = entries.as_ref().filter(|_| codes.width() > 0) else {
        let rows = 0..if codes.width() == 0 { 1 } else { codes.len() };
        return Ok((rows.len() <= max_count.max(1)).then(|| codes.iter_range(rows).collect()));
    };
    let offsets = section.user_offsets()?;
    let rows = mask.iter().flat_map(|entry| offsets.get(entry) as usize..offsets.get(entry + 1) as usize);
    let listed_codes: Vec<i64> = rows.take(max_count + 1).map(|row| codes.get(row)).collect();
    Ok((listed_codes.len() <= max_count).then_some(listed_codes))
}

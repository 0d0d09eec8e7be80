//! Evaluates a condition on the dictionary of one run, when a scan first needs it.
//!
//! Dictionaries are sorted, so comparisons take a binary search and yield ranges of codes. Only `contains` and `regex`
//! read entries: all of them, shared among the threads that wait for the result, or just those of a few rows.

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use once_cell::sync::OnceCell;
use userseq_model::Value;
use userseq_model::query::Predicate;
use userseq_storage::{CodeAutomaton, Dictionary, PackedColumn, StorageError};

use super::filter::RowTest;
use crate::{ScanControl, ScanError};

/// The entries that a thread evaluates between two checks for cancellation.
const TASK_ENTRY_COUNT: usize = 1 << 14;
/// Decompressing fewer entries is faster than compiling an automaton for them.
const MIN_AUTOMATON_ENTRY_COUNT: usize = 1 << 13;
/// Testing one entry by itself costs as much as testing this many in sequence: plain ones, and compressed ones.
const SINGLE_ENTRY_COST: usize = 4;
const SINGLE_COMPRESSED_ENTRY_COST: usize = 16;
/// More ranges are tested with one bit per code.
const MAX_COMPARED_RANGES: usize = 4;
/// With more ranges than this, looking each up in an index costs more than it is likely to save.
const MAX_INDEXED_RANGES: usize = 1024;

/// Searching for one operand costs as much as reading this many entries in sequence.
const ENTRIES_PER_SEARCH: usize = 64;

/// The codes of one run that pass a predicate. Code 0 is null, and code `c` is entry `c - 1`.
pub(super) struct AcceptedCodes {
    /// Sorted and disjoint. It is set once all codes are evaluated, to `None` if there are too many ranges.
    ranges: OnceCell<Option<Vec<RangeInclusive<i64>>>>,
    /// One bit per code that is known to pass. It is empty if the ranges are few.
    bits: Box<[AtomicU64]>,
    tasks: Box<[OnceCell<()>]>,
    next_task: AtomicUsize,
    /// The entries that were evaluated one by one.
    single_entry_count: AtomicUsize,
    automaton: OnceCell<Option<CodeAutomaton>>,
}

/// Returns whether `text` passes `predicate`.
pub(crate) fn is_text_match(predicate: &Predicate, text: &str) -> bool {
    let is_listed = |operands: &[Value]| operands.iter().any(|operand| get_text(operand) == text);
    match predicate {
        Predicate::In(operands) => is_listed(operands),
        Predicate::NotIn(operands) => !is_listed(operands),
        Predicate::Less(operand) => text < get_text(operand),
        Predicate::LessOrEqual(operand) => text <= get_text(operand),
        Predicate::Greater(operand) => text > get_text(operand),
        Predicate::GreaterOrEqual(operand) => text >= get_text(operand),
        Predicate::Contains(part) => text.contains(part.as_str()),
        Predicate::StartsWith(prefix) => text.starts_with(prefix.as_str()),
        Predicate::Regex(regex) => regex.is_match(text),
        Predicate::IsNull => false,
        Predicate::IsNotNull => true,
    }
}

fn get_text(operand: &Value) -> &str {
    let Value::String(text) = operand else { unreachable!("the operand of a text property is text") };
    text
}

/// Returns the ranges of the codes that pass `predicate`, unless finding them takes reading every entry.
fn search_ranges(
    predicate: &Predicate,
    dictionary: &Dictionary,
) -> Result<Option<Vec<RangeInclusive<i64>>>, StorageError> {
    let to_codes = |indexes: Range<usize>| vec![indexes.start as i64 + 1..=indexes.end as i64];
    let mut ranges = match predicate {
        Predicate::In(operands) => {
            join_codes(find_codes(operands, dictionary)?.into_iter(), usize::MAX).unwrap_or_default()
        }
        Predicate::NotIn(operands) => {
            let bounds = [vec![-1], find_codes(operands, dictionary)?, vec![dictionary.len() as i64 + 1]].concat();
            bounds.windows(2).map(|pair| pair[0] + 1..=pair[1] - 1).collect()
        }
        Predicate::Less(operand) => to_codes(0..dictionary.find_lower_bound(get_text(operand))?),
        Predicate::LessOrEqual(operand) => to_codes(0..dictionary.find_upper_bound(get_text(operand))?),
        Predicate::Greater(operand) => to_codes(dictionary.find_upper_bound(get_text(operand))?..dictionary.len()),
        Predicate::GreaterOrEqual(operand) => {
            to_codes(dictionary.find_lower_bound(get_text(operand))?..dictionary.len())
        }
        Predicate::StartsWith(prefix) => to_codes(dictionary.find_prefix(prefix)?),
        Predicate::IsNull => vec![0..=0],
        Predicate::IsNotNull => vec![1..=i64::MAX],
        Predicate::Contains(_) | Predicate::Regex(_) => return Ok(None),
    };
    ranges.retain(|range| !range.is_empty());
    Ok(Some(ranges))
}

/// Returns the ascending codes of those `operands` that are in `dictionary`.
fn find_codes(operands: &[Value], dictionary: &Dictionary) -> Result<Vec<i64>, StorageError> {
    let (texts, mut codes) = (operands.iter().map(get_text), Vec::new());
    if operands.len() * ENTRIES_PER_SEARCH > dictionary.len() {
        let texts: foldhash::HashSet<&str> = texts.collect();
        let add_code = |index: usize, text: &str| codes.extend(texts.contains(text).then_some(index as i64 + 1));
        dictionary.visit_texts(0..dictionary.len(), add_code)?;
    } else {
        for text in texts {
            codes.extend(dictionary.find(text)?.map(|index| index as i64 + 1));
        }
        codes.sort_unstable();
    }
    Ok(codes)
}

/// Joins the ascending `codes` into ranges, unless that takes more than `max_range_count`.
fn join_codes(codes: impl Iterator<Item = i64>, max_range_count: usize) -> Option<Vec<RangeInclusive<i64>>> {
    let mut ranges: Vec<RangeInclusive<i64>> = Vec::new();
    for code in codes {
        match ranges.last_mut() {
            Some(range) if code <= range.end() + 1 => *range = *range.start()..=code,
            _ => ranges.push(code..=code),
        }
        if ranges.len() > max_range_count {
            return None;
        }
    }
    Some(ranges)
}

impl AcceptedCodes {
    /// Does all that needs no pass over the entries.
    pub fn new(predicate: &Predicate, dictionary: &Dictionary, control: &ScanControl) -> Result<Self, ScanError> {
        let ranges = search_ranges(predicate, dictionary)?;
        let has_few_ranges = ranges.as_ref().is_some_and(|ranges| ranges.len() <= MAX_COMPARED_RANGES);
        let word_count = if has_few_ranges { 0 } else { (dictionary.len() + 1).div_ceil(64) };
        control.charge_memory(8 * word_count + size_of_val(ranges.as_deref().unwrap_or_default()))?;
        let task_count = if ranges.is_some() { 0 } else { dictionary.len().div_ceil(TASK_ENTRY_COUNT) };
        let mut bits = vec![0; word_count];
        for code in ranges.iter().filter(|_| !has_few_ranges).flatten().cloned().flatten() {
            bits[code as usize / 64] |= 1 << (code % 64);
        }
        Ok(Self {
            ranges: ranges.map(|ranges| OnceCell::with_value(Some(ranges))).unwrap_or_default(),
            bits: bits.into_iter().map(AtomicU64::new).collect(),
            tasks: (0..task_count).map(|_| OnceCell::new()).collect(),
            next_task: AtomicUsize::new(0),
            single_entry_count: AtomicUsize::new(0),
            automaton: OnceCell::new(),
        })
    }

    /// Returns whether every code is evaluated.
    pub fn is_complete(&self) -> bool {
        self.ranges.get().is_some()
    }

    /// Returns the accepted codes, if they are all known and worth looking up in an index.
    pub fn get_ranges(&self) -> Option<&[RangeInclusive<i64>]> {
        self.ranges.get()?.as_deref().filter(|ranges| ranges.len() <= MAX_INDEXED_RANGES)
    }

    fn accept_entry(&self, index: usize) {
        self.bits[(index + 1) / 64].fetch_or(1 << ((index + 1) % 64), Ordering::Relaxed);
    }

    /// Evaluates every entry. Threads that call it at the same time divide the work.
    pub fn evaluate_all(
        &self,
        predicate: &Predicate,
        dictionary: &Dictionary,
        control: &ScanControl,
    ) -> Result<(), ScanError> {
        let unclaimed_tasks = std::iter::repeat_with(|| self.next_task.fetch_add(1, Ordering::Relaxed));
        for task in unclaimed_tasks.take_while(|task| *task < self.tasks.len()).chain(0..self.tasks.len()) {
            self.tasks[task].get_or_try_init(|| {
                control.check_cancelled()?;
                let indexes = task * TASK_ENTRY_COUNT..dictionary.len().min((task + 1) * TASK_ENTRY_COUNT);
                // Threads that share a regex contend for its scratch space.
                let (predicate, automaton) = (&predicate.clone(), self.get_automaton(predicate, dictionary, control)?);
                let is_match = |text: &str| is_text_match(predicate, text);
                Ok::<_, ScanError>(
                    dictionary.find_matches(indexes, automaton, is_match, |index| self.accept_entry(index))?,
                )
            })?;
        }
        let words = self.bits.iter().map(|word| word.load(Ordering::Relaxed)).zip((0..).step_by(64));
        let codes = words.filter(|(word, _)| *word != 0).flat_map(|(word, first_code)| {
            (0..64).filter(move |bit| word >> bit & 1 != 0).map(move |bit| first_code + bit)
        });
        self.ranges.get_or_init(|| join_codes(codes, MAX_INDEXED_RANGES));
        Ok(())
    }

    /// Returns the automaton that tests compressed entries, unless they are too few to repay compiling it.
    fn get_automaton(
        &self,
        predicate: &Predicate,
        dictionary: &Dictionary,
        control: &ScanControl,
    ) -> Result<Option<&CodeAutomaton>, ScanError> {
        let compile = || {
            let automaton = match predicate {
                _ if dictionary.len() < MIN_AUTOMATON_ENTRY_COUNT => None,
                Predicate::Contains(part) => dictionary.compile_regex(&regex::escape(part)),
                Predicate::Regex(regex) => dictionary.compile_regex(regex.as_str()),
                _ => None,
            };
            control.charge_memory(automaton.as_ref().map_or(0, CodeAutomaton::byte_count)).map(|()| automaton)
        };
        self.automaton.get_or_try_init(compile).map(Option::as_ref)
    }

    /// Returns how many entries one section may evaluate one by one before evaluating all is cheaper. The other blocks
    /// are likely to need as many, and the sections so far have used a part of the run's budget.
    pub fn get_single_entry_budget(&self, dictionary: &Dictionary, block_count: usize) -> usize {
        let cost = if dictionary.is_compressed() { SINGLE_COMPRESSED_ENTRY_COST } else { SINGLE_ENTRY_COST };
        let run_budget = dictionary.len() / cost;
        run_budget.saturating_sub(self.single_entry_count.load(Ordering::Relaxed)).min(run_budget / block_count)
    }

    /// Evaluates only the entries of `codes`.
    pub fn evaluate_codes(
        &self,
        predicate: &Predicate,
        dictionary: &Dictionary,
        codes: impl Iterator<Item = i64>,
    ) -> Result<(), StorageError> {
        let mut indexes: Vec<usize> = codes.filter_map(|code| (code as usize).checked_sub(1)).collect();
        indexes.sort_unstable();
        indexes.dedup();
        self.single_entry_count.fetch_add(indexes.len(), Ordering::Relaxed);
        dictionary.visit_entries(indexes.into_iter(), |index, text| {
            if is_text_match(predicate, text) {
                self.accept_entry(index);
            }
        })
    }

    /// Returns the test of a column of `codes`. It rejects those that are not evaluated.
    pub fn build_test<'a>(&'a self, codes: PackedColumn<'a>) -> RowTest<'a> {
        match self.get_ranges().filter(|ranges| ranges.len() <= MAX_COMPARED_RANGES) {
            Some(ranges) => RowTest::from_ranges(codes, ranges),
            None => RowTest::from_bits(codes, &self.bits),
        }
    }
}

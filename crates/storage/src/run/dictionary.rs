//! The sorted strings of one property in a run.

use std::ops::Range;

use userseq_model::TextColumn;

use super::RunReader;
use crate::format::{Texts, sort_texts};
use crate::{CacheValue, CodeAutomaton, Result, TextBuffer};

/// The order of a dictionary of format 1 or 2, which is not stored sorted. Readers see it sorted all the same.
#[derive(Debug)]
pub(crate) struct LegacyOrder {
    /// The stored index of each entry, in ascending order.
    stored_indexes: Vec<u32>,
    /// The code that readers see for each stored code.
    pub codes: Vec<u32>,
}

impl CacheValue for LegacyOrder {
    fn byte_count(&self) -> usize {
        size_of_val(&self.stored_indexes[..]) + size_of_val(&self.codes[..])
    }
}

impl RunReader {
    /// Returns the strings of a property: code `c` is entry `c - 1`. It is empty if the run has none.
    #[inline]
    pub fn dictionary(&self, property_index: usize) -> Result<Dictionary<'_>> {
        if let Some(column) = self.find_derived_column(property_index) {
            return Ok(Dictionary { texts: column.read_texts(self)?, stored_indexes: None });
        }
        let stored_indexes = self.read_legacy_order(property_index)?.map(|order| &order.stored_indexes[..]);
        Ok(Dictionary { texts: self.get_stored_texts(property_index), stored_indexes })
    }

    #[inline]
    pub(super) fn get_stored_texts(&self, property_index: usize) -> Texts<'_> {
        self.footer.dictionaries.get_texts(&self.container, property_index)
    }

    /// Returns the order of a dictionary, unless it is stored sorted.
    #[inline]
    pub(super) fn read_legacy_order(&self, property_index: usize) -> Result<Option<&LegacyOrder>> {
        let slot = self.legacy_orders.get(property_index).filter(|_| self.get_stored_texts(property_index).len() > 1);
        slot.map(|slot| self.get_or_compute(slot, |run| compute_order(run.get_stored_texts(property_index))))
            .transpose()
    }
}

fn compute_order(texts: Texts) -> Result<LegacyOrder> {
    let mut column = TextColumn::default();
    texts.visit_range(0..texts.len(), |_, text| column.push(text))?;
    let (stored_indexes, mut codes) = (sort_texts(&column), vec![0; column.len() + 1]);
    stored_indexes.iter().zip(1..).for_each(|(&index, code)| codes[index as usize + 1] = code);
    Ok(LegacyOrder { stored_indexes, codes })
}

/// The distinct strings of one property in a run, in ascending bytewise order. Entry `i` is the string of code `i + 1`.
///
/// It is read in pages of a few thousand entries, on demand.
#[derive(Clone, Copy, Debug)]
pub struct Dictionary<'a> {
    texts: Texts<'a>,
    /// See [`LegacyOrder`].
    stored_indexes: Option<&'a [u32]>,
}

impl<'a> Dictionary<'a> {
    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.texts.len()
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the entry at `index`, which may be in `buffer`. The `visit` methods are faster for many entries.
    #[inline]
    pub fn get<'b>(&self, index: usize, buffer: &'b mut TextBuffer) -> Result<&'b str>
    where
        'a: 'b,
    {
        Ok(self.texts.get(self.get_stored_index(index))?.spell(buffer))
    }

    /// Returns the index of `text`.
    pub fn find(&self, text: &str) -> Result<Option<usize>> {
        let index = self.find_lower_bound(text)?;
        Ok((index < self.len() && self.get(index, &mut TextBuffer::default())? == text).then_some(index))
    }

    /// Counts the entries that are less than `text`.
    pub fn find_lower_bound(&self, text: &str) -> Result<usize> {
        self.find_partition_point(|entry| entry < text)
    }

    /// Counts the entries that are at most `text`.
    pub fn find_upper_bound(&self, text: &str) -> Result<usize> {
        self.find_partition_point(|entry| entry <= text)
    }

    /// Returns the indexes of the entries that start with `prefix`.
    pub fn find_prefix(&self, prefix: &str) -> Result<Range<usize>> {
        let end = self.find_partition_point(|entry| entry < prefix || entry.starts_with(prefix))?;
        Ok(self.find_lower_bound(prefix)?..end)
    }

    /// Calls `visit` with each of `indexes` and its entry. Ascending indexes are cheapest.
    pub fn visit_entries(
        &self,
        indexes: impl Iterator<Item = usize> + Clone,
        mut visit: impl FnMut(usize, &str),
    ) -> Result<()> {
        let (buffer, mut visited_indexes) = (&mut TextBuffer::default(), indexes.clone());
        self.texts.visit_selected(indexes.map(|index| self.get_stored_index(index)), |text| {
            visited_indexes.next().inspect(|&index| visit(index, text.spell(buffer)));
        })
    }

    /// Calls `visit` with each index in `range` and its entry.
    pub fn visit_texts(&self, range: Range<usize>, visit: impl FnMut(usize, &str)) -> Result<()> {
        if self.stored_indexes.is_some() {
            self.visit_entries(range, visit)
        } else {
            self.texts.visit_range(range, visit)
        }
    }

    /// Returns whether entries are compressed, so that [`Self::compile_regex`] may succeed.
    pub fn is_compressed(&self) -> bool {
        self.texts.is_compressed()
    }

    /// Returns an automaton that matches `regex` against the compressed entries, if there are any and `regex` allows
    /// one. That takes a few hundred microseconds.
    pub fn compile_regex(&self, regex: &str) -> Option<CodeAutomaton> {
        self.texts.compile_regex(regex).filter(|_| self.stored_indexes.is_none())
    }

    /// Calls `accept` with each index in `range` whose entry satisfies `is_match`, in any order. `automaton` decides
    /// most entries instead; it must come from this dictionary and a regex that is equivalent to `is_match`.
    pub fn find_matches(
        &self,
        range: Range<usize>,
        automaton: Option<&CodeAutomaton>,
        is_match: impl Fn(&str) -> bool,
        mut accept: impl FnMut(usize),
    ) -> Result<()> {
        let undecided = automaton.map(|automaton| self.texts.search(range.clone(), automaton, &mut accept));
        let test_entry = |index, text: &str| {
            if is_match(text) {
                accept(index);
            }
        };
        match undecided.transpose()? {
            Some(indexes) => self.visit_entries(indexes.iter().copied(), test_entry),
            None => self.visit_texts(range, test_entry),
        }
    }

    #[inline]
    fn get_stored_index(&self, index: usize) -> usize {
        self.stored_indexes.and_then(|indexes| indexes.get(index)).map_or(index, |&stored| stored as usize)
    }

    fn find_partition_point(&self, is_before: impl Fn(&str) -> bool) -> Result<usize> {
        let (mut start, mut end, buffer) = (0, self.len(), &mut TextBuffer::default());
        while start < end {
            let middle = start.midpoint(end);
            if is_before(self.get(middle, buffer)?) { start = middle + 1 } else { end = middle }
        }
        Ok(start)
    }
}

//! Inverted lists from the values of a property to the users that have them.
//!
//! The entries of all sections of a run are numbered in order. An index is one ascending list that has
//! `key * entry count + entry number` for each key that occurs in each entry, so it needs no table of keys.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use userseq_model::PropertyType;

use super::{RunReader, Section};
use crate::Result;
use crate::format::{AscendingDescriptor, Container, Pages};

/// Reading the lists is not worth it unless the run has this many entries for each listed one.
const MIN_ENTRIES_PER_CANDIDATE: usize = 2;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct IndexDescriptor {
    pub property_index: usize,
    pub key_map: KeyMap,
    pub postings: Pages<AscendingDescriptor>,
}

/// Maps codes or integers to 32-bit keys in the same order. Values that share a key only widen each other's lists.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct KeyMap {
    base: i64,
    shift: u8,
}

impl KeyMap {
    /// Returns a map in the middle half of whose keys are the values from `min` to `max`.
    pub fn for_values(min: i64, max: i64) -> Self {
        let shift = (u64::BITS - max.abs_diff(min).leading_zeros()).saturating_sub(31);
        Self { base: min.saturating_sub_unsigned(1 << 30 << shift), shift: shift as u8 }
    }

    #[inline]
    pub fn get_key(self, value: i64) -> u32 {
        value.max(self.base).abs_diff(self.base).wrapping_shr(self.shift.into()).min(u32::MAX.into()) as u32
    }
}

impl IndexDescriptor {
    /// Counts the postings below `bound`.
    fn count_below(&self, container: &Container, bound: u64) -> Result<usize> {
        match self.postings.find_last(|page| page.get_first() < bound) {
            Some((page, indexes)) => Ok(indexes.start + page.read(container)?.count_below(bound)),
            None => Ok(0),
        }
    }
}

/// The parts of an index that some values have.
struct Postings<'a> {
    index: &'a IndexDescriptor,
    lists: Vec<Range<usize>>,
    count: usize,
    is_exact: bool,
}

impl RunReader {
    /// Reads the index and the dictionary of a property into the cache. It skips UUIDs, which are mostly unique, so
    /// that queries only search them.
    pub(crate) fn read_look_up_structures(&self, property_index: usize) -> Result<()> {
        let mut pages = self.find_index(property_index).into_iter().flat_map(|index| index.postings.iter());
        pages.try_for_each(|(page, _)| page.read(&self.container).map(drop))?;
        self.get_stored_texts(property_index).read_text_pages()
    }

    fn find_index(&self, property_index: usize) -> Option<&IndexDescriptor> {
        self.footer.indexes.iter().find(|index| index.property_index == property_index)
    }

    /// Returns the postings of `ranges`, under the conditions of [`Self::find_candidates`].
    fn find_postings(
        &self,
        property_index: usize,
        property_type: PropertyType,
        ranges: &[RangeInclusive<i64>],
    ) -> Result<Option<Postings<'_>>> {
        let is_applicable = self.footer.dictionaries.get_stored_type(property_index) == property_type
            && (property_type != PropertyType::String || !ranges.iter().any(|range| range.contains(&0)));
        let Some(index) = self.find_index(property_index).filter(|_| is_applicable) else { return Ok(None) };

        let (entry_count, mut lists, mut posting_count) = (self.entry_count.max(1) as u64, Vec::new(), 0);
        let mut is_exact = index.key_map.shift == 0;
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            let [first_key, last_key] =
                [range.start(), range.end()].map(|&value| u64::from(index.key_map.get_key(value)));
            // The first and the last key also stand for all values beyond them.
            is_exact &= first_key > 0 && last_key < u32::MAX.into();
            let [start, end] =
                [first_key, last_key + 1].map(|key| index.count_below(&self.container, key * entry_count));
            let list: Range<usize> = start?..end?;
            posting_count += list.len();
            if posting_count * MIN_ENTRIES_PER_CANDIDATE > self.entry_count {
                return Ok(None);
            }
            lists.push(list);
        }
        Ok(Some(Postings { index, lists, count: posting_count, is_exact }))
    }

    /// Returns a bound on the share of the run's entries that [`Self::find_candidates`] returns, without listing them.
    pub fn estimate_candidate_share(
        &self,
        property_index: usize,
        property_type: PropertyType,
        ranges: &[RangeInclusive<i64>],
    ) -> Result<Option<f64>> {
        let postings = self.find_postings(property_index, property_type, ranges)?;
        Ok(postings.map(|postings| postings.count as f64 / self.entry_count.max(1) as f64))
    }

    /// Returns a superset of the entries that have a row, hidden or not, whose value of a property is in `ranges`.
    ///
    /// The values are the codes of a string, or integers; `property_type` says which. Returns nothing if the property
    /// has no index, if the ranges include the code of null, or if most entries would be returned.
    pub fn find_candidates(
        &self,
        property_index: usize,
        property_type: PropertyType,
        ranges: &[RangeInclusive<i64>],
    ) -> Result<Option<Candidates>> {
        let Some(Postings { index, lists, count, is_exact }) =
            self.find_postings(property_index, property_type, ranges)?
        else {
            return Ok(None);
        };
        let entry_count = self.entry_count.max(1) as u64;
        let mut entry_numbers = Vec::with_capacity(count);
        for (page, _, indexes) in lists.into_iter().flat_map(|list| index.postings.iter_range(list)) {
            let postings = page.read(&self.container)?.iter_from(indexes.start).take(indexes.len());
            entry_numbers.extend(postings.map(|posting| (posting % entry_count) as u32));
        }
        entry_numbers.sort();
        entry_numbers.dedup();
        Ok(Some(Candidates { entry_numbers, is_exact }))
    }
}

/// Some entries of the sections of one run.
#[derive(Clone, Debug, Default)]
pub struct Candidates {
    /// Ascending.
    entry_numbers: Vec<u32>,
    is_exact: bool,
}

impl Candidates {
    /// Returns the number of entries in all sections.
    pub fn len(&self) -> usize {
        self.entry_numbers.len()
    }

    /// Returns whether each of the entries has a row, hidden or not, with one of the values sought.
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.entry_numbers.is_empty()
    }

    /// Returns the ascending entries of `section`, which must be of the same run.
    pub fn iter_entries<'a>(&'a self, section: &Section) -> impl ExactSizeIterator<Item = usize> + Clone + use<'a> {
        let first_entry = section.descriptor.first_entry;
        let [start, end] = [first_entry, first_entry + section.entry_count()]
            .map(|bound| self.entry_numbers.partition_point(|&number| (number as usize) < bound));
        self.entry_numbers[start..end].iter().map(move |&number| number as usize - first_entry)
    }

    /// Keeps only the entries that `other`, of the same run, also has.
    pub fn intersect(&mut self, other: &Self) {
        let mut others = other.entry_numbers.iter().peekable();
        self.entry_numbers.retain(|number| {
            while others.next_if(|&other| other < number).is_some() {}
            others.peek() == Some(&number)
        });
    }
}

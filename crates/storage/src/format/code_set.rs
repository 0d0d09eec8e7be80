//! Sets of dictionary codes, and the maps that translate several dictionaries into one.

use std::iter;

use userseq_model::TextColumn;

use super::texts::{SortedTexts, StoredText, TextOrder, TextSorter, Texts};
use crate::Result;

/// A [`CodeMap`] is indexed directly by code unless its dictionary has this many entries for each used one.
const MAX_DIRECT_ENTRIES_PER_CODE: usize = 8;
/// A whole dictionary is decompressed at once unless it has this many entries for each used one.
const MAX_BULK_ENTRIES_PER_CODE: usize = 2;

/// The codes of one dictionary that some rows use. It always has code 0, which is null.
pub(crate) struct CodeSet {
    words: Vec<u64>,
    max_code: usize,
}

impl CodeSet {
    pub fn new(entry_count: usize) -> Self {
        let mut words = vec![0; entry_count / 64 + 1];
        words[0] = 1;
        Self { words, max_code: entry_count }
    }

    /// Adds `code`, unless it is past the end of the dictionary.
    #[inline]
    pub fn insert(&mut self, code: usize) {
        if code <= self.max_code {
            self.words[code / 64] |= 1 << (code % 64);
        }
    }

    #[inline]
    fn contains(&self, code: usize) -> bool {
        self.words[code / 64] >> (code % 64) & 1 == 1
    }

    /// Returns whether every code of the dictionary is in the set.
    pub fn is_full(&self) -> bool {
        let (last_word, words) = self.words.split_last().expect("there is a word for null");
        words.iter().all(|&word| word == u64::MAX) && last_word.count_ones() as usize == self.max_code % 64 + 1
    }

    /// Counts the codes other than null.
    pub fn count_entries(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum::<usize>() - 1
    }

    /// Returns the ascending dictionary indexes of the codes other than null.
    pub fn iter_entries(&self) -> impl Iterator<Item = usize> {
        let (mut word_index, mut word) = (0, self.words[0] & !1);
        iter::from_fn(move || {
            while word == 0 {
                word_index += 1;
                word = *self.words.get(word_index)?;
            }
            let code = word_index * 64 + word.trailing_zeros() as usize;
            word &= word - 1;
            Some(code - 1)
        })
    }

    /// Returns the map to the codes of a dictionary that has only the used entries.
    pub fn into_compacting_map(self) -> CodeMap {
        let codes = (0..=self.count_entries() as u32).collect();
        self.into_map(codes)
    }

    /// Returns the map from the codes of the set, in ascending order, to `codes`.
    fn into_map(self, codes: Vec<u32>) -> CodeMap {
        if codes.len() > self.max_code {
            return CodeMap { ranked_words: Vec::new(), codes };
        }
        if codes.len() * MAX_DIRECT_ENTRIES_PER_CODE > self.max_code {
            let mut direct_codes = vec![0; self.max_code + 1];
            self.iter_entries().zip(&codes[1..]).for_each(|(index, &code)| direct_codes[index + 1] = code);
            return CodeMap { ranked_words: Vec::new(), codes: direct_codes };
        }
        let ranked_words = self.words.iter().scan(0, |rank, &word| {
            *rank += word.count_ones();
            Some((word, *rank - word.count_ones()))
        });
        CodeMap { ranked_words: ranked_words.collect(), codes }
    }
}

/// Translates the codes of a [`CodeSet`]. Other codes give an arbitrary valid code.
#[derive(Default)]
pub(crate) struct CodeMap {
    /// Each word of the set, with the number of codes before it. Empty if `codes` is indexed directly.
    ranked_words: Vec<(u64, u32)>,
    codes: Vec<u32>,
}

impl CodeMap {
    #[inline(always)]
    pub fn translate(&self, code: usize) -> u32 {
        let index = match self.ranked_words.get(code / 64) {
            Some(&(word, rank)) => (rank + (word & !(u64::MAX << (code % 64))).count_ones()) as usize,
            None => code,
        };
        self.codes.get(index).copied().unwrap_or(0)
    }
}

/// Merges the used entries of several dictionaries into one.
pub(crate) struct DictionaryMerger {
    sorter: TextSorter,
    /// The entries that were added from each dictionary.
    used_sets: Vec<CodeSet>,
    /// The number of entries that will be added in all.
    entry_count: usize,
}

impl DictionaryMerger {
    /// Prepares for the entries of `used_sets`.
    pub fn new<'a>(used_sets: impl Iterator<Item = &'a CodeSet>) -> Self {
        let (mut sorter, entry_count) = (TextSorter::default(), used_sets.map(CodeSet::count_entries).sum());
        sorter.reserve(entry_count);
        Self { sorter, used_sets: Vec::new(), entry_count }
    }

    /// Adds the entries of `texts` that are `used`.
    pub fn add_column(&mut self, used: CodeSet, texts: &TextColumn) {
        used.iter_entries().for_each(|index| self.sorter.add(texts.get(index).into()));
        self.used_sets.push(used);
    }

    /// Adds the entries of a stored dictionary that are `used`, with one of its pages in memory at a time. It stops and
    /// returns `false` once the merge needs more than `max_bytes`. The merger cannot be finished then.
    pub fn add_stored(&mut self, used: CodeSet, texts: Texts, max_bytes: usize) -> Result<bool> {
        let is_bulk = used.count_entries() * MAX_BULK_ENTRIES_PER_CODE > texts.len();
        let mut used_indexes = used.iter_entries().peekable();
        for indexes in texts.iter_page_ranges() {
            // A page may exceed `max_bytes` many times over.
            let mut add_text = |text: StoredText| {
                if self.sorter.estimate_bytes() <= max_bytes {
                    self.sorter.add(text);
                }
            };
            texts.read_transiently(|texts| {
                if !is_bulk {
                    let page_indexes = iter::from_fn(|| used_indexes.next_if(|&index| index < indexes.end));
                    return texts.visit_selected(page_indexes, add_text);
                }
                texts.visit_decompressed(indexes, |index, text| {
                    if used.contains(index + 1) {
                        add_text(text);
                    }
                })
            })?;
            if self.sorter.estimate_bytes() > max_bytes {
                return Ok(false);
            }
        }
        drop(used_indexes);
        self.used_sets.push(used);
        Ok(true)
    }

    /// Extrapolates the memory of the entries that were added to all entries.
    pub fn estimate_final_bytes(&self) -> usize {
        self.sorter.estimate_bytes().div_ceil(self.sorter.count_added().max(1)) * self.entry_count
    }

    /// Returns the merged dictionary, and the map into it from each dictionary that was added.
    pub fn finish(self, order: TextOrder) -> (SortedTexts, Vec<CodeMap>) {
        let (texts, codes) = self.sorter.finish(order);
        let mut remaining_codes = &codes[..];
        let create_map = |used: CodeSet| {
            let codes = remaining_codes.split_off(..used.count_entries()).expect("each used entry was added");
            used.into_map([&[0], codes].concat())
        };
        (texts, self.used_sets.into_iter().map(create_map).collect())
    }
}

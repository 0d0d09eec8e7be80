//! The sources of the generated ids of a section or a slice, which all its pages share.

use std::ops::Range;

use hashbrown::HashMap;
use userseq_model::{GeneratedId, IdColumn, SourceId};

use super::{ColumnDescriptor, ContainerWriter, IdPool};
use crate::PackedColumn;
use crate::packed::Rows;

/// The source of each row of a page.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IdSources<'a> {
    /// Indexes into `dictionary` or, without one, the sources themselves.
    pub codes: PackedColumn<'a>,
    pub dictionary: Option<PackedColumn<'a>>,
}

impl IdSources<'_> {
    /// Returns the source at `index`, unless that row has an `event_id`.
    #[inline]
    pub fn get(&self, index: usize) -> Option<SourceId> {
        let code = self.codes.get(index);
        let source = self.dictionary.map_or(code, |dictionary| dictionary.get(code as usize));
        Some(SourceId(source as u64)).filter(|&source| source != SourceId::EXPLICIT)
    }
}

/// Decodes pages of one section or slice without looking up the source of each row.
pub(super) struct SourceDecoder {
    /// The rows of all pages. A larger dictionary is not worth adding to the pool.
    row_count: usize,
    /// The high bits of the numbers with which the dictionary was added to the pool, and the offset of its words.
    added_dictionary: Option<(u64, u64)>,
}

impl SourceDecoder {
    pub fn new(row_count: usize) -> Self {
        Self { row_count, added_dictionary: None }
    }

    /// Appends the words of the ids at `indexes` of a page to `output`. It does nothing and returns `None` unless all ids are
    /// generated and their `numbers` share the high 32 bits.
    pub fn append_words(
        &mut self,
        (numbers, sources): (PackedColumn, IdSources),
        indexes: Range<usize>,
        output: &mut Vec<u64>,
        pool: &mut IdPool,
    ) -> Option<()> {
        let bounds = numbers.packing().get_bounds().filter(|bounds| bounds.start() >> 32 == bounds.end() >> 32)?;
        let number = u64::try_from(bounds.start() >> 32 << 32).ok()?;
        let (dictionary, codes) = match sources.dictionary {
            Some(dictionary) if dictionary.len() <= self.row_count => (dictionary, sources.codes),
            None if sources.codes.width() == 0 => {
                self.added_dictionary = None;
                (PackedColumn::constant(1, sources.codes.base()), sources.codes.to_raw())
            }
            _ => return None,
        };
        let max_code = (dictionary.len() as u64).checked_sub(1)?;
        if self.added_dictionary.is_none_or(|(added_number, _)| added_number != number) {
            let iter_sources = || dictionary.iter_range(0..dictionary.len()).map(|source| SourceId(source as u64));
            if iter_sources().any(|source| source == SourceId::EXPLICIT || source == SourceId::UNASSIGNED) {
                self.row_count = 0;
                return None;
            }
            let offset = pool.add_generated_ids(iter_sources().map(|source| GeneratedId { source, number }));
            self.added_dictionary = Some((number, offset));
        }
        let (first_word, start) = (IdColumn::ASSIGNED_TAG + self.added_dictionary?.1, output.len());
        indexes.append_values(codes, output, |code| first_word + ((code as u64).min(max_code) << 32));
        let mut words = output[start..].iter_mut();
        numbers.visit_chunks(indexes, |numbers| {
            numbers.iter().zip(&mut words).for_each(|(&number, word)| *word |= u64::from(number as u32));
        });
        Some(())
    }
}

/// Gives each source of one section or slice a code.
pub(super) struct SourceEncoder<'a> {
    pool: &'a IdPool,
    codes_by_source: HashMap<SourceId, u32>,
    /// Indexed by code.
    sources: Vec<SourceId>,
    /// For the first generated ids of the pool, the code of the source plus 1, or 0 until its first use.
    cached_codes: Vec<u32>,
    row_count: usize,
}

impl<'a> SourceEncoder<'a> {
    pub fn new(pool: &'a IdPool, max_row_count: usize) -> Self {
        let cached_codes = vec![0; pool.get_generated_ids().len().min(max_row_count)];
        Self { pool, codes_by_source: HashMap::new(), sources: Vec::new(), cached_codes, row_count: 0 }
    }

    /// Replaces each generated id among `words` by its number, or by 0 for a position if `clears_positions`. Returns the
    /// code of each row's source.
    pub fn split_words(&mut self, words: &mut [u64], clears_positions: bool) -> Vec<u32> {
        self.row_count += words.len();
        let generated_ids = self.pool.get_generated_ids();
        let split_word = |word: &mut u64| match *word {
            ..IdColumn::GENERATED_TAG => self.intern(SourceId::EXPLICIT),
            IdColumn::GENERATED_TAG..IdColumn::ASSIGNED_TAG => {
                *word = u64::from(*word as u32);
                self.intern(SourceId::UNASSIGNED)
            }
            IdColumn::ASSIGNED_TAG.. => {
                let index = ((*word - IdColumn::ASSIGNED_TAG) >> 32) as usize;
                let id = IdColumn::decode_generated_id(*word, generated_ids);
                *word = if clears_positions && id.is_position() { 0 } else { id.number };
                match self.cached_codes.get(index) {
                    Some(0) => {
                        self.cached_codes[index] = self.intern(id.source) + 1;
                        self.cached_codes[index] - 1
                    }
                    Some(code) => code - 1,
                    None => self.intern(id.source),
                }
            }
        };
        words.iter_mut().map(split_word).collect()
    }

    #[inline(never)]
    fn intern(&mut self, source: SourceId) -> u32 {
        *self.codes_by_source.entry(source).or_insert_with(|| {
            self.sources.push(source);
            self.sources.len() as u32 - 1
        })
    }

    /// Returns whether codes and a dictionary take less space than the sources. A code has up to a third of their bits.
    fn has_dictionary(&self) -> bool {
        (2..=self.row_count * 2 / 3).contains(&self.sources.len())
    }

    /// Writes the [`IdSources::codes`] of a page, once all pages were split.
    pub fn write_codes(&self, writer: &mut ContainerWriter, codes: &[u32]) -> ColumnDescriptor {
        match self.has_dictionary() {
            true => writer.write_column(codes.iter().map(|&code| code.into())),
            false => writer.write_column(codes.iter().map(|&code| self.sources[code as usize].0 as i64)),
        }
    }

    /// Writes the [`IdSources::dictionary`].
    pub fn write_dictionary(&self, writer: &mut ContainerWriter) -> Option<ColumnDescriptor> {
        self.has_dictionary().then(|| writer.write_column(self.sources.iter().map(|source| source.0 as i64)))
    }
}

//! The first pass of a build, which finds the strings that its rows use and merges them into one dictionary per
//! property. The rows then get their final codes as they are decoded, and only one dictionary is in memory at a time.

use std::ops::Range;

use userseq_model::{HashRange, PropertyType};

use super::BuildPlan;
use super::chunks::Part;
use super::source::{RowGroup, Source};
use super::source_reader::SourceReader;
use super::table::Table;
use crate::format::{CodeSet, DictionaryMerger, Layout, PropertyIndexes, SortedTexts, TextOrder};
use crate::{PackedColumn, Result};

/// The codes of one source's dictionary that the build reads.
struct UsedCodes {
    reader_index: usize,
    source_property_index: usize,
    codes: CodeSet,
}

/// What the rows of all sources have, by property of the build.
pub(super) struct Survey<'a> {
    /// It has no rows yet.
    pub table: Table,
    readers: Vec<SourceReader<'a>>,
    used_codes: Vec<Vec<UsedCodes>>,
}

/// Receives some rows of a row group, and the group's hidden rows.
type GroupVisitor<'a> = &'a mut dyn FnMut(RowGroup, Range<usize>, Option<PackedColumn>) -> Result<()>;

/// The outcome of [`Survey::merge_dictionaries`].
pub(super) enum MergeOutcome<'a> {
    /// An empty table, and the readers that fill it.
    Merged(Box<Table>, Vec<SourceReader<'a>>),
    /// The merge stopped at `max_bytes`. It would have taken about `estimated_bytes`.
    TooLarge { estimated_bytes: usize },
}

/// Returns the range from the first of the ascending `ranges` to the last, or all hashes if there are none.
pub(super) fn span_ranges(ranges: &[HashRange]) -> HashRange {
    ranges.first().zip(ranges.last()).map_or(HashRange::FULL, |(first, last)| HashRange::new(first.first, last.last))
}

impl BuildPlan<'_> {
    /// Surveys the rows of `ranges`, which ascend.
    pub(super) fn survey_ranges(&self, ranges: &[HashRange]) -> Result<Survey<'_>> {
        self.survey_rows(span_ranges(ranges), |source, visit| {
            ranges.iter().try_for_each(|&range| source.visit_row_groups(range, &mut *visit))
        })
    }

    pub(super) fn survey_part(&self, part: &Part) -> Result<Survey<'_>> {
        let Part::TimeSlice(slice) = part else { return self.survey_ranges(&[part.get_hash_range()]) };
        self.survey_rows(part.get_hash_range(), |source, visit| {
            slice.iter_parts(source).try_for_each(|rows| rows.visit_row_group(&mut *visit))
        })
    }

    /// Surveys the rows within `bounds` that `visit_source` passes on for each source.
    fn survey_rows(
        &self,
        bounds: HashRange,
        visit_source: impl Fn(&Source, GroupVisitor) -> Result<()>,
    ) -> Result<Survey<'_>> {
        let (indexes, mut readers) = (PropertyIndexes::new(&self.properties), Vec::new());
        let (mut row_count, mut value_counts) = (0, vec![0; self.properties.len()]);
        let mut used_codes: Vec<Vec<UsedCodes>> = self.properties.iter().map(|_| Vec::new()).collect();
        for source in self.sources.iter().filter(|source| source.hash_range().intersect(bounds).is_some()) {
            let (table_indexes, properties) =
                (indexes.map_properties(source.dictionaries())?, &source.dictionaries().properties);
            let mut code_sets: Vec<Option<CodeSet>> = properties.iter().map(|_| None).collect();
            visit_source(source, &mut |group, rows, hidden| {
                let visible_count = rows.len() - hidden.map_or(0, |hidden| hidden.count_ones(rows.clone()));
                row_count += visible_count;
                for descriptor in group.columns.properties.iter().filter(|_| visible_count > 0) {
                    let layout = descriptor.layout.read(group.container, group.entry_offsets)?;
                    let values =
                        if let Layout::Sparse(_) = layout { layout.find_slots(rows.clone()) } else { rows.clone() };
                    value_counts[table_indexes[descriptor.index]] +=
                        (values.len() * visible_count).div_ceil(rows.len());
                    let stored = &properties[descriptor.index];
                    if stored.property.property_type == PropertyType::String {
                        let used =
                            code_sets[descriptor.index].get_or_insert_with(|| CodeSet::new(stored.dictionary.len()));
                        if !used.is_full() {
                            let stored = descriptor.read(group.container, group.entry_offsets)?;
                            stored.collect_codes(rows.clone(), hidden, used);
                        }
                    }
                }
                Ok(())
            })?;
            for (source_property_index, codes) in code_sets.into_iter().enumerate() {
                let used = codes.map(|codes| UsedCodes { reader_index: readers.len(), source_property_index, codes });
                used_codes[table_indexes[source_property_index]].extend(used);
            }
            readers.push(SourceReader::new(self, source, table_indexes));
        }
        let table = Table::new(&self.properties, &value_counts, row_count);
        Ok(Survey { table, readers, used_codes })
    }

    /// Estimates the memory that the dictionaries of `range` take during a build, as if no two sources shared a string.
    pub(super) fn estimate_dictionary_bytes(&self, range: HashRange) -> Result<usize> {
        let indexes = PropertyIndexes::new(&self.properties);
        let (mut text_bytes, mut code_map_bytes) = (vec![0; self.properties.len()], 0);
        for source in &self.sources {
            let (row_count, all_row_count) = (source.estimate_rows(range)?, source.count_all_rows().max(1));
            for stored in &source.dictionaries().properties {
                let Some(index) = indexes.get(&stored.property.name) else { continue };
                text_bytes[index] += stored.dictionary.estimate_decoded_bytes() * row_count / all_row_count;
                code_map_bytes += stored.dictionary.len() * size_of::<u32>() * row_count / all_row_count;
            }
        }
        Ok(text_bytes.into_iter().fold(0, usize::max) + code_map_bytes)
    }
}

impl<'a> Survey<'a> {
    /// Merges the strings of each property in turn, unless that takes more than `max_bytes` at a time.
    ///
    /// `accept_dictionary` receives them, and returns the bytes that it keeps in memory. They include none of a hidden row.
    pub fn merge_dictionaries(
        self,
        order: TextOrder,
        max_bytes: usize,
        mut accept_dictionary: impl FnMut(SortedTexts) -> Result<usize>,
    ) -> Result<MergeOutcome<'a>> {
        let Self { table, mut readers, used_codes } = self;
        let entry_count: usize = used_codes.iter().flatten().map(|used| used.codes.count_entries()).sum();
        let mut retained_bytes = entry_count * size_of::<u32>();
        for uses in used_codes {
            let mut merger = DictionaryMerger::new(uses.iter().map(|used| &used.codes));
            let addresses = Vec::from_iter(uses.iter().map(|used| (used.reader_index, used.source_property_index)));
            for UsedCodes { reader_index, source_property_index, codes } in uses {
                let source = readers[reader_index].source;
                let container = source.open_container();
                let texts = source.dictionaries().get_texts(&container, source_property_index);
                if !merger.add_stored(codes, texts, max_bytes.saturating_sub(retained_bytes))? {
                    return Ok(MergeOutcome::TooLarge {
                        estimated_bytes: retained_bytes + merger.estimate_final_bytes(),
                    });
                }
            }
            let (texts, code_maps) = merger.finish(order);
            for ((reader_index, source_property_index), code_map) in addresses.into_iter().zip(code_maps) {
                readers[reader_index].code_maps[source_property_index] = code_map;
            }
            retained_bytes += accept_dictionary(texts)?;
        }
        Ok(MergeOutcome::Merged(Box::new(table), readers))
    }
}

//! The first pass of a build, which finds the strings that its rows use and merges them into one dictionary per
//! property. The rows then get their final codes as they are decoded, and only one dictionary is in memory at a time.

use userseq_model::{HashRange, PropertyType};

use super::BuildPlan;
use super::source::Source;
use super::source_reader::SourceReader;
use super::table::Table;
use crate::Result;
use crate::format::{CodeSet, DictionaryMerger, Layout, PropertyIndexes, SortedTexts, TextOrder};

/// The codes of one source's dictionary that the build reads.
struct UsedCodes {
    reader_index: usize,
    source_property_index: usize,
    codes: CodeSet,
}

/// What the rows of all sources have, by property of the build.
struct Survey {
    row_count: usize,
    value_counts: Vec<usize>,
    used_codes: Vec<Vec<UsedCodes>>,
}

/// Returns the range from the first of the ascending `ranges` to the last, or all hashes if there are none.
pub(super) fn span_ranges(ranges: &[HashRange]) -> HashRange {
    ranges.first().zip(ranges.last()).map_or(HashRange::FULL, |(first, last)| HashRange::new(first.first, last.last))
}

impl BuildPlan<'_> {
    /// Returns an empty table and the readers that fill it with parts of `ranges`, which ascend.
    /// `accept_dictionary` receives the strings of each property in turn. They include none of a hidden row.
    pub(super) fn open_readers(
        &self,
        ranges: &[HashRange],
        order: TextOrder,
        mut accept_dictionary: impl FnMut(SortedTexts) -> Result<()>,
    ) -> Result<(Table, Vec<SourceReader<'_>>)> {
        let (indexes, mut readers) = (PropertyIndexes::new(&self.properties), Vec::new());
        let mut survey = Survey {
            row_count: 0,
            value_counts: vec![0; self.properties.len()],
            used_codes: self.properties.iter().map(|_| Vec::new()).collect(),
        };
        let bounds = span_ranges(ranges);
        for source in self.sources.iter().filter(|source| source.hash_range().intersect(bounds).is_some()) {
            let table_indexes = indexes.map_properties(source.dictionaries())?;
            survey.add_source(source, readers.len(), &table_indexes, ranges)?;
            readers.push(SourceReader::new(source, table_indexes));
        }
        for uses in survey.used_codes {
            let mut merger = DictionaryMerger::new(uses.iter().map(|used| &used.codes));
            let addresses = Vec::from_iter(uses.iter().map(|used| (used.reader_index, used.source_property_index)));
            for UsedCodes { reader_index, source_property_index, codes } in uses {
                let source = readers[reader_index].source;
                let container = source.open_container();
                merger.add_stored(codes, source.dictionaries().get_texts(&container, source_property_index))?;
            }
            let (texts, code_maps) = merger.finish(order);
            for ((reader_index, source_property_index), code_map) in addresses.into_iter().zip(code_maps) {
                readers[reader_index].code_maps[source_property_index] = code_map;
            }
            accept_dictionary(texts)?;
        }
        Ok((Table::new(&self.properties, &survey.value_counts, survey.row_count), readers))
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

impl Survey {
    fn add_source(
        &mut self,
        source: &Source,
        reader_index: usize,
        table_indexes: &[usize],
        ranges: &[HashRange],
    ) -> Result<()> {
        let properties = &source.dictionaries().properties;
        let mut code_sets: Vec<Option<CodeSet>> = properties.iter().map(|_| None).collect();
        for &range in ranges {
            source.visit_row_groups(range, |group, rows, hidden| {
                self.row_count += rows.len();
                for descriptor in group.columns.properties.iter().filter(|_| !rows.is_empty()) {
                    let layout = descriptor.layout.read(group.container, group.entry_offsets)?;
                    let values =
                        if let Layout::Sparse(_) = layout { layout.find_slots(rows.clone()) } else { rows.clone() };
                    self.value_counts[table_indexes[descriptor.index]] += values.len();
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
        }
        for (source_property_index, codes) in code_sets.into_iter().enumerate() {
            let used = codes.map(|codes| UsedCodes { reader_index, source_property_index, codes });
            self.used_codes[table_indexes[source_property_index]].extend(used);
        }
        Ok(())
    }
}

//! Finds the types that have a visible event, or one with a value of some property.
//!
//! A section lists only the properties that it has, so footers nearly always decide. Columns are read only if each
//! candidate section also has rows that are hidden or outside the hash range.

use std::collections::BTreeSet;

use userseq_model::{HashRange, PropertyType};

use super::{Section, SectionDescriptor};
use crate::{Result, RunView, Snapshot};

impl Snapshot {
    /// Returns up to `limit` of the sorted `candidates`, or of all types for `None`, that have a visible event in `inputs`.
    /// With `property_index`, that event must have a value of the stored property.
    pub fn find_event_types(
        inputs: &[(Self, HashRange)],
        candidates: Option<&[&str]>,
        property_index: Option<usize>,
        limit: usize,
    ) -> Result<BTreeSet<String>> {
        EventTypeSearch { candidates, property_index, limit }.find_types(if limit == 0 { &[] } else { inputs })
    }
}

struct EventTypeSearch<'a> {
    candidates: Option<&'a [&'a str]>,
    property_index: Option<usize>,
    limit: usize,
}

impl EventTypeSearch<'_> {
    fn find_types(&self, inputs: &[(Snapshot, HashRange)]) -> Result<BTreeSet<String>> {
        let views = inputs.iter().flat_map(|(snapshot, range)| {
            snapshot.runs().iter().filter_map(|view| Some((view, view.hash_range().intersect(*range)?)))
        });
        let mut found_types = BTreeSet::new();
        for reads_columns in [false, true] {
            for (view, range) in views.clone() {
                let (run, mut type_codes) = (view.run(), self.list_type_codes(view, &found_types));
                for block_index in run.find_block_indexes(range) {
                    if type_codes.is_empty() {
                        break;
                    }
                    let found_count = found_types.len();
                    for section in run.footer.blocks[block_index].sections.iter_types(&type_codes) {
                        if self.has_event(view, range, block_index, &section, reads_columns)? {
                            found_types.insert(run.event_types()[section.type_code as usize].clone());
                        }
                        if found_types.len() == self.limit {
                            return Ok(found_types);
                        }
                    }
                    if found_types.len() > found_count {
                        type_codes = self.list_type_codes(view, &found_types);
                    }
                }
            }
        }
        Ok(found_types)
    }

    /// Returns the codes of the candidates that `view` may add to `found_types`.
    fn list_type_codes(&self, view: &RunView, found_types: &BTreeSet<String>) -> Vec<u32> {
        let dictionaries = &view.run().footer.dictionaries;
        if self.property_index.is_some_and(|index| dictionaries.get_stored_type(index) == PropertyType::Unknown) {
            return Vec::new();
        }
        let is_candidate = |name: &str| {
            self.candidates.is_none_or(|names| names.binary_search(&name).is_ok()) && !found_types.contains(name)
        };
        (0..).zip(&dictionaries.event_types).filter_map(|(code, name)| is_candidate(name).then_some(code)).collect()
    }

    fn has_event(
        &self,
        view: &RunView,
        range: HashRange,
        block_index: usize,
        descriptor: &SectionDescriptor,
        reads_columns: bool,
    ) -> Result<bool> {
        let property = descriptor.rows.properties.iter().find(|property| Some(property.index) == self.property_index);
        if property.is_none() && self.property_index.is_some() {
            return Ok(false);
        }
        let (run, hidden_rows) = (view.run(), view.hidden_rows(block_index, descriptor.type_code));
        let is_whole = hidden_rows.is_none() && range.covers(run.blocks()[block_index].hash_range());
        if is_whole || !reads_columns {
            return Ok(is_whole);
        }
        let reader = run.open_reader();
        let (users, section) =
            (reader.read_block(block_index)?.find_users(range)?, Section { run: &reader, descriptor });
        let mut rows = section.user_offsets()?.get_offset_range(section.find_entries(users)?);
        let is_visible = |row| hidden_rows.is_none_or(|hidden_rows| hidden_rows.get(row) == 0);
        let Some(property) = property else { return Ok(rows.any(is_visible)) };
        let stored = property.read(&reader.container, &descriptor.user_offsets)?;
        let is_string = section.get_property(property.index).property_type == PropertyType::String;
        let codes = if is_string { stored.slots.values } else { stored.slots.validity };
        let mut has_value = false;
        stored.layout.visit_spans(rows, |slot, mut span| {
            has_value = has_value || (codes.get(slot) != 0 && span.any(is_visible));
        });
        Ok(has_value)
    }
}

//! Finds the events that a release before 0.4.0 may have identified by rounded decimals.
//!
//! Writes wait for the result, so a section's rows are read only if its descriptors leave open whether they add a range.

use userseq_model::{HashRange, PropertyType, RoundedRanges, Schema};

use crate::{Result, RunView, Section, Snapshot};

impl Snapshot {
    /// Adds to `ranges` the rows that have no `event_id`, and a value in a `decimal` property of `schema`. It reads the
    /// whole blocks of the users in `range`, with the hidden rows that an older snapshot may show, but without the rows of
    /// later commits.
    pub fn find_rounded_ranges(&self, range: HashRange, schema: &Schema, ranges: &mut RoundedRanges) -> Result<()> {
        for (view, range) in self.runs().iter().filter_map(|view| Some((view, range.intersect(view.hash_range())?))) {
            for block_index in view.run().find_block_indexes(range) {
                let reader = view.run().open_transient_reader();
                let block = reader.read_block(block_index)?;
                block.visit_sections(|section, _| add_section(view, section, schema, ranges))?;
            }
        }
        Ok(())
    }
}

fn add_section(view: &RunView, section: Section, schema: &Schema, ranges: &mut RoundedRanges) -> Result<()> {
    let (columns, container) = (&section.descriptor.rows, &section.run().container);
    let type_hash = RoundedRanges::hash_type(&section.run().event_types()[section.type_code() as usize]);
    if ranges.contains(type_hash, section.time_range()) {
        return Ok(());
    }
    let Some(has_decimal) = find_decimal_rows(section, schema)? else { return Ok(()) };
    let (timestamps, origins) = (section.timestamps()?, container.read_column(&columns.origins)?);
    let mut last_range = None;
    for (page, rows) in columns.event_ids.iter().filter(|(_, rows)| !rows.is_empty()) {
        let ids = columns.event_ids.read_page(page, container)?;
        for row in rows.clone().filter(|&row| has_decimal[row]) {
            let time = timestamps.get(row);
            if last_range.is_some_and(|(first, last)| first <= time && time <= last)
                || ids.get(row - rows.start).to_generated().is_none()
                || view.first_hidden_origin.is_some_and(|origin| origins.get(row) as usize >= origin)
            {
                continue;
            }
            last_range = ranges.find_range(type_hash, (time, time));
            if last_range.is_none() {
                ranges.add_range(type_hash, (time, time));
            }
        }
    }
    Ok(())
}

/// Returns whether each row of `section` has a value in a `decimal` property of `schema`, or `None` if no row has one.
fn find_decimal_rows(section: Section, schema: &Schema) -> Result<Option<Vec<bool>>> {
    let is_decimal = |index: usize| {
        schema.properties.get(index).is_some_and(|property| property.property_type == PropertyType::Decimal)
    };
    let (container, row_count, mut has_decimal) = (&section.run().container, section.row_count(), None);
    for descriptor in section.descriptor.rows.properties.iter().filter(|descriptor| is_decimal(descriptor.index)) {
        let has_decimal = has_decimal.get_or_insert_with(|| vec![false; row_count]);
        let validity = container.read_column(&descriptor.validity)?;
        descriptor.layout.read(container, &section.descriptor.user_offsets)?.visit_spans(0..row_count, |slot, rows| {
            if validity.get(slot) != 0 {
                has_decimal[rows].fill(true);
            }
        });
    }
    Ok(has_decimal)
}

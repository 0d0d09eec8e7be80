//! Finds the events that a release before 0.4.0 may have identified by rounded decimals.

use userseq_model::{HashRange, Id, PropertyType, RoundedRanges, Schema};

use crate::{Result, Section, Snapshot, StoredId};

impl Snapshot {
    /// Adds to `ranges` the rows that have no `event_id`, and a value in a `decimal` property of `schema`. It reads the
    /// whole blocks of the users in `range`, with their hidden rows, which an older snapshot may show.
    pub fn find_rounded_ranges(&self, range: HashRange, schema: &Schema, ranges: &mut RoundedRanges) -> Result<()> {
        for (view, range) in self.runs().iter().filter_map(|view| Some((view, range.intersect(view.hash_range())?))) {
            for block_index in view.run().find_block_indexes(range) {
                let reader = view.run().open_transient_reader();
                reader.read_block(block_index)?.visit_sections(|section, _| add_section(section, schema, ranges))?;
            }
        }
        Ok(())
    }
}

fn add_section(section: Section, schema: &Schema, ranges: &mut RoundedRanges) -> Result<()> {
    let is_decimal = |index: usize| {
        schema.properties.get(index).is_some_and(|property| property.property_type == PropertyType::Decimal)
    };
    let type_hash = RoundedRanges::hash_type(&section.run().event_types()[section.type_code() as usize]);
    let has_decimals = section.descriptor.rows.properties.iter().any(|descriptor| is_decimal(descriptor.index));
    if !has_decimals || ranges.contains(type_hash, section.time_range()) {
        return Ok(());
    }
    let timestamps = section.timestamps()?;
    for row in 0..section.row_count() {
        let times = (timestamps.get(row), timestamps.get(row));
        if !ranges.contains(type_hash, times) && matches!(section.read_event_id(row)?, StoredId::Plain(Id::Derived(_)))
        {
            for pair in section.iter_values(row) {
                if is_decimal(pair?.0) {
                    ranges.add_range(type_hash, times);
                    break;
                }
            }
        }
    }
    Ok(())
}

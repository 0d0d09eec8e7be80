//! Decodes hash ranges of several slices into one batch.

use userseq_model::{EventBatch, HashRange, Schema};

use super::export::create_batch;
use super::{Source, SourceReader, Table};
use crate::{MergeInput, Result, StorageError};

/// Marks the rows that are left out.
const EXCLUDED_ORIGIN: u32 = u32::MAX;

/// Returns the rows of `inputs` in `ranges` and the origin of each. A user's rows are in the order of their origins.
pub(crate) fn read_merged_rows(inputs: &[MergeInput], ranges: &[HashRange]) -> Result<(EventBatch, Vec<u32>)> {
    let mut schema = Schema::default();
    for property in inputs.iter().flat_map(|input| &input.slice.footer.dictionaries.properties) {
        let property = &property.property;
        schema
            .add_property(&property.name, property.property_type)
            .map_err(|error| StorageError::Invalid(error.message))?;
    }
    let mut table = Table::new(schema.properties);
    for input in inputs {
        let (source, first_row) = (Source::Slice(&input.slice), table.timestamps.len());
        for &range in ranges {
            SourceReader::new(&source, &mut table, range)?.read_range(range, &mut table)?;
        }
        for origin in table.origins.iter_mut().skip(first_row) {
            *origin =
                if input.excluded_origins.contains(origin) { EXCLUDED_ORIGIN } else { input.origin.unwrap_or(*origin) };
        }
    }
    table.exclude_origins(|origin| origin == EXCLUDED_ORIGIN);
    let mut groups = table.take_user_groups();
    for bounds in groups.offsets.windows(2) {
        groups.rows[bounds[0] as usize..bounds[1] as usize].sort_by_key(|&row| table.origins[row as usize]);
    }
    let origins = groups.rows.iter().map(|&row| table.origins[row as usize]).collect();
    Ok((create_batch(&table, &groups, 0..groups.rows.len()), origins))
}

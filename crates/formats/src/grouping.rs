//! Groups consecutive batches into requests of a bounded size.

use std::collections::HashMap;
use std::iter::Peekable;

use userseq_model::{EventBatch, PropertyColumn, PropertyType, TextColumn};

const SLICE_ROW_COUNT: usize = 1_000_000;
const SLICE_BYTE_COUNT: usize = 64 << 20;
const FIXED_COLUMN_BYTES: usize = 3 * size_of::<u64>() + size_of::<u32>();

/// Takes the content of one slice. It is empty once `batches` has ended.
pub fn take_slice_batches<E>(
    batches: &mut Peekable<impl Iterator<Item = Result<EventBatch, E>>>,
) -> Result<Vec<EventBatch>, E> {
    let (mut group, mut row_count, mut byte_count) = (Vec::new(), 0, 0);
    while row_count < SLICE_ROW_COUNT
        && byte_count < SLICE_BYTE_COUNT
        && let Some(batch) =
            batches.next_if(|batch| !batch.as_ref().is_ok_and(|batch| has_other_columns(&group, batch))).transpose()?
    {
        byte_count += count_batch_bytes(&batch);
        row_count += batch.len();
        group.extend((!batch.is_empty()).then_some(batch));
    }
    Ok(group)
}

/// Returns whether the file of `batch` has other columns than those of `group`. A slice records only one list of them.
fn has_other_columns(group: &[EventBatch], batch: &EventBatch) -> bool {
    !batch.is_empty() && group.first().is_some_and(|first| first.list_file_columns() != batch.list_file_columns())
}

/// The batches of one live request. Each property of one of them takes memory and bytes in the rows of them all.
pub struct BatchGroup {
    /// The batches so far; none is empty.
    pub batches: Vec<EventBatch>,
    row_limit: usize,
    byte_limit: usize,
    row_count: usize,
    text_byte_count: usize,
    /// The bytes that each property takes in a row.
    property_widths: HashMap<String, usize>,
}

impl BatchGroup {
    /// Starts a group that is full at `row_limit` rows or about `byte_limit` bytes.
    pub fn new(row_limit: usize, byte_limit: usize) -> Self {
        Self {
            batches: Vec::new(),
            row_limit,
            byte_limit,
            row_count: 0,
            text_byte_count: 0,
            property_widths: HashMap::new(),
        }
    }

    /// Returns whether the group is not full, and `batch` would not take it far past its byte limit.
    pub fn has_room_for(&self, batch: &EventBatch) -> bool {
        let width = FIXED_COLUMN_BYTES + self.property_widths.values().sum::<usize>();
        let new_columns = batch.properties.iter().filter(|(name, _)| !self.property_widths.contains_key(name));
        let new_width = width + new_columns.map(|(_, column)| get_width(column)).sum::<usize>();
        let is_full =
            self.row_count >= self.row_limit || self.row_count * width + self.text_byte_count >= self.byte_limit;
        self.batches.is_empty()
            || (!is_full && (self.row_count + batch.len()) * new_width <= self.byte_limit.saturating_mul(3) / 2)
    }

    /// Adds `batch`, unless it is empty.
    pub fn push(&mut self, batch: EventBatch) {
        self.row_count += batch.len();
        self.text_byte_count += count_text_bytes(&batch);
        self.property_widths.extend(batch.properties.iter().map(|(name, column)| (name.clone(), get_width(column))));
        self.batches.extend((!batch.is_empty()).then_some(batch));
    }
}

fn get_width(column: &PropertyColumn) -> usize {
    if column.property_type() == PropertyType::String { size_of::<u32>() } else { size_of::<i64>() + size_of::<bool>() }
}

/// Returns the memory of a column of `row_count` rows, without its text.
fn count_bytes(column: &PropertyColumn, row_count: usize) -> usize {
    match column {
        PropertyColumn::Sparse(sparse) => sparse.rows.len() * (size_of::<u32>() + get_width(column)),
        _ => row_count * get_width(column),
    }
}

/// Returns about the memory of `batch`.
pub(crate) fn count_batch_bytes(batch: &EventBatch) -> usize {
    let column_bytes: usize = batch.properties.iter().map(|(_, column)| count_bytes(column, batch.len())).sum();
    batch.len() * FIXED_COLUMN_BYTES + column_bytes + count_text_bytes(batch)
}

pub(crate) fn count_text_bytes(batch: &EventBatch) -> usize {
    let dictionaries = batch.properties.iter().filter_map(|(_, column)| column.get_dictionary());
    let texts = dictionaries.chain([&batch.user_ids.texts, &batch.event_ids.texts, &batch.event_types.dictionary]);
    texts.map(TextColumn::byte_count).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a batch with ten properties, whose names are numbers from `first_index` on.
    fn create_batch(row_count: usize, first_index: usize) -> EventBatch {
        let create_property = |index: usize| (index.to_string(), PropertyColumn::String(Default::default()));
        EventBatch {
            timestamps: vec![0; row_count],
            properties: (first_index..first_index + 10).map(create_property).collect(),
            ..EventBatch::default()
        }
    }

    fn list_slice_sizes(row_counts: &[usize]) -> Vec<Vec<usize>> {
        let mut batches = row_counts.iter().map(|&row_count| Ok::<_, ()>(create_batch(row_count, 0))).peekable();
        std::iter::repeat_with(|| take_slice_batches(&mut batches).unwrap())
            .take_while(|group| !group.is_empty())
            .map(|group| group.iter().map(EventBatch::len).collect())
            .collect()
    }

    #[test]
    fn slices_keep_the_order_and_end_at_their_row_or_byte_limit() {
        assert_eq!(list_slice_sizes(&[0, 3, 0, 1_000_000, 4]), [vec![3, 1_000_000], vec![4]]);
        assert_eq!(list_slice_sizes(&[330_000; 4]), [vec![330_000; 3], vec![330_000]]);
    }

    #[test]
    fn a_live_request_ends_sooner_if_its_batches_have_different_properties() {
        let mut group = BatchGroup::new(SLICE_ROW_COUNT, SLICE_BYTE_COUNT);
        group.push(create_batch(300_000, 0));
        group.push(create_batch(300_000, 10));
        assert!(group.has_room_for(&create_batch(300_000, 10)));
        assert!(!group.has_room_for(&create_batch(300_000, 20)));
    }
}

//! Groups consecutive batches into requests of a bounded size.

use std::collections::HashMap;
use std::iter::Peekable;

use userseq_model::{EventBatch, PropertyColumn};

const SLICE_ROW_COUNT: usize = 1_000_000;
const SLICE_BYTE_COUNT: usize = 64 << 20;
const FIXED_COLUMN_BYTES: usize = 3 * size_of::<u64>() + size_of::<u32>();

/// Takes the content of one slice. It is empty once `batches` has ended.
pub fn take_slice_batches<E>(
    batches: &mut Peekable<impl Iterator<Item = Result<EventBatch, E>>>,
) -> Result<Vec<EventBatch>, E> {
    let mut group = BatchGroup::new(SLICE_ROW_COUNT, SLICE_BYTE_COUNT);
    while let Some(batch) = batches.next_if(|batch| batch.as_ref().map_or(true, |batch| group.has_room_for(batch))) {
        group.push(batch?);
    }
    Ok(group.batches)
}

/// The batches of one request. Each property of one of them takes memory and bytes in the rows of them all.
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
        self.text_byte_count += batch.user_ids.texts.byte_count() + batch.event_ids.texts.byte_count();
        for (name, column) in &batch.properties {
            self.property_widths.insert(name.clone(), get_width(column));
            if let PropertyColumn::String(texts) = column {
                self.text_byte_count += texts.dictionary.byte_count();
            }
        }
        self.batches.extend((!batch.is_empty()).then_some(batch));
    }
}

fn get_width(column: &PropertyColumn) -> usize {
    if matches!(column, PropertyColumn::String(_)) { size_of::<u32>() } else { size_of::<i64>() + size_of::<bool>() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each batch is given as its row count and the index of the first of its ten properties.
    fn list_group_sizes(batches: &[(usize, usize)]) -> Vec<Vec<usize>> {
        let create_property = |index: usize| (index.to_string(), PropertyColumn::String(Default::default()));
        let create_batch = |&(row_count, first_index): &(usize, usize)| EventBatch {
            timestamps: vec![0; row_count],
            properties: (first_index..first_index + 10).map(create_property).collect(),
            ..EventBatch::default()
        };
        let mut batches = batches.iter().map(create_batch).map(Ok::<_, ()>).peekable();
        std::iter::repeat_with(|| take_slice_batches(&mut batches).unwrap())
            .take_while(|group| !group.is_empty())
            .map(|group| group.iter().map(EventBatch::len).collect())
            .collect()
    }

    #[test]
    fn groups_keep_the_order_and_end_sooner_if_their_batches_have_different_properties() {
        assert_eq!(list_group_sizes(&[(0, 0), (3, 0), (0, 0), (1_000_000, 0), (4, 0)]), [vec![3, 1_000_000], vec![4]]);
        assert_eq!(list_group_sizes(&[(300_000, 0); 3]), [[300_000; 3]]);
        assert_eq!(list_group_sizes(&[(300_000, 0), (300_000, 10), (300_000, 20)]), [vec![300_000; 2], vec![300_000]]);
    }
}

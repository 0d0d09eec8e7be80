//! Recognises identical rows: numbers those that have no `event_id`, so that they stay distinct events, and
//! fingerprints a batch, so that a retry differs from other events under the same idempotency key.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_128;

use crate::{DictionaryColumn, EventBatch, Id, IdColumn, PropertyColumn, StoredDecimal};

const PRELOADED_ROW_COUNT: usize = 32;
/// A smaller dictionary stays in the cache.
const MIN_PRELOADED_ENTRY_COUNT: usize = 1024;

/// Counts identical rows across the batches of one commit or file. Decimals are compared to six places.
///
/// Rows are recognised by a 128-bit fingerprint. A collision could only skip an occurrence number: the identity of
/// an event also includes its values, so different rows are never merged.
#[derive(Debug, Default)]
pub struct OccurrenceCounter {
    row_counts: foldhash::HashMap<[u64; 2], u32>,
}

impl OccurrenceCounter {
    /// Gives each derived id of `batch` the number of identical rows that this counter saw before it.
    pub fn assign(&mut self, batch: &mut EventBatch) {
        let mut encoding = RowEncoding::new(batch);
        for row in 0..batch.timestamps.len() {
            if !matches!(batch.event_ids.get(row), Id::Derived(_)) {
                continue;
            }
            let fingerprint = encoding.hash_row(batch, row, None);
            let row_count = self.row_counts.entry([fingerprint as u64, (fingerprint >> 64) as u64]).or_default();
            batch.event_ids.words[row] = IdColumn::DERIVED_TAG | u64::from(*row_count);
            *row_count += 1;
        }
    }
}

/// Returns a fingerprint of the events of `batches` that depends neither on their format nor on their order.
pub fn fingerprint_events(batches: &[EventBatch]) -> u32 {
    batches.iter().flat_map(fingerprint_rows).fold(0, u32::wrapping_add)
}

/// Returns a fingerprint of each event of `batch`, with its id and all its values.
pub fn fingerprint_rows(batch: &EventBatch) -> impl Iterator<Item = u32> {
    let mut encoding = RowEncoding::new(batch);
    (0..batch.len()).map(move |row| encoding.hash_row(batch, row, Some(batch.event_ids.get(row))) as u32)
}

/// Collects the prefix-free byte sequence that [`Hash`] writes for a row.
struct RowEncoding {
    bytes: Vec<u8>,
    /// The indexes of the batch's properties, in the order of their names. A position in it is a *rank*.
    property_indexes: Vec<usize>,
    dense_ranks: Vec<usize>,
    /// The row and the rank of each value of a sparse property, ascending.
    sparse_cells: Vec<(u32, usize)>,
    /// The ranks that may have a value in the current row.
    ranks: Vec<usize>,
}

impl RowEncoding {
    fn new(batch: &EventBatch) -> Self {
        let mut property_indexes = Vec::from_iter(0..batch.properties.len());
        property_indexes.sort_by_key(|index| &batch.properties[*index].0);
        let (mut dense_ranks, mut sparse_cells) = (Vec::new(), Vec::new());
        for (rank, &index) in property_indexes.iter().enumerate() {
            match &batch.properties[index].1 {
                PropertyColumn::Sparse(column) => sparse_cells.extend(column.rows.iter().map(|&row| (row, rank))),
                _ => dense_ranks.push(rank),
            }
        }
        sparse_cells.sort_unstable();
        Self { bytes: Vec::new(), property_indexes, dense_ranks, sparse_cells, ranks: Vec::new() }
    }

    fn hash_row(&mut self, batch: &EventBatch, row: usize, event_id: Option<Id>) -> u128 {
        if row.is_multiple_of(PRELOADED_ROW_COUNT) {
            preload_strings(batch, row..batch.len().min(row + PRELOADED_ROW_COUNT));
        }
        self.bytes.clear();
        (batch.user_ids.get(row), batch.timestamps[row], batch.event_types.get(row), event_id).hash(self);
        let cells = &self.sparse_cells[self.sparse_cells.partition_point(|cell| (cell.0 as usize) < row)..];
        self.ranks.clone_from(&self.dense_ranks);
        self.ranks.extend(cells.iter().take_while(|cell| cell.0 as usize == row).map(|cell| cell.1));
        self.ranks.sort_unstable();
        for position in 0..self.ranks.len() {
            let (name, column) = &batch.properties[self.property_indexes[self.ranks[position]]];
            self.add_cell(name, column, row, event_id.is_some());
        }
        xxh3_128(&self.bytes)
    }

    fn add_cell(&mut self, name: &str, column: &PropertyColumn, row: usize, has_event_id: bool) {
        // Without an `event_id` the hash is that of a derived identity, which has six decimal places.
        let to_number =
            |decimal: StoredDecimal| if has_event_id { decimal.to_amount().0 } else { decimal.to_millionths() };
        match column {
            PropertyColumn::String(texts) => self.add_property(name, texts.get(row)),
            PropertyColumn::Decimal(numbers) => self.add_property(name, numbers.get_decimal(row).map(to_number)),
            PropertyColumn::Integer(numbers) | PropertyColumn::Boolean(numbers) => {
                self.add_property(name, numbers.get(row).map(StoredDecimal::from_integer).map(to_number))
            }
            PropertyColumn::Sparse(column) => {
                column.find_row(row).inspect(|&index| self.add_cell(name, &column.values, index, has_event_id));
            }
        }
    }

    fn add_property(&mut self, name: &str, value: Option<impl Hash>) {
        if let Some(value) = value {
            (name, value).hash(self);
        }
    }
}

/// Loads the strings of `rows` column by column, so that their cache misses overlap.
fn preload_strings(batch: &EventBatch, rows: Range<usize>) {
    for (_, column) in &batch.properties {
        if let PropertyColumn::String(DictionaryColumn { codes, dictionary }) = column
            && dictionary.len() >= MIN_PRELOADED_ENTRY_COUNT
        {
            dictionary.load_into_cache(codes[rows.clone()].iter().map(|code| code.saturating_sub(1) as usize));
        }
    }
}

impl Hasher for RowEncoding {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        xxh3_128(&self.bytes) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Event, OwnedId, PropertyType, Schema};

    #[test]
    fn numbers_identical_rows_across_batches() {
        let schema = Schema::with_properties([("page", PropertyType::String)]).unwrap();
        let events = ["/a", "/b", "/a"].map(|page| Event {
            user_id: OwnedId::parse("user"),
            timestamp: 0,
            event_type: "page_view".into(),
            event_id: OwnedId::Derived(0),
            properties: [("page".into(), page.into())].into(),
        });
        let mut counter = OccurrenceCounter::default();
        for expected in [[0, 0, 1], [2, 1, 3]] {
            let mut batch = EventBatch::from_events(&schema, &events);
            counter.assign(&mut batch);
            assert_eq!([0, 1, 2].map(|row| batch.event_ids.get(row)), expected.map(Id::Derived));
        }
    }
}

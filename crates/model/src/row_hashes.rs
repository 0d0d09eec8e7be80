//! Hashes the content of rows, whatever their format and the order of their columns.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_128;

use crate::{DictionaryColumn, EventBatch, PropertyColumn, StoredDecimal};

/// The rows that are encoded together, one column at a time. Their bytes stay in the second-level cache.
const CHUNK_LEN: usize = 256;

/// Returns a fingerprint of each event of `batch`, with its id and all its values.
pub fn fingerprint_rows(batch: &EventBatch) -> impl Iterator<Item = u32> {
    hash_row_values(batch, |_, _, _| false).into_iter().map(|hash| hash as u32)
}

/// Hashes each row's user id, timestamp, type and event id, followed by its values in the order of their names.
/// `is_null` gets the name, the row and the value of each string, and returns whether to hash it as null.
pub fn hash_row_values(batch: &EventBatch, is_null: impl Fn(&str, usize, &str) -> bool) -> Vec<u128> {
    let mut properties = Vec::from_iter(&batch.properties);
    properties.sort_by_key(|(name, _)| name);
    let (mut encodings, mut hashes) = (vec![RowEncoding::default(); CHUNK_LEN.min(batch.len())], Vec::new());
    for first_row in (0..batch.len()).step_by(CHUNK_LEN) {
        let encodings = &mut encodings[..CHUNK_LEN.min(batch.len() - first_row)];
        let rows = first_row..first_row + encodings.len();
        for (encoding, row) in encodings.iter_mut().zip(rows.clone()) {
            encoding.0.clear();
            (batch.user_ids.get(row), batch.timestamps[row], batch.event_types.get(row), batch.event_ids.get(row))
                .hash(encoding);
        }
        for (name, column) in &properties {
            let is_null = |position: usize, text: &str| is_null(name, first_row + position, text);
            if let PropertyColumn::Sparse(column) = column {
                let [start, end] =
                    [rows.start, rows.end].map(|end| column.rows.partition_point(|&row| row < end as u32));
                let get_position = |index: usize| column.rows[index] as usize - first_row;
                add_values(name, &column.values, start..end, get_position, encodings, is_null);
            } else {
                add_values(name, column, rows.clone(), |row| row - first_row, encodings, is_null);
            }
        }
        hashes.extend(encodings.iter().map(|encoding| xxh3_128(&encoding.0)));
    }
    hashes
}

/// Appends each value at `indexes` of the dense `column` to the one of `encodings` that `get_position` gives.
fn add_values(
    name: &str,
    column: &PropertyColumn,
    indexes: Range<usize>,
    get_position: impl Fn(usize) -> usize,
    encodings: &mut [RowEncoding],
    is_null: impl Fn(usize, &str) -> bool,
) {
    if let PropertyColumn::String(DictionaryColumn { codes, dictionary }) = column
        && !dictionary.is_empty()
    {
        dictionary.load_into_cache(codes[indexes.clone()].iter().map(|code| code.saturating_sub(1) as usize));
    }
    for index in indexes {
        let position = get_position(index);
        let encoding = &mut encodings[position];
        let to_number = |decimal: StoredDecimal| decimal.to_amount().0;
        match column {
            PropertyColumn::String(texts) => {
                encoding.add_property(name, texts.get(index).filter(|text| !is_null(position, text)))
            }
            PropertyColumn::Decimal(numbers) => encoding.add_property(name, numbers.get_decimal(index).map(to_number)),
            PropertyColumn::Integer(numbers) | PropertyColumn::Boolean(numbers) => {
                encoding.add_property(name, numbers.get(index).map(StoredDecimal::from_integer).map(to_number));
            }
            PropertyColumn::Sparse(_) => unreachable!("the values of a sparse column are dense"),
        }
    }
}

/// Collects the prefix-free byte sequence that [`Hash`] writes for a row.
#[derive(Clone, Default)]
struct RowEncoding(Vec<u8>);

impl RowEncoding {
    #[inline(always)]
    fn add_property(&mut self, name: &str, value: Option<impl Hash>) {
        if let Some(value) = value {
            (name, value).hash(self);
        }
    }
}

impl Hasher for RowEncoding {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        xxh3_128(&self.0) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Event, Id, OwnedId, PropertyType, Schema};

    #[test]
    fn a_fingerprint_covers_the_keys_and_then_the_values_by_name() {
        let schema =
            Schema::with_properties([("page", PropertyType::String), ("cost", PropertyType::Integer)]).unwrap();
        let create_event = |index: i64| Event {
            user_id: OwnedId::parse("user"),
            timestamp: index,
            event_type: "view".into(),
            event_id: OwnedId::Integer(7),
            properties: [("page".into(), "/a".into()), ("cost".into(), crate::Value::Integer(index))].into(),
        };
        let hash_event = |index: i64| {
            let (mut encoding, cost) = (RowEncoding::default(), StoredDecimal::from_integer(index).to_amount().0);
            (Id::Text("user"), index, Some("view"), Id::Integer(7), "cost", cost, "page", "/a").hash(&mut encoding);
            encoding.finish() as u32
        };
        let batch = EventBatch::from_events(&schema, &Vec::from_iter((0..600).map(create_event)));
        assert!(fingerprint_rows(&batch).eq((0..600).map(hash_event)));
    }
}

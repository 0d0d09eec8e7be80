//! Recognises identical rows: numbers those that have no `event_id`, so that they stay distinct events, and
//! fingerprints a batch, so that a retry differs from other events under the same idempotency key.

use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_128;

use crate::{
    DictionaryColumn, EventBatch, Id, IdColumn, IdentityPrecision, PrecisionMap, PropertyColumn, StoredDecimal,
};

/// The rows that are encoded together, one column at a time. Their bytes stay in the second-level cache.
const CHUNK_LEN: usize = 256;

/// Counts identical rows across the batches of one commit or file.
///
/// Rows are recognised by a 128-bit fingerprint. A collision could only skip an occurrence number: the identity of
/// an event also includes its values, so different rows are never merged.
#[derive(Debug, Default)]
pub struct OccurrenceCounter {
    precision: PrecisionMap,
    row_counts: foldhash::HashMap<[u64; 2], u32>,
}

impl OccurrenceCounter {
    /// Creates a counter for a dataset of `precision`.
    pub fn new(precision: impl Into<PrecisionMap>) -> Self {
        Self { precision: precision.into(), ..Self::default() }
    }

    /// Gives each derived id of `batch` the number of identical rows that this counter saw before it.
    pub fn assign(&mut self, batch: &mut EventBatch) {
        let Ok(()) = assign_occurrences(batch, &self.precision, |fingerprint| {
            let row_count = self.row_counts.entry([fingerprint as u64, (fingerprint >> 64) as u64]).or_default();
            Ok::<_, Infallible>(std::mem::replace(row_count, *row_count + 1))
        });
    }
}

/// Like [`OccurrenceCounter::assign`], for a caller that stores the counts. `add_row` gets the fingerprint of each row
/// that has a derived id, and returns how often it got that one before.
pub fn assign_occurrences<E>(
    batch: &mut EventBatch,
    precision: &PrecisionMap,
    mut add_row: impl FnMut(u128) -> Result<u32, E>,
) -> Result<(), E> {
    let is_derived = |word: &u64| *word >= IdColumn::GENERATED_TAG;
    if !batch.event_ids.words.iter().any(is_derived) {
        return Ok(());
    }
    let fingerprints = hash_rows(batch, false, precision, |text| Some(text));
    for (word, fingerprint) in batch.event_ids.words.iter_mut().zip(fingerprints).filter(|pair| is_derived(pair.0)) {
        *word = IdColumn::GENERATED_TAG | u64::from(add_row(fingerprint)?);
    }
    Ok(())
}

/// Returns a fingerprint of the events of `batches` that depends neither on their format nor on their order.
/// Its low 32 bits are the fingerprint that earlier releases recorded.
pub fn fingerprint_events(batches: &[EventBatch]) -> u128 {
    batches
        .iter()
        .flat_map(|batch| hash_rows(batch, true, &IdentityPrecision::Exact.into(), |text| Some(text)))
        .fold(0, u128::wrapping_add)
}

/// Returns a fingerprint of each event of `batch`, with its id and all its values.
pub fn fingerprint_rows(batch: &EventBatch) -> impl Iterator<Item = u32> {
    hash_rows(batch, true, &IdentityPrecision::Exact.into(), |text| Some(text)).into_iter().map(|hash| hash as u32)
}

/// Returns a hash of each event of `batch`, with its id and all its values. `normalize` returns what to hash of a string.
pub fn hash_row_values(batch: &EventBatch, normalize: impl Fn(&str) -> Option<&str> + Copy) -> Vec<u128> {
    hash_rows(batch, true, &IdentityPrecision::Exact.into(), normalize)
}

/// Hashes each row's user id, timestamp, type and optional event id, followed by its values in the order of their names.
fn hash_rows(
    batch: &EventBatch,
    has_event_id: bool,
    precision: &PrecisionMap,
    normalize: impl Fn(&str) -> Option<&str> + Copy,
) -> Vec<u128> {
    let mut properties = Vec::from_iter(&batch.properties);
    properties.sort_by_key(|(name, _)| name);
    let (mut encodings, mut hashes) = (vec![RowEncoding::default(); CHUNK_LEN.min(batch.len())], Vec::new());
    for first_row in (0..batch.len()).step_by(CHUNK_LEN) {
        let encodings = &mut encodings[..CHUNK_LEN.min(batch.len() - first_row)];
        let rows = first_row..first_row + encodings.len();
        for (encoding, row) in encodings.iter_mut().zip(rows.clone()) {
            let event_id: Option<Id> = has_event_id.then(|| batch.event_ids.get(row));
            encoding.0.clear();
            encoding.1 = precision.get_row_precision(batch, row);
            (batch.user_ids.get(row), batch.timestamps[row], batch.event_types.get(row), event_id).hash(encoding);
        }
        for (name, column) in &properties {
            if let PropertyColumn::Sparse(column) = column {
                let [start, end] =
                    [rows.start, rows.end].map(|end| column.rows.partition_point(|&row| row < end as u32));
                let get_position = |index: usize| column.rows[index] as usize - first_row;
                add_values(name, &column.values, start..end, get_position, encodings, normalize);
            } else {
                add_values(name, column, rows.clone(), |row| row - first_row, encodings, normalize);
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
    normalize: impl Fn(&str) -> Option<&str> + Copy,
) {
    if let PropertyColumn::String(DictionaryColumn { codes, dictionary }) = column
        && !dictionary.is_empty()
    {
        dictionary.load_into_cache(codes[indexes.clone()].iter().map(|code| code.saturating_sub(1) as usize));
    }
    for index in indexes {
        let encoding = &mut encodings[get_position(index)];
        let precision = encoding.1;
        let to_number = |decimal| precision.to_key(decimal);
        match column {
            PropertyColumn::String(texts) => encoding.add_property(name, texts.get(index).and_then(normalize)),
            PropertyColumn::Decimal(numbers) => encoding.add_property(name, numbers.get_decimal(index).map(to_number)),
            PropertyColumn::Integer(numbers) | PropertyColumn::Boolean(numbers) => {
                encoding.add_property(name, numbers.get(index).map(StoredDecimal::from_integer).map(to_number));
            }
            PropertyColumn::Sparse(_) => unreachable!("the values of a sparse column are dense"),
        }
    }
}

/// Collects the prefix-free byte sequence that [`Hash`] writes for a row, which has the given precision.
#[derive(Clone, Default)]
struct RowEncoding(Vec<u8>, IdentityPrecision);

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
    use crate::{Event, OwnedId, PropertyType, Schema};

    /// The catalog keeps fingerprints across upgrades, so the bytes of a row must never change.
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
            (Id::Text("user"), index, Some("view"), Some(Id::Integer(7)), "cost", cost, "page", "/a")
                .hash(&mut encoding);
            encoding.finish() as u32
        };
        let batch = EventBatch::from_events(&schema, &Vec::from_iter((0..600).map(create_event)));
        assert!(fingerprint_rows(&batch).eq((0..600).map(hash_event)));
    }

    #[test]
    fn numbers_identical_rows_across_batches() {
        let schema = Schema::with_properties([("page", PropertyType::String)]).unwrap();
        let events = ["/a", "/b", "/a"].map(|page| Event {
            user_id: OwnedId::parse("user"),
            timestamp: 0,
            event_type: "page_view".into(),
            event_id: OwnedId::MISSING,
            properties: [("page".into(), page.into())].into(),
        });
        let mut counter = OccurrenceCounter::default();
        for expected in [[0, 0, 1], [2, 1, 3]] {
            let mut batch = EventBatch::from_events(&schema, &events);
            counter.assign(&mut batch);
            assert_eq!(
                [0, 1, 2].map(|row| batch.event_ids.get(row)),
                expected.map(crate::GeneratedId::from_occurrence).map(Id::Generated)
            );
        }
    }
}

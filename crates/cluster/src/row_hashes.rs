//! The hashes by which concurrent live batches lock their respelled rows.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use serde::{Deserialize, Serialize};
use userseq_formats::{format_instant_key, may_be_instant};
use userseq_model::{EventBatch, Id, StoredDecimal, Value, parse_fixed_point};

/// The decimal places that count towards an identity under any precision.
const PLACE_COUNT: u32 = 6;
/// The ratio of the two readings of a number such as `1.250`.
const SEPARATOR_FACTOR: i128 = 1000;

/// Identifies a row among those of concurrent writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowHashes {
    /// Equal for rows that differ only in the spelling of times or the reading of numbers, and for few others.
    pub shared_hash: u64,
    /// Differs between those readings.
    pub reading_hash: u64,
}

/// Returns the sorted, distinct hashes of the respelled rows of `batches`.
pub fn hash_respelled_rows(batches: &[EventBatch]) -> Vec<RowHashes> {
    let mut hashes = Vec::new();
    for batch in batches {
        let mut is_respelled = vec![false; batch.len()];
        batch.iter_respelled_rows().for_each(|(row, _)| is_respelled[row] = true);
        hashes.extend((0..batch.len()).filter(|&row| is_respelled[row]).map(|row| hash_row(batch, row)));
    }
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

fn hash_row(batch: &EventBatch, row: usize) -> RowHashes {
    let mut hashes = RowHashes { shared_hash: compute_hash(batch.timestamps[row]), reading_hash: 0 };
    // The order of the columns must not matter.
    let mut add_value = |column: &str, value: Value| {
        if value != Value::Null {
            hashes.shared_hash ^= compute_hash((column, hash_shared_value(&value)));
            hashes.reading_hash ^= compute_hash((column, value.to_string()));
        }
    };
    add_value("user_id", Value::String(batch.user_ids.get(row).to_string()));
    add_value("event_type", batch.event_types.get(row).unwrap_or_default().into());
    match batch.event_ids.get(row) {
        Id::Derived(_) => batch.properties.iter().for_each(|(name, column)| add_value(name, column.get(row))),
        event_id => add_value("event_id", Value::String(event_id.to_string())),
    }
    hashes
}

/// Returns a hash that all readings of a time or a number share, whatever the rest of their files.
fn hash_shared_value(value: &Value) -> u64 {
    if let Value::String(text) = value {
        let time_hash = may_be_instant(text).then(|| format_instant_key(text)).flatten().map(compute_hash);
        let hash = time_hash.or_else(|| parse_fixed_point(text.trim_ascii(), PLACE_COUNT).map(compute_hash));
        return hash.unwrap_or_else(|| compute_hash(text));
    }
    let Some(decimal) = value.to_amount().and_then(StoredDecimal::from_amount) else {
        return compute_hash(value.to_string());
    };
    let mut units = decimal.to_millionths();
    while units != 0 && units % SEPARATOR_FACTOR == 0 {
        units /= SEPARATOR_FACTOR;
    }
    compute_hash(units)
}

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

#[cfg(test)]
mod tests {
    use userseq_formats::{Format, Input, ReadOptions};
    use userseq_model::{PropertyType, Schema};

    use super::*;

    #[test]
    fn the_readings_of_a_row_share_one_hash_and_differ_in_the_other() {
        use PropertyType::{Decimal, String};
        // The second field of each file decides the reading of the first.
        for (property_type, files) in [
            (
                String,
                [["2026-03-01 02:00:00+01:00", "x"], ["2026-03-01T01:00:00Z", "x"], ["2026-03-01T02:00:00Z", "x"]],
            ),
            (String, [["01/03/2026", "13/03/2026"], ["01/03/2026", "03/13/2026"], ["01/04/2026", "13/03/2026"]]),
            (String, [["120.0", "7.0"], ["120.0", "17.2"], ["120000.0", "7.0"]]),
            (Decimal, [["1.250", "0.5"], ["1.250", "0,5"], ["12.500", "0.5"]]),
        ] {
            let schema = Schema::with_properties([("value", property_type)]).unwrap();
            let [first, second, other] = files.map(|[field, next_field]| {
                let text = format!("user_id;timestamp;event_type;event_id;value\nu;1800000000;buy;;{field}\nu;1800000000;buy;e7;{next_field}\n");
                let input = Input::from_bytes("0", text.into(), Some(Format::Csv), &ReadOptions::default()).unwrap();
                hash_respelled_rows(&Vec::from_iter(input.read_batches(&schema).unwrap().map(Result::unwrap)))[0]
            });
            assert_eq!(first.shared_hash, second.shared_hash, "{files:?}");
            assert_ne!(first.reading_hash, second.reading_hash, "{files:?}");
            assert_ne!(first.shared_hash, other.shared_hash, "{files:?}");
        }
    }
}

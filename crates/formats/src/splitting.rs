//! Splits a batch whose text would not fit one request.

use std::ops::Range;

use userseq_model::{EventBatch, Id, IdColumn, PropertyColumn};

use crate::grouping::count_text_bytes;

/// A request has at most one batch more than its own byte limit allows, so this is half of the remaining room.
const MAX_BATCH_TEXT_BYTES: usize = 32 << 20;

/// Returns the rows of `batch` in order, as batches of about [`MAX_BATCH_TEXT_BYTES`] of text at most.
pub(crate) fn split_batch(batch: EventBatch) -> Vec<EventBatch> {
    split_batch_at(batch, MAX_BATCH_TEXT_BYTES)
}

fn split_batch_at(batch: EventBatch, max_text_bytes: usize) -> Vec<EventBatch> {
    if count_text_bytes(&batch) <= max_text_bytes {
        return vec![batch];
    }
    let (mut batches, mut first_row, mut byte_count) = (Vec::new(), 0, 0);
    for row in 0..batch.len() {
        byte_count += count_row_bytes(&batch, row);
        if byte_count >= max_text_bytes || row + 1 == batch.len() {
            batches.push(copy_rows(&batch, first_row..row + 1));
            (first_row, byte_count) = (row + 1, 0);
        }
    }
    batches
}

fn count_row_bytes(batch: &EventBatch, row: usize) -> usize {
    let count_id_bytes = |ids: &IdColumn| if let Id::Text(text) = ids.get(row) { text.len() } else { 0 };
    let values = batch.properties.iter().filter_map(|(_, column)| get_text(column, row));
    let value_bytes: usize = values.chain(batch.event_types.get(row)).map(str::len).sum();
    count_id_bytes(&batch.user_ids) + count_id_bytes(&batch.event_ids) + value_bytes
}

fn get_text(column: &PropertyColumn, row: usize) -> Option<&str> {
    match column {
        PropertyColumn::String(texts) => texts.get(row),
        PropertyColumn::Sparse(sparse) => get_text(&sparse.values, sparse.find_row(row)?),
        _ => None,
    }
}

/// Returns only `rows` of `batch`, with all that it records about its input.
pub fn select_rows(batch: EventBatch, rows: &[usize]) -> EventBatch {
    if rows.len() == batch.len() {
        return batch;
    }
    let EventBatch { user_ids, timestamps, event_types, event_ids, properties, .. } =
        copy_values(&batch, rows.iter().copied());
    EventBatch { user_ids, timestamps, event_types, event_ids, properties, ..batch }
}

/// Returns `rows` of `batch`, with only the dictionary entries that they use.
fn copy_values(batch: &EventBatch, rows: impl Iterator<Item = usize> + Clone) -> EventBatch {
    let copy_ids = |ids: &IdColumn| {
        let mut copy = IdColumn::default();
        rows.clone().for_each(|row| copy.push(ids.get(row)));
        copy
    };
    let copy_property = |(name, column): &(String, PropertyColumn)| {
        let values = Vec::from_iter(rows.clone().map(|row| column.get(row)));
        Some((name.clone(), PropertyColumn::from_values(column.property_type(), values.iter())?))
    };
    EventBatch {
        user_ids: copy_ids(&batch.user_ids),
        timestamps: rows.clone().map(|row| batch.timestamps[row]).collect(),
        event_types: rows.clone().map(|row| batch.event_types.get(row)).collect(),
        event_ids: copy_ids(&batch.event_ids),
        properties: batch.properties.iter().filter_map(copy_property).collect(),
        ..EventBatch::default()
    }
}

/// Like [`copy_values`], with what `batch` records about its input.
fn copy_rows(batch: &EventBatch, rows: Range<usize>) -> EventBatch {
    EventBatch {
        rounded_value_count: if rows.start == 0 { batch.rounded_value_count } else { 0 },
        row_number_checksum: batch.row_number_checksum.filter(|_| rows.start == 0),
        parse_settings: batch.parse_settings.clone(),
        ..copy_values(batch, rows.clone())
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::{Amount, Event, OwnedId, PropertyType, Schema, Value};

    use super::*;

    #[test]
    fn a_batch_with_much_text_is_split_without_a_change_of_its_rows() {
        let schema =
            Schema::with_properties([("page", PropertyType::String), ("cost", PropertyType::Decimal)]).unwrap();
        let create_event = |index: u32| Event {
            user_id: OwnedId::parse(&format!("user{index}")),
            timestamp: index.into(),
            event_type: "view".into(),
            event_id: OwnedId::Generated(userseq_model::GeneratedId::from_occurrence(index % 3)),
            properties: [
                ("page".into(), format!("{index:0100}").as_str().into()),
                ("cost".into(), Value::Decimal(Amount(i128::from(index) * 1_000_001))),
            ]
            .into(),
        };
        let events = Vec::from_iter((0..95).map(create_event));
        let batch = EventBatch { rounded_value_count: 2, ..EventBatch::from_events(&schema, &events) };
        let batches = split_batch_at(batch, 1000);
        assert!(batches.iter().all(|batch| count_text_bytes(batch) <= 1100));
        assert_eq!(Vec::from_iter(batches.iter().flat_map(EventBatch::iter_events)), events);
        assert_eq!(EventBatch::count_rounded_values(&batches), 2);
    }
}

//! Converts messages to events, and finds the invalid ones.

use std::collections::HashMap;
use std::fmt;
use std::io::Cursor;

use rdkafka::Message;
use rdkafka::message::OwnedMessage;
use serde::de::IgnoredAny;
use userseq_formats::{Error, ReadOptions, list_restyled_rows, read_stream};
use userseq_model::{EventBatch, Id, Schema, hash_identity};

/// A message that is not an event of the dataset.
pub(super) struct InvalidMessage<'a> {
    pub message: &'a OwnedMessage,
    pub reason: String,
}

impl fmt::Display for InvalidMessage<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { message, reason } = self;
        write!(formatter, "topic {:?}, partition {}, ", message.topic(), message.partition())?;
        write!(formatter, "offset {}: {reason}", message.offset())
    }
}

/// Returns the events of the valid `messages`, and the other messages, both in order. The first value of an untyped
/// property decides its type for the messages after it.
pub(super) fn decode_messages<'a>(
    messages: &[&'a OwnedMessage],
    options: &ReadOptions,
    schema: &Schema,
) -> (Vec<EventBatch>, Vec<InvalidMessage<'a>>) {
    let (mut batches, mut invalid_messages) = (Vec::new(), Vec::new());
    let mut schema = schema.clone();
    let payloads = messages.iter().map(|message| message.payload().unwrap_or_default());
    let messages = Vec::from_iter(messages.iter().copied().zip(list_restyled_rows(payloads, options, &schema)));
    // Parsing many messages at once is far cheaper than one by one, so only a group that fails is halved.
    let mut pending_groups = Vec::from_iter(Some(&messages[..]).filter(|messages| !messages.is_empty()));
    while let Some(group) = pending_groups.pop() {
        let outcome = parse_by_naming(group, options, &schema).and_then(|streams| {
            let mut widened_schema = schema.clone();
            let properties = streams.iter().flatten().flat_map(EventBatch::iter_properties);
            widened_schema.widen(properties).map_err(|error| error.to_string())?;
            Ok((streams, widened_schema))
        });
        match (outcome, group) {
            // Here the order of the messages decides a type or the winner of two duplicates.
            (Ok(([plain, restyled], widened_schema)), _)
                if !plain.is_empty()
                    && !restyled.is_empty()
                    && (widened_schema != schema || has_conflict(&plain, &restyled)) =>
            {
                pending_groups.extend(group.chunk_by(|left, right| left.1 == right.1).rev());
            }
            (Ok((streams, widened_schema)), _) => {
                batches.extend(streams.into_iter().flatten());
                schema = widened_schema;
            }
            (Err(reason), [(message, _)]) => invalid_messages.push(InvalidMessage { message, reason }),
            (Err(_), _) => {
                let (first_half, second_half) = group.split_at(group.len() / 2);
                pending_groups.extend([second_half, first_half]);
            }
        }
    }
    (batches, invalid_messages)
}

/// Parses the plain and the restyled ones of `messages`, which have that flag, as two streams, since a stream has the
/// naming rules of its first row.
fn parse_by_naming(
    messages: &[(&OwnedMessage, bool)],
    options: &ReadOptions,
    schema: &Schema,
) -> Result<[Vec<EventBatch>; 2], String> {
    let parse_stream = |is_restyled| {
        let messages = Vec::from_iter(messages.iter().filter(|entry| entry.1 == is_restyled).map(|entry| entry.0));
        if messages.is_empty() { Ok(Vec::new()) } else { parse_messages(&messages, options, schema) }
    };
    Ok([parse_stream(false)?, parse_stream(true)?])
}

/// Returns whether an event of `right` that has an `event_id` differs from the first one of `left` with its identity.
fn has_conflict(left: &[EventBatch], right: &[EventBatch]) -> bool {
    let [left_rows, mut right_rows] = [left, right].map(|batches| {
        let rows = batches.iter().flat_map(|batch| (0..batch.len()).map(move |row| (batch, row)));
        let rows = rows.filter(|(batch, row)| !matches!(batch.event_ids.get(*row), Id::Derived(_)));
        rows.map(|(batch, row)| (hash_identity(batch, row), (batch, row)))
    });
    let first_rows: HashMap<_, _> = left_rows.rev().collect();
    right_rows.any(|(hash, (batch, row))| {
        first_rows
            .get(&hash)
            .is_some_and(|(first_batch, first_row)| first_batch.get_event(*first_row) != batch.get_event(row))
    })
}

/// Parses `messages` as a stream, in which no row settles an ambiguous date or number of another.
fn parse_messages(
    messages: &[&OwnedMessage],
    options: &ReadOptions,
    schema: &Schema,
) -> Result<Vec<EventBatch>, String> {
    let mut lines = Vec::new();
    for message in messages {
        append_line(&mut lines, message.payload().unwrap_or_default().trim_ascii())?;
    }
    let units = read_stream("message", Box::new(Cursor::new(lines)), options, schema);
    units.and_then(|units| units.into_batches().collect()).map_err(|error| match error {
        Error::Row(error) => match (error.column, error.value) {
            (Some(column), Some(value)) => format!("column {column:?}, value {value:?}: {}", error.message),
            (Some(column), None) => format!("column {column:?}: {}", error.message),
            (None, _) => error.message,
        },
        error => error.to_string(),
    })
}

fn append_line(lines: &mut Vec<u8>, payload: &[u8]) -> Result<(), String> {
    if !payload.starts_with(b"{") {
        return Err("the value is not a JSON object".to_owned());
    }
    if payload.contains(&b'\n') || payload.contains(&b'\r') {
        // In valid JSON a line break is only white space.
        serde_json::from_slice::<IgnoredAny>(payload).map_err(|error| format!("invalid JSON: {error}"))?;
        lines.extend(payload.iter().filter(|byte| !b"\r\n".contains(byte)));
    } else {
        lines.extend_from_slice(payload);
    }
    lines.push(b'\n');
    Ok(())
}

#[cfg(test)]
mod tests {
    use rdkafka::Timestamp;
    use userseq_model::{PropertyType, Value};

    use super::*;

    /// Decodes one message for each (user id column, event id, price). Returns the batches and the invalid offsets.
    fn decode_prices(rows: &[(&str, usize, &str)], property_type: PropertyType) -> (Vec<EventBatch>, Vec<i64>) {
        let messages = Vec::from_iter(rows.iter().zip(0..).map(|((column, event_id, price), offset)| {
            let payload = format!(
                r#"{{"{column}":1,"timestamp":1793520000,"event_type":"buy","event_id":{event_id},"price":{price}}}"#
            );
            OwnedMessage::new(Some(payload.into()), None, "events".into(), Timestamp::NotAvailable, 0, offset, None)
        }));
        let schema = Schema::with_properties([("price", property_type)]).unwrap();
        let (batches, invalid_messages) = decode_messages(&Vec::from_iter(&messages), &ReadOptions::default(), &schema);
        (batches, invalid_messages.iter().map(|invalid| invalid.message.offset()).collect())
    }

    #[test]
    fn alternating_naming_styles_give_one_batch_each() {
        let rows = Vec::from_iter((0..100).map(|index| (["user_id", "userId"][index % 2], index / 2, "5")));
        let (batches, _) = decode_prices(&rows, PropertyType::Integer);
        assert_eq!(Vec::from_iter(batches.iter().map(EventBatch::len)), [50, 50]);
    }

    #[test]
    fn conflicting_messages_of_two_naming_styles_keep_their_order() {
        let (batches, _) = decode_prices(&[("userId", 1, "5"), ("user_id", 1, "7")], PropertyType::Integer);
        assert_eq!(batches[0].get_event(0).properties["price"], Value::Integer(5));
    }

    #[test]
    fn the_first_message_of_either_naming_style_decides_a_type() {
        for (first, second, invalid_offsets) in [("5", r#""free""#, vec![1]), (r#""free""#, "5", vec![])] {
            let rows = [("userId", 1, first), ("user_id", 2, second)];
            assert_eq!(decode_prices(&rows, PropertyType::Unknown).1, invalid_offsets);
        }
    }
}

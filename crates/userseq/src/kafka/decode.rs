//! Converts messages to events, and finds the invalid ones.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Cursor;

use rdkafka::Message;
use rdkafka::message::OwnedMessage;
use serde::de::IgnoredAny;
use userseq_formats::{Error, ReadOptions, read_stream};
use userseq_model::{EventBatch, GeneratedId, IdScheme, Schema, SourceId};
use xxhash_rust::xxh3::xxh3_64;

/// The bits of a generated id's number that have the checksum of its message, if the topic has no id. Each takes a bit of storage.
const CHECKSUM_BIT_COUNT: u32 = 16;
/// The bits of the offset that fit beside them.
const OFFSET_MASK: u64 = (1 << (62 - CHECKSUM_BIT_COUNT)) - 1;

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

/// What the generated id of a message depends on, besides the name of its topic, its partition and its offset.
#[derive(Clone, Copy)]
pub(super) struct IdSource<'a> {
    /// See [`TopicReader::hash_topic_id`](super::reader::TopicReader::hash_topic_id).
    pub topic_id: Option<u32>,
    pub scheme: &'a IdScheme,
}

/// Returns the events of the valid `messages`, and the other messages, both in order. The first valid message that
/// needs a type or a parse setting decides it for the messages after it.
pub(super) fn decode_messages<'a>(
    messages: &[&'a OwnedMessage],
    options: &ReadOptions,
    schema: &Schema,
    id_source: IdSource,
) -> (Vec<EventBatch>, Vec<InvalidMessage<'a>>) {
    let (mut batches, mut invalid_messages) = (Vec::new(), Vec::new());
    let mut schema = schema.clone();
    // Parsing many messages at once is far cheaper than one by one, so only a group that fails is halved.
    let mut pending_groups = Vec::from_iter((!messages.is_empty()).then_some(messages));
    while let Some(group) = pending_groups.pop() {
        let outcome = parse_messages(group, options, &schema).and_then(|mut events| {
            assign_generated_ids(&mut events, group, id_source)?;
            let mut widened_schema = schema.clone();
            let properties = events.iter().flat_map(EventBatch::iter_properties);
            widened_schema.widen(properties).map_err(|error| error.to_string())?;
            let settings = EventBatch::join_parse_settings(&events);
            settings.and_then(|settings| widened_schema.parsing.merge(&settings)).map_err(|error| error.to_string())?;
            schema = widened_schema;
            Ok(events)
        });
        match (outcome, group) {
            (Ok(events), _) => batches.extend(events),
            (Err(reason), [message]) => invalid_messages.push(InvalidMessage { message, reason }),
            (Err(_), _) => {
                let (first_half, second_half) = group.split_at(group.len() / 2);
                pending_groups.extend([second_half, first_half]);
            }
        }
    }
    (batches, invalid_messages)
}

/// Identifies each row without an `event_id` by the topic, partition and offset of its message. Topics of one name differ in their
/// ids or, on brokers that have none, in the checksums of their messages. Release 0.5.0 took all topics of one name for one.
fn assign_generated_ids(
    batches: &mut [EventBatch],
    mut messages: &[&OwnedMessage],
    IdSource { topic_id, scheme }: IdSource,
) -> Result<(), String> {
    let row_count: usize = batches.iter().map(EventBatch::len).sum();
    // A message is one line, and so at most one row.
    if row_count != messages.len() && row_count > 0 {
        return Err(format!("{} messages have {row_count} rows", messages.len()));
    }
    let mut sources = BTreeMap::new();
    for batch in batches {
        let batch_messages = messages.split_off(..batch.len()).expect("each row has a message");
        batch.event_ids.assign_missing(|row| {
            let (message, partition) = (batch_messages[row], batch_messages[row].partition());
            let is_legacy = scheme.is_legacy(batch.timestamps[row]);
            let topic_id = topic_id.filter(|_| !is_legacy).map(u32::to_le_bytes);
            let hash_source = || {
                let parts: [&[u8]; 3] = [b"kafka", message.topic().as_bytes(), &partition.to_le_bytes()];
                SourceId::from_parts(&Vec::from_iter(parts.into_iter().chain(topic_id.as_ref().map(|id| &id[..]))))
            };
            let mut number = message.offset().cast_unsigned();
            if topic_id.is_none() && !is_legacy {
                let checksum = xxh3_64(message.payload().unwrap_or_default()) >> (u64::BITS - CHECKSUM_BIT_COUNT);
                number = (number & OFFSET_MASK) << CHECKSUM_BIT_COUNT | checksum;
            }
            GeneratedId { source: *sources.entry((partition, topic_id)).or_insert_with(hash_source), number }
        });
    }
    Ok(())
}

/// Parses `messages` as a stream.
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

//! Recognises the repetition of a live batch whose events have changed with the schema. For example, words such as `NULL`
//! were nulls at first, because their property had no type, and are strings now.

use std::sync::Arc;

use userseq_api::{Commit, ReadReport};
use userseq_catalog::{CommitKey, Dataset, Sequence};
use userseq_formats::{Body, DecimalSeparator, FloatLabels, Format, ReadOptions, is_same_name};
use userseq_model::{
    Error, ErrorCode, EventBatch, IdentityPrecision, OccurrenceCounter, PropertyType, Result, Schema, count_conflicts,
    fingerprint_events,
};
use userseq_runtime::JobPriority;

use super::{Api, LiveBatch, parse_with_schema};

/// Returns the hashes by which a repeat of `body` is found under a later schema: one of its bytes, and one of its events
/// with their null words, in any order. Only CSV has such words, so other formats have the first hash twice.
pub(super) fn hash_body(body: &Body, format: Format, dataset: &Dataset) -> [u128; 2] {
    let byte_hash = body.hash_bytes();
    let fingerprint = (format == Format::Csv).then(|| body.fingerprint_with_null_words(&dataset.schema));
    [byte_hash, fingerprint.and_then(|outcome| outcome.ok()).unwrap_or(byte_hash)]
}

/// Returns the reply to the batch that the dataset `name` has committed with the key of `batch`, if that was `batch` under
/// an earlier schema or release.
pub(super) async fn find_first_reply(api: &Api, name: &str, batch: &LiveBatch) -> Result<Option<ReadReport<Commit>>> {
    let Some(key) = &batch.key else { return Ok(None) };
    let dataset = api.node.get_dataset(name).await?;
    // A used key has a reply whatever the fingerprint is.
    if api.node.catalog().find_repeated_reply(CommitKey::bind(&dataset, key, 0)).await?.is_none() {
        return Ok(None);
    }
    if api.node.find_legacy_batch_sequence(&dataset, key, None).await?.is_some() {
        return find_legacy_reply(api, &dataset, key, batch).await;
    }
    // A property that was added since may have taken a column whose values it cannot hold. Any schema under which the body
    // is valid gives the hash of its bytes and its number of rows.
    let mut string_schema = dataset.schema.clone();
    string_schema.properties.iter_mut().for_each(|property| property.property_type = PropertyType::String);
    for schema in list_event_id_schemas(dataset.schema.clone()).into_iter().chain([string_schema]) {
        let (parsed_dataset, format) = (Arc::new(Dataset { schema, ..Dataset::clone(&dataset) }), batch.format);
        let hashed_dataset = Arc::clone(&parsed_dataset);
        let inspect = move |body: &Body| (hash_body(body, format, &hashed_dataset), describe_body(body));
        let outcome = parse_with_schema(api, parsed_dataset, None, format, batch.bytes.clone(), inspect).await;
        let Some((body_hashes, reply)) = discard_invalid(outcome.map(|(_, findings)| findings))? else { continue };
        for body_hash in body_hashes {
            if let Some(sequence) = api.node.find_batch_sequence(&dataset, key, body_hash).await? {
                return Ok(Some(set_sequence(reply, sequence)));
            }
        }
        break;
    }
    Ok(None)
}

/// Returns `schema` and, if a column such as `eventId` fills a property of it, the schema in which that column is the id.
fn list_event_id_schemas(schema: Schema) -> Vec<Schema> {
    let mut schemas = vec![schema; 2];
    schemas[1].properties.retain(|property| !is_same_name(&property.name, "event_id"));
    schemas.dedup();
    schemas
}

/// A release up to 0.3.0 recorded neither the body nor the schema, so this reads `batch` as that release would have at the
/// time of the upgrade. A guess at a still earlier schema could take `NULL` in a `string` for the repeat of an empty cell.
async fn find_legacy_reply(
    api: &Api,
    dataset: &Dataset,
    key: &str,
    batch: &LiveBatch,
) -> Result<Option<ReadReport<Commit>>> {
    let Some(mut schema) = api.node.catalog().get_state().find_legacy_schema(dataset) else { return Ok(None) };
    // Such a release read every null word of an `unknown` property as null, even `NA`, as this one does in a number.
    for property in schema.properties.iter_mut().filter(|property| property.property_type == PropertyType::Unknown) {
        property.property_type = PropertyType::Integer;
    }
    for schema in list_event_id_schemas(schema) {
        for (fingerprint, reply) in list_legacy_readings(api, schema, batch).await? {
            if let Some(sequence) = api.node.find_legacy_batch_sequence(dataset, key, Some(fingerprint)).await? {
                return Ok(Some(set_sequence(reply, sequence)));
            }
        }
    }
    Ok(None)
}

/// Returns the fingerprint of `batch` under `schema`, and the reply to it. If `batch` is invalid without options, which a
/// release up to 0.3.0 did not need for values such as `007`, it returns those of each choice of options.
async fn list_legacy_readings(api: &Api, schema: Schema, batch: &LiveBatch) -> Result<Vec<(u128, ReadReport<Commit>)>> {
    let slot = Arc::clone(&api.parser_slots).acquire_owned().await;
    let (budget, format, bytes) = (api.decoded_bodies.clone(), batch.format, batch.bytes.clone());
    let read_body = move |decimal_separator, float_labels| -> Result<_> {
        let options =
            ReadOptions { decimal_separator, float_labels, has_legacy_numbers: true, ..ReadOptions::default() };
        let outcome = budget.read_body_with_options(bytes.clone(), format, &schema, options);
        let Some(mut body) = discard_invalid(outcome.map_err(Error::from))? else { return Ok(None) };
        if !body.has_occurrence_column {
            let mut counter = OccurrenceCounter::new(IdentityPrecision::Rounded);
            body.batches.iter_mut().for_each(|batch| counter.assign(batch));
        }
        Ok(Some((fingerprint_events(&body.batches), describe_body(&body))))
    };
    let list_readings = move || -> Result<_> {
        let (_slot, mut readings) = (slot, Vec::from_iter(read_body(None, None)?));
        if readings.is_empty() {
            for decimal_separator in [DecimalSeparator::Point, DecimalSeparator::Comma] {
                for float_labels in [None, Some(FloatLabels::Integer)] {
                    readings.extend(read_body(Some(decimal_separator), float_labels)?);
                }
            }
        }
        Ok(readings)
    };
    api.environment.run_blocking_at(JobPriority::Feed, list_readings).await
}

/// Returns the reply to a body, without its sequence.
fn describe_body(Body { batches, .. }: &Body) -> ReadReport<Commit> {
    let event_count = batches.iter().map(|batch| batch.len() as u64).sum();
    let outcome = Commit { sequence: 0, event_count, conflict_count: count_conflicts(batches) };
    ReadReport { outcome, rounded_value_count: EventBatch::count_rounded_values(batches) }
}

fn set_sequence(mut reply: ReadReport<Commit>, sequence: Sequence) -> ReadReport<Commit> {
    reply.outcome.sequence = sequence.0;
    reply
}

/// Returns `None` if `outcome` is the refusal of an invalid body.
fn discard_invalid<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.code == ErrorCode::InvalidRequest => Ok(None),
        outcome => outcome.map(Some),
    }
}

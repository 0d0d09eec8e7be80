//! Recognises the repetition of a live batch whose events have changed with the schema. For example, words such as `NULL`
//! were nulls at first, because their property had no type, and are strings now.

use std::sync::Arc;

use userseq_api::{Commit, ReadReport};
use userseq_catalog::{Dataset, Sequence};
use userseq_formats::{Body, Format};
use userseq_model::{ErrorCode, EventBatch, Property, PropertyType, Result, count_conflicts, fingerprint_events};

use super::{Api, LiveBatch, parse_with_schema};

/// Bounds the parses of one batch of an earlier release. It covers every combination of four properties.
const MAX_READING_COUNT: usize = 16;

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
    let (parsed_dataset, format) = (Arc::clone(&dataset), batch.format);
    let inspect = move |body: &Body| (hash_body(body, format, &parsed_dataset), describe_body(body));
    if let Some((body_hashes, reply)) = inspect_body(api, Arc::clone(&dataset), batch, inspect).await? {
        for body_hash in body_hashes {
            if let Some(sequence) = api.node.find_batch_sequence(&dataset, key, body_hash).await? {
                return Ok(Some(set_sequence(reply, sequence)));
            }
        }
    }
    if api.node.find_legacy_batch_sequence(&dataset, key, None).await?.is_none() {
        return Ok(None);
    }
    find_legacy_reply(api, &dataset, key, batch).await
}

/// A release up to 0.3.0 recorded neither the body nor the schema, so this tries the schemas that it may have had.
async fn find_legacy_reply(
    api: &Api,
    dataset: &Dataset,
    key: &str,
    batch: &LiveBatch,
) -> Result<Option<ReadReport<Commit>>> {
    // Such a release read every null word of an `unknown` property as null, even `NA`, as this one does in a number.
    let create_dataset = |untyped_names: &[&String]| {
        let mut dataset = dataset.clone();
        for Property { name, property_type } in &mut dataset.schema.properties {
            if *property_type == PropertyType::Unknown || untyped_names.contains(&&*name) {
                *property_type = PropertyType::Integer;
            }
        }
        Arc::new(dataset)
    };
    let names = inspect_body(api, create_dataset(&[]), batch, Body::list_null_word_properties).await?;
    let names = names.unwrap_or_default();
    // A bit is set for each property that was a string already.
    for typed_bits in 0..2_usize.saturating_pow(names.len() as u32).min(MAX_READING_COUNT) {
        let untyped_names = names.iter().zip(0..).filter(|(_, index)| typed_bits.unbounded_shr(*index) & 1 == 0);
        let earlier_dataset = create_dataset(&Vec::from_iter(untyped_names.map(|(name, _)| name)));
        let inspect = |body: &Body| (fingerprint_events(&body.batches), describe_body(body));
        if let Some((fingerprint, reply)) = inspect_body(api, earlier_dataset, batch, inspect).await?
            && let Some(sequence) = api.node.find_legacy_batch_sequence(dataset, key, Some(fingerprint)).await?
        {
            return Ok(Some(set_sequence(reply, sequence)));
        }
    }
    Ok(None)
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

/// Calls `inspect` on the events of `batch`, unless they are invalid in `dataset`.
async fn inspect_body<T: Send + 'static>(
    api: &Api,
    dataset: Arc<Dataset>,
    batch: &LiveBatch,
    inspect: impl FnOnce(&Body) -> T + Send + 'static,
) -> Result<Option<T>> {
    match parse_with_schema(api, dataset, batch.format, batch.bytes.clone(), inspect).await {
        Err(error) if error.code == ErrorCode::InvalidRequest => Ok(None),
        outcome => outcome.map(|(_, findings)| Some(findings)),
    }
}

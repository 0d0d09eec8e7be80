//! Recognises the repetition of a live batch whose words such as `NULL` were nulls at first, because their property had
//! no type, and are strings now.

use std::sync::Arc;

use userseq_api::{Commit, ReadReport};
use userseq_catalog::Dataset;
use userseq_cluster::BatchKey;
use userseq_formats::Body;
use userseq_model::{ErrorCode, EventBatch, PropertyType, Result, count_conflicts};

use super::{Api, LiveBatch, parse_with_schema};

/// Bounds the parses of one refused batch. It covers every combination of four properties.
const MAX_READING_COUNT: usize = 15;

/// Returns the reply to the batch that the dataset `name` has committed with the key of `batch`, if that was `batch` under
/// an earlier schema.
pub(super) async fn find_first_reply(api: &Api, name: &str, batch: &LiveBatch) -> Result<Option<ReadReport<Commit>>> {
    let Some(key) = &batch.key else { return Ok(None) };
    let dataset = api.node.get_dataset(name).await?;
    let names = inspect_body(api, Arc::clone(&dataset), batch, Body::list_null_word_properties).await?;
    let names = names.unwrap_or_default();
    // A bit is set for each property that was a string already.
    for typed_bits in 0..(2_usize.saturating_pow(names.len() as u32) - 1).min(MAX_READING_COUNT) {
        let mut earlier_dataset = Dataset::clone(&dataset);
        for property in &mut earlier_dataset.schema.properties {
            let index = names.iter().position(|name| *name == property.name);
            if index.is_some_and(|index| typed_bits.unbounded_shr(index as u32) & 1 == 0) {
                property.property_type = PropertyType::Unknown;
            }
        }
        let text = key.clone();
        let describe = move |Body { batches, .. }: &Body| {
            let event_count = batches.iter().map(|batch| batch.len() as u64).sum();
            let outcome = Commit { sequence: 0, event_count, conflict_count: count_conflicts(batches) };
            let rounded_value_count = EventBatch::count_rounded_values(batches);
            (BatchKey::new(&text, batches), ReadReport { outcome, rounded_value_count })
        };
        if let Some((key, mut reply)) = inspect_body(api, Arc::new(earlier_dataset), batch, describe).await?
            && let Some(sequence) = api.node.find_batch_sequence(&dataset, &key).await?
        {
            reply.outcome.sequence = sequence.0;
            return Ok(Some(reply));
        }
    }
    Ok(None)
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

//! Widens the property types of a dataset before it takes events that need wider ones.

use userseq_catalog::{CommitKey, Dataset, OFFSET_CONFLICT, Sequence, WidenDataset};
use userseq_model::{EventBatch, Property, Result};

use crate::context::Context;
use crate::log::AppendBatch;

/// Widens `dataset` for `batch`, unless that needs wider types and would be void. Returns its reply in that case.
pub(crate) async fn widen_for_batch(
    context: &Context,
    dataset: &Dataset,
    batch: &AppendBatch,
) -> Result<Option<Sequence>> {
    let properties = batch.inputs.iter().flat_map(EventBatch::iter_properties).collect();
    let properties = list_wider_properties(context, dataset, properties).await?;
    if properties.is_empty() {
        return Ok(None);
    }
    // The offsets are read before the key, because a concurrent copy of the batch may advance them.
    let has_offset_conflict = (batch.offsets.as_ref())
        .is_some_and(|update| context.catalog.get_state().find_advanced_offsets(dataset.id, update).is_none());
    let repeated_reply = match batch.key {
        CommitKey::None => None,
        key => context.catalog.find_repeated_reply(key).await?,
    };
    let reply = repeated_reply.or(has_offset_conflict.then_some(OFFSET_CONFLICT));
    if reply.is_none() {
        context.catalog.propose(WidenDataset { dataset_id: dataset.id, properties }).await?;
    }
    Ok(reply)
}

/// Returns those of `properties` whose types `dataset` does not hold; it must have all of them. If there are any, the local
/// catalog state is current.
async fn list_wider_properties(
    context: &Context,
    dataset: &Dataset,
    properties: Vec<Property>,
) -> Result<Vec<Property>> {
    let is_held = |property: &Property| {
        let found = dataset.schema.find_property(&property.name);
        found.is_some_and(|(_, property_type)| property_type.holds(property.property_type))
    };
    if properties.iter().all(is_held) {
        return Ok(Vec::new());
    }
    context.catalog.read_linearizable().await?.get_dataset_by_id(dataset.id)?.schema.clone().widen(properties)
}

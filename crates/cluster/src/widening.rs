//! Widens the property types of a dataset before it takes events that need wider ones.

use std::sync::Arc;

use userseq_catalog::{Dataset, WidenDataset};
use userseq_model::{Property, Result};

use crate::context::Context;

/// Returns `dataset` with types that hold those of `properties`, all of which it must have.
pub(crate) async fn widen_dataset(
    context: &Context,
    dataset: Arc<Dataset>,
    properties: Vec<Property>,
) -> Result<Arc<Dataset>> {
    let is_held = |property: &Property| {
        let found = dataset.schema.find_property(&property.name);
        found.is_some_and(|(_, property_type)| property_type.holds(property.property_type))
    };
    if properties.iter().all(is_held) {
        return Ok(dataset);
    }
    let dataset = context.catalog.read_linearizable().await?.get_dataset_by_id(dataset.id)?.clone();
    let properties = dataset.schema.clone().widen(properties)?;
    if properties.is_empty() {
        return Ok(dataset);
    }
    Ok(context.catalog.propose(WidenDataset { dataset_id: dataset.id, properties }).await?)
}

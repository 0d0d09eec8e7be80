//! Finds the properties and parse settings that the commit of a live batch must add to its dataset or widen.

use std::sync::Arc;

use userseq_catalog::{CatalogState, Dataset, SchemaChange};
use userseq_model::{EventBatch, Property, Result, Schema};
use userseq_runtime::JobPriority;

use crate::context::Context;

/// Fails if a state no longer allows the names of a batch's new properties. It may block.
type ColumnCheck = Arc<dyn Fn(&CatalogState) -> Result<()> + Send + Sync>;

/// The columns of a live batch that its dataset lacks.
pub struct NewColumns {
    /// The properties that the dataset lacks.
    pub properties: Vec<Property>,
    /// It runs before each proposal of the commit, so another write's new column does not make the batch start again.
    pub check: ColumnCheck,
}

/// A [`SchemaChange`], and the check that completes it for the state at the commit.
#[derive(Clone)]
pub(crate) struct SchemaPlan {
    change: SchemaChange,
    check: Option<ColumnCheck>,
}

impl From<SchemaChange> for SchemaPlan {
    fn from(change: SchemaChange) -> Self {
        Self { change, check: None }
    }
}

impl SchemaPlan {
    /// Returns the change for the local catalog state.
    pub async fn build_change(&self, context: &Context) -> Result<SchemaChange> {
        let Self { mut change, check } = self.clone();
        if let Some(check) = check {
            let state = context.catalog.get_state();
            let properties = &state.get_dataset_by_id(change.dataset_id)?.schema.properties;
            change.known_names = Some(properties.iter().map(|property| property.name.clone()).collect());
            context.environment().run_blocking_at(JobPriority::Feed, move || check(&state)).await?;
        }
        Ok(change)
    }
}

/// Returns what `dataset` lacks for `inputs` and their `new_columns`, if anything.
pub(crate) async fn plan_schema_change(
    context: &Context,
    dataset: &Dataset,
    inputs: &[EventBatch],
    new_columns: Option<NewColumns>,
) -> Result<Option<SchemaPlan>> {
    let (new_properties, check) = new_columns.map(|columns| (columns.properties, columns.check)).unzip();
    let mut additions = Schema { properties: new_properties.unwrap_or_default(), ..Schema::default() };
    let (added, existing): (Vec<_>, _) = inputs
        .iter()
        .flat_map(EventBatch::iter_properties)
        .partition(|property| additions.find_property(&property.name).is_some());
    additions.widen(added)?;
    let properties = [additions.properties, list_wider_properties(context, dataset, existing).await?].concat();
    let settings = Box::new(EventBatch::join_parse_settings(inputs)?);
    // The commit reports a contradiction, since `dataset` may be out of date.
    let has_new_settings = dataset.schema.parsing.clone().merge(&settings).unwrap_or(true);
    let change =
        SchemaChange { dataset_id: dataset.id, properties, known_names: None, source_columns: Vec::new(), settings };
    Ok((!change.properties.is_empty() || has_new_settings || check.is_some()).then_some(SchemaPlan { change, check }))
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

//! Creates datasets and adds properties to them.

use std::sync::Arc;

use userseq_api::DatasetDefinition;
use userseq_catalog::{CatalogError, Dataset, ExtendDataset, PutDataset, Rejection};
use userseq_formats::add_new_properties;
use userseq_model::{Principal, Property, Result, Role};
use userseq_runtime::JobPriority;

use super::{RequestKey, WriteService};
use crate::{authorize_dataset, describe_dataset};

impl WriteService {
    /// Creates the dataset `name` or adds properties to it. With `matches_spellings`, it skips the properties that the
    /// dataset has under another spelling, even if a concurrent request has just added them.
    pub async fn put_dataset(
        &self,
        principal: &Principal,
        name: &str,
        definition: DatasetDefinition,
        matches_spellings: bool,
        request_key: RequestKey,
    ) -> Result<userseq_api::Dataset> {
        authorize_dataset(principal, Role::Write, name)?;
        let identity = definition.identity.clone();
        let (catalog, mut definition) = (self.node.catalog(), convert_definition(name, definition));
        let key = request_key.bind(&(&definition.definition, &definition.settings));
        catalog.check_ready()?;
        if let Some(dataset) = catalog.get_state().datasets.get(name) {
            for Property { name, .. } in &mut definition.definition.properties {
                *name = dataset.schema.get_stored_name(name).to_owned();
            }
        }
        loop {
            let command = match matches_spellings {
                true => {
                    self.build_extension(catalog.get_state().datasets.get(name).cloned(), definition.clone()).await?
                }
                false => definition.clone(),
            };
            match self.node.extend_dataset_once(key, command).await {
                // The local state now has the properties that were added meanwhile.
                Err(CatalogError::Rejected(Rejection::Stale(_))) if matches_spellings => {}
                Ok(_) if !identity.is_empty() => {
                    return self.declare_identity(principal, name, identity, request_key).await;
                }
                outcome => return Ok(describe_dataset(&self.node, principal, &*outcome?)),
            }
        }
    }

    /// Returns the command that puts `definition`, without the properties that `dataset` has under another spelling.
    pub(super) async fn build_extension(
        &self,
        dataset: Option<Arc<Dataset>>,
        definition: ExtendDataset,
    ) -> Result<ExtendDataset> {
        self.environment.run_blocking_at(JobPriority::Feed, move || compare_names(dataset.as_deref(), definition)).await
    }
}

/// The blocking part of [`WriteService::build_extension`].
pub(super) fn compare_names(dataset: Option<&Dataset>, mut command: ExtendDataset) -> Result<ExtendDataset> {
    let definition = &mut command.definition;
    let mut schema = dataset.map(|dataset| dataset.schema.clone()).unwrap_or_default();
    let known_names = Some(schema.properties.iter().map(|property| property.name.clone()).collect());
    add_new_properties(&mut schema, &definition.properties)?;
    definition.properties.retain(|property| schema.find_property(&property.name).is_some());
    Ok(ExtendDataset { known_names, ..command })
}

pub(super) fn convert_definition(name: &str, definition: DatasetDefinition) -> ExtendDataset {
    let properties = definition.properties.into_iter().map(|(name, property_type)| Property { name, property_type });
    let command =
        PutDataset { name: name.to_owned(), properties: properties.collect(), event_order: definition.event_order };
    ExtendDataset { settings: definition.parsing.into(), ..command.into() }
}

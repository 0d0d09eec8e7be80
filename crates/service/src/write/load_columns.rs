//! The properties that the begin of a load defines. An existing dataset gets them only with the load's commit.

use std::sync::Arc;

use userseq_api::IdentityChange;
use userseq_catalog::{
    CatalogError, CatalogState, CreateDataset, ExtendDataset, ExtendLoad, LoadId, LoadStatus, PutDataset, Rejection,
    create_schema_conflict,
};
use userseq_cluster::{CommitOptions, LoadReceipt};
use userseq_model::{ParseSettings, Property, Result};

use super::WriteService;

impl WriteService {
    /// Creates a provisional dataset from `definition`. If the dataset exists, it only checks that it could be extended so.
    pub(super) async fn create_or_check_dataset(&self, definition: &ExtendDataset) -> Result<()> {
        let catalog = self.node.catalog();
        catalog.check_ready()?;
        loop {
            let state = catalog.read_linearizable().await?;
            let dataset = state.datasets.get(&definition.definition.name).cloned();
            self.node.check_dataset_limit(&definition.definition.name)?;
            let command = self.build_extension(dataset.clone(), definition.clone()).await?;
            let command = ExtendDataset { is_provisional: true, ..command };
            let outcome = match dataset {
                Some(_) => CatalogState::clone(&state).apply(&command).map_err(CatalogError::Rejected),
                None => catalog.propose(CreateDataset(command)).await,
            };
            match outcome {
                Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    /// Adds `settings` and `properties` to an uncommitted load, except those that it has under another spelling. Fails if
    /// the dataset has gained another spelling of a property that the load added before.
    pub(super) async fn extend_load(
        &self,
        load_id: LoadId,
        properties: &[Property],
        settings: &ParseSettings,
        identity: &IdentityChange,
    ) -> Result<()> {
        let catalog = self.node.catalog();
        loop {
            let state = catalog.get_state();
            let load = state.get_load(load_id)?;
            if matches!(load.status, LoadStatus::Committed(_)) {
                return Ok(());
            }
            let dataset = state.get_load_dataset(load)?;
            let choose_names = |dataset: &Arc<userseq_catalog::Dataset>, properties: &[Property]| {
                let definition =
                    PutDataset { name: dataset.name.clone(), properties: properties.to_vec(), event_order: None };
                self.build_extension(Some(Arc::clone(dataset)), definition.into())
            };
            let has_uncompared_properties = state.has_uncompared_properties(load_id);
            if has_uncompared_properties {
                let earlier = state.list_load_properties(load_id);
                let committed_dataset = state.get_dataset_by_id(dataset.id)?;
                let outcome = choose_names(committed_dataset, earlier).await;
                let kept =
                    outcome.map_err(|error| create_schema_conflict(load_id, &error.message))?.definition.properties;
                if let Some(Property { name, .. }) = earlier.iter().find(|property| !kept.contains(property)) {
                    return Err(create_schema_conflict(load_id, &format!("property {name:?} has another spelling")));
                }
            }
            let mut properties = choose_names(&dataset, properties).await?.definition.properties;
            properties.retain(|property| !dataset.schema.properties.contains(property));
            let has_new_settings = dataset.schema.parsing.clone().merge(settings)?;
            if properties.is_empty() && !has_uncompared_properties && !has_new_settings && identity.is_empty() {
                return Ok(());
            }
            let known_names = dataset.schema.properties.iter().map(|property| property.name.clone()).collect();
            let (settings, IdentityChange { key, append }) = (settings.clone().into(), identity.clone());
            match catalog.propose(ExtendLoad { load_id, properties, known_names, settings, key, append }).await {
                // The local state now has the properties that were added meanwhile.
                Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Commits a load, unless its dataset has gained another spelling of one of the load's new properties.
    pub(super) async fn commit_with_columns(&self, load_id: LoadId, options: CommitOptions) -> Result<LoadReceipt> {
        if let Some(dataset_id) = self.node.catalog().get_state().loads.get(&load_id).map(|load| load.dataset_id) {
            self.node.limit_respelled_times(dataset_id).await?;
        }
        let compare_names = || async {
            if self.node.catalog().get_state().has_uncompared_properties(load_id) {
                self.extend_load(load_id, &[], &ParseSettings::default(), &IdentityChange::default()).await?;
            }
            Ok(())
        };
        loop {
            // A load that already conflicts is not prepared.
            compare_names().await?;
            let outcome = self.node.commit_validated_load(load_id.0, options, compare_names).await;
            // The current state cannot show the cause: another copy of the request may have compared the names since.
            if outcome.as_ref().err() != Some(&ExtendLoad::create_uncompared_error(load_id)) {
                return outcome;
            }
            self.node.catalog().read_linearizable().await?;
        }
    }
}

//! Commits the changes that a client may send several times, through several nodes.

use std::sync::Arc;

use userseq_catalog::{
    ApplyOnce, CatalogError, Dataset, DatasetId, ExtendDataset, IdempotencyKey, RequestedChange, Sequence,
};
use userseq_model::{ErrorCode, Result};

use crate::{LoadReceipt, Node};

impl Node {
    /// Applies `change`, or returns the outcome of the request that had `key` within the last hour.
    ///
    /// A `change` that is `not_found` counts as such a request: it may repeat one that removed its target, and its own
    /// late copy must spare a target that is created afterwards.
    pub async fn apply_once(&self, key: Option<IdempotencyKey>, change: Result<RequestedChange>) -> Result<Sequence> {
        let (change, own_error) = match change {
            Err(error) if error.code == ErrorCode::NotFound && key.is_some() => {
                (RequestedChange::NotFound, Some(error))
            }
            change => (change?, None),
        };
        let key = key.unwrap_or_else(|| self.context.generate_idempotency_key(DatasetId(0)));
        self.catalog().propose(ApplyOnce { key, change }).await?.map_err(|error| own_error.unwrap_or(error))
    }

    /// Like [`Self::refresh_dataset`], for a request with `key`. If that is `not_found`, so is each copy of the request
    /// within an hour, although a dataset has taken the name since.
    pub async fn resolve_request_target(&self, name: &str, key: Option<IdempotencyKey>) -> Result<Arc<Dataset>> {
        match (self.refresh_dataset(name).await, key) {
            (Ok(dataset), Some(key)) => self.catalog().get_state().check_request_target(key).map(|()| dataset),
            (Err(error), Some(_)) => self.apply_once(key, Err(error.clone())).await.and(Err(error)),
            (outcome, None) => outcome,
        }
    }

    /// Returns the receipt of the load that a request with `key` has committed. Call [`Self::resolve_request_target`] first.
    pub fn find_request_receipt(&self, key: Option<IdempotencyKey>) -> Option<LoadReceipt> {
        let state = self.catalog().get_state();
        let sequence = state.find_request_sequence(key?)?;
        state.loads.values().filter_map(|load| LoadReceipt::find(load)).find(|receipt| receipt.sequence == sequence)
    }

    /// Proposes `command`, unless a request had `key` within the last hour. Returns the dataset of its name.
    pub async fn extend_dataset_once(
        &self,
        key: Option<IdempotencyKey>,
        command: ExtendDataset,
    ) -> std::result::Result<Arc<Dataset>, CatalogError> {
        let name = command.definition.name.clone();
        self.check_dataset_limit(&name).map_err(|error| CatalogError::Rejected(error.into()))?;
        match key {
            None => self.catalog().propose(command).await,
            key => self.change_dataset_once(&name, key, RequestedChange::ExtendDataset(command)).await,
        }
    }

    /// Applies `change`, unless a request had `key` within the last hour. Returns the dataset `name`.
    pub async fn change_dataset_once(
        &self,
        name: &str,
        key: Option<IdempotencyKey>,
        change: RequestedChange,
    ) -> std::result::Result<Arc<Dataset>, CatalogError> {
        // The proposal itself may be repeated.
        let key = key.unwrap_or_else(|| self.context.generate_idempotency_key(DatasetId(0)));
        let outcome = self.catalog().propose(ApplyOnce { key, change }).await?;
        let dataset = outcome.and_then(|_| self.catalog().get_state().get_dataset(name).cloned());
        dataset.map_err(|error| CatalogError::Rejected(error.into()))
    }
}

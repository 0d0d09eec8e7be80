//! Keeps a request from depending on a schema that is older than one which another node has acknowledged.
//!
//! Invariant: a refusal, and a reading of a body that another schema could change, rest on a schema that was current at
//! some moment of the request. Any other request needs no call to the catalog.

use std::sync::Arc;

use userseq_catalog::{Dataset, LoadId};
use userseq_model::{Error, ErrorCode, Result};

use crate::Node;

impl Node {
    /// Runs `operation` on `dataset`. Repeats it if it is refused, and the dataset of that name now has another schema
    /// or id. A refused `operation` must have committed no events.
    pub async fn retry_if_schema_changed<T, F>(
        &self,
        dataset: Arc<Dataset>,
        operation: impl Fn(Arc<Dataset>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.retry_with_current_schema(dataset, None, operation).await
    }

    /// Like [`Self::retry_if_schema_changed`], with the schema of the load `load_id`, which the local state must have.
    pub async fn retry_if_load_schema_changed<T, F>(
        &self,
        load_id: u64,
        operation: impl Fn(Arc<Dataset>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let state = self.catalog().get_state();
        let dataset = state.get_load_dataset(state.get_load(LoadId(load_id))?)?;
        drop(state);
        self.retry_with_current_schema(dataset, Some(load_id), operation).await
    }

    async fn retry_with_current_schema<T, F>(
        &self,
        mut dataset: Arc<Dataset>,
        load_id: Option<u64>,
        operation: impl Fn(Arc<Dataset>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        use ErrorCode::{Conflict, InvalidRequest, NotFound, TooLarge};
        loop {
            let error = match operation(Arc::clone(&dataset)).await {
                Err(error) if matches!(error.code, InvalidRequest | NotFound | Conflict | TooLarge) => error,
                outcome => return outcome,
            };
            let current = match load_id {
                Some(load_id) => self.read_load_dataset(load_id).await,
                None => self.refresh_dataset(&dataset.name).await,
            };
            let current =
                current.map_err(|failure| if failure == error { failure } else { failure.with_context(&error) })?;
            if has_same_schema(&current, &dataset) {
                return Err(error);
            }
            dataset = current;
        }
    }

    /// Fails with `conflict` if a change of the schema of `dataset` has been acknowledged, so that
    /// [`Self::retry_if_schema_changed`] repeats its operation. With `load_id`, the schema is that of the load. Like a
    /// commit, it waits for an election.
    pub async fn confirm_schema(&self, dataset: &Dataset, load_id: Option<u64>) -> Result<()> {
        let current = match load_id {
            Some(load_id) => self.read_load_dataset(load_id).await?,
            None => self.catalog().read_linearizable().await?.get_dataset(&dataset.name)?.clone(),
        };
        if has_same_schema(&current, dataset) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Conflict, format!("the schema of dataset {:?} has changed", dataset.name)))
    }

    async fn read_load_dataset(&self, load_id: u64) -> Result<Arc<Dataset>> {
        let state = self.catalog().read_linearizable().await?;
        state.get_load_dataset(state.get_load(LoadId(load_id))?)
    }
}

fn has_same_schema(left: &Dataset, right: &Dataset) -> bool {
    left.id == right.id && left.schema == right.schema
}

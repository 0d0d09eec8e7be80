//! Keeps a request from depending on a schema that is older than one which another node has acknowledged.
//!
//! Invariant: a refusal, and a reading of a body that another schema could change, rest on a schema that was current at
//! some moment of the request. Any other request needs no call to the catalog: the commit of a live batch checks its key and its
//! parse settings.

use std::sync::Arc;

use userseq_catalog::{Dataset, PartAttempt};
use userseq_model::{Error, ErrorCode, Result};

use crate::Node;

impl Node {
    /// Runs `operation` on `dataset`. Repeats it if it is refused, and the dataset of that name now has another schema,
    /// declaration or id. A refused `operation` must have committed no events.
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

    /// Like [`Self::retry_if_schema_changed`], with the schema of `part`, whose load the local state must have.
    pub async fn retry_if_load_schema_changed<T, F>(
        &self,
        part: PartAttempt,
        operation: impl Fn(Arc<Dataset>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let dataset = self.catalog().get_state().get_attempt_dataset(part)?;
        self.retry_with_current_schema(dataset, Some(part), operation).await
    }

    async fn retry_with_current_schema<T, F>(
        &self,
        mut dataset: Arc<Dataset>,
        part: Option<PartAttempt>,
        operation: impl Fn(Arc<Dataset>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        use ErrorCode::{AmbiguousIdentity, Conflict, InvalidRequest, NotFound, TooLarge};
        loop {
            let error = match operation(Arc::clone(&dataset)).await {
                Err(error)
                    if matches!(error.code, InvalidRequest | NotFound | Conflict | TooLarge | AmbiguousIdentity) =>
                {
                    error
                }
                outcome => return outcome,
            };
            let current = match part {
                Some(part) => self.read_load_dataset(part).await,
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
    /// [`Self::retry_if_schema_changed`] repeats its operation. With `part`, the schema is that of the attempt. Like a
    /// commit, it waits for an election.
    pub async fn confirm_schema(&self, dataset: &Dataset, part: Option<PartAttempt>) -> Result<()> {
        let current = match part {
            Some(part) => self.read_load_dataset(part).await?,
            None => self.catalog().read_linearizable().await?.get_dataset(&dataset.name)?.clone(),
        };
        if has_same_schema(&current, dataset) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Conflict, format!("the schema of dataset {:?} has changed", dataset.name)))
    }

    async fn read_load_dataset(&self, part: PartAttempt) -> Result<Arc<Dataset>> {
        self.catalog().read_linearizable().await?.get_attempt_dataset(part)
    }
}

fn has_same_schema(left: &Dataset, right: &Dataset) -> bool {
    left.id == right.id && left.schema == right.schema && left.identity == right.identity
}

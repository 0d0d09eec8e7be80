//! Keeps a request from depending on a schema that is older than one which another node has acknowledged.
//!
//! Invariant: a refusal, and a reading of a body that another schema could change, rest on a schema that was current at
//! some moment of the request. Any other request needs no call to the catalog.

use std::sync::Arc;

use userseq_catalog::Dataset;
use userseq_model::{Error, ErrorCode, Result};

use crate::Node;

impl Node {
    /// Runs `operation` on `dataset`. Repeats it if it is refused, and the dataset of that name now has another schema
    /// or id. A refused `operation` must have committed no events.
    pub async fn retry_if_schema_changed<T, F>(
        &self,
        mut dataset: Arc<Dataset>,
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
            let current = self.refresh_dataset(&dataset.name).await.map_err(|failure| failure.with_context(&error))?;
            if has_same_schema(&current, &dataset) {
                return Err(error);
            }
            dataset = current;
        }
    }

    /// Fails with `conflict` if a change of the schema of `dataset` has been acknowledged, so that
    /// [`Self::retry_if_schema_changed`] repeats its operation. Like a commit, it waits for an election.
    pub async fn confirm_schema(&self, dataset: &Dataset) -> Result<()> {
        if has_same_schema(self.catalog().read_linearizable().await?.get_dataset(&dataset.name)?, dataset) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::Conflict, format!("the schema of dataset {:?} has changed", dataset.name)))
    }
}

fn has_same_schema(left: &Dataset, right: &Dataset) -> bool {
    left.id == right.id && left.schema == right.schema
}

//! Adds the rows of a live batch to the write history of its dataset before they are logged.

use userseq_catalog::{CatalogError, CommitKey, Dataset, RecordLiveRows};
use userseq_model::{Coverage, Result};

use crate::context::Context;
use crate::log::AppendBatch;

impl Context {
    /// Fails with `ambiguous_identity` if `batch`, which has `event_types`, starts a feed that may repeat loaded rows.
    /// It calls the catalog only for the first batch of an hour.
    pub(in crate::log) async fn record_live_rows(
        &self,
        dataset: &Dataset,
        batch: &AppendBatch,
        event_types: &[&str],
    ) -> Result<()> {
        let (state, coverage) =
            (self.catalog.get_state(), Coverage::from_batches(&batch.inputs, &dataset.identity.key));
        if state.has_live_rows(dataset.id, &coverage) {
            return Ok(());
        }
        // The first copy of a repeated batch may have been deleted since, and the repeat adds no row.
        if batch.key != CommitKey::None
            && self.catalog.find_repeated_reply(batch.key).await.is_ok_and(|reply| reply.is_some())
        {
            return Ok(());
        }
        state.check_live_spellings(dataset, &batch.inputs)?;
        let has_key = !dataset.identity.key.is_empty();
        let outcome =
            self.catalog.propose(RecordLiveRows { dataset_id: dataset.id, coverage: coverage.clone(), has_key }).await;
        if let Err(CatalogError::Rejected(_)) = outcome {
            // Unlike the catalog, this node can name the event type.
            self.catalog.get_state().check_live_rows(dataset.id, &coverage, event_types.iter().copied())?;
        }
        Ok(outcome?)
    }
}

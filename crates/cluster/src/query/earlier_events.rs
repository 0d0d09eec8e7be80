//! Keeps `complete_until` from falling when events of release 0.2.0 or earlier are deleted.
//!
//! The catalog has no latest timestamp for their commits, so each query finds it among the visible events.

use userseq_catalog::{Dataset, DatasetId, RecordLatestTimestamp};
use userseq_model::Result;

use crate::Node;

impl Node {
    /// Records the `complete_until` of `dataset` if it rests on stored events. Call it before deleting any of them.
    pub(crate) async fn record_latest_timestamp(&self, dataset: &Dataset) -> Result<()> {
        let state = self.catalog().get_state();
        let completeness = state.get_completeness(dataset.id, state.published);
        if completeness.unrecorded_until.is_none() {
            return Ok(());
        }
        let query_json = format!(r#"{{"type": "count", "to": "1970-01-01", "min_snapshot": {}}}"#, state.last_sequence);
        let complete_until = self.query(&dataset.name, &query_json).await?.complete_until;
        if let Some(timestamp) = complete_until {
            self.catalog().propose(RecordLatestTimestamp { dataset_id: dataset.id, timestamp }).await?;
        }
        Ok(())
    }

    /// Lowers the [`respelled_until`](userseq_model::WriteHistory::respelled_until) of a dataset from the time of the upgrade
    /// to that of its last event, unless that was done.
    pub async fn limit_respelled_times(&self, dataset_id: DatasetId) -> Result<()> {
        let state = self.catalog().get_state();
        if state.has_upgrade_bound(dataset_id) {
            self.record_latest_timestamp(state.get_dataset_by_id(dataset_id)?).await?;
        }
        Ok(())
    }
}

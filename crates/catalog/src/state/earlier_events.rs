//! The latest timestamp of the events that release 0.2.0 or earlier stored.

use serde::{Deserialize, Serialize};
use userseq_model::Timestamp;

use super::{CatalogState, DatasetId, Proposal};
use crate::Rejection;

/// Records a latest timestamp that a query found in the stored events, for all snapshots with a later commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLatestTimestamp {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The `complete_until` of one of its snapshots.
    pub timestamp: Timestamp,
}

impl Proposal for RecordLatestTimestamp {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.get_dataset_by_id(self.dataset_id)?;
        state.record_latest_timestamp(self.dataset_id, Some(self.timestamp));
        state.limit_respelled_times(self.dataset_id, self.timestamp + 1);
        Ok(())
    }
}

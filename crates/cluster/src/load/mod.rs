//! Bulk loads, as seen from the node that a loader talks to. Any node can take any step of any load.
//!
//! A loader begins a load, stages slices, finishes its parts and commits. The slices bypass the log: each is cut by
//! partition and synced on that partition's nodes, where queries and duplicate probes do not see it. The commit seals
//! the load, waits until the replicas have prepared it and then appends one record to the log.

mod commit;
mod staging;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_catalog::{AbortLoad, BeginLoad, FinishPart, IdempotencyKey, Load, LoadId, LoadPart, LoadStatus};
use userseq_model::Result;

use crate::{CommitReceipt, Node};

/// The position of a slice in a bulk load. The input order is by `part`, then `slice_index`, then row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceAddress {
    /// The number of the part.
    pub part: u32,
    /// Drawn at random each time that a loader starts the part, so that two runs never mix their slices.
    pub attempt: u64,
    /// The index of the slice within the attempt, from 0. A repeated address must carry the same rows.
    pub slice_index: u32,
}

/// The state of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoadHandle {
    /// Identifies the load in later calls.
    pub load_id: u64,
    /// The parts that need not be sent again, in ascending order.
    pub finished_parts: Vec<u32>,
    /// The acknowledgement, if the load is committed.
    pub committed: Option<CommitReceipt>,
}

impl From<&Load> for LoadHandle {
    fn from(load: &Load) -> Self {
        let committed = match load.status {
            LoadStatus::Committed(sequence) => Some(CommitReceipt { sequence, event_count: load.count_events() }),
            LoadStatus::Open | LoadStatus::Sealed => None,
        };
        Self { load_id: load.id.0, finished_parts: load.parts.keys().copied().collect(), committed }
    }
}

impl Node {
    /// Opens a bulk load, or returns the one that was begun with `idempotency_key` and is not aborted.
    pub async fn begin_load(&self, dataset_name: &str, idempotency_key: Option<&str>) -> Result<LoadHandle> {
        let dataset_id = self.get_dataset(dataset_name).await?.id;
        let key = idempotency_key.map(|key| IdempotencyKey::new(dataset_id, key));
        let key = key.unwrap_or_else(|| self.context.generate_idempotency_key(dataset_id));
        Ok(LoadHandle::from(&*self.catalog().propose(BeginLoad { dataset_id, key }).await?))
    }

    /// Stages `slice`, the bytes of a [`userseq_storage::Slice`], and returns its row count. Safe to repeat.
    pub async fn add_load_slice(&self, load_id: u64, address: SliceAddress, slice: Bytes) -> Result<u64> {
        self.catalog().check_ready()?;
        staging::stage_slice(&self.context, &self.files, LoadId(load_id), address, slice).await
    }

    /// Declares that an attempt has staged all slices of the part `part_number`. The first attempt to finish counts.
    pub async fn finish_load_part(&self, load_id: u64, part_number: u32, part: LoadPart) -> Result<()> {
        self.catalog().check_ready()?;
        self.catalog().propose(FinishPart { load_id: LoadId(load_id), part_number, part }).await?;
        Ok(())
    }

    /// Commits the finished parts of a load atomically, once the replicas have sorted them. Safe to repeat.
    pub async fn commit_load(&self, load_id: u64) -> Result<CommitReceipt> {
        self.catalog().check_ready()?;
        commit::commit_load(&self.context, LoadId(load_id)).await
    }

    /// Discards a load that is not committed.
    pub async fn abort_load(&self, load_id: u64) -> Result<()> {
        self.catalog().check_ready()?;
        Ok(self.catalog().propose(AbortLoad { load_id: LoadId(load_id) }).await?)
    }
}

//! Reports what the replicas of this node lack for good, when an operator abandons data.
//!
//! Invariant: a report stays true. The replica is durable up to it and applies no segment without a holder afterwards.

use std::sync::Arc;

use userseq_catalog::{CatalogState, Commit, LostCommits};
use userseq_model::Result;

use super::Replicas;
use super::state::{OpenStore, Replica, ReplicaKey};
use crate::abandonment::{Deficit, ListDeficits};
use crate::context::{Context, wait_for};
use crate::load::{FetchError, StagedLoads};
use crate::multicast::register_relay;

/// Answers [`ListDeficits`].
pub(super) struct DeficitReporter {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    staged: Arc<StagedLoads>,
}

impl DeficitReporter {
    pub fn register(replicas: &Arc<Replicas>, staged: Arc<StagedLoads>) {
        let context = &replicas.context;
        let reporter = Arc::new(Self { context: context.clone(), replicas: replicas.clone(), staged });
        context.register(&reporter, Self::serve_deficits);
        register_relay::<ListDeficits>(context);
    }

    async fn serve_deficits(self: Arc<Self>, request: ListDeficits) -> Result<Vec<Deficit>> {
        let find_table =
            || Some(self.replicas.get_table()).filter(|table| table.placement.version >= request.placement_version);
        let (table, state) = (wait_for(&self.replicas.changes, find_table).await, self.context.catalog.get_state());
        let mut deficits = Vec::new();
        for (key, replica) in &table.replicas {
            deficits.push((key.dataset_id, key.range, self.find_unobtainable_commits(&state, replica).await?));
        }
        self.context.check_in_service().map(|()| deficits)
    }

    async fn find_unobtainable_commits(&self, state: &CatalogState, replica: &Replica) -> Result<LostCommits> {
        let ReplicaKey { dataset_id, range } = replica.key;
        let mut durable_sequence = replica.get_start_sequence(state);
        if let Some(store) = replica.get_store() {
            durable_sequence = durable_sequence.max(store.run_job(&self.context, OpenStore::flush_after_apply).await?);
        }
        if durable_sequence < state.find_replay_floor(dataset_id, range) {
            return Ok(LostCommits::All);
        }
        let mut sequences = Vec::new();
        for (sequence, commit) in Vec::from_iter(state.iter_commits(durable_sequence, state.last_sequence)) {
            match commit {
                Commit::Segment(segment) if segment.holders.is_empty() => {
                    let batches = segment.batches.iter().filter(|batch| batch.dataset_id == dataset_id);
                    sequences.extend(batches.filter_map(|batch| batch.sequence));
                }
                Commit::Load(load)
                    if load.dataset_id == dataset_id && !state.is_commit_lost(dataset_id, range, sequence) =>
                {
                    match self.staged.fetch_load(load, range).await {
                        Ok(_) => {}
                        // The replicas have flushed the load meanwhile, and its slices were deleted.
                        Err(FetchError::Missing(_)) if self.context.refresh_state().await?.is_load_garbage(load.id) => {
                        }
                        Err(FetchError::Missing(_)) => sequences.push(sequence),
                        Err(FetchError::Failed(error)) => return Err(error),
                    }
                }
                _ => {}
            }
        }
        Ok(LostCommits::Only(sequences))
    }
}

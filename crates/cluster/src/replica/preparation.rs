//! Turns sealed bulk loads into runs before they commit, beside the follower, so that they do not delay live events.
//!
//! Invariant: a store that has prepared a load has every staged slice of its range on this node's disk. The prepared
//! runs themselves are not durable; after a restart the load is prepared again.

use std::convert::Infallible;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, Load, LoadId, LoadStatus};
use userseq_model::{HashRange, Result};
use userseq_runtime::Request;
use userseq_storage::{PreparedLoad, StorageError};

use super::Replicas;
use super::state::{Interruption, OpenStore, Preparation, Replica};
use crate::context::wait_for;
use crate::slices::FetchError;

/// Asks how far the recipient's replicas have come with a sealed load. It waits briefly for all of them to finish.
#[derive(Serialize, Deserialize)]
pub(crate) struct PollLoad {
    pub load_id: LoadId,
}

impl Request for PollLoad {
    const SERVICE: &'static str = "replica.poll_load";
    /// The ranges that are prepared or have failed. Those that are absent are in progress or have no store.
    type Response = Result<Vec<(HashRange, Result<(), FetchError>)>>;
}

impl Replicas {
    pub(super) async fn prepare_loads(
        &self,
        replica: &Replica,
        store: &Arc<OpenStore>,
    ) -> Result<Infallible, Interruption> {
        let mut changes = self.context.watch_changes();
        loop {
            changes.mark_unchanged();
            let loads = list_pending_loads(&self.context.catalog.get_state(), replica, store);
            let is_pending = |load_id: &LoadId| loads.iter().any(|load| load.id == *load_id);
            let obsolete: Vec<_> =
                store.preparations.lock().extract_if(.., |load_id, _| !is_pending(load_id)).collect();
            if !obsolete.is_empty() {
                // Dropping a prepared load deletes its files.
                self.context.environment().run_blocking(|| drop(obsolete)).await;
            }
            let mut has_failed = false;
            for load in loads {
                if matches!(store.preparations.lock().get(&load.id), None | Some(Preparation::Failed(_))) {
                    let preparation = self.prepare_load(store, &load).await?;
                    has_failed |= matches!(preparation, Preparation::Failed(_));
                    store.preparations.lock().insert(load.id, preparation);
                    self.notify_change();
                }
            }
            if has_failed {
                self.context.sleep_before_retry().await;
            } else {
                changes.changed().await.expect("the context outlives its tasks");
            }
        }
    }

    async fn prepare_load(&self, store: &Arc<OpenStore>, load: &Load) -> Result<Preparation, StorageError> {
        let _permit = self.limits.preparations.acquire().await;
        let slices = match self.files.fetch_load(load, store.hash_range()).await {
            Ok(slices) => slices,
            Err(error) => return Ok(Preparation::Failed(error)),
        };
        let byte_count = slices.iter().map(|slice| slice.as_bytes().len() as u64).sum();
        if let Err(error) = self.context.check_disk_space(byte_count).await {
            return Ok(Preparation::Failed(error.into()));
        }
        let state = self.context.catalog.get_state();
        let dataset = state.get_dataset_by_id(load.dataset_id).expect("datasets are never removed").clone();
        drop(state);
        let prepare = move |store: &OpenStore| store.prepare_load(&dataset.schema, &slices);
        store.run_job(&self.context, prepare).await.map(Preparation::Prepared)
    }

    /// Hands a prepared load to the follower. Returns `None` after a short wait, so that it can re-read the log floor.
    pub(super) async fn take_prepared_load(&self, store: &OpenStore, load_id: LoadId) -> Option<PreparedLoad> {
        let take_load = || {
            let mut preparations = store.preparations.lock();
            let preparation = preparations.get_mut(&load_id)?;
            match std::mem::replace(preparation, Preparation::Taken) {
                Preparation::Prepared(load) => return Some(load),
                other => *preparation = other,
            }
            None
        };
        tokio::time::timeout(self.context.settings().retry_interval, wait_for(&self.changes, take_load)).await.ok()
    }

    pub(super) async fn serve_load_poll(self: Arc<Self>, request: PollLoad) -> <PollLoad as Request>::Response {
        self.context.check_in_service()?;
        let is_finished =
            || self.list_outcomes(request.load_id).iter().all(|(_, outcome)| matches!(outcome, Some(Ok(()))));
        let completion = wait_for(&self.changes, || is_finished().then_some(()));
        let _ = tokio::time::timeout(self.context.settings().retry_interval, completion).await;
        let outcomes = self.list_outcomes(request.load_id).into_iter();
        Ok(outcomes.filter_map(|(range, outcome)| Some((range, outcome?))).collect())
    }

    fn list_outcomes(&self, load_id: LoadId) -> Vec<(HashRange, Option<Result<(), FetchError>>)> {
        let Some(load) = self.context.catalog.get_state().loads.get(&load_id).cloned() else { return Vec::new() };
        let get_outcome = |replica: &Replica| match replica.get_store()?.preparations.lock().get(&load_id)? {
            Preparation::Failed(error) => Some(Err(error.clone())),
            Preparation::Prepared(_) | Preparation::Taken => Some(Ok(())),
        };
        let table = self.get_table();
        let replicas = table.iterate_replicas(load.dataset_id, HashRange::FULL);
        replicas.map(|replica| (replica.key.range, get_outcome(replica))).collect()
    }
}

/// Returns the sealed and committed loads that `store` has yet to apply, in the order in which it will need them.
fn list_pending_loads(state: &CatalogState, replica: &Replica, store: &OpenStore) -> Vec<Arc<Load>> {
    let get_sequence = |load: &Load| match load.status {
        LoadStatus::Open => None,
        LoadStatus::Sealed => Some(u64::MAX),
        LoadStatus::Committed(sequence) => Some(sequence),
    };
    let applied_sequence = store.applied_sequence();
    let dataset_loads = state.loads.values().filter(|load| load.dataset_id == replica.key.dataset_id);
    let mut loads: Vec<_> = dataset_loads.filter(|load| get_sequence(load) > Some(applied_sequence)).cloned().collect();
    loads.sort_by_key(|load| get_sequence(load));
    loads
}

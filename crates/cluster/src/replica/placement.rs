//! Makes the node's replicas match the catalog's placement and datasets.
//!
//! Invariant: a store is frozen before it is split. Its parts therefore start at least as durable as anything that was
//! reported for it. It keeps answering queries until they replace it in one step.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use futures::future::try_join_all;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Sequence};
use userseq_model::HashRange;
use userseq_runtime::Task;
use userseq_storage::{StorageError, Store};

use super::directories::{Directories, open_store};
use super::stale::join_split_stores;
use super::state::{OpenStore, Replica, ReplicaKey};
use super::supervisor::Supervisor;
use super::{Replicas, Table};
use crate::context::Context;

/// A node with more stores looks for unused directories less often.
const LISTED_DIRECTORIES_PER_INTERVAL: usize = 256;

type Tasks = BTreeMap<ReplicaKey, Task<()>>;

/// Creates and releases replicas.
pub(super) struct Reconciler {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    directories: Arc<Directories>,
    supervisor: Arc<Supervisor>,
}

impl Reconciler {
    pub fn new(replicas: &Arc<Replicas>, directories: Arc<Directories>, supervisor: Supervisor) -> Self {
        let context = &replicas.context;
        Self { context: context.clone(), replicas: replicas.clone(), directories, supervisor: Arc::new(supervisor) }
    }

    pub async fn follow_placement(self) {
        self.context.catalog.wait_until_ready().await;
        let Err(error) = self.reconcile_forever().await;
        self.context.catalog.take_out_of_service(&error.to_string());
    }

    async fn reconcile_forever(&self) -> Result<Infallible, StorageError> {
        let get_key = |state: &CatalogState| {
            (state.placement.version, state.datasets.len(), state.datasets.values().map(|dataset| dataset.id).max())
        };
        let (mut tasks, mut boot_stores) = (Tasks::new(), self.directories.open_stores(&self.context).await?);
        let get_removal_time = |store_count: usize| {
            let interval_count = 2 + (store_count / LISTED_DIRECTORIES_PER_INTERVAL) as u32;
            self.context.environment().get_next_tick(interval_count * self.context.settings().retry_interval)
        };
        // A change does not postpone it, or frequent ones would keep unused directories forever.
        let mut removal_time = get_removal_time(boot_stores.len());
        loop {
            let state = self.context.catalog.get_state();
            self.reconcile(&state, &mut tasks, std::mem::take(&mut boot_stores)).await?;
            let reconciled_key = get_key(&state);
            drop(state);
            loop {
                let change = self.context.wait_for(|state| (get_key(&state) != reconciled_key).then_some(()));
                if Instant::now() < removal_time && tokio::time::timeout_at(removal_time, change).await.is_ok() {
                    break;
                }
                self.directories.remove_unused(&self.replicas).await?;
                removal_time = get_removal_time(tasks.len());
            }
        }
    }

    /// Replaces the table. New replicas start from `sources` or from the replicas that they succeed, if possible.
    async fn reconcile(
        &self,
        state: &CatalogState,
        tasks: &mut Tasks,
        mut sources: Vec<Arc<OpenStore>>,
    ) -> Result<(), StorageError> {
        let partitions = state.placement.partitions.iter();
        let partitions = partitions.filter(|partition| partition.is_stored_on(self.context.node_id()));
        let stored_ranges = Vec::from_iter(partitions.map(|partition| partition.range));
        let assigned_keys = Self::list_assigned_keys(state, &stored_ranges);
        let mut replicas = self.replicas.get_table().replicas.clone();
        let released: Vec<_> = replicas.extract_if(.., |key, _| !assigned_keys.contains_key(key)).collect();
        let mut stale_stores = Vec::new();
        for (key, replica) in released {
            tasks.remove(&key);
            let (store, replica_stale_stores) = replica.get_all_stores();
            sources.extend(store);
            stale_stores.extend(replica_stale_stores);
        }
        for store in Vec::from_iter(sources.extract_if(.., |store| store.check_history(state).is_err())) {
            match store.run_job(&self.context, OpenStore::freeze_and_flush).await {
                Err(error) if error.is_corruption() => tracing::warn!("{} is damaged: {error}", store.path()),
                outcome => stale_stores.push(outcome.map(|()| store)?),
            }
        }
        let (sources, stale_stores) = (&sources, &stale_stores);
        for store in sources.iter().chain(stale_stores) {
            let partitions = state.placement.find_partitions(store.key().range);
            if !partitions.iter().all(|partition| partition.is_stored_on(self.context.node_id())) {
                self.directories.release_store(&self.context, store).await?;
            }
        }
        let creations = assigned_keys.iter().filter(|(key, _)| !replicas.contains_key(key));
        let creations = creations.map(|(&key, &created_sequence)| async move {
            let joined_stores = join_split_stores(&self.context, &self.directories, state, key, stale_stores).await?;
            let stale_stores = stale_stores.iter().filter(|store| store.key().covers(key));
            let replica = Replica::new(key, created_sequence, stale_stores.cloned().chain(joined_stores).collect());
            self.create_store(state, &replica, sources).await?.inspect(|store| replica.set_store(store.clone()));
            Ok::<_, StorageError>(Arc::new(replica))
        });
        let new_replicas = try_join_all(creations.collect::<Vec<_>>()).await?;
        replicas.extend(new_replicas.iter().map(|replica| (replica.key, replica.clone())));
        *self.replicas.table.lock() = Arc::new(Table { placement: state.placement.clone(), stored_ranges, replicas });
        for replica in new_replicas {
            tasks.insert(
                replica.key,
                self.context.environment().spawn(self.supervisor.clone().run_replica(replica)).abort_on_drop(),
            );
        }
        self.replicas.notify_change();
        Ok(())
    }

    /// Returns the replicas that this node should have, each with its dataset's creation sequence.
    fn list_assigned_keys(state: &CatalogState, stored_ranges: &[HashRange]) -> BTreeMap<ReplicaKey, Sequence> {
        let keys = stored_ranges.iter().flat_map(|&range| {
            let datasets = state.datasets.values();
            datasets.map(move |dataset| (ReplicaKey { dataset_id: dataset.id, range }, dataset.created_sequence))
        });
        keys.collect()
    }

    /// Returns a store for `replica` if one can be made without a peer: the most advanced source that covers it, a part of
    /// that source, or an empty store if the log still has all commits of the dataset and no stale store is left.
    async fn create_store(
        &self,
        state: &CatalogState,
        replica: &Replica,
        sources: &[Arc<OpenStore>],
    ) -> Result<Option<Arc<OpenStore>>, StorageError> {
        let key = replica.key;
        let covering_sources = sources.iter().filter(|source| source.key().covers(key));
        let source = covering_sources.max_by_key(|source| (source.applied_sequence(), source.key() == key)).cloned();
        let history_id = source.as_ref().map_or_else(|| replica.get_history_id(state), |source| source.history_id());
        let directory = self.directories.allocate(&self.context, key, history_id);
        let result = match source {
            Some(source) if source.key() == key => return Ok(Some(source)),
            Some(source) => {
                let derive_store = move |_: &Context| {
                    source.freeze();
                    Ok(OpenStore::new(Store::derive(&[&source], &directory.path, key.range)?, directory))
                };
                self.context.run_storage_job(derive_store).await
            }
            None if !replica.can_replay_log(state) || !replica.get_all_stores().1.is_empty() => return Ok(None),
            None => self.context.run_storage_job(move |context| open_store(context, directory)).await,
        };
        match result {
            Err(error) if error.is_corruption() => {
                tracing::warn!("{key} cannot be split from a local store: {error}");
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

//! The directories of the stores: `replicas/<dataset id>-<first hash>-<last hash>-<nonce>`, followed by
//! `-<override id>-<loss sequence>` unless the store has the cluster's first history.
//!
//! A new store never reuses a directory, so a crash during a split or a copy leaves the old store intact.
//!
//! Invariant: a directory is removed only if nothing uses it and either it is an incomplete copy, or each partition within
//! its range has a healthy store elsewhere: on this node if the placement assigns it here, and otherwise on a replica
//! that has just confirmed it. One that predates an override also waits until every partition is durable in the new
//! history, because the placement may have been lost too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_catalog::{CatalogState, DatasetId, HistoryId, Partition, Sequence};
use userseq_model::HashRange;
use userseq_storage::{StorageError, Store, WithPath};

use super::idle::restore_idle_intervals;
use super::state::{OpenStore, Replica, ReplicaKey};
use super::{Replicas, Table};
use crate::context::Context;
use crate::status::list_available_ranges;

const ROOT: &str = "replicas";

/// Marks a directory as being in use.
pub(super) struct Directory {
    pub path: String,
    pub key: ReplicaKey,
    pub history_id: HistoryId,
}

#[derive(Default)]
pub(super) struct Directories {
    in_use: Mutex<BTreeMap<String, Weak<Directory>>>,
    /// The directories that the file system cannot remove, because their own metadata is damaged.
    damaged_paths: Mutex<BTreeSet<String>>,
    /// The frozen stores with events of partitions that have left this node, until those have a healthy store elsewhere.
    released_stores: Mutex<Vec<Arc<OpenStore>>>,
    /// Held while unassigned stores are open, during which they would pass for assigned.
    unassigned_lock: tokio::sync::Mutex<()>,
}

/// Open, frozen stores from which no replica answers.
pub(super) struct UnassignedStores<'a> {
    pub stores: Vec<Arc<OpenStore>>,
    _guard: tokio::sync::MutexGuard<'a, ()>,
}

impl Directories {
    /// Returns an unused directory for a new store.
    pub fn allocate(&self, context: &Context, key: ReplicaKey, history_id: HistoryId) -> Arc<Directory> {
        let nonce = context.environment().generate_random();
        let mut path = format!("{ROOT}/{}-{}-{nonce:016x}", key.dataset_id, key.range);
        if history_id != HistoryId::default() {
            path += &format!("-{:016x}-{}", history_id.override_id, history_id.loss_sequence);
        }
        self.acquire(path, key)
    }

    fn acquire(&self, path: String, key: ReplicaKey) -> Arc<Directory> {
        let directory = Arc::new(Directory { path: path.clone(), key, history_id: parse_history_id(&path) });
        self.in_use.lock().insert(path, Arc::downgrade(&directory));
        directory
    }

    /// Removes from `directories` those that are in use.
    fn retain_unused(&self, directories: &mut Vec<(String, ReplicaKey)>) {
        let mut in_use = self.in_use.lock();
        in_use.retain(|_, directory| directory.strong_count() > 0);
        directories.retain(|(path, _)| !in_use.contains_key(path));
    }

    /// Opens every intact store on disk.
    pub async fn open_stores(&self, context: &Arc<Context>) -> Result<Vec<Arc<OpenStore>>, StorageError> {
        let _guard = self.unassigned_lock.lock().await;
        let stores = self.open_directories(context, context.run_storage_job(list_directories).await?).await?;
        context.run_storage_job(move |context| restore_idle_intervals(context, &stores).map(|()| stores)).await
    }

    async fn open_directories(
        &self,
        context: &Arc<Context>,
        directories: Vec<(String, ReplicaKey)>,
    ) -> Result<Vec<Arc<OpenStore>>, StorageError> {
        let mut stores = Vec::new();
        for (path, key) in directories {
            let directory = self.acquire(path, key);
            let open_existing_store = move |context: &Context| {
                Store::exists(&*context.disk, &directory.path)?.then(|| open_store(context, directory)).transpose()
            };
            match context.run_storage_job(open_existing_store).await {
                Ok(store) => stores.extend(store),
                Err(error) if error.is_corruption() => tracing::warn!("the store of {key} cannot be opened: {error}"),
                Err(error) => return Err(error),
            }
        }
        Ok(stores)
    }

    /// Freezes `store` and offers it to the replicas of its range, until they have no need of it.
    pub async fn release_store(&self, context: &Arc<Context>, store: &Arc<OpenStore>) -> Result<(), StorageError> {
        if !is_kept_for_override(&context.catalog.get_state(), store.history_id()) {
            let freeze_store = |store: &OpenStore| {
                store.freeze();
                store.preparations.lock().clear();
                Ok(())
            };
            store.run_job(context, freeze_store).await?;
            let mut stores = self.released_stores.lock();
            stores.retain(|other| !Arc::ptr_eq(other, store));
            stores.push(store.clone());
        }
        Ok(())
    }

    pub fn list_released_stores(&self) -> Vec<Arc<OpenStore>> {
        self.released_stores.lock().clone()
    }

    /// Returns the released stores and the [unassigned ones](Self::list_unassigned_stores) that have events of `key`.
    pub async fn open_unassigned_stores(
        &self,
        context: &Arc<Context>,
        key: ReplicaKey,
    ) -> Result<UnassignedStores<'_>, StorageError> {
        let _guard = self.unassigned_lock.lock().await;
        let mut directories = self.find_unassigned_directories(context, &context.catalog.get_state()).await?;
        let intersects_key =
            |other: ReplicaKey| other.dataset_id == key.dataset_id && other.range.intersect(key.range).is_some();
        directories.retain(|(_, other)| intersects_key(*other));
        let mut stores = self.open_directories(context, directories).await?;
        stores.iter().for_each(|store| store.freeze());
        stores.extend(self.list_released_stores().into_iter().filter(|store| intersects_key(store.key())));
        Ok(UnassignedStores { stores, _guard })
    }

    /// Returns the stores that predate the last override and that no replica uses.
    pub async fn list_unassigned_stores(
        &self,
        context: &Arc<Context>,
        state: &CatalogState,
    ) -> Result<Vec<(String, ReplicaKey)>, StorageError> {
        let _guard = self.unassigned_lock.lock().await;
        self.find_unassigned_directories(context, state).await
    }

    async fn find_unassigned_directories(
        &self,
        context: &Arc<Context>,
        state: &CatalogState,
    ) -> Result<Vec<(String, ReplicaKey)>, StorageError> {
        let mut directories = context.run_storage_job(list_directories).await?;
        self.retain_unused(&mut directories);
        directories.retain(|(path, _)| is_kept_for_override(state, parse_history_id(path)));
        let has_manifest = |context: &Context, path: &str| Store::exists(&*context.disk, path).unwrap_or(false);
        let filter_stores = move |context: &Context| {
            Ok(directories.into_iter().filter(|(path, _)| has_manifest(context, path)).collect())
        };
        context.run_storage_job(filter_stores).await
    }

    /// Removes the directories of stores that were moved away, split, replaced or never completed.
    pub async fn remove_unused(&self, replicas: &Replicas) -> Result<(), StorageError> {
        let context = &replicas.context;
        let mut directories = context.run_storage_job(list_directories).await?;
        let (table, state) = (replicas.get_table(), context.catalog.get_state());
        for replica in table.replicas.values() {
            replica.retain_stale_stores(|store| !is_superseded(&table, &state, store.key(), store.history_id()));
        }
        directories.retain(|(path, _)| !self.damaged_paths.lock().contains(path));
        let partitions = directories.iter().flat_map(|(_, key)| list_remote_partitions(&table, &state, *key));
        let available_ranges = list_available_ranges(context, &Vec::from_iter(partitions)).await;
        let state = context.catalog.get_state();
        let is_obsolete = |key, history_id| {
            is_superseded(&table, &state, key, history_id)
                && list_remote_partitions(&table, &state, key).iter().all(|it| available_ranges.contains(&it.range))
        };
        self.released_stores.lock().retain(|store| !is_obsolete(store.key(), store.history_id()));
        self.retain_unused(&mut directories);
        for (path, key) in directories {
            let (is_obsolete, job_path) = (is_obsolete(key, parse_history_id(&path)), path.clone());
            let remove_directory = move |context: &Context| {
                let (disk, path) = (&*context.disk, &job_path);
                if is_obsolete || Store::is_incomplete(disk, path)? { Store::destroy(disk, path) } else { Ok(()) }
            };
            match context.run_storage_job(remove_directory).await {
                Err(error) if error.is_corruption() => {
                    tracing::error!("{path} cannot be removed; check the file system: {error}");
                    self.damaged_paths.lock().insert(path);
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }
}

/// Returns the partitions that need the events of `key` and have no replica on this node.
fn list_remote_partitions<'a>(table: &'a Table, state: &CatalogState, key: ReplicaKey) -> Vec<&'a Partition> {
    let is_remote = |partition: &&Partition| {
        !table.replicas.contains_key(&ReplicaKey { range: partition.range, ..key })
            && state.get_dataset_by_id(key.dataset_id).is_ok()
    };
    table.placement.find_partitions(key.range).iter().filter(is_remote).collect()
}

/// Returns whether a store of `key` and `history_id` has nothing that the replicas of this node still need.
fn is_superseded(table: &Table, state: &CatalogState, key: ReplicaKey, history_id: HistoryId) -> bool {
    let is_healthy = |replica: &Arc<Replica>| {
        let store = replica.get_store().filter(|store| store.has_history(state));
        store.is_some_and(|store| store.durable_sequence().max(replica.created_sequence) >= state.log_floor)
    };
    !is_kept_for_override(state, history_id) && table.iter_replicas(key.dataset_id, key.range).all(is_healthy)
}

fn is_kept_for_override(state: &CatalogState, history_id: HistoryId) -> bool {
    state.get_last_override().is_some_and(|last| history_id.override_id != last.id && state.log_floor < last.sequence)
}

/// Opens the store in `directory`, or creates an empty one. Blocks.
pub(super) fn open_store(context: &Context, directory: Arc<Directory>) -> Result<Arc<OpenStore>, StorageError> {
    let options = context.config.get_store_options();
    let store = Store::open(context.disk.clone(), &directory.path, directory.key.range, options)?;
    if store.hash_range() != directory.key.range {
        let reason = format!("its manifest has hash range {}", store.hash_range());
        return Err(StorageError::Corrupt { name: directory.path.clone(), reason });
    }
    Ok(OpenStore::new(store, directory))
}

pub(super) fn list_directories(context: &Context) -> Result<Vec<(String, ReplicaKey)>, StorageError> {
    let names = context.disk.list(ROOT).with_path(ROOT)?;
    Ok(names.into_iter().filter_map(|name| Some((format!("{ROOT}/{name}"), parse_name(&name)?))).collect())
}

fn parse_history_id(path: &str) -> HistoryId {
    let [_, _, _, _, override_id, loss_sequence] = path.split('-').collect::<Vec<_>>()[..] else {
        return HistoryId::default();
    };
    // No catalog has the history of a malformed name.
    let override_id = u64::from_str_radix(override_id, 16).unwrap_or(u64::MAX);
    HistoryId { override_id, loss_sequence: loss_sequence.parse().map_or(Sequence::MAX, Sequence) }
}

fn parse_name(name: &str) -> Option<ReplicaKey> {
    let ([dataset_id, first, last, _] | [dataset_id, first, last, _, _, _]) = name.split('-').collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let (first, last) = (u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(last, 16).ok()?);
    let range = (first <= last).then_some(HashRange { first, last })?;
    Some(ReplicaKey { dataset_id: DatasetId(dataset_id.parse().ok()?), range })
}

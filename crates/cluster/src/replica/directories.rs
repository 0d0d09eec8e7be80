//! The directories of the stores: `replicas/<dataset id>-<first hash>-<last hash>-<nonce>`.
//!
//! A new store never reuses a directory, so a crash during a split or a copy leaves the old store intact.
//!
//! Invariant: a directory is removed only if nothing uses it and either it has no manifest, or every replica that the
//! placement assigns to this node within its range has a healthy store elsewhere.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use userseq_catalog::DatasetId;
use userseq_model::HashRange;
use userseq_storage::{StorageError, Store, WithPath};

use super::Replicas;
use super::idle::restore_idle_intervals;
use super::state::{OpenStore, Replica, ReplicaKey};
use crate::context::Context;

const ROOT: &str = "replicas";

/// Marks a directory as being in use.
pub(super) struct Directory {
    pub path: String,
    pub key: ReplicaKey,
}

#[derive(Default)]
pub(super) struct Directories {
    in_use: Mutex<BTreeMap<String, Weak<Directory>>>,
}

impl Directories {
    /// Returns an unused directory for a new store.
    pub fn allocate(&self, context: &Context, key: ReplicaKey) -> Arc<Directory> {
        let nonce = context.environment().generate_random();
        self.acquire(format!("{ROOT}/{}-{}-{nonce:016x}", key.dataset_id, key.range), key)
    }

    fn acquire(&self, path: String, key: ReplicaKey) -> Arc<Directory> {
        let directory = Arc::new(Directory { path: path.clone(), key });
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
        let mut stores = Vec::new();
        for (path, key) in context.run_storage_job(list_directories).await? {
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
        context.run_storage_job(move |context| restore_idle_intervals(context, &stores).map(|()| stores)).await
    }

    /// Removes the directories of stores that were moved away, split, replaced or never completed.
    pub async fn remove_unused(&self, replicas: &Replicas) -> Result<(), StorageError> {
        let context = &replicas.context;
        let mut directories = context.run_storage_job(list_directories).await?;
        self.retain_unused(&mut directories);
        let log_floor = context.catalog.get_state().log_floor;
        let is_healthy = |replica: &Arc<Replica>| {
            replica.get_store().is_some_and(|store| store.durable_sequence().max(replica.created_sequence) >= log_floor)
        };
        for (path, key) in directories {
            let is_superseded = replicas.get_table().iter_replicas(key.dataset_id, key.range).all(is_healthy);
            let remove_directory = move |context: &Context| {
                let disk = &*context.disk;
                if is_superseded || !Store::exists(disk, &path)? { Store::destroy(disk, &path) } else { Ok(()) }
            };
            context.run_storage_job(remove_directory).await?;
        }
        Ok(())
    }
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

fn parse_name(name: &str) -> Option<ReplicaKey> {
    let [dataset_id, first, last, _nonce] = name.split('-').collect::<Vec<_>>()[..] else { return None };
    let (first, last) = (u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(last, 16).ok()?);
    let range = (first <= last).then_some(HashRange { first, last })?;
    Some(ReplicaKey { dataset_id: DatasetId(dataset_id.parse().ok()?), range })
}

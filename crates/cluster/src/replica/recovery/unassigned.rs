//! Collects, for a replica that has no other source, the stores that former replicas have kept and those that a lost
//! history had moved to other nodes.
//!
//! Invariant: a copy keeps the history of its original, so it is only ever a stale store.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{DatasetId, HistoryId, Sequence};
use userseq_model::{HashRange, Result};
use userseq_runtime::{NodeId, Request};

use super::{PinnedStore, Recovery};
use crate::error::ClusterError;
use crate::multicast::{Multicast, call_nodes, register_relay};
use crate::replica::stale::{StorePart, join_split_stores, select_tiling_parts};
use crate::replica::state::{Replica, ReplicaKey};

/// Lists the recipient's unassigned stores that have events of `range`.
#[derive(Serialize, Deserialize)]
struct ListUnassignedStores {
    dataset_id: DatasetId,
    range: HashRange,
}

/// The path of a store, and its part of the requested range.
type ListedStore = (String, StorePart);

impl Request for ListUnassignedStores {
    const SERVICE: &'static str = "replica.list_unassigned";
    type Response = Result<Vec<ListedStore>>;
}

impl Multicast for ListUnassignedStores {
    const RELAY_SERVICE: &'static str = "replica.list_unassigned.relay";
    type Output = Vec<ListedStore>;
}

/// Pins the files of the unassigned store in `path`.
#[derive(Serialize, Deserialize)]
struct BeginUnassignedCopy {
    dataset_id: DatasetId,
    range: HashRange,
    path: String,
}

impl Request for BeginUnassignedCopy {
    const SERVICE: &'static str = "replica.begin_unassigned_copy";
    type Response = Result<PinnedStore>;
}

impl Recovery {
    pub(super) fn register_unassigned_services(self: &Arc<Self>) {
        self.context.register(self, Self::serve_unassigned_list);
        self.context.register(self, Self::serve_unassigned_copy);
        register_relay::<ListUnassignedStores>(&self.context);
    }

    /// Gives `replica` a stale store for each history whose unassigned stores, on any nodes, tile its range.
    pub(super) async fn collect_unassigned_stores(&self, replica: &Replica) -> Result<()> {
        let (context, key) = (&self.context, replica.key);
        let (state, ReplicaKey { dataset_id, range }) = (context.catalog.get_state(), key);
        let node_ids = state.members.values().filter(|member| member.is_up()).map(|member| member.peer.id).collect();
        let mut stores: Vec<(NodeId, ListedStore)> = Vec::new();
        for (node_id, outcome) in call_nodes(context, node_ids, ListUnassignedStores { dataset_id, range }).await {
            stores.extend(outcome.into_iter().flatten().map(|store| (node_id, store)));
        }
        // Of equal stores, the local one is selected.
        stores.sort_by_key(|(node_id, _)| *node_id != context.node_id());
        for (history_id, parts) in select_tiling_parts(range, stores, |(_, (_, part))| *part) {
            let sequence = parts.iter().map(|(_, (_, part))| part.sequence).min().unwrap_or_default();
            if has_stale_store(replica, history_id, sequence) {
                continue;
            }
            let _permit = self.copies.acquire_permit(0, key).await;
            for (source, (path, part)) in parts.into_iter().filter(|(node_id, _)| *node_id != context.node_id()) {
                let request = BeginUnassignedCopy { dataset_id, range: part.range, path };
                let pinned_store = context.call(source, &request, context.settings().bulk_rpc_timeout).await?;
                let part_key = ReplicaKey { dataset_id, range: part.range };
                let store = self.download_store(part_key, history_id, source, pinned_store).await?;
                self.directories.release_store(context, &store).await?;
            }
            let unassigned = self.directories.open_unassigned_stores(context, key).await?;
            let mut stores = join_split_stores(context, &self.directories, &state, key, &unassigned.stores).await?;
            stores.extend(unassigned.stores.iter().filter(|store| store.key().covers(key)).cloned());
            replica.add_stale_stores(stores);
        }
        Ok(())
    }

    async fn serve_unassigned_list(self: Arc<Self>, request: ListUnassignedStores) -> Result<Vec<ListedStore>> {
        let ListUnassignedStores { dataset_id, range } = request;
        let key = ReplicaKey { dataset_id, range };
        let unassigned = self.directories.open_unassigned_stores(&self.context, key).await?;
        let (state, mut stores) = (self.context.catalog.get_state(), Vec::from_iter(&unassigned.stores));
        // `abandon-data` asks for the removal of a store with an obstacle, and its copies would restore each other.
        for store in self.directories.list_released_stores() {
            if let Some(index) = stores.iter().position(|other| Arc::ptr_eq(other, &store))
                && store.check_history(&state).is_ok()
                && self.reporter.find_obstacle(&state, &store).await?.is_some()
            {
                stores.remove(index);
            }
        }
        let stores = stores.into_iter().filter_map(|store| {
            let part = StorePart { range: store.key().range.intersect(range)?, ..StorePart::from_store(store) };
            Some((store.path().to_owned(), part))
        });
        Ok(stores.collect())
    }

    async fn serve_unassigned_copy(self: Arc<Self>, request: BeginUnassignedCopy) -> Result<PinnedStore> {
        let BeginUnassignedCopy { dataset_id, range, path } = request;
        let key = ReplicaKey { dataset_id, range };
        let unassigned = self.directories.open_unassigned_stores(&self.context, key).await?;
        let store = unassigned.stores.iter().find(|store| store.path() == path);
        self.pin_store(store.ok_or_else(|| ClusterError::MissingData(format!("{path} is no unassigned store")))?).await
    }
}

/// Returns whether `replica` has a stale store of `history_id` that has applied `sequence`.
fn has_stale_store(replica: &Replica, history_id: HistoryId, sequence: Sequence) -> bool {
    let (_, stale_stores) = replica.get_all_stores();
    stale_stores.iter().any(|store| store.history_id() == history_id && store.applied_sequence() >= sequence)
}

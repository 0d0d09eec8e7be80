//! The interface of the catalog to the rest of a node.
#![allow(unused)]

use std::sync::Arc;

use tokio::sync::watch;
use userseq_runtime::{NodeId, Rpc};
use userseq_storage::Disk;

use crate::{BootId, CatalogConfig, CatalogError, CatalogState, Progress, Proposal};

/// The catalog as seen from one node. Cheap to clone.
#[derive(Clone)]
pub struct Catalog(Rpc);

impl Catalog {
    /// Opens the `catalog` directory of `disk`, registers the catalog's services and joins in the background.
    pub async fn start(rpc: Rpc, disk: Arc<dyn Disk>, config: CatalogConfig) -> Result<Self, CatalogError> {
        todo!()
    }
    /// The id of this node's data directory.
    pub fn node_id(&self) -> NodeId {
        todo!()
    }
    /// The id of this run of the node.
    pub fn boot_id(&self) -> BootId {
        todo!()
    }
    /// Founds a cluster. Partitions are placed once `node_count` nodes have joined. Returns `false`, and changes
    /// nothing, if this node or one on its join list already belongs to a cluster.
    pub async fn init(&self, node_count: usize) -> Result<bool, CatalogError> {
        todo!()
    }
    /// Returns whether this boot has done its linearizable read and the cluster has a placement.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    /// Waits until [`Self::is_ready`].
    pub async fn wait_until_ready(&self) {
        todo!()
    }
    /// Fails with the reason, naming the awaited nodes, unless [`Self::is_ready`].
    pub fn check_ready(&self) -> Result<(), CatalogError> {
        todo!()
    }
    /// Returns the local copy of the state. Before [`Self::is_ready`] it may be empty or older than the node's data.
    pub fn get_state(&self) -> Arc<CatalogState> {
        todo!()
    }
    /// Subscribes to the local copy of the state.
    pub fn watch_state(&self) -> watch::Receiver<Arc<CatalogState>> {
        todo!()
    }
    /// Waits for a state that satisfies `condition`.
    pub async fn wait_until(&self, condition: impl FnMut(&CatalogState) -> bool) -> Arc<CatalogState> {
        todo!()
    }
    /// Returns a state that includes every command committed before the call.
    pub async fn read_linearizable(&self) -> Result<Arc<CatalogState>, CatalogError> {
        todo!()
    }
    /// Commits `command`, retrying across leader changes, so it may be applied more than once.
    pub async fn propose<P: Proposal>(&self, command: P) -> Result<P::Reply, CatalogError> {
        todo!()
    }
    /// Replaces this node's progress. Reports are coalesced, so it may be called on every change.
    pub fn report_progress(&self, progress: Progress) {
        todo!()
    }
    /// Declares this node down for the rest of this boot, for instance after a failed fsync.
    pub fn take_out_of_service(&self, reason: &str) {
        todo!()
    }
    /// Returns why this node is out of service, if it is.
    pub fn get_out_of_service_reason(&self) -> Option<String> {
        todo!()
    }
    /// Restores a quorum from the most advanced reachable voter. Commits known only to the others are lost.
    pub async fn override_quorum(&self) -> Result<(), CatalogError> {
        todo!()
    }
}

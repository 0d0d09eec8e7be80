//! The interface of the catalog to the rest of a node.

use std::sync::{Arc, OnceLock};

use tokio::sync::{SetOnce, watch};
use userseq_disk::Disk;
use userseq_runtime::{ClusterId, NodeId, Rpc};

use crate::context::{AddressBook, Context};
use crate::identity::IdentityFile;
use crate::{
    BootId, CatalogConfig, CatalogError, CatalogState, CommitKey, Progress, Proposal, Sequence, branch_file, client,
    join, leader, original, raft, tree,
};

/// The catalog as seen from one node. Cheap to clone. It runs until the node's environment shuts down.
#[derive(Clone)]
pub struct Catalog(Arc<Context>);

impl Catalog {
    /// Opens the `catalog` directory of `disk`, registers the catalog's services and joins in the background.
    pub async fn start(rpc: Rpc, disk: Arc<dyn Disk>, config: CatalogConfig) -> Result<Self, CatalogError> {
        let identity = IdentityFile::open(rpc.environment().clone(), disk.clone()).await?;
        let context = create_context(rpc, disk, config, identity)?;
        if context.identity.get().cluster_id.is_none() {
            context.save_address().await?;
        }
        branch_file::start(&context).await?;
        raft::start(&context).await?;
        original::start(&context);
        leader::register_services(&context);
        client::start(&context);
        tree::start(&context);
        join::start(&context);
        Ok(Self(context))
    }

    /// For a node that cannot start because `disk` accepts no writes: reports its Raft log to restarted voters, which
    /// would otherwise wait for it, until the environment of `rpc` shuts down. Fails unless it is one of several voters.
    pub async fn start_read_only(rpc: Rpc, disk: Arc<dyn Disk>, config: CatalogConfig) -> Result<(), CatalogError> {
        let identity = IdentityFile::read(rpc.environment().clone(), disk.clone()).await?;
        let context = create_context(rpc, disk, config, identity)?;
        branch_file::start(&context).await?;
        Ok(raft::start_read_only(&context).await?)
    }

    /// The id of this node's data directory.
    pub fn node_id(&self) -> NodeId {
        self.0.node_id
    }

    /// The id of the cluster, once this node has found it.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.0.identity.get().cluster_id
    }

    /// The id of this run of the node.
    pub fn boot_id(&self) -> BootId {
        self.0.boot_id
    }

    /// Founds a cluster. Partitions are placed once `node_count` nodes have joined. Returns `false`, and changes
    /// nothing, if this node or one on its join list already belongs to a cluster. Fails if one on the list does not answer.
    pub async fn init(&self, node_count: usize) -> Result<bool, CatalogError> {
        self.0.run_to_completion(join::found_cluster(self.0.clone(), node_count.max(1))).await
    }

    /// Returns whether this boot has done its linearizable read and the cluster has a placement.
    pub fn is_ready(&self) -> bool {
        self.0.readiness.borrow().is_ok()
    }

    /// Waits until [`Self::is_ready`].
    pub async fn wait_until_ready(&self) {
        self.0.readiness.subscribe().wait_for(Result::is_ok).await.expect("the sender outlives the wait");
    }

    /// Fails with the reason, naming the awaited nodes, unless [`Self::is_ready`].
    pub fn check_ready(&self) -> Result<(), CatalogError> {
        let readiness = self.0.readiness.borrow().clone();
        readiness.map_err(|reason| CatalogError::NoQuorum(self.0.voter.describe_wait().unwrap_or(reason)))
    }

    /// Returns the local copy of the state. Before [`Self::is_ready`] it may be empty or older than the node's data.
    pub fn get_state(&self) -> Arc<CatalogState> {
        self.0.feed.get_state()
    }

    /// Subscribes to the local copy of the state.
    pub fn watch_state(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.0.feed.subscribe()
    }

    /// Waits for a state that satisfies `condition`.
    pub async fn wait_until(&self, condition: impl FnMut(&CatalogState) -> bool) -> Arc<CatalogState> {
        self.0.feed.wait_until(condition).await
    }

    /// Returns a state that includes every command committed before the call.
    pub async fn read_linearizable(&self) -> Result<Arc<CatalogState>, CatalogError> {
        client::read_linearizable(&self.0).await
    }

    /// Returns what a live batch with `key` would get instead of a sequence of its own, if the key was used in the last hour.
    pub async fn find_repeated_reply(&self, key: CommitKey) -> Result<Option<Sequence>, CatalogError> {
        client::find_repeated_reply(&self.0, key).await
    }

    /// Commits `command`, retrying across leader changes, so it may be applied more than once.
    pub async fn propose<P: Proposal>(&self, command: P) -> Result<P::Reply, CatalogError> {
        client::propose(&self.0, command).await
    }

    /// Replaces this node's progress. Reports are coalesced, so it may be called on every change.
    pub fn report_progress(&self, progress: Progress) {
        self.0.tree.reports.set_progress(progress);
    }

    /// Declares this node down for the rest of this boot, for instance after a failed fsync.
    pub fn take_out_of_service(&self, reason: &str) {
        self.0.take_out_of_service(reason);
    }

    /// Returns why this node is out of service, if it is.
    pub fn get_out_of_service_reason(&self) -> Option<String> {
        self.0.out_of_service_reason.get().cloned()
    }

    /// Returns whether this node's Raft files may hold entries up to `redacted_index`.
    pub fn has_redacted_entries(&self, redacted_index: u64) -> bool {
        let purged_index = self.0.voter.get_running().map_or(0, |voter| voter.get_purged_index());
        self.0.identity.get().voter.is_some() && purged_index < redacted_index
    }

    /// Restores a quorum from the most advanced reachable voter, unless there is one. The unreachable voters must be
    /// switched off; commits known only to them are lost.
    pub async fn override_quorum(&self) -> Result<(), CatalogError> {
        self.0.run_to_completion(raft::override_quorum(self.0.clone())).await
    }
}

fn create_context(
    rpc: Rpc,
    disk: Arc<dyn Disk>,
    config: CatalogConfig,
    identity: IdentityFile,
) -> Result<Arc<Context>, CatalogError> {
    if let Some(id) = identity.get().cluster_id.filter(|id| !config.admits_cluster(*id)) {
        return Err(join::reject_request(format!("--cluster-id differs from the data directory's cluster, {id}")));
    }
    let context = Arc::new(Context {
        node_id: identity.get().node_id,
        boot_id: BootId(rpc.environment().generate_random()),
        rpc,
        disk,
        config,
        identity,
        addresses: AddressBook::default(),
        feed: Arc::default(),
        tree: tree::Tree::default(),
        commit_rounds: Default::default(),
        leader_statuses: Default::default(),
        voter: raft::VoterSlot::default(),
        readiness: watch::Sender::new(Err(join::describe_missing_cluster(&[]))),
        out_of_service_reason: OnceLock::new(),
        original_absence: SetOnce::new(),
    });
    context.addresses.insert(context.get_peer());
    Ok(context)
}

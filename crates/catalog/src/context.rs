//! What the catalog's tasks on one node share.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use userseq_disk::Disk;
use userseq_runtime::{Environment, NodeId, Peer, Request, Rpc};

use crate::commit_rounds::CommitRounds;
use crate::feed::Feed;
use crate::identity::IdentityFile;
use crate::leader_status::LeaderStatuses;
use crate::raft::VoterSlot;
use crate::tree::Tree;
use crate::{BootId, CatalogConfig, CatalogError, Voters};

/// The addresses at which voters answered during this boot. They override the Raft membership, which cannot be
/// corrected until voters that restarted at new addresses have found each other. Either address may be outdated, so
/// calls that fail alternate between the two.
#[derive(Clone, Default)]
pub(crate) struct AddressBook(Arc<Mutex<BTreeMap<NodeId, AddressEntry>>>);

struct AddressEntry {
    address: String,
    has_failed: bool,
}

impl AddressBook {
    pub fn insert(&self, peer: Peer) {
        self.0.lock().insert(peer.id, AddressEntry { address: peer.address, has_failed: false });
    }

    pub fn resolve(&self, peer: &Peer) -> Peer {
        let entries = self.0.lock();
        let entry = entries.get(&peer.id).filter(|entry| !entry.has_failed);
        Peer { id: peer.id, address: entry.map_or(&peer.address, |entry| &entry.address).clone() }
    }

    /// Records the outcome of a call to `peer`, which [`Self::resolve`] returned.
    pub fn record_outcome(&self, peer: &Peer, has_answered: bool) {
        let mut entries = self.0.lock();
        let Some(entry) = entries.get_mut(&peer.id) else { return };
        if has_answered {
            entry.address.clone_from(&peer.address);
        }
        entry.has_failed = !has_answered && entry.address == peer.address;
    }
}

pub(crate) struct Context {
    pub rpc: Rpc,
    pub disk: Arc<dyn Disk>,
    pub config: CatalogConfig,
    pub node_id: NodeId,
    pub boot_id: BootId,
    pub identity: IdentityFile,
    pub addresses: AddressBook,
    pub feed: Arc<Feed>,
    pub tree: Tree,
    pub commit_rounds: CommitRounds,
    pub leader_statuses: LeaderStatuses,
    pub voter: VoterSlot,
    /// `Ok` once the node may answer; until then, the reason that it may not.
    pub readiness: watch::Sender<Result<(), String>>,
    pub out_of_service_reason: OnceLock<String>,
    /// Is set once no process with this node id answers at the registered address; see `original`.
    pub original_absence: SetOnce<()>,
}

impl Context {
    pub fn environment(&self) -> &Environment {
        self.rpc.environment()
    }

    pub fn get_peer(&self) -> Peer {
        Peer { id: self.node_id, address: self.rpc.address().to_owned() }
    }

    /// Durably records the current address in the identity, unless it is the recorded one.
    pub async fn save_address(&self) -> std::io::Result<()> {
        self.identity.update(|identity| identity.address = Some(self.rpc.address().to_owned())).await
    }

    /// Returns the newest committed Raft membership that this node knows, from memory or from its disk.
    pub fn get_known_voters(&self) -> Arc<Voters> {
        std::cmp::max_by_key(self.identity.get().voters, self.feed.get_state().voters.clone(), |voters| voters.position)
    }

    /// Returns the addresses on the join list other than this node's.
    pub fn iter_seeds(&self) -> impl Iterator<Item = &String> {
        self.config.join.iter().filter(|address| *address != self.rpc.address())
    }

    pub fn take_out_of_service(&self, reason: &str) {
        if self.out_of_service_reason.set(reason.to_owned()).is_ok() {
            tracing::error!(node = %self.get_peer(), reason, "the node is out of service until it has restarted");
        }
    }

    /// Runs `operation` as a task, so that a caller who leaves cannot stop it halfway.
    pub async fn run_to_completion<T: Send + 'static>(
        &self,
        operation: impl Future<Output = Result<T, CatalogError>> + Send + 'static,
    ) -> Result<T, CatalogError> {
        let result = self.environment().spawn(operation).await;
        result.unwrap_or_else(|_| Err(CatalogError::NoQuorum("this node shut down".to_owned())))
    }

    /// Serves requests of type `R` with `handler`.
    pub fn serve<R: Request, F>(self: &Arc<Self>, handler: fn(Arc<Self>, R) -> F)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        let context = self.clone();
        self.rpc.register(move |request| handler(context.clone(), request));
    }
}

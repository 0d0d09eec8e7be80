//! Orders concurrent live batches that have one row in different readings, so that the lookup of the later batch finds the
//! commit of the earlier one. A bulk load excludes all such batches while its replicas make their last comparison.
//!
//! The catalog's leader keeps the locks in memory. A lock waits only for earlier ones, so none starves or deadlocks. Locks are
//! advisory: one that is lost with its leader, or cannot be acquired or renewed, does not stop its batch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use userseq_catalog::{DatasetId, LoadId};
use userseq_model::Result;
use userseq_runtime::{JobPriority, NodeId, Request};

use crate::context::{Context, wait_for};
use crate::{Node, RowHashes};

/// A lock expires unless it is renewed within an RPC timeout, in which its owner renews it this many times.
const RENEWALS_PER_TIMEOUT: u32 = 5;

/// Every lock of rows has this one. That of all rows also has `EXCLUSIVE_ROW`, so it conflicts with every other.
const COMMON_ROW: RowHashes = RowHashes { shared_hash: 0, reading_hash: 0 };
const EXCLUSIVE_ROW: RowHashes = RowHashes { shared_hash: 0, reading_hash: 1 };
/// The `shared_hash` of the only row of [`lock_load_commits`], whose `reading_hash` is the load id.
const LOAD_COMMIT_HASH: u64 = 1;

/// Queues a lock, and continues like [`RenewLock`].
#[derive(Serialize, Deserialize)]
struct AcquireLock {
    lock_id: u64,
    dataset_id: DatasetId,
    rows: Vec<RowHashes>,
}

impl Request for AcquireLock {
    const SERVICE: &'static str = "row_locks.acquire";
    type Response = Result<bool>;
}

/// Renews a lock and waits briefly for the earlier ones.
#[derive(Serialize, Deserialize)]
struct RenewLock {
    lock_id: u64,
}

impl Request for RenewLock {
    const SERVICE: &'static str = "row_locks.renew";
    /// Whether the lock still waits.
    type Response = Result<bool>;
}

#[derive(Serialize, Deserialize)]
struct ReleaseLock {
    lock_id: u64,
}

impl Request for ReleaseLock {
    const SERVICE: &'static str = "row_locks.release";
    type Response = Result<()>;
}

struct Lock {
    /// The earlier locks that conflict with it, once its rows are indexed.
    conflicting_ids: Option<BTreeSet<u64>>,
    renewals: mpsc::UnboundedSender<()>,
}

/// The locks that other nodes hold on this one.
pub(crate) struct RowLockService {
    context: Arc<Context>,
    locks: Mutex<BTreeMap<u64, Lock>>,
    /// Each row with the id of its lock. Only blocking jobs use it.
    rows: Mutex<BTreeSet<(DatasetId, RowHashes, u64)>>,
    changes: Notify,
}

impl RowLockService {
    pub fn register(context: &Arc<Context>) {
        let (locks, rows, changes) = Default::default();
        let service = Arc::new(Self { context: context.clone(), locks, rows, changes });
        context.register(&service, Self::acquire_lock);
        context.register(&service, Self::renew_lock);
        context.register(&service, |service, ReleaseLock { lock_id }| async move {
            service.locks.lock().remove(&lock_id);
            Ok(())
        });
    }

    async fn acquire_lock(self: Arc<Self>, request: AcquireLock) -> Result<bool> {
        let (lock_id, (renewals, receiver)) = (request.lock_id, mpsc::unbounded_channel());
        self.locks.lock().insert(lock_id, Lock { conflicting_ids: None, renewals });
        self.context.environment().spawn(self.clone().maintain_lock(request, receiver));
        self.renew_lock(RenewLock { lock_id }).await
    }

    async fn renew_lock(self: Arc<Self>, RenewLock { lock_id }: RenewLock) -> Result<bool> {
        if let Some(lock) = self.locks.lock().get(&lock_id) {
            let _ = lock.renewals.send(());
        }
        let grant = wait_for(&self.changes, || {
            let locks = self.locks.lock();
            let Some(lock) = locks.get(&lock_id) else { return Some(()) };
            lock.conflicting_ids.as_ref()?.iter().all(|id| !locks.contains_key(id)).then_some(())
        });
        Ok(timeout(self.context.settings().rpc_timeout / RENEWALS_PER_TIMEOUT, grant).await.is_err())
    }

    /// Keeps the rows of `request` in the index until its lock is released or expires.
    async fn maintain_lock(self: Arc<Self>, request: AcquireLock, mut renewals: mpsc::UnboundedReceiver<()>) {
        let (environment, service) = (self.context.environment(), self.clone());
        let (conflicting_ids, AcquireLock { lock_id, dataset_id, rows }) =
            environment.run_blocking_at(JobPriority::Feed, move || (service.add_rows(&request), request)).await;
        self.locks.lock().entry(lock_id).and_modify(|lock| lock.conflicting_ids = Some(conflicting_ids));
        self.changes.notify_waiters();
        while let Ok(Some(())) = timeout(self.context.settings().rpc_timeout, renewals.recv()).await {}
        self.locks.lock().remove(&lock_id);
        self.changes.notify_waiters();
        let service = self.clone();
        let remove_rows = move || {
            let mut index = service.rows.lock();
            rows.into_iter().for_each(|row| _ = index.remove(&(dataset_id, row, lock_id)));
        };
        environment.run_blocking_at(JobPriority::Feed, remove_rows).await;
    }

    /// Returns the locks that have another reading of one of the rows. Blocks.
    fn add_rows(&self, &AcquireLock { lock_id, dataset_id, ref rows }: &AcquireLock) -> BTreeSet<u64> {
        let (mut index, mut conflicting_ids) = (self.rows.lock(), BTreeSet::new());
        for readings in rows.chunk_by(|left, right| left.shared_hash == right.shared_hash) {
            let get_bound = |value| (dataset_id, RowHashes { reading_hash: value, ..readings[0] }, value);
            let entries = index.range(get_bound(u64::MIN)..=get_bound(u64::MAX));
            conflicting_ids.extend(entries.filter(|(_, row, _)| readings != [*row]).map(|(.., id)| *id));
        }
        index.extend(rows.iter().map(|row| (dataset_id, *row, lock_id)));
        conflicting_ids
    }
}

/// Dropping it releases the lock of [`Node::lock_rows`].
pub struct RowLockGuard {
    _release: oneshot::Sender<()>,
}

impl Node {
    /// Waits until no earlier lock in the cluster has another reading of one of `rows`, which must be sorted and distinct.
    pub async fn lock_rows(&self, dataset_id: DatasetId, mut rows: Vec<RowHashes>) -> RowLockGuard {
        if !rows.is_empty() {
            rows.insert(0, COMMON_ROW);
        }
        lock_rows(&self.context, dataset_id, rows).await
    }
}

/// Waits for every earlier lock of `dataset_id`, and makes every later one wait.
pub(crate) async fn lock_all_rows(context: &Arc<Context>, dataset_id: DatasetId) -> RowLockGuard {
    lock_rows(context, dataset_id, vec![COMMON_ROW, EXCLUSIVE_ROW]).await
}

/// Waits for the earlier such locks of other loads of `dataset_id`. It delays no live batch.
pub(crate) async fn lock_load_commits(context: &Arc<Context>, dataset_id: DatasetId, load_id: LoadId) -> RowLockGuard {
    lock_rows(context, dataset_id, vec![RowHashes { shared_hash: LOAD_COMMIT_HASH, reading_hash: load_id.0 }]).await
}

async fn lock_rows(context: &Arc<Context>, dataset_id: DatasetId, rows: Vec<RowHashes>) -> RowLockGuard {
    let (release, released) = oneshot::channel();
    if let Some(leader_id) = context.catalog.get_state().leader.filter(|_| !rows.is_empty()) {
        let (context, (grant, granted)) = (context.clone(), oneshot::channel());
        let lock_id = context.environment().generate_random();
        context.clone().environment().spawn(async move {
            tokio::select! {
                biased;
                _ = released => {}
                () = context.wait_for(|state| (state.leader != Some(leader_id)).then_some(())) => {}
                _ = hold_lock(&context, leader_id, AcquireLock { lock_id, dataset_id, rows }, grant) => {}
            }
            context.call(leader_id, &ReleaseLock { lock_id }, context.settings().rpc_timeout).await
        });
        let _ = granted.await;
    }
    RowLockGuard { _release: release }
}

/// Acquires a lock, signals `grant`, and renews the lock until a call fails.
async fn hold_lock(
    context: &Context,
    leader_id: NodeId,
    request: AcquireLock,
    grant: oneshot::Sender<()>,
) -> Result<()> {
    let (rpc_timeout, renewal) = (context.settings().rpc_timeout, RenewLock { lock_id: request.lock_id });
    // A node that cannot reach the leader commits through other voters, and must not delay each batch by a timeout.
    let grant = Some(grant).filter(|_| !context.is_suspected(leader_id));
    let mut is_waiting = context.call(leader_id, &request, rpc_timeout).await?;
    while is_waiting {
        is_waiting = context.call(leader_id, &renewal, rpc_timeout).await?;
    }
    drop(grant);
    loop {
        sleep(rpc_timeout / RENEWALS_PER_TIMEOUT).await;
        context.call(leader_id, &renewal, rpc_timeout).await?;
    }
}

//! Runs identical concurrent queries once.
//!
//! Invariant: a query joins a running one only if that one's snapshot is no older than any that this node has
//! returned, so sharing never makes the node's answers go backwards.
//!
//! Cancellation: the waiting callers drive an execution, which is dropped when the last of them leaves.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use userseq_catalog::{DatasetId, PublishedSnapshot, Sequence};
use userseq_model::{QueryResponse, Result, Timestamp};

type Execution = BoxFuture<'static, Result<Arc<QueryResponse>>>;
/// Orders snapshots by sequence, then by watermark.
type Recency = (Sequence, Timestamp);

#[derive(Default)]
pub(super) struct SharedExecutions(Mutex<State>);

#[derive(Default)]
struct State {
    running: BTreeMap<(DatasetId, String), (Recency, WeakShared<Execution>)>,
    newest_returned: Recency,
}

impl SharedExecutions {
    /// Returns the running execution of the same query text, or else registers `execution`, which reads `snapshot`.
    pub fn join_or_start(
        &self,
        dataset_id: DatasetId,
        query_json: &str,
        snapshot: PublishedSnapshot,
        execution: Execution,
    ) -> Shared<Execution> {
        let (key, recency) = ((dataset_id, query_json.to_owned()), (snapshot.sequence, snapshot.watermark));
        let mut state = self.0.lock();
        // `recency` is the lower of the two only for a query that names an older snapshot.
        let oldest_allowed = state.newest_returned.min(recency);
        let running = state.running.get(&key).filter(|(recency, _)| *recency >= oldest_allowed);
        if let Some(running) = running.and_then(|(_, execution)| execution.upgrade()) {
            return running;
        }
        state.running.retain(|_, (_, execution)| execution.upgrade().is_some());
        let execution = execution.shared();
        state.running.extend(execution.downgrade().map(|weak| (key, (recency, weak))));
        execution
    }

    /// Must be called before `response` is returned to a client.
    pub fn record_response(&self, response: &QueryResponse) {
        let mut state = self.0.lock();
        state.newest_returned = state.newest_returned.max((response.snapshot, response.watermark));
    }
}

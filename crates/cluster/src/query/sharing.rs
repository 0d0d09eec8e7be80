//! Runs identical concurrent queries once.
//!
//! Cancellation: the waiting callers drive an execution, which is dropped when the last of them leaves.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use userseq_catalog::{DatasetId, PublishedSnapshot};
use userseq_model::{QueryResponse, Result};

type Execution = BoxFuture<'static, Result<Arc<QueryResponse>>>;
type Key = (DatasetId, Arc<str>, PublishedSnapshot);

#[derive(Default)]
pub(super) struct SharedExecutions(Mutex<BTreeMap<Key, WeakShared<Execution>>>);

impl SharedExecutions {
    /// Returns a running execution of the same query text whose snapshot is among `snapshots`. If there is none, it
    /// registers `execution`, which reads the last of them.
    pub fn join_or_start(
        &self,
        dataset_id: DatasetId,
        query_json: &Arc<str>,
        snapshots: RangeInclusive<PublishedSnapshot>,
        execution: Execution,
    ) -> Shared<Execution> {
        let create_key = |snapshot: &PublishedSnapshot| (dataset_id, Arc::clone(query_json), *snapshot);
        let mut running = self.0.lock();
        let mut candidates = running.range(create_key(snapshots.start())..=create_key(snapshots.end()));
        if let Some(joined) = candidates.find_map(|(_, execution)| execution.upgrade()) {
            return joined;
        }
        running.retain(|_, execution| execution.upgrade().is_some());
        let execution = execution.shared();
        running.extend(execution.downgrade().map(|weak| (create_key(snapshots.end()), weak)));
        execution
    }
}

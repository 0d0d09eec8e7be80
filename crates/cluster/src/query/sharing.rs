//! Runs identical concurrent queries once.
//!
//! Cancellation: the waiting callers drive an execution, which is dropped when the last of them leaves.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_catalog::PublishedSnapshot;
use userseq_model::{Principal, Result};
use userseq_runtime::Environment;

use super::Answer;
use super::executor::{PinnedQuery, QueryKey};

/// Outlasts the way of a query from the admission queue to the coordinator of its duplicate.
const ANSWER_RETENTION: Duration = Duration::from_millis(500);

type Execution = BoxFuture<'static, Result<Arc<Answer>>>;
type Key = (QueryKey, PublishedSnapshot);
type OwnedExecution = (Arc<Principal>, WeakShared<Execution>);

/// Whose executions a query may join.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JoinScope {
    /// That of another principal may be waiting behind its other queries, or for a limit of its group.
    OwnPrincipal,
    /// The admission queue has named a duplicate.
    AnyPrincipal,
}

/// The newest execution of each key, and the principal that it is admitted for.
#[derive(Default)]
pub(super) struct SharedExecutions(Mutex<BTreeMap<Key, OwnedExecution>>);

impl SharedExecutions {
    /// Returns a running execution of the same query that returns at least the oldest snapshot that `pinned`
    /// accepts. If there is none, it registers `execution`, which returns at least `snapshot`.
    pub fn join_or_start(
        &self,
        pinned: &PinnedQuery,
        snapshot: PublishedSnapshot,
        scope: JoinScope,
        execution: Execution,
    ) -> Shared<Execution> {
        let query_key = pinned.get_key();
        let mut running = self.0.lock();
        let later_executions = running.range((query_key.clone(), pinned.oldest_snapshot)..);
        let candidates = later_executions.take_while(|(key, _)| key.0 == query_key).map(|(_, candidate)| candidate);
        let candidates = candidates
            .filter(|(principal, _)| scope == JoinScope::AnyPrincipal || principal.name == pinned.principal.name);
        if let Some(joined) = candidates.filter_map(|(_, execution)| execution.upgrade()).last() {
            return joined;
        }
        running.retain(|_, (_, execution)| execution.upgrade().is_some());
        let execution = execution.shared();
        running
            .extend(execution.downgrade().map(|weak| ((query_key, snapshot), (Arc::clone(&pinned.principal), weak))));
        execution
    }
}

/// The answers of executions that have just finished, for the copies that were forwarded while they still ran.
#[derive(Default)]
pub(super) struct RecentAnswers(Mutex<VecDeque<(PinnedQuery, Instant, Arc<Answer>)>>);

impl RecentAnswers {
    pub fn add_answer(self: &Arc<Self>, environment: &Environment, pinned: PinnedQuery, response: Arc<Answer>) {
        self.0.lock().push_back((pinned, Instant::now(), response));
        let answers = Arc::clone(self);
        environment.spawn(async move {
            tokio::time::sleep(ANSWER_RETENTION).await;
            answers.0.lock().pop_front()
        });
    }

    /// Returns the answer of an execution that `pinned` could have joined `age` ago.
    pub fn find_answer(&self, pinned: &PinnedQuery, age: Duration) -> Option<Arc<Answer>> {
        let query_key = pinned.get_key();
        self.0.lock().iter().find_map(|(other, end_time, response)| {
            let is_same_query = other.get_key() == query_key;
            let was_joinable = other.snapshot >= pinned.oldest_snapshot && end_time.elapsed() <= age;
            (is_same_query && was_joinable).then(|| Arc::clone(response))
        })
    }
}

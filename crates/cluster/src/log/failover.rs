//! Reads from whichever of several equivalent nodes answers, without waiting for one that is silent or slow.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_catalog::CatalogState;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::NodeId;

use super::hedging::Hedging;
use crate::context::Context;
use crate::error::ClusterError;

/// A silent node is overdue after two of these intervals.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The state of one series of similar reads.
pub(crate) struct Failover {
    hedging: Hedging,
    /// The nodes whose last read failed or was overdue. They are asked last.
    avoided_ids: Mutex<BTreeSet<NodeId>>,
}

impl Default for Failover {
    fn default() -> Self {
        Self { hedging: Hedging::new(MIN_PROBE_INTERVAL), avoided_ids: Mutex::default() }
    }
}

impl Failover {
    /// Runs `read` for each of `node_ids` in turn, until one succeeds or fails with `too_large`. An overdue read races
    /// with the next. If all fail, returns the last error.
    pub async fn read_from_any<T, F: Future<Output = Result<T>>>(
        &self,
        context: &Context,
        mut node_ids: Vec<NodeId>,
        read: impl Fn(NodeId) -> F,
    ) -> Result<T> {
        node_ids.sort_by_key(|node_id| self.avoided_ids.lock().contains(node_id));
        let (mut node_ids, mut reads) = (node_ids.into_iter(), FuturesUnordered::new());
        let mut failure = Error::from(ClusterError::TooFewNodes("it has no replica".to_owned()));
        loop {
            let (node_id, start_time) = (node_ids.next(), Instant::now());
            if let Some(node_id) = node_id {
                self.avoided_ids.lock().insert(node_id);
                reads.push(read(node_id).map(move |outcome| (node_id, start_time, outcome)));
            }
            let wait_until_overdue = async {
                self.hedging.wait_until_overdue(context, node_id?).await;
                Some(())
            };
            tokio::select! {
                biased;
                response = reads.next() => match response {
                    Some((node_id, start_time, Ok(value))) => {
                        self.avoided_ids.lock().remove(&node_id);
                        self.hedging.record_latency(start_time.elapsed());
                        return Ok(value);
                    }
                    Some((_, _, Err(error))) if error.code == ErrorCode::TooLarge => return Err(error),
                    Some((_, _, Err(error))) => failure = error,
                    None => return Err(failure),
                },
                Some(()) = wait_until_overdue => {}
            }
        }
    }
}

/// Returns `replicas` in the order in which to read from them: this node, if it is one, and then its peers.
pub(crate) fn order_replicas(context: &Context, state: &CatalogState, replicas: &[NodeId]) -> Vec<NodeId> {
    let own_id = Some(context.node_id()).filter(|own_id| replicas.contains(own_id));
    own_id.into_iter().chain(context.order_peers(state, replicas.iter().copied())).collect()
}

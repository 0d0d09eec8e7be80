//! Gathers an aggregate with very many groups in shards.
//!
//! Each shard has a *reducer*: a node that gathers the shard from all users and returns only its top groups. So no node
//! holds more than a few shards, and the coordinator merges little more than the result.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use userseq_engine::{Partial, ScanRequest};
use userseq_model::Result;

use super::plan::Share;
use super::protocol::{Cost, Round, Work};
use super::tree::Tree;

/// The number of shards of one query that are gathered at a time.
const MAX_REDUCER_COUNT: usize = 4;

/// Returns the top groups of the `shards` of `request`.
pub(super) async fn gather_shards(
    tree: &Tree,
    round: &Round,
    request: &Arc<ScanRequest>,
    shares: &[Share],
    shards: Vec<ScanRequest>,
) -> Result<(Partial, Cost)> {
    let reduce_shard = |(index, shard): (usize, ScanRequest)| async move {
        // Each shard has other delegates.
        let rotation = round.rotation + index;
        tree.call_reducer(&Round { work: Work::Analysis(shard.into()), rotation, ..round.clone() }, shares, index).await
    };
    let mut replies = futures::stream::iter(shards).enumerate().map(reduce_shard).buffer_unordered(MAX_REDUCER_COUNT);
    let (mut merged, mut cost, mut reduced_bytes) = (Partial::default(), Cost::default(), 0);
    while let Some(reply) = replies.try_next().await? {
        cost.add(reply.cost);
        reduced_bytes = reduced_bytes.max(reply.partial.byte_count());
        let byte_count = merged.byte_count() + reply.partial.byte_count();
        let (request, needs_reduction) = (Arc::clone(request), byte_count > 4 * reduced_bytes);
        let merge_reply = move || {
            merged.merge(reply.partial);
            if needs_reduction { request.keep_top_groups(merged) } else { Ok(merged) }
        };
        merged = tree.run_sized_job(byte_count, merge_reply).await?;
        if needs_reduction {
            reduced_bytes = merged.byte_count();
        }
    }
    Ok((merged, cost))
}

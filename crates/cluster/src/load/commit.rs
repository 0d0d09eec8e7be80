//! Commits a bulk load once the replicas have prepared it.
//!
//! Invariant: the commit record is conditional on the placement under which every partition had the catalog's minimum
//! of prepared, and therefore durable, copies.

use tokio::time::Instant;
use userseq_catalog::{CatalogError, CatalogState, CommitLoad, LoadId, LoadStatus, Partition, Rejection, SealLoad};
use userseq_model::{Error, Result, Timestamp};

use crate::CommitReceipt;
use crate::context::{Context, create_unavailable_error};
use crate::load::FetchError;
use crate::multicast::{Outcomes, call_storing_nodes};
use crate::replica::PollLoad;

type Polls = Outcomes<PollLoad>;

/// How far the replicas have come, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Readiness {
    Preparing,
    /// Enough copies are prepared, but a live replica is not.
    Sufficient,
    Complete,
}

/// Seals and commits a load. Repeating the call, on any node, continues the wait or returns the same receipt.
///
/// The load does not advance the dataset's `complete_until` beyond `max_timestamp`.
pub(crate) async fn commit_load(context: &Context, load_id: LoadId, max_timestamp: Timestamp) -> Result<CommitReceipt> {
    let settings = context.settings();
    let event_count = context.catalog.propose(SealLoad { load_id }).await?.count_events();
    let (mut last_seal_time, mut last_success_time) = (Instant::now(), Instant::now());
    let mut sufficient_since = None;
    loop {
        let poll_time = Instant::now();
        let state = context.catalog.get_state();
        if let LoadStatus::Committed(sequence) = state.get_load(load_id)?.status {
            return Ok(CommitReceipt { sequence, event_count });
        }
        let polls = call_storing_nodes(context, PollLoad { load_id }).await;
        match assess_placement(&state, &polls) {
            Ok(readiness) => {
                last_success_time = Instant::now();
                sufficient_since = (readiness >= Readiness::Sufficient).then(|| sufficient_since.unwrap_or(poll_time));
                let has_waited = sufficient_since.is_some_and(|time| time.elapsed() >= settings.straggler_timeout);
                if readiness == Readiness::Complete || has_waited {
                    let latest_timestamp = find_latest_timestamp(&polls).min(Some(max_timestamp));
                    let command = CommitLoad { load_id, placement_version: state.placement.version, latest_timestamp };
                    match context.catalog.propose(command).await {
                        Err(CatalogError::Rejected(Rejection::Stale(_))) => {}
                        result => return Ok(CommitReceipt { sequence: result?, event_count }),
                    }
                }
            }
            Err(error) if last_success_time.elapsed() >= 2 * settings.rpc_timeout => return Err(error),
            Err(_) => {}
        }
        if last_seal_time.elapsed() >= context.config.catalog.load_timeout / 4 {
            // Sealing again restarts the inactivity timeout.
            context.catalog.propose(SealLoad { load_id }).await?;
            last_seal_time = Instant::now();
        }
        tokio::time::sleep_until(poll_time + settings.retry_interval / 10).await;
    }
}

fn find_latest_timestamp(polls: &Polls) -> Option<Timestamp> {
    let summaries = polls.values().flatten().flatten().filter_map(|(_, outcome)| outcome.as_ref().ok());
    summaries.filter_map(|summary| summary.latest_timestamp).max()
}

/// Returns the readiness of the least ready partition, or an error if one cannot get enough copies at present.
fn assess_placement(state: &CatalogState, polls: &Polls) -> Result<Readiness> {
    state.placement.partitions.iter().try_fold(Readiness::Complete, |readiness, partition| {
        Ok(readiness.min(assess_partition(state, partition, polls)?))
    })
}

fn assess_partition(state: &CatalogState, partition: &Partition, polls: &Polls) -> Result<Readiness> {
    let (mut prepared_nodes, mut preparing_nodes, mut failure) = (Vec::new(), Vec::new(), None);
    for node_id in partition.iter_nodes() {
        let outcome = match polls.get(&node_id) {
            None => continue,
            Some(Err(error)) => Some(Err(FetchError::Failed(error.clone()))),
            Some(Ok(outcomes)) => {
                outcomes.iter().find(|(range, _)| range.covers(partition.range)).map(|(_, outcome)| outcome.clone())
            }
        };
        match outcome {
            Some(Ok(_)) => prepared_nodes.push(node_id),
            Some(Err(error)) => failure = Some(error),
            None => preparing_nodes.push(node_id),
        }
    }
    let min_copy_count = state.get_min_copy_count();
    if prepared_nodes.len() >= min_copy_count {
        let has_straggler = preparing_nodes.iter().any(|node_id| partition.replicas.contains(node_id));
        return Ok(if has_straggler { Readiness::Sufficient } else { Readiness::Complete });
    }
    if prepared_nodes.len() + preparing_nodes.len() >= min_copy_count {
        return Ok(Readiness::Preparing);
    }
    let error = match failure {
        Some(FetchError::Failed(error)) => error,
        Some(error) => Error::invalid_request(format!("{error}; abort the load and send it again")),
        None => create_unavailable_error("too few of its replicas are up"),
    };
    Err(error.with_context(format!("hash range {} cannot prepare the load", partition.range)))
}

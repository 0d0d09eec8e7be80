//! Commits a bulk load once the replicas have prepared it.
//!
//! Invariant: the commit record is conditional on the placement under which every partition had the catalog's minimum
//! of durable copies: replicas that have prepared the load or, if there are too few replicas, nodes that have its rows.

use std::cmp::Reverse;
use std::sync::Arc;

use tokio::time::Instant;
use userseq_catalog::{
    AbortLoad, ApplyOnce, CatalogError, CatalogState, CommitIncompleteLoad, CommitLoad, Dataset, InheritLoss, Load,
    LoadId, LoadProbe, LoadStatus, OverlapCheck, Partition, RecordLoadReport, Rejection, RequestedChange, SealLoad,
    Sequence, StoredTable,
};
use userseq_model::{
    ConflictPolicy, Coverage, DuplicateCounts, Error, ErrorCode, LoadReport, MAX_LOOKUP_KEY_COUNT, Overlaps, Result,
    Timestamp, TypeCounts, USER_KEY, create_ambiguity_error,
};
use userseq_runtime::NodeId;

use super::staged::{CopyRows, copy_rows, list_copy_nodes};
use super::{CommitOptions, LoadReceipt};
use crate::context::Context;
use crate::declarations::check_key;
use crate::error::ClusterError;
use crate::load::FetchError;
use crate::multicast::{Outcomes, call_storing_nodes};
use crate::replica::{PollLoad, PreparationSummary};

/// The slowest replicas get as long again as the others have needed, up to this multiple of `straggler_timeout`.
const MAX_STRAGGLER_FACTOR: u32 = 10;

type Polls = Outcomes<PollLoad>;
type Copies = Outcomes<CopyRows>;

/// How far the replicas have come, from worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Readiness {
    Preparing,
    /// Enough copies are prepared, but a live replica is not.
    Sufficient,
    Complete,
}

/// Seals and commits a load. Repeating the call, on any node, continues the wait or returns the same receipt.
/// `validate` runs before each proposal of the commit.
pub(crate) async fn commit_load<F: Future<Output = Result<()>>>(
    context: &Arc<Context>,
    load_id: LoadId,
    options: CommitOptions,
    validate: impl Fn() -> F,
) -> Result<LoadReceipt> {
    let settings = context.settings();
    context.catalog.propose(SealLoad { load_id }).await?;
    let (mut last_seal_time, mut last_success_time) = (Instant::now(), Instant::now());
    let (start_time, mut sufficient_since, mut needs_counts) = (Instant::now(), None, false);
    loop {
        let poll_time = Instant::now();
        let state = context.catalog.get_state();
        let load = state.get_load(load_id)?;
        if let Some(receipt) = LoadReceipt::find(load) {
            // The request that committed the load may have lacked the option.
            if options.is_incomplete && state.get_dataset_by_id(load.dataset_id).is_ok() {
                context.catalog.propose(InheritLoss { dataset_id: load.dataset_id }).await?;
            }
            return Ok(receipt);
        }
        // No replica can prepare a load whose types conflict with the dataset's.
        state.get_load_dataset(load)?;
        let copies = copy_rows(context, &state, load_id).await;
        let polls = call_storing_nodes(context, PollLoad { load_id, needs_counts }).await;
        match assess_placement(&state, &polls, &copies) {
            Ok(readiness) => {
                last_success_time = Instant::now();
                sufficient_since = (readiness >= Readiness::Sufficient).then(|| sufficient_since.unwrap_or(poll_time));
                // The scans of a replica that is not prepared at the commit move to peers that have not cached its users.
                let (min_wait, max_wait) =
                    (settings.straggler_timeout, MAX_STRAGGLER_FACTOR * settings.straggler_timeout);
                let has_waited = sufficient_since
                    .is_some_and(|time| time.elapsed() >= (time - start_time).clamp(min_wait, max_wait));
                let is_ready = readiness == Readiness::Complete || has_waited;
                let has_counts = std::mem::replace(&mut needs_counts, is_ready);
                if is_ready && !has_counts {
                    continue;
                }
                if is_ready
                    && let Some(sequence) = propose_commit(context, &state, load_id, &polls, options, &validate).await?
                {
                    return collect_receipt(context, load_id, sequence).await;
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

/// Returns the receipt of the commit `sequence`. If that is of an earlier copy of the request, `load_id` is aborted.
async fn collect_receipt(context: &Context, load_id: LoadId, sequence: Sequence) -> Result<LoadReceipt> {
    let state = context.catalog.get_state();
    let load = state.loads.values().find(|load| load.status == LoadStatus::Committed(sequence));
    if load.is_none_or(|load| load.id != load_id) {
        context.catalog.propose(AbortLoad { load_id }).await?;
    }
    load.and_then(|load| LoadReceipt::find(load))
        .ok_or_else(|| Error::new(ErrorCode::Conflict, format!("the request was committed with sequence {sequence}")))
}

/// Commits a load whose every partition is prepared in `polls`. Returns `None` if the placement has changed.
async fn propose_commit<F: Future<Output = Result<()>>>(
    context: &Arc<Context>,
    state: &CatalogState,
    load_id: LoadId,
    polls: &Polls,
    options: CommitOptions,
    validate: impl Fn() -> F,
) -> Result<Option<Sequence>> {
    let summaries = select_summaries(polls);
    let (counts, replaced_count) = sum_counts(&summaries);
    let load = state.get_load(load_id)?;
    let (row_count, event_count) = (counts.sum_types().row_count, load.count_events());
    if row_count != event_count {
        let message = format!(
            "the parts of load {load_id} were finished with an event_count of {event_count} in total, but the slices \
             below their slice_count have {row_count} rows; abort the load and send it again"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    match state.find_stored_table(load.dataset_id) {
        Some(table) => check_table_rows(table, counts.sum_types(), options.on_conflict)?,
        None if load.is_restore() => check_restored_rows(counts.sum_types(), options.on_conflict)?,
        None => counts.check_policy(options.on_conflict)?,
    }
    // The rows of a backup were all events of one dataset, so only those that another writer has added can be repeats.
    let dataset = state.get_load_dataset(load)?;
    let mut probed_sequence = summaries.iter().map(|summary| summary.counted_sequence).min().unwrap_or_default();
    if !load.is_restore() || state.get_write_history(dataset.id) != Arc::default() {
        check_overlaps(&dataset, load, &summaries, options.allows_reread, state.may_omit_stored_keys(load))?;
    } else {
        probed_sequence = probed_sequence.min(state.last_sequence);
    }
    let (key_checked_sequence, mut keyless_rows) = match &load.declared_key {
        Some(key) if *key != state.get_dataset_by_id(load.dataset_id)?.identity.key => {
            check_key(context, state.get_dataset_by_id(load.dataset_id)?, key).await?
        }
        _ => (Sequence::ZERO, Coverage::default()),
    };
    summaries.iter().for_each(|summary| keyless_rows.merge(&summary.keyless_rows));
    let report = Arc::new(LoadReport::new(&counts, replaced_count));
    let overlap_check = OverlapCheck {
        probed_sequence,
        adds_no_events: report.inserted_count == 0 && row_count > 0,
        allows_reread: options.allows_reread,
        replaces_events: replaced_count > 0,
        key_checked_sequence,
        probe: Some(LoadProbe { append: dataset.identity.append, keyless_rows }),
    };
    context.catalog.propose(RecordLoadReport { load_id, report }).await?;
    let wall_time = context.read_commit_time().await;
    let min_timestamp = options.min_complete_until.min(Some(wall_time));
    let command = CommitLoad {
        load_id,
        placement_version: state.placement.version,
        latest_timestamp: find_latest_timestamp(polls).max(min_timestamp).min(Some(options.complete_until)),
        overlap_check,
    };
    validate().await?;
    let outcome = match options.request_key {
        key if options.is_create_only => {
            let key = key.unwrap_or_else(|| context.generate_idempotency_key(load.dataset_id));
            context.catalog.propose(ApplyOnce { key, change: RequestedChange::CommitNewTable(command) }).await
        }
        Some(key) => context.catalog.propose(ApplyOnce { key, change: RequestedChange::CommitLoad(command) }).await,
        None if options.is_incomplete => context.catalog.propose(CommitIncompleteLoad(command)).await.map(Ok),
        None => context.catalog.propose(command).await.map(Ok),
    };
    match outcome {
        Err(CatalogError::Rejected(Rejection::Stale(_))) => Ok(None),
        outcome => outcome?.map(Some),
    }
}

/// Fails if the replicas have found rows of `load` that may repeat stored events of `dataset`. For `may_omit_keys`, see
/// [`CatalogState::may_omit_stored_keys`].
fn check_overlaps(
    dataset: &Dataset,
    load: &Load,
    summaries: &[&PreparationSummary],
    allows_reread: bool,
    may_omit_keys: bool,
) -> Result<()> {
    let mut overlaps = Overlaps::default();
    summaries.iter().for_each(|summary| overlaps.add(summary.overlaps.clone()));
    if let Some(example) = overlaps.partial_key_example {
        let message = format!(
            "{example} would count twice: two copies of it have one event_id, but only one has a value for the key {:?}. \
             Give every row of the load that value. If the stored copy lacks it, replace that with `userseq load {} FILE \
             --replace-from TIME --replace-to TIME`",
            dataset.identity.key.get_names(),
            dataset.name
        );
        return Err(Error::new(ErrorCode::AmbiguousIdentity, message));
    }
    // Without a key, only a reading with another digest ranks a file's ties differently, and that needs `allows_reread`. Other
    // ranks of one file are then distinct events, as in the parts of an export.
    let may_change_ranks = allows_reread || !dataset.identity.key.is_empty();
    if let Some(example) = overlaps.own_source_example.filter(|_| may_change_ranks) {
        let message = format!(
            "{example} may count twice: a stored event of that user, timestamp and type came from the same file or row, \
             and no row of the load has its identity. If the rows are from an export, include the columns of the dataset's \
             key. If the file was written before, repeat the command and the options that wrote it, or replace its events \
             with `userseq load {} FILE --replace-from TIME --replace-to TIME`",
            dataset.name
        );
        return Err(Error::new(ErrorCode::AmbiguousIdentity, message));
    }
    if let Some(example) = overlaps.example.as_ref().filter(|_| may_omit_keys) {
        let message = format!(
            "{example} may count twice: the row has the _generated_id of an export but not the key {:?}, which a stored event of \
             that user, timestamp and type may have. Export again, and include the columns of the dataset's key. If the rows \
             are other events, drop their ids with --rename _generated_id=",
            dataset.identity.key.get_names()
        );
        return Err(Error::new(ErrorCode::AmbiguousIdentity, message));
    }
    // A load by key may have replaced the `event_id` that an export has.
    if let Some(example) =
        overlaps.other_event_id_example.filter(|_| !dataset.identity.append && load.has_file_without_key())
    {
        let problem = format!(
            "{example} may duplicate a stored event of that user, timestamp and type with another event_id: only one of the two \
             has the key {:?}, and a file of the load lacks its columns. If the rows are from an export, include those",
            dataset.identity.key.get_names()
        );
        return Err(create_ambiguity_error(&dataset.name, problem));
    }
    if overlaps.row_count == 0 || dataset.identity.append {
        return Ok(());
    }
    let problem = format!(
        "{} rows may duplicate stored events{}: they have the same user_id, timestamp and event_type, and one of the two \
         has no event_id",
        overlaps.row_count,
        overlaps.example.map_or(String::new(), |example| format!(", such as {example}"))
    );
    Err(create_ambiguity_error(&dataset.name, problem))
}

/// Unlike the rows of a file, no two of a backup may become one event.
fn check_restored_rows(counts: TypeCounts, on_conflict: ConflictPolicy) -> Result<()> {
    let merged_count = counts.duplicate_count + counts.conflict_count;
    if merged_count == 0 || on_conflict == ConflictPolicy::KeepFirst {
        return Ok(());
    }
    let message = format!(
        "{merged_count} of the backup's {} events would be dropped, because another has the same identity{}. If the \
         dataset has a key, drop the dataset and restore it with --without-key; or accept the loss with --on-conflict \
         keep-first",
        counts.row_count,
        counts.conflict.map_or(String::new(), |conflict| format!("; for example, {conflict}"))
    );
    Err(Error::new(ErrorCode::Conflict, message))
}

/// Unlike events, no two rows of a table may conflict.
fn check_table_rows(table: &StoredTable, counts: TypeCounts, on_conflict: ConflictPolicy) -> Result<()> {
    let TypeCounts { row_count, duplicate_count, conflict_count, conflict } = counts;
    if let Some(conflict) = conflict.filter(|_| on_conflict == ConflictPolicy::Fail) {
        let message = format!(
            "{conflict_count} rows repeat the key of an earlier row with other values; for example, {conflict}. Remove \
             them, or keep the first row of each key with --on-conflict keep-first (on_conflict in HTTP and Python)"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    let key_count = row_count - duplicate_count - conflict_count;
    if table.key != USER_KEY && key_count > MAX_LOOKUP_KEY_COUNT {
        let message =
            format!("the table has {key_count} keys, and the limit of a lookup table is {MAX_LOOKUP_KEY_COUNT}");
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

/// Returns the summary of the most advanced store of each hash range.
fn select_summaries(polls: &Polls) -> Vec<&PreparationSummary> {
    let outcomes = polls.values().flatten().flatten();
    let mut summaries = Vec::from_iter(outcomes.filter_map(|(range, outcome)| Some((range, outcome.as_ref().ok()?))));
    summaries.retain(|(_, summary)| summary.is_exact());
    // Ranges are only ever split, so two of them are either disjoint or nested.
    summaries.sort_by_key(|(range, summary)| (range.first, Reverse(range.last), Reverse(summary.counted_sequence)));
    summaries.dedup_by(|(range, _), (kept_range, _)| kept_range.covers(**range));
    summaries.into_iter().map(|(_, summary)| summary).collect()
}

/// Returns the load's rows and the number of events that it replaces.
fn sum_counts(summaries: &[&PreparationSummary]) -> (DuplicateCounts, u64) {
    let mut counts = DuplicateCounts::default();
    summaries.iter().for_each(|summary| counts.add(DuplicateCounts::clone(&summary.counts)));
    (counts, summaries.iter().map(|summary| summary.replaced_count).sum())
}

fn find_latest_timestamp(polls: &Polls) -> Option<Timestamp> {
    iter_summaries(polls).filter_map(|summary| summary.latest_timestamp).max()
}

fn iter_summaries(polls: &Polls) -> impl Iterator<Item = &PreparationSummary> {
    polls.values().flatten().flatten().filter_map(|(_, outcome)| outcome.as_ref().ok())
}

/// Returns the readiness of the least ready partition, or an error if one cannot get enough copies at present.
fn assess_placement(state: &CatalogState, polls: &Polls, copies: &Copies) -> Result<Readiness> {
    state.placement.partitions.iter().try_fold(Readiness::Complete, |readiness, partition| {
        Ok(readiness.min(assess_partition(state, partition, polls, copies)?))
    })
}

fn assess_partition(state: &CatalogState, partition: &Partition, polls: &Polls, copies: &Copies) -> Result<Readiness> {
    let (mut prepared_nodes, mut preparing_nodes, mut failure) = (Vec::new(), Vec::new(), None);
    let (mut has_exact_counts, mut required_sequence) = (false, Sequence::ZERO);
    for node_id in partition.iter_nodes() {
        let outcome = match polls.get(&node_id) {
            None => continue,
            Some(Err(error)) => Some(Err(FetchError::Failed(error.clone()))),
            Some(Ok(outcomes)) => {
                outcomes.iter().find(|(range, _)| range.covers(partition.range)).map(|(_, outcome)| outcome.clone())
            }
        };
        match outcome {
            Some(Ok(summary)) => {
                prepared_nodes.push(node_id);
                has_exact_counts |= summary.is_exact();
                required_sequence = summary.required_sequence;
            }
            Some(Err(error)) => failure = Some(error),
            None => preparing_nodes.push(node_id),
        }
    }
    let mut copy_nodes = Vec::new();
    for node_id in list_copy_nodes(state, partition) {
        match copies.get(&node_id).cloned().map(|outcome| outcome.map_err(FetchError::Failed).flatten()) {
            Some(Ok(())) => copy_nodes.push(node_id),
            Some(Err(error)) => _ = failure.get_or_insert(error),
            None => {}
        }
    }
    // The counts and the visibility of the load need a replica, whatever other nodes have its rows.
    let are_enough = |node_ids: &[NodeId]| {
        let has_replica = node_ids.iter().any(|node_id| partition.replicas.contains(node_id));
        let copy_count = copy_nodes.iter().filter(|node_id| has_replica && !node_ids.contains(node_id)).count();
        node_ids.len() + copy_count >= state.get_min_copy_count()
    };
    if are_enough(&prepared_nodes) {
        let has_straggler = preparing_nodes.iter().any(|node_id| partition.replicas.contains(node_id));
        return match (has_exact_counts, has_straggler) {
            (true, false) => Ok(Readiness::Complete),
            (true, true) => Ok(Readiness::Sufficient),
            (false, true) => Ok(Readiness::Preparing),
            (false, false) => Err(Error::from(ClusterError::ReplicaBehind(required_sequence)).with_context(format!(
                "hash range {} cannot count the events that the load replaces",
                partition.range
            ))),
        };
    }
    if are_enough(&[prepared_nodes, preparing_nodes].concat()) {
        return Ok(Readiness::Preparing);
    }
    let error = match failure {
        Some(FetchError::Failed(error) | FetchError::Unavailable(error)) => error,
        Some(error) => Error::invalid_request(format!("{error}; abort the load and send it again")),
        None => ClusterError::TooFewNodes("too few of its replicas are up".to_owned()).into(),
    };
    Err(error.with_context(format!("hash range {} cannot prepare the load", partition.range)))
}

#[cfg(test)]
mod tests {
    use userseq_model::HashRange;
    use userseq_runtime::NodeId;

    use super::*;

    #[test]
    fn the_counts_of_a_range_are_those_of_its_most_advanced_store() {
        let polls = [(1, 5, 5000), (2, 9, 7), (3, 2, 0)].map(|(node_id, sequence, replaced_count)| {
            let summary =
                PreparationSummary { replaced_count, counted_sequence: Sequence(sequence), ..Default::default() };
            (NodeId(node_id), Ok(vec![(HashRange::FULL, Ok(summary))]))
        });
        assert_eq!(sum_counts(&select_summaries(&polls.into())).1, 7);
    }
}

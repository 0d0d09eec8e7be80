//! Copies the end of the most advanced log to a restarted voter while there is no leader, or to the survivor of an override.
//!
//! That voter supports no candidate behind this log, whose own voter may be unable to campaign, as with a full disk.
//!
//! Invariant: a log is replaced only by the most advanced one of complete statuses, which has every committed entry, and
//! in one write with their highest vote. The result is the same as if the leader of its last entry had sent it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_runtime::Request;

use super::log_file::Operation;
use super::log_store::LogStore;
use super::recovery::VoterStatuses;
use super::{Entry, LogId};
use crate::context::Context;

const MAX_ENTRIES_PER_RESPONSE: usize = 256;
const MAX_ATTEMPT_COUNT: usize = 3;

/// Asks for the last entries below `end_index`. The response is `None` unless the log ends with `last_log_id`.
#[derive(Serialize, Deserialize)]
struct ReadEntries {
    last_log_id: LogId,
    end_index: u64,
}

impl Request for ReadEntries {
    // Without the prefix `catalog.`, so that it does not share a connection with heartbeats.
    const SERVICE: &'static str = "read_raft_entries";
    /// The id that precedes the entries, and the entries.
    type Response = Option<(Option<LogId>, Vec<Entry>)>;
}

pub(super) fn register_services(context: &Arc<Context>) {
    context.serve(|context, ReadEntries { last_log_id, end_index }| async move {
        context.voter.get_log()?.1.read_entries_before(last_log_id, end_index, MAX_ENTRIES_PER_RESPONSE)
    });
}

/// Returns the operations that turn `log` into the most advanced one of `statuses`. Returns none if a leader will send
/// the entries, or if no voter can supply all of them.
pub(super) async fn fetch_missing_entries(
    context: &Context,
    log: &LogStore,
    statuses: &VoterStatuses,
) -> Vec<Operation> {
    // The history of a former sole voter may have diverged, which `sole_voter` must detect first.
    let is_needed = |id: &LogId| Some(*id) > log.get_last_log_id() && !statuses.has_leader() && !log.is_sole_voter();
    let Some(last_log_id) = statuses.get_highest_log_id().filter(is_needed) else { return Vec::new() };
    let sources = statuses.iter_logs().filter(|(_, source)| source.last_log_id == Some(last_log_id));
    let addresses = Vec::from_iter(sources.map(|(address, _)| address));
    for address in addresses.repeat(MAX_ATTEMPT_COUNT) {
        if let Some(operations) = fetch_suffix(context, log, address, last_log_id).await {
            return operations;
        }
    }
    Vec::new()
}

/// Returns the operations that extend `log` to the one at `address`, which ends with `last_log_id`. Returns `None` unless
/// `log` is a prefix of that one.
pub(super) async fn fetch_extension(
    context: &Context,
    log: &LogStore,
    address: &str,
    last_log_id: LogId,
) -> Option<Vec<Operation>> {
    let next_index = log.get_last_log_id()?.index + 1;
    let operations = fetch_suffix(context, log, address, last_log_id).await?;
    matches!(operations.first()?, Operation::Truncate(index) if *index == next_index).then_some(operations)
}

/// Reads the log at `address` backward from `last_log_id`, until an entry that `log` has too.
async fn fetch_suffix(context: &Context, log: &LogStore, address: &str, last_log_id: LogId) -> Option<Vec<Operation>> {
    let mut request = ReadEntries { last_log_id, end_index: last_log_id.index + 1 };
    let mut reversed_entries = Vec::new();
    loop {
        let (previous_id, entries) =
            context.rpc.call_address(address, &request, context.config.failure_timeout).await.ok()??;
        request.end_index = entries.first()?.log_id.index;
        reversed_entries.extend(entries.into_iter().rev().take_while(|entry| !log.has_log_id(entry.log_id)));
        let first_index = reversed_entries.last()?.log_id.index;
        if first_index > request.end_index || log.has_log_id(previous_id?) {
            reversed_entries.reverse();
            return Some(vec![Operation::Truncate(first_index), Operation::Append(reversed_entries)]);
        }
    }
}

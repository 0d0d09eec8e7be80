//! Flushes stores before their interval has passed, while the removal of a node waits for that.
//!
//! A drained node stays until the log floor has passed the loads whose slices it may hold. The floor needs the stores of
//! every dataset on every node, not only those of the load.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::Notify;
use userseq_catalog::{CatalogState, Lifecycle, LoadStatus, Member, Sequence};

use super::Replicas;

/// However often loads commit, a store is flushed early at most once in this many epoch intervals.
const EPOCHS_PER_CHECK: u32 = 4;

/// Requests the flush of each store that has passed an awaited load only in memory. For an idle store it notifies
/// `idle_record_request`.
pub(super) async fn request_early_flushes(replicas: Arc<Replicas>, idle_record_request: Arc<Notify>) {
    loop {
        let period = EPOCHS_PER_CHECK * replicas.context.config.catalog.epoch_interval;
        replicas.context.environment().sleep_until_tick(period).await;
        let sequences = list_awaited_sequences(&replicas.context.catalog.get_state());
        if sequences.is_empty() {
            continue;
        }
        for store in replicas.get_table().replicas.values().filter_map(|replica| replica.get_store()) {
            let next_sequence = sequences.range(Sequence(store.durable_sequence().0 + 1)..).next();
            if next_sequence.is_some_and(|sequence| *sequence <= store.applied_sequence()) {
                if store.has_unflushed_changes() { &store.flush_request } else { &idle_record_request }.notify_one();
            }
        }
    }
}

/// Returns the sequences of the loads above the log floor if a node is drained, and otherwise none.
fn list_awaited_sequences(state: &CatalogState) -> BTreeSet<Sequence> {
    let is_drained = |member: &Member| member.lifecycle == Lifecycle::Draining && !state.refers_to(member.peer.id);
    if !state.members.values().any(is_drained) {
        return BTreeSet::new();
    }
    let sequences = state.loads.values().filter_map(|load| match load.status {
        LoadStatus::Committed(sequence) if sequence > state.log_floor => Some(sequence),
        _ => None,
    });
    sequences.collect()
}

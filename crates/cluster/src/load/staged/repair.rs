//! Copies the finished parts of open loads to the replicas that lack them, after a lost disk, a move or an outage.
//!
//! A loader never sends a finished part again. The replicas fetch a sealed load themselves, when they prepare it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use userseq_catalog::{CatalogState, Load, LoadId, LoadStatus};
use userseq_model::HashRange;

use super::{FetchError, StagedLoads};

/// A check reads the index of every staged file, so newly finished parts wait for up to this many retry intervals.
const RETRY_INTERVALS_PER_CHECK: u32 = 10;

/// For each open load and partition, the parts that this node has, or that no node has.
type CheckedParts = BTreeMap<(LoadId, HashRange), BTreeSet<u32>>;

impl StagedLoads {
    pub(super) async fn repair_open_loads(self: Arc<Self>) {
        self.context.catalog.wait_until_ready().await;
        let mut checked_parts = CheckedParts::new();
        loop {
            let state = self.context.catalog.get_state();
            let placement_version = state.placement.version;
            let loads = self.clone();
            let plan_repairs = move || loads.plan_repairs(&state, checked_parts);
            let repairs;
            (checked_parts, repairs) = self.context.environment().run_blocking(plan_repairs).await;
            *self.context.incomplete_ranges.lock() = repairs.iter().map(|(_, range)| *range).collect();
            let mut failed_ranges = Vec::new();
            for (load, range) in repairs {
                match self.fetch_load(&load, range).await {
                    // The commit reports a slice that no node has, and the load must then be sent again.
                    Ok(_) | Err(FetchError::Missing(_)) => {
                        checked_parts.entry((load.id, range)).or_default().extend(load.parts.keys());
                    }
                    Err(error) => {
                        tracing::debug!("load {} is not copied for hash range {range}: {error}", load.id);
                        failed_ranges.push(range);
                    }
                }
            }
            *self.context.incomplete_ranges.lock() = failed_ranges;
            let deadline = Instant::now() + RETRY_INTERVALS_PER_CHECK * self.context.settings().retry_interval;
            let change = self.context.wait_for(|state| (state.placement.version != placement_version).then_some(()));
            let _ = tokio::time::timeout_at(deadline, change).await;
        }
    }

    /// Returns the checked parts, and each open load, reduced to its other parts, with each partition of this
    /// node that lacks some of those.
    fn plan_repairs(
        &self,
        state: &CatalogState,
        mut previous_parts: CheckedParts,
    ) -> (CheckedParts, Vec<(Load, HashRange)>) {
        let (mut checked_parts, mut repairs) = (CheckedParts::new(), Vec::new());
        for load in state.loads.values().filter(|load| load.status == LoadStatus::Open) {
            let partitions = state.placement.partitions.iter();
            for range in partitions.filter(|it| it.is_stored_on(self.context.node_id())).map(|it| it.range) {
                let mut parts = previous_parts.remove(&(load.id, range)).unwrap_or_default();
                let mut unchecked_load = Load::clone(load);
                unchecked_load.parts = load
                    .parts
                    .iter()
                    .filter(|(number, _)| !parts.contains(number))
                    .map(|(&number, &part)| (number, part))
                    .collect();
                if self.has_parts(&unchecked_load, range) {
                    parts.extend(unchecked_load.parts.keys());
                } else {
                    repairs.push((unchecked_load, range));
                }
                checked_parts.insert((load.id, range), parts);
            }
        }
        (checked_parts, repairs)
    }
}

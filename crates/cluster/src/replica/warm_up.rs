//! Caches the users beside this node's share in the background, before a takeover or a change of shares needs them.
//! A scan that reads from disk blocks a scan thread, and with it every query.

use std::sync::Arc;

use userseq_catalog::DatasetId;
use userseq_model::HashRange;
use userseq_runtime::JobPriority;
use userseq_storage::Store;

use super::Replicas;
use crate::context::wait_for;

/// The margins on each side of a share grow to these multiples of half its width, so that the nearest users come first.
const MARGIN_STEPS: [u64; 3] = [1, 2, 4];

impl Replicas {
    /// Notes that a scan of this node's share, `ranges`, had to read from disk.
    pub fn request_warm_up(&self, dataset_id: DatasetId, ranges: &[HashRange]) {
        *self.pending_warm_up.lock() = Some((dataset_id, ranges.to_vec()));
        self.warm_up_request.notify_waiters();
    }

    pub(super) async fn warm_up_margins(self: Arc<Self>) {
        loop {
            let (dataset_id, ranges) = wait_for(&self.warm_up_request, || self.pending_warm_up.lock().take()).await;
            let table = self.get_table();
            let stores = Vec::from_iter(
                table.iter_replicas(dataset_id, HashRange::FULL).filter_map(|replica| replica.get_store()),
            );
            let warm_up = move || {
                let stores: Vec<&Store> = stores.iter().map(|store| &***store).collect();
                MARGIN_STEPS
                    .into_iter()
                    .try_for_each(|step| Store::warm_up_ranges(&stores, &list_margins(&ranges, step)))
            };
            drop(table);
            // A scan or the scrub that meets the same damage has it repaired.
            let outcome = self.context.environment().run_blocking_at(JobPriority::Low, warm_up).await;
            outcome.unwrap_or_else(|error| tracing::warn!(%dataset_id, %error, "a warm-up could not read a replica"));
            self.context.sleep_before_retry().await;
        }
    }
}

fn list_margins(ranges: &[HashRange], step: u64) -> Vec<HashRange> {
    let list_both_margins = |&HashRange { first, last }: &HashRange| {
        let width = ((last - first) / 2).saturating_mul(step);
        [HashRange::new(first.saturating_sub(width), first), HashRange::new(last, last.saturating_add(width))]
    };
    ranges.iter().flat_map(list_both_margins).collect()
}

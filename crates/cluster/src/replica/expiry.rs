//! Finds the rows of an expiry, or of another deletion by time, before it commits, beside the follower, so that it does not delay live events.
//!
//! This is only a cache: a store that has not prepared an expiry does the same work when it applies the commit.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use userseq_catalog::DatasetId;
use userseq_model::{DeletionFilter, HashRange, Result};
use userseq_runtime::{JobPriority, NodeId, Request};
use userseq_storage::StorageError;

use super::Replicas;
use super::state::OpenStore;
use super::store_queue::StoreQueue;
use crate::context::{Context, wait_for};
use crate::multicast::{Multicast, register_relay};

/// Returns once the recipient's stores have prepared the deletion of the events that match `filter`.
#[derive(Serialize, Deserialize)]
pub(crate) struct PrepareDeletion {
    pub dataset_id: DatasetId,
    pub filter: Arc<DeletionFilter>,
}

impl Request for PrepareDeletion {
    const SERVICE: &'static str = "replica.prepare_deletion";
    type Response = Result<()>;
}

impl Multicast for PrepareDeletion {
    const RELAY_SERVICE: &'static str = "replica.prepare_deletion.relay";
    const ABANDONS_STRAGGLERS: bool = true;
    type Output = ();

    fn get_timeout(context: &Context, _: NodeId) -> Duration {
        context.settings().bulk_rpc_timeout
    }
}

/// Prepares the expiries of all stores, a few at a time.
pub(super) struct ExpiryPreparer {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    queue: StoreQueue,
}

impl ExpiryPreparer {
    pub fn start(replicas: &Arc<Replicas>) -> Arc<Self> {
        let (context, job_limit) = (&replicas.context, replicas.context.config.get_job_limit());
        let preparer = Arc::new(Self {
            context: context.clone(),
            replicas: replicas.clone(),
            queue: StoreQueue::new(job_limit, job_limit),
        });
        context.register(&preparer, Self::serve_expiry_preparation);
        register_relay::<PrepareDeletion>(context);
        preparer
    }

    async fn serve_expiry_preparation(self: Arc<Self>, request: PrepareDeletion) -> Result<()> {
        let table = self.replicas.get_table();
        let stores = table.iter_replicas(request.dataset_id, HashRange::FULL).filter_map(|replica| replica.get_store());
        let stores = Vec::from_iter(stores);
        try_join_all(stores.iter().map(|store| self.prepare_deletion(store, request.filter.clone()))).await?;
        Ok(())
    }

    /// Prepares each expiry of the dataset's time to live shortly before it is due.
    pub async fn prepare_expiries(&self, store: &Arc<OpenStore>) -> Result<Infallible, StorageError> {
        let mut prepared_cutoff = None;
        loop {
            let find_new_cutoff = || {
                let state = self.context.catalog.get_state();
                let dataset = state.get_dataset_by_id(store.key().dataset_id).ok()?;
                dataset.expiry.find_upcoming_cutoff(state.clock).filter(|cutoff| Some(*cutoff) != prepared_cutoff)
            };
            let cutoff = wait_for(&store.catalog_change, find_new_cutoff).await;
            self.prepare_deletion(store, Arc::new(DeletionFilter::Before(cutoff))).await?;
            prepared_cutoff = Some(cutoff);
        }
    }

    async fn prepare_deletion(&self, store: &Arc<OpenStore>, filter: Arc<DeletionFilter>) -> Result<(), StorageError> {
        let _permit = self.queue.acquire_permits(self.replicas.is_scanned(store.key())).await;
        store.run_job_at(&self.context, JobPriority::Low, move |store| store.prepare_deletion(&filter)).await
    }
}

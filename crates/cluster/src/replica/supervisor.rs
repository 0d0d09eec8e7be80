//! The task of one replica: recovers a store, keeps it current, and starts over when it is interrupted.

use std::sync::Arc;

use userseq_storage::StorageError;

use super::Replicas;
use super::follower::Follower;
use super::maintenance::Maintenance;
use super::preparation::LoadPreparer;
use super::recovery::Recovery;
use super::state::{Interruption, OpenStore, Replica};

pub(super) struct Supervisor {
    pub replicas: Arc<Replicas>,
    pub recovery: Arc<Recovery>,
    pub follower: Follower,
    pub preparer: Arc<LoadPreparer>,
    pub maintenance: Arc<Maintenance>,
}

impl Supervisor {
    /// Keeps `replica` current until its task is aborted or the node goes out of service.
    pub async fn run_replica(self: Arc<Self>, replica: Arc<Replica>) {
        loop {
            let store = match replica.get_store() {
                Some(store) => store,
                None => match self.recovery.recover(&replica).await {
                    Some(store) => store,
                    None => return,
                },
            };
            match self.run_store(&replica, &store).await {
                Interruption::Storage(StorageError::Io { .. }) => return,
                // Every replica would fail alike, so discarding the store could leave no copy to answer from.
                Interruption::Storage(error) if !error.is_corruption() => {
                    tracing::error!("the replica of {} is stalled: {error}", replica.key);
                    tokio::time::sleep(self.replicas.context.settings().rpc_timeout).await;
                }
                interruption @ (Interruption::Storage(_) | Interruption::Damaged) => {
                    replica.report_damage(&store, interruption.to_string())
                }
                Interruption::Replaced => {}
                interruption => match store.run_job(&self.replicas.context, OpenStore::freeze_and_flush).await {
                    Ok(()) => replica.mark_stale(&store, &interruption),
                    Err(error) => replica.report_damage(&store, error.to_string()),
                },
            }
            self.replicas.notify_change();
        }
    }

    async fn run_store(&self, replica: &Replica, store: &Arc<OpenStore>) -> Interruption {
        let Err(interruption) = tokio::select! {
            biased;
            () = store.damage_report.notified() => Err(Interruption::Damaged),
            result = self.follower.follow_log(replica, store) => result,
            result = self.preparer.prepare_loads(replica, store) => result,
            result = self.maintenance.maintain_store(store) => result,
            () = self.recovery.replace_stalled_store(replica, store) => Err(Interruption::Replaced),
        };
        interruption
    }
}

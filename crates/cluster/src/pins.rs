//! Pins keep a snapshot readable beyond the catalog's retention, for exports and backups.
//!
//! A pin lives in the memory of the replicas and expires unless it is renewed. A replica that has missed or lost one
//! refuses to read the snapshot, and another is asked. The catalog also records the pins of clients, so that a replica
//! which restarts or moves retains their snapshots.
//!
//! Requests may arrive in any order, so in both places a pin keeps its first snapshot, a renewal never shortens it, and
//! a release leaves a tombstone.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::{AcquirePin, DatasetId, MAX_PINS_PER_DATASET, RecordPin, Sequence};
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::{Request, Task};

use crate::Node;
use crate::context::Context;
use crate::error::ClusterError;
use crate::multicast::{Multicast, call_storing_nodes, register_relay};
use crate::replica::Replicas;

/// A pin delays the removal of deleted events, and a base swap needs twice the space until it expires.
const MAX_PIN_DURATION: Duration = Duration::from_secs(3600);

/// Makes a pin last at least `duration` from now. Zero releases it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PinSnapshot {
    pub dataset_id: DatasetId,
    pub pin_id: u64,
    /// The snapshot of a new pin. `None` changes only an existing one.
    pub sequence: Option<Sequence>,
    pub duration: Duration,
}

impl Request for PinSnapshot {
    const SERVICE: &'static str = "export.pin_snapshot";
    /// The snapshot of the pin, if the recipient has it.
    type Response = Result<Option<Sequence>>;
}

impl Multicast for PinSnapshot {
    const RELAY_SERVICE: &'static str = "export.pin_snapshot.relay";
    type Output = Option<Sequence>;
}

pub(crate) fn register_services(context: &Arc<Context>, replicas: &Arc<Replicas>) {
    register_relay::<PinSnapshot>(context);
    context.register(replicas, |replicas, request: PinSnapshot| async move { Ok(replicas.pin_snapshot(request)) });
}

/// A pin that this node renews until it is dropped.
pub(crate) struct PinGuard {
    context: Arc<Context>,
    request: PinSnapshot,
    keeps_tables: bool,
    _renewal: Task<()>,
}

impl PinGuard {
    /// With `keeps_tables`, the catalog records the pin too, and so keeps the snapshot's tables if they are replaced.
    pub async fn acquire(context: Arc<Context>, dataset_id: DatasetId, sequence: Sequence, keeps_tables: bool) -> Self {
        let (pin_id, duration) = (context.environment().generate_random(), context.settings().bulk_rpc_timeout);
        let request = PinSnapshot { dataset_id, pin_id, sequence: Some(sequence), duration };
        call_storing_nodes(&context, request).await;
        let task_context = context.clone();
        let renewal = context.environment().spawn(async move {
            loop {
                let delay = tokio::time::sleep(task_context.settings().rpc_timeout);
                if keeps_tables {
                    record_owner_pin(&task_context, request).await;
                }
                delay.await;
                call_storing_nodes(&task_context, request).await;
            }
        });
        Self { context, request, keeps_tables, _renewal: renewal.abort_on_drop() }
    }
}

impl Drop for PinGuard {
    fn drop(&mut self) {
        if !self.context.environment().is_shut_down() {
            let (context, release) = (self.context.clone(), PinSnapshot { duration: Duration::ZERO, ..self.request });
            let keeps_tables = self.keeps_tables;
            self.context.environment().spawn(async move {
                call_storing_nodes(&context, release).await;
                if keeps_tables {
                    record_owner_pin(&context, release).await;
                }
            });
        }
    }
}

/// Records `request` for its dataset, or for the owner of its table. Without a quorum no table is dropped either.
async fn record_owner_pin(context: &Context, PinSnapshot { dataset_id, pin_id, sequence, duration }: PinSnapshot) {
    let Some(sequence) = sequence else { return };
    let dataset_id = context.catalog.get_state().get_owner_id(dataset_id);
    let proposal = context.catalog.propose(RecordPin { dataset_id, pin_id, sequence, duration });
    let _ = tokio::time::timeout(context.settings().rpc_timeout, proposal).await;
}

impl Node {
    /// Keeps the snapshot `sequence`, or one with every acknowledged commit, readable by exports for `duration`, and
    /// returns its sequence. The caller chooses a random `pin_id`. If that pin exists, it is renewed.
    pub async fn create_pin(
        &self,
        dataset_name: &str,
        pin_id: u64,
        sequence: Option<Sequence>,
        duration: Duration,
    ) -> Result<Sequence> {
        check_duration(duration)?;
        let create = || async move {
            // This needs the catalog, so a node that is cut off neither pins its old snapshot nor pins only itself.
            let (_, new_sequence) =
                self.list_retained_tables(&Default::default(), dataset_name, sequence, |_| false).await?;
            let dataset_id = self.get_dataset(dataset_name).await?.id;
            let check_sequence = |pinned_sequence| match sequence {
                Some(sequence) if sequence != pinned_sequence => Err(Error::new(
                    ErrorCode::Conflict,
                    format!("pin {pin_id} has snapshot {pinned_sequence}, not {sequence}; use a new random pin id"),
                )),
                _ => Ok(pinned_sequence),
            };
            let (dataset_id, sequence) = match self.catalog().get_state().find_pinned_sequence(dataset_id, pin_id) {
                Some(pinned_sequence) => (dataset_id, check_sequence(pinned_sequence)?),
                None => {
                    let dataset_id = self.find_exported_snapshot(dataset_name, Some(new_sequence)).await?.0.id;
                    // The catalog decides first, so a refused request leaves nothing behind and can be repeated.
                    let pin = RecordPin { dataset_id, pin_id, sequence: new_sequence, duration };
                    let recorded_sequence = self.catalog().propose(AcquirePin { pin }).await?.map_err(|_| {
                        let message = format!("dataset {dataset_name:?} has the limit of {MAX_PINS_PER_DATASET} pins");
                        Error::new(ErrorCode::Overloaded, message)
                    })?;
                    (dataset_id, recorded_sequence.unwrap_or(new_sequence))
                }
            };
            check_sequence(self.send_pin(PinSnapshot { dataset_id, pin_id, sequence: Some(sequence), duration }).await?)
        };
        self.context.retry_if_recreated(dataset_name, create).await
    }

    /// Makes a pin last at least `duration` from now, and returns its snapshot. Zero releases it.
    pub async fn renew_pin(&self, dataset_name: &str, pin_id: u64, duration: Duration) -> Result<Sequence> {
        check_duration(duration)?;
        let renew = || async move {
            let dataset_id = self.get_dataset(dataset_name).await?.id;
            let sequence = self.catalog().get_state().find_pinned_sequence(dataset_id, pin_id);
            self.send_pin(PinSnapshot { dataset_id, pin_id, sequence, duration }).await
        };
        self.context.retry_if_recreated(dataset_name, renew).await
    }

    async fn send_pin(&self, request: PinSnapshot) -> Result<Sequence> {
        let PinSnapshot { dataset_id, pin_id, duration, .. } = request;
        let outcomes = call_storing_nodes(&self.context, request).await;
        // A replica that missed the first request has the newer snapshot of a later copy.
        let mut pinned_sequence = outcomes.values().flatten().flatten().copied().min();
        if let Some(sequence) = pinned_sequence.or(request.sequence) {
            // A replica refuses a given snapshot only if the pin is released or blocks a purge. Both end the record.
            let is_refused = request.sequence.is_some() && outcomes.values().flatten().any(Option::is_none);
            let duration = if is_refused { Duration::ZERO } else { duration };
            let proposal = self.catalog().propose(RecordPin { dataset_id, pin_id, sequence, duration });
            // Without a quorum the pins in memory suffice, and the next renewal records them.
            match tokio::time::timeout(self.context.settings().rpc_timeout, proposal).await {
                Ok(Ok(Some(recorded_sequence))) => pinned_sequence = pinned_sequence.and(Some(recorded_sequence)),
                Ok(Ok(None)) if !request.duration.is_zero() => {
                    // A replica that missed the release, or has restarted since, has accepted `request`.
                    call_storing_nodes(&self.context, PinSnapshot { duration: Duration::ZERO, ..request }).await;
                    return Err(create_expiry_error(pin_id));
                }
                _ => {}
            }
        }
        pinned_sequence.ok_or_else(|| {
            if outcomes.is_empty() || outcomes.values().any(Result::is_err) {
                return ClusterError::MissingData(format!("no reachable node has pin {pin_id}")).into();
            }
            create_expiry_error(pin_id)
        })
    }
}

fn check_duration(duration: Duration) -> Result<()> {
    if duration > MAX_PIN_DURATION {
        return Err(Error::invalid_request(format!("a pin lasts at most {MAX_PIN_DURATION:?}, not {duration:?}")));
    }
    Ok(())
}

fn create_expiry_error(pin_id: u64) -> Error {
    let message = format!("pin {pin_id} has expired, was released, or blocks the purge of an old deletion");
    Error::new(ErrorCode::SnapshotExpired, message)
}

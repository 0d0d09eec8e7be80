//! Erases users, expires events and drops datasets. The audit log records who asked, but never a user id.

use std::time::Duration;

use userseq_api::{Dataset, DeletionCommit, DeletionRequest, TimeToLive};
use userseq_model::{MICROS_PER_SECOND, Principal, Result, Role, parse_duration};

use super::{RequestKey, WriteService};
use crate::{AUDIT_TARGET, authorize_dataset, describe_dataset};

impl WriteService {
    /// Deletes the events of listed users, or those that a time range and a matcher select, in one commit.
    pub async fn delete_events(
        &self,
        principal: &Principal,
        dataset: &str,
        request: DeletionRequest,
        key: RequestKey,
    ) -> Result<DeletionCommit> {
        authorize_dataset(principal, Role::Admin, dataset)?;
        let filter = request.into_filter(&self.node.resolve_request_target(dataset, key.bind(&())).await?.schema)?;
        let (description, idempotency_key) = (format!("{filter:?}"), key.0.map(|[text, ..]| text));
        let sequence = self.node.delete_events(dataset, filter, idempotency_key.as_deref()).await?.0;
        tracing::info!(target: AUDIT_TARGET, caller = principal.name, dataset, sequence, "deleted {description}");
        Ok(DeletionCommit { sequence })
    }

    /// Removes a dataset with all its events, in one commit.
    pub async fn drop_dataset(
        &self,
        principal: &Principal,
        dataset: &str,
        idempotency_key: Option<&str>,
    ) -> Result<DeletionCommit> {
        authorize_dataset(principal, Role::Admin, dataset)?;
        let sequence = self.node.drop_dataset(dataset, idempotency_key).await?.0;
        tracing::info!(target: AUDIT_TARGET, caller = principal.name, dataset, sequence, "dropped the dataset");
        Ok(DeletionCommit { sequence })
    }

    /// Sets or removes the age at which events are deleted. Events that are already older are deleted at once.
    pub async fn set_time_to_live(
        &self,
        principal: &Principal,
        dataset: &str,
        TimeToLive { time_to_live }: TimeToLive,
        key: RequestKey,
    ) -> Result<Dataset> {
        authorize_dataset(principal, Role::Admin, dataset)?;
        let micros = time_to_live.as_deref().map(parse_duration).transpose();
        let micros = micros.map_err(|error| error.with_context("time_to_live"))?;
        let seconds = micros.map(|micros| micros.unsigned_abs().div_ceil(MICROS_PER_SECOND.unsigned_abs()));
        let updated_dataset =
            self.node.set_time_to_live(dataset, seconds.map(Duration::from_secs), key.bind(&seconds)).await?;
        tracing::info!(target: AUDIT_TARGET, caller = principal.name, dataset, ?time_to_live, "set the time to live");
        Ok(describe_dataset(&self.node, principal, &updated_dataset))
    }
}

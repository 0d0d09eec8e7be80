//! The endpoints that delete events.

use std::convert::identity;

use reqwest::{Method, RequestBuilder};
use userseq_model::DeletionFilter;

use crate::wire::{Dataset, DeletionCommit, DeletionRequest, IDEMPOTENCY_KEY_HEADER, PurgeStatus, TimeToLive};
use crate::{Client, ClientError, generate_idempotency_key};

impl Client {
    /// Deletes the events of earlier commits that match `filter`.
    pub async fn delete_events(&self, dataset: &str, filter: &DeletionFilter) -> Result<DeletionCommit, ClientError> {
        let (key, body) = (generate_idempotency_key(), DeletionRequest::from(filter));
        let customize = |request: RequestBuilder| request.header(IDEMPOTENCY_KEY_HEADER, &key).json(&body);
        self.fetch((Method::POST, &["datasets", dataset, "deletions"]), customize).await
    }

    /// Removes a dataset with all its events.
    pub async fn drop_dataset(&self, dataset: &str) -> Result<DeletionCommit, ClientError> {
        let key = generate_idempotency_key();
        self.fetch((Method::DELETE, &["datasets", dataset]), |request| request.header(IDEMPOTENCY_KEY_HEADER, &key))
            .await
    }

    /// Sets the age, such as `90d`, at which the events of a dataset are deleted. `None` keeps them forever.
    pub async fn set_time_to_live(&self, dataset: &str, time_to_live: Option<&str>) -> Result<Dataset, ClientError> {
        let body = TimeToLive { time_to_live: time_to_live.map(str::to_owned) };
        self.fetch((Method::PUT, &["datasets", dataset, "time-to-live"]), |request| request.json(&body)).await
    }

    /// Returns whether the bytes of the events that were deleted up to `sequence` have left every disk.
    pub async fn get_purge_status(&self, sequence: u64) -> Result<PurgeStatus, ClientError> {
        self.fetch((Method::GET, &["cluster", "purges", &sequence.to_string()]), identity).await
    }
}

//! The endpoints that delete events.

use std::convert::identity;

use reqwest::Method;
use userseq_model::DeletionFilter;

use crate::wire::{Dataset, DeletionCommit, DeletionRequest, LastErasure, PurgeStatus, TimeToLive};
use crate::{Client, ClientError};

impl Client {
    /// Deletes the events of earlier commits that match `filter`.
    pub async fn delete_events(&self, dataset: &str, filter: &DeletionFilter) -> Result<DeletionCommit, ClientError> {
        let body = DeletionRequest::from(filter);
        self.fetch_once((Method::POST, &["datasets", dataset, "deletions"]), |request| request.json(&body)).await
    }

    /// Removes a dataset with all its events.
    pub async fn drop_dataset(&self, dataset: &str) -> Result<DeletionCommit, ClientError> {
        self.fetch_once((Method::DELETE, &["datasets", dataset]), identity).await
    }

    /// Sets the age, such as `90d`, at which the events of a dataset are deleted. `None` keeps them forever.
    pub async fn set_time_to_live(&self, dataset: &str, time_to_live: Option<&str>) -> Result<Dataset, ClientError> {
        let body = TimeToLive { time_to_live: time_to_live.map(str::to_owned) };
        self.fetch_once((Method::PUT, &["datasets", dataset, "time-to-live"]), |request| request.json(&body)).await
    }

    /// Returns the last erasure of users from any dataset that has had the name `dataset`.
    pub async fn get_last_erasure(&self, dataset: &str) -> Result<LastErasure, ClientError> {
        self.fetch((Method::GET, &["datasets", dataset, "last-erasure"]), identity).await
    }

    /// Returns whether the bytes of the events that were deleted up to `sequence` have left every disk.
    pub async fn get_purge_status(&self, sequence: u64) -> Result<PurgeStatus, ClientError> {
        self.fetch((Method::GET, &["cluster", "purges", &sequence.to_string()]), identity).await
    }
}

//! The endpoints of schedules.

use std::convert::identity;

use reqwest::Method;

use crate::wire::{Empty, Schedule, ScheduleDefinition, ScheduleList};
use crate::{Client, ClientError};

impl Client {
    /// Returns the schedules of a dataset, by name.
    pub async fn list_schedules(&self, dataset: &str) -> Result<Vec<Schedule>, ClientError> {
        Ok(self.fetch::<ScheduleList>((Method::GET, &["datasets", dataset, "schedules"]), identity).await?.schedules)
    }

    /// Creates or replaces a schedule, which runs with the rights of this client's token.
    pub async fn put_schedule(
        &self,
        dataset: &str,
        name: &str,
        definition: &ScheduleDefinition,
    ) -> Result<Schedule, ClientError> {
        self.fetch_once((Method::PUT, &["datasets", dataset, "schedules", name]), |request| request.json(definition))
            .await
    }

    /// Deletes a schedule.
    pub async fn delete_schedule(&self, dataset: &str, name: &str) -> Result<(), ClientError> {
        self.fetch_once((Method::DELETE, &["datasets", dataset, "schedules", name]), identity).await.map(|Empty {}| ())
    }
}

//! The endpoints that define groups of principals and report their usage.

use std::convert::identity;

use reqwest::Method;

use crate::wire::{Group, GroupList, UsageReport};
use crate::{Client, ClientError};

impl Client {
    /// Creates or replaces the group `name`.
    pub async fn put_group(&self, name: &str, group: &Group) -> Result<(), ClientError> {
        self.execute((Method::PUT, &["cluster", "groups", name]), |request| request.json(group)).await
    }

    /// Deletes the group `name`, if it exists.
    pub async fn delete_group(&self, name: &str) -> Result<(), ClientError> {
        self.execute((Method::DELETE, &["cluster", "groups", name]), identity).await
    }

    /// Returns all groups.
    pub async fn list_groups(&self) -> Result<GroupList, ClientError> {
        self.fetch((Method::GET, &["cluster", "groups"]), identity).await
    }

    /// Returns what each principal has used in the last `hour_count` clock hours.
    pub async fn get_usage(&self, hour_count: u32) -> Result<UsageReport, ClientError> {
        self.fetch((Method::GET, &["cluster", "usage"]), |request| request.query(&[("hours", hour_count)])).await
    }
}

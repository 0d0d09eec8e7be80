//! The endpoints of dashboards.

use std::convert::identity;

use reqwest::{Method, RequestBuilder};

use crate::reports::add_arguments;
use crate::wire::{Dashboard, DashboardContent, DashboardDefinition, DashboardList, Empty};
use crate::{Client, ClientError};

impl Client {
    /// Returns the dashboards of a dataset, by name. Unless `requires_quorum`, they may lack acknowledged changes.
    pub async fn list_dashboards(&self, dataset: &str, requires_quorum: bool) -> Result<Vec<Dashboard>, ClientError> {
        let customize = |request: RequestBuilder| request.query(&[("require_quorum", requires_quorum)]);
        Ok(self
            .fetch::<DashboardList>((Method::GET, &["datasets", dataset, "dashboards"]), customize)
            .await?
            .dashboards)
    }

    /// Returns the reports of a dashboard, with `arguments` in their queries.
    pub async fn get_dashboard(
        &self,
        dataset: &str,
        name: &str,
        arguments: &[(String, String)],
    ) -> Result<DashboardContent, ClientError> {
        self.fetch((Method::GET, &["datasets", dataset, "dashboards", name]), |request| {
            add_arguments(request, arguments)
        })
        .await
    }

    /// Creates a dashboard or changes its reports.
    pub async fn put_dashboard(
        &self,
        dataset: &str,
        name: &str,
        definition: &DashboardDefinition,
    ) -> Result<Dashboard, ClientError> {
        self.fetch_once((Method::PUT, &["datasets", dataset, "dashboards", name]), |request| request.json(definition))
            .await
    }

    /// Deletes a dashboard.
    pub async fn delete_dashboard(&self, dataset: &str, name: &str) -> Result<(), ClientError> {
        self.fetch_once((Method::DELETE, &["datasets", dataset, "dashboards", name]), identity).await.map(|Empty {}| ())
    }
}

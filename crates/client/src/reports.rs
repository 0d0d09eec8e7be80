//! The endpoints of reports and of flat results.

use std::convert::identity;

use reqwest::{Method, RequestBuilder};
use userseq_model::ErrorCode;

use crate::wire::{ARGUMENT_PREFIX, Empty, Report, ReportDefinition, ReportLink, ReportList};
use crate::{Client, ClientError, Export};

/// Adds the `arguments` of a report to the query string of `request`.
pub(crate) fn add_arguments(request: RequestBuilder, arguments: &[(String, String)]) -> RequestBuilder {
    request.query(&Vec::from_iter(arguments.iter().map(|(name, value)| (format!("{ARGUMENT_PREFIX}{name}"), value))))
}

impl Client {
    /// Runs a query, and starts to download its result as a file of `format`, such as `csv`.
    pub async fn download_result(&self, dataset: &str, query_json: &str, format: &str) -> Result<Export, ClientError> {
        let customize = |request: RequestBuilder| request.query(&[("format", format)]).body(query_json.to_owned());
        self.start_download((Method::POST, &["datasets", dataset, "query"]), customize).await
    }

    /// Returns the reports of a dataset, by name. Unless `requires_quorum`, they may lack acknowledged changes.
    pub async fn list_reports(&self, dataset: &str, requires_quorum: bool) -> Result<Vec<Report>, ClientError> {
        let customize = |request: RequestBuilder| request.query(&[("require_quorum", requires_quorum)]);
        Ok(self.fetch::<ReportList>((Method::GET, &["datasets", dataset, "reports"]), customize).await?.reports)
    }

    /// Returns a report, with `arguments` in its query.
    pub async fn get_report(
        &self,
        dataset: &str,
        name: &str,
        arguments: &[(String, String)],
    ) -> Result<Report, ClientError> {
        self.fetch((Method::GET, &["datasets", dataset, "reports", name]), |request| add_arguments(request, arguments))
            .await
    }

    /// Creates a report or changes its query.
    pub async fn put_report(
        &self,
        dataset: &str,
        name: &str,
        definition: &ReportDefinition,
    ) -> Result<Report, ClientError> {
        self.fetch_once((Method::PUT, &["datasets", dataset, "reports", name]), |request| request.json(definition))
            .await
    }

    /// Deletes a report.
    pub async fn delete_report(&self, dataset: &str, name: &str) -> Result<(), ClientError> {
        self.fetch_once((Method::DELETE, &["datasets", dataset, "reports", name]), identity).await.map(|Empty {}| ())
    }

    /// Creates the link of a report, which revokes its previous one.
    pub async fn create_report_link(&self, dataset: &str, name: &str) -> Result<ReportLink, ClientError> {
        let path = ["datasets", dataset, "reports", name, "link"];
        match self.fetch_once((Method::POST, &path), identity).await {
            // The reply with the first token was lost.
            Err(error) if error.code() == Some(ErrorCode::Conflict) => {
                self.fetch_once((Method::POST, &path), identity).await
            }
            outcome => outcome,
        }
    }

    /// Revokes the link of a report.
    pub async fn revoke_report_link(&self, dataset: &str, name: &str) -> Result<(), ClientError> {
        let path = ["datasets", dataset, "reports", name, "link"];
        self.fetch_once((Method::DELETE, &path), identity).await.map(|Empty {}| ())
    }

    /// Returns the URL of `link` on the node that this client tries first.
    pub fn format_link_url(&self, link: &ReportLink) -> String {
        format!("{}{}", self.connection.get_preferred_origin(), link.path)
    }
}

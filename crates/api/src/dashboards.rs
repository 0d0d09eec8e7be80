//! The bodies of dashboards, the named lists of a dataset's reports.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Report;

/// Creates a dashboard or changes its reports.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DashboardDefinition {
    /// The names of its reports, in order.
    pub reports: Vec<String>,
    /// Gives the dashboard to the tokens with this name. It needs the role `admin`, or `write` for a new one that
    /// `is_unchecked`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Saves it even if one of the reports does not exist.
    #[serde(default)]
    pub is_unchecked: bool,
}

/// A named list of reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Dashboard {
    /// Its name, which is unique in its dataset.
    pub name: String,
    /// The name of the tokens that may change it, besides those with the role `admin`.
    pub owner: String,
    /// The names of its reports, in order.
    pub reports: Vec<String>,
}

/// The dashboards of a dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DashboardList {
    /// The dashboards, by name.
    pub dashboards: Vec<Dashboard>,
}

/// The queries that show a dashboard.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DashboardContent {
    /// Its reports, in order. The query of each has the arguments of its own parameters.
    pub reports: Vec<Report>,
    /// The names of its reports that do not exist.
    pub missing_reports: Vec<String>,
}

//! Dashboards: named lists of the reports of a dataset.
//!
//! Invariant: every change names the version that it replaces, so a delayed or repeated command undoes no later one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Namespace};

use super::{CatalogState, DatasetId, Proposal, validate_item_name};
use crate::Rejection;

const MAX_REPORTS_PER_DASHBOARD: usize = 30;
/// For one dataset and namespace.
const MAX_DASHBOARDS_PER_OWNER: usize = 100;
/// Every node holds all dashboards, and every checkpoint rewrites them.
const MAX_DASHBOARDS_PER_DATASET: usize = 10_000;

/// Reports that are shown together.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dashboard {
    /// The name of the token that first saved it.
    pub owner: String,
    /// The names that its reports have in its namespace. They may have been deleted since.
    pub report_names: Vec<String>,
    /// A random number, drawn for each change.
    pub version: u64,
}

impl CatalogState {
    /// Iterates over the dashboards of a dataset, with their stored names.
    pub fn iter_dashboards(&self, dataset_id: DatasetId) -> impl Iterator<Item = (&String, &Arc<Dashboard>)> {
        self.dataset_records.get(&dataset_id).into_iter().flat_map(|records| &records.dashboards)
    }

    /// Returns the dashboard with the stored `name`, or a `not_found` error.
    pub fn get_dashboard(&self, dataset_id: DatasetId, name: &str) -> Result<&Arc<Dashboard>, Error> {
        let dashboard = self.dataset_records.get(&dataset_id).and_then(|records| records.dashboards.get(name));
        dashboard.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("dashboard {name:?} does not exist")))
    }
}

/// Creates, changes or deletes a dashboard.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangeDashboard {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The stored name of the dashboard.
    pub name: String,
    /// The [`Dashboard::version`] that it must have, or `None` if it must not exist.
    pub replaced_version: Option<u64>,
    /// What it becomes. `None` deletes it.
    pub dashboard: Option<Arc<Dashboard>>,
    /// Whether it comes from a backup, in which changes of the owner may have given one more than its quota.
    #[serde(default)]
    pub is_restored: bool,
}

impl Proposal for ChangeDashboard {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let name = &self.name;
        state.confirm_dataset(self.dataset_id)?;
        let dashboards = &mut state.get_records_mut(self.dataset_id)?.dashboards;
        if dashboards.get(name) == self.dashboard.as_ref() {
            return Ok(());
        }
        if dashboards.get(name).map(|dashboard| dashboard.version) != self.replaced_version {
            let message = format!("dashboard {name:?} was changed at the same time");
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        let Some(dashboard) = &self.dashboard else {
            dashboards.remove(name);
            return Ok(());
        };
        validate_item_name("dashboard", name)?;
        if !(1..=MAX_REPORTS_PER_DASHBOARD).contains(&dashboard.report_names.len()) {
            return Err(
                Error::invalid_request(format!("reports must have 1 to {MAX_REPORTS_PER_DASHBOARD} names")).into()
            );
        }
        dashboard.report_names.iter().try_for_each(|report_name| validate_item_name("report", report_name))?;
        let is_new = dashboards.insert(name.clone(), dashboard.clone()).is_none();
        let namespace = Namespace::split_name(name).1;
        let own_dashboards = dashboards.iter().filter(|(other_name, other)| {
            other.owner == dashboard.owner && Namespace::split_name(other_name).1 == namespace
        });
        let exceeds_quota = !self.is_restored && own_dashboards.count() > MAX_DASHBOARDS_PER_OWNER;
        if is_new && (exceeds_quota || dashboards.len() > MAX_DASHBOARDS_PER_DATASET) {
            let message = format!(
                "a dataset may have {MAX_DASHBOARDS_PER_OWNER} dashboards of each owner, and {MAX_DASHBOARDS_PER_DATASET} in all"
            );
            return Err(Error::new(ErrorCode::TooLarge, message).into());
        }
        Ok(())
    }
}

//! Reports: the saved queries of a dataset.
//!
//! Invariant: every change names the version that it replaces, so a delayed or repeated command undoes no later one, and
//! cannot bring back a revoked link token.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Namespace, RowFilter, Timestamp};

use super::{CatalogState, DatasetId, Proposal};
use crate::Rejection;

const MAX_NAME_BYTES: usize = 200;
const MAX_QUERY_BYTES: usize = 64 << 10;
/// Every node holds all reports, and every checkpoint rewrites them.
const MAX_REPORTS_PER_DATASET: usize = 10_000;
const MAX_QUERY_BYTES_PER_DATASET: usize = 16 << 20;

/// A saved query.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The name of the token that first saved it.
    pub owner: String,
    /// The query.
    pub query_json: String,
    /// How the workbench shows the result, as JSON.
    pub view_json: Option<String>,
    /// By the name of each parameter, the JSON pointers of its values in the query.
    #[serde(default)]
    pub parameters: BTreeMap<String, Vec<String>>,
    /// When the query was last saved.
    pub saved_at: Timestamp,
    /// The token that lets anybody fetch its result, if there is one.
    pub link: Option<ReportLink>,
    /// A random number, drawn for each change.
    pub version: u64,
}

/// The token in the URL of a report's result.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportLink {
    /// The SHA-256 of the token.
    pub token_digest: [u8; 32],
    /// The name of the token that created the link. Revoking that name revokes the link too.
    pub creator: String,
    /// When that token expires, and with it the link.
    pub expires_at: Option<Timestamp>,
    /// The row filter of that token.
    #[serde(default)]
    pub row_filter: RowFilter,
    /// The id of the secret that signed that token. Releases up to 0.5.0 recorded none.
    #[serde(default)]
    pub secret_id: Option<u64>,
}

impl Report {
    fn count_bytes(&self) -> usize {
        let parameter_texts = self.parameters.iter().flat_map(|(name, pointers)| pointers.iter().chain([name]));
        parameter_texts.chain([&self.query_json]).chain(&self.view_json).map(String::len).sum()
    }
}

impl CatalogState {
    /// Iterates over the reports of a dataset in `namespace`, with the names that they have there.
    pub fn iter_reports(
        &self,
        namespace: &Namespace,
        dataset_id: DatasetId,
    ) -> impl Iterator<Item = (&str, &Arc<Report>)> {
        let reports = self.dataset_records.get(&dataset_id).into_iter().flat_map(|records| &records.reports);
        reports.filter_map(|(name, report)| Some((namespace.find_local_name(name)?, report)))
    }

    /// Returns the report `name` of a dataset, or a `not_found` error.
    pub fn get_report(&self, dataset_id: DatasetId, name: &str) -> Result<&Arc<Report>, Error> {
        let report = self.dataset_records.get(&dataset_id).and_then(|records| records.reports.get(name));
        report.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("report {name:?} does not exist")))
    }
}

/// Creates, changes or deletes a report.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangeReport {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The name of the report.
    pub name: String,
    /// The [`Report::version`] that the report must have, or `None` if it must not exist.
    pub replaced_version: Option<u64>,
    /// What it becomes. `None` deletes it.
    pub report: Option<Arc<Report>>,
}

impl Proposal for ChangeReport {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let (dataset_id, name) = (self.dataset_id, &self.name);
        state.confirm_dataset(dataset_id)?;
        let reports = &mut state.get_records_mut(dataset_id)?.reports;
        if reports.get(name) == self.report.as_ref() {
            return Ok(());
        }
        if reports.get(name).map(|report| report.version) != self.replaced_version {
            return Err(Error::new(ErrorCode::Conflict, format!("report {name:?} was changed at the same time")).into());
        }
        let Some(report) = &self.report else {
            reports.remove(name);
            return Ok(());
        };
        validate_report(name, report)?;
        reports.insert(name.clone(), report.clone());
        let byte_count: usize = reports.values().map(|report| report.count_bytes()).sum();
        if reports.len() > MAX_REPORTS_PER_DATASET || byte_count > MAX_QUERY_BYTES_PER_DATASET {
            let message = format!(
                "a dataset may have {MAX_REPORTS_PER_DATASET} reports with {MAX_QUERY_BYTES_PER_DATASET} bytes of queries"
            );
            return Err(Error::new(ErrorCode::TooLarge, message).into());
        }
        Ok(())
    }
}

/// Fails unless `name` is valid for a report or a dashboard, which is the `kind`.
pub(super) fn validate_item_name(kind: &str, name: &str) -> Result<(), Error> {
    // Clients resolve the path segments `.` and `..`.
    if name.len() > MAX_NAME_BYTES || name.trim_matches(['.', ' ']).is_empty() || name.contains(char::is_control) {
        return Err(Error::invalid_request(format!(
            "{kind} name {name:?} must have 1 to {MAX_NAME_BYTES} bytes, no control character, and not only dots and spaces"
        )));
    }
    Ok(())
}

fn validate_report(name: &str, report: &Report) -> Result<(), Error> {
    validate_item_name("report", name)?;
    if report.count_bytes() > MAX_QUERY_BYTES {
        let message =
            format!("the query has {} bytes, and the limit of a report is {MAX_QUERY_BYTES}", report.count_bytes());
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

//! The query service: every read of datasets, tables and events.

mod audit;
mod export;
mod export_budget;
mod running;
mod snapshot;
mod tables;

use std::sync::Arc;

use userseq_api::Dataset;
use userseq_cluster::{Node, NodeConfig};
use userseq_model::{DatasetStatus, Principal, Result, Role};
use userseq_runtime::Environment;

pub(crate) use self::audit::run_audited_query;
pub use self::export::{AdmittedExport, ExportPart, ExportRequest};
use self::export_budget::ExportBudget;
pub use self::export_budget::ExportPermit;
use self::running::RunningQueries;
pub use self::snapshot::SnapshotReader;
use crate::{authorize_dataset, authorize_filtered_access, describe_dataset, read_dataset_with_quorum};

/// Answers the reads that one node receives.
pub struct QueryService {
    environment: Environment,
    node: Node,
    running_queries: RunningQueries,
    exports: Arc<ExportBudget>,
}

impl QueryService {
    pub(crate) fn new(environment: Environment, node: Node, config: &NodeConfig) -> Self {
        Self { environment, node, running_queries: RunningQueries::default(), exports: ExportBudget::new(config) }
    }

    /// Returns the datasets that `principal` may read, with the definitions of their tables.
    pub async fn list_datasets(&self, principal: &Principal) -> Result<Vec<Dataset>> {
        let datasets = self.node.list_datasets().await?;
        let readable = datasets.iter().filter(|dataset| principal.can_read_dataset(&dataset.name, &dataset.schema));
        Ok(readable.map(|dataset| describe_dataset(&self.node, principal, dataset)).collect())
    }

    /// See [`Node::get_dataset_status`]. A check of all events is no query that admission limits, so it needs the role `write`.
    pub async fn get_dataset_status(
        &self,
        principal: &Principal,
        name: &str,
        checks_all_events: bool,
    ) -> Result<DatasetStatus> {
        authorize_dataset(principal, if checks_all_events { Role::Write } else { Role::Read }, name)?;
        self.node.get_dataset_status(name, checks_all_events).await
    }

    /// Returns a dataset. Without a quorum, it fails if `requires_quorum`, and may otherwise lack acknowledged changes.
    pub async fn get_dataset(&self, principal: &Principal, name: &str, requires_quorum: bool) -> Result<Dataset> {
        authorize_filtered_access(&self.node, principal, name).await?;
        let dataset = read_dataset_with_quorum(&self.node, name, requires_quorum).await?;
        Ok(describe_dataset(&self.node, principal, &dataset))
    }
}

//! Several reads at one snapshot.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Map, Value};
use userseq_catalog::PublishedSnapshot;
use userseq_cluster::Answer;
use userseq_model::{Principal, Result, Role, Table};

use super::{AdmittedExport, ExportPart, QueryService};
use crate::authorize_dataset;

/// Bounds the wait for the first snapshot of a new dataset.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Reads one snapshot for one principal. Its reads fail with `snapshot_expired` after the catalog's snapshot retention.
pub struct SnapshotReader {
    service: Arc<QueryService>,
    principal: Principal,
    snapshot: PublishedSnapshot,
}

impl QueryService {
    /// Returns a reader of the newest snapshot, once that has each of `datasets`. It can also read other datasets.
    pub async fn open_snapshot(self: &Arc<Self>, principal: &Principal, datasets: &[&str]) -> Result<SnapshotReader> {
        let catalog = self.node.catalog();
        catalog.check_ready()?;
        for name in datasets {
            authorize_dataset(principal, Role::Read, name)?;
            let created_sequence = self.node.get_dataset(name).await?.created_sequence;
            let publication = catalog.wait_until(|state| state.published.sequence >= created_sequence);
            // After a timeout, the reads of that dataset report the error.
            let _ = tokio::time::timeout(PUBLICATION_TIMEOUT, publication).await;
        }
        let snapshot = self.node.record_returned_snapshot();
        Ok(SnapshotReader { service: Arc::clone(self), principal: principal.clone(), snapshot })
    }
}

impl SnapshotReader {
    /// The sequence and the watermark of every read.
    pub fn snapshot(&self) -> PublishedSnapshot {
        self.snapshot
    }

    /// Like [`QueryService::run_query`], for the query that has `fields`. It replaces any `snapshot` or `min_snapshot`.
    pub async fn run_query(&self, dataset: &str, mut fields: Map<String, Value>) -> Result<Arc<Answer>> {
        fields.remove("min_snapshot");
        fields.insert("snapshot".to_owned(), self.snapshot.sequence.0.into());
        self.service.run_query(&self.principal, dataset, &Value::Object(fields).to_string()).await
    }

    /// Like [`QueryService::export_table`].
    pub async fn export_table(&self, dataset: &str, name: &str) -> Result<(AdmittedExport, Arc<Table>)> {
        let part = ExportPart { snapshot: Some(self.snapshot.sequence), ..ExportPart::default() };
        self.service.export_table(&self.principal, dataset, name, part).await
    }
}

//! Checks the record of a dataset against the reference engine.

use anyhow::{Result, bail, ensure};
use userseq_service::{AdmittedExport, ExportRequest};
use userseq_testkit::history::Export;

use super::Client;
use crate::cluster::Endpoint;

impl Client {
    /// Records an export through machine `index`. A node exports from its own replicas where it has them, so doing
    /// this on every machine reads every replica.
    pub(crate) async fn export(&self, index: usize) -> userseq_model::Result<()> {
        let dataset = self.dataset;
        let read_events = |Endpoint { queries, principal, .. }| async move {
            let (AdmittedExport { mut export, permit: _permit }, _) =
                queries.export_events(&principal, dataset, &ExportRequest::default()).await?;
            let mut batches = Vec::new();
            while let Some(batch) = export.read_batch().await? {
                batches.push(batch);
            }
            Ok(Export {
                has_generated_ids: true,
                source: format!("machine {index}"),
                snapshot: export.snapshot().0,
                batches,
                answers: Vec::new(),
            })
        };
        let export = self.call(index, read_events).await?;
        self.record.lock().history.exports.push(export);
        Ok(())
    }

    /// Checks every acknowledgement, answer and export. No write may be pending, since its sequence is not known.
    pub(crate) fn check_history(&self) -> Result<()> {
        let mut record = self.record.lock();
        record.history.wrong_clock_periods = self.cluster.list_wrong_clock_periods();
        let violations = record.history.find_violations();
        if let Some(violation) = violations.first() {
            bail!("{:?} is violated ({} violations): {}", violation.guarantee, violations.len(), violation.message);
        }
        ensure!(record.unexpected_errors.is_empty(), "a valid request failed: {}", record.unexpected_errors[0]);
        Ok(())
    }

    /// Returns the size of the record.
    pub(crate) fn count_operations(&self) -> [(&'static str, usize); 3] {
        let record = self.record.lock();
        [
            ("acknowledged writes", record.history.iter_acknowledged().count()),
            ("checked answers", record.history.reads.len()),
            ("checked exports", record.history.exports.len()),
        ]
    }
}

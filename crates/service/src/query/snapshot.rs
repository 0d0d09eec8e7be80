//! Several reads at one snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde_json::value::{RawValue, to_raw_value};
use userseq_catalog::{DatasetId, PublishedSnapshot};
use userseq_cluster::Answer;
use userseq_engine::{Partial, ProgramRequest};
use userseq_model::{Error, Principal, QueryStats, Result, Sequence};

use super::QueryService;
use super::audit::audit_statement;
use crate::authorize_filtered_access;

/// Bounds the wait for a snapshot that has every acknowledged commit.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Reads one snapshot for one principal.
pub struct SnapshotReader {
    service: Arc<QueryService>,
    principal: Principal,
    snapshot: PublishedSnapshot,
    /// A snapshot that the client names is not renewed, or a series of reads would keep erased events for good.
    is_named: bool,
}

impl QueryService {
    /// Returns a reader of the snapshot `sequence`, or else of the newest once that has reached `min_sequence`.
    pub async fn open_snapshot(
        self: &Arc<Self>,
        principal: &Principal,
        sequence: Option<Sequence>,
        min_sequence: Option<Sequence>,
    ) -> Result<SnapshotReader> {
        self.node.catalog().check_ready()?;
        let named_snapshot = match sequence {
            Some(sequence) => Some(self.node.find_snapshot(sequence).await?),
            None => {
                self.node.catalog().wait_until(|state| Some(state.published.sequence) >= min_sequence).await;
                None
            }
        };
        let snapshot = named_snapshot.unwrap_or(self.node.record_returned_snapshot());
        Ok(SnapshotReader {
            service: Arc::clone(self),
            principal: principal.clone(),
            snapshot,
            is_named: sequence.is_some(),
        })
    }

    /// Waits a few seconds at most until the newest snapshot has every acknowledged commit. Needs a quorum.
    pub async fn wait_for_commits(&self) -> Result<()> {
        let last_sequence = self.node.catalog().read_linearizable().await?.last_sequence;
        let publication = self.node.catalog().wait_until(|state| state.published.sequence >= last_sequence);
        let _ = tokio::time::timeout(PUBLICATION_TIMEOUT, publication).await;
        Ok(())
    }
}

impl SnapshotReader {
    /// The sequence and the watermark of every read.
    pub fn snapshot(&self) -> PublishedSnapshot {
        self.snapshot
    }

    /// Awaits `execution`, which makes the reads of one statement on `datasets`. Meanwhile the snapshot is retained, and
    /// the statement is listed and can be cancelled. Its `text` is logged, so it must name no user.
    pub async fn run_statement<T>(
        &self,
        datasets: Vec<String>,
        text: String,
        execution: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let registration = self.service.register_query(&self.principal, datasets.clone(), &text);
        datasets
            .iter()
            .for_each(|dataset| audit_statement(&self.principal.name, dataset, Some(registration.id()), &text));
        tokio::select! {
            biased;
            outcome = registration.run_until_cancelled(execution) => outcome,
            never = self.service.node.retain_snapshot(self.snapshot.sequence), if !self.is_named => match never {},
        }
    }

    /// Like [`QueryService::run_query`], for a query that names no snapshot.
    pub async fn run_query(&self, dataset: &str, query_json: &str) -> Result<Arc<Answer>> {
        let add_snapshot = || {
            let mut fields: BTreeMap<String, Box<RawValue>> = serde_json::from_str(query_json)?;
            fields.insert("snapshot".to_owned(), to_raw_value(&self.snapshot.sequence.0)?);
            serde_json::to_string(&fields)
        };
        let query_json = add_snapshot().map_err(|error| Error::invalid_request(error.to_string()))?;
        self.service.run_query(&self.principal, dataset, &query_json).await
    }

    /// Returns the outputs of a program for all users. Programs with one `description` should have a similar cost.
    pub async fn run_program(&self, request: ProgramRequest, description: &str) -> Result<(Partial, QueryStats)> {
        let state = self.service.node.catalog().get_state();
        for (storage_id, _) in &request.sources {
            let dataset = state.get_dataset_by_id(state.get_owner_id(DatasetId(*storage_id)))?;
            authorize_filtered_access(&self.service.node, &self.principal, &dataset.name).await?;
        }
        self.service.node.run_program(&self.principal, (request, description), self.snapshot.sequence).await
    }
}

//! Charges the memory of a parsed query before it is parsed, on its coordinator and on every node that scans for it.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use userseq_engine::{Reservation, ScanRequest};
use userseq_model::Result;
use userseq_model::query::estimate_parsed_bytes;

use super::Coordinator;
use super::tree::Tree;
use crate::Node;

/// A smaller query is not charged, so that it never waits for large ones. Its connection takes about as much.
const MIN_CHARGED_BYTES: usize = 256 << 10;

fn find_charged_bytes(query_json: &str) -> Option<usize> {
    Some(estimate_parsed_bytes(query_json)).filter(|byte_count| *byte_count >= MIN_CHARGED_BYTES)
}

impl Coordinator {
    /// Waits for the memory that `query_json` takes while it is parsed and afterwards.
    pub(super) async fn reserve_query_memory(&self, query_json: &str) -> Result<OwnedSemaphorePermit> {
        self.parsing_budget.reserve(find_charged_bytes(query_json).unwrap_or(0)).await
    }
}

impl Tree {
    /// Parses a large `request` of another node off the asynchronous threads, and returns its memory.
    pub(super) async fn parse_remote_request(&self, request: &Arc<ScanRequest>) -> Result<Reservation> {
        let Some(byte_count) = find_charged_bytes(request.query_json()) else { return Ok(Reservation::default()) };
        let max_bytes = self.context.config.get_scan_byte_limit() as usize / 4;
        let (memory, request) = (self.scanner.memory_pool().reserve(byte_count.min(max_bytes))?, request.clone());
        self.context.environment().run_blocking(move || request.parse_query().map(|_| memory)).await
    }
}

impl Node {
    /// Runs `parse`, which parses `query_json` and keeps little of it, within the node's memory for parsed queries.
    pub async fn run_query_parser<T: Send + 'static>(
        &self,
        query_json: &str,
        parse: impl FnOnce(&str) -> T + Send + 'static,
    ) -> Result<T> {
        let (permit, query_json) = (self.coordinator.reserve_query_memory(query_json).await?, query_json.to_owned());
        let job = move || {
            let _permit = permit;
            parse(&query_json)
        };
        Ok(self.context.environment().run_blocking(job).await)
    }
}

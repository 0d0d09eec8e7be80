//! Parses bodies of events within the node's budgets of threads and memory.

use std::sync::Arc;

use bytes::Bytes;
use userseq_catalog::Dataset;
use userseq_formats::{Body, BodyBudget, Format, ReadOptions};
use userseq_model::{ParseOptions, Result};
use userseq_runtime::JobPriority;

use super::WriteService;

impl WriteService {
    /// Waits for a parser slot, and returns the blocking job that calls `parse` in it.
    pub(super) async fn reserve_parser<T, F: FnOnce(&BodyBudget) -> T>(
        &self,
        parse: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let (slot, budget) = (Arc::clone(&self.parser_slots).acquire_owned().await, self.decoded_bodies.clone());
        move || {
            let _slot = slot;
            parse(&budget)
        }
    }

    /// Calls `parse` in a parser slot, or with [`JobPriority::Bulk`] in that pool, where it cannot hold up a live batch.
    pub(super) async fn run_parser<T: Send + 'static>(
        &self,
        priority: JobPriority,
        parse: impl FnOnce(&BodyBudget) -> T + Send + 'static,
    ) -> T {
        if priority == JobPriority::Bulk {
            let budget = self.decoded_bodies.clone();
            return self.environment.run_blocking_at(priority, move || parse(&budget)).await;
        }
        self.environment.run_blocking_at(priority, self.reserve_parser(parse).await).await
    }

    /// Parses `bytes` and calls `finish` on them, in one blocking job.
    pub(super) async fn parse_with_schema<T: Send + 'static>(
        &self,
        priority: JobPriority,
        dataset: Arc<Dataset>,
        (format, options): (Format, ParseOptions),
        bytes: Bytes,
        finish: impl FnOnce(&mut Body) -> T + Send + 'static,
    ) -> Result<(Body, T)> {
        let state = self.node.catalog().get_state();
        let table_options = match state.find_stored_table(dataset.id) {
            Some(table) => Some(
                ReadOptions::default().adapt_to_table(&table.key, &state.get_dataset_by_id(table.owner_id)?.schema),
            ),
            None => None,
        };
        let parse = move |budget: &BodyBudget| -> Result<_> {
            let mut body = match table_options {
                Some(options) => budget.read_table_body(bytes, Some(format), &options, Some(&dataset.schema))?.1,
                None => budget.read_body_with_options(bytes, format, &dataset.schema, options)?,
            };
            let findings = finish(&mut body);
            Ok((body, findings))
        };
        self.run_parser(priority, parse).await
    }
}

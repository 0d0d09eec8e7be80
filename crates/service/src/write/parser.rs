//! Parses bodies of events within the node's budgets of threads and memory.

use std::ops::ControlFlow;
use std::sync::Arc;

use bytes::Bytes;
use userseq_catalog::{Dataset, PartAttempt};
use userseq_formats::{Body, BodyBudget, Format, find_table_key_type};
use userseq_model::{IdentityPrecision, OccurrenceCounter, ParseOptions, PrecisionMap, Result};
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

    /// Calls `parse` in a parser slot, at the priority of the live feed.
    pub(super) async fn run_parser<T: Send + 'static>(
        &self,
        parse: impl FnOnce(&BodyBudget) -> T + Send + 'static,
    ) -> T {
        self.environment.run_blocking_at(JobPriority::Feed, self.reserve_parser(parse).await).await
    }

    /// Parses `bytes`, numbers identical rows and calls `inspect` on them, all in one blocking job unless the numbers must
    /// wait for the precision of the dataset. Those of a `part` never do.
    pub(super) async fn parse_with_schema<T: Send + 'static>(
        &self,
        dataset: Arc<Dataset>,
        part: Option<PartAttempt>,
        (format, options): (Format, ParseOptions),
        bytes: Bytes,
        inspect: impl FnOnce(&Body) -> T + Send + 'static,
    ) -> Result<(Body, T)> {
        let state = self.node.catalog().get_state();
        // Replicas renumber the rows of a load. A fixed precision gives a repeated slice the same bytes.
        let precision =
            part.map_or_else(|| state.get_identity_precision(dataset.id), |_| IdentityPrecision::Rounded.into());
        let table_key = state.find_stored_table(dataset.id).map(|table| {
            let owner = state.get_dataset_by_id(state.get_owner_id(dataset.id));
            (table.key.clone(), owner.ok().and_then(|owner| find_table_key_type(&owner.schema, &table.key)))
        });
        let finish = move |mut body: Body, precision: PrecisionMap| {
            if !body.has_occurrence_column {
                let mut counter = OccurrenceCounter::new(precision);
                body.batches.iter_mut().for_each(|batch| counter.assign(batch));
            }
            let findings = inspect(&body);
            (body, findings)
        };
        let dataset_id = dataset.id;
        let parse = move |budget: &BodyBudget| -> Result<_> {
            let body = match table_key {
                Some((key, key_type)) => {
                    budget.read_table_body(bytes, Some(format), (&key, key_type), Some(&dataset.schema))?.1
                }
                None => budget.read_body_with_options(bytes, format, &dataset.schema, options)?,
            };
            Ok(match part.is_none() && precision.needs_ranges(&body.batches) {
                true => ControlFlow::Continue((body, finish)),
                false => ControlFlow::Break(finish(body, precision)),
            })
        };
        let (body, finish) = match self.run_parser(parse).await? {
            ControlFlow::Continue(unfinished) => unfinished,
            ControlFlow::Break(outcome) => return Ok(outcome),
        };
        let precision = self.node.wait_for_final_precision(dataset_id).await?;
        Ok(self.environment.run_blocking_at(JobPriority::Feed, move || finish(body, precision)).await)
    }
}

//! Runs the stages of one query in order.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, StringArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use userseq_api::SqlRead;
use userseq_cluster::describe_losses;
use userseq_engine::ScanControl;
use userseq_model::{QueryStats, Result, format_timestamp, get_lag_seconds};
use userseq_service::SnapshotReader;

use crate::execution::budget::Budget;
use crate::execution::program::{FragmentProgram, create_request};
use crate::execution::rows::{cast_batch, count_bytes, create_nullable_schema};
use crate::plan::QueryPlan;
use crate::plan::stage::{Stage, StageOutputs};
use crate::slots::CallerSlots;
use crate::{SqlService, Statement};

/// The result of a query.
pub struct Rows {
    /// The columns.
    pub schema: SchemaRef,
    /// The rows.
    pub batches: Vec<RecordBatch>,
    /// Absent if the statement read no dataset.
    pub read: Option<SqlRead>,
    /// Keeps the memory of the rows reserved.
    _budget: Option<Arc<Budget>>,
}

impl Rows {
    /// Returns one column of text.
    pub(crate) fn from_lines<'a>(name: &str, lines: impl IntoIterator<Item = &'a str>) -> Self {
        let schema = Arc::new(Schema::new(vec![Field::new(name, DataType::Utf8, true)]));
        let batch = RecordBatch::try_new(schema.clone(), vec![Arc::new(StringArray::from(Vec::from_iter(lines)))]);
        Self { schema, batches: vec![batch.expect("the array has the type of the column")], read: None, _budget: None }
    }

    pub(crate) fn with_charge(self, budget: &Arc<Budget>) -> crate::error::Result<Self> {
        budget.charge_memory(self.count_bytes()).map(|()| Self { _budget: Some(budget.clone()), ..self })
    }

    /// Returns the memory that the rows keep reserved.
    pub fn count_bytes(&self) -> usize {
        count_bytes(&self.batches)
    }

    /// Converts the numbers in the column at `index` to `data_type`. Returns `None` unless that changes no value.
    pub fn convert_column(mut self, index: usize, data_type: &DataType) -> Option<Self> {
        let (mut fields, own_type) = (self.schema.fields().to_vec(), self.schema.field(index).data_type().clone());
        if !(own_type.is_null() || own_type.is_numeric() && data_type.is_numeric()) {
            return None;
        }
        fields[index] = Field::new(fields[index].name(), data_type.clone(), true).into();
        self.schema = Schema::new(fields).into();
        for batch in &mut self.batches {
            let converted = cast_batch(batch, &self.schema).ok()?;
            if !own_type.is_null() && &cast(converted.column(index), &own_type).ok()? != batch.column(index) {
                return None;
            }
            *batch = converted;
        }
        Some(self)
    }
}

/// Runs the parts of one statement that take CPU time, off the asynchronous threads. Dropping it cancels them.
pub(crate) struct Coordinator<'a> {
    service: &'a SqlService,
    /// Each job takes a permit.
    slots: CallerSlots,
    control: ScanControl,
    budget: Arc<Budget>,
}

impl Drop for Coordinator<'_> {
    fn drop(&mut self) {
        self.control.cancel();
    }
}

impl<'a> Coordinator<'a> {
    pub fn new(service: &'a SqlService, slots: CallerSlots) -> Result<Self> {
        let control = service.node.create_query_control()?;
        Ok(Self { service, slots, budget: Budget::new(control.clone(), service.max_output_bytes), control })
    }

    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(&Arc<Budget>) -> crate::error::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (budget, permit) = (self.budget.clone(), self.slots.acquire_slot().await);
        let run_job = move || (budget.run(job(&budget)), permit).0;
        Ok(self.service.environment.run_blocking(run_job).await?)
    }

    pub async fn run_query(
        &self,
        statement: &Statement,
        plan: Arc<QueryPlan>,
        reader: &SnapshotReader,
    ) -> Result<Rows> {
        let (snapshot, state) = (reader.snapshot(), self.service.node.catalog().get_state());
        let dataset_ids = plan.used_scope.datasets.values().map(|dataset| userseq_catalog::DatasetId(dataset.id));
        let mut report = SqlRead {
            snapshot: snapshot.sequence.0,
            watermark: format_timestamp(snapshot.watermark),
            warnings: dataset_ids.filter_map(|dataset_id| describe_losses(&state, dataset_id)).collect(),
            ..SqlRead::default()
        };
        report.warnings.extend(plan.used_scope.warnings.iter().cloned());
        let mut outputs = StageOutputs::default();
        for stage in self.split_plan(plan.clone()).await? {
            let batches =
                self.run_stage(stage, (statement, plan.clone(), reader), outputs.clone(), &mut report).await?;
            outputs.0.insert(outputs.0.len(), batches);
        }
        report.lag_seconds = get_lag_seconds(snapshot.watermark, self.service.environment.get_wall_time());
        let batches = outputs.0.pop_last().expect("a plan has a stage").1;
        let read = (!plan.used_scope.datasets.is_empty()).then_some(report);
        let convert_batches = self.run_job(async move |_| {
            let schema = create_nullable_schema(&*plan.derive_schema()?);
            Ok((batches.iter().map(|batch| cast_batch(batch, &schema)).collect::<Result<Vec<_>, _>>()?, schema))
        });
        let (batches, schema) = convert_batches.await?;
        // A cursor may keep the result for long, but nothing else of the statement.
        self.budget.release_memory(self.control.memory_bytes().saturating_sub(count_bytes(&batches)));
        Ok(Rows { schema, batches, read, _budget: Some(self.budget.clone()) })
    }

    async fn split_plan(&self, plan: Arc<QueryPlan>) -> Result<Vec<Stage>> {
        self.run_job(async move |_| plan.split()).await
    }

    /// Runs the stage that follows those of `outputs`.
    async fn run_stage(
        &self,
        stage: Stage,
        (statement, plan, reader): (&Statement, Arc<QueryPlan>, &SnapshotReader),
        outputs: StageOutputs,
        report: &mut SqlRead,
    ) -> Result<Vec<RecordBatch>> {
        let mut add_stats = |stats: &QueryStats| {
            report.cpu_seconds += stats.cpu_seconds;
            report.bytes_sent += stats.bytes_sent;
        };
        match stage {
            Stage::Analysis(relation) => {
                let answer = reader.run_query(&relation.dataset_name, &relation.query_json).await?;
                userseq_model::check_flat_limit(&relation.query_json, &answer.result)?;
                if answer.result.is_truncated() {
                    let name = &relation.dataset_name;
                    report.warnings.push(format!("the limit of an analysis or report of {name:?} has removed rows"));
                }
                add_stats(&answer.stats);
                report.warnings.extend(answer.warnings.iter().cloned());
                report.warnings.sort();
                report.warnings.dedup();
                self.run_job(async move |budget| {
                    let charge = |batch: RecordBatch| {
                        budget.charge_memory(count_bytes(std::slice::from_ref(&batch))).map(|()| batch)
                    };
                    relation.convert_response(&answer).map(|batch| charge(batch?)).collect()
                })
                .await
            }
            Stage::Fragment(fragment) => {
                // Admission ignores digits.
                let description = statement.redact_constants() + &"+".repeat(outputs.0.len());
                let (statement, sent_plan, sent_fragment) = (statement.clone(), plan.clone(), fragment.clone());
                let request = self.run_job(async move |budget| {
                    create_request(
                        (&statement, &sent_plan.used_scope),
                        (outputs.0.len(), &sent_fragment),
                        &outputs,
                        budget,
                    )
                });
                let (partial, stats) = reader.run_program(request.await?, &description).await?;
                add_stats(&stats);
                self.run_job(async move |budget| {
                    let program =
                        FragmentProgram::new(&fragment, plan.state.clone(), StageOutputs::default(), budget.clone());
                    program.await?.finish(partial.get_outputs()).await
                })
                .await
            }
            Stage::Central(central_plan) => {
                self.run_job(async move |budget| {
                    let mut state = plan.state.clone();
                    state.config_mut().set_extension(Arc::new(outputs));
                    budget
                        .collect_rows(state.query_planner().create_physical_plan(&central_plan, &state).await?, &state)
                        .await
                })
                .await
            }
        }
    }
}

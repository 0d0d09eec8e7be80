//! A fragment as a program of the engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::common::internal_err;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_engine::{Program, ProgramLoader, ProgramRequest, ScanControl, ScanError, Unit};
use userseq_model::{Error, ErrorCode, Schema};
use userseq_runtime::frame;
use xxhash_rust::xxh3::xxh3_64;

use super::budget::{Budget, Charge};
use super::merge::Merger;
use super::rows::{count_bytes, decode_batches, encode_batches};
use crate::error::Result;
use crate::plan::QueryPlan;
use crate::plan::complexity::estimate_plan_bytes;
use crate::plan::stage::{
    Fragment, OutputRelation, Stage, StageOutputs, list_providers, list_sources, select_scanned_rows,
};
use crate::relations::pruning::Selection;
use crate::relations::stored::CurrentUnit;
use crate::scope::Scope;
use crate::statement::Statement;

/// Fewer pending bytes are not worth a merge.
const MIN_MERGE_BYTES: usize = 1 << 20;

/// What a node needs to plan a fragment again.
#[derive(Serialize, Deserialize)]
struct Code {
    statement: Statement,
    scope: Arc<Scope>,
    stage_index: usize,
    /// The hash of the coordinator's plan for the stage.
    stage_hash: u64,
    /// The outputs of the earlier stages that the fragment reads.
    inputs: BTreeMap<usize, Bytes>,
    max_output_bytes: usize,
}

fn hash_fragment(fragment: &Fragment) -> u64 {
    xxh3_64(Stage::Fragment(fragment.clone().into()).to_string().as_bytes())
}

/// Returns the request that runs `fragment`, the stage at `stage_index` of `statement`.
pub(crate) fn create_request(
    (statement, scope): (&Statement, &Scope),
    (stage_index, fragment): (usize, &Fragment),
    outputs: &StageOutputs,
    budget: &Budget,
) -> Result<ProgramRequest> {
    let input_indexes = list_providers::<OutputRelation>(&fragment.plan).into_iter().map(|input| input.stage_index);
    let code = Code {
        statement: statement.clone(),
        scope: scope.clone().into(),
        stage_index,
        stage_hash: hash_fragment(fragment),
        inputs: input_indexes.map(|index| Ok((index, encode_batches(&outputs.0[&index])?))).collect::<Result<_>>()?,
        max_output_bytes: budget.max_output_bytes,
    };
    budget.check_output_size(code.inputs.values().map(Bytes::len).sum())?;
    let sources = list_sources(&fragment.plan);
    let sources = sources.iter().map(|source| (source.storage_id, Schema::clone(&source.storage_schema)));
    Ok(ProgramRequest::new(frame::encode(&code).into(), sources.collect()))
}

/// Lets a node run its part of SQL statements.
#[derive(Debug)]
pub struct FragmentLoader;

impl ProgramLoader for FragmentLoader {
    fn load_program(&self, request: &ProgramRequest, control: &ScanControl) -> Result<Arc<dyn Program>, ScanError> {
        let code: Code =
            frame::decode(&request.code).map_err(|error| Error::new(ErrorCode::Internal, error.to_string()))?;
        let budget = Budget::new(control.clone(), code.max_output_bytes);
        budget.run(async {
            let plan = QueryPlan::new(&code.statement, code.scope, &Default::default()).await?;
            let fragment = match plan.split()?.into_iter().nth(code.stage_index) {
                Some(Stage::Fragment(fragment)) if hash_fragment(&fragment) == code.stage_hash => fragment,
                _ => return internal_err!("two nodes planned stage {} differently", code.stage_index + 1),
            };
            budget.charge_memory(request.code.len())?;
            let inputs = code.inputs.iter().map(|(index, bytes)| Ok((*index, decode_batches(bytes)?)));
            let inputs = StageOutputs(inputs.collect::<Result<_>>()?);
            Ok(Arc::new(FragmentProgram::new(&fragment, plan.state, inputs, budget.clone()).await?) as _)
        })
    }
}

pub(crate) struct FragmentProgram {
    plan: LogicalPlan,
    /// A unit without any of its users is skipped, since planning it takes milliseconds.
    selection: Selection,
    merger: Merger,
    state: SessionState,
    budget: Arc<Budget>,
    output: Mutex<Output>,
}

#[derive(Default)]
struct Output {
    batches: Vec<RecordBatch>,
    byte_count: usize,
    row_count: usize,
    /// The size of the result of the last merge.
    merged_byte_count: usize,
}

impl FragmentProgram {
    pub async fn new(
        fragment: &Fragment,
        mut state: SessionState,
        inputs: StageOutputs,
        budget: Arc<Budget>,
    ) -> Result<Self> {
        let merger = Merger::new(fragment, &state).await?;
        state.config_mut().set_extension(Arc::new(inputs));
        let selection = select_scanned_rows(&fragment.plan);
        Ok(Self { plan: fragment.plan.clone(), selection, merger, state, budget, output: Mutex::default() })
    }

    /// Returns the rows of the stage, given `outputs` that together cover all users.
    pub async fn finish(&self, outputs: &[Bytes]) -> Result<Vec<RecordBatch>> {
        for output in outputs {
            self.add_encoded_rows(output).await?;
        }
        self.take_merged_rows(true).await
    }

    async fn add_encoded_rows(&self, output: &[u8]) -> Result<()> {
        let batches = decode_batches(output)?;
        self.budget.charge_memory(count_bytes(&batches))?;
        self.add_rows(batches).await
    }

    /// Merges the output whenever it has doubled, so that the total work is linear.
    async fn add_rows(&self, batches: Vec<RecordBatch>) -> Result<()> {
        let (byte_count, merged_byte_count) = self.append_rows(batches);
        if !self.merger.is_reducing() {
            return self.budget.check_output_size(byte_count);
        }
        if byte_count > MIN_MERGE_BYTES.max(2 * merged_byte_count) {
            let batches = self.take_merged_rows(false).await?;
            self.output.lock().merged_byte_count = count_bytes(&batches);
            self.append_rows(batches);
        }
        Ok(())
    }

    fn append_rows(&self, batches: Vec<RecordBatch>) -> (usize, usize) {
        let mut output = self.output.lock();
        output.byte_count += count_bytes(&batches);
        output.row_count += batches.iter().map(RecordBatch::num_rows).sum::<usize>();
        output.batches.extend(batches);
        (output.byte_count, output.merged_byte_count)
    }

    async fn take_merged_rows(&self, is_final: bool) -> Result<Vec<RecordBatch>> {
        let Output { batches, byte_count, .. } = std::mem::take(&mut *self.output.lock());
        if !self.merger.is_reducing() {
            return Ok(batches);
        }
        let merged = self.budget.collect_rows(self.merger.plan_merge(&batches, is_final)?, &self.state).await;
        self.budget.release_memory(byte_count);
        merged
    }
}

impl Program for FragmentProgram {
    fn add_unit(&self, unit: Unit) -> Result<(), ScanError> {
        if self.selection.list_ranges(unit.range).is_empty() || self.merger.is_complete(self.output.lock().row_count) {
            return Ok(());
        }
        self.budget.run(async {
            let mut plan_charge = Charge::new(&self.budget);
            plan_charge.resize(estimate_plan_bytes(&self.plan)?)?;
            let mut state = self.state.clone();
            let storage_ids = list_sources(&self.plan).iter().map(|source| source.storage_id).collect();
            state.config_mut().set_extension(Arc::new(CurrentUnit { unit, storage_ids, budget: self.budget.clone() }));
            let plan = state.query_planner().create_physical_plan(&self.plan, &state).await?;
            self.add_rows(self.budget.collect_rows(self.merger.plan_unit(plan)?, &state).await?).await
        })
    }

    fn add_output(&self, output: Bytes) -> Result<(), ScanError> {
        self.budget.run(self.add_encoded_rows(&output))
    }

    fn take_output(&self) -> Result<Bytes, ScanError> {
        self.budget.run(async { encode_batches(&self.take_merged_rows(false).await?) })
    }
}

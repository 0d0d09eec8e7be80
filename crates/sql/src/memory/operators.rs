//! Charges each operator for the batches that enter it, and for the copies of them that it may make without a reservation.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, InListExpr, LikeExpr, Literal};
use datafusion::physical_expr::window::WindowExpr;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};
use parking_lot::Mutex;

use super::extent::{Extent, has_variable_size};
use super::joins::make_cancellable;
use super::ledger::update_ledger;
use super::view_buffers::remove_redundant_buffers;
use crate::error::Result;
use crate::execution::budget::{Budget, Charge};
use crate::execution::relay::{Relay, RelayExec};

type Plan = Arc<dyn ExecutionPlan>;

/// Returns `plan` with a relay around each operator. These also check for cancellation, since a join can feed an aggregation
/// for hours without reading a row.
pub(crate) fn add_charges(plan: Plan, budget: &Arc<Budget>, max_batch_row_count: usize) -> Result<Plan> {
    let (operation, mut input_count) = (Operation::classify(&plan), 0);
    let usage = Usage { inputs: vec![Input::default(); plan.children().len()], ..Usage::default() };
    let meter = Arc::new(Meter {
        budget: budget.clone(),
        operation,
        constant_bytes: count_constant_bytes(&plan)?,
        max_batch_row_count,
        state: Mutex::new((usage, Charge::new(budget))),
    });
    let plan = make_cancellable(plan)?.map_children(|input| {
        let port = Port { meter: meter.clone(), input_index: Some(input_count) };
        input_count += 1;
        Ok(Transformed::yes(RelayExec::wrap_plan(add_charges(input, budget, max_batch_row_count)?, Arc::new(port))))
    });
    Ok(RelayExec::wrap_plan(plan?.data, Arc::new(Port { meter, input_index: None })))
}

/// Returns the size of the constants that `plan` may copy for each row.
fn count_constant_bytes(plan: &Plan) -> Result<usize> {
    let (mut byte_count, mut pending) = (0, Vec::<Arc<dyn PhysicalExpr>>::new());
    plan.apply_expressions(&mut |expression| {
        pending.push(expression.clone());
        Ok(TreeNodeRecursion::Continue)
    })?;
    while let Some(expression) = pending.pop() {
        if let Some(value) =
            expression.downcast_ref().map(Literal::value).filter(|it| has_variable_size(&it.data_type()))
        {
            byte_count += Extent::measure_array(&value.to_array()?).total_bytes;
        }
        let is_comparison = expression.is::<InListExpr>()
            || expression.is::<LikeExpr>()
            || expression.downcast_ref().is_some_and(|binary: &BinaryExpr| *binary.op() != Operator::StringConcat);
        pending.extend(
            expression.children().into_iter().filter(|child| !(is_comparison && child.is::<Literal>())).cloned(),
        );
    }
    Ok(byte_count)
}

/// How an operator multiplies its input.
#[derive(Debug)]
enum Operation {
    /// It does not, or it reserves the memory.
    Other,
    /// A batch of its output may repeat the largest row of each input.
    Join,
    /// The inputs after the first have one value, which any batch below may repeat.
    ScalarSubqueries,
    /// It repeats a row for each item of the lists with these column indexes.
    Unnest(Vec<usize>),
    /// It buffers rows until their results are known. The listed functions may repeat their largest argument.
    Window(Vec<Arc<dyn WindowExpr>>),
}

impl Operation {
    fn classify(plan: &Plan) -> Self {
        let bounded_functions = plan.downcast_ref().map(BoundedWindowAggExec::window_expr);
        if let Some(functions) = bounded_functions.or(plan.downcast_ref().map(WindowAggExec::window_expr)) {
            let may_repeat = |function: &&Arc<dyn WindowExpr>| {
                function.field().is_ok_and(|field| has_variable_size(field.data_type()))
            };
            Self::Window(functions.iter().filter(may_repeat).cloned().collect())
        } else if let Some(unnest) = plan.downcast_ref::<UnnestExec>() {
            Self::Unnest(unnest.list_column_indices().iter().map(|list| list.index_in_input_schema).collect())
        } else if plan.is::<ScalarSubqueryExec>() {
            Self::ScalarSubqueries
        } else if plan.children().len() > 1 && !plan.is::<UnionExec>() {
            Self::Join
        } else {
            Self::Other
        }
    }
}

#[derive(Debug)]
struct Meter {
    budget: Arc<Budget>,
    operation: Operation,
    constant_bytes: usize,
    max_batch_row_count: usize,
    state: Mutex<(Usage, Charge)>,
}

#[derive(Debug, Default)]
struct Usage {
    inputs: Vec<Input>,
    /// The rows that a window has not returned yet.
    buffered_row_count: usize,
    buffered_bytes: usize,
    max_argument_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Input {
    row_count: usize,
    max_row_bytes: usize,
}

impl Meter {
    /// Returns the bytes that the operator needs once it has `batch`.
    fn add_input(&self, usage: &mut Usage, input_index: usize, batch: &RecordBatch) -> Result<usize> {
        let columns = Vec::from_iter(batch.columns().iter().map(|array| Extent::measure_array(array)));
        let (extent, row_count): (Extent, _) = (columns.iter().copied().sum(), batch.num_rows());
        let input = &mut usage.inputs[input_index];
        input.row_count += row_count;
        input.max_row_bytes = input.max_row_bytes.max(extent.max_row_bytes);
        let sum_row_bytes =
            |inputs: &[Input]| inputs.iter().map(|input| input.max_row_bytes).fold(0, usize::saturating_add);
        let (copy_count, copy_bytes) = match &self.operation {
            Operation::Other => (row_count, 0),
            Operation::Join => {
                let pair_count = usage.inputs.iter().map(|input| input.row_count + 1).fold(1, usize::saturating_mul);
                (pair_count.min(self.max_batch_row_count), sum_row_bytes(&usage.inputs))
            }
            Operation::ScalarSubqueries => (self.max_batch_row_count, sum_row_bytes(&usage.inputs[1..])),
            Operation::Unnest(list_indexes) => {
                let lists =
                    list_indexes.iter().map(|index| columns[*index].count_max_items(batch.column(*index).data_type()));
                let other_columns = columns.iter().enumerate().filter(|(index, _)| !list_indexes.contains(index));
                let max_list_length = lists.max().unwrap_or(0);
                let item_count =
                    max_list_length.saturating_mul(row_count).min(self.max_batch_row_count).max(max_list_length);
                (item_count, other_columns.map(|(_, extent)| *extent).sum::<Extent>().max_row_bytes)
            }
            Operation::Window(functions) => {
                let mut argument_bytes = 0_usize;
                for function in functions {
                    let arguments = function.evaluate_args(batch)?;
                    let extent: Extent = arguments.iter().map(|array| Extent::measure_array(array)).sum();
                    argument_bytes = argument_bytes.saturating_add(extent.max_row_bytes);
                }
                usage.max_argument_bytes = usage.max_argument_bytes.max(argument_bytes);
                usage.buffered_row_count += row_count;
                usage.buffered_bytes += extent.total_bytes;
                let result_bytes =
                    usage.buffered_row_count.saturating_mul(usage.max_argument_bytes + self.constant_bytes);
                return Ok(result_bytes.saturating_add(usage.buffered_bytes));
            }
        };
        Ok(copy_count.saturating_mul(copy_bytes.saturating_add(self.constant_bytes)).saturating_add(extent.total_bytes))
    }
}

/// Where the batches of one input enter an operator, or where its own leave it.
#[derive(Debug)]
struct Port {
    meter: Arc<Meter>,
    input_index: Option<usize>,
}

impl Relay for Port {
    fn observe_batch(&self, batch: &RecordBatch) -> Result<()> {
        self.meter.budget.check()?;
        let (usage, charge) = &mut *self.meter.state.lock();
        match (self.input_index, &self.meter.operation) {
            (Some(input_index), _) => charge.resize(self.meter.add_input(usage, input_index, batch)?),
            (None, Operation::Window(_)) => {
                let row_bytes = usage.buffered_bytes.div_ceil(usage.buffered_row_count.max(1));
                usage.buffered_row_count = usage.buffered_row_count.saturating_sub(batch.num_rows());
                usage.buffered_bytes = row_bytes * usage.buffered_row_count;
                update_ledger(|ledger| ledger.window_results.resize(0))
            }
            (None, _) => Ok(()),
        }
    }

    fn adjust_batch(&self, batch: RecordBatch) -> Result<RecordBatch> {
        match (self.input_index, &self.meter.operation) {
            (Some(_), Operation::Window(_)) => remove_redundant_buffers(batch),
            _ => Ok(batch),
        }
    }
}

//! Refuses plans that the optimizer would blow up, and charges the memory of the others, since it can be neither cancelled
//! nor given a budget.

use std::collections::HashMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::plan_err;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::error::Result;
use crate::memory::ledger::{check_cancellation, update_ledger};

/// Each use of a view or a common table expression counts, since it is planned and run again.
const MAX_OPERATOR_COUNT: usize = 1000;
const MAX_SIZE: usize = 20_000;
const MAX_DEPTH: usize = 500;
/// The type of a column leaves the large stack of the planner, and Arrow recurses over it.
const MAX_TYPE_DEPTH: usize = 16;
const MAX_TYPE_SIZE: usize = 2000;

/// A subexpression, and its share of the schemas or the physical plan.
const BYTES_PER_NODE: usize = 512;
/// The optimizer rewrites a copy of the plan.
const PLANNED_COPY_COUNT: usize = 2;
/// A text is also part of the names of columns.
const TEXT_COPY_COUNT: usize = 3;

/// The extent of an expression once each column is replaced by its definition, as when a filter moves below a projection.
#[derive(Clone, Copy, Default)]
struct Extent {
    size: usize,
    depth: usize,
    byte_count: usize,
}

pub(super) fn check_complexity(plan: &LogicalPlan) -> Result<()> {
    let mut checker = Checker::default();
    checker.check_operator(plan)?;
    update_ledger(|ledger| ledger.budget.charge_plan(checker.byte_count.saturating_mul(PLANNED_COPY_COUNT)))
}

/// Returns the memory of one physical plan for `plan`.
pub(crate) fn estimate_plan_bytes(plan: &LogicalPlan) -> Result<usize> {
    let mut byte_count = 0;
    plan.apply_with_subqueries(|operator| {
        operator.apply_expressions(|expression| {
            byte_count += count_bytes(expression)?;
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(byte_count)
}

/// It copies nothing, since the uses of a view or a `WITH` query share their operators until the plan is rewritten.
#[derive(Default)]
struct Checker {
    operator_count: usize,
    byte_count: usize,
    columns: HashMap<String, Extent>,
}

impl Checker {
    /// Returns the number of relations that `operator` reads.
    fn check_operator(&mut self, operator: &LogicalPlan) -> Result<usize> {
        check_cancellation()?;
        self.operator_count += 1;
        if self.operator_count > MAX_OPERATOR_COUNT {
            return plan_err!("the statement has over {MAX_OPERATOR_COUNT} operators, with its views and WITH queries");
        }
        operator.apply_subqueries(|subquery| self.check_operator(subquery).map(|_| TreeNodeRecursion::Continue))?;
        let relation_counts = operator.inputs().into_iter().map(|input| self.check_operator(input));
        let relation_count = relation_counts.sum::<Result<usize>>()?.max(1);
        operator.schema().fields().iter().try_for_each(|field| check_type(field.data_type()))?;
        let mut definitions = Vec::new();
        operator.apply_expressions(|expression| {
            let extent = measure_expression(expression, &self.columns)?;
            if matches!(operator, LogicalPlan::Filter(_) | LogicalPlan::Join(_)) {
                // A condition moves into each operand of a union, and to both sides of a join on its column.
                self.byte_count = self.byte_count.saturating_add(extent.byte_count.saturating_mul(relation_count));
            } else {
                self.byte_count = self.byte_count.saturating_add(count_bytes(expression)?);
                // The optimizer never replaces the result of a window function by its call.
                let column_extent = Extent { size: 1, depth: 0, byte_count: count_bytes(expression)? };
                let extent = if matches!(operator, LogicalPlan::Window(_)) { column_extent } else { extent };
                definitions.push((expression.qualified_name().1, extent));
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        if let LogicalPlan::TableScan(scan) = operator {
            scan.projected_schema.fields().iter().for_each(|field| _ = self.columns.remove(field.name()));
        }
        self.columns.extend(definitions);
        Ok(relation_count)
    }
}

fn check_type(column_type: &DataType) -> Result<()> {
    let (mut pending, mut size) = (vec![(column_type, 0)], 0);
    while let Some((data_type, depth)) = pending.pop() {
        size += 1;
        if depth > MAX_TYPE_DEPTH || size > MAX_TYPE_SIZE {
            return plan_err!("the type of a column has over {MAX_TYPE_DEPTH} levels or {MAX_TYPE_SIZE} fields");
        }
        match data_type {
            DataType::List(item)
            | DataType::LargeList(item)
            | DataType::ListView(item)
            | DataType::LargeListView(item)
            | DataType::FixedSizeList(item, _)
            | DataType::Map(item, _) => pending.push((item.data_type(), depth + 1)),
            DataType::Struct(fields) => pending.extend(fields.iter().map(|field| (field.data_type(), depth + 1))),
            _ => {}
        }
    }
    Ok(())
}

fn count_bytes(expression: &Expr) -> Result<usize> {
    let mut byte_count = 0;
    expression.apply(|node| {
        byte_count += count_node_bytes(node);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(byte_count)
}

fn count_node_bytes(expression: &Expr) -> usize {
    let text_bytes = match expression {
        Expr::Literal(value, _) => value.size() - size_of_val(value),
        Expr::Column(column) => column.name.len(),
        Expr::Alias(alias) => alias.name.len(),
        _ => 0,
    };
    BYTES_PER_NODE + TEXT_COPY_COUNT * text_bytes
}

fn measure_expression(expression: &Expr, columns: &HashMap<String, Extent>) -> Result<Extent> {
    let byte_count = count_node_bytes(expression);
    let copy_count = match expression {
        Expr::Column(column) => {
            return Ok(columns.get(&column.name).copied().unwrap_or(Extent { size: 1, depth: 0, byte_count }));
        }
        Expr::Literal(..) => return Ok(Extent { byte_count, ..Extent::default() }),
        Expr::Alias(alias) => return measure_expression(&alias.expr, columns),
        // The optimizer spells these with several copies of an operand.
        Expr::Between(_) | Expr::InList(_) => 2,
        Expr::ScalarFunction(call) if ["coalesce", "nvl"].contains(&call.name()) => 2,
        _ => 1,
    };
    let (mut extent, mut is_list_item) = (Extent { size: 1, depth: 1, byte_count }, false);
    expression.apply_children(|child| {
        let Extent { size, depth, byte_count } = measure_expression(child, columns)?;
        // The items of a list are not copied, and its casts of constants are folded.
        let (size, copy_count) = match child {
            Expr::Cast(cast) if is_list_item && cast.expr.as_literal().is_some() => (0, 1),
            _ => (size, if is_list_item { 1 } else { copy_count }),
        };
        extent = Extent {
            size: extent.size + copy_count * size,
            depth: extent.depth.max(depth + 1),
            byte_count: extent.byte_count.saturating_add(byte_count.saturating_mul(copy_count)),
        };
        is_list_item = matches!(expression, Expr::InList(_));
        Ok(TreeNodeRecursion::Continue)
    })?;
    if extent.size > MAX_SIZE || extent.depth > MAX_DEPTH {
        return plan_err!(
            "with the definitions of its columns, an expression has over {MAX_SIZE} operators or {MAX_DEPTH} levels"
        );
    }
    Ok(extent)
}

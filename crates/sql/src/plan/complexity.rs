//! Refuses plans that the optimizer would blow up, since it cannot be cancelled and its memory has no budget.

use std::collections::HashMap;

use datafusion::common::plan_err;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::error::Result;

/// Each use of a view or a common table expression counts, since it is planned and run again.
const MAX_OPERATOR_COUNT: usize = 1000;
const MAX_SIZE: usize = 20_000;
const MAX_DEPTH: usize = 500;

/// The extent of an expression once each column is replaced by its definition, as when a filter moves below a projection.
#[derive(Clone, Copy, Default)]
struct Extent {
    size: usize,
    depth: usize,
}

pub(super) fn check_complexity(plan: &LogicalPlan) -> Result<()> {
    let (mut operator_count, mut columns) = (0, HashMap::<String, Extent>::new());
    let check_operator = |operator: LogicalPlan| {
        operator_count += 1;
        if operator_count > MAX_OPERATOR_COUNT {
            return plan_err!("the statement has over {MAX_OPERATOR_COUNT} operators, with its views and WITH queries");
        }
        let mut definitions = Vec::new();
        operator.apply_expressions(|expression| {
            definitions.push((expression.qualified_name().1, measure_expression(expression, &columns)?));
            Ok(TreeNodeRecursion::Continue)
        })?;
        if let LogicalPlan::TableScan(scan) = &operator {
            scan.projected_schema.fields().iter().for_each(|field| _ = columns.remove(field.name()));
        }
        columns.extend(definitions);
        Ok(Transformed::no(operator))
    };
    plan.clone().transform_up_with_subqueries(check_operator).map(drop)
}

fn measure_expression(expression: &Expr, columns: &HashMap<String, Extent>) -> Result<Extent> {
    let copy_count = match expression {
        Expr::Column(column) => return Ok(columns.get(&column.name).copied().unwrap_or(Extent { size: 1, depth: 0 })),
        Expr::Literal(..) => return Ok(Extent::default()),
        Expr::Alias(alias) => return measure_expression(&alias.expr, columns),
        // The optimizer spells these with several copies of an operand.
        Expr::Between(_) | Expr::InList(_) => 2,
        Expr::ScalarFunction(call) if ["coalesce", "nvl"].contains(&call.name()) => 2,
        _ => 1,
    };
    let mut extent = Extent { size: 1, depth: 1 };
    expression.apply_children(|child| {
        let Extent { size, depth } = measure_expression(child, columns)?;
        extent = Extent { size: extent.size + copy_count * size, depth: extent.depth.max(depth + 1) };
        Ok(TreeNodeRecursion::Continue)
    })?;
    if extent.size > MAX_SIZE || extent.depth > MAX_DEPTH {
        return plan_err!(
            "with the definitions of its columns, an expression has over {MAX_SIZE} operators or {MAX_DEPTH} levels"
        );
    }
    Ok(extent)
}

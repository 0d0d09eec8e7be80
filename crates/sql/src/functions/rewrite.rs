//! Rewrites the expressions of a plan whose types are known.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::error::Result;
use crate::memory::ledger::check_cancellation;

/// Applies `rewrite` to each subexpression of the operator `plan`, whose columns keep their names.
pub(crate) fn rewrite_expressions(
    plan: LogicalPlan,
    rewrite: impl Fn(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
    plan.map_expressions(|expression| {
        let name = names.save(&expression);
        let rewritten =
            expression.transform_up(|expression| check_cancellation().and_then(|()| rewrite(expression, &schema)))?;
        Ok(rewritten.update_data(|expression| name.restore(expression)))
    })
}

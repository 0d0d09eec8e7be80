//! Rewrites the expressions of a plan whose types are known.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{ColumnarValue, Expr, LogicalPlan, Volatility, cast, create_udf};

use crate::error::Result;

/// Applies `rewrite` to each subexpression of the operator `plan`, whose columns keep their names.
pub(crate) fn rewrite_expressions(
    plan: LogicalPlan,
    rewrite: impl Fn(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
    plan.map_expressions(|expression| {
        let name = names.save(&expression);
        let rewritten = expression.transform_up(|expression| rewrite(expression, &schema))?;
        Ok(rewritten.update_data(|expression| name.restore(expression)))
    })
}

/// Returns a call of `kernel` on `argument`, which is cast to `input_type`. Two kernels of one name and type must be equal.
pub(crate) fn apply_kernel(
    name: &str,
    (argument, input_type): (Expr, DataType),
    output_type: DataType,
    kernel: impl Fn(&dyn Array) -> Result<ArrayRef> + Send + Sync + 'static,
) -> Expr {
    let invoke =
        Arc::new(move |arguments: &[ColumnarValue]| Ok(ColumnarValue::Array(kernel(&arguments[0].to_array(1)?)?)));
    create_udf(name, vec![input_type.clone()], output_type, Volatility::Immutable, invoke)
        .call(vec![cast(argument, input_type)])
}

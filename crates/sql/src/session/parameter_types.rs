//! Infers the types of parameters, by which some drivers encode their values.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};

use crate::error::Result;

/// Returns the type of each unbound parameter, if its use implies one.
pub(super) fn infer_parameter_types(plan: &LogicalPlan) -> Result<Vec<Option<DataType>>> {
    let mut types = plan.get_parameter_types()?;
    let mut suggest_type = |expression: &Expr, data_type: &DataType| {
        if let Expr::Placeholder(placeholder) = expression {
            types.entry(placeholder.id.clone()).or_default().get_or_insert_with(|| data_type.clone());
        }
    };
    plan.apply_with_subqueries(|operator| {
        if let LogicalPlan::Limit(limit) = operator {
            limit.skip.iter().chain(&limit.fetch).for_each(|count| suggest_type(count, &DataType::Int64));
        }
        operator.apply_expressions(|expression| {
            expression.apply(|operand| {
                if let Expr::Cast(cast) = operand {
                    suggest_type(&cast.expr, cast.field.data_type());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    let count = types.keys().filter_map(|name| name.strip_prefix('$')?.parse::<u16>().ok()).max();
    Ok((1..=count.unwrap_or(0)).map(|number| types.remove(&format!("${number}")).flatten()).collect())
}

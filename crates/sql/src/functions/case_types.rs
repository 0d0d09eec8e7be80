//! Gives `CASE` its type while a statement is planned. Until its analyzer runs, DataFusion takes that of the first branch.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use crate::error::Result;

/// The planner has no hook for `CASE`, so each becomes the left operand of this operator, which no statement can spell.
pub(crate) const CASE_OPERATOR: &str = "unify branches";

#[derive(Debug)]
pub(super) struct CaseTypes;

impl ExprPlanner for CaseTypes {
    fn plan_binary_op(&self, mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if !matches!(&raw.op, BinaryOperator::Custom(name) if name == CASE_OPERATOR) {
            return Ok(PlannerResult::Original(raw));
        }
        let Expr::Case(case) = &mut raw.left else { return Ok(PlannerResult::Planned(raw.left)) };
        let results =
            Vec::from_iter(case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr));
        let types = results.iter().map(|result| result.get_type(schema)).collect::<Result<Vec<_>>>();
        if let Ok(types) = types
            && let Some(common_type) = find_common_type(&types)
        {
            for (result, _) in results.into_iter().zip(types).filter(|(_, own_type)| *own_type != common_type) {
                **result = cast(std::mem::take(&mut **result), common_type.clone());
            }
        }
        Ok(PlannerResult::Planned(raw.left))
    }
}

/// Text takes the type of the other branches, as a quoted constant does in PostgreSQL.
fn find_common_type(types: &[DataType]) -> Option<DataType> {
    let types = Vec::from_iter(types.iter().filter(|it| !it.is_string() && !it.is_null()).cloned());
    if types.iter().any(DataType::is_floating) && types.iter().all(DataType::is_numeric) {
        return Some(DataType::Float64);
    }
    let instant_type = types.iter().find(|it| matches!(it, DataType::Timestamp(_, Some(_))));
    instant_type.cloned().or_else(|| get_coerce_type_for_case_expression(types.first().map(|_| &types)?, None))
}

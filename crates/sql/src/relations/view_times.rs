//! Reads each quoted constant of a view that becomes a `timestamptz` in the zone in which the view was saved, as PostgreSQL does.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion, TreeNodeRewriter};
use datafusion::common::{DFSchema, NullEquality};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor};
use jiff::Timestamp;
use jiff::tz::TimeZone;

use super::series::SERIES_FUNCTION_NAME;
use crate::error::Result;
use crate::functions::rewrite::rewrite_expressions;
use crate::functions::text::parse_iso_timestamp;

/// Binds the constants that remain in `plan`. [`SeriesBinder`] has bound the others.
pub(super) fn bind_time_constants(plan: LogicalPlan, zone: &TimeZone) -> Result<LogicalPlan> {
    let bind_operator = |operator| {
        let operator = rewrite_expressions(operator, |it, schema| bind_operands(it, schema, zone))?;
        operator.transform_data(|operator| bind_set_operation(operator, zone))
    };
    plan.transform_up_with_subqueries(bind_operator).data()
}

/// Binds the arguments of `generate_series`, which DataFusion evaluates while it plans.
#[derive(Debug)]
pub(crate) struct SeriesBinder(pub TimeZone);

impl RelationPlanner for SeriesBinder {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let (call, alias) = match &relation {
            TableFactor::Table { name, args: Some(call), alias, .. } if name.to_string() == SERIES_FUNCTION_NAME => {
                (call, alias.clone())
            }
            _ => return Ok(RelationPlanning::Original(relation.into())),
        };
        let (mut arguments, schema) = (Vec::new(), DFSchema::empty());
        for argument in &call.args {
            let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument else {
                return Ok(RelationPlanning::Original(relation.into()));
            };
            let argument = context.sql_expr_to_logical_expr(argument.clone(), &schema)?;
            arguments.push(argument.transform_up(|it| bind_operands(it, &schema, &self.0))?.data);
        }
        let source = context.context_provider().get_table_function_source(SERIES_FUNCTION_NAME, arguments)?;
        let plan = LogicalPlanBuilder::scan(format!("{SERIES_FUNCTION_NAME}()"), source, None)?.build()?;
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias).into()))
    }
}

fn parse_constant(operand: &Expr, zone: &TimeZone) -> Option<Timestamp> {
    let text = operand.as_literal()?.try_as_str()??;
    Timestamp::from_microsecond(parse_iso_timestamp(text.trim(), Some(zone)).ok()?).ok()
}

/// Gives `operand` an offset if it is a quoted time, or an alias or an array of such.
fn bind_constant(operand: Expr, zone: &TimeZone) -> Result<Transformed<Expr>> {
    match parse_constant(&operand, zone) {
        Some(time) => Ok(Transformed::yes(lit(time.to_string()))),
        None if is_container(&operand) => operand.map_children(|item| bind_constant(item, zone)),
        None => Ok(Transformed::no(operand)),
    }
}

fn is_container(operand: &Expr) -> bool {
    matches!(operand, Expr::Alias(_)) || matches!(operand, Expr::ScalarFunction(call) if call.name() == "make_array")
}

fn is_instant_type(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => is_instant_type(item.data_type()),
        _ => matches!(data_type, DataType::Timestamp(_, Some(_))),
    }
}

fn bind_operands(expression: Expr, schema: &DFSchema, zone: &TimeZone) -> Result<Transformed<Expr>> {
    let operands = list_operands(&expression)?;
    if !operands.iter().any(|operand| is_container(operand) || parse_constant(operand, zone).is_some()) {
        return Ok(Transformed::no(expression));
    }
    let mut operand_types = match &expression {
        Expr::Cast(_) | Expr::TryCast(_) => vec![expression.get_type(schema)],
        // The default gets the type of the value only when the function runs.
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) && call.params.args.len() == 3 => {
            [0, 1, 0].map(|index| operands[index].get_type(schema)).into()
        }
        _ => {
            let coerced = TypeCoercionRewriter::new(schema).f_up(expression.clone());
            let Ok(coerced) = coerced else { return Ok(Transformed::no(expression)) };
            list_operands(&coerced.data)?.into_iter().map(|operand| operand.get_type(schema)).collect()
        }
    }
    .into_iter();
    expression.map_children(|operand| match operand_types.next() {
        Some(Ok(operand_type)) if is_instant_type(&operand_type) => bind_constant(operand, zone),
        _ => Ok(Transformed::no(operand)),
    })
}

fn list_operands(expression: &Expr) -> Result<Vec<&Expr>> {
    let mut operands = Vec::new();
    expression.apply_children(|operand| {
        operands.push(operand);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(operands)
}

/// Binds the constants of each column of `plan` that is a `timestamptz` in one operand, if `plan` is a set operation.
fn bind_set_operation(plan: LogicalPlan, zone: &TimeZone) -> Result<Transformed<LogicalPlan>> {
    if !is_set_operation(&plan) {
        return Ok(Transformed::no(plan));
    }
    let indexes = Vec::from_iter((0..plan.schema().fields().len()).filter(|index| has_instants(&plan, *index)));
    bind_outputs(plan, &indexes, zone)
}

/// `INTERSECT` and `EXCEPT` are the only joins in which nulls match.
fn is_set_operation(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Union(_))
        || matches!(plan, LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull)
}

/// Returns whether each column of `plan` has the values of the same column of its inputs.
fn keeps_columns(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Limit, Sort, SubqueryAlias};
    is_set_operation(plan)
        || matches!(plan, LogicalPlan::Distinct(Distinct::All(_)) | Limit(_) | Sort(_) | SubqueryAlias(_))
}

/// Until it is coerced, a set operation has the types of its first operand.
fn has_instants(plan: &LogicalPlan, index: usize) -> bool {
    is_instant_type(plan.schema().field(index).data_type())
        || keeps_columns(plan) && plan.inputs().into_iter().any(|input| has_instants(input, index))
}

fn bind_outputs(plan: LogicalPlan, indexes: &[usize], zone: &TimeZone) -> Result<Transformed<LogicalPlan>> {
    if keeps_columns(&plan) {
        return plan.map_children(|input| bind_outputs(input, indexes, zone));
    } else if !matches!(plan, LogicalPlan::Projection(_)) {
        return Ok(Transformed::no(plan));
    }
    let (names, mut all_indexes) = (NamePreserver::new(&plan), 0..);
    plan.map_expressions(|output| {
        if !all_indexes.next().is_some_and(|index| indexes.contains(&index)) {
            return Ok(Transformed::no(output));
        }
        let name = names.save(&output);
        Ok(bind_constant(output, zone)?.update_data(|output| name.restore(output)))
    })
}

//! Converts operands to their common type by the rules of PostgreSQL.
//!
//! DataFusion would round a float or a quoted constant to the scale of a decimal beside it, and make an instant beside a date a
//! local time. Until its analyzer runs, it also gives `CASE` the type of the first branch.

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, lit};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use userseq_model::Amount;

use super::arithmetic::OperandTypes;
use super::intervals::INTERVAL_TYPE;
use crate::error::Result;

/// The planner has no hook for `CASE`, `IS DISTINCT FROM`, `= ANY`, `BETWEEN` or a call, so each becomes the left operand of this
/// operator, which no statement can spell. The right operand is a null `timestamptz`, whose type has the zone of the session.
pub(crate) const COMMON_TYPE_OPERATOR: &str = "unify operands";
/// The functions whose result type depends on this conversion.
pub(crate) const COMMON_TYPE_FUNCTIONS: [&str; 6] =
    ["coalesce", "date_bin", "date_trunc", "greatest", "least", "nullif"];

/// After a comparison, this names an operator that no statement can spell. Its left operand is an `IN` that stands for that
/// comparison with `ANY` of the items, or a `NOT IN` for `ALL`. The planner copies the value for each item.
pub(crate) const QUANTIFIER_SUFFIX: &str = " quantified_by_list";

const COMPARISONS: [(BinaryOperator, Operator); 6] = [
    (BinaryOperator::Eq, Operator::Eq),
    (BinaryOperator::NotEq, Operator::NotEq),
    (BinaryOperator::Lt, Operator::Lt),
    (BinaryOperator::LtEq, Operator::LtEq),
    (BinaryOperator::Gt, Operator::Gt),
    (BinaryOperator::GtEq, Operator::GtEq),
];

#[derive(Debug)]
pub(super) struct CommonTypes;

impl ExprPlanner for CommonTypes {
    fn plan_binary_op(&self, mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if let (BinaryOperator::Custom(name), Expr::InList(test)) = (&raw.op, &mut raw.left)
            && let Some(name) = name.strip_suffix(QUANTIFIER_SUFFIX)
            && let Some(operators) = COMPARISONS.iter().find(|(operator, _)| operator.to_string() == name)
        {
            return compare_each_item(test, operators, schema).map(PlannerResult::Planned);
        }
        if !matches!(&raw.op, BinaryOperator::Custom(name) if name == COMMON_TYPE_OPERATOR) {
            return Ok(PlannerResult::Original(raw));
        }
        match &mut raw.left {
            Expr::Case(case) => {
                let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
                convert_operands(results.map(|result| &mut **result).collect(), schema, |_| true, find_common_type);
            }
            Expr::ScalarFunction(call) if ["date_bin", "date_trunc"].contains(&call.name()) => {
                let mut times = Vec::from_iter(call.args.iter_mut().skip(1));
                if times.iter().any(|time| time.get_type(schema).is_ok_and(|it| it == DataType::Date32))
                    && times.iter().all(|time| !matches!(time.get_type(schema), Ok(DataType::Timestamp(..))))
                {
                    times.push(&mut raw.right);
                }
                unify_operands(times, schema);
            }
            Expr::ScalarFunction(call) if call.name() == "nullif" && call.args.len() == 2 => {
                let is_real = call.args[0].get_type(schema).is_ok_and(|it| it == DataType::Float32);
                unify_comparison(call.args.iter_mut().collect(), schema);
                if is_real {
                    raw.left = cast(raw.left, DataType::Float32);
                }
            }
            Expr::ScalarFunction(call) => _ = unify_operands(call.args.iter_mut().collect(), schema),
            Expr::BinaryExpr(test) => _ = unify_comparison(vec![&mut test.left, &mut test.right], schema),
            // It stands for `= ANY`, which compares a `real` as an operator does.
            Expr::InList(test) => {
                // Unlike that of `IN`, a quoted value has the type of the whole array.
                if test.expr.as_literal().is_some_and(|value| value.data_type().is_string()) {
                    unify_operands(test.list.iter_mut().collect(), schema);
                }
                unify_array_items(&mut test.list, schema);
                if test.expr.get_type(schema).is_ok_and(|it| it == DataType::Float32) {
                    unify_comparison(test.list.iter_mut().chain([&mut *test.expr]).collect(), schema);
                }
            }
            // Its value is a parameter, which keeps the type of its first comparison.
            Expr::Between(test) => _ = unify_comparison(vec![&mut test.expr, &mut test.low], schema),
            _ => {}
        }
        Ok(PlannerResult::Planned(raw.left))
    }

    fn plan_array_literal(&self, mut items: Vec<Expr>, schema: &DFSchema) -> Result<PlannerResult<Vec<Expr>>> {
        unify_operands(items.iter_mut().collect(), schema);
        Ok(PlannerResult::Original(items))
    }
}

fn compare_each_item(test: &mut InList, operators: &(BinaryOperator, Operator), schema: &DFSchema) -> Result<Expr> {
    unify_array_items(&mut test.list, schema);
    let compare_item = |item| {
        let raw = RawBinaryExpr { op: operators.0.clone(), left: *test.expr.clone(), right: item };
        Ok(match OperandTypes.plan_binary_op(raw, schema)? {
            PlannerResult::Original(raw) => binary_expr(raw.left, operators.1, raw.right),
            PlannerResult::Planned(comparison) => comparison,
        })
    };
    let comparisons = std::mem::take(&mut test.list).into_iter().map(compare_item).collect::<Result<Vec<_>>>()?;
    let combine = if test.negated { Expr::and } else { Expr::or };
    Ok(comparisons.into_iter().reduce(combine).unwrap_or(lit(test.negated)))
}

/// Casts the `items` of `ANY` or `ALL` to the type of their array, if that can change a comparison.
fn unify_array_items(items: &mut [Expr], schema: &DFSchema) {
    let is_real_or_time = |it| matches!(it, DataType::Float32 | DataType::Date32 | DataType::Timestamp(..));
    if items.iter().any(|item| item.get_type(schema).is_ok_and(is_real_or_time)) {
        unify_operands(items.iter_mut().collect(), schema);
    }
}

/// Casts `operands` to their common type, if they have one other than text. Returns whether it changed any.
fn unify_operands(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    convert_operands(operands, schema, is_constant, find_common_type)
}

/// Casts `operands` to the type in which an operator compares them. Returns whether it changed any.
pub(crate) fn unify_comparison(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    convert_operands(operands, schema, is_constant, find_operator_type)
}

fn is_constant(operand: &Expr) -> bool {
    operand.as_literal().is_some()
}

/// `is_untyped` tells which operands of the type text take the type of the others, as a quoted constant does.
pub(crate) fn convert_operands(
    operands: Vec<&mut Expr>,
    schema: &DFSchema,
    is_untyped: fn(&Expr) -> bool,
    find_type: fn(&[DataType]) -> Option<DataType>,
) -> bool {
    let Ok(types) = operands.iter().map(|operand| operand.get_type(schema)).collect::<Result<Vec<_>>>() else {
        return false;
    };
    let has_text = operands.iter().zip(&types).any(|(operand, own_type)| own_type.is_string() && !is_untyped(operand));
    let Some(common_type) = find_type(&types).filter(|_| !has_text) else { return false };
    let mut is_changed = false;
    for (operand, _) in operands.into_iter().zip(types).filter(|(_, it)| *it != common_type && !it.is_null()) {
        (*operand, is_changed) = (cast(std::mem::take(operand), common_type.clone()), true);
    }
    is_changed
}

/// Returns the type in which an operator compares `types`. It is their common type, but `float8` for a `real` and another number.
pub(crate) fn find_operator_type(types: &[DataType]) -> Option<DataType> {
    let has_other_number = types.iter().any(|it| it.is_numeric() && *it != DataType::Float32);
    find_common_type(types).map(|it| if it == DataType::Float32 && has_other_number { DataType::Float64 } else { it })
}

/// Returns the common type of `types`, in which text stands for a quoted constant. Returns `None` if all are text or null.
pub(crate) fn find_common_type(types: &[DataType]) -> Option<DataType> {
    let known_types = types.iter().filter(|it| !it.is_string() && !it.is_null());
    // Beside a signed integer, a row number would become a decimal.
    let known_types =
        Vec::from_iter(known_types.map(|it| if *it == DataType::UInt64 { DataType::Int64 } else { it.clone() }));
    let find_timestamp_type = |has_zone| {
        known_types.iter().find(|it| matches!(it, DataType::Timestamp(_, zone) if zone.is_some() == has_zone))
    };
    let common_type = match find_timestamp_type(true).or(find_timestamp_type(false)) {
        Some(time_type) => time_type.clone(),
        None if known_types.is_empty() => return None,
        None if known_types.iter().any(DataType::is_floating) && known_types.iter().all(DataType::is_numeric) => {
            if known_types.contains(&DataType::Float64) {
                DataType::Float64
            } else {
                DataType::Float32
            }
        }
        None => get_coerce_type_for_case_expression(&known_types, None)?,
    };
    Some(match common_type {
        _ if !types.iter().any(DataType::is_string) => common_type,
        DataType::Decimal128(_, scale) => {
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale.max(Amount::PLACE_COUNT as i8))
        }
        DataType::Duration(_) => INTERVAL_TYPE,
        _ => common_type,
    })
}

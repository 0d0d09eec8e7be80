//! Replaces the arithmetic in which DataFusion loses digits silently: integers wrap, and quotients of decimals are cut.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Datum};
use datafusion::arrow::compute;
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, Float64Type, TimeUnit,
};
use datafusion::arrow::error::ArrowError;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawFieldAccessExpr};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, GetFieldAccess, LogicalPlan, Operator, Projection,
    ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::physical_expr_common::datum;
use datafusion::sql::sqlparser::ast::BinaryOperator;
use userseq_model::Amount;

use super::arguments::clamp_subscript;
use super::common_types::find_common_type;
use super::date_part::create_date_part;
use super::intervals::{INTERVAL_TYPE, is_interval, scale_interval};
use super::rewrite::rewrite_expressions;
use super::rounding::divide_decimals;
use crate::error::Result;
use crate::relations::stored::DECIMAL_TYPE;
use crate::statement::arrays::parse_array;

/// A sum of these has 38 digits.
const WIDE_INTEGER_TYPE: DataType = DataType::Decimal128(28, 0);

const MAX_PRODUCT_SCALE: i8 = 2 * Amount::PLACE_COUNT as i8;

/// The planner has no hook for `-x`, so `x` becomes the left operand of this operator, which no statement can spell.
pub(crate) const NEGATION_OPERATOR: &str = "negate operand";

/// Chooses the types of operands as PostgreSQL does.
#[derive(Debug)]
pub(super) struct OperandTypes;

impl ExprPlanner for OperandTypes {
    fn plan_binary_op(&self, mut raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if matches!(&raw.op, BinaryOperator::Custom(name) if name == NEGATION_OPERATOR) {
            return Ok(PlannerResult::Planned(match raw.left.get_type(schema) {
                Ok(value_type @ DataType::Duration(_)) => scale_interval((raw.left, &value_type), false, lit(-1.0)),
                Ok(DataType::UInt64) => -cast(raw.left, DataType::Int64),
                _ => -raw.left,
            }));
        }
        // DataFusion would add to an interval without regard to the time zone.
        if raw.op == BinaryOperator::Plus
            && raw.left.get_type(schema).is_ok_and(|it| is_interval(&it))
            && matches!(raw.right.get_type(schema), Ok(DataType::Timestamp(..) | DataType::Date32))
        {
            std::mem::swap(&mut raw.left, &mut raw.right);
        }
        let (Ok(left_type), Ok(right_type)) = (raw.left.get_type(schema), raw.right.get_type(schema)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let is_division = raw.op == BinaryOperator::Divide;
        if (is_division || raw.op == BinaryOperator::Multiply) && is_interval(&left_type) && right_type.is_numeric() {
            return Ok(PlannerResult::Planned(scale_interval((raw.left, &left_type), is_division, raw.right)));
        }
        if raw.op == BinaryOperator::Multiply && left_type.is_numeric() && is_interval(&right_type) {
            return Ok(PlannerResult::Planned(scale_interval((raw.right, &right_type), false, raw.left)));
        }
        // Otherwise `1.0 * clicks / impressions` would have five places.
        if is_division && (left_type.is_decimal() || right_type.is_decimal()) {
            return Ok(PlannerResult::Planned(divide_decimals(raw.left, raw.right)));
        }
        // The product of three properties would have 36 places, and overflow at 100.
        if let (BinaryOperator::Multiply, &DataType::Decimal128(_, left_scale), &DataType::Decimal128(_, right_scale)) =
            (&raw.op, &left_type, &right_type)
            && left_scale + right_scale > MAX_PRODUCT_SCALE
        {
            let product = cast(raw.left, DataType::Decimal256(38, left_scale))
                * cast(raw.right, DataType::Decimal256(38, right_scale));
            return Ok(PlannerResult::Planned(cast(product, DataType::Decimal128(38, MAX_PRODUCT_SCALE))));
        }
        if raw.op == BinaryOperator::Multiply {
            remove_trailing_zeros(&mut raw.left, &right_type);
            remove_trailing_zeros(&mut raw.right, &left_type);
        }
        for (operand, own_type, other_type) in
            [(&mut raw.left, &left_type, &right_type), (&mut raw.right, &right_type, &left_type)]
        {
            let is_untyped =
                own_type.is_string() && operand.as_literal().is_some() && raw.op != BinaryOperator::StringConcat;
            match (own_type, other_type) {
                (_, DataType::List(_))
                    if let Some(items) = operand.as_literal().and_then(|text| parse_array(text.try_as_str()??)) =>
                {
                    let items = items.into_iter().map(|item| lit(ScalarValue::Utf8(item))).collect();
                    *operand = cast(make_array(items), other_type.clone());
                }
                (_, DataType::Interval(_) | DataType::Duration(_)) if is_untyped => {
                    *operand = cast(operand.clone(), INTERVAL_TYPE)
                }
                (_, DataType::Timestamp(..)) if is_untyped && raw.op == BinaryOperator::Plus => {
                    *operand = cast(operand.clone(), INTERVAL_TYPE);
                }
                _ if is_untyped
                    && (other_type.is_numeric()
                        || *other_type == DataType::Boolean
                        || raw.op == BinaryOperator::Minus)
                    && let Some(common_type) = find_common_type(&[own_type.clone(), other_type.clone()]) =>
                {
                    *operand = cast(operand.clone(), common_type);
                }
                // The float would become a decimal, which has a smaller range.
                (DataType::Decimal128(..), DataType::Float32 | DataType::Float64) => {
                    *operand = cast(operand.clone(), DataType::Float64);
                }
                // The integer would become a `real`.
                (_, DataType::Float32) if own_type.is_integer() => *operand = cast(operand.clone(), DataType::Float64),
                // Beside a signed integer, a row number would become a decimal.
                (DataType::UInt64, _) => *operand = cast(operand.clone(), DataType::Int64),
                // Converting the instant instead would keep a scan from skipping times.
                (DataType::Date32 | DataType::Timestamp(_, None), DataType::Timestamp(_, Some(_))) => {
                    *operand = cast(operand.clone(), other_type.clone())
                }
                (DataType::Date32, DataType::Interval(_) | DataType::Duration(_)) => {
                    *operand = cast(operand.clone(), DataType::Timestamp(TimeUnit::Microsecond, None));
                }
                _ => {}
            }
        }
        Ok(PlannerResult::Original(raw))
    }

    /// Only the subscripts of an array are clamped, since the key of a map may have any type and value.
    fn plan_field_access(
        &self,
        mut raw: RawFieldAccessExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawFieldAccessExpr>> {
        match &mut raw.field_access {
            _ if matches!(raw.expr.get_type(schema), Ok(DataType::Map(..))) => {}
            GetFieldAccess::ListIndex { key } => clamp_subscript(key),
            GetFieldAccess::ListRange { start, stop, .. } => {
                [start, stop].into_iter().for_each(|it| clamp_subscript(it))
            }
            GetFieldAccess::NamedStructField { .. } => {}
        }
        Ok(PlannerResult::Original(raw))
    }

    fn plan_extract(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        Ok(PlannerResult::Planned(create_date_part().call(arguments)))
    }
}

/// Lets the trailing zeros of a constant `factor` such as `1e12` lower the scale of a product that could exceed 38 digits.
/// The scale of the product stays at least 0.
fn remove_trailing_zeros(factor: &mut Expr, other_type: &DataType) {
    if let Expr::Literal(ScalarValue::Decimal128(Some(digits), precision, scale @ 0), _) = factor
        && let DataType::Decimal128(other_precision, other_scale) = *other_type
        && *precision + other_precision > DECIMAL128_MAX_PRECISION
    {
        while *digits != 0 && *digits % 10 == 0 && *scale + other_scale > 0 {
            (*digits, *scale) = (*digits / 10, *scale - 1);
        }
    }
}

pub(super) fn list_widening_functions() -> [ScalarUDF; 2] {
    [false, true]
        .map(|is_for_mean| Widening { is_for_mean, signature: Signature::any(1, Volatility::Immutable) }.into())
}

/// `widen_bigint` wraps the argument of `sum` and `round`, which are then `numeric`, so that their quotient is not truncated.
/// `widen_decimal` wraps that of `avg`, which would keep only four places more than its argument.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Widening {
    is_for_mean: bool,
    signature: Signature,
}

impl ScalarUDFImpl for Widening {
    fn name(&self) -> &str {
        if self.is_for_mean { "widen_decimal" } else { "widen_bigint" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(match (&argument_types[0], self.is_for_mean) {
            (DataType::Int64 | DataType::UInt64, false) => WIDE_INTEGER_TYPE,
            (DataType::Decimal128(_, scale), true) if *scale < Amount::PLACE_COUNT as i8 => DECIMAL_TYPE,
            (data_type, _) => data_type.clone(),
        })
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        arguments.args[0].cast_to(arguments.return_type(), None)
    }
}

/// Makes arithmetic and `sum` fail if the result does not fit. It runs after types are coerced.
#[derive(Debug)]
pub(super) struct OverflowChecks;

impl AnalyzerRule for OverflowChecks {
    fn name(&self) -> &str {
        "overflow_checks"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        Ok(plan.transform_up_with_subqueries(|plan| check_operators(plan)?.transform_data(check_sums))?.data)
    }
}

fn check_operators(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let is_unchecked = |operator, data_type: &DataType| match operator {
        Operator::Plus | Operator::Minus | Operator::Multiply => data_type.is_integer(),
        Operator::Divide => data_type.is_floating(),
        _ => false,
    };
    rewrite_expressions(plan, |expression, schema| match expression {
        Expr::BinaryExpr(BinaryExpr { left, op: operator, right })
            if let (Ok(left_type), Ok(right_type)) = (left.get_type(schema), right.get_type(schema))
                && is_unchecked(operator, &left_type)
                && left_type == right_type =>
        {
            let function = CheckedOperator { operator, signature: Signature::any(2, Volatility::Immutable) };
            Ok(Transformed::yes(ScalarUDF::from(function).call(vec![*left, *right])))
        }
        // The optimizer takes the negation of an integer for the inversion of its bits.
        Expr::Negative(value) if let Some(value_type) = value.get_type(schema).ok().filter(DataType::is_integer) => {
            let function =
                CheckedOperator { operator: Operator::Minus, signature: Signature::any(2, Volatility::Immutable) };
            Ok(Transformed::yes(ScalarUDF::from(function).call(vec![lit(ScalarValue::new_zero(&value_type)?), *value])))
        }
        expression => Ok(Transformed::no(expression)),
    })
}

/// Sums in a type that cannot wrap, and casts the sums back.
fn check_sums(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let original_schema = plan.schema().clone();
    let widened = rewrite_expressions(plan, |mut expression, schema| {
        let argument = match &mut expression {
            Expr::AggregateFunction(call) if call.func.name() == "sum" => call.params.args.first_mut(),
            Expr::WindowFunction(call) if call.fun.name() == "sum" => call.params.args.first_mut(),
            _ => None,
        };
        let Some(argument) = argument else { return Ok(Transformed::no(expression)) };
        let wide_type = match argument.get_type(schema) {
            Ok(DataType::Decimal128(29.., scale)) => DataType::Decimal256(DECIMAL256_MAX_PRECISION, scale),
            Ok(data_type) if data_type.is_integer() => WIDE_INTEGER_TYPE,
            _ => return Ok(Transformed::no(expression)),
        };
        *argument = cast(argument.clone(), wide_type);
        Ok(Transformed::yes(expression))
    })?;
    if !widened.transformed {
        return Ok(widened);
    }
    let input = widened.data.recompute_schema()?;
    let columns = original_schema.iter().zip(input.schema().iter()).map(|((qualifier, field), widened)| {
        let column = Expr::Column(Column::from(widened));
        match field.data_type() == widened.1.data_type() {
            true => column,
            false => cast(column, field.data_type().clone()).alias_qualified(qualifier.cloned(), field.name()),
        }
    });
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns.collect(), Arc::new(input))?)))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CheckedOperator {
    operator: Operator,
    signature: Signature,
}

impl ScalarUDFImpl for CheckedOperator {
    fn name(&self) -> &str {
        match self.operator {
            Operator::Plus => "checked_add",
            Operator::Minus => "checked_subtract",
            Operator::Multiply => "checked_multiply",
            _ => "checked_divide",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    fn invoke_with_args(&self, ScalarFunctionArgs { args, .. }: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match self.operator {
            Operator::Plus => datum::apply(&args[0], &args[1], numeric::add),
            Operator::Minus => datum::apply(&args[0], &args[1], numeric::sub),
            Operator::Multiply => datum::apply(&args[0], &args[1], numeric::mul),
            _ => datum::apply(&args[0], &args[1], divide_floats),
        }
    }
}

fn divide_floats(dividends: &dyn Datum, divisors: &dyn Datum) -> Result<ArrayRef, ArrowError> {
    let quotients = numeric::div(dividends, divisors)?;
    let read_value = |operand: &dyn Datum, row: usize| {
        let (values, is_scalar) = operand.get();
        let value = compute::cast(&values.slice(if is_scalar { 0 } else { row }, 1), &DataType::Float64)?;
        Ok::<_, ArrowError>(value.as_primitive::<Float64Type>().value(0))
    };
    let wide_quotients = compute::cast(&quotients, &DataType::Float64)?;
    let rows = wide_quotients.as_primitive::<Float64Type>().iter().enumerate();
    for (row, _) in rows.filter(|(_, quotient)| quotient.is_some_and(|quotient| !quotient.is_finite())) {
        let (dividend, divisor) = (read_value(dividends, row)?, read_value(divisors, row)?);
        // As in PostgreSQL, NaN and an infinite dividend carry over.
        if !dividend.is_nan() && !divisor.is_nan() && (dividend.is_finite() || divisor == 0.0) {
            return Err(ArrowError::DivideByZero);
        }
    }
    Ok(quotients)
}

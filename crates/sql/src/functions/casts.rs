//! Gives type names and casts their meaning in PostgreSQL.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Float64Type, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, exec_datafusion_err, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, cast, lit};
use datafusion::optimizer::AnalyzerRule;
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo, TimezoneInfo};
use datafusion_pg_catalog::pg_catalog::oid_type_planner::PgOidTypePlanner;

use super::intervals::{compare_lengths, convert_to_duration, is_interval, sort_by_lengths, split_days};
use super::kernel::apply_kernel;
use super::optimizer_guards::guard_expression;
use super::rewrite::rewrite_expressions;
use super::rounding::{remove_sign_of_zero, round_float};
use super::text::{format_value, parse_date, parse_interval, parse_timestamp};
use super::time::{add_local_interval, convert_time_zone, translate_format};
use crate::error::Result;
use crate::relations::stored::DECIMAL_TYPE;

#[derive(Debug)]
pub(crate) struct TypeNames {
    pub time_zone: Arc<str>,
    /// Clients cast the one-letter codes of the system catalog to `char`.
    pub reads_system_catalog: bool,
}

impl TypePlanner for TypeNames {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        let data_type = match sql_type {
            ast::DataType::Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..)) => DataType::Float64,
            ast::DataType::CharacterVarying(None) => DataType::Utf8View,
            ast::DataType::Char(_) | ast::DataType::Character(_) if !self.reads_system_catalog => {
                return not_impl_err!("the type {sql_type}, which pads with spaces; use varchar(n) or text");
            }
            ast::DataType::Varchar(Some(_)) | ast::DataType::Timestamp(Some(_), _) => {
                return not_impl_err!("the type {sql_type} here; omit its modifier");
            }
            ast::DataType::Numeric(ExactNumberInfo::None) | ast::DataType::Decimal(ExactNumberInfo::None) => {
                DECIMAL_TYPE
            }
            ast::DataType::Timestamp(None, zone) => {
                let has_zone = matches!(zone, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone);
                DataType::Timestamp(TimeUnit::Microsecond, has_zone.then(|| self.time_zone.clone()))
            }
            ast::DataType::Custom(name, _) if name.to_string().eq_ignore_ascii_case("oid") => DataType::Int32,
            _ => return PgOidTypePlanner.plan_type_field(sql_type),
        };
        Ok(Some(Field::new("", data_type, true).into()))
    }
}

/// Arrow truncates a fraction, drops a time zone without applying it, and fails on the hour that a zone skips. The optimizer
/// removes a cast from a comparison even if it rounds or applies a zone, so those steps become functions.
///
/// This runs after types are coerced, so it also sees the implicit casts.
#[derive(Debug)]
pub(super) struct CastRules;

impl AnalyzerRule for CastRules {
    fn name(&self) -> &str {
        "cast_rules"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let rewrite_expression = |expression, schema: &DFSchema| {
            rewrite_conversion(expression, schema)?
                .transform_data(|expression| compare_lengths(expression, schema))?
                .transform_data(|expression| guard_expression(expression, schema))
        };
        let rewrite_operator = |plan| rewrite_expressions(plan, rewrite_expression)?.transform_data(sort_by_lengths);
        Ok(plan.transform_up_with_subqueries(rewrite_operator)?.data)
    }
}

fn rewrite_conversion(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_strict_cast = matches!(expression, Expr::Cast(_));
    let (operand, target_type) = match &mut expression {
        Expr::Cast(cast) => (&mut *cast.expr, cast.field.data_type()),
        Expr::TryCast(cast) => (&mut *cast.expr, cast.field.data_type()),
        Expr::BinaryExpr(binary)
            if matches!(binary.op, Operator::Plus | Operator::Minus)
                && let Ok(DataType::Timestamp(unit, Some(zone))) = binary.left.get_type(schema)
                && &*zone != "UTC"
                && let Some(interval_type) = binary.right.get_type(schema).ok().filter(is_interval) =>
        {
            let interval = *binary.right.clone();
            let interval = if matches!(interval_type, DataType::Duration(_)) { split_days(interval) } else { interval };
            let sum = add_local_interval((*binary.left.clone(), zone.clone()), binary.op, interval);
            return Ok(Transformed::yes(cast(sum, DataType::Timestamp(unit, Some(zone)))));
        }
        // Arrow would convert each time to a date and back, although all days of UTC have one length.
        Expr::BinaryExpr(binary)
            if matches!(binary.op, Operator::Plus | Operator::Minus)
                && let Ok(DataType::Timestamp(TimeUnit::Microsecond, zone)) = binary.left.get_type(schema)
                && zone.as_deref().is_none_or(|zone| zone == "UTC")
                && let Some(duration) = convert_to_duration(&binary.right) =>
        {
            *binary.right = duration;
            return Ok(Transformed::yes(expression));
        }
        Expr::ScalarFunction(call)
            if ["to_char", "to_date", "to_timestamp"].contains(&call.name()) && call.args.len() == 2 =>
        {
            if call.args[0].get_type(schema).is_ok_and(|value_type| is_interval(&value_type)) {
                return not_impl_err!("to_char of an interval; cast it to text, or use extract");
            }
            call.args[1] = translate_format(&call.args[1])?;
            return Ok(Transformed::yes(expression));
        }
        Expr::ScalarFunction(call)
            if ["round", "trunc"].contains(&call.name())
                && let [value, place_count] = &call.args[..]
                && value.get_type(schema).is_ok_and(|value_type| value_type == DataType::Float64) =>
        {
            return Ok(Transformed::yes(round_float(value.clone(), place_count.clone(), call.name() == "round")));
        }
        // The scale of the result changes once its second argument is folded to a constant.
        Expr::ScalarFunction(call) if ["round", "trunc"].contains(&call.name()) && call.args.len() == 2 => {
            let result_type = expression.get_type(schema)?;
            return Ok(Transformed::yes(cast(expression, result_type)));
        }
        // These stand for functions of decimals, which have no -0.
        Expr::ScalarFunction(call) if ["round", "trunc", "ceil"].contains(&call.name()) => {
            let is_float = remove_sign_of_zero(&mut expression, schema);
            return Ok(Transformed::new_transformed(expression, is_float));
        }
        _ => return Ok(Transformed::no(expression)),
    };
    *operand = match (operand.get_type(schema), target_type) {
        (Ok(source_type), _)
            if target_type.is_string()
                && let Some(text) = format_value(operand, &source_type) =>
        {
            text
        }
        (Ok(source_type), _) if target_type.is_string() && source_type.is_nested() => {
            return not_impl_err!("an array or a row as text; use array_to_string");
        }
        (Ok(source_type), DataType::List(_)) if source_type.is_string() => {
            return not_impl_err!("computed text as an array; use string_to_array");
        }
        (Ok(DataType::List(source)), DataType::List(target)) if is_inexact(source.data_type(), target.data_type()) => {
            return not_impl_err!("this cast of a computed array; cast its items instead");
        }
        // Arrow counts days since 1970, so 20261102 would lie in the year 57443.
        (Ok(source_type), DataType::Date32 | DataType::Date64 | DataType::Timestamp(..))
            if source_type.is_numeric() =>
        {
            return not_impl_err!("a number as a date or time; use to_date(number::text, 'YYYYMMDD') or to_timestamp");
        }
        (Ok(source_type), DataType::Timestamp(_, zone)) if source_type.is_string() && is_strict_cast => {
            parse_timestamp(operand.clone(), zone.clone())
        }
        (Ok(source_type), DataType::Date32) if source_type.is_string() && is_strict_cast => parse_date(operand.clone()),
        (Ok(source_type), DataType::Interval(_)) if source_type.is_string() && is_strict_cast => {
            parse_interval(operand.clone())
        }
        (Ok(DataType::Duration(_)), DataType::Interval(_)) => split_days(operand.clone()),
        (Ok(DataType::Timestamp(_, Some(zone))), DataType::Timestamp(_, None)) if &*zone != "UTC" => {
            convert_time_zone(operand.clone(), zone)
        }
        (Ok(DataType::Timestamp(_, None)), DataType::Timestamp(_, Some(zone))) if &**zone != "UTC" => {
            convert_time_zone(operand.clone(), zone.clone())
        }
        (Ok(DataType::Decimal128(_, source_scale)), &DataType::Decimal128(_, scale)) if scale < source_scale => {
            round(vec![operand.clone(), lit(i32::from(scale))])
        }
        (Ok(source_type), &DataType::Decimal128(_, scale)) if source_type.is_floating() => {
            convert_float_to_decimal(operand.clone(), &source_type, scale)
        }
        (Ok(source_type), _) if target_type.is_integer() && source_type.is_floating() => round(vec![operand.clone()]),
        (Ok(DataType::Decimal128(_, 1..)), _) if target_type.is_integer() => round(vec![operand.clone()]),
        _ => return Ok(Transformed::no(expression)),
    };
    Ok(Transformed::yes(expression))
}

/// Returns whether Arrow's cast would ignore a time zone, or truncate where PostgreSQL rounds.
fn is_inexact(source_type: &DataType, target_type: &DataType) -> bool {
    match (source_type, target_type) {
        (DataType::Timestamp(_, Some(zone)), DataType::Timestamp(_, None)) => &**zone != "UTC",
        (&DataType::Decimal128(_, 1..), _) => target_type.is_integer(),
        _ => source_type.is_floating() && target_type.is_integer(),
    }
}

/// Rounds the significant digits of `value`, 15 for `float8` and 6 for `real`, where Arrow would round a binary product.
fn convert_float_to_decimal(value: Expr, source_type: &DataType, scale: i8) -> Expr {
    let (digit_count, decimal_type) =
        (if *source_type == DataType::Float64 { 15 } else { 6 }, DataType::Decimal128(38, scale));
    let name = format!("round_{digit_count}_digits_to_scale_{scale}");
    apply_kernel(&name, (value, DataType::Float64), decimal_type.clone(), move |values| {
        let decimals = values.as_primitive::<Float64Type>().try_unary::<_, Decimal128Type, _>(|value| {
            scale_float(value, digit_count, scale)
                .ok_or_else(|| exec_datafusion_err!("{value:e} is out of range for numeric(38, {scale})"))
        })?;
        Ok(Arc::new(decimals.with_data_type(decimal_type.clone())))
    })
}

/// Returns the first `digit_count` digits of `value` times `10^scale`, rounded half away from zero, if that fits 38 digits.
fn scale_float(value: f64, digit_count: usize, scale: i8) -> Option<i128> {
    let text = format!("{value:.*e}", digit_count - 1);
    let (digits, exponent) = text.split_once('e')?;
    let digits: i128 = digits.replace('.', "").parse().ok()?;
    let shift = exponent.parse::<i32>().ok()? + 1 - digit_count as i32 + i32::from(scale);
    let scaled = match 10_i128.checked_pow(shift.unsigned_abs()) {
        factor if shift >= 0 => digits.checked_mul(factor?)?,
        Some(divisor) => (digits + digits.signum() * (divisor / 2)) / divisor,
        None => 0,
    };
    (scaled.abs() < 10_i128.pow(38)).then_some(scaled)
}

//! Gives type names and casts their meaning in PostgreSQL.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::functions::math::expr_fn::round;
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, Volatility, cast, create_udf, lit,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::sql::sqlparser::ast::{self, ExactNumberInfo, TimezoneInfo};
use datafusion_pg_catalog::pg_catalog::oid_type_planner::PgOidTypePlanner;

use super::rewrite::rewrite_expressions;
use super::time::{add_local_interval, convert_to_local_time, translate_format};
use crate::error::Result;
use crate::relations::stored::DECIMAL_TYPE;

#[derive(Debug)]
pub(crate) struct TypeNames {
    pub time_zone: Arc<str>,
}

impl TypePlanner for TypeNames {
    fn plan_type_field(&self, sql_type: &ast::DataType) -> Result<Option<FieldRef>> {
        let data_type = match sql_type {
            ast::DataType::Float(ExactNumberInfo::None) => DataType::Float64,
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

/// Arrow truncates a fraction, drops a time zone without applying it, and fails on the hour that a zone skips. This runs after types are coerced, so it also
/// sees the implicit casts.
#[derive(Debug)]
pub(super) struct CastRules;

impl AnalyzerRule for CastRules {
    fn name(&self) -> &str {
        "cast_rules"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        Ok(plan.transform_up_with_subqueries(|plan| rewrite_expressions(plan, rewrite_conversion))?.data)
    }
}

fn rewrite_conversion(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (operand, target_type) = match &mut expression {
        Expr::Cast(cast) => (&mut *cast.expr, cast.field.data_type()),
        Expr::TryCast(cast) => (&mut *cast.expr, cast.field.data_type()),
        Expr::BinaryExpr(binary)
            if matches!(binary.op, Operator::Plus | Operator::Minus)
                && let Ok(DataType::Timestamp(unit, Some(zone))) = binary.left.get_type(schema)
                && &*zone != "UTC"
                && matches!(binary.right.get_type(schema), Ok(DataType::Interval(_))) =>
        {
            let sum = add_local_interval((*binary.left.clone(), zone.clone()), binary.op, *binary.right.clone());
            return Ok(Transformed::yes(cast(sum, DataType::Timestamp(unit, Some(zone)))));
        }
        Expr::ScalarFunction(call)
            if call.name() == "date_part" && matches!(call.args[1].get_type(schema), Ok(DataType::Duration(_))) =>
        {
            // Arrow returns the whole duration in each unit.
            let unit = call.args[0].as_literal().and_then(|unit| unit.try_as_str()?).map(str::to_ascii_lowercase);
            return match unit.as_deref() {
                Some("epoch" | "day") => Ok(Transformed::no(expression)),
                Some("hour") => Ok(Transformed::yes(expression % lit(24))),
                Some("minute" | "second") => Ok(Transformed::yes(expression % lit(60))),
                _ => not_impl_err!("this part of a duration; use epoch, day, hour, minute or second"),
            };
        }
        Expr::ScalarFunction(call) if call.name() == "to_char" => {
            call.args[1] = translate_format(&call.args[1])?;
            return Ok(Transformed::yes(expression));
        }
        _ => return Ok(Transformed::no(expression)),
    };
    *operand = match (operand.get_type(schema), target_type) {
        (Ok(DataType::Timestamp(_, Some(zone))), DataType::Timestamp(_, None)) if &*zone != "UTC" => {
            convert_to_local_time(operand.clone(), zone)
        }
        (Ok(source_type), _) if target_type.is_integer() && source_type.is_floating() => round_float(operand.clone()),
        (Ok(DataType::Decimal128(_, 1..)), _) if target_type.is_integer() => round(vec![operand.clone()]),
        _ => return Ok(Transformed::no(expression)),
    };
    Ok(Transformed::yes(expression))
}

fn round_float(value: Expr) -> Expr {
    let round_values = Arc::new(|arguments: &[ColumnarValue]| {
        let values = ColumnarValue::values_to_arrays(arguments)?.remove(0);
        let rounded = values.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even);
        Ok(ColumnarValue::Array(Arc::new(rounded)))
    });
    create_udf("round_ties_even", vec![DataType::Float64], DataType::Float64, Volatility::Immutable, round_values)
        .call(vec![cast(value, DataType::Float64)])
}

//! Charges each function whose result has a variable size, also while the optimizer evaluates constants.

use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray};
use datafusion::arrow::compute::{concat, max};
use datafusion::arrow::datatypes::{DataType, FieldRef, Int64Type};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, WindowFunctionDefinition,
};
use datafusion::optimizer::AnalyzerRule;

use super::extent::{Extent, has_variable_size};
use super::ledger::update_ledger;
use super::patterns::guard_pattern;
use super::window_aggregates::charge_window_aggregate;
use crate::error::Result;
use crate::functions::kernel::create_kernel;
use crate::functions::rewrite::rewrite_expressions;

/// These return an argument, and the optimizer must recognize them.
const SELECTING_FUNCTIONS: [&str; 8] =
    ["coalesce", "nvl", "nvl2", "get_field", "arrow_cast", "arrow_try_cast", "cast_to_type", "try_cast_to_type"];
/// The rows of a call are halved while its bound is larger, since a bound can be far above the result.
const MAX_CHUNK_BYTES: usize = 16 << 20;

/// Runs after all other rules of the analyzer, which look for functions by name.
#[derive(Debug)]
pub(crate) struct FunctionCharges;

impl AnalyzerRule for FunctionCharges {
    fn name(&self) -> &str {
        "function_charges"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        Ok(plan.transform_up_with_subqueries(|plan| rewrite_expressions(plan, add_charge))?.data)
    }
}

fn add_charge(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    // Each result of these reads the whole frame.
    if let Expr::WindowFunction(call) = &mut expression
        && ["median", "percentile"].iter().any(|name| call.fun.name().contains(name))
    {
        charge_window_aggregate(&mut call.fun);
        return Ok(Transformed::yes(expression));
    }
    // Its time is the product of the lengths, so the same bound on them lets it be refused or cancelled.
    if let Expr::ScalarFunction(call) = &mut expression
        && call.name() == "levenshtein"
    {
        call.func = Arc::new(ChargedFunction(call.func.clone()).into());
        return Ok(Transformed::yes(expression));
    }
    let is_guarded = guard_pattern(&mut expression, schema)?;
    let may_grow = match &expression {
        Expr::ScalarFunction(call) => !SELECTING_FUNCTIONS.contains(&call.name()),
        Expr::WindowFunction(call) => matches!(call.fun, WindowFunctionDefinition::AggregateUDF(_)),
        Expr::BinaryExpr(binary) => binary.op == Operator::StringConcat,
        _ => false,
    };
    let data_type = may_grow.then(|| expression.get_type(schema).ok()).flatten();
    let Some(data_type) = data_type.filter(has_variable_size) else {
        return Ok(Transformed::new_transformed(expression, is_guarded));
    };
    match &mut expression {
        Expr::ScalarFunction(call) => call.func = Arc::new(ChargedFunction(call.func.clone()).into()),
        Expr::WindowFunction(call) => charge_window_aggregate(&mut call.fun),
        _ => {
            let copy_value = |arguments: &[ColumnarValue]| Ok(arguments[0].clone());
            let identity = create_kernel("charge", vec![data_type.clone()], data_type, copy_value);
            expression = ScalarUDF::from(ChargedFunction(identity.into())).call(vec![expression]);
        }
    }
    Ok(Transformed::yes(expression))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ChargedFunction(Arc<ScalarUDF>);

impl ScalarUDFImpl for ChargedFunction {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(argument_types)
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let has_rows = arguments.args.iter().any(|argument| matches!(argument, ColumnarValue::Array(_)));
        let row_count = if has_rows { arguments.number_rows } else { 1 };
        let max_bytes = estimate_result_bytes(self.name(), &arguments.args, row_count)?;
        let (result, mut charge) = if max_bytes > MAX_CHUNK_BYTES && row_count > 1 {
            let halves = [0..row_count / 2, row_count / 2..row_count].map(|rows| {
                let slice_value = |value: &ColumnarValue| match value {
                    ColumnarValue::Array(array) => ColumnarValue::Array(array.slice(rows.start, rows.len())),
                    scalar => scalar.clone(),
                };
                let args = arguments.args.iter().map(slice_value).collect();
                self.invoke_with_args(ScalarFunctionArgs { args, number_rows: rows.len(), ..arguments.clone() })?
                    .into_array(rows.len())
            });
            let [first_half, second_half] = halves;
            let halves: [&dyn Array; 2] = [&*first_half?, &*second_half?];
            let extent: Extent = halves.into_iter().map(Extent::measure_array).sum();
            let charge = update_ledger(|ledger| ledger.create_charge(extent.total_bytes))?;
            (ColumnarValue::Array(concat(&halves)?), charge)
        } else {
            let charge = update_ledger(|ledger| ledger.create_charge(max_bytes))?;
            (self.0.invoke_with_args(arguments)?, charge)
        };
        let byte_count = Extent::measure_value(&result, 1)?.total_bytes;
        update_ledger(|ledger| match &result {
            ColumnarValue::Array(array) => charge.resize(byte_count).map(|()| ledger.add_array(array, charge)),
            ColumnarValue::Scalar(_) => ledger.scalars.grow(byte_count),
        })?;
        Ok(result)
    }
}

/// Returns the size of the result of the function `name`, or a bound within a small factor of which that stays.
fn estimate_result_bytes(name: &str, arguments: &[ColumnarValue], row_count: usize) -> Result<usize> {
    let extents =
        arguments.iter().map(|argument| Extent::measure_value(argument, row_count)).collect::<Result<Vec<_>>>()?;
    let input_bytes = extents.iter().copied().sum::<Extent>().total_bytes;
    let find_max_count = || -> Result<usize> {
        let counts = arguments[1].cast_to(&DataType::Int64, None)?.into_array(1)?;
        Ok(max(counts.as_primitive::<Int64Type>()).map_or(0, |count| count.max(0) as usize))
    };
    let added_bytes = match name {
        // Each byte or item of the first argument may be replaced by the others, or be copied for each group of a pattern.
        "replace" | "regexp_replace" | "regexp_match" | "array_to_string" | "array_replace_n" | "array_replace_all"
        | "levenshtein" => {
            extents[0].total_bytes.saturating_mul(extents[1..].iter().copied().sum::<Extent>().max_row_bytes)
        }
        "concat_ws" | "arrays_zip" => input_bytes.saturating_mul(arguments.len()),
        "repeat" => extents[0].total_bytes.saturating_mul(find_max_count()?),
        "lpad" | "rpad" => find_max_count()?.saturating_mul(row_count * size_of::<char>()),
        _ => 0,
    };
    Ok(input_bytes.saturating_add(added_bytes))
}

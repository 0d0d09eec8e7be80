//! Corrects how some aggregates treat the order of their rows, and the rows that leave a window's frame.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, Signature, WindowFunctionDefinition,
};

use super::ordered_item::create_ordered_item;
use crate::error::Result;

/// The prefixes of the aggregates that subtract a row with a rounding error, which can make a variance negative.
pub(crate) const STATISTIC_PREFIXES: [&str; 5] = ["stddev", "var", "covar", "corr", "regr"];

/// Returns whether it changed `call`.
pub(super) fn correct_aggregate(call: &mut Expr, schema: &DFSchema) -> bool {
    let function = match call {
        Expr::AggregateFunction(call) if let Some(function) = create_ordered_item(call) => {
            call.func = function.into();
            return true;
        }
        // DataFusion would sort the input once for all calls. It reverses some for that, wrongly with `DISTINCT`.
        Expr::AggregateFunction(call)
            if !call.params.order_by.is_empty() && ["array_agg", "string_agg"].contains(&call.func.name()) =>
        {
            &mut call.func
        }
        Expr::WindowFunction(call) => match &mut call.fun {
            WindowFunctionDefinition::AggregateUDF(function)
                if STATISTIC_PREFIXES.iter().chain(&["bool_"]).any(|prefix| function.name().starts_with(prefix)) =>
            {
                function
            }
            WindowFunctionDefinition::AggregateUDF(function)
                if ["sum", "avg"].contains(&function.name())
                    && call.params.args.iter().any(|value| has_rounding_errors(value, schema)) =>
            {
                function
            }
            _ => return false,
        },
        _ => return false,
    };
    *function = Arc::new(CorrectedAggregate(function.clone()).into());
    true
}

/// Returns whether subtracting `value` from a sum may leave a remainder.
fn has_rounding_errors(value: &Expr, schema: &DFSchema) -> bool {
    let is_integer = matches!(value, Expr::Cast(cast) if cast.expr.get_type(schema).is_ok_and(|it| it.is_integer()));
    !is_integer && value.get_type(schema).is_ok_and(|value_type| value_type.is_floating())
}

/// It sorts its own values, and has a [`FrameAccumulator`].
#[derive(Debug, PartialEq, Eq, Hash)]
struct CorrectedAggregate(Arc<AggregateUDF>);

impl AggregateUDFImpl for CorrectedAggregate {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.0.return_type(argument_types)
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue> {
        self.0.default_value(data_type)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(arguments)
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if arguments.is_distinct {
            return self.0.create_sliding_accumulator(arguments);
        }
        let (function, schema, return_field) =
            (self.0.clone(), arguments.schema.clone(), arguments.return_field.clone());
        let (expressions, fields) = (arguments.exprs.to_vec(), arguments.expr_fields.to_vec());
        let create_accumulator = move || {
            function.accumulator(AccumulatorArgs {
                return_field: return_field.clone(),
                schema: &schema,
                ignore_nulls: false,
                order_bys: &[],
                is_reversed: false,
                name: function.name(),
                is_distinct: false,
                exprs: &expressions,
                expr_fields: &fields,
            })
        };
        Ok(Box::new(FrameAccumulator {
            new_total: create_accumulator()?,
            create_accumulator: Box::new(create_accumulator),
            old_totals: VecDeque::new(),
            new_rows: Vec::new(),
        }))
    }
}

/// Aggregates a moving frame by merging states, as a queue of two stacks. Each row is added twice, and never subtracted.
struct FrameAccumulator {
    create_accumulator: Box<dyn Fn() -> Result<Box<dyn Accumulator>> + Send + Sync>,
    /// For each older row, the state of that row and the older rows after it.
    old_totals: VecDeque<Vec<ScalarValue>>,
    /// The arguments of the newer rows, in batches.
    new_rows: Vec<Vec<ArrayRef>>,
    new_total: Box<dyn Accumulator>,
}

impl FrameAccumulator {
    fn move_new_rows(&mut self) -> Result<()> {
        let mut total = (self.create_accumulator)()?;
        for arguments in self.new_rows.drain(..).rev() {
            for index in (0..arguments[0].len()).rev() {
                total.update_batch(&Vec::from_iter(arguments.iter().map(|array| array.slice(index, 1))))?;
                self.old_totals.push_front(total.state()?);
            }
        }
        self.new_total = (self.create_accumulator)()?;
        Ok(())
    }

    fn merge_totals(&mut self) -> Result<Box<dyn Accumulator>> {
        let mut total = (self.create_accumulator)()?;
        for state in self.old_totals.front().into_iter().chain([&self.new_total.state()?]) {
            total.merge_batch(&state.iter().map(ScalarValue::to_array).collect::<Result<Vec<_>>>()?)?;
        }
        Ok(total)
    }
}

impl Accumulator for FrameAccumulator {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.new_rows.push(arguments.to_vec());
        self.new_total.update_batch(arguments)
    }

    fn retract_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        for _ in 0..arguments[0].len() {
            if self.old_totals.is_empty() {
                self.move_new_rows()?;
            }
            self.old_totals.pop_front();
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.merge_totals()?.evaluate()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.merge_totals()?.state()
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        datafusion::common::internal_err!("the frames of a window are never merged")
    }

    fn size(&self) -> usize {
        self.old_totals.len() * self.old_totals.front().map_or(0, ScalarValue::size_of_vec) + self.new_total.size()
    }
}

impl fmt::Debug for FrameAccumulator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("FrameAccumulator").finish_non_exhaustive()
    }
}

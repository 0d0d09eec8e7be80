//! `percentile_cont` and `percentile_disc`. DataFusion lacks the second, and cuts the interpolation of the first to six digits.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::expressions::Literal;

use crate::error::Result;

pub(super) fn create_percentile(is_continuous: bool) -> AggregateUDF {
    let function = Percentile { is_continuous, signature: Signature::user_defined(Volatility::Immutable) };
    AggregateUDF::from(function).with_aliases([if is_continuous { "quantile_cont" } else { "quantile_disc" }])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Percentile {
    is_continuous: bool,
    signature: Signature,
}

impl AggregateUDFImpl for Percentile {
    fn name(&self) -> &str {
        if self.is_continuous { "percentile_cont" } else { "percentile_disc" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        match types {
            [values, fraction] if values.is_numeric() && fraction.is_numeric() => Ok(vec![DataType::Float64; 2]),
            _ => plan_err!("expected {}(FRACTION) WITHIN GROUP (ORDER BY NUMBER)", self.name()),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new_list(arguments.name, Field::new_list_field(DataType::Float64, true), true).into()])
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let Some(&ScalarValue::Float64(Some(fraction @ 0.0..=1.0))) =
            arguments.exprs[1].downcast_ref::<Literal>().map(Literal::value)
        else {
            return plan_err!("the fraction of {} must be a constant from 0 to 1", self.name());
        };
        if arguments.is_distinct {
            return not_impl_err!("{} with DISTINCT", self.name());
        }
        let is_descending = arguments.order_bys.first().is_some_and(|order| order.options.descending);
        Ok(Box::new(Selector { values: Vec::new(), fraction, is_descending, is_continuous: self.is_continuous }))
    }
}

#[derive(Debug)]
struct Selector {
    values: Vec<f64>,
    fraction: f64,
    is_descending: bool,
    is_continuous: bool,
}

impl Selector {
    fn select_value(&mut self, index: usize) -> f64 {
        let index = if self.is_descending { self.values.len() - 1 - index } else { index };
        *self.values.select_nth_unstable_by(index, f64::total_cmp).1
    }
}

impl Accumulator for Selector {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.values.extend(arguments[0].as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values: Arc<dyn Array> = Arc::new(Float64Array::from(std::mem::take(&mut self.values)));
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let count = self.values.len() as f64;
        if self.values.is_empty() {
            return Ok(ScalarValue::Float64(None));
        }
        if !self.is_continuous {
            return Ok(self.select_value(((self.fraction * count).ceil() as usize).saturating_sub(1)).into());
        }
        let rank = self.fraction * (count - 1.0);
        let (lower, upper) = (self.select_value(rank as usize), self.select_value(rank.ceil() as usize));
        Ok((lower + (upper - lower) * rank.fract()).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }
}

//! `percentile_cont` and `percentile_disc`. DataFusion lacks the second, and cuts the interpolation of the first to six digits.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use datafusion::arrow::compute::{SortOptions, cast, filter, is_not_null};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use datafusion::physical_expr::expressions::Literal;

use super::intervals::DURATION_TYPE;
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
            [_, fraction] if !fraction.is_numeric() => not_impl_err!("an array of fractions; call it for each one"),
            [DataType::Interval(_), _] => not_impl_err!("a percentile of this interval; use extract(epoch FROM ...)"),
            [DataType::Duration(_), _] => Ok(vec![DURATION_TYPE, DataType::Float64]),
            [values, _] if !self.is_continuous && !values.is_nested() => Ok(vec![values.clone(), DataType::Float64]),
            [values, _] if values.is_numeric() => Ok(vec![DataType::Float64; 2]),
            _ => plan_err!("expected {}(FRACTION) WITHIN GROUP (ORDER BY NUMBER)", self.name()),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let item_type = if self.is_continuous { &DataType::Float64 } else { arguments.return_type() };
        Ok(vec![Field::new_list(arguments.name, Field::new_list_field(item_type.clone(), true), true).into()])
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
        let value_type = arguments.return_type().clone();
        if self.is_continuous {
            return Ok(Box::new(Interpolator { values: Vec::new(), value_type, fraction, is_descending }));
        }
        let options = SortOptions { descending: is_descending, nulls_first: false };
        let converter = RowConverter::new(vec![SortField::new_with_options(value_type.clone(), options)])?;
        Ok(Box::new(Selector { values: converter.empty_rows(0, 0), converter, value_type, fraction }))
    }
}

/// Computes `percentile_disc`, which is one of the values.
#[derive(Debug)]
struct Selector {
    converter: RowConverter,
    values: Rows,
    value_type: DataType,
    fraction: f64,
}

impl Accumulator for Selector {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let values = filter(&arguments[0], &is_not_null(&arguments[0])?)?;
        Ok(self.converter.append(&mut self.values, &[values])?)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = self.converter.convert_rows(&self.values)?.remove(0);
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut indexes = Vec::from_iter(0..self.values.num_rows());
        if indexes.is_empty() {
            return ScalarValue::try_from(&self.value_type);
        }
        let rank = ((self.fraction * indexes.len() as f64).ceil() as usize).saturating_sub(1);
        let index = *indexes.select_nth_unstable_by_key(rank, |index| self.values.row(*index)).1;
        ScalarValue::try_from_array(&self.converter.convert_rows([self.values.row(index)])?[0], 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.converter.size() + self.values.size()
    }
}

/// Computes `percentile_cont` of numbers, or of the microseconds of durations.
#[derive(Debug)]
struct Interpolator {
    values: Vec<f64>,
    value_type: DataType,
    fraction: f64,
    is_descending: bool,
}

impl Interpolator {
    fn select_value(&mut self, index: usize) -> f64 {
        let index = if self.is_descending { self.values.len() - 1 - index } else { index };
        *self.values.select_nth_unstable_by(index, f64::total_cmp).1
    }
}

impl Accumulator for Interpolator {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.values.extend(cast(&arguments[0], &DataType::Float64)?.as_primitive::<Float64Type>().iter().flatten());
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
            return ScalarValue::try_from(&self.value_type);
        }
        let rank = self.fraction * (count - 1.0);
        let (lower, upper) = (self.select_value(rank as usize), self.select_value(rank.ceil() as usize));
        let value = lower + (upper - lower) * rank.fract();
        Ok(match self.value_type {
            DataType::Duration(_) => ScalarValue::DurationMicrosecond(Some(value.round_ties_even() as i64)),
            _ => value.into(),
        })
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }
}

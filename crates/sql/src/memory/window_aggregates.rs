//! Charges a window aggregate such as `array_agg`, whose results are quadratic in the size of a partition, and lets it be
//! cancelled between rows.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, WindowFunctionDefinition};

use super::extent::Extent;
use super::ledger::{check_cancellation, update_ledger};
use crate::error::Result;

pub(super) fn charge_window_aggregate(function: &mut WindowFunctionDefinition) {
    if let WindowFunctionDefinition::AggregateUDF(aggregate) = function {
        *aggregate = Arc::new(ChargedAggregate(aggregate.clone()).into());
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ChargedAggregate(Arc<AggregateUDF>);

impl AggregateUDFImpl for ChargedAggregate {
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

    fn return_field(&self, argument_fields: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(argument_fields)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(ChargedAccumulator { inner: self.0.accumulator(arguments)?, added_row_count: 0 }))
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(ChargedAccumulator { inner: self.0.create_sliding_accumulator(arguments)?, added_row_count: 0 }))
    }
}

#[derive(Debug)]
struct ChargedAccumulator {
    inner: Box<dyn Accumulator>,
    /// Since the last result. Each of these rows may get a copy of the next.
    added_row_count: usize,
}

impl Accumulator for ChargedAccumulator {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.added_row_count += values.first().map_or(0, |array| array.len());
        self.inner.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.inner.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.inner.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        check_cancellation()?;
        let (result, copy_count) = (self.inner.evaluate()?, std::mem::take(&mut self.added_row_count).max(1));
        let byte_count = Extent::measure_array(&result.to_array()?).total_bytes;
        update_ledger(|ledger| ledger.window_results.grow(byte_count.saturating_mul(copy_count))).map(|()| result)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn size(&self) -> usize {
        self.inner.size()
    }
}

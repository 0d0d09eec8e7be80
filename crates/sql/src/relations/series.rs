//! `generate_series` of timestamps, which DataFusion takes only in nanoseconds.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::catalog::{TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::ScalarValue;
use datafusion::common::plan_datafusion_err;
use datafusion::functions_table::generate_series::GenerateSeriesFunc;
use datafusion::logical_expr::{Expr, lit};

use crate::error::Result;

pub(crate) const SERIES_FUNCTION_NAME: &str = "generate_series";

#[derive(Debug)]
pub(crate) struct SeriesFunction;

impl TableFunctionImpl for SeriesFunction {
    fn call_with_args(&self, arguments: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        // A series of dates has instants, unless a bound is a local time.
        let is_local = |bound: &Expr| matches!(bound.as_literal(), Some(ScalarValue::TimestampMicrosecond(_, None)));
        let zone = arguments.session().config_options().execution.time_zone.as_deref();
        let zone = zone.filter(|_| !arguments.exprs().iter().any(is_local)).map(Arc::from);
        let convert_bound = |bound: &Expr| match bound.as_literal() {
            Some(date @ ScalarValue::Date32(_)) => {
                date.cast_to(&DataType::Timestamp(TimeUnit::Nanosecond, zone.clone())).map(lit)
            }
            Some(ScalarValue::TimestampMicrosecond(Some(time), zone)) => {
                let time = time
                    .checked_mul(1000)
                    .ok_or_else(|| plan_datafusion_err!("{bound} is out of range for a series"))?;
                Ok(lit(ScalarValue::TimestampNanosecond(Some(time), zone.clone())))
            }
            _ => Ok(bound.clone()),
        };
        let bounds = arguments.exprs().iter().map(convert_bound).collect::<Result<Vec<_>>>()?;
        GenerateSeriesFunc {}.call_with_args(TableFunctionArgs::new(&bounds, arguments.session()))
    }
}

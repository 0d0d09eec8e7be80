//! Where the functions and operators differ from DataFusion's.

pub(crate) mod aggregates;
mod arguments;
pub(crate) mod arithmetic;
pub(crate) mod casts;
pub(crate) mod common_types;
pub(crate) mod compare_items;
pub(crate) mod count_users;
mod date_part;
pub(crate) mod intervals;
pub(crate) mod kernel;
pub(crate) mod labels;
pub(crate) mod optimizer_guards;
mod ordered_item;
mod percentiles;
mod regexp_match;
pub(crate) mod rewrite;
mod rounding;
pub(crate) mod text;
mod tie_key;
pub(crate) mod time;

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};

use crate::POSTGRES_VERSION;
use crate::error::Result;
use crate::memory::functions::FunctionCharges;

/// Each allocates as much memory as an argument says, outside any budget. The table functions of these names stay.
const UNBOUNDED_FUNCTIONS: [&str; 4] = ["array_repeat", "array_resize", "range", "generate_series"];

pub(crate) fn install_functions(state: SessionState) -> Result<SessionState> {
    let mut builder = SessionStateBuilder::new_from_existing(state)
        .with_analyzer_rule(Arc::new(arithmetic::OverflowChecks))
        .with_analyzer_rule(Arc::new(casts::CastRules))
        .with_analyzer_rule(Arc::new(FunctionCharges));
    builder.expr_planners().get_or_insert_default().insert(0, Arc::new(arithmetic::OperandTypes));
    builder.expr_planners().get_or_insert_default().insert(0, Arc::new(common_types::CommonTypes));
    let mut state = builder.build();
    let version = format!("PostgreSQL {POSTGRES_VERSION} (userseq {})", env!("CARGO_PKG_VERSION"));
    let get_version = Arc::new(move |_: &[ColumnarValue]| Ok(ColumnarValue::Scalar(version.as_str().into())));
    state.register_udf(create_udf("version", Vec::new(), DataType::Utf8, Volatility::Immutable, get_version).into())?;
    state.register_udf(time::create_time_zone_function("UTC".into()).into())?;
    state.register_udf(time::create_round_timestamp_function().into())?;
    state.register_udf(date_part::create_date_part().into())?;
    for function in arithmetic::list_widening_functions().into_iter().chain(arguments::list_argument_functions()) {
        state.register_udf(function.into())?;
    }
    state.register_udf(regexp_match::create_regexp_match().into())?;
    state.register_udf(labels::create_label_function().into())?;
    for function in compare_items::list_item_functions() {
        state.register_udf(function.into())?;
    }
    state.register_udf(tie_key::create_tie_key().into())?;
    for is_continuous in [false, true] {
        state.register_udaf(percentiles::create_percentile(is_continuous).into())?;
    }
    for name in UNBOUNDED_FUNCTIONS {
        state.deregister_udf(name)?;
    }
    Ok(state)
}

//! `ANY`, `ALL` and `@>` of computed arrays, with SQL's logic of nulls. DataFusion ignores a null item, or matches it.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, BooleanArray, DynComparator, ListArray, make_comparator};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{ScalarValue, not_impl_err, plan_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::type_coercion::binary::comparison_coercion;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

use super::common_types::find_operator_type;
use super::rounding::replace_negative_zeros;
use crate::error::Result;
use crate::memory::ledger::check_cancellation;

/// `compare_items(value, array, operator)` is `value operator ANY (array)`. The operator is a quoted constant.
pub(crate) const COMPARE_ITEMS_FUNCTION_NAME: &str = "compare_items";

/// `contains_items(array, subset)` is `array @> subset`, which ignores their dimensions.
pub(crate) const CONTAINS_ITEMS_FUNCTION_NAME: &str = "contains_items";

pub(super) fn list_item_functions() -> [ScalarUDF; 2] {
    [create_compare_items(false), ContainsItems(Signature::user_defined(Volatility::Immutable)).into()]
}

/// With `is_in_list`, the array has the items of `IN`, which may be arrays. `ANY` would compare their elements.
pub(crate) fn create_compare_items(is_in_list: bool) -> ScalarUDF {
    CompareItems { is_in_list, signature: Signature::user_defined(Volatility::Immutable) }.into()
}

fn find_item_type(array_type: &DataType) -> Result<&DataType> {
    match array_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => Ok(item.data_type()),
        DataType::Null => Ok(array_type),
        _ => plan_err!("expected an array, found {array_type}"),
    }
}

fn find_comparison_type(left: &DataType, right: &DataType) -> Result<DataType> {
    match find_operator_type(&[left.clone(), right.clone()]).or_else(|| comparison_coercion(left, right)) {
        Some(DataType::Interval(_)) => not_impl_err!("a computed list of intervals; compare extract(epoch FROM ...)"),
        Some(DataType::Null) => Ok(DataType::Boolean),
        Some(common_type) => Ok(common_type),
        None => plan_err!("cannot compare {left} with {right}"),
    }
}

fn create_comparator(left: &dyn Array, right: &dyn Array) -> Result<DynComparator> {
    Ok(make_comparator(&replace_negative_zeros(left), &replace_negative_zeros(right), SortOptions::default())?)
}

/// Returns the type of the innermost items of `array_type`, and its number of dimensions.
fn find_element_type(array_type: &DataType) -> Result<(&DataType, usize)> {
    match find_item_type(array_type)? {
        item_type @ DataType::List(_) => find_element_type(item_type).map(|(it, count)| (it, count + 1)),
        item_type => Ok((item_type, 1)),
    }
}

/// Returns the indexes of the innermost items in `row` of `arrays`, unless that is null.
fn find_elements(mut arrays: &ListArray, row: usize) -> Option<Range<usize>> {
    let mut indexes = find_items(arrays, row)?;
    while let Some(items) = arrays.values().as_list_opt::<i32>() {
        indexes = items.value_offsets()[indexes.start] as usize..items.value_offsets()[indexes.end] as usize;
        arrays = items;
    }
    Some(indexes)
}

fn get_elements(arrays: &ListArray) -> &dyn Array {
    arrays.values().as_list_opt::<i32>().map_or(arrays.values().as_ref(), get_elements)
}

/// Returns the indexes of the items in `row` of `arrays`, unless that is null. A constant has one row, and is not repeated.
fn find_items(arrays: &ListArray, row: usize) -> Option<Range<usize>> {
    let (row, offsets) = (row.min(arrays.len() - 1), arrays.value_offsets());
    arrays.is_valid(row).then(|| offsets[row] as usize..offsets[row + 1] as usize)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CompareItems {
    is_in_list: bool,
    signature: Signature,
}

impl ScalarUDFImpl for CompareItems {
    fn name(&self) -> &str {
        COMPARE_ITEMS_FUNCTION_NAME
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let [value_type, array_type, _] = types else { return plan_err!("expected 3 arguments") };
        let common_type = find_comparison_type(value_type, find_item_type(array_type)?)?;
        if common_type.is_nested() && !self.is_in_list {
            return not_impl_err!("a computed list of arrays or rows; use = with OR");
        }
        Ok(vec![common_type.clone(), DataType::new_list(common_type, true), DataType::Utf8])
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    /// `IN` needs one lookup for each row, and lets a scan skip users and event types.
    fn simplify(&self, mut arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        if let Some(ScalarValue::List(array)) = arguments[1].as_literal()
            && arguments[2] == lit("=")
            && let Some(Some(items)) = array.iter().next()
            && !items.is_empty()
            && items.null_count() == 0
        {
            let items = (0..items.len()).map(|index| ScalarValue::try_from_array(&items, index).map(lit));
            let items = items.collect::<Result<_>>()?;
            return Ok(ExprSimplifyResult::Simplified(arguments.swap_remove(0).in_list(items, false)));
        }
        Ok(ExprSimplifyResult::Original(arguments))
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let operator = match &arguments.args[2] {
            ColumnarValue::Scalar(operator) => operator.try_as_str().flatten(),
            ColumnarValue::Array(_) => None,
        };
        let is_match = match operator {
            Some("=") => Ordering::is_eq,
            Some("<>") => Ordering::is_ne,
            Some("<") => Ordering::is_lt,
            Some("<=") => Ordering::is_le,
            Some(">") => Ordering::is_gt,
            Some(">=") => Ordering::is_ge,
            _ => return plan_err!("the operator of {COMPARE_ITEMS_FUNCTION_NAME} must be a constant comparison"),
        };
        let (values, arrays) = (arguments.args[0].to_array(1)?, arguments.args[1].to_array(1)?);
        let (arrays, items) = (arrays.as_list::<i32>(), arrays.as_list::<i32>().values());
        let compare = create_comparator(&values, items)?;
        let compare_row = |row: usize| {
            check_cancellation()?;
            let Some(item_indexes) = find_items(arrays, row) else { return Ok(None) };
            let (value_index, mut result) = (row.min(values.len() - 1), Some(false));
            for item_index in item_indexes {
                if values.is_null(value_index) || items.is_null(item_index) {
                    result = None;
                } else if is_match(compare(value_index, item_index)) {
                    return Ok(Some(true));
                }
            }
            Ok(result)
        };
        let results = (0..arguments.number_rows).map(compare_row).collect::<Result<BooleanArray>>()?;
        Ok(ColumnarValue::Array(Arc::new(results)))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct ContainsItems(Signature);

impl ScalarUDFImpl for ContainsItems {
    fn name(&self) -> &str {
        CONTAINS_ITEMS_FUNCTION_NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let [array_type, subset_type] = types else { return plan_err!("expected 2 arguments") };
        let (array, subset) = (find_element_type(array_type)?, find_element_type(subset_type)?);
        let common_type = find_comparison_type(array.0, subset.0)?;
        let nest_type =
            |count| (0..count).fold(common_type.clone(), |item_type, _| DataType::new_list(item_type, true));
        Ok(vec![nest_type(array.1), nest_type(subset.1)])
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (arrays, subsets) = (arguments.args[0].to_array(1)?, arguments.args[1].to_array(1)?);
        let (arrays, subsets) = (arrays.as_list::<i32>(), subsets.as_list::<i32>());
        let subset_elements = get_elements(subsets);
        let compare = create_comparator(subset_elements, get_elements(arrays))?;
        let test_row = |row: usize| {
            let Some((item_indexes, subset_indexes)) = find_elements(arrays, row).zip(find_elements(subsets, row))
            else {
                return Ok(None);
            };
            for index in subset_indexes {
                check_cancellation()?;
                if subset_elements.is_null(index) || !item_indexes.clone().any(|other| compare(index, other).is_eq()) {
                    return Ok(Some(false));
                }
            }
            Ok(Some(true))
        };
        let results = (0..arguments.number_rows).map(test_row).collect::<Result<BooleanArray>>()?;
        Ok(ColumnarValue::Array(Arc::new(results)))
    }
}

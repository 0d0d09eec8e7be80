//! The aggregate `nth_value`, which stands for `(array_agg(... ORDER BY ...))[n]`. DataFusion's needs all its input sorted.
//!
//! Invariant: tied rows keep the order of their arrival, so several calls with one `ORDER BY` agree on it.

use std::cmp::Ordering;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::{LexicographicalComparator, SortColumn, SortOptions};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::common::utils::compare_rows;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};

use crate::error::Result;

const FUNCTION_NAME: &str = "nth_value";

/// Returns the replacement for the function of `call`, if that is an ordered `nth_value` of a positive constant.
pub(super) fn create_ordered_item(call: &AggregateFunction) -> Option<AggregateUDF> {
    let &ScalarValue::Int64(Some(position @ 1..)) = call.params.args.get(1)?.as_literal()? else { return None };
    let is_supported = call.func.name() == FUNCTION_NAME && !call.params.order_by.is_empty();
    is_supported.then(|| OrderedItem { position: position as usize, signature: call.func.signature().clone() }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OrderedItem {
    /// It counts from 1.
    position: usize,
    signature: Signature,
}

impl AggregateUDFImpl for OrderedItem {
    fn name(&self) -> &str {
        FUNCTION_NAME
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    /// One list of the values, and one for each sort key.
    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let create_field = |(index, item): (usize, &FieldRef)| {
            let item = Field::new_list_field(item.data_type().clone(), true);
            Field::new_list(format!("{}[{index}]", arguments.name), item, true).into()
        };
        Ok(arguments.input_fields[..1].iter().chain(arguments.ordering_fields).enumerate().map(create_field).collect())
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let expressions = arguments.exprs[..1].iter().chain(arguments.order_bys.iter().map(|key| &key.expr));
        Ok(Box::new(FirstRows {
            position: self.position,
            column_types: expressions.map(|it| it.data_type(arguments.schema)).collect::<Result<_>>()?,
            sort_options: arguments.order_bys.iter().map(|key| key.options).collect(),
            rows: Vec::new(),
            row_bytes: 0,
        }))
    }
}

/// Keeps the first `position` rows in the order of their keys, and between batches at most as many others.
#[derive(Debug)]
struct FirstRows {
    position: usize,
    column_types: Vec<DataType>,
    sort_options: Vec<SortOptions>,
    /// Each has a value, followed by its keys.
    rows: Vec<Vec<ScalarValue>>,
    row_bytes: usize,
}

impl FirstRows {
    fn add_rows(&mut self, values: &ArrayRef, keys: &[ArrayRef]) -> Result<()> {
        let mut indexes = Vec::from_iter(0..values.len());
        if indexes.len() > self.position {
            let columns = keys.iter().zip(&self.sort_options);
            let columns = columns.map(|(key, options)| SortColumn { values: key.clone(), options: Some(*options) });
            let comparator = LexicographicalComparator::try_new(&Vec::from_iter(columns))?;
            indexes.select_nth_unstable_by(self.position, |left, right| {
                comparator.compare(*left, *right).then(left.cmp(right))
            });
            indexes.truncate(self.position);
            indexes.sort_unstable();
        }
        for index in indexes {
            // A compacted value does not keep the buffers of its batch.
            let read_value = |column: &ArrayRef| ScalarValue::try_from_array(column, index).map(ScalarValue::compacted);
            let row = [values].into_iter().chain(keys).map(read_value).collect::<Result<Vec<_>>>()?;
            self.row_bytes += ScalarValue::size_of_vec(&row);
            self.rows.push(row);
        }
        if self.rows.len() / 2 > self.position { self.sort_rows() } else { Ok(()) }
    }

    /// Also drops the rows after the first `position`.
    fn sort_rows(&mut self) -> Result<()> {
        let mut outcome = Ok(());
        self.rows.sort_by(|left, right| {
            compare_rows(&left[1..], &right[1..], &self.sort_options).unwrap_or_else(|error| {
                outcome = Err(error);
                Ordering::Equal
            })
        });
        self.rows.truncate(self.position);
        self.row_bytes = self.rows.iter().map(ScalarValue::size_of_vec).sum();
        outcome
    }
}

impl Accumulator for FirstRows {
    /// The `arguments` are the values, the position and the keys.
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        self.add_rows(&arguments[0], &arguments[2..])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        (0..states[0].len()).try_for_each(|index| {
            let columns = Vec::from_iter(states.iter().map(|lists| lists.as_list::<i32>().value(index)));
            self.add_rows(&columns[0], &columns[1..])
        })
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.sort_rows()?;
        let create_list = |(index, item_type)| {
            let items = Vec::from_iter(self.rows.iter().map(|row: &Vec<ScalarValue>| ScalarValue::clone(&row[index])));
            ScalarValue::List(ScalarValue::new_list_nullable(&items, item_type))
        };
        Ok(self.column_types.iter().enumerate().map(create_list).collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.sort_rows()?;
        self.rows.get(self.position - 1).map_or_else(|| (&self.column_types[0]).try_into(), |row| Ok(row[0].clone()))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.column_types[..]) + self.row_bytes
    }
}

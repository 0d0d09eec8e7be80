//! `tie_key(event_id, properties...)`, whose bytes order the events that share a user, a timestamp and a type.

use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, BinaryViewArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

use crate::error::Result;

pub(super) fn create_tie_key() -> ScalarUDF {
    TieKey(Signature::variadic_any(Volatility::Immutable)).into()
}

/// Events without an id come first, by their non-null properties. Then shorter ids precede longer ones.
#[derive(Debug, PartialEq, Eq, Hash)]
struct TieKey(Signature);

impl ScalarUDFImpl for TieKey {
    fn name(&self) -> &str {
        "tie_key"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::BinaryView)
    }

    fn invoke_with_args(&self, mut arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        arguments.args[0] = arguments.args[0].cast_to(&DataType::Utf8View, None)?;
        let mut properties = ColumnarValue::values_to_arrays(&arguments.args)?;
        let ids = properties.remove(0);
        let encode_id = |id: &str| [&[1][..], &(id.len() as u32).to_be_bytes(), id.as_bytes()].concat();
        let mut keys = Vec::from_iter(ids.as_string_view().iter().map(|id| id.map_or(vec![0], encode_id)));
        for (property, index) in properties.iter().zip(0u32..).filter(|_| ids.null_count() > 0) {
            let converter = RowConverter::new(vec![SortField::new(property.data_type().clone())])?;
            let values = converter.convert_columns(std::slice::from_ref(property))?;
            for row in (0..ids.len()).filter(|&row| ids.is_null(row) && property.is_valid(row)) {
                keys[row].extend(index.to_be_bytes().iter().chain(values.row(row).as_ref()));
            }
        }
        Ok(ColumnarValue::Array(Arc::new(BinaryViewArray::from_iter_values(keys))))
    }
}

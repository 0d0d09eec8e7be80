//! A function that gives an expression a name of its own while a statement is planned, and is removed afterwards.
//!
//! DataFusion identifies aggregates, windows and keys by names that omit casts, parentheses and the bodies of subqueries.

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use crate::error::Result;

pub(crate) const LABEL_FUNCTION_NAME: &str = "label_expression";

pub(super) fn create_label_function() -> ScalarUDF {
    Label(Signature::variadic_any(Volatility::Immutable)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Label(Signature);

impl ScalarUDFImpl for Label {
    fn name(&self) -> &str {
        LABEL_FUNCTION_NAME
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(String::from_iter(arguments.iter().map(|argument| format!("({argument})"))))
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(arguments.arg_fields[0].clone())
    }

    fn invoke_with_args(&self, mut arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(arguments.args.remove(0))
    }
}

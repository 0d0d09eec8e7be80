//! Functions that wrap an argument which DataFusion would read otherwise than PostgreSQL.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::{ScalarValue, exec_err};
use datafusion::logical_expr::{ColumnarValue, Expr, ScalarUDF, cast};

use super::kernel::create_kernel;

pub(super) fn list_argument_functions() -> [ScalarUDF; 3] {
    [
        create_clamp_to_zero(),
        create_kernel("check_logarithm", vec![DataType::Float64], DataType::Float64, |arguments| {
            let numbers = arguments[0].to_array(1)?;
            match numbers.as_primitive::<Float64Type>().iter().flatten().find(|number| *number <= 0.0) {
                Some(number) => exec_err!("cannot take the logarithm of {number}"),
                None => Ok(arguments[0].clone()),
            }
        }),
        create_kernel("translate_replacement", vec![DataType::Utf8View], DataType::Utf8View, |arguments| {
            let texts = arguments[0].to_array(1)?;
            let replacements = texts.as_string_view().iter().map(|text| text.map(translate_replacement));
            Ok(ColumnarValue::Array(Arc::new(StringViewArray::from_iter(replacements))))
        }),
    ]
}

/// A negative subscript would count from the end, and a negative length of `lpad` would wrap.
fn create_clamp_to_zero() -> ScalarUDF {
    create_kernel("clamp_to_zero", vec![DataType::Int64], DataType::Int64, |arguments| {
        let numbers = arguments[0].to_array(1)?;
        let numbers = numbers.as_primitive::<Int64Type>().unary::<_, Int64Type>(|number| number.max(0));
        Ok(ColumnarValue::Array(Arc::new(numbers)))
    })
}

/// Casts `subscript` to an integer, and replaces it by 0 where it is negative.
pub(super) fn clamp_subscript(subscript: &mut Expr) {
    if !matches!(subscript.as_literal(), Some(ScalarValue::Int64(Some(0..)))) {
        *subscript = create_clamp_to_zero().call(vec![cast(std::mem::take(subscript), DataType::Int64)]);
    }
}

/// Converts the replacement of PostgreSQL's `regexp_replace` to the syntax of the `regex` crate.
fn translate_replacement(text: &str) -> String {
    let (mut replacement, mut characters) = (String::new(), text.chars().peekable());
    while let Some(character) = characters.next() {
        match character {
            '$' => replacement.push_str("$$"),
            '\\' => match characters.next_if(|next| matches!(next, '&' | '1'..='9' | '\\')) {
                Some('&') => replacement.push_str("${0}"),
                Some(digit @ '1'..='9') => replacement.extend(['$', '{', digit, '}']),
                // DataFusion takes a backslash before a digit for a reference, so an absent group separates them.
                _ => replacement.push_str(r"\${-}"),
            },
            _ => replacement.push(character),
        }
    }
    replacement
}

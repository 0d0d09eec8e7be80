//! Applies the length or precision in the type of a cast, which DataFusion ignores or truncates to.
//!
//! `functions::casts::TypeNames` refuses the modifiers that remain, such as those of an array's items.

use datafusion::sql::sqlparser::ast::{CharacterLength, DataType, Expr, TypedString, Value};

use super::dialect::create_call;
use crate::functions::time::ROUND_TIMESTAMP_FUNCTION_NAME;

/// Replaces a cast to `varchar(n)` or `timestamp(p)` by one without the modifier, and a function that applies it.
pub(super) fn apply_type_modifier(expression: &mut Expr) {
    let (Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. })) = expression else { return };
    let (plain_type, function_name, modifier) = match &*data_type {
        DataType::Varchar(Some(CharacterLength::IntegerLength { length: length @ 1.., .. }))
        | DataType::CharacterVarying(Some(CharacterLength::IntegerLength { length: length @ 1.., .. })) => {
            (DataType::Text, "left", *length)
        }
        DataType::Timestamp(Some(precision), zone) => {
            (DataType::Timestamp(None, *zone), ROUND_TIMESTAMP_FUNCTION_NAME, *precision)
        }
        _ => return,
    };
    *data_type = plain_type;
    let modifier = Expr::value(Value::Number(modifier.to_string(), false));
    *expression = create_call(function_name, [expression.clone(), modifier]);
}

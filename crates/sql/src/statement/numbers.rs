//! Removes the positive exponent from a number. DataFusion would give `1e3` a negative scale, which its arithmetic mishandles.

use datafusion::sql::sqlparser::ast::{Expr, Value, ValueWithSpan};

use super::calls::fill_template;

const MAX_DIGIT_COUNT: usize = 38;

/// A number with more digits than a decimal has becomes a float.
pub(super) fn expand_exponent(expression: &mut Expr) {
    let Expr::Value(ValueWithSpan { value: Value::Number(text, _), .. }) = expression else { return };
    let Some((mantissa, exponent)) = text.split_once(['e', 'E']) else { return };
    let (integer_part, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let Some(zero_count @ 1..) = exponent.parse::<usize>().ok().and_then(|it| it.checked_sub(fraction.len())) else {
        return;
    };
    if zero_count.saturating_add(integer_part.len() + fraction.len()) <= MAX_DIGIT_COUNT {
        // Without the point, it would be an integer.
        *text = format!("{integer_part}{fraction}{}.", "0".repeat(zero_count));
    } else {
        *expression = fill_template("$1::float8", &[Expr::value(Value::SingleQuotedString(text.clone()))]);
    }
}

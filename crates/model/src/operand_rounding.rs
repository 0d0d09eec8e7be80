//! The meaning of an operand of a condition that has more than the 12 places of a stored decimal.

use serde::{Deserialize, Serialize};

use crate::Amount;

/// A committed deletion keeps the rounding of its release, so that a replay deletes the same events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OperandRounding {
    /// It is rounded like a loaded value. Release 0.3.0.
    Nearest,
    /// Like `Nearest`, but a bound that rounds to zero keeps its sign. Releases 0.4.0 and 0.5.0, which did not record it.
    #[default]
    KeepSign,
    /// Like `KeepSign`, but exact for an `integer`, whose values were never rounded.
    Exact,
    /// Like `Exact`, but an error wherever that would round.
    Refuse,
}

/// Returns the sign of the number `text` minus its value at 12 places, or 0 if it is no number.
pub(crate) fn find_rounding_sign(text: &str) -> i8 {
    let Some((_, true)) = crate::decimal::parse_and_round(text, Amount::PLACE_COUNT) else { return 0 };
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let whole = whole.trim_start_matches('-');
    let kept_count = whole.len() as i64 + exponent.parse::<i64>().unwrap_or(0) + i64::from(Amount::PLACE_COUNT);
    let dropped_digit =
        usize::try_from(kept_count).ok().and_then(|index| whole.bytes().chain(fraction.bytes()).nth(index));
    if (dropped_digit >= Some(b'5')) == text.starts_with('-') { 1 } else { -1 }
}

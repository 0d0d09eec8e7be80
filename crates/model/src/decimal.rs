//! Exact decimal numbers: property values in millionths, and the wider amounts of results.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

/// A `decimal` property is stored as its value times this scale.
pub const DECIMAL_SCALE: i64 = 1_000_000;
const DECIMAL_PLACES: u32 = 6;
const AMOUNT_PLACES: u32 = 9;

/// Parses a number in plain or exponent notation into millionths, rounding half away from zero.
pub fn parse_decimal(text: &str) -> Option<i64> {
    parse_fixed_point(text, DECIMAL_PLACES)?.try_into().ok()
}

/// Rounds a float to millionths, with the same result as [`parse_decimal`] on its shortest spelling.
pub fn round_to_decimal(value: f64) -> Option<i64> {
    let scaled = value * DECIMAL_SCALE as f64;
    let rounded = scaled.round();
    // The product's rounding error cannot change the result unless it is large or close to a tie.
    if scaled.abs() < 1e14 && (scaled - rounded).abs() < 0.4 {
        Some(rounded as i64)
    } else {
        parse_decimal(&format!("{value:e}"))
    }
}

/// Formats millionths without trailing zeros.
pub fn format_decimal(millionths: i64) -> String {
    Amount::from_millionths(millionths.into()).to_string()
}

/// Parses a number in plain or exponent notation into units of `10^-place_count`, rounding half away from zero.
pub fn parse_fixed_point(text: &str, place_count: u32) -> Option<i128> {
    let (mantissa, exponent) = match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, i64::from(exponent.parse::<i16>().ok()?)),
        None => (text, 0),
    };
    let unsigned = mantissa.strip_prefix(['-', '+']).unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    if whole.is_empty() && fraction.is_empty() {
        return None;
    }
    let mut remaining_digits = whole.len() as i64 + exponent + i64::from(place_count);
    let mut magnitude = 0i128;
    for byte in whole.bytes().chain(fraction.bytes()) {
        let digit = i128::from(char::from(byte).to_digit(10)?);
        if remaining_digits > 0 {
            magnitude = magnitude.checked_mul(10)?.checked_add(digit)?;
        } else if remaining_digits == 0 && digit >= 5 {
            magnitude = magnitude.checked_add(1)?;
        }
        remaining_digits -= 1;
    }
    if remaining_digits > 0 && magnitude != 0 {
        magnitude = magnitude.checked_mul(10i128.checked_pow(remaining_digits.try_into().ok()?)?)?;
    }
    Some(if mantissa.starts_with('-') { -magnitude } else { magnitude })
}

/// A sum or a credit in a result, in billionths. It is written as an exact JSON number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = f64, description = "An exact decimal number."))]
pub struct Amount(pub i128);

impl Amount {
    /// Billionths in one unit.
    pub const SCALE: i128 = 10i128.pow(AMOUNT_PLACES);

    /// Converts a whole number.
    pub fn from_integer(value: i128) -> Self {
        Self(value * Self::SCALE)
    }

    /// Converts a sum of `decimal` property values.
    pub fn from_millionths(millionths: i128) -> Self {
        Self(millionths * (Self::SCALE / i128::from(DECIMAL_SCALE)))
    }

    /// Rounds a float to nine places.
    pub fn from_f64(value: f64) -> Self {
        Self((value * Self::SCALE as f64).round() as i128)
    }

    /// Returns the nearest float.
    pub fn to_f64(self) -> f64 {
        self.0 as f64 / Self::SCALE as f64
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.0 < 0 { "-" } else { "" };
        let (whole, fraction) = (self.0.abs() / Self::SCALE, self.0.abs() % Self::SCALE);
        let text = format!("{sign}{whole}.{fraction:09}");
        formatter.pad(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        RawValue::from_string(self.to_string()).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let raw = Box::<RawValue>::deserialize(deserializer)?;
        parse_fixed_point(raw.get(), AMOUNT_PLACES)
            .map(Self)
            .ok_or_else(|| serde::de::Error::custom(format!("expected a number, found {raw}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_rounds_decimals() {
        let cases = [("1", 1_000_000), ("-.5", -500_000), ("2.5e2", 250_000_000), ("0.0000005", 1), ("4e-7", 0)];
        for (text, expected) in cases {
            assert_eq!(parse_decimal(text), Some(expected), "{text}");
        }
        for text in ["", ".", "-", "1,5", "1e", "NaN", "1e13", "1.2.3", "1.0000000x"] {
            assert_eq!(parse_decimal(text), None, "{text}");
        }
    }

    #[test]
    fn floats_round_like_their_spelling() {
        for value in [0.1, 19.99, 1.0000005, -2.0000015, 123456789012.345, 5e-7, 1e13, f64::NAN] {
            assert_eq!(round_to_decimal(value), parse_decimal(&value.to_string()), "{value}");
        }
    }

    #[test]
    fn amounts_round_trip_as_exact_json_numbers() {
        for text in ["0", "100", "-0.25", "123456789012345678901.000000001"] {
            let amount: Amount = serde_json::from_str(text).unwrap();
            assert_eq!(serde_json::to_string(&amount).unwrap(), text);
        }
    }
}

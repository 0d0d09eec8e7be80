//! Exact decimal numbers of up to 12 places, and the form in which columns store them.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

/// Millionths in one unit.
pub const DECIMAL_SCALE: i64 = 1_000_000;
const TRILLIONTHS_PER_MILLIONTH: i64 = 1_000_000;

/// A `decimal` as a column stores it. Nearly every column needs only `value`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoredDecimal {
    /// The number in millionths, rounded half away from zero; or the number itself if `extension` is [`Self::WHOLE`].
    pub value: i64,
    /// 0 if `value` is exact, [`Self::WHOLE`], or else 1 plus the zigzag encoding of the remainder in trillionths.
    pub extension: u32,
}

impl StoredDecimal {
    /// The `extension` of an integer that has too many millionths for 64 bits. It lets every `integer` widen.
    pub const WHOLE: u32 = 1;
    /// The largest valid `extension`.
    pub const MAX_EXTENSION: u32 = 1 + TRILLIONTHS_PER_MILLIONTH as u32;

    /// Converts a number of up to six places.
    #[inline]
    pub fn from_millionths(value: i64) -> Self {
        Self { value, extension: 0 }
    }

    /// Converts a value of an `integer` property.
    #[inline]
    pub fn from_integer(value: i64) -> Self {
        value.checked_mul(DECIMAL_SCALE).map_or(Self { value, extension: Self::WHOLE }, Self::from_millionths)
    }

    /// Returns `None` unless `amount` is within about ±9.2e12 or is a 64-bit integer.
    #[inline]
    pub fn from_amount(amount: Amount) -> Option<Self> {
        // A division of 128 bits is a library call.
        let (quotient, remainder) = match i64::try_from(amount.0) {
            Ok(trillionths) => (trillionths / TRILLIONTHS_PER_MILLIONTH, trillionths % TRILLIONTHS_PER_MILLIONTH),
            Err(_) => match i64::try_from(amount.0 / i128::from(TRILLIONTHS_PER_MILLIONTH)) {
                Ok(quotient) => (quotient, (amount.0 % i128::from(TRILLIONTHS_PER_MILLIONTH)) as i64),
                Err(_) => return amount.to_integer().map(Self::from_integer),
            },
        };
        let carry = remainder / (TRILLIONTHS_PER_MILLIONTH / 2);
        let remainder = remainder - carry * TRILLIONTHS_PER_MILLIONTH;
        let zigzag = ((remainder << 1) ^ (remainder >> 63)) as u32;
        Some(Self { value: quotient.checked_add(carry)?, extension: zigzag + u32::from(zigzag != 0) })
    }

    /// Returns the number rounded to millionths.
    #[inline]
    pub fn to_millionths(self) -> i128 {
        i128::from(self.value) * i128::from(if self.extension == Self::WHOLE { DECIMAL_SCALE } else { 1 })
    }

    /// Returns the exact number.
    #[inline]
    pub fn to_amount(self) -> Amount {
        let zigzag = i64::from(self.extension.saturating_sub(1));
        Amount(Amount::from_millionths(self.to_millionths()).0 + i128::from((zigzag >> 1) ^ -(zigzag & 1)))
    }
}

/// How the decimals of events without an `event_id` are compared. See [`PrecisionMap`](crate::PrecisionMap).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum IdentityPrecision {
    /// To six places, beside the events of releases before 0.4.0. Release 0.2.0 stored no more, so the rows of a reloaded
    /// file must match their rounded copies.
    Rounded,
    /// To all places.
    #[default]
    Exact,
}

impl IdentityPrecision {
    /// Returns `decimal` at this precision, in trillionths.
    #[inline]
    pub fn to_key(self, decimal: StoredDecimal) -> i128 {
        match self {
            Self::Rounded => Amount::from_millionths(decimal.to_millionths()).0,
            Self::Exact => decimal.to_amount().0,
        }
    }
}

/// Parses a number in plain or exponent notation into units of `10^-place_count`, rounding half away from zero.
pub fn parse_fixed_point(text: &str, place_count: u32) -> Option<i128> {
    parse_and_round(text, place_count).map(|(number, _)| number)
}

/// Like [`parse_fixed_point`], and returns whether rounding changed the number.
pub fn parse_and_round(text: &str, place_count: u32) -> Option<(i128, bool)> {
    if let Some(number) = parse_short_number(text, place_count) {
        return Some((number, false));
    }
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
    let (mut magnitude, mut is_rounded) = (0i128, false);
    for byte in whole.bytes().chain(fraction.bytes()) {
        let digit = i128::from(char::from(byte).to_digit(10)?);
        if remaining_digits > 0 {
            magnitude = magnitude.checked_mul(10)?.checked_add(digit)?;
        } else {
            magnitude = magnitude.checked_add((remaining_digits == 0 && digit >= 5).into())?;
            is_rounded |= digit != 0;
        }
        remaining_digits -= 1;
    }
    if remaining_digits > 0 && magnitude != 0 {
        magnitude = magnitude.checked_mul(10i128.checked_pow(remaining_digits.try_into().ok()?)?)?;
    }
    Some((if mantissa.starts_with('-') { -magnitude } else { magnitude }, is_rounded))
}

/// The common case of [`parse_and_round`], in 64 bits: no sign or exponent, at most 19 digits, and nothing to round.
#[inline]
fn parse_short_number(text: &str, place_count: u32) -> Option<i128> {
    let (mut digits, mut fraction_length) = (0_u64, None);
    for (index, byte) in text.bytes().enumerate() {
        match byte {
            b'0'..=b'9' if index < 19 => digits = digits * 10 + u64::from(byte - b'0'),
            b'.' if index > 0 && fraction_length.is_none() => fraction_length = Some((text.len() - index - 1) as u32),
            _ => return None,
        }
    }
    let factor = 10_i64.checked_pow(place_count.checked_sub(fraction_length.unwrap_or(0))?)?;
    (!text.is_empty()).then(|| i128::from(digits) * i128::from(factor))
}

/// A decimal value, a sum or a credit, in trillionths. It is written as an exact JSON number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = f64, description = "An exact decimal number."))]
pub struct Amount(pub i128);

impl Amount {
    /// The number of decimal places.
    pub const PLACE_COUNT: u32 = 12;
    /// Trillionths in one unit.
    pub const SCALE: i128 = 10i128.pow(Self::PLACE_COUNT);

    /// Parses a number in plain or exponent notation, rounding half away from zero.
    pub fn parse(text: &str) -> Option<Self> {
        parse_fixed_point(text, Self::PLACE_COUNT).map(Self)
    }

    /// Converts a whole number.
    pub fn from_integer(value: i128) -> Self {
        Self(value * Self::SCALE)
    }

    /// Converts a number of six places.
    #[inline]
    pub fn from_millionths(millionths: i128) -> Self {
        Self(millionths * (Self::SCALE / i128::from(DECIMAL_SCALE)))
    }

    /// Converts a number of nine places, the precision of means and of fractional credit.
    pub fn from_billionths(billionths: i128) -> Self {
        Self(billionths * 1000)
    }

    /// Returns the number if it is whole and fits 64 bits.
    pub fn to_integer(self) -> Option<i64> {
        (self.0 % Self::SCALE == 0).then(|| (self.0 / Self::SCALE).try_into().ok())?
    }

    /// Rounds a float to 12 places.
    pub fn from_f64(value: f64) -> Self {
        Self((value * Self::SCALE as f64).round() as i128)
    }

    /// Returns the nearest float.
    pub fn to_f64(self) -> f64 {
        self.0 as f64 / Self::SCALE as f64
    }
}

impl Amount {
    /// Writes the shortest exact form into `buffer`, which has room for the sign, the point and the digits of any amount.
    fn spell(self, buffer: &mut [u8; 48]) -> &str {
        const POINT: usize = 35;
        let (magnitude, scale) = (self.0.unsigned_abs(), Self::SCALE as u128);
        let (mut whole, mut fraction) = (magnitude / scale, (magnitude % scale) as u64);
        let (mut start, mut end) = (POINT, POINT);
        for index in (POINT + 1..if fraction == 0 { 0 } else { buffer.len() }).rev() {
            end = end.max(if fraction.is_multiple_of(10) { 0 } else { index + 1 });
            (buffer[index], fraction) = (b'0' + (fraction % 10) as u8, fraction / 10);
        }
        buffer[POINT] = b'.';
        while whole > 0 || start == POINT {
            start -= 1;
            (buffer[start], whole) = (b'0' + (whole % 10) as u8, whole / 10);
        }
        buffer[start - 1] = b'-';
        str::from_utf8(&buffer[start - usize::from(self.0 < 0)..end]).expect("the digits are ASCII")
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.spell(&mut [0; _]))
    }
}

impl Serialize for Amount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        RawValue::from_string(self.spell(&mut [0; _]).to_owned())
            .map_err(serde::ser::Error::custom)?
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let raw = Box::<RawValue>::deserialize(deserializer)?;
        Self::parse(raw.get()).ok_or_else(|| serde::de::Error::custom(format!("expected a number, found {raw}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_spelled_in_their_shortest_form() {
        for text in ["0", "-1", "100", "0.000000000001", "-0.5", "10.05", "1234567.123456789012"] {
            assert_eq!(Amount::parse(text).unwrap().to_string(), text);
        }
        assert_eq!(Amount(i128::MIN).to_string(), "-170141183460469231731687303.715884105728");
    }

    #[test]
    fn parses_and_rounds_decimals() {
        let cases = [
            ("1", 1_000_000, false),
            ("-.5", -500_000, false),
            ("2.5e2", 250_000_000, false),
            ("0.10000000", 100_000, false),
            ("0.0000005", 1, true),
            ("4e-9", 0, true),
        ];
        for (text, expected, is_rounded) in cases {
            assert_eq!(parse_and_round(text, 6), Some((expected, is_rounded)), "{text}");
        }
        for text in ["", ".", "-", "1,5", "1e", "NaN", "1e40", "1.2.3", "1.0000000x"] {
            assert_eq!(parse_and_round(text, 6), None, "{text}");
        }
    }

    #[test]
    fn stored_decimals_are_exact_and_round_to_millionths() {
        let store = |text: &str| StoredDecimal::from_amount(Amount::parse(text).unwrap());
        let magnitudes =
            ["0", "19.99", "1e-12", "0.0000005", "0.000000499999", "9223372036854.775807000001", "9223372036854775807"];
        for text in magnitudes.into_iter().flat_map(|text| [text.to_owned(), format!("-{text}")]) {
            let stored = store(&text).unwrap();
            assert_eq!(Some(stored.to_amount()), Amount::parse(&text));
            assert_eq!(Some(stored.to_millionths()), parse_fixed_point(&text, 6), "{text}");
            assert!(stored.extension <= StoredDecimal::MAX_EXTENSION);
        }
        assert_eq!(["9223372036854.7758075", "10000000000000.5", "1e19"].map(store), [None; 3]);
    }

    #[test]
    fn amounts_round_trip_as_exact_json_numbers() {
        for text in ["0", "100", "-0.25", "123456789012345678901.000000000001"] {
            let amount: Amount = serde_json::from_str(text).unwrap();
            assert_eq!(serde_json::to_string(&amount).unwrap(), text);
        }
    }
}

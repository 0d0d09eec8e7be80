//! Numbers written as text, with either decimal separator and with thousands separators.

use std::borrow::Cow;

use userseq_model::{Amount, DECIMAL_SCALE, DecimalSeparator, StoredDecimal, parse_and_round, parse_fixed_point};

use super::find_tie;

/// Thousands separators that do not depend on the decimal separator: spaces of three widths, and apostrophes.
const NEUTRAL_GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
/// The places at which a number must be whole to count as an integer. An `i128` holds them beside any `i64`.
const INTEGER_CHECK_PLACES: u32 = 18;

/// A value of an `integer`, `boolean` or `decimal` property.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Number {
    /// Unless `is_decimal`, its `value` is the integer.
    pub stored: StoredDecimal,
    pub is_decimal: bool,
    /// Whether the input had more places than a decimal has.
    pub is_rounded: bool,
}

impl Number {
    #[inline]
    pub(crate) fn from_integer(value: i64) -> Self {
        Self { stored: StoredDecimal { value, extension: 0 }, is_decimal: false, is_rounded: false }
    }

    #[inline]
    pub(crate) fn from_decimal(stored: StoredDecimal) -> Self {
        Self { stored, is_decimal: true, is_rounded: false }
    }

    /// Parses a plain number. Past the range of fractions it must be spelled as an integer, since `1.2e17` is the
    /// spelling of a float that has lost digits.
    #[inline]
    pub(crate) fn parse_decimal(text: &str) -> Option<Self> {
        let (trillionths, is_rounded) = parse_and_round(text, Amount::PLACE_COUNT)?;
        let stored = StoredDecimal::from_amount(Amount(trillionths))?;
        let is_exact = stored.extension != StoredDecimal::WHOLE || !text.contains(['.', 'e', 'E']);
        is_exact.then_some(Self { stored, is_decimal: true, is_rounded })
    }

    /// Has the result of [`Self::parse_decimal`] on the shortest spelling of `value`.
    #[inline]
    pub(crate) fn from_float(value: f64) -> Option<Self> {
        /// No two numbers of so few digits round to one float.
        const MAX_SCALED: f64 = 1e15;
        let millionths = (value * DECIMAL_SCALE as f64).round_ties_even();
        if millionths.abs() < MAX_SCALED && millionths / DECIMAL_SCALE as f64 == value {
            return Some(Self::from_decimal(StoredDecimal::from_millionths(millionths as i64)));
        }
        let scaled = value * Amount::SCALE as f64;
        let trillionths = scaled.round_ties_even();
        // The rounding error of the product cannot change the result unless it is close to a tie.
        if scaled.abs() < MAX_SCALED && (scaled - trillionths).abs() < 0.25 {
            let stored = StoredDecimal::from_amount(Amount((trillionths as i64).into()))?;
            return Some(Self { stored, is_decimal: true, is_rounded: trillionths / Amount::SCALE as f64 != value });
        }
        Self::parse_decimal(&find_tie(value).unwrap_or_else(|| format!("{value:e}")))
    }
}

/// The plain spelling of a text under each decimal separator, where it is a number.
#[derive(Debug, Default)]
pub(crate) struct NumberReadings<'a> {
    pub point: Option<Cow<'a, str>>,
    pub comma: Option<Cow<'a, str>>,
}

impl<'a> NumberReadings<'a> {
    #[inline]
    pub(crate) fn parse(text: &'a str) -> Self {
        let normalize = |separator| normalize_number(text, separator).map(Cow::Owned);
        if !text.starts_with(|character: char| character.is_ascii_digit() || "+-.,".contains(character))
            || text.bytes().any(|byte| byte.is_ascii_alphabetic() && byte | 0x20 != b'e')
        {
            return Self::default();
        } else if !is_plain_number(text) {
            return Self { point: normalize(DecimalSeparator::Point), comma: normalize(DecimalSeparator::Comma) };
        }
        let comma = match text.bytes().position(|byte| byte == b'.') {
            None => Some(text.into()),
            // Only a point followed by three digits can also be a thousands separator.
            Some(index) if text.len() - index == 4 => normalize(DecimalSeparator::Comma),
            Some(_) => None,
        };
        Self { point: Some(text.into()), comma }
    }

    /// Returns the only separator under which the text is a number.
    #[inline]
    pub(crate) fn find_only_separator(&self) -> Option<DecimalSeparator> {
        match (&self.point, &self.comma) {
            (Some(_), None) => Some(DecimalSeparator::Point),
            (None, Some(_)) => Some(DecimalSeparator::Comma),
            _ => None,
        }
    }

    pub(crate) fn select(self, separator: DecimalSeparator) -> Option<Cow<'a, str>> {
        match separator {
            DecimalSeparator::Point => self.point,
            DecimalSeparator::Comma => self.comma,
        }
    }
}

/// Returns whether `text` is `[+-]digits[.digits][e[+-]digits]`.
#[inline]
pub(crate) fn is_plain_number(text: &str) -> bool {
    text.ends_with(|character: char| character.is_ascii_digit() || character == '.') && text.parse::<f64>().is_ok()
}

/// The fast path: up to 18 digits, without a sign or a leading zero.
#[inline(always)]
pub(crate) fn parse_short_integer(text: &str) -> Option<i64> {
    let is_plain = matches!(text.as_bytes(), [b'0'] | [b'1'..=b'9', ..]) && text.len() <= 18;
    let add_digit = |value: i64, byte: u8| byte.is_ascii_digit().then(|| value * 10 + i64::from(byte - b'0'));
    is_plain.then(|| text.bytes().try_fold(0, add_digit))?
}

/// Parses digits without a leading zero whose value is below 2^63. It converts eight at a time, since ids are long.
#[inline]
pub(crate) fn parse_positive_integer(text: &str) -> Option<u64> {
    const ONES: u64 = u64::MAX / 0xff;
    if !matches!(text.as_bytes(), [b'1'..=b'9', ..]) || text.len() > 19 {
        return None;
    }
    let add_word = |value: u64, bytes: &[u8; 8]| {
        let digits = u64::from_le_bytes(*bytes) ^ (ONES * u64::from(b'0'));
        // Adding 0x76 sets the high bit of a byte above 9.
        if (digits | digits.wrapping_add(ONES * 0x76)) & (ONES << 7) != 0 {
            return None;
        }
        let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
        let quadruples = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
        Some(value * 100_000_000 + (quadruples & 0xffff) * 10_000 + (quadruples >> 32))
    };
    let add_digit = |value: u64, byte: &u8| byte.is_ascii_digit().then(|| value * 10 + u64::from(byte - b'0'));
    let (words, rest) = text.as_bytes().as_chunks();
    rest.iter().try_fold(words.iter().try_fold(0, add_word)?, add_digit).filter(|value| value >> 63 == 0)
}

/// `192.168.100.200` is a number under a decimal comma, but does not prove one.
pub(crate) fn is_ip_address(text: &str) -> bool {
    text.parse::<std::net::Ipv4Addr>().is_ok()
}

/// Parses a plain number that is whole and fits 64 bits, such as `12`, `12.0` or `1.2e1`.
#[inline]
pub(crate) fn parse_integer(text: &str) -> Option<i64> {
    text.parse().ok().or_else(|| {
        let (scaled, scale) = (parse_fixed_point(text, INTEGER_CHECK_PLACES)?, 10_i128.pow(INTEGER_CHECK_PLACES));
        (scaled % scale == 0).then(|| (scaled / scale).try_into().ok())?
    })
}

/// Removes thousands separators and replaces `separator` by a point.
fn normalize_number(text: &str, separator: DecimalSeparator) -> Option<String> {
    let (decimal_character, group_character) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let (whole, fraction) =
        text.split_once(decimal_character).map_or((text, None), |(whole, rest)| (whole, Some(rest)));
    let unsigned = whole.strip_prefix(['-', '+']).unwrap_or(whole);
    let mut groups =
        unsigned.split(|character| character == group_character || NEUTRAL_GROUP_SEPARATORS.contains(&character));
    let first_group = groups.next()?;
    let mut plain = whole[..whole.len() - unsigned.len() + first_group.len()].to_owned();
    for group in groups {
        let is_valid = matches!(first_group.as_bytes(), [b'1'..=b'9', rest @ ..] if rest.len() <= 2)
            && matches!(group.as_bytes(), [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9']);
        if !is_valid {
            return None;
        }
        plain.push_str(group);
    }
    if let Some(fraction) = fraction {
        plain.extend([".", fraction]);
    }
    is_plain_number(&plain).then_some(plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_depend_on_the_separator() {
        let cases = [
            ("12,5", None, Some("12.5")),
            ("1,234.5", Some("1234.5"), None),
            ("-1.234,5", None, Some("-1234.5")),
            ("1\u{a0}234,5", None, Some("1234.5")),
            ("1.234", Some("1.234"), Some("1234")),
            ("1,234", Some("1234"), Some("1.234")),
            ("0.234", Some("0.234"), None),
            ("1,23,4", None, None),
            ("-inf", None, None),
        ];
        for (text, point, comma) in cases {
            let readings = NumberReadings::parse(text);
            assert_eq!((readings.point.as_deref(), readings.comma.as_deref()), (point, comma), "{text}");
        }
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 20_000, ..Default::default() })]

        #[test]
        fn floats_are_read_like_their_spelling(digits in -99_999_999_999_999_999_i64.., dropped_digit_count in 0..17_u32, exponent in -20..2) {
            let value: f64 = format!("{}e{exponent}", digits / 10_i64.pow(dropped_digit_count)).parse().unwrap();
            // A fixed precision rounds ties to even.
            let place_count = format!("{value:e}").chars().take_while(|&character| character != 'e').filter(char::is_ascii_digit).count() - 1;
            assert_eq!(Number::from_float(value), Number::parse_decimal(&format!("{value:.place_count$e}")), "{value}");
        }
    }

    #[test]
    fn integers_must_be_whole_and_fit_64_bits() {
        assert_eq!(["12", "12.0", "1.2e1"].map(parse_integer), [Some(12); 3]);
        assert_eq!(parse_integer("9223372036854775807.0"), Some(i64::MAX));
        assert_eq!(["12.000000001", "9223372036854775808", "1e40"].map(parse_integer), [None; 3]);
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 20_000, ..Default::default() })]

        #[test]
        fn a_positive_integer_is_the_id_of_its_text(text in "[0-9]{0,20}|9[0-3][0-9]{17}|[0-9]{0,18}[-+./: eé][0-9]{0,9}") {
            let expected = match userseq_model::Id::parse(&text) {
                userseq_model::Id::Integer(value @ 1..) => Some(value),
                _ => None,
            };
            assert_eq!(parse_positive_integer(&text), expected);
        }
    }
}

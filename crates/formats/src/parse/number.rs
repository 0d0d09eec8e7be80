//! Numbers written as text, with either decimal separator and with thousands separators.

use std::borrow::Cow;

use userseq_model::parse_fixed_point;

use crate::DecimalSeparator;

/// Thousands separators that do not depend on the decimal separator: spaces of three widths, and apostrophes.
const NEUTRAL_GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];
/// The places at which a number must be whole to count as an integer. An `i128` holds them beside any `i64`.
const INTEGER_CHECK_PLACES: u32 = 18;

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
        if !text.starts_with(|character: char| character.is_ascii_digit() || "+-.,".contains(character)) {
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

    #[test]
    fn integers_must_be_whole_and_fit_64_bits() {
        assert_eq!(["12", "12.0", "1.2e1"].map(parse_integer), [Some(12); 3]);
        assert_eq!(parse_integer("9223372036854775807.0"), Some(i64::MAX));
        assert_eq!(["12.000000001", "9223372036854775808", "1e40"].map(parse_integer), [None; 3]);
    }
}

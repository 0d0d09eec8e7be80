//! What the values of a column prove about its type and its decimal separator.

use std::ops::{BitOr, BitOrAssign};

use serde::{Deserialize, Serialize};
use userseq_model::PropertyType;

use crate::DecimalSeparator;
use crate::parse::{Cell, Number, NumberReadings, is_null_marker, is_null_name};

/// A set of observations. It is a union over values, so no order or division of the rows changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Evidence(u16);

impl Evidence {
    /// A value that only a `string` can hold unchanged.
    const TEXT: Self = Self(1);
    const BOOLEAN: Self = Self(1 << 1);
    const NUMBER: Self = Self(1 << 2);
    /// A word such as `NA`, which is null beside numbers and text beside text.
    const NULL_MARKER: Self = Self(1 << 3);
    pub(crate) const QUOTED_NULL_MARKER: Self = Self(1 << 9);
    /// An unquoted null marker that is also an ordinary value. See [`is_null_name`].
    const NULL_NAME: Self = Self(1 << 10);
    /// A number that is valid under one separator only.
    const POINT_ONLY: Self = Self(1 << 4);
    const COMMA_ONLY: Self = Self(1 << 5);
    /// A number that has a fraction or an exponent, if the separator is this one.
    const POINT_FRACTION: Self = Self(1 << 6);
    const COMMA_FRACTION: Self = Self(1 << 7);
    /// A number that contains a comma.
    const COMMA_CHARACTER: Self = Self(1 << 8);
    /// A number such as `1.234`, whose value depends on the separator.
    const AMBIGUOUS_NUMBER: Self = Self(1 << 11);
    /// A text such as `12.750.000`. It makes a new property a `string`, but proves a decimal comma in a numeric one.
    const POINT_GROUPS: Self = Self(1 << 12);

    pub(crate) fn from_type(property_type: PropertyType) -> Self {
        match property_type {
            PropertyType::String => Self::TEXT,
            PropertyType::Integer => Self::NUMBER,
            PropertyType::Decimal => Self::NUMBER | Self::POINT_FRACTION | Self::COMMA_FRACTION,
            PropertyType::Boolean => Self::BOOLEAN,
            PropertyType::Unknown => Self::default(),
        }
    }

    #[inline]
    pub(crate) fn observe(cell: Cell<'_>, is_semicolon_delimited: bool) -> Self {
        match cell {
            Cell::Null => Self::default(),
            Cell::Bare(text) => Self::observe_text(text.trim_ascii(), is_semicolon_delimited),
            Cell::Quoted(text) if is_null_marker(text) => Self::QUOTED_NULL_MARKER,
            Cell::Quoted(text) => Self::observe_text(text, is_semicolon_delimited),
            Cell::String(text) => Self::TEXT | Self::observe_text(text.trim_ascii(), is_semicolon_delimited),
            Cell::Number(text) if is_null_marker(text) => Self::default(),
            Cell::Number("Infinity" | "-Infinity") => Self::from_type(PropertyType::Decimal),
            Cell::Number(text) => Self::observe_reading(text, Self::from_type(PropertyType::Decimal)),
            Cell::Integer(value) => Self::observe_reading(itoa::Buffer::new().format(value), Self::default()),
            Cell::Float(_) | Cell::InexactNumber(_) | Cell::Decimal(_) => Self::from_type(PropertyType::Decimal),
            Cell::Boolean(_) => Self::BOOLEAN,
            Cell::Timestamp(_) | Cell::LocalTimestamp(_) | Cell::Date(_) | Cell::Nested(_) => Self::TEXT,
        }
    }

    #[inline]
    fn observe_text(text: &str, is_semicolon_delimited: bool) -> Self {
        let readings @ NumberReadings { point, comma } = &NumberReadings::parse(text);
        let has_comma = || text.contains(',');
        let evidence = match (point, comma) {
            (None, None) if is_null_name(text) => return Self::NULL_MARKER | Self::NULL_NAME,
            (None, None) if is_null_marker(text) => return Self::NULL_MARKER,
            (None, None) if ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(text)) => {
                return Self::BOOLEAN;
            }
            // An amount with its unit is text, but counts as a number too, so that the load warns.
            (None, None) if is_amount(text) => return Self::TEXT | Self::NUMBER,
            (None, None) => return Self::TEXT,
            // In other files, text such as 192.168.100.200 is more probably an address than a number.
            (None, Some(_)) if !is_semicolon_delimited && !has_comma() => return Self::TEXT | Self::POINT_GROUPS,
            _ => Self::observe_separators(readings),
        };
        let observe = |plain: Option<&str>, fraction| {
            plain.map_or(Self::default(), |plain| Self::observe_reading(plain, fraction))
        };
        evidence
            | observe(point.as_deref(), Self::POINT_FRACTION)
            | observe(comma.as_deref(), Self::COMMA_FRACTION)
            | if has_comma() { Self::COMMA_CHARACTER } else { Self::default() }
    }

    /// Returns what a number with `readings` proves about the decimal separator.
    #[inline]
    pub(crate) fn observe_separators(readings: &NumberReadings<'_>) -> Self {
        match (&readings.point, &readings.comma) {
            (None, Some(_)) => Self::COMMA_ONLY,
            (Some(_), None) => Self::POINT_ONLY,
            (point, comma) if point != comma => Self::AMBIGUOUS_NUMBER,
            _ => Self::default(),
        }
    }

    /// Observes a plain number; `fraction` is the observation to add if it is not spelled as an integer.
    #[inline]
    fn observe_reading(plain: &str, fraction: Self) -> Self {
        let is_integer = !plain.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E'));
        // Leading zeros and plus signs mark postal codes, phone numbers and ids, which must keep them.
        let is_code = matches!(plain.as_bytes(), [b'0', b'0'..=b'9', ..]) || (is_integer && plain.starts_with('+'));
        match Number::parse_decimal(plain) {
            _ if is_code => Self::TEXT,
            Some(_) if is_integer => Self::NUMBER,
            Some(_) => Self::NUMBER | fraction,
            None => Self::TEXT,
        }
    }

    fn has(self, observation: Self) -> bool {
        self.0 & observation.0 != 0
    }

    pub(crate) fn has_text(self) -> bool {
        self.has(Self::TEXT)
    }

    /// Returns whether the column has null markers, and none that is an error while it has no type.
    pub(crate) fn has_null_marker(self) -> bool {
        self.has(Self::NULL_MARKER) && !self.has(Self::NULL_NAME)
    }

    /// Returns whether the column has a word that is text in a `string` property, and null in any other.
    pub(crate) fn has_null_word(self) -> bool {
        self.has(Self::NULL_MARKER | Self::QUOTED_NULL_MARKER)
    }

    pub(crate) fn replace_null_name(self, replacement: Self) -> Self {
        if self.has(Self::NULL_NAME) { Self(self.0 & !Self::NULL_NAME.0) | replacement } else { self }
    }

    pub(crate) fn has_number(self) -> bool {
        self.has(Self::NUMBER)
    }

    pub(crate) fn proves_both_separators(self) -> bool {
        self.proves_separator(DecimalSeparator::Point) && self.proves_separator(DecimalSeparator::Comma)
    }

    /// Returns what the text of a numeric property proves about the separator.
    pub(crate) fn keep_point_groups(self) -> Self {
        Self(self.0 & Self::POINT_GROUPS.0)
    }

    fn proves_any_separator(self) -> bool {
        self.proves_separator(DecimalSeparator::Point) || self.proves_separator(DecimalSeparator::Comma)
    }

    /// Returns the separator that the column's values prove, else the one that `file` (the evidence of all
    /// numeric columns) proves, else a point where that is the only usual reading. `file` never overrides that point.
    pub(crate) fn get_decimal_separator(self, file: Self, is_semicolon_delimited: bool) -> Option<DecimalSeparator> {
        let decisive = if self.proves_any_separator() { self } else { file };
        let is_point_usual = !is_semicolon_delimited && !self.has(Self::COMMA_CHARACTER | Self::POINT_GROUPS);
        match (decisive.proves_separator(DecimalSeparator::Point), decisive.proves_separator(DecimalSeparator::Comma)) {
            (true, false) => Some(DecimalSeparator::Point),
            (false, true) if !is_point_usual => Some(DecimalSeparator::Comma),
            (false, false) if is_point_usual => Some(DecimalSeparator::Point),
            _ => None,
        }
    }

    /// Like [`Self::get_decimal_separator`], by the rule of the releases up to 0.3.0.
    pub(crate) fn get_legacy_decimal_separator(
        self,
        file: Self,
        is_semicolon_delimited: bool,
    ) -> Option<DecimalSeparator> {
        let decisive = if self.has(Self::POINT_ONLY | Self::COMMA_ONLY) { self } else { file };
        let is_point_usual = !is_semicolon_delimited && !self.has(Self::COMMA_CHARACTER);
        match (decisive.has(Self::POINT_ONLY), decisive.has(Self::COMMA_ONLY)) {
            (false, true) => Some(DecimalSeparator::Comma),
            (has_point, false) if has_point || is_point_usual => Some(DecimalSeparator::Point),
            _ => None,
        }
    }

    pub(crate) fn has_ambiguous_number(self) -> bool {
        self.has(Self::AMBIGUOUS_NUMBER)
    }

    /// Returns whether the column has an ambiguous number, and no value that proves a separator.
    pub(crate) fn needs_decimal_separator(self) -> bool {
        self.has_ambiguous_number() && !self.proves_any_separator()
    }

    pub(crate) fn proves_separator(self, separator: DecimalSeparator) -> bool {
        self.has(match separator {
            DecimalSeparator::Point => Self::POINT_ONLY,
            DecimalSeparator::Comma => Self::COMMA_ONLY | Self::POINT_GROUPS,
        })
    }

    /// Replaces the observations that depend on the separator, so that the evidence of several files can be joined.
    /// An ambiguous number without a `separator` counts as a decimal; reading it is an error.
    pub(crate) fn resolve(self, separator: Option<DecimalSeparator>) -> Self {
        let (fraction, conflict) = match separator {
            Some(DecimalSeparator::Point) => (Self::POINT_FRACTION, self.has(Self::COMMA_ONLY)),
            Some(DecimalSeparator::Comma) => (Self::COMMA_FRACTION, self.has(Self::POINT_ONLY)),
            None => {
                (Self::POINT_FRACTION | Self::COMMA_FRACTION, self.has(Self::POINT_ONLY) && self.has(Self::COMMA_ONLY))
            }
        };
        let kept = Self(
            self.0
                & (Self::TEXT
                    | Self::BOOLEAN
                    | Self::NUMBER
                    | Self::NULL_MARKER
                    | Self::QUOTED_NULL_MARKER
                    | Self::NULL_NAME)
                    .0,
        );
        match (conflict, self.has(fraction)) {
            (true, _) => kept | Self::TEXT,
            (false, true) => kept | Self::from_type(PropertyType::Decimal),
            (false, false) => kept,
        }
    }

    /// Returns the narrowest type that holds every value of resolved evidence.
    pub(crate) fn get_property_type(self) -> PropertyType {
        match (self.has(Self::TEXT), self.has(Self::BOOLEAN), self.has(Self::NUMBER)) {
            (false, true, false) => PropertyType::Boolean,
            (false, false, true) if !self.has(Self::POINT_FRACTION) => PropertyType::Integer,
            (false, false, true) => PropertyType::Decimal,
            (false, false, false) if !self.has(Self::QUOTED_NULL_MARKER) => PropertyType::Unknown,
            _ => PropertyType::String,
        }
    }
}

/// Returns whether `text` is a number with a currency or percent sign.
#[inline]
fn is_amount(text: &str) -> bool {
    let number = text.trim_matches(['$', '€', '£', '¥', '₹', '%']);
    number.len() < text.len()
        && matches!(
            NumberReadings::parse(number.trim()),
            NumberReadings { point: Some(_), .. } | NumberReadings { comma: Some(_), .. }
        )
}

impl BitOr for Evidence {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Evidence {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

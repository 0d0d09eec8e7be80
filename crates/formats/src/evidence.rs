//! What the values of a column prove about its type and its decimal separator.

use bitflags::bitflags;
use serde::{Deserialize, Serialize};
use userseq_model::{DecimalSeparator, PropertyType};

use crate::parse::{Cell, Number, NumberReadings, is_ip_address, is_null_marker, is_null_name};

bitflags! {
    /// A set of observations. It is a union over values, so no order or division of the rows changes it.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
    pub(crate) struct Evidence: u16 {
        /// A value that only a `string` can hold unchanged.
        const TEXT = 1;
        const BOOLEAN = 1 << 1;
        const NUMBER = 1 << 2;
        /// A word such as `NA`, which is null beside numbers and text beside text.
        const NULL_MARKER = 1 << 3;
        const QUOTED_NULL_MARKER = 1 << 4;
        /// An unquoted null marker that is also an ordinary value. See [`is_null_name`].
        const NULL_NAME = 1 << 5;
        /// A number that is valid under one separator only.
        const POINT_ONLY = 1 << 6;
        const COMMA_ONLY = 1 << 7;
        /// A number that has a fraction or an exponent, if the separator is this one.
        const POINT_FRACTION = 1 << 8;
        const COMMA_FRACTION = 1 << 9;
        /// A number such as `1.234` outside a file with semicolons: ambiguous, but usually a fraction.
        const USUALLY_POINT = 1 << 10;
        /// A number such as `1,234` outside such a file.
        const AMBIGUOUS_NUMBER = 1 << 11;
        /// Either kind in a file with semicolons, whose writer usually has a decimal comma.
        const USUALLY_COMMA = 1 << 12;
    }
}

impl Evidence {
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
            Cell::Timestamp(_)
            | Cell::LocalTimestamp(_)
            | Cell::UnzonedInstant(_)
            | Cell::Date(_)
            | Cell::Nested(_) => Self::TEXT,
        }
    }

    #[inline]
    fn observe_text(text: &str, is_semicolon_delimited: bool) -> Self {
        let NumberReadings { point, comma } = &NumberReadings::parse(text);
        let evidence = match (point, comma) {
            (None, None) if is_null_name(text) => return Self::NULL_MARKER | Self::NULL_NAME,
            (None, None) if is_null_marker(text) => return Self::NULL_MARKER,
            (None, None) if ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(text)) => {
                return Self::BOOLEAN;
            }
            // An amount with its unit is text, but counts as a number too, so that the load warns.
            (None, None) if is_amount(text) => return Self::TEXT | Self::NUMBER,
            (None, None) => return Self::TEXT,
            (None, Some(_)) if !is_semicolon_delimited && is_ip_address(text) => return Self::TEXT,
            // `12.750.000` makes a new property a `string`, but proves a decimal comma in a numeric one.
            (None, Some(_)) if !is_semicolon_delimited && !text.contains(',') => return Self::TEXT | Self::COMMA_ONLY,
            (None, Some(_)) => Self::COMMA_ONLY,
            (Some(_), None) => Self::POINT_ONLY,
            _ if point == comma => Self::empty(),
            _ if is_semicolon_delimited => Self::USUALLY_COMMA,
            _ if text.contains(',') => Self::AMBIGUOUS_NUMBER,
            _ => Self::USUALLY_POINT,
        };
        let observe = |plain: Option<&str>, fraction| {
            plain.map_or(Self::default(), |plain| Self::observe_reading(plain, fraction))
        };
        evidence | observe(point.as_deref(), Self::POINT_FRACTION) | observe(comma.as_deref(), Self::COMMA_FRACTION)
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

    /// Returns whether the column has null markers, and none that is an error while it has no type.
    pub(crate) fn has_null_marker(self) -> bool {
        self.contains(Self::NULL_MARKER) && !self.contains(Self::NULL_NAME)
    }

    pub(crate) fn replace_null_name(self, replacement: Self) -> Self {
        if self.contains(Self::NULL_NAME) { (self - Self::NULL_NAME) | replacement } else { self }
    }

    /// Returns whether the column has numbers in a property of `property_type`.
    pub(crate) fn is_numeric(self, property_type: PropertyType) -> bool {
        match property_type {
            PropertyType::Integer | PropertyType::Decimal => true,
            PropertyType::Unknown => !self.resolve(None).contains(Self::TEXT),
            PropertyType::String | PropertyType::Boolean => false,
        }
    }

    /// Returns the separator, if exactly one is proven.
    pub(crate) fn find_proven_separator(self) -> Option<DecimalSeparator> {
        match (self.contains(Self::POINT_ONLY), self.contains(Self::COMMA_ONLY)) {
            (true, false) => Some(DecimalSeparator::Point),
            (false, true) => Some(DecimalSeparator::Comma),
            _ => None,
        }
    }

    /// Returns the separator that the numeric `columns` of a write prove, or else a point where that is the usual reading.
    /// A column may be a list such as `3,7` or a latitude such as `52.52`, so it never overturns another's usual reading.
    pub(crate) fn infer_decimal_separator(columns: &[Self]) -> Option<DecimalSeparator> {
        let joined = Self::from_iter(columns.iter().copied());
        let has_unproven =
            |usual, proof| columns.iter().any(|column| column.contains(usual) && !column.contains(proof));
        match joined.find_proven_separator() {
            Some(DecimalSeparator::Comma) if has_unproven(Self::USUALLY_POINT, Self::COMMA_ONLY) => None,
            Some(DecimalSeparator::Point) if has_unproven(Self::USUALLY_COMMA, Self::POINT_ONLY) => None,
            None if !joined.intersects(Self::COMMA_ONLY | Self::AMBIGUOUS_NUMBER | Self::USUALLY_COMMA) => {
                Some(DecimalSeparator::Point)
            }
            separator => separator,
        }
    }

    /// Replaces the observations that depend on the separator, so that the evidence of several files can be joined.
    /// An ambiguous number without a `separator` counts as a decimal; reading it is an error.
    pub(crate) fn resolve(self, separator: Option<DecimalSeparator>) -> Self {
        let (fraction, conflict) = match separator {
            Some(DecimalSeparator::Point) => (Self::POINT_FRACTION, self.contains(Self::COMMA_ONLY)),
            Some(DecimalSeparator::Comma) => (Self::COMMA_FRACTION, self.contains(Self::POINT_ONLY)),
            None => (
                Self::POINT_FRACTION | Self::COMMA_FRACTION,
                self.contains(Self::POINT_ONLY) && self.contains(Self::COMMA_ONLY),
            ),
        };
        let kept = self
            & (Self::TEXT
                | Self::BOOLEAN
                | Self::NUMBER
                | Self::NULL_MARKER
                | Self::QUOTED_NULL_MARKER
                | Self::NULL_NAME);
        match (conflict, self.contains(fraction)) {
            (true, _) => kept | Self::TEXT,
            (false, true) => kept | Self::from_type(PropertyType::Decimal),
            (false, false) => kept,
        }
    }

    /// Returns the narrowest type that holds every value of resolved evidence.
    pub(crate) fn get_property_type(self) -> PropertyType {
        match (self.contains(Self::TEXT), self.contains(Self::BOOLEAN), self.contains(Self::NUMBER)) {
            (false, true, false) => PropertyType::Boolean,
            (false, false, true) if !self.contains(Self::POINT_FRACTION) => PropertyType::Integer,
            (false, false, true) => PropertyType::Decimal,
            (false, false, false) if !self.contains(Self::QUOTED_NULL_MARKER) => PropertyType::Unknown,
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

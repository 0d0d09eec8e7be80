//! What the values of a column prove about its float labels and its dates.

use bitflags::bitflags;
use serde::{Deserialize, Serialize};
use userseq_model::query::strip_zero_fraction;
use userseq_model::{DateLabels, DateOrder, FloatLabels};

use crate::parse::{
    Cell, DateReadings, is_null_key, is_text_id, may_be_number, parse_plain_date, starts_with_iso_date,
};

/// With this many digits, `101.0` is far more often an id than a version.
const MIN_ID_DIGIT_COUNT: usize = 3;

bitflags! {
    /// A set of observations. It is a union over values, so no order or division of the rows changes it.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
    pub(crate) struct LabelEvidence: u16 {
        const NULL = 1;
        /// An unquoted value such as `1.10` or `2.0.1`, beside which `2.0` is a version.
        const DOTTED_TEXT = 1 << 1;
        /// An unquoted value such as `7.0`.
        const WHOLE_FLOAT = 1 << 2;
        const LONG_WHOLE_FLOAT = 1 << 3;
        /// A quoted field or a string such as `7.0`.
        const FLOAT_STRING = 1 << 4;
        /// An unquoted date that is not spelled as in ISO 8601.
        const NON_ISO_DATE = 1 << 5;
        /// A value that is neither null nor an unquoted date.
        const NON_DATE = 1 << 6;
        /// A date that is valid only in this order.
        const DAY_FIRST = 1 << 7;
        const MONTH_FIRST = 1 << 8;
        /// An unquoted id such as `07` or `1.10`, which has not passed through a float.
        const TEXT_ID = 1 << 9;
        /// An unquoted key of a table that has spaces around it.
        const UNTRIMMED_KEY = 1 << 10;
        /// A key of a table that is a [`Cell::String`].
        const STRING_KEY = 1 << 11;
        /// An unquoted number such as `46094` in a column whose name suggests a date.
        const SERIAL_DATE = 1 << 12;
        /// A number in such a column that is no spreadsheet's date.
        const NON_SERIAL_NUMBER = 1 << 13;
    }
}

impl LabelEvidence {
    #[inline]
    fn keep_if(self, condition: bool) -> Self {
        if condition { self } else { Self::empty() }
    }

    /// Observes the value of a property.
    #[inline]
    pub(crate) fn observe(cell: Cell<'_>) -> Self {
        let text = match cell {
            Cell::Null => return Self::NULL,
            Cell::Bare(text) => text.trim_ascii(),
            Cell::Quoted(text) | Cell::String(text) => {
                return Self::NON_DATE | Self::FLOAT_STRING.keep_if(strip_zero_fraction(text).is_some());
            }
            _ => return Self::NON_DATE,
        };
        if !may_be_number(text) {
            return Self::NON_DATE.keep_if(!is_null_key(text));
        }
        let floats = match strip_zero_fraction(text) {
            Some(whole) => Self::WHOLE_FLOAT | Self::LONG_WHOLE_FLOAT.keep_if(whole.len() >= MIN_ID_DIGIT_COUNT),
            None => Self::DOTTED_TEXT.keep_if(!text.starts_with('-') && text.bytes().any(|byte| byte == b'.')),
        };
        floats
            | parse_plain_date(text).map_or(Self::NON_DATE, |readings| {
                Self::observe_date(readings) | Self::NON_ISO_DATE.keep_if(!starts_with_iso_date(text))
            })
    }

    #[inline]
    pub(crate) fn observe_timestamp(cell: Cell<'_>) -> Self {
        let (Cell::Bare(text) | Cell::Quoted(text) | Cell::String(text)) = cell else { return Self::empty() };
        // Neither an epoch number nor a date that starts with its year depends on the order.
        let starts_with_year = matches!(text.as_bytes(), [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', ..]);
        let readings = (!starts_with_year).then(|| DateReadings::parse(text.trim_ascii())).flatten();
        readings.map_or(Self::empty(), Self::observe_date)
    }

    fn observe_date(readings: DateReadings) -> Self {
        Self::DAY_FIRST.keep_if(readings.month_first.is_none())
            | Self::MONTH_FIRST.keep_if(readings.day_first.is_none())
    }

    #[inline]
    pub(crate) fn observe_id(cell: Cell<'_>) -> Self {
        Self::TEXT_ID.keep_if(matches!(cell, Cell::Bare(text) if is_text_id(text)))
    }

    pub(crate) fn observe_table_key(cell: Cell<'_>) -> Self {
        Self::UNTRIMMED_KEY.keep_if(matches!(cell, Cell::Bare(text) if text.trim_ascii().len() < text.len()))
            | Self::STRING_KEY.keep_if(matches!(cell, Cell::String(_)))
    }

    /// Returns the meaning of labels such as `7.0`, unless it is ambiguous or the column has no such text.
    pub(crate) fn infer_float_labels(self) -> Option<FloatLabels> {
        if self.intersects(Self::DOTTED_TEXT | Self::FLOAT_STRING) {
            Some(FloatLabels::Text)
        } else if self.contains(Self::LONG_WHOLE_FLOAT) {
            Some(FloatLabels::Integer)
        } else {
            // pandas turns integers into floats where a column has nulls, so short values are ambiguous only there.
            (self.contains(Self::WHOLE_FLOAT) && !self.contains(Self::NULL)).then_some(FloatLabels::Text)
        }
    }

    pub(crate) fn infer_date_labels(self) -> DateLabels {
        if self.contains(Self::NON_DATE) { DateLabels::Text } else { DateLabels::Date }
    }

    /// Returns the order, if exactly one is proven.
    pub(crate) fn infer_date_order(self) -> Option<DateOrder> {
        match (self.contains(Self::DAY_FIRST), self.contains(Self::MONTH_FIRST)) {
            (true, false) => Some(DateOrder::DayFirst),
            (false, true) => Some(DateOrder::MonthFirst),
            _ => None,
        }
    }
}

//! The numbers that a spreadsheet saves for dates whose cells have no date format.
//!
//! They count days from 1900 or 1904, and the file does not say which, so they are refused and never converted.

use std::ops::Range;

use super::Cell;
use crate::label_evidence::LabelEvidence;

/// The years 1980 to 2100. Smaller numbers are as often days since 1970.
pub(super) const SERIAL_DATE_RANGE: Range<i64> = 29_221..73_416;
const DATE_SUFFIXES: [&str; 7] = ["date", "datetime", "timestamp", "at", "birthdate", "birthday", "dob"];

/// Returns the whole part of `text`, if it is a number of five digits with an optional fraction.
#[inline]
fn parse_day_count(text: &str) -> Option<i64> {
    let (days, fraction) = text.split_at_checked(5)?;
    match fraction.as_bytes() {
        [] => days.parse().ok(),
        [b'.' | b',', digits @ ..] if digits.iter().all(u8::is_ascii_digit) => days.parse().ok(),
        _ => None,
    }
}

#[inline]
pub(super) fn is_serial_date(text: &str) -> bool {
    parse_day_count(text).is_some_and(|day_count| SERIAL_DATE_RANGE.contains(&day_count))
}

/// Observes a number in a column for which [`is_date_name`] holds.
pub(crate) fn observe_serial_date(cell: Cell<'_>) -> LabelEvidence {
    let Cell::Bare(text) = cell else { return LabelEvidence::NON_SERIAL_NUMBER };
    match parse_day_count(text.trim_ascii()) {
        Some(day_count) if SERIAL_DATE_RANGE.contains(&day_count) => LabelEvidence::SERIAL_DATE,
        // It may be a date of birth.
        Some(day_count) if day_count < SERIAL_DATE_RANGE.start => LabelEvidence::empty(),
        _ => LabelEvidence::NON_SERIAL_NUMBER,
    }
}

/// Returns whether `name` is like `signup_date`, `createdAt` or `Date of birth`, and unlike `candidate` or `spend_to_date`.
pub(crate) fn is_date_name(name: &str) -> bool {
    let bytes = name.as_bytes();
    let is_word_boundary = |index: usize| match (bytes[..index].last(), bytes.get(index)) {
        (Some(left), Some(right)) if left.is_ascii_alphabetic() && right.is_ascii_alphabetic() => {
            left.is_ascii_lowercase() && right.is_ascii_uppercase()
        }
        _ => true,
    };
    let has_word = |start: usize, word: &str| {
        bytes.get(start..start + word.len()).is_some_and(|found| found.eq_ignore_ascii_case(word.as_bytes()))
            && is_word_boundary(start)
            && is_word_boundary(start + word.len())
    };
    let has_suffix = |word: &str| has_word(bytes.len().saturating_sub(word.len()), word);
    has_word(0, "date")
        || (DATE_SUFFIXES.into_iter().any(has_suffix) && !["_to_date", " to date"].into_iter().any(has_suffix))
}

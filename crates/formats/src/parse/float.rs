//! The shortest spelling of a float. Of two that are equally close, NumPy, Python, Arrow and Java write the one whose
//! last digit is even, and Rust the one that is further from zero.

use std::fmt::Debug;
use std::str::FromStr;

/// A tie has at most 18 significant digits, and so at most this many bits after the point.
const MAX_TIE_FRACTION_BITS: u32 = 26;

/// Returns the shortest spelling of `value`, with ties rounded to even.
pub(crate) fn format_float<T: Copy + Debug + FromStr + PartialEq + Into<f64>>(value: T) -> String {
    find_tie(value).unwrap_or_else(|| format!("{value:?}"))
}

/// Returns the even one of two shortest spellings of `value`, if Rust writes the other one.
#[inline]
pub(crate) fn find_tie<T: Copy + Debug + FromStr + PartialEq + Into<f64>>(value: T) -> Option<String> {
    let number: f64 = value.into();
    if number.fract() == 0.0 || (number * f64::from(1 << MAX_TIE_FRACTION_BITS)).fract() != 0.0 {
        return None;
    }
    let odd_text = format!("{value:?}");
    let place_count = odd_text.split_once('.').filter(|(_, fraction)| !fraction.contains('e'))?.1.len();
    let even_text = format!("{number:.place_count$}");
    (even_text != odd_text && even_text.parse().is_ok_and(|other: T| other == value)).then_some(even_text)
}

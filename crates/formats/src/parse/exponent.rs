//! Recognises integers that have lost digits in the exponent notation of a spreadsheet or a float.

/// A spreadsheet writes an exponent for a number of 12 digits or more.
const MIN_SPREADSHEET_EXPONENT: usize = 11;
/// Every number with this exponent is above 2^53.
const MIN_INEXACT_FLOAT_EXPONENT: usize = 16;
/// No 64-bit id has a higher exponent.
const MAX_ID_EXPONENT: usize = 19;

/// A number such as `1.23457E+11`, `-1,2E+020` or `1.0E17`.
struct ScientificNumber {
    fraction_length: usize,
    exponent: usize,
    is_uppercase: bool,
    has_plus_sign: bool,
}

impl ScientificNumber {
    #[inline]
    fn parse(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let rest = match unsigned.as_bytes() {
            [b'1'..=b'9', b'.' | b',', ..] => &unsigned[2..],
            // `1E17` is a hexadecimal code.
            [b'1'..=b'9', b'E' | b'e', b'+', ..] => &unsigned[1..],
            _ => return None,
        };
        let fraction_length = rest.bytes().take_while(u8::is_ascii_digit).count();
        let exponent = rest[fraction_length..].strip_prefix(['E', 'e'])?;
        Some(Self {
            fraction_length,
            exponent: exponent.parse().ok()?,
            is_uppercase: rest[fraction_length..].starts_with('E'),
            has_plus_sign: exponent.starts_with('+'),
        })
    }
}

/// Returns whether `text` looks like `1.23457E+18`, which is how a spreadsheet saves a long id.
#[inline]
pub fn is_spreadsheet_exponent(text: &str) -> bool {
    // Its exponent has at least two digits, unlike that of a decimal type's exact `1.2E+3`.
    ScientificNumber::parse(text).is_some_and(|number| number.has_plus_sign)
        && !matches!(text.as_bytes(), [.., b'+', _])
}

/// Returns whether the label `text` is a long integer in the exponent notation of a float or a spreadsheet.
#[inline]
pub(super) fn has_lost_digits(text: &str) -> bool {
    ScientificNumber::parse(text).is_some_and(|number| {
        let min_exponent = if number.has_plus_sign { MIN_SPREADSHEET_EXPONENT } else { MIN_INEXACT_FLOAT_EXPONENT };
        // Only a spreadsheet rounds longer ids. `6.022e23` is a quantity.
        let max_exponent =
            if number.is_uppercase && number.has_plus_sign { f64::MAX_10_EXP as usize } else { MAX_ID_EXPONENT };
        (min_exponent..=max_exponent).contains(&number.exponent)
    })
}

/// Returns whether `text` is an integer whose last digits a spreadsheet has dropped. R's `1.2e+11` and Java's `1.2E11`
/// omit only zeros.
#[inline]
pub(super) fn is_rounded_by_spreadsheet(text: &str) -> bool {
    ScientificNumber::parse(text).is_some_and(|number| {
        number.is_uppercase
            && number.has_plus_sign
            && number.exponent >= MIN_SPREADSHEET_EXPONENT
            && number.fraction_length < number.exponent
    })
}

//! Formatting of single table cells.

use console::style;
use indicatif::HumanCount;

const BAR_WIDTH: usize = 24;
/// Block elements from zero to seven eighths of a cell.
const PARTIAL_BLOCKS: [&str; 8] = ["", "▏", "▎", "▍", "▌", "▋", "▊", "▉"];

/// Replaces the characters that a terminal would act on (control codes, line separators and bidirectional overrides)
/// with escape sequences such as `\n` and `\u{1b}`.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats `count` with thousands separators.
pub fn format_count(count: u64) -> String {
    HumanCount(count).to_string()
}

/// Formats `amount` with thousands separators and two decimal places, or two significant digits if it is small.
pub fn format_amount(amount: f64) -> String {
    group_digits(&format!("{amount:.*}", count_decimal_places(amount, 2)))
}

/// Returns the decimal places, at least `min_count`, that show two significant digits of `number`.
fn count_decimal_places(number: f64, min_count: usize) -> usize {
    if number == 0.0 { min_count } else { ((1.0 - number.abs().log10().floor()) as usize).max(min_count) }
}

/// Inserts thousands separators into the decimal spelling `number`, keeping every digit.
pub fn group_digits(number: &str) -> String {
    let first_digit = usize::from(number.starts_with('-'));
    let mut position = number.find('.').unwrap_or(number.len());
    let mut grouped = number.to_owned();
    while position > first_digit + 3 {
        position -= 3;
        grouped.insert(position, ',');
    }
    grouped
}

/// Formats `part / whole` as a percentage. Only an exact 0 or 1 is shown as `0.0%` or `100.0%`.
pub fn format_percentage(part: f64, whole: f64) -> String {
    match part / whole * 100.0 {
        percent if !percent.is_finite() => "-".to_owned(),
        percent if (99.95..100.0).contains(&percent) => ">99.9%".to_owned(),
        percent => format!("{percent:.*}%", count_decimal_places(percent, 1)),
    }
}

/// Draws a horizontal bar for `part / whole`. Any positive `part` is visible.
pub fn format_bar(part: f64, whole: f64) -> String {
    if part <= 0.0 || whole <= 0.0 {
        return String::new();
    }
    let eighths = (((part / whole).min(1.0) * (BAR_WIDTH * 8) as f64).round() as usize).max(1);
    style("█".repeat(eighths / 8) + PARTIAL_BLOCKS[eighths % 8]).cyan().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped() {
        assert_eq!(escape_text("a\u{1b}[2J\r\n\u{9b}\u{202e}é"), r"a\u{1b}[2J\r\n\u{9b}\u{202e}é");
    }

    #[test]
    fn digits_are_grouped_without_rounding() {
        assert_eq!(group_digits("-123456.000001"), "-123,456.000001");
        assert_eq!(group_digits("1000"), "1,000");
        assert_eq!(group_digits("999"), "999");
    }

    #[test]
    fn small_amounts_keep_two_significant_digits() {
        assert_eq!([0.0, 0.0000128, -0.5, 1234.567].map(format_amount), ["0.00", "0.000013", "-0.50", "1,234.57"]);
    }

    #[test]
    fn percentages_never_round_to_none_or_all() {
        let percentages = [0.0, 1.0, 5_000.0, 9_999.0, 10_000.0].map(|part| format_percentage(part, 10_000.0));
        assert_eq!(percentages, ["0.0%", "0.010%", "50.0%", ">99.9%", "100.0%"]);
        assert_eq!(format_percentage(0.0, 0.0), "-");
    }

    #[test]
    fn bar_length_is_proportional() {
        let widths = [0.0, 1e-9, 0.5, 1.0].map(|part| console::measure_text_width(&format_bar(part, 1.0)));
        assert_eq!(widths, [0, 1, BAR_WIDTH / 2, BAR_WIDTH]);
    }
}

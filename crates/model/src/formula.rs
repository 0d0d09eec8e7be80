//! Escapes CSV text that a spreadsheet would run as a formula, with a leading apostrophe.
//!
//! A formula that already has leading apostrophes gets one more, so the escape is reversible.

use std::borrow::Cow;

fn requires_escape(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    text.starts_with(['\t', '\r', '\n']) || text.trim_start().starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Returns `text` with a leading apostrophe, if a spreadsheet would run it.
pub fn escape_formula(text: &str) -> Cow<'_, str> {
    if requires_escape(text) { format!("'{text}").into() } else { text.into() }
}

/// The inverse of [`escape_formula`].
pub fn unescape_formula(text: &str) -> &str {
    text.strip_prefix('\'').filter(|rest| requires_escape(rest)).unwrap_or(text)
}

//! The mark of a CSV export: a header that is quoted as no other writer quotes it, and that any CSV parser reads as usual.
//!
//! Every name is quoted but one, although another name needs its quotes no more than that one. Below such a header a
//! quoted field is a string, even if it is empty or numeric, and its formula is escaped. A number has a decimal point.

use super::row::{Field, FieldKind, Fields};
use crate::formula::unescape_formula;
use crate::parse::is_plain_number;

/// Which writers quote a name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum QuoteNeed {
    /// Only those that quote every name.
    None,
    /// Also those that quote spaces, escapes or text that is not ASCII.
    Customary,
    /// All.
    Required,
}

fn get_quote_need(name: &str) -> QuoteNeed {
    if name.contains([',', '"', '\r', '\n']) || name.trim() != name {
        QuoteNeed::Required
    } else if name.bytes().all(|byte| byte.is_ascii_graphic() && !b"'\\".contains(&byte)) {
        QuoteNeed::None
    } else {
        QuoteNeed::Customary
    }
}

/// Returns the index of the name that an export leaves unquoted, unless fewer than two of `names` can be unquoted.
pub(crate) fn find_unquoted_index(names: &[impl AsRef<str>]) -> Option<usize> {
    let needs = Vec::from_iter(names.iter().map(|name| get_quote_need(name.as_ref())));
    let count_lower_needs = |max_need: QuoteNeed| needs.iter().filter(|need| **need <= max_need).count();
    needs.iter().position(|need| *need < QuoteNeed::Required && count_lower_needs(*need) > 1)
}

/// `fields` are the names of a header, each with whether it is quoted.
pub(super) fn is_export_header(fields: &[(String, bool)], delimiter: u8) -> bool {
    let find_index = || find_unquoted_index(&Vec::from_iter(fields.iter().map(|(name, _)| name)));
    delimiter == b','
        && fields.iter().filter(|(_, is_quoted)| !is_quoted).count() == 1
        && find_index().is_some_and(|index| !fields[index].1)
}

/// Turns the quoted `fields` of `row_text`, which is a row of an export, into unescaped strings, and its fractions into
/// numbers, to which no decimal separator applies. The field at `id_index` keeps its spelling.
pub(super) fn convert_export_fields(fields: &mut Fields, row_text: &str, id_index: Option<usize>) {
    for index in 0..fields.fields.len() {
        let field = &fields.fields[index];
        if field.kind == FieldKind::Quoted {
            let range = field.range.end - unescape_formula(fields.get_text(field, row_text)).len()..field.range.end;
            fields.fields[index] = Field { kind: FieldKind::String, range, ..*field };
        } else if field.kind == FieldKind::Bare && Some(index) != id_index {
            let text = fields.get_text(field, row_text);
            if text.contains('.') && is_plain_number(text) {
                fields.fields[index].kind = FieldKind::Number;
            }
        }
    }
}

//! Reads the key of a lookup table as events read the property that it is matched with.

use std::borrow::Cow;

use userseq_model::{PropertyType, Schema};

use crate::parse::{Cell, Conventions, Problem};

/// Returns the [`ReadOptions::table_key_type`](crate::ReadOptions::table_key_type) of `key` in a dataset of `schema`.
pub fn find_table_key_type(schema: &Schema, key: &str) -> Option<PropertyType> {
    schema.find_property(key).map(|(_, property_type)| property_type)
}

/// Returns the spelling of the value that `cell` of the file's `column` has in a property of `key_type`. A cell that
/// the type cannot hold, or reads as null, keeps its text, and matches no event. While the property is `unknown`, the
/// spelling must be the same in a `string` as in the type of the column, since it may still become either.
pub(crate) fn format_table_key<'a>(
    cell: Cell<'a>,
    column: &str,
    key_type: PropertyType,
    conventions: &Conventions,
) -> Result<Option<Cow<'a, str>>, Problem> {
    if key_type == PropertyType::Unknown {
        let format_as = |key_type| format_table_key(cell, column, key_type, conventions);
        let (text, column_type) = (format_as(PropertyType::String)?, conventions.infer_type(column));
        let is_ambiguous = column_type != PropertyType::Unknown && format_as(column_type)? != text;
        return if is_ambiguous { Err(Problem::AmbiguousTableKey) } else { Ok(text) };
    }
    if key_type == PropertyType::String {
        return cell.respell_label(column, conventions)?.unwrap_or(cell).to_text();
    }
    match cell.to_number(key_type, column, conventions) {
        Ok(Some(number)) if key_type == PropertyType::Boolean => Cell::Boolean(number.stored.value != 0).to_text(),
        Ok(Some(number)) if number.is_decimal => Cell::Decimal(number.stored).to_text(),
        Ok(Some(number)) => Cell::Integer(number.stored.value).to_text(),
        Ok(None) | Err(Problem::WrongType(_) | Problem::DecimalOutOfRange | Problem::NumericCode) => cell.to_text(),
        Err(problem) => Err(problem),
    }
}

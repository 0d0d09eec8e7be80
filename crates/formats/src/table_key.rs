//! Reads the key of a lookup table as events read the property that it is matched with.

use std::borrow::Cow;

use userseq_model::{PropertyType, Schema};

use crate::evidence::Evidence;
use crate::parse::{Cell, Conventions, Problem};

/// Returns the [`ReadOptions::table_key_type`](crate::ReadOptions::table_key_type) of `key` in a dataset of `schema`.
pub fn find_table_key_type(schema: &Schema, key: &str) -> Option<PropertyType> {
    schema.find_property(key).map(|(_, property_type)| property_type)
}

/// Returns the spelling of the value that `cell` of the file's `column` has in a property of `key_type`. A cell that
/// the type cannot hold, or reads as null, keeps its text, and matches no event. While the property is `unknown`, the
/// spelling must be the same in a `string` as in each of [`list_possible_types`].
pub(crate) fn format_table_key<'a>(
    cell: Cell<'a>,
    column: &str,
    key_type: PropertyType,
    conventions: &Conventions,
) -> Result<Option<Cow<'a, str>>, Problem> {
    if key_type == PropertyType::Unknown {
        let format_as = |key_type| format_table_key(cell, column, key_type, conventions);
        let text = format_as(PropertyType::String)?;
        for possible_type in list_possible_types(cell, column, conventions) {
            if possible_type != PropertyType::Unknown && format_as(possible_type)? != text {
                return Err(Problem::AmbiguousTableKey);
            }
        }
        return Ok(text);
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

/// Returns the types that an `unknown` property can get from events with the key `cell`. They need not have the other
/// keys of `column`. A JSON or Arrow string has its type.
fn list_possible_types(cell: Cell<'_>, column: &str, conventions: &Conventions) -> [PropertyType; 2] {
    let text = cell.format_value().unwrap_or_default();
    let cell_type = match text.parse::<i64>() {
        _ if matches!(cell, Cell::String(_)) => PropertyType::String,
        // `03` alone is inferred as a `string`, but an `integer` accepts it.
        Ok(_) => PropertyType::Integer,
        Err(_) => Evidence::observe(Cell::Bare(&text), conventions.delimiter == Some(b';'))
            .resolve(conventions.options.decimal_separator)
            .get_property_type(),
    };
    [conventions.infer_type(column), cell_type]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BodyBudget, Format};

    #[test]
    fn a_key_beside_text_is_refused_only_if_its_spelling_depends_on_the_type() {
        let read_table = |key| {
            let (bytes, key) =
                (format!("code,label\n{key},a\nother,b\n").into(), ("code", Some(PropertyType::Unknown)));
            BodyBudget::new(u64::MAX).read_table_body(bytes, Some(Format::Csv), key, None)
        };
        for key in ["19.50", "03", "+120", "True", "1e3"] {
            assert!(read_table(key).unwrap_err().to_string().contains("dataset put"), "{key}");
        }
        for key in ["19.5", "1", "-3", "02134", "true", "NO", "NA", "2.1.3", "192.168.100.200"] {
            read_table(key).expect(key);
        }
    }
}

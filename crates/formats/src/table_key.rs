//! Reads the key of a lookup table as events read the property that it is matched with.

use std::borrow::Cow;

use userseq_model::query::KeyReading;
use userseq_model::{PropertyType, Schema};

use crate::names::{Reserved, Role};
use crate::parse::{Cell, Conventions, Problem};
use crate::reader::Layout;
use crate::{DateOrder, FloatLabels, Input};

/// Returns the [`ReadOptions::table_key_type`](crate::ReadOptions::table_key_type) of `key` in a dataset of `schema`.
pub fn find_table_key_type(schema: &Schema, key: &str) -> Option<PropertyType> {
    schema.find_property(key).map(|(_, property_type)| property_type)
}

/// Returns the [marker columns](KeyReading::MARKER_COLUMNS) of the table whose load has `input`. Events with the cells of
/// its keys have other rows or another format, which can give those cells another spelling.
pub(crate) fn list_marker_columns(input: &Input, layout: &Layout) -> Vec<&'static str> {
    let (options, mut readings) = (&input.descriptor.options, Vec::new());
    if !matches!(options.table_key_type, Some(PropertyType::String | PropertyType::Unknown))
        && options.table_key.as_deref() != Some(Reserved::EventType.name())
    {
        return Vec::new();
    }
    for survey in input.get_load_survey().values() {
        for column in survey.columns.iter().filter(|column| column.role == Role::Reserved(Reserved::UserId)) {
            readings.extend(column.has_untrimmed_key.then_some(KeyReading::TrimmedText));
            // Outside an export, only a field that has lost an apostrophe is a string.
            readings
                .extend((column.has_string_key && !layout.has_export_header()).then_some(KeyReading::UnescapedFormula));
            let evidence = column.label_evidence;
            let float_reading = match options.float_labels.or_else(|| evidence.find_label_reading()) {
                Some(FloatLabels::Integer) => KeyReading::ConvertedFloat,
                _ => KeyReading::WholeFloat,
            };
            readings.extend(evidence.may_have_float_labels(options.float_labels).then_some(float_reading));
            let has_converted_dates = column.has_repeated_date && evidence.are_dates_text() == Some(false);
            if has_converted_dates || (evidence.has_respelled_date() && !column.proves_date_order()) {
                // Without a known order, only dates that both orders read alike are converted.
                let default_order = has_converted_dates.then_some(DateOrder::DayFirst);
                readings.extend(options.date_order.or_else(|| survey.get_date_order()).or(default_order).map(
                    |order| match order {
                        DateOrder::DayFirst => KeyReading::DayFirstDate,
                        DateOrder::MonthFirst => KeyReading::MonthFirstDate,
                    },
                ));
            }
        }
    }
    KeyReading::MARKER_COLUMNS.iter().filter(|(reading, _)| readings.contains(reading)).map(|(_, name)| *name).collect()
}

/// Returns the spelling of the value that `cell` of the file's `column` has in a property of `key_type`. A cell that
/// the type cannot hold, or reads as null, keeps its text, and matches no event. While the property is `unknown`, the
/// key is spelled as in a `string`, and its [`KeyReading`] must be the number that events would read from `cell`.
pub(crate) fn format_table_key<'a>(
    cell: Cell<'a>,
    column: &str,
    key_type: PropertyType,
    conventions: &Conventions,
) -> Result<Option<Cow<'a, str>>, Problem> {
    if key_type == PropertyType::Unknown {
        let format_as = |key_type| format_table_key(cell, column, key_type, conventions);
        let text = format_as(PropertyType::String)?;
        if let Some(key) = text.as_deref().filter(|key| !is_dotted_name(key, conventions))
            && let Some(number) =
                format_as(PropertyType::Decimal)?.filter(|number| Some(number) != cell.format_value().as_ref())
            && KeyReading::Number.format_key(key).is_none_or(|reading| reading != number)
        {
            return Err(Problem::AmbiguousTableKey);
        }
        return Ok(text);
    }
    if key_type == PropertyType::String {
        // Events keep the text of a date if their column has other text too, and that spelling must match as well.
        let has_date_reading = || {
            conventions.proves_date_order(column)
                || cell.format_value().is_some_and(|key| KeyReading::UnorderedDate.format_key(&key).is_some())
        };
        return match cell.respell_label(column, conventions)? {
            // Two spellings of a date become one key, so that the put compares their rows.
            Some(Cell::Date(_)) if has_date_reading() && !conventions.has_repeated_date(column) => cell.to_text(),
            respelled => respelled.unwrap_or(cell).to_text(),
        };
    }
    match cell.to_number(key_type, column, conventions) {
        Ok(Some(number)) if key_type == PropertyType::Boolean => Cell::Boolean(number.stored.value != 0).to_text(),
        // A query matches it with its number, unless the table has that key too.
        Ok(Some(_)) if cell.format_value().is_some_and(|key| is_padded_integer(&key)) => cell.to_text(),
        Ok(Some(number)) if number.is_decimal => Cell::Decimal(number.stored).to_text(),
        Ok(Some(number)) => Cell::Integer(number.stored.value).to_text(),
        Ok(None) | Err(Problem::WrongType(_) | Problem::DecimalOutOfRange | Problem::NumericCode) => cell.to_text(),
        Err(problem) => Err(problem),
    }
}

/// Returns whether `key` is a text such as `07`, which a query reads as a number.
fn is_padded_integer(key: &str) -> bool {
    key.starts_with('0')
        && key.bytes().all(|byte| byte.is_ascii_digit())
        && KeyReading::Number.format_key(key).is_some()
}

/// Returns whether `key` is a text such as `192.168.100.200`, whose points separate thousands only beside semicolons.
fn is_dotted_name(key: &str, conventions: &Conventions) -> bool {
    key.matches('.').count() > 1 && !key.contains(',') && conventions.delimiter != Some(b';')
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BodyBudget, Format};

    #[test]
    fn a_key_of_an_untyped_property_is_refused_only_if_a_query_cannot_read_its_number() {
        let read_table = |key| {
            let (bytes, key) =
                (format!("code,label\n{key},a\nother,b\n").into(), ("code", Some(PropertyType::Unknown)));
            BodyBudget::new(u64::MAX).read_table_body(bytes, Some(Format::Csv), key, None)
        };
        for key in ["\"1,5\"", "\"01,5\"", "1 234", "\"1,234.5\""] {
            assert!(read_table(key).unwrap_err().to_string().contains("dataset put"), "{key}");
        }
        for key in [
            "19.50",
            "03",
            "03.5",
            "+120",
            "True",
            "1e3",
            "1.10",
            "19.5",
            "1",
            "-3",
            "02134",
            "true",
            "NO",
            "NA",
            "2.1.3",
            "192.168.100.200",
        ] {
            assert_eq!(read_table(key).expect(key).1.batches[0].user_ids.get(0).to_string(), key);
        }
    }

    #[test]
    fn a_padded_key_of_a_numeric_property_stays_distinct() {
        let content = "code,label\n1,a\n01,b\n";
        for key_type in [PropertyType::Integer, PropertyType::Decimal] {
            let budget = BodyBudget::new(u64::MAX);
            let (_, body) =
                budget.read_table_body(content.into(), Some(Format::Csv), ("code", Some(key_type)), None).unwrap();
            assert_eq!([0, 1].map(|row| body.batches[0].user_ids.get(row).to_string()), ["1", "01"]);
        }
    }
}

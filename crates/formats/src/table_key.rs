//! Reads the key of a lookup table as events read the property that it is matched with.

use std::borrow::Cow;

use userseq_model::query::KeyReading;
use userseq_model::{DateOrder, FloatLabels, PropertyType, Schema, Setting};

use crate::Input;
use crate::label_evidence::LabelEvidence;
use crate::names::Reserved;
use crate::parse::{Cell, CellReader, Conventions, Inference, Problem};
use crate::reader::Layout;

/// Returns the [`ReadOptions::table_key_type`](crate::ReadOptions::table_key_type) of `key` in a dataset of `schema`.
pub fn find_table_key_type(schema: &Schema, key: &str) -> Option<PropertyType> {
    schema.resolve_property(key).map(|(_, property_type)| property_type)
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
    let load = input.get_load();
    let Some(key) = load.get_key_survey() else { return Vec::new() };
    let labels = key.labels - LabelEvidence::FLOAT_STRING;
    readings.extend(labels.contains(LabelEvidence::UNTRIMMED_KEY).then_some(KeyReading::TrimmedText));
    // Outside an export, only a field that has lost an apostrophe is a string.
    let has_lost_apostrophe = labels.contains(LabelEvidence::STRING_KEY) && !layout.has_export_header();
    readings.extend(has_lost_apostrophe.then_some(KeyReading::UnescapedFormula));
    let setting =
        options.parsing.float_labels.or(FloatLabels::find(&options.get_key_settings(), Reserved::UserId.name()));
    let may_have_float_labels = match setting {
        Some(setting) => setting == FloatLabels::Integer && labels.contains(LabelEvidence::WHOLE_FLOAT),
        None => labels.contains(LabelEvidence::LONG_WHOLE_FLOAT),
    };
    readings.extend(may_have_float_labels.then(|| match setting.or(labels.infer_float_labels()) {
        Some(FloatLabels::Integer) => KeyReading::ConvertedFloat,
        _ => KeyReading::WholeFloat,
    }));
    let has_converted_dates = key.has_repeated_date && !labels.contains(LabelEvidence::NON_DATE);
    if has_converted_dates || (labels.contains(LabelEvidence::NON_ISO_DATE) && labels.infer_date_order().is_none()) {
        // Without a known order, only dates that both orders read alike are converted.
        let order = options.parsing.date_order.or_else(|| load.compute_settings(&Schema::default()).date_order);
        readings.extend(order.or(has_converted_dates.then_some(DateOrder::DayFirst)).map(|order| match order {
            DateOrder::DayFirst => KeyReading::DayFirstDate,
            DateOrder::MonthFirst => KeyReading::MonthFirstDate,
        }));
    }
    KeyReading::MARKER_COLUMNS.iter().filter(|(reading, _)| readings.contains(reading)).map(|(_, name)| *name).collect()
}

/// Returns the spelling of the value that `cell` has in a property of `key_type`. A cell that
/// the type cannot hold, or reads as null, keeps its text, and matches no event. While the property is `unknown`, the
/// key is spelled as in a `string`, and its [`KeyReading`] must be the number that events would read from `cell`.
pub(crate) fn format_table_key<'a>(
    cell: Cell<'a>,
    key_type: PropertyType,
    reader: &mut CellReader<'_>,
) -> Result<Option<Cow<'a, str>>, Problem> {
    let (column, conventions) = (Reserved::UserId.name(), reader.conventions);
    if key_type == PropertyType::Unknown {
        let mut format_as = |key_type| format_table_key(cell, key_type, reader);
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
        let keeps_date_text = || {
            let Inference::Survey(load) = &conventions.inference else { return false };
            // Two spellings of a date become one key, so that the put compares their rows.
            load.get_key_survey().filter(|key| !key.has_repeated_date).is_some_and(|key| {
                key.labels.infer_date_order().is_some()
                    || cell.format_value().is_some_and(|text| KeyReading::UnorderedDate.format_key(&text).is_some())
            })
        };
        return match reader.normalize_label(cell, column)? {
            Cell::Date(_) if keeps_date_text() => cell.to_text(),
            normalized => normalized.to_text(),
        };
    }
    match cell.to_number(key_type, column, reader) {
        Ok(Some(number)) if key_type == PropertyType::Boolean => Cell::Boolean(number.stored.value != 0).to_text(),
        // A query matches it with its number, unless the table has that key too.
        Ok(Some(_)) if cell.format_value().is_some_and(|key| is_padded_integer(&key)) => cell.to_text(),
        Ok(Some(number)) if number.is_decimal => Cell::Decimal(number.stored).to_text(),
        Ok(Some(number)) => Cell::Integer(number.stored.value).to_text(),
        Ok(None)
        | Err(Problem::WrongType(_) | Problem::DecimalOutOfRange | Problem::NumericCode | Problem::RefusedCode) => {
            cell.to_text()
        }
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
    use crate::{BodyBudget, Format, ReadOptions};

    fn create_options(key_type: PropertyType) -> ReadOptions {
        ReadOptions::default().adapt_to_table("code", &Schema::with_properties([("code", key_type)]).unwrap())
    }

    #[test]
    fn a_key_of_an_untyped_property_is_refused_only_if_a_query_cannot_read_its_number() {
        let read_table = |key| {
            let bytes = format!("code,label\n{key},a\nother,b\n").into();
            BodyBudget::new(u64::MAX).read_table_body(
                bytes,
                Some(Format::Csv),
                &create_options(PropertyType::Unknown),
                None,
            )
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
                budget.read_table_body(content.into(), Some(Format::Csv), &create_options(key_type), None).unwrap();
            assert_eq!([0, 1].map(|row| body.batches[0].user_ids.get(row).to_string()), ["1", "01"]);
        }
    }
}

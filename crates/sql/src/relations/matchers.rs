//! Spells the parts of a native query in SQL.

use userseq_model::query::{Condition, Matcher, Predicate};
use userseq_model::{Schema, Value};

pub(super) fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub(super) fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

pub(super) fn join_texts(texts: impl IntoIterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(texts).join(separator)
}

/// Returns a condition that is true for exactly the events that `matcher` selects.
pub(super) fn format_matcher(matcher: &Matcher, schema: &Schema) -> String {
    let types =
        matcher.event_types.iter().map(|names| format_list("event_type", names.iter().map(|name| quote_text(name))));
    let alternatives = join_texts(matcher.alternatives.iter().map(|matcher| format_matcher(matcher, schema)), " OR ");
    let conditions = types
        .chain(matcher.conditions.iter().map(|condition| format_condition(condition, schema)))
        .chain([alternatives]);
    let conditions =
        conditions.filter(|condition| !condition.is_empty()).map(|condition| format!(" AND ({condition})"));
    format!("(true{})", String::from_iter(conditions))
}

fn format_condition(Condition { field, predicate }: &Condition, schema: &Schema) -> String {
    let column = quote_name(schema.get_current_name(&field.name));
    match predicate {
        Predicate::In(values) => format_list(&column, values.iter().map(format_value)),
        Predicate::NotIn(values) => format!("({}) IS NOT TRUE", format_list(&column, values.iter().map(format_value))),
        Predicate::Less(value) => format!("{column} < {}", format_value(value)),
        Predicate::LessOrEqual(value) => format!("{column} <= {}", format_value(value)),
        Predicate::Greater(value) => format!("{column} > {}", format_value(value)),
        Predicate::GreaterOrEqual(value) => format!("{column} >= {}", format_value(value)),
        Predicate::Contains(text) => format!("contains({column}, {})", quote_text(text)),
        Predicate::StartsWith(text) => format!("starts_with({column}, {})", quote_text(text)),
        Predicate::Regex(regex) => format!("regexp_like({column}, {})", quote_text(regex.as_str())),
        Predicate::IsNull => format!("{column} IS NULL"),
        Predicate::IsNotNull => format!("{column} IS NOT NULL"),
    }
}

fn format_list(column: &str, items: impl Iterator<Item = String>) -> String {
    let items = join_texts(items, ", ");
    if items.is_empty() { "false".to_owned() } else { format!("{column} IN ({items})") }
}

fn format_value(value: &Value) -> String {
    if let Value::String(text) = value { quote_text(text) } else { value.to_string() }
}

//! Short descriptions of matchers, which label the steps of a funnel.

use userseq_model::Value;
use userseq_model::query::{Condition, Matcher, Predicate};

use super::text::escape_text;

/// Describes `matcher`, for example as `click [device = mobile]`.
pub fn describe_matcher(matcher: &Matcher) -> String {
    let mut description = matcher.event_types.as_ref().map_or_else(|| "any event".to_owned(), |names| names.join("|"));
    if !matcher.conditions.is_empty() {
        let conditions: Vec<String> = matcher.conditions.iter().map(describe_condition).collect();
        description += &format!(" [{}]", conditions.join(", "));
    }
    description = escape_text(&description);
    if !matcher.alternatives.is_empty() {
        description +=
            &format!(" ({})", Vec::from_iter(matcher.alternatives.iter().map(describe_matcher)).join(" or "));
    }
    description
}

fn describe_condition(condition: &Condition) -> String {
    let comparison = match &condition.predicate {
        Predicate::In(values) => format!("= {}", list_values(values)),
        Predicate::NotIn(values) => format!("!= {}", list_values(values)),
        Predicate::Less(value) => format!("< {value}"),
        Predicate::LessOrEqual(value) => format!("<= {value}"),
        Predicate::Greater(value) => format!("> {value}"),
        Predicate::GreaterOrEqual(value) => format!(">= {value}"),
        Predicate::Contains(text) => format!("contains {text}"),
        Predicate::StartsWith(text) => format!("starts with {text}"),
        Predicate::Regex(regex) => format!("matches {regex}"),
        Predicate::IsNull => "is null".to_owned(),
        Predicate::IsNotNull => "is not null".to_owned(),
    };
    format!("{} {comparison}", condition.field.name)
}

fn list_values(values: &[Value]) -> String {
    const MAX_LISTED_VALUES: usize = 4;
    match values.len() {
        1..=MAX_LISTED_VALUES => values.iter().map(Value::to_string).collect::<Vec<_>>().join("|"),
        value_count => format!("({value_count} values)"),
    }
}

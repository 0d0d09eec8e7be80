//! Lists such as `[{"key": "page", "value": "/"}]`, in which BigQuery and web analytics export a map as JSON.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry<'a> {
    key: String,
    #[serde(borrow)]
    value: &'a RawValue,
}

/// A value of Google Analytics, which has a member for each type.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TypedValue<'a> {
    #[serde(borrow)]
    string_value: Option<&'a RawValue>,
    int_value: Option<&'a RawValue>,
    float_value: Option<&'a RawValue>,
    double_value: Option<&'a RawValue>,
    /// The time at which a user property was set.
    #[serde(rename = "set_timestamp_micros")]
    _set_time: Option<IgnoredAny>,
}

/// Returns the key and the JSON of each value in `json`, unless that is no list of entries. The values borrow from `json`.
pub(super) fn parse_entries(json: &str) -> Option<Vec<(String, &str)>> {
    let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
    let mut entries = Vec::new();
    for item in items {
        let Entry { key, value } = parse_object(item.get())?;
        match parse_object(value.get()) {
            Some(TypedValue { string_value, int_value, float_value, double_value, .. }) => {
                let [text, integer, float, double] =
                    [string_value, int_value, float_value, double_value].map(|value| value.map(RawValue::get));
                let values = [text, integer.map(unquote_integer), float, double].into_iter().flatten();
                entries.extend(values.map(|value| (key.clone(), value)));
            }
            None => entries.push((key, value.get())),
        }
    }
    Some(entries)
}

/// BigQuery writes every integer as a string.
fn unquote_integer(json: &str) -> &str {
    let text = json.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    text.filter(|text| text.parse::<i64>().is_ok_and(|value| itoa::Buffer::new().format(value) == *text))
        .unwrap_or(json)
}

/// The library would also read a list as a struct.
fn parse_object<'a, T: Deserialize<'a>>(json: &'a str) -> Option<T> {
    json.starts_with('{').then(|| serde_json::from_str(json).ok())?
}

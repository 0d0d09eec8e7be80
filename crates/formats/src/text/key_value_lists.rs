//! Lists such as `[{"key": "page", "value": "/"}]`, in which BigQuery and web analytics export a map as JSON.

use serde::Deserialize;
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
}

/// Returns the key and the JSON of each value in `json`, unless that is no list of entries. The values borrow from `json`.
pub(super) fn parse_entries(json: &str) -> Option<Vec<(String, &str)>> {
    let items: Vec<&RawValue> = serde_json::from_str(json).ok()?;
    let mut entries = Vec::new();
    for item in items {
        let Entry { key, value } = parse_object(item.get())?;
        match parse_object(value.get()) {
            Some(TypedValue { string_value, int_value, float_value, double_value }) => {
                let values = [string_value, int_value, float_value, double_value].into_iter().flatten();
                entries.extend(values.map(|value| (key.clone(), value.get())));
            }
            None => entries.push((key, value.get())),
        }
    }
    Some(entries)
}

/// The library would also read a list as a struct.
fn parse_object<'a, T: Deserialize<'a>>(json: &'a str) -> Option<T> {
    json.starts_with('{').then(|| serde_json::from_str(json).ok())?
}

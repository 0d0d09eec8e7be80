//! The parameters of a report: values in its query that a request may replace.
//!
//! Invariant: an argument replaces a value by one of the same JSON type, so it cannot add a field or a condition.

use std::collections::BTreeMap;

use serde_json::value::{RawValue, to_raw_value};
use userseq_model::{Error, Result};

/// By the name of each parameter, the JSON pointers of its values in the query.
pub type ReportParameters = BTreeMap<String, Vec<String>>;
/// Pairs of the name of a parameter and a value. The name of a list may repeat.
pub type Arguments = Vec<(String, String)>;

/// What precedes the name of a parameter in a query string.
pub const ARGUMENT_PREFIX: &str = "param.";
const MAX_POINTER_COUNT: usize = 64;
/// The limit of a name and of a pointer.
const MAX_TEXT_BYTES: usize = 100;

/// Fails unless each of `parameters` has a valid name, and points to values of `query_json` that an argument can replace.
pub fn check_parameters(query_json: &str, parameters: &ReportParameters) -> Result<()> {
    if parameters.values().map(Vec::len).sum::<usize>() > MAX_POINTER_COUNT {
        return Err(Error::invalid_request(format!("parameters may have {MAX_POINTER_COUNT} pointers in total")));
    }
    for (name, pointers) in parameters {
        let reject = |reason: String| Error::invalid_request(format!("parameter {name:?}: {reason}"));
        let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
        if !has_valid_characters || !(1..=MAX_TEXT_BYTES).contains(&name.len()) || pointers.is_empty() {
            return Err(reject(format!(
                "expected 1 to {MAX_TEXT_BYTES} ASCII letters, digits, '_' or '-', and a pointer"
            )));
        }
        for pointer in pointers {
            if pointer.len() > MAX_TEXT_BYTES || pointer == "/type" {
                return Err(reject(format!("a pointer has at most {MAX_TEXT_BYTES} bytes, and is not /type")));
            }
            let check_value = |json: &str| find_scalar_type(json).map(|_| json.to_owned());
            replace_value(query_json, pointer, &check_value)
                .map_err(|reason| reject(format!("{pointer:?} {reason}")))?;
        }
    }
    Ok(())
}

/// Returns `query_json` with `arguments` in place of the values of their `parameters`. The others keep their values.
pub fn bind_arguments(
    query_json: &str,
    parameters: &ReportParameters,
    arguments: &[(String, String)],
) -> Result<String> {
    check_argument_names(&Vec::from_iter(parameters.keys()), arguments)?;
    let mut query_json = query_json.to_owned();
    for (name, pointers) in parameters {
        let texts = Vec::from_iter(arguments.iter().filter(|(other, _)| other == name).map(|(_, text)| text.as_str()));
        for pointer in pointers.iter().filter(|_| !texts.is_empty()) {
            query_json = replace_value(&query_json, pointer, &|json| convert_texts(json, &texts))
                .map_err(|reason| Error::invalid_request(format!("parameter {name:?} {reason}")))?;
        }
    }
    Ok(query_json)
}

/// Fails unless each of `arguments` has one of `names`.
pub fn check_argument_names(names: &[&String], arguments: &[(String, String)]) -> Result<()> {
    arguments.iter().find(|(name, _)| !names.contains(&name)).map_or(Ok(()), |(name, _)| {
        Err(Error::invalid_request(format!("unknown parameter {name:?}; expected one of {names:?}")))
    })
}

#[derive(Clone, Copy)]
enum ScalarType {
    String,
    Number,
    Boolean,
}

/// Returns the type of the value `json`, or of the items of that list.
fn find_scalar_type(json: &str) -> Result<ScalarType, String> {
    match json.strip_prefix('[').unwrap_or(json).trim_start().bytes().next() {
        Some(b'"') => Ok(ScalarType::String),
        Some(b'-' | b'0'..=b'9') => Ok(ScalarType::Number),
        Some(b't' | b'f') => Ok(ScalarType::Boolean),
        _ => Err("is no string, number or boolean, and no list of them".to_owned()),
    }
}

/// Returns `texts` as JSON of the type of the value `json`. A number keeps its digits.
fn convert_texts(json: &str, texts: &[&str]) -> Result<String, String> {
    let scalar_type = find_scalar_type(json)?;
    let convert_text = |text: &&str| match scalar_type {
        ScalarType::String => Ok(serde_json::Value::from(*text).to_string()),
        ScalarType::Number if serde_json::from_str::<serde_json::Number>(text).is_ok() => Ok((*text).to_owned()),
        ScalarType::Boolean if ["true", "false"].contains(text) => Ok((*text).to_owned()),
        ScalarType::Number => Err(format!("must be a number, not {text:?}")),
        ScalarType::Boolean => Err(format!("must be true or false, not {text:?}")),
    };
    let items = texts.iter().map(convert_text).collect::<Result<Vec<_>, _>>()?;
    match &items[..] {
        _ if json.starts_with('[') => Ok(format!("[{}]", items.join(","))),
        [item] => Ok(item.clone()),
        _ => Err(format!("takes one value, not {}", items.len())),
    }
}

/// Returns `json` with the value at `pointer` replaced by what `convert` makes of it. All other values keep their text.
fn replace_value(
    json: &str,
    pointer: &str,
    convert: &dyn Fn(&str) -> Result<String, String>,
) -> Result<String, String> {
    if pointer.is_empty() {
        return convert(json);
    }
    let create_missing_error = || "points to no value of the query".to_owned();
    let path = pointer.strip_prefix('/').ok_or_else(create_missing_error)?;
    // No field of a query has a `/` or a `~`, which a pointer would escape.
    let (segment, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
    let replace_child = |child: Option<&mut Box<RawValue>>| {
        let child = child.ok_or_else(create_missing_error)?;
        *child =
            RawValue::from_string(replace_value(child.get(), rest, convert)?).map_err(|error| error.to_string())?;
        Ok::<_, String>(())
    };
    let value = if let Ok(mut items) = serde_json::from_str::<Vec<Box<RawValue>>>(json) {
        replace_child(segment.parse().ok().and_then(|index: usize| items.get_mut(index)))?;
        to_raw_value(&items)
    } else {
        let mut fields = serde_json::from_str::<BTreeMap<String, Box<RawValue>>>(json).unwrap_or_default();
        replace_child(fields.get_mut(segment))?;
        to_raw_value(&fields)
    };
    Ok(value.expect("the keys are strings").get().to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUERY: &str = r#"{"a": [{"text": "x"}, 0.10], "flag": true, "list": [ 1, 2], "null": null, "type": "count"}"#;

    fn create_parameters(pairs: &[(&str, &str)]) -> ReportParameters {
        pairs.iter().map(|(name, pointer)| (name.to_string(), vec![pointer.to_string()])).collect()
    }

    fn bind_texts(arguments: &[(&str, &str)]) -> Result<String> {
        let parameters = [("text", "/a/0/text"), ("number", "/a/1"), ("flag", "/flag"), ("list", "/list")];
        check_parameters(QUERY, &create_parameters(&parameters))?;
        let arguments = Vec::from_iter(arguments.iter().map(|(name, text)| (name.to_string(), text.to_string())));
        bind_arguments(QUERY, &create_parameters(&parameters), &arguments)
    }

    #[test]
    fn an_argument_keeps_the_type_of_its_value_and_its_own_digits() {
        assert_eq!(bind_texts(&[]).unwrap(), QUERY);
        assert_eq!(
            bind_texts(&[("text", r#"", "b": "1"#), ("list", "123456789012.000001"), ("list", "4"), ("flag", "false")])
                .unwrap(),
            r#"{"a":[{"text":"\", \"b\": \"1"},0.10],"flag":false,"list":[123456789012.000001,4],"null":null,"type":"count"}"#
        );
    }

    #[test]
    fn an_argument_of_another_type_or_name_is_refused() {
        for argument in [("number", "1, 2"), ("number", "{}"), ("list", "1]"), ("flag", "1"), ("other", "1")] {
            assert!(bind_texts(&[argument]).is_err(), "{argument:?}");
        }
        assert!(bind_texts(&[("text", "a"), ("text", "b")]).is_err());
    }

    #[test]
    fn a_parameter_must_point_to_a_scalar_or_a_list_of_them() {
        for pointer in ["", "flag", "/", "/a", "/a/0", "/a/2", "/flag/0", "/null", "/type", "/absent"] {
            assert!(check_parameters(QUERY, &create_parameters(&[("name", pointer)])).is_err(), "{pointer}");
        }
        assert!(check_parameters(QUERY, &create_parameters(&[("a b", "/flag")])).is_err());
    }
}

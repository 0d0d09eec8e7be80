//! Serializes a group with the type of each value. [`Value`]'s own form is JSON, in which a whole decimal is an integer.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use userseq_model::{Amount, Value};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Value")]
enum ValueVariant {
    Null,
    Boolean(bool),
    Integer(i64),
    Decimal(#[serde(with = "Trillionths")] Amount),
    String(String),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Amount")]
struct Trillionths(i128);

#[derive(Serialize, Deserialize)]
struct TaggedValue(#[serde(with = "ValueVariant")] Value);

pub fn serialize<S: Serializer>(group: &[Value], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(group.iter().cloned().map(TaggedValue))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Value>, D::Error> {
    Ok(Vec::deserialize(deserializer)?.into_iter().map(|TaggedValue(value)| value).collect())
}

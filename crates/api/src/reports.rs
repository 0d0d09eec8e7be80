//! The bodies of reports, the saved queries of a dataset.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

/// Creates a report or changes its query.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReportDefinition {
    /// The query.
    #[schema(value_type = Object)]
    pub query: Box<RawValue>,
    /// How the workbench shows the result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub view: Option<Box<RawValue>>,
    /// By the name of each parameter, the JSON pointers of the values in the query that `param.NAME` replaces.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, Vec<String>>,
    /// Gives the report to the tokens with this name. It needs the role `admin`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// Saves the query even if it names a property or a table that the dataset lacks.
    #[serde(default)]
    pub is_unchecked: bool,
}

/// Returns `query_json` as a report stores it: with an empty `user_id`, if it has one, since no erasure would remove the
/// value. The field stays, so the query remains invalid.
pub fn redact_user_id(query_json: &str) -> String {
    let mut fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(query_json).unwrap_or_default();
    let Some(user_id) = fields.get_mut("user_id") else { return query_json.to_owned() };
    *user_id = serde_json::from_str(r#""""#).expect("an empty string is JSON");
    serde_json::to_string(&fields).expect("the keys are strings")
}

/// A saved query.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// Its name, which is unique in its dataset.
    pub name: String,
    /// The name of the tokens that may change it, besides those with the role `admin`.
    pub owner: String,
    /// The query.
    #[schema(value_type = Object)]
    pub query: Box<RawValue>,
    /// How the workbench shows the result.
    #[schema(value_type = Option<Object>)]
    pub view: Option<Box<RawValue>>,
    /// See [`ReportDefinition::parameters`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub parameters: BTreeMap<String, Vec<String>>,
    /// When the query was last saved, in RFC 3339.
    pub saved_at: String,
    /// Whether it has a link.
    pub has_link: bool,
}

/// The reports of a dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReportList {
    /// The reports, by name.
    pub reports: Vec<Report>,
}

/// The URL at which anybody can fetch the current result of one report.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReportLink {
    /// Its path and query string, on any node. They hold a secret token, which cannot be read again.
    pub path: String,
    /// When it stops working, in RFC 3339: when the caller's own token expires.
    pub expires_at: Option<String>,
}

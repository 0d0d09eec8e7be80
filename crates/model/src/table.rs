//! Tables, which give events more properties: by the value of one of theirs, or by their user.
//!
//! The rows of a table are stored as the events of a dataset of their own. A row's key is its `user_id`, so the rows of
//! a user table lie in the partitions of their users. All rows have one timestamp, type and event id.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Property, Result, Sequence, Timestamp};

/// The key of a user table.
pub const USER_KEY: &str = "user_id";
/// The column of every user table that says whether the table has the user.
pub const MEMBERSHIP_COLUMN: &str = "is_member";
/// The timestamp of every stored row.
pub const TABLE_ROW_TIMESTAMP: Timestamp = 0;
/// The event type of every stored row.
pub const TABLE_ROW_TYPE: &str = "row";
/// The event id of every stored row, so that two rows with one key have one identity.
pub const TABLE_ROW_ID: u64 = 0;
/// The most keys of a lookup table, which every node that scans holds in memory.
pub const MAX_LOOKUP_KEY_COUNT: u64 = 10_000_000;
const MAX_NAME_LENGTH: usize = 64;

/// A table as one snapshot has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// The prefix of its columns in queries.
    pub name: String,
    /// The property or `event_type` whose value selects a row, or [`USER_KEY`].
    pub key: String,
    /// The other columns.
    pub columns: Vec<Property>,
    /// Differs between any two contents of any tables.
    pub version: TableVersion,
    /// Whether the dataset may have properties with its prefix. Each then hides the column of its name.
    #[serde(default)]
    pub is_shadowable: bool,
}

/// Identifies the rows of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableVersion {
    /// The id of the dataset that stores the rows. Putting a table again creates another.
    pub storage_id: u64,
    /// A sequence from which on, up to the snapshot, no user was erased from it.
    pub sequence: Sequence,
}

impl Table {
    /// Returns the one of `tables` that is called `name`, or a `not_found` error.
    pub fn find<'a>(tables: &'a [Arc<Self>], name: &str) -> Result<&'a Arc<Self>> {
        let table = tables.iter().find(|table| table.name == name);
        table.ok_or_else(|| Error::new(ErrorCode::NotFound, format!("table {name:?} does not exist")))
    }

    /// Returns whether the key is the user.
    pub fn is_user_table(&self) -> bool {
        self.key == USER_KEY
    }

    /// Returns the name of the column that `property` refers to, if it has the prefix of the table `table_name`.
    pub fn strip_prefix<'a>(table_name: &str, property: &'a str) -> Option<&'a str> {
        property.strip_prefix(table_name)?.strip_prefix('.')
    }
}

/// Returns a condition that holds for the name of each table that `query_json` uses, and for few others.
pub fn create_table_name_filter(query_json: &str) -> impl Fn(&str) -> bool {
    let prefixes = BTreeSet::from_iter(query_json.split('"').filter_map(|text| text.split('.').next()));
    // No other escape spells a character of a name.
    let has_unicode_escape = query_json.contains("\\u");
    move |name| has_unicode_escape || prefixes.contains(name)
}

/// Fails unless `name` is valid for a table.
pub fn validate_table_name(name: &str) -> Result<()> {
    let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    if !has_valid_characters || !(1..=MAX_NAME_LENGTH).contains(&name.len()) {
        let message = format!("table name {name:?} must be 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '_' or '-'");
        return Err(Error::invalid_request(message));
    }
    Ok(())
}

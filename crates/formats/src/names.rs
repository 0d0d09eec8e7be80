//! Maps the column names of a file to the event model's: renames first, then other spellings of the same name.

use heck::ToSnakeCase;
use serde::{Deserialize, Serialize};

use crate::ReadOptions;

/// The column in which pandas stores a data frame's unnamed index.
const PANDAS_INDEX_COLUMN: &str = "__index_level_0__";

/// A column that is not a property.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reserved {
    UserId,
    Timestamp,
    EventType,
    EventId,
    /// A generated id or, under the name `_occurrence`, the index of a row among identical ones.
    Occurrence,
}

impl Reserved {
    pub(crate) const ALL: [Self; 5] = [Self::UserId, Self::Timestamp, Self::EventType, Self::EventId, Self::Occurrence];
    /// The first columns of every export of events.
    pub(crate) const EXPORTED: [Self; 4] = [Self::UserId, Self::Timestamp, Self::EventType, Self::EventId];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::UserId => "user_id",
            Self::Timestamp => "timestamp",
            Self::EventType => "event_type",
            Self::EventId => "event_id",
            Self::Occurrence => userseq_model::GENERATED_ID_COLUMN,
        }
    }

    pub(crate) fn find_exact(name: &str) -> Option<Self> {
        Self::ALL
            .into_iter()
            .find(|reserved| reserved.name() == name)
            .or((name == "_occurrence").then_some(Self::Occurrence))
    }

    fn find_similar(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|&reserved| reserved != Self::Occurrence && is_same_name(reserved.name(), name))
    }
}

/// What a column of a file holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Reserved(Reserved),
    /// `name` is what a new dataset calls the property, and `spelling` what the file calls it after renames.
    Property {
        name: String,
        spelling: String,
    },
    Dropped,
}

/// The naming rules of one input, fixed by its header (in NDJSON, the keys of its first row).
#[derive(Clone, Debug)]
pub(crate) struct ColumnNames {
    renames: Vec<(String, String)>,
    user_id_columns: Vec<String>,
    /// The reserved columns that the header spells exactly. A similar name beside one of them is a property.
    exact_columns: Vec<Reserved>,
    /// Whether the header spells reserved columns like `User ID`; properties then become snake case too.
    is_restyled: bool,
    /// Whether a row may lack the column `event_id`, and only the dataset's schema makes a similar name a property.
    has_event_id_property: bool,
    /// If the input is a table: its spelling of the key column, which is then the only reserved one.
    table_key: Option<String>,
    drops_properties: bool,
}

impl ColumnNames {
    pub(crate) fn new(header: &[String], options: &ReadOptions) -> Self {
        let rename_to_user_id = |column: &String| (column.clone(), Reserved::UserId.name().to_owned());
        let mut names = Self {
            renames: options
                .user_id_columns
                .iter()
                .map(rename_to_user_id)
                .chain(options.renames.iter().cloned())
                .collect(),
            user_id_columns: options.user_id_columns.clone(),
            exact_columns: Vec::new(),
            is_restyled: false,
            has_event_id_property: false,
            table_key: None,
            drops_properties: options.drops_properties,
        };
        if let Some(key) = &options.table_key {
            let spellings = || header.iter().map(|name| names.rename(name));
            let spelling =
                spellings().find(|name| name == key).or_else(|| spellings().find(|name| is_same_name(name, key)));
            return Self { table_key: Some(spelling.unwrap_or(key).to_owned()), ..names };
        }
        names.exact_columns = header.iter().filter_map(|name| Reserved::find_exact(names.rename(name))).collect();
        // This precedes the next step, so that the schema does not change the properties of the other columns.
        names.is_restyled = header.iter().any(|name| names.find_restyled(names.rename(name)).is_some());
        names.has_event_id_property =
            options.requires_exact_event_id && !names.exact_columns.contains(&Reserved::EventId);
        names.exact_columns.extend(names.has_event_id_property.then_some(Reserved::EventId));
        names
    }

    /// Adapts the rules to an input whose rows need not have the columns of its header, such as `event_id`.
    pub(crate) fn allow_missing_columns(&mut self, options: &ReadOptions) {
        self.has_event_id_property = options.requires_exact_event_id && self.table_key.is_none();
    }

    /// Returns whether the header spells a reserved column like `User ID`.
    pub(crate) fn is_restyled(&self) -> bool {
        self.is_restyled
    }

    /// Returns whether the rules of an input depend on whether its header has `column`.
    pub(crate) fn is_rule_column(&self, column: &str) -> bool {
        Reserved::find_similar(self.rename(column)).is_some()
    }

    pub(crate) fn get_role(&self, column: &str) -> Role {
        let spelling = self.rename(column);
        let reserved = match &self.table_key {
            Some(key) => (spelling == key).then_some(Reserved::UserId),
            None => Reserved::find_exact(spelling).or_else(|| self.find_restyled(spelling)),
        };
        if let Some(reserved) = reserved {
            return Role::Reserved(reserved);
        }
        let is_renamed = spelling != column;
        if self.drops_properties || (spelling.is_empty() && is_renamed) || spelling == PANDAS_INDEX_COLUMN {
            return Role::Dropped;
        }
        let restyled = self.is_restyled_column(column).then(|| convert_to_snake_case(spelling));
        let is_valid = |name: &String| !name.split('.').any(str::is_empty) && Reserved::find_exact(name).is_none();
        let name = restyled.filter(is_valid).unwrap_or_else(|| spelling.to_owned());
        Role::Property { name, spelling: spelling.to_owned() }
    }

    /// Returns whether `column` is also matched by its snake-case name, which has no punctuation.
    pub(crate) fn is_restyled_column(&self, column: &str) -> bool {
        self.is_restyled && self.rename(column) == column
    }

    /// Returns whether `column` was the event id in release 0.3.0, and before the dataset had a property of its name.
    pub(crate) fn was_event_id(&self, column: &str) -> bool {
        self.has_event_id_property && Reserved::find_similar(self.rename(column)) == Some(Reserved::EventId)
    }

    /// Returns whether `column` is a name such as `eventId`, which a later schema can make a property.
    pub(crate) fn is_restyled_event_id(&self, column: &str) -> bool {
        self.table_key.is_none() && self.find_restyled(self.rename(column)) == Some(Reserved::EventId)
    }

    /// Returns the index of `column` among the columns that `user_id` is taken from.
    pub(crate) fn find_user_id_rank(&self, column: &str) -> Option<usize> {
        let find =
            |is_match: fn(&str, &str) -> bool| self.user_id_columns.iter().position(|name| is_match(name, column));
        find(|name, column| name == column).or_else(|| find(is_same_name))
    }

    /// Returns the ranks of two `columns`, if `user_id` may be taken from either.
    pub(crate) fn rank_user_id_columns(&self, [left, right]: [&str; 2]) -> Option<(usize, usize)> {
        Some((self.find_user_id_rank(left)?, self.find_user_id_rank(right)?)).filter(|ranks| ranks.0 != ranks.1)
    }

    pub(crate) fn has_column(&self, header: &[String], reserved: Reserved) -> bool {
        header.iter().any(|column| self.get_role(column) == Role::Reserved(reserved))
    }

    fn rename<'a>(&'a self, column: &'a str) -> &'a str {
        let find = |is_match: fn(&str, &str) -> bool| self.renames.iter().find(|(from, _)| is_match(from, column));
        find(|from, column| from == column)
            .or_else(|| find(is_same_name))
            .map_or_else(|| self.drop_if_nested(column), |(_, to)| to)
    }

    /// Returns an empty name if `column` is within an object that is dropped.
    fn drop_if_nested<'a>(&self, column: &'a str) -> &'a str {
        if self.renames.iter().any(|(from, to)| to.is_empty() && is_within(column, from)) { "" } else { column }
    }

    /// Returns whether no value within the object `column` is read.
    pub(crate) fn is_object_dropped(&self, column: &str) -> bool {
        !self.renames.is_empty()
            && self.rename(column).is_empty()
            && !self.renames.iter().any(|(from, _)| is_within(from, column))
    }

    /// Returns the value that the input's path gives for `event_type`.
    pub(crate) fn find_partition_event_type<'a>(&self, options: &'a ReadOptions) -> Option<&'a str> {
        let mut values = options.partition_values.iter();
        values.find(|(name, _)| self.get_role(name) == Role::Reserved(Reserved::EventType))?.1.as_deref()
    }

    fn find_restyled(&self, name: &str) -> Option<Reserved> {
        Reserved::find_similar(name).filter(|reserved| !self.exact_columns.contains(reserved))
    }
}

/// Returns `column` in snake case, without any punctuation but the dots between nested names.
pub(crate) fn convert_to_snake_case(column: &str) -> String {
    Vec::from_iter(column.split('.').map(str::to_snake_case)).join(".")
}

/// Returns the required columns that `header` lacks.
pub(crate) fn find_missing_columns(header: &[String], options: &ReadOptions) -> Vec<Reserved> {
    let names = ColumnNames::new(header, options);
    let has_constant_type = options.event_type.is_some() || names.find_partition_event_type(options).is_some();
    [Reserved::UserId, Reserved::Timestamp, Reserved::EventType]
        .into_iter()
        .filter(|&reserved| reserved != Reserved::EventType || !has_constant_type)
        .filter(|&reserved| reserved == Reserved::UserId || options.table_key.is_none())
        .filter(|&reserved| !names.has_column(header, reserved))
        .collect()
}

/// Returns the message for a `header` that lacks a required column, if it does.
pub(crate) fn describe_missing_columns(header: &[String], options: &ReadOptions) -> Option<String> {
    let missing = find_missing_columns(header, options);
    let get_name = |reserved: Reserved| options.table_key.as_deref().unwrap_or(reserved.name());
    let mut fix = format!("map a column with --rename FROM={}", get_name(*missing.first()?));
    if missing.contains(&Reserved::EventType) {
        fix.push_str(", or give a constant type with --event-type");
    }
    let missing: Vec<_> = missing.into_iter().map(get_name).collect();
    let found: Vec<_> = header.iter().take(40).map(|name| crate::error::shorten_text(name)).collect();
    Some(format!("no column {}; the columns are {found:?}; {fix}", missing.join(" or ")))
}

/// Returns the message for two columns of one input that snake case would merge, such as `$os` and `os`.
pub(crate) fn describe_merged_columns(left: &Role, right: &Role) -> Option<String> {
    let (Role::Property { name, spelling: left }, Role::Property { name: other_name, spelling: right }) = (left, right)
    else {
        return None;
    };
    (name == other_name && !is_same_name(left, right)).then(|| {
        format!("the columns {left:?} and {right:?} would both be the property {name:?}; map them with --rename")
    })
}

/// Returns whether `column` is a flattened member of `object`, at any depth.
pub(crate) fn is_within(column: &str, object: &str) -> bool {
    column.match_indices('.').any(|(index, _)| is_same_name(&column[..index], object))
}

/// Compares names without regard to letter case and word separators.
pub fn is_same_name(left: &str, right: &str) -> bool {
    fold_name(left).eq(fold_name(right))
}

/// Returns the characters of `name` that [`is_same_name`] compares.
pub(crate) fn fold_name(name: &str) -> impl Iterator<Item = char> {
    name.chars()
        .filter(|&character| !character.is_whitespace() && !"_-".contains(character))
        .flat_map(char::to_lowercase)
}

//! Maps the column names of a file to the event model's: renames first, then other spellings of the same name.
//!
//! The role of an event's column depends on its name, the options and the schema, and never on the other columns.

use serde::{Deserialize, Serialize};
use userseq_model::{TABLE_ROW_ID, TABLE_ROW_TIMESTAMP, TABLE_ROW_TYPE, is_same_name, is_standalone_metadata};

use crate::ReadOptions;
use crate::parse::Cell;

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

    pub(crate) fn find_similar(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|&reserved| reserved != Self::Occurrence && is_same_name(reserved.name(), name))
    }
}

/// What a column of a file holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Reserved(Reserved),
    /// With its name after renames.
    Property(String),
    Dropped,
}

/// The naming rules of one input.
#[derive(Clone, Debug)]
pub(crate) struct ColumnNames {
    renames: Vec<(String, String)>,
    user_id_columns: Vec<String>,
    shadowing_properties: Vec<String>,
    /// The type of every event, if the options or the path give one.
    constant_event_type: Option<String>,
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
            shadowing_properties: options.shadowing_properties.clone(),
            constant_event_type: options.event_type.clone(),
            table_key: None,
            drops_properties: options.drops_properties,
        };
        if let Some(key) = &options.table_key {
            let spellings = || header.iter().map(|name| names.rename(name)).filter(|_| !key.is_empty());
            let spelling =
                spellings().find(|name| name == key).or_else(|| spellings().find(|name| is_same_name(name, key)));
            return Self { table_key: Some(spelling.unwrap_or(key).to_owned()), ..names };
        }
        let is_event_type = |column| names.get_role(column) == Role::Reserved(Reserved::EventType);
        let partition = options.partition_values.iter().find(|(column, _)| is_event_type(column));
        names.constant_event_type = names.constant_event_type.or_else(|| partition?.1.clone());
        names
    }

    /// Returns whether `columns` spell a reserved one like `User ID`.
    pub(crate) fn is_restyled<'a>(&self, mut columns: impl Iterator<Item = &'a String>) -> bool {
        self.table_key.is_none()
            && columns
                .any(|column| matches!(self.get_role(column), Role::Reserved(it) if it.name() != self.rename(column)))
    }

    pub(crate) fn get_role(&self, column: &str) -> Role {
        let name = self.rename(column);
        let reserved = match &self.table_key {
            Some(key) => (name == key && !key.is_empty()).then_some(Reserved::UserId),
            None => Reserved::find_exact(name).or_else(|| self.find_restyled(name)),
        };
        match reserved {
            Some(reserved) => Role::Reserved(reserved),
            None if self.drops_properties || (name.is_empty() && name != column) || name == PANDAS_INDEX_COLUMN => {
                Role::Dropped
            }
            None if self.table_key.as_deref() == Some("") && is_standalone_metadata(name) => Role::Dropped,
            None => Role::Property(name.to_owned()),
        }
    }

    /// Returns whether `column` is a name such as `eventId`, which a later schema can make a property.
    pub(crate) fn is_restyled_event_id(&self, column: &str) -> bool {
        self.table_key.is_none()
            && self.rename(column) != Reserved::EventId.name()
            && self.find_restyled(self.rename(column)) == Some(Reserved::EventId)
    }

    /// Returns the value of a reserved column that the input lacks.
    #[inline]
    pub(crate) fn get_constant(&self, reserved: Reserved) -> Cell<'_> {
        match reserved {
            Reserved::UserId if self.table_key.as_deref() == Some("") => Cell::Integer(0),
            Reserved::Timestamp if self.table_key.is_some() => Cell::Timestamp(TABLE_ROW_TIMESTAMP),
            Reserved::EventType if self.table_key.is_some() => Cell::String(TABLE_ROW_TYPE),
            Reserved::EventId if self.table_key.is_some() => Cell::Integer(TABLE_ROW_ID as i64),
            Reserved::EventType => self.constant_event_type.as_deref().map_or(Cell::Null, Cell::String),
            _ => Cell::Null,
        }
    }

    #[inline]
    pub(crate) fn has_user_id_option(&self) -> bool {
        !self.user_id_columns.is_empty()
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

    /// A property takes every spelling of the optional `event_id`, but only its own of a required column.
    fn find_restyled(&self, name: &str) -> Option<Reserved> {
        Reserved::find_similar(name).filter(|reserved| {
            let is_match = |property: &String| {
                property == name || (*reserved == Reserved::EventId && is_same_name(property, name))
            };
            !self.shadowing_properties.iter().any(is_match)
        })
    }
}

/// Returns the required columns that `header` lacks.
pub(crate) fn find_missing_columns(header: &[String], options: &ReadOptions) -> Vec<Reserved> {
    let names = ColumnNames::new(header, options);
    [Reserved::UserId, Reserved::Timestamp, Reserved::EventType]
        .into_iter()
        .filter(|&reserved| reserved != Reserved::EventType || names.constant_event_type.is_none())
        .filter(|&reserved| {
            options.table_key.as_ref().is_none_or(|key| reserved == Reserved::UserId && !key.is_empty())
        })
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

/// Returns whether `column` is a flattened member of `object`, at any depth.
pub(crate) fn is_within(column: &str, object: &str) -> bool {
    column.match_indices('.').any(|(index, _)| is_same_name(&column[..index], object))
}

//! The fields whose values are not stored: the columns of tables, and the properties that a query computes.

use std::sync::Arc;

use regex::Regex;

use super::Field;
use super::fields::Fields;
use super::json_types::{JsonType, define_object};
use super::regex::compile_regex;
use crate::{Amount, Error, MAX_PROPERTY_COUNT, MEMBERSHIP_COLUMN, PropertyType, Result, Table};

/// The [`Field::property_index`] of the first derived field of a query. No stored property has such an index.
pub const FIRST_DERIVED_INDEX: usize = MAX_PROPERTY_COUNT;
pub(super) const MAX_DERIVED_FIELDS: usize = 16;
const MAX_BUCKET_BOUNDS: usize = 1_000;

/// A field and the definition of its values.
#[derive(Clone, Debug)]
pub struct DerivedField {
    /// The field, as the rest of the query refers to it.
    pub field: Field,
    /// Its definition. A field that this reads is stored, or comes earlier in the query's list.
    pub derivation: Derivation,
}

/// How the value of a derived field follows from an event.
#[derive(Clone, Debug)]
pub enum Derivation {
    /// A column of the row whose key is the spelling of `key`, or else has it as a [reading](super::KeyReading); null
    /// without such a row.
    Lookup {
        /// The lookup table.
        table: Arc<Table>,
        /// The field that the table's key names.
        key: Field,
        /// An index into the table's columns.
        column_index: usize,
    },
    /// A column of the user's row; null without such a row.
    UserAttribute {
        /// The user table.
        table: Arc<Table>,
        /// An index into the table's columns. Without one, the value is whether the user has a row.
        column_index: Option<usize>,
    },
    /// The first capture group of the first match, or that whole match if `regex` has no group; otherwise null.
    Extract {
        /// A text field.
        source: Field,
        /// The pattern.
        regex: Regex,
    },
    /// The label of the interval that holds the value; null for null.
    Buckets {
        /// A numeric field.
        source: Field,
        /// The increasing, exclusive upper bounds of all intervals but the last.
        bounds: Vec<Amount>,
    },
}

impl Derivation {
    /// Returns the table that the values come from, if any.
    pub fn find_table(&self) -> Option<&Arc<Table>> {
        match self {
            Self::Lookup { table, .. } | Self::UserAttribute { table, .. } => Some(table),
            Self::Extract { .. } | Self::Buckets { .. } => None,
        }
    }
}

/// Lists the first of `tables` for an error message.
fn format_table_names<'a>(mut tables: impl Iterator<Item = &'a Arc<Table>>) -> String {
    const MAX_NAME_COUNT: usize = 50;
    let names = Vec::from_iter(tables.by_ref().take(MAX_NAME_COUNT).map(|table| &table.name));
    match tables.count() {
        0 => format!("{names:?}"),
        omitted_count => format!("{names:?} and {omitted_count} more"),
    }
}

impl Fields<'_> {
    /// Looks up `property`, which the field `name` refers to.
    pub(super) fn resolve_field(&self, name: &str, property: &str) -> Result<Field> {
        self.find_field(property).map_err(|error| self.reject(name, error))
    }

    /// Returns the field that says whether the user table `table_name` has an event's user.
    pub(super) fn resolve_audience(&self, name: &str, table_name: &str) -> Result<Field> {
        let audiences = || self.context.scope.tables.iter().filter(|table| table.is_user_table());
        let Some(table) = audiences().find(|table| table.name == table_name) else {
            let names = format_table_names(audiences());
            return Err(self.reject(name, format!("unknown audience {table_name:?}; the dataset has {names}")));
        };
        // A property of this name does not hide the membership.
        let property = format!("{table_name}.{MEMBERSHIP_COLUMN}");
        let field = self.find_derived_field(&property);
        let field = field.map_or_else(|| self.add_table_column(&property, table, MEMBERSHIP_COLUMN), Ok);
        field.map_err(|error| self.reject(name, error))
    }

    fn find_derived_field(&self, name: &str) -> Option<Field> {
        let derived_fields = self.context.derived_fields.borrow();
        derived_fields.iter().find(|derived| derived.field.name == name).map(|derived| derived.field.clone())
    }

    fn find_field(&self, property: &str) -> Result<Field> {
        let scope = self.context.scope;
        if property == "event_type" {
            return Ok(Field::event_type());
        }
        // Unless a table is shadowable, a property can take the name of its column only once it is dropped. So in a
        // snapshot that has the table, the name means the column.
        let table = scope.tables.iter().find_map(|table| Some((table, Table::strip_prefix(&table.name, property)?)));
        let is_reserved = table.is_some_and(|(table, _)| !table.is_shadowable);
        if let Some((index, property_type)) = scope.schema.resolve_property(property).filter(|_| !is_reserved) {
            if table.is_some_and(|(table, column)| table.columns.iter().any(|other| other.name == column)) {
                self.context.hiding_properties.borrow_mut().insert(property.to_owned());
            }
            return Ok(Field { name: property.to_owned(), property_index: Some(index), property_type });
        }
        if let Some(field) = self.find_derived_field(property) {
            return Ok(field);
        }
        match table {
            Some((table, column)) => self.add_table_column(property, table, column),
            None => {
                let error = scope.schema.require_property(property).expect_err("the schema lacks the property");
                Err(if scope.tables.is_empty() {
                    error
                } else {
                    Error::invalid_request(format!(
                        "{error} and the tables {}",
                        format_table_names(scope.tables.iter())
                    ))
                })
            }
        }
    }

    fn add_table_column(&self, property: &str, table: &Arc<Table>, column: &str) -> Result<Field> {
        if table.is_standalone() {
            return Err(Error::invalid_request(format!("table {:?} has no key, so only SQL can read it", table.name)));
        }
        let column_index = table.columns.iter().position(|other| other.name == column);
        let property_type = column_index.map_or(PropertyType::Boolean, |index| table.columns[index].property_type);
        let derivation = match column_index {
            Some(column_index) if !table.is_user_table() => {
                Derivation::Lookup { table: table.clone(), key: self.find_field(&table.key)?, column_index }
            }
            _ if table.is_user_table() && (column_index.is_some() || column == MEMBERSHIP_COLUMN) => {
                Derivation::UserAttribute { table: table.clone(), column_index }
            }
            _ => {
                let (table_name, names) = (&table.name, Vec::from_iter(table.columns.iter().map(|other| &other.name)));
                let message = format!("unknown property {property:?}; table {table_name:?} has the columns {names:?}");
                return Err(Error::invalid_request(message));
            }
        };
        self.add_derived_field(property, property_type, derivation)
    }

    fn add_derived_field(&self, name: &str, property_type: PropertyType, derivation: Derivation) -> Result<Field> {
        let mut derived_fields = self.context.derived_fields.borrow_mut();
        if derived_fields.len() == MAX_DERIVED_FIELDS {
            let message = format!("a query may use {MAX_DERIVED_FIELDS} columns of tables and computed properties");
            return Err(Error::invalid_request(message));
        }
        let property_index = Some(FIRST_DERIVED_INDEX + derived_fields.len());
        let field = Field { name: name.to_owned(), property_index, property_type };
        derived_fields.push(DerivedField { field: field.clone(), derivation });
        Ok(field)
    }
}

define_object! {
    /// A text property that is computed from another one, by either `extract` or `buckets`.
    pub(super) struct ComputedJson -> () {
        /// The name by which the rest of the query refers to it.
        name: String,
        property: Field,
        /// A regex. The value is its first capture group, or the whole match if it has none.
        extract: Option<String>,
        /// Increasing numbers. The value names the interval between them, such as `[10, 50)`.
        buckets: Option<Vec<Amount>>,
    }
}

impl ComputedJson {
    /// Adds the property to the derived fields of the query.
    fn resolve(self, fields: &Fields) -> Result<()> {
        let Self { name, property: source, extract, buckets } = self;
        if name.contains('.') || name.is_empty() || fields.find_field(&name).is_ok() {
            return Err(fields.reject("name", format!("expected an unused name without a dot, found {name:?}")));
        }
        let required_type = if extract.is_some() { PropertyType::String } else { PropertyType::Decimal };
        let type_error = (!required_type.holds(source.property_type)).then(|| {
            let message = format!(
                "{:?} has type {}; extract needs a string, and buckets a number",
                source.name, source.property_type
            );
            fields.reject("property", message)
        });
        let derivation = match (extract, buckets) {
            (Some(pattern), None) => {
                let regex = compile_regex(&pattern, &fields.context.regex_usage);
                Derivation::Extract { source, regex: regex.map_err(|error| fields.reject("extract", error))? }
            }
            (None, Some(bounds)) => {
                if !(1..=MAX_BUCKET_BOUNDS).contains(&bounds.len()) || !bounds.is_sorted_by(|left, right| left < right)
                {
                    return Err(
                        fields.reject("buckets", format!("expected 1 to {MAX_BUCKET_BOUNDS} increasing numbers"))
                    );
                }
                Derivation::Buckets { source, bounds }
            }
            _ => return Err(fields.reject("extract", "expected exactly one of extract and buckets")),
        };
        type_error.map_or(Ok(()), Err)?;
        fields
            .add_derived_field(&name, PropertyType::String, derivation)
            .map(drop)
            .map_err(|error| fields.reject("name", error))
    }
}

//! Chooses the names of the properties that the columns of a write create.
//!
//! Below a header such as `User ID`, new properties get snake-case names. If that drops punctuation, as from `Cost ($)`,
//! the column becomes an alias of its property.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use userseq_model::{Error, Property, PropertyType, Result, Schema, fold_name, is_same_name};

use crate::ReadOptions;
use crate::names::{ColumnNames, Reserved, Role, is_within};

/// A column, after renames.
pub(crate) struct NamedColumn<'a> {
    pub name: &'a str,
    /// Whether a new property for it gets a snake-case name.
    pub is_restyled: bool,
    pub property_type: PropertyType,
}

/// Returns the properties that `columns` fill or create in a dataset of `schema`, with the aliases of the new ones.
pub(crate) fn name_properties(columns: &[NamedColumn<'_>], schema: &Schema) -> Result<Schema> {
    let indexes = Vec::from_iter(columns.iter().map(|column| schema.find_column(column.name)));
    let names = columns.iter().map(|column| column.name).chain(schema.properties.iter().map(|it| it.name.as_str()));
    let mut spellings = BTreeMap::<String, BTreeSet<&str>>::new();
    for name in names {
        spellings.entry(fold_name(&convert_to_snake_case(name)).collect()).or_default().insert(name);
    }
    let mut named = Schema::default();
    for (column, index) in columns.iter().zip(&indexes) {
        let snake_case = convert_to_snake_case(column.name);
        let is_valid = !snake_case.split('.').any(str::is_empty) && Reserved::find_similar(&snake_case).is_none();
        let name = match index {
            Some(index) => &schema.properties[*index].name,
            None if !column.is_restyled || !is_valid => column.name,
            None if spellings[&String::from_iter(fold_name(&snake_case))].len() == 1 => &snake_case,
            None => match schema.find_column(&snake_case).filter(|index| !indexes.contains(&Some(*index))) {
                Some(index) if !schema.parsing.aliases.values().any(|name| *name == schema.properties[index].name) => {
                    return Err(describe_ambiguous_column(column.name, &schema.properties[index].name));
                }
                _ => column.name,
            },
        };
        named.add_property(name, column.property_type)?;
        if index.is_none() && !is_same_name(name, column.name) {
            named.parsing.aliases.insert(column.name.to_owned(), name.to_owned());
        }
    }
    Ok(named)
}

fn describe_ambiguous_column(column: &str, property: &str) -> Error {
    Error::invalid_request(format!(
        "column {column:?} may be the property {property:?} or a new one; map it with --rename or an alias, or declare it"
    ))
}

/// Returns `column` in snake case, without any punctuation but the dots between nested names.
fn convert_to_snake_case(column: &str) -> String {
    Vec::from_iter(column.split('.').map(str::to_snake_case)).join(".")
}

/// Returns the properties and aliases that a dataset with `schema` lacks for `columns`, which are typed columns of an
/// input with `header`. They are named as inference from that input names them.
pub fn name_header_properties(columns: &[Property], header: &[String], schema: &Schema) -> Result<Schema> {
    let names = ColumnNames::new(header, &ReadOptions::default().adapt_to_schema(schema));
    let is_restyled = names.is_restyled(header.iter());
    let columns = columns.iter().filter(|column| matches!(names.get_role(&column.name), Role::Property(_)));
    let columns = columns.map(|it| NamedColumn { name: &it.name, is_restyled, property_type: it.property_type });
    let mut named = name_properties(&Vec::from_iter(columns), schema)?;
    named.properties.retain(|property| schema.find_property(&property.name).is_none());
    Ok(named)
}

/// Adds to `schema` the properties of `inferred` that it lacks under every spelling of their names.
pub fn add_new_properties(schema: &mut Schema, inferred: &[Property]) -> Result<()> {
    let is_new = |Property { name, property_type }: &&Property| {
        // An object that is null in every row is no property beside its members.
        let is_object = *property_type == PropertyType::Unknown
            && schema.properties.iter().any(|other| is_within(&other.name, name));
        !is_object && schema.find_column(name).is_none()
    };
    for Property { name, property_type } in Vec::from_iter(inferred.iter().filter(is_new)) {
        // Another program may have flattened the same member with an underscore.
        let flattened = name.replace('.', "_");
        if schema.find_property(&flattened).is_some() && inferred.iter().all(|other| other.name != flattened) {
            return Err(describe_ambiguous_column(name, &flattened));
        }
        schema.add_property(name, *property_type)?;
    }
    Ok(())
}

/// Like [`add_new_properties`], with the aliases and settings of `inferred`.
pub fn extend_schema(schema: &mut Schema, inferred: &Schema) -> Result<()> {
    add_new_properties(schema, &inferred.properties)?;
    schema.parsing.merge(&inferred.parsing).map(drop)
}

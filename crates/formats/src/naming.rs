//! Chooses the names of the properties that the columns of a write fill or create.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::{Property, Schema};

use crate::ReadOptions;
use crate::binding::find_property;
use crate::names::{ColumnNames, Reserved, Role, convert_to_snake_case, is_same_name};

/// Sets the name in each (name, spelling) of `columns` to that of the property of `schema` that the column fills. A new
/// one keeps its spelling if only punctuation distinguishes it from another column or property, as for `$os` and `os`.
pub(crate) fn choose_property_names(columns: Vec<(&mut String, &str)>, schema: &Schema) {
    let distinct_columns = BTreeSet::from_iter(columns.iter().map(|(name, spelling)| ((*name).clone(), *spelling)));
    let properties = schema.properties.iter().map(|property| (property.name.as_str(), property.name.as_str()));
    let others = distinct_columns.iter().map(|(name, spelling)| (name.as_str(), *spelling)).chain(properties);
    let others = Vec::from_iter(others.map(|(name, spelling)| (name, spelling, convert_to_snake_case(spelling))));
    let choose_name = |name: &str, spelling: &str| {
        let is_ambiguous = |(other_name, other_spelling, snake_case): &(&str, &str, String)| {
            is_same_name(snake_case, name) && (other_name == other_spelling || !is_same_name(other_spelling, spelling))
        };
        match find_property(schema, name, spelling) {
            Some(index) => schema.properties[index].name.clone(),
            None if !is_same_name(name, spelling) && others.iter().any(is_ambiguous) => spelling.to_owned(),
            None => name.to_owned(),
        }
    };
    let chosen_names = BTreeMap::from_iter(
        distinct_columns.iter().map(|(name, spelling)| ((name.clone(), *spelling), choose_name(name, spelling))),
    );
    for (name, spelling) in columns {
        *name = chosen_names[&(std::mem::take(name), spelling)].clone();
    }
}

/// Returns the properties that a dataset with `schema` lacks for `columns`, which are typed columns of an input with
/// `header`. They are named as inference from that input names them, but keep their spelling where that would give two
/// columns one name, or where only the event id's column is restyled, which a producer renames.
pub fn name_header_properties(columns: &[Property], header: &[String], schema: &Schema) -> Vec<Property> {
    let names = ColumnNames::new(header, &ReadOptions::default().adapt_to_schema(schema));
    let find_role = |column: &Property| match names.get_role(&column.name) {
        Role::Property { name, spelling } => Some((Property { name, property_type: column.property_type }, spelling)),
        _ => None,
    };
    let mut properties = Vec::from_iter(columns.iter().filter_map(find_role));
    let columns = properties.iter_mut().map(|(property, spelling)| (&mut property.name, spelling.as_str()));
    choose_property_names(columns.collect(), schema);
    properties.retain(|(property, _)| schema.find_property(&property.name).is_none());
    let other_columns = header.iter().filter(|column| !is_same_name(column, Reserved::EventId.name()));
    let other_names = ColumnNames::new(&Vec::from_iter(other_columns.cloned()), &ReadOptions::default());
    let choose_property = |(property, spelling): &(Property, String)| {
        let is_unique = properties.iter().filter(|(other, _)| other.name == property.name).count() == 1;
        let name = if is_unique && other_names.is_restyled_column(spelling) { &property.name } else { spelling };
        Property { name: name.clone(), property_type: property.property_type }
    };
    properties.iter().map(choose_property).collect()
}

//! The later names of properties.
//!
//! The order of ties and generated ids depend on the names of properties, so the *stored name*, which is the first, never changes.
//! Writes, storage and the catalog use only that. Results, SQL and exports show the *current name*.
//!
//! Invariant: a name that has meant a property never means another. So a token, a report or a request of a node that has
//! not seen a rename keeps its meaning.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Error, ErrorCode, MAX_PROPERTY_COUNT, ParseSettings, PropertyType, RESERVED_COLUMNS, Result, Schema, is_same_name,
};

/// One change of a property's name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Rename {
    /// The first name of the property.
    pub stored_name: String,
    /// The name that it got.
    pub name: String,
}

impl Schema {
    /// Returns the stored name of the property that has or had `name`, or else `name`.
    pub fn get_stored_name<'a>(&'a self, name: &'a str) -> &'a str {
        self.renames.iter().find(|rename| rename.name == name).map_or(name, |rename| &rename.stored_name)
    }

    /// Returns the current name of the property that has or had `name`, or else `name`.
    pub fn get_current_name<'a>(&'a self, name: &'a str) -> &'a str {
        let stored_name = self.get_stored_name(name);
        self.renames.iter().rfind(|rename| rename.stored_name == stored_name).map_or(name, |rename| &rename.name)
    }

    /// Like [`Self::find_property`], for any name that the property has or had.
    pub fn resolve_property(&self, name: &str) -> Option<(usize, PropertyType)> {
        self.find_property(self.get_stored_name(name))
    }

    /// Changes the current name `from` to `to`, which also becomes an alias. Repeating it changes nothing.
    pub fn rename_property(&mut self, from: &str, to: &str) -> Result<()> {
        let stored_name = self.get_stored_name(from).to_owned();
        self.require_property(&stored_name)?;
        let current_name = self.get_current_name(from);
        if current_name == to {
            return Ok(());
        } else if current_name != from {
            return Err(Error::new(ErrorCode::Conflict, format!("property {from:?} is now named {current_name:?}")));
        } else if self.renames.len() == MAX_PROPERTY_COUNT {
            return Err(Error::new(ErrorCode::TooLarge, format!("a dataset has at most {MAX_PROPERTY_COUNT} renames")));
        } else if let Some(column) = RESERVED_COLUMNS.iter().find(|column| is_same_name(column, to)) {
            return Err(Error::invalid_request(format!(
                "property name {to:?} is reserved, as a spelling of {column:?}"
            )));
        }
        // This validates the length of the name.
        Self::default().add_property(to, PropertyType::Unknown)?;
        let names = self.properties.iter().map(|property| (&property.name, &property.name));
        let names = names.chain(self.renames.iter().map(|rename| (&rename.name, &rename.stored_name)));
        let mut names = names.chain(&self.parsing.aliases);
        if let Some((name, other)) = names.find(|(name, other)| **other != stored_name && is_same_name(name, to)) {
            let other = self.get_current_name(other);
            let message = format!("{name:?} already names the property {other:?}; a name cannot be used again");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        if !is_same_name(&stored_name, to) && self.parsing.find_alias(to).is_none() {
            let aliases = [(to.to_owned(), stored_name.clone())].into();
            self.add_parse_settings(&ParseSettings { aliases, ..ParseSettings::default() })?;
        }
        self.renames.push(Rename { stored_name, name: to.to_owned() });
        Ok(())
    }

    /// Fails if a rename has given a spelling of `name` to another property than `stored_name`.
    pub(crate) fn check_name_owner(&self, name: &str, stored_name: &str) -> Result<()> {
        let is_clash = |rename: &&Rename| rename.stored_name != stored_name && is_same_name(&rename.name, name);
        self.renames.iter().find(is_clash).map_or(Ok(()), |Rename { stored_name: other, name }| {
            let message = format!("{name:?} already names the property that is stored as {other:?}");
            Err(Error::new(ErrorCode::Conflict, message))
        })
    }

    /// Returns the rename that keeps a property `_generated_id` of an earlier release apart from that column of a file.
    pub fn find_escaping_rename(&self) -> Option<Rename> {
        let stored_name = crate::GENERATED_ID_COLUMN.to_owned();
        self.find_property(&stored_name).filter(|_| self.get_current_name(&stored_name) == stored_name)?;
        Some(Rename { name: format!("{stored_name}_property"), stored_name })
    }

    /// Returns the schema of a dataset whose properties have always had their current names.
    pub fn apply_renames(&self) -> Self {
        fn rename_keys<T>(schema: &Schema, settings: &mut BTreeMap<String, T>) {
            let rename = |(name, value): (String, T)| (schema.get_current_name(&name).to_owned(), value);
            *settings = std::mem::take(settings).into_iter().map(rename).collect();
        }
        let mut schema = Self { renames: Vec::new(), ..self.clone() };
        let ParseSettings { float_labels, date_labels, zero_padding, aliases, .. } = &mut *schema.parsing;
        for name in schema.properties.iter_mut().map(|property| &mut property.name).chain(aliases.values_mut()) {
            *name = self.get_current_name(name).to_owned();
        }
        aliases.retain(|column, property| column != property);
        rename_keys(self, float_labels);
        rename_keys(self, date_labels);
        rename_keys(self, zero_padding);
        schema
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FloatLabels;

    fn create_schema() -> Schema {
        let mut schema = Schema::with_properties([("a", PropertyType::String), ("b", PropertyType::Integer)]).unwrap();
        schema.parsing.aliases.insert("$b".into(), "b".into());
        schema.parsing.float_labels.insert("a".into(), FloatLabels::Text);
        schema.rename_property("a", "first").unwrap();
        schema.rename_property("first", "second").unwrap();
        schema
    }

    #[test]
    fn every_name_of_a_property_resolves_and_the_last_is_current() {
        let mut schema = create_schema();
        for current_name in ["second", "a", "A", "first"] {
            let previous_name = schema.get_current_name("a").to_owned();
            schema.rename_property(&previous_name, current_name).unwrap();
            for name in ["a", "first", "second", current_name] {
                assert_eq!(schema.resolve_property(name), Some((0, PropertyType::String)));
                assert_eq!((schema.find_column(name), schema.get_current_name(name)), (Some(0), current_name));
            }
        }
    }

    #[test]
    fn a_name_never_means_another_property() {
        let mut schema = create_schema();
        for (from, to) in [("b", "a"), ("b", "First"), ("b", "second"), ("second", "B"), ("second", "$b"), ("a", "c")] {
            assert_eq!(schema.rename_property(from, to).unwrap_err().code, ErrorCode::Conflict, "{from} to {to}");
        }
        for (from, to) in [("b", ""), ("b", "eventId"), ("b", "_generated_id"), ("user_id", "c"), ("c", "d")] {
            assert_eq!(schema.rename_property(from, to).unwrap_err().code, ErrorCode::InvalidRequest, "{from} to {to}");
        }
        for name in ["first", "SECOND"] {
            assert_eq!(schema.add_property(name, PropertyType::String).unwrap_err().code, ErrorCode::Conflict);
        }
        let (mut other_schema, aliases) = (create_schema(), [("first".into(), "b".into())].into());
        other_schema.parsing.aliases.clear();
        assert!(other_schema.add_parse_settings(&ParseSettings { aliases, ..ParseSettings::default() }).is_err());
        schema.rename_property("first", "second").unwrap();
        assert_eq!(schema, create_schema());
    }

    #[test]
    fn applying_renames_moves_settings_and_aliases() {
        let mut expected =
            Schema::with_properties([("second", PropertyType::String), ("b", PropertyType::Integer)]).unwrap();
        expected.parsing.aliases = [("$b".into(), "b".into()), ("first".into(), "second".into())].into();
        expected.parsing.float_labels.insert("second".into(), FloatLabels::Text);
        assert_eq!(create_schema().apply_renames(), expected);
    }
}

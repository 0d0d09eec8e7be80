//! The stored settings that decide how a dataset's input is parsed, and its column aliases.
//!
//! A parsed value depends only on its cell, the type of its property and these settings. A setting is absent until the
//! first write that needs it commits the value that it inferred.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    Error, ErrorCode, EventBatch, IdKind, IdentityDeclaration, RESERVED_COLUMNS, Result, create_ambiguity_error,
};

/// The settings of a dataset, or those on which the values of one write depend.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct ParseSettings {
    /// The separator of numbers that are written as text.
    pub decimal_separator: Option<DecimalSeparator>,
    /// The order of day and month.
    pub date_order: Option<DateOrder>,
    /// The conversion of event timestamps that are finer than microseconds.
    pub timestamp_rounding: Option<TimestampRounding>,
    /// The meaning of `7.0`, by `user_id`, `event_id`, `event_type` or `string` property.
    pub float_labels: BTreeMap<String, FloatLabels>,
    /// Whether the unquoted CSV values of `user_id` and `event_id` have included `07`, or a `7.0` that was inferred to be `7`.
    pub id_spelling: BTreeMap<String, IdSpelling>,
    /// The meaning of `13/03/2026`, by `string` property.
    pub date_labels: BTreeMap<String, DateLabels>,
    /// The meaning of `0800`, by numeric property.
    pub zero_padding: BTreeMap<String, ZeroPadding>,
    /// The property that a column of another name fills, by the name of the column.
    pub aliases: BTreeMap<String, String>,
}

/// The value of one field of [`ParseSettings`]. A setting of the whole dataset ignores `column`.
pub trait Setting: Copy + Eq + fmt::Display {
    /// The name of the field.
    const NAME: &str;
    /// What a user does about a contradiction, unless that is to pass the option of its name.
    const REMEDY: Option<&str> = None;

    /// Returns the value that `settings` have for `column`.
    fn find(settings: &ParseSettings, column: &str) -> Option<Self>;

    /// Sets the value that `settings` have for `column`.
    fn store(self, settings: &mut ParseSettings, column: &str);
}

/// A field of [`ParseSettings`], with one value for the dataset or one for each column.
trait Field<T> {
    fn find_value(&self, column: &str) -> Option<T>;
    fn store_value(&mut self, column: &str, value: T);
    fn iter_values(&self) -> impl Iterator<Item = (Option<&str>, T)>;
}

impl<T: Copy> Field<T> for Option<T> {
    fn find_value(&self, _: &str) -> Option<T> {
        *self
    }

    fn store_value(&mut self, _: &str, value: T) {
        *self = Some(value);
    }

    fn iter_values(&self) -> impl Iterator<Item = (Option<&str>, T)> {
        self.iter().map(|value| (None, *value))
    }
}

impl<T: Copy> Field<T> for BTreeMap<String, T> {
    fn find_value(&self, column: &str) -> Option<T> {
        self.get(column).copied()
    }

    fn store_value(&mut self, column: &str, value: T) {
        self.insert(column.to_owned(), value);
    }

    fn iter_values(&self) -> impl Iterator<Item = (Option<&str>, T)> {
        self.iter().map(|(column, value)| (Some(column.as_str()), *value))
    }
}

macro_rules! define_setting {
    ($(#[$doc:meta])* $setting:ident in $field:ident $(with remedy $remedy:literal)? {
        $($(#[$variant_doc:meta])* $variant:ident = $name:literal $(| $alias:literal)?,)+
    }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub enum $setting {
            $($(#[$variant_doc])* #[serde(rename = $name $(, alias = $alias)?)] $variant,)+
        }

        impl Setting for $setting {
            const NAME: &str = stringify!($field);
            $(const REMEDY: Option<&str> = Some($remedy);)?

            #[inline]
            fn find(settings: &ParseSettings, column: &str) -> Option<Self> {
                settings.$field.find_value(column)
            }

            fn store(self, settings: &mut ParseSettings, column: &str) {
                settings.$field.store_value(column, self);
            }
        }

        impl fmt::Display for $setting {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(match self {
                    $(Self::$variant => $name,)+
                })
            }
        }

        impl FromStr for $setting {
            type Err = String;

            fn from_str(name: &str) -> std::result::Result<Self, String> {
                match name.to_ascii_lowercase().as_str() {
                    $($name $(| $alias)? => Ok(Self::$variant),)+
                    _ => Err(format!("unknown {} {name:?}: expected {}", Self::NAME, [$($name),+].join(" or "))),
                }
            }
        }
    };
}

define_setting! {
    /// The character before the fraction of a number written as text.
    DecimalSeparator in decimal_separator {
        /// `1,234.5`.
        Point = "point" | ".",
        /// `1.234,5`.
        Comma = "comma" | ",",
    }
}

define_setting! {
    /// Which number of a date such as `01/02/2024` is the day.
    DateOrder in date_order {
        /// 1 February.
        DayFirst = "dmy",
        /// January 2.
        MonthFirst = "mdy",
    }
}

define_setting! {
    /// How the timestamp of an event loses its digits after the microseconds.
    TimestampRounding in timestamp_rounding {
        /// To the nearest microsecond, as Python converts a float.
        Round = "round",
        /// To the preceding microsecond, as Arrow converts nanoseconds.
        Truncate = "truncate",
    }
}

define_setting! {
    /// What `7.0` is as an id, an event type or a `string`.
    FloatLabels in float_labels {
        /// The label `7`, which has passed through a float.
        Integer = "integer",
        /// The text `7.0`, such as a version. As an option, it applies to ids only beside ids such as `07`.
        Text = "text",
        /// Like `text`. As an option, it also applies to every id and event type.
        Verbatim = "verbatim",
    }
}

define_setting! {
    /// What the unquoted ids of a CSV column have shown. A float has no leading zero, so `7.0` beside `07` may be text.
    IdSpelling in id_spelling with remedy "for ids such as 7.0 beside 07, pass --float-labels integer or verbatim" {
        /// `7.0`, which was read as `7` without an option or a setting.
        Float = "float",
        /// `07` or `1.10`.
        Text = "text",
    }
}

define_setting! {
    /// What `13/03/2026` is in a `string` property.
    DateLabels in date_labels {
        /// The date, which is stored as `2026-03-13`.
        Date = "date",
        /// That text.
        Text = "text",
    }
}

define_setting! {
    /// What a code such as `0800` or `+4915100` is in a numeric property.
    ZeroPadding in zero_padding {
        /// A number.
        Allow = "allow",
        /// An error.
        Refuse = "refuse",
    }
}

/// The options of one write that override stored settings, in every column. An option is stored if the write needs it
/// and the dataset has no such setting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema, utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(default)]
pub struct ParseOptions {
    /// Decides `1.234` and `1,234`.
    pub decimal_separator: Option<DecimalSeparator>,
    /// Decides `01/02/2026`.
    pub date_order: Option<DateOrder>,
    /// Decides event timestamps that are finer than microseconds.
    pub timestamp_rounding: Option<TimestampRounding>,
    /// Decides `7.0` as an id, an event type or a `string`.
    pub float_labels: Option<FloatLabels>,
    /// Decides `13/03/2026` in a `string` property.
    pub date_labels: Option<DateLabels>,
    /// Decides `0800` in a numeric property.
    pub zero_padding: Option<ZeroPadding>,
}

impl ParseOptions {
    /// Fails if an option overrides one of `settings`, and a row of the live `batches` has neither an id nor a key of
    /// `identity`. The same input may have been sent before, and its rows would now be other events.
    pub fn check_live_rows(
        &self,
        (dataset, identity): (&str, &IdentityDeclaration),
        settings: &ParseSettings,
        batches: &[EventBatch],
    ) -> Result<()> {
        let has_generated_id = |batch: &EventBatch| {
            (0..batch.len()).map(batch.classify_ids(&identity.key)).any(|kind| kind == IdKind::Generated)
        };
        let Some(name) =
            self.find_override(settings).filter(|_| !identity.append && batches.iter().any(has_generated_id))
        else {
            return Ok(());
        };
        let problem = format!(
            "these rows have no event_id, and the option {name} overrides the dataset's setting, so they would count twice \
             if they were sent before without it; `userseq dataset parsing {dataset}` changes the setting"
        );
        Err(create_ambiguity_error(dataset, problem))
    }

    /// Returns the name of an option that has another value than the setting of some column.
    fn find_override(&self, settings: &ParseSettings) -> Option<&'static str> {
        fn find_name<T: Setting>(option: Option<T>, field: &impl Field<T>) -> Option<&'static str> {
            option.filter(|&option| field.iter_values().any(|(_, value)| value != option)).map(|_| T::NAME)
        }
        let overrides_labels = |(column, &stored): (&String, &FloatLabels)| match (self.float_labels, stored) {
            (Some(FloatLabels::Integer), _) => stored != FloatLabels::Integer,
            (Some(FloatLabels::Verbatim), FloatLabels::Integer) => true,
            (Some(FloatLabels::Text), FloatLabels::Integer) => !RESERVED_COLUMNS.contains(&column.as_str()),
            _ => false,
        };
        // `zero_padding` decides only whether a value is valid.
        find_name(self.decimal_separator, &settings.decimal_separator)
            .or(find_name(self.date_order, &settings.date_order))
            .or(find_name(self.timestamp_rounding, &settings.timestamp_rounding))
            .or(find_name(self.date_labels, &settings.date_labels))
            .or(settings.float_labels.iter().any(overrides_labels).then_some(FloatLabels::NAME))
    }
}

impl ParseSettings {
    /// Returns whether nothing is set.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the name of a setting that determines values, and that `other` lacks or has with another value.
    pub fn find_changed_setting(&self, other: &Self) -> Option<&'static str> {
        fn find_name<T: Setting>(field: &impl Field<T>, other: &ParseSettings) -> Option<&'static str> {
            let is_changed =
                |(column, value): (Option<&str>, T)| T::find(other, column.unwrap_or_default()) != Some(value);
            field.iter_values().any(is_changed).then_some(T::NAME)
        }
        find_name(&self.decimal_separator, other)
            .or(find_name(&self.date_order, other))
            .or(find_name(&self.timestamp_rounding, other))
            .or(find_name(&self.float_labels, other))
            .or(find_name(&self.date_labels, other))
    }

    /// Returns the property for which `column` is an alias.
    pub fn find_alias(&self, column: &str) -> Option<&str> {
        self.aliases.iter().find(|(alias, _)| is_same_name(alias, column)).map(|(_, property)| property.as_str())
    }

    /// Adds the settings of `other` that are absent here, and returns whether there was one. Fails with `conflict`,
    /// after adding only some, if a setting has two values.
    pub fn merge(&mut self, other: &Self) -> Result<bool> {
        let mut is_changed = merge_field(&mut self.decimal_separator, &other.decimal_separator)?
            | merge_field(&mut self.date_order, &other.date_order)?
            | merge_field(&mut self.timestamp_rounding, &other.timestamp_rounding)?
            | merge_field(&mut self.float_labels, &other.float_labels)?
            | merge_field(&mut self.id_spelling, &other.id_spelling)?
            | merge_field(&mut self.date_labels, &other.date_labels)?
            | merge_field(&mut self.zero_padding, &other.zero_padding)?;
        for (column, property) in &other.aliases {
            match self.aliases.get(column).map(String::as_str).or_else(|| self.find_alias(column)) {
                None => is_changed |= self.aliases.insert(column.clone(), property.clone()).is_none(),
                Some(current) if current == property => {}
                Some(current) => {
                    let message = format!("column {column:?} is an alias of {current:?}, not of {property:?}");
                    return Err(Error::new(ErrorCode::Conflict, message));
                }
            }
        }
        Ok(is_changed)
    }
}

fn merge_field<T: Setting, F: Field<T>>(field: &mut F, other: &F) -> Result<bool> {
    let mut is_changed = false;
    for (column, value) in other.iter_values() {
        match field.find_value(column.unwrap_or_default()) {
            None => {
                field.store_value(column.unwrap_or_default(), value);
                is_changed = true;
            }
            Some(current) if current == value => {}
            Some(current) => {
                let scope = column.map(|column| format!(" of {column:?}")).unwrap_or_default();
                let name = T::NAME;
                let remedy = T::REMEDY.map_or_else(|| format!("pass --{}", name.replace('_', "-")), str::to_owned);
                let message = format!(
                    "the input needs {value} as the {name}{scope}, but the dataset or another row has {current}; \
                     {remedy}, or change the setting with `userseq dataset parsing`"
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
        }
    }
    Ok(is_changed)
}

/// Compares column names without regard to letter case, spaces, `_` and `-`.
pub fn is_same_name(left: &str, right: &str) -> bool {
    fold_name(left).eq(fold_name(right))
}

/// Returns the characters of `name` that [`is_same_name`] compares.
pub fn fold_name(name: &str) -> impl Iterator<Item = char> {
    name.chars()
        .filter(|&character| !character.is_whitespace() && !"_-".contains(character))
        .flat_map(char::to_lowercase)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_settings(json: &str) -> ParseSettings {
        serde_json::from_str(json).unwrap()
    }

    #[test]
    fn a_merge_adds_absent_settings_and_refuses_other_values() {
        let json = r#"{"date_order": "dmy", "float_labels": {"os": "text"}, "aliases": {"Cost ($)": "cost"}}"#;
        let mut settings = ParseSettings::default();
        assert_eq!([(); 2].map(|()| settings.merge(&parse_settings(json))), [Ok(true), Ok(false)]);
        assert_eq!(settings, parse_settings(json));
        assert_eq!(settings.merge(&parse_settings(r#"{"float_labels": {"ad": "integer"}}"#)), Ok(true));
        for (other, expected_text) in [
            (r#"{"date_order": "mdy"}"#, "--date-order"),
            (r#"{"float_labels": {"os": "integer"}}"#, "float_labels of \"os\""),
            (r#"{"aliases": {"cost($)": "spend"}}"#, "alias of \"cost\""),
        ] {
            let error = settings.merge(&parse_settings(other)).unwrap_err();
            assert!(error.code == ErrorCode::Conflict && error.message.contains(expected_text), "{error}");
        }
    }
}

//! The types that the fields of a query can have, and [`define_object`], which declares the objects.
//!
//! A declaration is the only definition of its object: the parser and the OpenAPI schema both follow from it.

use std::marker::PhantomData;

use jiff::civil::Date;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::fields::Fields;
use super::{
    Attempts, AttributionModel, CreditMeasure, Direction, Field, Interval, Operator, QueryType, RetentionMode,
    StepOrder,
};
use crate::{Amount, OwnedId, PropertyType, Result, Value, parse_duration};

/// Reads and validates one JSON value.
pub(super) trait JsonType {
    type Output;

    /// Reads `raw`, which is the field `name` of `fields`.
    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self::Output>;

    /// Returns the value of a field that is absent or null, or `None` if such a field is required.
    fn get_absent_value() -> Option<Self::Output> {
        None
    }
}

/// A [`JsonType`] that [`define_object`] declared.
pub(super) trait JsonObject: JsonType {
    /// Returns the names of all fields.
    fn list_names() -> Vec<&'static str>;

    /// Reads all fields of an object.
    fn read_fields(fields: &Fields) -> Result<Self::Output>;
}

/// Declares an object. Each field has a [`JsonType`] and may have a default, written as its JSON value.
///
/// `extends name: Base` includes the fields of another object. With `-> Output`, the object is read as the result of
/// its method `resolve(self, &Fields)`, which checks the rules that span several fields.
macro_rules! define_object {
    (
        $(#[doc = $doc:literal])+
        $visibility:vis struct $name:ident $(extends $base:ident: $base_type:ident)? $(-> $output:ty)? {
            $($(#[doc = $field_doc:literal])* $field:ident: $field_type:ty $(= $default:expr)?,)*
        }
    ) => {
        $(#[doc = $doc])+
        $visibility struct $name {
            $(pub $base: <$base_type as JsonType>::Output,)?
            $(pub $field: <$field_type as JsonType>::Output,)*
        }

        impl JsonType for $name {
            type Output = define_object!(@output $($output)?);

            fn read(fields: &Fields, name: &str, raw: &serde_json::value::RawValue) -> Result<Self::Output> {
                fields.parse_nested_object(name, raw)?.read_as::<Self>()
            }
        }

        impl super::json_types::JsonObject for $name {
            fn list_names() -> Vec<&'static str> {
                [$(<$base_type as super::json_types::JsonObject>::list_names(),)? vec![$(define_object!(@name $field)),*]].concat()
            }

            fn read_fields(fields: &Fields) -> Result<Self::Output> {
                let object = Self {
                    $($base: <$base_type as super::json_types::JsonObject>::read_fields(fields)?,)?
                    $($field: fields
                        .read_field::<$field_type>(define_object!(@name $field), define_object!(@default $($default)?))?,)*
                };
                define_object!(@resolve object fields $($output)?)
            }
        }

        #[cfg(feature = "openapi")]
        impl super::openapi::Describe for $name {
            fn describe(components: &mut super::openapi::Components) -> super::openapi::Schema {
                let mut object = super::openapi::ObjectSchema::new(stringify!($name), concat!($($doc),+));
                $(object.extend::<$base_type>(components);)?
                $(object.add_field::<$field_type>(
                    components,
                    define_object!(@name $field),
                    concat!($($field_doc),*),
                    define_object!(@default $($default)?),
                );)*
                object.register(components)
            }
        }
    };
    (@name $field:ident) => { stringify!($field).trim_start_matches("r#") };
    (@default) => { None };
    (@default $default:expr) => { Some(serde_json::json!($default)) };
    (@output) => { Self };
    (@output $output:ty) => { $output };
    (@resolve $object:ident $fields:ident) => { Ok($object) };
    (@resolve $object:ident $fields:ident $output:ty) => { $object.resolve($fields) };
}
pub(super) use define_object;

/// A type that its `Deserialize` implementation reads.
pub(super) trait PlainType: DeserializeOwned {}

impl PlainType for bool {}
impl PlainType for i32 {}
impl PlainType for u64 {}
impl PlainType for usize {}
impl PlainType for String {}
impl PlainType for Date {}
impl PlainType for crate::Period {}
impl PlainType for Amount {}
impl PlainType for Value {}
impl PlainType for Attempts {}
impl PlainType for AttributionModel {}
impl PlainType for CreditMeasure {}
impl PlainType for Direction {}
impl PlainType for Interval {}
impl PlainType for Operator {}
impl PlainType for QueryType {}
impl PlainType for RetentionMode {}
impl PlainType for StepOrder {}

impl<T: PlainType> JsonType for T {
    type Output = T;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<T> {
        fields.decode(name, raw)
    }
}

impl<T: JsonType> JsonType for Option<T> {
    type Output = Option<T::Output>;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self::Output> {
        (raw.get() != "null").then(|| T::read(fields, name, raw)).transpose()
    }

    fn get_absent_value() -> Option<Self::Output> {
        Some(None)
    }
}

impl<T: JsonType> JsonType for Vec<T> {
    type Output = Vec<T::Output>;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self::Output> {
        fields.decode::<Vec<&RawValue>>(name, raw)?.into_iter().map(|item| T::read(fields, name, item)).collect()
    }
}

/// A list of `MIN` to `MAX` objects. An absent list is empty.
pub(super) struct Objects<T, const MIN: usize, const MAX: usize>(PhantomData<T>);

impl<T: JsonObject, const MIN: usize, const MAX: usize> JsonType for Objects<T, MIN, MAX> {
    type Output = Vec<T::Output>;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self::Output> {
        let items: Vec<&RawValue> = fields.decode(name, raw)?;
        if !(MIN..=MAX).contains(&items.len()) {
            return Err(fields.reject(name, format!("expected {MIN} to {MAX} entries, found {}", items.len())));
        }
        items.into_iter().enumerate().map(|(index, item)| T::read(fields, &format!("{name}[{index}]"), item)).collect()
    }

    fn get_absent_value() -> Option<Self::Output> {
        (MIN == 0).then(Vec::new)
    }
}

/// One item or a list of items.
pub(super) struct OneOrMany<T>(PhantomData<T>);

impl<T: JsonType> JsonType for OneOrMany<T> {
    type Output = Vec<T::Output>;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self::Output> {
        if raw.get().starts_with('[') {
            Vec::<T>::read(fields, name, raw)
        } else {
            Ok(vec![T::read(fields, name, raw)?])
        }
    }
}

/// An integer from `MIN` to `MAX`.
pub(super) struct Integer<const MIN: usize, const MAX: usize>;

impl<const MIN: usize, const MAX: usize> JsonType for Integer<MIN, MAX> {
    type Output = usize;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<usize> {
        fields.check_bounds(name, fields.decode(name, raw)?, MIN..=MAX)
    }
}

/// A duration such as `30d`, in microseconds.
pub(super) struct Duration;

impl JsonType for Duration {
    type Output = i64;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<i64> {
        parse_duration(&String::read(fields, name, raw)?).map_err(|error| fields.reject(name, error))
    }
}

/// A value that the object's `resolve` reads, because its type depends on another field. `T` describes it.
pub(super) struct Deferred<T>(PhantomData<T>);

impl<T> JsonType for Deferred<T> {
    type Output = Box<RawValue>;

    fn read(_: &Fields, _: &str, raw: &RawValue) -> Result<Self::Output> {
        Ok(raw.to_owned())
    }
}

/// The name of a property, stored or derived, or `event_type`.
impl JsonType for Field {
    type Output = Self;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self> {
        fields.resolve_field(name, &String::read(fields, name, raw)?)
    }
}

/// The name of an integer or decimal property.
pub(super) struct NumericField;

impl JsonType for NumericField {
    type Output = Field;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Field> {
        let field = Field::read(fields, name, raw)?;
        if !PropertyType::Decimal.holds(field.property_type) {
            let message = format!("{:?} has type {}; expected integer or decimal", field.name, field.property_type);
            return Err(fields.reject(name, message));
        }
        Ok(field)
    }
}

/// A user id: a string or an integer.
impl JsonType for OwnedId {
    type Output = Self;

    fn read(fields: &Fields, name: &str, raw: &RawValue) -> Result<Self> {
        if raw.get().parse::<u64>().is_ok() {
            return Ok(Self::parse(raw.get()));
        }
        match fields.decode(name, raw)? {
            Value::String(text) => Ok(Self::parse(&text)),
            Value::Integer(number) => Ok(Self::parse(&number.to_string())),
            value => Err(fields.reject(name, format!("expected a string or an integer, found {value}"))),
        }
    }
}

//! Derives the OpenAPI schema of a [`Query`] from the declarations that parse it.

use jiff::civil::Date;
use utoipa::openapi::schema::{
    AllOfBuilder, AnyOfBuilder, ArrayBuilder, Object, ObjectBuilder, OneOfBuilder, SchemaType, Type,
};
use utoipa::openapi::{KnownFormat, Ref, RefOr, SchemaFormat};
use utoipa::{PartialSchema, ToSchema};

use super::funnel::DurationBounds;
use super::json_types::{Deferred, Duration, Integer, JsonType, NumericField, Objects, OneOrMany};
use super::lookup::CountPointer;
use super::matcher::{Alternatives, MAX_ALTERNATIVES};
use super::parse::describe_query_types;
use super::*;
use crate::{Amount, OwnedId, Value};

pub(super) type Schema = RefOr<utoipa::openapi::Schema>;
/// The named schemas that others refer to.
pub(super) type Components = Vec<(String, Schema)>;

pub(super) trait Describe {
    /// Returns the schema of the type, and adds those that it refers to.
    fn describe(components: &mut Components) -> Schema;
}

/// A query is one of the objects of [`describe_query_types`], with its `type`.
impl PartialSchema for Query {
    fn schema() -> Schema {
        let add_variant = |variants: OneOfBuilder, (query_type, fields): (QueryType, Schema)| {
            let name =
                ObjectBuilder::new().schema_type(Type::String).enum_values(Some([serde_json::json!(query_type)]));
            variants.item(
                AllOfBuilder::new().item(fields).item(ObjectBuilder::new().property("type", name).required("type")),
            )
        };
        let variants = describe_query_types(&mut Vec::new()).into_iter().fold(OneOfBuilder::new(), add_variant);
        variants.description(Some("A query. `docs/queries.md` defines each type.")).into()
    }
}

impl ToSchema for Query {
    fn schemas(components: &mut Components) {
        describe_query_types(components);
    }
}

/// The schema of a declared object.
pub(super) struct ObjectSchema {
    name: &'static str,
    parts: AllOfBuilder,
    own_fields: ObjectBuilder,
}

impl ObjectSchema {
    pub fn new(rust_name: &'static str, description: &str) -> Self {
        let parts = AllOfBuilder::new().description(Some(description.trim()));
        Self { name: rust_name.trim_end_matches("Json"), parts, own_fields: ObjectBuilder::new() }
    }

    pub fn extend<Base: Describe>(&mut self, components: &mut Components) {
        self.parts = std::mem::take(&mut self.parts).item(Base::describe(components));
    }

    pub fn add_field<T: JsonType + Describe>(
        &mut self,
        components: &mut Components,
        name: &str,
        description: &str,
        default: Option<serde_json::Value>,
    ) {
        let (own_fields, description) = (std::mem::take(&mut self.own_fields), description.trim());
        let field = AnyOfBuilder::new().item(T::describe(components));
        let field = field.description((!description.is_empty()).then_some(description));
        self.own_fields = if default.is_none() && T::get_absent_value().is_none() {
            own_fields.property(name, utoipa::openapi::Schema::AnyOf(field.build())).required(name)
        } else {
            let field = field.item(Object::with_type(Type::Null)).default(default);
            own_fields.property(name, utoipa::openapi::Schema::AnyOf(field.build()))
        };
    }

    pub fn register(self, components: &mut Components) -> Schema {
        components.push((self.name.to_owned(), self.parts.item(self.own_fields).into()));
        Ref::from_schema_name(self.name).into()
    }
}

/// Implements [`Describe`] for types whose schema refers to no other.
macro_rules! describe_types {
    ($($($rust_type:ty),+ => $schema:expr;)+) => {$($(
        impl Describe for $rust_type {
            fn describe(_: &mut Components) -> Schema {
                $schema.into()
            }
        }
    )+)+};
}

describe_types! {
    bool, i32, u64, usize, String, Value => Self::schema();
    Attempts, AttributionModel, CreditMeasure, Direction, Interval, Operator, RetentionMode, StepOrder => Self::schema();
    Field, NumericField, CountPointer, crate::Period => String::schema();
    Amount => Object::with_type(Type::Number);
    OwnedId => Object::with_type(SchemaType::from_iter([Type::String, Type::Integer]));
    Date => ObjectBuilder::new().schema_type(Type::String).format(Some(SchemaFormat::KnownFormat(KnownFormat::Date)));
    Duration => ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9]+(us|ms|s|m|h|d)$"));
    Alternatives => ArrayBuilder::new().items(Ref::from_schema_name("Matcher")).min_items(Some(1)).max_items(Some(MAX_ALTERNATIVES));
    DurationBounds => OneOfBuilder::new().item(bool::schema()).item(Vec::<Duration>::describe(&mut Vec::new()));
}

impl<T: Describe> Describe for Option<T> {
    fn describe(components: &mut Components) -> Schema {
        T::describe(components)
    }
}

impl<T: Describe> Describe for Deferred<T> {
    fn describe(components: &mut Components) -> Schema {
        T::describe(components)
    }
}

impl<T: JsonType + Describe> Describe for Vec<T> {
    fn describe(components: &mut Components) -> Schema {
        let item = T::describe(components);
        match T::get_absent_value() {
            Some(_) => ArrayBuilder::new().items(OneOfBuilder::new().item(item).item(Object::with_type(Type::Null))),
            None => ArrayBuilder::new().items(item),
        }
        .into()
    }
}

impl<T: Describe, const MIN: usize, const MAX: usize> Describe for Objects<T, MIN, MAX> {
    fn describe(components: &mut Components) -> Schema {
        ArrayBuilder::new().items(T::describe(components)).min_items(Some(MIN)).max_items(Some(MAX)).into()
    }
}

impl<T: JsonType + Describe> Describe for OneOrMany<T> {
    fn describe(components: &mut Components) -> Schema {
        OneOfBuilder::new().item(T::describe(components)).item(Vec::<T>::describe(components)).into()
    }
}

impl<const MIN: usize, const MAX: usize> Describe for Integer<MIN, MAX> {
    fn describe(_: &mut Components) -> Schema {
        ObjectBuilder::new().schema_type(Type::Integer).minimum(Some(MIN)).maximum(Some(MAX)).into()
    }
}

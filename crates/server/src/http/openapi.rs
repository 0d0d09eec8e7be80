//! Adds to the handlers' OpenAPI descriptions what all of them share: path parameters, errors and authentication.

use userseq_api::ErrorBody;
use userseq_model::QueryResult;
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::schema::AnyOf;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Info, Object, OpenApi, Ref, RefOr, Required, ResponseBuilder, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

const SECURITY_SCHEME: &str = "token";

pub(super) fn complete_document(mut document: OpenApi) -> OpenApi {
    document.info = Info::new("userseq", env!("CARGO_PKG_VERSION"));
    document.security = Some(vec![SecurityRequirement::new(SECURITY_SCHEME, [""; 0]), SecurityRequirement::default()]);
    let components = document.components.get_or_insert_default();
    components.add_security_scheme(SECURITY_SCHEME, SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    let mut error_schemas = vec![(ErrorBody::name().into_owned(), ErrorBody::schema())];
    ErrorBody::schemas(&mut error_schemas);
    components.schemas.extend(error_schemas);
    // Rows do not name their type, so a result without any matches several variants, which `oneOf` forbids.
    if let Some(RefOr::T(schema)) = components.schemas.get_mut(&*QueryResult::name())
        && let Schema::OneOf(variants) = schema
    {
        *schema = Schema::AnyOf(AnyOf { items: std::mem::take(&mut variants.items), ..AnyOf::new() });
    }

    let error_content = Content::new(Some(Ref::from_schema_name(ErrorBody::name())));
    let error_response =
        ResponseBuilder::new().description("An error").content("application/json", error_content).build();
    for (path, item) in &mut document.paths.paths {
        let names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        item.parameters = Some(names.map(|name| describe_path_parameter(name).into()).collect());
        for operation in
            [&mut item.get, &mut item.put, &mut item.post, &mut item.patch, &mut item.delete].into_iter().flatten()
        {
            if let Some(RefOr::T(success)) = operation.responses.responses.get_mut("200") {
                success.description = "Success".to_owned();
            }
            operation.responses.responses.insert("default".to_owned(), error_response.clone().into());
        }
    }
    document
}

fn describe_path_parameter(name: &str) -> Parameter {
    let value_type = if matches!(name, "dataset" | "query_id" | "source") { Type::String } else { Type::Integer };
    let parameter = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Path).required(Required::True);
    parameter.schema(Some(Object::with_type(value_type))).build()
}

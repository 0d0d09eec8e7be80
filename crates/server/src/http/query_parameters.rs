//! Refuses a query parameter that a write does not have. Ignoring one such as `dry_run` would change data unasked.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use userseq_model::Error;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use super::error::ApiResult;
use super::extract::QueryString;

/// A route's parameters are those that `document` lists for it.
pub(super) async fn check_query_parameters(
    State(document): State<Arc<OpenApi>>,
    QueryString(pairs): QueryString<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if let Some(operation) = find_write_operation(&document, &request) {
        let names = Vec::from_iter(operation.parameters.iter().flatten().filter_map(|parameter| match parameter {
            RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => Some(parameter.name.as_str()),
            _ => None,
        }));
        if let Some((name, _)) = pairs.iter().find(|(name, _)| !names.contains(&name.as_str())) {
            let expected = if names.is_empty() { "none".to_owned() } else { format!("one of {}", names.join(", ")) };
            return Err(Error::invalid_request(format!("unknown query parameter {name:?}; expected {expected}")).into());
        }
    }
    Ok(next.run(request).await)
}

fn find_write_operation<'a>(document: &'a OpenApi, request: &Request) -> Option<&'a Operation> {
    let item = document.paths.paths.get(request.extensions().get::<MatchedPath>()?.as_str())?;
    match *request.method() {
        Method::POST => item.post.as_ref(),
        Method::PUT => item.put.as_ref(),
        Method::PATCH => item.patch.as_ref(),
        Method::DELETE => item.delete.as_ref(),
        _ => None,
    }
}

//! Extractors whose rejections are JSON errors that name the offending field.

use std::sync::Arc;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::header::IF_NONE_MATCH;
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde::de::value::MapDeserializer;
use userseq_api::{ARGUMENT_PREFIX, Arguments, IDEMPOTENCY_KEY_HEADER};
use userseq_model::{Error, Principal};

use super::body::RequestBody;
use super::error::{ApiError, ApiResult};

const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

/// Parameters in the path.
pub(super) struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        Ok(Self(axum::extract::Path::from_request_parts(parts, state).await?.0))
    }
}

/// Parameters after the `?` of the URL.
pub(super) struct QueryString<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for QueryString<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(Self(axum::extract::Query::try_from_uri(&parts.uri)?.0))
    }
}

/// Like [`QueryString`], with the arguments `param.NAME=VALUE` of a report apart from the other parameters.
pub(super) struct ArgumentsAnd<T>(pub Arguments, pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for ArgumentsAnd<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let QueryString(pairs) = QueryString::<Arguments>::from_request_parts(parts, state).await?;
        let (mut arguments, mut other_pairs) = (Vec::new(), Vec::new());
        for (name, value) in pairs {
            match name.strip_prefix(ARGUMENT_PREFIX) {
                Some(name) => arguments.push((name.to_owned(), value)),
                None => other_pairs.push((name, serde_json::Value::String(value))),
            }
        }
        let parameters = T::deserialize(MapDeserializer::<_, serde_json::Error>::new(other_pairs.into_iter()));
        let reject = |error| {
            Error::invalid_request(format!("invalid query string: {error}; an argument is {ARGUMENT_PREFIX}NAME=VALUE"))
        };
        Ok(Self(arguments, parameters.map_err(reject)?))
    }
}

/// The parameters of a route that takes none.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoParameters {}

/// A JSON body, whatever its `Content-Type`, so that `curl -d` works. An empty body is `{}`.
pub(super) struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> ApiResult<Self> {
        let Ok(RequestBody(body)) = RequestBody::from_request(request, state).await;
        parse_json_body(&body.read_text().await?).map(Self)
    }
}

/// Parses the `text` of a body as [`JsonBody`] does.
pub(super) fn parse_json_body<T: DeserializeOwned>(text: &str) -> ApiResult<T> {
    let reject = |reason: String| Error::invalid_request(format!("invalid request body: {reason}"));
    let mut parser = serde_json::Deserializer::from_str(if text.trim().is_empty() { "{}" } else { text });
    let value = serde_path_to_error::deserialize(&mut parser).map_err(|error| reject(error.to_string()))?;
    parser.end().map_err(|error| reject(error.to_string()))?;
    Ok(value)
}

/// The optional `Idempotency-Key` header.
pub(super) struct IdempotencyKey(pub Option<String>);

impl<S: Send + Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        match parts.headers.get(IDEMPOTENCY_KEY_HEADER).map(|value| str::from_utf8(value.as_bytes())) {
            None => Ok(Self(None)),
            Some(Ok(key)) if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()) => Ok(Self(Some(key.to_owned()))),
            Some(_) => {
                let message = format!("Idempotency-Key must be 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes of UTF-8");
                Err(Error::invalid_request(message).into())
            }
        }
    }
}

/// The optional `Idempotency-Key` header, with the method and the URL of its request. The names in that URL are those
/// of the caller's namespace.
pub(super) struct RequestKey(pub userseq_service::RequestKey);

impl<S: Send + Sync> FromRequestParts<S> for RequestKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let IdempotencyKey(key) = IdempotencyKey::from_request_parts(parts, state).await?;
        let target = parts.uri.path_and_query().map(ToString::to_string).unwrap_or_default();
        let principal = parts.extensions.get::<Arc<Principal>>().expect("API routes are behind authentication");
        let operation = principal.get_namespace().qualify_name(parts.method.as_str());
        Ok(Self(userseq_service::RequestKey::new(key, operation, target)))
    }
}

/// Whether the request has `If-None-Match: *`, and so must not replace anything.
pub(super) struct CreateOnly(pub bool);

impl<S: Send + Sync> FromRequestParts<S> for CreateOnly {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        match parts.headers.get(IF_NONE_MATCH) {
            Some(value) if value != "*" => {
                Err(Error::invalid_request(format!("If-None-Match must be *, not {value:?}")).into())
            }
            value => Ok(Self(value.is_some())),
        }
    }
}

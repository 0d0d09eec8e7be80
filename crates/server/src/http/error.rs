//! The JSON form of errors.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use userseq_api::ErrorBody;
use userseq_catalog::CatalogError;
use userseq_model::{Error, ErrorCode};

pub(super) type ApiResult<T> = Result<T, ApiError>;

/// An error that converts into a response.
pub(super) struct ApiError(Error);

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl From<CatalogError> for ApiError {
    fn from(error: CatalogError) -> Self {
        Self(error.into())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self(Error::invalid_request(rejection.body_text()))
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self(Error::invalid_request(rejection.body_text()))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Self(error) = self;
        if error.code == ErrorCode::Internal {
            tracing::error!(%error, "a request failed");
        }
        let header = match error.code {
            ErrorCode::Overloaded => Some([(RETRY_AFTER, HeaderValue::from_static("1"))]),
            ErrorCode::Unauthorized => Some([(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))]),
            _ => None,
        };
        let status = StatusCode::from_u16(error.code.http_status()).expect("every error code has a valid status");
        (status, header, Json(ErrorBody { error })).into_response()
    }
}

pub(super) async fn reject_route(uri: Uri) -> ApiError {
    Error::new(ErrorCode::NotFound, format!("there is no endpoint {}", uri.path())).into()
}

pub(super) async fn reject_method(method: Method, uri: Uri) -> ApiError {
    Error::new(ErrorCode::MethodNotAllowed, format!("endpoint {} does not accept {method}", uri.path())).into()
}

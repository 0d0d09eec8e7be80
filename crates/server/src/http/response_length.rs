//! Refuses a response of unknown length over HTTP/1.0. It would end with its connection, so a cut one would look complete.

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::Version;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use userseq_model::Error;

use super::error::ApiResult;

pub(super) async fn check_response_length(request: Request, next: Next) -> ApiResult<Response> {
    let (version, response) = (request.version(), next.run(request).await);
    let has_length = response.headers().contains_key(CONTENT_LENGTH) || response.body().size_hint().exact().is_some();
    if version < Version::HTTP_11 && !has_length {
        let message = "a download requires HTTP/1.1, since HTTP/1.0 cannot show that it was cut; behind nginx, set \
                       `proxy_http_version 1.1`";
        return Err(Error::invalid_request(message).into());
    }
    Ok(response)
}

//! Adapts request bodies to the services.

use std::convert::Infallible;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::header::CONTENT_TYPE;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use hyper::body::{Frame, SizeHint};
use tokio::time::timeout;
use userseq_model::Error;
use userseq_runtime::Environment;
use userseq_service::Upload;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// The extractor of an unread body.
pub(super) struct RequestBody(pub Upload);

impl<S: Send + Sync> FromRequest<S> for RequestBody {
    type Rejection = Infallible;

    async fn from_request(request: Request, _: &S) -> Result<Self, Infallible> {
        let content_type = request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let convert_error = |error| Error::invalid_request(format!("the body is incomplete: {error}"));
        Ok(Self(Upload {
            content_type: content_type.unwrap_or_default().to_owned(),
            min_byte_count: request.body().size_hint().lower(),
            chunks: request.into_body().into_data_stream().map_err(convert_error).boxed(),
        }))
    }
}

/// A body whose unread remainder is discarded in the background. Closing the connection instead would reset it, and a
/// client that is still sending would see a broken pipe in place of the error response.
pub(super) struct DrainedBody {
    pub body: Body,
    pub environment: Environment,
}

impl HttpBody for DrainedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for DrainedBody {
    fn drop(&mut self) {
        if !self.body.is_end_stream() {
            let chunks = std::mem::take(&mut self.body).into_data_stream();
            self.environment.spawn(timeout(DRAIN_TIMEOUT, chunks.try_for_each(|_| async { Ok(()) })));
        }
    }
}

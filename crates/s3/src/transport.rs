//! The HTTP layer below the S3 library. It replaces the library's timeout, and lets it address every key.
//!
//! The library limits the time of a whole request, which a large file on a slow link exceeds. Here a request fails only
//! when it stalls. The library's paths cannot have an empty segment, as the key `ads//part-0.csv` does, so they hold
//! [`EMPTY_SEGMENT`] in its place: listings gain it here, and requests lose it.
//!
//! The library counts its retry timeout from the start of the first attempt, which one upload can outlast. So uploads
//! are repeated here, from their first failure.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use regex::{Captures, Regex};
use tokio::time::Instant;

use crate::MAX_BACKOFF;

/// How long the server may send nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The progress of an upload is not observable, so it may take as long as this rate needs.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);
/// A character of Unicode's private use area.
const EMPTY_SEGMENT: &str = "\u{e000}";
const ENCODED_EMPTY_SEGMENT: &str = "%EE%80%80";
/// Matches only whole segments of a URL's path or prefix. Removing a part of one could leave `..`.
static ENCODED_EMPTY_SEGMENTS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(&format!("(/|%2F|prefix=)({ENCODED_EMPTY_SEGMENT}(/|%2F))+")).expect("the pattern is valid")
});

/// Returns `key` in a form that the library accepts as a path. A trailing `/` stays.
pub(crate) fn escape_key(key: &str) -> String {
    let segments = key.split_inclusive('/');
    segments.map(|segment| if segment == "/" { format!("{EMPTY_SEGMENT}/") } else { segment.to_owned() }).collect()
}

pub(crate) fn unescape_key(path: &str) -> String {
    path.split('/').map(|segment| if segment == EMPTY_SEGMENT { "" } else { segment }).collect::<Vec<_>>().join("/")
}

/// Creates the clients of one bucket.
#[derive(Clone, Debug)]
pub(crate) struct Connector {
    pub region: String,
    pub retry_timeout: Duration,
    /// Set once the library has been built with this connector.
    pub credentials: Arc<OnceLock<AwsCredentialProvider>>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let (connector, options) = (ReqwestConnector::default(), options.clone().with_timeout_disabled());
        let upload_client = connector.connect(&options)?;
        let download_client = connector.connect(&options.with_read_timeout(STALL_TIMEOUT))?;
        Ok(HttpClient::new(Service { connector: self.clone(), upload_client, download_client }))
    }
}

#[derive(Debug)]
struct Service {
    connector: Connector,
    upload_client: HttpClient,
    download_client: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if ENCODED_EMPTY_SEGMENTS.is_match(&request.uri().to_string()) {
            self.unescape_request(&mut request)
                .await
                .map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
        }
        if request.body().content_length() > 0 {
            return self.send_upload(request).await;
        }
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let response = self.download_client.execute(request).await?;
        if is_listing && response.status().is_success() { escape_listing(response).await } else { Ok(response) }
    }
}

impl Service {
    async fn send_upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let byte_count = request.body().content_length() as u64;
        let timeout = STALL_TIMEOUT + Duration::from_secs(byte_count / MIN_UPLOAD_BYTES_PER_SECOND);
        let (mut first_failure_time, mut backoff) = (None, INITIAL_BACKOFF);
        loop {
            let attempt = async { convert_request_timeout(self.upload_client.execute(request.clone()).await?).await };
            let outcome = tokio::time::timeout(timeout, attempt).await;
            let outcome = outcome.unwrap_or_else(|error| Err(HttpError::new(HttpErrorKind::Timeout, error)));
            let is_retryable = request.method().is_idempotent() && is_transient_failure(&outcome);
            if !is_retryable
                || first_failure_time.get_or_insert_with(Instant::now).elapsed() >= self.connector.retry_timeout
            {
                return outcome;
            }
            tokio::time::sleep(backoff).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// The signature covers the URL, so the request is signed again.
    async fn unescape_request(
        &self,
        request: &mut HttpRequest,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let remove_placeholders = |captures: &Captures| captures[0].replace(ENCODED_EMPTY_SEGMENT, "");
        *request.uri_mut() =
            ENCODED_EMPTY_SEGMENTS.replace_all(&request.uri().to_string(), remove_placeholders).parse()?;
        let provider = self.connector.credentials.get().ok_or("the credentials are not set")?;
        let credential = provider.get_credential().await?;
        Ok(AwsAuthorizer::new(&credential, "s3", &self.connector.region).try_authorize(request, None)?)
    }
}

fn is_transient_failure(outcome: &Result<HttpResponse, HttpError>) -> bool {
    use HttpErrorKind::{Connect, Interrupted, Request, Timeout};
    match outcome {
        Ok(response) => matches!(response.status().as_u16(), 408 | 429 | 500 | 502..600),
        Err(error) => matches!(error.kind(), Connect | Interrupted | Request | Timeout),
    }
}

/// S3 reports a stalled upload with status 400. This gives it status 408, which is retried.
async fn convert_request_timeout(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if response.status() != 400 {
        return Ok(response);
    }
    let (mut parts, body) = response.into_parts();
    let body = body.bytes().await?;
    if String::from_utf8_lossy(&body).contains("<Code>RequestTimeout</Code>") {
        parts.status = 408.try_into().expect("the status is valid");
    }
    Ok(HttpResponse::from_parts(parts, body.into()))
}

/// Also fails, with an error that is retried, for a body that is no listing. The library would take it as the last page.
async fn escape_listing(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    static KEY_PATTERN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new("(<Key>|<Prefix>)([^<]*)").expect("the pattern is valid"));
    let (parts, body) = response.into_parts();
    let xml =
        String::from_utf8(body.bytes().await?.into()).map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
    if !xml.contains("ListBucketResult") {
        let message = format!("the body of a listing is no ListBucketResult: {xml:.200}");
        return Err(HttpError::new(HttpErrorKind::Interrupted, std::io::Error::other(message)));
    }
    let xml = KEY_PATTERN.replace_all(&xml, |captures: &Captures| captures[1].to_owned() + &escape_key(&captures[2]));
    Ok(HttpResponse::from_parts(parts, xml.into_owned().into()))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    /// Answers each request with the next status and an error document, or never if that is `None`.
    #[derive(Debug)]
    struct ScriptedService(&'static [Option<u16>], AtomicUsize);

    #[async_trait::async_trait]
    impl HttpService for ScriptedService {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let Some(status) = self.0[self.1.fetch_add(1, Ordering::Relaxed)] else {
                return std::future::pending().await;
            };
            let mut response = HttpResponse::new("<Error><Code>RequestTimeout</Code></Error>".to_owned().into());
            *response.status_mut() = status.try_into().unwrap();
            Ok(response)
        }
    }

    async fn send_upload(statuses: &'static [Option<u16>]) -> Result<u16, HttpErrorKind> {
        let connector =
            Connector { region: String::new(), retry_timeout: Duration::from_secs(30), credentials: Arc::default() };
        let client = HttpClient::new(ScriptedService(statuses, AtomicUsize::new(0)));
        let service = Service { connector, upload_client: client.clone(), download_client: client };
        let mut request = HttpRequest::new(vec![0; 2_000_000].into());
        *request.method_mut() = "PUT".parse().unwrap();
        service.call(request).await.map(|response| response.status().as_u16()).map_err(|error| error.kind())
    }

    #[tokio::test(start_paused = true)]
    async fn the_retry_timeout_of_an_upload_starts_at_its_first_failure() {
        assert_eq!(send_upload(&[None, Some(503), Some(200)]).await, Ok(200));
        assert_eq!(send_upload(&[None, None]).await, Err(HttpErrorKind::Timeout));
        assert_eq!(send_upload(&[Some(403)]).await, Ok(403));
    }

    #[tokio::test(start_paused = true)]
    async fn status_400_is_retried_only_for_a_request_timeout() {
        assert_eq!(send_upload(&[Some(400), Some(200)]).await, Ok(200));
        let mut response = HttpResponse::new("<Error><Code>BadDigest</Code></Error>".to_owned().into());
        *response.status_mut() = 400.try_into().unwrap();
        assert!(!is_transient_failure(&convert_request_timeout(response).await));
    }

    #[tokio::test]
    async fn a_listing_with_another_document_is_a_transient_failure() {
        let is_refused =
            async |body: &str| is_transient_failure(&escape_listing(HttpResponse::new(body.to_owned().into())).await);
        assert!(is_refused("<Error><Code>InternalError</Code></Error>").await && is_refused("").await);
        assert!(!is_refused("<?xml version='1.0'?><ListBucketResult/>").await);
    }
}

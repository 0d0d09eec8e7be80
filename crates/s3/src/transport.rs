//! The HTTP layer below the S3 library. It replaces the library's timeout, and lets it address every key.
//!
//! The library limits the time of a whole request, which a large file on a slow link exceeds. Here a request fails only
//! when it stalls. The library's paths cannot have an empty segment, as the key `ads//part-0.csv` does, so they hold
//! [`EMPTY_SEGMENT`] in its place: listings gain it here, and requests lose it.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use regex::{Captures, Regex};

/// How long the server may send nothing.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The progress of an upload is not observable, so it may take as long as this rate needs.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 100_000;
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
        let byte_count = request.body().content_length() as u64;
        if byte_count > 0 {
            let timeout = STALL_TIMEOUT + Duration::from_secs(byte_count / MIN_UPLOAD_BYTES_PER_SECOND);
            let response = tokio::time::timeout(timeout, self.upload_client.execute(request)).await;
            return response.map_err(|error| HttpError::new(HttpErrorKind::Timeout, error))?;
        }
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let response = self.download_client.execute(request).await?;
        if is_listing { escape_listing(response).await } else { Ok(response) }
    }
}

impl Service {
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

async fn escape_listing(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    static KEY_PATTERN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new("(<Key>|<Prefix>)([^<]*)").expect("the pattern is valid"));
    let (parts, body) = response.into_parts();
    let xml =
        String::from_utf8(body.bytes().await?.into()).map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
    let xml = KEY_PATTERN.replace_all(&xml, |captures: &Captures| captures[1].to_owned() + &escape_key(&captures[2]));
    Ok(HttpResponse::from_parts(parts, xml.into_owned().into()))
}

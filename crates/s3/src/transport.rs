//! The HTTP layer below the S3 library. It lets the library address every key, and checks what the library does not.
//!
//! The library's paths cannot have an empty segment, as the key `ads//part-0.csv` does, so they hold [`EMPTY_SEGMENT`]
//! instead: listings gain it here, and requests lose it.
//!
//! An error that a retry cannot resolve has the kind `InvalidRequest`.

use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use object_store::ClientOptions;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use regex::{Captures, Regex};

const DEFAULT_REGION: &str = "us-east-1";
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

/// What a client's timeout limits.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RequestTimeout {
    PerRead(Duration),
    Total(Duration),
}

/// Builds a client that sends its requests through this layer.
pub(crate) fn build_client(builder: AmazonS3Builder, timeout: RequestTimeout) -> object_store::Result<AmazonS3> {
    let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or_else(|| DEFAULT_REGION.to_owned());
    let connector = Connector { region, timeout, credentials: Arc::default() };
    let client = builder.with_http_connector(connector.clone()).build()?;
    connector.credentials.get_or_init(|| client.credentials().clone());
    Ok(client)
}

#[derive(Clone, Debug)]
struct Connector {
    region: String,
    timeout: RequestTimeout,
    /// Set once the library has been built with this connector.
    credentials: Arc<OnceLock<AwsCredentialProvider>>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = match self.timeout {
            RequestTimeout::PerRead(timeout) => options.clone().with_timeout_disabled().with_read_timeout(timeout),
            RequestTimeout::Total(timeout) => options.clone().with_timeout(timeout),
        };
        let client = ReqwestConnector::default().connect(&options)?;
        Ok(HttpClient::new(Service { connector: self.clone(), client }))
    }
}

#[derive(Debug)]
struct Service {
    connector: Connector,
    client: HttpClient,
}

#[async_trait::async_trait]
impl HttpService for Service {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if ENCODED_EMPTY_SEGMENTS.is_match(&request.uri().to_string()) {
            self.unescape_request(&mut request)
                .await
                .map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
        }
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let response = self.client.execute(request).await?;
        self.check_region(&response)?;
        if is_listing && response.status().is_success() { escape_listing(response).await } else { Ok(response) }
    }
}

impl Service {
    fn check_region(&self, response: &HttpResponse) -> Result<(), HttpError> {
        let region = &self.connector.region;
        match response.headers().get("x-amz-bucket-region") {
            Some(bucket_region) if matches!(response.status().as_u16(), 301 | 400) && bucket_region != region => {
                let message = format!("the bucket is in region {bucket_region:?}, but AWS_REGION is {region:?}");
                Err(HttpError::new_boxed(HttpErrorKind::InvalidRequest, message.into()))
            }
            _ => Ok(()),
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

async fn escape_listing(response: HttpResponse) -> Result<HttpResponse, HttpError> {
    static KEY_PATTERN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new("(<Key>|<Prefix>)([^<]*)").expect("the pattern is valid"));
    let (parts, body) = response.into_parts();
    let xml =
        String::from_utf8(body.bytes().await?.into()).map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
    check_listing(&xml)?;
    let xml = KEY_PATTERN.replace_all(&xml, |captures: &Captures| captures[1].to_owned() + &escape_key(&captures[2]));
    Ok(HttpResponse::from_parts(parts, xml.into_owned().into()))
}

/// The library takes any XML without a continuation token for the last page of a listing.
fn check_listing(xml: &str) -> Result<(), HttpError> {
    #[derive(serde::Deserialize)]
    enum Document {
        #[serde(rename_all = "PascalCase")]
        ListBucketResult { is_truncated: Option<bool>, next_continuation_token: Option<String> },
    }
    let Ok(Document::ListBucketResult { is_truncated, next_continuation_token }) = quick_xml::de::from_str(xml) else {
        let message = format!("the body of a listing is no ListBucketResult: {xml:.200}");
        return Err(HttpError::new_boxed(HttpErrorKind::Interrupted, message.into()));
    };
    if is_truncated == Some(true) && next_continuation_token.is_none_or(|token| token.is_empty()) {
        let message =
            "the listing is truncated and has no NextContinuationToken; the server must support ListObjectsV2";
        return Err(HttpError::new_boxed(HttpErrorKind::InvalidRequest, message.into()));
    }
    Ok(())
}

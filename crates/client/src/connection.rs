//! Sends one request to a cluster: failover between its URLs, retries and backoff.
//!
//! Every request that this crate sends is idempotent, so an attempt whose outcome is unknown can be repeated.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::RETRY_AFTER;
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;
use tokio::time::Instant;
use userseq_model::{ErrorCode, Principal, RowFilter};

use crate::wire::{ErrorBody, Token};
use crate::{ClientError, ClientOptions};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// When a query in flight first probes its node.
const HEDGE_PROBE_DELAY: Duration = Duration::from_millis(250);
/// The same for any request. It exceeds the time of a commit in a busy cluster, since a probe takes a connection.
const PROBE_DELAY: Duration = Duration::from_millis(750);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// How long a node may leave a health probe unanswered when another URL can take over, and when none can.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const SOLE_URL_PROBE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a node may leave a health probe unanswered before a query also goes to the next URL.
const HEDGE_PROBE_TIMEOUT: Duration = Duration::from_millis(250);

/// The method and the path segments below `/v1`, not yet percent-encoded.
pub(crate) type Route<'a> = (Method, &'a [&'a str]);

/// What a request returns. A failure to read it counts as a failure of the attempt.
pub(crate) trait ResponseBody: Sized {
    fn read(response: Response) -> impl Future<Output = Result<Self, ClientError>> + Send;
}

/// A body that is deserialized from JSON.
pub(crate) struct Json<T>(pub T);

impl<T: DeserializeOwned> ResponseBody for Json<T> {
    async fn read(response: Response) -> Result<Self, ClientError> {
        let (url, status) = (response.url().to_string(), response.status());
        let parsed = serde_json::from_slice(&response.bytes().await?);
        parsed
            .map(Json)
            .map_err(|error| ClientError::InvalidResponse { url, reason: format!("status {status}: {error}") })
    }
}

impl ResponseBody for String {
    async fn read(response: Response) -> Result<Self, ClientError> {
        Ok(response.text().await?)
    }
}

impl ResponseBody for Bytes {
    async fn read(response: Response) -> Result<Self, ClientError> {
        Ok(response.bytes().await?)
    }
}

/// A body that the caller streams.
impl ResponseBody for Response {
    async fn read(response: Response) -> Result<Self, ClientError> {
        Ok(response)
    }
}

/// The outcome of the last health probe of a node, and when it ended. It is locked while a probe is in flight, so the
/// requests that wait for a slow node do not each open a further connection to it.
type LastProbe = Mutex<Option<(Result<(), Arc<reqwest::Error>>, Instant)>>;

/// What a request does that gets status 429.
#[derive(Clone, Copy, PartialEq)]
enum OverloadPolicy {
    /// For queries. One queue admits them for the whole cluster, but may refuse only those of a zone with a backlog.
    TryOneMoreUrl,
    /// The others return at once and prefer the next URL, or their retries would collect on the slowest node.
    LeaveUrl,
}

/// The connection pool and the URLs of one cluster.
pub(crate) struct Connection {
    http: reqwest::Client,
    urls: Vec<Url>,
    /// One for each URL.
    last_probes: Arc<[LastProbe]>,
    /// The URL that the next request tries first. It changes only when that URL fails or refuses a write, so that successive queries
    /// normally go to one node and see snapshots that never go backwards.
    preferred_index: AtomicUsize,
    token: Option<Token>,
    retry_timeout: Duration,
    /// The number of responses with the code `overloaded`.
    refusal_count: AtomicU64,
}

impl Connection {
    pub fn new(urls: &[impl AsRef<str>], options: &ClientOptions) -> Result<Self, ClientError> {
        let token = options.token.as_deref().map(Token::parse).transpose();
        let token = token.map_err(|error| ClientError::Configuration(error.to_string()))?;
        let urls = urls.iter().map(|url| parse_url(url.as_ref(), token.is_some())).collect::<Result<Vec<_>, _>>()?;
        if urls.is_empty() {
            return Err(ClientError::Configuration("at least one URL is required".to_owned()));
        }
        let http = build_http_client(token.as_ref()).map_err(|error| ClientError::Configuration(error.to_string()))?;
        let (preferred_index, refusal_count) = Default::default();
        let last_probes = urls.iter().map(|_| LastProbe::default()).collect();
        Ok(Self {
            http,
            urls,
            last_probes,
            preferred_index,
            token,
            retry_timeout: options.retry_timeout,
            refusal_count,
        })
    }

    /// Returns a connection with the same pool that starts at the URL `index`, modulo their number.
    pub fn prefer_url(&self, index: usize) -> Self {
        let (http, urls, token) = (self.http.clone(), self.urls.clone(), self.token.clone());
        let (preferred_index, refusal_count) = (AtomicUsize::new(index % urls.len()), AtomicU64::new(0));
        Self { preferred_index, refusal_count, last_probes: self.last_probes.clone(), http, urls, token, ..*self }
    }

    /// Returns the scheme, the host and the port of the URL that the next request tries first.
    pub fn get_preferred_origin(&self) -> String {
        self.urls[self.preferred_index.load(Ordering::Relaxed)].origin().ascii_serialization()
    }

    /// Returns the principal that the token claims. Only a node can verify it.
    pub fn parse_principal(&self) -> Option<Principal> {
        serde_json::from_slice(&self.token.as_ref()?.claims).ok()
    }

    pub fn get_row_filter(&self) -> RowFilter {
        self.parse_principal().map(|principal| principal.row_filter).unwrap_or_default()
    }

    pub fn get_url_count(&self) -> usize {
        self.urls.len()
    }

    pub fn get_refusal_count(&self) -> u64 {
        self.refusal_count.load(Ordering::Relaxed)
    }

    /// Returns the next bytes of a streamed response. Fails if its node stops answering health probes meanwhile.
    pub async fn read_chunk(&self, response: &mut Response) -> Result<Option<Bytes>, ClientError> {
        let index = self.urls.iter().position(|url| url.origin() == response.url().origin());
        tokio::select! {
            chunk = response.chunk() => Ok(chunk?),
            error = self.wait_until_unresponsive(index.expect("redirects are not followed")) => Err(error),
        }
    }

    /// Tries every URL in turn, and repeats with backoff until `retry_timeout` has passed since the first failure.
    pub async fn send<T: ResponseBody>(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        self.send_with_policy(route, customize, OverloadPolicy::LeaveUrl).await
    }

    async fn send_with_policy<T: ResponseBody>(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
        policy: OverloadPolicy,
    ) -> Result<T, ClientError> {
        let mut backoff = INITIAL_BACKOFF;
        let mut deadline = None;
        loop {
            let error = match self.try_each_url(&route, &customize, policy).await {
                Err(error) if error.is_retryable() => error,
                outcome => return outcome,
            };
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + self.retry_timeout);
            let delay = error.retry_after().unwrap_or_default() + backoff.mul_f64(rand::random_range(0.5..1.5));
            if Instant::now() + delay > deadline {
                return Err(error);
            }
            tracing::debug!(%error, ?delay, "retrying the request");
            tokio::time::sleep(delay).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Like [`Self::send`], but also asks the next URLs as soon as the preferred one seems unresponsive. The first
    /// request stays outstanding, since its node may only be far away.
    pub async fn send_hedged<T: ResponseBody>(
        &self,
        route: Route<'_>,
        customize: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ClientError> {
        let index = self.preferred_index.load(Ordering::Relaxed);
        let hedge = async {
            // After any other failure than a timeout, the first request fails over by itself.
            let error = repeat_until_failure(HEDGE_PROBE_DELAY, || self.probe_node(index, HEDGE_PROBE_TIMEOUT)).await;
            error.is_timeout().then_some(())?;
            self.prefer_url(index + 1).try_each_url(&route, &customize, OverloadPolicy::TryOneMoreUrl).await.ok()
        };
        tokio::select! {
            outcome = self.send_with_policy(route.clone(), &customize, OverloadPolicy::TryOneMoreUrl) => outcome,
            Some(body) = hedge, if self.urls.len() > 1 => {
                self.leave_url(index);
                Ok(body)
            }
        }
    }

    /// Prefers the URL after `index`, unless another request has already moved on.
    fn leave_url(&self, index: usize) {
        let next_index = (index + 1) % self.urls.len();
        let _ = self.preferred_index.compare_exchange(index, next_index, Ordering::Relaxed, Ordering::Relaxed);
    }

    /// Returns the first final outcome. If there is none, a node's error is more informative than a connection error.
    async fn try_each_url<T: ResponseBody>(
        &self,
        route: &Route<'_>,
        customize: &impl Fn(RequestBuilder) -> RequestBuilder,
        policy: OverloadPolicy,
    ) -> Result<T, ClientError> {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        let mut errors = Vec::new();
        for index in (first_index..self.urls.len()).chain(0..first_index) {
            let url = &self.urls[index];
            let outcome = tokio::select! {
                outcome = send_once(customize(self.build_request(url, route))) => outcome,
                error = self.wait_until_unresponsive(index) => Err(error),
            };
            match outcome {
                // Overload is usually cluster-wide: asking every node at once would only add to it.
                Err(error) if error.code() == Some(ErrorCode::Overloaded) => {
                    self.refusal_count.fetch_add(1, Ordering::Relaxed);
                    if errors.iter().any(|earlier: &ClientError| earlier.code() == error.code()) {
                        return Err(error);
                    }
                    if policy == OverloadPolicy::LeaveUrl {
                        self.leave_url(index);
                        return Err(error);
                    }
                    errors.push(error);
                }
                Err(error) if error.is_retryable() => errors.push(error),
                outcome => return outcome,
            }
            self.leave_url(index);
        }
        Err(errors.into_iter().max_by_key(|error| error.code().is_some()).expect("there is at least one URL"))
    }

    /// Probes the node while a request is in flight. Unlike a timeout on the request, this tells a paused or
    /// partitioned node from one that is busy with a long query or commit.
    async fn wait_until_unresponsive(&self, index: usize) -> ClientError {
        let (start_time, timeout) =
            (Instant::now(), if self.urls.len() > 1 { PROBE_TIMEOUT } else { SOLE_URL_PROBE_TIMEOUT });
        let share_probe = || async move {
            let mut last_probe = self.last_probes[index].lock().await;
            match &*last_probe {
                Some((Ok(()), end_time)) if end_time.elapsed() < PROBE_DELAY => Ok(()),
                Some((Err(error), end_time)) if *end_time > start_time => Err(error.clone()),
                _ => last_probe.insert((self.probe_node(index, timeout).await, Instant::now())).0.clone(),
            }
        };
        ClientError::Unreachable(repeat_until_failure(PROBE_DELAY, share_probe).await)
    }

    async fn probe_node(&self, index: usize, timeout: Duration) -> Result<(), Arc<reqwest::Error>> {
        let request = self.build_request(&self.urls[index], &(Method::GET, &["health"]));
        request.timeout(timeout).send().await.map(drop).map_err(Arc::new)
    }

    fn build_request(&self, base_url: &Url, (method, segments): &Route<'_>) -> RequestBuilder {
        let mut url = base_url.clone();
        let version = (*segments != ["metrics"]).then_some("v1");
        url.path_segments_mut().expect("HTTP URLs have a path").pop_if_empty().extend(version).extend(*segments);
        let request = self.http.request(method.clone(), url);
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }
}

/// Calls `probe` after `delay`, then at growing intervals, and returns its first error.
async fn repeat_until_failure<E, F: Future<Output = Result<(), E>>>(mut delay: Duration, probe: impl Fn() -> F) -> E {
    loop {
        tokio::time::sleep(delay).await;
        if let Err(error) = probe().await {
            return error;
        }
        delay = MAX_PROBE_INTERVAL.min(delay * 2);
    }
}

/// Trusts only the cluster's certificate authority. It signs nothing but that cluster's nodes, all of which are
/// equally trusted, so the host name adds nothing and nodes can be reached by any address.
fn build_http_client(token: Option<&Token>) -> reqwest::Result<reqwest::Client> {
    let authority = token.map(|token| Certificate::from_der(&token.authority_certificate)).transpose()?;
    reqwest::Client::builder()
        .connect_timeout(CONNECT_TIMEOUT)
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .tls_certs_only(authority.clone())
        .tls_danger_accept_invalid_hostnames(authority.is_some())
        .build()
}

/// Accepts `HOST:PORT` as well as a URL. A token always selects TLS, so that it is never sent in clear text.
fn parse_url(text: &str, has_token: bool) -> Result<Url, ClientError> {
    let text = text.trim();
    let invalid = |reason: &str| ClientError::Configuration(format!("invalid URL `{text}`: {reason}"));
    let (scheme, address) = text.split_once("://").unwrap_or(("http", text));
    let scheme = match (scheme.to_ascii_lowercase().as_str(), has_token) {
        ("http" | "https", true) => "https",
        ("http", false) => "http",
        ("https", false) => return Err(invalid("https requires a token (USERSEQ_TOKEN)")),
        _ => return Err(invalid("the scheme must be http or https")),
    };
    Url::parse(&format!("{scheme}://{address}")).map_err(|error| invalid(&error.to_string()))
}

async fn send_once<T: ResponseBody>(request: RequestBuilder) -> Result<T, ClientError> {
    let response = request.send().await?;
    if response.status().is_success() {
        return T::read(response).await;
    }
    let retry_after = parse_header::<u32>(&response, RETRY_AFTER.as_str());
    let Json(ErrorBody { error }) = Json::read(response).await?;
    Err(ClientError::Api { error, retry_after: retry_after.map(|seconds| Duration::from_secs(seconds.into())) })
}

pub(crate) fn parse_header<T: FromStr>(response: &Response, name: &str) -> Option<T> {
    response.headers().get(name)?.to_str().ok()?.parse().ok()
}

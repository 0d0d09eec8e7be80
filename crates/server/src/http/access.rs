//! Decides who sent a request, before any handler runs.
//!
//! Invariants:
//! - Without a secret, a request is served only if no web page of another origin can have caused it.
//! - With a secret, the API requires TLS and a valid token that is not revoked, and node RPC requires a node's
//!   certificate. The link of a report has a token of its own, which its handler checks.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::Method;
use axum::http::header::{AUTHORIZATION, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use userseq_catalog::TABLE_STORAGE_PREFIX;
use userseq_model::{Error, ErrorCode, Result, format_timestamp};

use super::Api;
use super::error::{ApiError, ApiResult};
use super::extract::Path;
use super::reports::{LINK_ROUTE, hide_cause};
use crate::listener::{ConnectionInfo, Protection};
use crate::security::{Claims, ClusterSecret, Revocations, Role};

/// The endpoints that an operator needs while a node cannot reach the catalog, and that neither read nor remove events.
const RECOVERY_PATHS: [&str; 3] = ["/v1/cluster/init", "/metrics", "/v1/openapi.json"];
const STATUS_PATH: &str = "/v1/cluster";
const OVERRIDE_PATH: &str = "/v1/cluster/override-quorum";

/// The verified claims of a request.
pub(super) type Caller = Extension<Arc<Claims>>;

/// Returns the claims of a request to the API. [`check_validity`] decides whether they still hold.
pub(super) fn authenticate_client(api: &Api, request: &Request, connection: ConnectionInfo) -> Result<Claims> {
    let Some(secret) = &api.secret else { return check_origin(api, request).map(|()| Claims::for_loopback()) };
    let route = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
    if route == Some(LINK_ROUTE) && request.method() == Method::GET && connection.protection != Protection::Plain {
        return Ok(Claims::for_report_link());
    }
    verify_bearer(secret, request, connection)
}

/// Fails if `claims` are expired or revoked, or if this node cannot know that they are not.
pub(super) async fn check_validity(
    api: &Api,
    revocations: &Revocations,
    claims: &Claims,
    (method, path): (&Method, &str),
    is_frequent: bool,
) -> Result<()> {
    if api.secret.is_none() {
        return Ok(());
    }
    check_known_validity(api, revocations, claims)?;
    let is_destructive =
        method == Method::DELETE || (claims.role == Role::Admin && method != Method::GET && !is_frequent);
    if path == OVERRIDE_PATH {
        check_override(api, revocations, claims).await?;
    } else if RECOVERY_PATHS.contains(&path) {
        return Ok(());
    } else if path == STATUS_PATH {
        api.node.catalog().check_ready()?;
    } else if is_destructive {
        revocations.confirm_current().await?;
    } else if *claims == Claims::for_report_link() {
        revocations.confirm_recent().await.map_err(hide_cause)?;
    } else {
        revocations.confirm_recent().await?;
    }
    check_known_validity(api, revocations, claims)
}

fn check_known_validity(api: &Api, revocations: &Revocations, claims: &Claims) -> Result<()> {
    let refuse = |reason: &str| Err(Error::new(ErrorCode::Unauthorized, format!("token {:?} {reason}", claims.name)));
    let now = api.node.get_corrected_time();
    if let Some(expires_at) = claims.expires_at.filter(|expires_at| *expires_at <= now) {
        return refuse(&format!("expired at {}", format_timestamp(expires_at)));
    }
    if *claims != Claims::for_report_link() && revocations.is_revoked(&claims.name) {
        return refuse("is revoked; its replacement needs another name");
    }
    Ok(())
}

/// Without the catalog, only a token that was made for this run of the node proves that its bearer has the secret now.
async fn check_override(api: &Api, revocations: &Revocations, claims: &Claims) -> Result<()> {
    let name = format!("override-{}", api.node.catalog().boot_id());
    if claims.name == name || revocations.confirm_current().await.is_ok() {
        return Ok(());
    }
    let message = format!(
        "this node cannot learn whether token {:?} is revoked; send it the request with the token of \
         `userseq token create --secret-file FILE --role admin --expires-in 1h --name {name}`",
        claims.name
    );
    Err(Error::new(ErrorCode::Forbidden, message))
}

/// The middleware of node RPC.
pub(super) async fn authenticate_node(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<ConnectionInfo>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if api.secret.is_none() {
        check_origin(&api, &request)?;
    } else if connection.protection != Protection::NodeCertificate {
        return Err(Error::new(ErrorCode::Unauthorized, "node RPC requires the cluster secret (--secret-file)").into());
    }
    Ok(next.run(request).await)
}

fn verify_bearer(secret: &ClusterSecret, request: &Request, connection: ConnectionInfo) -> Result<Claims> {
    let refuse = |message| Error::new(ErrorCode::Unauthorized, message);
    if connection.protection == Protection::Plain {
        return Err(refuse("this node requires https and a bearer token (USERSEQ_TOKEN)"));
    }
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match credentials {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => secret.verify_token(token),
        _ => Err(refuse("this node requires the header `Authorization: Bearer TOKEN`")),
    }
}

/// A browser names the page's origin in `Origin` or `Sec-Fetch-Site`. A page that has rebound its own host name to
/// loopback counts as same-origin, but its `Host` header still has that name.
fn check_origin(api: &Api, request: &Request) -> Result<()> {
    let get_header = |name: &str| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
    let forbid = |message: String| Err(Error::new(ErrorCode::Forbidden, message));
    let authority = request.uri().authority().map(Authority::as_str).or(get_header(HOST.as_str())).unwrap_or_default();
    if !authority.parse::<Authority>().is_ok_and(|authority| is_local_host(authority.host(), &api.advertised_host)) {
        return forbid(format!("host {authority:?} is not a loopback name, and this node has no cluster secret"));
    }
    match (get_header(ORIGIN.as_str()), get_header("sec-fetch-site")) {
        (Some(origin), _) if origin.strip_prefix("http://") != Some(authority) => {
            forbid(format!("requests from origin {origin:?} are not allowed"))
        }
        (_, Some("cross-site" | "same-site")) => forbid("requests from another origin are not allowed".to_owned()),
        _ => Ok(()),
    }
}

fn is_local_host(host: &str, advertised_host: &str) -> bool {
    let host = host.trim_matches(['[', ']']);
    host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
        || host.eq_ignore_ascii_case("localhost")
        || host.eq_ignore_ascii_case(advertised_host)
}

/// The dataset in a request's path. A handler obtains its name only by stating the role that it requires.
pub(super) struct DatasetAccess {
    name: String,
    pub claims: Arc<Claims>,
}

impl DatasetAccess {
    pub fn authorize(&self, role: Role) -> Result<&str> {
        if self.name.starts_with(TABLE_STORAGE_PREFIX) {
            return Err(Error::invalid_request(format!("dataset name {:?} must not start with '.'", self.name)));
        }
        self.claims.authorize_dataset(role, &self.name).map(|()| self.name.as_str())
    }
}

impl<S: Send + Sync> FromRequestParts<S> for DatasetAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        #[derive(Deserialize)]
        struct DatasetPath {
            dataset: String,
        }
        let Path(DatasetPath { dataset }) = Path::from_request_parts(parts, state).await?;
        let claims = parts.extensions.get::<Arc<Claims>>().expect("API routes are behind authentication");
        Ok(Self { name: dataset, claims: Arc::clone(claims) })
    }
}

//! Decides who sent a request, before any handler runs.
//!
//! Invariants:
//! - Without a secret, a request is served only if no web page of another origin can have caused it, or if it
//!   follows the link of a report, whose response such a page cannot read.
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
use userseq_model::{Error, ErrorCode, Result};
use userseq_service::{authorize_dataset, authorize_filtered_access};

use super::Api;
use super::error::{ApiError, ApiResult};
use super::extract::Path;
use super::reports::{LINK_ROUTE, hide_cause};
use crate::listener::{ConnectionInfo, Protection};
use crate::security::{Principal, Role};

/// The endpoints that an operator needs while a node cannot reach the catalog, and that neither read nor remove events.
const RECOVERY_PATHS: [&str; 3] = ["/v1/cluster/init", "/metrics", "/v1/openapi.json"];
const STATUS_PATH: &str = "/v1/cluster";
const OVERRIDE_PATH: &str = "/v1/cluster/override-quorum";

/// The verified principal of a request.
pub(super) type Caller = Extension<Arc<Principal>>;

/// Returns the principal of a request to the API. [`check_validity`] decides whether it is still valid.
pub(super) fn authenticate_client(api: &Api, request: &Request, connection: ConnectionInfo) -> Result<Principal> {
    let route = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
    let is_link = route == Some(LINK_ROUTE) && request.method() == Method::GET;
    if !api.authenticator.requires_token() {
        // A link has its own secret, and is meant to be clicked in other pages.
        let host = &api.advertised_host;
        let outcome = if is_link { check_host(host, request).map(drop) } else { check_origin(host, request) };
        return outcome.map(|()| Principal::for_address(connection.remote_address.ip()));
    }
    if is_link && connection.protection != Protection::Plain {
        return Ok(Principal::for_report_link());
    }
    verify_bearer(api, request, connection)
}

/// Fails if `principal` is expired or revoked, or if this node cannot know that it is not.
pub(super) async fn check_validity(
    api: &Api,
    principal: &Principal,
    (method, path): (&Method, &str),
    is_frequent: bool,
) -> Result<()> {
    if !api.authenticator.requires_token() {
        return Ok(());
    }
    let is_destructive =
        method == Method::DELETE || (principal.role == Role::Admin && method != Method::GET && !is_frequent);
    let revocations = api.authenticator.revocations();
    let refresh = async {
        match path {
            OVERRIDE_PATH => check_override(api, principal).await,
            STATUS_PATH => Ok(api.node.catalog().check_ready()?),
            _ if RECOVERY_PATHS.contains(&path) => Ok(()),
            _ if is_destructive => revocations.confirm_current().await,
            _ if *principal == Principal::for_report_link() => revocations.confirm_recent().await.map_err(hide_cause),
            _ => revocations.confirm_recent().await,
        }
    };
    api.authenticator.check_validity(principal, refresh).await
}

/// Without the catalog, only a token that was made for this run of the node proves that its bearer has the secret now.
async fn check_override(api: &Api, principal: &Principal) -> Result<()> {
    let name = format!("override-{}", api.node.catalog().boot_id());
    if principal.name == name || api.authenticator.revocations().confirm_current().await.is_ok() {
        return Ok(());
    }
    let message = format!(
        "this node cannot learn whether token {:?} is revoked; send it the request with the token of \
         `userseq token create --secret-file FILE --role admin --expires-in 1h --name {name}`",
        principal.name
    );
    Err(Error::new(ErrorCode::Forbidden, message))
}

/// What decides whether a request is from another node.
#[derive(Clone)]
pub(crate) struct NodeAccess {
    pub has_secret: bool,
    pub advertised_host: Arc<str>,
}

/// The middleware of node RPC.
pub(super) async fn authenticate_node(
    State(access): State<NodeAccess>,
    Extension(connection): Extension<ConnectionInfo>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if !access.has_secret {
        check_origin(&access.advertised_host, &request)?;
    } else if connection.protection != Protection::NodeCertificate {
        return Err(Error::new(ErrorCode::Unauthorized, "node RPC requires the cluster secret (--secret-file)").into());
    }
    Ok(next.run(request).await)
}

fn verify_bearer(api: &Api, request: &Request, connection: ConnectionInfo) -> Result<Principal> {
    let refuse = |message| Error::new(ErrorCode::Unauthorized, message);
    if connection.protection == Protection::Plain {
        return Err(refuse("this node requires https and a bearer token (USERSEQ_TOKEN)"));
    }
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match credentials {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => api.authenticator.verify_signature(token),
        _ => Err(refuse("this node requires the header `Authorization: Bearer TOKEN`")),
    }
}

fn get_header<'a>(request: &'a Request, name: &str) -> Option<&'a str> {
    request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
}

/// Returns the authority of `request`, which must be local. A page that has rebound its own host name to loopback counts
/// as same-origin, but its `Host` header still has that name.
fn check_host<'a>(advertised_host: &str, request: &'a Request) -> Result<&'a str> {
    let authority =
        request.uri().authority().map(Authority::as_str).or(get_header(request, HOST.as_str())).unwrap_or_default();
    if !authority.parse::<Authority>().is_ok_and(|authority| is_local_host(authority.host(), advertised_host)) {
        let message = format!("host {authority:?} is not a loopback name, and this node has no cluster secret");
        return Err(Error::new(ErrorCode::Forbidden, message));
    }
    Ok(authority)
}

/// A browser names the page's origin in `Origin` or `Sec-Fetch-Site`.
fn check_origin(advertised_host: &str, request: &Request) -> Result<()> {
    let authority = check_host(advertised_host, request)?;
    let forbid = |message: String| Err(Error::new(ErrorCode::Forbidden, message));
    match (get_header(request, ORIGIN.as_str()), get_header(request, "sec-fetch-site")) {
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

/// The dataset in a request's path, and the caller. A service authorizes them; any other use must call [`Self::authorize`].
pub(super) struct DatasetAccess {
    pub name: String,
    pub principal: Arc<Principal>,
}

impl DatasetAccess {
    pub fn authorize(&self, role: Role) -> Result<&str> {
        authorize_dataset(&self.principal, role, &self.name).map(|()| self.name.as_str())
    }

    /// Returns the caller's name for the saved object `name`, whose suffix may be another spelling of a row filter.
    pub fn resolve_name(&self, api: &Api, name: String) -> String {
        api.node.catalog().get_state().resolve_name(&self.principal, Some(&self.name), name)
    }

    /// Checks that the caller may change the object `name` of `owner`, which is a report or another `kind`.
    pub fn authorize_owner(&self, kind: &str, name: &str, owner: &str) -> Result<()> {
        if owner != self.principal.name {
            self.authorize(Role::Admin)
                .map_err(|error| error.with_context(format!("{kind} {name:?} belongs to {owner:?}")))?;
        }
        Ok(())
    }

    /// See [`authorize_filtered_access`].
    pub async fn authorize_filtered_access(&self, api: &Api) -> Result<&str> {
        authorize_filtered_access(&api.node, &self.principal, &self.name).await.map(|()| self.name.as_str())
    }
}

impl FromRequestParts<Arc<Api>> for DatasetAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<Api>) -> ApiResult<Self> {
        #[derive(Deserialize)]
        struct DatasetPath {
            dataset: String,
        }
        let Path(DatasetPath { dataset }) = Path::from_request_parts(parts, state).await?;
        let principal = parts.extensions.get::<Arc<Principal>>().expect("API routes are behind authentication");
        let resolved = state.node.catalog().get_state().resolve_namespace(principal, Some(&dataset));
        Ok(Self { name: dataset, principal: resolved.map_or_else(|| Arc::clone(principal), Arc::new) })
    }
}

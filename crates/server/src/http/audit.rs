//! The middleware of every API request: authenticates it, then records it in the metrics and the audit log.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use userseq_service::AUDIT_TARGET;

use super::Api;
use super::access::{authenticate_client, check_validity};
use super::body::DrainedBody;
use super::error::ApiError;
use crate::listener::ConnectionInfo;
use crate::security::Principal;

/// The conventional status of a request whose client left before the response.
const CLIENT_CLOSED_STATUS: u16 = 499;

/// Written when it is dropped, which also happens if the client leaves.
struct RequestRecord<'a> {
    api: &'a Api,
    start: Instant,
    remote_address: SocketAddr,
    method: Method,
    uri: Uri,
    route: Option<MatchedPath>,
    principal: Option<Arc<Principal>>,
    status: u16,
}

impl RequestRecord<'_> {
    /// Refused credentials, exports and changes are logged. Live batches and slices would flood the log, and a query
    /// is logged with its text when it starts.
    fn is_audited(&self, route: &str) -> bool {
        let is_change = self.method != Method::GET && !is_frequent(route);
        matches!(self.status, 401 | 403) || route.ends_with("/export") || is_change
    }
}

fn is_frequent(route: &str) -> bool {
    route.ends_with("/events") || route.ends_with("/query") || route.contains("/slices/")
}

impl Drop for RequestRecord<'_> {
    fn drop(&mut self) {
        let route = self.route.as_ref().map_or("unknown", MatchedPath::as_str);
        let seconds = self.start.elapsed().as_secs_f64();
        self.api.metrics.record_request(route, self.status, seconds);
        let caller = self.principal.as_ref().map_or("", |principal| principal.name.as_str());
        let Self { remote_address, method, uri, status, .. } = &*self;
        if self.is_audited(route) {
            tracing::info!(target: AUDIT_TARGET, caller, %remote_address, %method, path = uri.path(), status, seconds);
        } else {
            tracing::debug!(target: AUDIT_TARGET, caller, %remote_address, %method, path = uri.path(), status, seconds);
        }
    }
}

pub(super) async fn audit_request(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<ConnectionInfo>,
    request: Request,
    next: Next,
) -> Response {
    let mut request = request.map(|body| Body::new(DrainedBody { body, environment: api.environment.clone() }));
    let mut record = RequestRecord {
        api: &api,
        start: Instant::now(),
        remote_address: connection.remote_address,
        method: request.method().clone(),
        uri: request.uri().clone(),
        route: request.extensions().get().cloned(),
        principal: None,
        status: CLIENT_CLOSED_STATUS,
    };
    let principal = authenticate_client(&api, &request, connection).map(Arc::new);
    record.principal = principal.clone().ok();
    let is_frequent = record.route.as_ref().is_some_and(|route| is_frequent(route.as_str()));
    let validate_principal = async {
        let principal = principal?;
        check_validity(&api, &principal, (&record.method, record.uri.path()), is_frequent).await.map(|()| principal)
    };
    let response = match validate_principal.await {
        Ok(principal) => {
            request.extensions_mut().insert(principal);
            next.run(request).await
        }
        Err(error) => ApiError::from(error).into_response(),
    };
    record.status = response.status().as_u16();
    response
}

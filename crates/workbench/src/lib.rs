//! Serves the web workbench: the static files in `assets/`, which call the public HTTP interface from the browser.
//!
//! The files hold no data, so they need no credentials. A release build embeds them. A debug build reads them from the
//! source tree on each request, so a change needs only a reload of the page.

use axum::Router;
use axum::extract::Path;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::http::header::{REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

/// Allows only the node's own files and endpoints. Trusted Types make every assignment of markup throw, so text from
/// events cannot become HTML.
const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

#[derive(rust_embed::Embed)]
#[folder = "assets"]
struct Assets;

/// Returns the routes of the page, at `/`, and of its files, below `/assets/`.
pub fn create_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Router::new()
        .route("/", get(async || serve_file("index.html")))
        .route("/assets/{*path}", get(async |Path(path): Path<String>| serve_file(&path)))
}

fn serve_file(path: &str) -> Response {
    let Some(file) = Assets::get(path) else { return StatusCode::NOT_FOUND.into_response() };
    let headers = [
        (CONTENT_TYPE, file.metadata.mimetype()),
        (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (REFERRER_POLICY, "no-referrer"),
        // Cached modules of two versions would not work together after an upgrade.
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, file.data.clone()).into_response()
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::http::Request;
    use tower::ServiceExt;

    use super::*;

    async fn fetch_path(path: &str) -> Response {
        create_router().oneshot(Request::get(path).body(Body::empty()).unwrap()).await.unwrap()
    }

    #[tokio::test]
    async fn files_have_their_type_and_the_security_policy() {
        for (path, content_type) in [("/", "text/html"), ("/assets/main.js", "text/javascript")] {
            let response = fetch_path(path).await;
            assert_eq!(response.headers()[CONTENT_TYPE], content_type);
            assert_eq!(response.headers()[CONTENT_SECURITY_POLICY], SECURITY_POLICY);
        }
    }

    #[tokio::test]
    async fn only_assets_are_served() {
        for path in ["/assets/absent.js", "/assets/../Cargo.toml", "/assets/%2e%2e/Cargo.toml"] {
            assert_eq!(fetch_path(path).await.status(), StatusCode::NOT_FOUND, "{path}");
        }
    }
}

//! The dashboard's files, embedded in the binary.
//!
//! They are plain ES modules, served as written. They hold no data, so they need no token: the page gets
//! everything from `/api/v1`.

use axum::Router;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use rust_embed::{Embed, EmbeddedFile};

/// Only the page's own files run, nothing is fetched from elsewhere, and no string can become markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

#[derive(Embed)]
#[folder = "web"]
struct Web;

/// The page at `/`, and its files under `/assets`.
pub fn router() -> Router {
    Web::iter().fold(Router::new(), |router, name| {
        let path = if name == "index.html" { "/".into() } else { format!("/assets/{name}") };
        let file = Web::get(&name).expect("the name is from the list of files");
        router.route(&path, get(async move |request: HeaderMap| serve(file, &request)))
    })
}

/// A browser asks again on every load, so an upgrade never leaves it with a mix of old and new modules.
fn serve(file: EmbeddedFile, request: &HeaderMap) -> Response {
    let digest: String = file.metadata.sha256_hash().iter().map(|byte| format!("{byte:02x}")).collect();
    let tag = format!("\"{digest}\"");
    let headers = [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::ETAG, &tag),
        (header::CACHE_CONTROL, "no-cache"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    if request.get(header::IF_NONE_MATCH).is_some_and(|held| *held == tag) {
        (StatusCode::NOT_MODIFIED, headers).into_response()
    } else {
        (headers, file.data).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_sent_again_only_to_a_browser_that_holds_another_version() {
        let fetch = |name, held: &HeaderMap| serve(Web::get(name).unwrap(), held);
        let first = fetch("main.js", &HeaderMap::new());
        assert_eq!(first.headers()[header::CONTENT_TYPE], "text/javascript");
        let held = HeaderMap::from_iter([(header::IF_NONE_MATCH, first.headers()[header::ETAG].clone())]);
        assert_eq!(fetch("main.js", &held).status(), StatusCode::NOT_MODIFIED);
        assert_eq!(fetch("index.html", &held).status(), StatusCode::OK);
    }
}

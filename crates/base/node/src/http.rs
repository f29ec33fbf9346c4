//! Every node's HTTP server: `/healthz`, `/metrics`, bearer tokens, and TLS whenever it is off loopback.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, StatusCode, Version, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::Listener;
use axum::{BoxError, Json, Router};
use floodwall_model::Privilege;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::net::{Lobby, Proof};
use crate::{Monitor, Tokens};
use floodwall_keys::{CertError, Credentials};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection that takes longer to send its next request's head is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// No more are kept open, so HTTP clients cannot use up the descriptors that peers need.
const MAX_CONNECTIONS: usize = 2048;
/// What each connection may buffer, and so the longest request head.
const BUFFER_BYTES: usize = 32 << 10;
/// A client that takes nothing of its answer for this long is dropped, which frees the answer.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
pub const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("cannot listen for HTTP on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    Credentials(#[from] CertError),
}

/// Starts serving `routes`, `/healthz` and `/metrics`. `listen` gives a listener that does not block.
pub async fn serve(
    address: SocketAddr,
    listen: impl FnOnce(SocketAddr) -> io::Result<std::net::TcpListener>,
    credentials: &Credentials,
    monitor: Monitor,
    scrapers: impl Scrapers,
    routes: Router,
) -> Result<(), ServeError> {
    let app = Router::new()
        .route("/healthz", get(healthz))
        .route("/metrics", get(metrics).with_state((monitor.clone(), scrapers)))
        .with_state(monitor)
        .merge(routes);
    let tcp = listen(address)
        .and_then(TcpListener::from_std)
        .map_err(|source| ServeError::Listen { address, source })?;
    let tls = (!address.ip().is_loopback()).then(|| credentials.https_server()).transpose()?;
    tokio::spawn(accept(tcp, tls.map(|config| Arc::new(config).into()), app, MAX_CONNECTIONS));
    Ok(())
}

async fn accept(mut listener: TcpListener, tls: Option<TlsAcceptor>, app: Router, places: usize) {
    let mut connections = Lobby::new(places);
    loop {
        let (tcp, from) = Listener::accept(&mut listener).await;
        let (tls, app) = (tls.clone(), app.clone());
        let serve = move |proof| async move {
            if let Err(error) = converse(tcp, tls, app, proof).await {
                tracing::debug!(%from, %error, "an HTTP connection failed");
            }
        };
        connections.admit(serve).await;
    }
}

async fn converse(
    tcp: TcpStream,
    tls: Option<TlsAcceptor>,
    app: Router,
    proof: Proof,
) -> Result<(), BoxError> {
    tcp.set_nodelay(true)?;
    socket2::SockRef::from(&tcp).set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT).max_buf_size(BUFFER_BYTES);
    let (app, from) = (TowerToHyperService::new(app), tcp.peer_addr()?);
    let is_local = IsLocal(from.ip().to_canonical().is_loopback() || from.ip() == tcp.local_addr()?.ip());
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(from);
        request.extensions_mut().insert(is_local);
        let (needs_token, answer, proof) =
            (request.uri().path().starts_with("/api/"), app.call(request), &proof);
        async move {
            answer.await.inspect(|answer| {
                if needs_token && answer.status().is_success() {
                    proof.give();
                }
            })
        }
    });
    match tls {
        None => http.serve_connection(TokioIo::new(tcp), service).await?,
        Some(tls) => {
            let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept(tcp)).await??;
            http.serve_connection(TokioIo::new(stream), service).await?;
        }
    }
    Ok(())
}

async fn healthz(State(monitor): State<Monitor>) -> (StatusCode, &'static str) {
    if monitor.is_ready() {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

/// The connection comes from the node's own machine.
#[derive(Clone, Copy)]
struct IsLocal(bool);

/// Whether a proxy may be passing on somebody else's request. With no header set, nginx shows itself by HTTP/1.0.
fn is_proxied(request: &Parts) -> bool {
    request.version < Version::HTTP_11
        || request
            .headers
            .keys()
            .map(HeaderName::as_str)
            .any(|name| name.starts_with("x-forwarded-") || ["forwarded", "via", "x-real-ip"].contains(&name))
}

/// Metrics show the carrier's routers and traffic, so only a program on this machine needs no token.
async fn admit_scraper(scrapers: &impl Scrapers, request: &Parts) -> Result<Shown, Response> {
    let is_near = request.extensions.get().is_some_and(|IsLocal(it)| *it) && !is_proxied(request);
    match scrapers.admit(&request.headers).await {
        Err(refusal) if refusal.status() == StatusCode::FORBIDDEN => Err(refusal),
        _ if is_near => Ok(Shown::All),
        judged => judged,
    }
}

async fn metrics<S: Scrapers>(State((monitor, scrapers)): State<(Monitor, S)>, request: Parts) -> Response {
    let text = match admit_scraper(&scrapers, &request).await {
        Err(refusal) => return refusal,
        Ok(Shown::Only(names)) => {
            let is_shown =
                |line: &&str| *line == "# EOF\n" || line.split(' ').take(3).any(|it| names.contains(&it));
            monitor.metrics().split_inclusive('\n').filter(is_shown).collect()
        }
        Ok(Shown::All) => monitor.metrics(),
    };
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text).into_response()
}

/// The metrics that a scraper may read.
pub enum Shown {
    All,
    /// These have no labels.
    Only(&'static [&'static str]),
}

pub const NO_TOKEN: &str =
    "send a valid token as `Authorization: Bearer TOKEN`; `floodwall token DIR` prints it";

/// Judges the token of a request for `/metrics`.
pub trait Scrapers: Clone + Send + Sync + 'static {
    /// A 403 says that its holder may not read them from anywhere.
    fn admit(&self, headers: &HeaderMap) -> impl Future<Output = Result<Shown, Response>> + Send;
}

impl Scrapers for Tokens {
    async fn admit(&self, headers: &HeaderMap) -> Result<Shown, Response> {
        bearer(headers).and_then(|token| self.privilege(token)).map(|_| Shown::All).ok_or_else(unauthorized)
    }
}

/// Makes every route of `routes` need a token, and those that change something need the operator's. The routes take no
/// query parameters.
pub fn protect(routes: Router, tokens: Tokens) -> Router {
    routes.route_layer(middleware::from_fn_with_state(tokens, authorize))
}

/// The token that a request carries.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

pub fn unauthorized() -> Response {
    ([(header::WWW_AUTHENTICATE, "Bearer")], refusal(StatusCode::UNAUTHORIZED, NO_TOKEN)).into_response()
}

fn refusal(status: StatusCode, error: &str) -> Response {
    (status, Json(serde_json::json!({ "error": error }))).into_response()
}

async fn authorize(State(tokens): State<Tokens>, request: Request, next: Next) -> Response {
    match bearer(request.headers()).and_then(|token| tokens.privilege(token)) {
        None => unauthorized(),
        Some(Privilege::Viewer) if !request.method().is_safe() => {
            refusal(StatusCode::FORBIDDEN, "this token is read-only")
        }
        Some(_) if request.uri().query().is_some_and(|query| !query.is_empty()) => {
            refusal(StatusCode::BAD_REQUEST, "unknown parameter; this route takes none")
        }
        Some(_) => next.run(request).await,
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Role;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio_rustls::TlsConnector;

    use super::*;
    use floodwall_keys::Authority;

    #[tokio::test]
    async fn idle_connections_keep_no_operator_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(accept(listener, None, Router::new().route("/", get(async || "hello")), 8));
        let mut streams = Vec::new();
        for _ in 0..12 {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        let (operator, mut response) = (streams.last_mut().unwrap(), String::new());
        operator.write_all(b"GET / HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n").await.unwrap();
        tokio::time::timeout(IDLE_TIMEOUT / 2, operator.read_to_string(&mut response))
            .await
            .unwrap()
            .unwrap();
        assert!(response.ends_with("hello"), "{response}");
    }

    #[tokio::test]
    async fn https_is_valid_for_the_node_s_host_and_a_silent_client_holds_up_no_other() {
        let authority = Authority::generate().unwrap();
        let credentials = authority
            .issue(&floodwall_fakes::member("ctl", Role::Controller, None), &["192.0.2.7".into()])
            .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let tls = Arc::new(credentials.https_server().unwrap()).into();
        tokio::spawn(accept(listener, Some(tls), Router::new().route("/", get(async || "hello")), 8));

        let _silent = TcpStream::connect(address).await.unwrap();
        let connector = TlsConnector::from(Arc::new(credentials.peer_client().unwrap()));
        let tcp = TcpStream::connect(address).await.unwrap();
        let mut stream = connector.connect("192.0.2.7".try_into().unwrap(), tcp).await.unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n").await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.ends_with("hello"), "{response}");
    }
}

//! Every node's HTTP server: `/healthz`, `/metrics`, bearer tokens, and TLS whenever it is off loopback.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::serve::{Listener, ListenerExt};
use axum::{Json, Router};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::Monitor;
use crate::certs::{CertError, Credentials, token_digest};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// While this many handshakes are under way, new connections wait in the kernel.
const MAX_HANDSHAKES: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    #[error("cannot listen for HTTP on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    Credentials(#[from] CertError),
}

/// Starts serving `routes`, `/healthz` and `/metrics`, and returns once the port is bound.
pub async fn serve(
    address: SocketAddr,
    credentials: &Credentials,
    monitor: Monitor,
    routes: Router,
) -> Result<(), ServeError> {
    let app = Router::new()
        .route("/healthz", get(healthz))
        .route("/metrics", get(metrics))
        .with_state(monitor)
        .merge(routes);
    let tcp = TcpListener::bind(address).await.map_err(|source| ServeError::Listen { address, source })?;
    if address.ip().is_loopback() {
        tokio::spawn(axum::serve(tcp.tap_io(|stream| send_at_once(stream)), app).into_future());
    } else {
        let acceptor = Arc::new(credentials.https_server()?).into();
        tokio::spawn(
            axum::serve(TlsListener { tcp, acceptor, handshakes: JoinSet::new() }, app).into_future(),
        );
    }
    Ok(())
}

/// Turns Nagle's algorithm off. That fails only on a socket that is already dead.
fn send_at_once(stream: &TcpStream) {
    let _ = stream.set_nodelay(true);
}

async fn healthz(State(monitor): State<Monitor>) -> (StatusCode, &'static str) {
    if monitor.is_ready() {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}

async fn metrics(State(monitor): State<Monitor>) -> impl IntoResponse {
    (
        [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")],
        monitor.metrics(),
    )
}

/// Runs handshakes side by side, so that a slow client holds up no other.
struct TlsListener {
    tcp: TcpListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<Option<(TlsStream<TcpStream>, SocketAddr)>>,
}

impl Listener for TlsListener {
    type Io = TlsStream<TcpStream>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                Some(ended) = self.handshakes.join_next() => {
                    if let Ok(Some(accepted)) = ended {
                        return accepted;
                    }
                }
                (stream, from) = Listener::accept(&mut self.tcp), if self.handshakes.len() < MAX_HANDSHAKES => {
                    send_at_once(&stream);
                    let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(stream));
                    self.handshakes.spawn(async move { Some((handshake.await.ok()?.ok()?, from)) });
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }
}

/// What a request's token allows. Protected handlers find it among the request's extensions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    Operator,
}

/// The tokens that a server accepts, held as digests.
#[derive(Clone)]
pub struct Tokens(Arc<[(String, Access)]>);

impl Tokens {
    pub fn new(operator: String, read_only: Vec<String>) -> Self {
        Self::from_digests(
            token_digest(&operator),
            read_only.iter().map(|token| token_digest(token)).collect(),
        )
    }

    /// For a host that holds only each token's [`token_digest`].
    pub fn from_digests(operator: String, read_only: Vec<String>) -> Self {
        let read_only = read_only.into_iter().map(|digest| (digest, Access::ReadOnly));
        Self(read_only.chain([(operator, Access::Operator)]).collect())
    }

    /// Makes every route of `routes` need a token, and those that change something need the operator's.
    pub fn protect<S: Clone + Send + Sync + 'static>(&self, routes: Router<S>) -> Router<S> {
        routes.route_layer(middleware::from_fn_with_state(self.clone(), authorize))
    }

    fn access(&self, request: &Request) -> Option<Access> {
        let (scheme, token) = request.headers().get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let digest = scheme.eq_ignore_ascii_case("bearer").then(|| token_digest(token.trim()))?;
        let known = self.0.iter().filter(|(known, _)| known.as_bytes().ct_eq(digest.as_bytes()).into());
        known.fold(None, |_, (_, access)| Some(*access))
    }
}

async fn authorize(State(tokens): State<Tokens>, mut request: Request, next: Next) -> Response {
    let refusal = |status: StatusCode, error: &str| (status, Json(serde_json::json!({ "error": error })));
    match tokens.access(&request) {
        None => {
            let error =
                "send a valid token as `Authorization: Bearer TOKEN`; `floodwall token DIR` prints it";
            ([(header::WWW_AUTHENTICATE, "Bearer")], refusal(StatusCode::UNAUTHORIZED, error)).into_response()
        }
        Some(Access::ReadOnly) if !only_reads(&request) => {
            refusal(StatusCode::FORBIDDEN, "this token is read-only").into_response()
        }
        Some(access) => {
            request.extensions_mut().insert(access);
            next.run(request).await
        }
    }
}

/// Counts are asked for with POST, because the targets do not fit in a URL.
fn only_reads(request: &Request) -> bool {
    let route = request.extensions().get::<axum::extract::MatchedPath>();
    match *request.method() {
        Method::GET | Method::HEAD => true,
        Method::POST => route.is_some_and(|route| route.as_str().ends_with("/counts")),
        _ => false,
    }
}

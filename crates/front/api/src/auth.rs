//! Finds whose token a request carries, and whether its role allows the request.
//!
//! Every kind of token goes through [`Gate::identify`], before the request and again once a read has its answer. The
//! state only moves on, so a token that is valid then was valid in the state that gave the answer. A stream is checked
//! for as long as it is open, and a change as the log applies it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodwall_controller::{Actor, FolderTokens, Handle, Token};
use floodwall_model::Privilege;
use floodwall_node::http;
use futures_util::StreamExt;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::routes::access::Caller;

/// Every named token starts so. The two in the cluster's folder do not.
pub(crate) const NAMED_PREFIX: &str = "fw_";
/// The names under which those two act.
pub(crate) const FOLDER_NAMES: [&str; 2] = ["operator", "read-only"];
/// How long a request waits for news of its token from the leader: one election.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same for a scraper, which gives up after its interval.
const SCRAPERS_PATIENCE: Duration = Duration::from_secs(2);
/// Unknown tokens cause at most one question to the leader in this long.
const STRANGERS_WAIT: Duration = Duration::from_millis(300);
/// A stream's event needs word from the leader that is no older than this.
const RECHECK_STREAM: Duration = Duration::from_millis(500);
/// The routes by which `status`, the dashboard and scrapers tell an operator what is wrong with the controllers.
const ON_HEALTH: [&str; 5] = ["/status", "/problems", "/exporters", "/whoami", "/metrics"];
/// The metrics that tell no more than a 503 and `/healthz` do.
const ON_ITSELF: [&str; 2] = ["floodwall_ready", "floodwall_controller_has_leader"];

/// A token's holder, as a request names it.
struct Claim {
    digest: String,
    is_named: bool,
    is_on_health: bool,
    method: Method,
    headers: HeaderMap,
}

impl Claim {
    fn new(method: &Method, route: &str, headers: &HeaderMap) -> Result<Self, Error> {
        let token = http::bearer(headers).ok_or(Error::Unauthorized)?;
        Ok(Self {
            digest: floodwall_keys::token_digest(token),
            is_named: token.starts_with(NAMED_PREFIX),
            is_on_health: ON_HEALTH.contains(&route),
            method: method.clone(),
            headers: headers.clone(),
        })
    }
}

#[derive(Clone)]
pub(crate) struct Gate {
    controller: Handle,
    /// The controller holds every change that was acknowledged before this.
    current_at: watch::Sender<Option<Instant>>,
    /// Requests share one question to the leader.
    asking: Arc<Mutex<()>>,
}

impl Gate {
    pub(crate) fn new(controller: Handle) -> Self {
        Self { controller, current_at: watch::Sender::default(), asking: Arc::default() }
    }

    /// Who is asking, as far as this controller knows.
    fn look_up(&self, Claim { digest, method, headers, .. }: &Claim) -> Result<Caller, Error> {
        if let Some(place) = self.controller.folder_tokens().iter().position(|listed| listed == digest) {
            let (name, role) = (FOLDER_NAMES[place].into(), FolderTokens::PRIVILEGES[place]);
            return Ok(Caller::new(name, role, None));
        }
        let token = self.controller.access(|access| access.token_in_effect(digest));
        match token.filter(|token| !token.has_expired(self.controller.now())).ok_or(Error::Unauthorized)? {
            Token { name, privilege, terms, .. } if terms.groups.is_empty() => {
                Ok(Caller::new(name, privilege, terms.customer))
            }
            proxy => crate::proxy::caller(&proxy, method, headers),
        }
    }

    /// Who is asking, as things stood at `since` or later.
    ///
    /// Only the leader knows the named tokens for certain. The folder's must read saved minutes with no leader, so the
    /// replicas and the other controllers say which of those they know to be revoked, and the leader is asked only then.
    async fn identify(&self, claim: &Claim, since: Instant) -> Result<Caller, Error> {
        match self.controller.vouch_for_tokens() {
            // After a rollback, the folder's old token may be all that the operator has, to be told of it with.
            Err(_) if claim.is_on_health && !claim.is_named => return self.look_up(claim),
            Err(lost) if !claim.is_on_health => return Err(lost.into()),
            _ => {}
        }
        if claim.is_named {
            self.controller.plans().ok_or_else(Error::catching_up)?;
            if self.controller.access(|access| access.token(&claim.digest).is_none()) {
                sleep(STRANGERS_WAIT).await;
            }
            self.catch_up(since).await?;
        } else if self.controller.roster().is_said_to_be_revoked(&claim.digest) && self.look_up(claim).is_ok()
        {
            // The word may be later than `since`.
            self.catch_up(Instant::now()).await?;
        }
        let caller = self.look_up(claim)?;
        Ok(Caller {
            held: caller.customer.as_ref().map(|name| self.controller.holding_of(name)).unwrap_or_default(),
            ..caller
        })
    }

    async fn catch_up(&self, since: Instant) -> Result<(), Error> {
        let is_current = || *self.current_at.borrow() > Some(since);
        if is_current() {
            return Ok(());
        }
        let catch_up = async {
            let _turn = self.asking.lock().await;
            if !is_current() {
                let asked_at = Instant::now();
                self.controller.catch_up().await.ok()?;
                self.current_at.send_replace(Some(asked_at));
            }
            Some(())
        };
        timeout(PATIENCE, catch_up).await.ok().flatten().ok_or_else(unsure)
    }

    /// Fails if the claim has come to stand for nobody, or for somebody else.
    async fn confirm(&self, claim: &Claim, caller: &Caller, since: Instant) -> Result<(), Error> {
        (self.identify(claim, since).await? == *caller).then_some(()).ok_or(Error::Unauthorized)
    }

    /// Ends a stream before the first event that follows its token's end. Every topic has an event each second.
    fn guard(self, body: Body, claim: Claim, caller: Caller) -> Body {
        let held = Arc::new((self, claim, caller));
        Body::from_stream(body.into_data_stream().take_while(move |_| {
            let held = held.clone();
            async move {
                let (gate, claim, caller) = &*held;
                gate.confirm(claim, caller, Instant::now() - RECHECK_STREAM).await.is_ok()
            }
        }))
    }
}

pub(crate) fn unsure() -> Error {
    Error::Unavailable(
        "this controller cannot reach a leader, and so cannot tell whether this token is valid".into(),
    )
}

/// Any token but a customer's reads the metrics. One that cannot be confirmed reads only those that say why.
impl http::Scrapers for Gate {
    async fn admit(&self, headers: &HeaderMap) -> Result<http::Shown, Response> {
        let admit = async {
            let claim = Claim::new(&Method::GET, "/metrics", headers)?;
            let asked = timeout(SCRAPERS_PATIENCE, self.identify(&claim, Instant::now())).await;
            let (caller, shown) = match asked.unwrap_or_else(|_| Err(unsure())) {
                Err(Error::Unavailable(_)) if claim.is_named => {
                    (self.look_up(&claim)?, http::Shown::Only(&ON_ITSELF))
                }
                caller => (caller?, http::Shown::All),
            };
            caller.customer.map_or(Ok(shown), |_| Err(crate::confine::closed()))
        };
        admit.await.map_err(Error::into_response)
    }
}

/// Handlers find the [`Caller`], the [`Actor`] and the [`Privilege`] among the request's extensions.
pub(crate) async fn authorize(
    State(gate): State<Gate>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let (route, arrived_at) = (route.as_str().trim_start_matches("/api/v1"), Instant::now());
    let claim = Claim::new(request.method(), route, request.headers())?;
    let (caller, needed) = (gate.identify(&claim, arrived_at).await?, needed(request.method(), route));
    if caller.role < needed {
        let has = if caller.role == Privilege::Viewer { "is read-only" } else { "is a responder's" };
        return Err(Error::Forbidden(format!(
            "this token {has}, and the request needs the role {}",
            needed.name()
        )));
    }
    let mut query = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
    let only_reads = needed == Privilege::Viewer
        || request.method().is_safe()
        || query.any(|(name, value)| name == "dry_run" && value == "true");
    request.extensions_mut().insert(Actor {
        name: caller.name.clone(),
        digest: Some(claim.digest.clone()),
        key: None,
    });
    request.extensions_mut().insert(caller.role);
    request.extensions_mut().insert(caller.clone());
    let response = next.run(request).await;
    if response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream") {
        return Ok(response.map(|body| gate.guard(body, claim, caller)));
    }
    if only_reads && response.status().is_success() && !claim.is_on_health {
        gate.controller.await_witness().await?;
    }
    // The log has judged a change that was made, or may have been, and its client must be told so.
    if only_reads || response.status().is_client_error() {
        gate.confirm(&claim, &caller, arrived_at).await?;
    }
    Ok(response)
}

/// A route that changes something and is not named here needs an admin.
fn needed(method: &Method, route: &str) -> Privilege {
    match (method, route) {
        (_, "/tokens" | "/backup/{database}") => Privilege::Admin,
        (&Method::GET | &Method::HEAD, _) | (_, "/windows/{epoch}/counts" | "/preview" | "/rules/review") => {
            Privilege::Viewer
        }
        (_, "/rules" | "/rules/{id}" | "/pause" | "/suppressions") => Privilege::Responder,
        _ => Privilege::Admin,
    }
}

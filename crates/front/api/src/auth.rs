//! Finds whose token a request carries, and whether its role allows the request.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::Response;
use floodwall_controller::{Actor, Handle, Token};
use floodwall_model::Privilege;
use floodwall_node::http::{self, Tokens};
use futures_util::StreamExt;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::routes::access::Caller;

/// Every named token starts so. The two in the cluster's folder do not.
pub(crate) const NAMED_PREFIX: &str = "fw_";
/// The names under which those two act.
pub(crate) const FOLDER_NAMES: [&str; 2] = ["operator", "read-only"];
/// How long a request waits for news of its token from the leader: one election.
const PATIENCE: Duration = Duration::from_secs(5);
/// Unknown tokens cause at most one question to the leader in this long.
const STRANGERS_WAIT: Duration = Duration::from_millis(300);
const RECHECK_STREAM: Duration = Duration::from_millis(500);
/// The routes by which `status` and the dashboard tell an operator to declare a restore.
const ON_HEALTH: [&str; 4] = ["/status", "/problems", "/exporters", "/whoami"];

/// The named tokens, which only the leader knows for certain.
#[derive(Clone)]
pub(crate) struct NamedTokens {
    controller: Handle,
    /// The controller holds every change that was acknowledged before this. Requests share one question to the leader.
    current_at: Arc<Mutex<Option<Instant>>>,
}

impl NamedTokens {
    pub(crate) fn new(controller: Handle) -> Self {
        Self { controller, current_at: Arc::default() }
    }

    /// The token with this digest, as it was at `since` or later.
    async fn find(&self, digest: &str, since: Instant) -> Result<Token, Error> {
        self.controller.plans().ok_or_else(Error::catching_up)?;
        let find = || self.controller.access(|access| access.token(digest).cloned());
        if find().is_none() {
            sleep(STRANGERS_WAIT).await;
        }
        let catch_up = async {
            let mut current_at = self.current_at.lock().await;
            if current_at.is_none_or(|at| at <= since) {
                let asked_at = Instant::now();
                self.controller.catch_up().await.ok()?;
                *current_at = Some(asked_at);
            }
            Some(())
        };
        let unsure =
            "this controller cannot reach a leader, and so cannot tell whether a named token is valid";
        timeout(PATIENCE, catch_up).await.ok().flatten().ok_or_else(|| Error::Unavailable(unsure.into()))?;
        find().filter(|token| !token.has_expired(self.controller.now())).ok_or(Error::Unauthorized)
    }
}

/// Handlers find the [`Caller`], the [`Actor`] and the [`Privilege`] among the request's extensions.
pub(crate) async fn authorize(
    State(named): State<NamedTokens>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let token = http::bearer(request.headers()).ok_or(Error::Unauthorized)?;
    let route = route.as_str().trim_start_matches("/api/v1");
    if !ON_HEALTH.contains(&route) {
        named.controller.vouch_for_tokens()?;
    }
    let needed = needed(request.method(), route);
    let digest = floodwall_keys::token_digest(token);
    let listed = || {
        let mut digests = named.controller.folder_tokens().into_iter();
        Tokens::from_digests(digests.next()?, digests.collect()).privilege(token)
    };
    let (caller, digest) = match listed() {
        Some(privilege) => {
            // An empty disk and a stale bundle know of no renewal. Saved minutes must be served all the same.
            if needed > Privilege::Viewer && privilege >= needed && named.controller.plans().is_none() {
                named.controller.catch_up().await?;
                listed().ok_or(Error::Unauthorized)?;
            }
            let name = FOLDER_NAMES[usize::from(privilege == Privilege::Viewer)];
            (Caller { name: name.into(), role: privilege, customer: None }, None)
        }
        None if token.starts_with(NAMED_PREFIX) => {
            let token = named.find(&digest, Instant::now()).await?;
            let caller = match token.terms.groups.is_empty() {
                true => Caller { name: token.name, role: token.privilege, customer: token.terms.customer },
                false => crate::proxy::caller(&token, request.method(), request.headers())?,
            };
            (caller, Some(digest))
        }
        None => return Err(Error::Unauthorized),
    };
    let privilege = caller.role;
    if privilege < needed {
        let has = if privilege == Privilege::Viewer { "is read-only" } else { "is a responder's" };
        return Err(Error::Forbidden(format!(
            "this token {has}, and the request needs the role {}",
            needed.name()
        )));
    }
    request.extensions_mut().insert(Actor { name: caller.name.clone(), digest: digest.clone(), key: None });
    request.extensions_mut().insert(caller);
    request.extensions_mut().insert(privilege);
    let response = next.run(request).await;
    let is_stream = response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
    let Some(digest) = digest.filter(|_| is_stream) else { return Ok(response) };
    let revoked = async move {
        loop {
            let since = Instant::now();
            sleep(RECHECK_STREAM).await;
            if named.find(&digest, since).await.is_err() {
                break;
            }
        }
    };
    Ok(response.map(|body| Body::from_stream(body.into_data_stream().take_until(revoked))))
}

/// A route that changes something and is not named here needs an admin.
fn needed(method: &Method, route: &str) -> Privilege {
    match (method, route) {
        (_, "/tokens") => Privilege::Admin,
        (&Method::GET | &Method::HEAD, _) | (_, "/windows/{epoch}/counts" | "/preview" | "/rules/review") => {
            Privilege::Viewer
        }
        (_, "/rules" | "/rules/{id}" | "/pause" | "/suppressions") => Privilege::Responder,
        _ => Privilege::Admin,
    }
}

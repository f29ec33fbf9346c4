//! Finds whose token a request carries, and whether its role allows the request.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::Response;
use floodwall_controller::{Actor, Handle};
use floodwall_model::Privilege;
use floodwall_node::http::{self, Tokens};
use futures_util::StreamExt;
use tokio::time::{sleep, timeout};

use crate::Error;

/// Every named token starts so. The two in the cluster's folder do not.
pub(crate) const NAMED_PREFIX: &str = "fw_";
/// The names under which those two act.
pub(crate) const FOLDER_NAMES: [&str; 2] = ["operator", "read-only"];
/// How long a request waits for news of its token from the leader.
const PATIENCE: Duration = Duration::from_millis(300);
const RECHECK_STREAM: Duration = Duration::from_millis(500);

/// Handlers find the [`Actor`] and the [`Privilege`] among the request's extensions.
pub(crate) async fn authorize(
    State((tokens, controller)): State<(Tokens, Handle)>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let token = http::bearer(request.headers()).ok_or(Error::Unauthorized)?;
    let (actor, privilege) = match tokens.privilege(token) {
        Some(privilege) => {
            let name = FOLDER_NAMES[usize::from(privilege == Privilege::Viewer)];
            (Actor { name: name.into(), digest: None }, privilege)
        }
        None if token.starts_with(NAMED_PREFIX) => {
            named(&controller, floodwall_keys::token_digest(token)).await?
        }
        None => return Err(Error::Unauthorized),
    };
    let needed = needed(request.method(), route.as_str().trim_start_matches("/api/v1"));
    if privilege < needed {
        let has = if privilege == Privilege::Viewer { "is read-only" } else { "is a responder's" };
        return Err(Error::Forbidden(format!(
            "this token {has}, and the request needs the role {}",
            needed.name()
        )));
    }
    let digest = actor.digest.clone();
    request.extensions_mut().insert(actor);
    request.extensions_mut().insert(privilege);
    let response = next.run(request).await;
    let is_stream = response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "text/event-stream");
    let Some(digest) = digest.filter(|_| is_stream) else { return Ok(response) };
    let revoked = async move {
        while controller.access(|access| access.token(&digest).is_some()) {
            sleep(RECHECK_STREAM).await;
        }
    };
    Ok(response.map(|body| Body::from_stream(body.into_data_stream().take_until(revoked))))
}

/// With no leader, a controller goes by the tokens that it last knew. It can then change nothing.
async fn named(controller: &Handle, digest: String) -> Result<(Actor, Privilege), Error> {
    controller.plans().ok_or_else(Error::catching_up)?;
    let find = || controller.access(|access| access.token(&digest).cloned());
    if find().is_none() {
        // It may have been made a moment ago. A stranger must not be able to keep the leader busy.
        sleep(PATIENCE).await;
    } else if controller.leader().is_some() {
        drop(timeout(PATIENCE, controller.catch_up()).await);
    }
    let token = find().ok_or(Error::Unauthorized)?;
    Ok((Actor { name: token.name, digest: Some(digest) }, token.privilege))
}

/// A route that changes something and is not named here needs an admin.
fn needed(method: &Method, route: &str) -> Privilege {
    match (method, route) {
        (_, "/tokens") => Privilege::Admin,
        (&Method::GET | &Method::HEAD, _) | (_, "/windows/{epoch}/counts" | "/preview") => Privilege::Viewer,
        (_, "/rules" | "/rules/{id}" | "/pause" | "/suppressions") => Privilege::Responder,
        _ => Privilege::Admin,
    }
}

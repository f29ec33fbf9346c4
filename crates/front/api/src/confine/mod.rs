//! Keeps a customer's token to that customer's own traffic and attacks.
//!
//! Everything is closed until it is named in [`open`]: a route, a topic of the stream, and each field of an answer. So
//! whatever is added to the API stays hidden from customers until somebody decides otherwise. The request is narrowed to
//! the customer on its way in, and the answer goes through a [`Sieve`] on its way out.

mod open;
mod sieve;
mod tenant;
mod turns;

use axum::body::{Body, Bytes};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodwall_model::Time;
use futures_util::TryStreamExt;
use serde_json::{Value, json};

use self::open::Answer;
use self::sieve::Sieve;
pub(crate) use self::sieve::is_no_others;
pub(crate) use self::tenant::{Tenant, is_behind_live};
pub(crate) use self::turns::Turns;
use crate::offload::offload;
use crate::routes::access::Caller;
use crate::{Api, Error};

/// The cause of a failure can name the carrier's nodes.
const UNAVAILABLE: &str = "this cannot be answered just now";
/// The longest answer that a customer gets, which is about 50,000 rows with room to spare.
const LONGEST_SIFTED: usize = 48 << 20;

/// Says whose a page is. One without it is shown to no customer.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Whose(pub(crate) String);

/// What is another customer's gets the same answer as what does not exist.
fn not_found() -> Error {
    Error::NotFound("there is no such thing".into())
}

pub(crate) fn closed() -> Error {
    Error::Forbidden("this token is limited to one customer's traffic and attacks".into())
}

pub(crate) async fn confine(
    State(api): State<Api>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let caller = request.extensions().get::<Caller>().ok_or(Error::Unauthorized)?;
    let Some(tenant) = caller.tenant() else { return Ok(next.run(request).await) };
    let route = route.as_str().trim_start_matches("/api/v1");
    let (is_narrowed, answer) = open::route(request.method(), route).ok_or_else(closed)?;
    if is_narrowed {
        *request.uri_mut() = narrowed(request.uri(), &tenant.name)?;
    }
    let unavailable = || Error::Unavailable(UNAVAILABLE.into());
    let _turn = api.turns.take(&tenant.name).await.ok_or_else(unavailable)?;
    let now = api.controller.now().epoch();
    // Until its plan takes effect, all that goes by a new customer's name is the former one's.
    if now < tenant.held.since && route != "/whoami" {
        return Err(unavailable());
    }
    let response = next.run(request).await;
    match (response.status(), answer) {
        (StatusCode::OK, Answer::Json(fields)) => {
            let plans = api.controller.plans().ok_or_else(unavailable)?;
            let too_long = |_| Error::Invalid("the answer would be too long; ask for less".into());
            let body = axum::body::to_bytes(response.into_body(), LONGEST_SIFTED).await.map_err(too_long)?;
            // A tree of values takes more than a listing that is being built.
            let room = api.memory.make_room(2 * body.len()).await?;
            let sift = move || {
                let (value, _room) = (serde_json::from_slice(&body).ok()?, room);
                serde_json::to_vec(&Sieve { tenant: &tenant, plans: &plans, now, fields }.pass(value)?).ok()
            };
            let sifted = api.memory.keep(offload(sift).await.ok_or_else(not_found)?.into())?;
            Ok(([(header::CONTENT_TYPE, "application/json")], sifted).into_response())
        }
        (StatusCode::OK, Answer::Stream) => {
            let sift = move |events| sift_events(&events, &tenant, &api);
            Ok(response.map(|body| Body::from_stream(body.into_data_stream().map_ok(sift))))
        }
        (StatusCode::OK, Answer::Page)
            if is_narrowed || response.extensions().get() == Some(&Whose(tenant.name)) =>
        {
            Ok(([(header::CACHE_CONTROL, "no-store")], response).into_response())
        }
        (StatusCode::OK | StatusCode::NOT_FOUND, _) => Err(not_found()),
        // These speak only of the request itself.
        (StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE, _) => Ok(response),
        _ => Err(unavailable()),
    }
}

/// The same request for only this customer's.
fn narrowed(uri: &Uri, customer: &str) -> Result<Uri, Error> {
    let mut query = form_urlencoded::Serializer::new(String::new());
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        match &*name {
            "customer" if value == customer => {}
            "customer" => return Err(closed()),
            "topics" if value.split(',').any(|topic| open::topic(topic).is_none()) => return Err(closed()),
            _ => _ = query.append_pair(&name, &value),
        }
    }
    let whole = format!("{}?{}", uri.path(), query.append_pair("customer", customer).finish());
    whole.parse().map_err(|_| Error::Invalid("the query is too long".into()))
}

/// Takes some whole events.
fn sift_events(events: &Bytes, tenant: &Tenant, api: &Api) -> String {
    let sift = |event: &str| {
        let (topic, data) = event.strip_prefix("event: ")?.split_once("\ndata: ")?;
        let (mut data, plans): (Value, _) = (serde_json::from_str(data).ok()?, api.controller.plans()?);
        let now = Time(data["at"].as_i64()?).epoch();
        let value =
            Sieve { tenant, plans: &plans, now, fields: open::topic(topic)? }.pass(data["value"].take());
        let data = match data.get("error") {
            Some(_) => json!({ "at": data["at"], "error": UNAVAILABLE }),
            None => json!({ "at": data["at"], "value": value }),
        };
        Some(format!("event: {topic}\ndata: {data}\n\n"))
    };
    String::from_utf8_lossy(events).split("\n\n").filter_map(sift).collect()
}

//! Named tokens, and the audit log of what their holders did.

use std::collections::BTreeMap;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_attacks::network_in;
use floodwall_config::words;
use floodwall_controller::{Actor, Deed, Entry, Holding, Terms};
use floodwall_model::{Action, Customers, Epoch, Match, Privilege, Selector, Time};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::plans::diff::UNNAMED;
use super::rules::overlap;
use super::{json, most};
use crate::auth::{FOLDER_NAMES, NAMED_PREFIX};
use crate::confine::Tenant;
use crate::{Api, Error};

const LONGEST_NAME: usize = 64;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Holder {
    /// Up to 64 letters, digits and `._@-`, starting with a letter or a digit.
    pub name: String,
    /// `viewer` reads. `responder` also blocks, withdraws and pauses. `admin` also changes plans and tokens.
    #[schema(value_type = String)]
    pub role: Privilege,
    /// The seconds after which it expires. By default it never does.
    pub expires_in_s: Option<u32>,
    /// Limits a viewer to this customer's traffic and attacks.
    pub customer: Option<String>,
    /// Makes it a proxy's, which names the user in `X-Forwarded-User` and the groups in `X-Forwarded-Groups`. Each group
    /// grants a role up to `role`, or `customer:NAME`. `"isp-*": "customer:*"` takes the name from the group.
    #[serde(default)]
    pub groups: BTreeMap<String, String>,
}

/// A shard is taken to have been cut off from every controller for no longer than this.
const CUT_OFF_SECONDS: Epoch = 24 * 3600;

/// Who has made a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Caller {
    pub name: String,
    #[schema(value_type = String)]
    pub role: Privilege,
    /// Set if it sees only this customer's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub customer: Option<String>,
    /// It sees nothing of the times in which its customer's name may have been somebody else's.
    #[serde(skip)]
    pub(crate) held: Holding,
}

impl Caller {
    pub(crate) fn new(name: String, role: Privilege, customer: Option<String>) -> Self {
        Self { name, role, customer, held: Holding::default() }
    }

    /// Whether its customer lost addresses shortly before the end of a minute. A shard that heard no controller then has saved
    /// their traffic under that name, and can only mark the minute as superseded.
    pub(crate) fn had_just_lost(&self, api: &Api, start: Epoch) -> bool {
        let seconds = start - CUT_OFF_SECONDS..start + 60;
        self.customer.as_ref().is_some_and(|name| {
            api.controller
                .registry(|it| it.dated().is_none_or(|plan| it.tenure().has_loss(name, plan, seconds)))
        })
    }

    pub(crate) fn tenant(&self) -> Option<Tenant> {
        Some(Tenant { name: self.customer.clone()?, held: self.held.clone() })
    }
}

/// The name and role of the request's own token, or of the user that a proxy names.
#[utoipa::path(get, path = "/whoami", tag = "access", responses((status = OK, body = Caller)))]
pub(super) async fn whoami(Extension(caller): Extension<Caller>) -> Json<Caller> {
    Json(caller)
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub name: String,
    #[schema(value_type = String)]
    pub role: Privilege,
    #[schema(value_type = i64)]
    pub created_at: Time,
    pub created_by: String,
    #[schema(value_type = Option<i64>)]
    pub expires_at: Option<Time>,
    /// Its time has run out, or its customer's name has gone to another.
    pub expired: bool,
    pub customer: Option<String>,
    pub groups: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Tokens {
    pub tokens: Vec<Token>,
}

/// The named tokens that have not been revoked.
#[utoipa::path(get, path = "/tokens", tag = "access", responses((status = OK, body = Tokens)))]
pub(super) async fn tokens(State(api): State<Api>) -> Result<Json<Tokens>, Error> {
    api.controller.catch_up().await?;
    let mut tokens = api.controller.access(|access| {
        Vec::from_iter(access.tokens().map(|token| {
            access.token_in_effect(&token.digest).map_or_else(|| (token.clone(), true), |left| (left, false))
        }))
    });
    tokens.sort_by(|a, b| a.0.name.cmp(&b.0.name));
    let tokens = tokens.into_iter().map(|(token, has_ended)| Token {
        expired: has_ended || token.has_expired(api.controller.now()),
        expires_at: token.terms.expires_at,
        customer: token.terms.customer,
        groups: token.terms.groups,
        name: token.name,
        role: token.privilege,
        created_at: token.created_at,
        created_by: token.created_by,
    });
    Ok(Json(Tokens { tokens: tokens.collect() }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    pub name: String,
    #[schema(value_type = String)]
    pub role: Privilege,
    /// It is shown only this once.
    pub token: String,
}

/// Makes a named token, which every controller takes at once.
#[utoipa::path(post, path = "/tokens", tag = "access", request_body = Holder,
    responses((status = OK, body = NewToken)))]
pub(super) async fn add_token(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    body: Bytes,
) -> Result<Json<NewToken>, Error> {
    let Holder { name, role, expires_in_s, customer, groups } = json(&body)?;
    let is_plain = name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._@-".contains(c));
    if !is_plain || name.len() > LONGEST_NAME {
        let rule = "letters, digits and ._@-, and starts with a letter or a digit";
        return Err(Error::Invalid(format!("a token's name has up to {LONGEST_NAME} {rule}")));
    }
    refuse_folder_name(&name)?;
    let expires_at = expires_in_s.map(|seconds| api.controller.now().plus_ms(1000 * i64::from(seconds)));
    if expires_in_s == Some(0) {
        return Err(Error::Invalid("a token lasts for a second at least".into()));
    }
    if customer.is_some() && (role != Privilege::Viewer || !groups.is_empty()) {
        return Err(Error::Invalid("a customer's token is a viewer's, and has no groups".into()));
    }
    api.controller.catch_up().await?;
    api.controller.await_gathered(|_, _| customer.is_some() || !groups.is_empty()).await;
    let plans = api.controller.plans().ok_or_else(Error::catching_up)?;
    let mut named = crate::proxy::check(&groups, role)?.into_iter().chain(customer.as_deref());
    if let Some(unknown) = named.find(|name| !plans.newest().customers.has_customer(name)) {
        return Err(Error::Refused(format!("no customer is named {unknown:?}")));
    }
    let token = format!("{NAMED_PREFIX}{}", floodwall_keys::new_token());
    let record = floodwall_controller::Token {
        name: name.clone(),
        privilege: role,
        digest: floodwall_keys::token_digest(&token),
        created_at: api.controller.now(),
        created_by: actor.name.clone(),
        terms: Terms { expires_at, customer: customer.clone(), groups: groups.clone() },
    };
    api.controller
        .add_token(Deed::new(&actor, "add-token", record.in_words(record.created_at)), record)
        .await?;
    Ok(Json(NewToken { name, role, token }))
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    pub revoked: String,
}

/// Revokes a named token, and ends the streams that it holds open.
#[utoipa::path(delete, path = "/tokens/{name}", tag = "access", params(("name" = String, Path)),
    responses((status = OK, body = Revoked)))]
pub(super) async fn revoke_token(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    Path(name): Path<String>,
) -> Result<Json<Revoked>, Error> {
    refuse_folder_name(&name)?;
    api.controller.revoke_token(Deed::new(&actor, "revoke-token", &name), name.clone()).await?;
    Ok(Json(Revoked { revoked: name }))
}

fn refuse_folder_name(name: &str) -> Result<(), Error> {
    if FOLDER_NAMES.iter().any(|taken| taken.eq_ignore_ascii_case(name)) {
        let renew = "`floodwall token DIR --renew` replaces it";
        return Err(Error::Refused(format!(
            "{name} is the name of a token in the cluster's folder; {renew}"
        )));
    }
    Ok(())
}

#[derive(Deserialize, IntoParams)]
pub(super) struct AuditQuery {
    /// Only what the token with this name did, in any letter case.
    by: Option<String>,
    /// Only this action, such as `block`, `withdraw`, `pause` or `reload`.
    action: Option<String>,
    /// Only entries whose action, subject or comment holds this text, in any letter case. An address or a network finds
    /// those that overlap it, and a customer's name also finds those on the addresses that it has now, and the reloads
    /// of too many customers to name.
    q: Option<String>,
    /// Only entries from this Unix second on.
    from: Option<Epoch>,
    /// Only entries before this Unix second.
    to: Option<Epoch>,
    /// Only entries with a lower number, for paging.
    before: Option<u64>,
    /// The most entries: 100 by default, and 0 for all.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Audit {
    /// Each has `number`, `at`, `by`, `action`, `subject` and `comment`.
    #[schema(value_type = Vec<Object>)]
    pub entries: Vec<std::sync::Arc<Entry>>,
    /// More entries match than the limit let through.
    pub more: bool,
}

/// What operators have changed, the latest first.
#[utoipa::path(get, path = "/audit", tag = "access", params(AuditQuery), responses((status = OK, body = Audit)))]
pub(super) async fn audit(
    State(api): State<Api>,
    Query(query): Query<AuditQuery>,
) -> Result<Json<Audit>, Error> {
    api.controller.catch_up().await?;
    let all = api.controller.access(floodwall_controller::Access::log);
    let plan = api.plan()?;
    Ok(Json(crate::offload::offload(move || search(all, query, &plan.customers)).await))
}

/// Whether a text in lower case finds an entry.
fn finds(text: &str, entry: &Entry, customers: &Customers) -> bool {
    let words = [&entry.subject, &entry.comment].into_iter().flat_map(|it| it.split_whitespace());
    let mut named = words.filter_map(|word| network_in(word.trim_matches(['(', ')', ',', '.', ';'])));
    let holds = |it: &String| it.to_lowercase().contains(text);
    match network_in(text) {
        Some(wanted) => named.any(|network| overlap(network, wanted)),
        None => {
            [&entry.action, &entry.subject, &entry.comment].into_iter().any(holds)
                || is_by(entry, text)
                || named.filter_map(|network| customers.row_around(network)).any(|row| holds(&row.customer))
        }
    }
}

/// A proxy's user is logged as `NAME via TOKEN`.
fn is_by(entry: &Entry, name: &str) -> bool {
    entry.by.split(" via ").chain([&*entry.by]).any(|it| it.eq_ignore_ascii_case(name))
}

fn search(
    all: impl Iterator<Item = std::sync::Arc<Entry>>,
    query: AuditQuery,
    customers: &Customers,
) -> Audit {
    let text = query.q.unwrap_or_default().trim().to_lowercase();
    // A match is logged in its shortest form, and a reflection's port by its name.
    let selector = text.parse::<Selector>().or_else(|_| format!("udp src-port {text}").parse()).ok();
    let logged = selector.map(|selector| words::matches(&[Match { selector, action: Action::Drop }]));
    let is_a_name = customers.rows().names().any(|name| name.to_lowercase() == text);
    let mut found = all.filter(|entry| {
        query.by.as_ref().is_none_or(|by| is_by(entry, by.trim()))
            && query.action.as_ref().is_none_or(|action| entry.action.eq_ignore_ascii_case(action))
            && (finds(&text, entry, customers)
                || logged.as_ref().is_some_and(|it| entry.subject.contains(it))
                || (is_a_name && entry.subject.ends_with(UNNAMED)))
            && (query.from.unwrap_or(Epoch::MIN)..query.to.unwrap_or(Epoch::MAX)).contains(&entry.at.epoch())
            && query.before.is_none_or(|before| entry.number < before)
    });
    let entries = found.by_ref().take(most(query.limit)).collect();
    Audit { entries, more: found.next().is_some() }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn an_entry_is_found_by_a_proxys_user_and_by_the_port_of_its_signature() {
        let entry = json!({ "number": 1, "at": 0, "by": "ana via sso", "action": "block", "subject": "memcached", "comment": "" });
        for (field, text, count) in [
            ("by", "ana", 1),
            ("q", "Ana", 1),
            ("q", "11211", 1),
            ("q", "udp src-port 11211", 1),
            ("by", "an", 0),
            ("q", "123", 0),
        ] {
            let all = std::iter::once(from_value::<Entry>(entry.clone()).unwrap().into());
            let found = search(all, from_value(json!({ field: text })).unwrap(), &Vec::new().into());
            assert_eq!(found.entries.len(), count, "{field}={text}");
        }
    }
}

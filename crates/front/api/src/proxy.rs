//! Sign-in through a proxy, which holds a token and names the user and the user's groups.
//!
//! What each group grants is part of that token, so it is replicated, audited and revoked like any other.

use std::collections::{BTreeMap, BTreeSet};

use axum::http::{HeaderMap, Method};
use floodwall_controller::Token;
use floodwall_model::Privilege;
use itertools::Itertools;

use crate::Error;
use crate::routes::access::Caller;

const USER: &str = "X-Forwarded-User";
const GROUPS: &str = "X-Forwarded-Groups";
/// A browser sends its credentials to the proxy whichever site makes the request, but no other site can add a header.
const OWN_PAGE: &str = "X-Requested-With";
const LONGEST: usize = 200;
const MOST_GROUPS: usize = 100;

enum Grant<'a> {
    Role(Privilege),
    Customer(&'a str),
}

fn grant(text: &str) -> Option<Grant<'_>> {
    let role = || serde_json::from_value(text.into()).ok().map(Grant::Role);
    text.strip_prefix("customer:").map(Grant::Customer).or_else(role)
}

/// Checks the groups of a new token with this role, and returns the customers that they name.
pub(crate) fn check(groups: &BTreeMap<String, String>, role: Privilege) -> Result<Vec<&str>, Error> {
    if groups.len() > MOST_GROUPS {
        return Err(Error::Invalid(format!("a token has at most {MOST_GROUPS} groups")));
    }
    let mut named = Vec::new();
    for (group, text) in groups {
        let is_plain = (1..=LONGEST).contains(&group.len())
            && group.trim() == group
            && !group.contains(|c: char| c == ',' || c.is_control());
        let fault = match grant(text) {
            _ if !is_plain => "needs a short name with no comma",
            _ if group.ends_with('*') != (text == "customer:*") => {
                "can end in * if and only if it grants customer:*"
            }
            None => "must grant viewer, responder, admin or customer:NAME",
            Some(Grant::Role(granted)) if granted > role => "grants more than the token's own role",
            Some(Grant::Role(_)) => continue,
            Some(Grant::Customer(name)) => {
                named.extend((name != "*").then_some(name));
                continue;
            }
        };
        return Err(Error::Invalid(format!("the group {group:?} {fault}")));
    }
    Ok(named)
}

/// A second copy of a header may be the client's own.
fn only<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get_all(name).iter().exactly_one().ok()?.as_bytes()).ok()
}

/// The user for whom a proxy makes a request. Any role goes before a customer, and the highest role before the others.
pub(crate) fn caller(token: &Token, method: &Method, headers: &HeaderMap) -> Result<Caller, Error> {
    let user =
        only(headers, USER).filter(|it| (1..=LONGEST).contains(&it.len()) && !it.contains(char::is_control));
    let user = user.ok_or_else(|| Error::Forbidden(format!("a proxy's token needs one {USER} header")))?;
    if !method.is_safe() && !headers.contains_key(OWN_PAGE) {
        return Err(Error::Forbidden(format!("through a proxy, this method needs an {OWN_PAGE} header")));
    }
    let (mut role, mut customers) = (None, BTreeSet::new());
    let groups = only(headers, GROUPS).unwrap_or_default().split(',').map(str::trim);
    for (group, (known, text)) in groups.cartesian_product(&token.terms.groups) {
        match (grant(text), known.strip_suffix('*')) {
            (_, Some(start)) => customers.extend(group.strip_prefix(start).filter(|name| !name.is_empty())),
            (Some(Grant::Role(granted)), _) if group == known => role = role.max(Some(granted)),
            (Some(Grant::Customer(name)), _) if group == known => _ = customers.insert(name),
            _ => {}
        }
    }
    let name = format!("{user} via {}", token.name);
    match (role, customers.into_iter().at_most_one()) {
        (Some(role), _) => Ok(Caller::new(name, role, None)),
        (_, Ok(Some(own))) => Ok(Caller::new(name, Privilege::Viewer, Some(own.into()))),
        (_, Ok(None)) => Err(Error::Forbidden(format!("{user} is in no group that may sign in"))),
        (_, Err(_)) => Err(Error::Forbidden(format!("{user} is in the groups of several customers"))),
    }
}

#[cfg(test)]
mod tests {
    use floodwall_controller::Terms;

    use super::*;

    fn groups(pairs: &[(&str, &str)]) -> BTreeMap<String, String> {
        pairs.iter().map(|(group, grant)| (group.to_string(), grant.to_string())).collect()
    }

    #[test]
    fn a_user_gets_the_highest_role_of_any_group_or_else_one_customer() {
        let groups = groups(&[("noc", "responder"), ("staff", "viewer"), ("isp-*", "customer:*")]);
        let (name, digest, created_by) = Default::default();
        let (created_at, terms) = (floodwall_model::Time(0), Terms { groups, ..Terms::default() });
        let token = Token { name, privilege: Privilege::Admin, digest, created_at, created_by, terms };
        for (given, expected) in [
            (&["staff, noc,isp-acme"][..], Some((Privilege::Responder, None))),
            (&["other,isp-acme"], Some((Privilege::Viewer, Some("acme".into())))),
            (&["isp-acme,isp-bolt"], None),
            (&["isp-"], None),
            (&["nocturnal"], None),
            (&["staff", "noc"], None),
            (&[], None),
        ] {
            let each = given.iter().map(|it| (GROUPS, *it)).chain([(USER, "ana")]);
            let headers = each.map(|(name, it)| (name.parse().unwrap(), it.parse().unwrap())).collect();
            let found = caller(&token, &Method::GET, &headers).ok();
            assert_eq!(found.map(|it| (it.role, it.customer)), expected, "{given:?}");
        }
    }

    #[test]
    fn a_group_that_could_grant_too_much_is_refused() {
        for pair in [
            ("noc", "admin"),
            ("*", "viewer"),
            ("isp", "customer:*"),
            ("a,b", "viewer"),
            ("", "viewer"),
            ("a", "b"),
        ] {
            assert!(check(&groups(&[pair]), Privilege::Responder).is_err(), "{pair:?}");
        }
    }
}

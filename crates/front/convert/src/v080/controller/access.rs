use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::{Epoch, Privilege, Time};
use floodwall_wire::link::FolderTokens;
use serde::{Deserialize, Serialize};

use crate::v080::controller::audit::{AuditLog, KEEP_DAYS};

const MOST_TOKENS: usize = 10_000;
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Actor {
    pub(crate) name: String,
    pub(crate) digest: Option<String>,
    pub(crate) key: Option<u64>,
}

impl Actor {
    pub(crate) fn controllers() -> Self {
        Self { name: "the controllers".into(), digest: None, key: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Token {
    pub(crate) name: String,
    pub(crate) privilege: Privilege,
    pub(crate) digest: String,
    pub(crate) created_at: Time,
    pub(crate) created_by: String,
    pub(crate) terms: Terms,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(crate) expires_at: Option<Time>,
    pub(crate) customer: Option<String>,
    pub(crate) groups: BTreeMap<String, String>,
}

impl Token {
    pub(crate) fn has_expired(&self, now: Time) -> bool {
        self.terms.expires_at.is_some_and(|end| end <= now)
    }

    fn without(&self, is_gone: impl Fn(&str) -> bool) -> Option<Self> {
        let mut left = self.clone();
        for grant in left.terms.groups.values_mut() {
            if grant.strip_prefix("customer:").is_some_and(|name| name != "*" && is_gone(name)) {
                // The group stays, since a token with none is no proxy's and has its whole role.
                grant.insert_str(0, "former-");
            }
        }
        (!self.terms.customer.as_deref().is_some_and(is_gone)).then_some(left)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deed {
    pub(crate) by: Actor,
    pub(crate) action: String,
    pub(crate) subject: String,
    pub(crate) comment: String,
}

impl Deed {
    pub(crate) fn new(by: &Actor, action: &str, subject: impl ToString) -> Self {
        Self { by: by.clone(), action: action.into(), subject: subject.to_string(), comment: String::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Denial {
    #[error("this token has been revoked")]
    Revoked,
    #[error("a token named {0} exists; revoke it first")]
    NameTaken(String),
    #[error("no token is named {0}")]
    NoSuchToken(String),
    #[error("there are {MOST_TOKENS} tokens; revoke one first")]
    TooManyTokens,
    #[error(
        "the audit log is full of entries under {KEEP_DAYS} days old, and this token has made many of them; use another"
    )]
    TooManyChanges,
    #[error("another drain has just begun; try again")]
    OtherDrain,
    #[error(
        "an earlier try at this request made the token, which cannot be shown again; revoke it and add another"
    )]
    TokenMade,
    #[error(
        "a router would be unheard, since no collector that stays and is not drained is known to get all of its export"
    )]
    Unheard,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Access {
    tokens: BTreeMap<String, Token>,
    pub(crate) log: AuditLog,
    revoked: BTreeSet<String>,
    pub(crate) folder: Vec<String>,
    #[serde(default)]
    namesakes: Arc<Namesakes>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Namesakes {
    given_at: BTreeMap<String, Time>,
}

impl Access {
    pub(crate) fn token(&self, digest: &str) -> Option<&Token> {
        self.tokens.get(digest)
    }

    pub(crate) fn tokens(&self) -> impl Iterator<Item = &Token> {
        self.tokens.values()
    }

    pub(crate) fn admit(&self, actor: &Actor, at: Time) -> Result<(), Denial> {
        let is_valid = |digest: &String| {
            self.folder.contains(digest) || self.token(digest).is_some_and(|token| !token.has_expired(at))
        };
        actor.digest.as_ref().is_none_or(is_valid).then_some(()).ok_or(Denial::Revoked)
    }

    pub(crate) fn add(&mut self, token: Token) -> Result<(), Denial> {
        if self.tokens().any(|other| other.name == token.name && other.has_expired(token.created_at)) {
            self.revoke(token.name.clone())?;
        }
        if self.tokens().any(|other| other.name == token.name) {
            return Err(Denial::NameTaken(token.name));
        }
        if self.tokens.len() == MOST_TOKENS {
            return Err(Denial::TooManyTokens);
        }
        self.tokens.insert(token.digest.clone(), token);
        Ok(())
    }

    pub(crate) fn revoke(&mut self, name: String) -> Result<(), Denial> {
        let token = self.tokens().find(|token| token.name == name);
        let digest = token.map(|token| token.digest.clone()).ok_or(Denial::NoSuchToken(name))?;
        self.tokens.remove(&digest);
        self.revoked.insert(digest);
        Ok(())
    }

    pub(crate) fn give_names(&mut self, names: &BTreeMap<String, Epoch>, at: Time) {
        if names.is_empty() {
            return;
        }
        for (digest, token) in std::mem::take(&mut self.tokens) {
            let left = token.without(|name| names.contains_key(name));
            if left.as_ref() != Some(&token) {
                let subject = if left.is_some() { format!("a group of {}", token.name) } else { token.name };
                let comment = "its customer's name has gone to a new customer".into();
                self.record(
                    Deed { comment, ..Deed::new(&Actor::controllers(), "revoke-token", subject) },
                    at,
                );
            }
            match left {
                Some(left) => _ = self.tokens.insert(digest, left),
                None => _ = self.revoked.insert(digest),
            }
        }
    }

    pub(crate) fn would_list(&self, FolderTokens { digests, replaces }: &FolderTokens) -> bool {
        !digests.is_empty()
            && digests.iter().all(|digest| !self.revoked.contains(digest))
            && self.folder.iter().all(|listed| replaces.contains(listed))
    }

    pub(crate) fn list(&mut self, tokens: FolderTokens) -> bool {
        if !self.would_list(&tokens) {
            return false;
        }
        self.revoked.extend(tokens.replaces);
        !std::mem::replace(&mut self.folder, tokens.digests).is_empty()
    }

    pub(crate) fn revoke_all(&mut self) -> Vec<String> {
        self.revoked.extend(self.folder.drain(..).chain(self.tokens.keys().cloned()));
        std::mem::take(&mut self.tokens)
            .into_values()
            .map(|it| format!("{} ({})", it.name, it.privilege.name()))
            .collect()
    }

    pub(crate) fn record(&mut self, deed: Deed, at: Time) {
        self.log.record(deed, at);
    }
}

//! Who may do what, and who did: the named tokens and the audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::{Epoch, Privilege, Time};
use floodwall_wire::link::FolderTokens;
use serde::{Deserialize, Serialize};

use crate::audit::{AuditLog, Entry, KEEP_DAYS};

const MOST_TOKENS: usize = 10_000;

/// The holder of the token that came with a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub name: String,
    /// Its token's digest. `None` where the controllers act by themselves.
    pub digest: Option<String>,
    /// The same in each try at one change, if the client gave it one.
    pub key: Option<u64>,
}

impl Actor {
    pub(crate) fn controllers() -> Self {
        Self { name: "the controllers".into(), digest: None, key: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    pub privilege: Privilege,
    /// The token itself is never stored.
    pub digest: String,
    pub created_at: Time,
    pub created_by: String,
    pub terms: Terms,
}

/// What narrows a token beyond its role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub expires_at: Option<Time>,
    /// It sees nothing but this customer's.
    pub customer: Option<String>,
    /// With any, it is a proxy's. It then acts only for the user that the proxy names, with what that user's groups grant.
    pub groups: BTreeMap<String, String>,
}

impl Token {
    pub fn has_expired(&self, now: Time) -> bool {
        self.terms.expires_at.is_some_and(|end| end <= now)
    }

    /// Its name and all that narrows it, as the audit log words them. `now` is the time of the entry.
    pub fn in_words(&self, now: Time) -> String {
        let Terms { expires_at, customer, groups } = &self.terms;
        let mut about = vec![self.privilege.name().to_owned()];
        about.extend(customer.iter().map(|name| format!("only {name}")));
        about.extend(groups.iter().map(|(group, grant)| format!("{group}={grant}")));
        about.extend(expires_at.map(|end| format!("for {} s", (end.ms_since(now).max(0) + 500) / 1000)));
        format!("{} ({})", self.name, about.join(", "))
    }

    /// Whether it, or one of its groups, is for one of some customers.
    pub fn depends_on(&self, is_meant: impl Fn(&str) -> bool) -> bool {
        self.without(is_meant).as_ref() != Some(self)
    }

    /// What is left of it once some names have gone to new customers.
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

/// What an operator asked for, as the audit log words it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    pub by: Actor,
    /// One word, such as `block` or `reload`.
    pub action: String,
    /// What it was done to. The rule or the plan that came of it is added.
    pub subject: String,
    pub comment: String,
}

impl Deed {
    pub fn new(by: &Actor, action: &str, subject: impl ToString) -> Self {
        Self { by: by.clone(), action: action.into(), subject: subject.to_string(), comment: String::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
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
pub struct Access {
    /// By digest.
    tokens: BTreeMap<String, Token>,
    pub(crate) log: AuditLog,
    /// The digests of the revoked tokens, the folder's included.
    revoked: BTreeSet<String>,
    /// The digests of the folder's tokens. Like named ones, they are valid only while they are listed.
    pub(crate) folder: Vec<String>,
    #[serde(default)]
    namesakes: Arc<Namesakes>,
}

/// Only requests are judged by this, and never the log's entries. After an upgrade from 0.3.0 or 0.4.0, each controller
/// knows as much of it as its own log still showed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Namesakes {
    /// When an earlier release last gave each name to a new customer, without ending the former one's tokens.
    given_at: BTreeMap<String, Time>,
}

impl Access {
    pub fn token(&self, digest: &str) -> Option<&Token> {
        self.tokens.get(digest)
    }

    /// The same, less what it grants under names that an earlier release gave to new customers.
    pub fn token_in_effect(&self, digest: &str) -> Option<Token> {
        let token = self.token(digest)?;
        token.without(|name| self.namesakes.given_at.get(name).is_some_and(|at| token.created_at < *at))
    }

    pub fn tokens(&self) -> impl Iterator<Item = &Token> {
        self.tokens.values()
    }

    /// The digests of the revoked tokens, the folder's included.
    pub fn revoked(&self) -> impl Iterator<Item = &String> {
        self.revoked.iter()
    }

    /// The audit log, the latest entry first.
    pub fn log(&self) -> impl Iterator<Item = Arc<Entry>> + use<> {
        self.log.clone().into_latest_first()
    }

    /// The number of its latest entry, or zero.
    pub fn last_entry(&self) -> u64 {
        self.log.count()
    }

    pub(crate) fn is_revoked(&self, digest: &str) -> bool {
        self.revoked.contains(digest)
    }

    /// Checked as the log is applied, so that no change follows its token's revocation, renewal or expiry.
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

    /// Ends whatever was granted under names that now go to new customers.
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

    /// Whether these are the first tokens of the folder, or a renewal of those that are listed.
    pub(crate) fn would_list(&self, FolderTokens { digests, replaces }: &FolderTokens) -> bool {
        !digests.is_empty()
            && digests.iter().all(|digest| !self.revoked.contains(digest))
            && self.folder.iter().all(|listed| replaces.contains(listed))
    }

    /// Says whether they replaced others.
    pub(crate) fn list(&mut self, tokens: FolderTokens) -> bool {
        if !self.would_list(&tokens) {
            return false;
        }
        self.revoked.extend(tokens.replaces);
        !std::mem::replace(&mut self.folder, tokens.digests).is_empty()
    }

    /// Returns the named ones that have not expired, in words from which an operator can make their like again.
    pub(crate) fn revoke_all(&mut self, at: Time) -> Vec<String> {
        self.revoked.extend(self.folder.drain(..).chain(self.tokens.keys().cloned()));
        let all = std::mem::take(&mut self.tokens).into_values();
        all.filter(|it| !it.has_expired(at)).map(|it| it.in_words(at)).collect()
    }

    pub(crate) fn record(&mut self, deed: Deed, at: Time) {
        self.log.record(deed, at);
    }
}

//! Who may do what, and who did: the named tokens and the audit log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v060::controller::FolderTokens;
use crate::v070::controller::audit::AuditLog;
use crate::v070::controller::plans::{RELOAD_LEAD_SECONDS, Registry, lead};
use crate::v070::model::{Epoch, Privilege, Time};

const MOST_TOKENS: usize = 10_000;

/// The holder of the token that came with a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Actor {
    pub(crate) name: String,
    /// Its token's digest. `None` where the controllers act by themselves.
    pub(crate) digest: Option<String>,
    /// The same in each try at one change, if the client gave it one.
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
    /// The token itself is never stored.
    pub(crate) digest: String,
    pub(crate) created_at: Time,
    pub(crate) created_by: String,
    pub(crate) terms: Terms,
}

/// What narrows a token beyond its role.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(crate) expires_at: Option<Time>,
    /// It sees nothing but this customer's.
    pub(crate) customer: Option<String>,
    /// With any, it is a proxy's. It then acts only for the user that the proxy names, with what that user's groups grant.
    pub(crate) groups: BTreeMap<String, String>,
}

impl Token {
    pub(crate) fn has_expired(&self, now: Time) -> bool {
        self.terms.expires_at.is_some_and(|end| end <= now)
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
pub(crate) struct Deed {
    pub(crate) by: Actor,
    /// One word, such as `block` or `reload`.
    pub(crate) action: String,
    /// What it was done to. The rule or the plan that came of it is added.
    pub(crate) subject: String,
    pub(crate) comment: String,
}

impl Deed {
    pub(crate) fn new(by: &Actor, action: &str, subject: impl ToString) -> Self {
        Self { by: by.clone(), action: action.into(), subject: subject.to_string(), comment: String::new() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Denial {
    Revoked,
    NameTaken(String),
    NoSuchToken(String),
    TooManyTokens,
    TooManyChanges,
    OtherDrain,
    TokenMade,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Access {
    /// By digest.
    tokens: BTreeMap<String, Token>,
    pub(crate) log: AuditLog,
    /// The digests of the revoked tokens, the folder's included.
    revoked: BTreeSet<String>,
    /// The digests of the folder's tokens. Like named ones, they are valid only while they are listed.
    pub(crate) folder: Vec<String>,
    #[serde(default)]
    pub(crate) namesakes: Arc<Namesakes>,
}

/// Only requests are judged by this, and never the log's entries. After an upgrade from 0.3.0 or 0.4.0, each controller
/// knows as much of it as its own log still showed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Namesakes {
    /// The customers' names that may have been somebody else's, each with the second from which it has not.
    pub(crate) reused_from: BTreeMap<String, Epoch>,
    /// When an earlier release last gave each name to a new customer, without ending the former one's tokens.
    given_at: BTreeMap<String, Time>,
}

impl Access {
    pub(crate) fn token(&self, digest: &str) -> Option<&Token> {
        self.tokens.get(digest)
    }

    pub(crate) fn tokens(&self) -> impl Iterator<Item = &Token> {
        self.tokens.values()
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

    /// For a state that went by names alone: parts each customer from those who had its name before.
    pub(crate) fn with_names_of(mut self, registry: &Registry) -> Self {
        let Some(newest) = registry.newest() else { return self };
        for (from, names) in registry.tenure().past_newcomers(newest) {
            let committed_at = Time::start_of(from - lead(newest, RELOAD_LEAD_SECONDS));
            Arc::make_mut(&mut self.namesakes)
                .given_at
                .extend(names.keys().map(|name| (name.clone(), committed_at)));
            self.note_reuse(names);
        }
        self
    }

    /// Ends whatever was granted under names that now go to new customers.
    pub(crate) fn give_names(&mut self, names: BTreeMap<String, Epoch>, at: Time) {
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
        self.note_reuse(names);
    }

    fn note_reuse(&mut self, names: BTreeMap<String, Epoch>) {
        for (name, since) in names.into_iter().filter(|(_, since)| *since > 0) {
            Arc::make_mut(&mut self.namesakes).reused_from.insert(name, since);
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

    /// Returns the names of the named ones.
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

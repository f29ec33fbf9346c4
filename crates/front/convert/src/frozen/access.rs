//! The named tokens and the audit log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::*;

const MOST_TOKENS: usize = 1000;

#[derive(Clone, Deserialize)]
pub(crate) struct Actor {
    pub(crate) name: String,
    pub(crate) digest: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Token {
    pub(crate) name: String,
    pub(crate) privilege: Privilege,
    pub(crate) digest: String,
    pub(crate) created_at: Time,
    pub(crate) created_by: String,
}

#[derive(Clone, Deserialize)]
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

#[derive(Clone, Default, Deserialize)]
pub(crate) struct Access {
    pub(crate) tokens: BTreeMap<String, Token>,
    pub(crate) log: AuditLog,
    #[serde(skip)]
    pub(crate) revoked: BTreeSet<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Privilege {
    Viewer,
    Responder,
    Admin,
}

impl Access {
    pub(crate) fn add(&mut self, token: Token) -> bool {
        let fits =
            self.tokens.len() < MOST_TOKENS && self.tokens.values().all(|other| other.name != token.name);
        self.tokens.extend(fits.then(|| (token.digest.clone(), token)));
        fits
    }

    pub(crate) fn revoke(&mut self, name: &str) -> bool {
        let digest = self.tokens.values().find(|token| token.name == name).map(|token| token.digest.clone());
        digest.and_then(|digest| self.revoke_digest(digest)).is_some()
    }

    pub(crate) fn revoke_digest(&mut self, digest: String) -> Option<Token> {
        let token = self.tokens.remove(&digest);
        self.revoked.insert(digest);
        token
    }
}

pub(crate) const KEEP_DAYS: i64 = 30;
const RECENT: usize = 50_000;
const PAGE_ENTRIES: usize = 1000;
const MOST_PAGE_BYTES: usize = 16 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) number: u64,
    pub(crate) at: Time,
    pub(crate) by: String,
    pub(crate) action: String,
    pub(crate) subject: String,
    pub(crate) comment: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Page {
    latest: Time,
    packed: Bytes,
}

impl Page {
    fn new(entries: &[Arc<Entry>]) -> Self {
        let bytes = postcard::to_stdvec(entries).expect("entries have a postcard form");
        let packed = zstd::encode_all(&*bytes, 0).expect("writing to memory cannot fail").into();
        Self { latest: entries.iter().map(|entry| entry.at).max().unwrap_or_default(), packed }
    }

    fn is_old(&self, now: Time) -> bool {
        now.ms_since(self.latest) > KEEP_DAYS * 86_400_000
    }
}

#[derive(Clone, Default, Deserialize)]
pub(crate) struct AuditLog {
    pub(crate) recent: VecDeque<Arc<Entry>>,
    #[serde(skip)]
    pub(crate) pages: VecDeque<Page>,
}

impl AuditLog {
    pub(crate) fn record(&mut self, Deed { by, action, subject, comment }: Deed, at: Time) {
        let number = self.recent.back().map_or(1, |last| last.number + 1);
        self.recent.push_back(Arc::new(Entry { number, at, by: by.name, action, subject, comment }));
        if self.recent.len() >= RECENT + PAGE_ENTRIES {
            self.pages.push_back(Page::new(&Vec::from_iter(self.recent.drain(..PAGE_ENTRIES))));
            let mut bytes = bytes_of(self.pages.iter());
            while let Some(page) = self.pages.pop_front_if(|it| bytes > MOST_PAGE_BYTES && it.is_old(at)) {
                bytes -= page.packed.len();
            }
        }
    }
}

fn bytes_of<'a>(pages: impl Iterator<Item = &'a Page>) -> usize {
    pages.map(|page| page.packed.len()).sum()
}

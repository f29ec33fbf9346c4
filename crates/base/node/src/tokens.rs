//! The folder's tokens, as far as a node knows them.
//!
//! A node has them from its bundle, and then from every controller. A revoked token never becomes valid again, so both
//! lists only grow, and news may come in any order.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_keys::token_digest;
use floodwall_model::Privilege;
use floodwall_wire::link::FolderTokens;
use tokio::sync::watch;

/// Both hold digests.
#[derive(Default)]
struct Known {
    listed: BTreeMap<String, Privilege>,
    revoked: BTreeSet<String>,
}

#[derive(Clone, Default)]
pub struct Tokens(watch::Sender<Known>);

impl Tokens {
    pub fn learn(&self, news: &FolderTokens) {
        self.0.send_modify(|known| {
            known.listed.extend(news.digests.iter().cloned().zip(FolderTokens::PRIVILEGES));
            known.revoked.extend(news.replaces.iter().cloned());
        });
    }

    /// Adds a token that may do everything on this node.
    pub fn add_own(&self, token: &str) {
        self.0.send_modify(|known| _ = known.listed.insert(token_digest(token), Privilege::Admin));
    }

    /// What a token allows, if it is valid.
    pub fn privilege(&self, token: &str) -> Option<Privilege> {
        let (digest, known) = (token_digest(token), self.0.borrow());
        known.listed.get(&digest).copied().filter(|_| !known.revoked.contains(&digest))
    }

    pub fn revoked(&self) -> BTreeSet<String> {
        self.0.borrow().revoked.clone()
    }

    /// The same, once there are more than so many.
    pub async fn revoked_beyond(&self, count: usize) -> BTreeSet<String> {
        drop(self.0.subscribe().wait_for(|known| known.revoked.len() > count).await);
        self.revoked()
    }

    /// The valid and the revoked.
    pub(crate) fn all(&self) -> BTreeSet<String> {
        let known = self.0.borrow();
        known.listed.keys().chain(&known.revoked).cloned().collect()
    }
}

//! Keeps keys and tokens revoked through a restore.
//!
//! A backup lacks the revocations that came after it, and so would the restored controllers. So every node keeps a copy
//! of each, and shows its copies to a controller when it connects. A copy is sealed with a key that only controllers
//! have, so a node's own word revokes nothing. There is one copy under the ledger's key, and one under the folder's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{MutexGuard, PoisonError};

use bytes::Bytes;
use floodwall_model::NodeName;
use floodwall_node::Downlink;
use floodwall_rules::SealKey;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::Handle;
use crate::state::Change;

/// Tells a revocation from whatever else is sealed with the same key.
const LABEL: &str = "revoked";

/// The log holds each variant by its position, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revocation {
    /// The token with this digest, whether a named one or a folder's.
    Token(String),
    /// A node's keys, up to and including this generation.
    Keys(NodeName, u32),
}

impl Handle {
    /// Gives the controller its folder's secret for sealing revocations, before it runs.
    pub fn seal_revocations_with(&self, secret: &str) {
        self.0.folder_key.get_or_init(|| SealKey(floodwall_keys::sha256(secret.as_bytes())));
    }

    /// Has the cluster record revocations that were made outside it. This controller refuses the tokens at once.
    pub fn learn_revoked(&self, revocations: impl IntoIterator<Item = Revocation>) {
        self.unrecorded().extend(revocations);
    }

    /// Whether the token with this digest is revoked, as far as this controller knows.
    pub fn is_revoked(&self, digest: &str) -> bool {
        let revocation = Revocation::Token(digest.into());
        let is_unrecorded = self.unrecorded().contains(&revocation);
        is_unrecorded || self.0.state.borrow().has_revoked(&revocation)
    }

    fn unrecorded(&self) -> MutexGuard<'_, BTreeSet<Revocation>> {
        self.0.unrecorded.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A controller's side of the exchange.
#[derive(Default)]
pub(crate) struct Revoker {
    /// What each node has shown, until there is a state to check it against.
    shown: BTreeMap<NodeName, Vec<Bytes>>,
    proposing: JoinSet<()>,
    /// The state's `revocations_mark` when they were last handed out.
    published: Option<(u64, usize)>,
}

impl Revoker {
    pub(crate) fn handle_shown(&mut self, node: NodeName, copies: Vec<Bytes>) {
        self.shown.insert(node, copies);
    }

    /// Hands out what the state has, and proposes what it lacks. The controller must have caught up.
    pub(crate) fn poll(&mut self, handle: &Handle, downlink: &mut Downlink) {
        let state = handle.0.state.borrow();
        if let Some(key) = state.ledger.seal_key() {
            let keys = || [key].into_iter().chain(handle.0.folder_key.get());
            if self.published.replace(state.revocations_mark()) != Some(state.revocations_mark()) {
                let sealed = keys().flat_map(|key| state.revocations().map(|it| key.seal(&(LABEL, it))));
                downlink.publish_revocations(sealed);
            }
            let shown = BTreeSet::from_iter(std::mem::take(&mut self.shown).into_values().flatten());
            let opened =
                shown.iter().filter_map(|copy| keys().find_map(|key| key.open::<(String, Revocation)>(copy)));
            handle.learn_revoked(opened.filter(|(label, _)| label == LABEL).map(|(_, it)| it));
        }
        let mut unrecorded = handle.unrecorded();
        unrecorded.retain(|revocation| !state.has_revoked(revocation));
        while self.proposing.try_join_next().is_some() {}
        if !unrecorded.is_empty() && self.proposing.is_empty() {
            let (handle, change) = (handle.clone(), Change::Revoke(unrecorded.iter().cloned().collect()));
            self.proposing.spawn(async move { drop(handle.propose(change).await) });
        }
    }
}

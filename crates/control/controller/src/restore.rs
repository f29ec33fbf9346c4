//! Learns from the enforcers which rules a whole restore has lost.
//!
//! An edge drops such a rule when it is sent the restored set. A script that bans cannot be sent a set, so it must be told
//! each target, and only the enforcers still know them. Nothing is asked or believed unless there has been a restore.

use std::collections::{BTreeSet, HashSet};
use std::sync::{MutexGuard, PoisonError};

use floodwall_model::{Role, RuleId};
use floodwall_wire::Message;
use ipnet::IpNet;

use crate::Handle;

/// An enforcer can name any target, so no more than these are believed.
const MOST_LOST: usize = 100_000;

#[derive(Default)]
pub(crate) struct Restore {
    is_known: bool,
    /// In the order in which they were first named.
    lost: Vec<IpNet>,
    named: BTreeSet<IpNet>,
}

impl Handle {
    /// Whether most controllers started empty beside this one, so that its ledger may be a backup's.
    pub fn refills_most(&self) -> bool {
        self.0.consensus.refills_most()
    }

    /// The targets of rules that a restore has lost, but for the first `known` of them. The list only grows.
    pub fn lost_targets(&self, known: usize) -> Vec<IpNet> {
        self.restore().lost.get(known..).unwrap_or_default().to_vec()
    }

    pub(crate) fn note_restore(&self) {
        if !std::mem::replace(&mut self.restore().is_known, true) {
            self.0.net.broadcast_role(Role::Enforcer, &Message::Restored);
        }
    }

    pub(crate) fn ask_for_lost_rules(&self, enforcer: &str) {
        if self.restore().is_known {
            self.0.net.send(enforcer, &Message::Restored);
        }
    }

    /// A rule that the ledger knows of has only ended while its edge was away.
    pub(crate) fn note_vanished(&self, mut rules: Vec<(IpNet, RuleId)>) {
        let mut restore = self.restore();
        rules.retain(|(target, _)| restore.is_known && !restore.named.contains(target));
        if rules.is_empty() {
            return;
        }
        self.peek(|ledger| {
            let known: HashSet<_> = ledger.rules().chain(ledger.history()).map(|rule| rule.id()).collect();
            rules.retain(|(_, id)| !known.contains(id));
        });
        for (target, _) in rules {
            if restore.lost.len() < MOST_LOST && restore.named.insert(target.trunc()) {
                restore.lost.push(target.trunc());
            }
        }
    }

    fn restore(&self) -> MutexGuard<'_, Restore> {
        self.0.restore.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

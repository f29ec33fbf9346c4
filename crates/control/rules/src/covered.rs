//! The floods that begin inside a cover which already stops them.
//!
//! They change no filter, but a script that cannot ban the cover must ban them. So the ledger notes each once.

use std::collections::BTreeMap;

use ipnet::IpNet;

use crate::flood::Flood;
use crate::verdict::judge_beside;
use crate::{Command, Context, Decision, Decisions};

/// Keeps an entry of the log small.
const NOTED_AT_ONCE: usize = 4096;

/// Every controller keeps them until the ledger has them, so a failover loses none.
#[derive(Debug, Default)]
pub(crate) struct Unnoted(BTreeMap<IpNet, Flood>);

impl Unnoted {
    pub(crate) fn handle_flood(&mut self, flood: Flood, context: Context<'_>) {
        if is_due(&flood, context) {
            self.0.insert(flood.target(), flood);
        }
    }

    pub(crate) fn sweep(&mut self, context: Context<'_>) {
        self.0.retain(|_, flood| is_due(flood, context));
    }

    pub(crate) fn command(&self, context: Context<'_>) -> Option<Command> {
        let due = self.0.values().filter(|flood| is_due(flood, context)).take(NOTED_AT_ONCE);
        let list = Vec::from_iter(due.map(|flood| Decision::Covered(flood.evidence.clone())));
        (!list.is_empty())
            .then(|| Command::Decide(Decisions { judged: context.ledger.version(), list, settles: false }))
    }
}

/// Whether a flood would have a rule but for a cover that has no note of it.
fn is_due(flood: &Flood, context: Context<'_>) -> bool {
    let ledger = context.ledger;
    ledger
        .answering(flood.target())
        .is_some_and(|cover| ledger.lacks_covered(cover.target(), &flood.evidence))
        && judge_beside(flood, None, context).blocks()
}

//! Which targets have changed lately, so that whatever follows the ledger does work in proportion to that.

use std::collections::{BTreeSet, VecDeque};

use floodwall_model::{RuleId, Time};
use floodwall_wire::rules::{Removal, RuleUpdate};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::at_edges;
use crate::Ledger;

/// Changes are kept for this long, and up to this many. A follower that is further behind reads the whole ledger.
const KEPT_MS: i64 = 30_000;
const KEPT: usize = 200_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Changes {
    recent: VecDeque<Touch>,
    /// How many came before those.
    dropped: u64,
    /// All that came after this version of the rule set are kept.
    kept_after: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Touch {
    /// The version of the rule set just after it.
    version: u64,
    at: Time,
    target: IpNet,
    /// The rule that it ended.
    ended: Option<RuleId>,
}

impl Ledger {
    /// Rises whenever a target's rule or alert starts, changes or ends, or its veto changes.
    pub fn stamp(&self) -> u64 {
        self.changes.dropped + self.changes.recent.len() as u64
    }

    /// The targets of those changes since the ledger had this stamp, in order and perhaps repeated. `None` if they
    /// are no longer known.
    pub fn touched_since(&self, stamp: u64) -> Option<impl ExactSizeIterator<Item = IpNet>> {
        let first = stamp.checked_sub(self.changes.dropped).filter(|_| stamp <= self.stamp())?;
        Some(self.changes.recent.range(first as usize..).map(|touch| touch.target))
    }

    /// What brings a copy of the rule set up to date from `since`, or from any later version. It is the whole set if
    /// there is no copy, or if the changes are no longer known.
    pub fn update(&self, since: Option<u64>) -> RuleUpdate {
        let update =
            RuleUpdate { version: self.version, settled_at: self.settled_at, ..RuleUpdate::default() };
        let Some(since) = since.filter(|since| *since >= self.changes.kept_after) else {
            return RuleUpdate { put: self.filters().collect(), vetoes: self.vetoes.clone(), ..update };
        };
        let recent = &self.changes.recent;
        let touches = || recent.range(recent.partition_point(|touch| touch.version <= since)..);
        let targets: BTreeSet<_> = touches().map(|touch| touch.target).collect();
        let rules = targets.into_iter().filter_map(|target| self.rule(target));
        RuleUpdate {
            since: Some(since),
            put: rules.filter(|rule| rule.last_sent() > since).map(|rule| at_edges(rule)).collect(),
            remove: touches()
                .filter_map(|it| Some(Removal { target: it.target, id: it.ended.clone()? }))
                .collect(),
            vetoes: self.vetoes.after(since),
            ..update
        }
    }

    pub(super) fn touch(&mut self, target: IpNet, at: Time) {
        self.changes.push(Touch { version: self.version, at, target, ended: None });
    }

    pub(super) fn touch_end(&mut self, target: IpNet, id: RuleId, at: Time) {
        self.changes.push(Touch { version: self.version, at, target, ended: Some(id) });
    }
}

impl Changes {
    fn push(&mut self, touch: Touch) {
        while let Some(oldest) = self.recent.front()
            && (self.recent.len() >= KEPT || touch.at.ms_since(oldest.at).abs() > KEPT_MS)
        {
            (self.dropped, self.kept_after) = (self.dropped + 1, oldest.version);
            self.recent.pop_front();
        }
        self.recent.push_back(touch);
    }
}

//! The filters that controllers have sent ahead of their commit.
//!
//! A provisional filter takes the log out of the time to block. It only ever adds to what the edge holds, and no timer
//! ends it, since a slow commit must not let a flood back in. It goes when the committed set matches as much, when its
//! rule ends, or when a leader has committed all that it knew of well after the filter came.
//!
//! It is refused if something that could forbid it was committed after it was judged. A rule's end forbids only that
//! rule's target, and a pause or a new plan may forbid any. Rules end many times a second, and an edge that alone heard
//! a dying leader's last commit must still take the other controllers' filters.

use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Filter, Instant};
use floodwall_wire::edge::Widening;
use ipnet::IpNet;

use crate::wanted::ByTarget;

/// A filter that has waited this long asks the leader to settle it.
const OVERDUE_AFTER: Duration = Duration::from_secs(4);
/// A settlement removes the filters that had waited this long when it was proposed. The leader hears of them sooner.
const SETTLED_AFTER: Duration = Duration::from_millis(3500);
/// The edge itself tells the leader of a widening that has waited this long.
const REPORTED_AFTER: Duration = Duration::from_secs(1);
/// The most ends that are told apart.
const ENDS: usize = 8192;

#[derive(Debug)]
pub(crate) struct Awaiting {
    pub(crate) filter: Filter,
    /// The version of the rule set against which it was judged.
    pub(crate) judged: u64,
    /// When it came, or last grew.
    pub(crate) since: Instant,
    pub(crate) is_large: bool,
}

impl Awaiting {
    /// Whether the filter that is committed in `version` leaves it nothing to add. One that was judged later and has
    /// another id is for the rule that will follow.
    pub(crate) fn is_met_by(&self, committed: &Filter, version: u64) -> bool {
        self.filter.classes.without(committed.classes).is_empty()
            && (self.filter.rule_id == committed.rule_id || self.judged <= version)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Provisionals {
    pub(crate) by_target: ByTarget<Awaiting>,
    /// Before this version, any filter may have been forbidden.
    barrier: u64,
    /// Since then, the version in which each target's rule ended.
    ends: ByTarget<u64>,
}

impl Provisionals {
    pub(crate) fn may_be_forbidden(&self, target: IpNet, judged: u64) -> bool {
        judged < self.ends.get(&target).copied().unwrap_or(0).max(self.barrier)
    }

    pub(crate) fn raise_barrier(&mut self, version: u64) {
        self.barrier = self.barrier.max(version);
        self.ends.retain(|_, ended| *ended > version);
    }

    /// The target's rule ended in `version`, and with it any filter that was judged before.
    pub(crate) fn handle_end(&mut self, target: IpNet, version: u64) {
        self.ends.entry(target).and_modify(|ended| *ended = version.max(*ended)).or_insert(version);
        if self.by_target.get(&target).is_some_and(|awaiting| awaiting.judged < version) {
            self.by_target.remove(&target);
        }
        if self.ends.len() > ENDS {
            let mut versions: Vec<_> = self.ends.values().copied().collect();
            self.raise_barrier(*versions.select_nth_unstable(ENDS / 2).1);
        }
    }

    /// Adds a filter, or what it matches to the one that the target has. `committed` is the target's committed filter.
    pub(crate) fn insert(&mut self, mut new: Awaiting, committed: Option<&Filter>) {
        if let Some(old) = self.by_target.remove(&new.filter.target) {
            if new.filter.classes.without(old.filter.classes).is_empty() {
                new.since = old.since;
            }
            new.filter.classes = new.filter.classes | old.filter.classes;
            (new.judged, new.is_large) = (new.judged.max(old.judged), new.is_large || old.is_large);
            if committed.is_none() {
                new.filter.rule_id = old.filter.rule_id;
            }
        }
        self.by_target.insert(new.filter.target, new);
    }

    /// Removes the filters that a settlement proposed at `proposed` has no rule for, and returns their targets.
    pub(crate) fn settle(&mut self, proposed: Instant) -> Vec<IpNet> {
        let settled = self.by_target.extract_if(|_, awaiting| awaiting.since + SETTLED_AFTER <= proposed);
        settled.map(|(target, _)| target).collect()
    }

    /// The filters that have waited for some time although their targets have `committed` rules.
    pub(crate) fn widenings(&self, committed: &ByTarget<Arc<Filter>>, now: Instant) -> Vec<Widening> {
        let waiting = self.by_target.values().filter(|awaiting| now - awaiting.since >= REPORTED_AFTER);
        let widening = |Awaiting { filter, judged, .. }: &Awaiting| {
            let id = committed.get(&filter.target)?.rule_id.clone();
            Some(Widening { target: filter.target, id, classes: filter.classes, judged: *judged })
        };
        waiting.filter_map(widening).collect()
    }

    pub(crate) fn has_overdue(&self, now: Instant) -> bool {
        self.by_target.values().any(|awaiting| now - awaiting.since >= OVERDUE_AFTER)
    }
}

//! The filters that controllers have sent ahead of their commit.
//!
//! A provisional filter takes the log out of the time to block. It only ever adds to what the edge holds, and no timer
//! ends it, since a slow commit must not let a flood back in. It goes when the committed set matches as much, when its
//! rule ends, or when a controller dismisses it by name. If a leader has committed all that it knew of and the filter
//! is still waiting, it is an orphan: the edge then presents its warrants, from which the controllers can adopt it.
//!
//! It is refused if something that could forbid it was committed after it was judged. A rule's end forbids only that
//! rule's target, and a pause or a new plan may forbid any. Rules end many times a second, and an edge that alone heard
//! a dying leader's last commit must still take the other controllers' filters.
//!
//! A controller with no leader may have got a plan from the replicas, and not its commit. Each plan raises the set's
//! version once, so its filters stand if it has as many such plans as there have been rises that no rule's end explains.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{ClassSet, Filter, Instant};
use floodwall_wire::edge::Orphan;
use floodwall_wire::rules::{Dismissal, ProvisionalFilter};
use foldhash::fast::FixedState;
use ipnet::IpNet;

/// A filter that has waited this long asks the leader to settle it.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// The most ends that are told apart.
const ENDS: usize = 8192;
/// The same for rises that may be plans.
const RISES: usize = 64;

/// In a storm an enforcer runs with a cold cache, where a tree costs a miss at each level.
pub(crate) type ByTarget<T> = HashMap<IpNet, T, FixedState>;

#[derive(Debug)]
pub(crate) struct Awaiting {
    pub(crate) filter: Filter,
    /// The version of the rule set against which it was judged.
    pub(crate) judged: u64,
    /// When it came, or last grew.
    pub(crate) since: Instant,
    pub(crate) is_large: bool,
    /// Each with what it is the proof for.
    warrants: Vec<(ClassSet, Bytes)>,
    serial: u64,
    is_orphan: bool,
}

impl Awaiting {
    pub(crate) fn new(
        ProvisionalFilter { filter, warrant, is_large }: ProvisionalFilter,
        judged: u64,
        now: Instant,
    ) -> Self {
        let warrants = warrant.map(|warrant| (filter.classes, warrant)).into_iter().collect();
        Self { filter, judged, since: now, is_large, warrants, serial: 0, is_orphan: false }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        now - self.since >= OVERDUE_AFTER
    }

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
    /// And the versions that a pause or a plan has brought, oldest first.
    rises: Vec<u64>,
    serials: u64,
}

impl Provisionals {
    /// `plans` is the number of later plans that the filter was judged by too.
    pub(crate) fn may_be_forbidden(&self, target: IpNet, judged: u64, plans: usize) -> bool {
        judged < self.ends.get(&target).copied().unwrap_or(0).max(self.barrier)
            || self.rises.iter().filter(|rise| judged < **rise).count() > plans
    }

    /// Up to `version`, there has been exactly one change that can forbid a block and is no known rule's end.
    pub(crate) fn handle_rise(&mut self, version: u64) {
        self.rises.push(version);
        if self.rises.len() > RISES {
            self.raise_barrier(self.rises[0]);
        }
    }

    pub(crate) fn raise_barrier(&mut self, version: u64) {
        self.barrier = self.barrier.max(version);
        self.ends.retain(|_, ended| *ended > version);
        self.rises.retain(|rise| *rise > version);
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
                (new.since, new.is_orphan) = (old.since, old.is_orphan);
            }
            let restated = new.warrants.first().map_or(ClassSet::NONE, |(classes, _)| *classes);
            new.warrants.extend(
                old.warrants.into_iter().filter(|(classes, _)| !classes.without(restated).is_empty()),
            );
            new.filter.classes = new.filter.classes | old.filter.classes;
            (new.judged, new.is_large) = (new.judged.max(old.judged), new.is_large || old.is_large);
            if committed.is_none() {
                new.filter.rule_id = old.filter.rule_id;
            }
        }
        self.serials += 1;
        self.by_target.insert(new.filter.target, Awaiting { serial: self.serials, ..new });
    }

    /// A leader has committed all that it knew of.
    pub(crate) fn handle_settlement(&mut self, now: Instant) {
        self.by_target.values_mut().for_each(|awaiting| awaiting.is_orphan |= awaiting.is_overdue(now));
    }

    /// Returns whether it removed a filter.
    pub(crate) fn handle_dismissal(&mut self, Dismissal { target, serial }: Dismissal) -> bool {
        self.by_target.get(&target).is_some_and(|awaiting| awaiting.serial == serial)
            && self.by_target.remove(&target).is_some()
    }

    /// `version` is that of the committed set.
    pub(crate) fn orphans(&self, version: u64, has_dropped: impl Fn(IpNet) -> bool) -> Vec<Orphan> {
        let orphan = |(&target, awaiting): (&IpNet, &Awaiting)| Orphan {
            target,
            serial: awaiting.serial,
            version,
            warrants: awaiting.warrants.iter().map(|(_, warrant)| warrant.clone()).collect(),
            has_dropped: has_dropped(target),
        };
        self.by_target.iter().filter(|(_, awaiting)| awaiting.is_orphan).map(orphan).collect()
    }

    /// Whether a filter is overdue, and no settlement has made it an orphan yet.
    pub(crate) fn has_overdue(&self, now: Instant) -> bool {
        self.by_target.values().any(|awaiting| !awaiting.is_orphan && awaiting.is_overdue(now))
    }
}

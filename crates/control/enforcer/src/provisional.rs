//! The filters that controllers have sent ahead of their commit.
//!
//! A provisional filter takes the log out of the time to block. It only adds to what the edge holds, or replaces a fingerprint, and no timer
//! ends it, since a slow commit must not let a flood back in. It goes when the committed set matches as much, when its
//! rule ends, or when a [veto](floodwall_wire::veto) voids its proof. If a leader has committed all that it knew of and the
//! filter is still waiting, it is an orphan: the edge then presents its warrants, from which the controllers can adopt it.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Filter, Instant, Matching, Time};
use floodwall_policy::ORPHANS_AT_ONCE;
use floodwall_wire::edge::Orphan;
use floodwall_wire::rules::ProvisionalFilter;
use floodwall_wire::veto::Veto;
use foldhash::fast::FixedState;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// A filter that has waited this long asks the leader to settle it.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// In a storm an enforcer runs with a cold cache, where a tree costs a miss at each level.
pub(crate) type ByTarget<T> = HashMap<IpNet, T, FixedState>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Awaiting {
    pub(crate) filter: Filter,
    /// The version of the rule set against which it was judged.
    pub(crate) judged: u64,
    /// When it came, or last grew.
    #[serde(skip)]
    pub(crate) since: Instant,
    pub(crate) is_large: bool,
    #[serde(skip)]
    pub(crate) is_cover: bool,
    /// Each with what it is the proof for.
    warrants: Vec<(Matching, Bytes)>,
    /// When its newest proof arrived.
    arrived_at: Time,
    #[serde(skip)]
    pub(crate) is_orphan: bool,
    /// It is from this node's disk, which may be an old copy.
    #[serde(skip)]
    pub(crate) is_recalled: bool,
}

impl Awaiting {
    pub(crate) fn new(
        ProvisionalFilter { filter, warrant, is_large, is_cover, arrived_at, .. }: ProvisionalFilter,
        judged: u64,
        now: Instant,
    ) -> Self {
        let warrants = warrant.map(|warrant| (filter.matching(), warrant)).into_iter().collect();
        let (is_orphan, is_recalled) = (false, false);
        Self { filter, judged, since: now, is_large, is_cover, warrants, arrived_at, is_orphan, is_recalled }
    }

    fn is_overdue(&self, now: Instant) -> bool {
        now - self.since >= OVERDUE_AFTER
    }

    /// Whether the filter that is committed in `version` leaves it nothing to add. One that was judged later and has
    /// another id is for the rule that will follow.
    pub(crate) fn is_met_by(&self, committed: &Filter, version: u64) -> bool {
        committed.answer().holds(&self.filter.matching())
            && (self.filter.rule_id == committed.rule_id || self.judged <= version)
    }

    /// Goes on adding its selectors if the committed filter overlooks them, since they may be what stops the flood. The leader
    /// then adopts them by their warrant. Returns whether it does.
    pub(crate) fn outlasts(&mut self, committed: &Filter) -> bool {
        let is_overlooked = self.filter.rule_id == committed.rule_id
            && committed.matching().overlooks(&self.filter.matching());
        let both = self.filter.fingerprint.as_mut().zip(committed.fingerprint.as_ref());
        if let Some((own, theirs)) = both.filter(|_| is_overlooked) {
            let own = Arc::make_mut(own);
            (own.generation, own.only_adds) = (theirs.generation.saturating_add(1), true);
        }
        is_overlooked
    }
}

#[derive(Debug, Default)]
pub(crate) struct Provisionals {
    pub(crate) by_target: ByTarget<Awaiting>,
}

impl Provisionals {
    /// Removes the target's filter if the veto voids it, or else gives it the id that its rule will have. Returns
    /// whether it had one.
    pub(crate) fn handle_veto(&mut self, target: IpNet, veto: &Veto) -> bool {
        let Some(awaiting) = self.by_target.get_mut(&target) else { return false };
        if veto.forbids(awaiting.judged, awaiting.arrived_at) {
            self.by_target.remove(&target);
        } else if awaiting.judged < veto.cutoff.version {
            awaiting.filter.rule_id = veto.next_id.clone();
        }
        true
    }

    /// A committed rule has ended, and with it whatever widened it.
    pub(crate) fn handle_end(&mut self, ended: &Filter) {
        if self.by_target.get(&ended.target).is_some_and(|it| it.filter.rule_id == ended.rule_id) {
            self.by_target.remove(&ended.target);
        }
    }

    /// Adds a filter, or what it matches to the one that the target has. `committed` is the target's committed filter.
    pub(crate) fn insert(&mut self, mut new: Awaiting, committed: Option<&Filter>) {
        if let Some(old) = self.by_target.remove(&new.filter.target) {
            if old.filter.matching().holds(&new.filter.matching()) {
                (new.since, new.is_orphan) = (old.since, old.is_orphan);
            }
            let restated = new.warrants.first().map_or(Matching::NONE, |(proved, _)| proved.clone());
            new.warrants.extend(
                old.warrants
                    .into_iter()
                    .filter(|(proved, _)| !restated.holds(proved) || restated.overlooks(proved)),
            );
            new.filter.set_matching(old.filter.matching().join(&new.filter.matching()));
            (new.judged, new.is_large) = (new.judged.max(old.judged), new.is_large || old.is_large);
            new.arrived_at = new.arrived_at.max(old.arrived_at);
            if committed.is_none() {
                new.filter.rule_id = old.filter.rule_id;
            }
        }
        self.by_target.insert(new.filter.target, new);
    }

    /// A leader has committed all that it knew of. A proof that seems later than that is from before a step in time.
    pub(crate) fn handle_settlement(&mut self, at: Time, now: Instant) {
        for awaiting in self.by_target.values_mut().filter(|awaiting| awaiting.is_overdue(now)) {
            (awaiting.is_orphan, awaiting.arrived_at) = (true, awaiting.arrived_at.min(at));
        }
    }

    /// Up to `most` of them, and whether a longer list would have more. Those that have dropped something go first, and the
    /// `draw` chooses among the others. `version` is that of the committed set.
    pub(crate) fn orphans(
        &self,
        version: u64,
        (most, draw): (usize, u64),
        has_dropped: impl Fn(IpNet) -> bool,
    ) -> (Vec<Orphan>, bool) {
        let orphan = |(&target, awaiting): (&IpNet, &Awaiting)| Orphan {
            target,
            arrived_at: awaiting.arrived_at,
            version,
            warrants: awaiting.warrants.iter().map(|(_, warrant)| warrant.clone()).collect(),
            has_dropped: has_dropped(target),
        };
        let mut all = Vec::from_iter(self.by_target.iter().filter(|(_, awaiting)| awaiting.is_orphan));
        let has_more = all.len() > most && most < ORPHANS_AT_ONCE;
        if has_more {
            let lot = |target: IpNet| foldhash::quality::FixedState::default().hash_one((draw, target));
            all.sort_by_cached_key(|(target, _)| (!has_dropped(**target), lot(**target)));
        }
        (all.into_iter().take(most).map(orphan).collect(), has_more)
    }

    /// Those whose commit is overdue, or that were so in an earlier life.
    pub(crate) fn lasting(&self, now: Instant) -> impl Iterator<Item = &Awaiting> + Clone {
        self.by_target.values().filter(move |it| it.is_recalled || it.is_overdue(now))
    }

    /// Whether a filter is overdue, and no settlement has made it an orphan yet.
    pub(crate) fn has_overdue(&self, now: Instant) -> bool {
        self.by_target.values().any(|awaiting| !awaiting.is_orphan && awaiting.is_overdue(now))
    }
}

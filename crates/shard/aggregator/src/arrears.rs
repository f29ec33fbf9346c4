//! What the unsaved minutes are still owed.
//!
//! A saved minute cannot be mended, and a collector keeps each delta until then. So a replica offers no partial minute for saving
//! while a collector that the shard can hear keeps deltas which it lacks. Why it missed them does not matter: a restart, a cut, a
//! pause or a shortage of time. It keeps that minute's windows meanwhile.
//!
//! A silent collector is not waited for, since it may be dead. But silence says that only to a replica which has been *in touch*,
//! with a sibling and with some other node, for as long as a running collector takes to connect.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_model::{Epoch, Instant};

use crate::streams::CollectorId;

/// A running collector has reached a replica by then.
pub(crate) const CONNECTS_WITHIN: Duration = Duration::from_secs(6);

/// The collectors whose deltas one minute lacks.
#[derive(Default)]
pub(crate) struct Lacking {
    /// Those that keep some, and can send them.
    pub(crate) coming: BTreeSet<CollectorId>,
    /// Those of them that are asked to, since no sibling's copy of the windows has made that needless.
    pub(crate) asked: BTreeSet<CollectorId>,
    /// Some collector is silent.
    pub(crate) has_silent: bool,
    /// Some collector is sending a sibling what this replica lacks too.
    pub(crate) is_coming_elsewhere: bool,
}

/// It lasts until the minute has been drafted with all that came.
struct Debt {
    since: Instant,
    /// When deltas were last due.
    until: Instant,
    collectors: BTreeSet<CollectorId>,
}

pub(crate) struct Arrears {
    out_of_touch_at: Instant,
    minutes: BTreeMap<Epoch, Lacking>,
    debts: BTreeMap<Epoch, Debt>,
}

impl Arrears {
    pub(crate) fn new(now: Instant) -> Self {
        Self { out_of_touch_at: now, minutes: BTreeMap::new(), debts: BTreeMap::new() }
    }

    /// Call it at each tick, with every unsaved minute. `is_undrafted` says whether a minute's windows await their draft.
    pub(crate) fn update(
        &mut self,
        is_in_touch: bool,
        minutes: BTreeMap<Epoch, Lacking>,
        is_undrafted: impl Fn(Epoch) -> bool,
        now: Instant,
    ) {
        if !is_in_touch {
            self.out_of_touch_at = now;
        }
        self.debts.retain(|start, _| {
            minutes.get(start).is_some_and(|it| !it.coming.is_empty() || is_undrafted(*start))
        });
        for (start, lacking) in minutes.iter().filter(|(_, it)| !it.coming.is_empty()) {
            let debt = self.debts.entry(*start).or_insert(Debt {
                since: now,
                until: now,
                collectors: BTreeSet::new(),
            });
            debt.until = now;
            debt.collectors.extend(&lacking.coming);
        }
        self.minutes = minutes;
    }

    pub(crate) fn trusts_silence(&self, now: Instant) -> bool {
        now - self.out_of_touch_at >= CONNECTS_WITHIN
    }

    /// Since when deltas have been due for a minute, if some still are.
    pub(crate) fn coming_since(&self, start: Epoch) -> Option<Instant> {
        self.minutes
            .get(&start)
            .filter(|it| !it.coming.is_empty())
            .and(self.debts.get(&start))
            .map(|it| it.since)
    }

    /// When the last of a minute's deltas came, if it has not been drafted since.
    pub(crate) fn paid_at(&self, start: Epoch) -> Option<Instant> {
        self.debts.get(&start).filter(|_| self.coming_since(start).is_none()).map(|it| it.until)
    }

    pub(crate) fn asked(&self) -> BTreeSet<CollectorId> {
        self.minutes.values().flat_map(|it| &it.asked).copied().collect()
    }

    pub(crate) fn coming_elsewhere(&self) -> impl Iterator<Item = Epoch> {
        self.minutes.iter().filter(|(_, it)| it.is_coming_elsewhere).map(|(start, _)| *start)
    }

    /// The first minute that each collector is mending, among those that `is_undrafted` holds for.
    pub(crate) fn first_owed(&self, is_undrafted: impl Fn(Epoch) -> bool) -> BTreeMap<CollectorId, Epoch> {
        let debts = self.debts.iter().rev().filter(|(start, _)| is_undrafted(**start));
        debts.flat_map(|(start, debt)| debt.collectors.iter().map(|id| (*id, *start))).collect()
    }

    /// The first minute whose windows must stay, for deltas that may yet come.
    pub(crate) fn needed_from(&self, now: Instant) -> Option<Epoch> {
        let may_get_more =
            |it: &Lacking| !it.coming.is_empty() || (it.has_silent && !self.trusts_silence(now));
        self.minutes.iter().find(|(_, it)| may_get_more(it)).map(|(start, _)| *start)
    }
}

//! What an attack's curve comes to.

use floodwall_model::{Epoch, Volume};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::curve::Curve;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The least that was sent at the target in its busiest second.
    pub peak: Volume,
    /// The most that can have been, of the seconds that are complete.
    pub peak_at_most: Volume,
    /// The least that the edges dropped.
    pub dropped: Volume,
    /// The first and the last second that was surely over a limit.
    pub flood: Option<(Epoch, Epoch)>,
    /// The last complete second that may have been.
    pub(crate) may_last_to: Option<Epoch>,
    /// Some of it was dropped by a rule that has had a rate limit.
    pub was_limited: bool,
    /// For some seconds of the flood, much of the traffic was spared while the routers did not export the rest.
    pub was_split: bool,
    /// An edge that exports its drops and counts none may have dropped some of it.
    pub lacks_drops: bool,
    /// Its last drops may be missing, whatever its seconds say.
    pub(crate) lacks_its_end: bool,
    pub(crate) sums: Sums,
}

/// The sums over one copy of a curve. Two copies can lack different seconds, so their sums are never joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sums {
    /// What the routers saw of the flood before it was detected, which no filter can have dropped.
    seen_before: Volume,
    seen_after: Volume,
    dropped: Volume,
    /// The seconds for which every router and edge had reported.
    pub(crate) complete: RangeSet<Epoch>,
}

impl Sums {
    pub(crate) fn of(curve: &Curve, detected_in: Epoch) -> Self {
        let mut sums = Self::default();
        for (&epoch, second) in &curve.0 {
            let seen = if epoch < detected_in { &mut sums.seen_before } else { &mut sums.seen_after };
            *seen += if second.is_flood { second.seen.least } else { Volume::ZERO };
            sums.dropped += second.dropped;
            sums.complete.extend(second.is_complete().then_some(epoch..epoch + 1));
        }
        sums
    }

    /// A part of the curve, which came to `old`, now comes to `new`.
    pub(crate) fn replace(&mut self, old: &Self, new: Self) {
        self.seen_before += new.seen_before.less(old.seen_before);
        self.seen_after += new.seen_after.less(old.seen_after);
        self.dropped += new.dropped.less(old.dropped);
        self.complete.extend(new.complete);
    }

    /// Each sum is the larger of two copies', and so holds at least the seconds of the fuller one.
    pub(crate) fn raise(&mut self, other: Self) {
        self.seen_before = self.seen_before.larger(other.seen_before);
        self.seen_after = self.seen_after.larger(other.seen_after);
        self.dropped = self.dropped.larger(other.dropped);
        let count = |sums: &Self| sums.complete.iter().map(|it| it.end - it.start).sum::<i64>();
        if count(self) < count(&other) {
            self.complete = other.complete;
        }
    }
}

impl Totals {
    /// Takes in what a part of the curve says, once the sums hold that part.
    pub(crate) fn extend(&mut self, curve: &Curve) {
        self.dropped = self.dropped.larger(self.sums.dropped);
        for (&epoch, second) in &curve.0 {
            self.peak = self.peak.larger(second.offered.least);
            self.peak_at_most = self.peak_at_most.larger(second.offered.most.unwrap_or_default());
            self.widen(second.is_flood.then_some((epoch, epoch)));
            self.may_last_to = self.may_last_to.max(second.may_be_flood.then_some(epoch));
        }
    }

    fn widen(&mut self, flood: Option<(Epoch, Epoch)>) {
        self.flood = self.flood.into_iter().chain(flood).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.peak = self.peak.larger(other.peak);
        self.peak_at_most = self.peak_at_most.larger(other.peak_at_most);
        self.dropped = self.dropped.larger(other.dropped);
        self.widen(other.flood);
        self.may_last_to = self.may_last_to.max(other.may_last_to);
        self.was_limited |= other.was_limited;
        self.was_split |= other.was_split;
        self.lacks_drops |= other.lacks_drops;
        self.lacks_its_end |= other.lacks_its_end;
        self.sums.raise(other.sums);
    }

    /// Whether another copy knows anything that this one does not.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge(other.clone());
        merged != *self || other.sums.complete.iter().any(|it| self.sums.complete.gaps(it).next().is_some())
    }

    /// The least that the flood came to. Some routers export what they drop, so the two are not added under a filter.
    pub fn volume(&self) -> Volume {
        self.sums.seen_before + self.sums.seen_after.larger(self.dropped)
    }

    /// What it came to if no router exports what it drops.
    pub fn volume_at_most(&self) -> Volume {
        self.sums.seen_before + self.sums.seen_after + self.dropped
    }

    pub fn flood_seconds(&self) -> Option<u64> {
        self.flood.map(|(first, last)| last.abs_diff(first) + 1)
    }

    /// For how long the flood may have lasted, if the counters leave that open by more than its last second.
    pub fn flood_seconds_at_most(&self) -> Option<u64> {
        let (first, last) = self.flood?;
        self.may_last_to.filter(|latest| *latest > last + 1).map(|latest| latest.abs_diff(first) + 1)
    }
}

//! What an attack's curve comes to. Each figure has a lower end, and an upper one that holds if no second is missing.

use floodwall_model::{ClassSet, Epoch, Volume};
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
    /// The first and the last second in which a span ended that was surely over a limit.
    pub flood: Option<(Epoch, Epoch)>,
    /// The last second that the flood surely reached.
    pub(crate) reached: Option<Epoch>,
    /// The first and the last complete second that may have been over a limit.
    pub(crate) may_begin_in: Option<Epoch>,
    pub(crate) may_last_to: Option<Epoch>,
    /// The most that the edges may have dropped in a second without its being exported, as far as they counted.
    pub hidden: Volume,
    /// The classes that have shared a counter, so that the vectors may lack their drops.
    pub counted_together: ClassSet,
    /// Some edge neither exported nor counted its drops.
    pub was_uncounted: bool,
    /// An edge that exports its drops and counts none may have dropped some of it.
    pub lacks_drops: bool,
    /// Its first or last drops may be missing, whatever its seconds say.
    pub(crate) lacks_its_end: bool,
    /// The two ends that a converted record's volume had. Its curve lacks what they could be summed from.
    pub(crate) converted_volume: [Volume; 2],
    pub(crate) sums: Sums,
}

/// The sums over one copy of a curve. Two copies can lack different seconds, so their sums are never joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sums {
    /// What the routers saw of the flood before it was detected.
    seen_before: Volume,
    seen_after: Volume,
    dropped: Volume,
    dropped_in_flood: Volume,
    /// The part of that from before the detection, when a filter may have stood on a proof that was never committed.
    #[serde(default)]
    dropped_before: Volume,
    doubt: Doubt,
    /// The seconds for which every router and edge had reported.
    pub(crate) complete: RangeSet<Epoch>,
}

/// The sums that can fall as more becomes known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// The most that was sent in all seconds which may have been flooded.
    most: Volume,
    /// The drops of the seconds next to those. They may hold the flood's first or last packets. Or they are usual traffic, as
    /// much of which may be in the flood's own first and last readings.
    fringe: Volume,
}

impl Doubt {
    fn zip(self, other: Self, join: impl Fn(Volume, Volume) -> Volume) -> Self {
        Self { most: join(self.most, other.most), fringe: join(self.fringe, other.fringe) }
    }
}

fn widest(spans: [Option<(Epoch, Epoch)>; 2]) -> Option<(Epoch, Epoch)> {
    spans.into_iter().flatten().reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

impl Sums {
    pub(crate) fn of(curve: &Curve, detected_in: Epoch) -> Self {
        let mut sums = Self::default();
        for (&epoch, second) in &curve.0 {
            let seen = if epoch < detected_in { &mut sums.seen_before } else { &mut sums.seen_after };
            if second.is_flood {
                *seen += second.seen.least;
                sums.dropped_in_flood += second.dropped;
                sums.dropped_before += if epoch < detected_in { second.dropped } else { Volume::ZERO };
            }
            let hidden = second.hidden.unwrap_or(second.dropped);
            if second.is_suspect() || second.is_before_flood {
                sums.doubt.most += second.seen.most.unwrap_or(second.seen.least) + hidden;
            } else if second.is_after_flood {
                sums.doubt.most += hidden;
            }
            if !second.is_suspect() && (second.is_before_flood || second.is_after_flood) {
                sums.doubt.fringe += second.dropped;
            }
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
        self.dropped_in_flood += new.dropped_in_flood.less(old.dropped_in_flood);
        self.dropped_before += new.dropped_before.less(old.dropped_before);
        self.doubt = self.doubt.zip(new.doubt, |a, b| a + b).zip(old.doubt, Volume::less);
        self.complete.extend(new.complete);
    }

    /// Each sum is the larger of two copies', and so holds at least the seconds of the fuller one.
    pub(crate) fn raise(&mut self, other: Self) {
        self.seen_before = self.seen_before.larger(other.seen_before);
        self.seen_after = self.seen_after.larger(other.seen_after);
        self.dropped = self.dropped.larger(other.dropped);
        let count = |sums: &Self| sums.complete.iter().map(|it| it.end - it.start).sum::<i64>();
        self.dropped_in_flood = self.dropped_in_flood.larger(other.dropped_in_flood);
        self.dropped_before = self.dropped_before.larger(other.dropped_before);
        if count(self) < count(&other) {
            (self.doubt, self.complete) = (other.doubt, other.complete);
        } else if count(self) == count(&other) {
            self.doubt = self.doubt.zip(other.doubt, Volume::larger);
        }
    }
}

impl Totals {
    /// Takes in what a part of the curve says, once the sums hold that part.
    pub(crate) fn extend(&mut self, curve: &Curve, began_in: Epoch) {
        self.dropped = self.dropped.larger(self.sums.dropped);
        for (&epoch, second) in &curve.0 {
            // Earlier seconds are kept only to find the flood's onset.
            if epoch >= began_in || second.is_suspect() || second.is_before_flood {
                self.peak = self.peak.larger(second.offered.least);
                self.peak_at_most = self.peak_at_most.larger(second.offered.most.unwrap_or_default());
            }
            let unseen = second.offered.most.zip(second.seen.most).map(|(all, seen)| all.less(seen));
            self.hidden = self.hidden.larger(unseen.unwrap_or_default());
            self.flood = widest([self.flood, second.is_flood.then_some((epoch, epoch))]);
            self.reached = self.reached.max(second.is_reached.then_some(epoch));
            let may_begin =
                (second.may_be_flood || second.is_before_flood || second.is_after_flood).then_some(epoch);
            self.may_begin_in = self.may_begin_in.into_iter().chain(may_begin).min();
            self.may_last_to = self.may_last_to.max(second.may_be_flood.then_some(epoch));
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.peak = self.peak.larger(other.peak);
        self.peak_at_most = self.peak_at_most.larger(other.peak_at_most);
        self.dropped = self.dropped.larger(other.dropped);
        self.flood = widest([self.flood, other.flood]);
        self.reached = self.reached.max(other.reached);
        self.may_begin_in = self.may_begin_in.into_iter().chain(other.may_begin_in).min();
        self.may_last_to = self.may_last_to.max(other.may_last_to);
        self.hidden = self.hidden.larger(other.hidden);
        self.counted_together = self.counted_together | other.counted_together;
        self.was_uncounted |= other.was_uncounted;
        self.lacks_drops |= other.lacks_drops;
        self.lacks_its_end |= other.lacks_its_end;
        self.converted_volume =
            [0, 1].map(|end| self.converted_volume[end].larger(other.converted_volume[end]));
        self.sums.raise(other.sums);
    }

    /// Whether another copy knows anything that this one does not.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge(other.clone());
        merged.sums.doubt = self.sums.doubt;
        merged != *self || other.sums.complete.iter().any(|it| self.sums.complete.gaps(it).next().is_some())
    }

    /// The least that was sent in the flood's seconds, or with no flood what was dropped. Some routers export what they drop,
    /// so the two are not added under a filter.
    pub fn volume(&self) -> Volume {
        let Sums { seen_before, seen_after, dropped_in_flood, dropped_before, doubt, .. } = self.sums;
        let dropped = dropped_in_flood.less(doubt.fringe);
        let in_flood = (seen_before + seen_after.larger(dropped.less(dropped_before))).larger(dropped);
        self.flood.map_or(self.dropped, |_| in_flood).larger(self.converted_volume[0])
    }

    pub fn volume_at_most(&self) -> Volume {
        self.sums.doubt.most.larger(self.volume()).larger(self.converted_volume[1])
    }

    /// For how long the flood lasted at the least.
    pub fn flood_seconds(&self) -> Option<u64> {
        self.flood.map(|(first, _)| self.reached.map_or(first, |last| last.max(first)).abs_diff(first) + 1)
    }

    /// For how long it may have lasted, if that is longer.
    pub fn flood_seconds_at_most(&self) -> Option<u64> {
        let (first, last) = widest([self.flood, self.may_begin_in.zip(self.may_last_to)])?;
        Some(last.abs_diff(first) + 1).filter(|most| Some(*most) > self.flood_seconds())
    }
}

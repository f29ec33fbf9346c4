//! How far back each part of a target's traffic is known, so that a flood is compared only with a past that is whole.

use std::collections::BTreeMap;

use floodwall_model::{Class, ClassSet, Volume};
use itertools::Itertools;

use super::Traffic;
use crate::SECOND;
use crate::detector::CollectorId;
use crate::detector::feeds::FeedId;
use crate::detector::holes::Holes;
use crate::detector::series::{Condensed, Piece, Share, Slice};

/// A collector's past is known as far back as the backfill reached, or to the last break in its alarms.
pub(crate) struct History {
    /// The sums are here of all that arrived from this slice on,
    pub(crate) arrived_from: Slice,
    /// and of all that passed from this one on.
    pub(crate) passed_from: Slice,
    /// Nothing is known before this.
    pub(crate) floor: Slice,
    /// By collector, where its last break ended.
    pub(crate) resumed: Vec<Slice>,
    /// By collector, what it has skipped.
    pub(crate) holes: Vec<Holes>,
    /// The latest end of any of those.
    pub(crate) whole_from: Slice,
    /// What each class usually carries in a second, if the collectors' profiles say.
    pub(crate) usual: Box<[(Class, Volume)]>,
    /// What a wider rule matches came as totals, until this target was watched.
    pub(crate) totalled: (ClassSet, Slice),
}

/// Some of a target's traffic, and the slice from which nothing like it is missing.
#[derive(Clone, Copy)]
pub(super) struct Known {
    pub(super) share: Share,
    pub(super) from: Slice,
}

impl History {
    /// Traffic is moved towards the slice `fixed`, across the holes between.
    pub(super) fn known(&self, Traffic { pieces, past }: &Traffic<'_>, fixed: Slice) -> Vec<Known> {
        let lags = SteadyLags::of(pieces);
        let filled_from = |lag: Slice| (self.arrived_from - lag).min(self.passed_from).max(self.floor);
        // The past names neither its lags nor its collectors, so no comparison may start inside it ahead of a break.
        let past_from = filled_from(lags.least).max(self.whole_from);
        let past_end = past.iter().map(|(_, share)| share.last + 1).max().unwrap_or(Slice::MIN);
        let from = |piece: &Piece| filled_from(lags.like(piece)).max(past_end.min(past_from));
        // After a break, a router may be heard later than its collector, as when its templates have yet to come.
        let resumed = |piece: &Piece| self.resumed[usize::from(piece.collector)];
        let since_break = pieces.iter().filter(|it| it.share.last >= resumed(it) && resumed(it) > from(it));
        let heard =
            since_break.map(|it| ((it.collector, it.feed), it.share.first())).into_grouping_map().min();
        let mut known = Condensed::default();
        for piece in pieces {
            let heard = heard.get(&(piece.collector, piece.feed)).copied();
            let from =
                if self.totalled.0.contains(piece.share.tag.class()) { self.totalled.1 } else { from(piece) };
            let close_up =
                |slice| self.holes[usize::from(piece.collector)].close_up(slice, fixed, piece.lag.into());
            let from = close_up(from.max(resumed(piece)).max(heard.unwrap_or(from)));
            known.add(from, &Share { last: close_up(piece.share.last), ..piece.share });
        }
        past.iter().for_each(|(_, share)| known.add(past_from, share));
        known.into_shares().map(|(from, share)| Known { share, from }).collect()
    }

    /// Whether breaks have left a flood with no past to be compared with.
    pub(super) fn is_lost(&self, traffic: &[Known], onset: Slice) -> bool {
        self.whole_from > onset - SECOND && !has_past(traffic, onset)
    }
}

/// Whether any of some traffic is known for a second before a flood.
pub(super) fn has_past(traffic: &[Known], onset: Slice) -> bool {
    traffic.iter().any(|it| it.from <= onset - SECOND)
}

/// The export lags with which a target's records have kept arriving for a while, as a backlog's do not. A backfill goes by
/// arrival, so for records like those it reaches that much further back.
///
/// Behind a cache that is scanned, the same traffic has a whole run of lags, by its place between two scans. All of it is
/// known only as far back as the least of them reaches. Another router's lesser lag says nothing of it.
struct SteadyLags {
    /// Each with the first of its run, in steps.
    steady: BTreeMap<Slice, Slice>,
    /// Each router's least in each run.
    least_in_run: BTreeMap<(CollectorId, FeedId, Slice), Slice>,
    /// The least that it gives for any of the pieces.
    least: Slice,
}

impl SteadyLags {
    const STEP: Slice = SECOND / 10;

    fn step(piece: &Piece) -> Slice {
        (Slice::from(piece.lag) - Slice::from(piece.delay)).max(0) / Self::STEP
    }

    fn of(pieces: &[&Piece]) -> Self {
        let seen = || pieces.iter().filter(|piece| !piece.share.tag.is_doubted());
        let mut arrivals = BTreeMap::<Slice, (Slice, Slice)>::new();
        for (step, arrived) in seen().map(|piece| (Self::step(piece), piece.arrived())) {
            let (first, last) = arrivals.entry(step).or_insert((arrived, arrived));
            (*first, *last) = (arrived.min(*first), arrived.max(*last));
        }
        let is_steady = |step: &Slice| {
            let near = arrivals.range(step - 1..=step + 1).flat_map(|(_, (first, last))| [first, last]);
            near.minmax().into_option().is_some_and(|(first, last)| last - first >= SECOND / 2)
        };
        let steps = arrivals.keys().copied().collect_vec();
        let runs = steps.chunk_by(|one, next| (next - one) * Self::STEP <= SECOND);
        let runs = runs.filter(|run| run.iter().any(is_steady));
        let steady: BTreeMap<Slice, Slice> =
            runs.flat_map(|run| run.iter().map(|step| (*step, run[0]))).collect();
        let least = steps.first().filter(|_| steady.len() == steps.len());
        let mut least_in_run = BTreeMap::new();
        for (piece, step) in seen().map(|piece| (piece, Self::step(piece))) {
            if let Some(run) = steady.get(&step) {
                let least = least_in_run.entry((piece.collector, piece.feed, *run)).or_insert(step);
                *least = step.min(*least);
            }
        }
        Self { least: least.map_or(0, |step| step * Self::STEP), steady, least_in_run }
    }

    /// The least lag of records like a piece if that is steady, and otherwise none.
    fn like(&self, piece: &Piece) -> Slice {
        let least = |run: &Slice| *self.least_in_run.get(&(piece.collector, piece.feed, *run)).unwrap_or(run);
        self.steady.get(&Self::step(piece)).map_or(0, |run| least(run) * Self::STEP)
    }
}

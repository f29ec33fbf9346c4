//! Gives [`classes`] a target's traffic with what is known of its past, and keeps a flood's choice of classes open.

use std::collections::BTreeMap;

use floodwall_model::{ClassSet, Level, Time, subnet_of};
use floodwall_wire::dual::Source;
use itertools::Itertools;

use super::classes::{self, Known, Suspects, Taken};
use super::judge::{Finding, Width};
use super::narrower::Traffic;
use super::series::{Condensed, Piece, Share, Slice};
use super::track::{Case, Choice};
use super::turns::Turns;
use super::{CollectorId, Detector};
use crate::{LEAST_KEPT, SECOND, backfill_ms};

/// A crossing waits this long at most while its choice is in doubt.
const DOUBT_MS: i64 = 750;

impl Detector {
    /// What a rule must match on top of `matched`, if anything, given the finding on what that leaves.
    pub(super) fn choose(&self, case: Case<'_>, matched: ClassSet, finding: &mut Finding) -> Option<Choice> {
        let (left, traffic) = (&finding.verdict, finding.known.take());
        let traffic = |flood| traffic.unwrap_or_else(|| self.known_traffic(case, Width::Expected(flood)));
        let (open, classes) = (case.track.choosing(case.test, self.now), matched.as_matched());
        let Some(proof) = &left.proof else {
            let is_due = |it: &&Choice| left.crossing.is_some() || it.is_unsettled(left, self.now);
            let choice = open.filter(|it| !it.waits && !matched.is_empty()).filter(is_due)?;
            let traffic = traffic(&choice.proof.flood);
            let end = traffic.iter().map(|it| it.share.last + 1).fold(choice.proof.flood.end, Slice::max);
            let suspects = Suspects::new(&traffic, &(choice.onset..end), &choice.proof.limit);
            let taken = suspects.take(Taken { classes, ..choice.taken }, false);
            return (taken.classes != classes).then(|| Choice { taken, ..choice.clone() });
        };
        let traffic = traffic(&proof.flood);
        let flood = classes::flood_span(&traffic, matched, proof);
        let taken =
            Suspects::new(&traffic, &flood, &proof.limit).take(Taken { classes, ..Taken::default() }, true);
        let proved_at = open.filter(|it| it.waits).map_or(self.now, |it| it.proved_at);
        // A wide flood that has waited for its hosts has no time left.
        let has_time = !finding.is_overdue
            && case.track.waits_until[case.test as usize].is_none_or(|until| self.now < until);
        let waits =
            (taken.has_guess || taken.may_leave_flood) && has_time && self.now.ms_since(proved_at) < DOUBT_MS;
        Some(Choice { proof: proof.clone(), proved_at, onset: flood.start, taken, waits })
    }

    /// A target's own traffic. A collector's past is known as far back as the backfill reached, or to the last break in
    /// its alarms.
    pub(super) fn known_traffic(&self, case: Case<'_>, width: Width<'_>) -> Vec<Known> {
        let Traffic { pieces, past } = self.cleared(case, width);
        let (filled_from, lags) = (self.filled_from(case), SteadyLags::of(&pieces));
        // What the shard before watched has gone there, and is in no backfill.
        let moved = self
            .moved_in(case.target)
            .filter(|at| past.is_empty() && pieces.iter().all(|it| it.arrived() >= *at));
        let floor = case.floor.max(moved.unwrap_or(Slice::MIN));
        // The past names neither its lags nor its collectors, so no comparison may start inside it ahead of a break.
        let past_from = filled_from(lags.least).max(floor).max(self.slice(self.collectors.whole_from));
        let past_end = past.iter().map(|(_, share)| share.last + 1).max().unwrap_or(Slice::MIN);
        let from = |piece: &Piece| filled_from(lags.like(piece)).max(floor).max(past_end.min(past_from));
        // After a break, a router may be heard later than its collector, as when its templates have yet to come.
        let resumed: Vec<Slice> = self.collectors.each().map(|stream| self.slice(stream.gap.end)).collect();
        let resumed = |piece: &Piece| resumed[usize::from(piece.collector)];
        let since_break =
            pieces.iter().filter(|piece| resumed(piece) > from(piece) && piece.share.last >= resumed(piece));
        let heard =
            since_break.map(|it| ((it.collector, it.source), it.share.first())).into_grouping_map().min();
        // What a subnet's rule matches came as totals until the host was watched.
        let totalled =
            self.tree.rules.get(&subnet_of(case.target.addr())).filter(|_| case.track.level == Level::Host);
        let totalled = totalled.copied().unwrap_or_default().as_matched();
        let (mut known, turns) = (Condensed::default(), Turns::of(&pieces));
        for piece in &pieces {
            let heard = heard.get(&(piece.collector, piece.source)).copied();
            let from = if totalled.contains(piece.share.tag.class()) {
                self.slice(case.track.filled_at)
            } else {
                from(piece)
            };
            let from = from.max(resumed(piece)).max(heard.unwrap_or(from));
            known.add((from, turns.around(piece)), &piece.share);
        }
        past.iter().for_each(|(_, share)| known.add((past_from, None), share));
        let known = known.into_shares().map(|((from, turn), placed)| {
            let share =
                turn.map_or(placed, |turn| Share::new(turn, placed.kind(), placed.age, placed.amount()));
            Known { placed, share, from }
        });
        known.collect()
    }

    /// The slice from which a target's sums have come, for records with some lag.
    fn filled_from(&self, Case { target, track, .. }: Case<'_>) -> impl Fn(Slice) -> Slice + use<> {
        let (mut arrived_from, mut passed_from) =
            (self.slice(track.filled_at.plus_ms(-backfill_ms(target))), Slice::MAX);
        let (watch, asked_at) = track.asked;
        if self.collectors.have_answered(watch, self.now)
            && track.since < asked_at.plus_ms(-backfill_ms(target))
        {
            let owed_from = asked_at.plus_ms(-1000 * i64::from(LEAST_KEPT - 1));
            arrived_from = arrived_from.min(self.slice(track.since.max(owed_from)));
            // Collectors that have room keep more than they owe, which reaches the start of a long flow.
            let kept_from = self.collectors.each().map(|stream| stream.kept_from);
            passed_from = self.slice(kept_from.fold(track.since, Time::max));
        }
        move |lag| (arrived_from - lag).min(passed_from)
    }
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
    least_in_run: BTreeMap<(CollectorId, Source, Slice), Slice>,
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
                let least = least_in_run.entry((piece.collector, piece.source, *run)).or_insert(step);
                *least = step.min(*least);
            }
        }
        Self { least: least.map_or(0, |step| step * Self::STEP), steady, least_in_run }
    }

    /// The least lag of records like a piece if that is steady, and otherwise none.
    fn like(&self, piece: &Piece) -> Slice {
        let least =
            |run: &Slice| *self.least_in_run.get(&(piece.collector, piece.source, *run)).unwrap_or(run);
        self.steady.get(&Self::step(piece)).map_or(0, |run| least(run) * Self::STEP)
    }
}

//! Repeats a proof until a rule answers it, with the classes that still carry the flood.

use floodwall_model::{Class, ClassLimit, ClassSet, Crossing, Level, Row};
use floodwall_wire::alarm::TOTAL_SLICES;
use ipnet::IpNet;

use super::Detector;
use super::choice::{Flood, LEAST_RISE};
use super::hearing::Hearing;
use super::judge::USUAL_REACH;
use super::proof::{Proof, seconds};
use super::reading::by_class;
use super::series::{Amount, Piece, Share, Slice, units};
use super::track::{Case, Proved, Test};
use crate::SECOND;

/// The first wait before a crossing is repeated. It doubles so many times.
pub(super) const REPEAT: (i64, u32) = (250, 3);
/// A storm's victim skips so many of those waits. Its rule takes longer, and repeats would be most of the controllers' work.
const SKIPPED: u32 = 2;
/// One that only raises an alert waits a millisecond for each so many shares that its renewal has read, up to so many.
const ALERT: (i64, i64) = (100, 5000);
/// Evidence that arrived longer ago than this starts no rule.
pub(super) const FRESH_MS: i64 = 10_000;
/// A class has left a flood if it is plainly under this part of its peak, and a rule can do without it.
const FALLEN: f64 = 0.75;

/// The loads of a crossing's classes, or their earlier peaks where those are higher.
fn peaks(crossing: &Crossing, mut peaks: [f64; Class::ALL.len()]) -> [f64; Class::ALL.len()] {
    for (class, volume) in &crossing.traffic {
        peaks[*class as usize] = peaks[*class as usize].max(crossing.limit.limit.load(*volume));
    }
    peaks
}

/// A wide flood's last seconds, less every narrower target that has had a second's limit in them. Only such a target can have a
/// flood of its own there, so the rest can be judged without any one's past.
pub(super) fn without_heavy(mut flood: Flood<'_>) -> Flood<'_> {
    flood.traffic.past.clear();
    for level in &flood.inner {
        let target_of = |piece: &Piece| IpNet::new_assert(piece.host, level.like.prefix_len()).trunc();
        let mut sums = foldhash::HashMap::<_, Amount>::default();
        flood
            .traffic
            .pieces
            .iter()
            .for_each(|it| *sums.entry(target_of(it)).or_default() += it.share.amount());
        sums.retain(|_, sum| level.limits.iter().any(|limit| sum.load(units(limit.limit)) > 1.0));
        flood.traffic.pieces.retain(|piece| !sums.contains_key(&target_of(piece)));
    }
    flood
}

impl Detector {
    /// Keeps a crossing that has just been sent for the first time.
    pub(super) fn keep_proof(&self, hearing: &mut Hearing, test: Test, crossing: Crossing) {
        let repeats = if self.has_only_excerpt(&hearing.track) { SKIPPED } else { 0 };
        let (track, repeat_at) = (&mut hearing.track, self.now.plus_ms(REPEAT.0 << repeats));
        let peaks =
            peaks(&crossing, track.proved[test as usize].as_ref().map(|it| it.peaks).unwrap_or_default());
        hearing.new_proofs += u64::from(track.proved[test as usize].is_none());
        let crossing = Crossing { matched: track.matched(test), ..crossing };
        track.proved[test as usize] =
            Some(Box::new(Proved { crossing, repeat_at, repeats, is_overtaken: false, peaks }));
        hearing.repeats.push(repeat_at);
        hearing.has_other_proofs = true;
    }

    /// Sends an unanswered crossing again when that is due, with the newest traffic, for as long as it is fresh.
    pub(super) fn repeat(&self, hearing: &mut Hearing, row: &Row, test: Test) {
        let (case, now) = (self.case(hearing, row, test), self.now);
        let Some(proved) = case.track.proved[test as usize].as_ref().filter(|proved| proved.repeat_at <= now)
        else {
            return;
        };
        // A rationed replica's rule is most likely waiting in its inbox.
        let is_spared = self.ration.is_on
            && !proved.is_overtaken
            && now.ms_since(proved.crossing.arrived_at) < FRESH_MS / 2;
        let matched = case.track.matched(test);
        let finding = if is_spared { Default::default() } else { self.look_again(case) };
        let renewed = finding.verdict.proof.as_ref().map(|proof| {
            let classes = self.lasting_classes(case, proved, &finding.shares, proof);
            self.crossing(case, &finding.shares, proof, matched, classes)
        });
        let is_overtaken = proved.is_overtaken && renewed.is_none();
        let is_current = renewed.is_some()
            || proved.crossing.plan == self.plan.version
            || self.earlier_plans.stands_for(proved.crossing.plan, case.target);
        let crossing = renewed.unwrap_or_else(|| proved.crossing.clone());
        let (repeats, peaks) = ((proved.repeats + 1).min(REPEAT.1), peaks(&crossing, proved.peaks));
        let rest_ms = if test == Test::Chosen { 0 } else { (finding.work as i64 / ALERT.0).min(ALERT.1) };
        // What is left of a flood whose limit has been raised is usual traffic, and must not be set aside from wider targets.
        let ClassLimit { classes, limit } = crossing.limit;
        let is_as_tight = |it: &ClassLimit| it.classes == classes && it.limit.tighter(limit) == it.limit;
        let stands = is_current
            || test.limits(row, case.target).iter().any(is_as_tight)
            || crossing.level == Level::Customer;
        let is_fresh = stands && now.ms_since(crossing.arrived_at) <= FRESH_MS;
        let repeat_at = now.plus_ms(rest_ms.max(REPEAT.0 << repeats));
        let sent = (is_fresh && is_current && !is_overtaken).then(|| self.at_present_size(case, &crossing));
        hearing.found.extend(sent);
        hearing.track.proved[test as usize] =
            is_fresh.then(|| Box::new(Proved { crossing, repeat_at, repeats, is_overtaken, peaks }));
        hearing.repeats.extend(is_fresh.then_some(repeat_at));
        hearing.forgets_past |= !is_fresh && matched.is_empty() && test != Test::Spared;
        hearing.has_other_proofs |= !is_fresh;
        hearing.work += finding.work;
    }

    /// A first proof comes at about the limit, and totals renew none. But the budget goes by size, so a crossing shows the last
    /// second of its totals if that is larger. It is no fresher for that.
    fn at_present_size(&self, case: Case<'_>, crossing: &Crossing) -> Crossing {
        let (step, heard) = (TOTAL_SLICES as Slice, self.slice(self.now.plus_ms(-self.lag_ms(self.now))));
        let log = &self.tree.nodes[&case.target].log;
        let ending_at = |end: Slice| {
            let second = end - SECOND..end;
            let totals = log.recent_in(second.clone()).filter(|piece| piece.is_total());
            let traffic = by_class(totals.map(|piece| &piece.share), &second);
            Crossing { span_end: self.time(end), traffic, ..crossing.clone() }
        };
        let load = |it: &Crossing| {
            let counted =
                it.traffic.iter().filter(|(class, _)| it.limit.classes.without(it.matched).contains(*class));
            it.limit.limit.load(counted.map(|(_, volume)| *volume).sum())
        };
        // The newest totals may still be on their way.
        let ends = [step, 0].map(|back| heard - heard.rem_euclid(step) - back);
        let sized = ends.into_iter().filter(|_| case.test == Test::Chosen).map(ending_at);
        sized
            .fold(crossing.clone(), |best, next| if load(&next) > load(&best).max(1.0) { next } else { best })
    }

    /// A crossing's classes, less those that have left the flood since they were chosen.
    fn lasting_classes(&self, case: Case<'_>, proved: &Proved, shares: &[Share], proof: &Proof) -> ClassSet {
        let (classes, matched) = (proved.crossing.classes, case.track.matched(case.test));
        if case.track.choosing(case.test, self.now).is_some() {
            return classes;
        }
        let (span, mut amounts) =
            (proof.second.end - USUAL_REACH..proof.second.end, [Amount::default(); Class::ALL.len()]);
        shares.iter().for_each(|share| amounts[share.tag.class() as usize] += share.within(&span));
        let at_most = |class: Class| {
            amounts[class as usize].plus_deviations(2.0).load(units(proof.limit.limit)) / seconds(USUAL_REACH)
        };
        let ended: ClassSet =
            classes.iter().filter(|it| at_most(*it) < FALLEN * proved.peaks[*it as usize]).collect();
        if ended.without(matched).is_empty() {
            return classes;
        }
        // A plain class goes with its whole protocol, unless a signature in that is the flood now.
        let light: ClassSet =
            ended.as_matched().iter().filter(|class| at_most(*class) < LEAST_RISE).collect();
        let fewer =
            [ended.as_matched(), ended | light].map(|gone| (classes.without(gone) | matched).as_matched());
        let suffices = |fewer: &ClassSet| {
            *fewer != classes && *fewer != matched && self.look_at_rest(case, *fewer).verdict.proof.is_none()
        };
        fewer.into_iter().find(suffices).unwrap_or(classes)
    }
}

//! Decides whether a target is flooded, and repeats the proof until a rule answers it.

use std::cmp::Reverse;

use floodwall_model::{Class, ClassSet, Crossing, Level, Row, Time, Volume};
use ipnet::IpNet;

use super::Detector;
use super::classes::Known;
use super::log::HORIZON;
use super::narrower::{Visible, remove_on_course};
use super::proof::{Proof, Verdict, prove};
use super::series::{Amount, Condensed, Piece, Share, Slice, extent};
use super::track::{Case, Proved, Test, WARM_LOAD, WARM_MS};
use crate::SECOND;

/// A judgement covers at least this much of the present, so that its headroom holds for late records too.
const USUAL_REACH: Slice = 2 * SECOND;
/// A wide target waits this long at most for all collectors to answer its watch. Until they have, its hosts look lighter
/// than they are.
const ANSWER_MS: i64 = 1000;
/// A target is not judged again for a millisecond for each so many shares that were read, which keeps it under a fifth
/// of a core. That is within these bounds.
const SHARES_PER_MS: usize = 10_000;
/// A look that takes out the narrower targets costs this many times as much.
const CLEARING: usize = 3;
/// What a look costs beside its shares, in shares.
const LOOK: usize = 300;
/// A target whose judgement reads more shares than this is watched only while its signs are warm.
const DEAR: usize = 100_000;
const PAUSE_MS: [i64; 2] = [4, 250];
/// A replica that is behind waits this many times as long.
const PAUSES_BEHIND: i64 = 8;
/// A wide target that waits for narrower ones is judged again this soon, even if nothing comes.
const WAITING_MS: i64 = 15;
/// The same for a target whose choice of classes is unsettled.
const CHOOSING_MS: i64 = 50;
/// The first wait before a crossing is repeated. It doubles so many times.
const REPEAT: (i64, u32) = (250, 3);
/// Evidence that arrived longer ago than this starts no rule.
const FRESH_MS: i64 = 10_000;

/// What a look at a target found, and what it cost.
#[derive(Default)]
struct Finding {
    verdict: Verdict,
    /// The traffic that the verdict's proof rests on.
    shares: Vec<Share>,
    /// The same with what is known of its past, for a wide target.
    known: Option<Vec<Known>>,
    /// A wide target is proved flooded, but narrower ones may yet explain that.
    waits: bool,
    work: usize,
}

impl Detector {
    /// Adds any crossings to `found`, and puts the target back on the agenda if it needs that. Returns the work done.
    pub(super) fn judge(&mut self, target: IpNet, found: &mut Vec<Crossing>) -> usize {
        let (plan, now) = (self.plan.clone(), self.now);
        let Some(row) = plan.customers.covering(target).map(|id| plan.customers.row(id)) else { return 0 };
        let Some(track) = self.tree.track(target) else { return 0 };
        let (unjudged_from, is_quiet) = (track.unjudged_from, track.is_quiet);
        let present = self.slice(now);
        let from = (unjudged_from.min(present - USUAL_REACH) - SECOND).max(present - HORIZON);
        let mut all =
            Finding { verdict: Verdict { shortfall: f64::MAX, ..Verdict::default() }, ..Finding::default() };
        let mut trigger = Test::Chosen;
        for test in Test::BOTH {
            let is_proved = |this: &mut Self, test: Test| {
                this.tree.track(target).is_some_and(|it| it.proved[test as usize].is_some())
            };
            if test == Test::BuiltIn
                && (is_proved(self, Test::Chosen) || row.limit(target) == row.chosen_limit(target))
            {
                self.tree.track(target).into_iter().for_each(|track| track.proved[test as usize] = None);
                continue;
            }
            all.work += self.repeat(target, row, test, found);
            let finding = self.prove_anew(target, row, test, from, found);
            all.work += finding.work;
            // Traffic that only raises an alert is looked at when that is repeated.
            if test == Test::Chosen || !is_proved(self, test) {
                (trigger, all.waits) = (test, all.waits || finding.waits);
                all.verdict.join(&finding.verdict);
            }
        }
        let mut ignored = self.case(target, row, trigger).track.covered(trigger);
        if is_quiet {
            match self.returned(target, row, from) {
                Ok(crossing) => found.push(crossing),
                Err(highest) => {
                    (all.verdict.highest, all.verdict.shortfall, ignored) = (highest, 0.0, ClassSet::NONE)
                }
            }
        }

        let pause_ms = ((all.work / SHARES_PER_MS) as i64).clamp(PAUSE_MS[0], PAUSE_MS[1]);
        let pause_ms = if self.is_behind { PAUSES_BEHIND * pause_ms } else { pause_ms };
        let is_warm = all.verdict.highest >= WARM_LOAD && all.work < DEAR;
        let Some(track) = self.tree.track(target) else { return all.work };
        if is_warm || !ignored.is_empty() {
            track.warm_until = track.warm_until.max(now.plus_ms(WARM_MS));
        }
        if is_quiet && !ignored.is_empty() {
            (track.is_quiet, track.loud_at) = (false, now);
        }
        track.settle(&all.verdict, &trigger.limits(row, target), ignored, from, [now, now.plus_ms(pause_ms)]);
        if Test::BOTH
            .iter()
            .filter_map(|test| track.choosing(*test, now))
            .any(|it| it.is_unsettled(&all.verdict, now))
        {
            self.agenda.add(target, track, now.plus_ms(pause_ms.max(CHOOSING_MS)));
        }
        if all.waits {
            self.agenda.add(target, track, now.plus_ms(pause_ms.max(WAITING_MS)));
        }
        all.work
    }

    fn case<'a>(&'a self, target: IpNet, row: &'a Row, test: Test) -> Case<'a> {
        let track = self.tree.nodes[&target].track.as_ref().expect("only tracked targets are judged");
        // What came under a higher limit is not judged by a lower one.
        let was = self.plan_before.customers.covering(target).map(|id| self.plan_before.customers.row(id));
        let is_lowered = was.is_some_and(|was| {
            let (was, is) = (test.limits(was, target), test.limits(row, target));
            is.iter().any(|is| {
                !was.iter().any(|was| was.classes == is.classes && was.limit.tighter(is.limit) == was.limit)
            })
        });
        let floor =
            if is_lowered { self.slice(Time::start_of(self.plan.from)) - SECOND + 1 } else { Slice::MIN };
        Case { target, row, test, track, floor: floor.max(self.slice(self.now) - HORIZON) }
    }

    /// Sends a crossing if the traffic that is neither ruled nor proved already is a flood. Returns what is then left.
    fn prove_anew(
        &mut self,
        target: IpNet,
        row: &Row,
        test: Test,
        from: Slice,
        found: &mut Vec<Crossing>,
    ) -> Finding {
        let case = self.case(target, row, test);
        let covered = case.track.covered(test);
        let mut finding = self.look(case, covered, from);
        let Some(choice) = self.choose(case, covered, &finding.verdict, finding.known.take()) else {
            self.tree.track(target).expect("it is tracked").choices[test as usize].take_if(|it| it.waits);
            return finding;
        };
        let (classes, waits) = (choice.taken.classes, choice.waits);
        let mut crossing = self.crossing(case, &finding.shares, &choice.proof, covered, classes);
        crossing.detected_at = crossing.detected_at.min(choice.proved_at);
        let track = self.tree.track(target).expect("it is tracked");
        track.choices[test as usize] = Some(Box::new(choice));
        if waits {
            return finding;
        }
        found.push(crossing.clone());
        let kept = Crossing { matched: track.matched, ..crossing };
        let proved = Proved { crossing: kept, repeat_at: self.now.plus_ms(REPEAT.0), repeats: 0 };
        track.proved[test as usize] = Some(Box::new(proved));
        self.repeats.push(Reverse((self.now.plus_ms(REPEAT.0), target)));
        let left = self.look(self.case(target, row, test), classes, from);
        Finding { work: finding.work + left.work, ..left }
    }

    /// Sends an unanswered crossing again when that is due, with the newest traffic, for as long as it is fresh.
    fn repeat(&mut self, target: IpNet, row: &Row, test: Test, found: &mut Vec<Crossing>) -> usize {
        let (case, now) = (self.case(target, row, test), self.now);
        let Some(proved) = case.track.proved[test as usize].as_ref().filter(|proved| proved.repeat_at <= now)
        else {
            return 0;
        };
        let (matched, finding) = (case.track.matched, self.look_again(case));
        let renewed = finding
            .verdict
            .proof
            .as_ref()
            .map(|proof| self.crossing(case, &finding.shares, proof, matched, proved.crossing.classes));
        let is_current = renewed.is_some() || proved.crossing.plan == self.plan.version;
        let crossing = renewed.unwrap_or_else(|| proved.crossing.clone());
        let repeats = (proved.repeats + 1).min(REPEAT.1);
        let is_fresh = now.ms_since(crossing.arrived_at) <= FRESH_MS;
        found.extend((is_fresh && is_current).then(|| crossing.clone()));
        let next = is_fresh
            .then(|| Box::new(Proved { crossing, repeat_at: now.plus_ms(REPEAT.0 << repeats), repeats }));
        self.tree.track(target).into_iter().next().expect("it is tracked").proved[test as usize] = next;
        self.repeats.extend(is_fresh.then(|| Reverse((now.plus_ms(REPEAT.0 << repeats), target))));
        if !is_fresh && matched.is_empty() {
            self.tree.forget_past(target, row);
        }
        finding.work
    }

    /// The crossing of a ruled target's whole traffic, or else the load of its busiest second. It holds the rule. Only if
    /// it beats chance does it name classes, with which it starts the next rule should this one have just ended.
    fn returned(&self, target: IpNet, row: &Row, from: Slice) -> Result<Crossing, f64> {
        let case = self.case(target, row, Test::Chosen);
        let (shares, _) = self.shares(case, from);
        let verdict = prove(&shares, from.max(case.floor), &case.test.limits(row, target), ClassSet::NONE);
        let matched = case.track.matched;
        match (verdict.proof, verdict.crossing) {
            (Some(proof), _) => Ok(self.crossing(case, &shares, &proof, matched, matched)),
            (None, Some(second)) => Ok(self.crossing(case, &shares, &second, matched, ClassSet::NONE)),
            (None, None) => Err(verdict.highest),
        }
    }

    /// A target's own traffic, and how many shares were read for it.
    fn shares(&self, case: Case<'_>, from: Slice) -> (Vec<Share>, usize) {
        let (mut recent, mut shares) = (Condensed::default(), Vec::new());
        let own = (case.target, case.row, case.test);
        self.tree.own(own, from, |piece| recent.add((), &piece.share), |share| shares.push(*share));
        let read = recent.count + shares.len();
        shares.extend(recent.into_shares().map(|((), share)| share));
        (shares, read)
    }

    /// Judges what a rule for `matched` leaves of a target's own traffic. Crossings before `from` may be overlooked.
    fn look(&self, case: Case<'_>, matched: ClassSet, from: Slice) -> Finding {
        let (limits, from) = (case.test.limits(case.row, case.target), from.max(case.floor));
        let try_on = |(shares, read): (Vec<Share>, usize), from: Slice| Finding {
            verdict: prove(&shares, from, &limits, matched),
            work: read + extent(&shares, from).len() + LOOK,
            shares,
            ..Finding::default()
        };
        let mut found = try_on(self.shares(case, from), from);
        if found.verdict.crossing.is_some() && from > case.floor {
            let whole = try_on(self.shares(case, case.floor), case.floor);
            let verdict = Verdict { highest: found.verdict.highest, ..whole.verdict };
            found = Finding { verdict, work: found.work + whole.work, ..whole };
        }
        if found.verdict.proof.is_some() && case.track.level != Level::Host {
            let (watch, asked_at) = case.track.asked;
            found.verdict.proof = None;
            if self.collectors.have_answered(watch, self.now) || self.now.ms_since(asked_at) >= ANSWER_MS {
                let known = self.known_traffic(case);
                found.shares = known.iter().map(|it| it.share).collect();
                found.verdict.proof = prove(&found.shares, case.floor, &limits, matched).proof;
                (found.known, found.work) = (Some(known), CLEARING * found.work);
            }
            found.waits = found.verdict.proof.is_none();
        }
        found
    }

    /// Renews a proof. The last seconds nearly always do, which matters when tens of thousands are unanswered.
    fn look_again(&self, case: Case<'_>) -> Finding {
        let (from, matched) =
            (case.floor.max(self.slice(self.now) - USUAL_REACH - SECOND), case.track.matched);
        if case.track.level == Level::Host {
            let (shares, read) = self.shares(case, from);
            let verdict = prove(&shares, from, &case.test.limits(case.row, case.target), matched);
            if verdict.proof.is_some() {
                return Finding { verdict, work: read + LOOK, shares, ..Finding::default() };
            }
        }
        self.look(case, matched, case.floor)
    }

    /// A target's own traffic, less that of the narrower targets that are on course to get a rule: the recent pieces, and
    /// the shares of the past.
    pub(super) fn cleared(
        &self,
        Case { target, row, test, floor, .. }: Case<'_>,
    ) -> (Vec<&Piece>, Vec<Share>) {
        let (mut pieces, mut past) = (Vec::<&Piece>::new(), Vec::new());
        self.tree.own((target, row, test), floor, |piece| pieces.push(piece), |share| past.push(*share));
        if target.prefix_len() < target.max_prefix_len() {
            let doubted: Vec<_> = pieces.extract_if(.., |piece| piece.share.tag.is_doubted()).collect();
            let visible = Visible::of(&pieces, &self.collectors);
            for level in [Level::Host, Level::Subnet] {
                let narrower = row.target(level, target.addr());
                if narrower.prefix_len() > target.prefix_len() {
                    remove_on_course(&mut pieces, narrower, &test.limits(row, narrower), &visible);
                }
            }
            pieces.extend(doubted);
        }
        (pieces, past)
    }

    fn crossing(
        &self,
        case: Case<'_>,
        shares: &[Share],
        proof: &Proof,
        matched: ClassSet,
        classes: ClassSet,
    ) -> Crossing {
        let second = &proof.second;
        let mut traffic = [Amount::default(); Class::ALL.len()];
        for share in shares.iter().filter(|share| !share.tag.is_doubted()) {
            traffic[share.tag.class() as usize] += share.within(second);
        }
        let traffic = Class::ALL.into_iter().zip(traffic.map(Amount::volume));
        let mut arrived = Slice::MIN;
        let note = |piece: &Piece| {
            arrived = arrived.max(if piece.share.first() < second.end { piece.arrived() } else { Slice::MIN })
        };
        self.tree.own((case.target, case.row, case.test), second.start, note, |_| {});
        let earlier = case.track.proved[case.test as usize].as_ref();
        Crossing {
            target: case.target,
            level: case.track.level,
            limit: proof.limit,
            plan: self.plan.version,
            built_in: case.test == Test::BuiltIn,
            span_end: self.time(second.end).min(self.now.max(self.time(second.start))),
            traffic: traffic.filter(|(_, volume)| *volume != Volume::ZERO).collect(),
            matched,
            classes,
            arrived_at: self.time(arrived + 1).min(self.now),
            detected_at: earlier.map_or(self.now, |proved| proved.crossing.detected_at),
        }
    }
}

//! Decides whether a target is flooded.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::chance::INNOCENT_LOAD;
use floodwall_model::{Class, ClassLimit, ClassSet, Crossing, Level, Row, Time, Volume};
use ipnet::IpNet;

use super::Detector;
use super::aside::{Aside, inside};
use super::choice::{Choice, Decision, Ground, Rest, choose};
use super::hearing::Hearing;
use super::log::HORIZON;
use super::matches::Unfitted;
use super::overlap::Overlap;
use super::proof::{Proof, Verdict, prove_with};
use super::repeat::without_heavy;
use super::series::{Age, Amount, Condensed, Piece, Share, Slice, extent, units};
use super::track::{Case, RuledOut, Test, WARM_LOAD, WARM_MS};
use crate::SECOND;

/// A judgement covers at least this much of the present, so that its headroom holds for late records too.
pub(super) const USUAL_REACH: Slice = 2 * SECOND;
/// A wide target waits this long at most for all collectors to answer its watch. Until they have, its hosts look lighter
/// than they are.
const ANSWER_MS: i64 = 1000;
/// A target is not judged again for a millisecond for each so many shares that were read, which keeps it under a fifth
/// of a core. That is within these bounds.
const SHARES_PER_MS: usize = 10_000;
/// A look that takes out the narrower targets costs this many times as much again.
const CLEARING: usize = 2;
/// What a look costs beside its shares, in shares.
const LOOK: usize = 300;
/// A target whose judgement reads more shares than this is watched only while its signs are warm.
pub(super) const DEAR: usize = 100_000;
const PAUSE_MS: [i64; 2] = [4, 250];
/// A replica that is behind waits this many times as long.
const PAUSES_BEHIND: i64 = 8;
/// A flood whose rule has yet to be chosen is judged again this soon, even if nothing comes.
pub(super) const WAITING_MS: i64 = 15;
/// A choice that may grow is made again this soon, or after an eighth of its age.
const CHOOSING_MS: i64 = 50;

/// What a look at a target found, and what it cost.
#[derive(Default)]
pub(super) struct Finding {
    pub(super) verdict: Verdict,
    /// The traffic that the verdict's proof rests on.
    pub(super) shares: Vec<Share>,
    pub(super) work: usize,
}

/// Where the longest span starts that can prove a crossing from `from` on, or in recent traffic. A span needs more than an
/// innocent load all through, so a sparse target's long past need not be gone through.
fn useful_from(shares: &[Share], from: Slice, limits: &[ClassLimit]) -> Slice {
    let sum = shares.iter().fold(Amount::default(), |sum, share| sum + share.amount());
    let load = limits.iter().map(|limit| sum.load(units(limit.limit))).fold(0.0, f64::max);
    let longest = ((load / INNOCENT_LOAD + 2.0) * f64::from(SECOND)).min(2.0 * f64::from(HORIZON));
    let recent = shares.iter().filter(|share| share.age == Age::Recent);
    recent.map(|share| share.interval().start).fold(from, Slice::min) - longest as Slice
}

impl Detector {
    /// Finds a target's crossings, and when it must next be judged.
    pub(super) fn judge(&self, hearing: &mut Hearing) {
        let (target, now) = (hearing.target, self.now);
        let Some(row) = self.plan.customers.row_around(target) else { return };
        if self.leaves(target) && hearing.track.proved.iter().all(Option::is_none) {
            return hearing.track.waits_since = Default::default();
        }
        if self.ration.is_on
            && let Some(due) = self.rests_until(self.case(hearing, row, Test::Chosen))
        {
            return hearing.again_by(due);
        }
        let (unjudged_from, is_quiet) = (hearing.track.unjudged_from, hearing.track.is_quiet);
        let present = self.slice(now);
        // Only a second that holds recent traffic can be a new crossing, however long a past there is.
        let recent_from = (unjudged_from < present - HORIZON).then(|| self.tree.recent_from(target));
        let unjudged_from = recent_from.map_or(unjudged_from, |first| first.unwrap_or(present));
        let from =
            (unjudged_from.min(self.slice(self.heard_until()) - USUAL_REACH) - SECOND).max(present - HORIZON);
        let (mut all, mut trigger) = (Verdict { shortfall: f64::MAX, ..Verdict::default() }, Test::Chosen);
        for test in Test::ALL {
            let applies = match test {
                Test::Chosen => true,
                Test::BuiltIn => {
                    hearing.track.proved[Test::Chosen as usize].is_none()
                        && row.limit(target) != row.chosen_limit(target)
                }
                Test::Spared => inside(&self.tree.spared, target).next().is_some(),
            };
            if !applies {
                (hearing.track.proved[test as usize], hearing.track.waits_since[test as usize]) =
                    (None, None);
                continue;
            }
            self.repeat(hearing, row, test);
            if hearing.forgets_past {
                return hearing.again_by(now);
            }
            let finding = self.prove_anew(hearing, row, test, from);
            hearing.work += finding.work;
            if hearing.overlap.is_some() {
                return hearing.again_by(now);
            }
            // Traffic that only raises an alert is looked at when that is repeated.
            if test == Test::Chosen || hearing.track.proved[test as usize].is_none() {
                trigger = if test == Test::Spared { trigger } else { test };
                all.join(&finding.verdict);
            }
        }
        let mut ignored = hearing.track.covered(trigger);
        if is_quiet {
            match self.returned(self.case(hearing, row, Test::Chosen), from) {
                Ok(crossing) => hearing.found.push(crossing),
                Err(highest) => (all.highest, all.shortfall, ignored) = (highest, 0.0, ClassSet::NONE),
            }
        }

        self.prove_coming_rows(hearing, row);

        let pause_ms = ((hearing.work / SHARES_PER_MS) as i64).clamp(PAUSE_MS[0], PAUSE_MS[1]);
        let pause_ms = if self.is_behind { PAUSES_BEHIND * pause_ms } else { pause_ms };
        let pause_ms = pause_ms.max(self.rest_ms(&hearing.track, hearing.work));
        let (is_warm, track) = (all.highest >= WARM_LOAD && hearing.work < DEAR, &mut hearing.track);
        if is_warm || !ignored.is_empty() {
            track.warm_until = track.warm_until.max(now.plus_ms(WARM_MS));
        }
        if is_quiet && !ignored.is_empty() {
            (track.is_quiet, track.loud_at) = (false, now);
        }
        track.settle(&all, &trigger.limits(row, target), ignored, from, [now, now.plus_ms(pause_ms)]);
        let open = Test::ALL.iter().filter_map(|test| track.choosing(*test, now));
        if let Some(at) = open.filter(|(choice, _)| choice.taken.may_grow()).map(|(_, at)| *at).max() {
            hearing.again_by(now.plus_ms(pause_ms.max(CHOOSING_MS).max(now.ms_since(at) / 8)));
        }
        if hearing.track.waits_since.iter().any(Option::is_some) {
            hearing.again_by(now.plus_ms(pause_ms.max(WAITING_MS)));
        }
    }

    pub(super) fn case<'a>(&self, hearing: &'a Hearing, row: &'a Row, test: Test) -> Case<'a> {
        let Hearing { target, ref track, .. } = *hearing;
        let if_hit = if test == Test::Spared { ClassSet::NONE } else { track.partly_ruled };
        let ruled_out = RuledOut { if_hit, ..RuledOut::default() };
        Case { target, row, test, track, floor: self.floor(target, row, test), ruled_out }
    }

    /// The case of what gets past the target's rule, and the classes that the rule matches whole.
    fn past_rule<'a>(&self, case: Case<'a>) -> (Case<'a>, ClassSet) {
        let (matched, fine) = (case.track.matched(case.test), self.tree.fine.get(&case.target));
        match fine
            .map(|(ruling, _)| ruling.whole & matched)
            .filter(|it| case.test == Test::Chosen && *it != matched)
        {
            Some(whole) => {
                (Case { ruled_out: RuledOut { unless_passing: matched, ..case.ruled_out }, ..case }, whole)
            }
            None => (case, matched),
        }
    }

    /// Sends a crossing if the traffic that is neither ruled nor proved already is a flood. Returns what is then left.
    fn prove_anew(&self, hearing: &mut Hearing, row: &Row, test: Test, from: Slice) -> Finding {
        let (case, target, now) = (self.case(hearing, row, test), hearing.target, self.now);
        let (covered, open) = (case.track.covered(test), case.track.choosing(test, now));
        let is_pending = case.track.proved[test as usize].is_some();
        let (passing, whole) = if is_pending { (case, covered) } else { self.past_rule(case) };
        let mut finding = self.look(passing, whole, from);
        let Verdict { proof, crossing: second, .. } = &finding.verdict;
        let is_due = |(choice, _): &&(Choice, Time)| {
            !covered.is_empty() && (second.is_some() || choice.taken.may_grow())
        };
        let (ground, onset, chosen_at) = match (proof, open.filter(is_due)) {
            (Some(proof), _) => (Ground::Proved(proof), proof.flood.start, now),
            (None, Some((choice, at))) => (Ground::Open(choice), choice.proof.flood.start, *at),
            (None, None) => {
                hearing.track.waits_since[test as usize] = None;
                return finding;
            }
        };
        finding.work *= if case.track.level == Level::Host { 1 } else { 1 + CLEARING };
        let proved_at = case.track.waits_since[test as usize].unwrap_or(now);
        let decision = match (self.has_all_sums(case) && !self.awaits_specimens(case), ground) {
            (true, Ground::Proved(_)) => choose(&self.gather(passing, whole, onset), ground),
            (true, Ground::Open(_)) => choose(&self.gather(case, covered, onset), ground),
            (false, _) => Decision::Wait,
        };
        let (choice, rest) = match decision {
            // However old a flood is, nothing is guessed while the collectors hold more of it.
            Decision::Match(choice, rest)
                if choice.taken.is_plain() || !self.has_only_excerpt(case.track) =>
            {
                (choice, rest)
            }
            _ => {
                hearing.track.waits_since[test as usize] = Some(proved_at);
                return finding;
            }
        };
        let classes = choice.taken.classes | covered.as_matched();
        let is_leak = proof.is_some() && whole != covered && classes == covered.as_matched();
        let end = if proof.is_some() { choice.proof.flood.end } else { self.slice(now) + 1 };
        let proved = if proof.is_some() { choice.taken.classes } else { ClassSet::NONE };
        let unfitted =
            Unfitted { span: choice.onset..end, is_leak, proved, worth: choice.proof.worth as f32 };
        let is_news = classes != covered.as_matched() || is_leak;
        if is_news {
            let mut pieces = Vec::new();
            self.tree.own((target, row, test), case.floor..Slice::MAX, |it| pieces.push(it), |_, _| {});
            if let Some(overlap) = Overlap::among(pieces, &self.tree, now) {
                (hearing.overlap, hearing.track.waits_since[test as usize]) = (Some(overlap), None);
                return finding;
            }
        }
        let crossing = is_news.then(|| {
            let shares = rest.as_ref().map_or(&finding.shares, |rest| &rest.shares);
            let crossing = self.crossing(case, shares, &choice.proof, covered, classes);
            // Floods on narrower targets may have lifted a wide one before its own began.
            let crossed_by = rest.as_ref().filter(|_| proved_at < now).and_then(Rest::crossed_by);
            let proved_at = crossed_by.map_or(proved_at, |slice| self.time(slice).max(proved_at));
            Crossing { detected_at: crossing.detected_at.min(proved_at), ..crossing }
        });
        let track = &mut hearing.track;
        (track.choices[test as usize], track.waits_since[test as usize]) =
            (Some(Box::new((choice, chosen_at))), None);
        let Some(crossing) = crossing else { return finding };
        if test == Test::Chosen {
            track.unfitted = Some(unfitted);
        }
        hearing.found.push(crossing.clone());
        self.keep_proof(hearing, test, crossing);
        let from = from.max(self.floor(target, row, test));
        Finding {
            verdict: prove_with(
                self.effort(&hearing.track),
                &finding.shares,
                from,
                &test.limits(row, target),
                classes,
            ),
            ..finding
        }
    }

    /// Whether a wide target's sums have come from all the collectors that can be waited for.
    pub(super) fn has_all_sums(&self, Case { track, .. }: Case<'_>) -> bool {
        let (watch, asked_at) = track.asked;
        track.level == Level::Host
            || self.collectors.have_answered(watch, self.heard_until())
            // A rationed replica cannot afford to judge it again when the stragglers' sums come.
            || (!self.ration.is_on && self.collectors.has_only_stragglers(watch, self.heard_until()))
            || self.heard_until().ms_since(asked_at) >= ANSWER_MS
    }

    /// The crossing of a ruled target's whole traffic, or else the load of its busiest second. It holds the rule. Only if
    /// it beats chance does it name classes, with which it starts the next rule should this one have just ended.
    fn returned(&self, case: Case<'_>, from: Slice) -> Result<Crossing, f64> {
        let (shares, _) = self.shares(Case { ruled_out: RuledOut::default(), ..case }, from);
        let Case { target, row, .. } = case;
        let verdict = prove_with(
            self.effort(case.track),
            &shares,
            from.max(case.floor),
            &case.test.limits(row, target),
            ClassSet::NONE,
        );
        let matched = case.track.matched;
        match (verdict.proof, verdict.crossing) {
            (Some(proof), _) => Ok(self.crossing(case, &shares, &proof, matched, matched)),
            (None, Some(second)) => Ok(self.crossing(case, &shares, &second, matched, ClassSet::NONE)),
            (None, None) => Err(verdict.highest),
        }
    }

    /// A target's own traffic, and how many shares were read for it.
    fn shares(&self, case: Case<'_>, from: Slice) -> (Vec<Share>, usize) {
        let (mut recent, mut past) = (Condensed::default(), Condensed::default());
        let own = (case.target, case.row, case.test);
        let add = |sums: &mut Condensed<()>, share: &Share| {
            if !case.ruled_out.holds(share.tag) {
                sums.add((), share);
            }
        };
        self.tree.own(
            own,
            from..Slice::MAX,
            |piece| add(&mut recent, &piece.share),
            |_, share| add(&mut past, share),
        );
        let read = recent.count + past.count;
        (past.into_shares().chain(recent.into_shares()).map(|((), share)| share).collect(), read)
    }

    /// Judges what a rule for `matched` leaves of a target's own traffic. Crossings before `from` may be overlooked.
    fn look(&self, case: Case<'_>, matched: ClassSet, from: Slice) -> Finding {
        // Most of a storm's victims have only just been watched, and would be read twice for nothing.
        let log = &self.tree.nodes[&case.target].log;
        let is_short = case.track.level == Level::Host
            && log.recent().len() <= 2 * LOOK
            && !self.tree.has_past(case.target, case.row, case.floor);
        let from = if is_short { case.floor } else { from.max(case.floor) };
        let limits = case.test.limits(case.row, case.target);
        let try_on = |(shares, read): (Vec<Share>, usize), from: Slice| Finding {
            verdict: prove_with(self.effort(case.track), &shares, from, &limits, matched),
            work: read + extent(&shares, from).len() + LOOK,
            shares,
        };
        let mut found = try_on(self.shares(case, from), from);
        if (found.verdict.crossing.is_some() || found.verdict.is_unsure) && from > case.floor {
            let all = self.shares(case, case.floor);
            let useful_from = useful_from(&all.0, from, &limits).max(case.floor);
            let whole = try_on(all, useful_from);
            let verdict = Verdict { highest: found.verdict.highest, ..whole.verdict };
            found = Finding { verdict, work: found.work + whole.work, ..whole };
        }
        let is_wide = case.track.level != Level::Host;
        found.verdict.proof.take_if(|proof| is_wide && self.is_for_another_shard(case.target, &proof.flood));
        found
    }

    /// The same without the narrower targets that are on course, for a flood whose width has been chosen.
    pub(super) fn look_at_rest(&self, case: Case<'_>, matched: ClassSet) -> Finding {
        let mut found = self.look(case, matched, case.floor);
        if let Some(whole) = found.verdict.proof.take_if(|_| case.track.level != Level::Host) {
            found.work *= 1 + CLEARING;
            if let Some(rest) = self.gather(case, matched, whole.flood.start).arrived_rest() {
                (found.shares, found.verdict.proof) = (rest.shares, Some(rest.proof));
            }
        }
        found
    }

    /// Renews a proof. The last seconds nearly always do, which matters when tens of thousands are unanswered.
    pub(super) fn look_again(&self, case: Case<'_>) -> Finding {
        let (case, matched) = self.past_rule(case);
        let from = case.floor.max(self.slice(self.now) - USUAL_REACH - SECOND);
        if case.track.level == Level::Host {
            let (shares, read) = self.shares(case, from);
            let verdict = prove_with(
                self.effort(case.track),
                &shares,
                from,
                &case.test.limits(case.row, case.target),
                matched,
            );
            if verdict.proof.is_some() {
                return Finding { verdict, work: read + LOOK, shares };
            }
        } else {
            let flood = without_heavy(self.gather(Case { floor: from, ..case }, matched, from));
            if let Some(Rest { shares, proof, .. }) = flood.arrived_rest() {
                let work = (1 + CLEARING) * flood.traffic.pieces.len() + LOOK;
                return Finding {
                    verdict: Verdict { proof: Some(proof), ..Verdict::default() },
                    work,
                    shares,
                };
            }
        }
        self.look_at_rest(case, matched)
    }

    /// The never-block range inside a target that gets the most packets in a span. A flood on such ranges is reported
    /// under its name, for which no rule is allowed.
    fn busiest_spared(&self, case: Case<'_>, span: &Range<Slice>) -> IpNet {
        let ranges: Aside = inside(&self.tree.spared, case.target).collect();
        let mut packets: BTreeMap<_, _> =
            inside(&self.tree.spared, case.target).map(|(it, _)| (it, 0)).collect();
        let add = |piece: &Piece| {
            if let Some((range, _)) = ranges.around(piece.host.into()).last() {
                *packets.entry(range).or_default() += piece.share.within(span).volume().packets;
            }
        };
        self.tree.own((case.target, case.row, case.test), span.start..Slice::MAX, add, |_, _| {});
        let ranges = packets.into_iter().map(|(range, packets)| {
            let was_named =
                case.track.proved[case.test as usize].as_ref().is_some_and(|it| it.crossing.target == range);
            (was_named && packets > 0, packets, range)
        });
        ranges.max().expect("the test applies only around a range").2
    }

    pub(super) fn crossing(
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
        self.tree.own((case.target, case.row, case.test), second.start..Slice::MAX, note, |_, _| {});
        let earlier = case.track.proved[case.test as usize].as_ref();
        Crossing {
            target: if case.test == Test::Spared { self.busiest_spared(case, second) } else { case.target },
            level: case.track.level,
            limit: proof.limit,
            plan: self.plan.version,
            built_in: case.test != Test::Chosen,
            stopped_by: None,
            span_end: self.time(second.end).min(self.now.max(self.time(second.start))),
            traffic: traffic.filter(|(_, volume)| *volume != Volume::ZERO).collect(),
            matched,
            classes,
            arrived_at: self.time(arrived + 1).min(self.now),
            detected_at: earlier.map_or(self.now, |proved| proved.crossing.detected_at),
            fingerprint: None,
        }
    }
}

//! Decides whether a target is flooded.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Class, ClassSet, Crossing, Level, Row, Time, Volume};
use ipnet::IpNet;

use super::Detector;
use super::aside::{Aside, inside};
use super::classes::Known;
use super::deadline::is_overdue;
use super::log::HORIZON;
use super::narrower::{PROOF_MS, Traffic};
use super::proof::{Proof, Verdict, is_left, prove};
use super::series::{Amount, Condensed, Piece, Share, Slice, extent, units};
use super::track::{Case, Test, WARM_LOAD, WARM_MS};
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
const DEAR: usize = 100_000;
const PAUSE_MS: [i64; 2] = [4, 250];
/// A replica that is behind waits this many times as long.
const PAUSES_BEHIND: i64 = 8;
/// A wide target that waits for narrower ones is judged again this soon, even if nothing comes.
const WAITING_MS: i64 = 15;
/// The same for a target whose choice of classes is unsettled.
const CHOOSING_MS: i64 = 50;
/// A wide flood waits at least this long for what may yet come of its hosts' traffic, however long it took to prove.
const LEAST_WAIT_MS: i64 = 700;
/// When that wait is over, it is judged on what arrived at least this long ago, so that a flood which has just begun on
/// one more host is not taken for a part of it.
const SETTLED_SECONDS: f64 = 0.5;
/// What narrower floods leave is blocked without a wait if it has this load, or this part of all traffic in its time.
/// Less may be only those of them that have had the worst luck.
const PLAIN_REST: (f64, f64) = (2.0, 0.5);

/// Which of a wide target's narrower ones are taken to be on course.
#[derive(Clone, Copy)]
pub(super) enum Width<'a> {
    /// Those that may be, with what late routers and silent collectors have of a flood in these slices.
    Expected(&'a Range<Slice>),
    /// Those that are, by what has arrived.
    Arrived {
        /// The newest traffic is left out.
        is_settled: bool,
    },
    /// None but those that are flooded.
    Proved,
}

/// What a look at a target found, and what it cost.
#[derive(Default)]
pub(super) struct Finding {
    pub(super) verdict: Verdict,
    /// The traffic that the verdict's proof rests on.
    pub(super) shares: Vec<Share>,
    /// The same with what is known of its past, for a wide target.
    pub(super) known: Option<Vec<Known>>,
    /// A wide target is proved flooded, but narrower ones may yet explain that.
    waits: bool,
    /// Only traffic that has yet to arrive could, and it is waited for until then.
    waits_until: Option<Time>,
    /// It has no time left for any wait.
    pub(super) is_overdue: bool,
    pub(super) work: usize,
}

impl Finding {
    /// Whether the flood that is proved is more than the fringe of narrower ones in the `whole` of a target's traffic.
    fn is_plain_part_of(&self, whole: &[Share], matched: ClassSet) -> bool {
        self.verdict.proof.as_ref().is_some_and(|Proof { limit, load, flood, .. }| {
            let in_flood = |shares: &[Share]| {
                let left = shares.iter().filter(|share| is_left(share, limit, matched));
                left.fold(Amount::default(), |sum, share| sum + share.within(flood)).load(units(limit.limit))
            };
            *load >= PLAIN_REST.0 || in_flood(&self.shares) >= PLAIN_REST.1 * in_flood(whole)
        })
    }
}

impl Detector {
    /// Adds any crossings to `found`, and puts the target back on the agenda if it needs that. Returns the work done.
    pub(super) fn judge(&mut self, target: IpNet, found: &mut Vec<Crossing>) -> usize {
        let (plan, now) = (self.plan.clone(), self.now);
        let Some(row) = plan.customers.row_around(target) else { return 0 };
        let Some(track) = self.tree.track(target) else { return 0 };
        let (unjudged_from, is_quiet) = (track.unjudged_from, track.is_quiet);
        let present = self.slice(now);
        let from = (unjudged_from.min(present - USUAL_REACH) - SECOND).max(present - HORIZON);
        let mut all =
            Finding { verdict: Verdict { shortfall: f64::MAX, ..Verdict::default() }, ..Finding::default() };
        let mut trigger = Test::Chosen;
        for test in Test::ALL {
            let is_proved = |this: &mut Self, test: Test| {
                this.tree.track(target).is_some_and(|it| it.proved[test as usize].is_some())
            };
            let applies = match test {
                Test::Chosen => true,
                Test::BuiltIn => {
                    !is_proved(self, Test::Chosen) && row.limit(target) != row.chosen_limit(target)
                }
                Test::Spared => inside(&self.tree.spared, target).next().is_some(),
            };
            if !applies {
                self.tree.track(target).into_iter().for_each(|track| track.proved[test as usize] = None);
                continue;
            }
            all.work += self.repeat(target, row, test, found);
            let finding = self.prove_anew(target, row, test, from, found);
            all.work += finding.work;
            // Traffic that only raises an alert is looked at when that is repeated.
            if test == Test::Chosen || !is_proved(self, test) {
                trigger = if test == Test::Spared { trigger } else { test };
                all.waits |= finding.waits;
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

        all.work += self.prove_coming_rows(target, row, found);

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
        if Test::ALL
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

    pub(super) fn case<'a>(&'a self, target: IpNet, row: &'a Row, test: Test) -> Case<'a> {
        let track = self.tree.nodes[&target].track.as_ref().expect("only tracked targets are judged");
        Case { target, row, test, track, floor: self.floor(target, row, test) }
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
        let Some(choice) = self.choose(case, covered, &mut finding) else {
            let track = self.tree.track(target).expect("it is tracked");
            track.choices[test as usize].take_if(|it| it.waits);
            track.waits_until[test as usize] = finding.waits_until;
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
        track.waits_until[test as usize] = None;
        found.push(crossing.clone());
        self.keep_proof(target, test, crossing);
        let left = self.look(self.case(target, row, test), classes, from);
        Finding { work: finding.work + left.work, ..left }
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
        let (mut recent, mut past) = (Condensed::default(), Condensed::default());
        let own = (case.target, case.row, case.test);
        self.tree.own(own, from, |piece| recent.add((), &piece.share), |_, share| past.add((), share));
        let read = recent.count + past.count;
        (past.into_shares().chain(recent.into_shares()).map(|((), share)| share).collect(), read)
    }

    /// Judges what a rule for `matched` leaves of a target's own traffic. Crossings before `from` may be overlooked.
    pub(super) fn look(&self, case: Case<'_>, matched: ClassSet, from: Slice) -> Finding {
        let (limits, from) = (case.test.limits(case.row, case.target), from.max(case.floor));
        let try_on = |(shares, read): (Vec<Share>, usize), from: Slice| Finding {
            verdict: prove(&shares, from, &limits, matched),
            work: read + extent(&shares, from).len() + LOOK,
            shares,
            ..Finding::default()
        };
        let mut found = try_on(self.shares(case, from), from);
        if (found.verdict.crossing.is_some() || found.verdict.is_unsure) && from > case.floor {
            let whole = try_on(self.shares(case, case.floor), case.floor);
            let verdict = Verdict { highest: found.verdict.highest, ..whole.verdict };
            found = Finding { verdict, work: found.work + whole.work, ..whole };
        }
        if let Some(proof) = found.verdict.proof.take_if(|_| case.track.level != Level::Host) {
            if self.is_for_another_shard(case.target, &proof.flood) {
                return found;
            }
            let (watch, asked_at) = case.track.asked;
            if self.collectors.have_answered(watch, self.now) || self.now.ms_since(asked_at) >= ANSWER_MS {
                self.choose_width(case, matched, &proof.flood, &mut found);
            }
            found.waits = found.verdict.proof.is_none();
        }
        found
    }

    /// Proves a wide target's `flood` again without its narrower targets. If only what may yet come could explain it, that
    /// is waited for, and then what has arrived decides.
    fn choose_width(&self, case: Case<'_>, matched: ClassSet, flood: &Range<Slice>, found: &mut Finding) {
        let (limits, work) = (case.test.limits(case.row, case.target), found.work);
        let is_proved = |width: Width<'_>, found: &mut Finding| {
            let known = self.known_traffic(case, width);
            found.shares = known.iter().map(|it| it.placed).collect();
            found.verdict.proof = prove(&found.shares, case.floor, &limits, matched).proof;
            (found.known, found.work) = (Some(known), found.work + CLEARING * work);
            found.verdict.proof.is_some()
        };
        let whole = std::mem::take(&mut found.shares);
        if !self.may_be_first_scan(case, &whole, flood)
            && is_proved(Width::Expected(flood), found)
            && found.is_plain_part_of(&whole, matched)
        {
            return;
        }
        found.work += CLEARING * work;
        let unproved = self.cleared(case, Width::Proved).pieces;
        let of_host = case.test.limits(case.row, case.target.addr().into());
        if is_overdue(
            [&unproved, &self.slowly_proved(case.target)],
            [&limits[0], &of_host[0]],
            matched,
            self.slice(self.now),
        ) {
            found.is_overdue = is_proved(Width::Proved, found);
            return;
        }
        if !is_proved(Width::Arrived { is_settled: false }, found) {
            return;
        }
        let deadline = || self.now.plus_ms((PROOF_MS - self.arriving_for(case, flood)).max(LEAST_WAIT_MS));
        let until = case.track.waits_until[case.test as usize].unwrap_or_else(deadline);
        // Hosts that have lost evidence to a break get their time anew, but not at each of many breaks.
        let anew = self.collectors.whole_from.min(until).plus_ms(PROOF_MS);
        let is_renewal = case.track.covered(case.test) != matched;
        if !is_renewal
            && (self.now < until.max(anew) || !is_proved(Width::Arrived { is_settled: true }, found))
        {
            (found.verdict.proof, found.known, found.waits_until) = (None, None, Some(until));
        }
    }

    /// Renews a proof. The last seconds nearly always do, which matters when tens of thousands are unanswered.
    pub(super) fn look_again(&self, case: Case<'_>) -> Finding {
        let (from, matched) =
            (case.floor.max(self.slice(self.now) - USUAL_REACH - SECOND), case.track.matched(case.test));
        if case.track.level == Level::Host {
            let (shares, read) = self.shares(case, from);
            let verdict = prove(&shares, from, &case.test.limits(case.row, case.target), matched);
            if verdict.proof.is_some() {
                return Finding { verdict, work: read + LOOK, shares, ..Finding::default() };
            }
        }
        self.look(case, matched, case.floor)
    }

    /// A target's own traffic, less that of the narrower targets that are flooded or on course to get a rule.
    pub(super) fn cleared(&self, case: Case<'_>, width: Width<'_>) -> Traffic<'_> {
        let (Case { target, row, test, floor, .. }, mut traffic) = (case, Traffic::default());
        let Traffic { pieces, past } = &mut traffic;
        self.tree.own(
            (target, row, test),
            floor,
            |piece| pieces.push(piece),
            |to, share| past.push((to, share)),
        );
        if target.prefix_len() < target.max_prefix_len() {
            let mut doubted: Vec<_> = pieces.extract_if(.., |piece| piece.share.tag.is_doubted()).collect();
            let visible = match width {
                Width::Expected(flood) => Some(self.expected(case, pieces, flood)),
                Width::Arrived { .. } => Some(self.arrived()),
                Width::Proved => None,
            };
            // Doubted traffic proves nothing, but it may be the rest of a narrower flood.
            if matches!(width, Width::Expected(_)) {
                pieces.append(&mut doubted);
            }
            for level in [Level::Host, Level::Subnet] {
                let narrower = row.target(level, target.addr());
                if narrower.prefix_len() > target.prefix_len() {
                    traffic.remove_narrower(narrower, &test.limits(row, narrower), visible.as_ref());
                }
            }
            if let (Width::Arrived { is_settled: true }, Some(visible)) = (width, visible) {
                traffic.pieces.retain(|piece| visible.age(piece) >= SETTLED_SECONDS);
            }
            traffic.pieces.extend(doubted);
        }
        traffic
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
        self.tree.own((case.target, case.row, case.test), span.start, add, |_, _| {});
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
        self.tree.own((case.target, case.row, case.test), second.start, note, |_, _| {});
        let earlier = case.track.proved[case.test as usize].as_ref();
        Crossing {
            target: if case.test == Test::Spared { self.busiest_spared(case, second) } else { case.target },
            level: case.track.level,
            limit: proof.limit,
            plan: self.plan.version,
            built_in: case.test != Test::Chosen,
            span_end: self.time(second.end).min(self.now.max(self.time(second.start))),
            traffic: traffic.filter(|(_, volume)| *volume != Volume::ZERO).collect(),
            matched,
            classes,
            arrived_at: self.time(arrived + 1).min(self.now),
            detected_at: earlier.map_or(self.now, |proved| proved.crossing.detected_at),
        }
    }
}

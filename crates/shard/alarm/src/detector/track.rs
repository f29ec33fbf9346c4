//! A watched target: what has been proved of it, and when it needs to be judged again.
//!
//! Judging reads the logs, which is too dear for each piece. So a judgement leaves a *headroom*, the load that may come
//! before any second can be over the limit, and a bucket that overflows before any span can beat chance. These decide only
//! when to look. Every verdict comes from the logs alone.

use floodwall_model::{Class, ClassLimit, ClassSet, Crossing, Level, Limit, Row, Time, chance};
use floodwall_wire::alarm::Tag;
use ipnet::IpNet;

use super::agenda::USUAL_COST;
use super::bucket::{Bucket, Shape};
use super::choice::Choice;
use super::excerpts::Excerpt;
use super::log::HORIZON;
use super::matches::Unfitted;
use super::proof::Verdict;
use super::series::{Share, Slice};
use crate::SECOND;
use crate::scale::Scale;

/// How long a watch lasts after the target's signs were last warm, and after a second of its sums was at [`WARM_LOAD`].
pub(super) const TRIAL_MS: i64 = 1500;
pub(super) const WARM_MS: i64 = 16_000;
pub(super) const WARM_LOAD: f64 = 0.8;

/// A proof comes from a flood's first samples, which show too little of it. So the choice of its classes stays open for
/// this long.
const OPEN_MS: i64 = 8000;

/// A flow that has this much of a second at the limit keeps its target watched until its next record is due.
const HEAVY_FLOW: f32 = 0.2;
/// Once the headroom is used up, the target is judged within this time even if its bucket does not overflow.
const PATIENCE_MS: i64 = 500;

/// Steady traffic under the limit does not fill this, even as totals, and a lasting flood does.
const LOUD: Shape = Shape::new(0.9, 0.7);

/// A target surges while it has had so many seconds' worth more than its limit allows. No more than twice that is remembered.
const SURGE: f32 = 1.5;
/// A flood may lie in a backfill, so a target is not calm for this long after one.
const NEW_MS: i64 = 2000;

/// Which of a row's limits are applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Test {
    /// Those that somebody chose. They may block.
    Chosen,
    /// The built-in ones too, which only raise an alert.
    BuiltIn,
    /// The same, on what goes to the never-block ranges inside the target. The other tests leave that out.
    Spared,
}

impl Test {
    pub(super) const ALL: [Self; 3] = [Self::Chosen, Self::BuiltIn, Self::Spared];

    /// The limit on all of a target's traffic, and then any on a host's classes.
    pub(super) fn limits(self, row: &Row, target: IpNet) -> Vec<ClassLimit> {
        let limit = if self == Self::Chosen { row.chosen_limit(target) } else { row.limit(target) };
        let by_class = row.limits.by_class.iter().filter(|_| target.prefix_len() == target.max_prefix_len());
        [ClassLimit { classes: ClassSet::ALL, limit }].into_iter().chain(by_class.copied()).collect()
    }
}

/// A crossing that no rule has answered.
#[derive(Clone)]
pub(super) struct Proved {
    pub(super) crossing: Crossing,
    pub(super) repeat_at: Time,
    pub(super) repeats: u32,
    /// A rule has since come inside its target, so it is sent again only if it can be proved again.
    pub(super) is_overtaken: bool,
    /// The highest load that each class has had in it.
    pub(super) peaks: [f64; Class::ALL.len()],
}

#[derive(Clone)]
pub(super) struct Track {
    pub(super) level: Level,
    /// What its rule matches.
    pub(super) matched: ClassSet,
    /// By [`Test`].
    pub(super) proved: [Option<Box<Proved>>; 3],
    /// The choice of its last flood's classes, and when that was first made, by [`Test`].
    pub(super) choices: [Option<Box<(Choice, Time)>>; 3],
    /// By [`Test`]: when a flood was first proved whose rule has yet to be chosen.
    pub(super) waits_since: [Option<Time>; 3],
    pub(super) unfitted: Option<Unfitted>,
    /// The classes of which an operator's matches hit a part.
    pub(super) partly_ruled: ClassSet,
    /// It has a rule, and its traffic has been under the limit since it was last known to be over.
    pub(super) is_quiet: bool,
    /// Overflows while the traffic arrives at a rate near the limit or over it.
    loudness: Bucket,
    pub(super) loud_at: Time,

    /// The number of the watch that asked for it, and when.
    pub(super) asked: (u32, Time),
    /// Its sums have been asked for from this time on.
    pub(super) since: Time,
    /// Set if they began with one.
    pub(super) excerpt: Option<Excerpt>,
    /// When the last of its backfill came.
    pub(super) filled_at: Time,
    pub(super) warm_until: Time,

    scale: Scale,
    /// The classes that use up no headroom.
    ignored: ClassSet,
    headroom: f32,
    excess: (Bucket, Shape),
    /// The headroom holds for the spans from here on.
    judged_from: Slice,
    /// No piece that has yet to be judged starts before this.
    pub(super) unjudged_from: Slice,
    judged_at: Time,
    pub(super) not_before: Time,
    /// When it is on the agenda for.
    pub(super) due: Option<Time>,
    /// What its next judgement may be expected to cost.
    pub(super) cost: usize,
    /// Its present one has fewer tests.
    pub(super) is_hurried: bool,
    /// By how many seconds' worth its arrivals were ahead of its limit, and when.
    surplus: (f32, Time),
    pub(super) away: Option<Box<Away>>,
}

/// What has happened to a track since its [dossier](super::dossier) was made.
#[derive(Clone, Default)]
pub(super) struct Away {
    pub(super) since: Time,
    pub(super) was_quiet: bool,
    /// The arguments of each call to [`Track::add`].
    pub(super) added: Vec<(Share, bool, Time)>,
    /// It has fallen due for another reason.
    pub(super) is_due: bool,
}

impl Track {
    pub(super) fn new(level: Level, matched: ClassSet, scale: Scale, watch: u32, now: Time) -> Self {
        Self {
            level,
            matched,
            proved: Default::default(),
            choices: Default::default(),
            waits_since: Default::default(),
            unfitted: None,
            partly_ruled: ClassSet::NONE,
            is_quiet: !matched.is_empty(),
            loudness: Bucket::empty(now),
            loud_at: now,
            asked: (watch, now),
            since: Time(i64::MAX),
            excerpt: None,
            filled_at: now,
            warm_until: now.plus_ms(TRIAL_MS),
            scale,
            ignored: ClassSet::NONE,
            headroom: 0.0,
            excess: Default::default(),
            judged_from: Slice::MAX,
            unjudged_from: Slice::MIN / 2,
            judged_at: now,
            not_before: now,
            due: None,
            cost: 0,
            is_hurried: false,
            surplus: (0.0, now),
            away: None,
        }
    }

    /// What stays in its place while it is judged on another thread.
    pub(super) fn stand_in(&self, now: Time) -> Self {
        Self {
            away: Some(Box::new(Away { since: now, was_quiet: self.is_quiet, ..Away::default() })),
            ..self.clone()
        }
    }

    /// Takes over what has been asked of the collectors for its stand-in.
    pub(super) fn follow(&mut self, stand_in: &Self) {
        (self.asked, self.since) = (stand_in.asked, stand_in.since);
        self.warm_until = self.warm_until.max(stand_in.warm_until);
    }

    /// A cheap judgement may lie between two dear ones, and a hurried one says little of a full one.
    pub(super) fn note_cost(&mut self, cost: usize) {
        self.cost = cost.max(if std::mem::take(&mut self.is_hurried) { self.cost } else { self.cost / 2 });
    }

    #[inline]
    fn surplus(&self, now: Time) -> f32 {
        (self.surplus.0 - now.ms_since(self.surplus.1) as f32 * 1e-3).max(0.0)
    }

    /// Whether nothing points to a flood: it has been watched for a while, and its traffic has not run far ahead of its limit.
    pub(super) fn is_calm(&self, now: Time) -> bool {
        now.ms_since(self.filled_at) >= NEW_MS
            && self.surplus(now) < SURGE
            && self.waits_since.iter().all(Option::is_none)
    }

    /// The classes of its traffic that its rule or its proofs answer for, and that wider targets therefore need not.
    pub(super) fn explained(&self, test: Test) -> ClassSet {
        self.unanswered(test) | self.matched
    }

    /// The same for the proofs that no rule has answered yet.
    pub(super) fn unanswered(&self, test: Test) -> ClassSet {
        let tests = Test::ALL
            .into_iter()
            .filter(|other| *other == Test::Chosen || *other == test || test == Test::Spared);
        let proofs = tests.filter_map(|test| self.proved[test as usize].as_ref());
        proofs.fold(ClassSet::NONE, |all, proved| all | proved.crossing.classes)
    }

    /// What its rule matches of the traffic that a test is applied to.
    pub(super) fn matched(&self, test: Test) -> ClassSet {
        if test == Test::Spared { ClassSet::NONE } else { self.matched }
    }

    /// What its rule matches, or will once it has answered the crossing that was sent.
    #[inline]
    pub(super) fn covered(&self, test: Test) -> ClassSet {
        self.proved[test as usize].as_ref().map_or(self.matched(test), |proved| proved.crossing.classes)
    }

    /// The choice of its last flood's classes, while that is open.
    pub(super) fn choosing(&self, test: Test, now: Time) -> Option<&(Choice, Time)> {
        self.choices[test as usize].as_deref().filter(|(_, at)| now.ms_since(*at) <= OPEN_MS)
    }

    /// Notes a new piece. Returns when the target must be judged, if it must.
    #[inline]
    pub(super) fn add(&mut self, share: &Share, is_backfill: bool, now: Time) -> Option<Time> {
        if let Some(away) = &mut self.away {
            away.added.push((*share, is_backfill, now));
            return None;
        }
        let load = self.scale.load(share.tag.class(), share.sums);
        if Slice::from(share.length) > 2 * SECOND && load >= HEAVY_FLOW {
            let next_record_ms = i64::from(Slice::from(share.length).min(HORIZON) / SECOND) * 1000;
            self.warm_until = self.warm_until.max(now.plus_ms(WARM_MS + next_record_ms));
        }
        if is_backfill {
            (self.filled_at, self.warm_until) = (now, self.warm_until.max(now.plus_ms(TRIAL_MS)));
        }
        if self.loudness.pour(load, LOUD, now) {
            self.loud_at = now;
        }
        let ruled_out = RuledOut { unless_passing: self.ignored, if_hit: self.partly_ruled };
        if share.tag.is_doubted() || ruled_out.holds(share.tag) {
            return None;
        }
        self.unjudged_from = self.unjudged_from.min(share.first());
        self.headroom -= load * share.part_in_a_second();
        if self.excess.0.pour(load, self.excess.1, now) || share.first() - SECOND < self.judged_from {
            self.judged_at = Time(i64::MIN);
        }
        let before = self.surplus(now);
        if !is_backfill {
            self.surplus = ((before + load * share.part_in_a_second()).min(2.0 * SURGE), now);
        }
        if (before..self.surplus.0).contains(&SURGE)
            && let Some(due) = self.due.filter(|due| *due < now && self.cost >= USUAL_COST)
        {
            // It may be waiting among the calm ones. A sooner time gives it a new place.
            return Some(due.plus_ms(-1));
        }
        let must = self.headroom < 0.0 || share.first() - SECOND < self.judged_from;
        must.then(|| self.judged_at.plus_ms(PATIENCE_MS).max(self.not_before))
    }

    /// Takes the outcome of a judgement of the spans from `from` on, which left out `ignored`.
    pub(super) fn settle(
        &mut self,
        verdict: &Verdict,
        limits: &[ClassLimit],
        ignored: ClassSet,
        from: Slice,
        times: [Time; 2],
    ) {
        let [now, not_before] = times;
        (self.scale, self.ignored) = (Scale::new(limits[0].limit, &limits[1..]), ignored);
        // A crossing that is over and done with leaves none, but the bucket still spares most looks.
        self.headroom = (1.0 - verdict.highest) as f32;
        self.excess =
            (Bucket::empty(now), Shape::new(chance::INNOCENT_LOAD as f32, verdict.shortfall.min(1.0) as f32));
        // Where there is no limit, no traffic is worth a look, however old.
        let from = if limits.iter().all(|it| it.limit == Limit::NONE) { Slice::MIN } else { from };
        (self.judged_from, self.judged_at, self.not_before) = (from, now, not_before);
        self.unjudged_from = verdict.crossed_from.unwrap_or(Slice::MAX);
    }
}

/// One target under one test.
#[derive(Clone, Copy)]
pub(super) struct Case<'a> {
    pub(super) target: IpNet,
    pub(super) row: &'a Row,
    pub(super) test: Test,
    pub(super) track: &'a Track,
    /// Traffic before this is no evidence.
    pub(super) floor: Slice,
    pub(super) ruled_out: RuledOut,
}

/// The traffic that a rule's finer matches take out of its target's evidence.
#[derive(Clone, Copy, Default)]
pub(super) struct RuledOut {
    /// These classes have been proved a flood, so only what surely gets past the matches is another.
    pub(super) unless_passing: ClassSet,
    /// These have not, so all counts that an operator's matches do not surely hit.
    pub(super) if_hit: ClassSet,
}

impl RuledOut {
    #[inline]
    pub(super) fn holds(self, tag: Tag) -> bool {
        tag.is_answered_by(self.unless_passing) || (tag.is_hit() && self.if_hit.contains(tag.class()))
    }
}

//! One rule's run of quiet seconds.
//!
//! Traffic that was really seen or dropped over the limit is final, and restarts the count. A second that is only in doubt
//! may still become quiet, when what it lacked arrives.
//!
//! A counter for a whole target cannot tell a flood over the limit on one class from the usual traffic of another. Once
//! that has been the only doubt for a whole hold, the rule is *sifted*: it goes on matching only the doubted classes. Its
//! counters then settle the matter, and no flood has been let through to find out.
//!
//! Other doubt lasts for as long as the filter stands: an edge cannot count its drops, or counts them together with innocent
//! traffic. Such seconds run a separate, longer hold, after which the filter is lifted to look. The rule stays in force
//! meanwhile. The first proof puts its filter back, and only quiet seconds end it.

use std::ops::Range;
use std::time::Duration;

use floodwall_account::{Account, DUE_SECONDS, KEPT_SECONDS, Terms, Verdict};
use floodwall_model::{ClassSet, Epoch, Instant, Limit, Mitigation, RuleId, Volume};
use ipnet::IpNet;
use rangemap::RangeSet;

use super::{Held, misses};
use crate::ledger::HOLD_SECONDS;
use crate::spans::LongSpans;
use crate::{Context, Rule, escalation, expiry};

/// The long hold is this many times a rule's hold. It doubles with each look, up to the longest.
const LONG_HOLD_FACTOR: u32 = 30;
const LONGEST_HOLD_SECONDS: u32 = 4 * 3600;
/// A lifted filter whose flood cannot be seen is put back this long after its hold. Late records explain no more.
const LIFTED_BLIND_SECONDS: Epoch = 140;
/// A controller that is in touch learns of a rule within this many seconds.
const PROMPT_SECONDS: Epoch = 2;
/// How often a flood's size is compared with its row's steps.
const SIZE_EVERY: Duration = Duration::from_millis(400);

/// What a rule's recent seconds call for.
#[derive(Debug, Default)]
pub(crate) struct Standing {
    /// That of the rule as it was judged.
    pub(crate) version: u64,
    /// The quiet seconds in a row that count towards its end.
    pub(crate) quiet: Range<Epoch>,
    /// Why there are none. Its time to a look is all of the long hold.
    pub(crate) held: Option<Held>,
    /// The seconds in a row with no sure sign of its flood, and how many of them call for a look.
    pub(crate) signless: Range<Epoch>,
    pub(crate) long_hold: u32,
    /// The seconds in a row that are quiet but for the limits on some classes, and those classes.
    pub(crate) siftable: (Range<Epoch>, ClassSet),
    /// Its filter is lifted, and the flood could be getting through unseen.
    pub(crate) is_blind: bool,
    /// The classes in which the edges' counters prove that its flood gets past its filter.
    pub(crate) missed: ClassSet,
    /// The step that it should change to, and the size of its flood.
    pub(crate) step: Option<(Mitigation, Volume)>,
    /// The most that the edges have dropped in a second, and all that they have.
    pub(crate) peak: Volume,
    pub(crate) dropped: Volume,
    /// The traffic seen in the newest second that has been read.
    pub(crate) seen: Volume,
    pub(crate) dropped_flood: Option<expiry::DroppedFlood>,
    /// As in [`Account::export_lag`].
    pub(crate) export_lag: Epoch,
}

#[derive(Debug)]
pub(super) struct Count {
    pub(super) id: RuleId,
    /// The version of the plan that the account knows the rule under, and whether it knows that every edge has had it.
    pub(super) told: (u64, bool),
    /// This controller learned of the rule well after its commit.
    pub(super) was_out_of_touch: bool,
    /// Drops of this much are a flood, wherever in the target they were going.
    pub(super) surely_flooded: Option<Limit>,
    /// The last second that was surely over a limit, or in which the count began.
    floor: Epoch,
    /// The later ones that may have been over a limit, going by what was reported of them.
    over: RangeSet<Epoch>,
    pub(super) quiet: RangeSet<Epoch>,
    /// Those that are quiet, or in a doubt that only a look can end.
    signless: RangeSet<Epoch>,
    /// The newest second that is not quiet and has had its time.
    why: (Epoch, Verdict),
    /// Those that are quiet but for the limits on some classes, and those classes.
    pub(super) siftable: RangeSet<Epoch>,
    doubted: ClassSet,
    lifted_in: Option<Epoch>,
    pub(super) suspicion: Option<misses::Suspicion>,
    peak: Volume,
    seen: (Epoch, Volume),
    /// When its size was last judged, for which version of the rule, and the result.
    step: (Instant, u64, Option<(Mitigation, Volume)>),
    /// For the rule as it would be without its ordered steps, and as it is.
    long_spans: [LongSpans; 2],
}

fn set(seconds: &mut RangeSet<Epoch>, epoch: Epoch, is_in: bool) {
    match (seconds.contains(&epoch), is_in) {
        (false, true) => seconds.insert(epoch..epoch + 1),
        (true, false) => seconds.remove(epoch..epoch + 1),
        _ => {}
    }
}

/// The run after `floor` that counts: the last that is long enough, or else the one that may still be growing.
pub(super) fn run(seconds: &RangeSet<Epoch>, floor: Epoch, enough: u32, now: Epoch) -> Range<Epoch> {
    let after = floor + 1..Epoch::MAX;
    let runs = || seconds.overlapping(&after).map(|run| run.start.max(after.start)..run.end);
    let long = runs().rfind(|run| run.end - run.start >= enough.into());
    long.or_else(|| runs().find(|run| run.end > now - DUE_SECONDS)).unwrap_or(now..now)
}

fn long_hold(hold: u32, rule: &Rule) -> u32 {
    let times = 2u32.saturating_pow(rule.lifting.times).saturating_mul(LONG_HOLD_FACTOR);
    hold.saturating_mul(times).min(LONGEST_HOLD_SECONDS).max(hold)
}

impl Count {
    pub(super) fn new(rule: &Rule, now: Epoch) -> Self {
        let (over, quiet, signless, peak, seen, step, long_spans) = Default::default();
        let (id, why) = (rule.id().clone(), (now, Verdict::Flood));
        Self {
            id,
            told: (0, false),
            was_out_of_touch: now > rule.acknowledged_at.epoch() + PROMPT_SECONDS,
            surely_flooded: None,
            floor: now,
            over,
            quiet,
            signless,
            why,
            siftable: RangeSet::new(),
            doubted: ClassSet::NONE,
            lifted_in: None,
            suspicion: None,
            peak,
            seen,
            step,
            long_spans,
        }
    }

    pub(super) fn start_over(&mut self, now: Epoch) {
        (self.over, self.quiet, self.signless, self.siftable, self.seen) = Default::default();
        (self.floor, self.why, self.lifted_in) = (now, (now, Verdict::Flood), self.lifted_in.and(Some(now)));
    }

    /// Judges one of a rule's seconds, and learns from it how large the flood is and which edges carry it.
    pub(super) fn judge(
        &mut self,
        account: &mut Account,
        (target, epoch): (IpNet, Epoch),
        terms: &Terms,
    ) -> Verdict {
        let second = account.second(target, epoch);
        let dropping = second.dropping().least;
        self.peak = self.peak.larger(dropping);
        if second.is_read() && epoch >= self.seen.0 {
            self.seen = (epoch, second.seen(ClassSet::ALL).least);
        }
        let terms = Terms { peak: terms.peak.larger(self.peak), ..terms.clone() };
        let verdict = match account.judge(target, epoch, &terms) {
            Verdict::Neighbours if self.surely_flooded.is_some_and(|limit| limit.load(dropping) >= 1.0) => {
                Verdict::Flood
            }
            verdict => verdict,
        };
        if epoch > self.floor {
            let doubted = match verdict {
                Verdict::Quiet => Some(ClassSet::NONE),
                Verdict::OtherClass => account.doubted_classes(target, epoch, &terms),
                _ => None,
            };
            set(&mut self.siftable, epoch, doubted.is_some());
            self.doubted = self.doubted | doubted.unwrap_or_default();
        }
        let crossed = || terms.ceilings.iter().filter(|it| it.is_crossed).map(|it| it.on);
        if crossed().any(|on| on.limit.load(dropping) >= 1.0) {
            account.handle_flood(target, epoch..=epoch);
        } else if crossed().any(|on| on.limit.load(second.offered(on.classes).least) >= 1.0) {
            // Some routers' samples may be from the second before.
            account.handle_flood(target, epoch - 1..=epoch);
        }
        verdict
    }

    pub(super) fn note(&mut self, epoch: Epoch, verdict: Verdict, now: Epoch) {
        use Verdict::{
            Flood, InPart, Neighbours, OtherClass, OtherUnit, Quiet, Together, Uncounted, UnderWider,
        };
        if epoch <= self.floor {
            return;
        }
        let is_over =
            matches!(verdict, Together(_) | UnderWider(_) | Neighbours | OtherClass | InPart | OtherUnit);
        let is_signless =
            matches!(verdict, Quiet | Uncounted(_) | Neighbours | OtherClass | InPart | OtherUnit);
        set(&mut self.over, epoch, is_over);
        set(&mut self.quiet, epoch, verdict == Quiet);
        set(&mut self.signless, epoch, is_signless);
        if verdict == Flood {
            self.floor = epoch;
        }
        for seconds in [&mut self.over, &mut self.quiet, &mut self.signless, &mut self.siftable] {
            // The last run may matter for as long as there is no leader to end the rule.
            let horizon = if seconds.len() > 1 { self.floor.max(now - 3 * KEPT_SECONDS) } else { self.floor };
            if let Some(first) = seconds.first().filter(|first| first.end <= horizon).cloned() {
                seconds.remove(first);
            }
        }
        let is_final = is_over || is_signless || verdict == Flood || epoch <= now - DUE_SECONDS;
        if is_final && verdict != Quiet && epoch >= self.why.0 {
            self.why = (epoch, verdict);
        }
    }

    pub(super) fn last_over(&self) -> Epoch {
        self.over.last().map_or(self.floor, |run| self.floor.max(run.end - 1))
    }

    pub(super) fn standing(
        &mut self,
        account: &mut Account,
        rule: &Rule,
        terms: &Terms,
        context: Context<'_>,
    ) -> Standing {
        let (target, now) = (rule.target(), context.now.epoch());
        if rule.is_lifted() != self.lifted_in.is_some() {
            self.lifted_in = rule.is_lifted().then_some(now);
            self.start_over(now);
        }
        let hold = rule
            .hold_seconds
            .or((!rule.filter.classes.is_empty()).then_some(HOLD_SECONDS))
            .unwrap_or(u32::MAX);
        let long_hold = long_hold(hold, rule);
        let (quiet, signless) =
            (run(&self.quiet, self.last_over(), hold, now), run(&self.signless, self.floor, long_hold, now));
        let held = quiet.is_empty().then(|| self.held(account, target, long_hold));
        let is_overdue = |since: Epoch| now - since > Epoch::from(hold) + LIFTED_BLIND_SECONDS;
        if context.instant - self.step.0 >= SIZE_EVERY || self.step.1 != rule.version {
            let unordered = context.ledger.under_ordered_steps(rule, context.plan);
            let mut forms = [unordered.as_ref(), Some(rule)].into_iter().zip(&mut self.long_spans);
            let due = forms.find_map(|(it, long)| escalation::due_step(account, it?, terms, long, context));
            self.step = (context.instant, rule.version, due);
        }
        let missed = self.suspicion.and_then(|it| it.proved(account, rule, terms, context));
        self.suspicion = missed.and(self.suspicion);
        Standing {
            version: rule.version,
            quiet,
            signless,
            long_hold,
            siftable: (run(&self.siftable, self.floor, hold, now), self.doubted),
            is_blind: self.lifted_in.is_some_and(|since| is_overdue(since) || held == Some(Held::NoReading)),
            missed: missed.unwrap_or_default(),
            held,
            step: self.step.2,
            peak: self.peak,
            dropped: account.dropped(target, rule.id()),
            seen: self.seen.1,
            export_lag: account.export_lag(target),
            dropped_flood: expiry::dropped_flood(account, rule, context),
        }
    }

    fn held(&self, account: &Account, target: IpNet, seconds_left: u32) -> Held {
        match self.why.1.clone() {
            Verdict::Quiet | Verdict::Flood => Held::Flood,
            Verdict::Together(edge) => Held::Together(edge),
            Verdict::UnderWider(wider) => Held::UnderWider(wider),
            Verdict::Neighbours => Held::Neighbours { seconds_left },
            Verdict::OtherClass => Held::OtherClass { seconds_left },
            Verdict::InPart => Held::InPart { seconds_left },
            Verdict::OtherUnit => Held::OtherUnit { seconds_left },
            Verdict::Unread => Held::NoReading,
            Verdict::Missing => Held::Missing(account.missing(target)),
            Verdict::SilentEdges(edges) => Held::SilentEdges(edges),
            Verdict::Uncounted(edge) => Held::Uncounted { edge, seconds_left },
        }
    }
}

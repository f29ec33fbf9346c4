//! A flood that has been proved and that the ledger does not answer yet: all of its crossings, merged.

use std::time::Duration;

use floodwall_model::{
    ClassLimit, ClassSet, Crossing, Epoch, Filter, Instant, Level, Matching, Plan, RuleId, Time, Volume,
};
use floodwall_wire::rules::ProvisionalFilter;
use ipnet::IpNet;
use itertools::Itertools;

use crate::rule::add_crossed;
use crate::warrant::Warrant;
use crate::{Context, Floods, Ledger, Origin, Rule, is_fresh, policy};

/// A decision must enter the log within this long, so that its evidence is still fresh then.
pub const PROPOSE_WITHIN: Duration = Duration::from_secs(1);
/// A flood of this many times its limit is large. Crossings hold lower bounds, so ten times must pass.
pub(crate) const LARGE: f64 = 9.5;
/// A provisional filter may hide its flood from the export. It is still committed up to this long after the flood
/// was last seen, which is as long as its rule would have stood.
const PROVISIONAL_FOR: Duration = Duration::from_secs(60);
/// A provisional filter that is this old also takes the other replicas' choices. Their third repetitions come just after.
pub(crate) const RIVALS_AFTER: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub(crate) struct Flood {
    /// The first proof, so that `detected_at` is the earliest.
    pub(crate) evidence: Crossing,
    /// The version of the rule set that the replica had for that proof.
    pub(crate) rules_version: u64,
    /// What its rule must match.
    pub(crate) matching: Matching,
    /// A later crossing has added to its classes.
    has_grown: bool,
    crossed: Vec<ClassLimit>,
    /// When the newest record behind any of its crossings arrived.
    pub(crate) arrived_at: Time,
    /// The most that it has been, in multiples of its limit.
    pub(crate) load: f64,
    /// When it was last over its limit, or an edge last could not tell.
    pub(crate) seen_at: Instant,
    /// What the edges dropped for its provisional filter in the newest second that any has reported.
    dropped: (Epoch, Volume),
    /// When this controller last considered sending its filter.
    pub(crate) tried_at: Instant,
    /// When this controller first sent its filter to the edges, or adopted it.
    pub(crate) provisional_since: Option<Instant>,
    /// The id that its provisional filter has, if that is for a new rule.
    pub(crate) provisional_id: Option<RuleId>,
    /// Its replicas' sites may have been cut off until then, so a wide filter needs a later assent.
    pub(crate) assent_from: Instant,
}

impl Flood {
    pub(crate) fn new(evidence: Crossing, rules_version: u64, now: Instant) -> Self {
        Self {
            rules_version,
            matching: evidence.matching(),
            has_grown: false,
            crossed: vec![evidence.crossed()],
            arrived_at: evidence.arrived_at,
            load: load(&evidence, ClassSet::NONE),
            seen_at: now,
            dropped: Default::default(),
            tried_at: now,
            provisional_since: None,
            provisional_id: None,
            assent_from: now,
            evidence,
        }
    }

    /// Has it rank with the whole that it is a part of, which is so many times the limit.
    pub(crate) fn within(self, whole: f64) -> Self {
        Self { load: self.load.max(whole), ..self }
    }

    /// Its replica had lost no collector for this long.
    pub(crate) fn after_calm(self, calm: Duration) -> Self {
        Self { assent_from: Instant(self.assent_from.0 - calm.as_micros() as i64), ..self }
    }

    /// A flood whose filter an edge already has.
    pub(crate) fn adopted(warrant: Warrant, Context { now, instant, .. }: Context<'_>) -> Self {
        let Warrant { evidence, matching, id, crossed, load, arrived_at, seen_at, judged, .. } = warrant;
        let unseen_ms = now.ms_since(seen_at).clamp(0, PROVISIONAL_FOR.as_millis() as i64);
        Self {
            matching,
            crossed,
            load,
            arrived_at,
            seen_at: Instant(instant.0 - unseen_ms * 1000),
            provisional_since: Some(instant),
            provisional_id: id,
            ..Self::new(evidence, judged, instant)
        }
    }

    /// The flood behind an automatic rule whose commit may be lost.
    pub(crate) fn behind(rule: &Rule, context: Context<'_>) -> Option<Self> {
        let evidence = rule.evidence.clone().filter(|_| rule.origin == Origin::Automatic)?;
        Some(Self {
            matching: rule.filter.matching(),
            provisional_id: Some(rule.id().clone()),
            ..Self::new(evidence, context.ledger.version(), context.instant)
        })
    }

    /// A filter for this flood, with what an edge needs to have it adopted.
    pub(crate) fn provisional(
        &self,
        filter: Filter,
        needs_rule: bool,
        Context { ledger, plan, now, instant, .. }: Context<'_>,
    ) -> ProvisionalFilter {
        let warrant = Warrant {
            target: filter.target,
            evidence: self.evidence.clone(),
            matching: filter.matching(),
            id: self.provisional_id.clone(),
            crossed: self.crossed.clone(),
            load: self.load,
            arrived_at: self.arrived_at,
            seen_at: now.plus_ms(-((instant - self.seen_at).as_millis() as i64)),
            sealed_at: now,
            judged: ledger.version(),
        };
        ProvisionalFilter {
            grounds: policy::grounds(plan, filter.target),
            is_cover: filter.target != self.target(),
            filter,
            arrived_at: self.arrived_at,
            needs_rule,
            warrant: ledger.seal_key().map(|key| warrant.seal(key)),
            is_large: self.is_large(),
        }
    }

    /// From now on, only fresh evidence keeps it alive.
    pub(crate) fn disown(&mut self, now: Instant) {
        self.seen_at = Instant(now.0 - PROVISIONAL_FOR.as_micros() as i64);
    }

    pub(crate) fn target(&self) -> IpNet {
        self.evidence.target
    }

    pub(crate) fn is_large(&self) -> bool {
        self.load >= LARGE
    }

    /// Takes in a later crossing. `matched` is what the target's rule matches. Returns whether the flood's filter has
    /// to change, or now deserves a place that it did not.
    pub(crate) fn merge(&mut self, later: &Self, matched: ClassSet) -> bool {
        let known = Matching { classes: self.matching.classes | matched, ..self.matching.clone() };
        let (was_large, grows) = (self.is_large(), later.gets_past(&known));
        if grows {
            self.has_grown |= !later.matching.classes.without(known.classes).is_empty();
            self.matching = self.matching.join(&later.matching);
            add_crossed(&mut self.crossed, &later.crossed);
        }
        let has_rival = self.take_rival(later);
        self.arrived_at = self.arrived_at.max(later.arrived_at);
        self.assent_from = self.assent_from.max(later.assent_from);
        (self.load, self.seen_at) = (self.load.max(later.load), self.seen_at.max(later.seen_at));
        self.provisional_since = self.provisional_since.or(later.provisional_since);
        self.provisional_id = self.provisional_id.take().or_else(|| later.provisional_id.clone());
        grows || has_rival || self.is_large() != was_large
    }

    /// Until a commit tells it better, each replica looks for leaks only past its own choice. So when that commit is overdue,
    /// the edges get every choice. Returns whether the filter has to change.
    pub(crate) fn take_rival(&mut self, later: &Self) -> bool {
        let is_overdue = self.provisional_since.is_some_and(|since| later.seen_at >= since + RIVALS_AFTER);
        let both = is_overdue.then(|| self.matching.with_rival(&later.matching)).flatten();
        both.map(|both| self.matching = both).is_some()
    }

    /// Takes in what one edge dropped in a second. Drops over the limit show the flood as well as a crossing does.
    pub(crate) fn handle_drops(&mut self, epoch: Epoch, rate: Volume, now: Instant) {
        if epoch > self.dropped.0 {
            self.dropped = (epoch, Volume::ZERO);
        }
        if epoch == self.dropped.0 {
            self.dropped.1 += rate;
            if self.evidence.limit.limit.load(self.dropped.1) > 1.0 {
                (self.arrived_at, self.seen_at) = (self.arrived_at.max(Time::start_of(epoch)), now);
            }
        }
    }

    /// Whether it may still start or widen a rule.
    pub(crate) fn is_alive(&self, context: Context<'_>) -> bool {
        is_fresh(self.arrived_at, context.now.plus_ms(PROPOSE_WITHIN.as_millis() as i64))
            || (self.provisional_since.is_some() && context.instant - self.seen_at < PROVISIONAL_FOR)
    }

    /// Whether a filter that matches only `matched` is too narrow for it, or has a fingerprint that its own replaces.
    ///
    /// Replicas can name different classes for one flood, so a difference alone widens nothing. The evidence must
    /// show that what the filter leaves is over the limit. What an edge already has is never taken back.
    pub(crate) fn gets_past(&self, filter: &Matching) -> bool {
        let (classes, matched, assumed) =
            (self.matching.classes, filter.classes, self.evidence.matched.as_matched());
        let is_proved_against = matched.without(assumed).is_empty() && classes != assumed;
        self.matching.replaces(filter)
            || (!classes.without(matched).is_empty()
                && (matched.is_empty()
                    || is_proved_against
                    || load(&self.evidence, matched) > 1.0
                    || self.has_grown
                    || self.provisional_since.is_some()))
    }

    /// The id of the rule that it would start. Forgetting old rules changes the next id of every other target, and
    /// must not change one that edges have been given.
    pub(crate) fn id(&self, ledger: &Ledger) -> RuleId {
        let given = self.provisional_id.clone().filter(|_| ledger.past(self.target()).is_none());
        given.unwrap_or_else(|| ledger.next_id(self.target()))
    }

    /// Adds it to the floods that a rule takes on.
    pub(crate) fn join(&self, floods: &mut Floods, ledger: &Ledger) {
        add_crossed(&mut floods.crossed, &self.crossed);
        floods.is_of_large_total |= self.evidence.level == Level::Customer && self.is_large();
        floods.alerts.extend(ledger.alert(self.target()).map(|alert| alert.target()));
    }
}

/// The part of a crossing's traffic that is outside `matched`, in multiples of its limit.
fn load(crossing: &Crossing, matched: ClassSet) -> f64 {
    let counted = crossing.limit.classes.without(matched);
    let traffic = crossing.traffic.iter().filter(|(class, _)| counted.contains(*class));
    crossing.limit.limit.load(traffic.map(|(_, volume)| *volume).sum())
}

/// The size of the flood behind each of one replica's crossings, in multiples of its limit. The targets that were picked
/// for a customer's total in one span share one flood.
pub(crate) fn whole_loads(crossings: &[Crossing], plan: &Plan) -> Vec<f64> {
    let mut loads = Vec::from_iter(crossings.iter().map(|it| load(it, ClassSet::NONE)));
    let picks = crossings.iter().enumerate().filter(|(_, it)| it.level == Level::Customer);
    let picks = picks.filter_map(|(at, it)| {
        let row = plan.customers.row_around(it.target)?;
        Some(((&row.customer, it.span_end), (row.prefix, it.target, at)))
    });
    for mut parts in picks.into_group_map().into_values() {
        parts.sort_unstable();
        // A target's traffic includes that of the narrower ones in its row.
        let outermost =
            parts.iter().dedup_by(|outer, inner| outer.0 == inner.0 && outer.1.contains(&inner.1));
        let whole = outermost.map(|(.., at)| loads[*at]).sum();
        parts.iter().for_each(|(.., at)| loads[*at] = whole);
    }
    loads
}

/// Whether a crossing names no class beyond those of its target's rule. It may hold that rule or replace its fingerprint,
/// but need not have passed the test of chance, and so never starts one.
pub(crate) fn holds_only(crossing: &Crossing) -> bool {
    crossing.classes.without(crossing.matched.as_matched()).is_empty()
}

//! The floods that wait for a commit, and their provisional filters.
//!
//! A controller that is in touch with a majority sends the edges a filter as soon as it has the evidence. From then on
//! it answers for that filter: the flood stays here until the ledger matches all that the edges were given, however slow
//! the commit. If the controller is lost meanwhile, the filter's [warrant](crate::warrant) stands in for it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use floodwall_model::{ClassSet, Instant, Matching, Plan};
use floodwall_wire::rules::{Provisional, ProvisionalFilter};
use ipnet::IpNet;
use itertools::Itertools;

use crate::budget::{self, Allotment};
use crate::edges::Edges;
use crate::flood::Flood;
use crate::storm::{Need, Storm};
use crate::turns::{self, Errand, Waiting};
use crate::verdict::{Verdict, judge, judge_beside};
use crate::{Context, Decision, Floods, Rule, Unblocked, policy};

/// An assent is good for the floods that are proved up to this long after it was asked for.
pub const ASSENT_HOLDS: Duration = Duration::from_millis(500);
/// While a flood waits, a new crossing this much later sends its filter again, for an edge that had no room for it.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// The most rules and alerts in one entry of the log. Each takes 100 to 200 bytes.
const DECISIONS_AT_ONCE: usize = 4096;
const ALERTS_AT_ONCE: usize = 10_000;
/// Past this many floods, a new one takes the place of another. That comes back with its next proof, or its warrant.
const WAITING: usize = 200_000;
/// Past twice this many unsent filters, only the most urgent are kept. The commit brings the others, or else their next proof.
const UNSENT: usize = 2048;
/// How many floods are judged again at each commit, beside those on the targets that it touched.
const SWEPT_AT_ONCE: usize = 1024;
/// Making covers takes a pass over all rules and floods. The next waits a millisecond for each this many, up to the
/// longest pause, and so answers more floods at once.
const SHARED_PER_MS: usize = 64;
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// The leader's word that it has sent a filter may come this long before the flood's evidence.
const LEADER_AHEAD_BY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Unsent {
    errand: Errand,
    since: Instant,
    /// The leader has sent a filter that is wide enough.
    is_sent_by_leader: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Pending {
    floods: BTreeMap<IpNet, Flood>,
    pub(crate) storm: Storm,
    /// The floods whose filters the edges may lack, and since when.
    unsent: BTreeMap<IpNet, Unsent>,
    /// When the latest assent was asked for.
    assented: Option<Instant>,
    /// The targets whose filters it is too early for, oldest first.
    unassented: VecDeque<(IpNet, Errand, Instant)>,
    /// Floods from replicas that know of a later rule set, in which the rule that answers them here may have ended.
    doubted: BTreeMap<IpNet, Flood>,
    /// What the leader has lately said that it sent, and when.
    sent_by_leader: BTreeMap<IpNet, (Matching, Instant)>,
    /// The rules whose filters the edges may lack.
    unconfirmed: BTreeSet<IpNet>,
    /// A flood has been given a rule without having had its provisional filter sent.
    has_unannounced: bool,
    /// The floods whose provisional filters hold a place in the budget.
    places: BTreeSet<IpNet>,
    /// The last targets that were swept and decided in turn.
    swept: Option<IpNet>,
    decided: Option<IpNet>,
    /// How many floods have had to give way since this was last taken.
    pub(crate) shed: usize,
    /// No covers are made before this.
    share_at: Instant,
    /// Something has changed since the leader last decided.
    has_news: bool,
}

impl Pending {
    /// `matched` is what the rule that answers for the target matches, if there is one.
    pub(crate) fn handle_flood(&mut self, new: Flood, matched: ClassSet, context: Context<'_>) {
        let verdict = judge(&new, context);
        if matches!(verdict, Verdict::Nothing) {
            return;
        }
        let target = new.target();
        if self.floods.len() >= WAITING && !self.floods.contains_key(&target) {
            let other = in_turn(&self.floods, &mut self.swept, 1)[0].target();
            self.remove(other);
            self.shed += 1;
        }
        let is_fresh_proof = new.provisional_since.is_none();
        let news = Some(if is_fresh_proof { Errand::Stop } else { Errand::Restate });
        let errand = match self.floods.entry(target) {
            Entry::Vacant(place) => {
                if matches!(verdict, Verdict::Start(_)) {
                    self.storm.handle_flood(&new, context);
                }
                place.insert(new);
                news
            }
            Entry::Occupied(mut known) => match (judge(known.get(), context), verdict) {
                (old, verdict) if old.blocks() && verdict.blocks() => {
                    let known = known.get_mut();
                    let is_due = is_fresh_proof && context.instant - known.tried_at >= RESEND_AFTER;
                    let again =
                        if known.provisional_since.is_some() { Errand::Restate } else { Errand::Stop };
                    if known.merge(&new, matched) { news } else { is_due.then_some(again) }
                }
                (old, _) if old.blocks() => None,
                (Verdict::Alert(old), Verdict::Alert(why)) if old == why => None,
                _ => {
                    known.insert(new);
                    news
                }
            },
        };
        if let Some(errand) = errand {
            self.has_news = true;
            self.queue(target, errand, context.instant);
        }
        if self.unsent.len() > 2 * UNSENT {
            for target in self.unsent_in_turn(0, context.plan).split_off(UNSENT) {
                self.unsent.remove(&target);
                self.floods.entry(target).and_modify(|flood| flood.tried_at = context.instant);
            }
        }
    }

    /// Takes a new fingerprint for a target's rule, or for a flood that waits for one.
    pub(crate) fn handle_refit(&mut self, new: Flood, context: Context<'_>) {
        let target = new.target();
        match context.ledger.rule(target).map(|rule| rule.matched()) {
            Some(matched) if new.matching.replaces(&matched) => {
                self.handle_flood(new, matched.classes, context)
            }
            None if self.will_block(target, context) && !new.evidence.built_in => {
                let known = self.floods.get_mut(&target).expect("it will block");
                let is_later = new.matching.replaces(&known.matching);
                if is_later {
                    known.matching = known.matching.join(&new.matching);
                }
                if is_later || known.take_rival(&new) {
                    self.has_news = true;
                    self.queue(target, Errand::Stop, context.instant);
                }
            }
            _ => {}
        }
    }

    /// Has the floods in a storm's new zones share their covers.
    pub(crate) fn follow_storm(&mut self, edges: &Edges, context: Context<'_>) {
        for zone in self.storm.poll_zones(edges, context) {
            for target in Vec::from_iter(inside(&self.floods, zone).map(Flood::target)) {
                self.has_news = true;
                self.queue(target, Errand::Stop, context.instant);
            }
        }
    }

    pub(crate) fn forget_storm(&mut self, now: Instant) {
        self.storm.forget(|zone| inside(&self.floods, zone).any(|it| it.provisional_since.is_some()), now);
    }

    /// A site that has just been cut off sees too little of each host, and may prove a flood on their subnet. So a wide
    /// filter needs an assent from after its replicas last lost a collector.
    fn queue(&mut self, target: IpNet, errand: Errand, since: Instant) {
        let is_uncut = |asked_at| {
            target.prefix_len() == target.max_prefix_len()
                || self.floods.get(&target).map_or(since, |it| since.min(it.assent_from)) <= asked_at
        };
        if self.assented.is_some_and(|asked_at| since <= asked_at + ASSENT_HOLDS && is_uncut(asked_at)) {
            let new = Unsent { errand, since, is_sent_by_leader: false };
            let unsent = self.unsent.entry(target).or_insert(new);
            unsent.errand = unsent.errand.min(errand);
            self.compare_with_leader(target);
        } else {
            self.unassented.drain(..self.unassented.len().saturating_sub(WAITING));
            self.unassented.push_back((target, errand, since));
        }
    }

    pub(crate) fn handle_assent(&mut self, asked_at: Instant) {
        if self.assented < Some(asked_at) {
            self.assented = Some(asked_at);
            std::mem::take(&mut self.unassented)
                .into_iter()
                .for_each(|(target, errand, since)| self.queue(target, errand, since));
        }
    }

    pub(crate) fn wants_assent_from(&self) -> Option<Instant> {
        self.unassented.back().map(|(.., since)| *since)
    }

    pub(crate) fn handle_sent_by_leader(&mut self, filters: Vec<(IpNet, Matching)>, now: Instant) {
        for (target, matching) in filters {
            self.sent_by_leader.insert(target, (matching, now));
            let floods = Vec::from_iter(inside(&self.floods, target).map(Flood::target));
            floods.into_iter().for_each(|it| self.compare_with_leader(it));
        }
    }

    fn compare_with_leader(&mut self, target: IpNet) {
        if let Some((unsent, flood)) = self.unsent.get_mut(&target).zip(self.floods.get_mut(&target)) {
            let sent =
                self.sent_by_leader.get(&target).map(|(sent, _)| sent).filter(|it| !flood.gets_past(it));
            let is_covered =
                |zone| self.sent_by_leader.get(&zone).is_some_and(|(sent, _)| sent.holds(&flood.matching));
            unsent.is_sent_by_leader = sent.is_some() || self.storm.around(target).any(is_covered);
            // Should this controller have to commit the flood, the edges then keep the fingerprint that they have.
            if let Some(sent) =
                sent.filter(|sent| sent.fingerprint.is_some() && flood.matching.fingerprint.is_some())
            {
                flood.matching = sent.clone();
            }
        }
    }

    pub(crate) fn flood_mut(&mut self, target: IpNet) -> Option<&mut Flood> {
        self.floods.get_mut(&target)
    }

    /// Whether a flood on the target waits to start or widen a rule.
    pub(crate) fn will_block(&self, target: IpNet, context: Context<'_>) -> bool {
        self.floods.get(&target).is_some_and(|flood| judge(flood, context).blocks())
    }

    /// Has a rule's filter sent as a provisional one.
    pub(crate) fn confirm(&mut self, target: IpNet, now: Instant) {
        self.unconfirmed.insert(target);
        self.queue(target, Errand::Restate, now);
    }

    /// Has a flood's filter sent as if its target had no rule. An edge that still has the rule needs no more.
    pub(crate) fn doubt(&mut self, flood: Flood, now: Instant) {
        self.queue(flood.target(), Errand::Doubt, now);
        self.doubted.insert(flood.target(), flood);
    }

    /// Has every provisional filter sent again that was last sent at least this long ago.
    pub(crate) fn resend(&mut self, age: Duration, now: Instant) {
        self.storm.resend(age, now);
        let due =
            self.floods.values().filter(|it| it.provisional_since.is_some() && now - it.tried_at >= age);
        for target in Vec::from_iter(due.map(Flood::target)) {
            self.queue(target, Errand::Restate, now);
        }
    }

    /// Lets go of each provisional filter, whose flood is then like any other. The edges that got it have its warrant.
    pub(crate) fn disown(&mut self) {
        self.floods.values_mut().for_each(|flood| flood.provisional_since = None);
        self.places.clear();
        self.storm.disown();
    }

    /// Drops the floods that the ledger answers, and those whose evidence is too old.
    pub(crate) fn sweep(&mut self, touched: &[IpNet], context: Context<'_>) {
        let ledger = context.ledger;
        let mut due =
            Vec::from_iter(touched.iter().flat_map(|it| inside(&self.floods, *it)).map(Flood::target));
        due.extend(in_turn(&self.floods, &mut self.swept, SWEPT_AT_ONCE).into_iter().map(Flood::target));
        due.into_iter().for_each(|target| self.judge_again(target, context));
        for (target, _) in self.doubted.extract_if(.., |_, flood| flood.rules_version <= ledger.version()) {
            if !self.floods.contains_key(&target) && !self.unconfirmed.contains(&target) {
                self.unsent.remove(&target);
            }
        }
        self.sent_by_leader.retain(|_, (_, at)| context.instant - *at < LEADER_AHEAD_BY);
        self.has_news = !self.floods.is_empty();
    }

    fn judge_again(&mut self, target: IpNet, context: Context<'_>) {
        let Some(flood) = self.floods.get_mut(&target) else { return };
        self.places.remove(&target);
        match judge(flood, context) {
            Verdict::Nothing => {
                let is_unsent = flood.provisional_since.is_none() || self.unsent.contains_key(&target);
                self.has_unannounced |= is_unsent && context.ledger.answering(target).is_some();
            }
            Verdict::Start(_) if is_crowded_out(flood, context) => {}
            Verdict::Start(_)
                if flood.provisional_id.is_none() && self.storm.around(target).next().is_some() =>
            {
                return;
            }
            Verdict::Start(_) => return self.places.extend(flood.provisional_since.map(|_| target)),
            Verdict::Widen(_) => return,
            Verdict::Alert(_) => return flood.provisional_since = None,
        }
        self.remove(target);
    }

    fn remove(&mut self, target: IpNet) {
        self.floods.remove(&target);
        self.unsent.remove(&target);
        self.places.remove(&target);
    }

    pub(crate) fn has_unannounced(&self) -> bool {
        self.has_unannounced
    }

    pub(crate) fn unsent_since(&self, patience: Duration, now: Instant) -> Option<Instant> {
        let since = |unsent: &Unsent| unsent.since + patience * u32::from(unsent.is_sent_by_leader);
        self.unsent.values().map(since).min().or((!self.unconfirmed.is_empty()).then_some(now))
    }

    fn unsent_in_turn(&self, most: usize, plan: &Plan) -> Vec<IpNet> {
        if self.unsent.len() <= most {
            return self.unsent.keys().copied().collect();
        }
        let waiting = self.unsent.iter().map(|(&target, &Unsent { errand, since, .. })| Waiting {
            target,
            errand,
            since,
            is_large: self.floods.get(&target).is_some_and(Flood::is_large),
        });
        turns::in_order(waiting, plan)
    }

    pub(crate) fn poll_provisional(&mut self, most: usize, context: Context<'_>) -> Option<Provisional> {
        let Context { ledger, instant, now, .. } = context;
        self.has_unannounced = false;
        let (version, plan) = (ledger.version(), context.plan.version);
        let mut message = Provisional { version, plan, arrived_at: now, ..Provisional::default() };
        // A rule stays unconfirmed when its flood leaves the queue.
        let unqueued = self.unconfirmed.iter().filter(|target| !self.unsent.contains_key(target)).take(most);
        let turns =
            Vec::from_iter(self.unsent_in_turn(most, context.plan).into_iter().chain(unqueued.copied()));
        let mut covers = self.storm.places(context);
        for target in turns {
            if message.filters.len() >= most {
                break;
            }
            self.unsent.remove(&target);
            let unconfirmed = self.unconfirmed.take(&target).and_then(|target| ledger.rule(target));
            message.filters.extend(unconfirmed.map(|rule| restated(rule, context)));
            message
                .filters
                .extend(self.doubted.remove(&target).and_then(|flood| as_if_unruled(&flood, context)));
            let Some(flood) = self.floods.get_mut(&target) else { continue };
            flood.tried_at = instant;
            let is_first = flood.provisional_since.is_none();
            let verdict = judge(flood, context);
            let mut needs_rule = matches!(verdict, Verdict::Widen(_));
            let taken = self.places.len() + covers;
            let need =
                matches!(verdict, Verdict::Start(_)).then(|| self.storm.need(flood, context)).flatten();
            let filter = match (verdict, need) {
                (Verdict::Nothing | Verdict::Alert(_), _) => continue,
                (_, Some(Need::Nothing)) => {
                    flood.provisional_since.get_or_insert(instant);
                    continue;
                }
                (_, Some(Need::Cover { filter, is_new })) if !is_new || is_calm(flood, taken, context) => {
                    self.storm.handle_sent(&filter, context);
                    (covers, needs_rule) =
                        (covers + usize::from(is_new), ledger.rule(filter.target).is_some());
                    *filter
                }
                (Verdict::Widen(rule), _) => {
                    let mut filter = rule.filter.clone();
                    filter.widen(&flood.matching);
                    filter
                }
                (Verdict::Start(permit), _) => {
                    // Of the many floods that wait for a place, each controller would choose another.
                    let is_queued = !flood.is_large() && ledger.has_alert(target, Unblocked::Budget);
                    let has_place = is_calm(flood, taken, context)
                        || (has_room(flood, taken, context)
                            && !has_any(permit.row.prefix, &self.places, context));
                    if is_first && (is_queued || !has_place) {
                        continue;
                    }
                    self.places.insert(target);
                    let id = flood.id(ledger);
                    permit.filter(
                        flood.provisional_id.insert(id).clone(),
                        flood.matching.clone(),
                        context.ledger.abilities(),
                    )
                }
            };
            if is_first {
                flood.provisional_since = Some(instant);
                message.arrived_at = message.arrived_at.min(flood.arrived_at);
            }
            message.filters.push(flood.provisional(filter, needs_rule, context));
        }
        (!message.filters.is_empty()).then_some(message)
    }

    /// What the leader should commit. The flag is set unless floods had to be left for later.
    pub(crate) fn decide(
        &mut self,
        is_forced: bool,
        free_routes: Option<u32>,
        context: Context<'_>,
    ) -> (Allotment, bool) {
        if !std::mem::take(&mut self.has_news) && !is_forced {
            return (Allotment::default(), false);
        }
        // Only sharing out a short budget needs all the floods at once.
        let all_fit =
            context.ledger.rules().len() + self.floods.len() <= policy::calm_places(&context.plan.policy);
        let mut is_whole = !all_fit || self.floods.len() <= DECISIONS_AT_ONCE;
        let floods =
            in_turn(&self.floods, &mut self.decided, if is_whole { usize::MAX } else { DECISIONS_AT_ONCE });
        let (mut decisions, starts, alerts) = sort(floods.into_iter(), context);
        let starts = within_room(starts, context);
        let mut allotment = Allotment::default();
        let zones =
            starts.iter().filter_map(|flood| Some((self.storm.cover_for(flood, context)?, flood.target())));
        let zones = zones.unique_by(|(zone, _)| zone.target).collect_vec();
        if zones.is_empty() && starts.iter().all(|flood| is_calm(flood, starts.len() - 1, context)) {
            decisions.extend(starts.iter().filter_map(|flood| budget::start(flood, context)));
        } else if context.instant < self.share_at {
            (self.has_news, is_whole) = (true, false);
        } else {
            let pause =
                Duration::from_millis(((context.ledger.rules().len() + starts.len()) / SHARED_PER_MS) as u64);
            self.share_at = context.instant + pause.min(LONGEST_PAUSE);
            allotment = budget::allot(&starts, zones, &decisions, free_routes, context);
        }
        let crowded = std::mem::take(&mut allotment.crowded_out)
            .into_iter()
            .map(|target| (&self.floods[&target], Unblocked::Budget));
        let alerts = alerts.into_iter().chain(crowded).filter(|(flood, why)| {
            !context.ledger.has_alert(flood.target(), *why) || context.ledger.outgrows_answer(&flood.evidence)
        });
        decisions.append(&mut allotment.decisions);
        // The notes of a cover's floods go with it.
        let notes =
            decisions.iter().skip(DECISIONS_AT_ONCE).take_while(|it| matches!(it, Decision::Covered(_)));
        let most = DECISIONS_AT_ONCE + notes.take(DECISIONS_AT_ONCE).count();
        is_whole &= decisions.len() <= most;
        decisions.truncate(most);
        decisions.extend(
            alerts
                .take(ALERTS_AT_ONCE)
                .map(|(flood, why)| Decision::alert(&flood.evidence, why, context.plan)),
        );
        (Allotment { decisions, ..allotment }, is_whole)
    }
}

fn inside(floods: &BTreeMap<IpNet, Flood>, range: IpNet) -> impl Iterator<Item = &Flood> {
    floods.range(range..).take_while(move |(target, _)| range.contains(*target)).map(|(_, flood)| flood)
}

/// All the floods, or if they are more than `most`, that many from after the `last` that was taken.
fn in_turn<'a>(floods: &'a BTreeMap<IpNet, Flood>, last: &mut Option<IpNet>, most: usize) -> Vec<&'a Flood> {
    let after = last.filter(|_| floods.len() > most).map_or(Bound::Unbounded, Bound::Excluded);
    let turn = floods.range((after, Bound::Unbounded)).chain(floods).map(|(_, flood)| flood);
    let turn = Vec::from_iter(turn.take(most.min(floods.len())));
    *last = turn.last().map(|flood| flood.target());
    turn
}

/// A rule's own filter, for an edge that has not been sent its commit.
fn restated(rule: &Rule, context: Context<'_>) -> ProvisionalFilter {
    let filter = rule.filter.clone();
    match Flood::behind(rule, context) {
        Some(flood) => flood.provisional(filter, true, context),
        None => ProvisionalFilter {
            grounds: policy::grounds(context.plan, rule.target()),
            filter,
            warrant: None,
            is_large: false,
            is_cover: false,
            arrived_at: rule.acknowledged_at,
            needs_rule: true,
        },
    }
}

fn as_if_unruled(flood: &Flood, context: Context<'_>) -> Option<ProvisionalFilter> {
    let Verdict::Start(permit) = judge_beside(flood, None, context) else { return None };
    let filter = permit.filter(flood.id(context.ledger), flood.matching.clone(), context.ledger.abilities());
    Some(flood.provisional(filter, false, context))
}

/// Whether a flood needs a place in the budget, and the leader has found none for it.
pub(crate) fn is_crowded_out(flood: &Flood, context: Context<'_>) -> bool {
    context.ledger.has_alert(flood.target(), Unblocked::Budget) && !has_room(flood, 0, context)
}

pub(crate) fn has_room(flood: &Flood, taken: usize, context: Context<'_>) -> bool {
    context.ledger.rules().len() + taken < budget::places(&context.plan.policy, flood.is_large())
}

/// The same without taking one of the places that are kept for each row's first flood.
pub(crate) fn is_calm(flood: &Flood, taken: usize, context: Context<'_>) -> bool {
    match flood.is_large() {
        true => has_room(flood, taken, context),
        false => context.ledger.rules().len() + taken < policy::calm_places(&context.plan.policy),
    }
}

/// Whether a row has a rule of its own, or one of the `provisional` filters.
fn has_any(row: IpNet, provisional: &BTreeSet<IpNet>, Context { ledger, plan, .. }: Context<'_>) -> bool {
    let ruled = ledger.rules_in(row..).map(Rule::target).take_while(|it| row.contains(it));
    let mut all = ruled.chain(provisional.range(row..).copied().take_while(|it| row.contains(it)));
    all.any(|it| plan.customers.row_around(it).is_some_and(|own| own.prefix == row))
}

/// Leaves out the floods that a cover already stops, as far as the others leave no place for them. To share the budget out would
/// only put them under that cover again, and again after each commit.
fn within_room<'a>(starts: Vec<&'a Flood>, context: Context<'_>) -> Vec<&'a Flood> {
    let (stopped, mut starts): (Vec<_>, Vec<_>) = starts.into_iter().partition(|flood| {
        let cover = context.ledger.stopping(flood.target(), context.plan);
        cover.is_some() && matches!(judge_beside(flood, cover, context), Verdict::Nothing)
    });
    for flood in stopped.into_iter().sorted_by_key(|flood| flood.is_large()) {
        starts.extend(is_calm(flood, starts.len(), context).then_some(flood));
    }
    starts
}

/// The widenings that floods call for, the floods that need a new rule, and those that get an alert.
fn sort<'a>(
    floods: impl Iterator<Item = &'a Flood>,
    context: Context<'_>,
) -> (Vec<Decision>, Vec<&'a Flood>, Vec<(&'a Flood, Unblocked)>) {
    let (mut widened, mut starts, mut alerts) = (BTreeMap::new(), Vec::new(), Vec::new());
    for flood in floods {
        match judge(flood, context) {
            Verdict::Nothing => {}
            Verdict::Start(_) => starts.push(flood),
            Verdict::Alert(why) => alerts.push((flood, why)),
            Verdict::Widen(rule) => {
                let (_, matching, floods) =
                    widened.entry(rule.target()).or_insert((rule, Matching::NONE, Floods::default()));
                *matching = matching.join(&flood.matching);
                floods.proof = rule.filter.classes.is_empty().then(|| flood.evidence.clone().into());
                flood.join(floods, context.ledger);
            }
        }
    }
    let widenings =
        widened.into_values().map(|(rule, matching, floods)| Decision::widen(rule, matching, floods));
    (widenings.collect(), starts, alerts)
}

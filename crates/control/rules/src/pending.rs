//! The floods that wait for a commit, and their provisional filters.
//!
//! A controller that is in touch with a majority sends the edges a filter as soon as it has the evidence. From then on
//! it answers for that filter: the flood stays here until the ledger matches all that the edges were given, however slow
//! the commit. If the controller is lost meanwhile, the filter's [warrant](crate::warrant) stands in for it.

use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_model::{ClassSet, Filter, Instant, Plan};
use floodwall_wire::rules::{Provisional, ProvisionalFilter};
use ipnet::IpNet;
use itertools::Itertools;

use crate::budget::{self, Allotment};
use crate::flood::Flood;
use crate::ledger::ALERTS;
use crate::verdict::{Verdict, judge};
use crate::{Context, Decision, Floods, Unblocked};

/// While a flood waits, a new crossing this much later sends its filter again, for an edge that had no room for it.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// The most alerts in one entry of the log.
const ALERTS_AT_ONCE: usize = 10_000;
/// Making covers takes a pass over all rules and floods. The next waits a millisecond for each this many, up to the
/// longest pause, and so answers more floods at once.
const SHARED_PER_MS: usize = 64;
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// The leader's word that it has sent a filter may come this long before the flood's evidence.
const LEADER_AHEAD_BY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Unsent {
    since: Instant,
    /// The leader has sent a filter that is wide enough.
    is_sent_by_leader: bool,
}

impl Unsent {
    fn new(since: Instant) -> Self {
        Self { since, is_sent_by_leader: false }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pending {
    floods: BTreeMap<IpNet, Flood>,
    /// The floods whose filters the edges may lack, and since when.
    unsent: BTreeMap<IpNet, Unsent>,
    /// What the leader has lately said that it sent, and when.
    sent_by_leader: BTreeMap<IpNet, (ClassSet, Instant)>,
    /// The rules whose filters the edges may lack.
    unconfirmed: BTreeSet<IpNet>,
    /// A flood has been given a rule without having had its provisional filter sent.
    has_unannounced: bool,
    /// The places in the budget that provisional filters hold.
    places: usize,
    /// The ledger's barrier when the floods were last judged.
    barrier: u64,
    /// No covers are made before this.
    share_at: Instant,
    /// Something has changed since the leader last decided.
    has_news: bool,
}

impl Pending {
    /// `matched` is what the rule that answers for the target matches, if there is one.
    pub(crate) fn handle_flood(&mut self, new: Flood, matched: ClassSet, context: Context<'_>) {
        let has_space = self.floods.len() < ALERTS;
        let verdict = judge(&new, context);
        if matches!(verdict, Verdict::Nothing) {
            return;
        }
        let target = new.target();
        let is_news = match self.floods.entry(target) {
            Entry::Vacant(_) if !has_space && !new.is_large() => false,
            Entry::Vacant(place) => {
                place.insert(new);
                true
            }
            Entry::Occupied(mut known) => match (judge(known.get(), context), verdict) {
                (old, verdict) if old.blocks() && verdict.blocks() => {
                    let known = known.get_mut();
                    let is_fresh_proof = new.provisional_since.is_none();
                    known.merge(&new, matched)
                        || (is_fresh_proof && context.instant - known.tried_at >= RESEND_AFTER)
                }
                (old, _) if old.blocks() => false,
                (Verdict::Alert(old), Verdict::Alert(why)) if old == why => false,
                _ => {
                    known.insert(new);
                    true
                }
            },
        };
        if is_news {
            self.has_news = true;
            self.unsent.entry(target).or_insert(Unsent::new(context.instant));
            self.compare_with_leader(target);
        }
    }

    pub(crate) fn handle_sent_by_leader(&mut self, filters: Vec<(IpNet, ClassSet)>, now: Instant) {
        for (target, classes) in filters {
            self.sent_by_leader.insert(target, (classes, now));
            self.compare_with_leader(target);
        }
    }

    fn compare_with_leader(&mut self, target: IpNet) {
        if let Some((unsent, flood)) = self.unsent.get_mut(&target).zip(self.floods.get(&target)) {
            unsent.is_sent_by_leader =
                self.sent_by_leader.get(&target).is_some_and(|(classes, _)| !flood.gets_past(*classes));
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
    pub(crate) fn confirm(&mut self, target: IpNet) {
        self.unconfirmed.insert(target);
    }

    /// Has every provisional filter sent again that was last sent at least this long ago.
    pub(crate) fn resend(&mut self, age: Duration, now: Instant) {
        for flood in self
            .floods
            .values()
            .filter(|flood| flood.provisional_since.is_some() && now - flood.tried_at >= age)
        {
            self.unsent.entry(flood.target()).or_insert(Unsent::new(now));
        }
    }

    /// Lets go of each provisional filter, whose flood is then like any other. The edges that got it have its warrant.
    pub(crate) fn disown(&mut self) {
        self.floods.values_mut().for_each(|flood| flood.provisional_since = None);
    }

    /// Drops the floods that the ledger answers, and those whose evidence is too old.
    pub(crate) fn sweep(&mut self, context: Context<'_>) {
        let ledger = context.ledger;
        self.places = 0;
        self.floods.retain(|target, flood| match judge(flood, context) {
            Verdict::Nothing => {
                let is_unsent = flood.provisional_since.is_none() || self.unsent.contains_key(target);
                self.has_unannounced |= is_unsent && ledger.answering(*target).is_some();
                false
            }
            Verdict::Start(_) if is_crowded_out(flood, context) => false,
            Verdict::Start(_) => {
                self.places += usize::from(flood.provisional_since.is_some());
                true
            }
            Verdict::Widen(_) => true,
            Verdict::Alert(_) => {
                flood.provisional_since = None;
                true
            }
        });
        self.unsent.retain(|target, _| self.floods.contains_key(target));
        self.sent_by_leader.retain(|_, (_, at)| context.instant - *at < LEADER_AHEAD_BY);
        // Edges refuse what was judged before a barrier.
        if std::mem::replace(&mut self.barrier, ledger.barrier()) != ledger.barrier() {
            self.unsent.extend(self.floods.keys().map(|target| (*target, Unsent::new(context.instant))));
        }
        self.has_news = !self.floods.is_empty();
    }

    pub(crate) fn has_unannounced(&self) -> bool {
        self.has_unannounced
    }

    pub(crate) fn unsent_since(&self, patience: Duration, now: Instant) -> Option<Instant> {
        let since = |unsent: &Unsent| unsent.since + patience * u32::from(unsent.is_sent_by_leader);
        self.unsent.values().map(since).min().or((!self.unconfirmed.is_empty()).then_some(now))
    }

    /// If not all can be sent, large floods go first, and then those that have had no filter. Among them the rows with
    /// the fewest go first, so that one customer's storm does not delay another's flood, and then the newest, since
    /// the older ones' commit is nearer.
    fn unsent_in_turn(&self, most: usize, plan: &Plan) -> Vec<IpNet> {
        if self.unsent.len() <= most {
            return self.unsent.keys().copied().collect();
        }
        let rows: Vec<_> = self.unsent.keys().map(|target| plan.customers.covering(*target)).collect();
        let in_row = rows.iter().counts();
        let turns = self.unsent.iter().zip(&rows).map(|((target, unsent), row)| {
            let kind =
                self.floods.get(target).map(|flood| (!flood.is_large(), flood.provisional_since.is_some()));
            (kind, in_row[row], Reverse(unsent.since), *target)
        });
        turns.sorted_unstable().map(|(.., target)| target).collect()
    }

    pub(crate) fn poll_provisional(&mut self, most: usize, context: Context<'_>) -> Option<Provisional> {
        let Context { ledger, instant, now, .. } = context;
        self.has_unannounced = false;
        let mut message =
            Provisional { version: ledger.version(), arrived_at: now, ..Provisional::default() };
        let rules =
            std::mem::take(&mut self.unconfirmed).into_iter().filter_map(|target| ledger.rule(target));
        for rule in rules {
            let filter = rule.filter.clone();
            message.filters.push(match Flood::behind(rule, context) {
                Some(flood) => flood.provisional(filter, context),
                None => ProvisionalFilter { filter, warrant: None, is_large: false },
            });
        }
        for target in self.unsent_in_turn(most, context.plan) {
            if message.filters.len() >= most {
                break;
            }
            self.unsent.remove(&target);
            let Some(flood) = self.floods.get_mut(&target) else { continue };
            flood.tried_at = instant;
            let is_first = flood.provisional_since.is_none();
            let filter = match judge(flood, context) {
                Verdict::Nothing | Verdict::Alert(_) => continue,
                Verdict::Widen(rule) => {
                    Filter { classes: rule.filter.classes | flood.classes, ..rule.filter.clone() }
                }
                Verdict::Start(permit) => {
                    // Of the many floods that wait for a place, each controller would choose another.
                    let is_queued = !flood.is_large() && ledger.has_alert(target, Unblocked::Budget);
                    if is_first && (is_queued || !has_room(flood, self.places, context)) {
                        continue;
                    }
                    self.places += usize::from(is_first);
                    let id = flood.id(ledger);
                    permit.filter(
                        flood.provisional_id.insert(id).clone(),
                        flood.classes,
                        None,
                        context.ledger.abilities(),
                    )
                }
            };
            if is_first {
                flood.provisional_since = Some(instant);
                message.arrived_at = message.arrived_at.min(flood.arrived_at);
            }
            message.filters.push(flood.provisional(filter, context));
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
        let (mut decisions, starts, alerts) = sort(self.floods.values(), context);
        let (mut allotment, mut is_whole) = (Allotment::default(), true);
        if starts.iter().all(|flood| has_room(flood, starts.len() - 1, context)) {
            decisions.extend(starts.iter().filter_map(|flood| budget::start(flood, context)));
        } else if context.instant < self.share_at {
            (self.has_news, is_whole) = (true, false);
        } else {
            let pause =
                Duration::from_millis(((context.ledger.rules().len() + starts.len()) / SHARED_PER_MS) as u64);
            self.share_at = context.instant + pause.min(LONGEST_PAUSE);
            allotment = budget::allot(&starts, &decisions, free_routes, context);
        }
        let crowded = std::mem::take(&mut allotment.crowded_out)
            .into_iter()
            .map(|target| (&self.floods[&target], Unblocked::Budget));
        let alerts = alerts
            .into_iter()
            .chain(crowded)
            .filter(|(flood, why)| !context.ledger.has_alert(flood.target(), *why));
        decisions.append(&mut allotment.decisions);
        decisions.extend(
            alerts
                .take(ALERTS_AT_ONCE)
                .map(|(flood, why)| Decision::alert(&flood.evidence, why, context.plan)),
        );
        (Allotment { decisions, ..allotment }, is_whole)
    }
}

/// Whether a flood needs a place in the budget, and the leader has found none for it.
pub(crate) fn is_crowded_out(flood: &Flood, context: Context<'_>) -> bool {
    context.ledger.has_alert(flood.target(), Unblocked::Budget) && !has_room(flood, 0, context)
}

pub(crate) fn has_room(flood: &Flood, taken: usize, context: Context<'_>) -> bool {
    context.ledger.rules().len() + taken < budget::places(&context.plan.policy, flood.is_large())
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
                let (_, classes, floods) =
                    widened.entry(rule.target()).or_insert((rule, ClassSet::NONE, Floods::default()));
                *classes = *classes | flood.classes;
                flood.join(floods, context.ledger);
            }
        }
    }
    let widenings =
        widened.into_values().map(|(rule, classes, floods)| Decision::widen(rule, classes, floods));
    (widenings.collect(), starts, alerts)
}

//! What the edge should hold: the committed rule set and the provisional filters, checked against the plan.
//!
//! A provisional filter takes the leader out of the time to block. It is refused if anything that could
//! forbid it has been committed since it was judged, it gives way to the committed filter for its target, and
//! it lapses if none comes. A lapsed one is taken again only on evidence that arrived after it was removed, so
//! a flood that goes on is blocked again at once, and repeating old evidence keeps nothing alive. A provisional
//! widening of a committed filter lapses in the same way, back to that filter.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Filter, Instant, Mitigation, NodeName, Plan, Threshold, Time};
use floodwall_node::RuleSet;
use floodwall_rules::is_fresh;
use floodwall_rules::policy::{self, Forbidden};
use floodwall_wire::rules::Provisional;
use foldhash::fast::FixedState;
use ipnet::IpNet;
use itertools::{EitherOrBoth, Itertools};

use crate::restrictions::Restrictions;

/// How long a provisional filter waits for its commit. With the grace and the removal, under ten seconds.
const PROVISIONAL_FOR: Duration = Duration::from_millis(8500);
/// How much longer it waits once it is found overdue. After a pause, its commit may be waiting unread.
const GRACE: Duration = Duration::from_millis(500);
/// For how long a lapse is remembered. By then any evidence from before it is stale.
const LAPSED_FOR: Duration = Duration::from_secs(20);

pub(crate) type Filters = BTreeMap<IpNet, Arc<Filter>>;
/// In a storm an enforcer runs with a cold cache, where a tree costs a miss at each level.
type ByTarget<T> = HashMap<IpNet, T, FixedState>;

/// How far a set can be trusted to be the current one, and so what may be done to a real edge for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Authority {
    /// From this node's disk, which may be an old copy. It may only fill an edge that is empty.
    Saved,
    /// From a controller that may lag. It may add and change, but not remove.
    Heard,
    /// The newest that a majority of the controllers have.
    Current,
}

/// How what an edge should hold has changed since the last order.
#[derive(Debug)]
pub(crate) struct Order {
    /// The version of the rule set that it carries out in full, if it does.
    pub(crate) version: Option<u64>,
    /// Each target's new filter, or `None` if it has none now.
    pub(crate) changes: Vec<(IpNet, Option<Arc<Filter>>)>,
    /// Sources that every filter spares.
    pub(crate) trusted: Vec<IpNet>,
    pub(crate) authority: Authority,
    pub(crate) budget: usize,
    /// How many filters there are now, whether or not this kind of edge holds them.
    pub(crate) rules: usize,
}

/// A provisional filter that waits for its commit.
#[derive(Debug)]
struct Awaiting {
    filter: Filter,
    until: Instant,
    is_overdue: bool,
}

#[derive(Debug)]
pub(crate) struct Wanted {
    me: NodeName,
    plan: Arc<Plan>,
    /// The plan no longer has this node. It will hear of no rule's end, so it must hold no filter.
    is_retired: bool,
    committed: Option<Arc<RuleSet>>,
    authority: Authority,
    restrictions: Restrictions,
    provisional: ByTarget<Awaiting>,
    /// The targets whose provisional filters lapsed, and when. Each held a place in the budget for 9 s.
    lapsed: BTreeMap<IpNet, Instant>,
    /// Nothing in `provisional` or `lapsed` is due before this.
    due: Option<Instant>,
    filters: ByTarget<Arc<Filter>>,
    refused: BTreeMap<IpNet, Forbidden>,
    changes: Vec<(IpNet, Option<Arc<Filter>>)>,
    changed: bool,
}

impl Wanted {
    pub(crate) fn new(me: NodeName, plan: Arc<Plan>, saved: Option<Arc<RuleSet>>) -> Self {
        let mut wanted = Self {
            me,
            plan: plan.clone(),
            is_retired: false,
            committed: saved,
            authority: Authority::Saved,
            restrictions: Restrictions::default(),
            provisional: ByTarget::default(),
            lapsed: BTreeMap::new(),
            due: None,
            filters: ByTarget::default(),
            changes: Vec::new(),
            refused: BTreeMap::new(),
            changed: false,
        };
        wanted.handle_plan(plan);
        wanted
    }

    pub(crate) fn handle_plan(&mut self, plan: Arc<Plan>) {
        self.is_retired = plan.members.iter().all(|member| member.name != self.me);
        self.plan = plan;
        let provisional: Vec<_> = self.provisional.values().map(|awaiting| awaiting.filter.clone()).collect();
        let committed = self.committed.clone();
        for filter in committed.iter().flat_map(|set| set.filters.values()).chain(&provisional) {
            self.admit(filter);
        }
        self.changed = true;
    }

    /// Takes a committed set, unless a newer one is known.
    pub(crate) fn handle_rules(&mut self, set: &Arc<RuleSet>, authority: Authority) {
        let known = self.committed.as_ref().map(|known| known.version);
        if (Some(set.version), authority) <= (known, self.authority) {
            return;
        }
        let heard = known.filter(|_| self.authority > Authority::Saved);
        self.authority = self.authority.max(authority);
        self.changed = true;
        let old = self.committed.replace(set.clone());
        let old = old.iter().flat_map(|old| old.filters.values());
        let (mut put, mut ended) = (Vec::new(), Vec::new());
        for pair in old.merge_join_by(set.filters.values(), |old, new| old.rule_id.cmp(&new.rule_id)) {
            match pair {
                EitherOrBoth::Both(old, new) if old == new => {}
                EitherOrBoth::Both(_, new) | EitherOrBoth::Right(new) => put.push(new),
                EitherOrBoth::Left(old) => {
                    self.provisional.remove(&old.target);
                    self.set(old.target, None);
                    ended.push(old.target);
                }
            }
        }
        self.restrictions.handle_step(heard, set.version, ended);
        for filter in put {
            self.lapsed.remove(&filter.target);
            if self.provisional.remove(&filter.target).is_none_or(|ahead| ahead.filter != *filter) {
                self.admit(filter);
            }
        }
    }

    pub(crate) fn handle_provisional(&mut self, provisional: Provisional, now: Time, instant: Instant) {
        if self.authority == Authority::Saved || !is_fresh(provisional.arrived_at, now) {
            return;
        }
        let arrived = Instant(instant.0 - now.ms_since(provisional.arrived_at).max(0) * 1000);
        let (new, widened) = (provisional.filters.into_iter(), provisional.widened.into_iter());
        for (mut filter, is_widened) in new.map(|it| (it, false)).chain(widened.map(|it| (it, true))) {
            let (target, held) = (filter.target, self.filters.get(&filter.target));
            let is_wanted = match held {
                Some(held) if is_widened && held.rule_id == filter.rule_id => {
                    filter = Filter { classes: held.classes | filter.classes, ..Filter::clone(held) };
                    filter.classes != held.classes
                }
                Some(_) => false,
                None => !is_widened && self.filters.len() < self.plan.policy.budget as usize,
            };
            if is_wanted
                && !self.restrictions.may_forbid(target, provisional.version)
                && self.lapsed.get(&target).is_none_or(|at| *at < arrived)
                && policy::permit(&self.plan, target).is_ok()
            {
                self.admit(&filter);
                // Widening what is itself provisional gives it no more time.
                let fresh = (instant + PROVISIONAL_FOR, false);
                let (until, is_overdue) =
                    self.provisional.get(&target).map_or(fresh, |it| (it.until, it.is_overdue));
                self.provisional.insert(target, Awaiting { filter, until, is_overdue });
                self.due = Some(self.due.map_or(until, |due| due.min(until)));
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, instant: Instant) {
        if self.due.is_none_or(|due| instant < due) {
            return;
        }
        self.lapsed.retain(|_, at| instant - *at < LAPSED_FOR);
        for awaiting in self.provisional.values_mut().filter(|it| it.until <= instant && !it.is_overdue) {
            (awaiting.until, awaiting.is_overdue) = (instant + GRACE, true);
        }
        let lapsed: Vec<_> = self.provisional.extract_if(|_, awaiting| awaiting.until <= instant).collect();
        let committed = self.committed.clone();
        for (target, awaiting) in lapsed {
            match committed.as_ref().and_then(|set| set.filters.get(&awaiting.filter.rule_id)) {
                Some(narrower) => self.admit(narrower),
                None => self.set(target, None),
            }
            self.lapsed.insert(target, instant);
        }
        let forget = self.lapsed.values().map(|at| *at + LAPSED_FOR);
        self.due = self.provisional.values().map(|awaiting| awaiting.until).chain(forget).min();
    }

    /// When `handle_tick` next has something to do.
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.due
    }

    /// What the edge should hold, if that has changed. An enforcer that knows no set gives no order.
    pub(crate) fn poll_order(&mut self) -> Option<Order> {
        let committed = self.committed.as_ref()?;
        std::mem::take(&mut self.changed).then(|| Order {
            version: self.refused.is_empty().then_some(committed.version),
            changes: std::mem::take(&mut self.changes),
            trusted: policy::outermost(self.plan.policy.trusted.iter().copied()),
            authority: self.authority,
            budget: self.plan.policy.budget as usize,
            rules: self.filters.len(),
        })
    }

    pub(crate) fn committed(&self) -> Option<&Arc<RuleSet>> {
        self.committed.as_ref()
    }

    pub(crate) fn authority(&self) -> Authority {
        self.authority
    }

    pub(crate) fn provisional_count(&self) -> usize {
        self.provisional.len()
    }

    /// The filters that this node's own check has kept from the edge.
    pub(crate) fn refused(&self) -> &BTreeMap<IpNet, Forbidden> {
        &self.refused
    }

    /// Whatever a controller says, a filter spares all that this node's plan spares.
    fn admit(&mut self, filter: &Filter) {
        match policy::permit(&self.plan, filter.target) {
            _ if self.is_retired => self.set(filter.target, None),
            Ok(permit) => {
                let except = policy::outermost(filter.except.iter().copied().chain(permit.except));
                let is_accepted = permit.row.escalation.threshold(filter.mitigation) != Threshold::Never;
                let mitigation = if is_accepted { filter.mitigation } else { Mitigation::Filter };
                let checked = Filter { except, mitigation, ..filter.clone() };
                self.set(filter.target, Some(Arc::new(checked)));
            }
            Err(why) => {
                self.set(filter.target, None);
                self.refused.insert(filter.target, why);
            }
        }
    }

    fn set(&mut self, target: IpNet, filter: Option<Arc<Filter>>) {
        match &filter {
            Some(filter) => self.filters.insert(target, filter.clone()),
            None => self.filters.remove(&target),
        };
        self.changes.push((target, filter));
        self.refused.remove(&target);
        self.changed = true;
    }
}

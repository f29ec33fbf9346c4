//! What the edge should hold: the committed rule set and the provisional filters, checked against the plan.
//!
//! A provisional filter takes the leader out of the time to block. It is refused if anything that could
//! forbid it has been committed since it was judged, it gives way to the committed filter for its target, and
//! it lapses if none comes. A lapsed one is taken again only on evidence that arrived after it was removed, so
//! a flood that goes on is blocked again at once, and repeating old evidence keeps nothing alive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Filter, Instant, Plan, Time};
use floodwall_node::RuleSet;
use floodwall_rules::policy::{self, Forbidden};
use floodwall_rules::{is_fresh, version};
use floodwall_wire::rules::Provisional;
use ipnet::IpNet;
use itertools::{EitherOrBoth, Itertools};

/// How long a provisional filter waits for its commit. With the grace and the removal, under ten seconds.
const PROVISIONAL_FOR: Duration = Duration::from_millis(8500);
/// How much longer it waits once it is found overdue. After a pause, its commit may be waiting unread.
const GRACE: Duration = Duration::from_millis(500);
/// For how long a lapse is remembered. By then any evidence from before it is stale.
const LAPSED_FOR: Duration = Duration::from_secs(20);

pub(crate) type Filters = BTreeMap<IpNet, Arc<Filter>>;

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

/// What an edge is told to hold.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    /// The version of the rule set that it carries out in full, if it does.
    pub(crate) version: Option<u64>,
    pub(crate) filters: Arc<Filters>,
    /// Sources that every filter spares.
    pub(crate) trusted: Vec<IpNet>,
    pub(crate) authority: Authority,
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
    plan: Arc<Plan>,
    committed: Option<Arc<RuleSet>>,
    authority: Authority,
    provisional: BTreeMap<IpNet, Awaiting>,
    /// The targets whose provisional filters lapsed, and when. Each held a place in the budget for 9 s.
    lapsed: BTreeMap<IpNet, Instant>,
    filters: Arc<Filters>,
    refused: BTreeMap<IpNet, Forbidden>,
    changed: bool,
}

impl Wanted {
    pub(crate) fn new(plan: Arc<Plan>, saved: Option<Arc<RuleSet>>) -> Self {
        let mut wanted = Self {
            plan: plan.clone(),
            committed: saved,
            authority: Authority::Saved,
            provisional: BTreeMap::new(),
            lapsed: BTreeMap::new(),
            filters: Arc::default(),
            refused: BTreeMap::new(),
            changed: false,
        };
        wanted.handle_plan(plan);
        wanted
    }

    pub(crate) fn handle_plan(&mut self, plan: Arc<Plan>) {
        self.plan = plan;
        let provisional: Vec<_> = self.provisional.values().map(|awaiting| awaiting.filter.clone()).collect();
        let committed = self.committed.clone();
        for filter in provisional.iter().chain(committed.iter().flat_map(|set| set.filters.values())) {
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
        self.authority = self.authority.max(authority);
        self.changed = true;
        let old = self.committed.replace(set.clone());
        let old = old.iter().flat_map(|old| old.filters.values());
        let mut put = Vec::new();
        for pair in old.merge_join_by(set.filters.values(), |old, new| old.rule_id.cmp(&new.rule_id)) {
            match pair {
                EitherOrBoth::Both(old, new) if old == new => {}
                EitherOrBoth::Both(_, new) | EitherOrBoth::Right(new) => put.push(new),
                EitherOrBoth::Left(old) => self.remove(old.target),
            }
        }
        for filter in put {
            self.provisional.remove(&filter.target);
            self.lapsed.remove(&filter.target);
            self.admit(filter);
        }
    }

    pub(crate) fn handle_provisional(&mut self, provisional: Provisional, now: Time, instant: Instant) {
        let Some(known) = self.committed.as_ref().filter(|_| self.authority > Authority::Saved) else {
            return;
        };
        if version::restricted_since(provisional.version, known.version)
            || !is_fresh(provisional.arrived_at, now)
        {
            return;
        }
        let arrived = Instant(instant.0 - now.ms_since(provisional.arrived_at).max(0) * 1000);
        for filter in provisional.filters {
            let target = filter.target;
            let is_new = !self.filters.contains_key(&target)
                && self.lapsed.get(&target).is_none_or(|at| *at < arrived);
            let has_room = self.filters.len() < self.plan.policy.budget as usize;
            if is_new && has_room && policy::permit(&self.plan, target).is_ok() {
                self.admit(&filter);
                self.provisional
                    .insert(target, Awaiting { filter, until: instant + PROVISIONAL_FOR, is_overdue: false });
            }
        }
    }

    pub(crate) fn handle_tick(&mut self, instant: Instant) {
        self.lapsed.retain(|_, at| instant - *at < LAPSED_FOR);
        for awaiting in self.provisional.values_mut().filter(|it| it.until <= instant && !it.is_overdue) {
            (awaiting.until, awaiting.is_overdue) = (instant + GRACE, true);
        }
        let lapsed: Vec<_> =
            self.provisional.extract_if(.., |_, awaiting| awaiting.until <= instant).collect();
        for (target, _) in lapsed {
            self.remove(target);
            self.lapsed.insert(target, instant);
        }
    }

    /// When `handle_tick` next has something to do.
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.provisional.values().map(|awaiting| awaiting.until).min()
    }

    /// What the edge should hold, if that has changed. An enforcer that knows no set gives no order.
    pub(crate) fn poll_order(&mut self) -> Option<Order> {
        let committed = self.committed.as_ref()?;
        std::mem::take(&mut self.changed).then(|| Order {
            version: self.refused.is_empty().then_some(committed.version),
            filters: self.filters.clone(),
            trusted: policy::outermost(self.plan.policy.trusted.iter().copied()),
            authority: self.authority,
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
        self.remove(filter.target);
        match policy::permit(&self.plan, filter.target) {
            Ok(permit) => {
                let except = policy::outermost(filter.except.iter().copied().chain(permit.except));
                let blackhole = filter.blackhole && permit.row.blackhole;
                let checked = Filter { except, blackhole, ..filter.clone() };
                Arc::make_mut(&mut self.filters).insert(filter.target, Arc::new(checked));
            }
            Err(why) => drop(self.refused.insert(filter.target, why)),
        }
    }

    fn remove(&mut self, target: IpNet) {
        Arc::make_mut(&mut self.filters).remove(&target);
        self.refused.remove(&target);
        self.changed = true;
    }
}

//! What the edge should hold: the committed rule set and the provisional filters, checked against the plan.
//!
//! A target's filter is its committed one, [joined](floodwall_model::Matching::join) by its provisional one. Each message costs only as much as
//! it changes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{ClassSet, EVERYWHERE, Filter, Instant, NodeName, Plan, Role, Time};
use floodwall_node::RuleFeed;
use floodwall_policy::{self as policy, Forbidden, Guard, is_fresh};
use floodwall_wire::edge::{Orphan, Queued};
use floodwall_wire::rules::{Advice, Provisional, ProvisionalFilter, RuleUpdate};
use floodwall_wire::veto::Vetoes;
use ipnet::IpNet;

use crate::outgoing::Outgoing;
use crate::provisional::{Awaiting, ByTarget, Provisionals};

pub(crate) type Filters = BTreeMap<IpNet, Arc<Filter>>;

/// How far a set can be trusted to be the current one, and so what may be done to a real edge for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Authority {
    /// From this node's disk, which may be an old copy. It counts only for an edge that was found empty, or holding it.
    Saved,
    /// From a controller that may lag. It may add and change, but not remove.
    Heard,
    /// The newest that a majority of the controllers have, or one that a controller in touch with them vouches for.
    Current,
}

/// How many rules an edge may hold, or routes if it counts those.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    /// Without its last tenth.
    pub(crate) ordinary: usize,
    pub(crate) all: usize,
}

/// Whether a wider filter stops these classes of traffic to a target inside it.
pub(crate) fn covers(wider: &Filter, target: IpNet, classes: ClassSet) -> bool {
    classes.without(wider.whole()).is_empty() && !policy::is_spared(&wider.except, target)
}

fn narrowest_cover(filter: &Filter, among: &ByTarget<Arc<Filter>>) -> Option<IpNet> {
    std::iter::successors(filter.target.supernet(), IpNet::supernet)
        .find(|net| among.get(net).is_some_and(|cover| covers(cover, filter.target, filter.touched())))
}

fn is_needless(filter: &Filter, committed: &ByTarget<Arc<Filter>>) -> bool {
    narrowest_cover(filter, committed).is_some_and(|it| committed[&it].action == filter.action)
}

/// Whose first filter a change is. The greater goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Haste {
    Cover,
    Flood,
}

/// How what an edge should hold has changed since the last order.
#[derive(Clone, Debug)]
pub(crate) struct Order {
    /// The version of the committed set, once there is one.
    pub(crate) version: Option<u64>,
    /// Each target's new filter, or `None` if it has none now.
    pub(crate) changes: Vec<(IpNet, Option<Arc<Filter>>)>,
    /// Sources that every filter spares.
    pub(crate) trusted: Vec<IpNet>,
    pub(crate) guard: Arc<Guard>,
    pub(crate) authority: Authority,
    pub(crate) budget: Budget,
    /// More targets that may take the last tenth of the budget.
    pub(crate) large: Vec<IpNet>,
    /// The targets whose changes are for new floods.
    pub(crate) urgent: Vec<(IpNet, Haste)>,
    /// Set while a paced edge holds changes back.
    pub(crate) queued: Option<Queued>,
    /// How many filters there are now, whether or not this kind of edge holds them.
    pub(crate) rules: usize,
}

#[derive(Debug)]
pub(crate) struct Wanted {
    me: NodeName,
    guard: Arc<Guard>,
    pub(crate) outgoing: Outgoing,
    /// The version of the plan behind the guard.
    plan: u64,
    /// The plan no longer has this node. It will hear of no rule's end, so it must hold no filter.
    is_retired: bool,
    /// The version of `committed`, once there is a set.
    version: Option<u64>,
    committed: ByTarget<Arc<Filter>>,
    /// The targets on which it has changed since that was last asked. `None` if it has been replaced.
    recommitted: Option<Vec<IpNet>>,
    vetoes: Vetoes,
    settled_at: Time,
    authority: Authority,
    feed: RuleFeed,
    /// How many controllers are a majority.
    majority: usize,
    provisional: Provisionals,
    /// The edge holds the budget itself, in routes. It can have a rule wait, so no flood's filter is given up for one.
    pub(crate) counts_routes: bool,
    /// The version under which the provisional filters last made way for covers.
    swept: Option<u64>,
    filters: ByTarget<Arc<Filter>>,
    refused: BTreeMap<IpNet, Forbidden>,
    changes: Vec<(IpNet, Option<Arc<Filter>>)>,
    large: Vec<IpNet>,
    urgent: Vec<(IpNet, Haste)>,
    changed: bool,
}

impl Wanted {
    /// `saved` is the set from this node's disk.
    pub(crate) fn new(me: NodeName, plan: &Plan, saved: Option<RuleUpdate>) -> Self {
        let mut wanted = Self {
            me,
            guard: Guard::new(plan).into(),
            outgoing: Outgoing::default(),
            plan: plan.version,
            is_retired: false,
            version: None,
            committed: ByTarget::default(),
            recommitted: None,
            vetoes: Vetoes::default(),
            settled_at: Time::default(),
            authority: Authority::Saved,
            feed: RuleFeed::default(),
            majority: 1,
            provisional: Provisionals::default(),
            counts_routes: false,
            swept: None,
            filters: ByTarget::default(),
            changes: Vec::new(),
            refused: BTreeMap::new(),
            large: Vec::new(),
            urgent: Vec::new(),
            changed: false,
        };
        wanted.follow_members(plan);
        saved.into_iter().for_each(|saved| wanted.apply(saved));
        wanted
    }

    fn follow_members(&mut self, plan: &Plan) {
        self.is_retired = plan.members.iter().all(|member| member.name != self.me);
        self.majority = plan.with_role(Role::Controller).count() / 2 + 1;
        self.changed = true;
    }

    pub(crate) fn handle_plan(&mut self, plan: &Plan, now: Time) {
        let (was_retired, earlier) = (self.is_retired, self.guard.clone());
        self.follow_members(plan);
        (self.guard, self.plan) = (Guard::new(plan).into(), plan.version);
        let changed = self.guard.differs_in(&earlier);
        self.outgoing.handle_plan(earlier, plan, now);
        self.handle_time(now);
        self.refresh_in(if self.is_retired == was_retired { &changed } else { &EVERYWHERE });
    }

    pub(crate) fn handle_time(&mut self, now: Time) {
        while let Some(changed) = self.outgoing.poll_change(&self.guard, now) {
            self.refresh_in(&changed);
        }
    }

    fn refresh_in(&mut self, changed: &[IpNet]) {
        let is_due = |target: &IpNet| !policy::touching(changed, *target).is_empty();
        let targets: Vec<_> =
            self.committed.keys().chain(self.provisional.by_target.keys()).copied().filter(is_due).collect();
        targets.into_iter().for_each(|target| self.refresh(target));
        self.keep_budget();
    }

    /// Nothing is kept either, or a restart out of the controllers' reach would bring it back.
    pub(crate) fn handle_retirement(&mut self) {
        self.authority = Authority::Current;
        self.provisional.by_target.clear();
        let targets: Vec<_> = self.filters.keys().chain(self.committed.keys()).copied().collect();
        self.apply(RuleUpdate::default());
        targets.into_iter().for_each(|target| self.refresh(target));
    }

    pub(crate) fn handle_down(&mut self, controller: &NodeName) {
        self.feed.handle_down(controller);
    }

    /// Takes a committed set or a change to it, unless a newer one is known. Returns whether it was news.
    pub(crate) fn handle_rules(&mut self, from: &NodeName, update: RuleUpdate, instant: Instant) -> bool {
        let (before, update) = (self.authority, self.feed.handle_update(from, update, self.version));
        if before != Authority::Current && (update.is_some() || before == Authority::Heard) {
            let is_majority = self.feed.sources() >= self.majority;
            self.authority = if is_majority { Authority::Current } else { Authority::Heard };
            self.changed |= self.authority != before;
        }
        let Some(update) = update.filter(|it| before == Authority::Saved || !self.holds(it)) else {
            return false;
        };
        let settled_at = update.settled_at;
        self.apply(update);
        if std::mem::replace(&mut self.settled_at, settled_at) != settled_at {
            self.provisional.handle_settlement(settled_at, instant);
            self.drop_covered(|it| it.is_orphan);
        }
        self.keep_budget();
        true
    }

    pub(crate) fn handle_provisional(&mut self, provisional: Provisional, now: Time, instant: Instant) {
        let Provisional { version: judged, plan, arrived_at, mut filters, .. } = provisional;
        if !is_fresh(arrived_at, now) {
            return;
        }
        filters.retain(|filter| !self.forbids(filter, judged, plan));
        let unplaced =
            filters.iter().filter(|it| it.is_large && !self.filters.contains_key(&it.filter.target)).count();
        self.make_room(policy::places(&self.guard.policy, true).saturating_sub(unplaced), false);
        filters.sort_by_key(|it| !it.is_large);
        self.large.extend(filters.iter().filter(|it| it.is_large).map(|it| it.filter.target));
        filters.into_iter().for_each(|filter| self.offer(Awaiting::new(filter, judged, instant)));
    }

    /// For an enforcer that stops.
    pub(crate) fn take_provisional(&mut self) -> Vec<Awaiting> {
        std::mem::take(&mut self.provisional.by_target).into_values().collect()
    }

    /// Goes on with the provisional filters of the program before this one.
    pub(crate) fn inherit(&mut self, awaiting: Vec<Awaiting>, instant: Instant) {
        for mut awaiting in awaiting {
            let target = awaiting.filter.target;
            awaiting.since = instant;
            self.large.extend(awaiting.is_large.then_some(target));
            self.provisional.by_target.insert(target, awaiting);
            // The saved set may be the later.
            if let Some(veto) = self.vetoes.by_target.get(&target) {
                self.provisional.handle_veto(target, veto);
            }
            self.refresh(target);
        }
    }

    /// Whether this node knows of something against a filter that its controller, with these versions of the rule set
    /// and the plan, could not know.
    fn forbids(&self, new: &ProvisionalFilter, judged: u64, plan: u64) -> bool {
        let ProvisionalFilter {
            filter: filter @ Filter { target, .. }, arrived_at, grounds, needs_rule, ..
        } = new;
        let has_lost_its_rule =
            || *needs_rule && self.committed.get(target).is_none_or(|rule| rule.rule_id != filter.rule_id);
        self.vetoes.forbids(*target, judged, *arrived_at)
            || (plan < self.plan && self.guard.grounds(*target) != *grounds)
            || (Some(judged) < self.version && (has_lost_its_rule() || is_needless(filter, &self.committed)))
    }

    /// The edge is short of routes, so the provisional filters inside covers leave theirs to those.
    pub(crate) fn handle_shortage(&mut self) {
        if self.counts_routes && std::mem::replace(&mut self.swept, self.version) != self.version {
            self.make_room(0, false);
        }
    }

    pub(crate) fn handle_advice(&mut self, Advice { version }: Advice) {
        if self.authority == Authority::Heard && self.version >= Some(version) {
            self.authority = Authority::Current;
        }
        self.changed = true;
    }

    /// What the edge should hold, if that has changed. An enforcer that has heard of no filter gives no order.
    pub(crate) fn poll_order(&mut self) -> Option<Order> {
        let has_provisional = self.provisional.by_target.values().any(|it| !it.is_recalled);
        let is_due =
            std::mem::take(&mut self.changed) && (self.version.is_some() || !self.changes.is_empty());
        is_due.then(|| Order {
            version: self.version,
            changes: std::mem::take(&mut self.changes),
            trusted: policy::outermost(self.guard.policy.trusted.iter().copied()),
            guard: self.guard.clone(),
            // Controllers that cannot vote send no set, and their filters must still reach the edge.
            authority: self.authority.max(if has_provisional { Authority::Heard } else { Authority::Saved }),
            budget: Budget {
                ordinary: policy::places(&self.guard.policy, false),
                all: policy::places(&self.guard.policy, true),
            },
            large: std::mem::take(&mut self.large),
            urgent: std::mem::take(&mut self.urgent),
            queued: None,
            rules: self.filters.len(),
        })
    }

    /// The version of the committed set.
    pub(crate) fn version(&self) -> Option<u64> {
        self.version
    }

    pub(crate) fn floor(&self) -> u64 {
        self.feed.floor(self.version)
    }

    pub(crate) fn vetoes(&self) -> &Vetoes {
        &self.vetoes
    }

    pub(crate) fn committed(&self) -> impl ExactSizeIterator<Item = &Filter> {
        self.committed.values().map(|filter| &**filter)
    }

    pub(crate) fn committed_on(&self, target: IpNet) -> Option<&Filter> {
        self.committed.get(&target).map(|filter| &**filter)
    }

    /// The targets whose committed filters may have changed since the last call. `None` if any may have.
    pub(crate) fn take_recommitted(&mut self) -> Option<Vec<IpNet>> {
        self.recommitted.replace(Vec::new())
    }

    pub(crate) fn has(&self, target: IpNet) -> bool {
        self.filters.contains_key(&target)
    }

    pub(crate) fn is_provisional(&self, target: IpNet) -> bool {
        self.provisional.by_target.contains_key(&target)
    }

    /// The wider filter that one at the edge stands for, if its own target has none any more.
    pub(crate) fn cover_of(&self, held: &Filter) -> Option<&Filter> {
        let cover = (!self.has(held.target)).then(|| narrowest_cover(held, &self.filters))??;
        Some(&self.filters[&cover])
    }

    pub(crate) fn authority(&self) -> Authority {
        self.authority
    }

    pub(crate) fn provisional_count(&self) -> usize {
        self.provisional.by_target.len()
    }

    pub(crate) fn orphans(
        &self,
        sample: (usize, u64),
        has_dropped: impl Fn(IpNet) -> bool,
    ) -> (Vec<Orphan>, bool) {
        self.provisional.orphans(self.version.unwrap_or(0), sample, has_dropped)
    }

    pub(crate) fn lasting_provisional(&self, now: Instant) -> impl Iterator<Item = &Awaiting> + Clone {
        self.provisional.lasting(now)
    }

    pub(crate) fn has_overdue_filters(&self, now: Instant) -> bool {
        self.provisional.has_overdue(now)
    }

    /// The filters that this node's own check has kept from the edge.
    pub(crate) fn refused(&self) -> &BTreeMap<IpNet, Forbidden> {
        &self.refused
    }

    /// Whether an update only repeats the committed set.
    fn holds(&self, update: &RuleUpdate) -> bool {
        let is_held =
            |filter: &Filter| self.committed.get(&filter.target).is_some_and(|held| **held == *filter);
        self.version == Some(update.version)
            && update.vetoes == self.vetoes
            && update.put.len() == self.committed.len()
            && update.put.iter().all(is_held)
    }

    fn apply(&mut self, RuleUpdate { version, since, put, remove, vetoes, .. }: RuleUpdate) {
        (self.version, self.changed) = (Some(version), true);
        self.recommitted.take_if(|it| since.is_none() || it.len() > self.committed.len());
        if let Some(targets) = &mut self.recommitted {
            targets.extend(put.iter().map(|it| it.target).chain(remove.iter().map(|it| it.target)));
        }
        let mut ended = Vec::new();
        if since.is_none() {
            self.vetoes = Vetoes::default();
            let kept: ByTarget<_> = put.iter().map(|filter| (filter.target, &filter.rule_id)).collect();
            let gone = self.committed.extract_if(|target, old| kept.get(target) != Some(&&old.rule_id));
            ended.extend(gone.map(|(_, old)| old));
        }
        for removal in remove {
            if self.committed.get(&removal.target).is_some_and(|old| old.rule_id == removal.id) {
                ended.extend(self.committed.remove(&removal.target));
            }
        }
        ended.iter().for_each(|old| self.provisional.handle_end(old));
        let mut touched = Vec::from_iter(ended.iter().map(|old| old.target));
        let vetoed =
            vetoes.by_target.iter().filter(|(target, veto)| self.provisional.handle_veto(**target, veto));
        touched.extend(vetoed.map(|(target, _)| *target));
        self.vetoes.apply(vetoes);
        let mut has_cover = false;
        for filter in put {
            let target = filter.target;
            let held = self.filters.get(&target).filter(|held| ***held == filter).cloned();
            if self
                .provisional
                .by_target
                .get_mut(&target)
                .is_some_and(|it| it.is_met_by(&filter, version) && !it.outlasts(&filter))
            {
                has_cover |= self.provisional.by_target.remove(&target).is_some_and(|it| it.is_cover);
            }
            // Most commits only confirm what the edge has.
            touched.extend(
                (held.is_none() || self.provisional.by_target.contains_key(&target)).then_some(target),
            );
            self.committed.insert(target, held.unwrap_or_else(|| Arc::new(filter)));
        }
        touched.into_iter().for_each(|target| self.refresh(target));
        if has_cover {
            self.drop_covered(|_| true);
        }
    }

    /// No commit will follow a provisional filter whose flood a cover has taken on, and its place may be needed. As an orphan, it
    /// would have every edge send its warrant each second.
    fn drop_covered(&mut self, may_go: impl Fn(&Awaiting) -> bool) {
        let is_covered = |target: &IpNet, it: &mut Awaiting| {
            may_go(it) && !self.committed.contains_key(target) && is_needless(&it.filter, &self.committed)
        };
        let covered = Vec::from_iter(self.provisional.by_target.extract_if(is_covered).map(|(it, _)| it));
        covered.into_iter().for_each(|target| self.refresh(target));
    }

    fn offer(&mut self, mut new: Awaiting) {
        let (target, is_cover) = (new.filter.target, new.is_cover);
        if let Some(id) = self.vetoes.next_id(target, new.judged) {
            new.filter.rule_id = id.clone();
        }
        let committed = self.committed.get(&target).map(|filter| &**filter);
        let taken =
            if self.counts_routes && new.is_large { self.provisional_count() } else { self.filters.len() };
        let has_place =
            self.filters.contains_key(&target) || taken < policy::places(&self.guard.policy, new.is_large);
        if has_place
            && !committed.zip(self.version).is_some_and(|(filter, version)| new.is_met_by(filter, version))
        {
            let is_held =
                self.filters.get(&target).is_some_and(|held| held.answer().holds(&new.filter.matching()));
            self.provisional.insert(new, committed);
            if !is_held {
                self.urgent.push((target, if is_cover { Haste::Cover } else { Haste::Flood }));
                self.refresh(target);
            }
        }
    }

    /// The leader may have given the places to other floods than those that have provisional filters.
    fn keep_budget(&mut self) {
        let (ordinary, budget) =
            (policy::places(&self.guard.policy, false), policy::places(&self.guard.policy, true));
        if self.filters.len() > policy::calm_places(&self.guard.policy) {
            self.drop_covered(|_| true);
        }
        if self.filters.len() > ordinary {
            let large = self.provisional.by_target.values().filter(|awaiting| awaiting.is_large).count();
            self.make_room(ordinary + large, false);
            self.make_room(budget, true);
        }
    }

    /// Gives up provisional filters until no more than `places` filters are left. Those that a wider committed filter
    /// stands for all go, and then the newest. Those of large floods go last, and only if they `must`.
    fn make_room(&mut self, places: usize, must: bool) {
        if self.filters.len() <= places {
            return;
        }
        let unruled =
            self.provisional.by_target.values().filter(|it| !self.committed.contains_key(&it.filter.target));
        let mut spare: Vec<_> = unruled
            .map(|it| {
                (
                    narrowest_cover(&it.filter, &self.committed).is_none(),
                    it.is_large,
                    Reverse(it.since),
                    it.filter.target,
                )
            })
            .collect();
        spare.sort_unstable();
        for (is_needed, is_large, _, target) in spare {
            if is_needed && (self.counts_routes || self.filters.len() <= places || (is_large && !must)) {
                return;
            }
            self.provisional.by_target.remove(&target);
            self.refresh(target);
        }
    }

    /// Works out a target's filter again.
    fn refresh(&mut self, target: IpNet) {
        let (committed, awaiting) = (self.committed.get(&target), self.provisional.by_target.get(&target));
        let wanted = match (committed, awaiting.map(|awaiting| &awaiting.filter)) {
            _ if self.is_retired => None,
            (Some(committed), Some(ahead)) => {
                let mut both = Filter::clone(committed);
                both.widen(&ahead.matching());
                Some(Arc::new(both))
            }
            (committed, ahead) => committed.cloned().or(ahead.cloned().map(Arc::new)),
        };
        self.changed |= self.refused.remove(&target).is_some();
        let checked = wanted.map(|filter| self.check(filter)).transpose().unwrap_or_else(|why| {
            self.provisional.by_target.remove(&target);
            if self.committed.contains_key(&target) {
                self.refused.insert(target, why);
            }
            None
        });
        let before = match &checked {
            Some(filter) => self.filters.insert(target, filter.clone()),
            None => self.filters.remove(&target),
        };
        if before != checked {
            self.changes.push((target, checked));
            self.changed = true;
        }
    }

    /// Whatever a controller says, a filter spares all that this node's plan spares. A committed one may wait for its second.
    fn check(&self, filter: Arc<Filter>) -> Result<Arc<Filter>, Forbidden> {
        let (newest, in_force) = (self.guard.correct(&filter), self.outgoing.in_force());
        let waits = |_: &&Guard| newest != Ok(None) && self.committed.contains_key(&filter.target);
        let earlier = in_force.filter(waits).map(|guard| guard.correct(&filter)).filter(Result::is_ok);
        Ok(earlier.unwrap_or(newest)?.map_or(filter, Arc::new))
    }
}

//! The changes that wait for an edge with a stated `routes_per_second`. Nothing here does I/O.
//!
//! A router works through its updates in turn, so what has been sent can be neither overtaken nor taken back. Changes therefore
//! wait here, and the routers get only as many as keep them busy. A new flood's filter passes every other change, and one that a
//! cover replaces meanwhile is never sent.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_model::{Filter, Instant};
use floodwall_policy::{self as policy, Guard};
use floodwall_wire::edge::Queued;
use ipnet::IpNet;

use super::bgp;
use crate::wanted::{Authority, Filters, Haste, Order, covers};

/// A real edge is given work for twice as long as its last round took, within these bounds.
const AHEAD: [Duration; 2] = [Duration::from_millis(30), Duration::from_millis(300)];
/// A new flood's filter joins the routers' queue even when that is this much longer.
const URGENT_AHEAD: Duration = Duration::from_millis(100);

/// A change takes at most so many times the routes that it was reckoned at. Any more were announced again after a restart, and
/// the routers may have them already.
const MOST_MISJUDGED: usize = 4;

/// The first goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// A single new flood's. The newest goes first, since a crowd ahead of it is another customer's.
    Flood(Reverse<u64>),
    /// A new storm's.
    Cover(u64),
    /// The plan demands it.
    Demanded(Reverse<u64>),
    /// A flood's first filter, of which the edge has heard only by its commit.
    Missed(u64),
    /// An operator's. The newest goes first, so that a person need not wait for a script.
    Ordered(Reverse<u64>),
    Change(u64),
    End,
    /// A wider filter does the same to that traffic, so the change lets nothing through and stops nothing.
    Hidden,
}

struct Waiting {
    filter: Option<Arc<Filter>>,
    /// The number of the last order that changed it.
    order: u64,
    /// The last version of the rule set that the edge has without it.
    version: Option<u64>,
    haste: Option<Haste>,
    is_large: bool,
}

pub(super) struct Queue {
    settings: Settings,
    /// What has been passed on.
    held: Filters,
    waiting: BTreeMap<IpNet, Waiting>,
    /// The lengths of all targets so far.
    lengths: BTreeSet<u8>,
    /// The waiting targets, the next one last. Some may wait no longer.
    turns: Vec<(Turn, IpNet)>,
    /// The last order and its number, with the changes that need not wait.
    last: Option<(u64, Order)>,
    has_news: bool,
    /// The edge has been given a current set. Until then it may hold anything, and would remove what is held back.
    is_paced: bool,
    /// When the routers should have worked through all that they were sent.
    idle_at: Instant,
    ahead: Duration,
    /// How many routes have been reckoned with since the last round.
    reckoned: usize,
    /// How many more the edge has room for, if it counts routes.
    free_routes: Option<usize>,
    /// How many routes the edge holds for each destination, if it cuts drops up around trusted sources.
    pub(super) cut_up: BTreeMap<IpNet, usize>,
}

impl Queue {
    pub(super) fn new(settings: Settings, held: Filters) -> Self {
        Self {
            ahead: if settings.device().is_some() { AHEAD[0] } else { Duration::ZERO },
            settings,
            lengths: held.keys().map(IpNet::prefix_len).collect(),
            held,
            waiting: BTreeMap::new(),
            turns: Vec::new(),
            last: None,
            has_news: false,
            is_paced: false,
            idle_at: Instant::default(),
            reckoned: 0,
            free_routes: None,
            cut_up: BTreeMap::new(),
        }
    }

    pub(super) fn handle_settings(&mut self, settings: Settings) {
        self.settings = settings;
    }

    pub(super) fn handle_order(&mut self, mut order: Order, now: Instant) {
        if self.waiting.is_empty() {
            self.idle_at = self.idle_at.max(now);
        }
        let (changes, urgent) = (std::mem::take(&mut order.changes), std::mem::take(&mut order.urgent));
        let (mut number, mut version) = (0, None);
        if let Some((before, last)) = self.last.take() {
            (number, version, order.changes) = (before + 1, last.version, last.changes);
            order.large.extend(last.large);
        }
        // A retirement takes the version back.
        self.is_paced &= order.version >= version;
        for (target, filter) in changes {
            self.lengths.insert(target.prefix_len());
            let held = self.held.get(&target);
            if is_alike(held, filter.as_ref()) {
                order.large.extend(self.waiting.remove(&target).filter(|it| it.is_large).map(|_| target));
                self.pass_on(target, filter, &mut order);
                continue;
            }
            let new = Waiting { filter: None, order: number, version, haste: None, is_large: false };
            let waiting = self.waiting.entry(target).or_insert(new);
            if !is_alike(waiting.filter.as_ref(), filter.as_ref()) {
                waiting.order = number;
            }
            waiting.haste = waiting.haste.filter(|_| filter.is_some());
            waiting.filter = filter;
        }
        for (target, haste) in urgent {
            self.waiting.entry(target).and_modify(|it| it.haste = it.haste.max(Some(haste)));
        }
        order.large.retain(|target| self.waiting.get_mut(target).map(|it| it.is_large = true).is_none());
        (self.last, self.has_news) = (Some((number, order)), true);
        self.turns.clear();
    }

    /// A real edge has taken this long to send so many updates and read its routes back.
    pub(super) fn handle_round(&mut self, took: Duration, sent: usize, free_routes: Option<usize>) {
        let reckoned = std::mem::take(&mut self.reckoned);
        let [sent, reckoned] = [sent.min(MOST_MISJUDGED * reckoned), reckoned].map(|it| self.time_for(it));
        self.idle_at = Instant((self.idle_at + sent).0 - reckoned.as_micros() as i64);
        (self.ahead, self.free_routes) = ((2 * took).clamp(AHEAD[0], AHEAD[1]), free_routes);
    }

    /// When `poll` will next have something, unless an order comes first.
    pub(super) fn due(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then(|| Instant(self.idle_at.0 - self.ahead.as_micros() as i64 / 2))
    }

    pub(super) fn poll(&mut self, now: Instant) -> Option<Order> {
        if !std::mem::take(&mut self.has_news) && self.due().is_none_or(|due| now < due) {
            return None;
        }
        let (_, last) = self.last.as_mut()?;
        let (changes, large) = (std::mem::take(&mut last.changes), std::mem::take(&mut last.large));
        let mut order = Order { changes, large, ..last.clone() };
        if self.turns.is_empty() {
            self.turns.extend(
                self.waiting
                    .keys()
                    .map(|target| (self.turn(*target, &order.guard), *target))
                    .collect::<Vec<_>>(),
            );
            self.turns.sort_unstable_by_key(|(turn, target)| Reverse((*turn, target.prefix_len(), *target)));
        }
        // A simulated router goes on working while its enforcer sleeps.
        if self.settings.device().is_some() {
            self.idle_at = self.idle_at.max(now);
        }
        while let Some(&(turn, target)) = self.turns.last() {
            let is_real_news = matches!(turn, Turn::Flood(_)) && self.settings.device().is_some();
            if self.is_paced && self.idle_at > now + self.ahead + URGENT_AHEAD * is_real_news.into() {
                break;
            }
            self.turns.pop();
            self.make_room_for(target, &mut order);
            self.release(target, &mut order);
        }
        if !self.is_paced {
            (self.idle_at, self.reckoned, self.is_paced) = (now, 0, order.authority == Authority::Current);
        }
        let waiting = self.waiting.iter().filter(|(_, it)| it.filter.is_some()).map(|(target, _)| *target);
        let newest = order.version.filter(|_| !self.waiting.is_empty());
        order.queued = newest.map(|version| Queued { version, waiting: waiting.collect() });
        order.version = self.waiting.values().map(|it| it.version).fold(order.version, Option::min);
        order.rules = self.held.len();
        Some(order)
    }

    fn wider(&self, target: IpNet) -> impl Iterator<Item = IpNet> {
        let lengths = self.lengths.range(..target.prefix_len());
        lengths.map(move |length| IpNet::new_assert(target.addr(), *length).trunc())
    }

    fn turn(&self, target: IpNet, guard: &Guard) -> Turn {
        let (waiting, held) = (&self.waiting[&target], self.held.get(&target));
        let hasty = waiting.haste.map(|haste| match haste {
            Haste::Flood => Turn::Flood(Reverse(waiting.order)),
            Haste::Cover => Turn::Cover(waiting.order),
        });
        let changes_spared =
            held.zip(waiting.filter.as_ref()).is_some_and(|(old, new)| old.except != new.except);
        if changes_spared || held.is_some_and(|it| guard.correct(it) != Ok(None)) {
            return hasty.unwrap_or(Turn::Demanded(Reverse(waiting.order)));
        }
        let both = || waiting.filter.iter().chain(held);
        let classes = both().map(|it| it.touched()).reduce(|new, old| new | old).unwrap_or_default();
        let does_the_same = |wider: &Arc<Filter>| {
            covers(wider, target, classes) && both().all(|it| it.action == wider.action)
        };
        // A flood cannot rely on a wider filter that has a long wait ahead of it.
        let wanted = |net| match self.waiting.get(&net) {
            Some(wider) if hasty.is_some() && wider.haste.is_none() => {
                wider.filter.as_ref().filter(|it| it.manual.is_none())
            }
            wider => wider.map_or(self.held.get(&net), |it| it.filter.as_ref()),
        };
        let is_plain = |it: &Arc<Filter>| it.manual.is_none() && it.step() == Default::default();
        let is_hidden =
            waiting.filter.iter().all(is_plain) && self.wider(target).filter_map(wanted).any(does_the_same);
        match (&waiting.filter, hasty) {
            _ if is_hidden => Turn::Hidden,
            (None, _) => Turn::End,
            (_, Some(turn)) => turn,
            (Some(new), _) if new.manual.is_some() => Turn::Ordered(Reverse(waiting.order)),
            _ if held.is_none() => Turn::Missed(waiting.order),
            _ => Turn::Change(waiting.order),
        }
    }

    /// Ends that wait still hold their places, so they go first where those are needed.
    fn make_room_for(&mut self, target: IpNet, order: &mut Order) {
        let Some(new) = self.waiting.get(&target).and_then(|it| it.filter.as_ref()) else { return };
        let (needed, spare) = (self.routes(new), policy::spare_places(order.budget.ordinary));
        while self.free_routes.map_or(self.held.len() >= order.budget.ordinary, |free| free < needed + spare)
            && let Some((&end, _)) = self.waiting.iter().find(|(_, it)| it.filter.is_none())
        {
            self.release(end, order);
        }
    }

    fn release(&mut self, target: IpNet, order: &mut Order) {
        let Some(Waiting { filter, is_large, .. }) = self.waiting.remove(&target) else { return };
        let [old, new] =
            [self.held.get(&target), filter.as_ref()].map(|it| it.map_or(0, |it| self.routes(it)));
        let updates = old.max(new).max(self.cut_up.remove(&target).unwrap_or(0));
        self.idle_at = self.idle_at + self.time_for(updates);
        self.reckoned += updates;
        self.free_routes = self.free_routes.map(|free| (free + old).saturating_sub(new));
        if filter.is_none() {
            // No filter goes before those that take over its floods.
            let inside = self.waiting.range(target..).map(|(it, _)| *it).take_while(|it| target.contains(it));
            let is_block = |it: &IpNet| self.waiting.get(it).is_some_and(|it| it.filter.is_some());
            let heirs = Vec::from_iter(self.wider(target).chain(inside).filter(is_block));
            heirs.into_iter().for_each(|heir| self.release(heir, order));
        }
        order.large.extend(is_large.then_some(target));
        self.pass_on(target, filter, order);
    }

    fn pass_on(&mut self, target: IpNet, filter: Option<Arc<Filter>>, order: &mut Order) {
        match &filter {
            Some(filter) => self.held.insert(target, filter.clone()),
            None => self.held.remove(&target),
        };
        order.changes.push((target, filter));
    }

    /// A simulated edge takes a filter as one route.
    fn routes(&self, filter: &Filter) -> usize {
        if let Settings::Bgp(settings) = &self.settings { bgp::reckon_routes(filter, settings) } else { 1 }
    }

    fn time_for(&self, routes: usize) -> Duration {
        self.settings
            .routes_per_second()
            .map_or(Duration::ZERO, |pace| Duration::from_secs(routes as u64) / pace)
    }
}

/// Whether two filters take the same routes.
fn is_alike(one: Option<&Arc<Filter>>, other: Option<&Arc<Filter>>) -> bool {
    one.zip(other).map_or(one.is_none() && other.is_none(), |(one, other)| {
        (&one.except, one.step(), &one.manual) == (&other.except, other.step(), &other.manual)
            && one.matches().eq(other.matches())
    })
}

#[cfg(test)]
mod tests {
    use floodwall_model::{ClassSet, Plan};

    use super::*;
    use crate::edge::specimens::net;
    use crate::wanted::Budget;

    fn order(version: u64, targets: impl Iterator<Item = IpNet>) -> Order {
        let filter = |target| Filter { classes: ClassSet::ALL, ..Filter::dropping("r".into(), target) };
        let (customers, members, policy) = Default::default();
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members, policy };
        Order {
            version: Some(version),
            changes: targets.map(|target| (target, Some(filter(target).into()))).collect(),
            trusted: Vec::new(),
            guard: Guard::new(&plan).into(),
            authority: Authority::Current,
            budget: Budget { ordinary: 2700, all: 3000 },
            large: Vec::new(),
            urgent: Vec::new(),
            queued: None,
            rules: 0,
        }
    }

    #[test]
    fn ends_are_reckoned_at_the_routes_that_their_drops_were_cut_into() {
        let settings = "kind = 'bgp'\napi = '127.0.0.1:1'\nflowspec = {}\nroutes_per_second = 250";
        let (mut queue, now) = (Queue::new(toml::from_str(settings).unwrap(), Filters::new()), Instant(0));
        let hosts = || net("10.0.0.0/24").subnets(32).unwrap();
        queue.handle_order(order(1, hosts()), now);
        queue.poll(now);
        queue.cut_up = hosts().map(|host| (host, 33)).collect();
        let changes = hosts().map(|host| (host, None)).collect();
        queue.handle_order(Order { changes, ..order(2, hosts()) }, now);
        assert_eq!(queue.poll(now).unwrap().changes.len(), 1);
    }

    #[test]
    fn routes_that_are_announced_again_after_a_restart_hold_no_new_block_back() {
        let settings = "kind = 'bgp'\napi = '127.0.0.1:1'\nflowspec = {}\nroutes_per_second = 250";
        let (mut queue, now) = (Queue::new(toml::from_str(settings).unwrap(), Filters::new()), Instant(0));
        queue.handle_order(order(1, net("10.0.0.0/21").subnets(32).unwrap()), now);
        assert_eq!(queue.poll(now).unwrap().changes.len(), 2048);
        queue.handle_round(Duration::from_millis(10), 2048, Some(652));
        queue.handle_order(order(2, net("10.1.0.0/24").subnets(32).unwrap()), now);
        let first = queue.poll(now).unwrap();
        assert_eq!((first.changes.len(), first.version), (8, Some(1)));
    }
}

//! The back ends, and the loop that keeps one in line with its orders.
//!
//! A real edge changes behind our back: it reboots, its BGP speaker restarts, someone flushes a table. So it
//! is read every second and the order is applied again to what was found. A new order is applied at once to
//! what was last known, without waiting for a reading. But only a reading makes a filter count as installed.

pub(crate) mod bgp;
mod nftables;
mod queue;
#[cfg(test)]
mod specimens;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_model::{ClassSet, Filter, Instant, Manual, Match, Mitigation, Volume};
use floodwall_policy::{self as policy, Guard, seniority};
use floodwall_wire::drops::Scope;
use floodwall_wire::edge::Part;
use ipnet::IpNet;
use tokio::sync::{mpsc, watch};

use self::queue::Queue;
use crate::Handle;
use crate::installed::Shortfall;
use crate::wanted::{Authority, Budget, Filters, Order};

const INSPECT_EVERY: Duration = Duration::from_secs(1);
/// A new order cuts a reading short, unless the last whole one began longer ago than this.
const READ_WITHIN: Duration = Duration::from_millis(1400);
/// An edge that takes longer than this to be read and set has failed.
const PATIENCE: Duration = Duration::from_secs(8);
/// What is not committed yet takes its turn after all that is, as if its versions began here.
const UNCOMMITTED: u64 = 1 << 63;

#[derive(Debug, thiserror::Error)]
enum EdgeError {
    #[error("cannot run nft: {0}")]
    Run(#[from] std::io::Error),
    /// Most often the enforcer lacks `CAP_NET_ADMIN`.
    #[error("nft failed: {0}")]
    Nft(String),
    #[error("cannot read what nft listed: {0}")]
    Listing(#[from] serde_json::Error),
    #[error("GoBGP: {}", .0.message())]
    Gobgp(#[from] tonic::Status),
    #[error("GoBGP has the routes, but no BGP session with a router")]
    NoSession,
    #[error("the edge has not answered for {} s", PATIENCE.as_secs())]
    Timeout,
}

/// A real edge, with what was last known of it.
trait Edge {
    /// Reads what the edge holds, and returns what its filters have dropped since the last time. Cancelling it loses nothing.
    async fn inspect(&mut self) -> Result<Vec<Counted>, EdgeError>;

    /// Whether it has been read since it was last changed.
    fn is_read(&self) -> bool;

    /// Works out what the edge should hold for these filters.
    fn compile(&mut self, filters: &Filters, terms: Terms<'_>);

    /// Whether it holds nothing of ours.
    fn is_empty(&self) -> bool;

    /// Whether it seems to have been given all that was compiled.
    fn seems_to_agree(&self) -> bool {
        false
    }

    /// Installs what is lacking or different.
    async fn apply(&mut self, terms: Terms<'_>) -> Result<(), EdgeError>;

    /// The filters that are not wholly in effect, by the last reading.
    fn lacks(&self, filters: &Filters, terms: Terms<'_>) -> BTreeMap<IpNet, Lack>;

    /// A filter as it was compiled, which may have wider matches than its fingerprint.
    fn form<'a>(&'a self, filter: &'a Arc<Filter>) -> &'a Arc<Filter> {
        filter
    }

    /// How many routes the filters call for, and how many they may take, if the edge counts routes.
    fn routes(&self) -> Option<(usize, usize)> {
        None
    }

    /// Takes the targets whose next filters are for floods that have just been proved.
    fn handle_proved(&mut self, _: Vec<IpNet>) {}

    /// Whether TCP segments were merged ahead of its counters, in the time before the last reading.
    fn merges(&self) -> bool {
        false
    }

    /// How many updates it has sent its routers since this was last asked.
    fn take_sent(&mut self) -> usize {
        0
    }

    /// How many routes it holds for each destination.
    fn routes_held(&self) -> BTreeMap<IpNet, usize> {
        BTreeMap::new()
    }

    /// The destinations of the routes that divert.
    fn diversions(&self, _: &Filters, _: Terms<'_>) -> BTreeSet<IpNet> {
        BTreeSet::new()
    }

    /// What is amiss at the edge, though it may keep no filter from it.
    fn warning(&self) -> Option<String> {
        None
    }

    /// Fails if the edge took the filters, and can give effect to none.
    fn check(&self) -> Result<(), EdgeError> {
        Ok(())
    }
}

/// What one of a filter's counters has grown by.
#[derive(Debug, PartialEq)]
struct Counted {
    target: IpNet,
    scope: Scope,
    dropped: Volume,
}

/// How an edge falls short of a filter.
struct Lack {
    why: String,
    /// The part that is in effect at some router.
    carried: Option<Arc<Filter>>,
}

#[derive(Clone, Copy)]
struct Terms<'a> {
    /// Sources that every filter spares.
    trusted: &'a [IpNet],
    guard: &'a Guard,
    budget: Budget,
    /// Whatever else is ours is removed.
    prune: bool,
}

impl<'a> Terms<'a> {
    fn of(order: &'a Order) -> Self {
        let prune = order.authority == Authority::Current;
        Self { trusted: &order.trusted, guard: &order.guard, budget: order.budget, prune }
    }

    /// The trusted sources that can send to a destination.
    fn trusted_by(self, destination: IpNet) -> impl Iterator<Item = IpNet> {
        self.trusted
            .iter()
            .copied()
            .filter(move |source| source.addr().is_ipv4() == destination.addr().is_ipv4())
    }
}

/// A target's matches, less those that can hit no packet which it may touch.
fn possible(
    matches: impl Iterator<Item = Match>,
    target: IpNet,
    trusted: &[IpNet],
) -> impl Iterator<Item = Match> {
    let is_possible = move |src: IpNet| {
        src.addr().is_ipv4() == target.addr().is_ipv4() && !trusted.iter().any(|it| it.contains(&src))
    };
    matches.filter(move |it| !it.selector.is_empty() && it.selector.src.is_none_or(is_possible))
}

/// A back end's ties to the rest of the enforcer.
pub(crate) struct Keeper {
    /// Emptied before each round, so it holds no more than comes within `PATIENCE`.
    orders: mpsc::UnboundedReceiver<Order>,
    /// Set if the edge has had a stated pace.
    queue: Option<Queue>,
    handle: Handle,
    settings: Settings,
    /// Marked whenever the edge has carried out an order, or failed to.
    done: watch::Sender<()>,
    /// What all orders so far add up to, on this kind of edge.
    filters: Filters,
    /// The filters that this kind of edge can do nothing for.
    beyond: Filters,
    /// How many filters have come, if the edge counts routes.
    arrivals: u64,
    /// Drops that were read before their filters had been listed as installed.
    early_drops: Vec<Counted>,
    /// The targets on which the edge may not have followed yet.
    changed: BTreeSet<IpNet>,
    /// Those that have had new floods since the last round.
    proved: Vec<IpNet>,
    /// The last order, less its changes.
    order: Option<Order>,
    /// This process has begun to set the edge.
    has_applied: bool,
    /// An order has come that has not been applied.
    has_news: bool,
    is_reading_due: bool,
    read_at: Instant,
}

/// Whether a kind of edge does anything for a filter.
pub(crate) fn holds(settings: &Settings, filter: &Filter) -> bool {
    match settings {
        _ if filter.touched().is_empty() => step_at(settings, filter) != Mitigation::Filter,
        Settings::Bgp(bgp) => bgp.flowspec.is_some() || step_at(settings, filter) != Mitigation::Filter,
        Settings::Simulated { .. } | Settings::Nftables {} => true,
    }
}

/// The step that a kind of edge takes for a filter.
fn step_at(settings: &Settings, filter: &Filter) -> Mitigation {
    Some(filter.step()).filter(|step| settings.abilities().has(*step)).unwrap_or_default()
}

/// What a kind of edge does for a filter that it holds.
pub(crate) fn effect(settings: &Settings, filter: &Arc<Filter>) -> Arc<Filter> {
    if filter.mitigation == Mitigation::Filter {
        return filter.clone();
    }
    let taken = Filter { mitigation: step_at(settings, filter), ..Filter::clone(filter) };
    Arc::new(match taken.mitigation {
        Mitigation::Blackhole => {
            let manual =
                taken.reach().map(|it| Manual { reach: Some(it.clone()), ..Manual::default() }.into());
            Filter { classes: ClassSet::ALL, fingerprint: None, manual, ..taken }
        }
        _ => taken,
    })
}

impl Keeper {
    pub(crate) fn new(
        orders: mpsc::UnboundedReceiver<Order>,
        handle: Handle,
        done: watch::Sender<()>,
    ) -> Self {
        let changed = handle.installed().entries.keys().copied().collect();
        let (filters, beyond, arrivals, early_drops) = Default::default();
        let settings = handle.installed().binding.settings.clone();
        Self {
            orders,
            queue: None,
            handle,
            settings,
            done,
            filters,
            beyond,
            arrivals,
            early_drops,
            changed,
            proved: Vec::new(),
            order: None,
            has_applied: false,
            has_news: false,
            is_reading_due: false,
            read_at: Instant::default(),
        }
    }

    pub(crate) async fn run(mut self) -> Infallible {
        loop {
            if let Some(queue) = &mut self.queue {
                queue.handle_settings(self.settings.clone());
            } else if self.settings.routes_per_second().is_some() {
                let held = self.filters.clone().into_iter().chain(self.beyond.clone()).collect();
                self.queue = Some(Queue::new(self.settings.clone(), held));
            }
            match self.settings.clone() {
                Settings::Simulated { .. } => return self.simulate().await,
                Settings::Nftables {} => self.keep(nftables::Nftables::default()).await,
                Settings::Bgp(settings) => {
                    let mut speaker = bgp::Speaker::new(settings);
                    speaker.recall(self.handle.installed().entries.values().map(|it| &*it.filter));
                    self.keep(speaker).await
                }
            }
            self.settings = self.handle.installed().binding.settings.clone();
            let all = std::mem::take(&mut self.filters).into_iter().chain(std::mem::take(&mut self.beyond));
            (self.filters, self.beyond) = all.partition(|(_, filter)| holds(&self.settings, filter));
        }
    }

    async fn simulate(mut self) -> Infallible {
        while let Some(order) = self.next_order(true).await {
            let (version, is_current) = (order.version, order.authority == Authority::Current);
            let queued = order.queued.clone();
            self.handle_order(order);
            let (changed, now) = (std::mem::take(&mut self.changed), self.handle.clock.now());
            let is_cleared = version < self.handle.installed().version();
            self.handle.installed().handle_installed(&self.filters, changed, version, now);
            self.handle.installed().handle_queued(queued);
            self.handle.is_current.send_replace(is_current);
            self.done.send_replace(());
            if is_cleared {
                // A retirement takes the version back, so the last listing would pass for newer than the saved set.
                self.handle.list().await;
            }
        }
        std::future::pending().await
    }

    /// Returns when the settings have changed.
    async fn keep(&mut self, mut edge: impl Edge) {
        let mut ticker = self.handle.clock.ticker(INSPECT_EVERY);
        let mut is_known = false;
        while self.handle.installed().binding.settings == self.settings {
            tokio::select! {
                biased;
                _ = ticker.tick() => self.is_reading_due = true,
                Some(order) = self.next_order(true) => self.handle_order(order),
                () = async {}, if is_known && (self.has_news || self.is_reading_due) => {}
            }
            self.take_orders();
            let began = self.handle.clock.instant();
            let result = tokio::time::timeout(PATIENCE, self.reconcile(&mut edge, is_known)).await;
            if let Some(queue) = &mut self.queue {
                let free = edge.routes().map(|(needed, allowed)| allowed.saturating_sub(needed));
                queue.handle_round(self.handle.clock.instant() - began, edge.take_sent(), free);
                if let Some(order) = &self.order {
                    queue.cut_up =
                        if order.trusted.is_empty() { BTreeMap::new() } else { edge.routes_held() };
                }
            }
            let error = result.unwrap_or(Err(EdgeError::Timeout)).err();
            let failure = error.as_ref().map(EdgeError::to_string);
            is_known = failure.is_none();

            let mut installed = self.handle.installed();
            // A GoBGP that has stopped took its sessions with it.
            if matches!(&error, Some(EdgeError::Gobgp(status)) if status.code() == tonic::Code::Unavailable) {
                installed.handle_carried(|_| None, self.handle.clock.now());
            }
            match &failure {
                Some(error) if installed.failure != failure => tracing::error!(%error, "the edge is failing"),
                None if installed.failure.is_some() => tracing::info!("the edge works again"),
                _ => {}
            }
            (installed.failure, installed.warning) = (failure, edge.warning());
            self.done.send_replace(());
        }
    }

    async fn reconcile(&mut self, edge: &mut impl Edge, is_known: bool) -> Result<(), EdgeError> {
        if !is_known || !self.has_news {
            self.is_reading_due = !self.read(edge, is_known).await?;
        }
        self.take_orders();
        self.has_news = false;
        let Some(order) = self.order.clone() else { return Ok(()) };
        edge.handle_proved(std::mem::take(&mut self.proved));
        edge.compile(&self.filters, Terms::of(&order));
        self.has_applied |= order.authority > Authority::Saved || edge.is_empty() || edge.seems_to_agree();
        if self.has_applied {
            edge.apply(Terms::of(&order)).await?;
        }
        if (self.is_reading_due || !edge.is_read()) && !self.read(edge, is_known).await? {
            return Ok(());
        }
        self.note_what_is_installed(edge, &order);
        let early = std::mem::take(&mut self.early_drops);
        self.pass_on(early);
        edge.check()
    }

    /// Returns whether the reading was finished. That of a full edge is slow, and the next block should not wait for it.
    async fn read(&mut self, edge: &mut impl Edge, is_known: bool) -> Result<bool, EdgeError> {
        let began = self.handle.clock.instant();
        let may_yield = is_known && began - self.read_at < READ_WITHIN;
        tokio::select! {
            biased;
            Some(order) = self.next_order(false), if may_yield => {
                self.handle_order(order);
                return Ok(false);
            }
            drops = edge.inspect() => self.count(drops?),
        }
        (self.read_at, self.handle.installed().has_answered) = (began, true);
        Ok(true)
    }

    fn count(&mut self, drops: Vec<Counted>) {
        let (early, due): (Vec<_>, _) = {
            let listed = &self.handle.installed().entries;
            drops
                .into_iter()
                .partition(|it| self.filters.contains_key(&it.target) && !listed.contains_key(&it.target))
        };
        self.early_drops.extend(early.into_iter().filter(|it| it.dropped != Volume::ZERO));
        self.pass_on(due);
    }

    fn pass_on(&self, drops: Vec<Counted>) {
        self.handle.count_drops(drops.into_iter().map(|it| (it.target, it.scope, it.dropped)));
    }

    fn note_what_is_installed(&mut self, edge: &impl Edge, order: &Order) {
        let (terms, filters) = (Terms::of(order), &self.filters);
        let mut lacks = edge.lacks(filters, terms);
        let (mut installed, now) = (self.handle.installed(), self.handle.clock.now());
        // What was not pruned still drops, so it stays listed and its rule has not ended here.
        let gone: Vec<_> = installed.entries.keys().copied().filter(|it| !filters.contains_key(it)).collect();
        let version = order.version.filter(|_| self.has_applied && (terms.prune || gone.is_empty()));
        let changed = filters.keys().copied().chain(gone.into_iter().filter(|_| terms.prune)).collect();
        self.changed.clear();
        installed.handle_installed(filters, changed, version, now);
        installed.handle_queued(order.queued.clone().filter(|_| version.is_some()));
        let carried = |it: &Arc<Filter>| {
            lacks.get(&it.target).map_or_else(|| Some(edge.form(it).clone()), |lack| lack.carried.clone())
        };
        installed.coarse = filters
            .values()
            .filter(|it| edge.form(it).fingerprint != it.fingerprint)
            .map(|it| it.target)
            .collect();
        installed.handle_carried(carried, now);
        installed.merged_at = installed.merged_at.max(edge.merges().then_some(now));
        installed.diversions = edge.diversions(filters, terms);

        let why = "this edge has no `flowspec`, and the rule is not diverted or blackholed";
        // An operator's diversion asks nothing of an edge that cannot divert.
        let unmet = self.beyond.values().filter(|filter| !filter.touched().is_empty());
        lacks.extend(unmet.map(|filter| (filter.target, Lack { why: why.into(), carried: None })));
        let why = "it only orders a step, which no row in its target has opted in to or no edge can take";
        let void =
            self.beyond.values().filter(|it| it.touched().is_empty() && it.step() == Mitigation::Filter);
        lacks.extend(void.map(|filter| (filter.target, Lack { why: why.into(), carried: None })));
        let part =
            |it: &Filter| Part { target: it.target, classes: it.touched(), except: policy::untouched(it) };
        installed.handle_shortfall(lacks.first_key_value().map(|(first, Lack { why, .. })| Shortfall {
            targets: lacks.keys().copied().collect(),
            parts: lacks.values().filter_map(|lack| lack.carried.as_deref().map(part)).collect(),
            trouble: format!("lacks {first} (1 of {}): {why}", lacks.len()),
        }));
        let spare = policy::spare_places(order.budget.ordinary);
        let calm = edge.routes().map(|(needed, allowed)| (needed, allowed.saturating_sub(spare)));
        let short = calm.filter(|(needed, calm)| needed > calm);
        installed.handle_room(short.map(|(needed, calm)| (order.rules * calm / needed) as u32));
        installed.routes = edge.routes().map_or(0, |(needed, _)| needed);
        installed.free_routes = edge.routes().map(|(needed, allowed)| allowed.saturating_sub(needed) as u32);
    }

    /// The next order, or with `takes_turns` also the next changes that have waited in the queue. Cancelling it loses nothing.
    async fn next_order(&mut self, takes_turns: bool) -> Option<Order> {
        let Some(queue) = &mut self.queue else { return self.orders.recv().await };
        let clock = &self.handle.clock;
        loop {
            let due = queue.due().filter(|_| takes_turns);
            tokio::select! {
                biased;
                order = self.orders.recv() => queue.handle_order(order?, clock.instant()),
                () = clock.sleep_until(due.unwrap_or_default()), if due.is_some() => {}
            }
            while let Ok(order) = self.orders.try_recv() {
                queue.handle_order(order, clock.instant());
            }
            if let Some(order) = queue.poll(clock.instant()) {
                return Some(order);
            }
        }
    }

    fn take_orders(&mut self) {
        let now = self.handle.clock.instant();
        while let Ok(order) = self.orders.try_recv() {
            match &mut self.queue {
                Some(queue) => queue.handle_order(order, now),
                None => self.handle_order(order),
            }
        }
        self.queue
            .as_mut()
            .and_then(|queue| queue.poll(now))
            .into_iter()
            .for_each(|it| self.handle_order(it));
    }

    fn handle_order(&mut self, mut order: Order) {
        let counts_routes = matches!(&self.settings, Settings::Bgp(_));
        for (target, filter) in std::mem::take(&mut order.changes) {
            let old = self.filters.remove(&target);
            self.beyond.remove(&target);
            match filter.filter(|filter| !filter.is_empty()) {
                Some(mut filter) if holds(&self.settings, &filter) => {
                    if counts_routes {
                        self.queue(&mut filter, old.as_deref());
                    }
                    self.filters.insert(target, filter);
                }
                filter => self.beyond.extend(filter.map(|filter| (target, filter))),
            }
            self.changed.insert(target);
        }
        for target in order.large.drain(..).filter(|_| counts_routes) {
            if let Some(filter) = self.filters.get_mut(&target) {
                seniority::begin(Arc::make_mut(filter), [], UNCOMMITTED + self.arrivals, true);
            }
        }
        let is_real = self.settings.device().is_some();
        self.proved.extend(order.urgent.drain(..).filter(|_| is_real).map(|(target, _)| target));
        (self.order, self.has_news) = (Some(order), true);
    }

    /// Gives what is provisional in a filter a turn for routes, in the order in which it came.
    fn queue(&mut self, filter: &mut Arc<Filter>, old: Option<&Filter>) {
        let filter = Arc::make_mut(filter);
        if let Some(old) = old.filter(|old| old.rule_id == filter.rule_id).map(|old| &old.seniority) {
            let provisional = old.grants.iter().filter(|grant| grant.version > UNCOMMITTED);
            provisional.for_each(|grant| filter.seniority.grant(*grant));
        }
        self.arrivals += 1;
        seniority::begin(filter, [], UNCOMMITTED + self.arrivals, false);
    }
}

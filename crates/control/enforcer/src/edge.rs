//! The back ends, and the loop that keeps one in line with its orders.
//!
//! A real edge changes behind our back: it reboots, its BGP speaker restarts, someone flushes a table. So it
//! is read every second and the order is applied again to what was found. A new order is applied at once to
//! what was last known, without waiting for a reading.

mod bgp;
mod nftables;
mod room;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_model::{Filter, Mitigation, Volume};
use floodwall_policy::Guard;
use ipnet::IpNet;
use tokio::sync::{mpsc, watch};

use self::room::Room;
use crate::Handle;
use crate::installed::Shortfall;
use crate::wanted::{Authority, Filters, Order};

const INSPECT_EVERY: Duration = Duration::from_secs(1);
/// An edge that takes longer than this to be read and set has failed.
const PATIENCE: Duration = Duration::from_secs(8);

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
    /// Reads what the edge holds. Returns what its filters have dropped since the last time.
    async fn inspect(&mut self) -> Result<Vec<(IpNet, Volume)>, EdgeError>;

    /// Whether it holds nothing of ours.
    fn is_empty(&self) -> bool;

    /// Whether it holds anything of a filter.
    fn has(&self, filter: &Filter, terms: Terms<'_>) -> bool;

    /// Whether it is known to hold all that these filters call for.
    fn agrees_with(&self, filters: &Filters, terms: Terms<'_>) -> bool;

    /// The filters that take up its budget, as far as a reading tells them, or else what it was last `given`.
    fn found(&self, _wanted: &Filters, _given: &Filters) -> Filters {
        Filters::new()
    }

    /// How much of the budget a filter takes here.
    fn routes(&self, _filter: &Filter, _beside: &Filters, _terms: Terms<'_>) -> usize {
        0
    }

    /// Why a filter lacks some or all of its effect, although it is applied.
    fn obstacle(&self, _filter: &Filter, _terms: Terms<'_>) -> Option<String> {
        None
    }

    /// The part of an applied filter that is in effect.
    fn carried(&self, filter: &Arc<Filter>, _terms: Terms<'_>) -> Option<Arc<Filter>> {
        Some(filter.clone())
    }

    /// Fails if the edge took the filters, and can give effect to none.
    fn check(&self) -> Result<(), EdgeError> {
        Ok(())
    }

    /// Installs what is lacking or different.
    async fn apply(&mut self, filters: &Filters, terms: Terms<'_>) -> Result<(), EdgeError>;
}

#[derive(Clone, Copy)]
struct Terms<'a> {
    /// Sources that every filter spares.
    trusted: &'a [IpNet],
    guard: &'a Guard,
    /// The most routes that the edge may hold at any moment.
    budget: usize,
    /// Whatever else is ours is removed.
    prune: bool,
}

impl<'a> Terms<'a> {
    fn of(order: &'a Order) -> Self {
        let prune = order.authority == Authority::Current;
        Self { trusted: &order.trusted, guard: &order.guard, budget: order.budget.all, prune }
    }
}

/// A back end's ties to the rest of the enforcer.
pub(crate) struct Keeper {
    /// Emptied before each round, so it holds no more than comes within `PATIENCE`.
    orders: mpsc::UnboundedReceiver<Order>,
    handle: Handle,
    settings: Settings,
    /// Marked whenever the edge has carried out an order, or failed to.
    done: watch::Sender<()>,
    /// What all orders so far add up to, on this kind of edge.
    filters: Filters,
    /// The filters that this kind of edge can do nothing for.
    beyond: Filters,
    /// The targets that may take the last tenth of the budget.
    large: BTreeSet<IpNet>,
    /// The targets on which the edge may not have followed yet.
    changed: BTreeSet<IpNet>,
    /// The last order, less its changes.
    order: Option<Order>,
    /// The authority with which this process last set the edge. Until it has pruned, only the edge can tell what it holds.
    applied: Option<Authority>,
}

/// Whether a kind of edge does anything for a filter.
pub(crate) fn holds(settings: &Settings, filter: &Filter) -> bool {
    match settings {
        _ if filter.classes.is_empty() => false,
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
    Arc::new(Filter { classes: taken.stopped(), ..taken })
}

impl Keeper {
    pub(crate) fn new(
        orders: mpsc::UnboundedReceiver<Order>,
        handle: Handle,
        done: watch::Sender<()>,
    ) -> Self {
        let changed = handle.installed().entries.keys().copied().collect();
        let (filters, beyond, large) = Default::default();
        let settings = Settings::clone(&handle.settings);
        Self { orders, handle, settings, done, filters, beyond, large, changed, order: None, applied: None }
    }

    pub(crate) async fn run(mut self) -> Infallible {
        match self.settings.clone() {
            Settings::Simulated { .. } => self.simulate().await,
            Settings::Nftables {} => self.keep(nftables::Nftables::default()).await,
            Settings::Bgp(settings) => self.keep(bgp::Speaker::new(settings)).await,
        }
        std::future::pending().await
    }

    async fn simulate(mut self) {
        while let Some(order) = self.orders.recv().await {
            let version = order.version;
            self.handle_order(order);
            let (changed, now) = (std::mem::take(&mut self.changed), self.handle.clock.now());
            let mut installed = self.handle.installed();
            installed.handle_installed(&self.filters, changed, version, now);
            self.done.send_replace(());
        }
    }

    async fn keep(&mut self, mut edge: impl Edge) {
        let mut ticker = self.handle.clock.ticker(INSPECT_EVERY);
        let mut is_known = false;
        loop {
            tokio::select! {
                biased;
                _ = ticker.tick() => is_known = false,
                Some(order) = self.orders.recv() => self.handle_order(order),
            }
            self.take_orders();
            let result = tokio::time::timeout(PATIENCE, self.reconcile(&mut edge, is_known)).await;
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
            installed.failure = failure;
            self.done.send_replace(());
        }
    }

    async fn reconcile(&mut self, edge: &mut impl Edge, is_known: bool) -> Result<(), EdgeError> {
        if !is_known {
            self.handle.count_drops(edge.inspect().await?);
            self.handle.installed().has_answered = true;
        }
        self.take_orders();
        let Some(order) = &self.order else { return Ok(()) };
        let (terms, held) = (Terms::of(order), self.handle.installed().filters());
        let has_pruned = self.applied == Some(Authority::Current);
        let (filters, free) = {
            let routes = |filter: &Filter, beside: &Filters| edge.routes(filter, beside, terms);
            let room = Room { budget: order.budget, large: &self.large, routes };
            let found = if has_pruned {
                Filters::new()
            } else {
                let given = self.handle.installed().fitted.clone();
                let found = edge.found(&self.filters, &given);
                if found.is_empty() { given } else { room.widen_redirects(found, &self.filters, &given) }
            };
            let standing = if found.is_empty() { &held } else { &found };
            (room.fit(&self.filters, standing), room.free(&self.filters, order.rules))
        };
        let may_apply = order.authority > Authority::Saved
            || self.applied.is_some()
            || edge.is_empty()
            || edge.agrees_with(&filters, terms);
        if !may_apply {
            let carried = |it: &Arc<Filter>| edge.carried(it, terms).filter(|_| edge.has(it, terms));
            let (mut installed, now) = (self.handle.installed(), self.handle.clock.now());
            installed.handle_installed(&filters, filters.keys().copied().collect(), None, now);
            installed.handle_carried(carried, now);
            return edge.check();
        }
        edge.apply(&filters, terms).await?;
        let prune = terms.prune;
        self.applied = Some(order.authority);

        // What was not pruned still drops, so it stays listed and its rule has not ended here.
        let gone: Vec<_> = held.keys().filter(|target| !filters.contains_key(target)).collect();
        let version = order.version.filter(|_| prune || gone.is_empty());
        let changed = filters.keys().chain(gone.into_iter().filter(|_| prune)).copied().collect();
        self.changed.clear();
        let (mut installed, now) = (self.handle.installed(), self.handle.clock.now());
        installed.handle_installed(&filters, changed, version, now);
        installed.handle_carried(|filter| edge.carried(filter, terms), now);

        let is_whole = |filter: &Arc<Filter>| {
            installed.entries.get(&filter.target).is_some_and(|entry| entry.carried.as_ref() == Some(filter))
        };
        let lacking = self.filters.values().filter(|filter| !is_whole(filter)).chain(self.beyond.values());
        let targets: BTreeSet<_> = lacking.map(|filter| filter.target).collect();
        let shortfall = targets.first().copied().map(|first| {
            let why = match self.filters.get(&first) {
                None => "this edge has no `flowspec`, and the rule is not diverted or blackholed".into(),
                Some(filter) => (edge.obstacle(filter, terms)).unwrap_or_else(|| {
                    format!("the budget of {} FlowSpec routes is spent", order.budget.all)
                }),
            };
            let trouble = format!("lacks {first} (1 of {}): {why}", targets.len());
            Shortfall { targets, trouble, room_for: free.err() }
        });
        installed.handle_shortfall(shortfall);
        let counts_routes = matches!(&self.settings, Settings::Bgp(bgp) if bgp.flowspec.is_some());
        installed.free_routes = counts_routes.then(|| free.unwrap_or(0));
        if counts_routes && installed.fitted != filters {
            (installed.fitted, installed.is_fitted_new) = (filters, true);
        }
        edge.check()
    }

    fn take_orders(&mut self) {
        while let Ok(order) = self.orders.try_recv() {
            self.handle_order(order);
        }
    }

    fn handle_order(&mut self, mut order: Order) {
        for (target, filter) in std::mem::take(&mut order.changes) {
            self.filters.remove(&target);
            self.beyond.remove(&target);
            match filter.filter(|filter| !filter.classes.is_empty()) {
                Some(filter) if holds(&self.settings, &filter) => drop(self.filters.insert(target, filter)),
                Some(filter) => drop(self.beyond.insert(target, filter)),
                None => drop(self.large.remove(&target)),
            }
            self.changed.insert(target);
        }
        let is_wanted =
            |target: &IpNet| self.filters.contains_key(target) || self.beyond.contains_key(target);
        self.large.extend(order.large.drain(..).filter(is_wanted));
        self.order = Some(order);
    }
}

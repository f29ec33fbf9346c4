//! The back ends, and the loop that keeps one in line with its orders.
//!
//! A real edge changes behind our back: it reboots, its BGP speaker restarts, someone flushes a table. So it
//! is read every second and the order is applied again to what was found. A new order is applied at once to
//! what was last known, without waiting for a reading.

mod bgp;
pub(crate) mod former;
mod nftables;
mod room;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_config::edge::Settings;
use floodwall_model::{Filter, Mitigation, Volume};
use ipnet::IpNet;
use tokio::sync::{mpsc, watch};

use self::room::Fitted;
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

    /// How much of the budget a filter takes here.
    fn routes(&self, _filter: &Filter, _trusted: &[IpNet]) -> usize {
        0
    }

    /// Why a filter has no effect, although it is applied.
    fn obstacle(&self, _filter: &Filter) -> Option<String> {
        None
    }

    /// Installs what is lacking or different. Removes what else is ours only if `prune` is set.
    async fn apply(&mut self, filters: &Filters, trusted: &[IpNet], prune: bool) -> Result<(), EdgeError>;
}

/// A back end's ties to the rest of the enforcer.
pub(crate) struct Keeper {
    /// Emptied before each round, so it holds no more than comes within `PATIENCE`.
    orders: mpsc::UnboundedReceiver<Order>,
    handle: Handle,
    /// Marked whenever the edge has carried out an order, or failed to.
    done: watch::Sender<()>,
    /// What all orders so far add up to, on this kind of edge.
    filters: Filters,
    /// The targets on which the edge may not have followed yet.
    changed: BTreeSet<IpNet>,
    /// The last order, less its changes.
    order: Option<Order>,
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
        Self { orders, handle, done, filters: Filters::new(), changed, order: None }
    }

    pub(crate) async fn run(self) -> Infallible {
        match Settings::clone(&self.handle.settings) {
            Settings::Simulated { .. } => self.simulate().await,
            Settings::Nftables {} => self.keep(nftables::Nftables::default()).await,
            Settings::Bgp(settings) => self.keep(bgp::Speaker::new(settings)).await,
        }
        std::future::pending().await
    }

    async fn simulate(mut self) {
        while let Some(order) = self.orders.recv().await {
            let (version, authority) = (order.version, order.authority);
            self.handle_order(order);
            let (changed, now) = (std::mem::take(&mut self.changed), self.handle.clock.now());
            let mut installed = self.handle.installed();
            installed.handle_installed(&self.filters, changed, version, now);
            installed.has_taken_over = authority == Authority::Current;
            self.done.send_replace(());
        }
    }

    async fn keep(mut self, mut edge: impl Edge) {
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
            let failure = result.unwrap_or(Err(EdgeError::Timeout)).err().map(|error| error.to_string());
            is_known = failure.is_none();

            let mut installed = self.handle.installed();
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
        let Some(order) = self.order.as_ref().filter(|it| it.authority > Authority::Saved || edge.is_empty())
        else {
            return Ok(());
        };
        let routes = |filter: &Filter| edge.routes(filter, &order.trusted);
        let held = self.handle.installed().filters();
        let Fitted { mut filters, mut waiting } = room::fit(&self.filters, &held, order.budget, routes);
        let room_for = room::room_for(order.rules, self.filters.values().map(|it| routes(it)), order.budget);
        edge.apply(&filters, &order.trusted, order.authority == Authority::Current).await?;

        // A filter whose diversion or blackhole does not get through may still be filtering.
        let mut hindered = Vec::new();
        filters.retain(|target, filter| {
            if edge.obstacle(filter).is_none() {
                return true;
            }
            waiting.insert(*target);
            Arc::make_mut(filter).mitigation = Mitigation::Filter;
            let filters = holds(&self.handle.settings, filter) && edge.obstacle(filter).is_none();
            hindered.extend((!filters).then(|| filter.clone()));
            filters
        });
        let shortfall = waiting.first().map(|first| {
            let why = edge.obstacle(&self.filters[first]);
            let why =
                why.unwrap_or_else(|| format!("the budget of {} FlowSpec routes is spent", order.budget));
            Shortfall { trouble: format!("lacks {first} (1 of {}): {why}", waiting.len()), room_for }
        });
        let version = order.version.filter(|_| waiting.is_empty());
        let mut changed = std::mem::replace(&mut self.changed, waiting);
        changed.extend(&self.changed);
        let mut installed = self.handle.installed();
        installed.handle_installed(&filters, changed, version, self.handle.clock.now());
        installed.handle_hindered(hindered, self.handle.clock.now());
        installed.handle_shortfall(shortfall);
        installed.has_taken_over = order.authority == Authority::Current;
        Ok(())
    }

    fn take_orders(&mut self) {
        while let Ok(order) = self.orders.try_recv() {
            self.handle_order(order);
        }
    }

    fn handle_order(&mut self, mut order: Order) {
        for (target, filter) in std::mem::take(&mut order.changes) {
            match filter.filter(|filter| holds(&self.handle.settings, filter)) {
                Some(filter) => self.filters.insert(target, filter),
                None => self.filters.remove(&target),
            };
            self.changed.insert(target);
        }
        self.order = Some(order);
    }
}

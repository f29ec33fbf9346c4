//! FlowSpec and blackhole routes, announced through a GoBGP daemon on this machine.
//!
//! GoBGP forgets injected routes when it restarts, and others may inject routes too. Ours carry a path
//! identifier of their own, so a listing tells which are ours without any memory, and a foreign route for
//! the same traffic is neither replaced nor withdrawn.

mod changes;
mod gobgp;
mod routes;

use std::collections::{BTreeMap, BTreeSet};

use floodwall_config::edge::Bgp;
use floodwall_model::{Filter, Volume};
use ipnet::IpNet;

use self::gobgp::Gobgp;
use self::routes::{FLOWSPEC, Key, Route, UNICAST};
use super::{Edge, EdgeError};
use crate::wanted::Filters;

pub(super) struct Speaker {
    settings: Bgp,
    gobgp: Gobgp,
    /// Our routes in GoBGP's table. One that this process did not announce has unknown attributes.
    held: BTreeMap<Key, Option<Route>>,
    /// The unicast tables may hold routes of ours. Otherwise they are not read: routers may have filled them.
    has_unicast: bool,
    /// The AFIs and SAFIs that some router takes. GoBGP keeps routes of other kinds to itself.
    negotiated: BTreeSet<(u8, u8)>,
}

pub(super) fn is_blackholed(settings: &Bgp, filter: &Filter) -> bool {
    routes::blackhole(settings, filter).is_some()
}

impl Speaker {
    pub(super) fn new(settings: Bgp) -> Self {
        Self {
            gobgp: Gobgp::new(settings.api),
            settings,
            held: BTreeMap::new(),
            has_unicast: true,
            negotiated: BTreeSet::new(),
        }
    }
}

impl Edge for Speaker {
    /// BGP carries no counters.
    async fn inspect(&mut self) -> Result<Vec<(IpNet, Volume)>, EdgeError> {
        let mut known = std::mem::take(&mut self.held);
        for key in self.gobgp.list(if self.has_unicast { &[FLOWSPEC, UNICAST] } else { &[FLOWSPEC] }).await? {
            self.held.insert(key.clone(), known.remove(&key).flatten());
        }
        self.has_unicast =
            self.settings.blackhole.is_some() || self.held.keys().any(|key| key.safi == UNICAST);
        self.negotiated = self.gobgp.negotiated().await?;
        Ok(Vec::new())
    }

    fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Blackholes are ordinary routes, of which routers hold a million.
    fn routes(&self, filter: &Filter, trusted: &[IpNet]) -> usize {
        self.settings.flowspec.as_ref().map_or(0, |_| routes::flowspec_count(filter, trusted))
    }

    fn obstacle(&self, filter: &Filter) -> Option<String> {
        // A blackhole stands for more than FlowSpec alone would drop, so it is the one that has to arrive.
        let (safi, kind) = routes::blackhole(&self.settings, filter)
            .map_or((FLOWSPEC, "flowspec"), |_| (UNICAST, "unicast"));
        let version = if filter.target.addr().is_ipv4() { 4 } else { 6 };
        (!self.negotiated.contains(&(routes::afi(filter.target), safi)))
            .then(|| format!("no BGP session with a router has ipv{version}-{kind}"))
    }

    async fn apply(&mut self, filters: &Filters, trusted: &[IpNet], prune: bool) -> Result<(), EdgeError> {
        let wanted = routes::routes(filters, trusted, &self.settings);
        let withdraw = self.held.extract_if(.., |key, _| prune && !wanted.contains_key(key)).collect();
        let is_new = |(key, route): &(Key, Route)| self.held.get(key).and_then(Option::as_ref) != Some(route);
        let changes = changes::in_order(wanted.into_iter().filter(is_new).collect(), withdraw);
        if !changes.is_empty() {
            self.gobgp.update(&changes).await?;
            self.held.extend(changes.into_iter().filter(|(_, route)| route.is_some()));
        }
        if self.negotiated.is_empty() { Err(EdgeError::NoSession) } else { Ok(()) }
    }
}

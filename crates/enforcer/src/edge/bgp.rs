//! FlowSpec and blackhole routes, announced through a GoBGP daemon on this machine.
//!
//! GoBGP forgets injected routes when it restarts, and others may inject routes too. Ours carry a path
//! identifier of their own, so a listing tells which are ours without any memory, and a foreign route for
//! the same traffic is neither replaced nor withdrawn.

mod gobgp;
mod routes;
mod settings;

use std::collections::BTreeMap;

use floodwall_model::{Filter, Volume};
use ipnet::IpNet;

use self::gobgp::Gobgp;
use self::routes::{FLOWSPEC, Key, Route, UNICAST};
pub(crate) use self::settings::Settings;
use super::{Edge, EdgeError};
use crate::wanted::Filters;

pub(super) struct Speaker {
    settings: Settings,
    gobgp: Gobgp,
    /// Our routes in GoBGP's table. One that this process did not announce has unknown attributes.
    held: BTreeMap<Key, Option<Route>>,
    /// The unicast tables may hold routes of ours. Otherwise they are not read: routers may have filled them.
    has_unicast: bool,
    has_session: bool,
}

impl Speaker {
    pub(super) fn new(settings: Settings) -> Self {
        Self {
            gobgp: Gobgp::new(settings.api()),
            settings,
            held: BTreeMap::new(),
            has_unicast: true,
            has_session: false,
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
        self.has_unicast = self.settings.has_blackhole() || self.held.keys().any(|key| key.safi == UNICAST);
        self.has_session = self.gobgp.has_session().await?;
        Ok(Vec::new())
    }

    fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Blackholes are ordinary routes, of which routers hold a million.
    fn routes(&self, filter: &Filter, trusted: &[IpNet]) -> usize {
        self.settings.flowspec().map_or(0, |_| routes::flowspec_count(filter, trusted))
    }

    async fn apply(&mut self, filters: &Filters, trusted: &[IpNet], prune: bool) -> Result<(), EdgeError> {
        let wanted = routes::routes(filters, trusted, &self.settings);
        let (mut announce, mut withdraw) = (Vec::new(), Vec::new());
        for (key, route) in &wanted {
            if self.held.get(key).and_then(Option::as_ref) != Some(route) {
                announce.push((key.clone(), route.clone()));
            }
        }
        withdraw.extend(self.held.extract_if(.., |key, _| prune && !wanted.contains_key(key)));
        let is_passed_on = if self.has_session { Ok(()) } else { Err(EdgeError::NoSession) };
        if announce.is_empty() && withdraw.is_empty() {
            return is_passed_on;
        }
        // A block must never stand without the routes that spare part of it.
        announce.sort_by_key(|(_, route)| !route.spares);
        withdraw.sort_by_key(|(_, route)| route.as_ref().is_some_and(|route| route.spares));
        self.gobgp.update(&announce, withdraw.into_iter().map(|(key, _)| key)).await?;
        self.held.extend(announce.into_iter().map(|(key, route)| (key, Some(route))));
        is_passed_on
    }
}

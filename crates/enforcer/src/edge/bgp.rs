//! FlowSpec, diversion and blackhole routes, announced through a GoBGP daemon on this machine.
//!
//! GoBGP forgets injected routes when it restarts, and others may inject routes too. Ours carry a path
//! identifier of their own, so a listing tells which are ours without any memory, and a foreign route for
//! the same traffic is neither replaced nor withdrawn. GoBGP advertises only its best route for that traffic, so a
//! filter whose route has lost is not installed.

mod attributes;
mod changes;
mod gobgp;
mod nlri;
mod routes;

use std::collections::{BTreeMap, BTreeSet};

use floodwall_config::edge::Bgp;
use floodwall_model::{Filter, Volume};
use ipnet::IpNet;

use self::gobgp::Gobgp;
use self::nlri::{FLOWSPEC, Key, UNICAST};
use self::routes::Route;
use super::{Edge, EdgeError};
use crate::wanted::Filters;

pub(super) struct Speaker {
    settings: Bgp,
    gobgp: Gobgp,
    /// Our routes in GoBGP's table. One that this process did not announce has unknown attributes.
    held: BTreeMap<Key, Option<Route>>,
    /// Where the last listing showed another's route as the best, or lacked one that we had announced. Only after
    /// announcing one of these is the table read again at once, since a reading delays the next block.
    in_doubt: BTreeSet<Key>,
    /// The unicast tables may hold routes of ours. Otherwise they are not read: routers may have filled them.
    has_unicast: bool,
    /// The AFIs and SAFIs that some router takes. GoBGP keeps routes of other kinds to itself.
    negotiated: BTreeSet<(u8, u8)>,
}

impl Speaker {
    pub(super) fn new(settings: Bgp) -> Self {
        Self {
            gobgp: Gobgp::new(settings.api),
            settings,
            held: BTreeMap::new(),
            in_doubt: BTreeSet::new(),
            has_unicast: true,
            negotiated: BTreeSet::new(),
        }
    }

    /// Notes which routes are in doubt, and returns those of ours that GoBGP has.
    async fn read_table(&mut self) -> Result<BTreeSet<Key>, EdgeError> {
        let table =
            self.gobgp.list(if self.has_unicast { &[FLOWSPEC, UNICAST] } else { &[FLOWSPEC] }).await?;
        self.in_doubt = table.others_best;
        self.in_doubt.extend(self.held.keys().filter(|key| !table.ours.contains(key)).cloned());
        Ok(table.ours)
    }
}

impl Edge for Speaker {
    /// BGP carries no counters.
    async fn inspect(&mut self) -> Result<Vec<(IpNet, Volume)>, EdgeError> {
        self.negotiated = self.gobgp.negotiated().await?;
        let ours = self.read_table().await?;
        let mut known = std::mem::take(&mut self.held);
        self.held = ours.into_iter().map(|key| (key.clone(), known.remove(&key).flatten())).collect();
        self.has_unicast = self.settings.blackhole.is_some()
            || self.settings.divert.is_some()
            || self.held.keys().any(|key| key.safi == UNICAST);
        Ok(Vec::new())
    }

    fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Diversions and blackholes are ordinary routes, of which routers hold a million.
    fn routes(&self, filter: &Filter, trusted: &[IpNet]) -> usize {
        self.settings
            .flowspec
            .as_ref()
            .map_or(0, |flowspec| routes::flowspec_count(filter, trusted, flowspec))
    }

    fn obstacle(&self, filter: &Filter) -> Option<String> {
        routes::essential(filter, &self.settings).into_iter().find_map(|key| {
            let family = || {
                let kind = if key.safi == UNICAST { "unicast" } else { "flowspec" };
                format!("ipv{}-{kind}", if filter.target.addr().is_ipv4() { 4 } else { 6 })
            };
            if !self.negotiated.contains(&(key.afi, key.safi)) {
                return Some(format!("no BGP session with a router has {}", family()));
            }
            self.in_doubt.contains(&key).then(|| {
                format!(
                    "GoBGP does not advertise its {} route: another is the best, or a policy rejects it",
                    family()
                )
            })
        })
    }

    async fn apply(&mut self, filters: &Filters, trusted: &[IpNet], prune: bool) -> Result<(), EdgeError> {
        let wanted = routes::routes(filters, trusted, &self.settings, &self.in_doubt);
        let withdraw = self.held.extract_if(.., |key, _| prune && !wanted.contains_key(key)).collect();
        let is_new = |(key, route): &(Key, Route)| self.held.get(key).and_then(Option::as_ref) != Some(route);
        let changes = changes::in_order(wanted.into_iter().filter(is_new).collect(), withdraw);
        if !changes.is_empty() {
            self.gobgp.update(&changes).await?;
            let is_in_doubt =
                changes.iter().any(|(key, route)| route.is_some() && self.in_doubt.contains(key));
            self.held.extend(changes.into_iter().filter(|(_, route)| route.is_some()));
            if is_in_doubt {
                self.read_table().await?;
            }
        }
        if self.negotiated.is_empty() { Err(EdgeError::NoSession) } else { Ok(()) }
    }
}

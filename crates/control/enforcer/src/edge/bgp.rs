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
use std::sync::Arc;

use floodwall_config::edge::Bgp;
use floodwall_model::{ClassSet, Filter, Mitigation, Volume};
use ipnet::IpNet;

use self::changes::Change;
use self::gobgp::Gobgp;
use self::nlri::{FLOWSPEC, Key, UNICAST};
use self::routes::Routes;
use super::{Edge, EdgeError, Terms};
use crate::wanted::{Filters, around, cover_of};

pub(super) struct Speaker {
    settings: Bgp,
    gobgp: Gobgp,
    /// Our routes in GoBGP's table. One that this process did not announce has no attributes here.
    held: Routes,
    /// The routes for which the budget had no room.
    unsent: BTreeSet<Key>,
    /// Where the last listing showed another's route as the best, or lacked one that we had announced. Only after
    /// announcing one of these is the table read again at once, since a reading delays the next block.
    in_doubt: BTreeSet<Key>,
    /// The routes that GoBGP has been seen to keep to itself. A route that it lost in a restart is not among them.
    withheld: BTreeSet<Key>,
    /// Those that it did not even take.
    rejected: BTreeSet<Key>,
    /// Those that an export policy kept back when they were last in its table. A redirect leaves the table if its
    /// filter needs the place, and is tried again once the policy lets out another of these.
    unexported: BTreeSet<Key>,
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
            held: Routes::new(),
            unsent: BTreeSet::new(),
            in_doubt: BTreeSet::new(),
            withheld: BTreeSet::new(),
            rejected: BTreeSet::new(),
            unexported: BTreeSet::new(),
            has_unicast: true,
            negotiated: BTreeSet::new(),
        }
    }

    async fn update(&mut self, changes: Vec<Change>) -> Result<(), EdgeError> {
        if changes.is_empty() {
            return Ok(());
        }
        // If the call fails, only the next listing can say what became of these.
        changes.iter().for_each(|(key, _)| drop(self.held.remove(key)));
        self.gobgp.update(&changes).await?;
        let is_in_doubt = changes.iter().any(|(key, route)| route.is_some() && self.in_doubt.contains(key));
        let announced: Routes = changes.into_iter().filter_map(|(key, route)| Some((key, route?))).collect();
        let checked: Vec<_> = announced.keys().filter(|_| is_in_doubt).cloned().collect();
        self.held.extend(announced);
        if is_in_doubt {
            self.read_table(&checked).await?;
        }
        Ok(())
    }

    /// Why a route does not reach the routers.
    fn hindrance(&self, key: &Key) -> Option<String> {
        let family = || {
            let kind = if key.safi == UNICAST { "unicast" } else { "flowspec" };
            format!("ipv{}-{kind}", if key.afi == 1 { 4 } else { 6 })
        };
        if !self.negotiated.contains(&(key.afi, key.safi)) {
            Some(format!("no BGP session with a router has {}", family()))
        } else if self.in_doubt.contains(key) {
            let why = "another is the best, or a policy rejects it";
            Some(format!("GoBGP does not advertise its {} route: {why}", family()))
        } else {
            self.unsent.contains(key).then(|| "the budget of FlowSpec routes is spent".into())
        }
    }

    /// Notes which routes are in doubt, and returns those of ours that GoBGP has. Some have just been `announced`.
    async fn read_table(&mut self, announced: &[Key]) -> Result<Routes, EdgeError> {
        let table =
            self.gobgp.list(if self.has_unicast { &[FLOWSPEC, UNICAST] } else { &[FLOWSPEC] }).await?;
        self.rejected.extend(announced.iter().cloned());
        self.rejected.retain(|key| !table.ours.contains_key(key));
        let unexported = self.gobgp.unexported(&table.ours).await;
        if self.unexported.difference(&unexported).any(|key| table.ours.contains_key(key)) {
            self.unexported.clear();
        }
        self.unexported.extend(unexported);
        self.withheld = &(&table.others_best | &self.rejected) | &self.unexported;
        self.in_doubt.clone_from(&self.withheld);
        self.in_doubt.extend(self.held.keys().filter(|key| !table.ours.contains_key(key)).cloned());
        Ok(table.ours)
    }
}

impl Edge for Speaker {
    /// BGP carries no counters.
    async fn inspect(&mut self) -> Result<Vec<(IpNet, Volume)>, EdgeError> {
        self.negotiated = self.gobgp.negotiated().await?;
        let ours = self.read_table(&[]).await?;
        let mut known = std::mem::take(&mut self.held);
        self.held =
            ours.into_iter().map(|(key, listed)| known.remove_entry(&key).unwrap_or((key, listed))).collect();
        self.has_unicast = self.settings.blackhole.is_some()
            || self.settings.divert.is_some()
            || self.held.keys().any(|key| key.safi == UNICAST);
        Ok(Vec::new())
    }

    fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    fn has(&self, filter: &Filter, terms: Terms<'_>) -> bool {
        routes::essential(filter, &self.settings, terms.guard).iter().any(|key| self.held.contains_key(key))
    }

    /// A listing does not tell the routes' actions.
    fn agrees_with(&self, _filters: &Filters, _terms: Terms<'_>) -> bool {
        false
    }

    /// Routes tell a filter's target and classes. The rest is that of its rule, or of the cover that replaced it.
    fn found(&self, wanted: &Filters, given: &Filters) -> Filters {
        let Some(flowspec) = &self.settings.flowspec else { return Filters::new() };
        let mut matched = BTreeMap::<IpNet, ClassSet>::new();
        for (key, _) in self.held.iter().filter(|(key, route)| key.safi == FLOWSPEC && !route.spares) {
            if let Some(target) = key.destination() {
                let classes = matched.entry(target).or_default();
                *classes = *classes | key.classes(target, flowspec.single_protocols);
            }
        }
        // A redirect matches all traffic, whatever its filter's classes. If nothing tells those, it has the classes of one
        // route, so that it stays and displaces nothing. It is then widened if there is room.
        let redirected = |target: IpNet| {
            let is_diverted =
                |it: &&Arc<Filter>| flowspec.redirect.is_some() && it.step() == Mitigation::Divert;
            let saved = given.get(&target).filter(is_diverted).map(|it| it.classes);
            let saved = saved.filter(|classes| match wanted.get(&target) {
                Some(own) => !(own.classes & *classes).is_empty(),
                None => cover_of(target, *classes, wanted).is_some(),
            });
            saved.or_else(|| {
                let cover = cover_of(target, ClassSet::NONE, wanted);
                let waiting = cover.filter(|cover| !matched.contains_key(&cover.target));
                let rule = wanted.get(&target).or(waiting).filter(is_diverted)?;
                Some(routes::matching(rule, flowspec).first()?.0)
            })
        };
        let filter = |(&target, &classes): (&IpNet, &ClassSet)| {
            let may_be_redirected = classes == ClassSet::ALL;
            let classes = may_be_redirected.then(|| redirected(target)).flatten().unwrap_or(classes);
            let filter = match wanted.get(&target) {
                Some(own) => Filter { classes: classes & own.classes, ..Filter::clone(own) },
                None => {
                    let cover = cover_of(target, classes, wanted)?;
                    let except = cover.except.iter().copied().filter(|it| target.contains(it)).collect();
                    Filter { target, classes, except, ..Filter::clone(cover) }
                }
            };
            let mitigation = if may_be_redirected { filter.mitigation } else { Mitigation::Filter };
            (!filter.classes.is_empty()).then(|| (target, Arc::new(Filter { mitigation, ..filter })))
        };
        matched.iter().filter_map(filter).collect()
    }

    /// Diversions and blackholes are ordinary routes, of which routers hold a million.
    fn routes(&self, filter: &Filter, beside: &Filters, terms: Terms<'_>) -> usize {
        self.settings
            .flowspec
            .as_ref()
            .map_or(0, |flowspec| routes::flowspec_count(filter, beside, terms, flowspec))
    }

    fn obstacle(&self, filter: &Filter, terms: Terms<'_>) -> Option<String> {
        routes::essential(filter, &self.settings, terms.guard).iter().find_map(|key| self.hindrance(key))
    }

    /// A filter whose diversion or blackhole does not get through may still be filtering, by some of its routes.
    fn carried(&self, filter: &Arc<Filter>, terms: Terms<'_>) -> Option<Arc<Filter>> {
        if self.obstacle(filter, terms).is_none() {
            return Some(filter.clone());
        }
        let matching = routes::matching(filter, self.settings.flowspec.as_ref()?);
        let hindered = matching.iter().filter(|(_, key)| self.hindrance(key).is_some());
        let classes =
            filter.classes.without(hindered.fold(ClassSet::NONE, |all, (classes, _)| all | *classes));
        (!classes.is_empty())
            .then(|| Arc::new(Filter { classes, mitigation: Mitigation::Filter, ..Filter::clone(filter) }))
    }

    fn check(&self) -> Result<(), EdgeError> {
        if self.negotiated.is_empty() { Err(EdgeError::NoSession) } else { Ok(()) }
    }

    async fn apply(&mut self, filters: &Filters, terms: Terms<'_>) -> Result<(), EdgeError> {
        let is_filtered = |target| filters.contains_key(&target) || around(target, filters).next().is_some();
        let is_of_use = |key: &Key| key.safi == FLOWSPEC && key.destination().is_some_and(is_filtered);
        self.rejected.retain(is_of_use);
        self.unexported.retain(is_of_use);
        let wanted = routes::routes(filters, terms, &self.settings, &self.withheld);
        self.update(changes::between(&self.held, &wanted, terms.budget, |_| terms.prune)).await?;
        self.unsent = wanted.into_keys().filter(|key| !self.held.contains_key(key)).collect();
        Ok(())
    }
}

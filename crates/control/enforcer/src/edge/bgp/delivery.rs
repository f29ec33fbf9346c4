//! Whether GoBGP has sent a route to the routers.
//!
//! Having a route in its table is not enough. It advertises only its best route for some traffic, only where a policy
//! allows, and to some kinds of neighbour nothing of that table at all.

use std::collections::BTreeMap;

use ipnet::IpNet;
use tonic::Status;

use super::attributes::{self, Actions};
use super::exports::{Exports, Gate, Unsent};
use super::gobgp::{Gobgp, Session, Table};
use super::nlri::{FLOWSPEC, Key, UNICAST};
use super::routes::Route;

#[derive(Default)]
pub(super) struct Delivery {
    pub(super) sessions: Vec<Session>,
    gate: Gate,
    pub(super) table: Table,
    pub(super) unsent: Unsent,
}

/// Why a route does not reach every router that it should.
pub(super) struct Hindrance {
    pub(super) why: String,
    pub(super) reaches_some: bool,
}

impl Delivery {
    pub(super) async fn read(
        gobgp: &mut Gobgp,
        sessions: Vec<Session>,
        unicast: &[IpNet],
        exports: &mut Exports,
    ) -> Result<Self, Status> {
        let table = gobgp.list(unicast).await?;
        let gate =
            gobgp.export_policy().await.map_or(Gate::Unknown, |it| it.map_or(Gate::Open, Gate::Policy));
        let unsent = exports.read(gobgp, &sessions, &gate, &table).await;
        Ok(Self { sessions, gate, table, unsent })
    }

    /// Whether the sessions and the export policy are the same.
    pub(super) fn has_terms_of(&self, other: &Self) -> bool {
        (&self.sessions, self.gate.digest()) == (&other.sessions, other.gate.digest())
    }

    /// Whether some session is open to routes of this kind.
    pub(super) fn could_send(&self, key: &Key) -> bool {
        self.sessions.iter().any(|session| session.bar.is_none() && session.families.contains(&key.family()))
    }

    pub(super) fn is_in_table(&self, key: &Key, route: &Route) -> bool {
        has(&self.table.ours, key, &attributes::actions(&route.attributes))
    }

    /// A FlowSpec route must go to every router that takes its family. A policy may keep a unicast route from some, since
    /// blackholes and diversions are often meant for different neighbours.
    pub(super) fn hindrance(&self, key: &Key, route: &Route) -> Option<Hindrance> {
        let family = || {
            let kind = if key.safi == UNICAST { "unicast" } else { "flowspec" };
            format!("ipv{}-{kind}", if key.afi == 1 { 4 } else { 6 })
        };
        let takers =
            || self.sessions.iter().enumerate().filter(|(_, it)| it.families.contains(&key.family()));
        let everywhere = |why| Some(Hindrance { why, reaches_some: false });
        if takers().next().is_none() {
            return everywhere(format!("no BGP session with a router has {}", family()));
        }
        if !self.is_in_table(key, route) || self.table.others_best.contains(key) {
            let why = "another is the best, or a policy rejects it";
            return everywhere(format!("GoBGP does not advertise its {} route: {why}", family()));
        }
        let is_kept =
            |place: &usize| self.unsent.routes.get(key).is_some_and(|places| places.contains(place));
        let reaches_some = takers().any(|(place, session)| session.bar.is_none() && !is_kept(&place));
        let (neighbour, why) = takers().find_map(|(place, session)| {
            let is_missed = is_kept(&place) && (key.safi == FLOWSPEC || !reaches_some);
            let failure = self.unsent.failures.get(&place).map(String::as_str);
            let missed = failure.unwrap_or("a policy rejects it, or GoBGP has not listed it as sent");
            Some((&session.neighbour, session.bar.or(is_missed.then_some(missed))?))
        })?;
        let why = format!("GoBGP does not send its {} route to {neighbour}: {why}", family());
        Some(Hindrance { why, reaches_some })
    }
}

pub(super) fn has(routes: &BTreeMap<Key, Actions>, key: &Key, actions: &Actions) -> bool {
    routes.get(key).is_some_and(|listed| actions.iter().all(|action| listed.contains(action)))
}

#[cfg(test)]
mod tests {
    use super::super::routes::Job;
    use super::*;

    #[test]
    fn a_policy_may_keep_a_blackhole_from_one_of_two_routers_but_not_a_filter() {
        let destination = "10.0.0.7/32".parse().unwrap();
        let keys = [Key::to(destination), Key::unicast(destination)];
        let families = || keys.iter().map(Key::family).collect();
        let sessions = ["first", "second"].map(|it| Session {
            neighbour: it.into(),
            families: families(),
            bar: None,
            ends: Default::default(),
        });
        let table = Table { ours: keys.clone().map(|key| (key, Vec::new())).into(), ..Table::default() };
        let unsent = Unsent { routes: keys.clone().map(|key| (key, [1].into())).into(), ..Unsent::default() };
        let delivery = Delivery { sessions: sessions.into(), gate: Gate::Open, table, unsent };
        let route = Route { attributes: Vec::new(), destination, job: Job::Step };
        let [filter, blackhole] = keys.map(|key| delivery.hindrance(&key, &route));
        assert!(
            filter.is_some_and(|it| it.reaches_some && it.why.contains("to second")) && blackhole.is_none()
        );
    }
}

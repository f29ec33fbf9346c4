//! The routes that stand for filters.
//!
//! BGP promises no order, and a router may hold any subset of these at some moment. So no route reaches an address that
//! its filter spares. A trusted source gets a route with no action, which routers try first because it names a source.
//! While the edge has room, drops also leave that source out, which takes dozens of routes each.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_config::edge::{Bgp, Community, Divert, Flowspec};
use floodwall_model::{Abilities, ClassSet, Filter, Mitigation};
use floodwall_policy::{self as policy, Guard, Term};
use ipnet::IpNet;
use itertools::Itertools;

use super::attributes;
use super::flows::{Flow, Untrusted, Verb};
use super::nlri::{self, Key};
use super::tags::{self, Ordered, Tags};
use crate::edge::Terms;
use crate::wanted::Filters;

pub(super) type Routes = BTreeMap<Key, Route>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) attributes: Vec<Vec<u8>>,
    pub(super) destination: IpNet,
    pub(super) job: Job,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Job {
    /// It lets traffic through that another route would stop.
    Spare,
    Filter(ClassSet),
    /// It diverts or blackholes.
    Step,
}

pub(super) fn flowspec(
    flows: &[(IpNet, Vec<Flow>)],
    filters: &Filters,
    terms: Terms<'_>,
    settings: &Flowspec,
) -> Routes {
    let common = |tags: &Tags| {
        attributes::common(Ipv4Addr::UNSPECIFIED.into(), &tags::beside(&settings.communities, tags))
    };
    let ordered = Ordered::among(filters);
    let (mut routes, untrusted) = (Routes::new(), Untrusted::new(terms.trusted));
    for &(destination, ref flows) in flows {
        let tags_of = |flow| ordered.of_flow(flow, destination, terms.guard);
        let route = |job, action: Option<Vec<u8>>, tags: Tags| Route {
            attributes: common(&tags).into_iter().chain(action).collect(),
            destination,
            job,
        };
        let trusted = terms.trusted_by(destination).map(|source| Key::between(source, destination));
        // It must go wherever a block goes.
        routes.extend(
            trusted.map(|key| (key, route(Job::Spare, None, flows.iter().flat_map(tags_of).collect()))),
        );
        // A drop that is cut up can come to match just what a rate limit does, and then takes its place.
        for flow @ Flow { selectors, verb, .. } in flows.iter().sorted_by_key(|it| it.avoids_trusted) {
            let classes = selectors.iter().map(|it| it.classes()).reduce(|all, more| all | more);
            let route = match *verb {
                Verb::Allow(bps) => route(
                    Job::Filter(classes.unwrap_or(ClassSet::ALL)),
                    Some(attributes::traffic_rate(bps)),
                    tags_of(flow),
                ),
                Verb::Redirect => {
                    route(Job::Step, settings.redirect.map(attributes::redirect), tags_of(flow))
                }
            };
            let keys = keys(flow, destination, &untrusted, settings).into_iter();
            routes.extend(keys.map(|key| (key, route.clone())));
        }
    }
    routes
}

pub(super) fn keys(flow: &Flow, destination: IpNet, untrusted: &Untrusted, settings: &Flowspec) -> Vec<Key> {
    let sources = flow.sources(untrusted.to(destination)).into_iter();
    sources
        .flat_map(|it| nlri::matching(it, destination, &flow.selectors, settings.single_protocols))
        .collect()
}

/// Blackholes (RFC 7999) and diversions. Routers hold a million such routes, so they count against no budget.
pub(super) fn unicast(filters: &Filters, guard: &Guard, settings: &Bgp) -> Routes {
    let prefixes = |step| {
        let at_step = filters.values().filter(move |filter| filter.step() == step);
        let mut all = BTreeMap::<_, Tags>::new();
        for filter in at_step {
            for prefix in prefixes(filter, guard, settings) {
                all.entry(prefix).or_default().extend(tags::of_step(filter, prefix, guard));
            }
        }
        all.into_iter()
    };
    let mut routes = Routes::new();
    if let Some(it) = &settings.blackhole {
        routes.extend(prefixes(Mitigation::Blackhole).map(|(to, tags)| {
            via(to, it.next_hop_v4, it.next_hop_v6, &tags::beside(&it.communities, &tags))
        }));
    }
    if let Some(it) = &settings.divert {
        // A diversion inside a blackhole would be the longer route, and let the larger flood back in.
        let is_open = |(prefix, _): &(IpNet, Tags)| {
            std::iter::successors(Some(*prefix), IpNet::supernet)
                .all(|it| !routes.contains_key(&Key::unicast(it)))
        };
        let open: Vec<_> = prefixes(Mitigation::Divert).filter(is_open).collect();
        routes.extend(open.into_iter().map(|(to, tags)| {
            via(to, it.next_hop_v4, it.next_hop_v6, &tags::beside(&it.communities, &tags))
        }));
    }
    routes
}

/// The prefixes that are announced for a filter's step.
pub(super) fn prefixes(filter: &Filter, guard: &Guard, settings: &Bgp) -> Vec<IpNet> {
    let (divert, blackhole) = (settings.divert.is_some(), settings.blackhole.is_some());
    match (policy::step(filter, guard, Abilities { divert, blackhole, ..Abilities::NONE }), &settings.divert)
    {
        (Some(Term { prefixes, verb: policy::Verb::Divert }), Some(divert)) => {
            covering(filter, prefixes, divert, guard)
        }
        (term, _) => term.map_or(Vec::new(), |it| it.prefixes),
    }
}

/// The prefixes that divert a target's pieces. They are widened to the set length as far as that takes nobody who must be left alone.
fn covering(filter: &Filter, pieces: Vec<IpNet>, divert: &Divert, guard: &Guard) -> Vec<IpNet> {
    let longest = if filter.target.addr().is_ipv4() { divert.length_v4 } else { divert.length_v6 };
    let wider = |net: &IpNet| {
        let is_open =
            |wider: &IpNet| !filter.except.iter().any(|it| wider.contains(it)) && guard.may_divert(*wider);
        net.supernet().filter(|wider| wider.prefix_len() >= longest && is_open(wider))
    };
    policy::outermost(pieces.into_iter().filter_map(|piece| std::iter::successors(Some(piece), wider).last()))
}

fn via(destination: IpNet, v4: Ipv4Addr, v6: Ipv6Addr, communities: &[Community]) -> (Key, Route) {
    let next_hop: IpAddr = if destination.addr().is_ipv4() { v4.into() } else { v6.into() };
    let attributes = attributes::common(next_hop, communities);
    (Key::unicast(destination), Route { attributes, destination, job: Job::Step })
}

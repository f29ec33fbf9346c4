//! The routes that stand for filters.
//!
//! FlowSpec cannot say "except". But routers try the longer destination first, and for one destination a route with
//! a source before one without, and the first match decides. So a route with no action spares a range or a trusted
//! source. A blackhole (RFC 7999) has no such order, and is cut up around what it spares.
//!
//! The first match also hides every wider route. So where a route lets traffic through that another filter stops, that
//! filter's routes are repeated at the narrower destination.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_config::edge::{Bgp, Community, Divert, Flowspec};
use floodwall_model::{Action, ClassSet, Filter, Mitigation};
use floodwall_policy::{self as policy, Guard};
use ipnet::IpNet;

use super::attributes;
use super::nlri::{self, Key};
use crate::edge::Terms;
use crate::wanted::{Filters, around};

pub(super) type Routes = BTreeMap<Key, Route>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Route {
    pub(super) attributes: Vec<Vec<u8>>,
    /// It lets traffic through that a wider route would drop.
    pub(super) spares: bool,
    /// That of the filter which it is for.
    pub(super) target: IpNet,
}

/// `withheld` has the routes that GoBGP keeps to itself. A redirect among them does not replace its filter.
pub(super) fn routes(
    filters: &Filters,
    Terms { trusted, guard, budget, .. }: Terms<'_>,
    settings: &Bgp,
    withheld: &BTreeSet<Key>,
) -> Routes {
    let mut routes = BTreeMap::new();
    if let Some(flowspec) = &settings.flowspec {
        let mut all: Vec<_> =
            filters.values().flat_map(|filter| parts(filter, filters, flowspec, guard)).collect();
        // What is repeated at a range must not hide the stricter filter on that very range.
        for part in all.iter_mut().filter(|part| !is_redirected(part, flowspec)) {
            let is_stricter =
                |own: &Filter| !is_redirected(own, flowspec) && allowance(own) < allowance(part);
            if let Some(own) = filters.get(&part.target).filter(|own| is_stricter(own)) {
                part.classes = yielding(part.classes, own);
            }
        }
        // Of two with a route in common, the later one wins.
        all.sort_by_key(|filter| (!is_redirected(filter, flowspec), Reverse(allowance(filter))));
        let uncounted: Routes = all
            .iter()
            .flat_map(|filter| add_flowspec(&mut routes, filter, trusted, flowspec, withheld))
            .collect();
        // These take only the places that no other route wants, and none of the last tenth.
        let places = budget.min(policy::places(&guard.policy, false));
        for (key, route) in uncounted {
            if routes.get(&key).map_or(routes.len() < places, |other| other.spares) {
                routes.insert(key, route);
            }
        }
    }
    let at = |step| filters.values().filter(move |filter| filter.step() == step);
    let mut blackholed = BTreeSet::new();
    if let Some(blackhole) = &settings.blackhole {
        for filter in at(Mitigation::Blackhole) {
            let route = unicast(filter, blackhole.next_hop_v4, blackhole.next_hop_v6, &blackhole.communities);
            for piece in policy::remainder(filter.target, &filter.except) {
                routes.insert(Key::unicast(piece), route.clone());
                blackholed.insert(piece);
            }
        }
    }
    if let Some(divert) = &settings.divert {
        // A diversion inside a blackhole would be the longer route, and let the larger flood back in.
        let is_open = |prefix: &IpNet| {
            std::iter::successors(Some(*prefix), IpNet::supernet).all(|wider| !blackholed.contains(&wider))
        };
        for filter in at(Mitigation::Divert) {
            let route = unicast(filter, divert.next_hop_v4, divert.next_hop_v6, &divert.communities);
            for prefix in covering(filter, divert, guard).into_iter().filter(is_open) {
                routes.entry(Key::unicast(prefix)).or_insert_with(|| route.clone());
            }
        }
    }
    routes
}

/// The routes that must reach the routers for a filter to take its step.
pub(super) fn essential(filter: &Filter, settings: &Bgp, guard: &Guard) -> Vec<Key> {
    match filter.step() {
        Mitigation::Blackhole if settings.blackhole.is_some() => {
            policy::remainder(filter.target, &filter.except).into_iter().map(Key::unicast).collect()
        }
        Mitigation::Divert if settings.divert.is_some() || settings.redirect().is_some() => {
            let prefixes = settings.divert.iter().flat_map(|divert| covering(filter, divert, guard));
            prefixes.map(Key::unicast).chain(settings.redirect().map(|_| Key::to(filter.target))).collect()
        }
        _ => settings
            .flowspec
            .iter()
            .flat_map(|flowspec| matching(filter, flowspec))
            .map(|(_, key)| key)
            .collect(),
    }
}

/// How many FlowSpec routes a filter takes, with those of others that it must repeat. A redirected one keeps its places, so
/// that there is room for it to step back down.
pub(super) fn flowspec_count(
    filter: &Filter,
    beside: &Filters,
    Terms { trusted, guard, .. }: Terms<'_>,
    flowspec: &Flowspec,
) -> usize {
    let (mut filtering, mut sent) = (BTreeSet::new(), BTreeSet::new());
    for part in parts(filter, beside, flowspec, guard) {
        let blocks: Vec<_> = matching(&part, flowspec).into_iter().map(|(_, key)| key).collect();
        filtering.extend(blocks.iter().cloned().chain(spared(&part, trusted)));
        let acting = if is_redirected(&part, flowspec) { vec![Key::to(part.target)] } else { blocks };
        sent.extend(acting.into_iter().chain(spared(&part, trusted)));
    }
    filtering.len().max(sent.len())
}

/// A filter, and the repetitions of those among `filters` that it would hide.
fn parts(filter: &Filter, filters: &Filters, flowspec: &Flowspec, guard: &Guard) -> Vec<Filter> {
    let undiverted = |filter: &Filter| {
        if is_redirected(filter, flowspec) {
            guard.undiverted(filter.target, &filter.except)
        } else {
            Vec::new()
        }
    };
    // The wider filters, each as it acts on a range.
    let around = |range: IpNet| {
        let holds = move |ranges: &[IpNet]| ranges.iter().any(|it| it.contains(&range));
        around(range, filters).filter(move |wider| !holds(&wider.except)).map(move |wider| {
            let mitigation = if holds(&undiverted(wider)) { Mitigation::Filter } else { wider.mitigation };
            Filter { mitigation, ..Filter::clone(wider) }
        })
    };
    let is_redirected = |filter: &Filter| is_redirected(filter, flowspec);
    let repeated = |all: Vec<Filter>, target, opened: ClassSet| -> Vec<_> {
        let part = |wider: &Filter| {
            let stricter = all.iter().filter(|it| !is_redirected(it) && allowance(it) < allowance(wider));
            let classes = stricter.fold(opened & wider.classes, yielding);
            Filter { target, classes, except: Vec::new(), ..wider.clone() }
        };
        all.iter().map(part).collect()
    };
    let (mut own, mut parts) = (filter.clone(), Vec::new());
    if filter.action != Action::Drop || is_redirected(filter) {
        let opened = if is_redirected(filter) { ClassSet::ALL } else { filter.classes };
        let is_stricter =
            |wider: &Filter| wider.action == Action::Drop || allowance(wider) < allowance(filter);
        let stricter: Vec<_> =
            around(filter.target).filter(|it| is_stricter(it) && !is_redirected(it)).collect();
        own.classes = stricter.iter().fold(own.classes, yielding);
        parts = repeated(stricter, filter.target, opened);
    }
    // A row that has not opted in is spared the redirect, and has the filter repeated.
    let undiverted = undiverted(filter);
    for spared in filter.except.iter().chain(&undiverted) {
        parts.extend(repeated(around(*spared).collect(), *spared, ClassSet::ALL));
    }
    if !undiverted.is_empty() {
        let (classes, mitigation) = (ClassSet::NONE, Mitigation::Filter);
        parts.push(Filter { classes, except: undiverted, mitigation, ..filter.clone() });
    }
    parts.push(own);
    parts
}

/// Routers try a route for all protocols last in any case. Any other could hide a stricter filter's.
fn yielding(classes: ClassSet, stricter: &Filter) -> ClassSet {
    if classes == ClassSet::ALL { classes } else { classes.without(stricter.classes) }
}

/// The bits a second that a filter lets through.
fn allowance(filter: &Filter) -> u64 {
    if let Action::RateLimit { bps } = filter.action { bps } else { 0 }
}

fn is_redirected(filter: &Filter, flowspec: &Flowspec) -> bool {
    flowspec.redirect.is_some() && filter.step() == Mitigation::Divert
}

/// Returns the routes that would be good to have as well, and that no count includes.
fn add_flowspec(
    routes: &mut Routes,
    filter: &Filter,
    trusted: &[IpNet],
    flowspec: &Flowspec,
    withheld: &BTreeSet<Key>,
) -> Vec<(Key, Route)> {
    let common = attributes::common(Ipv4Addr::UNSPECIFIED.into(), &flowspec.communities);
    let route = |action: Option<Vec<u8>>| Route {
        spares: action.is_none(),
        attributes: common.iter().cloned().chain(action).collect(),
        target: filter.target,
    };
    // A range that one filter spares may be the very target of its owner's, and then the block wins.
    for key in spared(filter, trusted) {
        routes.entry(key).or_insert_with(|| route(None));
    }
    let redirect = flowspec.redirect.filter(|_| filter.step() == Mitigation::Divert);
    // A scrubber needs whole connections, so it gets all of the target's traffic.
    let redirect = redirect.map(|to| (Key::to(filter.target), route(Some(attributes::redirect(to)))));
    if redirect.as_ref().is_some_and(|(key, _)| filter.classes == ClassSet::ALL || !withheld.contains(key)) {
        routes.extend(redirect);
        return Vec::new();
    }
    let blocking = route(Some(attributes::traffic_rate(filter.action)));
    routes.extend(matching(filter, flowspec).into_iter().map(|(_, key)| (key, blocking.clone())));
    // Nokia SR OS gets only its own family's number.
    let misplaced =
        nlri::misplaced_icmp(filter.target, filter.classes).filter(|_| !flowspec.single_protocols);
    redirect.into_iter().chain(misplaced.map(|key| (key, blocking))).collect()
}

pub(super) fn matching(filter: &Filter, flowspec: &Flowspec) -> Vec<(ClassSet, Key)> {
    nlri::matching(filter.target, filter.classes, flowspec.single_protocols)
}

/// The routes with no action that go with a filter. Neighbouring ranges share one.
fn spared(filter: &Filter, trusted: &[IpNet]) -> impl Iterator<Item = Key> {
    let sources = trusted.iter().filter(|source| nlri::afi(**source) == nlri::afi(filter.target));
    let sources = sources.map(|source| Key::between(*source, filter.target));
    IpNet::aggregate(&filter.except).into_iter().map(Key::to).chain(sources)
}

/// The prefixes that divert a target. They are widened to the set length as far as that takes nobody who must be left alone.
fn covering(filter: &Filter, divert: &Divert, guard: &Guard) -> Vec<IpNet> {
    let longest = if filter.target.addr().is_ipv4() { divert.length_v4 } else { divert.length_v6 };
    let wider = |net: &IpNet| {
        let is_open =
            |wider: &IpNet| !filter.except.iter().any(|it| wider.contains(it)) && guard.may_divert(*wider);
        net.supernet().filter(|wider| wider.prefix_len() >= longest && is_open(wider))
    };
    let left_alone = [&filter.except[..], &guard.undiverted(filter.target, &filter.except)].concat();
    let pieces = policy::remainder(filter.target, &left_alone).into_iter();
    policy::outermost(pieces.filter_map(|piece| std::iter::successors(Some(piece), wider).last()))
}

fn unicast(filter: &Filter, v4: Ipv4Addr, v6: Ipv6Addr, communities: &[Community]) -> Route {
    let next_hop: IpAddr = if filter.target.addr().is_ipv4() { v4.into() } else { v6.into() };
    Route { attributes: attributes::common(next_hop, communities), spares: false, target: filter.target }
}

#[cfg(test)]
mod tests;

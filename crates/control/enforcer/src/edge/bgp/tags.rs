//! The communities that rows and orders add to those of the edge.
//!
//! A community can send a route to other networks, so an order's go only on routes that do nothing beyond that order. A route
//! that stands for several rules or matches can be announced only once, and so has the communities of them all.

use std::collections::BTreeSet;

use floodwall_model::{Community, Filter, Mitigation, Protocol, Selector, Tag};
use floodwall_policy::Guard;
use ipnet::IpNet;

use super::flows::{Flow, Verb};
use crate::wanted::Filters;

pub(super) type Tags = BTreeSet<Community>;

/// A route with more may not fit in one of BGP's messages, and GoBGP would then not send it.
pub(super) const MOST: usize = 280;

pub(super) fn of_orders(filter: &Filter) -> &[Tag] {
    filter.manual.as_ref().map_or(&[], |it| &it.tags)
}

/// Whether any of a filter's orders has communities.
pub(super) fn has_any(filter: &Filter) -> bool {
    !of_orders(filter).is_empty()
}

/// For a unicast route of a filter's step.
pub(super) fn of_step(filter: &Filter, prefix: IpNet, guard: &Guard) -> Tags {
    let ordered =
        of_orders(filter).iter().filter(|it| it.step == filter.step()).flat_map(|it| &*it.communities);
    // A diversion can be wider than its target.
    let piece = if filter.target.contains(&prefix) { prefix } else { filter.target };
    ordered.chain(guard.communities(piece)).copied().collect()
}

/// The orders that bear on some destinations.
pub(super) struct Ordered<'a>(Vec<&'a Filter>);

impl<'a> Ordered<'a> {
    pub(super) fn among(filters: &'a Filters) -> Self {
        Self(filters.values().map(|it| &**it).filter(|it| has_any(it)).collect())
    }

    /// For a FlowSpec route.
    pub(super) fn of_flow(&self, flow: &Flow, destination: IpNet, guard: &Guard) -> Tags {
        let holds = |ranges: &[IpNet]| ranges.iter().any(|it| it.contains(&destination));
        let reaches = |it: &&&Filter| !holds(&it.except) || it.reach().is_some_and(|it| holds(&it.prefixes));
        let around = self.0.iter().filter(|it| it.target.contains(&destination)).filter(reaches);
        let tags = Vec::from_iter(around.flat_map(|it| of_orders(it)));
        let within = |selector: Selector| {
            let is_its = |tag: &&&Tag| match (tag.step, tag.selector) {
                (_, Some(own)) => own.holds(selector),
                (Mitigation::Divert, _) => flow.verb == Verb::Redirect,
                _ => flow.verb == Verb::Allow(0),
            };
            Tags::from_iter(tags.iter().filter(is_its).flat_map(|it| it.communities.iter().copied()))
        };
        let ordered = match &flow.selectors[..] {
            _ if tags.is_empty() => None,
            [] => Protocol::ALL.map(Selector::whole).into_iter().map(within).reduce(|all, next| &all & &next),
            several => several.iter().copied().map(within).reduce(|all, next| &all | &next),
        };
        ordered.into_iter().flatten().chain(guard.communities(destination).iter().copied()).collect()
    }
}

/// The edge's own come first, in their order.
pub(super) fn beside(edges: &[Community], tags: &Tags) -> Vec<Community> {
    edges.iter().chain(tags.iter().filter(|it| !edges.contains(it))).take(MOST).copied().collect()
}

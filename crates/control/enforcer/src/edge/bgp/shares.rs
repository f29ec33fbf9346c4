//! Divides each rate limit among its routes.
//!
//! A router polices each route by itself, so a rule's routes must add up to its rate. A route that stands for several rules,
//! as one inside a wider rule of the same rate does, gets the smallest of their shares.

use floodwall_model::Match;
use floodwall_policy as policy;
use ipnet::IpNet;
use itertools::Itertools;

use super::flows::{Flow, Verb};
use super::nlri;
use crate::wanted::Filters;

/// Whole bytes, and no/// `flows` is sorted by destination.
pub(super) fn divide(flows: &mut [(IpNet, Vec<Flow>)], filters: &Filters, single_protocols: bool) {
    let mut shares = Vec::new();
    for (target, filter) in filters {
        let limits = filter.matches().filter_map(|it| Some((it.action.rate_limit_bps()?, it)));
        for (bps, matches) in limits.into_group_map() {
            let untouched = policy::untouched(filter);
            let inside = (flows.partition_point(|(piece, _)| piece < target)..flows.len())
                .take_while(|at| target.contains(&flows[*at].0))
                .filter(|at| !policy::is_spared(&untouched, flows[*at].0));
            let own = inside.flat_map(|at| {
                flows[at].1.iter().positions(|it| is_for(it, bps, &matches)).map(move |it| (at, it))
            });
            let own = own.collect_vec();
            let count = |&(at, place): &(usize, usize)| {
                nlri::count(flows[at].0, &flows[at].1[place].selectors, single_protocols)
            };
            let routes: usize = own.iter().map(count).sum();
            shares.extend(own.into_iter().map(|route| (route, share(bps, routes))));
        }
    }
    for ((at, place), share) in shares {
        let verb = &mut flows[at].1[place].verb;
        *verb = Verb::Allow(share).min(*verb);
    }
}

/// Whole bytes, and no more digits than the route's float has, since that must not round it up.
fn share(bps: u64, routes: usize) -> u64 {
    let bytes = bps / 8 / routes as u64;
    let lost = (u64::BITS - bytes.leading_zeros()).saturating_sub(f32::MANTISSA_DIGITS);
    if routes == 1 { bps } else { 8 * (bytes >> lost << lost).max(1) }
}

/// Whether a route lets this rate through of some packets that the matches hit.
fn is_for(flow: &Flow, bps: u64, matches: &[Match]) -> bool {
    let mut pairs = flow.selectors.iter().cartesian_product(matches);
    flow.verb == Verb::Allow(bps)
        && (flow.selectors.is_empty() || pairs.any(|(own, it)| own.and(it.selector).is_some()))
}

//! What a rule does to a packet.
//!
//! A filter comes to a list of [`Term`]s. Every kind of edge is compiled from those, and is tested against [`Term::fate`].
//! Where terms overlap, of one rule or of several, the strictest fate wins. But an edge that redirects may send the scrubbing
//! centre what a rate limit hits, and what a diverted rule's own matches do, unless an operator chose to drop it.

use std::net::IpAddr;

use floodwall_model::{Abilities, EdgeKinds, Filter, Match, Mitigation, Packet};
use ipnet::IpNet;

use crate::{Guard, is_spared, remainder, touching};

/// What is done to the traffic to some addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Term {
    /// Sorted and apart.
    pub prefixes: Vec<IpNet>,
    pub verb: Verb,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verb {
    Filter(Vec<Match>),
    Divert,
    Blackhole,
}

/// What becomes of a packet. The stricter is the less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Drop,
    /// At most so many bits a second of such packets pass.
    Limit(u64),
    Divert,
    Pass,
}

impl Term {
    /// Only a blackhole takes a `trusted` source's packets.
    pub fn fate(&self, packet: &Packet, to: IpAddr, trusted: &[IpNet]) -> Fate {
        match &self.verb {
            _ if !is_spared(&self.prefixes, to.into()) => Fate::Pass,
            Verb::Blackhole => Fate::Drop,
            _ if trusted.iter().any(|it| it.contains(&packet.src)) => Fate::Pass,
            Verb::Divert => Fate::Divert,
            Verb::Filter(matches) => {
                let actions = matches.iter().filter(|it| it.selector.hits(packet)).map(|it| it.action);
                actions
                    .map(|it| it.rate_limit_bps().map_or(Fate::Drop, Fate::Limit))
                    .min()
                    .unwrap_or(Fate::Pass)
            }
        }
    }
}

/// All that a filter does at an edge with these abilities. Its matches stay under a step, for edges that cannot take that.
pub fn terms(filter: &Filter, guard: &Guard, abilities: Abilities) -> Vec<Term> {
    let filtering = filtering(filter, filter.matches());
    let filtering = filtering.map(|(prefixes, matches)| Term { prefixes, verb: Verb::Filter(matches) });
    filtering.chain(step(filter, guard, abilities)).collect()
}

/// The prefixes and matches of the terms that filter: first those of the whole filter, in the form that has these `matches`,
/// and then those that only orders with an action of their own reach. No two have an address in common.
pub fn filtering(
    filter: &Filter,
    matches: impl Iterator<Item = Match>,
) -> impl Iterator<Item = (Vec<IpNet>, Vec<Match>)> {
    let reach = filter.reach().map(|it| (it.prefixes.clone(), it.matches.clone()));
    [(remainder(filter.target, &filter.except), matches.collect())].into_iter().chain(reach)
}

/// The term of a filter's step, if the edge can take that.
pub fn step(filter: &Filter, guard: &Guard, abilities: Abilities) -> Option<Term> {
    match filter.step() {
        step if !abilities.has(step) => None,
        Mitigation::Filter => None,
        Mitigation::Divert => Some(Term { prefixes: guard.diverted(filter), verb: Verb::Divert }),
        Mitigation::Blackhole => {
            Some(Term { prefixes: remainder(filter.target, &filter.except), verb: Verb::Blackhole })
        }
    }
}

/// The matches by which a filter acts at every address of a range. Under a blackhole that is all traffic, unless one of the
/// edges only filters: a rule stops only what it stops at the weakest.
pub fn matches_at(filter: &Filter, range: IpNet, edges: EdgeKinds) -> Vec<Match> {
    match filter.reach() {
        _ if !filter.target.contains(&range) => Vec::new(),
        _ if touching(&filter.except, range).is_empty() => {
            if edges.only_filtering {
                filter.matches().collect()
            } else {
                filter.shown_matches()
            }
        }
        Some(reach) if touching(&untouched(filter), range).is_empty() => reach.matches.clone(),
        _ => Vec::new(),
    }
}

/// The ranges inside a filter's target that none of its terms touches, in order.
pub fn untouched(filter: &Filter) -> Vec<IpNet> {
    filter.reach().map_or_else(|| filter.except.clone(), |reach| less(&filter.except, &reach.prefixes))
}

/// Some ranges less others. Both are sorted and apart.
pub fn less(ranges: &[IpNet], holes: &[IpNet]) -> Vec<IpNet> {
    ranges.iter().flat_map(|range| remainder(*range, touching(holes, *range))).collect()
}

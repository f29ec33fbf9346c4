use floodwall_model::{EdgeKinds, Filter, Match};
use ipnet::IpNet;

use crate::v080::policy::{remainder, touching};

pub(crate) fn matches_at(filter: &Filter, range: IpNet, edges: EdgeKinds) -> Vec<Match> {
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

pub(crate) fn untouched(filter: &Filter) -> Vec<IpNet> {
    filter.reach().map_or_else(|| filter.except.clone(), |reach| less(&filter.except, &reach.prefixes))
}

pub(crate) fn less(ranges: &[IpNet], holes: &[IpNet]) -> Vec<IpNet> {
    ranges.iter().flat_map(|range| remainder(*range, touching(holes, *range))).collect()
}

//! Which customers a route belongs to, by the `community` and `origin_as` of their `*` rows.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use floodwall_config::{Cells, RouteTag, route_tags};
use floodwall_enforcer::{Announcement, Origin};
use floodwall_model::Community;
use ipnet::IpNet;

use super::difference::Announced;

/// RFC 7999.
const BLACKHOLE: Community = Community::Standard([65535, 666]);

#[derive(Default)]
pub(super) struct Claims<'a> {
    by_tag: BTreeMap<RouteTag, Vec<&'a str>>,
    /// Those that have tags, all of which can be read. Only their rows can be known to be missing.
    pub(super) customers: BTreeSet<&'a str>,
    /// The tags that cannot be read.
    pub(super) faults: Vec<String>,
    matched: Vec<(IpNet, &'a str)>,
    /// The routes that match only because they come from the carrier's own AS.
    own: Vec<(IpNet, &'a str)>,
}

impl<'a> Claims<'a> {
    pub(super) fn read(defaults: &'a BTreeMap<String, Cells>) -> Self {
        let mut claims = Self::default();
        for (customer, cells) in defaults {
            for tag in route_tags(cells) {
                match tag {
                    Ok(tag) => claims.by_tag.entry(tag).or_default().push(customer),
                    Err(why) => claims
                        .faults
                        .push(format!("in the * row of {customer:?}, {why}, so none of its rows is removed")),
                }
            }
            if route_tags(cells).next().is_some() && route_tags(cells).all(|tag| tag.is_ok()) {
                claims.customers.insert(customer);
            }
        }
        claims
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_tag.is_empty()
    }

    /// A default route or a blackhole is nobody's.
    pub(super) fn handle_route(&mut self, route: &Announcement) {
        if route.prefix.prefix_len() == 0 || route.communities.contains(&BLACKHOLE) {
            return;
        }
        let claims = |tag| self.by_tag.get(&tag).into_iter().flatten().map(|it| (route.prefix, *it));
        self.matched.extend(route.communities.iter().copied().map(RouteTag::Community).flat_map(claims));
        match route.origin {
            Some(Origin::Last(number)) => self.matched.extend(claims(RouteTag::Origin(number))),
            Some(Origin::Own(number)) => self.own.extend(claims(RouteTag::Origin(number))),
            None => {}
        }
    }

    /// Every route that matches, which is enough to keep a row that its customer has.
    pub(super) fn all_matching(&self) -> Announced<'a> {
        self.matched.iter().chain(&self.own).copied().collect()
    }

    /// A carrier also originates routes on behalf of its customers, and to divert their traffic. So its own AS gives no claim
    /// where the nearest row or matching route is somebody else's.
    pub(super) fn into_announced(self, rows: &BTreeMap<IpNet, String>) -> Announced<'a> {
        let mut announced = Announced::from_iter(self.matched);
        let holder = |net| {
            let claimant = || announced.range((net, "")..).next().filter(|it| it.0 == net).map(|it| it.1);
            rows.get(&net).map(String::as_str).or_else(claimant)
        };
        let mut own = self.own;
        own.retain(|(prefix, customer)| {
            successors(Some(*prefix), IpNet::supernet).find_map(holder).is_none_or(|it| it == *customer)
        });
        announced.extend(own);
        announced
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn defaults(all: &[[&str; 3]]) -> BTreeMap<String, Cells> {
        all.iter()
            .map(|[name, heading, cell]| (name.to_string(), [(heading.to_string(), cell.to_string())].into()))
            .collect()
    }

    /// Every route is from the carrier's own AS 7.
    fn owners(mut claims: Claims<'_>, rows: &[(&str, &str)], routes: &[(&str, &str)]) -> String {
        for (prefix, community) in routes {
            let (prefix, communities) = (prefix.parse().unwrap(), Vec::from_iter(community.parse().ok()));
            claims.handle_route(&Announcement { prefix, origin: Some(Origin::Own(7)), communities });
        }
        let rows = rows.iter().map(|(prefix, name)| (prefix.parse().unwrap(), name.to_string())).collect();
        Vec::from_iter(claims.into_announced(&rows).iter().map(|(prefix, name)| format!("{prefix}={name}")))
            .join(" ")
    }

    #[test]
    fn a_word_that_cannot_be_read_costs_nothing_else_and_keeps_its_customers_rows() {
        let defaults = defaults(&[["a", "community", "1:1"], ["b", "community", "1:2 1-3"]]);
        let claims = Claims::read(&defaults);
        assert_eq!((claims.faults.len(), &claims.customers), (1, &["a"].into()));
        assert_eq!(
            owners(claims, &[], &[("10.0.0.0/8", "1:1"), ("11.0.0.0/8", "1:2")]),
            "10.0.0.0/8=a 11.0.0.0/8=b"
        );
    }

    #[test]
    fn a_route_that_yields_to_another_customer_still_keeps_the_rows_inside_it() {
        let defaults = defaults(&[["own", "origin_as", "7"]]);
        let (mut claims, prefix) = (Claims::read(&defaults), "10.0.0.0/22".parse().unwrap());
        claims.handle_route(&Announcement { prefix, origin: Some(Origin::Own(7)), communities: Vec::new() });
        assert_eq!(claims.all_matching(), [(prefix, "own")].into());
        assert_eq!(owners(claims, &[("10.0.0.0/8", "a"), ("10.0.1.0/24", "own")], &[]), "");
    }

    #[test]
    fn the_carriers_own_as_claims_only_what_is_nobody_elses() {
        let defaults = defaults(&[["a", "community", "1:1"], ["own", "origin_as", "7"]]);
        let rows = [("10.0.0.0/8", "own"), ("10.2.0.0/16", "a"), ("10.2.1.0/24", "own")];
        let bare =
            ["10.0.0.0/8", "10.1.1.0/24", "10.2.0.0/24", "10.2.1.0/24", "11.0.0.0/8"].map(|it| (it, ""));
        assert_eq!(
            owners(Claims::read(&defaults), &rows, &[&bare[..], &[("10.1.0.0/16", "1:1")]].concat()),
            "10.0.0.0/8=own 10.1.0.0/16=a 10.2.1.0/24=own 11.0.0.0/8=own"
        );
    }
}

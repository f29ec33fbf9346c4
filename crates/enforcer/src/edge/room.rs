//! Choosing what an edge holds when its filters take more routes than the budget.
//!
//! A router that is sent more than it has room for may drop the session, and every block with it. So some filters
//! wait, each with all of its routes: a block never stands without the routes that spare part of it. What is
//! blocked already goes first, so that a new flood or a widening never lets an old one through.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_model::Filter;
use ipnet::IpNet;

use crate::wanted::Filters;

/// The filters that fit.
pub(super) struct Fitted {
    pub(super) filters: Filters,
    /// The targets whose filters are left out, or match less than they should.
    pub(super) waiting: BTreeSet<IpNet>,
}

/// `held` is what the edge has now, and `routes` says how many a filter takes.
pub(super) fn fit(
    wanted: &Filters,
    held: &Filters,
    budget: usize,
    routes: impl Fn(&Filter) -> usize,
) -> Fitted {
    let kept = wanted.values().filter_map(|filter| {
        let (target, first) = held.range(filter.target..).next()?;
        if first.rule_id == filter.rule_id {
            let narrower = Arc::new(Filter { classes: first.classes, ..Filter::clone(filter) });
            return Some(if routes(&narrower) < routes(filter) { narrower } else { filter.clone() });
        }
        // A cover keeps the place of the filters that it replaces.
        let mut inside = held.range(target..).take_while(|(target, _)| filter.target.contains(*target));
        inside.any(|(target, _)| !wanted.contains_key(target)).then(|| filter.clone())
    });
    let (mut filters, mut used) = (Filters::new(), 0);
    for filter in kept.chain(wanted.values().cloned()) {
        let with = used + routes(&filter) - filters.get(&filter.target).map_or(0, |old| routes(old));
        if with <= budget {
            used = with;
            filters.insert(filter.target, filter);
        }
    }
    let waiting = wanted.iter().filter(|(target, filter)| filters.get(target) != Some(filter));
    Fitted { waiting: waiting.map(|(target, _)| *target).collect(), filters }
}

/// How many of so many `rules` there is room for at their mean size, unless it is all. `routes` has each filter's.
pub(super) fn room_for(rules: usize, routes: impl Iterator<Item = usize>, budget: usize) -> Option<u32> {
    // No cover can make room for a filter that takes more than the whole budget.
    let needed: usize = routes.filter(|routes| *routes <= budget).sum();
    (needed > budget).then(|| (rules * budget / needed) as u32)
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, Class};

    use super::*;

    fn filters(filters: &[(&str, &[Class])]) -> Filters {
        let filter = |(target, classes): &(&str, &[Class])| Filter {
            rule_id: target.to_string().into(),
            target: target.parse().unwrap(),
            classes: classes.iter().copied().collect(),
            except: Vec::new(),
            action: Action::Drop,
            mitigation: Default::default(),
        };
        filters.iter().map(filter).map(|filter| (filter.target, Arc::new(filter))).collect()
    }

    const ONE: &[Class] = &[Class::Ntp];
    const TWO: &[Class] = &[Class::Ntp, Class::Syn];

    fn fit_in(budget: usize, wanted: &Filters, held: &Filters) -> (Filters, usize) {
        let fitted = fit(wanted, held, budget, |filter| filter.classes.iter().count());
        (fitted.filters, fitted.waiting.len())
    }

    #[test]
    fn neither_a_new_filter_nor_a_widening_displaces_what_is_blocked() {
        let held = filters(&[("10.0.0.5/32", ONE), ("10.0.0.9/32", ONE)]);
        let wanted = filters(&[("10.0.0.0/24", ONE), ("10.0.0.5/32", TWO), ("10.0.0.9/32", ONE)]);
        assert_eq!(fit_in(2, &wanted, &held), (held.clone(), 2));
        assert_eq!(fit_in(4, &wanted, &held), (wanted, 0));
    }

    #[test]
    fn rules_that_all_gain_a_route_ask_for_only_as_many_covers_as_that_takes() {
        assert_eq!(room_for(100, [3; 100].into_iter(), 300), None);
        assert_eq!(room_for(100, [4; 100].into_iter(), 300), Some(75));
        assert_eq!(room_for(2, [3, 301].into_iter(), 300), None);
    }

    #[test]
    fn a_cover_gets_the_room_of_its_members_ahead_of_filters_that_were_waiting() {
        let held = filters(&[("10.0.0.4/32", ONE), ("10.0.0.5/32", ONE)]);
        let wanted = filters(&[("10.0.0.1/32", TWO), ("10.0.0.4/31", ONE)]);
        assert_eq!(fit_in(2, &wanted, &held), (filters(&[("10.0.0.4/31", ONE)]), 1));
    }
}

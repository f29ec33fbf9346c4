//! Choosing what an edge holds when its filters take more routes than the budget.
//!
//! A router that is sent more than it has room for may drop the session, and every block with it. So some filters
//! wait, each with all of its routes: a block never stands without the routes that spare part of it. What is
//! blocked already goes first, so that a new flood, a widening or a cover never lets an old one through. Only large
//! floods and operators' rules may take the last tenth.

use std::collections::BTreeSet;
use std::sync::Arc;

use floodwall_model::Filter;
use ipnet::IpNet;

use crate::wanted::{Budget, Filters, covers};

/// How a set of filters stands against an edge's budget.
pub(super) struct Room<'a, R> {
    pub(super) budget: Budget,
    /// The targets that may take the last tenth.
    pub(super) large: &'a BTreeSet<IpNet>,
    /// How many routes a filter takes.
    pub(super) routes: R,
}

/// The filters chosen so far, and the routes that all of them take, and that the large ones take.
#[derive(Default)]
struct Chosen {
    filters: Filters,
    used: usize,
    used_by_large: usize,
}

impl<R: Fn(&Filter) -> usize> Room<'_, R> {
    /// What the edge should hold of `wanted`, if it has `held` now. A cover that does not fit leaves the filters that
    /// it replaces standing.
    pub(super) fn fit(&self, wanted: &Filters, held: &Filters) -> Filters {
        let mut kept: Vec<_> = held.values().filter_map(|old| self.kept(old, wanted)).collect();
        // A new plan can make held filters larger, and those give way first.
        kept.sort_by_cached_key(|it| (self.routes)(it).saturating_sub((self.routes)(&held[&it.target])));
        let mut chosen = Chosen::default();
        for filter in kept {
            if wanted.contains_key(&filter.target) || cover_of(&filter, &chosen.filters).is_none() {
                self.admit(&mut chosen, filter, wanted, true);
            }
        }
        let (large, ordinary): (Vec<_>, Vec<_>) = wanted.values().partition(|it| self.is_large(it));
        // A cover frees routes for those that were waiting, wherever it sorts.
        for filter in large.iter().chain(&ordinary).chain(&large).chain(&ordinary) {
            if chosen.filters.get(&filter.target) != Some(filter) {
                self.admit(&mut chosen, Arc::clone(filter), wanted, self.is_large(filter));
            }
        }
        chosen.filters
    }

    /// How many more routes ordinary floods may take. If the filters take too many, the error says how many of so many
    /// `rules` there is room for at their mean size.
    pub(super) fn free(&self, wanted: &Filters, rules: usize) -> Result<u32, u32> {
        // No cover can make room for a filter that takes more than the whole budget.
        let sizes = wanted.values().map(|it| ((self.routes)(it), self.is_large(it)));
        let (needed, by_large) = (sizes.filter(|(routes, _)| *routes <= self.budget.all))
            .fold((0, 0), |(all, large), (routes, is_large)| {
                (all + routes, large + routes * usize::from(is_large))
            });
        let allowed = self.allowed(by_large);
        allowed.checked_sub(needed).map(|free| free as u32).ok_or_else(|| (rules * allowed / needed) as u32)
    }

    fn is_large(&self, filter: &Filter) -> bool {
        self.large.contains(&filter.target)
    }

    fn allowed(&self, used_by_large: usize) -> usize {
        self.budget.all.min(self.budget.ordinary + used_by_large)
    }

    /// The least that must stay of a held filter.
    fn kept(&self, old: &Filter, wanted: &Filters) -> Option<Arc<Filter>> {
        if let Some(new) = wanted.get(&old.target) {
            let narrower = Filter { classes: old.classes & new.classes, ..Filter::clone(new) };
            let is_smaller = !narrower.classes.is_empty() && (self.routes)(&narrower) < (self.routes)(new);
            return Some(if is_smaller { Arc::new(narrower) } else { new.clone() });
        }
        let cover = cover_of(old, wanted)?;
        let except = cover.except.iter().copied().filter(|spared| old.target.contains(spared)).collect();
        Some(Arc::new(Filter { except, action: cover.action, mitigation: cover.mitigation, ..old.clone() }))
    }

    /// Adds a filter if it fits in place of those that it replaces.
    fn admit(&self, chosen: &mut Chosen, filter: Arc<Filter>, wanted: &Filters, may_take_all: bool) {
        let inside = chosen.filters.range(filter.target..).take_while(|(it, _)| filter.target.contains(*it));
        let is_replaced = |old: &&Arc<Filter>| {
            old.target == filter.target || (!wanted.contains_key(&old.target) && covers(&filter, old))
        };
        let replaced: Vec<_> = inside.map(|(_, old)| old).filter(is_replaced).cloned().collect();
        let freed: usize = replaced.iter().map(|old| (self.routes)(old)).sum();
        let used = chosen.used - freed + (self.routes)(&filter);
        let most = if may_take_all { self.budget.all } else { self.allowed(chosen.used_by_large) };
        if used > most.max(chosen.used) {
            return;
        }
        let of_large = |filter: &Filter| if self.is_large(filter) { (self.routes)(filter) } else { 0 };
        for old in replaced {
            chosen.used_by_large -= of_large(&old);
            chosen.filters.remove(&old.target);
        }
        (chosen.used, chosen.used_by_large) = (used, chosen.used_by_large + of_large(&filter));
        chosen.filters.insert(filter.target, filter);
    }
}

fn cover_of<'a>(filter: &Filter, among: &'a Filters) -> Option<&'a Arc<Filter>> {
    let mut wider = std::iter::successors(filter.target.supernet(), IpNet::supernet);
    wider.find_map(|net| among.get(&net).filter(|cover| covers(cover, filter)))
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
    static NONE: BTreeSet<IpNet> = BTreeSet::new();

    fn room(ordinary: usize, all: usize, large: &BTreeSet<IpNet>) -> Room<'_, impl Fn(&Filter) -> usize> {
        let routes = |filter: &Filter| filter.classes.iter().count() + filter.except.len();
        Room { budget: Budget { ordinary, all }, large, routes }
    }

    fn fit_in(budget: usize, wanted: &Filters, held: &Filters) -> Filters {
        room(budget, budget, &NONE).fit(wanted, held)
    }

    #[test]
    fn neither_a_new_filter_nor_a_widening_displaces_what_is_blocked() {
        let held = filters(&[("10.0.0.5/32", ONE), ("10.0.0.9/32", ONE)]);
        let wanted = filters(&[("10.0.0.0/24", ONE), ("10.0.0.5/32", TWO), ("10.0.0.9/32", ONE)]);
        assert_eq!(fit_in(2, &wanted, &held), held);
        assert_eq!(fit_in(4, &wanted, &held), wanted);
    }

    #[test]
    fn rules_that_all_gain_a_route_ask_for_only_as_many_covers_as_that_takes() {
        let free = |sizes: &[usize]| {
            let hosts: Vec<_> = (0..sizes.len()).map(|last| format!("10.0.0.{last}/32")).collect();
            let wanted = filters(&hosts.iter().map(|host| (&**host, ONE)).collect::<Vec<_>>());
            let routes =
                |filter: &Filter| sizes[hosts.iter().position(|it| **it == *filter.rule_id).unwrap()];
            Room { budget: Budget { ordinary: 300, all: 300 }, large: &NONE, routes }
                .free(&wanted, sizes.len())
        };
        assert_eq!(free(&[3; 100]), Ok(0));
        assert_eq!(free(&[4; 100]), Err(75));
        assert_eq!(free(&[3, 301]), Ok(297));
    }

    #[test]
    fn a_cover_gets_the_room_of_its_members_ahead_of_filters_that_were_waiting() {
        let held = filters(&[("10.0.0.4/32", ONE), ("10.0.0.5/32", ONE)]);
        let wanted = filters(&[("10.0.0.1/32", TWO), ("10.0.0.4/31", ONE)]);
        assert_eq!(fit_in(2, &wanted, &held), filters(&[("10.0.0.4/31", ONE)]));
        assert_eq!(fit_in(3, &wanted, &held), wanted);
    }

    #[test]
    fn a_cover_that_does_not_fit_displaces_nothing_and_leaves_its_members_standing() {
        let held = filters(&[("10.0.0.1/32", ONE), ("10.0.0.6/32", ONE), ("10.0.1.1/32", ONE)]);
        let mut wanted = filters(&[("10.0.0.0/29", ONE), ("10.0.1.1/32", ONE)]);
        let cover = Arc::make_mut(wanted.values_mut().next().unwrap());
        cover.except = ["10.0.0.2/32", "10.0.0.4/32"].map(|spared| spared.parse().unwrap()).into();
        assert_eq!(fit_in(3, &wanted, &held), held);
        assert_eq!(fit_in(4, &wanted, &held), wanted);
    }

    #[test]
    fn a_filter_whose_rule_has_ended_goes_though_a_wider_one_covers_it() {
        let held = filters(&[("10.0.0.0/24", ONE), ("10.0.0.7/32", ONE)]);
        let wanted = filters(&[("10.0.0.0/24", ONE)]);
        assert_eq!(fit_in(10, &wanted, &held), wanted);
    }

    #[test]
    fn only_large_floods_take_the_last_tenth_in_whatever_order_the_filters_came() {
        let wanted = filters(&[("10.0.0.1/32", TWO), ("10.0.0.2/32", TWO), ("10.0.0.3/32", TWO)]);
        let first = filters(&[("10.0.0.1/32", TWO), ("10.0.0.2/32", TWO)]);
        assert_eq!(room(4, 6, &NONE).fit(&wanted, &Filters::new()), first);
        for target in wanted.keys() {
            assert_eq!(room(4, 6, &[*target].into()).fit(&wanted, &first), wanted);
        }
    }
}

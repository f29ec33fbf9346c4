//! Choosing what an edge holds when its filters take more routes than the budget.
//!
//! A router that is sent more than it has room for may drop the session, and every block with it. So some filters
//! wait, each with all of its routes: a block never stands without the routes that spare part of it. What is
//! blocked already goes first, so that a new flood, a widening or a cover never lets an old one through. Only large
//! floods and operators' rules may take the last tenth.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::{Action, Filter, Mitigation};
use ipnet::IpNet;

use crate::wanted::{Budget, Filters, around, cover_of, covers};

/// How a set of filters stands against an edge's budget.
pub(super) struct Room<'a, R> {
    pub(super) budget: Budget,
    /// The targets that may take the last tenth.
    pub(super) large: &'a BTreeSet<IpNet>,
    /// How many routes a filter takes beside others.
    pub(super) routes: R,
}

/// The filters chosen so far, and the routes that all of them take, and that the large ones take.
#[derive(Default)]
struct Chosen {
    filters: Filters,
    routes: BTreeMap<IpNet, usize>,
    used: usize,
    used_by_large: usize,
}

impl<R: Fn(&Filter, &Filters) -> usize> Room<'_, R> {
    /// What the edge should hold of `wanted`, if it has `held` now. It starts from what is held, and makes each change
    /// that fits. A cover that does not fit leaves the filters that it replaces standing.
    pub(super) fn fit(&self, wanted: &Filters, held: &Filters) -> Filters {
        let (mut chosen, mut changed) = (Chosen::default(), Vec::new());
        for old in held.values() {
            let is_needed = wanted.contains_key(&old.target)
                || cover_of(old.target, old.classes, &chosen.filters).is_none();
            if let Some(new) = successor(old, wanted).filter(|_| is_needed) {
                chosen.filters.insert(old.target, old.clone());
                changed.extend((new != *old).then_some((old, new)));
            }
        }
        let targets: Vec<_> = chosen.filters.keys().copied().collect();
        self.count(&mut chosen, targets);

        // A filter must drop no more than its rule now does. One that has no room for that gives way itself.
        let mut cramped = changed.clone();
        cramped.retain(|(old, new)| !self.admit(&mut chosen, least(old, new), wanted, true));
        for (old, new) in cramped {
            if !self.admit(&mut chosen, least(old, &new), wanted, true) {
                self.set(&mut chosen, old.target, None);
            }
        }
        // A new plan can lower the budget, or add a route to every filter.
        while chosen.used > self.budget.all {
            self.trim(&mut chosen);
        }
        for (_, new) in changed {
            self.admit(&mut chosen, new, wanted, true);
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

    /// A redirect's routes do not tell how many places it kept. Unless it is known to have been `given`, it gets those of
    /// its whole rule if they are free, ahead of any filter that waits.
    pub(super) fn widen_redirects(&self, found: Filters, wanted: &Filters, given: &Filters) -> Filters {
        let diverts =
            |among: &Filters, target| among.get(target).is_some_and(|it| it.step() == Mitigation::Divert);
        let mut chosen = Chosen { filters: found.clone(), ..Chosen::default() };
        self.count(&mut chosen, found.keys().copied().collect());
        for (target, rule) in wanted {
            if diverts(&found, target) && !diverts(given, target) {
                self.admit(&mut chosen, rule.clone(), wanted, true);
            }
        }
        chosen.filters
    }

    /// How many more routes ordinary floods may take. If the filters take too many, the error says how many of so many
    /// `rules` there is room for at their mean size.
    pub(super) fn free(&self, wanted: &Filters, rules: usize) -> Result<u32, u32> {
        // No cover can make room for a filter that takes more than the whole budget.
        let sizes = wanted.values().map(|it| ((self.routes)(it, wanted), self.is_large(it)));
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

    /// Removes large filters until they fit by themselves, and then ordinary ones until they are out of the last tenth.
    fn trim(&self, chosen: &mut Chosen) {
        let (large, ordinary): (Vec<IpNet>, Vec<_>) =
            chosen.filters.keys().rev().partition(|target| self.large.contains(target));
        for target in large {
            if chosen.used_by_large > self.budget.all {
                self.set(chosen, target, None);
            }
        }
        for target in ordinary {
            if chosen.used > self.allowed(chosen.used_by_large) {
                self.set(chosen, target, None);
            }
        }
    }

    /// Adds a filter if it fits in place of those that it replaces, and returns whether it did.
    fn admit(&self, chosen: &mut Chosen, filter: Arc<Filter>, wanted: &Filters, may_take_all: bool) -> bool {
        let most = if may_take_all { self.budget.all } else { self.allowed(chosen.used_by_large) };
        let (target, most) = (filter.target, most.max(chosen.used));
        let is_replaced = |old: &&Arc<Filter>| {
            old.target == target
                || (!wanted.contains_key(&old.target) && covers(&filter, old.target, old.classes))
        };
        let replaced: Vec<_> = inside(target, &chosen.filters).filter(is_replaced).cloned().collect();
        for old in replaced.iter().filter(|old| old.target != target) {
            self.set(chosen, old.target, None);
        }
        self.set(chosen, target, Some(filter));
        let fits = chosen.used <= most;
        if !fits {
            self.set(chosen, target, None);
            replaced.into_iter().for_each(|old| self.set(chosen, old.target, Some(old)));
        }
        fits
    }

    /// Changes a target's filter. Its routes may be repeated at the filters inside it, and at the ranges there that
    /// are spared or left out of a diversion.
    fn set(&self, chosen: &mut Chosen, target: IpNet, filter: Option<Arc<Filter>>) {
        match filter {
            Some(filter) => chosen.filters.insert(target, filter),
            None => chosen.filters.remove(&target),
        };
        let sparing = around(target, &chosen.filters).filter(|wider| {
            wider.step() == Mitigation::Divert || wider.except.iter().any(|spared| target.contains(spared))
        });
        let others = inside(target, &chosen.filters).chain(sparing).map(|other| other.target);
        let targets = others.filter(|other| *other != target).chain([target]).collect();
        self.count(chosen, targets);
    }

    fn count(&self, chosen: &mut Chosen, targets: Vec<IpNet>) {
        for target in targets {
            let routes = chosen.filters.get(&target).map_or(0, |it| (self.routes)(it, &chosen.filters));
            let before = chosen.routes.insert(target, routes).unwrap_or(0);
            chosen.used = chosen.used - before + routes;
            if self.large.contains(&target) {
                chosen.used_by_large = chosen.used_by_large - before + routes;
            }
        }
    }
}

/// What a held filter becomes under its rule, or the cover that replaced that, before it matches anything more.
fn successor(old: &Filter, wanted: &Filters) -> Option<Arc<Filter>> {
    if let Some(new) = wanted.get(&old.target) {
        let classes = old.classes & new.classes;
        let is_widened = !classes.is_empty() && classes != new.classes;
        return Some(if is_widened {
            Arc::new(Filter { classes, ..Filter::clone(new) })
        } else {
            new.clone()
        });
    }
    let cover = cover_of(old.target, old.classes, wanted)?;
    let except = cover.except.iter().copied().filter(|spared| old.target.contains(spared)).collect();
    Some(Arc::new(Filter { except, action: cover.action, mitigation: cover.mitigation, ..old.clone() }))
}

/// A filter's successor, with no stronger action or step than it had.
fn least(old: &Filter, new: &Filter) -> Arc<Filter> {
    let action = if new.action == Action::Drop { old.action } else { new.action };
    let mitigation = std::cmp::min_by_key(old.mitigation, new.mitigation, |step| step.strength());
    Arc::new(Filter { action, mitigation, ..new.clone() })
}

/// The filters on a target and inside it.
fn inside(target: IpNet, among: &Filters) -> impl Iterator<Item = &Arc<Filter>> {
    among.range(target..).map(|(_, filter)| filter).take_while(move |filter| target.contains(&filter.target))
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

    fn room(
        ordinary: usize,
        all: usize,
        large: &BTreeSet<IpNet>,
    ) -> Room<'_, impl Fn(&Filter, &Filters) -> usize> {
        let routes = |filter: &Filter, _: &Filters| filter.classes.iter().count() + filter.except.len();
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
            let routes = |filter: &Filter, _: &Filters| {
                sizes[hosts.iter().position(|it| **it == *filter.rule_id).unwrap()]
            };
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
    fn a_redirect_of_unknown_width_gets_its_rules_places_only_if_they_are_free() {
        let with_redirect = |classes| {
            let mut all = filters(&[("10.0.0.1/32", classes), ("10.0.0.2/32", ONE)]);
            Arc::make_mut(all.values_mut().next().unwrap()).mitigation = Mitigation::Divert;
            all
        };
        let (found, wanted, lost) = (with_redirect(ONE), with_redirect(TWO), Filters::new());
        assert_eq!(room(2, 3, &NONE).widen_redirects(found.clone(), &wanted, &lost), wanted);
        assert_eq!(room(2, 2, &NONE).widen_redirects(found.clone(), &wanted, &lost), found);
        assert_eq!(room(2, 3, &NONE).widen_redirects(found.clone(), &wanted, &found), found);
    }

    #[test]
    fn an_edge_that_runs_short_keeps_its_last_tenth_for_large_floods() {
        let all = [("10.0.0.1/32", TWO), ("10.0.0.2/32", TWO), ("10.0.0.3/32", TWO), ("10.0.0.4/32", TWO)];
        let held = filters(&all);
        let last = [all[3].0.parse().unwrap()].into();
        assert_eq!(room(4, 6, &last).fit(&held, &held), filters(&[all[0], all[1], all[3]]));
        assert_eq!(room(4, 6, &NONE).fit(&held, &held), filters(&all[..2]));
        assert_eq!(room(4, 6, &held.keys().copied().collect()).fit(&held, &held), filters(&all[..3]));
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

//! The order in which routes are announced and withdrawn.
//!
//! No order can make a block too wide, but a poor one passes the budget or lets a flood through for a moment. So routes
//! with nested destinations change together, the new before the old, and the nests that free places go first.
//! Whenever the next route would pass the budget, the next withdrawal comes before it. Old routes therefore go in the order
//! in which their last successors come, and routes that succeed none come last.
//! If the budget has room for old and new together, no announcement waits for any withdrawal.

use std::collections::{BTreeMap, VecDeque};

use floodwall_model::ClassSet;
use floodwall_policy as policy;
use itertools::Itertools;

use super::nlri::{FLOWSPEC, Key};
use super::routes::{Job, Route, Routes};

/// A route to announce, or `None` to withdraw it.
pub(super) type Change = (Key, Option<Route>);

/// The changes that lead from `held` to `wanted`, and never past `budget` FlowSpec routes. Only routes that `may_go`
/// are withdrawn, and new ones that then have no room are left out.
pub(super) fn between(
    held: &Routes,
    wanted: &Routes,
    budget: usize,
    may_go: impl Fn(&Key, &Route) -> bool,
) -> Vec<Change> {
    let announce = wanted.iter().filter(|(key, route)| held.get(key) != Some(route));
    let withdraw = held.iter().filter(|(key, route)| !wanted.contains_key(key) && may_go(key, route));
    let mut steps = in_order(announce.collect(), withdraw.collect());

    let mut count = held.keys().filter(|key| key.safi == FLOWSPEC).count();
    if count + wanted.keys().filter(|key| key.safi == FLOWSPEC && !held.contains_key(key)).count() <= budget {
        steps.make_contiguous().sort_by_key(|(_, route)| route.is_none());
    }
    let mut changes = Vec::new();
    while let Some((key, route)) = steps.pop_front() {
        match route {
            _ if key.safi != FLOWSPEC => {}
            None => count -= 1,
            Some(_) if held.contains_key(&key) => {}
            Some(_) if count < budget => count += 1,
            Some(_) => {
                let frees = |(key, route): &Change| key.safi == FLOWSPEC && route.is_none();
                if let Some(withdrawal) = steps.iter().position(frees).and_then(|at| steps.remove(at)) {
                    steps.push_front((key, route));
                    steps.push_front(withdrawal);
                }
                continue;
            }
        }
        changes.push((key, route));
    }
    changes
}

fn in_order(announce: Vec<(&Key, &Route)>, withdraw: Vec<(&Key, &Route)>) -> VecDeque<Change> {
    let nests = policy::outermost(announce.iter().chain(&withdraw).map(|(_, route)| route.destination));
    let nest_of = |route: &Route| nests.partition_point(|nest| *nest <= route.destination);

    let mut by_nest = BTreeMap::<usize, (Vec<_>, Vec<_>)>::new();
    announce.into_iter().for_each(|it| by_nest.entry(nest_of(it.1)).or_default().0.push(it));
    withdraw.into_iter().for_each(|it| by_nest.entry(nest_of(it.1)).or_default().1.push(it));
    let growth = |(new, old): &(Vec<_>, Vec<_>)| (!new.is_empty(), new.len() as isize - old.len() as isize);

    let mut steps = VecDeque::new();
    for (mut new, mut old) in by_nest.into_values().sorted_by_key(growth) {
        new.sort_by_cached_key(|(_, it)| {
            (it.job != Job::Spare, !old.iter().any(|(_, old)| may_overlap(it, old)))
        });
        old.sort_by_cached_key(|(_, it)| {
            (it.job == Job::Spare, new.iter().rposition(|(_, new)| may_overlap(it, new)))
        });
        steps.extend(new.into_iter().map(|(key, route)| (key.clone(), Some(route.clone()))));
        steps.extend(old.into_iter().map(|(key, _)| (key.clone(), None)));
    }
    steps
}

/// Whether two routes can stop the same packet.
fn may_overlap(one: &Route, other: &Route) -> bool {
    let classes = |route: &Route| match route.job {
        Job::Spare => ClassSet::NONE,
        Job::Filter(classes) => classes,
        Job::Step => ClassSet::ALL,
    };
    !(classes(one) & classes(other)).is_empty()
        && (one.destination.contains(&other.destination) || other.destination.contains(&one.destination))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A block for each target, and a route that spares each source from it.
    fn routes(targets: &[&str], sources: &[&str]) -> Routes {
        let each =
            targets.iter().flat_map(|target| ["block"].iter().chain(sources).map(move |what| (what, target)));
        each.map(|(what, target)| {
            let route = Route {
                attributes: Vec::new(),
                job: if *what == "block" { Job::Step } else { Job::Spare },
                destination: target.parse().unwrap(),
            };
            (Key { afi: 1, safi: FLOWSPEC, nlri: format!("{what} {target}").into() }, route)
        })
        .collect()
    }

    fn said(held: &Routes, wanted: &Routes, budget: usize, prune: bool) -> Vec<String> {
        let say = |(key, route): Change| {
            format!("{}{}", if route.is_some() { '+' } else { '-' }, String::from_utf8(key.nlri).unwrap())
        };
        between(held, wanted, budget, |_, _| prune).into_iter().map(say).collect()
    }

    #[test]
    fn room_is_freed_before_it_is_taken_and_nothing_is_unblocked_or_unspared_meanwhile() {
        let held = routes(&["10.0.0.4/32", "10.0.0.5/32"], &["spare"]);
        assert_eq!(
            said(&held, &routes(&["10.0.0.1/32", "10.0.0.4/31"], &["spare"]), 6, true),
            [
                "+spare 10.0.0.4/31",
                "+block 10.0.0.4/31",
                "-block 10.0.0.4/32",
                "-block 10.0.0.5/32",
                "-spare 10.0.0.4/32",
                "-spare 10.0.0.5/32",
                "+spare 10.0.0.1/32",
                "+block 10.0.0.1/32",
            ]
        );
    }

    #[test]
    fn routes_inside_one_wide_rule_are_exchanged_within_the_budget() {
        let targets = ["10.0.0.0/16", "10.0.0.4/32"];
        assert_eq!(
            said(&routes(&targets, &["old"]), &routes(&targets, &["new"]), 4, true),
            ["-old 10.0.0.0/16", "+new 10.0.0.0/16", "-old 10.0.0.4/32", "+new 10.0.0.4/32"]
        );
    }

    #[test]
    fn routes_that_may_not_go_yet_count_against_the_budget() {
        let (held, wanted) = (routes(&["10.0.0.4/32"], &["spare"]), routes(&["10.0.0.5/32"], &["spare"]));
        assert_eq!(said(&held, &wanted, 3, false), ["+spare 10.0.0.5/32"]);
    }
}

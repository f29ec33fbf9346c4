//! The order in which routes are announced and withdrawn.
//!
//! Routers act on each as it comes. A block must never stand without the routes that spare part of it, and a cover
//! must come before the rules that it replaces go. But announcing everything first would pass the budget. So nested
//! targets change together, one nest at a time, and the nests that free the most routes go first.

use std::collections::BTreeMap;

use floodwall_policy as policy;

use super::nlri::Key;
use super::routes::Route;

/// A route to announce, or `None` to withdraw it.
pub(super) type Change = (Key, Option<Route>);

/// Both lists have routes as they are or were announced. One from before this process started is unknown, and goes last.
pub(super) fn in_order(announce: Vec<(Key, Route)>, withdraw: Vec<(Key, Option<Route>)>) -> Vec<Change> {
    let known = announce.iter().map(|(_, route)| route).chain(withdraw.iter().flat_map(|(_, route)| route));
    let nests = policy::outermost(known.map(|route| route.target));
    let nest_of = |route: &Route| nests.partition_point(|nest| *nest <= route.target);

    let (mut steps, mut growth) = (Vec::new(), BTreeMap::<usize, isize>::new());
    for (key, route) in announce {
        *growth.entry(nest_of(&route)).or_default() += 1;
        steps.push((Some(nest_of(&route)), if route.spares { 0 } else { 1 }, (key, Some(route))));
    }
    for (key, route) in withdraw {
        let nest = route.as_ref().map(nest_of);
        nest.into_iter().for_each(|nest| *growth.entry(nest).or_default() -= 1);
        steps.push((nest, if route.is_some_and(|route| route.spares) { 3 } else { 2 }, (key, None)));
    }
    steps.sort_by_key(|(nest, phase, _)| (nest.map_or(isize::MAX, |nest| growth[&nest]), *nest, *phase));
    steps.into_iter().map(|(.., change)| change).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_freed_before_it_is_taken_and_nothing_is_unblocked_or_unspared_meanwhile() {
        let routes = |targets: &[&str]| -> Vec<_> {
            let both = targets.iter().flat_map(|target| [("block", *target), ("spare", *target)]);
            both.map(|(what, target)| {
                let route = Route {
                    attributes: Vec::new(),
                    spares: what == "spare",
                    target: target.parse().unwrap(),
                };
                (Key { afi: 1, safi: 1, nlri: format!("{what} {target}").into() }, route)
            })
            .collect()
        };
        let withdraw =
            routes(&["10.0.0.4/32", "10.0.0.5/32"]).into_iter().map(|(key, route)| (key, Some(route)));
        let changes = in_order(routes(&["10.0.0.1/32", "10.0.0.4/31"]), withdraw.collect());
        let said = changes.into_iter().map(|(key, route)| {
            format!("{}{}", if route.is_some() { '+' } else { '-' }, String::from_utf8(key.nlri).unwrap())
        });
        assert_eq!(
            said.collect::<Vec<_>>(),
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
}

//! The claims that the routers are already acting on.
//!
//! They are read from the routes that GoBGP holds, so a restart of the enforcer changes nothing. A route speaks for one claim
//! for each of its selectors, and never for what its filter has gained since. The standing claims therefore fit together.

use std::collections::HashSet;
use std::hash::Hash;

use floodwall_model::ClassSet;
use ipnet::IpNet;
use itertools::Itertools;

use super::nlri::{FLOWSPEC, Key};
use super::routes::{Job, Routes};

/// `all` has each claim's piece, classes and name, oldest first. A route whose own filter has gone speaks for the narrowest one
/// around it, which is the cover that replaced it.
pub(super) fn claims<Name: Copy + Eq + Hash>(
    all: impl Iterator<Item = (IpNet, ClassSet, Name)>,
    held: &Routes,
    single_protocols: bool,
) -> HashSet<Name> {
    let by_piece = all.map(|(piece, classes, name)| (piece, (classes, name))).into_group_map();
    let claim = |destination: IpNet, hit: ClassSet| {
        let around = std::iter::successors(Some(destination), IpNet::supernet);
        around.filter_map(|piece| by_piece.get(&piece)).find_map(|claims| {
            let touched = claims.iter().filter(|(classes, _)| !(*classes & hit).is_empty());
            touched.min_by_key(|(classes, _)| !hit.without(*classes).is_empty()).map(|(_, name)| *name)
        })
    };
    let blocks = held.iter().filter(|(key, route)| key.safi == FLOWSPEC && route.job != Job::Spare);
    let each = blocks.flat_map(|(key, route)| {
        let selectors = key.selectors(single_protocols).filter(|_| *key != Key::to(route.destination));
        let hit = selectors.map_or(vec![ClassSet::ALL], |all| all.iter().map(|it| it.classes()).collect());
        hit.into_iter().filter_map(|hit| claim(route.destination, hit))
    });
    each.collect()
}

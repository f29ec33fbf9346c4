//! Matches that wait to be narrowed.
//!
//! With no place free, an old route would have to go before the new one comes, and only a widening is worth that.
//! The wider matches are read from the routes that GoBGP holds, so a restart of the enforcer changes nothing.

use floodwall_model::{Filter, Fingerprint, Selector};
use floodwall_policy::remainder;
use itertools::Itertools;

use super::nlri::Key;
use super::routes::{Job, Routes};
use crate::wanted::Filters;

/// The filters that would exchange a held route for a narrower one, each with the matches that keep it.
/// None is wider than its coarse form, which any edge that is short of routes may hold.
pub(super) fn put_off(filters: &Filters, held: &Routes, wanted: &Routes, single_protocols: bool) -> Filters {
    let [going, coming] = [(held, wanted), (wanted, held)].map(|(these, those)| {
        let only = these.iter().filter(|(key, route)| route.job != Job::Spare && !those.contains_key(key));
        only.map(|(key, route)| (route.destination, key)).into_group_map()
    });
    let keep = |filter: &Filter| {
        let fingerprint = filter.fingerprint.as_deref()?;
        let own = &fingerprint.selectors;
        let read = |key: &&Key| key.selectors(single_protocols);
        let is_allowed = |old: &Selector| filter.coarse_matches().any(|it| it.selector.holds(*old));
        let pieces = remainder(filter.target, &filter.except);
        let wider = |new: &Selector| {
            let holds = |route: &Vec<Selector>| route.iter().any(|it| it.holds(*new));
            let mut exchanges = pieces.iter().filter_map(|piece| going.get(piece).zip(coming.get(piece)));
            exchanges.find_map(|(going, coming)| {
                coming.iter().filter_map(read).find(holds)?;
                let mut old = going.iter().filter_map(read);
                old.find(|route| holds(route) && route.iter().all(is_allowed))
            })
        };
        let selectors =
            own.iter().flat_map(|it| wider(it).unwrap_or_else(|| vec![*it])).unique().collect_vec();
        (selectors != *own).then(|| {
            let fingerprint = Fingerprint { selectors, collateral: None, ..*fingerprint };
            Filter { fingerprint: Some(fingerprint.into()), ..filter.clone() }
        })
    };
    let changing = filters.iter().filter(|_| !going.is_empty());
    changing.filter_map(|(target, filter)| Some((*target, keep(filter)?.into()))).collect()
}

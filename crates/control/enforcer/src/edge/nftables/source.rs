//! What a filter's chain is made from: its terms, and the counter that each match adds to.

use std::sync::Arc;

use floodwall_model::{Filter, Match, Selector};
use floodwall_policy as policy;
use floodwall_wire::drops::order_mark;
use ipnet::IpNet;
use itertools::Itertools;

use super::chains::MOST_CELLS;
use crate::edge::possible;

#[derive(Debug, Default, PartialEq)]
pub(super) struct Source {
    /// The term for the whole target, and the ranges that it spares.
    pub(super) main: Matches,
    pub(super) except: Vec<IpNet>,
    /// The term that reaches into those, with its prefixes.
    pub(super) reach: Option<(Vec<IpNet>, Matches)>,
    /// The narrower filters and rows, which are counted apart.
    pub(super) cells: Vec<IpNet>,
    /// What is only counted, if the filter passes it. See [`trains`](super::trains).
    pub(super) on_trial: Vec<Selector>,
    /// A trial has widened it.
    pub(super) is_widened: bool,
}

/// A term's matches. An order that is about to run out comes after those that stay and has a counter of its own, so that counts
/// just the floods that its end would let through.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Matches {
    pub(super) staying: Vec<Match>,
    /// Each with the mark of its counter.
    pub(super) ending: Vec<(u32, Match)>,
}

impl Source {
    pub(super) fn of(filter: &Filter, cells: impl Iterator<Item = IpNet>, trusted: &[IpNet]) -> Self {
        let untouched = policy::untouched(filter);
        let cells = cells.filter(|cell| !policy::is_spared(&untouched, *cell)).take(MOST_CELLS + 1).collect();
        let ordered = filter.manual_matches().zip(filter.ordered());
        let ending = ordered.filter_map(|(it, order)| order.ending_from.and(Some(it))).collect_vec();
        let mut rest = std::borrow::Cow::Borrowed(filter);
        if !ending.is_empty() {
            let manual = rest.to_mut().manual.iter_mut().map(Arc::make_mut);
            manual.for_each(|it| it.matches.retain(|order| order.ending_from.is_none()));
        }
        let staying = rest.matches().collect_vec();
        let all = staying.iter().chain(&ending).copied().unique();
        let mut terms = policy::filtering(filter, all).map(|(prefixes, matches)| {
            let matches = possible(matches.into_iter(), filter.target, trusted);
            (prefixes, Matches::apart(filter, matches.partition(|it| staying.contains(it))))
        });
        let (_, main) = terms.next().expect("every filter has a first term");
        Self { main, except: filter.except.clone(), reach: terms.next(), cells, ..Self::default() }
    }
}

impl Matches {
    fn apart(filter: &Filter, (mut staying, ending): (Vec<Match>, Vec<Match>)) -> Self {
        // A stricter order takes packets ahead of a match that answers their flood and stays. Its end would not let those through.
        let answers = staying.iter().filter(|it| it.action.allowed_bps() <= filter.action.allowed_bps());
        let pairs = answers.cartesian_product(&ending);
        let overtaken = pairs.filter(|(it, order)| order.action.allowed_bps() < it.action.allowed_bps());
        let shared = overtaken
            .filter_map(|(it, order)| Some(Match { selector: it.selector.and(order.selector)?, ..*order }));
        staying.extend(shared.collect_vec());
        Self { staying, ending: ending.into_iter().map(|it| (order_mark(filter, it.selector), it)).collect() }
    }
}

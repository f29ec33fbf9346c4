//! The pace at which drops are cut around the trusted sources.
//!
//! A cut takes dozens of routes, and a router works through its updates in turn. So a drop is first announced whole. The
//! routes of its cut follow a few at a time, when nothing else is being sent, and the whole drop goes in the step after the last.
//! A cut that has lost its room is taken apart at the same pace, or else route by route as its places are needed.
//! How far a cut has come is read from what GoBGP holds, so a restart of the enforcer undoes nothing.

use std::collections::BTreeSet;

use floodwall_config::edge::Flowspec;
use itertools::Itertools;

use super::flows::{Flow, Untrusted};
use super::nlri::Key;
use super::room::Fitted;
use super::routes::{self, Routes};
use crate::edge::Terms;

/// The most routes that one step adds to cuts or takes from them.
const STEP: usize = 32;

/// One drop's routes, in both forms.
struct Forms {
    whole: Vec<Key>,
    cut: Vec<Key>,
    has_room: bool,
}

pub(super) struct Cuts<'a> {
    /// All that the edge should hold, with every drop whole.
    plain: &'a Routes,
    held: &'a Routes,
    drops: Vec<Forms>,
    room: usize,
}

impl<'a> Cuts<'a> {
    pub(super) fn new(
        plain: &'a Routes,
        held: &'a Routes,
        fitted: &Fitted,
        terms: Terms<'_>,
        settings: &Flowspec,
    ) -> Self {
        let others = held.iter().filter(|(key, _)| !plain.contains_key(key));
        let begun: BTreeSet<_> = others.map(|(_, route)| route.destination).collect();
        let (mut drops, untrusted) = (Vec::new(), Untrusted::new(terms.trusted));
        for (piece, flows) in &fitted.flows {
            let has_room = fitted.cut.contains(piece);
            let keys = |flow: &Flow| routes::keys(flow, *piece, &untrusted, settings);
            for flow in flows.iter().filter(|_| has_room || begun.contains(piece)) {
                let cut = flow.clone().avoiding_trusted();
                drops.extend(cut.avoids_trusted.then(|| Forms {
                    whole: keys(flow),
                    cut: keys(&cut),
                    has_room,
                }));
            }
        }
        Self { plain, held, drops, room: fitted.for_cuts }
    }

    /// The routes to hold if cuts change no more than they must.
    pub(super) fn as_they_are(&self) -> Routes {
        let held = self.held_parts(true).chain(self.held_parts(false));
        self.with(held.take(self.room).collect(), |it| !self.holds(&it.whole))
    }

    /// The routes to hold after one more step.
    pub(super) fn advanced(&self) -> Routes {
        let mut surplus = self.held_parts(false).collect_vec();
        let undone = surplus.len().min(STEP);
        surplus.truncate(surplus.len() - undone);
        let is_ready = |it: &Forms| it.has_room && self.holds(&it.whole);
        let next = self.parts(is_ready).filter(|key| !self.held.contains_key(key)).take(STEP - undone);
        let parts = self.held_parts(true).chain(surplus).chain(next);
        // Updates that are sent together can pass each other.
        self.with(parts.take(self.room).collect(), |it| self.holds(&it.cut))
    }

    fn holds(&self, keys: &[Key]) -> bool {
        keys.iter().all(|key| self.held.contains_key(key))
    }

    /// The routes that the cuts of some drops add to the plain ones.
    fn parts(&self, is_chosen: impl Fn(&Forms) -> bool) -> impl Iterator<Item = &Key> {
        let keys = self.drops.iter().filter(move |it| is_chosen(it)).flat_map(|it| &it.cut);
        keys.filter(|key| !self.plain.contains_key(key)).unique()
    }

    fn held_parts(&self, has_room: bool) -> impl Iterator<Item = &Key> {
        self.parts(move |it| it.has_room == has_room).filter(|key| self.held.contains_key(key))
    }

    /// The plain routes and these parts, less the whole drops that they stand for and that `may_go`.
    fn with(&self, parts: BTreeSet<&Key>, may_go: impl Fn(&Forms) -> bool) -> Routes {
        let mut routes = self.plain.clone();
        for forms @ Forms { whole, cut, .. } in &self.drops {
            let Some(route) = whole.first().and_then(|key| self.plain.get(key)) else { continue };
            let is_done =
                may_go(forms) && cut.iter().all(|key| parts.contains(key) || self.plain.contains_key(key));
            if is_done {
                whole.iter().for_each(|key| _ = routes.remove(key));
            }
            // A part can match just what a rate limit does, and then takes its place.
            let keys = cut.iter().filter(|key| is_done || parts.contains(key));
            routes.extend(keys.map(|key| (key.clone(), route.clone())));
        }
        routes
    }
}

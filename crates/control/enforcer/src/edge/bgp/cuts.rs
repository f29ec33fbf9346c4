//! The steps by which drops are cut around the trusted sources.
//!
//! A cut takes dozens of routes. A new drop is cut from the start if there is time for them all, and is otherwise announced
//! whole. Its cut then follows when nothing else is being sent, and the whole drop goes in the step after the last part.
//! A cut that has lost its room is taken apart in the same steps, or else route by route as its places are needed.
//! How far a cut has come is read from what GoBGP holds, so a restart of the enforcer undoes nothing.

use std::collections::BTreeSet;

use floodwall_config::edge::Flowspec;
use itertools::Itertools;

use super::flows::{Flow, Untrusted};
use super::nlri::Key;
use super::room::Fitted;
use super::routes::{self, Routes};
use crate::edge::Terms;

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

    /// The held parts of the drops that are still wanted.
    pub(super) fn all_held(&self) -> impl Iterator<Item = &Key> {
        self.held_parts(true).chain(self.held_parts(false))
    }

    /// The routes to hold if cuts change no more than they must.
    pub(super) fn as_they_are(&self) -> Routes {
        self.with(self.all_held().take(self.room).collect(), |it| !self.is_whole(it))
    }

    /// The same, but with the new drops cut as far as so many `updates` go.
    pub(super) fn begun(&self, updates: usize) -> Routes {
        let mut parts = self.held_parts(true).collect_vec();
        let surplus = self.held_parts(false).collect_vec();
        // Past the free places, each part also costs a withdrawal.
        let free = self.room.saturating_sub(parts.len() + surplus.len());
        let mut left = updates.min((updates + free) / 2);
        for new in self.drops.iter().filter(|it| it.has_room && !self.is_whole(it)) {
            let is_lacking = |key: &&Key| !self.held.contains_key(key) && !self.plain.contains_key(key);
            if let Some(rest) = left.checked_sub(new.cut.iter().filter(is_lacking).count()) {
                parts.extend(new.cut.iter().filter(is_lacking));
                left = rest;
            }
        }
        self.with(parts.into_iter().chain(surplus).take(self.room).collect(), |it| !self.is_whole(it))
    }

    /// The routes to hold after a `step` of so many parts.
    pub(super) fn advanced(&self, step: usize) -> Routes {
        let mut surplus = self.held_parts(false).collect_vec();
        let undone = surplus.len().min(step);
        surplus.truncate(surplus.len() - undone);
        let is_ready = |it: &Forms| it.has_room && self.holds(&it.whole);
        let next = self.parts(is_ready).filter(|key| !self.held.contains_key(key)).take(step - undone);
        let parts = self.held_parts(true).chain(surplus).chain(next);
        // Updates that are sent together can pass each other.
        self.with(parts.take(self.room).collect(), |it| self.holds(&it.cut))
    }

    /// Whether the whole drop is held, and not just a rate limit that matches the same.
    fn is_whole(&self, forms: &Forms) -> bool {
        forms.whole.iter().all(|key| {
            self.held.get(key).is_some_and(|it| it.attributes.is_empty() || self.plain.get(key) == Some(it))
        })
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

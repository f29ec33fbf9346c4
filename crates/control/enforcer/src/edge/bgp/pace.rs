//! One allowance for the updates that no block needs.
//!
//! A router works through its updates in turn, and BGP does not say how far it has come. So its queue is reckoned from what
//! was sent. Blocks are sent at once. So are ends, since an edge may drop only what it lists. Cuts are made only as far as
//! the queue stays within the allowance: first those of new drops, and then those of drops that came whole. At a
//! stated pace, routes that are in place also get new communities only while the queue is short.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use floodwall_config::edge::Flowspec;
use itertools::Itertools;
use tokio::time::Instant;

use super::attributes;
use super::cuts::Cuts;
use super::nlri::{FLOWSPEC, Key};
use super::room::Fitted;
use super::routes::{Route, Routes};
use crate::edge::Terms;

/// The routes that a router is taken to install in a second, unless its edge states that.
const SLOW: u32 = 250;
/// The longest queue to which cuts may add.
pub(super) const ALLOWANCE: usize = 200;
/// Routes that GoBGP rejects are sent again and again, and must not put cuts off for ever.
const LONGEST_QUEUE: Duration = Duration::from_secs(60);
/// The longest queue to which new communities or trusted sources may add.
const SPARE_WITHIN: Duration = Duration::from_millis(500);

pub(super) struct Pace {
    per_update: Duration,
    /// How many updates have been sent since this was last taken.
    pub(super) sent: usize,
    /// When the routers should have worked through all that they were sent.
    idle_at: Instant,
    /// The routes of cuts that gave way to their whole drops.
    undone: BTreeSet<Key>,
}

impl Pace {
    pub(super) fn new(routes_per_second: Option<NonZeroU32>) -> Self {
        let per_update = (Duration::from_secs(1) / routes_per_second.map_or(SLOW, u32::from))
            .max(Duration::from_micros(1));
        Self { per_update, sent: 0, idle_at: Instant::now(), undone: BTreeSet::new() }
    }

    pub(super) fn handle_sent(&mut self, updates: usize) {
        let now = Instant::now();
        self.sent += updates;
        self.idle_at = (self.idle_at.max(now) + self.per_update * updates as u32).min(now + LONGEST_QUEUE);
    }

    /// Such a route may go even for a rule set that may be stale, since that lets nothing through.
    pub(super) fn is_undone(&self, key: &Key) -> bool {
        self.undone.contains(key)
    }

    /// How many updates that no filter has asked for the routers have time for.
    pub(super) fn spare_updates(&self) -> usize {
        let free = SPARE_WITHIN.saturating_sub(self.idle_at - Instant::now());
        free.as_micros().div_ceil(self.per_update.as_micros()) as usize
    }

    /// Leaves routes as they are `held` if they lack only communities, and the routers have no time for that. Those that are
    /// `is_pressing` get theirs first.
    pub(super) fn put_off_communities(
        &self,
        wanted: &mut Routes,
        held: &Routes,
        is_pressing: impl Fn(&Route) -> bool,
    ) {
        let mut stale = Vec::from_iter(wanted.iter_mut().filter_map(|(key, new)| {
            let is_retagged = |old: &&Route| {
                *old != new && old.job == new.job && attributes::are_alike(&old.attributes, &new.attributes)
            };
            Some((held.get(key).filter(is_retagged)?, new))
        }));
        stale.sort_by_cached_key(|(_, new)| !is_pressing(new));
        stale.into_iter().skip(self.spare_updates()).for_each(|(old, new)| new.clone_from(old));
    }

    /// The routes to hold after this round. In `plain` every drop is whole, and `before` is the last round's answer.
    pub(super) fn next(
        &mut self,
        plain: Routes,
        before: &Routes,
        held: &Routes,
        fitted: &Fitted,
        terms: Terms<'_>,
        settings: &Flowspec,
    ) -> Routes {
        if terms.trusted.is_empty() {
            self.undone.clear();
            return plain;
        }
        let (now, cuts) = (Instant::now(), Cuts::new(&plain, held, fitted, terms, settings));
        let least = cuts.as_they_are();
        let queued = (self.idle_at - now).as_micros().div_ceil(self.per_update.as_micros()) as usize;
        let new = least.iter().filter(|(key, route)| held.get(key) != Some(route));
        let left = ALLOWANCE.saturating_sub(queued + new.count());
        let wanted = if !terms.prune {
            // Old routes keep their places, and a cut must not take those of a block.
            let all = held.keys().merge(least.keys()).dedup().filter(|key| key.safi == FLOWSPEC);
            cuts.begun(left.min(terms.budget.all.saturating_sub(all.count() + 1)))
        } else if queued == 0 && least == *before {
            cuts.advanced(ALLOWANCE)
        } else {
            cuts.begun(left)
        };
        self.undone = cuts.all_held().filter(|key| !wanted.contains_key(key)).cloned().collect();
        wanted
    }
}

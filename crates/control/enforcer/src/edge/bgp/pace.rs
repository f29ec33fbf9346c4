//! One allowance for the updates that no block needs.
//!
//! A router works through its updates in turn, and BGP does not say how far it has come. So its queue is reckoned from what
//! was sent. Blocks are sent at once. The routes of cuts are announced and withdrawn only as far as the queue stays within
//! the allowance: first those of new drops, then those of drops that have ended, and then those of drops that came whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_config::edge::Flowspec;
use ipnet::IpNet;
use itertools::Itertools;
use tokio::time::Instant;

use super::cuts::Cuts;
use super::nlri::{FLOWSPEC, Key};
use super::room::Fitted;
use super::routes::{Route, Routes};
use crate::edge::Terms;

/// What a router that installs 250 routes a second takes.
const PER_UPDATE: Duration = Duration::from_millis(4);
/// The longest queue to which cuts may add.
pub(super) const ALLOWANCE: usize = 200;
/// The first round after this withdraws all that is left of an ended cut. A rule's end may be five seconds late in all.
const LONGEST_END: Duration = Duration::from_secs(2);
/// Routes that GoBGP rejects are sent again and again, and must not put cuts off for ever.
const LONGEST_QUEUE: Duration = Duration::from_secs(60);

pub(super) struct Pace {
    /// When the routers should have worked through all that they were sent.
    idle_at: Instant,
    /// The routes that cuts added in the last round.
    parts: BTreeSet<Key>,
    /// Those whose drops have ended or changed, and when.
    ended: BTreeMap<Key, Instant>,
    /// Those that gave way to their whole drops.
    undone: BTreeSet<Key>,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self {
            idle_at: Instant::now(),
            parts: BTreeSet::new(),
            ended: BTreeMap::new(),
            undone: BTreeSet::new(),
        }
    }

    pub(super) fn handle_sent(&mut self, updates: usize) {
        let now = Instant::now();
        self.idle_at = (self.idle_at.max(now) + PER_UPDATE * updates as u32).min(now + LONGEST_QUEUE);
    }

    /// Such a route may go even for a rule set that may be stale, since that lets nothing through.
    pub(super) fn is_undone(&self, key: &Key) -> bool {
        self.undone.contains(key)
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
        if terms.trusted.is_empty() && self.parts.is_empty() && self.ended.is_empty() {
            self.undone.clear();
            return plain;
        }
        let (now, cuts) = (Instant::now(), Cuts::new(&plain, held, fitted, terms, settings));
        let least = cuts.as_they_are();
        let gone = std::mem::take(&mut self.parts).into_iter().filter(|key| !least.contains_key(key));
        self.ended.extend(gone.map(|key| (key, now)));
        self.ended.retain(|key, at| {
            now - *at < LONGEST_END
                && !least.contains_key(key)
                && held.get(key).is_some_and(|route| may_stay(key, route, terms))
        });

        let queued = (self.idle_at - now).as_micros().div_ceil(PER_UPDATE.as_micros()) as usize;
        let left_by = |wanted: &Routes| {
            let new = wanted.iter().filter(|(key, route)| held.get(key) != Some(route));
            let old = held.keys().filter(|key| !wanted.contains_key(key) && !self.ended.contains_key(key));
            ALLOWANCE.saturating_sub(queued + new.count() + old.count())
        };
        let mut wanted = if !terms.prune {
            // Old routes keep their places, and a cut must not take those of a block.
            let all = held.keys().merge(least.keys()).dedup().filter(|key| key.safi == FLOWSPEC);
            cuts.begun(left_by(&least).min(terms.budget.all.saturating_sub(all.count() + 1)), 0)
        } else if queued == 0 && least == *before {
            cuts.advanced(ALLOWANCE)
        } else {
            cuts.begun(left_by(&least), self.ended.len())
        };
        self.parts = wanted.keys().filter(|key| !plain.contains_key(key)).cloned().collect();
        self.undone = cuts.all_held().filter(|key| !wanted.contains_key(key)).cloned().collect();

        // One free place is enough to exchange any other route, new before old.
        let taken = wanted.keys().filter(|key| key.safi == FLOWSPEC).count() + 1;
        let room =
            fitted.for_cuts.saturating_sub(self.parts.len()).min(terms.budget.all.saturating_sub(taken));
        let staying = self.ended.len().saturating_sub(left_by(&wanted)).min(room);
        let mut ended = Vec::from_iter(&self.ended);
        ended.sort_by_key(|(_, at)| **at);
        wanted.extend(ended.into_iter().rev().take(staying).map(|(key, _)| (key.clone(), held[key].clone())));
        wanted
    }
}

/// Whether the plan still lets a route drop all that it does.
fn may_stay(key: &Key, route: &Route, terms: Terms<'_>) -> bool {
    let is_untrusted =
        |source: IpNet| !terms.trusted.iter().any(|it| it.contains(&source) || source.contains(it));
    terms.guard.may_block(route.destination) && key.source().is_some_and(is_untrusted)
}

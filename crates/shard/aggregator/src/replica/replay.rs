//! Getting back what only the replicas' earlier lives had.
//!
//! Windows are in memory, so a collector keeps each delta until its minute is saved. A replica asks for those deltas only
//! if it lacks some of a window through which no replica has run. Otherwise it copies a sibling's, which is far less work.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_model::Epoch;
use rangemap::RangeSet;

use super::Replica;
use crate::Now;
use crate::streams::{CollectorId, Unclosed};
use crate::window::Lack;
use crate::windows::first_horizon;

/// A running collector has reached a new replica by then.
const CONNECTS_WITHIN: Duration = Duration::from_secs(6);
/// The last parcels of a replay have been counted or left out by then.
const PARCELS_WAIT: Duration = Duration::from_secs(2);
/// A minute gives up on a replay that has stood still for this long, since its other windows would soon be forgotten.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(40);

impl Replica {
    /// Says which of the recent minutes are saved. Until then, collectors are asked to keep their deltas.
    pub fn set_saved(&mut self, saved: RangeSet<Epoch>) {
        self.saved = saved;
    }

    /// The collectors that should send all that they keep and this replica has not merged.
    pub(super) fn replays_wanted(&self, now: Now) -> BTreeSet<CollectorId> {
        let minutes = (first_horizon(now)..=self.started.time.epoch()).step_by(60);
        minutes.flat_map(|start| self.can_mend(start, now)).collect()
    }

    /// Whether saving a minute now would leave out what a collector is about to send again.
    pub(super) fn awaits_replay(&self, start: Epoch, now: Now) -> bool {
        if self.unwitnessed(start, now).next().is_none() {
            return false;
        }
        let changes = self.windows.ledgers.range(start..start + 60).map(|(_, window)| window.changed_at);
        let is_moving = now.instant - changes.fold(self.resent_at, Ord::max) < LONGEST_STANDSTILL;
        let may_connect = now.instant - self.started.instant < CONNECTS_WITHIN
            && self.collectors_of(start).any(|id| !self.streams.is_current(id, now.instant));
        let is_ending = now.instant - self.resent_at < PARCELS_WAIT;
        may_connect || is_ending || (is_moving && self.can_mend(start, now).next().is_some())
    }

    /// The seconds of an unsaved minute through which no replica in reach has run.
    fn unwitnessed(&self, start: Epoch, now: Now) -> impl Iterator<Item = Epoch> + use<> {
        let last = self.started.time.epoch().min(self.siblings.first_start(now.instant));
        let is_open = !self.saved.contains(&start) && self.has_copied(start);
        start..if is_open { (start + 60).min(last + 1) } else { start }
    }

    fn can_mend(&self, start: Epoch, now: Now) -> impl Iterator<Item = CollectorId> {
        let seconds = self.unwitnessed(start, now).filter(|epoch| self.shard < self.plans.at(*epoch).shards);
        let seconds: Vec<_> = seconds.collect();
        let lacks = move |id, epoch: &Epoch| match self.windows.ledgers.get(epoch) {
            Some(window) => [Lack::Short(id), Lack::Unclosed(id, Unclosed::Lost)]
                .iter()
                .any(|it| window.lacks.contains(it)),
            None => self.streams.why_unclosed(id, *epoch, now.instant) == Unclosed::Lost,
        };
        self.collectors_of(start).filter(move |id| {
            !seconds.is_empty()
                && self.streams.keeps_more(*id, now.instant)
                && seconds.iter().any(|epoch| lacks(*id, epoch))
        })
    }

    fn collectors_of(&self, start: Epoch) -> impl Iterator<Item = CollectorId> {
        self.collectors[&self.plans.at(start + 59).version].iter().copied()
    }
}

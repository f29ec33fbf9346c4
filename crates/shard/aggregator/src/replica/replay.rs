//! Getting back what only the replicas' earlier lives had.
//!
//! Windows are in memory, so a collector keeps each delta until its minute is saved. A replica asks for those deltas only
//! if it lacks some of a window through which no replica has run. Otherwise it copies a sibling's, which is far less work.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_model::{Epoch, NodeName};
use floodwall_wire::query::Status;
use rangemap::RangeSet;

use super::Replica;
use crate::streams::{CollectorId, Unclosed};
use crate::window::{Lack, Window};
use crate::windows::{first_horizon, oldest_kept};
use crate::{Now, minute_of};

/// A running collector has reached a new replica by then.
const CONNECTS_WITHIN: Duration = Duration::from_secs(6);
/// The last parcels of a replay have been counted or left out by then.
const PARCELS_WAIT: Duration = Duration::from_secs(2);
/// A minute gives up on a replay that has stood still for this long, as when a collector has lost some of its deltas.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(40);

impl Replica {
    /// Says which of the recent minutes are saved. Until then, collectors are asked to keep their deltas.
    pub fn set_saved(&mut self, saved: RangeSet<Epoch>) {
        self.saved = saved;
    }

    pub fn handle_were_saved(&mut self, minutes: RangeSet<Epoch>) {
        self.were_saved.extend(minutes);
        self.were_saved.remove(minute_of(self.started.time.epoch())..Epoch::MAX);
    }

    /// The plan's collectors that it does not hear.
    pub fn unheard_collectors(&self, now: Now) -> Vec<NodeName> {
        let all = &self.collectors[&self.plans.at(now.time.epoch()).version];
        let silent = all.iter().filter(|id| self.streams.is_silent(**id, now.instant));
        silent.map(|id| self.streams.name(*id).clone()).collect()
    }

    /// Whether a second's minute has yet to be saved, and still can be.
    pub(crate) fn may_save(&self, epoch: Epoch, now: Now) -> bool {
        epoch >= oldest_kept(now) && !self.saved.contains(&epoch)
    }

    /// The settled windows that no replay could bring back, because a retired collector has fed them. Each has its version.
    pub(crate) fn unrepeatable_windows(&self, now: Now) -> impl Iterator<Item = (Epoch, u64)> {
        let staying = &self.collectors[&self.plans.newest().version];
        let is_wanted = move |(epoch, window): &(&Epoch, &Window)| {
            let is_settled = window.is_agreed() || window.status == Status::Partial && !window.is_pending();
            is_settled
                && self.may_save(**epoch, now)
                && self.collectors[&self.plans.at(**epoch).version]
                    .iter()
                    .filter(|id| !staying.contains(id))
                    .any(|id| !window.contributions.of(*id).is_empty())
        };
        let has_retired = self.collectors.values().any(|earlier| earlier != staying);
        let windows = self.windows.ledgers.iter().take_while(move |_| has_retired);
        windows.filter(is_wanted).map(|(epoch, window)| (*epoch, window.version))
    }

    /// For a replica that stops: the unsaved windows that a collector which is away has fed. If the collectors `may_stop` too,
    /// and not return in time, that is every settled one as well. Each has its version.
    pub(crate) fn windows_to_leave(&self, may_stop: bool, now: Now) -> impl Iterator<Item = (Epoch, u64)> {
        let is_wanted = move |(epoch, window): &(&Epoch, &Window)| {
            let mut feeders = window.contributions.iter().map(|((id, _), _)| *id);
            let is_orphan = feeders.any(|id| self.streams.is_silent(id, now.instant));
            let is_settled = window.is_agreed() || (window.status == Status::Partial && !window.is_pending());
            // A stored window that is complete counts as agreed.
            let is_safe = is_settled || window.status != Status::Complete;
            self.may_save(**epoch, now) && is_safe && (is_orphan || (may_stop && is_settled))
        };
        self.windows.ledgers.iter().filter(is_wanted).map(|(epoch, window)| (*epoch, window.version))
    }

    /// Lets the arbiter choose among copies only once it knows of them all, after every replica has restarted.
    pub(super) fn gather_copies(&mut self, now: Now) {
        let all = &self.collectors[&self.plans.at(now.time.epoch()).version];
        let is_needed = !self.is_caught_up()
            || self.earlier_minutes(now).any(|start| self.unwitnessed(start, now).next().is_some());
        let may_connect = now.instant - self.started.instant < CONNECTS_WITHIN;
        let lacks_some = all.iter().any(|id| !self.streams.is_current(*id, now.instant));
        let gathering = &mut self.arbiter.gathering;
        gathering.handle_beat(is_needed, may_connect, lacks_some, self.intake.resent_at, now.instant);
        self.arbiter.replaying.extend(all.iter().filter(|_| gathering.is_on()));
    }

    /// The recent minutes that need no deltas: they are saved, or this shard never had them.
    pub(super) fn minutes_done(&self, now: Now) -> RangeSet<Epoch> {
        let recent = (first_horizon(now)..now.time.epoch() - 59).step_by(60);
        let foreign = recent.filter(|start| self.shard >= self.plans.at(start + 59).shards);
        let known =
            self.saved.iter().chain(self.were_saved.iter()).chain(self.windows.skipped().iter()).cloned();
        known.chain(foreign.map(|start| start..start + 60)).collect()
    }

    /// The first second from which it has lost nothing that is not in a minute.
    pub(super) fn witnessed_from(&self) -> Epoch {
        self.started.time.epoch().max(self.wasted_before)
    }

    /// The minutes from before its start that it has room for.
    pub(super) fn earlier_minutes(&self, now: Now) -> impl Iterator<Item = Epoch> + use<> {
        (minute_of(*self.windows.room(now).start())..=self.started.time.epoch()).step_by(60)
    }

    /// The collectors that should send all that they keep and this replica has not merged.
    pub(super) fn replays_wanted(&self, now: Now) -> BTreeSet<CollectorId> {
        self.earlier_minutes(now).flat_map(|start| self.can_mend(start, now)).collect()
    }

    /// Whether saving a minute now would leave out what a collector is about to send again.
    pub(super) fn awaits_replay(&self, start: Epoch, now: Now) -> bool {
        if self.unwitnessed(start, now).next().is_none() {
            return false;
        }
        let changes = self.windows.ledgers.range(start..start + 60).map(|(_, window)| window.changed_at);
        let changed_at = changes.max();
        let is_moving = now.instant - self.intake.resent_at.max(changed_at.unwrap_or(self.intake.resent_at))
            < LONGEST_STANDSTILL;
        let may_connect = now.instant - self.started.instant < CONNECTS_WITHIN
            && self.collectors_of(start).any(|id| !self.streams.is_current(id, now.instant))
            || self.arbiter.gathering.is_settling(now.instant);
        // A long replay's minutes are saved one after another, so that they need not all be in memory at once.
        let is_whole = || {
            changed_at.is_some_and(|at| now.instant - at >= PARCELS_WAIT)
                && self
                    .collectors_of(start)
                    .all(|id| !(start..start + 60).any(|it| self.lacks_deltas(id, it, now)))
        };
        let is_ending = now.instant - self.intake.resent_at < PARCELS_WAIT && !is_whole();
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
        self.collectors_of(start).filter(move |id| {
            !seconds.is_empty()
                && self.streams.keeps_more(*id, now.instant)
                && seconds.iter().any(|epoch| self.lacks_deltas(*id, *epoch, now))
        })
    }

    fn lacks_deltas(&self, id: CollectorId, epoch: Epoch, now: Now) -> bool {
        match self.windows.ledgers.get(&epoch) {
            Some(window) => [Lack::Short(id), Lack::Unclosed(id, Unclosed::Lost)]
                .iter()
                .any(|it| window.lacks.contains(it)),
            None => self.streams.why_unclosed(id, epoch, now.instant) == Unclosed::Lost,
        }
    }

    fn collectors_of(&self, start: Epoch) -> impl Iterator<Item = CollectorId> {
        self.collectors[&self.plans.at(start + 59).version].iter().copied()
    }
}

//! Getting the deltas that a replica has missed, or that only its earlier life had. [`crate::arrears`] has the rule.
//!
//! Windows are in memory, so a collector keeps each delta until its minute is saved. A replica asks for those deltas at once if
//! it lacks some of a window through which no replica has run. Otherwise it first waits for a sibling's copy, which is far less work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Role};
use floodwall_wire::delta::Incarnation;
use floodwall_wire::query::Status;
use rangemap::RangeSet;

use super::Replica;
use crate::arrears::{CONNECTS_WITHIN, Lacking};
use crate::streams::{CollectorId, SILENCE, Unclosed};
use crate::window::{Lack, Window};
use crate::windows::{first_horizon, oldest_kept};
use crate::{Now, minute_of};

/// A window that a sibling has in full has been copied by then.
const COPIED_WITHIN: Duration = Duration::from_secs(10);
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

    pub fn handle_paid_up(&mut self, collector: &NodeName, incarnation: Incarnation) {
        let id = self.streams.id(collector);
        self.streams.handle_paid_up(id, incarnation);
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
    ///
    /// Among copies of dual export, a stored window could not tell what it has from what it lacks. So there it keeps only whole ones.
    pub(crate) fn windows_to_leave(&self, may_stop: bool, now: Now) -> impl Iterator<Item = (Epoch, u64)> {
        let has_copies = self.arbiter.may_have_copies();
        let is_wanted = move |(epoch, window): &(&Epoch, &Window)| {
            let mut feeders = window.contributions.iter().map(|((id, _), _)| *id);
            let is_orphan = feeders.any(|id| self.streams.is_silent(id, now.instant));
            let is_settled = window.is_agreed() || (window.status == Status::Partial && !window.is_pending());
            let is_safe = match window.status {
                // A stored window that is complete counts as agreed.
                Status::Complete => is_settled,
                _ => !has_copies && !window.has_chosen() && window.contributions.iter().next().is_some(),
            };
            self.may_save(**epoch, now) && is_safe && (is_orphan || (may_stop && is_settled))
        };
        self.windows.ledgers.iter().filter(is_wanted).map(|(epoch, window)| (*epoch, window.version))
    }

    /// Lets the arbiter choose among copies only once it knows of them all, after every replica has restarted.
    pub(super) fn gather_copies(&mut self, now: Now) {
        let all = &self.collectors[&self.plans.at(now.time.epoch()).version];
        let is_needed = !self.is_caught_up()
            || self.earlier_minutes(now).any(|start| !self.unwitnessed(start, now).is_empty());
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

    /// Finds what each unsaved minute lacks, and takes back the drafts that are about to be outdone.
    pub(super) fn review_arrears(&mut self, now: Now) {
        let all = &self.collectors[&self.plans.at(now.time.epoch()).version];
        let mut controllers = self.plans.newest().with_role(Role::Controller);
        let is_in_touch = now.instant - self.ticked.instant < SILENCE
            && self.siblings.count_live(now.instant) > 0
            && (all.iter().any(|id| !self.streams.is_silent(*id, now.instant))
                || controllers.any(|it| !self.unreached.contains(&it.name)));
        let owes = |id: &&CollectorId| {
            self.streams.is_silent(**id, now.instant)
                || self.streams.keeps_more(**id, now.instant)
                || self.streams.owes_earlier(**id, now.instant)
                || self.siblings.owed_from(now.instant).any(|(name, _)| name == self.streams.name(**id))
        };
        let debtors = BTreeSet::from_iter(all.iter().filter(owes).copied());
        let unsaved = (minute_of(*self.windows.room(now).start())..=now.time.epoch())
            .step_by(60)
            .filter(|start| !self.saved.contains(start) && self.has_copied(*start));
        let minutes = BTreeMap::from_iter(unsaved.map(|start| (start, self.lacking(start, &debtors, now))));
        let starts = Vec::from_iter(minutes.keys().copied());
        let undrafted = BTreeSet::from_iter(starts.iter().copied().filter(|start| self.is_undrafted(*start)));
        self.arrears.update(is_in_touch, minutes, |start| undrafted.contains(&start), now.instant);
        for start in starts {
            if self.drafted.contains_key(&start)
                && (self.is_coming(start, now) || !self.has_settled(start, now))
            {
                self.drafted.remove(&start);
            }
        }
    }

    /// What a minute lacks of the `debtors`, who are the collectors that may keep anything more.
    fn lacking(&self, start: Epoch, debtors: &BTreeSet<CollectorId>, now: Now) -> Lacking {
        if debtors.is_empty() {
            return Lacking::default();
        }
        // For each collector and reason, whether a sibling's copy is past hoping for.
        let mut lacks = BTreeMap::<_, bool>::new();
        let (unwitnessed, mut lacking) = (self.unwitnessed(start, now), Lacking::default());
        for epoch in start..start + 60 {
            let is_unwitnessed = unwitnessed.contains(&epoch);
            if let Some(window) = self.windows.ledgers.get(&epoch) {
                let is_left = is_unwitnessed
                    || (now.instant - window.changed_at >= COPIED_WITHIN && !window.is_pending());
                for lack in
                    window.lacks.iter().filter_map(Lack::of_deltas).filter(|it| debtors.contains(&it.0))
                {
                    lacking.has_silent |= lack.1 == Unclosed::Silent;
                    *lacks.entry(lack).or_default() |= is_left;
                }
            } else if is_unwitnessed && self.shard < self.plans.at(epoch).shards {
                let each = self.collectors_of(start).filter(|id| debtors.contains(id));
                lacks.extend(each.map(|id| ((id, self.streams.why_unclosed(id, epoch, now.instant)), true)));
            }
        }
        for ((id, why), is_left) in lacks {
            let name = self.streams.name(id);
            let is_missed = why == Unclosed::Lost && self.streams.keeps_more(id, now.instant);
            let is_coming = match why {
                Unclosed::Waiting => continue,
                // A replica that is short of time has collectors hold their deltas back.
                Unclosed::Silent => self.is_short_of_time(now) && !self.unreached.contains(name),
                _ => is_missed || self.streams.owes_earlier(id, now.instant),
            };
            lacking.coming.extend(is_coming.then_some(id));
            lacking.asked.extend((is_missed && is_left).then_some(id));
            lacking.is_coming_elsewhere |= why != Unclosed::NotListening
                && self.siblings.owed_from(now.instant).any(|(owing, from)| owing == name && *from <= start);
        }
        lacking
    }

    /// Whether it holds windows of a minute, and the archive has no draft of them that stands.
    fn is_undrafted(&self, start: Epoch) -> bool {
        !self.drafted.contains_key(&start) && self.windows.ledgers.range(start..start + 60).next().is_some()
    }

    fn changed_at(&self, start: Epoch) -> Option<Instant> {
        self.windows.ledgers.range(start..start + 60).map(|(_, window)| window.changed_at).max()
    }

    /// Whether deltas are due for a minute, and have not stood still. It is not the collectors' fault if this replica takes none.
    fn is_coming(&self, start: Epoch, now: Now) -> bool {
        self.arrears.coming_since(start).is_some_and(|since| {
            let moved_at = self.changed_at(start).unwrap_or(since).max(since).max(self.intake.resent_at);
            self.is_short_of_time(now) || now.instant - moved_at < LONGEST_STANDSTILL
        })
    }

    /// See [`floodwall_wire::replica::Beat::owed_from`].
    pub(super) fn owed_from(&self, now: Now) -> BTreeMap<NodeName, Epoch> {
        let owed = self.arrears.first_owed(|start| self.is_undrafted(start) || self.is_coming(start, now));
        owed.into_iter().map(|(id, start)| (self.streams.name(id).clone(), start)).collect()
    }

    /// See [`floodwall_archive::Outlook::unripe`].
    pub(super) fn unripe_minutes(&self, now: Now) -> RangeSet<Epoch> {
        if !self.is_caught_up() || !self.arrears.trusts_silence(now.instant) {
            return RangeSet::from_iter(Some(Epoch::MIN..Epoch::MAX));
        }
        let first = minute_of(*self.windows.room(now).start());
        let own = (first..=now.time.epoch()).step_by(60).filter(|start| {
            !self.has_copied(*start) || self.is_undrafted(*start) || self.awaits_replay(*start, now)
        });
        // It cannot tell what the minutes lack whose windows are gone.
        let mut collectors = self.collectors_of(minute_of(now.time.epoch()));
        let gone = match collectors.any(|id| self.streams.owes_earlier(id, now.instant)) {
            true => Some(Epoch::MIN),
            false => self.siblings.owed_from(now.instant).map(|(_, from)| *from).min(),
        };
        let held = own.chain(self.arrears.coming_elsewhere()).map(|start| start..start + 60);
        held.chain(gone.map(|from| from..first).filter(|gone| !gone.is_empty())).collect()
    }

    /// Whether drafting a minute now would leave out what a collector is about to send.
    pub(super) fn awaits_replay(&self, start: Epoch, now: Now) -> bool {
        let has_just_come = self.arrears.paid_at(start).is_some_and(|at| now.instant - at < PARCELS_WAIT);
        has_just_come || self.is_coming(start, now) || self.may_be_replayed(start, now)
    }

    /// Whether the replay of a minute through which no replica has run may have yet to begin, or to end.
    fn may_be_replayed(&self, start: Epoch, now: Now) -> bool {
        if self.unwitnessed(start, now).is_empty() {
            return false;
        }
        let may_connect = now.instant - self.started.instant < CONNECTS_WITHIN
            && self.collectors_of(start).any(|id| !self.streams.is_current(id, now.instant))
            || self.arbiter.gathering.is_settling(now.instant);
        // A long replay's minutes are saved one after another, so that they need not all be in memory at once.
        let is_whole = || {
            self.changed_at(start).is_some_and(|at| now.instant - at >= PARCELS_WAIT)
                && self
                    .collectors_of(start)
                    .all(|id| !(start..start + 60).any(|it| self.lacks_deltas(id, it, now)))
        };
        let is_ending = now.instant - self.intake.resent_at < PARCELS_WAIT && !is_whole();
        may_connect || is_ending
    }

    /// The seconds of an unsaved minute through which no replica in reach has run.
    fn unwitnessed(&self, start: Epoch, now: Now) -> Range<Epoch> {
        let last = self.started.time.epoch().min(self.siblings.first_start(now.instant));
        let is_open = !self.saved.contains(&start) && self.has_copied(start);
        start..if is_open { (start + 60).min(last + 1) } else { start }
    }

    fn lacks_deltas(&self, id: CollectorId, epoch: Epoch, now: Now) -> bool {
        match self.windows.ledgers.get(&epoch) {
            Some(window) => window.lacks.iter().any(|lack| lack.of_deltas() == Some((id, Unclosed::Lost))),
            None => self.streams.why_unclosed(id, epoch, now.instant) == Unclosed::Lost,
        }
    }

    fn collectors_of(&self, start: Epoch) -> impl Iterator<Item = CollectorId> {
        self.collectors[&self.plans.at(start + 59).version].iter().copied()
    }
}

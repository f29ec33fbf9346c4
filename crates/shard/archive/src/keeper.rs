//! One replica's archive: carries out agreement on its store, and keeps the store like its siblings'.
//!
//! Its methods block on the disk. It has no sockets or clock.

mod superseding;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Epoch, Instant, NodeName, Plan, Plans, Time};
use floodwall_wire::minutes::{Exchange, Inventory, Life, Retention, Step};
use rangemap::RangeSet;

use self::upkeep::SCRUB_INTERVAL;
use crate::Error;
use crate::agreement::{Action, Agreement, Voter};
use crate::handle::{Late, Outlook};
use crate::merging::Merge;
use crate::minute::{Draft, Minute, span};
use crate::pledges::{PLEDGED_FOR, Pledges};
use crate::repair::{Repair, expiry, lacking};
use crate::retention;
use crate::salvage::Salvage;
use crate::store::{Contents, Store};
use crate::sums::Sums;
use crate::versions::{self, Versions};
use crate::view::View;

/// How long a starting replica that has one sibling's inventory waits for the other's.
const START_WAIT: Duration = Duration::from_secs(2);
/// The most minutes that wait in memory to be saved. Beyond it the oldest is given up.
const MAX_UNSAVED: usize = 120;
/// A minute that has waited this long to be saved raises the alert.
const OVERDUE: Duration = Duration::from_secs(30);

pub(crate) enum Input {
    Sibling(NodeName, Exchange),
    Draft(Draft),
    Outlook(Outlook),
    Late(Late),
    Plans {
        replicas: Vec<NodeName>,
        plans: Plans,
    },
    /// A query has found something wrong with this minute.
    Suspect(Epoch),
}

pub(crate) struct Keeper {
    me: NodeName,
    life: Life,
    started: Instant,
    /// The same moment in true time, or `None` while the node has only its own clock.
    started_at: Option<Time>,
    /// Sorted, this one included.
    replicas: Vec<NodeName>,
    plans: Plans,
    /// The saved minutes have been held against the plans up to this version.
    checked_through: u64,
    /// The saved minutes from each of these on have yet to be held against the plans.
    unchecked: BTreeSet<Epoch>,
    /// Minutes that were saved already when true time had yet to reach their end.
    saved_early: RangeSet<Epoch>,
    /// `None` until it is opened, and again after a failure.
    store: Option<Store>,
    is_writable: bool,
    is_unreadable: bool,
    /// Its disk, even if it is an old copy, has lost no minute from before this.
    reliable_before: Epoch,
    inventory: Inventory,
    versions: Versions,
    /// The newest that it knows of. The inventory has the one on its disk.
    retention: Retention,
    /// The file that it has set aside, until all that is sound in it has been taken over.
    pub(crate) salvage: Option<Salvage>,
    /// The same for the files that a restore has left.
    pub(crate) merges: Vec<Merge>,
    agreements: BTreeMap<Epoch, Agreement>,
    outlook: Option<Outlook>,
    /// Saved minutes whose index is to be made again.
    unindexed: RangeSet<Epoch>,
    /// Those that have been found damaged since the store was opened.
    struck: BTreeSet<Epoch>,
    pub(crate) sums: Sums,
    /// Minutes of which it has lost a record while it ran.
    forgotten: RangeSet<Epoch>,
    repair: Repair,
    pledges: Pledges,
    next_inventory: Instant,
    next_scrub: (Instant, Epoch),
    next_hour: Epoch,
    is_informed: bool,
    caught_up: bool,
    is_overdue: bool,
    failure: Option<String>,
    is_suspect: bool,
    damaged: u64,
    outbox: VecDeque<(NodeName, Exchange)>,
    /// What it has told itself. That waits for the outbox, so that no sibling waits for this replica's disk.
    own: VecDeque<Exchange>,
}

impl Keeper {
    pub(crate) fn new(me: NodeName, life: Life, plan: Arc<Plan>, now: Instant) -> Self {
        Self {
            me,
            life,
            started: now,
            started_at: None,
            replicas: Vec::new(),
            plans: Plans::new(plan),
            checked_through: 0,
            unchecked: BTreeSet::new(),
            saved_early: RangeSet::new(),
            store: None,
            is_writable: false,
            is_unreadable: false,
            reliable_before: Epoch::MIN,
            inventory: Inventory::default(),
            versions: Versions::default(),
            retention: Retention::default(),
            salvage: None,
            merges: Vec::new(),
            agreements: BTreeMap::new(),
            outlook: None,
            unindexed: RangeSet::new(),
            struck: BTreeSet::new(),
            sums: Sums::default(),
            forgotten: RangeSet::new(),
            repair: Repair::default(),
            pledges: Pledges::new(life, now),
            next_inventory: now,
            next_scrub: (now + SCRUB_INTERVAL, Epoch::MIN),
            next_hour: Epoch::MIN,
            is_informed: false,
            caught_up: false,
            is_overdue: false,
            failure: None,
            is_suspect: false,
            damaged: 0,
            outbox: VecDeque::new(),
            own: VecDeque::new(),
        }
    }

    /// Says when it started. Until then it proposes nothing, and vouches for no minute.
    pub(crate) fn date_start(&mut self, at: Time) {
        self.started_at = Some(at);
    }

    pub(crate) fn is_writable(&self) -> bool {
        self.is_writable
    }

    pub(crate) fn is_new(&self) -> bool {
        self.inventory.is_new
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.store.is_none()
    }

    pub(crate) fn close(&mut self) {
        (self.store, self.is_writable) = (None, false);
    }

    pub(crate) fn handle_opened(&mut self, store: Store, contents: Contents, is_writable: bool) {
        // The file may have been lost or replaced while it was closed.
        let lost: Vec<_> = lacking(&contents.inventory.saved, &self.inventory.saved, Epoch::MIN).collect();
        self.caught_up &= !contents.inventory.is_new;
        self.forgotten.extend(lost.into_iter().map(span));
        if contents.inventory.is_new {
            self.reliable_before = Epoch::MIN;
        } else if let Some((oldest, newest)) =
            contents.inventory.saved.first().zip(contents.inventory.saved.last())
        {
            // Minutes are not saved in order, but none waits for longer than so many newer ones.
            self.reliable_before = oldest.start.max(newest.end - 60 * MAX_UNSAVED as Epoch);
        }
        self.struck.clear();
        self.checked_through = contents.checked_through;
        self.doubt_minutes();
        self.retention = self.retention.max(contents.inventory.retention);
        (self.inventory, self.unindexed) = (contents.inventory, contents.unindexed);
        self.versions = contents.versions;
        for (start, vote) in contents.votes {
            self.agreements.entry(start).or_insert_with(|| Agreement::resume(vote));
        }
        self.agreements.values_mut().for_each(|agreement| agreement.stored = None);
        for (start, candidate) in contents.candidates {
            let agreement = self.agreements.entry(start).or_default();
            agreement.stored = Some(candidate.merit);
            if agreement.candidate().is_none() {
                agreement.offer(candidate);
            }
        }
        self.agreements.retain(|start, _| !self.inventory.saved.contains(start));
        (self.store, self.is_writable, self.is_unreadable) = (Some(store), is_writable, false);
    }

    /// The store could not even be opened for reading.
    pub(crate) fn handle_unreadable(&mut self) {
        self.is_unreadable = true;
    }

    /// The database refuses all work after a failure until it is opened again.
    pub(crate) fn handle_failure(&mut self, failure: String) {
        if self.failure.is_none() {
            tracing::error!(%failure, "cannot save minutes; detection goes on");
        }
        self.failure = Some(failure);
        self.close();
    }

    pub(crate) fn fail(&mut self, error: &Error) {
        self.is_suspect |= error.may_be_corruption();
        self.handle_failure(error.to_string());
    }

    /// Whether the file itself may be bad, so that it is to be checked before it is opened again.
    pub(crate) fn take_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.is_suspect)
    }

    /// Call it after each input and each tick, until there is nothing more. It may block on the disk.
    pub(crate) fn poll_send(&mut self, now: Instant) -> Option<(NodeName, Exchange)> {
        while self.outbox.is_empty() {
            let exchange = self.own.pop_front()?;
            self.handle_exchange(self.me.clone(), exchange, now);
        }
        self.outbox.pop_front()
    }

    pub(crate) fn handle(&mut self, input: Input, now: Instant) {
        match input {
            Input::Sibling(from, exchange) if self.replicas.contains(&from) => {
                self.handle_exchange(from, exchange, now)
            }
            Input::Sibling(..) => {}
            Input::Draft(draft) => self.handle_draft(&draft),
            Input::Outlook(outlook) => self.outlook = Some(outlook),
            Input::Late(late) => self.handle_late(&late),
            Input::Plans { mut replicas, plans } => {
                replicas.sort();
                self.repair.retain_siblings(&replicas);
                self.retention = retention::follow(self.retention, &plans);
                (self.replicas, self.plans) = (replicas, plans);
                self.doubt_minutes();
            }
            Input::Suspect(start) => self.verify(start),
        }
    }

    fn handle_draft(&mut self, draft: &Draft) {
        if !self.inventory.saved.contains(&draft.start) {
            let candidate = Minute::render(draft, &self.sums).into_candidate();
            self.agreements.entry(draft.start).or_default().offer(candidate);
        } else {
            self.check_against_draft(draft);
        }
    }

    fn handle_exchange(&mut self, from: NodeName, exchange: Exchange, now: Instant) {
        match exchange {
            Exchange::Agree(start, step) if self.inventory.saved.contains(&start) => {
                if matches!(step, Step::Prepare(_) | Step::Accept { .. }) {
                    self.send_saved(from, start);
                }
            }
            // Without its store a replica may not know of a vote, or of the minute being saved.
            Exchange::Agree(_, Step::Prepare(_) | Step::Accept { .. }) if !self.is_writable => {}
            Exchange::Agree(start, _) if from != self.me && !self.pledges.deal_with(&from, start, now) => {}
            Exchange::Agree(start, step) => {
                let voter = self.voter(start, now);
                let actions = self.agreements.entry(start).or_default().handle(&from, step, &voter, now);
                self.act(start, actions);
            }
            Exchange::Saved { start, value, superseded } => {
                self.supersede(Vec::from_iter(superseded.then_some(start)));
                self.save(start, &value);
            }
            Exchange::Inventory(inventory) => {
                self.retention = self.retention.max(inventory.retention);
                self.compare(&from, &inventory.saved, inventory.digest);
                self.repair.handle_inventory(from, inventory, now);
            }
            Exchange::Greeting(greeting) => self.pledges.handle_greeting(&from, greeting, now),
            Exchange::Fetch(start) => self.send_saved(from, start),
            Exchange::Compare(minutes, digest) => self.compare(&from, &minutes, digest),
        }
    }

    fn compare(&mut self, with: &NodeName, minutes: &RangeSet<Epoch>, theirs: u64) {
        let has_all = || lacking(&self.inventory.saved, minutes, Epoch::MIN).next().is_none();
        if !self.is_writable || !has_all() || self.versions.digest(minutes) == theirs {
            return;
        }
        if let Some(halves) = self.versions.halves(minutes) {
            for half in halves {
                let digest = self.versions.digest(&half);
                self.outbox.push_back((with.clone(), Exchange::Compare(half, digest)));
            }
        } else if let Some(only) = minutes.first() {
            self.send_saved(with.clone(), only.start);
            self.outbox.push_back((with.clone(), Exchange::Fetch(only.start)));
        }
    }

    fn voter(&self, start: Epoch, now: Instant) -> Voter {
        Voter {
            life: self.life,
            turn: self.replicas.iter().take_while(|name| **name != self.me).count() as u32,
            remembers: self.started_at.is_some_and(|at| at.epoch() < start + 60)
                && now - self.started >= PLEDGED_FOR
                && !self.forgotten.contains(&start),
            vouches_for: self.pledges.vouch_for(start),
            unsettled: self.outlook.as_ref().is_some_and(|outlook| outlook.held_open.contains(&start)),
            is_ripe: self.outlook.as_ref().is_some_and(|outlook| !outlook.unripe.contains(&start)),
        }
    }

    fn act(&mut self, start: Epoch, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Broadcast(step) => self.tell_all(Exchange::Agree(start, step)),
                Action::Send(to, step) if to == self.me => self.own.push_back(Exchange::Agree(start, step)),
                Action::Send(to, step) => self.outbox.push_back((to, Exchange::Agree(start, step))),
                Action::Sync(vote) => {
                    if self.write(|store| store.vote(start, &vote)) {
                        self.tell_all(Exchange::Agree(start, Step::Accepted(vote.ballot)));
                    }
                }
                Action::Chosen(value) => self.tell_all(Exchange::Saved { start, value, superseded: false }),
            }
        }
    }

    fn tell_all(&mut self, exchange: Exchange) {
        self.tell_siblings(&exchange);
        self.own.push_back(exchange);
    }

    fn tell_siblings(&mut self, exchange: &Exchange) {
        let siblings = self.replicas.iter().filter(|name| **name != self.me);
        self.outbox.extend(siblings.map(|name| (name.clone(), exchange.clone())));
    }

    fn send_saved(&mut self, to: NodeName, start: Epoch) {
        if let Some((value, _)) = self.read(start, Store::read) {
            let superseded = self.inventory.superseded.contains(&start);
            self.outbox.push_back((to, Exchange::Saved { start, value, superseded }));
        }
    }

    fn save(&mut self, start: Epoch, value: &[u8]) {
        let Ok(minute) = Minute::decode(start, value) else {
            return tracing::error!(minute = start, "refused a damaged minute from another replica");
        };
        if self.inventory.saved.contains(&start) && self.versions.has(start, minute.merit) {
            return;
        }
        let (plan, rival) =
            (self.plans.newest().clone(), self.read(start, Store::read).map(|(_, held)| held));
        if rival.as_ref().is_some_and(|held| !versions::is_earlier(&minute, held))
            || !self.write(|store| store.save(start, value, &plan))
        {
            return;
        }
        if rival.is_some() {
            tracing::warn!(
                minute = start,
                "a lost minute is back, in place of the one that was saved for it"
            );
        }
        self.versions.insert(start, minute.merit);
        self.inventory.saved.insert(span(start));
        self.sums.forget(start);
        tracing::debug!(minute = start, bytes = value.len(), "saved a minute");
        if self.failure.take().is_some() {
            tracing::info!("saving minutes again");
        }
        let own = self.agreements.remove(&start).and_then(|agreement| Some(agreement.candidate()?.merit));
        self.check_newly_saved(start, minute, own.max(rival.map(|held| held.merit)));
    }

    /// Returns whether the change is synced.
    fn write(&mut self, change: impl FnOnce(&Store) -> Result<(), Error>) -> bool {
        match self.store.as_ref().filter(|_| self.is_writable).map(change) {
            Some(Ok(())) => return true,
            Some(Err(error @ Error::Disk(_))) => self.fail(&error),
            Some(Err(error @ Error::Damaged)) => {
                tracing::error!(%error, "refused a minute from another replica")
            }
            None => {}
        }
        false
    }

    /// Reads from a saved minute. A damaged one is struck from the inventory, so that repair fetches it.
    fn read<T>(&mut self, start: Epoch, read: impl FnOnce(&Store, Epoch) -> Result<T, Error>) -> Option<T> {
        let store = self.store.as_ref().filter(|_| self.inventory.saved.contains(&start))?;
        match read(store, start) {
            Ok(value) => return Some(value),
            Err(error @ Error::Disk(_)) => self.fail(&error),
            Err(Error::Damaged) if !self.struck.insert(start) && self.is_writable => {
                self.fail(&redb::Error::Corrupted(format!("it has lost minute {start} twice")).into());
            }
            Err(Error::Damaged) => {
                tracing::error!(
                    minute = start,
                    "a saved minute is damaged; fetching it from another replica"
                );
                self.damaged += 1;
                self.inventory.saved.remove(span(start));
                self.forgotten.insert(span(start));
            }
        }
        None
    }

    /// Call it after each batch of inputs, and a few times a second.
    pub(crate) fn handle_tick(&mut self, now: Instant, time: Time) {
        while self.agreements.len() > MAX_UNSAVED
            && let Some((start, _)) = self.agreements.pop_first()
        {
            tracing::error!(minute = start, "giving up a minute that could not be saved");
            self.forgotten.insert(span(start));
            self.write(|store| store.set_candidate(start, None));
        }
        // After a step back, the minutes that are now to come will be counted again.
        self.started_at = self.started_at.map(|at| at.min(time));
        if self.started_at.is_some() {
            self.agreements.range_mut(time.epoch()..).for_each(|(_, agreement)| agreement.withdraw());
        }
        if self.is_writable && self.started_at.is_some() {
            for start in self.agreements.keys().copied().collect::<Vec<_>>() {
                let voter = self.voter(start, now);
                let actions =
                    self.agreements.get_mut(&start).map(|agreement| agreement.poll(&voter, now, time));
                self.act(start, actions.unwrap_or_default());
            }
        }
        if self.store.is_some() && self.started_at.is_some() {
            self.maintain(now, time);
        }
        self.is_overdue =
            self.agreements.values().filter_map(Agreement::waiting_since).any(|since| now - since >= OVERDUE);
        let has_waited = self.repair.inventories().next().is_some() && now - self.started >= START_WAIT;
        self.is_informed |= self.started_at.is_some() && (self.has_heard_all() || has_waited);
        if self.is_informed && !self.caught_up && self.has_everything(time) {
            self.caught_up = !self.inventory.is_new || self.write(Store::mark_filled);
            self.inventory.is_new &= !self.caught_up;
        }
    }

    fn has_heard_all(&self) -> bool {
        self.repair.inventories().count() + 1 >= self.replicas.len()
    }

    /// A saved minute is on two replicas, so one sibling's word will do unless one of the two disks is new. A new disk also
    /// waits for the minutes that were being saved, on which the one before it may have voted.
    fn has_everything(&self, time: Time) -> bool {
        let (is_new, floor, mut theirs) =
            (self.inventory.is_new, self.floor(time), self.repair.inventories());
        let has_heard_enough = self.has_heard_all() || (!is_new && theirs.any(|theirs| !theirs.is_new));
        let is_earlier =
            |minutes: &std::ops::Range<Epoch>| Some(Time::start_of(minutes.start + 60)) <= self.started_at;
        self.store.is_some()
            && self.taking_over_until().is_none()
            && has_heard_enough
            && self.elsewhere(|theirs| &theirs.saved, floor).is_empty()
            && self.superseded_elsewhere(floor).next().is_none()
            && !(is_new && self.elsewhere(|theirs| &theirs.unsaved, floor).first().is_some_and(is_earlier))
    }

    /// The epoch before which minutes are deleted.
    fn floor(&self, time: Time) -> Epoch {
        expiry(
            &self.inventory.saved,
            self.plans.newest().policy.retention_days.max(self.retention.days),
            time,
        )
    }

    /// The minutes from `floor` on that are in this set of a sibling's, and not saved here.
    fn elsewhere(&self, set: fn(&Inventory) -> &RangeSet<Epoch>, floor: Epoch) -> RangeSet<Epoch> {
        let ranges = self.repair.inventories().flat_map(|theirs| set(theirs).iter());
        let gaps = ranges.flat_map(|range| self.inventory.saved.gaps(range));
        gaps.map(|gap| gap.start.max(floor)..gap.end).filter(|gap| !gap.is_empty()).collect()
    }

    fn open_from(&self) -> Option<Epoch> {
        let horizon = self.outlook.as_ref()?.horizon;
        Some(self.unsaved().next().map_or(horizon, |(start, _)| start.min(horizon)))
    }

    fn unsaved(&self) -> impl Iterator<Item = (Epoch, &Bytes)> {
        self.agreements.iter().filter_map(|(start, agreement)| Some((*start, agreement.likeliest()?)))
    }

    pub(crate) fn voted(&self) -> impl Iterator<Item = Epoch> {
        self.agreements.iter().filter(|(_, agreement)| agreement.has_voted()).map(|(start, _)| *start)
    }

    pub(crate) fn view(&self, time: Time) -> View {
        let theirs = self.repair.inventories().map(|theirs| theirs.open_from);
        let started = self.started_at.map_or(Epoch::MAX, Time::epoch);
        let overdue = || self.is_overdue.then(|| "a minute has waited over 30 s to be saved".to_owned());
        View {
            store: self.store.clone(),
            is_unreadable: self.is_unreadable,
            inventory: self.inventory.clone(),
            unsaved: self.unsaved().map(|(start, value)| (start, value.clone())).collect(),
            voted: self.voted().collect(),
            saved_elsewhere: self.elsewhere(|theirs| &theirs.saved, self.floor(time)),
            unsaved_elsewhere: self.elsewhere(|theirs| &theirs.unsaved, Epoch::MIN),
            unknown: match self.taking_over_until() {
                Some(until) => Epoch::MIN..started.max(until.epoch()),
                None if self.has_heard_all() => 0..0,
                None => self.reliable_before..started,
            },
            closed_before: theirs.fold(self.open_from(), Option::min).filter(|_| self.has_heard_all()),
            is_informed: self.is_informed,
            caught_up: self.caught_up,
            failure: self.failure.clone().or_else(overdue),
            damaged: self.damaged,
        }
    }
}

//! One replica's archive: carries out agreement on its store, and keeps the store like its siblings'.
//!
//! Its methods block on the disk. It has no sockets or clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Epoch, Instant, NodeName, Time};
use floodwall_wire::minutes::{Exchange, Inventory, Life, Step};
use rangemap::RangeSet;

use crate::Error;
use crate::agreement::{Action, Agreement, Voter};
use crate::minute::{Draft, Minute, span};
use crate::repair::{Repair, expiry, lacking};
use crate::store::{Contents, Store};
use crate::sums::Sums;

const INVENTORY_INTERVAL: Duration = Duration::from_secs(1);
/// One saved minute is read back and checked this often: a month of them in five days.
const SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// How long a starting replica that has one sibling's inventory waits for the other's.
const START_WAIT: Duration = Duration::from_secs(2);
/// The most minutes that wait in memory to be saved. Beyond it the oldest is given up.
const MAX_UNSAVED: usize = 120;
/// The most epochs' worth of minutes deleted in one transaction.
const MAX_DELETION: Epoch = 3600;

pub(crate) enum Input {
    Sibling(NodeName, Exchange),
    Draft(Draft),
    /// The minutes for which a draft is still to come.
    Unsettled(BTreeSet<Epoch>),
    Late {
        minute: Epoch,
        collector: NodeName,
        resent: bool,
    },
    Plan {
        replicas: Vec<NodeName>,
        retention_days: u32,
    },
    /// A query could not read this minute.
    Suspect(Epoch),
}

/// What queries need to know, as of the keeper's last step.
#[derive(Clone, Default)]
pub(crate) struct View {
    pub(crate) store: Option<Store>,
    pub(crate) inventory: Inventory,
    pub(crate) unsaved: BTreeMap<Epoch, Bytes>,
    /// Those of them that it has voted on, which a sibling may therefore know to be saved.
    pub(crate) voted: BTreeSet<Epoch>,
    /// Minutes that a sibling has saved and this replica lacks.
    pub(crate) saved_elsewhere: RangeSet<Epoch>,
    /// Minutes that a sibling has yet to save.
    pub(crate) unsaved_elsewhere: RangeSet<Epoch>,
    /// Before this, a sibling that has not been heard may hold minutes of which this replica knows nothing.
    pub(crate) unknown_before: Option<Epoch>,
    pub(crate) caught_up: bool,
    pub(crate) fetching: bool,
    pub(crate) failure: Option<String>,
    pub(crate) damaged: u64,
}

impl View {
    /// Whether the minute could exist although neither this replica nor an inventory has it.
    pub(crate) fn may_lack(&self, start: Epoch) -> bool {
        !self.caught_up || self.store.is_none() || self.unknown_before.is_some_and(|end| start < end)
    }
}

pub(crate) struct Keeper {
    me: NodeName,
    life: Life,
    started: Instant,
    /// The same moment in true time, or `None` while the node has only its own clock.
    started_at: Option<Time>,
    /// Sorted, this one included.
    replicas: Vec<NodeName>,
    retention_days: u32,
    /// `None` until it is opened, and again after a failure.
    store: Option<Store>,
    inventory: Inventory,
    agreements: BTreeMap<Epoch, Agreement>,
    unsettled: BTreeSet<Epoch>,
    pub(crate) sums: Sums,
    /// Minutes of which it has lost a record while it ran.
    forgotten: RangeSet<Epoch>,
    repair: Repair,
    next_inventory: Instant,
    next_scrub: (Instant, Epoch),
    caught_up: bool,
    failure: Option<String>,
    corruption: Option<String>,
    damaged: u64,
    outbox: VecDeque<(NodeName, Exchange)>,
}

impl Keeper {
    pub(crate) fn new(me: NodeName, life: Life, now: Instant) -> Self {
        Self {
            me,
            life,
            started: now,
            started_at: None,
            replicas: Vec::new(),
            retention_days: u32::MAX,
            store: None,
            inventory: Inventory::default(),
            agreements: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            sums: Sums::default(),
            forgotten: RangeSet::new(),
            repair: Repair::default(),
            next_inventory: now,
            next_scrub: (now + SCRUB_INTERVAL, Epoch::MIN),
            caught_up: false,
            failure: None,
            corruption: None,
            damaged: 0,
            outbox: VecDeque::new(),
        }
    }

    /// Says when it started. Until then it proposes nothing, and vouches for no minute.
    pub(crate) fn date_start(&mut self, at: Time) {
        self.started_at = Some(at);
    }

    pub(crate) fn needs_store(&self) -> bool {
        self.store.is_none()
    }

    pub(crate) fn handle_opened(&mut self, store: Store, contents: Contents) {
        // The file may have been lost or replaced while it was closed.
        self.forgotten
            .extend(lacking(&contents.inventory.saved, &self.inventory.saved, Epoch::MIN).map(span));
        self.inventory = contents.inventory;
        for (start, vote) in contents.votes {
            self.agreements.entry(start).or_insert_with(|| Agreement::resume(vote));
        }
        self.agreements.retain(|start, _| !self.inventory.saved.contains(start));
        self.store = Some(store);
    }

    /// The database refuses all work after a failure until it is opened again.
    pub(crate) fn handle_failure(&mut self, failure: String) {
        if self.failure.is_none() {
            tracing::error!(%failure, "cannot save minutes; detection goes on");
        }
        self.failure = Some(failure);
        self.store = None;
    }

    pub(crate) fn fail(&mut self, error: &Error) {
        self.corruption = matches!(error, Error::Disk(redb::Error::Corrupted(_))).then(|| error.to_string());
        self.handle_failure(error.to_string());
    }

    /// Whether, and how, the file itself has proved bad, so that opening it again would not help.
    pub(crate) fn take_corruption(&mut self) -> Option<String> {
        self.corruption.take()
    }

    pub(crate) fn poll_send(&mut self) -> Option<(NodeName, Exchange)> {
        self.outbox.pop_front()
    }

    pub(crate) fn handle(&mut self, input: Input, now: Instant) {
        match input {
            Input::Sibling(from, exchange) if self.replicas.contains(&from) => {
                self.handle_exchange(from, exchange, now)
            }
            Input::Sibling(..) => {}
            Input::Draft(draft) => self.handle_draft(&draft),
            Input::Unsettled(minutes) => self.unsettled = minutes,
            Input::Late { minute, collector, resent } => {
                let lacked = |saved: &Minute| saved.missing.iter().any(|missing| *missing.name == *collector);
                if !self.inventory.superseded.contains(&minute)
                    && self.read(minute, Store::read).is_some_and(|(_, saved)| !resent || lacked(&saved))
                {
                    self.supersede(vec![minute]);
                }
            }
            Input::Plan { mut replicas, retention_days } => {
                replicas.sort();
                self.repair.retain_siblings(&replicas);
                (self.replicas, self.retention_days) = (replicas, retention_days);
            }
            Input::Suspect(start) => {
                self.read(start, Store::verify);
            }
        }
    }

    fn handle_draft(&mut self, draft: &Draft) {
        if !self.inventory.saved.contains(&draft.start) {
            let candidate = Minute::render(draft, &self.sums).into_candidate();
            self.agreements.entry(draft.start).or_default().offer(candidate);
        } else if self.read(draft.start, Store::merit).is_some_and(|saved| saved < draft.merit()) {
            self.supersede(vec![draft.start]);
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
            Exchange::Agree(..) if self.store.is_none() => {}
            Exchange::Agree(start, step) => {
                let voter = self.voter(start);
                let actions = self.agreements.entry(start).or_default().handle(&from, step, &voter, now);
                self.act(start, actions, now);
            }
            Exchange::Saved(start, value) => self.save(start, &value),
            Exchange::Inventory(inventory) => self.repair.handle_inventory(from, inventory, now),
            Exchange::Fetch(start) => self.send_saved(from, start),
        }
    }

    fn voter(&self, start: Epoch) -> Voter {
        Voter {
            life: self.life,
            turn: self.replicas.iter().take_while(|name| **name != self.me).count() as u32,
            remembers: self.started_at.is_some_and(|at| at.epoch() < start + 60)
                && !self.forgotten.contains(&start),
            unsettled: self.unsettled.contains(&start),
        }
    }

    fn act(&mut self, start: Epoch, actions: Vec<Action>, now: Instant) {
        let mut steps = Vec::new();
        for action in actions {
            match action {
                Action::Broadcast(step) => {
                    steps.extend(self.replicas.iter().map(|to| (to.clone(), step.clone())))
                }
                Action::Send(to, step) => steps.push((to, step)),
                Action::Sync { vote, proposer } => {
                    if self.write(|store| store.vote(start, &vote)) {
                        steps.push((proposer, Step::Accepted(vote.ballot)));
                    }
                }
                Action::Chosen(value) => {
                    self.tell_siblings(&Exchange::Saved(start, value.clone()));
                    self.save(start, &value);
                }
            }
        }
        for (to, step) in steps {
            if to == self.me {
                self.handle_exchange(to, Exchange::Agree(start, step), now);
            } else {
                self.outbox.push_back((to, Exchange::Agree(start, step)));
            }
        }
    }

    fn tell_siblings(&mut self, exchange: &Exchange) {
        let siblings = self.replicas.iter().filter(|name| **name != self.me);
        self.outbox.extend(siblings.map(|name| (name.clone(), exchange.clone())));
    }

    fn send_saved(&mut self, to: NodeName, start: Epoch) {
        if let Some((value, _)) = self.read(start, Store::read) {
            self.outbox.push_back((to, Exchange::Saved(start, value)));
        }
    }

    fn save(&mut self, start: Epoch, value: &[u8]) {
        if self.inventory.saved.contains(&start) || !self.write(|store| store.save(start, value)) {
            return;
        }
        self.inventory.saved.insert(span(start));
        self.sums.forget(start);
        tracing::debug!(minute = start, bytes = value.len(), "saved a minute");
        if self.failure.take().is_some() {
            tracing::info!("saving minutes again");
        }
        let own = self.agreements.remove(&start).and_then(|agreement| Some(agreement.candidate()?.merit));
        if own.is_some_and(|own| self.read(start, Store::merit).is_some_and(|saved| saved < own)) {
            self.supersede(vec![start]);
        }
    }

    fn supersede(&mut self, mut starts: Vec<Epoch>) {
        starts.retain(|start| !self.inventory.superseded.contains(start));
        if !starts.is_empty() && self.write(|store| store.supersede(&starts)) {
            self.inventory.superseded.extend(starts.into_iter().map(span));
        }
    }

    /// Returns whether the change is synced.
    fn write(&mut self, change: impl FnOnce(&Store) -> Result<(), Error>) -> bool {
        match self.store.as_ref().map(change) {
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
        }
        if self.store.is_some() && self.started_at.is_some() {
            for start in self.agreements.keys().copied().collect::<Vec<_>>() {
                let voter = self.voter(start);
                let actions =
                    self.agreements.get_mut(&start).map(|agreement| agreement.poll(&voter, now, time));
                self.act(start, actions.unwrap_or_default(), now);
            }
            self.maintain(now, time);
        }
        let heard = self.repair.inventories().count();
        let heard_enough =
            heard + 1 >= self.replicas.len() || (heard > 0 && now - self.started >= START_WAIT);
        // Until it is dated it fetches nothing, so that having nothing to fetch says nothing.
        if heard_enough && !self.caught_up && self.started_at.is_some() {
            let floor = expiry(&self.inventory.saved, self.retention_days, time);
            let is_safe =
                self.repair.is_idle() || self.repair.both_have_the_rest(&self.inventory.saved, floor, now);
            self.caught_up = self.failure.is_some() || (self.store.is_some() && is_safe);
        }
    }

    fn maintain(&mut self, now: Instant, time: Time) {
        let floor = expiry(&self.inventory.saved, self.retention_days, time);
        let fetches = self.repair.poll_fetches(&self.inventory.saved, floor, now);
        self.outbox.extend(fetches.into_iter().map(|(from, start)| (from, Exchange::Fetch(start))));
        if now < self.next_inventory {
            return;
        }
        self.next_inventory = now + INVENTORY_INTERVAL;
        self.inventory.unsaved = self.unsaved().map(|(start, _)| span(start)).collect();
        self.tell_siblings(&Exchange::Inventory(self.inventory.clone()));
        let theirs = self.repair.inventories();
        self.supersede(
            theirs
                .flat_map(|theirs| lacking(&self.inventory.superseded, &theirs.superseded, floor))
                .collect(),
        );
        if let Some(oldest) =
            self.inventory.saved.first().map(|range| range.start).filter(|oldest| *oldest < floor)
        {
            let end = floor.min(oldest + MAX_DELETION);
            if self.write(|store| store.delete_before(end)) {
                self.inventory.saved.remove(Epoch::MIN..end);
                self.inventory.superseded.remove(Epoch::MIN..end);
            }
        }
        if now >= self.next_scrub.0 {
            let from = self.next_scrub.1;
            let next =
                self.inventory.saved.overlapping(from..Epoch::MAX).next().map(|range| range.start.max(from));
            self.next_scrub = (now + SCRUB_INTERVAL, next.map_or(Epoch::MIN, |start| start + 60));
            next.and_then(|start| self.read(start, Store::verify));
        }
    }

    fn unsaved(&self) -> impl Iterator<Item = (Epoch, &Bytes)> {
        self.agreements.iter().filter_map(|(start, agreement)| Some((*start, agreement.likeliest()?)))
    }

    pub(crate) fn voted(&self) -> impl Iterator<Item = Epoch> {
        self.agreements.iter().filter(|(_, agreement)| agreement.has_voted()).map(|(start, _)| *start)
    }

    pub(crate) fn view(&self, time: Time) -> View {
        let union = |set: fn(&Inventory) -> &RangeSet<Epoch>| -> RangeSet<Epoch> {
            let ranges = self.repair.inventories().flat_map(|theirs| set(theirs).iter());
            ranges.flat_map(|range| self.inventory.saved.gaps(range)).collect()
        };
        let mut saved_elsewhere = union(|theirs| &theirs.saved);
        let floor = expiry(&self.inventory.saved, self.retention_days, time);
        if floor > Epoch::MIN {
            saved_elsewhere.remove(Epoch::MIN..floor);
        }
        let all_heard = self.repair.inventories().count() + 1 >= self.replicas.len();
        View {
            store: self.store.clone(),
            inventory: self.inventory.clone(),
            unsaved: self.unsaved().map(|(start, value)| (start, value.clone())).collect(),
            voted: self.voted().collect(),
            saved_elsewhere,
            unsaved_elsewhere: union(|theirs| &theirs.unsaved),
            unknown_before: (!all_heard).then(|| self.started_at.map_or(Epoch::MAX, Time::epoch)),
            caught_up: self.caught_up,
            fetching: !self.repair.is_idle(),
            failure: self.failure.clone(),
            damaged: self.damaged,
        }
    }
}

//! What the other replicas of the shard hold, and which of their windows to copy.
//!
//! Catching up and repair are one mechanism. Each replica lists its windows five times a second. A replica that has
//! just started copies every window on the first list of each caught-up sibling. Beyond that it copies a window only
//! if a sibling's has settled, has stopped changing and is still the better one.
//!
//! Those first lists are minutes of windows, and the link may be slow. So a replica has caught up as soon as no window
//! rests on one replica alone: each that it still lacks is at rest, and alike, on both siblings. Losing any one replica
//! then loses nothing, and restarting them in turn is safe. It copies the rest meanwhile, and until then sends whoever
//! asks for one to its siblings.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName};
use floodwall_wire::query::{Backing, Edition, Status};
use floodwall_wire::replica::{Beat, CopyStanding};
use rangemap::RangeSet;

use crate::Now;
use crate::streams::SILENCE;
use crate::window::Window;
use crate::windows::Windows;

/// How long a starting replica that hears one sibling waits for the other, which may hold its windows.
const START_WAIT: Duration = Duration::from_secs(2);
/// How long a sibling may send no copy before those that it owes are asked for again.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A sibling that is short of processor time may not be heard for this long.
const SLOWEST_BEAT: Duration = Duration::from_secs(10);
/// One that has sent no beat for this long judges nothing in time.
const STALLED: Duration = Duration::from_secs(1);
/// What a sibling says of the collectors' deltas is at most this old.
const WORD_LAGS_BY: Duration = Duration::from_secs(3);
/// The most copies on their way from one sibling: enough to keep a link between sites busy.
const MAX_FETCHES: usize = 8;

struct Sibling {
    heard_at: Instant,
    caught_up: bool,
    started: Epoch,
    remembers_from: Epoch,
    silent: Vec<NodeName>,
    is_late: bool,
    unreached: Vec<NodeName>,
    /// Its connection has ended since.
    is_down: bool,
    windows: BTreeMap<Epoch, Option<CopyStanding>>,
    replicated: RangeSet<Epoch>,
    editions: BTreeMap<Epoch, [Edition; 2]>,
    owed_from: BTreeMap<NodeName, Epoch>,
}

/// What this replica lacks itself, and so cannot hold against a sibling.
pub(crate) struct Handicap<'a> {
    pub(crate) silent: &'a [NodeName],
    pub(crate) unreached: &'a [NodeName],
    /// For how long messages wait in its inbox.
    pub(crate) lag: Duration,
}

pub(crate) struct Siblings {
    /// `None` for a sibling that has not been heard since this replica started.
    members: BTreeMap<NodeName, Option<Sibling>>,
    started: Instant,
    caught_up: bool,
    /// The windows of the siblings' first lists that are still to be copied.
    uncopied: BTreeSet<Epoch>,
    /// The oldest window that both siblings have remembered, while this replica heard them.
    remember_from: Epoch,
    /// Windows that a sibling has known to be complete nowhere, since this replica's last life ended.
    never_complete: RangeSet<Epoch>,
    /// Whom each copy is awaited from, and since when.
    fetching: BTreeMap<Epoch, (NodeName, Instant)>,
    /// The standings that have been copied, so that a copy which did not help is not fetched for ever.
    tried: BTreeMap<Epoch, CopyStanding>,
}

impl Siblings {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            members: BTreeMap::new(),
            started: now,
            caught_up: false,
            uncopied: BTreeSet::new(),
            remember_from: Epoch::MAX,
            never_complete: RangeSet::new(),
            fetching: BTreeMap::new(),
            tried: BTreeMap::new(),
        }
    }

    pub(crate) fn set_members(&mut self, names: impl Iterator<Item = NodeName>) {
        self.members = names.map(|name| (name.clone(), self.members.remove(&name).flatten())).collect();
    }

    pub(crate) fn names(&self) -> impl Iterator<Item = &NodeName> {
        self.members.keys()
    }

    pub(crate) fn is_member(&self, name: &NodeName) -> bool {
        self.members.contains_key(name)
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    pub(crate) fn uncopied(&self) -> &BTreeSet<Epoch> {
        &self.uncopied
    }

    /// When any sibling was last heard.
    pub(crate) fn heard_at(&self) -> Option<Instant> {
        self.members.values().flatten().map(|sibling| sibling.heard_at).max()
    }

    pub(crate) fn all_have_been_heard(&self) -> bool {
        self.members.values().all(Option::is_some)
    }

    fn live(&self, now: Instant) -> impl Iterator<Item = (&NodeName, &Sibling)> {
        self.members
            .iter()
            .filter_map(|(name, sibling)| Some((name, sibling.as_ref()?)))
            .filter(move |(_, sibling)| now - sibling.heard_at < SILENCE)
    }

    /// Whether rows can be left to a sibling: it runs, and has every collector and controller that this replica has.
    pub(crate) fn can_act(&self, name: &NodeName, own: &Handicap<'_>, now: Instant) -> bool {
        self.members.get(name).and_then(Option::as_ref).is_some_and(|sibling| {
            let hears = sibling.is_late || sibling.silent.iter().all(|it| own.silent.contains(it));
            let reaches = sibling.unreached.iter().all(|it| own.unreached.contains(it));
            let runs = !sibling.is_down && now - sibling.heard_at < SLOWEST_BEAT.min(STALLED + own.lag);
            hears && reaches && runs
        })
    }

    pub(crate) fn count_live(&self, now: Instant) -> usize {
        self.live(now).count()
    }

    /// The last by name of those that have caught up and still run, if perhaps slowly.
    pub(crate) fn last_serving(&self, now: Instant) -> Option<&NodeName> {
        let serves = |sibling: &Sibling| sibling.caught_up && now - sibling.heard_at < SLOWEST_BEAT;
        self.members.iter().rfind(|(_, sibling)| sibling.as_ref().is_some_and(serves)).map(|(name, _)| name)
    }

    /// Whether a collector's silence is its own: some sibling is heard, and none hears the collector.
    pub(crate) fn confirm_silence(&self, collector: &NodeName, now: Instant) -> bool {
        self.count_live(now) > 0 && self.live(now).all(|(_, sibling)| sibling.silent.contains(collector))
    }

    /// See [`Beat::owed_from`].
    pub(crate) fn owed_from(&self, now: Instant) -> impl Iterator<Item = (&NodeName, &Epoch)> {
        self.live(now).flat_map(|(_, sibling)| &sibling.owed_from)
    }

    pub(crate) fn any_holds(&self, epoch: Epoch, now: Instant) -> bool {
        self.live(now).any(|(_, sibling)| sibling.windows.contains_key(&epoch))
    }

    /// What the siblings have said of a window that has no ledger here.
    pub(crate) fn backing(&self, epoch: Epoch) -> (Backing, Edition) {
        let knowing = self.members.values().flatten().find(|sibling| sibling.replicated.contains(&epoch));
        let backed = |sibling: &Sibling| sibling.editions.get(&epoch).map_or(0, |[_, backed]| *backed);
        knowing.map(|sibling| (Backing::Confirmed, backed(sibling))).unwrap_or_default()
    }

    /// Whether a complete window may give its edition up for another. No sibling can then take its own to be the replicated one:
    /// the other is that already, or all three differ and its own is the least.
    pub(crate) fn is_outvoted(&self, epoch: Epoch, window: &Window, by: Edition) -> bool {
        let is_greater =
            |theirs: CopyStanding| theirs.edition != window.edition && theirs > window.standing();
        let standing = |sibling: &Option<Sibling>| *sibling.as_ref()?.windows.get(&epoch)?;
        match window.backing {
            Backing::Unknown => {
                self.members.values().all(|sibling| standing(sibling).is_some_and(is_greater))
            }
            _ => window.backed == by && by != window.edition,
        }
    }

    pub(crate) fn handle_beat(&mut self, from: &NodeName, beat: Beat, windows: &mut Windows, now: Now) {
        let held: BTreeMap<_, _> = beat.windows.into_iter().collect();
        let has_listed = matches!(self.members.get(from), Some(Some(sibling)) if sibling.caught_up);
        if beat.caught_up && !has_listed && !self.caught_up {
            if let Some(oldest) = held.keys().next() {
                windows.reach_back_to(*oldest);
            }
            self.uncopied.extend(held.keys().filter(|epoch| !self.tried.contains_key(epoch)));
        }
        for (epoch, window) in &mut windows.ledgers {
            let [theirs, backed] = beat.editions.get(epoch).copied().unwrap_or_default();
            if beat.replicated.contains(epoch) {
                window.back((Backing::Confirmed, backed));
            } else if window.status == Status::Complete
                && beat.complete.contains(epoch)
                && theirs == window.edition
            {
                window.back((Backing::Replicated, theirs));
            }
        }
        if now.instant - self.started >= WORD_LAGS_BY {
            self.never_complete.extend(beat.never_complete);
            self.never_complete.remove(Epoch::MIN..windows.horizon());
        }
        let Beat { caught_up, started, remembers_from, silent, is_late, replicated, editions, .. } = beat;
        let sibling = Sibling {
            heard_at: now.instant,
            caught_up,
            started,
            remembers_from,
            silent,
            is_late,
            unreached: beat.unreached,
            is_down: false,
            windows: held,
            replicated,
            editions,
            owed_from: beat.owed_from,
        };
        self.members.insert(from.clone(), Some(sibling));
        let each =
            self.members.values().map(|sibling| sibling.as_ref().map_or(Epoch::MAX, |it| it.remembers_from));
        self.remember_from = self.remember_from.min(each.max().unwrap_or(Epoch::MAX));
    }

    /// A window that has been called complete is known to two replicas as replicated. So whoever has heard both
    /// others, and they remember it, knows that too.
    pub(crate) fn remember_from(&self) -> Epoch {
        self.remember_from
    }

    /// Whether a sibling has run since this second, or has learned of it from those that have.
    pub(crate) fn any_remembers(&self, epoch: Epoch) -> bool {
        self.members.values().flatten().any(|sibling| sibling.remembers_from <= epoch)
    }

    /// The second in which the first of the live ones started.
    pub(crate) fn first_start(&self, now: Instant) -> Epoch {
        self.live(now).map(|(_, sibling)| sibling.started).min().unwrap_or(Epoch::MAX)
    }

    /// When both had last listed a window with this standing, if they remembered it then.
    pub(crate) fn alike_at(&self, epoch: Epoch, standing: CopyStanding) -> Option<Instant> {
        let is_alike =
            |it: &&Sibling| it.remembers_from <= epoch && it.windows.get(&epoch) == Some(&Some(standing));
        self.members.values().map(|sibling| Some(sibling.as_ref().filter(is_alike)?.heard_at)).min()?
    }

    pub(crate) fn know_never_complete(&self, epoch: Epoch) -> bool {
        self.never_complete.contains(&epoch)
    }

    pub(crate) fn handle_down(&mut self, name: &NodeName) {
        self.fetching.retain(|_, (source, _)| source != name);
        self.members.get_mut(name).into_iter().flatten().for_each(|sibling| sibling.is_down = true);
    }

    pub(crate) fn was_asked(&self, from: &NodeName, epoch: Epoch) -> bool {
        self.fetching.get(&epoch).is_some_and(|(source, _)| source == from)
    }

    /// A sibling does not have a window that it had listed.
    pub(crate) fn handle_refusal(&mut self, from: &NodeName, epoch: Epoch) {
        self.fetching.remove(&epoch);
        if let Some(Some(sibling)) = self.members.get_mut(from) {
            sibling.windows.remove(&epoch);
        }
    }

    pub(crate) fn handle_copy(&mut self, from: &NodeName, epoch: Epoch, now: Instant) {
        self.fetching.remove(&epoch);
        self.uncopied.remove(&epoch);
        for (_, since) in self.fetching.values_mut().filter(|(source, _)| source == from) {
            *since = now;
        }
        if let Some(Some(sibling)) = self.members.get(from)
            && let Some(Some(standing)) = sibling.windows.get(&epoch)
        {
            self.tried.insert(epoch, *standing);
        }
    }

    /// The windows to ask for now, and whom to ask. Besides the uncopied ones, a replica that has caught up wants the
    /// better ones.
    pub(crate) fn poll_fetches(&mut self, windows: &Windows, now: Now) -> Vec<(NodeName, Epoch)> {
        self.advance(now.instant);
        self.fetching.retain(|_, (_, since)| now.instant - *since < FETCH_TIMEOUT);
        self.tried = self.tried.split_off(&windows.horizon());
        let better = self.better_elsewhere(windows, now).filter(|_| self.caught_up);
        // First those that catching up waits for. Then the newest, which are the ones that clients ask about.
        let turn = |epoch| (self.caught_up || self.is_on_both(epoch, now.instant), Reverse(epoch));
        let wanted: BTreeSet<_> = self.uncopied.iter().copied().chain(better).map(turn).collect();
        let mut fetches = Vec::new();
        for (_, Reverse(epoch)) in wanted {
            if !self.fetching.contains_key(&epoch)
                && let Some(source) = self.free_source(epoch, now.instant)
            {
                self.fetching.insert(epoch, (source.clone(), now.instant));
                fetches.push((source, epoch));
            }
        }
        fetches
    }

    fn advance(&mut self, now: Instant) {
        let live = self.count_live(now);
        if live > 0 {
            let uncopied = std::mem::take(&mut self.uncopied).into_iter();
            self.uncopied = uncopied.filter(|epoch| self.sources(*epoch, now).next().is_some()).collect();
        }
        let heard_enough = live == self.members.len() || (live > 0 && now - self.started >= START_WAIT);
        self.caught_up |= heard_enough && self.uncopied.iter().all(|epoch| self.is_on_both(*epoch, now));
    }

    /// The siblings from which a window can be copied, with how much of it each has.
    fn sources(&self, epoch: Epoch, now: Instant) -> impl Iterator<Item = (Option<CopyStanding>, &NodeName)> {
        self.live(now)
            .filter(|(_, sibling)| sibling.caught_up)
            .filter_map(move |(name, sibling)| Some((*sibling.windows.get(&epoch)?, name)))
    }

    fn is_on_both(&self, epoch: Epoch, now: Instant) -> bool {
        let mut standings = self.sources(epoch, now).map(|(standing, _)| standing);
        standings.next().is_some_and(|first| first.is_some() && standings.next() == Some(first))
    }

    /// Of the siblings with the best copy, the one that owes the fewest, unless that is too many.
    fn free_source(&self, epoch: Epoch, now: Instant) -> Option<NodeName> {
        let owed = |name| self.fetching.values().filter(|(source, _)| source == name).count();
        let sources = self.sources(epoch, now).map(|(standing, name)| (standing, Reverse(owed(name)), name));
        sources.max().filter(|(_, Reverse(owed), _)| *owed < MAX_FETCHES).map(|(.., name)| name.clone())
    }

    fn better_elsewhere(&self, windows: &Windows, now: Now) -> impl Iterator<Item = Epoch> {
        // Only those that `free_source` may choose: a copy from any other would never be good enough.
        let sources = self.live(now.instant).filter(|(_, sibling)| sibling.caught_up);
        let standings = sources.flat_map(|(_, sibling)| &sibling.windows);
        standings.filter_map(move |(epoch, theirs)| {
            let (ours, theirs) = (windows.ledgers.get(epoch), theirs.filter(|theirs| theirs.settled)?);
            let better = Some(theirs) > ours.map(Window::standing).max(self.tried.get(epoch).copied());
            let must_stay = ours.is_some_and(|ours| {
                ours.status == Status::Complete
                    && ours.edition != theirs.edition
                    && !self.is_outvoted(*epoch, ours, theirs.edition)
            });
            (better && !must_stay && windows.has_room_for(*epoch, now)).then_some(*epoch)
        })
    }
}

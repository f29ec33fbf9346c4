//! What the other replicas of the shard hold, and which of their windows to copy.
//!
//! Catching up and repair are one mechanism. Each replica lists its windows five times a second. A replica
//! that has just started copies every window on the first list that a caught-up sibling sends. From then on
//! it copies a window only if a sibling's has stopped changing and is still the better one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName};
use floodwall_wire::query::{Backing, Status};
use floodwall_wire::replica::{Beat, Standing};
use rangemap::RangeSet;

use crate::Now;
use crate::streams::SILENCE;
use crate::windows::Windows;

/// How long a starting replica that hears one sibling waits for the other, which may hold its windows.
const START_WAIT: Duration = Duration::from_secs(2);
/// How long a copy may take before it is asked for again.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The most copies on their way at once.
const MAX_FETCHES: usize = 4;

enum Progress {
    /// No caught-up sibling has been heard yet.
    Listening {
        since: Instant,
    },
    /// The windows still to be copied.
    Copying(BTreeSet<Epoch>),
    CaughtUp,
}

struct Sibling {
    heard_at: Instant,
    caught_up: bool,
    silent: Vec<NodeName>,
    windows: BTreeMap<Epoch, Option<Standing>>,
    seconded: RangeSet<Epoch>,
}

pub(crate) struct Siblings {
    /// `None` for a sibling that has not been heard since this replica started.
    members: BTreeMap<NodeName, Option<Sibling>>,
    progress: Progress,
    fetching: BTreeMap<Epoch, (NodeName, Instant)>,
    /// The standings that have been copied, so that a copy which did not help is not fetched for ever.
    tried: BTreeMap<Epoch, Standing>,
}

impl Siblings {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            members: BTreeMap::new(),
            progress: Progress::Listening { since: now },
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
        matches!(self.progress, Progress::CaughtUp)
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

    pub(crate) fn count_live(&self, now: Instant) -> usize {
        self.live(now).count()
    }

    /// Whether a collector's silence is its own: some sibling is heard, and none hears the collector.
    pub(crate) fn confirm_silence(&self, collector: &NodeName, now: Instant) -> bool {
        self.count_live(now) > 0 && self.live(now).all(|(_, sibling)| sibling.silent.contains(collector))
    }

    pub(crate) fn any_holds(&self, epoch: Epoch, now: Instant) -> bool {
        self.live(now).any(|(_, sibling)| sibling.windows.contains_key(&epoch))
    }

    /// What the siblings have said of a window that has no ledger here.
    pub(crate) fn backing(&self, epoch: Epoch) -> Backing {
        let seconded = self.members.values().flatten().any(|sibling| sibling.seconded.contains(&epoch));
        if seconded { Backing::Confirmed } else { Backing::Unknown }
    }

    pub(crate) fn handle_beat(&mut self, from: &NodeName, beat: Beat, windows: &mut Windows, now: Now) {
        let held: BTreeMap<_, _> = beat.windows.into_iter().collect();
        if beat.caught_up && matches!(self.progress, Progress::Listening { .. }) {
            if let Some(oldest) = held.keys().next() {
                windows.reach_back_to(*oldest);
            }
            self.progress = Progress::Copying(held.keys().copied().collect());
        }
        for (epoch, window) in &mut windows.ledgers {
            if beat.seconded.contains(epoch) {
                window.back(Backing::Confirmed);
            } else if window.status == Status::Complete && beat.complete.contains(epoch) {
                window.back(Backing::Seconded);
            }
        }
        let Beat { caught_up, silent, seconded, .. } = beat;
        let sibling = Sibling { heard_at: now.instant, caught_up, silent, windows: held, seconded };
        self.members.insert(from.clone(), Some(sibling));
    }

    pub(crate) fn handle_down(&mut self, name: &NodeName) {
        self.fetching.retain(|_, (source, _)| source != name);
    }

    /// Notes the answer to a fetch. Returns false if it was not asked for.
    pub(crate) fn handle_copy(&mut self, from: &NodeName, epoch: Epoch) -> bool {
        if self.fetching.get(&epoch).is_none_or(|(source, _)| source != from) {
            return false;
        }
        self.fetching.remove(&epoch);
        if let Progress::Copying(wanted) = &mut self.progress {
            wanted.remove(&epoch);
        }
        if let Some(Some(sibling)) = self.members.get(from)
            && let Some(Some(standing)) = sibling.windows.get(&epoch)
        {
            self.tried.insert(epoch, *standing);
        }
        true
    }

    /// The windows to ask for now, and whom to ask. A replica that is catching up wants them all, and one that has
    /// caught up wants the better ones, or with `only_complete` those of them that are complete.
    pub(crate) fn poll_fetches(
        &mut self,
        windows: &Windows,
        only_complete: bool,
        now: Now,
    ) -> Vec<(NodeName, Epoch)> {
        self.advance(now.instant);
        self.fetching.retain(|_, (_, asked_at)| now.instant - *asked_at < FETCH_TIMEOUT);
        self.tried = self.tried.split_off(&windows.horizon());
        let wanted: BTreeSet<Epoch> = match &self.progress {
            Progress::Listening { .. } => return Vec::new(),
            Progress::Copying(wanted) => wanted.clone(),
            Progress::CaughtUp => self.better_elsewhere(windows, only_complete, now).collect(),
        };
        // Newest first: those are the ones that deltas are still arriving for.
        let fetches: Vec<_> = wanted
            .into_iter()
            .rev()
            .filter(|epoch| !self.fetching.contains_key(epoch))
            .filter_map(|epoch| Some((self.best_source(epoch, now.instant)?.clone(), epoch)))
            .take(MAX_FETCHES.saturating_sub(self.fetching.len()))
            .collect();
        self.fetching.extend(fetches.iter().map(|(source, epoch)| (*epoch, (source.clone(), now.instant))));
        fetches
    }

    fn advance(&mut self, now: Instant) {
        let live = self.count_live(now);
        let done = match &self.progress {
            // Those that are heard have all just started too, so there is nothing to copy.
            Progress::Listening { since } => {
                live == self.members.len() || (live > 0 && now - *since >= START_WAIT)
            }
            Progress::Copying(wanted) => {
                live > 0 && wanted.iter().all(|epoch| self.best_source(*epoch, now).is_none())
            }
            Progress::CaughtUp => false,
        };
        if done {
            self.progress = Progress::CaughtUp;
        }
    }

    fn best_source(&self, epoch: Epoch, now: Instant) -> Option<&NodeName> {
        self.live(now)
            .filter(|(_, sibling)| sibling.caught_up)
            .filter_map(|(name, sibling)| Some((sibling.windows.get(&epoch)?, name)))
            .max()
            .map(|(_, name)| name)
    }

    fn better_elsewhere(
        &self,
        windows: &Windows,
        only_complete: bool,
        now: Now,
    ) -> impl Iterator<Item = Epoch> {
        // Only those that `best_source` may choose: a copy from any other would never be good enough.
        let sources = self.live(now.instant).filter(|(_, sibling)| sibling.caught_up);
        let standings = sources.flat_map(|(_, sibling)| &sibling.windows);
        standings.filter_map(move |(epoch, theirs)| {
            let ours = windows.ledgers.get(epoch).map(|window| window.standing());
            let better = *theirs > ours.max(self.tried.get(epoch).copied());
            let is_safe = !only_complete || theirs.is_some_and(|theirs| theirs.complete);
            (better && is_safe && windows.has_room_for(*epoch, now)).then_some(*epoch)
        })
    }
}

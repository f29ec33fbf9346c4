//! The recent windows of one shard: their counts, their ledgers, and how long they stay.
//!
//! Counts live in two places. `live` has each delta that reached this replica at most once, and detection runs on
//! it. `apart` has the windows whose counts are not that: those taken from a sibling, and those in which
//! detection has seen a stray. So no copy can ever make detection see a record twice, nor a stray be added up.

mod copies;

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_detect::Traffic;
use floodwall_model::{Count, Epoch, Instant, Plans, Time};
use floodwall_sketch::{Block, Frozen, Snapshot, Summary};
use floodwall_wire::delta::{Close, Delta};
use floodwall_wire::dual::Folded;
use floodwall_wire::query::Status;
use floodwall_wire::replica::Contribution;
use floodwall_wire::routing::Routing;

use crate::dual::Salvaged;
use crate::routes::Routes;
use crate::streams::{CollectorId, StreamId};
use crate::window::{Counts, Window};
use crate::{Now, minute_of};

/// How long a window stays after its end.
const KEEP: Duration = Duration::from_secs(125);
/// How long it stays after its last change, which is how a slow exporter's windows outlive `KEEP`.
const KEEP_AFTER_CHANGE: Duration = Duration::from_secs(60);
/// The longest that a window stays, even if it is still open. Cisco's default active timeout is 30 minutes.
const KEEP_AT_MOST: Duration = Duration::from_secs(35 * 60);
/// How far ahead of this replica's time a block may be.
const AHEAD_SECONDS: Epoch = 10;

/// What became of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Merged {
    /// `revises` if it is the first to come after its window was complete.
    Counted {
        entries: usize,
        revises: bool,
    },
    /// It is in a complete window that was copied.
    Needless,
    TooOld,
    Refused,
}

/// Where a block came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub(crate) stream: StreamId,
    /// Its delta's. `None` for a parcel's block, which a replica that has the delta need not have counted.
    pub(crate) sequence: Option<u64>,
    pub(crate) read_at: Time,
    /// The sources that are summed in it, unless it is a parcel's.
    pub(crate) folded: Option<&'a Folded>,
}

impl<'a> Origin<'a> {
    pub(crate) fn of(collector: CollectorId, delta: &'a Delta) -> Self {
        Self {
            stream: (collector, delta.incarnation),
            sequence: Some(delta.sequence),
            read_at: delta.read_at,
            folded: delta.exports.folded.as_ref(),
        }
    }
}

pub(crate) struct Windows {
    pub(crate) live: Traffic,
    apart: Traffic,
    routes: Routes,
    pub(crate) ledgers: BTreeMap<Epoch, Window>,
    /// Windows before this minute are gone, and are not made again.
    horizon: Epoch,
}

impl Windows {
    pub(crate) fn new(plans: &Plans, now: Now) -> Self {
        Self {
            live: Traffic::new(plans.clone()),
            apart: Traffic::new(plans.clone()),
            routes: Routes::new(plans),
            ledgers: BTreeMap::new(),
            horizon: minute_of(now.time.epoch() - KEEP.as_secs() as Epoch),
        }
    }

    /// Empties the windows that turn out to hold strays. Counts are sums, so all must go. Such a window falls
    /// short of its closes, and is partial.
    pub(crate) fn set_plans(&mut self, plans: &Plans, now: Instant) {
        self.live.set_plans(plans.clone());
        self.apart.set_plans(plans.clone());
        self.routes.learn(plans);
        for (epoch, window) in self.ledgers.iter_mut().filter(|(_, window)| window.status != Status::Complete)
        {
            if !window.contributions.values().any(|held| has_strays(&self.routes, *epoch, held)) {
                continue;
            }
            for held in window.contributions.values_mut() {
                held.strayed |= has_strays(&self.routes, *epoch, held);
                (held.merged, held.plans) = (Count::ZERO, None);
            }
            replace(&mut self.apart, *epoch, window, Frozen::new(&Summary::default()));
            (window.counts, window.total) = (Counts::Apart, Count::ZERO);
            window.touch(now);
        }
    }

    pub(crate) fn is_stray(&self, epoch: Epoch, plan: u64) -> bool {
        self.routes.is_stray(epoch, plan)
    }

    pub(crate) fn routing(&self, epoch: Epoch) -> Routing {
        let plans = self.ledgers.get(&epoch).and_then(Window::plans);
        plans.map(|plans| Routing::of_window(epoch, self.routes.versions(plans))).unwrap_or_default()
    }

    pub(crate) fn horizon(&self) -> Epoch {
        self.horizon
    }

    /// Makes room for the older windows that a sibling still holds open. Only for a replica that has not
    /// forgotten any yet.
    pub(crate) fn reach_back_to(&mut self, epoch: Epoch) {
        self.horizon = self.horizon.min(minute_of(epoch));
    }

    /// Whether this replica holds the window or could.
    pub(crate) fn has_room_for(&self, epoch: Epoch, now: Now) -> bool {
        let oldest = self.horizon.max(now.time.epoch() - KEEP_AT_MOST.as_secs() as Epoch);
        (oldest..=now.time.epoch() + AHEAD_SECONDS).contains(&epoch) || self.ledgers.contains_key(&epoch)
    }

    /// Makes the window exist, if there is room for it.
    pub(crate) fn open(&mut self, epoch: Epoch, now: Now) -> bool {
        let room = self.has_room_for(epoch, now);
        if room {
            let ends_at = now.instant_of(Time::start_of(epoch + 1));
            self.ledgers.entry(epoch).or_insert_with(|| Window::new(ends_at, now.instant));
        }
        room
    }

    /// Merges a block into what detection sees and, unless it is a stray or there already, into the counts.
    pub(crate) fn merge(&mut self, origin: Origin, block: &Block, now: Now) -> Merged {
        if !self.open(block.epoch, now) {
            return if block.epoch < now.time.epoch() { Merged::TooOld } else { Merged::Refused };
        }
        let window = self.ledgers.get_mut(&block.epoch).expect("opened above");
        // A replica that fell behind would otherwise do all that it missed, on top of the present.
        if window.copied_whole && origin.sequence.is_some_and(|at| window.has_copied(origin.stream, at)) {
            return Merged::Needless;
        }
        let stray = self.routes.is_stray(block.epoch, block.plan);
        if stray {
            set_apart(&mut self.live, &mut self.apart, block.epoch, window);
        }
        let Ok(entries) = self.live.merge(block, origin.stream.0, origin.read_at) else {
            return Merged::Refused;
        };
        let revised_before = window.revised;
        count(window, &mut self.apart, origin, block, stray, now.instant);
        Merged::Counted { entries, revises: window.revised && !revised_before }
    }

    /// Adds to what detection sees, and to no count.
    pub(crate) fn show(&mut self, salvaged: &Salvaged, now: Now) {
        for (epoch, entries) in &salvaged.seconds {
            if self.open(*epoch, now) {
                self.live.add_uncounted(*epoch, entries, salvaged.collector, salvaged.read_at);
            }
        }
    }

    /// The same for a block that another shard counts.
    pub(crate) fn show_echo(&mut self, origin: Origin, block: &Block, now: Now) {
        let mut entries = Vec::new();
        if block.decode(|entry| entries.push(entry)).is_ok() && self.open(block.epoch, now) {
            self.live.add_uncounted(block.epoch, &entries, origin.stream.0, origin.read_at);
        }
    }

    /// The ledger's entry for a stream, to note what became of a parcel. `None` for a copied window.
    pub(crate) fn contribution(
        &mut self,
        stream: StreamId,
        epoch: Epoch,
        now: Now,
    ) -> Option<&mut Contribution> {
        self.open(epoch, now);
        let window =
            self.ledgers.get_mut(&epoch).filter(|window| !matches!(window.counts, Counts::Copied(_)))?;
        window.touch(now.instant);
        Some(window.contributions.entry(stream).or_default())
    }

    pub(crate) fn close(&mut self, stream: StreamId, sequence: u64, close: Close, now: Now) {
        if self.open(close.epoch, now) {
            let window = self.ledgers.get_mut(&close.epoch).expect("opened above");
            window.add_close(stream, sequence, close, now.instant);
        }
    }

    fn is_apart(&self, epoch: Epoch) -> bool {
        self.ledgers.get(&epoch).is_some_and(|window| !matches!(window.counts, Counts::Live))
    }

    pub(crate) fn snapshot(&mut self, epoch: Epoch) -> Snapshot {
        if self.is_apart(epoch) { &mut self.apart } else { &mut self.live }.snapshot(epoch)
    }

    pub(crate) fn total(&self, epoch: Epoch) -> Count {
        if self.is_apart(epoch) { &self.apart } else { &self.live }.total(epoch)
    }

    /// Lets the counts of a window that has left `open` be compacted.
    pub(crate) fn settle(&mut self, epoch: Epoch) {
        self.live.settle(epoch);
        self.apart.settle(epoch);
    }

    /// Returns the snapshots whose summaries windows are waiting for.
    pub(crate) fn compact(&mut self, now: Time) -> impl Iterator<Item = Snapshot> + use<> {
        self.live.tidy(now).into_iter().chain(self.apart.tidy(now))
    }

    /// Forgets the oldest minutes. They go whole, so that a minute is never rendered from a part of itself.
    pub(crate) fn forget_old(&mut self, now: Now) {
        let expired = |window: &Window| {
            let age = now.instant - window.ends_at;
            let at_rest = !window.is_pending() && now.instant - window.changed_at >= KEEP_AFTER_CHANGE;
            age >= KEEP_AT_MOST || (age >= KEEP && at_rest)
        };
        while let Some((&oldest, _)) = self.ledgers.first_key_value() {
            let next_minute = minute_of(oldest) + 60;
            if !self.ledgers.range(..next_minute).all(|(_, window)| expired(window)) {
                break;
            }
            self.horizon = next_minute;
            self.ledgers = self.ledgers.split_off(&next_minute);
            self.live.forget_before(next_minute);
            self.apart.forget_before(next_minute);
        }
    }
}

fn has_strays(routes: &Routes, epoch: Epoch, contribution: &Contribution) -> bool {
    contribution
        .plans
        .is_some_and(|(lowest, highest)| routes.is_stray(epoch, lowest) || routes.is_stray(epoch, highest))
}

/// Puts a summary that this replica has made in a window's place.
fn replace(traffic: &mut Traffic, epoch: Epoch, window: &Window, summary: Frozen) {
    traffic.restore(epoch, summary);
    if window.status != Status::Open {
        traffic.settle(epoch);
    }
}

/// Lets a window's counts differ from what detection sees from now on.
fn set_apart(live: &mut Traffic, apart: &mut Traffic, epoch: Epoch, window: &mut Window) {
    if matches!(window.counts, Counts::Live) {
        replace(apart, epoch, window, live.snapshot(epoch).frozen().clone());
        window.counts = Counts::Apart;
    }
}

/// Enters a block in a window's ledger, and in its counts if those are apart.
fn count(window: &mut Window, apart: &mut Traffic, origin: Origin, block: &Block, stray: bool, now: Instant) {
    let Origin { stream, sequence, read_at, folded } = origin;
    // A sibling may have counted another collector's copy. The window then falls short, and is copied again.
    let is_in_copy = matches!(window.counts, Counts::Copied(_))
        && sequence.is_none_or(|sequence| {
            window.has_copied(stream, sequence)
                || folded.is_some_and(|folded| {
                    folded.sources.iter().any(|source| window.has_other_copy(*source, stream.0))
                })
        });
    if is_in_copy {
        return;
    }
    if stray {
        window.add_stray(stream, block, now);
    } else if matches!(window.counts, Counts::Live) || apart.merge(block, stream.0, read_at).is_ok() {
        window.add_block(stream, block, now);
    }
}

//! The recent windows of one shard: their counts, their ledgers, and how long they stay.
//!
//! Counts live in two places. `live` has every delta that reached this replica, once, and detection runs on
//! it. `copies` has the windows taken from a sibling, plus the later deltas that the copy did not include.
//! Keeping them apart means that no copy can ever make detection see a record twice.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use floodwall_detect::Traffic;
use floodwall_model::{Count, Epoch, Instant, Plans, Time};
use floodwall_sketch::{Block, Summary};
use floodwall_wire::delta::{Close, Delta};
use floodwall_wire::query::Status;
use floodwall_wire::replica::{Contribution, StreamCopy, WindowCopy};

use crate::streams::{CollectorId, StreamId, Streams};
use crate::window::Window;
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
    TooOld,
    Refused,
}

pub(crate) struct Windows {
    pub(crate) live: Traffic,
    copies: Traffic,
    pub(crate) ledgers: BTreeMap<Epoch, Window>,
    /// Windows before this minute are gone, and are not made again.
    horizon: Epoch,
}

impl Windows {
    pub(crate) fn new(plans: &Plans, now: Now) -> Self {
        Self {
            live: Traffic::new(plans.clone()),
            copies: Traffic::new(plans.clone()),
            ledgers: BTreeMap::new(),
            horizon: minute_of(now.time.epoch() - KEEP.as_secs() as Epoch),
        }
    }

    pub(crate) fn set_plans(&mut self, plans: &Plans) {
        self.live.set_plans(plans.clone());
        self.copies.set_plans(plans.clone());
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

    pub(crate) fn merge(&mut self, collector: CollectorId, delta: &Delta, block: &Block, now: Now) -> Merged {
        self.merge_live(collector, delta.read_at, block, now, |window, copies| {
            count(window, copies, collector, delta, block, now.instant)
        })
    }

    /// Merges a block of a parcel. A window copied from a sibling does not take it, since the sibling may have
    /// counted another collector's copy. That window falls short of its close, and is copied again.
    pub(crate) fn merge_parcel(
        &mut self,
        stream: StreamId,
        read_at: Time,
        block: &Block,
        now: Now,
    ) -> Merged {
        self.merge_live(stream.0, read_at, block, now, |window, _| {
            if window.copied.is_none() {
                window.add_block(stream, block, now.instant);
            }
        })
    }

    /// The ledger's entry for a stream, to note what became of a parcel. `None` for a copied window.
    pub(crate) fn contribution(
        &mut self,
        stream: StreamId,
        epoch: Epoch,
        now: Now,
    ) -> Option<&mut Contribution> {
        self.open(epoch, now);
        let window = self.ledgers.get_mut(&epoch).filter(|window| window.copied.is_none())?;
        window.touch(now.instant);
        Some(window.contributions.entry(stream).or_default())
    }

    fn merge_live(
        &mut self,
        collector: CollectorId,
        read_at: Time,
        block: &Block,
        now: Now,
        enter: impl FnOnce(&mut Window, &mut Traffic),
    ) -> Merged {
        if !self.open(block.epoch, now) {
            return if block.epoch < now.time.epoch() { Merged::TooOld } else { Merged::Refused };
        }
        let Ok(entries) = self.live.merge(block, collector, read_at) else { return Merged::Refused };
        let window = self.ledgers.get_mut(&block.epoch).expect("opened above");
        let revised_before = window.revised;
        window.detected += block.total;
        enter(window, &mut self.copies);
        Merged::Counted { entries, revises: window.revised && !revised_before }
    }

    pub(crate) fn close(&mut self, stream: StreamId, sequence: u64, close: Close, now: Now) {
        if self.open(close.epoch, now) {
            let window = self.ledgers.get_mut(&close.epoch).expect("opened above");
            window.add_close(stream, sequence, close, now.instant);
        }
    }

    pub(crate) fn summary(&mut self, epoch: Epoch) -> Bytes {
        match self.ledgers.get(&epoch) {
            Some(window) if window.copied.is_some() => self.copies.summary(epoch),
            _ => self.live.summary(epoch),
        }
    }

    /// Whether `summary` would cost nothing.
    pub(crate) fn has_summary(&self, epoch: Epoch) -> bool {
        match self.ledgers.get(&epoch) {
            Some(window) if window.copied.is_some() => self.copies.has_summary(epoch),
            _ => self.live.has_summary(epoch),
        }
    }

    pub(crate) fn total(&self, epoch: Epoch) -> Count {
        match self.ledgers.get(&epoch) {
            Some(window) if window.copied.is_some() => self.copies.total(epoch),
            _ => self.live.total(epoch),
        }
    }

    /// Lets the counts of a window that has left `open` be compacted.
    pub(crate) fn settle(&mut self, epoch: Epoch) {
        self.live.settle(epoch);
        self.copies.settle(epoch);
    }

    /// The window with the identities of all the deltas that may be in it.
    pub(crate) fn export(&mut self, epoch: Epoch, streams: &Streams) -> Option<WindowCopy> {
        let window = self.ledgers.get(&epoch)?;
        let copy_stream = |(&stream, contribution): (&StreamId, &_)| {
            let mut included = streams.merged(stream).cloned().unwrap_or_default();
            if let Some(copied) = window.copied.as_ref().and_then(|copied| copied.get(&stream)) {
                included.extend(copied.iter().cloned());
            }
            let collector = streams.name(stream.0).clone();
            StreamCopy {
                collector,
                incarnation: stream.1,
                included,
                contribution: Clone::clone(contribution),
            }
        };
        Some(WindowCopy {
            complete: window.status == Status::Complete,
            revised: window.revised,
            streams: window.contributions.iter().map(copy_stream).collect(),
            summary: self.summary(epoch),
        })
    }

    /// Replaces a window with a sibling's, then adds those of the `recent` deltas that the sibling lacked.
    /// Returns false if the copy was not used.
    pub(crate) fn adopt<'a>(
        &mut self,
        epoch: Epoch,
        copy: WindowCopy,
        recent: impl Iterator<Item = (CollectorId, &'a Delta)>,
        streams: &mut Streams,
        now: Now,
    ) -> bool {
        let total: Count = copy.streams.iter().map(|stream| stream.contribution.merged).sum();
        if !self.open(epoch, now) {
            return false;
        }
        let window = self.ledgers.get_mut(&epoch).expect("opened above");
        let was_complete = window.status == Status::Complete;
        let has_more = total != window.total && window.total.within(total);
        if (was_complete && !(copy.complete && has_more)) || self.copies.restore(epoch, copy.summary).is_err()
        {
            return false;
        }
        let own = std::mem::take(&mut window.contributions);
        let mut copied = BTreeMap::new();
        for stream in copy.streams {
            let id = (streams.id(&stream.collector), stream.incarnation);
            copied.insert(id, stream.included);
            window.contributions.insert(id, stream.contribution);
        }
        window.copied = Some(copied);
        window.total = total;
        window.revised = copy.revised || was_complete;
        if copy.complete {
            (window.status, window.seconded) = (Status::Complete, true);
        }
        if window.status != Status::Open {
            self.live.settle(epoch);
            self.copies.settle(epoch);
        }
        for (stream, (sequence, close)) in own.into_iter().filter_map(|(id, own)| Some((id, own.close?))) {
            window.add_close(stream, sequence, close, now.instant);
        }
        for (collector, delta) in recent {
            for block in delta.blocks.iter().filter(|block| block.epoch == epoch) {
                count(window, &mut self.copies, collector, delta, block, now.instant);
            }
        }
        window.touch(now.instant);
        true
    }

    /// Takes the windows that a step back to `time` makes collectors live through again out of detection's
    /// sight. Their counts go on, but two stretches of innocent traffic in one second would look like a flood.
    pub(crate) fn set_aside_from(&mut self, time: Time) {
        let empty = Summary::default().encode();
        for (epoch, window) in &mut self.ledgers {
            if window.detected == Count::ZERO || (*epoch < time.epoch() - 2 && !window.is_pending()) {
                continue;
            }
            if window.copied.is_none() {
                self.copies.restore(*epoch, self.live.summary(*epoch)).expect("its own summary is sound");
                window.copied = Some(BTreeMap::new());
            }
            self.live.restore(*epoch, empty.clone()).expect("an empty summary is sound");
            window.detected = Count::ZERO;
            if window.status != Status::Open {
                self.live.settle(*epoch);
                self.copies.settle(*epoch);
            }
        }
    }

    /// Empties the windows that may hold what another shard has counted too. Counts are sums, so all must go.
    /// Such a window falls short of its closes, and is partial.
    pub(crate) fn empty_misrouted(&mut self, plans: &Plans, now: Instant) {
        let empty = Summary::default().encode();
        for (epoch, window) in &mut self.ledgers {
            if window.status == Status::Complete
                || !may_hold_misrouted(plans, *epoch, window.contributions.values())
            {
                continue;
            }
            for traffic in [&mut self.live, &mut self.copies] {
                traffic.restore(*epoch, empty.clone()).expect("an empty summary is sound");
                if window.status != Status::Open {
                    traffic.settle(*epoch);
                }
            }
            for contribution in window.contributions.values_mut() {
                (contribution.merged, contribution.plans) = (Count::ZERO, None);
            }
            (window.total, window.detected) = (Count::ZERO, Count::ZERO);
            window.touch(now);
        }
    }

    pub(crate) fn compact(&mut self, now: Time) {
        self.live.tidy(now);
        self.copies.tidy(now);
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
            self.copies.forget_before(next_minute);
        }
    }
}

/// Whether `version` is older than a window's plan, and may have had other shards. Each shard chooses between
/// two collectors' copies by itself, which is sound only if both divide the records alike.
pub(crate) fn may_be_misrouted(plans: &Plans, epoch: Epoch, version: u64) -> bool {
    let due = plans.at(epoch);
    version < due.version && !plans.iter().any(|plan| plan.version == version && plan.shards == due.shards)
}

pub(crate) fn may_hold_misrouted<'a>(
    plans: &Plans,
    epoch: Epoch,
    contributions: impl Iterator<Item = &'a Contribution>,
) -> bool {
    contributions
        .filter_map(|contribution| contribution.plans)
        .any(|(lowest, _)| may_be_misrouted(plans, epoch, lowest))
}

/// Enters a block in a window's ledger and, if the window is a copy, in the copy, unless it is there already.
fn count(
    window: &mut Window,
    copies: &mut Traffic,
    collector: CollectorId,
    delta: &Delta,
    block: &Block,
    now: Instant,
) {
    let stream = (collector, delta.incarnation);
    if window.copied.is_none()
        || (!window.copy_includes(stream, delta.sequence)
            && copies.merge(block, collector, delta.read_at).is_ok())
    {
        window.add_block(stream, block, now);
    }
}

//! This incarnation's stream of deltas to each shard, and the closing of windows in them.
//!
//! A close states the sum of the blocks that its stream has carried for the window, so a replica can tell
//! by itself whether it has them all. A block that follows a close therefore brings a new close with it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_model::{Count, Epoch, Instant, Plans, ShardId, Time};
use floodwall_sketch::Block;
use floodwall_wire::delta::{Close, Delta, Gap, Incarnation, Sighting};
use floodwall_wire::dual::{Exports, Folded, Parcel};

/// The longest that a shard goes without a delta. Its detection waits on every collector's progress.
/// It is a little under the 100 ms that it comes to, so that a tick which is early does not miss it.
const HEARTBEAT: Duration = Duration::from_millis(90);
/// How many closed windows' totals are kept. A block for an older window goes without a new close.
const CLOSED_WINDOWS_KEPT: Epoch = 600;

pub(crate) struct Streams {
    incarnation: Incarnation,
    /// Windows before this one are not closed by this incarnation, or no longer.
    oldest: Epoch,
    first_window: Epoch,
    windows: BTreeMap<Epoch, Window>,
    shards: BTreeMap<ShardId, Stream>,
}

struct Window {
    /// The plan that was in hand when counting began: its version and its number of shards.
    plan: (u64, ShardId),
    totals: BTreeMap<ShardId, Count>,
    /// `None` until it is closed.
    gaps: Option<Vec<Gap>>,
}

/// What waits for a shard's next delta.
#[derive(Default)]
struct Stream {
    sequence: u64,
    sent_at: Option<Instant>,
    blocks: Vec<Block>,
    exports: Exports,
    closes: BTreeSet<Epoch>,
    sightings: Vec<Sighting>,
}

/// How far the collector has got.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub(crate) now: Instant,
    pub(crate) read_at: Time,
    pub(crate) seen_through: Time,
    /// True time steps back just before or after this, so every shard gets a delta, even an empty one.
    pub(crate) is_at_step: bool,
}

impl Streams {
    pub(crate) fn new(incarnation: Incarnation, first_window: Epoch) -> Self {
        Self {
            incarnation,
            oldest: first_window,
            first_window,
            windows: BTreeMap::new(),
            shards: BTreeMap::new(),
        }
    }

    /// Notes that records for a window are now being counted, or ignored, under the plan in hand.
    pub(crate) fn begin(&mut self, epoch: Epoch, plans: &Plans) {
        self.window(epoch, plans);
        for shard in 0..plans.newest().shards {
            self.shards.entry(shard).or_default();
        }
    }

    /// After a long step back in true time, windows must be closed again from `now`, and not from the hour
    /// that the collector had reached.
    pub(crate) fn follow_step_back(&mut self, now: Epoch, first_window: Epoch) {
        self.first_window = first_window;
        if now + 1 < self.oldest {
            self.oldest = now;
            let abandoned = now + CLOSED_WINDOWS_KEPT;
            self.windows.split_off(&abandoned);
            self.shards.values_mut().for_each(|stream| drop(stream.closes.split_off(&abandoned)));
        }
    }

    pub(crate) fn add_block(&mut self, shard: ShardId, block: Block, plans: &Plans) {
        self.account(shard, &block, plans).blocks.push(block);
    }

    /// Every shard gets the parcel, blocks or none: its fingerprints speak for all of its records.
    pub(crate) fn add_parcel(&mut self, parcel: &Parcel, blocks: Vec<(ShardId, Block)>, plans: &Plans) {
        let mut by_shard: BTreeMap<ShardId, Vec<Block>> = BTreeMap::new();
        for (shard, block) in blocks {
            self.account(shard, &block, plans);
            by_shard.entry(shard).or_default().push(block);
        }
        for (shard, stream) in &mut self.shards {
            stream
                .exports
                .parcels
                .push(Parcel { blocks: by_shard.remove(shard).unwrap_or_default(), ..parcel.clone() });
        }
    }

    pub(crate) fn add_folded(&mut self, folded: &Folded) {
        for stream in self.shards.values_mut() {
            let earlier = stream.exports.folded.take();
            stream.exports.folded =
                Some(earlier.map_or_else(|| folded.clone(), |earlier| earlier.join(folded)));
        }
    }

    /// Adds a block to its window's total, and returns the stream that is to carry it.
    fn account(&mut self, shard: ShardId, block: &Block, plans: &Plans) -> &mut Stream {
        let closed = self.window(block.epoch, plans).filter(|_| !block.is_echo()).is_some_and(|window| {
            *window.totals.entry(shard).or_default() += block.total;
            window.gaps.is_some()
        });
        let stream = self.shards.entry(shard).or_default();
        stream.closes.extend(closed.then_some(block.epoch));
        stream
    }

    pub(crate) fn add_sighting(&mut self, shard: ShardId, sighting: Sighting) {
        self.shards.entry(shard).or_default().sightings.push(sighting);
    }

    /// Closes a window on every shard, or closes it again with other gaps.
    pub(crate) fn close(&mut self, epoch: Epoch, gaps: Vec<Gap>, plans: &Plans) {
        let Some(window) = self.window(epoch, plans) else { return };
        window.gaps = Some(gaps);
        for shard in 0..window.plan.1.max(plans.at(epoch).shards) {
            self.shards.entry(shard).or_default().closes.insert(epoch);
        }
    }

    /// A delta for each shard that has something waiting, or is due a heartbeat.
    pub(crate) fn poll_deltas(&mut self, progress: Progress, mut send: impl FnMut(ShardId, Delta)) {
        let mut newest_close = Epoch::MIN;
        for (&shard, stream) in &mut self.shards {
            let empty = stream.blocks.is_empty()
                && stream.exports.parcels.is_empty()
                && stream.closes.is_empty()
                && stream.sightings.is_empty();
            if empty
                && !progress.is_at_step
                && stream.sent_at.is_some_and(|sent_at| progress.now - sent_at < HEARTBEAT)
            {
                continue;
            }
            newest_close = newest_close.max(stream.closes.last().copied().unwrap_or(Epoch::MIN));
            let close = |epoch| {
                let window = &self.windows[&epoch];
                let total = window.totals.get(&shard).copied().unwrap_or_default();
                Close { epoch, plan: window.plan.0, total, gaps: window.gaps.clone().unwrap_or_default() }
            };
            let delta = Delta {
                incarnation: self.incarnation,
                sequence: stream.sequence,
                read_at: progress.read_at,
                first_window: self.first_window,
                seen_through: progress.seen_through,
                blocks: std::mem::take(&mut stream.blocks),
                exports: std::mem::take(&mut stream.exports),
                closes: std::mem::take(&mut stream.closes).into_iter().map(close).collect(),
                sightings: std::mem::take(&mut stream.sightings),
            };
            (stream.sequence, stream.sent_at) = (stream.sequence + 1, Some(progress.now));
            send(shard, delta);
        }
        let oldest = newest_close.saturating_sub(CLOSED_WINDOWS_KEPT);
        if oldest > self.oldest {
            self.oldest = oldest;
            self.windows = self.windows.split_off(&oldest);
        }
    }

    fn window(&mut self, epoch: Epoch, plans: &Plans) -> Option<&mut Window> {
        (epoch >= self.oldest).then(|| {
            self.windows.entry(epoch).or_insert_with(|| {
                let plan = plans.at(epoch);
                Window { plan: (plan.version, plan.shards), totals: BTreeMap::new(), gaps: None }
            })
        })
    }
}

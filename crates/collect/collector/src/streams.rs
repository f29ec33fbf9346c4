//! This incarnation's stream of deltas to each shard, and the closing of windows in them.
//!
//! A close states the sum of the sketches that its stream has carried for the window, so a replica can tell
//! by itself whether it has them all. A sketch that follows a close therefore brings a new close with it.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_exporters::Verdict;
use floodwall_model::{Count, Epoch, Plans, ShardId, Time};
use floodwall_sketch::Sketch;
use floodwall_wire::delta::{Attribution, Close, Delta, Incarnation};
use floodwall_wire::dual::{Exports, Folded, Parcel, Source};
use floodwall_wire::gap::Gap;

use crate::splitting::split;

/// How many closed windows' totals are kept. A sketch for an older window goes without a new close.
const CLOSED_WINDOWS_KEPT: Epoch = 600;

pub(crate) struct Streams {
    incarnation: Incarnation,
    /// Windows before this one are not closed by this incarnation, or no longer.
    oldest: Epoch,
    first_window: Epoch,
    windows: BTreeMap<Epoch, Window>,
    /// The open windows whose gaps have changed since the last delta.
    outlook: Vec<(Epoch, Vec<Gap>)>,
    shards: BTreeMap<ShardId, NextDelta>,
}

struct Window {
    /// The plan that was in hand when counting began: its version and its number of shards.
    plan: (u64, ShardId),
    totals: BTreeMap<ShardId, Count>,
    /// Until it is closed, those that are known so far.
    gaps: Vec<Gap>,
    is_closed: bool,
    /// Its first close had a lasting gap.
    is_never_whole: bool,
    precision_ms: u16,
}

/// What waits for a shard's next delta.
#[derive(Default)]
struct NextDelta {
    sequence: u64,
    sketches: Vec<Sketch>,
    exports: Exports,
    closes: BTreeSet<Epoch>,
    attributions: Vec<Attribution>,
}

/// How far the collector has got. See [`Delta`].
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub(crate) read_at: Time,
    pub(crate) seen_through: Time,
    pub(crate) sketched_through: Epoch,
    pub(crate) closed_through: Epoch,
}

impl Streams {
    pub(crate) fn new(incarnation: Incarnation, first_window: Epoch) -> Self {
        Self {
            incarnation,
            oldest: first_window,
            first_window,
            windows: BTreeMap::new(),
            outlook: Vec::new(),
            shards: BTreeMap::new(),
        }
    }

    /// Begins the deltas that are made in the second `now`.
    pub(crate) fn begin(&mut self, now: Epoch, first_window: Epoch, plans: &Plans) {
        self.first_window = first_window;
        // After a long step back in true time, windows are closed again from here.
        if now + 1 < self.oldest {
            self.oldest = now;
            self.windows.split_off(&(now + CLOSED_WINDOWS_KEPT));
        }
        for shard in 0..plans.newest().shards {
            self.shards.entry(shard).or_default();
        }
        self.window(now, plans);
    }

    /// Takes what is known to be missing from the newest open windows.
    pub(crate) fn set_outlook(&mut self, outlook: Vec<Verdict>) {
        let reasons = |gaps: &[Gap]| gaps.iter().map(|gap| (gap.exporter, gap.reason)).collect::<Vec<_>>();
        for Verdict { epoch, gaps, .. } in outlook {
            if let Some(window) = self.windows.get_mut(&epoch).filter(|window| !window.is_closed)
                && reasons(&window.gaps) != reasons(&gaps)
            {
                window.gaps.clone_from(&gaps);
                self.outlook.push((epoch, gaps));
            }
        }
    }

    pub(crate) fn add_sketch(&mut self, shard: ShardId, sketch: Sketch, plans: &Plans) {
        self.account(shard, &sketch, plans);
        self.shards.entry(shard).or_default().sketches.push(sketch);
    }

    /// Every shard gets the parcel, sketches or none: its fingerprints speak for all of its records.
    pub(crate) fn add_parcel(&mut self, parcel: &Parcel, sketches: Vec<(ShardId, Sketch)>, plans: &Plans) {
        let mut by_shard: BTreeMap<ShardId, Vec<Sketch>> = BTreeMap::new();
        for (shard, sketch) in sketches {
            self.account(shard, &sketch, plans);
            by_shard.entry(shard).or_default().push(sketch);
        }
        for (shard, stream) in &mut self.shards {
            let sketches = by_shard.remove(shard).unwrap_or_default();
            stream.exports.parcels.push(Parcel { sketches, ..parcel.clone() });
        }
    }

    pub(crate) fn set_folded(&mut self, folded: &[Folded]) {
        self.shards.values_mut().for_each(|stream| stream.exports.folded = folded.to_vec());
    }

    /// Adds a sketch to its windows' totals.
    fn account(&mut self, shard: ShardId, sketch: &Sketch, plans: &Plans) {
        self.shards.entry(shard).or_default();
        for epoch in sketch.epochs.start.max(self.oldest)..sketch.epochs.end {
            let Some(window) = self.window(epoch, plans) else { continue };
            *window.totals.entry(shard).or_default() += sketch.carried();
            if window.is_closed {
                self.shards.entry(shard).or_default().closes.insert(epoch);
            }
        }
    }

    pub(crate) fn add_attribution(&mut self, shard: ShardId, attribution: Attribution) {
        self.shards.entry(shard).or_default().attributions.push(attribution);
    }

    /// Closes a window on every shard, or closes it again with other gaps.
    pub(crate) fn close(&mut self, Verdict { epoch, mut gaps, precision_ms }: Verdict, plans: &Plans) {
        let Some(window) = self.window(epoch, plans) else { return };
        let is_lasting = |gap: &Gap| gap.reason.is_lasting();
        window.is_never_whole |= !window.is_closed && gaps.iter().any(is_lasting);
        if window.is_never_whole && !gaps.iter().any(is_lasting) {
            gaps.extend(window.gaps.drain(..).filter(is_lasting));
        }
        (window.gaps, window.precision_ms, window.is_closed) = (gaps, precision_ms, true);
        for shard in 0..window.plan.1.max(plans.at(epoch).shards) {
            self.shards.entry(shard).or_default().closes.insert(epoch);
        }
    }

    /// At least one delta for each shard.
    pub(crate) fn take_deltas(
        &mut self,
        progress: Progress,
        groups: &[(Source, Option<Source>)],
    ) -> Vec<(ShardId, Delta)> {
        let newest_close = self.shards.values().filter_map(|stream| stream.closes.last().copied()).max();
        let deltas = self.shards.iter_mut().flat_map(|(&shard, stream)| {
            let close = |epoch| {
                let window = &self.windows[&epoch];
                let total = window.totals.get(&shard).copied().unwrap_or_default();
                Close {
                    epoch,
                    plan: window.plan.0,
                    total,
                    gaps: window.gaps.clone(),
                    is_never_whole: window.is_never_whole,
                    precision_ms: window.precision_ms,
                }
            };
            let delta = Delta {
                incarnation: self.incarnation,
                sequence: stream.sequence,
                kept: Default::default(),
                read_at: progress.read_at,
                first_window: self.first_window,
                seen_through: progress.seen_through,
                sketched_through: progress.sketched_through,
                closed_through: progress.closed_through,
                sketches: std::mem::take(&mut stream.sketches),
                exports: std::mem::take(&mut stream.exports),
                outlook: self.outlook.clone(),
                closes: std::mem::take(&mut stream.closes).into_iter().map(close).collect(),
                attributions: std::mem::take(&mut stream.attributions),
                groups: groups.to_vec(),
            };
            let parts = split(delta);
            stream.sequence += parts.len() as u64;
            parts.into_iter().map(move |delta| (shard, delta))
        });
        let deltas = deltas.collect();
        self.outlook.clear();
        if let Some(oldest) =
            newest_close.map(|epoch| epoch - CLOSED_WINDOWS_KEPT).filter(|it| *it > self.oldest)
        {
            self.oldest = oldest;
            self.windows = self.windows.split_off(&oldest);
        }
        deltas
    }

    fn window(&mut self, epoch: Epoch, plans: &Plans) -> Option<&mut Window> {
        (epoch >= self.oldest).then(|| {
            self.windows.entry(epoch).or_insert_with(|| {
                let (plan, totals) = (plans.at(epoch), BTreeMap::new());
                Window {
                    plan: (plan.version, plan.shards),
                    totals,
                    gaps: Vec::new(),
                    is_closed: false,
                    is_never_whole: false,
                    precision_ms: 0,
                }
            })
        })
    }
}

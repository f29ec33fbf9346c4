//! For how long the traffic to a narrower target can have been seen.
//!
//! A host's flood looks lighter than it is while a part of it is with a late router, in a flow cache or at a silent
//! collector. Each of those is taken to have as much of the flood as it had of the wide target's traffic before. So a
//! host's rate is what has arrived over the time that has been seen, and not over the time that has passed. A collector's
//! silence never shows that a flood has stopped, so its pieces are only as old as it has read.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_wire::alarm::SLICE_MS;
use itertools::Itertools;

use super::PATIENCE;
use crate::SECOND;
use crate::detector::carriers::FLOODS_SAY;
use crate::detector::proof::{Proof, seconds};
use crate::detector::series::{Piece, Slice, units};

/// A collector with nothing to say is silent for nearly this long.
pub(crate) const SILENT_MS: i64 = 250;
/// A cache that nothing has shown may hold a part of a flood for so many seconds.
const UNKNOWN_CACHE: f64 = 1.2;
/// A cache may hold a flow for so many times as long as its last record lasted, since that may have been its first.
const FIRST_RECORD: Slice = 8;
/// A flood is arriving where its traffic gains on this load by this much of a second at the limit.
const ARRIVING: (f64, f64) = (1.25, 0.1);

/// How far a collector has been heard, in slices.
#[derive(Clone, Copy)]
pub(crate) struct Heard {
    pub(crate) read: f64,
    /// For how long it has been silent since.
    pub(crate) silent: f64,
}

/// The slices of arrival in which a collector with some part of the target's traffic has not been heard.
pub(crate) struct Unheard {
    pub(crate) part: f64,
    pub(crate) slices: Range<f64>,
    /// They lie before a break, so nothing more of them will come.
    pub(crate) is_lost: bool,
}

pub(crate) struct Sight {
    /// By collector.
    pub(crate) heard: Vec<Heard>,
    pub(crate) unheard: Vec<Unheard>,
}

/// One way to reckon the time that has been seen.
pub(super) struct View<'a> {
    sight: &'a Sight,
    /// `None` if what has arrived is taken for all that will.
    awaited: Option<Awaited>,
}

struct Awaited {
    /// The slices since the flood last arrived. Until a cache would have exported, that does not show that it has ended.
    pause: f64,
    /// For each number of slices up to now, how many of them the target's usual routers have shown on average.
    shown: Vec<f64>,
    is_early: bool,
}

impl Sight {
    /// The slices since a piece arrived, as far as its collector has read.
    fn age(&self, piece: &Piece) -> f64 {
        (self.heard[usize::from(piece.collector)].read - f64::from(piece.arrived())).max(0.0)
    }

    /// The seconds since then, whatever has become of its collector.
    pub(super) fn waited(&self, piece: &Piece) -> f64 {
        (self.age(piece) + self.heard[usize::from(piece.collector)].silent) * seconds(1)
    }

    /// About how many seconds ago the start of a span could have arrived. The median lag of its traffic keeps a late flood apart from the
    /// prompt traffic beside it.
    pub(super) fn age_of(&self, pieces: &[&Piece], span: &Range<Slice>) -> f64 {
        median_age(pieces, span, |piece| self.waited(piece))
    }

    /// The same less their slack, by which a span starts before any of its records could have been sent.
    pub(super) fn sure_age_of(&self, pieces: &[&Piece], span: &Range<Slice>) -> f64 {
        median_age(pieces, span, |piece| self.waited(piece) - seconds(piece.share.slack.into()))
    }

    /// That again, as far as their collectors have read.
    pub(super) fn heard_age_of(&self, pieces: &[&Piece], span: &Range<Slice>) -> f64 {
        median_age(pieces, span, |piece| (self.age(piece) - f64::from(piece.share.slack)) * seconds(1))
    }

    /// The whole seconds from a span's start that the routers of some pieces have all reported. One that has yet to report
    /// the first is not waited for.
    pub(super) fn reported<'a>(
        &self,
        pieces: impl Iterator<Item = &'a Piece>,
        span: &Range<Slice>,
    ) -> Range<Slice> {
        let lags = pieces.map(|it| ((it.collector, it.feed), it.lag.max(0))).into_grouping_map().min();
        let ends = lags
            .into_iter()
            .map(|((collector, _), lag)| self.heard[usize::from(collector)].read as Slice - Slice::from(lag));
        let end = ends.filter(|end| *end >= span.start + SECOND).fold(span.end, Slice::min);
        span.start..end - (end - span.start) % SECOND
    }

    pub(super) fn arrived(&self) -> View<'_> {
        View { sight: self, awaited: None }
    }

    /// Allows for what may yet come of a flood in these pieces.
    pub(super) fn expected(&self, pieces: &[&Piece], proof: &Proof) -> View<'_> {
        let (units, onset) = (units(proof.limit.limit), proof.flood.start);
        let (slowest, longest_pause) = ((PATIENCE / seconds(1)) as usize, (UNKNOWN_CACHE * 1000.0) as usize);
        // The load by how long its like takes to arrive, before the flood and in it. Then the load by its age.
        let (mut delays, mut ages) = (vec![[0.0; 2]; slowest + SECOND as usize], vec![0.0; longest_pause]);
        // A total is late because its collector has held it, which says nothing of any router.
        for piece in pieces.iter().filter(|piece| !piece.is_total()) {
            let (load, lag) = (piece.share.amount().load(units), piece.lag.max(0) as usize);
            if lag < slowest {
                delays[lag + held(piece) as usize][usize::from(piece.arrived() >= onset)] += load;
            }
            let age_ms = (self.age(piece) - 1.0) * SLICE_MS as f64;
            ages.get_mut(age_ms as usize).into_iter().for_each(|sum| *sum += load);
        }
        let age = self.age_of(pieces, &proof.flood);
        let awaited = Awaited { pause: pause(&ages), shown: shown(&delays), is_early: age < UNKNOWN_CACHE };
        View { sight: self, awaited: Some(awaited) }
    }
}

fn median_age(pieces: &[&Piece], span: &Range<Slice>, waited: impl Fn(&Piece) -> f64) -> f64 {
    let mut packets = BTreeMap::<Slice, f64>::new();
    for piece in pieces.iter().filter(|piece| piece.share.last >= span.start) {
        let age = (waited(piece) / seconds(1)) as Slice + piece.share.last - span.start;
        *packets.entry(age).or_default() += piece.share.within(span).0[0].sum;
    }
    let mut rest = packets.values().sum::<f64>() / 2.0;
    let median = packets.into_iter().find(|(_, packets)| {
        rest -= packets;
        rest <= 0.0
    });
    median.map_or(f64::MAX, |(age, _)| seconds(age))
}

/// The slices since a flood last arrived, given the loads by their least age in milliseconds. If it has paused at all,
/// the slice in which it did so counts too.
fn pause(loads: &[f64]) -> f64 {
    let (mut short, mut most) = (0.0, (0.0, None));
    for (ms, load) in (1..).zip(loads) {
        short += ARRIVING.0 / 1000.0 - load;
        most = if short > most.0 { (short, Some(ms)) } else { most };
        if most.0 - short > ARRIVING.1 {
            return most.1.map_or(0.0, |ms| f64::from(ms) / SLICE_MS as f64 + 1.0);
        }
    }
    0.0
}

/// Takes the loads before a flood and in it, by the slices that they take to arrive.
fn shown(delays: &[[f64; 2]]) -> Vec<f64> {
    let [usual, own] = [0, 1].map(|when| delays.iter().map(|loads| loads[when]).sum::<f64>());
    let say = (FLOODS_SAY / own).min(1.0);
    let (mut part, mut slices) = (0.0, 0.0);
    let each = delays.iter().filter(|_| usual + own > 0.0).map(|[before, during]| {
        part += (before + during * say) / (usual + own * say);
        slices += part;
        slices
    });
    each.collect()
}

/// For how many slices its router may hold traffic like a piece's, up to a second.
fn held(Piece { share, .. }: &Piece) -> Slice {
    let flow = Slice::from(if share.length > share.slack { share.length } else { share.margin });
    Slice::from(share.slack).max(FIRST_RECORD * flow).min(SECOND)
}

impl View<'_> {
    /// Whether the flood is so new that a cache may have yet to export any of it.
    pub(super) fn is_early(&self) -> bool {
        self.awaited.as_ref().is_some_and(|awaited| awaited.is_early)
    }

    pub(super) fn awaits(&self) -> bool {
        self.awaited.is_some()
    }

    /// The seconds that a flood which began with a piece has lasted, and how many of them have been seen.
    pub(super) fn times(&self, piece: &Piece) -> [f64; 2] {
        let read = self.sight.heard[usize::from(piece.collector)].read;
        // Slack lengthens a piece, but its flood may have begun at the end of that. `held` allows for only a second of it.
        let length = piece.share.length.saturating_sub(piece.share.slack.saturating_sub(SECOND as u16));
        let lasted = self.sight.age(piece) + f64::from(length);
        let seen = match &self.awaited {
            None => lasted - f64::from(held(piece)) / 2.0,
            Some(Awaited { pause, shown, .. }) => {
                let passed = lasted + f64::from(piece.lag.max(0));
                let whole = (passed as usize).min(shown.len().saturating_sub(1));
                let shown = shown.get(whole).map_or(f64::MAX, |slices| slices + passed - whole as f64);
                (lasted - pause.max(held(piece).into())).min(shown)
            }
        };
        let unheard = self.sight.unheard.iter().filter(|it| it.is_lost || self.awaits()).map(|it| {
            let span = read - lasted..read.max(it.slices.end);
            it.part * (it.slices.end - it.slices.start.max(span.start)).max(0.0)
                / (span.end - span.start).max(1e-3)
        });
        [lasted, seen.max(0.0) * (1.0 - unheard.sum::<f64>())].map(|slices| (slices * seconds(1)).max(1e-3))
    }
}

//! How much of a wide target's newest traffic can have been seen.
//!
//! A host's flood looks lighter than it is while a part of it is with a late router or a silent collector. Each of those
//! is taken to carry as much of a flood as it did of the wide target's traffic before it. A flow cache may
//! hold all that has passed since its last export, and a collector that has had a break has not seen that time.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::Time;
use floodwall_wire::alarm::SLICE_MS;

use super::narrower::PROOF_MS;
use super::proof::seconds;
use super::series::{Piece, Series, Share, Slice, units};
use super::track::Case;
use super::{CollectorId, Detector};
use crate::{HORIZON, SECOND};

/// A collector with nothing to say is silent for nearly this long.
const SILENT_MS: i64 = 250;
/// A collector that has read this much less than another is behind.
const BEHIND_MS: i64 = 60;
/// After a break, a collector may wait this long for its routers' templates.
const DEAF_MS: i64 = 1000;
/// A flow's next record is waited for this long.
const NEXT_RECORD_SECONDS: f64 = 1.1;
/// A cache that nothing has shown may hold a part of a flood for this long after the rest began to arrive.
const FIRST_RECORDS_MS: i64 = 1200;
/// Flows that lie within so many slices can look like single packets.
const INSTANT: Slice = 3;
/// A flood's own traffic shows which routers carry its target as much as this part of a second at the limit does.
pub(super) const FLOODS_SAY: f64 = 0.1;

pub(super) struct Visible {
    /// How far each collector has read, in slices.
    read: Vec<f64>,
    /// The first slice, and for each the seconds since its start that can have been seen, on average over the traffic.
    allowance: Option<(Slice, Vec<f64>)>,
    /// The flood of which caches may hold more.
    flood: Option<Range<Slice>>,
    /// The flood is so new that a cache may have yet to export any of it.
    pub(super) is_early: bool,
    /// How many standard deviations a narrower flood's first samples may be short by chance.
    pub(super) deviations: f64,
}

impl Visible {
    /// The seconds since a piece arrived.
    pub(super) fn age(&self, piece: &Piece) -> f64 {
        ((self.read[usize::from(piece.collector)] - f64::from(piece.arrived())) * seconds(1)).max(0.001)
    }

    /// For how many of those seconds the traffic of a flood that began with the piece can have been seen.
    pub(super) fn seen(&self, piece: &Piece) -> f64 {
        let held =
            self.flood.as_ref().map_or(0, |flood| cached(piece, flood) - Slice::from(piece.share.length));
        let own = (self.age(piece) - seconds(held.max(0))).max(0.001);
        let Some((start, since)) = &self.allowance else { return own };
        let since = since.get((piece.share.first() - start).max(0) as usize).copied().unwrap_or(0.0);
        // Times are only as fine as a slice.
        if since + seconds(1) < own { since.max(0.001) } else { own }
    }

    /// Whether a piece is a flow whose next record may yet come. Nothing is known of its host since its end.
    pub(super) fn awaits(&self, piece: &Piece) -> bool {
        self.flood.is_some() && piece.share.length > 1 && self.age(piece) < NEXT_RECORD_SECONDS
    }
}

impl Detector {
    /// Takes what has arrived for all there is, as if a silent collector had nothing to send.
    pub(super) fn arrived(&self) -> Visible {
        let read = self.collectors.each().map(|stream| {
            self.in_slices(stream.read_at.plus_ms((self.now.ms_since(stream.heard_at) - SILENT_MS).max(0)))
        });
        Visible { read: read.collect(), allowance: None, flood: None, is_early: false, deviations: 1.0 }
    }

    /// About how many milliseconds ago the traffic of a span began to arrive. Its median keeps a late flood apart from
    /// the prompt traffic beside it.
    pub(super) fn arriving_for(&self, case: Case<'_>, span: &Range<Slice>) -> i64 {
        let (mut packets, mut all) = (BTreeMap::<Slice, f64>::new(), 0.0);
        let add = |piece: &Piece| {
            let within = piece.share.within(span).0[0].sum;
            *packets.entry(piece.arrived()).or_default() += within;
            all += within;
        };
        self.tree.own((case.target, case.row, case.test), span.start, add, |_, _| {});
        let mut rest = all / 2.0;
        let median = packets.into_iter().find(|(_, packets)| {
            rest -= packets;
            rest <= 0.0
        });
        let age_ms = median.map_or(0, |(arrived, _)| self.now.ms_since(self.time(arrived)).max(0));
        age_ms + age_ms.min(span.len() as i64 * SLICE_MS / 2)
    }

    /// Whether a `flood` is over the limit only by one instant, which has just arrived. A cache's first records of floods
    /// that began just before its scan are like that, and are too short to show the cache.
    pub(super) fn may_be_first_scan(&self, case: Case<'_>, shares: &[Share], flood: &Range<Slice>) -> bool {
        let series = Series::new(flood.clone(), shares.iter());
        let units = units(case.test.limits(case.row, case.target)[0].limit);
        let load = |end: Slice, length: Slice| series.span(end, length).load(units);
        let end = series.ends().max_by(|a, b| load(*a, INSTANT).total_cmp(&load(*b, INSTANT)));
        end.is_some_and(|end| {
            let (peak, length) = (load(end, INSTANT), flood.len() as Slice);
            peak >= 2.0 * seconds(INSTANT)
                && load(flood.end, length) - peak < seconds(length)
                && self.arriving_for(case, &(end - INSTANT..end)) < FIRST_RECORDS_MS
        })
    }

    /// Allows for what may yet come of a `flood`. A router that is too slow to be waited for is left out.
    pub(super) fn expected(&self, case: Case<'_>, pieces: &[&Piece], flood: &Range<Slice>) -> Visible {
        let onset = flood.start;
        let behind = self.collectors_behind(case, onset);
        let read: Vec<f64> = self.collectors.each().map(|stream| self.in_slices(stream.read_at)).collect();
        let mut is_behind = vec![false; read.len()];
        behind.iter().for_each(|(id, ..)| is_behind[usize::from(*id)] = true);
        let units = units(case.test.limits(case.row, case.target)[0].limit);
        // Traffic like each piece's has been seen up to its front. The weights add up to one.
        let fronts_at = |has: &dyn Fn(CollectorId) -> bool| {
            let timely = pieces
                .iter()
                .filter(|piece| has(piece.collector) && i64::from(piece.lag) * SLICE_MS < PROOF_MS);
            let (load, mut loads) = (|piece: &Piece| piece.share.amount().load(units), [0.0; 2]);
            timely.clone().for_each(|piece| loads[usize::from(piece.arrived() >= onset)] += load(piece));
            let weights = [1.0, (FLOODS_SAY / loads[1]).min(1.0)];
            let all = loads[0] + loads[1] * weights[1];
            let fronts = timely.filter(|_| all > 0.0).map(|piece| {
                let held = f64::from(Slice::from(piece.lag.max(0)) + cached(piece, flood));
                let weight = weights[usize::from(piece.arrived() >= onset)] * load(piece) / all;
                (read[usize::from(piece.collector)] - held, weight)
            });
            fronts.collect::<Vec<_>>()
        };
        let rest = (1.0 - behind.iter().map(|(_, _, part)| part).sum::<f64>()).max(0.0);
        let mut fronts = fronts_at(&|id| !is_behind[usize::from(id)]);
        fronts.iter_mut().for_each(|(_, weight)| *weight *= rest);
        for (id, [gap, end, reach], part) in behind {
            // Its routers are as late as ever, on top of that.
            let own = fronts_at(&|other| other == id);
            for (front, weight) in if own.is_empty() { vec![(reach, 1.0)] } else { own } {
                let parts = [(gap, part), (end, -part), (reach, part)];
                fronts.extend(parts.map(|(until, part)| (until.min(front), part * weight)));
            }
        }
        let start = pieces.iter().map(|piece| piece.share.first()).min().unwrap_or(0);
        let allowance = (!fronts.is_empty()).then(|| (start, seconds_seen(fronts.into_iter(), start)));
        // The heavier the flood, the fewer of its hosts need be unlucky for those to lift the wide target by themselves.
        let all = pieces.iter().map(|piece| piece.share.within(flood).load(units)).sum::<f64>();
        let deviations = (2.0 * (all / seconds(flood.len() as Slice) / 2.0).ln()).max(1.0).sqrt();
        let age_ms = self.arriving_for(case, flood).min(self.now.ms_since(self.time(onset)));
        let is_early = age_ms < FIRST_RECORDS_MS;
        Visible { read, allowance, flood: Some(flood.clone()), is_early, deviations }
    }

    /// Each collector that is behind the others or has just had a break. It comes with the start and the end of the time
    /// that it has not seen, how far its sums reach, and its part of a target's traffic.
    fn collectors_behind(&self, case: Case<'_>, onset: Slice) -> Vec<(CollectorId, [f64; 3], f64)> {
        let newest = self.collectors.each().map(|stream| stream.read_at).max().unwrap_or(self.now);
        let behind = (0..).zip(self.collectors.each()).filter_map(|(id, stream)| {
            let (has_answered, behind_ms) =
                (stream.answered >= case.track.asked.0, newest.ms_since(stream.read_at));
            let (onset, unseen) = (self.time(onset), stream.gap.start..stream.gap.end.plus_ms(DEAF_MS));
            let has_gap = onset < unseen.end;
            if has_answered && behind_ms <= BEHIND_MS && !has_gap {
                return None;
            }
            let is_silent = !has_answered || behind_ms > SILENT_MS || has_gap;
            let unseen = if has_gap { unseen } else { stream.read_at..stream.read_at };
            let part = self.carriers.part(case.target, id, onset.min(unseen.start), is_silent);
            let fronts = [unseen.start, unseen.end, stream.read_at].map(|time| match has_answered {
                true => self.in_slices(time.min(stream.read_at)),
                false => f64::MIN,
            });
            (part > 0.0).then_some((id, fronts, part))
        });
        behind.collect()
    }

    fn in_slices(&self, time: Time) -> f64 {
        time.ms_since(self.collectors.origin) as f64 / SLICE_MS as f64
    }
}

/// For how many slices a cache may hold traffic like a piece's, up to a second. A flow that is a good part of a flood may
/// be short only because that has just begun.
fn cached(piece: &Piece, flood: &Range<Slice>) -> Slice {
    let length = Slice::from(piece.share.length);
    let is_first = piece.share.last >= flood.start && 4 * length >= flood.len() as Slice;
    if is_first { SECOND } else { length.min(SECOND) }
}

/// For each slice from `start` on, the mean time from it to some fronts, whose weights add up to one.
fn seconds_seen(fronts: impl Iterator<Item = (f64, f64)>, start: Slice) -> Vec<f64> {
    // By slice: the weight of the fronts that lie in it, and the same times the front.
    let mut sums = Vec::<(f64, f64)>::new();
    for (front, weight) in fronts.map(|(front, weight)| (front - f64::from(start), weight)) {
        if front > 0.0 {
            let slice = (front as usize).min(2 * HORIZON as usize);
            sums.resize(sums.len().max(slice + 1), (0.0, 0.0));
            sums[slice] = (sums[slice].0 + weight, sums[slice].1 + weight * front);
        }
    }
    let (mut all, mut later) = (vec![0.0; sums.len()], (0.0, 0.0));
    for (slice, sums) in sums.into_iter().enumerate().rev() {
        later = (later.0 + sums.0, later.1 + sums.1);
        all[slice] = (later.1 - later.0 * slice as f64) * seconds(1);
    }
    all
}

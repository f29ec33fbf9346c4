//! The exact sums that have come for one prefix: as they came for a few seconds, and then ever more coarsely.

use std::net::IpAddr;

use floodwall_wire::dual::Source;
use itertools::Itertools;

use super::CollectorId;
use super::copies::Copies;
use super::series::{Age, Amount, Series, Share, Slice, second_of, slices_of};
use crate::SECOND;

/// How far back traffic is kept. It covers the longest span that is tested, behind a flow cache's timeouts.
pub(super) const HORIZON: Slice = 120 * SECOND;
/// A piece stays recent for this many foldings.
const RECENT_FOLDS: u8 = 3;
/// The past is kept by this many slices at first, so that a late router's half of a burst still meets the other.
const TENTH: Slice = SECOND / 10;
/// That is for this long, and every so many foldings the rest is added up by the second.
const FINE: Slice = 20 * SECOND;
const FOLDS_PER_COARSENING: u8 = 4;

/// An exact sum, with where it came from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    pub(super) share: Share,
    pub(super) host: IpAddr,
    pub(super) collector: CollectorId,
    pub(super) source: Source,
    /// The slices from its last to its arrival at the collector.
    pub(super) lag: i16,
    /// The slices from its sending to that arrival.
    pub(super) delay: u16,
    /// How many foldings it has been through.
    pub(super) folds: u8,
}

impl Piece {
    pub(super) fn arrived(&self) -> Slice {
        self.share.last + Slice::from(self.lag)
    }

    pub(super) fn sent(&self) -> Slice {
        self.arrived() - Slice::from(self.delay)
    }
}

#[derive(Default)]
pub(super) struct Log {
    pub(super) recent: Vec<Piece>,
    pub(super) past: Vec<Share>,
    /// No share of the past lies in this slice or a later one.
    past_end: Option<Slice>,
    folds: u8,
}

impl Log {
    pub(super) fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.past.is_empty()
    }

    /// The shares of the past that reach `from`.
    pub(super) fn past_from(&self, from: Slice) -> impl Iterator<Item = &Share> {
        let past = if self.past_end.is_some_and(|end| from < end) { &self.past[..] } else { &[] };
        past.iter().filter(move |share| share.last >= from)
    }

    /// Moves the oldest of the recent pieces to the past. Call it every two seconds.
    pub(super) fn fold(&mut self, copies: &Copies, now: Slice) {
        self.recent.iter_mut().for_each(|piece| piece.folds += 1);
        let is_due = |piece: &Piece| piece.folds >= RECENT_FOLDS;
        copies.remove_rivals_of(&mut self.recent, is_due);
        let tenth = |slice: Slice| slice.div_euclid(TENTH) * TENTH;
        let mut due = Vec::new();
        self.recent.retain(|piece| {
            if is_due(piece) {
                due.push((tenth(piece.share.first()), tenth(piece.share.last) + TENTH, piece.share));
            }
            !is_due(piece)
        });
        let key = |(start, end, share): &(Slice, Slice, Share)| {
            u64::from(start.cast_unsigned()) << 32 | ((end - start) as u64) << 8 | u64::from(share.tag.0)
        };
        due.sort_unstable_by_key(key);
        for alike in due.chunk_by(|a, b| key(a) == key(b)) {
            let ((start, end, first), amounts) = (alike[0], alike.iter().map(|(.., share)| share.amount()));
            self.past.push(Share::new(
                start..end,
                first.tag,
                Age::Past,
                amounts.fold(Amount::default(), |a, b| a + b),
            ));
            self.past_end = self.past_end.max(Some(end));
        }
        self.folds = (self.folds + 1) % FOLDS_PER_COARSENING;
        if self.folds == 0 {
            self.coarsen(now);
        }
        if self.recent.len() < self.recent.capacity() / 4 {
            self.recent.shrink_to(2 * self.recent.len());
        }
    }

    /// Adds up by the second whatever began before the fine part of the past, and forgets what is beyond the horizon.
    fn coarsen(&mut self, now: Slice) {
        let oldest = slices_of(second_of(now - HORIZON)).start;
        self.past.retain(|share| share.last >= oldest);
        let is_due = |share: &Share| share.age == Age::Past && share.first() < now - FINE;
        let Some(from) = self.past.iter().filter(|share| is_due(share)).map(Share::first).min() else {
            return;
        };
        let from = slices_of(second_of(from.max(oldest))).start;
        let mut due: Vec<Share> = self
            .past
            .extract_if(.., |share| is_due(share) || (share.age == Age::Second && share.last >= from))
            .collect();
        due.sort_by_key(|share| share.tag);
        for (tag, shares) in &due.iter().chunk_by(|share| share.tag) {
            let shares: Vec<_> = shares.collect();
            let seconds =
                second_of(from)..=second_of(shares.iter().map(|share| share.last).fold(from, Slice::max));
            let series = Series::new(from..slices_of(*seconds.end()).end, shares.into_iter());
            self.past_end = self.past_end.max(Some(series.range.end));
            let sums = seconds.map(slices_of).map(|slices| (series.span(slices.end, SECOND), slices));
            let sums = sums.filter(|(amount, _)| amount.volume() != Default::default());
            self.past.extend(sums.map(|(amount, slices)| Share::new(slices, tag, Age::Second, amount)));
        }
        self.past.shrink_to(2 * self.past.len());
    }
}

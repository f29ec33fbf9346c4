//! What a span surely holds, of samples that may have passed anywhere in an interval.
//!
//! A sample lies inside a span if its interval *closes* by the span's end, and did not *open* before its start. Of
//! the intervals that are no longer than the span, every one that opened before it has closed by its end. So the span holds
//! those that have closed less those that opened too soon, and two running sums give that for any span. Longer
//! intervals would be taken off without having been added. They are kept apart, in four bands for each doubling of slack.
//! A judgement that has spent its allowance has one, which leaves more samples out of short spans.

use std::ops::{Add, Range};

use itertools::Itertools;

use super::meter;
use super::series::{Amount, Series, Share, Slice};
use crate::SECOND;

/// The samples with up to some slack, and more than the band before.
struct Band {
    slack: Slice,
    opened: Series,
    closed: Series,
}

impl Band {
    #[inline]
    fn span(&self, end: Slice, length: Slice) -> Amount {
        self.closed.before(end) - self.opened.before(end - length)
    }
}

pub(super) struct Sure {
    /// The samples with no slack.
    pub(super) exact: Series,
    /// The least slack first.
    bands: Vec<Band>,
}

impl Sure {
    pub(super) fn new<'a>(range: Range<Slice>, shares: impl Iterator<Item = &'a Share>) -> Self {
        let mut loose = Vec::<&Share>::new();
        let exact = shares.inspect(|share| loose.extend(Some(*share).filter(|it| it.slack > 0)));
        let exact = Series::new(range.clone(), exact.filter(|share| share.slack == 0));
        loose.sort_by_key(|share| share.slack);
        let finer = if meter::is_spent() { 0 } else { 2 };
        let band_of =
            |share: &Share| (share.slack.ilog2(), share.slack >> share.slack.ilog2().saturating_sub(finer));
        let bands = loose.chunk_by(|one, other| band_of(one) == band_of(other)).map(|shares| {
            let (opened, closed): (Vec<_>, Vec<_>) =
                shares.iter().filter_map(|share| share.opened_and_closed(range.start)).unzip();
            let [opened, closed] = [opened, closed].map(|shares| Series::new(range.clone(), shares.iter()));
            Band { slack: shares[shares.len() - 1].slack.into(), opened, closed }
        });
        Self { exact, bands: bands.collect_vec() }
    }

    /// The most that any of the samples has.
    pub(super) fn slack(&self) -> Slice {
        self.bands.last().map_or(0, |band| band.slack)
    }

    /// The least that a span holds. It must end inside the range.
    #[inline]
    pub(super) fn span(&self, end: Slice, length: Slice) -> Amount {
        meter::count(1 + self.bands.len());
        let bands = self.bands.iter().take_while(|band| band.slack <= length);
        bands.fold(self.exact.span(end, length), |sum, band| sum + band.span(end, length))
    }

    /// The seconds of slack of the mean packet that a span surely holds.
    pub(super) fn mean_slack(&self, end: Slice, length: Slice) -> f64 {
        let bands = self.bands.iter().take_while(|band| band.slack <= length);
        let each = bands.map(|band| band.span(end, length).0[0].sum * f64::from(band.slack));
        each.reduce(f64::add)
            .map_or(0.0, |sum| sum / self.span(end, length).0[0].sum.max(1.0) / f64::from(SECOND))
    }

    /// Whether any interval closes in the slice before `end`.
    pub(super) fn closes_at(&self, end: Slice) -> bool {
        self.bands.iter().any(|band| band.closed.span(end, 1).0[0].sum > 1e-3)
    }
}

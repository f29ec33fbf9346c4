//! What a span surely holds, of samples that may have passed anywhere in an interval.
//!
//! A sample lies inside a span if its interval *closes* by the span's end, and did not *open* before its start. Of
//! the intervals that are no longer than the span, every one that opened before it has closed by its end. So the span holds
//! those that have closed less those that opened too soon, and two running sums give that for any span. Longer
//! intervals would be taken off without having been added. They are kept apart, in four bands for each doubling of slack.
//! A judgement that has spent its allowance has one, which leaves more samples out of short spans.
//!
//! Each band's sums include those of the bands before it, so a span reads one band however many kinds of router there are.
//! Most judgements ask only about the newest spans. Those are added up by their length, and need no band's sums at all.

use std::cell::OnceCell;
use std::ops::Range;

use super::meter;
use super::series::{Amount, Series, Share, Slice};
use crate::SECOND;

/// The samples with up to some slack, and more than the band before, at their earliest places and at their latest.
struct Band {
    slack: Slice,
    opened: Vec<Share>,
    closed: Vec<Share>,
}

/// Those of a band and of all before it.
struct Sums {
    opened: Series,
    closed: Series,
}

impl Sums {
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
    /// How many of them fit in a span of each length that is less than the greatest slack.
    fitting: Vec<u8>,
    /// What they add to the span of each length that ends with the range. Longer spans have as much as the last.
    newest: Vec<Amount>,
    sums: OnceCell<Vec<Sums>>,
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
        let (mut bands, mut fitting) = (Vec::new(), Vec::new());
        for shares in loose.chunk_by(|one, other| band_of(one) == band_of(other)) {
            let (opened, closed) =
                shares.iter().filter_map(|share| share.opened_and_closed(range.start)).unzip();
            let slack = shares[shares.len() - 1].slack;
            fitting.resize(slack.into(), bands.len() as u8);
            bands.push(Band { slack: slack.into(), opened, closed });
        }
        Self { exact, newest: by_length(&range, &bands), bands, fitting, sums: OnceCell::new() }
    }

    #[inline]
    fn sums(&self) -> &[Sums] {
        self.sums.get_or_init(|| {
            let (mut all, range) = (Vec::<Sums>::with_capacity(self.bands.len()), &self.exact.range);
            for band in &self.bands {
                let opened =
                    Series::above(all.last().map(|it| &it.opened), range.clone(), band.opened.iter());
                let closed =
                    Series::above(all.last().map(|it| &it.closed), range.clone(), band.closed.iter());
                all.push(Sums { opened, closed });
            }
            all
        })
    }

    /// The sums of the bands whose samples can lie inside a span of some length.
    #[inline]
    fn within(&self, length: Slice) -> &[Sums] {
        let count = self.fitting.get(length.max(0) as usize);
        &self.sums()[..count.map_or(self.bands.len(), |count| usize::from(*count))]
    }

    /// The most that any of the samples has.
    pub(super) fn slack(&self) -> Slice {
        self.bands.last().map_or(0, |band| band.slack)
    }

    /// The least that a span holds. It must end inside the range.
    #[inline]
    pub(super) fn span(&self, end: Slice, length: Slice) -> Amount {
        meter::count(1 + self.bands.len().min(1));
        let exact = self.exact.span(end, length);
        if self.bands.is_empty() {
            exact
        } else if end == self.exact.range.end {
            exact + self.newest[(length.max(0) as usize).min(self.newest.len() - 1)]
        } else {
            self.within(length).last().map_or(exact, |sums| exact + sums.span(end, length))
        }
    }

    /// The seconds of slack of the mean packet that a span surely holds.
    pub(super) fn mean_slack(&self, end: Slice, length: Slice) -> f64 {
        let (within, mut before, mut sum) = (self.within(length), 0.0, 0.0);
        if within.is_empty() {
            return 0.0;
        }
        meter::count(within.len());
        for (band, sums) in self.bands.iter().zip(within) {
            let packets = sums.span(end, length).0[0].sum;
            sum += (packets - before) * f64::from(band.slack);
            before = packets;
        }
        sum / self.span(end, length).0[0].sum.max(1.0) / f64::from(SECOND)
    }

    /// Whether any interval closes in the slice before `end`.
    pub(super) fn closes_at(&self, end: Slice) -> bool {
        self.sums().last().is_some_and(|sums| sums.closed.span(end, 1).0[0].sum > 1e-3)
    }
}

/// What some bands add to the span of each length that ends with a range.
///
/// A share adds nothing until its band fits. From then on it adds what has closed, less what opened before the span, which
/// falls evenly while the span's start passes over it.
fn by_length(range: &Range<Slice>, bands: &[Band]) -> Vec<Amount> {
    let Some(last) = bands.last() else { return Vec::new() };
    // Until the end, each place holds the change in what a slice more of length adds.
    let mut spans = vec![Amount::default(); range.len().max(last.slack as usize) + 2];
    let mut steps = Vec::with_capacity(bands.len());
    for Band { slack, opened, closed } in bands {
        let (before, mut step) = (range.start..range.end - slack, Amount::default());
        let after = |slice: Slice| (range.end - slice).max(*slack) as usize + 1;
        for (opened, closed) in opened.iter().zip(closed) {
            step += closed.within(range) - opened.within(&before);
            let each = opened.amount() * (1.0 / (f64::from(opened.length) + 1.0));
            let (first, end) = (after(opened.last + 1), after(opened.first()));
            spans[first] += each;
            spans[end] = spans[end] - each;
        }
        steps.push((*slack as usize, step));
    }
    meter::count(6 * spans.len());
    let (mut steps, mut rate, mut sum) = (steps.into_iter().peekable(), Amount::default(), Amount::default());
    for (length, place) in spans.iter_mut().enumerate() {
        if let Some((_, step)) = steps.next_if(|(slack, _)| *slack == length) {
            sum += step;
        }
        rate += *place;
        sum += rate;
        *place = sum;
    }
    spans
}

#[cfg(test)]
mod tests {
    use floodwall_model::chance::Samples;
    use floodwall_wire::alarm::Tag;

    use super::super::series::Age;
    use super::*;

    #[test]
    fn a_span_holds_the_samples_whose_intervals_lie_inside_it() {
        let mut random = fastrand::Rng::with_seed(1);
        let draw = |_| {
            // Each of these has a band to itself.
            let (start, slack) = (random.i32(0..300), [0, 1, 2, 5, 12, 40, 90][random.usize(..7)]);
            let amount = Amount([Samples::of_packets(1.0, random.u8(1..).into()); 2]);
            let (slices, kind) = (start..start + 1 + Slice::from(slack), (Tag(0), Default::default()));
            Share { slack, ..Share::new(slices, kind, Age::Recent, amount) }
        };
        let shares: Vec<Share> = (0..300).map(draw).collect();
        let sure = Sure::new(0..400, shares.iter());
        for (end, length) in (1..=400).step_by(3).flat_map(|end| (1..120).map(move |length| (end, length))) {
            let inside = shares.iter().filter(|it| it.first() >= end - length && it.last < end);
            let packets: f64 = inside.clone().map(|it| f64::from(it.sums[0])).sum();
            let slack: f64 = inside.map(|it| f64::from(it.sums[0]) * f64::from(it.slack)).sum();
            assert!((sure.span(end, length).0[0].sum - packets).abs() < 1e-6, "{end} {length}");
            let mean = slack / packets.max(1.0) / f64::from(SECOND);
            assert!((sure.mean_slack(end, length) - mean).abs() < 1e-6, "{end} {length}");
        }
    }

    #[test]
    fn the_newest_spans_hold_what_the_bands_sums_give() {
        let mut random = fastrand::Rng::with_seed(1);
        for end in 1..200 {
            let draw = |_| {
                let (start, slack) = (random.i32(-50..200), random.u16(1..150));
                let slices = start..start + Slice::from(slack) + random.i32(1..80);
                let amount = Amount([Samples::of_packets(random.u8(1..).into(), 1000.0); 2]);
                Share { slack, ..Share::new(slices, (Tag(0), Default::default()), Age::Recent, amount) }
            };
            let sure = Sure::new(0..end, (0..100).map(draw).collect::<Vec<_>>().iter());
            for length in 0..300 {
                let by_bands = sure.within(length).last().map_or(0.0, |it| it.span(end, length).0[0].sum);
                assert!((sure.span(end, length).0[0].sum - by_bands).abs() < 1e-3, "{end} {length}");
            }
        }
    }
}

//! Reads flow times that may have been stamped on either side of a step of their clock.
//!
//! A flow cache goes on exporting old stamps after a step, and a step back uses some stamps twice. Each flow
//! has three readings: by the old clock, by the new one, or one end by each. The new clock may have stamped
//! any flow, since some routers work out times of day only as they export. The old one cannot have stamped
//! anything after the step. Of the possible readings, one wins if only it gives the flow a lag that is usual for
//! its exporter. Otherwise the flow is left out, since either guess could pile it on other traffic.

use crate::span::{Ms, SECOND, Span};

/// A flow that ends further than this from its header has no believable time.
pub(crate) const BELIEVABLE: Span = Span { from: -600 * SECOND, to: SECOND };
/// What the errors of two offsets may amount to.
const TOLERANCE: Ms = 40;
/// Misreading a step of this size cannot lift traffic at 0.9 times a limit over it.
const SLIGHT: Ms = 100;

/// How long before their export an exporter's flows end and start.
#[derive(Clone, Copy)]
pub(crate) struct Lags {
    pub(crate) end: Span,
    pub(crate) longest_start: Ms,
}

impl Lags {
    pub(crate) fn cover(self, other: Self) -> Self {
        Self { end: self.end.cover(other.end), longest_start: self.longest_start.max(other.longest_start) }
    }

    pub(crate) fn less(self, amount: Ms) -> Self {
        let end = Span { from: self.end.from - amount, to: self.end.to - amount };
        Self { end, longest_start: self.longest_start - amount }
    }

    /// By how much a flow is younger or older than any of these, or ends before it starts.
    fn misfit(&self, flow: Span, sent: Span) -> Ms {
        let too_young = self.end.from - (sent.to - flow.to);
        let too_old = (sent.from - flow.to - self.end.to).max(sent.from - flow.from - self.longest_start);
        too_young.max(too_old).max(flow.from - flow.to).max(0)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// What to add to a time read by the new clock, to read it by the old one.
    pub(crate) size: Ms,
    /// It happened at some moment in here.
    pub(crate) when: Span,
    pub(crate) lags: Lags,
    /// A stamp stands for any moment in the second after it.
    pub(crate) whole_seconds: bool,
}

impl Step {
    /// Takes a flow as the new clock reads it, and returns when it passed, unless that is in doubt.
    #[cold]
    pub(crate) fn read(&self, flow: Span, sent: Span) -> Option<Span> {
        let old = Span { from: flow.from + self.size, to: flow.to + self.size };
        let grain = if self.whole_seconds { SECOND - 1 } else { 0 };
        let before = |moment| moment <= self.when.to + TOLERANCE;
        let after = |moment| moment + grain >= self.when.from - TOLERANCE;
        let believable = |moment: Ms| BELIEVABLE.contains(moment - sent.to);
        // The front would have been ahead if an old flow had been younger than usual.
        let aged = sent.to - old.to >= self.lags.end.from - SLIGHT;
        // So few flows are misread for a small step that it is not worth leaving out those that may be.
        let may_be_restamped = sent.to >= self.when.from && !(-2 * SLIGHT..=SLIGHT).contains(&self.size);
        let readings = [
            (flow, after(flow.from) || may_be_restamped),
            (old, before(old.to) && aged),
            (Span { from: old.from, to: flow.to }, before(old.from) && after(flow.to) && old.from <= flow.to),
        ];
        let mut fits = readings.map(|(span, possible)| {
            let possible = possible && believable(span.to);
            possible.then(|| (self.lags.misfit(span, sent), span))
        });
        fits.sort_by_key(|fit| fit.map_or(Ms::MAX, |(misfit, _)| misfit));
        // A flow with no believable time is no worse for the step.
        let Some((misfit, best)) = fits[0] else { return (!believable(flow.to)).then_some(flow) };
        let is_clear = fits[1].is_none_or(|(next, _)| next > 2 * misfit + TOLERANCE);
        // The seconds on either side of the step may be short, or start less than a second apart.
        let is_cut = self.whole_seconds
            && self.when.overlaps(Span { from: best.from - SECOND / 2, to: best.to + grain });
        // What looks like a step ahead may be the end of a delay, which has filled the time before it already.
        let is_filled = self.size > 0 && best == flow && !after(flow.from);
        ((is_clear || self.size.abs() <= SLIGHT) && !is_cut && !is_filled).then_some(best)
    }
}

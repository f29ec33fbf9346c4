//! Places one clock's stamps through its steps.
//!
//! A step ahead is a fall of the offset like any other, and the [`Chart`] cuts it. A step back uses stamps twice,
//! so it begins a new chart, and a flow cache goes on exporting stamps of the former one. Either may have stamped a
//! flow: some routers work out times of day only as they export. One reading wins if only it gives the flow a lag
//! that is usual for its exporter. Otherwise the flow is no evidence, since either guess could pile it on others.
//!
//! The two charts never share a moment. Each keeps the time that it was first to fill.

use crate::chart::{Chart, Place};
use crate::clock::{Clock, EXACT, Era};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A flow that ends further than this from its header has no believable time.
pub(crate) const BELIEVABLE: Span = Span { from: -600 * SECOND, to: SECOND };
/// What the errors of two offsets may amount to.
const TOLERANCE: Ms = 40;
/// Misreading a step of this size cannot lift traffic at 0.9 times a limit over it.
const SLIGHT: Ms = 100;
/// A datagram is placed up to 2.2 s before those held behind it, and they up to a second late.
const FURTHEST_DOUBT: Ms = 3_200;
/// Records stamped before a step can be exported this long after it.
pub(crate) const STEP_MEMORY: Ms = 180 * SECOND;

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

    /// By how much a flow that ended then is younger or older than any of these.
    fn misfit(&self, end: Ms, sent: Span) -> Ms {
        (self.end.from - (sent.to - end)).max(sent.from - end - self.end.to).max(0)
    }
}

/// The clock as it ran until it was set back.
struct Former {
    chart: Chart,
    /// It was set back at some moment in here.
    ended: Span,
    /// Its last estimate, which the chart may not have caught up with.
    offset: Ms,
    lags: Lags,
    /// The earliest moment that the present chart has filled.
    succeeded_at: Ms,
}

/// A step ahead that the flows have not reached. Its cut costs nothing if it is made where their stamps skip.
#[derive(Clone, Copy)]
struct Leap {
    offset: Ms,
    /// They skip at this stamp, if not before.
    latest: i64,
}

/// A flow as a clock stamped it.
#[derive(Clone, Copy)]
pub(crate) struct Stamped {
    pub(crate) stamps: Span,
    /// The stamps cover its traffic up to this long after its end, if that was rounded down.
    pub(crate) rounding: Ms,
    pub(crate) longest: Ms,
    pub(crate) sent: Span,
    pub(crate) arrived: Ms,
    /// They are the header's own, which no cache has held.
    pub(crate) is_fresh: bool,
}

impl Stamped {
    /// Whether it can have ended then. The chart may be later than the estimate that `sent` is known by.
    #[inline(always)]
    fn can_end(&self, end: Ms) -> bool {
        (self.sent.to + BELIEVABLE.from..=self.arrived + BELIEVABLE.to).contains(&end)
    }

    /// The stamps that its traffic is spread over.
    #[inline(always)]
    fn covered(&self) -> Span {
        let Span { from, to } = self.stamps;
        Span { from: from.clamp(to - self.longest, to), to: to + self.rounding }
    }
}

pub(crate) struct Charts {
    present: Chart,
    former: Option<Box<Former>>,
    /// Steps that no record has been placed by yet: the first era that they ended, and the offset until one was back.
    stepped: Option<(Era, Option<Ms>)>,
    leap: Option<Leap>,
    /// The last stamp that was said to be in doubt, and the time that is.
    overlap: (Option<i64>, Ms),
    /// How coarse the estimate was when it was last followed.
    coarseness: Ms,
    /// The last step, and for how long after it flows' ages say nothing of their exporter's habits.
    shaken_until: Ms,
}

impl Charts {
    pub(crate) fn new() -> Self {
        Self {
            present: Chart::new(0),
            former: None,
            stepped: None,
            leap: None,
            overlap: (None, LONG_AGO),
            coarseness: 0,
            shaken_until: LONG_AGO,
        }
    }

    pub(crate) fn lateness(&self) -> Ms {
        self.present.lateness()
    }

    /// Flows that begin before this may land on others, and are no evidence.
    pub(crate) fn overlaps_through(&self) -> Ms {
        self.overlap.1
    }

    pub(crate) fn has_stepped_back(&self) -> bool {
        self.stepped.is_some_and(|(_, until_back)| until_back.is_some())
    }

    /// Whether flows sent then may have stamps that a step has used twice.
    pub(crate) fn follows_a_step(&self, sent: Span) -> bool {
        sent.to < self.shaken_until
    }

    /// The step's size is not yet known: the estimate may fall further while records are held.
    pub(crate) fn handle_step(&mut self, clock: &Clock) {
        let Some(era) = clock.last_era() else { return };
        let back = clock.offset() - era.offset;
        self.shaken_until = era.ended.to + SECOND + back.clamp(0, 60 * SECOND);
        let (first, until_back) = self.stepped.unwrap_or((era, None));
        let ended = if era.was_set_back { first.ended.cover(era.ended) } else { first.ended };
        self.stepped = Some((Era { ended, ..first }, until_back.or(era.was_set_back.then_some(era.offset))));
    }

    /// Follows the clock's estimate less `lean`, before a datagram is placed. `lag` is the longest that is usual.
    pub(crate) fn follow(&mut self, clock: &Clock, lean: Ms, now: Ms, lag: Ms) {
        self.former.take_if(|former| now - former.ended.to >= STEP_MEMORY);
        let offset = clock.offset() - lean;
        // A coarse estimate was bound to fall, and nothing is cut for that.
        let tolerated = (self.coarseness + EXACT + lean).min(SECOND);
        if let Some((era, until_back)) = self.stepped.take().filter(|_| !self.present.is_blank()) {
            if let Some(last) = until_back {
                // A shorter step is inferred and may be none. Its flows are in doubt only if they recede.
                // If a step ahead followed, the flows between the two have no clock at all.
                if (offset - era.offset).abs() > SECOND {
                    self.doubt(era.ended.to - era.offset, era.offset, now);
                }
                let chart = std::mem::replace(&mut self.present, Chart::new(offset));
                let lags = era.lags.unwrap_or(Lags { end: Span { from: 0, to: lag }, longest_start: lag });
                self.former = Some(Box::new(Former {
                    chart,
                    ended: era.ended,
                    offset: last,
                    lags,
                    succeeded_at: Ms::MAX,
                }));
                self.leap = None;
            } else if era.offset - offset > tolerated {
                self.leap.get_or_insert(Leap { offset, latest: era.ended.to - era.offset });
            }
        }
        match &mut self.leap {
            Some(leap) => leap.offset = offset,
            None => self.present.steer(offset, tolerated),
        }
        if let Some(stamp) = clock.overlap().filter(|stamp| self.overlap.0 != Some(*stamp)) {
            self.overlap.0 = Some(stamp);
            self.doubt(stamp, offset, now);
        }
        self.coarseness = clock.coarseness();
    }

    /// Puts the time up to a stamp in doubt. One beyond a leap is not charted yet, and is read by `offset`.
    fn doubt(&mut self, stamp: i64, offset: Ms, now: Ms) {
        let latest = now + FURTHEST_DOUBT;
        let charted = Some(self.present.at(stamp))
            .filter(|moment| *moment <= latest && self.leap.is_none_or(|leap| stamp <= leap.latest));
        self.overlap.1 = self.overlap.1.max(charted.unwrap_or((stamp + offset).min(latest)));
    }

    /// Returns `None` if the flow's times are not believable.
    #[inline(always)]
    pub(crate) fn place(&mut self, flow: &Stamped) -> Option<Place> {
        if let Some(leap) = self.leap {
            self.reach(leap, flow);
        }
        let end = self.present.at(flow.stamps.to) - self.present.lateness();
        let is_believable = flow.can_end(end);
        let place = match &mut self.former {
            None => is_believable.then(|| self.present.place(flow.covered())),
            Some(former) => former.place(&mut self.present, flow, is_believable.then_some(end)),
        }?;
        let to = place.span.to.min(flow.arrived + BELIEVABLE.to);
        let from = place.span.from.clamp(to - flow.longest - flow.rounding, to);
        // Held back from the future, flows would pile up.
        let kept = if place.span.to - flow.rounding > to { 0.0 } else { place.kept };
        Some(Place { span: Span { from, to }, kept })
    }

    /// Makes the cut for a step ahead, if this flow ends beyond it.
    #[cold]
    fn reach(&mut self, leap: Leap, flow: &Stamped) {
        let end = flow.stamps.to;
        let has_skipped = end + leap.offset >= self.present.filled() - TOLERANCE / 2;
        if (has_skipped || end > leap.latest) && end + leap.offset <= flow.arrived + BELIEVABLE.to {
            let fall = self.present.at(end) - end - leap.offset;
            self.present.pass((end - fall - 1).min(leap.latest));
            self.present.steer(leap.offset, 0);
            self.leap = None;
        }
    }
}

impl Former {
    /// `new_end` is the flow's end by the present clock, if that is believable.
    #[cold]
    fn place(&mut self, present: &mut Chart, flow: &Stamped, new_end: Option<Ms>) -> Option<Place> {
        let Stamped { stamps, sent, .. } = *flow;
        let old_ends = self.read(stamps.to).filter(|end| flow.can_end(*end) && !flow.is_fresh);
        let old_end = old_ends.min_by_key(|end| self.lags.misfit(*end, sent));
        let misfit = |end: Option<Ms>| end.map(|end| self.lags.misfit(end, sent));
        let is_clear = |best: Ms, other: Option<Ms>| other.is_none_or(|other| other > 2 * best + TOLERANCE);
        match (misfit(old_end), misfit(new_end)) {
            // A clock before the former may have stamped it.
            (None, None) if sent.to - self.ended.to <= self.lags.longest_start + SECOND => {
                Some(Place::nowhere(sent))
            }
            (None, None) => None,
            (Some(old), new) if is_clear(old, new) => Some(self.place_old(flow)),
            (old, Some(new)) if is_clear(new, old) => Some(self.place_new(present, flow)),
            _ if old_end
                .zip(new_end)
                .is_some_and(|(old, new)| (TOLERANCE..=SLIGHT).contains(&(new - old))) =>
            {
                Some(self.place_old(flow))
            }
            _ => Some(Place::nowhere(sent)),
        }
    }

    /// When this clock can have made a stamp. Its chart may lag behind its last estimate, which then gives a second reading.
    fn read(&self, stamp: i64) -> impl Iterator<Item = Ms> {
        let by_estimate = Some(stamp + self.offset).filter(|moment| *moment <= self.ended.to + TOLERANCE);
        self.charted(stamp).into_iter().chain(by_estimate)
    }

    fn charted(&self, stamp: i64) -> Option<Ms> {
        let moment = self.chart.at(stamp) - self.chart.lateness();
        (moment <= self.ended.to + TOLERANCE && self.chart.cut_from(Span::at(stamp)) == 0).then_some(moment)
    }

    fn place_old(&mut self, flow: &Stamped) -> Place {
        let stamps = flow.covered();
        if self.charted(flow.stamps.to).is_none() || self.chart.at(stamps.to) >= self.succeeded_at {
            return Place::nowhere(flow.sent);
        }
        self.chart.place(stamps)
    }

    /// Keeps only what passed after the former chart's time, at the least rate that the flow can have had.
    fn place_new(&mut self, present: &mut Chart, flow: &Stamped) -> Place {
        let Place { span, kept } = present.place(flow.covered());
        let filled = self.chart.filled();
        let oldest = flow.sent.from - self.lags.longest_start - TOLERANCE;
        let is_inverted = flow.stamps.from > flow.stamps.to;
        // After a step ahead, the last estimate would make any start seem old.
        let old_start = if is_inverted {
            self.read(flow.stamps.from).min()
        } else {
            self.charted(flow.stamps.from).filter(|start| *start >= oldest)
        };
        // It began by the former clock, so its length is unknown. At one moment, it would be a burst.
        if is_inverted && old_start.is_none() && oldest <= self.ended.to {
            return Place::nowhere(span);
        }
        let from = if is_inverted && old_start.is_some() { filled + 1 } else { span.from.max(filled + 1) };
        // Nothing says that a flow stamped in whole seconds was spread evenly over its second.
        if from > span.to || (from > span.from && flow.rounding > 0) {
            return Place::nowhere(span);
        }
        self.succeeded_at = self.succeeded_at.min(from);
        let start = old_start.map_or(span.from, |start| start.min(from));
        let part = (span.to - from + 1) as f32 / (span.to - start + 1) as f32;
        Place { span: Span { from, to: span.to }, kept: kept * part }
    }
}

//! Gives each record of a datagram the stretch of time in which its traffic passed. This runs for every record.

use floodwall_flow::{FlowTimes, Record};

use crate::backlog::Stall;
use crate::chart::Place;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::step::{BELIEVABLE, Charts, Stamped};

/// What the error of an offset may amount to.
pub(crate) const TOLERANCE: Ms = 25;
/// A longer record is evidence even where it may overlap another, since its flood would have to wait for the next.
const LONG_FLOW: Ms = 2 * SECOND;

/// One clock, as it stands for one datagram.
pub(crate) struct Scale<'a> {
    /// The header's reading.
    pub(crate) header: i64,
    /// `None` for a clock that does not run. Its header then stands for the time of sending.
    pub(crate) charts: Option<&'a mut Charts>,
}

/// Places the records of one datagram.
pub(crate) struct Placer<'a> {
    pub(crate) uptime: Option<Scale<'a>>,
    pub(crate) wall: Option<Scale<'a>>,
    /// The uptime at the header. With no such clock, it was worked out from the time of day.
    pub(crate) header_uptime: Option<u32>,
    pub(crate) sent: Span,
    pub(crate) arrived: Ms,
    /// How much later than the estimate says its records may be placed.
    pub(crate) slew: Ms,
    /// The stamps whose samples it carries, if its records have none and its header's are fine.
    pub(crate) turn: Option<Span>,
    /// A stall that may move its samples, its own time as that knows it, and how far true time is ahead.
    pub(crate) backlog: Option<(&'a mut Stall, Ms, Ms)>,
    pub(crate) has_moved: bool,
    /// Samples at its header are no evidence: see [`crate::turns`] and [`crate::backlog::Standing`].
    pub(crate) is_crowded: bool,
    pub(crate) longest_span: Ms,
    /// What a flow with no times is taken to have lasted.
    pub(crate) unknown_span: Ms,
    pub(crate) fine_stamps: bool,
}

pub(crate) struct Placed {
    pub(crate) place: Place,
    /// The record had believable times.
    pub(crate) is_timed: bool,
    pub(crate) is_evidence: bool,
}

impl Placer<'_> {
    /// When a record's traffic passed.
    #[inline(always)]
    pub(crate) fn place(&mut self, record: &Record) -> Placed {
        let times = record.times;
        let stamped = match times {
            FlowTimes::Uptime { start_ms, end_ms } => (self.uptime.as_mut().or(self.wall.as_mut()))
                .zip(self.header_uptime.map(|header| uptimes(start_ms, end_ms, header))),
            FlowTimes::Unix { start_ms, end_ms } => self.wall.as_mut().map(|scale| {
                let since_header = unix_times(start_ms, end_ms, scale.header);
                (scale, since_header)
            }),
            _ => None,
        };
        let Some((scale, Span { from, to })) = stamped else {
            return self.ending_now(record, self.length_of(times));
        };
        let length = (to - from).clamp(0, self.longest_span);
        let place = if let Some(charts) = &mut scale.charts {
            // A flow stamped in whole seconds passed at some time in that second. Left at its start, two seconds'
            // traffic could fall into one span.
            let (margin, rounding) = if length == 0 && !self.fine_stamps {
                (TOLERANCE, SECOND - 1 - 2 * TOLERANCE)
            } else {
                (0, 0)
            };
            let stamps = Span { from: scale.header + from + margin, to: scale.header + to + margin };
            charts.place(&Stamped {
                stamps,
                rounding,
                longest: self.longest_span,
                sent: self.sent,
                arrived: self.arrived,
                is_fresh: false,
            })
        } else {
            let end = self.sent.to + to;
            BELIEVABLE.contains(to).then_some(Place::whole(Span { from: end - length, to: end }))
        };
        let clear_from = scale.charts.as_ref().map_or(LONG_AGO, |charts| charts.overlaps_through());
        let timed = |place: Place| Placed {
            place,
            is_timed: true,
            is_evidence: place.span.from > clear_from || length > LONG_FLOW,
        };
        place.map_or_else(|| self.ending_now(record, length), timed)
    }

    /// How long a flow lasted, where no clock says when. Left at one moment, a long one would be a burst.
    #[inline(always)]
    fn length_of(&self, times: FlowTimes) -> Ms {
        match times {
            FlowTimes::AtExport => 0,
            FlowTimes::Uptime { start_ms, end_ms } => -uptimes(start_ms, end_ms, end_ms).from,
            FlowTimes::Lasting { ms } => ms.into(),
            FlowTimes::Unknown | FlowTimes::Unix { .. } => self.unknown_span,
        }
    }

    #[inline(always)]
    fn ending_now(&mut self, record: &Record, length: Ms) -> Placed {
        let (mut ago, mut is_evidence) = (None, true);
        if let Some((stall, now, _)) = &mut self.backlog {
            let judged = stall.judge(record);
            ago = judged.moved.map(|span| Span { from: span.from - *now, to: span.to - *now });
            (is_evidence, self.has_moved) = (judged.is_evidence, self.has_moved || ago.is_some());
        }
        is_evidence &= ago.is_some() || !self.is_crowded;
        let Place { span: Span { mut from, to }, kept } = self.place_by_header(ago);
        // The stall measures back to its window's edge in stamps, which the chart may space a little differently.
        if let Some((stall, _, shift)) = &self.backlog
            && ago.is_some()
            && stall.doubt().is_none()
        {
            from = from.max(to - (to + shift).rem_euclid(SECOND));
        }
        let span = Span { from: (from - length).max(to - self.longest_span).min(from), to };
        Placed { place: Place { span, kept }, is_timed: record.times == FlowTimes::AtExport, is_evidence }
    }

    /// Places a sample at its header, or at some time relative to that.
    #[inline(always)]
    pub(crate) fn place_by_header(&mut self, relative: Option<Span>) -> Place {
        let (sent, arrived) = (self.sent, self.arrived);
        let about = |moment: Ms, span: Span| Span { from: moment + span.from, to: moment + span.to };
        let charts = self.uptime.as_mut().or(self.wall.as_mut()).and_then(|scale| scale.charts.as_mut());
        let charted = charts.zip(self.turn).and_then(|(charts, turn)| {
            let stamps = relative.map_or(turn, |span| about(turn.to, span));
            let longest = stamps.to - stamps.from;
            let place =
                charts.place(&Stamped { stamps, rounding: 0, longest, sent, arrived, is_fresh: true })?;
            Some(if relative.is_some() { place } else { Place { span: Span::at(place.span.to), ..place } })
        });
        charted.unwrap_or_else(|| Place::whole(relative.map_or(sent, |span| about(sent.to, span))))
    }
}

/// A flow's start and end relative to a header's uptime, across a wrap.
#[inline(always)]
pub(crate) fn uptimes(start: u32, end: u32, header: u32) -> Span {
    let since = |uptime: u32| Ms::from(uptime.wrapping_sub(header) as i32);
    Span { from: since(start), to: since(end) }
}

/// The same for times of day. They are cut where they are long past belief, so that no sum overflows.
#[inline(always)]
pub(crate) fn unix_times(start: i64, end: i64, header: i64) -> Span {
    let since = |stamp: i64| stamp.saturating_sub(header).clamp(-(1 << 50), 1 << 50);
    Span { from: since(start), to: since(end) }
}

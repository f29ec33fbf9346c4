//! Gives each record of a datagram the stretch of time in which its traffic passed. This runs for every record.

use floodwall_flow::FlowTimes;

use crate::chart::Place;
use crate::span::{Ms, SECOND, Span};
use crate::step::{BELIEVABLE, Charts, Stamped};

/// What the error of an offset may amount to.
pub(crate) const TOLERANCE: Ms = 25;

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
    /// Where a record with no time of its own goes.
    pub(crate) untimed: Place,
    pub(crate) longest_span: Ms,
    /// What a flow with no times is taken to have lasted.
    pub(crate) unknown_span: Ms,
    pub(crate) fine_stamps: bool,
}

impl Placer<'_> {
    /// When a record's traffic passed, and whether the record said so believably.
    #[inline(always)]
    pub(crate) fn place(&mut self, times: FlowTimes) -> (Place, bool) {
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
            return (self.ending_now(self.length_of(times)), times == FlowTimes::AtExport);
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
            })
        } else {
            let end = self.sent.to + to;
            BELIEVABLE.contains(to).then_some(Place::whole(Span { from: end - length, to: end }))
        };
        place.map_or_else(|| (self.ending_now(length), false), |place| (place, true))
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
    fn ending_now(&self, length: Ms) -> Place {
        let Span { from, to } = self.untimed.span;
        Place {
            span: Span { from: (from - length).max(to - self.longest_span).min(from), to },
            ..self.untimed
        }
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

//! Gives each record of a datagram the stretch of time in which its traffic passed. This runs for every record.

use floodwall_flow::{Datagram, FlowTimes};

use crate::clock::{BELIEVABLE, Fence, Scale, Stamp};
use crate::span::{Ms, SECOND, Span};
use crate::timeline::{UPTIME, WALL};

/// What the error of an offset may amount to.
pub(crate) const TOLERANCE: Ms = 25;

/// How a datagram's flow times relate to its header.
#[derive(Clone, Copy)]
pub(crate) struct Dating {
    /// The uptime at the header, and the clock that it was read from. IPFIX has only the time of day and a boot time.
    uptime: Option<(usize, u32)>,
    unix_ms: Option<i64>,
}

impl Dating {
    pub(crate) fn of(datagram: &Datagram) -> Self {
        let header = &datagram.header;
        let since_boot = || Some((WALL, header.unix_ms?.wrapping_sub(datagram.boot_unix_ms?) as u32));
        Self {
            uptime: header.uptime_ms.map(|uptime| (UPTIME, uptime)).or_else(since_boot),
            unix_ms: header.unix_ms,
        }
    }

    /// The clock that stamped a flow, and the flow's start and end relative to that clock's header.
    #[inline(always)]
    pub(crate) fn read(self, times: FlowTimes) -> Option<(usize, Span)> {
        match times {
            FlowTimes::Uptime { start_ms, end_ms } => self.uptime.map(|(which, header)| {
                let to = Ms::from(end_ms.wrapping_sub(header).cast_signed());
                (which, Span { from: to - length(start_ms, end_ms), to })
            }),
            FlowTimes::Unix { start_ms, end_ms } => self.unix_ms.map(|header| {
                // Times are cut where they are long past belief, so that no sum overflows.
                let since = |stamp: i64| stamp.saturating_sub(header).clamp(-(1 << 50), 1 << 50);
                (WALL, Span { from: since(start_ms), to: since(end_ms) })
            }),
            FlowTimes::Unknown | FlowTimes::Lasting { .. } | FlowTimes::AtExport => None,
        }
    }
}

/// The time between two uptimes, across a wrap.
#[inline(always)]
fn length(start_ms: u32, end_ms: u32) -> Ms {
    end_ms.wrapping_sub(start_ms).cast_signed().into()
}

/// Places the records of one datagram.
pub(crate) struct Placer {
    pub(crate) dating: Dating,
    pub(crate) scales: [Scale; 2],
    pub(crate) main: usize,
    pub(crate) sent: Span,
    pub(crate) arrived: Ms,
    /// The main clock's reading, if it is finer than a second.
    pub(crate) reading: Option<Stamp>,
    /// What a flow with no times is taken to have lasted.
    pub(crate) unknown_span: Ms,
    pub(crate) fine_stamps: bool,
}

pub(crate) struct Placed<'a> {
    pub(crate) span: Span,
    pub(crate) fence: &'a Fence,
    /// It has no believable time, and has been put at its datagram's.
    pub(crate) is_untimed: bool,
    /// Its time was a good one until a step or a correction of the clock. It is no evidence.
    pub(crate) is_astray: bool,
}

impl Placer {
    /// The time of records that have none but their datagram's.
    pub(crate) fn datagram_time(&self) -> Ms {
        if self.reading.is_some() && !self.is_astray() { self.scales[self.main].header } else { self.arrived }
    }

    /// Whether the header was written before a step back, and has been overtaken.
    fn is_astray(&self) -> bool {
        self.scales[self.main].header > self.arrived + BELIEVABLE.to
    }

    #[inline(always)]
    pub(crate) fn place(&self, times: FlowTimes) -> Placed<'_> {
        let Some((which, flow)) = self.dating.read(times) else {
            return self.ending_now(self.length_of(times), times != FlowTimes::AtExport, self.is_astray());
        };
        let Scale { header, lateness, fence } = &self.scales[which];
        let (from, to) = (header + flow.from, header + flow.to);
        // A flow that began before a step back can seem to end before its start.
        if to < from || to < self.sent.to + BELIEVABLE.from || to > self.arrived + BELIEVABLE.to {
            let is_too_late = (1..=*lateness).contains(&(to - self.arrived - BELIEVABLE.to));
            return self.ending_now(to - from, true, fence.stands() || is_too_late);
        }
        // A flow stamped in whole seconds passed at some time in that second. Left at its start, two seconds' traffic
        // could fall into one span.
        let is_rounded = from == to && !self.fine_stamps;
        let span = if is_rounded {
            Span { from: to + TOLERANCE, to: to + SECOND - 1 - TOLERANCE }
        } else {
            Span { from, to }
        };
        Placed { span, fence, is_untimed: false, is_astray: false }
    }

    /// How long a flow lasted, where no clock says when. Left at one moment, a long one would be a burst.
    #[inline(always)]
    fn length_of(&self, times: FlowTimes) -> Ms {
        match times {
            FlowTimes::AtExport => 0,
            FlowTimes::Uptime { start_ms, end_ms } => length(start_ms, end_ms),
            FlowTimes::Lasting { ms } => ms.into(),
            FlowTimes::Unknown | FlowTimes::Unix { .. } => self.unknown_span,
        }
    }

    #[inline(always)]
    fn ending_now(&self, length: Ms, is_untimed: bool, is_astray: bool) -> Placed<'_> {
        let to = self.datagram_time();
        Placed {
            span: Span { from: to - length.max(0), to },
            fence: &self.scales[self.main].fence,
            is_untimed,
            is_astray,
        }
    }
}

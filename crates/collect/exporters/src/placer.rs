//! Gives each record of a datagram the stretch of time in which its traffic passed. This runs for every record.

use floodwall_flow::{Datagram, FlowTimes, Record};

use crate::boot::Boot;
use crate::clock::{BELIEVABLE, Ceiling, Fence, Scale, Stamp};
use crate::span::{Ms, SECOND, Span};

/// What the error of an offset may amount to.
pub(crate) const TOLERANCE: Ms = 25;

/// Among flows with good times, one that ended up to this long ago has only waited in the cache.
const OLDEST: Ms = 86_400 * SECOND;
/// A flow in whole seconds that says it is this long cannot have been a ninth longer.
const ROUNDING_HARMLESS: Ms = 9 * SECOND;

/// Which of a router's clocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Uptime,
    Wall,
}

/// How a datagram's flow times relate to its header.
#[derive(Clone, Copy)]
pub(crate) struct Dating {
    /// The clock that dates uptimes, and the uptime at the header. IPFIX has only the time of day and a boot time.
    uptimes: Option<Kind>,
    uptime_ms: u32,
    /// The same for times of day.
    unix_times: Option<Kind>,
    unix_ms: i64,
}

impl Dating {
    #[inline]
    pub(crate) fn of(datagram: &Datagram, boot: &Boot) -> Self {
        let (header, unix_ms) = (&datagram.header, datagram.header.unix_ms.unwrap_or(0));
        let unix_times = header.unix_ms.map(|_| Kind::Wall);
        let (uptimes, uptime_ms) =
            match (header.uptime_ms, datagram.boot_unix_ms.filter(|stated| boot.believes(Some(*stated)))) {
                (Some(uptime), _) => (Some(Kind::Uptime), uptime),
                (None, Some(boot)) => (unix_times, unix_ms.wrapping_sub(boot) as u32),
                (None, None) => (None, 0),
            };
        Self { uptimes, uptime_ms, unix_times, unix_ms }
    }

    /// The latest end among the flows whose uptimes no clock dates.
    pub(crate) fn latest_undated(self, records: &[Record]) -> Option<u32> {
        if self.uptimes.is_some() {
            return None;
        }
        let ends = records.iter().filter_map(|record| match record.times {
            FlowTimes::Uptime { end_ms, .. } => Some(end_ms),
            _ => None,
        });
        ends.reduce(|latest, end| if length(latest, end) > 0 { end } else { latest })
    }

    /// Dates such flows by an estimate of the uptime.
    pub(crate) fn with_uptime(self, uptime_ms: u32) -> Self {
        Self { uptimes: Some(Kind::Uptime), uptime_ms, ..self }
    }

    /// The clock that stamped a flow, if any, and the flow's start and end relative to that clock's header.
    #[inline(always)]
    fn read(self, times: FlowTimes) -> (Option<Kind>, Span) {
        match times {
            FlowTimes::Uptime { start_ms, end_ms } => {
                let to = length(self.uptime_ms, end_ms);
                (self.uptimes, Span { from: to - length(start_ms, end_ms), to })
            }
            FlowTimes::Unix { start_ms, end_ms } => {
                // A time that is long past belief loses its top bits, so that no sum overflows.
                let since = |stamp: i64| (stamp << 8 >> 8) - self.unix_ms;
                (self.unix_times, Span { from: since(start_ms), to: since(end_ms) })
            }
            FlowTimes::Unknown | FlowTimes::Lasting { .. } | FlowTimes::AtExport => (None, Span::at(0)),
        }
    }

    #[inline(always)]
    pub(crate) fn kind_of(self, times: FlowTimes) -> Option<Kind> {
        self.read(times).0
    }

    /// The end of each flow that one clock has stamped.
    #[inline(always)]
    pub(crate) fn ends(self, kind: Kind, records: &[Record]) -> impl Iterator<Item = Ms> {
        records.iter().filter_map(move |record| {
            let (by, flow) = self.read(record.times);
            (by == Some(kind)).then_some(flow.to)
        })
    }
}

/// The time between two uptimes, across a wrap.
#[inline(always)]
fn length(start_ms: u32, end_ms: u32) -> Ms {
    end_ms.wrapping_sub(start_ms).cast_signed().into()
}

/// Where a flow in whole seconds passed, and the part of it that is evidence there. Each of its ends lies somewhere in
/// its second. A short one fills those seconds. A longer one runs from middle to middle, so as to meet the next record of
/// its flow, and is evidence at the least rate that it can have had.
fn unround(from: Ms, to: Ms) -> (Span, f64) {
    let length = to - from;
    if length <= SECOND {
        return (Span { from: from + TOLERANCE, to: to + SECOND - 1 - TOLERANCE }, 1.0);
    }
    let proved = if length < ROUNDING_HARMLESS { length as f64 / (length + SECOND) as f64 } else { 1.0 };
    (Span { from: from + SECOND / 2, to: to + SECOND / 2 - 1 }, proved)
}

/// Places the records of one datagram.
pub(crate) struct Placer {
    pub(crate) dating: Dating,
    /// The main clock, and the other if that stamps records too.
    pub(crate) kind: Kind,
    pub(crate) main: Scale,
    pub(crate) other: Option<Scale>,
    pub(crate) sent: Span,
    pub(crate) arrived: Ms,
    /// The main clock's reading, if it is finer than a second.
    pub(crate) reading: Option<Stamp>,
    /// How much later than their datagram the records with no times are placed.
    pub(crate) later: Ms,
    /// What a flow with no times is taken to have lasted.
    pub(crate) unknown_span: Ms,
    pub(crate) fine_stamps: bool,
    /// The other clock is only a [`Boot`]'s estimate.
    pub(crate) is_other_estimated: bool,
}

pub(crate) struct Placed {
    pub(crate) span: Span,
    pub(crate) fence: Fence,
    /// It has no believable time, and has been put at its datagram's.
    pub(crate) is_untimed: bool,
    /// Its time was a good one until a step or a correction of the clock. It is no evidence.
    pub(crate) is_astray: bool,
    /// The part of its packets that is evidence, since it may have lasted longer than its span.
    pub(crate) proved: f64,
}

impl Placer {
    /// The time of records that have none but their datagram's.
    pub(crate) fn datagram_time(&self) -> Ms {
        self.later + if self.reading.is_some() && !self.is_astray() { self.main.header } else { self.arrived }
    }

    /// See [`Scale::hidden`].
    #[inline]
    pub(crate) fn hidden(&self) -> Option<Ms> {
        self.other.and_then(|other| other.hidden).max(self.main.hidden)
    }

    /// A flow that outlasts any step that may be hiding shows its own rate, and needs no ceiling. This is how much of
    /// its start may lie over an earlier record, and by how much the step may have shortened it.
    #[inline(always)]
    pub(crate) fn overlap(&self, flow: Span) -> Option<Ms> {
        self.hidden()?;
        let step = self.other.map_or(0, |other| other.step).max(self.main.step);
        (flow.to - flow.from >= (step * 3 / 2).max(Ceiling::LONGEST_FLOW)).then_some(step)
    }

    /// Whether the header was written before a step back, and has been overtaken.
    fn is_astray(&self) -> bool {
        self.main.header > self.arrived + BELIEVABLE.to
    }

    /// Places a flow of the usual kind, which the main clock stamped finely and believably, and which lies beyond the fence.
    #[inline(always)]
    pub(crate) fn place_usual(&self, times: FlowTimes) -> Option<Span> {
        let (kind, flow) = self.dating.read(times);
        let (from, to) = (self.main.header + flow.from, self.main.header + flow.to);
        let is_usual = kind == Some(self.kind)
            && self.fine_stamps
            && self.main.fence.through < from
            && from <= to
            && self.is_believable(to);
        is_usual.then_some(Span { from, to })
    }

    #[inline(always)]
    fn is_believable(&self, end: Ms) -> bool {
        (self.sent.to + BELIEVABLE.from..=self.arrived + BELIEVABLE.to).contains(&end)
    }

    /// Places any record.
    pub(crate) fn place(&self, times: FlowTimes) -> Placed {
        let (kind, flow) = self.dating.read(times);
        let scale =
            kind.and_then(|kind| if kind == self.kind { Some(&self.main) } else { self.other.as_ref() });
        let Some(Scale { header, lateness, fence, has_stepped, stamps_well, .. }) = scale else {
            return self.ending_now(self.length_of(times), times != FlowTimes::AtExport, self.is_astray());
        };
        let (from, to) = (header + flow.from, header + flow.to);
        // A flow that began before a step back can seem to end before its start.
        let is_old = *stamps_well && !has_stepped && (self.sent.to - OLDEST..self.sent.to).contains(&to);
        if to < from || !(is_old || self.is_believable(to)) {
            let is_too_late = (1..=*lateness).contains(&(to - self.arrived - BELIEVABLE.to));
            return self.ending_now(to - from, true, *has_stepped || is_too_late || self.is_astray());
        }
        let (span, proved) = if self.fine_stamps { (Span { from, to }, 1.0) } else { unround(from, to) };
        let is_untimed = self.is_other_estimated && kind != Some(self.kind);
        Placed { span, fence: *fence, is_untimed, is_astray: false, proved }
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
    fn ending_now(&self, length: Ms, is_untimed: bool, is_astray: bool) -> Placed {
        let to = self.datagram_time();
        Placed {
            span: Span { from: to - length.max(0), to },
            fence: self.main.fence,
            is_untimed,
            is_astray,
            proved: 1.0,
        }
    }
}

//! Gives each record of a datagram the stretch of time in which its traffic passed. This runs for every record.

use floodwall_flow::{FlowTimes, Record};

use crate::span::{Ms, SECOND, Span};
use crate::step::{BELIEVABLE, Step};

/// What the error of an offset may amount to.
pub(crate) const TOLERANCE: Ms = 25;

/// One clock, as it stood for one datagram.
#[derive(Clone, Copy)]
pub(crate) struct Scale {
    /// The header's reading in monotonic time.
    pub(crate) header: Ms,
    pub(crate) grain: Ms,
    /// How much later than the estimate says its records are being placed. Cut off at their sending, they would pile up.
    pub(crate) slew: Ms,
    pub(crate) step: Option<Step>,
}

/// Places the records of one datagram.
pub(crate) struct Placer {
    pub(crate) uptime: Option<(Scale, u32)>,
    pub(crate) wall: Option<(Scale, i64)>,
    pub(crate) sent: Span,
    /// Where a record with no time of its own goes.
    pub(crate) untimed: Span,
    pub(crate) longest_span: Ms,
    /// What a flow with no times is taken to have lasted.
    pub(crate) unknown_span: Ms,
    pub(crate) fine_stamps: bool,
}

impl Placer {
    /// When a record's traffic passed, and whether the record said so believably. `None` if a step of its
    /// clock leaves that in doubt.
    #[inline(always)]
    pub(crate) fn place(&self, times: FlowTimes) -> Option<(Span, bool)> {
        let Some((scale, stamped)) = self.stamped(times) else {
            return Some((self.ending_now(self.length_of(times)), times == FlowTimes::AtExport));
        };
        let mut flow = Span { from: scale.header + stamped.from, to: scale.header + stamped.to };
        if let Some(step) = &scale.step {
            flow = step.read(flow, self.sent)?;
        }
        let length = (flow.to - flow.from).clamp(0, self.longest_span);
        if !BELIEVABLE.contains(flow.to - self.sent.to) {
            return Some((self.ending_now(length), false));
        }
        let to = if stamped.to <= scale.grain { flow.to.min(self.sent.to + scale.slew) } else { flow.to };
        if length == 0 && !self.fine_stamps {
            return Some((self.within_second(to), true));
        }
        Some((Span { from: to - length, to }, true))
    }

    /// Whether its stamps may be ones that a step back has used twice.
    pub(crate) fn follows_a_step(&self) -> bool {
        let steps =
            [self.uptime.and_then(|(scale, _)| scale.step), self.wall.and_then(|(scale, _)| scale.step)];
        steps
            .iter()
            .flatten()
            .any(|step| self.sent.to - step.when.to < SECOND + (-step.size).clamp(0, 60 * SECOND))
    }

    /// A flow's end relative to its header, and as it is placed.
    pub(crate) fn end_of(&self, record: &Record) -> Option<(Ms, Ms)> {
        let (span, _) = self.place(record.times).filter(|(_, is_timed)| *is_timed)?;
        Some((self.stamped(record.times)?.1.to, span.to))
    }

    /// A flow's times relative to its header, with the clock that stamped them.
    #[inline(always)]
    fn stamped(&self, times: FlowTimes) -> Option<(&Scale, Span)> {
        match (times, &self.uptime, &self.wall) {
            (FlowTimes::Uptime { start_ms, end_ms }, Some((scale, header)), _) => {
                Some((scale, uptimes(start_ms, end_ms, *header)))
            }
            (FlowTimes::Unix { start_ms, end_ms }, _, Some((scale, header))) => {
                Some((scale, unix_times(start_ms, end_ms, *header)))
            }
            _ => None,
        }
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
    fn ending_now(&self, length: Ms) -> Span {
        let Span { from, to } = self.untimed;
        Span { from: (from - length).max(to - self.longest_span).min(from), to }
    }

    /// A flow stamped in whole seconds passed at some time in that second. Left at its start, two seconds'
    /// traffic could fall into one span.
    fn within_second(&self, start: Ms) -> Span {
        let to = (start + SECOND - 1 - TOLERANCE).min(self.sent.to).max(start);
        Span { from: (start + TOLERANCE).min(to), to }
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

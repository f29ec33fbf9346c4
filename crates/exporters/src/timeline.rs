//! Turns the times in one stream's records into monotonic time.
//!
//! A router has up to two clocks, its uptime and its time of day. They step independently, so each has its
//! own estimate, and a record is placed by the one that stamped it.

use floodwall_flow::{Datagram, FlowTimes, Header, Record};

use crate::clock::{Clock, Era, NEARLY_A_SECOND, Reading};
use crate::sequence::Order;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A flow that ends further than this from its header has no believable time.
const FURTHEST_AHEAD: Ms = SECOND;
const FURTHEST_BEHIND: Ms = 600 * SECOND;
/// Datagrams this close behind a delayed one are part of the same backlog.
const BACKLOG: Ms = 100;
/// What the error of an offset may amount to.
const TOLERANCE: Ms = 25;

pub(crate) struct Timeline {
    uptime: Option<Clock>,
    wall: Option<Clock>,
    /// Which clocks records have been stamped by.
    stamps_uptime: bool,
    stamps_wall: bool,
    /// Some flow time was not a whole second.
    fine_stamps: bool,
    on_time_through: Ms,
    delayed_at: Ms,
}

impl Timeline {
    pub(crate) fn new(header: &Header, arrived: Ms) -> Self {
        Self {
            uptime: header.uptime_ms.map(|uptime| Clock::new(uptime.into(), arrived)),
            wall: header.unix_ms.map(|unix| Clock::new(unix, arrived)),
            stamps_uptime: false,
            stamps_wall: false,
            fine_stamps: false,
            on_time_through: LONG_AGO,
            delayed_at: LONG_AGO,
        }
    }

    fn uptime_reading(&self, header: &Header) -> Option<(&Clock, i64)> {
        let clock = self.uptime.as_ref()?;
        Some((clock, clock.unwrap(header.uptime_ms?)))
    }

    fn wall_reading(&self, header: &Header) -> Option<(&Clock, i64)> {
        Some((self.wall.as_ref()?, header.unix_ms?))
    }

    /// Whether records depend on the uptime, and on the time of day. A step of the other is of no account.
    fn in_use(&self) -> (bool, bool) {
        let uptime = self.uptime.is_some() && (self.stamps_uptime || !self.stamps_wall);
        (uptime, self.stamps_wall || !uptime)
    }

    fn clocks(&self) -> impl Iterator<Item = &Clock> {
        let (uptime, wall) = self.in_use();
        self.uptime.iter().filter(move |_| uptime).chain(self.wall.iter().filter(move |_| wall))
    }

    /// The clock that says when a datagram was sent, with its reading.
    fn main_reading(&self, header: &Header) -> Option<(&Clock, i64)> {
        if self.in_use().0 { self.uptime_reading(header) } else { self.wall_reading(header) }
    }

    /// How far behind the newest header this one is.
    pub(crate) fn age(&self, header: &Header) -> Ms {
        self.main_reading(header).map_or(0, |(clock, reading)| clock.age(reading))
    }

    pub(crate) fn steps_back(&self, header: &Header, arrived: Ms, order: Order) -> bool {
        self.main_reading(header).is_some_and(|(clock, reading)| clock.steps_back(reading, arrived, order))
    }

    pub(crate) fn is_settling(&self) -> bool {
        self.clocks().any(Clock::is_settling)
    }

    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        self.clocks().filter_map(Clock::doubted_since).min()
    }

    pub(crate) fn precision(&self) -> Ms {
        let stamps = if (self.stamps_uptime || self.stamps_wall) && !self.fine_stamps { SECOND } else { 0 };
        stamps.max(self.clock_precision())
    }

    pub(crate) fn clock_precision(&self) -> Ms {
        self.clocks().map(Clock::precision).max().unwrap_or(0)
    }

    /// Monotonic time less the router's time of day.
    pub(crate) fn wall_offset(&self) -> Option<Ms> {
        self.wall.as_ref().map(Clock::offset)
    }

    pub(crate) fn handle_time(&mut self, now: Ms) {
        self.uptime.iter_mut().chain(&mut self.wall).for_each(|clock| clock.handle_time(now));
    }

    /// Learns how the records of a datagram are stamped.
    pub(crate) fn observe_stamps(&mut self, datagram: &Datagram) {
        let ends = [datagram.records.first(), datagram.records.last()];
        for record in ends.into_iter().flatten() {
            match record.times {
                FlowTimes::Uptime { .. } if self.uptime.is_some() => self.stamps_uptime = true,
                FlowTimes::Uptime { .. } => self.stamps_wall |= datagram.boot_unix_ms.is_some(),
                FlowTimes::Unix { .. } => self.stamps_wall = true,
                FlowTimes::Unknown | FlowTimes::AtExport => {}
            }
        }
        self.fine_stamps = self.fine_stamps
            || datagram.records.iter().any(|record| match record.times {
                FlowTimes::Uptime { end_ms, .. } => end_ms % 1000 != 0,
                FlowTimes::Unix { end_ms, .. } => end_ms % SECOND != 0,
                FlowTimes::Unknown | FlowTimes::AtExport => false,
            });
    }

    /// Takes in a datagram's header. If a clock in use stepped, returns the sending times that it affects.
    pub(crate) fn observe(&mut self, datagram: &Datagram, arrived: Ms, order: Order) -> Option<Span> {
        self.observe_stamps(datagram);
        let (uses_uptime, uses_wall) = self.in_use();
        let header = &datagram.header;

        let mut steps = [None, None];
        if let (Some(clock), Some(uptime)) = (&mut self.uptime, header.uptime_ms) {
            let header = clock.unwrap(uptime);
            let latest_flow_end = latest_end(clock, datagram, |record| match record.times {
                FlowTimes::Uptime { end_ms, .. } => Some(header + since(end_ms, uptime)),
                _ => None,
            });
            let step = clock.observe(&Reading { header, latest_flow_end, arrived, order });
            steps[0] = step.filter(|_| uses_uptime);
        }
        if let (Some(clock), Some(header)) = (&mut self.wall, header.unix_ms) {
            let boot = datagram.boot_unix_ms;
            let end = |record: &Record| match record.times {
                FlowTimes::Unix { end_ms, .. } => Some(end_ms),
                FlowTimes::Uptime { end_ms, .. } => Some(header + since(end_ms, uptime_at(header, boot?))),
                _ => None,
            };
            let latest_flow_end = if uses_wall { latest_end(clock, datagram, end) } else { None };
            let step = clock.observe(&Reading { header, latest_flow_end, arrived, order });
            steps[1] = step.filter(|_| uses_wall);
        }
        steps.into_iter().flatten().reduce(Span::cover)
    }

    /// When a datagram was sent: a moment, unless its header has whole seconds and it was delayed.
    pub(crate) fn sent(&self, header: &Header, arrived: Ms) -> Span {
        let Some((clock, reading)) = self.main_reading(header) else { return Span::at(arrived) };
        let from = (reading + clock.offset_for(reading, arrived)).min(arrived);
        let to = from + clock.grain();
        if to == from {
            Span::at(from)
        } else if arrived > to + TOLERANCE {
            Span { from: if self.on_time_through < to { from.max(self.on_time_through) } else { from }, to }
        } else if arrived - self.delayed_at < BACKLOG {
            Span { from, to: arrived }
        } else {
            Span::at(arrived)
        }
    }

    /// Prepares to place a datagram's records. `lag` is the longest that is usual for this stream.
    pub(crate) fn placer(&mut self, datagram: &Datagram, arrived: Ms, longest_span: Ms, lag: Ms) -> Placer {
        let header = &datagram.header;
        let sent = self.sent(header, arrived);
        if sent.to < arrived {
            self.delayed_at = arrived;
        } else if sent.from == sent.to {
            self.on_time_through = self.on_time_through.max(arrived);
        }
        let scale = |(clock, reading): (&Clock, i64)| {
            let offset = clock.offset_for(reading, arrived);
            let previous = clock.previous_era(arrived).map(|era| Era { offset: era.offset - offset, ..era });
            Scale { header: reading + offset, grain: clock.grain(), previous }
        };
        let wall = self.wall_reading(header).map(|reading| (scale(reading), reading.1));
        let uptime = match header.uptime_ms {
            Some(uptime) => self.uptime_reading(header).map(|reading| (scale(reading), uptime)),
            None => wall.zip(datagram.boot_unix_ms).map(|((wall, unix), boot)| (wall, uptime_at(unix, boot))),
        };
        Placer { uptime, wall, sent, longest_span, lag, fine_stamps: self.fine_stamps }
    }
}

/// The latest flow end in a datagram, if its clock needs one.
fn latest_end(clock: &Clock, datagram: &Datagram, end: impl Fn(&Record) -> Option<i64>) -> Option<i64> {
    clock.has_whole_seconds().then(|| datagram.records.iter().filter_map(end).max()).flatten()
}

/// Signed milliseconds from one uptime to another, across a wrap.
fn since(uptime: u32, earlier: u32) -> Ms {
    Ms::from(uptime.wrapping_sub(earlier) as i32)
}

fn uptime_at(unix_ms: i64, boot_unix_ms: i64) -> u32 {
    unix_ms.wrapping_sub(boot_unix_ms) as u32
}

/// One clock, as it stood for one datagram.
#[derive(Clone, Copy)]
struct Scale {
    /// The header's reading in monotonic time.
    header: Ms,
    grain: Ms,
    /// Its offset is relative to the current one.
    previous: Option<Era>,
}

/// Places the records of one datagram.
pub(crate) struct Placer {
    uptime: Option<(Scale, u32)>,
    wall: Option<(Scale, i64)>,
    pub(crate) sent: Span,
    longest_span: Ms,
    lag: Ms,
    fine_stamps: bool,
}

impl Placer {
    /// When a record's traffic passed, and whether the record said so believably.
    #[inline(always)]
    pub(crate) fn place(&self, times: FlowTimes) -> (Span, bool) {
        // Far enough to be unbelievable, and near enough that no sum overflows.
        let near = |stamp: i64, header: i64| stamp.saturating_sub(header).clamp(-(1 << 50), 1 << 50);
        let (scale, start, end) = match (times, &self.uptime, &self.wall) {
            (FlowTimes::AtExport, ..) => return (self.sent, true),
            (FlowTimes::Uptime { start_ms, end_ms }, Some((scale, header)), _) => {
                (scale, since(start_ms, *header), since(end_ms, *header))
            }
            (FlowTimes::Unix { start_ms, end_ms }, _, Some((scale, header))) => {
                (scale, near(start_ms, *header), near(end_ms, *header))
            }
            _ => return (self.sent, false),
        };
        let (mut from, mut to) = (scale.header + start, scale.header + end);
        if let Some(era) = scale.previous {
            (from, to) = (self.across_step(from, era), self.across_step(to, era));
        }
        let length = (to - from).clamp(0, self.longest_span);
        let believable = (-FURTHEST_BEHIND..=FURTHEST_AHEAD).contains(&(to - self.sent.to));
        if !believable {
            return (Span { from: self.sent.from - length, to: self.sent.to }, false);
        }
        if end <= scale.grain {
            to = to.min(self.sent.to);
        }
        if length == 0 && !self.fine_stamps {
            return (self.within_second(to), true);
        }
        (Span { from: to - length, to }, true)
    }

    /// A flow stamped in whole seconds passed at some time in that second. Left at its start, two seconds'
    /// traffic could fall into one span.
    fn within_second(&self, start: Ms) -> Span {
        let to = (start + SECOND - 1 - TOLERANCE).min(self.sent.to).max(start);
        Span { from: (start + TOLERANCE).min(to), to }
    }

    /// A stamp that makes sense only by the clock as it was before a step was made before that step.
    #[cold]
    fn across_step(&self, moment: Ms, era: Era) -> Ms {
        let usual = Span { from: self.sent.from - self.lag - 300, to: self.sent.to + 2 * TOLERANCE };
        let earlier = moment + era.offset;
        let fits = earlier <= era.ended + 2 * TOLERANCE
            && earlier >= usual.from.min(self.sent.from - (era.offset.abs() / 2).min(FURTHEST_BEHIND));
        // A step ahead of a second or more shows at once, so what seems to lie before it is old.
        let skipped = era.offset >= NEARLY_A_SECOND && moment < era.ended - 4 * TOLERANCE;
        if fits && (skipped || !usual.contains(moment)) { earlier } else { moment }
    }
}

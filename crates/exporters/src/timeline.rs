//! Turns the times in one stream's records into monotonic time.
//!
//! A router has up to two clocks, its uptime and its time of day. They step independently, so each has its
//! own estimate, and a record is placed by the one that stamped it.

use floodwall_flow::{Datagram, FlowTimes, Header, Record};

use crate::clock::{Clock, EXACT, Reading, Stamps};
use crate::placer::{Placer, Scale, TOLERANCE, unix_times, uptimes};
use crate::sequence::Order;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::step::{BELIEVABLE, Charts};

/// Datagrams this close behind a delayed one are part of the same backlog.
const BACKLOG: Ms = 100;
/// A shorter step ahead may be a stall in which a delay ended, and a shorter one back may be reordering.
const LONGEST_SKIP: Ms = 5 * SECOND;
/// The cap on a flow's span when no active timeout is known.
const DEFAULT_SPAN: Ms = 120 * SECOND;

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
    uptime_charts: Charts,
    wall_charts: Charts,
    /// The last two readings of the main clock that records were placed by.
    turn: Span,
    own: Own,
}

/// The last datagram, for [`Timeline::own_time`].
#[derive(Clone, Copy, Default)]
struct Own {
    time: Ms,
    sent: Ms,
    reading: Option<i64>,
    /// When its clock was last set back.
    set_back: Option<Span>,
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
            uptime_charts: Charts::new(),
            wall_charts: Charts::new(),
            turn: Span::at(LONG_AGO),
            own: Own::default(),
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

    pub(crate) fn stop_settling(&mut self) {
        self.uptime.iter_mut().chain(&mut self.wall).for_each(Clock::stop_settling);
    }

    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        self.clocks().filter_map(Clock::doubted_since).min()
    }

    /// Whether its records have times of their own.
    pub(crate) fn has_stamps(&self) -> bool {
        self.stamps_uptime || self.stamps_wall
    }

    /// How late its estimate may place records. `shift` is true time less monotonic time.
    ///
    /// `None` for a stream that is too coarse or too slow to be promised exactness.
    pub(crate) fn play(&self, is_busy: bool, shift: Ms) -> Option<Ms> {
        let (clock, right) = if self.in_use().1 { (&self.wall, Some(-shift)) } else { (&self.uptime, None) };
        let promised =
            clock.as_ref().filter(|clock| self.fine_stamps && (is_busy || clock.precision() <= EXACT));
        promised.map(|clock| clock.play(right))
    }

    /// How much later than the estimate says records are being placed.
    fn lateness(&self) -> Ms {
        self.uptime_charts.lateness().max(self.wall_charts.lateness())
    }

    /// Whether a clock has been set back since records were last placed.
    pub(crate) fn has_stepped_back(&self) -> bool {
        self.uptime_charts.has_stepped_back() || self.wall_charts.has_stepped_back()
    }

    /// Whether flows sent then may have stamps that a step has used twice.
    pub(crate) fn follows_a_step(&self, sent: Span) -> bool {
        self.uptime_charts.follows_a_step(sent) || self.wall_charts.follows_a_step(sent)
    }

    pub(crate) fn precision(&self) -> Ms {
        let stamps = if self.has_stamps() && !self.fine_stamps { SECOND } else { 0 };
        stamps.max(self.clock_precision())
    }

    pub(crate) fn clock_precision(&self) -> Ms {
        self.clocks().map(Clock::precision).max().unwrap_or(0) + self.lateness()
    }

    /// Monotonic time less the router's time of day.
    pub(crate) fn wall_offset(&self) -> Option<Ms> {
        self.wall.as_ref().map(Clock::offset)
    }

    /// Returns the same as [`Self::observe`].
    pub(crate) fn handle_time(&mut self, now: Ms) -> Option<Span> {
        let (uses_uptime, uses_wall) = self.in_use();
        let step = |clock: &mut Option<Clock>, used| clock.as_mut()?.handle_time(now).filter(|_| used);
        let steps = [step(&mut self.uptime, uses_uptime), step(&mut self.wall, uses_wall)];
        self.after_steps(steps)
    }

    /// Learns how the records of a datagram are stamped.
    pub(crate) fn observe_stamps(&mut self, datagram: &Datagram) {
        let ends = [datagram.records.first(), datagram.records.last()];
        for record in ends.into_iter().flatten() {
            match record.times {
                FlowTimes::Uptime { .. } if self.uptime.is_some() => self.stamps_uptime = true,
                FlowTimes::Uptime { .. } => self.stamps_wall |= datagram.boot_unix_ms.is_some(),
                FlowTimes::Unix { .. } => self.stamps_wall = true,
                FlowTimes::Unknown | FlowTimes::Lasting { .. } | FlowTimes::AtExport => {}
            }
        }
        self.fine_stamps = self.fine_stamps
            || datagram.records.iter().any(|record| match record.times {
                FlowTimes::Uptime { end_ms, .. } => end_ms % 1000 != 0,
                FlowTimes::Unix { end_ms, .. } => end_ms % SECOND != 0,
                FlowTimes::Unknown | FlowTimes::Lasting { .. } | FlowTimes::AtExport => false,
            });
    }

    /// Takes in a datagram's header. If a clock in use stepped, returns the sending times that it affects.
    pub(crate) fn observe(
        &mut self,
        datagram: &Datagram,
        arrived: Ms,
        order: Order,
        skips: bool,
    ) -> Option<Span> {
        self.observe_stamps(datagram);
        let (uses_uptime, uses_wall) = self.in_use();
        let header = &datagram.header;

        let mut steps = [None, None];
        if let (Some(clock), Some(uptime)) = (&mut self.uptime, header.uptime_ms) {
            let header = clock.unwrap(uptime);
            let stamps = stamps(clock, header, arrived, datagram, |record| match record.times {
                FlowTimes::Uptime { start_ms, end_ms } => Some(uptimes(start_ms, end_ms, uptime)),
                _ => None,
            });
            let step = clock.observe(&Reading { header, stamps, arrived, order, skips });
            steps[0] = step.filter(|_| uses_uptime);
        }
        if let (Some(clock), Some(header)) = (&mut self.wall, header.unix_ms) {
            let boot = datagram.boot_unix_ms;
            let times = |record: &Record| match record.times {
                FlowTimes::Unix { start_ms, end_ms } => Some(unix_times(start_ms, end_ms, header)),
                FlowTimes::Uptime { start_ms, end_ms } => {
                    Some(uptimes(start_ms, end_ms, uptime_at(header, boot?)))
                }
                _ => None,
            };
            let stamps = if uses_wall { stamps(clock, header, arrived, datagram, times) } else { None };
            let step = clock.observe(&Reading { header, stamps, arrived, order, skips });
            steps[1] = step.filter(|_| uses_wall);
        }
        self.after_steps(steps)
    }

    fn after_steps(&mut self, steps: [Option<Span>; 2]) -> Option<Span> {
        let clocks = [(&self.uptime, &mut self.uptime_charts), (&self.wall, &mut self.wall_charts)];
        for ((clock, charts), step) in clocks.into_iter().zip(steps) {
            clock.iter().filter(|_| step.is_some()).for_each(|clock| charts.handle_step(clock));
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

    /// When a datagram was sent, by a time that runs as its router's does, whatever becomes of the offset, and
    /// that never steps. Datagrams must be given in the order of their arrival.
    pub(crate) fn own_time(&mut self, header: &Header, arrived: Ms) -> Span {
        let sent = self.sent(header, arrived);
        // A datagram from before a step back, if it was overtaken, would seem far ahead.
        let is_fine = |(clock, reading): &(&Clock, i64)| {
            clock.runs() && clock.grain() == 0 && clock.offset_for(*reading, arrived) >= clock.offset()
        };
        let (clock, reading) = self.main_reading(header).filter(is_fine).unzip();
        let set_back = clock.and_then(Clock::last_era).filter(|era| era.was_set_back).map(|era| era.ended);
        let (last, elapsed) = (self.own, sent.to - self.own.sent);
        let least = if set_back.is_some() && set_back != last.set_back { 0 } else { -LONGEST_SKIP };
        let stride = reading.zip(last.reading).map(|(reading, last)| reading - last);
        let stride = stride.filter(|stride| (least..elapsed.max(0) + LONGEST_SKIP).contains(stride));
        let time = last.time + stride.unwrap_or(if reading.is_some() { elapsed.max(0) } else { elapsed });
        self.own = Own { time, sent: sent.to, reading, set_back: set_back.or(last.set_back) };
        Span { from: time - (sent.to - sent.from), to: time }
    }

    /// Prepares to place a datagram's records. `lag` is the longest that is usual for this stream.
    pub(crate) fn placer(
        &mut self,
        datagram: &Datagram,
        arrived: Ms,
        timeout: Option<Ms>,
        lag: Ms,
        lean: Ms,
    ) -> Placer<'_> {
        let header = &datagram.header;
        let sent = self.sent(header, arrived);
        if sent.to < arrived {
            self.delayed_at = arrived;
        } else if sent.from == sent.to {
            self.on_time_through = self.on_time_through.max(arrived);
        }
        let (uses_uptime, uses_wall) = self.in_use();
        let main = self.main_reading(header).filter(|(clock, _)| clock.grain() == 0 && !self.has_stamps());
        let turn = main.map(|(_, reading)| reading).map(|reading| self.turn_of(reading));
        let scale = |clock: &Clock, header, is_used: bool, charts| {
            let mut charts: Option<&mut Charts> = (clock.runs() && is_used).then_some(charts);
            charts.iter_mut().for_each(|charts| charts.follow(clock, lean, arrived, lag));
            Scale { header, charts }
        };
        let uptime = (self.uptime.as_ref().zip(header.uptime_ms))
            .map(|(clock, uptime)| scale(clock, clock.unwrap(uptime), uses_uptime, &mut self.uptime_charts));
        let wall = (self.wall.as_ref().zip(header.unix_ms))
            .map(|(clock, unix)| scale(clock, unix, uses_wall, &mut self.wall_charts));

        let since_boot = || Some(uptime_at(header.unix_ms?, datagram.boot_unix_ms?));
        let charts = [&uptime, &wall].into_iter().flatten().filter_map(|scale| scale.charts.as_ref());
        let slew = charts.map(|charts| charts.lateness()).max().unwrap_or(0);
        Placer {
            slew,
            backlog: None,
            has_moved: false,
            is_crowded: false,
            uptime,
            wall,
            header_uptime: header.uptime_ms.or_else(since_boot),
            sent,
            arrived,
            turn,
            longest_span: timeout.unwrap_or(DEFAULT_SPAN),
            unknown_span: timeout.unwrap_or(0),
            fine_stamps: self.fine_stamps,
        }
    }

    /// Takes a span of [`Self::own_time`] to monotonic time.
    pub(crate) fn of_own(&self, span: Span) -> Span {
        let shift = self.own.sent - self.own.time;
        Span { from: span.from + shift, to: span.to + shift }
    }

    /// The stamps whose samples a datagram carries: those since the reading before its own.
    fn turn_of(&mut self, reading: i64) -> Span {
        if reading != self.turn.to {
            let from = if (1..DEFAULT_SPAN).contains(&(reading - self.turn.to)) {
                self.turn.to + 1
            } else {
                reading
            };
            self.turn = Span { from, to: reading };
        }
        self.turn
    }
}

/// The flow times of a datagram, if its clock needs them. `times` gives a record's, relative to the header.
fn stamps(
    clock: &Clock,
    header: i64,
    arrived: Ms,
    datagram: &Datagram,
    times: impl Fn(&Record) -> Option<Span>,
) -> Option<Stamps> {
    if !clock.has_whole_seconds() {
        return None;
    }
    // A silence can hide a step back from the header. Flows from before it then end after their header, but not after now.
    let now = if clock.age(header) <= 0 { arrived - clock.offset() - header } else { 0 };
    let sane = BELIEVABLE.from..now.max(SECOND);
    let mut flows = datagram.records.iter().filter_map(times).filter(|flow| sane.contains(&flow.to));
    let first = flows.next()?;
    let (mut oldest, mut latest_end, mut disorder) = (first, first.to, 0);
    let (mut sum, mut count) = (first.to, 1);
    for flow in flows {
        (sum, count) = (sum + flow.to, count + 1);
        oldest = Span { from: oldest.from.min(flow.from), to: oldest.to.min(flow.to) };
        (latest_end, disorder) = (latest_end.max(flow.to), disorder.max(latest_end - flow.to));
    }
    let oldest = Span { from: header + oldest.from, to: header + oldest.to };
    let (latest_end, mean_end) = (header + latest_end, header + sum / count);
    Some(Stamps { latest_end, mean_end, oldest, disorder, records: datagram.records.len() })
}

fn uptime_at(unix_ms: i64, boot_unix_ms: i64) -> u32 {
    unix_ms.wrapping_sub(boot_unix_ms) as u32
}

//! The clocks of one stream.
//!
//! A router has up to two, its uptime and its time of day. They step independently, so each has its own estimate, and
//! a record is placed by the one that stamped it.

use floodwall_flow::{Datagram, FlowTimes, Header};

use crate::clock::{Arrival, Clock, Fence, Scale, Stamp};
use crate::placer::{Dating, Placer, TOLERANCE};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Datagrams this close behind a delayed one are part of the same backlog.
const BACKLOG: Ms = 100;
pub(crate) const UPTIME: usize = 0;
pub(crate) const WALL: usize = 1;

pub(crate) struct Timeline {
    /// By [`UPTIME`] and [`WALL`], as is which of them have stamped records.
    clocks: [Option<Clock>; 2],
    stamps: [bool; 2],
    /// Some flow time was not a whole second.
    fine_stamps: bool,
    on_time_through: Ms,
    delayed_at: Ms,
}

impl Timeline {
    pub(crate) fn new(header: &Header, arrived: Ms) -> Self {
        let readings = [header.uptime_ms.map(i64::from), header.unix_ms];
        Self {
            clocks: readings.map(|reading| Some(Clock::new(Stamp(reading?), arrived))),
            stamps: [false; 2],
            fine_stamps: false,
            on_time_through: LONG_AGO,
            delayed_at: LONG_AGO,
        }
    }

    fn reading(&self, which: usize, header: &Header) -> Option<(&Clock, Stamp)> {
        let clock = self.clocks[which].as_ref()?;
        Some((clock, if which == UPTIME { clock.unwrap(header.uptime_ms?) } else { Stamp(header.unix_ms?) }))
    }

    /// The clock that says when a datagram was sent.
    fn main(&self) -> usize {
        if self.clocks[UPTIME].is_some() && (self.stamps[UPTIME] || !self.stamps[WALL]) {
            UPTIME
        } else {
            WALL
        }
    }

    /// Whether records depend on a clock. A step of the other is of no account.
    fn uses(&self, which: usize) -> bool {
        which == self.main() || self.stamps[which]
    }

    fn used(&self) -> impl Iterator<Item = &Clock> {
        [UPTIME, WALL]
            .into_iter()
            .filter(|which| self.uses(*which))
            .filter_map(|which| self.clocks[which].as_ref())
    }

    /// How far behind the newest header this one is.
    pub(crate) fn age(&self, header: &Header) -> Ms {
        self.reading(self.main(), header).map_or(0, |(clock, reading)| clock.age(reading))
    }

    /// See [`Clock::jumps`].
    pub(crate) fn jumps(&self, header: &Header, arrival: Arrival) -> bool {
        self.reading(self.main(), header).is_some_and(|(clock, reading)| clock.jumps(reading, arrival))
    }

    /// Whether records must wait beyond the next tick.
    pub(crate) fn is_unsure(&self) -> bool {
        self.used().any(|clock| clock.is_unsure(self.has_stamps()))
    }

    /// By how much the later datagrams of a burst may yet correct the estimate.
    pub(crate) fn coarseness(&self) -> Ms {
        self.used().map(Clock::coarseness).max().filter(|_| self.has_stamps()).unwrap_or(0)
    }

    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        self.used().filter_map(Clock::doubted_since).min()
    }

    /// Whether its records have times of their own.
    pub(crate) fn has_stamps(&self) -> bool {
        self.stamps != [false; 2]
    }

    pub(crate) fn precision(&self) -> Ms {
        let stamps = if self.has_stamps() && !self.fine_stamps { SECOND } else { 0 };
        stamps.max(self.clock_precision())
    }

    pub(crate) fn clock_precision(&self) -> Ms {
        self.used().map(Clock::precision).max().unwrap_or(0)
    }

    /// Monotonic time less the router's time of day.
    pub(crate) fn wall_offset(&self) -> Option<Ms> {
        Some(self.clocks[WALL].as_ref()?.offset().moment_of(Stamp(0)))
    }

    /// When the datagrams were sent that steps have affected since this was last asked.
    pub(crate) fn take_step(&mut self) -> Option<Span> {
        let steps = [UPTIME, WALL]
            .map(|which| self.clocks[which].as_mut()?.stepped.take().filter(|_| self.uses(which)));
        steps.into_iter().flatten().reduce(Span::cover)
    }

    pub(crate) fn handle_time(&mut self, now: Ms) {
        self.clocks.iter_mut().flatten().for_each(|clock| clock.handle_time(now));
    }

    /// Learns how the records of a datagram are stamped.
    pub(crate) fn observe_stamps(&mut self, datagram: &Datagram) {
        let dating = Dating::of(datagram);
        for record in [datagram.records.first(), datagram.records.last()].into_iter().flatten() {
            if let Some((which, _)) = dating.read(record.times) {
                self.stamps[which] = true;
            }
        }
        self.fine_stamps = self.fine_stamps
            || datagram.records.iter().any(|record| match record.times {
                FlowTimes::Uptime { end_ms, .. } => end_ms % 1000 != 0,
                FlowTimes::Unix { end_ms, .. } => end_ms % SECOND != 0,
                FlowTimes::Unknown | FlowTimes::Lasting { .. } | FlowTimes::AtExport => false,
            });
    }

    /// Takes in a datagram, and returns whether its records may be evidence.
    pub(crate) fn observe(&mut self, datagram: &Datagram, arrival: Arrival) -> bool {
        self.observe_stamps(datagram);
        let (dating, mut is_evidence) = (Dating::of(datagram), true);
        for which in [UPTIME, WALL] {
            let reading = self.reading(which, &datagram.header).map(|(_, reading)| reading);
            let Some((clock, header)) = self.clocks[which].as_mut().zip(reading) else { continue };
            let records = if self.stamps[which] { &datagram.records[..] } else { &[] };
            let flows = records.iter().filter_map(|record| {
                let (by, flow) = dating.read(record.times)?;
                (by == which).then_some((flow.to, record.packets))
            });
            is_evidence &= clock.observe(header, flows, arrival);
        }
        is_evidence
    }

    /// When a datagram was sent: a moment, unless its header has whole seconds and it was delayed.
    pub(crate) fn sent(&self, header: &Header, arrived: Ms) -> Span {
        let Some((clock, reading)) = self.reading(self.main(), header).filter(|(clock, _)| clock.runs())
        else {
            return Span::at(arrived);
        };
        let from = clock.offset().moment_of(reading).min(arrived);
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
    pub(crate) fn placer(
        &mut self,
        datagram: &Datagram,
        arrived: Ms,
        timeout: Option<Ms>,
        lag: Ms,
    ) -> Placer {
        let sent = self.sent(&datagram.header, arrived);
        if sent.to < arrived {
            self.delayed_at = arrived;
        } else if sent.from == sent.to {
            self.on_time_through = self.on_time_through.max(arrived);
        }
        let scales = [UPTIME, WALL].map(|which| {
            let reading = self
                .reading(which, &datagram.header)
                .filter(|_| self.uses(which))
                .map(|(_, reading)| reading);
            let placed = self.clocks[which]
                .as_mut()
                .zip(reading)
                .map(|(clock, header)| clock.place(header, arrived, lag));
            placed.unwrap_or(Scale { header: sent.to, lateness: 0, fence: Fence::NONE })
        });
        let main = self.main();
        let fine =
            self.reading(main, &datagram.header).filter(|(clock, _)| clock.runs() && clock.grain() == 0);
        Placer {
            dating: Dating::of(datagram),
            scales,
            main,
            sent,
            arrived,
            reading: fine.map(|(_, reading)| reading),
            unknown_span: timeout.unwrap_or(0),
            fine_stamps: self.fine_stamps,
        }
    }

    /// Records have been placed up to this moment.
    pub(crate) fn fill(&mut self, moment: Ms) {
        self.clocks.iter_mut().flatten().for_each(|clock| clock.fill(moment));
    }
}

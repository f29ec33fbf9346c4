//! The collector's reading half: datagrams in, batches of records out.

use std::ops::Range;
use std::sync::Arc;

use floodwall_exporters::{Batch, Exporters, Refusal};
use floodwall_model::{Instant, Plan, Plans, Time};

use crate::Received;
use crate::intake::{Moment, Sink};

/// Where the batches go: to the sink, or to the thread that has it.
pub(crate) trait TakesBatches {
    fn add(&mut self, batch: &Batch, arrived: Instant);

    /// Sets the plan for the batches that follow.
    fn set_plan(&mut self, plan: &Arc<Plan>);
}

impl TakesBatches for Sink {
    fn add(&mut self, batch: &Batch, arrived: Instant) {
        Sink::add(self, batch, arrived);
    }

    fn set_plan(&mut self, plan: &Arc<Plan>) {
        Sink::set_plan(self, plan);
    }
}

pub(crate) struct Intake {
    pub(crate) exporters: Exporters,
    pub(crate) now: Moment,
    /// Every datagram that arrived before this has been handled, or counted in `drops`.
    pub(crate) read_through: Instant,
    /// The socket's drop count, as far as it has been accounted for.
    pub(crate) drops: u32,
    /// When that last rose, until the shortage is told.
    pub(crate) overflowed_at: Option<Instant>,
    /// What arrived before this is not decoded, and so many datagrams have not been.
    skips_until: Instant,
    pub(crate) skipped: u64,
    plans: Plans,
    /// The times of arrival for which the settings in hand hold.
    settled: Range<Time>,
}

impl Intake {
    /// `since` is a moment from which the socket has been listening.
    pub(crate) fn new(exporters: Exporters, plans: Plans, since: Moment) -> Self {
        Self {
            exporters,
            now: since,
            read_through: since.instant,
            drops: 0,
            overflowed_at: None,
            skips_until: Instant(i64::MIN),
            skipped: 0,
            plans,
            settled: Range::default(),
        }
    }

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        (self.plans, self.settled) = (plans, Range::default());
    }

    /// A plan's settings apply to what arrives from its first second on, which is when its limits do.
    #[inline]
    fn follow_plan(&mut self, sink: &mut dyn TakesBatches) {
        let time = self.now.time_at(self.read_through);
        if !self.settled.contains(&time) {
            self.settle(time, sink);
        }
    }

    #[cold]
    fn settle(&mut self, time: Time, sink: &mut dyn TakesBatches) {
        let starts = || self.plans.iter().map(|plan| Time::start_of(plan.from));
        self.settled = starts().filter(|start| *start <= time).max().unwrap_or(Time(i64::MIN))
            ..starts().filter(|start| *start > time).min().unwrap_or(Time(i64::MAX));
        let plan = self.plans.at(time.epoch());
        self.exporters.set_settings(plan.policy.exporters.clone());
        sink.set_plan(plan);
    }

    pub(crate) fn handle_datagram(
        &mut self,
        datagram: Received,
        sink: &mut dyn TakesBatches,
    ) -> Result<(), Refusal> {
        let Received { source, payload, arrived, drops } = datagram;
        if arrived < self.skips_until {
            self.skipped += 1;
            return Ok(());
        }
        self.handle_drops(drops, arrived);
        self.read_through = self.read_through.max(arrived);
        self.follow_plan(sink);
        self.exporters.handle_datagram(source, payload, arrived, &mut |batch| sink.add(batch, arrived))
    }

    /// Gives up all that has yet to be read of a hole.
    pub(crate) fn skip(&mut self, hole: Range<Instant>) {
        (self.read_through, self.skips_until) = (self.read_through.max(hole.end), hole.end);
        self.exporters.handle_hole(hole);
    }

    /// The socket has been read to its end. Before that reading began, at some point in `asked`, it said that
    /// it had dropped `drops`.
    ///
    /// The kernel attaches its drop count only to the next datagram, and there may be none.
    pub(crate) fn handle_empty(&mut self, asked: Range<Instant>, drops: u32) {
        self.handle_drops(drops, asked.end);
        self.read_through = self.read_through.max(asked.start);
    }

    fn handle_drops(&mut self, drops: u32, by: Instant) {
        // A count from before the reading can be older than one that came on a datagram.
        let new = drops.wrapping_sub(self.drops);
        if new.cast_signed() > 0 {
            (self.drops, self.overflowed_at) = (drops, Some(by));
            self.exporters.handle_socket_drops(new, by);
        }
    }

    pub(crate) fn release_all(&mut self, sink: &mut Sink) {
        let through = self.read_through;
        self.exporters.release_all(&mut |batch| sink.add(batch, through));
    }

    /// Lets the exporters pass on what they have held back. Returns `read_through` in true time.
    pub(crate) fn handle_tick(&mut self, sink: &mut dyn TakesBatches) -> Time {
        self.follow_plan(sink);
        let (through, read_at) = (self.read_through, self.now.time_at(self.read_through));
        self.exporters.handle_tick(through, read_at, &mut |batch| sink.add(batch, through));
        read_at
    }
}

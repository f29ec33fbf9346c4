//! The collector's core: datagrams in, deltas out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use floodwall_alarm::Forwarder;
use floodwall_exporters::{Exporters, Flows, Refusal, Roster, Verdict};
use floodwall_flow::{Decoder, Record};
use floodwall_model::{Class, Epoch, Instant, Plans, Role, ShardId, Time};
use floodwall_sketch::{Sample, Treatment};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::{Delta, Incarnation, Sighting};
use floodwall_wire::dual::{Folded, Parcel, Source};
use ipnet::IpNet;

use crate::Received;
use crate::apart::{Apart, Place};
use crate::counter::Harvest;
use crate::dealer::{Dealer, Order, Report};
use crate::sightings::Sightings;
use crate::streams::{Progress, Streams};
use crate::trusted::Trusted;

/// A delta tells when its newest datagram arrived, and old evidence must not pass for new. So when a backlog
/// is read, as after a pause, no delta covers more than this much of it.
const LONGEST_DELTA: Duration = Duration::from_millis(250);
/// The sketcher may hold light traffic back until this long after the end of its window.
const HELD_MS: i64 = 100;
/// Then it all goes at once. So that floods do not queue behind every collector's, each waits a further time of its
/// own: up to this much for each collector of the cluster, and this much in all.
const RELEASE_SPREAD_MS: [u64; 2] = [8, 400];

/// A smaller step back is too small for aggregators to act on.
const STEP_BACK_MS: i64 = 20;

/// One moment by both clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    pub(crate) instant: Instant,
    pub(crate) time: Time,
}

impl Moment {
    /// True time at another instant.
    pub(crate) fn time_at(self, instant: Instant) -> Time {
        self.time.plus_ms((instant.0 - self.instant.0) / 1000)
    }
}

/// What a collector keeps across a restart.
#[derive(Default)]
pub(crate) struct Learned {
    pub(crate) decoder: Decoder,
    pub(crate) roster: Roster,
}

/// Each round, call `handle_clock`, then `handle_datagram` for what the socket holds, then `handle_empty` if
/// that was all. At each tick go on to `handle_tick`. Then take the deltas from `poll_delta`.
///
/// After any of these, carry out `poll_order`. A tick's deltas wait for the workers' `handle_report`.
pub(crate) struct Collector {
    exporters: Exporters,
    sink: Sink,
    streams: Streams,
    plans: Plans,
    now: Moment,
    /// Every datagram that arrived before this has been handled, or counted in `drops`.
    read_through: Instant,
    /// `read_through` at the last tick.
    ticked_through: Instant,
    held_ms: i64,
    released_through: Epoch,
    /// The socket's drop count, as far as it has been accounted for.
    drops: u32,
    /// Those that wait for their harvests, oldest first.
    ticks: VecDeque<Tick>,
    deltas: VecDeque<(ShardId, Delta)>,
    alarms: VecDeque<(ShardId, Alarm)>,
}

/// All that goes into a tick's deltas but its blocks.
struct Tick {
    /// As they were then, since a close names the plan that its window was counted under.
    plans: Plans,
    first_window: Epoch,
    verdicts: Vec<Verdict>,
    parcels: Vec<(Place, Parcel)>,
    folded: Option<Folded>,
    sightings: Vec<(ShardId, Sighting)>,
    progress: Progress,
}

/// Where the exporters' flows go.
struct Sink {
    forwarder: Forwarder,
    now: Moment,
    dealer: Dealer,
    apart: Apart,
    sightings: Sightings,
    trusted: Trusted,
}

impl Sink {
    #[inline(always)]
    fn count(&mut self, flows: &Flows, arrived: Instant) {
        let (records, start, end, rate) = (flows.records, flows.start, flows.end, flows.rate);
        if flows.first {
            self.forwarder.begin(flows.sending.source, flows.sending.latest, self.now.time_at(arrived));
            self.apart.begin(flows.stream.source.ip(), flows.sending);
            self.examine_due(arrived);
            self.sightings.begin(flows.stream.source.ip(), arrived, end.epoch());
        }
        let is_trusted = |record: &Record| self.trusted.contains(record.src);
        let untrusted = if flows.is_evidence { Treatment::Evidence } else { Treatment::Doubted };
        let samples = records.iter().map(
            #[inline(always)]
            |record| {
                let class =
                    Class::of(record.protocol, record.src_port, record.tcp_flags, record.later_fragment);
                let (dst, packets, bytes) = (record.dst, record.packets, record.bytes);
                Sample {
                    dst,
                    class,
                    treatment: if is_trusted(record) { Treatment::Trusted } else { untrusted },
                    protocol_unknown: record.protocol_unknown,
                    is_rest: flows.is_rest,
                    start,
                    end,
                    packets,
                    bytes,
                    rate,
                }
            },
        );
        self.dealer.add(self.apart.place(flows), samples.inspect(|sample| self.forwarder.add(sample)));
        self.sightings.add(records.iter().filter(|record| !is_trusted(record)), start, end, rate);
    }

    #[inline(never)]
    fn examine_due(&mut self, now: Instant) {
        while let Some(due) = self.sightings.poll_due(now) {
            if let Some(page) = self.dealer.examine(due) {
                self.sightings.reuse(page);
            }
        }
    }
}

impl Collector {
    /// `since` is a moment from which the socket has been listening. `crew` is how many workers a heavy load
    /// gets.
    pub(crate) fn new(
        plans: Plans,
        learned: Learned,
        incarnation: Incarnation,
        since: Moment,
        crew: usize,
    ) -> Self {
        let settings = plans.newest().policy.exporters.clone();
        let mut exporters = Exporters::new(settings, learned.decoder, since.instant, since.time);
        exporters.inherit(&learned.roster);
        let collectors = plans.newest().with_role(Role::Collector).count() as u64;
        let spread_ms = (RELEASE_SPREAD_MS[0] * collectors).clamp(1, RELEASE_SPREAD_MS[1]);
        Self {
            held_ms: HELD_MS + (incarnation % spread_ms) as i64,
            streams: Streams::new(incarnation, exporters.first_window()),
            exporters,
            sink: Sink {
                forwarder: Forwarder::new(plans.clone(), incarnation, since.time),
                now: since,
                dealer: Dealer::new(plans.clone(), crew, since.instant),
                apart: Apart::new(since.instant),
                sightings: Sightings::default(),
                trusted: Trusted::new(&plans.newest().policy.trusted),
            },
            plans,
            now: since,
            read_through: since.instant,
            ticked_through: since.instant,
            released_through: Epoch::MIN,
            drops: 0,
            ticks: VecDeque::new(),
            deltas: VecDeque::new(),
            alarms: VecDeque::new(),
        }
    }

    pub(crate) fn exporters(&self) -> &Exporters {
        &self.exporters
    }

    pub(crate) fn forwarder(&mut self) -> &mut Forwarder {
        &mut self.sink.forwarder
    }

    pub(crate) fn poll_alarm(&mut self) -> Option<(ShardId, Alarm)> {
        self.alarms.pop_front()
    }

    pub(crate) fn workers(&self) -> usize {
        self.sink.dealer.workers()
    }

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        self.exporters.set_settings(plans.newest().policy.exporters.clone());
        self.sink.trusted = Trusted::new(&plans.newest().policy.trusted);
        self.sink.dealer.set_plans(plans.clone());
        self.sink.forwarder.set_plans(plans.clone());
        self.plans = plans;
    }

    /// Sets the targets whose traffic is described in sightings. Call it again after `set_plans`.
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>) {
        self.sink.sightings.set_targets(targets, self.plans.newest());
    }

    /// `shared` lists the sources that a replica also has from another collector.
    pub(crate) fn handle_shared(&mut self, shared: &[Source]) {
        self.sink.apart.handle_ack(shared, self.now.instant);
    }

    /// Aggregators know of a step back from a delta that was read earlier than the one before it. So one goes on
    /// either side of the step, with no reading in between that could hide it.
    pub(crate) fn handle_clock(&mut self, now: Moment) {
        if self.now.time_at(now.instant).ms_since(now.time) > STEP_BACK_MS {
            for clock in [self.now, now] {
                self.now = clock;
                self.tick(true);
            }
        }
        (self.now, self.sink.now) = (now, now);
    }

    pub(crate) fn handle_doubtful_time(&mut self) {
        self.exporters.handle_doubtful_time(self.now.time);
    }

    pub(crate) fn handle_datagram(&mut self, datagram: Received) -> Result<(), Refusal> {
        let Received { source, payload, arrived, drops } = datagram;
        if arrived - self.ticked_through > LONGEST_DELTA {
            self.handle_tick();
            self.ticked_through = arrived;
        }
        self.handle_drops(drops, arrived);
        self.read_through = self.read_through.max(arrived);
        self.sink.dealer.handle_datagram(payload.len(), arrived);
        self.exporters
            .handle_datagram(source, payload, arrived, &mut |flows: &Flows| self.sink.count(flows, arrived))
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
            self.drops = drops;
            self.exporters.handle_socket_drops(new, by);
            self.sink.dealer.handle_heavy_load(by);
        }
    }

    /// Closes the windows that have had their time, and asks for deltas of everything since the last tick.
    pub(crate) fn handle_tick(&mut self) {
        self.tick(false);
    }

    fn tick(&mut self, is_at_step: bool) {
        let (through, read_at) = (self.read_through, self.now.time_at(self.read_through));
        self.ticked_through = through;
        self.exporters.handle_tick(through, read_at, &mut |flows: &Flows| self.sink.count(flows, through));
        self.sink
            .forwarder
            .poll_alarms(self.now.instant, read_at, |shard, alarm| self.alarms.push_back((shard, alarm)));

        self.released_through = self.released_through.max(read_at.plus_ms(-self.held_ms).epoch() - 1);
        let (mut verdicts, mut parcels, mut sightings) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(verdict) = self.exporters.poll_verdict() {
            self.released_through = self.released_through.max(verdict.epoch);
            verdicts.push(verdict);
        }
        self.sink.examine_due(through);
        self.sink.dealer.handle_tick(self.released_through, through);
        let folded = self
            .sink
            .apart
            .poll(self.now.instant, self.released_through, |place, parcel| parcels.push((place, parcel)));
        self.sink.sightings.poll_sightings(read_at, |shard, sighting| sightings.push((shard, sighting)));

        let (plans, first_window) = (self.plans.clone(), self.exporters.first_window());
        let progress = Progress {
            now: self.now.instant,
            read_at,
            seen_through: self.exporters.seen_through(),
            is_at_step,
        };
        self.ticks.push_back(Tick { plans, first_window, verdicts, parcels, folded, sightings, progress });
    }

    #[inline]
    pub(crate) fn poll_order(&mut self) -> Option<Order> {
        self.sink.dealer.poll_order()
    }

    /// Whether deltas wait for reports.
    pub(crate) fn awaits_reports(&self) -> bool {
        !self.ticks.is_empty()
    }

    pub(crate) fn handle_report(&mut self, report: Report) {
        if let Some(page) = self.sink.dealer.handle_report(report) {
            self.sink.sightings.reuse(page);
        }
    }

    fn make_deltas(&mut self, tick: Tick, mut harvest: Harvest) {
        let (streams, plans, epoch) = (&mut self.streams, &tick.plans, tick.progress.read_at.epoch());
        streams.begin(epoch, plans);
        streams.follow_step_back(epoch, tick.first_window);
        tick.verdicts.into_iter().for_each(|verdict| streams.close(verdict.epoch, verdict.gaps, plans));
        harvest.common.into_iter().for_each(|(shard, block)| streams.add_block(shard, block, plans));
        for (place, parcel) in tick.parcels {
            streams.add_parcel(&parcel, harvest.apart.remove(&place).unwrap_or_default(), plans);
        }
        tick.folded.iter().for_each(|folded| streams.add_folded(folded));
        tick.sightings.into_iter().for_each(|(shard, sighting)| streams.add_sighting(shard, sighting));
        streams.poll_deltas(tick.progress, |shard, delta| self.deltas.push_back((shard, delta)));
    }

    pub(crate) fn poll_delta(&mut self) -> Option<(ShardId, Delta)> {
        while let Some(harvest) = self.sink.dealer.poll_harvest() {
            let tick = self.ticks.pop_front().expect("each harvest answers a tick");
            self.make_deltas(tick, harvest);
        }
        self.deltas.pop_front()
    }
}

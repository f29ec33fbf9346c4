//! The collector's core: datagrams in, alarms and deltas out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use floodwall_alarm::Forwarder;
use floodwall_exporters::{Exporters, Flows, Refusal, Roster};
use floodwall_flow::Decoder;
use floodwall_model::{Class, Instant, Plans, ShardId, Time};
use floodwall_sketch::{Sample, Treatment};
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::{Delta, Incarnation};
use floodwall_wire::dual::Source;
use ipnet::IpNet;

use crate::Received;
use crate::counting::Counting;
use crate::sightings::Sightings;
use crate::trusted::Trusted;

/// A delta tells when its newest datagram arrived, and old evidence must not pass for new. So when a backlog
/// is read, as after a pause, no delta covers more than this much of it.
const LONGEST_DELTA: Duration = Duration::from_millis(250);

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
/// that was all. At each tick go on to `handle_tick`. Send what `poll_alarm` gives, call `count`, and take the
/// deltas from `poll_delta`.
pub(crate) struct Collector {
    exporters: Exporters,
    sink: Sink,
    plans: Plans,
    now: Moment,
    /// Every datagram that arrived before this has been handled, or counted in `drops`.
    read_through: Instant,
    /// `read_through` at the last tick.
    ticked_through: Instant,
    /// The socket's drop count, as far as it has been accounted for.
    drops: u32,
    alarms: VecDeque<(ShardId, Alarm)>,
}

/// Where the exporters' flows go.
struct Sink {
    forwarder: Forwarder,
    now: Moment,
    counting: Counting,
    sightings: Sightings,
    trusted: Trusted,
}

impl Sink {
    #[inline(always)]
    fn count(&mut self, flows: &Flows, arrived: Instant) {
        let (records, start, end, rate) = (flows.records, flows.start, flows.end, flows.rate);
        if flows.first {
            self.begin(flows, arrived);
        }
        let untrusted = if flows.is_evidence { Treatment::Evidence } else { Treatment::Doubted };
        let place = self.counting.apart.place(flows);
        for record in records {
            let is_trusted = self.trusted.contains(record.src);
            let sample = Sample {
                dst: record.dst,
                class: Class::of(record.protocol, record.src_port, record.tcp_flags, record.later_fragment),
                treatment: if is_trusted { Treatment::Trusted } else { untrusted },
                protocol_unknown: record.protocol_unknown,
                is_rest: flows.is_rest,
                start,
                end,
                packets: record.packets,
                bytes: record.bytes,
                rate,
            };
            self.forwarder.add(&sample);
            self.counting.add(place, &sample);
            if !is_trusted {
                self.sightings.add(record, start, end, rate);
            }
        }
    }

    #[inline(never)]
    fn begin(&mut self, flows: &Flows, arrived: Instant) {
        let exporter = flows.stream.source.ip();
        self.forwarder.begin(flows.sending.source, flows.sending.latest, self.now.time_at(arrived));
        self.counting.apart.begin(exporter, flows.sending);
        self.sightings.begin(exporter, arrived, flows.end);
    }
}

impl Collector {
    /// `since` is a moment from which the socket has been listening.
    pub(crate) fn new(plans: Plans, learned: Learned, incarnation: Incarnation, since: Moment) -> Self {
        let settings = plans.newest().policy.exporters.clone();
        let mut exporters = Exporters::new(settings, learned.decoder, since.instant, since.time);
        exporters.inherit(&learned.roster);
        Self {
            sink: Sink {
                forwarder: Forwarder::new(plans.clone(), incarnation, since.time),
                now: since,
                counting: Counting::new(plans.clone(), incarnation, exporters.first_window(), since.instant),
                sightings: Sightings::default(),
                trusted: Trusted::new(&plans.newest().policy.trusted),
            },
            exporters,
            plans,
            now: since,
            read_through: since.instant,
            ticked_through: since.instant,
            drops: 0,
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

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        self.exporters.set_settings(plans.newest().policy.exporters.clone());
        self.sink.trusted = Trusted::new(&plans.newest().policy.trusted);
        self.sink.counting.set_plans(plans.clone());
        self.sink.forwarder.set_plans(plans.clone());
        self.plans = plans;
    }

    /// Sets the targets whose traffic is described in sightings. Call it again after `set_plans`.
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>) {
        self.sink.sightings.set_targets(targets, self.plans.newest(), self.read_through);
    }

    /// `shared` lists the sources that a replica also has from another collector.
    pub(crate) fn handle_shared(&mut self, shared: &[Source]) {
        self.sink.counting.apart.handle_ack(shared, self.now.instant);
    }

    pub(crate) fn handle_clock(&mut self, now: Moment) {
        (self.now, self.sink.now) = (now, now);
    }

    pub(crate) fn handle_doubtful_time(&mut self) {
        self.exporters.handle_doubtful_time(self.now.time);
    }

    pub(crate) fn handle_datagram(&mut self, datagram: Received) -> Result<(), Refusal> {
        let Received { source, payload, arrived, drops } = datagram;
        if arrived - self.ticked_through > LONGEST_DELTA {
            self.handle_tick();
            self.count();
            self.ticked_through = arrived;
        }
        self.handle_drops(drops, arrived);
        self.read_through = self.read_through.max(arrived);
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
        }
    }

    /// Makes alarms of everything since the last tick.
    pub(crate) fn handle_tick(&mut self) {
        let (through, read_at) = (self.read_through, self.now.time_at(self.read_through));
        self.ticked_through = through;
        self.exporters.handle_tick(through, read_at, &mut |flows: &Flows| self.sink.count(flows, through));
        self.sink
            .forwarder
            .poll_alarms(self.now.instant, read_at, |shard, alarm| self.alarms.push_back((shard, alarm)));
    }

    /// Closes the windows that have had their time, and makes deltas if they are due. Sketching a second takes
    /// milliseconds, so the tick's alarms should have left first.
    pub(crate) fn count(&mut self) {
        let (through, read_at) = (self.ticked_through, self.now.time_at(self.ticked_through));
        let Sink { counting, sightings, .. } = &mut self.sink;
        sightings.poll_sightings(through, read_at, |shard, sighting| counting.add_sighting(shard, sighting));
        counting.handle_tick(&mut self.exporters, through, read_at);
    }

    pub(crate) fn poll_delta(&mut self) -> Option<(ShardId, Delta)> {
        self.sink.counting.poll_delta()
    }
}

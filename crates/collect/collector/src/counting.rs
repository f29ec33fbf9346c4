//! The counting lane at a collector: samples and verdicts in, deltas out.
//!
//! A delta leaves when a second has been sketched or a window closed, and otherwise twice a second.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use floodwall_exporters::{Exporters, Verdict};
use floodwall_model::{Epoch, Instant, Plans, ShardId, Time};
use floodwall_sketch::{Part, Sample, Sketch, Sketchers};
use floodwall_wire::delta::{Attribution, Delta, Incarnation};

use crate::apart::{Apart, SourceIndex};
use crate::streams::{Progress, Streams};

/// A second is sketched once every exporter has moved past it, or this long after its end.
const SKETCH_BY_MS: i64 = 300;
const HEARTBEAT: Duration = Duration::from_millis(490);
/// Late records can change a verdict at every tick.
const BETWEEN_REVISIONS: Duration = Duration::from_millis(240);
/// Replicas compare two collectors' parcels, and a handover loses the one that straddles it. So parcels are short.
const BETWEEN_PARCELS: Duration = Duration::from_millis(90);
/// A source that is kept apart has this many samples sketched at a time, which is about 1 MiB of them.
const MOST_APART: usize = 65_536;

/// What a source that is kept apart has brought since the last delta.
struct Unparcelled {
    part: Box<Part>,
    samples: usize,
    sketches: Vec<(ShardId, Sketch)>,
}

impl Unparcelled {
    fn sketch(&mut self, sketchers: &mut Sketchers) {
        self.samples = 0;
        self.sketches.extend(sketchers.take_part(&mut self.part));
    }
}

pub(crate) struct Counting {
    plans: Plans,
    common: Sketchers,
    unparcelled: BTreeMap<SourceIndex, Unparcelled>,
    /// Those of the last delta, for their memory.
    #[expect(clippy::vec_box, reason = "they are large, and move often")]
    spare_parts: Vec<Box<Part>>,
    streams: Streams,
    verdicts: BTreeMap<Epoch, Verdict>,
    attributions: Vec<(ShardId, Attribution)>,
    /// As of the last delta.
    ended: Epoch,
    closed: Epoch,
    sent_at: Instant,
    deltas: VecDeque<(ShardId, Delta)>,
}

impl Counting {
    pub(crate) fn new(plans: Plans, incarnation: Incarnation, first_window: Epoch, now: Instant) -> Self {
        Self {
            common: Sketchers::new(plans.clone()),
            spare_parts: Vec::new(),
            plans,
            unparcelled: BTreeMap::new(),
            streams: Streams::new(incarnation, first_window),
            verdicts: BTreeMap::new(),
            attributions: Vec::new(),
            ended: Epoch::MIN,
            closed: Epoch::MIN,
            sent_at: now,
            deltas: VecDeque::new(),
        }
    }

    pub(crate) fn set_plans(&mut self, plans: Plans) {
        self.common.set_plans(plans.clone());
        self.plans = plans;
    }

    /// `place` is that of their source, if it is kept apart.
    #[inline]
    pub(crate) fn add(&mut self, exporter: IpAddr, place: Option<SourceIndex>, samples: &[Sample]) {
        let Some(place) = place else { return self.common.add(exporter, samples) };
        let unparcelled = self.unparcelled.entry(place).or_insert_with(|| Unparcelled {
            part: self.spare_parts.pop().unwrap_or_default(),
            samples: 0,
            sketches: Vec::new(),
        });
        self.common.add_to_part(&mut unparcelled.part, exporter, samples);
        unparcelled.samples += samples.len();
        if unparcelled.samples >= MOST_APART {
            unparcelled.sketch(&mut self.common);
        }
    }

    pub(crate) fn add_attribution(&mut self, shard: ShardId, attribution: Attribution) {
        self.attributions.push((shard, attribution));
    }

    /// Makes deltas if they are due. Everything that arrived up to `through`, which is `read_at` in true time, has
    /// been added.
    pub(crate) fn handle_tick(
        &mut self,
        exporters: &mut Exporters,
        apart: &mut Apart,
        through: Instant,
        read_at: Time,
    ) {
        while let Some(verdict) = exporters.poll_verdict() {
            self.verdicts.insert(verdict.epoch, verdict);
        }
        let (seen_through, waited) = (exporters.seen_through(), through - self.sent_at);
        // An exporter that comes back late takes no second back, but a step of true time does.
        let ended = seen_through.max(read_at.plus_ms(-SKETCH_BY_MS)).epoch() - 1;
        let ended = ended.max(self.ended).min(read_at.epoch() - 1);
        let newest_verdict = self.verdicts.keys().next_back().copied();
        let is_due = ended != self.ended
            || newest_verdict.is_some_and(|epoch| epoch > self.closed || waited >= BETWEEN_REVISIONS)
            || !self.attributions.is_empty()
            || waited >= if self.unparcelled.is_empty() { HEARTBEAT } else { BETWEEN_PARCELS };
        if is_due {
            self.closed = self.closed.min(ended).max(newest_verdict.unwrap_or(Epoch::MIN));
            (self.ended, self.sent_at) = (ended, through);
            self.streams.begin(read_at.epoch(), exporters.first_window(), &self.plans);
            self.streams.set_outlook(exporters.outlook());
            self.fill_streams(apart, through);
            let progress =
                Progress { read_at, seen_through, sketched_through: ended, closed_through: self.closed };
            self.deltas.extend(self.streams.take_deltas(progress, &apart.groups));
        }
    }

    /// Makes last deltas of all that has been added. They close no further window.
    pub(crate) fn finish(&mut self, apart: &mut Apart, through: Instant, read_at: Time, seen_through: Time) {
        self.fill_streams(apart, through);
        for (shard, sketch) in self.common.take_all() {
            self.streams.add_sketch(shard, sketch, &self.plans);
        }
        let progress =
            Progress { read_at, seen_through, sketched_through: self.ended, closed_through: self.closed };
        self.deltas.extend(self.streams.take_deltas(progress, &apart.groups));
    }

    fn fill_streams(&mut self, apart: &mut Apart, now: Instant) {
        let (streams, plans) = (&mut self.streams, &self.plans);
        self.spare_parts.clear();
        let folded = apart.poll(now, self.common.oldest_held(), |place, parcel| {
            let sketches = self.unparcelled.remove(&place).map(|mut unparcelled| {
                unparcelled.sketch(&mut self.common);
                self.spare_parts.push(unparcelled.part);
                unparcelled.sketches
            });
            streams.add_parcel(&parcel, sketches.unwrap_or_default(), plans);
        });
        streams.set_folded(&folded);
        for (shard, sketch) in self.common.take(self.ended, self.closed) {
            streams.add_sketch(shard, sketch, plans);
        }
        std::mem::take(&mut self.verdicts).into_values().for_each(|verdict| streams.close(verdict, plans));
        self.attributions
            .drain(..)
            .for_each(|(shard, attribution)| streams.add_attribution(shard, attribution));
    }

    pub(crate) fn poll_delta(&mut self) -> Option<(ShardId, Delta)> {
        self.deltas.pop_front()
    }
}

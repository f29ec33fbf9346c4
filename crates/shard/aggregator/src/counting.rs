//! Takes in clues and deltas, which go through the arbiter into the windows. It needs nothing of the detector, so it can run beside it.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_archive::Deltas;
use floodwall_model::{Count, Epoch, Instant, NodeName, Time};
use floodwall_sketch::Sketch;
use floodwall_wire::alarm::Alarm;
use floodwall_wire::delta::{Attribution, Delta};
use floodwall_wire::dual::{Clues, Folded};

use crate::counts::Delivered;
use crate::dual::{Arbiter, Delivery, Doubled, LONGEST_TRIAL, Ruling};
use crate::streams::{CollectorId, SILENCE, StreamId, Streams};
use crate::waits::Waits;
use crate::windows::Windows;
use crate::{Metrics, Now, minute_of};

/// No collector sends anything for more seconds than this.
const LONGEST_RATE: Epoch = 3600;

/// A delta's own sketches, in which its folded sources are added up.
struct Sums {
    stream: StreamId,
    sequence: u64,
    read_at: Time,
    arrived: Instant,
    folded: Vec<Folded>,
    sketches: Vec<Sketch>,
}

impl Sums {
    fn is_overdue(&self, now: Now) -> bool {
        now.instant - self.arrived >= LONGEST_TRIAL
    }
}

/// What counting leaves for later, or for the rest of the replica.
#[derive(Default)]
pub(crate) struct Intake {
    /// They wait to learn whether two of their sources are copies.
    held_sums: Vec<Sums>,
    /// For each minute and collector, when the newest of its late records was read, and which deltas brought them.
    pub(crate) late: BTreeMap<(Epoch, CollectorId), (Time, Deltas)>,
    /// When a delta last came that was not new.
    pub(crate) resent_at: Instant,
    /// They are for the readings, which need the detector.
    pub(crate) attributions: Vec<(CollectorId, Vec<Attribution>)>,
    /// The detectors are told before they next judge. Telling goes through all feeds, and at a start most alarms have news.
    pub(crate) has_new_relations: bool,
    pub(crate) waits: Waits,
}

impl Intake {
    pub(crate) fn new(now: Instant) -> Self {
        Self { resent_at: now, ..Self::default() }
    }
}

/// An alarm that the detector may have.
pub(crate) struct Searched {
    pub(crate) collector: CollectorId,
    pub(crate) doubled: Doubled,
    pub(crate) alarm: Alarm,
}

/// The parts of a replica that counting changes, lent to whichever thread does it.
pub(crate) struct Counting<'a> {
    pub(crate) streams: &'a mut Streams,
    pub(crate) windows: &'a mut Windows,
    pub(crate) arbiter: &'a mut Arbiter,
    pub(crate) intake: &'a mut Intake,
    /// The second in which the replica started.
    pub(crate) started: Epoch,
    pub(crate) metrics: &'a Metrics,
}

impl Counting<'_> {
    /// Searches an alarm's clues for copies.
    pub(crate) fn search(&mut self, from: &NodeName, alarm: Alarm, now: Now) -> Searched {
        self.search_clues(from, &alarm.clues, now);
        self.pass(from, alarm, now)
    }

    pub(crate) fn search_clues(&mut self, from: &NodeName, clues: &[Clues], now: Now) {
        let collector = self.streams.id(from);
        self.intake.has_new_relations |= self.arbiter.handle_clues(collector, from, clues, now.instant);
        self.streams.name_sources(collector, clues);
    }

    /// Takes an alarm whose clues have been searched.
    pub(crate) fn pass(&mut self, from: &NodeName, mut alarm: Alarm, now: Now) -> Searched {
        let collector = self.streams.id(from);
        alarm.drop_repeats(self.streams.first_alarm(collector, alarm.sequence));
        self.intake.waits.handle_alarm(collector, &alarm, now.instant);
        self.metrics.too_late_records.inc_by(alarm.lacks.too_late.into());
        self.metrics.signs.inc_by(alarm.sign_count() as u64);
        self.metrics.sums.inc_by(alarm.sum_count() as u64);
        Searched { collector, doubled: self.arbiter.handle_spares(collector, &alarm, now.instant), alarm }
    }

    pub(crate) fn handle_delta(&mut self, from: &NodeName, delta: Delta, now: Now) {
        let (stream, read_at) = ((self.streams.id(from), delta.incarnation), delta.read_at);
        if !self.streams.is_next(stream, delta.sequence) {
            self.arbiter.handle_break(stream.0, read_at);
        }
        if !self.streams.admit(stream.0, &delta, now) {
            self.metrics.duplicate_deltas.inc();
            return;
        }
        self.metrics.deltas.inc();
        if delta.kept.has_earlier || read_at.epoch() < self.started {
            self.arbiter.gathering.handle_replay();
        }
        delta.kept.since.into_iter().for_each(|since| self.windows.expect_from(since.epoch(), now));
        if now.instant - now.instant_of(read_at) > SILENCE {
            self.intake.resent_at = now.instant;
        }
        self.metrics.delta_bytes.inc_by(delta.all_sketches().map(Sketch::size).sum::<usize>() as u64);
        self.arbiter.handle_groups(stream.0, from, &delta, now.instant);
        let (sequence, folded, sketches) = (delta.sequence, delta.exports.folded, delta.sketches);
        let sums = Sums { stream, sequence, read_at, arrived: now.instant, folded, sketches };
        if self.arbiter.handle_folded(stream.0, from, &sums.folded, now.instant) {
            self.count_sums(sums, now);
        } else {
            self.hold_or_refuse(sums, now);
        }
        let sketches = delta.exports.parcels.iter().flat_map(|parcel| &parcel.sketches);
        let sketches = sketches.map(|sketch| (sketch.epochs.start, sketch.plan));
        if let Some((epoch, plan)) = sketches.chain(delta.closes.iter().map(|it| (it.epoch, it.plan))).max() {
            self.arbiter.handle_routing(stream.0, epoch, self.windows.is_stray(epoch, plan));
        }
        for parcel in delta.exports.parcels {
            self.arbiter.handle_parcel(from, Delivery { stream, sequence, read_at, parcel }, now.instant);
        }
        if self.streams.has_all_up_to(stream, delta.sequence, now.instant) {
            self.arbiter.handle_progress(stream, read_at);
        }
        self.apply_rulings(now);
        for (epoch, gaps) in delta.outlook {
            self.windows
                .open(epoch, now)
                .into_iter()
                .for_each(|it| it.set_outlook(stream, delta.sequence, &gaps));
        }
        for close in delta.closes {
            self.windows.add_close(stream, delta.sequence, close, now);
        }
        if !delta.attributions.is_empty() {
            self.intake.attributions.push((stream.0, delta.attributions));
        }
    }

    fn count_sums(&mut self, Sums { stream, sequence, read_at, folded, sketches, .. }: Sums, now: Now) {
        for sketch in sketches {
            let sources = folded.iter().map(|folded| folded.source).collect();
            let sum = Delivered { stream, sequence, is_parcel: false, sources, sketch, translated: None };
            self.count(sum, read_at, now);
        }
    }

    fn hold_or_refuse(&mut self, sums: Sums, now: Now) {
        if !sums.is_overdue(now) && self.arbiter.may_yet_admit(sums.stream.0, &sums.folded) {
            self.intake.held_sums.push(sums);
        } else {
            self.metrics.blocks_refused.inc_by(sums.sketches.len() as u64);
        }
    }

    fn count(&mut self, delivered: Delivered, read_at: Time, now: Now) {
        let (epochs, room) =
            (delivered.sketch.epochs.clone(), self.windows.clip(&(Epoch::MIN..Epoch::MAX), now));
        if !delivered.sketch.is_sound() || epochs.end > room.end {
            self.metrics.blocks_refused.inc();
            return;
        }
        if epochs.start < room.start {
            self.metrics.blocks_too_old.inc();
        }
        // Of the windows from before its start, it may have less than went into their saved minute.
        let end = epochs.end.min(room.start.max(self.started)).min(epochs.start + LONGEST_RATE);
        if epochs.start < end && delivered.sketch.carried() != Count::ZERO {
            for minute in (minute_of(epochs.start)..end).step_by(60) {
                let (newest, deltas) = self.intake.late.entry((minute, delivered.stream.0)).or_default();
                deltas
                    .entry(delivered.stream.1)
                    .or_default()
                    .insert(delivered.sequence..delivered.sequence + 1);
                *newest = read_at.max(*newest);
            }
        }
        self.metrics.records.inc_by(delivered.sketch.total.records);
        self.metrics.windows_revised.inc_by(self.windows.add(&Arc::new(delivered), now));
    }

    fn apply_rulings(&mut self, now: Now) {
        while let Some(ruling) = self.arbiter.poll_ruling() {
            match ruling {
                Ruling::Count(Delivery { stream, sequence, read_at, parcel }) => {
                    for sketch in parcel.sketches {
                        let sources = vec![parcel.source];
                        let part = Delivered {
                            stream,
                            sequence,
                            is_parcel: true,
                            sources,
                            sketch,
                            translated: None,
                        };
                        self.count(part, read_at, now);
                    }
                }
                Ruling::LeaveOut(Delivery { stream, parcel, .. }) => {
                    for sketch in &parcel.sketches {
                        self.metrics.copied_records.inc_by(sketch.total.records);
                        for epoch in self.windows.clip(&sketch.epochs, now) {
                            if let Some(contribution) = self.windows.contribution(stream, epoch, now) {
                                contribution.left_out += sketch.carried();
                            }
                        }
                    }
                }
                Ruling::Doubt { stream, exporter, epochs, is_whole } => {
                    for epoch in self.windows.clip(&epochs, now) {
                        if let Some(contribution) = self.windows.contribution(stream, epoch, now) {
                            *contribution.doubted.entry(exporter).or_default() |= is_whole;
                        }
                    }
                }
            }
        }
    }

    /// Counts or leaves out the sums and parcels that have waited long enough.
    pub(crate) fn review_parcels(&mut self, now: Now) {
        for sums in std::mem::take(&mut self.intake.held_sums) {
            if !sums.is_overdue(now) && self.arbiter.admit_folded(sums.stream.0, &sums.folded) {
                self.count_sums(sums, now);
            } else {
                self.hold_or_refuse(sums, now);
            }
        }
        self.arbiter.handle_time(now.instant);
        self.apply_rulings(now);
    }
}

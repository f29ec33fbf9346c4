//! One router: its flow cache, its filters, its export and the faults on the way out.

use std::collections::VecDeque;
use std::ops::Range;

use floodwall_model::{Time, Volume};

use crate::export::{Boot, Encoder, Record, encoder};
use crate::flood::FloodRun;
use crate::random::Dice;
use crate::sample::{Sample, SampleOrigin};
use crate::sampler::{SLOT_MS, Sampler};
use crate::scenario::{Format, RouterSpec};
use crate::truth::{Played, Truth};
use crate::{Blocks, World};

const ANNOUNCE_EVERY_MS: i64 = 5000;
/// How long a datagram with only background records may wait to be filled.
const FILL_WAIT_MS: i64 = 10;
/// After a stall, the cache drains this many times faster than it fills.
const CATCH_UP: i64 = 4;
/// Slots that a late driver missed beyond this are skipped, so that it does not fall ever further behind.
const BACKLOG_MAX_MS: i64 = 1000;
/// A victim's own traffic is in the truth of its flood from this long before the flood.
const OWN_FOLLOWED_MS: i64 = 1000;

/// Where exported records are accounted for.
#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) truth: Truth,
    /// By the place of each of the present blocks.
    pub(crate) drops: Vec<Volume>,
    /// Background records skipped because the driver was late.
    pub(crate) skipped: u64,
}

/// Datagrams that are ready to leave one router.
#[derive(Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    datagrams: Vec<Range<usize>>,
}

impl Batch {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.datagrams.iter().map(|range| &self.bytes[range.clone()])
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.datagrams.clear();
    }
}

/// The way out of a router, which may lose a datagram or repeat it.
struct Link {
    dice: Dice,
    datagrams: u64,
}

impl Link {
    fn send(&mut self, spec: &RouterSpec, batch: &mut Batch, write: impl FnOnce(&mut Vec<u8>)) {
        let start = batch.bytes.len();
        write(&mut batch.bytes);
        self.datagrams += 2;
        if batch.bytes.len() > start && self.dice.unit(self.datagrams) >= spec.loss_share {
            let copies = if self.dice.unit(self.datagrams + 1) < spec.duplicate_share { 2 } else { 1 };
            batch.datagrams.extend(std::iter::repeat_n(start..batch.bytes.len(), copies));
        }
    }
}

/// The stages that a record passes: the filters, the encoder and the link.
struct Outlet {
    router: u32,
    start: Time,
    encoder: Box<dyn Encoder>,
    link: Link,
    /// The rate that the encoder states.
    sampling: u32,
    /// When the datagram being built must leave, if it holds any record.
    flush_at: Option<Time>,
}

/// What a router works with during one call of [`Router::export`].
struct Tick<'a> {
    world: &'a World,
    blocks: &'a Blocks,
    now: Time,
    ledger: &'a mut Ledger,
    batch: &'a mut Batch,
}

impl Outlet {
    /// Returns false if a filter kept the record out of the export.
    #[inline]
    fn pass(&mut self, sample: &Sample, tick: &mut Tick<'_>) -> bool {
        let (spec, profile) = (&tick.world.scenario().routers, &tick.world.routers[self.router as usize]);
        let count = profile.count(sample);
        if let Some(place) = tick.blocks.dropping(&sample.packet, sample.start) {
            tick.ledger.drops[place] += count.volume();
            if !spec.export_dropped {
                return false;
            }
        }
        if sample.sampling != self.sampling {
            self.resample(sample.sampling, tick);
        }
        let (start, end) =
            (sample.start.plus_ms(profile.clock_error_ms), sample.end.plus_ms(profile.clock_error_ms));
        let record = Record { packet: &sample.packet, samples: sample.packets, start, end };
        while !self.encoder.try_add(&record) {
            self.flush(tick);
        }
        let may_wait = sample.origin == SampleOrigin::Background && profile.format != Format::Sflow;
        let deadline = tick.now.plus_ms(if may_wait { FILL_WAIT_MS } else { 0 });
        self.flush_at = Some(self.flush_at.map_or(deadline, |at| at.min(deadline)));
        tick.ledger.truth.exported += count;
        if let SampleOrigin::Flood(number) | SampleOrigin::Victim(number) = sample.origin {
            let age_ms = sample.end.ms_since(self.start) - tick.world.floods()[number as usize].start_ms;
            if (-OWN_FOLLOWED_MS..=tick.world.followed_ms[number as usize]).contains(&age_ms) {
                tick.ledger.truth.courses.entry(number).or_default().note(sample, tick.now);
            }
        }
        true
    }

    /// Sends what was sampled at the old rate, and then announces the new one.
    #[cold]
    fn resample(&mut self, sampling: u32, tick: &mut Tick<'_>) {
        if self.flush_at.is_some() {
            self.flush(tick);
        }
        self.sampling = sampling;
        self.encoder.set_sampling(sampling);
        self.announce(tick.world, tick.now, tick.batch);
    }

    fn announce(&mut self, world: &World, now: Time, batch: &mut Batch) {
        let router_now = now.plus_ms(world.routers[self.router as usize].clock_error_ms);
        self.link.send(&world.scenario().routers, batch, |out| self.encoder.announce(router_now, out));
    }

    fn flush(&mut self, tick: &mut Tick<'_>) {
        let router_now = tick.now.plus_ms(tick.world.routers[self.router as usize].clock_error_ms);
        self.link
            .send(&tick.world.scenario().routers, tick.batch, |out| self.encoder.finish(router_now, out));
        self.flush_at = None;
    }
}

pub(crate) struct Router {
    pub(crate) id: u32,
    sampler: Sampler,
    outlet: Outlet,
    /// Evenly paced records not yet exported, with when they entered. It holds at most the lag and one stall.
    cache: VecDeque<(Time, FloodRun)>,
    /// The slots exported since the truth was last taken. The next slot to export is their end.
    played: Played,
    /// Records that entered up to this moment have been exported.
    exported_through: Time,
    polled_at: Time,
    announce_at: Time,
}

impl Router {
    pub(crate) fn new(world: &World, id: u32, start: Time) -> Self {
        let profile = &world.routers[id as usize];
        let boot = Boot(start.plus_ms(-3_600_000 - profile.dice.fork(1).below(0, 1 << 32) as i64));
        let encoder = encoder(profile, boot, world.scenario().active_timeout(profile.flow_ms) as u16);
        let link = Link { dice: profile.dice.fork(2), datagrams: 0 };
        Self {
            id,
            sampler: Sampler::new(id, start),
            outlet: Outlet { router: id, start, encoder, link, sampling: profile.sampling, flush_at: None },
            cache: VecDeque::new(),
            played: Played { router: id, start, slots: 0..0, dropped: Vec::new() },
            exported_through: start,
            polled_at: start,
            announce_at: start,
        }
    }

    /// Puts records in the cache. An sFlow agent has no flow times, so its samples are as of `now`.
    pub(crate) fn cache(&mut self, world: &World, run: FloodRun, now: Time) {
        let is_sflow = world.routers[self.id as usize].format == Format::Sflow;
        self.cache.push_back((now, if is_sflow { FloodRun { start: now, end: now, ..run } } else { run }));
    }

    /// Adds to `batch` the datagrams that leave at `now`.
    pub(crate) fn export(
        &mut self,
        world: &World,
        blocks: &Blocks,
        now: Time,
        ledger: &mut Ledger,
        batch: &mut Batch,
    ) {
        let profile = &world.routers[self.id as usize];
        let step_ms = now.ms_since(std::mem::replace(&mut self.polled_at, now)).max(1);
        if step_ms > BACKLOG_MAX_MS {
            let (first, skipped) = (self.played.slots.end, ((step_ms - BACKLOG_MAX_MS) / SLOT_MS) as u32);
            ledger.truth.played.push(self.take_played());
            self.played.slots = first + skipped..first + skipped;
            ledger.skipped += world.background_by(skipped.into());
        }
        if self.is_stalled(world, now) {
            return;
        }
        if now >= self.announce_at {
            self.announce_at = now.plus_ms(ANNOUNCE_EVERY_MS);
            self.outlet.announce(world, now, batch);
        }
        let through = now.plus_ms(-profile.lag_ms).min(self.exported_through.plus_ms(CATCH_UP * step_ms));
        self.exported_through = through;
        let tick = &mut Tick { world, blocks, now, ledger, batch };
        while let Some((entered, run)) = self.cache.pop_front_if(|(entered, _)| *entered <= through) {
            self.export_slots(entered, tick);
            self.export_run(run, tick);
        }
        self.export_slots(through, tick);
        if self.outlet.flush_at.is_some_and(|at| at <= now) {
            self.outlet.flush(tick);
        }
    }

    /// The slots exported since the last call.
    pub(crate) fn take_played(&mut self) -> Played {
        let next = self.played.slots.end;
        let rest = Played { slots: next..next, dropped: Vec::new(), ..self.played };
        std::mem::replace(&mut self.played, rest)
    }

    /// Whether everything has been exported.
    pub(crate) fn is_drained(&self, world: &World) -> bool {
        self.played.slots.end >= world.slots() && self.cache.is_empty() && self.outlet.flush_at.is_none()
    }

    fn export_slots(&mut self, through: Time, tick: &mut Tick<'_>) {
        let Played { slots, dropped, .. } = &mut self.played;
        while slots.end < tick.world.slots() && self.sampler.time_of(slots.end) <= through {
            let mut position = 0;
            self.sampler.play(tick.world, slots.end, |sample| {
                if !self.outlet.pass(sample, tick) {
                    dropped.push((slots.end, position));
                }
                position += 1;
            });
            slots.end += 1;
        }
    }

    fn export_run(&mut self, run: FloodRun, tick: &mut Tick<'_>) {
        let mut passed = FloodRun { len: 0, ..run };
        for (sample, position) in run.samples(tick.world).zip(0..) {
            if self.outlet.pass(&sample, tick) {
                passed.len += 1;
            } else {
                tick.ledger.truth.runs.extend((passed.len > 0).then_some(passed));
                passed = FloodRun { first: run.number_at(tick.world, position + 1), len: 0, ..run };
            }
        }
        tick.ledger.truth.runs.extend((passed.len > 0).then_some(passed));
    }

    fn is_stalled(&self, world: &World, now: Time) -> bool {
        let seconds = now.ms_since(self.played.start) as f64 / 1000.0;
        let mut stalls = world.scenario().stalls.iter();
        stalls.any(|stall| {
            self.id < stall.routers && (stall.start..stall.start + stall.seconds).contains(&seconds)
        })
    }
}

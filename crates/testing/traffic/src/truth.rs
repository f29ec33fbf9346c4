//! Exactly what the routers exported.
//!
//! Counting 12 million records a second by address would cost as much as the system under test. But each
//! record is a pure function of the seed. So the truth only notes which slots and runs were played, and
//! replays them when a window is checked. Truths from separate threads or machines add by joining.
//!
//! A datagram that the scenario loses is in the truth: a window that lacks it must say so.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::ops::{AddAssign, Range};
use std::thread;

use floodwall_model::{Count, Epoch, Protocol, Time};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::World;
use crate::course::Course;
use crate::flood::{Flood, FloodRun};
use crate::sample::Sample;
use crate::sampler::{EDGE_MS, SLOT_MS, Sampler};

const ALL_TIME: Range<Time> = Time(0)..Time(i64::MAX / 2);

/// The range in which a true count lies. The ends differ only by records near a window's edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    pub low: Count,
    pub high: Count,
}

impl AddAssign for Bounds {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.low += other.low;
        self.high += other.high;
    }
}

impl Bounds {
    /// What traffic that flowed from `start` to `end` may add to a window.
    #[inline]
    fn of(count: Count, start: Time, end: Time, epoch: Epoch) -> Self {
        let ends_in = (end.plus_ms(-EDGE_MS).epoch(), end.plus_ms(EDGE_MS).epoch());
        let (surely, perhaps) = (ends_in == (epoch, epoch), ends_in.0 == epoch || ends_in.1 == epoch);
        let all_if = |holds: bool| if holds { count } else { Count::ZERO };
        let (low, high) = (all_if(surely), all_if(perhaps));
        let span = end.ms_since(start) as u64;
        if span == 0 {
            return Self { low, high };
        }
        let share = |margin: i64| {
            let from = Time::start_of(epoch).plus_ms(-margin).max(start);
            let to = Time::start_of(epoch + 1).plus_ms(margin).min(end);
            count.map(|all| all * to.ms_since(from).max(0) as u64 / span)
        };
        // Spreading may round each record's share either way.
        let least = share(-EDGE_MS).map(|amount| amount.saturating_sub(count.records));
        let most = share(EDGE_MS).map(|amount| amount + count.records + 1);
        Self { low: Count { records: low.records, ..least }, high: Count { records: high.records, ..most } }
    }
}

/// The earliest and latest windows in which a record may count.
fn windows_of(start: Time, end: Time) -> (Epoch, Epoch) {
    (start.plus_ms(-EDGE_MS).epoch(), end.plus_ms(EDGE_MS).epoch())
}

/// One window's truth, address by address.
#[derive(Debug, Default)]
pub struct WindowTruth {
    pub hosts: HashMap<IpAddr, Bounds, FixedState>,
    pub protocols: BTreeMap<Protocol, Bounds>,
}

/// Consecutive slots that one router exported.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Played {
    pub(crate) router: u32,
    /// The time of slot zero.
    pub(crate) start: Time,
    pub(crate) slots: Range<u32>,
    /// The records that a filter kept out of the export, ascending by slot and position in it.
    pub(crate) dropped: Vec<(u32, u32)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Truth {
    pub(crate) played: Vec<Played>,
    pub(crate) runs: Vec<FloodRun>,
    pub(crate) exported: Count,
    pub(crate) courses: BTreeMap<u32, Course>,
}

impl Truth {
    /// Adds the truth of other routers, or of a later time.
    pub fn join(&mut self, other: Self) {
        self.played.extend(other.played);
        self.runs.extend(other.runs);
        self.exported += other.exported;
        for (flood, course) in other.courses {
            self.courses.entry(flood).or_default().join(course);
        }
    }

    /// Everything exported.
    pub fn exported(&self) -> Count {
        self.exported
    }

    /// How a flood's records left the routers, if any did. Floods are numbered as in [`World::floods`].
    pub fn course(&self, flood: usize) -> Option<&Course> {
        self.courses.get(&(flood as u32)).filter(|course| course.has_begun())
    }

    /// Every window's total over all protocols. It replays every record, on all cores if there are many.
    pub fn totals(&self, world: &World) -> BTreeMap<Epoch, Bounds> {
        const RECORDS_A_THREAD: u64 = 5_000_000;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let threads = cores.min((self.exported.records / RECORDS_A_THREAD) as usize + 1);
        let sum_of = |part: usize| {
            let mut totals = Totals::default();
            let played = self.played.iter().skip(part).step_by(threads);
            let runs = self.runs.iter().skip(part).step_by(threads);
            replay(world, played, runs, ALL_TIME, |sample, count| totals.add(sample, count));
            totals.finish()
        };
        let mut totals = BTreeMap::<Epoch, Bounds>::new();
        thread::scope(|scope| {
            let parts: Vec<_> = (0..threads).map(|part| scope.spawn(move || sum_of(part))).collect();
            for (epoch, total) in parts.into_iter().flat_map(|part| part.join().expect("no replay panics")) {
                *totals.entry(epoch).or_default() += total;
            }
        });
        totals
    }

    /// The times and loads of the samples of a flood's victim's own traffic: those that were exported, and those that were dropped.
    pub fn own_samples(&self, world: &World, flood: &Flood) -> [Vec<(Time, f64)>; 2] {
        let mut own = [Vec::new(), Vec::new()];
        replay_slots(world, self.played.iter(), ALL_TIME, |sample, count, is_dropped| {
            if flood.target.contains(&sample.packet.dst) {
                own[usize::from(is_dropped)].push((sample.end, flood.limit.load(count.volume())));
            }
        });
        own
    }

    /// Replays a window's records, or only those of one protocol.
    pub fn tally(&self, world: &World, epoch: Epoch, only: Option<Protocol>) -> WindowTruth {
        let mut tally = WindowTruth::default();
        let mut protocols = [Bounds::default(); Protocol::ALL.len()];
        // The end of a background flow may lie up to two margins before its slot.
        let reach_ms = 3 * EDGE_MS + SLOT_MS;
        let during = Time::start_of(epoch).plus_ms(-EDGE_MS)..Time::start_of(epoch + 1).plus_ms(reach_ms);
        let touches = |(first, last): (Epoch, Epoch)| (first..=last).contains(&epoch);
        let runs = self.runs.iter().filter(|run| touches(windows_of(run.start, run.end)));
        replay(world, self.played.iter(), runs, during, |sample, count| {
            let protocol = sample.packet.protocol;
            if only.is_none_or(|only| only == protocol) && touches(windows_of(sample.start, sample.end)) {
                let bounds = Bounds::of(count, sample.start, sample.end, epoch);
                *tally.hosts.entry(sample.packet.dst).or_default() += bounds;
                protocols[protocol as usize] += bounds;
            }
        });
        tally.protocols = Protocol::ALL.into_iter().zip(protocols).collect();
        tally
    }
}

/// Calls `each` with the exported records of `runs`, and of those slots of `played` whose flows may lie in `during`.
fn replay<'a>(
    world: &World,
    played: impl Iterator<Item = &'a Played>,
    runs: impl Iterator<Item = &'a FloodRun>,
    during: Range<Time>,
    mut each: impl FnMut(&Sample, Count),
) {
    replay_slots(world, played, during, |sample, count, is_dropped| {
        if !is_dropped {
            each(sample, count);
        }
    });
    for run in runs {
        let profile = &world.routers[run.router as usize];
        run.samples(world).for_each(|sample| each(&sample, profile.count(&sample)));
    }
}

/// Calls `each` with every record of those slots, and whether an edge dropped it unexported.
fn replay_slots<'a>(
    world: &World,
    played: impl Iterator<Item = &'a Played>,
    during: Range<Time>,
    mut each: impl FnMut(&Sample, Count, bool),
) {
    for Played { router, start, slots, dropped } in played {
        let (profile, mut sampler) = (&world.routers[*router as usize], Sampler::new(*router, *start));
        let slot_at = |at: Time| {
            ((at.ms_since(*start) + SLOT_MS - 1) / SLOT_MS).clamp(slots.start.into(), slots.end.into()) as u32
        };
        for slot in slot_at(during.start)..slot_at(during.end.plus_ms(profile.flow_ms.into())) {
            let mut position = 0;
            sampler.play(world, slot, |sample| {
                each(sample, profile.count(sample), dropped.binary_search(&(slot, position)).is_ok());
                position += 1;
            });
        }
    }
}

/// Adds records up by window, at a cost that does not grow with their length.
#[derive(Default)]
struct Totals {
    /// Records with no length that have the same time, not yet added to `steps`.
    instant: (Time, Count),
    /// What starts to count in each window, and what counts there for the last time.
    steps: HashMap<Epoch, [Bounds; 2], FixedState>,
}

impl Totals {
    #[inline]
    fn add(&mut self, sample: &Sample, count: Count) {
        if sample.start < sample.end {
            self.spread(count, sample.start, sample.end);
        } else if sample.end == self.instant.0 {
            self.instant.1 += count;
        } else {
            self.replace_instant((sample.end, count));
        }
    }

    fn replace_instant(&mut self, next: (Time, Count)) {
        let (at, count) = std::mem::replace(&mut self.instant, next);
        if count.records > 0 {
            self.spread(count, at, at);
        }
    }

    fn spread(&mut self, count: Count, start: Time, end: Time) {
        let (first, last) = windows_of(start, end);
        let mut epoch = first;
        while epoch <= last {
            // All windows but the first two and the last two get the same share.
            let through = if epoch == first + 2 { epoch.max(last - 2) } else { epoch };
            let bounds = Bounds::of(count, start, end, epoch);
            self.steps.entry(epoch).or_default()[0] += bounds;
            self.steps.entry(through).or_default()[1] += bounds;
            epoch = through + 1;
        }
    }

    fn finish(mut self) -> Vec<(Epoch, Bounds)> {
        self.replace_instant(Default::default());
        let (Some(first), Some(last)) = (self.steps.keys().min(), self.steps.keys().max()) else {
            return Vec::new();
        };
        let mut running = Bounds::default();
        let total = |epoch| {
            let [begins, ends] = self.steps.get(&epoch).copied().unwrap_or_default();
            running += begins;
            let total = running;
            let less = |all: Count, part: Count| all.zip(part, |all, part| all - part);
            running = Bounds { low: less(total.low, ends.low), high: less(total.high, ends.high) };
            (epoch, total)
        };
        (*first..=*last).map(total).collect()
    }
}

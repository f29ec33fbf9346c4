//! Decides from signs which targets to watch.
//!
//! Each target has a leaky bucket, and is warm when that overflows. The leak and the depth are chosen so that a burst
//! of one and a half times the limit overflows it all but certainly, and a lasting flood does so by the time it crosses.
//! A limit that many signs stand for gets a faster leak, so a busy target is not watched at half of its limit.
//!
//! A backlog comes all at once, and would overflow every busy target's bucket. So its signs go to other buckets, one for
//! each target and each second of sending that starts on a half second.

use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::{Class, Level, Limit, Plan, Row, RowId, Time, subnet_key};
use floodwall_wire::alarm::Alarm;
use foldhash::quality::FixedState;
use prefetch_index::prefetch_index;

use crate::bits_of;
use crate::scale::{Scale, UnitLoads, lowest_limit, signs_per_limit};

/// Buckets count time in this many parts of a millisecond.
const TICKS_PER_MS: i64 = 16;
const TICKS_PER_SECOND: f32 = 1000.0 * TICKS_PER_MS as f32;
/// The smallest burst of one second that must be blocked, as a multiple of the limit.
const BURST: f32 = 1.5;
/// How many seconds at the limit a bucket holds.
const DEPTH: f32 = 0.2;
/// With fewer signs and sums a second than this, watching is cheap, and each counts for that much more, up to a point.
/// A burst is then found even if it comes in parts, from exporters that are seconds apart.
const CHEAP: f32 = 200_000.0;
const HIGHEST_GAIN: f32 = 8.0;
/// Each counts at least double while some exporter is slow, for so long after the last word of it.
const SLOW_EXPORT: (f32, i64) = (2.0, 60_000);
/// The buckets of a backlog's seconds. One holds three quarters of any burst, and most of steady traffic fits.
const BACKLOG: Shape = Shape::new(0.5, 0.85);
/// The rate of signs and sums is taken over this time when it rises, and falls by half in a period at most.
const QUICK_MS: i64 = 50;
/// There is a hashed bucket for each so many signs a second at their peak. One leaks seventy or more.
const SIGNS_PER_BUCKET: usize = 12;
const FEWEST_BUCKETS: usize = 1 << 12;
const MOST_BUCKETS: usize = 1 << 20;

/// A leaky bucket, as the moment at which it will be empty. Moments wrap around.
#[derive(Clone, Copy, Default)]
pub(super) struct Bucket(u32);

/// How a bucket leaks and how deep it is, in the time that it takes to empty.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Shape {
    per_load: f32,
    depth: f32,
}

impl Shape {
    /// It leaks `leak` limits a second, and holds `depth` seconds at the limit.
    pub(super) const fn new(leak: f32, depth: f32) -> Self {
        Self { per_load: TICKS_PER_SECOND / leak, depth: depth * TICKS_PER_SECOND / leak }
    }

    /// For a limit that so many signs stand for.
    fn for_signs(signs: f32) -> Self {
        let noise = 1.0 / signs.sqrt();
        // The square root of a Poisson count has a deviation of a half, and this is 5.2 of them under the burst's.
        let least_of_burst = (BURST.sqrt() - 2.6 * noise).powi(2).min(1.0);
        Self::new(least_of_burst - DEPTH, DEPTH)
    }
}

impl Bucket {
    #[inline]
    pub(super) fn empty(now: Time) -> Self {
        Self(now.0.wrapping_mul(TICKS_PER_MS) as u32)
    }

    /// Returns whether it overflows, and is then empty.
    #[inline]
    pub(super) fn pour(&mut self, load: f32, shape: Shape, now: Time) -> bool {
        let Self(now) = Self::empty(now);
        let level = self.0.wrapping_sub(now).cast_signed().max(0) as f32;
        // No bucket takes two seconds to empty. One that seems to was empty so long ago that its moment has wrapped around.
        let level = if level > 2.0 * TICKS_PER_SECOND { 0.0 } else { level } + load * shape.per_load;
        let overflows = level >= shape.depth;
        self.0 = now.wrapping_add(if overflows { 0 } else { (level + 0.5) as u32 });
        overflows
    }
}

/// A row with up to two to the power of this many subnets has a bucket for each.
const DENSE_BITS: u8 = 8;

/// One row's limits at each level, and the bucket of its whole prefix, in one cache line.
#[repr(align(64))]
struct Levels {
    host: Scale,
    wide: [UnitLoads; 2],
    /// Each level's [`Shape::per_load`].
    per_load: [f32; 3],
    bucket: Bucket,
    /// Where the buckets of its subnets start, unless they are too many.
    first_subnet: u32,
    subnet_bits: u8,
    /// The level at which the row's whole prefix is a target.
    widest: Level,
}

impl Levels {
    /// `subnets` counts the buckets that rows have taken.
    fn of(row: &Row, subnets: &mut u32) -> Self {
        let targets = Level::ALL.map(|level| row.target(level, row.prefix.addr()));
        let (limits, lowest) = (targets.map(|target| row.limit(target)), lowest_limit(row));
        let times = |limit: Limit| {
            let times =
                |own: u64, lowest: u64| if own == u64::MAX { f32::MAX } else { own as f32 / lowest as f32 };
            times(limit.pps, lowest.pps).min(times(limit.bps, lowest.bps))
        };
        let host = limits[0].tighter(row.limits.tightest_for_host());
        let shape = |limit| Shape::for_signs(signs_per_limit(row) * times(limit).max(1.0));
        let (first_subnet, subnet_bits) = (*subnets, targets[1].prefix_len() - row.prefix.prefix_len());
        *subnets += if (1..=DENSE_BITS).contains(&subnet_bits) { 1 << subnet_bits } else { 0 };
        Self {
            host: Scale::new(limits[0], &row.limits.by_class),
            wide: [limits[1], limits[2]].map(UnitLoads::of),
            per_load: [host, limits[1], limits[2]].map(|limit| shape(limit).per_load),
            bucket: Bucket(0),
            first_subnet,
            subnet_bits,
            widest: Level::ALL[targets.iter().position(|target| *target == row.prefix).unwrap_or(2)],
        }
    }

    #[inline(always)]
    fn load(&self, level: Level, class: Class, amounts: [f32; 2]) -> f32 {
        match level {
            Level::Host => self.host.load(class, amounts),
            Level::Subnet => self.wide[0].load(amounts),
            Level::Prefix => self.wide[1].load(amounts),
        }
    }
}

/// Where the buckets of a host, its subnet and its row are.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    pub(super) row: RowId,
    /// A hash of the host, and the low bits of its subnet's number.
    host: u32,
    subnet: u32,
}

impl Place {
    fn of_subnet(self) -> u64 {
        u64::from(self.subnet) << 32 | u64::from(self.row)
    }
}

fn hash(key: u64) -> u32 {
    FixedState::default().hash_one(key) as u32
}

/// The buckets of all targets. They are kept few enough to stay in the processor's caches.
pub(super) struct Warmth {
    rows: Vec<Levels>,
    subnets: Vec<Bucket>,
    /// For hosts and for the subnets of very wide rows. Sharing one can only make a target warm too soon.
    hashed: Vec<Bucket>,
    backlogs: Vec<Bucket>,
    /// The signs and sums that have come since a moment, and about how many come in a second.
    count: (usize, Time),
    rate: f32,
    slow_until: Time,
    gain: f32,
}

impl Warmth {
    pub(super) fn new(plan: &Plan) -> Self {
        let (rows, subnets, count, slow_until) = Default::default();
        let [hashed, backlogs] = [1, 4].map(|times| vec![Bucket(0); times * FEWEST_BUCKETS]);
        let mut warmth =
            Self { rows, subnets, hashed, backlogs, count, rate: 0.0, slow_until, gain: HIGHEST_GAIN };
        warmth.set_plan(plan);
        warmth
    }

    pub(super) fn set_plan(&mut self, plan: &Plan) {
        let mut subnets = 0;
        self.rows = plan.customers.rows().iter().map(|row| Levels::of(row, &mut subnets)).collect();
        self.subnets = vec![Bucket(0); subnets as usize];
    }

    /// A target stays watched while some second of its traffic is over this part of its limit.
    pub(super) fn warm_load(&self) -> f64 {
        f64::from(0.7 / self.gain)
    }

    /// Finds a host's buckets, and starts to fetch them.
    #[inline]
    pub(super) fn find(&self, row: RowId, address: IpAddr) -> Place {
        let host = FixedState::default().hash_one(bits_of(address)) as u32;
        prefetch_index(&self.hashed, host as usize & (self.hashed.len() - 1));
        prefetch_index(&self.rows, row as usize);
        Place { row, host, subnet: subnet_key(address) as u32 }
    }

    /// Adds some packets and bytes to the target at one level, and says whether that makes it warm.
    #[inline(always)]
    pub(super) fn pour(
        &mut self,
        level: Level,
        place: Place,
        class: Class,
        amounts: [f32; 2],
        now: Time,
    ) -> bool {
        let (row, mask) = (&mut self.rows[place.row as usize], self.hashed.len() - 1);
        let (load, per_load) = (row.load(level, class, amounts) * self.gain, row.per_load[level as usize]);
        let bucket = match level {
            _ if level > row.widest => return false,
            _ if level == row.widest => &mut row.bucket,
            Level::Host => &mut self.hashed[place.host as usize & mask],
            _ if row.subnet_bits > DENSE_BITS => &mut self.hashed[hash(place.of_subnet()) as usize & mask],
            _ => &mut self.subnets[(row.first_subnet + place.subnet % (1 << row.subnet_bits)) as usize],
        };
        bucket.pour(load, Shape { per_load, depth: DEPTH * per_load }, now)
    }

    /// The same for traffic that was sent in an earlier half second.
    pub(super) fn pour_old(
        &mut self,
        level: Level,
        (place, half): (Place, i64),
        class: Class,
        amounts: [f32; 2],
        now: Time,
    ) -> bool {
        let (row, mask) = (&self.rows[place.row as usize], self.backlogs.len() - 1);
        let target = match level {
            _ if level > row.widest => return false,
            Level::Host => place.host,
            Level::Subnet => hash(place.of_subnet()),
            Level::Prefix => hash(!u64::from(place.row)),
        };
        let load = row.load(level, class, amounts) * self.gain;
        let pour = |second: i64| {
            self.backlogs[target.wrapping_add(second as u32) as usize & mask].pour(load, BACKLOG, now)
        };
        [half - 1, half].map(pour).contains(&true)
    }

    /// Call it before each alarm is poured. It keeps enough buckets, and sets the gain.
    pub(super) fn prepare(&mut self, alarm: &Alarm, now: Time) {
        if now.ms_since(self.count.1) >= QUICK_MS {
            self.count = (0, now);
        }
        self.count.0 += alarm.sign_count() + alarm.sum_count();
        self.rate = self.rate.max(self.count.0 as f32 * 1000.0 / QUICK_MS as f32);
        while self.hashed.len() < (self.rate as usize / SIGNS_PER_BUCKET).min(MOST_BUCKETS) {
            self.hashed.extend_from_within(..);
            self.backlogs.extend_from_within(..);
        }
        if alarm.has_slow_exporters {
            self.slow_until = now.plus_ms(SLOW_EXPORT.1);
        }
        let least = if now < self.slow_until { SLOW_EXPORT.0 } else { 1.0 };
        self.gain = (CHEAP / self.rate).clamp(least, HIGHEST_GAIN);
    }

    /// Watching is not cheap for a replica that is short of time, however few its signs.
    pub(super) fn spare_time(&mut self) {
        self.rate = self.rate.max(2.0 * CHEAP);
    }

    /// Call it every second and a half.
    pub(super) fn end_period(&mut self) {
        self.rate /= 2.0;
    }
}

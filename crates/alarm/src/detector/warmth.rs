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
const FEWEST_BUCKETS: usize = 1 << 10;
const MOST_BUCKETS: usize = 1 << 22;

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

/// One row's limits at each level, as buckets need them.
struct Levels {
    host: Scale,
    wide: [UnitLoads; 2],
    shapes: [Shape; 3],
}

impl Levels {
    fn of(row: &Row) -> Self {
        let limits = Level::ALL.map(|level| row.limit(row.target(level, row.prefix.addr())));
        let lowest = lowest_limit(row);
        let times = |limit: Limit| {
            let times =
                |own: u64, lowest: u64| if own == u64::MAX { f32::MAX } else { own as f32 / lowest as f32 };
            times(limit.pps, lowest.pps).min(times(limit.bps, lowest.bps))
        };
        let host = limits[0].tighter(row.limits.tightest_for_host());
        Self {
            host: Scale::new(limits[0], &row.limits.by_class),
            wide: [limits[1], limits[2]].map(UnitLoads::of),
            shapes: [host, limits[1], limits[2]]
                .map(|limit| Shape::for_signs(signs_per_limit(row) * times(limit).max(1.0))),
        }
    }
}

/// Where the buckets of a host, its subnet and its row are.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    pub(super) row: RowId,
    hashed: [u32; 2],
}

/// The buckets of all targets. Hosts and subnets share them by hash, which can only make one warm too soon.
pub(super) struct Warmth {
    rows: Vec<(Levels, Bucket)>,
    /// For hosts, for subnets, and for backlogs.
    hashed: [Vec<Bucket>; 3],
    /// The signs and sums that have come since a moment, and about how many come in a second.
    count: (usize, Time),
    rate: f32,
    slow_until: Time,
    gain: f32,
}

impl Warmth {
    pub(super) fn new(plan: &Plan) -> Self {
        let mut warmth = Self {
            rows: Vec::new(),
            hashed: [(); 3].map(|()| vec![Bucket(0); FEWEST_BUCKETS]),
            count: Default::default(),
            rate: 0.0,
            slow_until: Time::default(),
            gain: HIGHEST_GAIN,
        };
        warmth.set_plan(plan);
        warmth
    }

    pub(super) fn set_plan(&mut self, plan: &Plan) {
        self.rows = plan.customers.rows().iter().map(|row| (Levels::of(row), Bucket(0))).collect();
    }

    /// A target stays watched while some second of its traffic is over this part of its limit.
    pub(super) fn warm_load(&self) -> f64 {
        f64::from(0.7 / self.gain)
    }

    /// Finds a host's buckets, and starts to fetch them.
    #[inline]
    pub(super) fn find(&self, row: RowId, host: IpAddr) -> Place {
        let keys = [bits_of(host), u128::from(subnet_key(host)) << 32 | u128::from(row)];
        let hashed = keys.map(|key| FixedState::default().hash_one(key) as u32);
        self.hashed
            .iter()
            .zip(hashed)
            .for_each(|(buckets, place)| prefetch_index(buckets, place as usize & (buckets.len() - 1)));
        prefetch_index(&self.rows, row as usize);
        Place { row, hashed }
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
        let ((levels, of_row), [hosts, subnets, _]) = (&mut self.rows[place.row as usize], &mut self.hashed);
        let mask = hosts.len() - 1;
        let (bucket, load) = match level {
            Level::Host => (&mut hosts[place.hashed[0] as usize & mask], levels.host.load(class, amounts)),
            Level::Subnet => (&mut subnets[place.hashed[1] as usize & mask], levels.wide[0].load(amounts)),
            Level::Prefix => (of_row, levels.wide[1].load(amounts)),
        };
        bucket.pour(load * self.gain, levels.shapes[level as usize], now)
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
        let (levels, buckets) = (&self.rows[place.row as usize].0, &mut self.hashed[2]);
        let (target, load) = match level {
            Level::Host => (place.hashed[0], levels.host.load(class, amounts)),
            Level::Subnet => (place.hashed[1], levels.wide[0].load(amounts)),
            Level::Prefix => (place.row, levels.wide[1].load(amounts)),
        };
        let (first, mask) =
            (FixedState::default().hash_one(u64::from(target) << 2 | level as u64) as i64, buckets.len() - 1);
        [half - 1, half]
            .map(|second| {
                buckets[first.wrapping_add(second) as usize & mask].pour(load * self.gain, BACKLOG, now)
            })
            .contains(&true)
    }

    /// Call it before each alarm is poured. It keeps a bucket for each sign of half a second, and sets the gain.
    pub(super) fn prepare(&mut self, alarm: &Alarm, now: Time) {
        if now.ms_since(self.count.1) >= QUICK_MS {
            self.count = (0, now);
        }
        self.count.0 += alarm.sign_count() + alarm.sum_count();
        self.rate = self.rate.max(self.count.0 as f32 * 1000.0 / QUICK_MS as f32);
        while self.hashed[0].len() < (self.rate as usize / 2).min(MOST_BUCKETS) {
            self.hashed.iter_mut().for_each(|buckets| buckets.extend_from_within(..));
        }
        if alarm.has_slow_exporters {
            self.slow_until = now.plus_ms(SLOW_EXPORT.1);
        }
        let least = if now < self.slow_until { SLOW_EXPORT.0 } else { 1.0 };
        self.gain = (CHEAP / self.rate).clamp(least, HIGHEST_GAIN);
    }

    /// Call it every second and a half.
    pub(super) fn end_period(&mut self) {
        self.rate /= 2.0;
    }
}

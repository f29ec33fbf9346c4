//! True time, and the monotonic time that timers use.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Traffic further ahead of a replica's time comes from a collector that has the wrong one, and is no evidence.
pub const FURTHEST_AHEAD_MS: i64 = 3_000;

/// A window's name: the Unix second, in true time, at which it starts.
pub type Epoch = i64;

/// Unix milliseconds in true time, the median of the controllers' clocks. It can step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Time(pub i64);

impl Time {
    /// The moment at which a window starts.
    pub const fn start_of(epoch: Epoch) -> Self {
        Self(epoch.saturating_mul(1000))
    }

    /// The window that holds this moment.
    pub const fn epoch(self) -> Epoch {
        self.0.div_euclid(1000)
    }

    /// This moment moved by a signed number of milliseconds.
    pub const fn plus_ms(self, ms: i64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    /// Signed milliseconds from `earlier` to this moment.
    pub const fn ms_since(self, earlier: Self) -> i64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// Microseconds on one process's monotonic clock. It never steps, and means nothing to another node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub i64);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Zero if `earlier` is the later one.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

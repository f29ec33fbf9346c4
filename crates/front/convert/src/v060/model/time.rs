//! True time, and the monotonic time that timers use.

use serde::{Deserialize, Serialize};

/// A window's name: the Unix second, in true time, at which it starts.
pub(crate) type Epoch = i64;

/// Unix milliseconds in true time, the median of the controllers' clocks. It can step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Time(pub(crate) i64);

impl Time {
    /// The moment at which a window starts.
    pub(crate) const fn start_of(epoch: Epoch) -> Self {
        Self(epoch.saturating_mul(1000))
    }

    /// The window that holds this moment.
    pub(crate) const fn epoch(self) -> Epoch {
        self.0.div_euclid(1000)
    }

    /// This moment moved by a signed number of milliseconds.
    pub(crate) const fn plus_ms(self, ms: i64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    /// Signed milliseconds from `earlier` to this moment.
    pub(crate) const fn ms_since(self, earlier: Self) -> i64 {
        self.0.saturating_sub(earlier.0)
    }
}

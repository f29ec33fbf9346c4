//! A router's time scale, and its distance from the collector's.

use std::ops::{Add, Sub};

use crate::span::Ms;

/// A reading of one of a router's clocks, in milliseconds. An uptime has been unwrapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stamp(pub(crate) i64);

/// The collector's monotonic time less a router's clock. Only an offset turns a [`Stamp`] into a moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offset(Ms);

impl Offset {
    /// The offset that puts `stamp` at `moment`.
    pub(crate) fn between(stamp: Stamp, moment: Ms) -> Self {
        Self(moment - stamp.0)
    }

    pub(crate) fn moment_of(self, stamp: Stamp) -> Ms {
        stamp.0 + self.0
    }
}

macro_rules! differ_by_milliseconds {
    ($($scale:ty),*) => {$(
        impl Add<Ms> for $scale {
            type Output = Self;

            fn add(self, length: Ms) -> Self {
                Self(self.0 + length)
            }
        }

        impl Sub for $scale {
            type Output = Ms;

            fn sub(self, other: Self) -> Ms {
                self.0 - other.0
            }
        }
    )*};
}

differ_by_milliseconds!(Stamp, Offset);

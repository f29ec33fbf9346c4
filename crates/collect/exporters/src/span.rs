//! Stretches of the collector's monotonic time.
//!
//! Everything that is learned about a router is kept on this scale, and turned into true time only on the
//! way out. A step of true time, or of the collector's wall clock, then leaves it all valid.

/// Milliseconds on the monotonic clock, or a difference between two such moments.
pub(crate) type Ms = i64;

pub(crate) const SECOND: Ms = 1_000;
/// Earlier than any moment, with room to add and subtract.
pub(crate) const LONG_AGO: Ms = i64::MIN / 4;

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub(crate) from: Ms,
    pub(crate) to: Ms,
}

impl Span {
    pub(crate) const fn at(moment: Ms) -> Self {
        Self { from: moment, to: moment }
    }

    pub(crate) fn between(one: Ms, other: Ms) -> Self {
        Self { from: one.min(other), to: one.max(other) }
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.from <= other.to && other.from <= self.to
    }

    pub(crate) fn cover(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), to: self.to.max(other.to) }
    }
}

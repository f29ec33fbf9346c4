//! How far a packet's true time may lie from the best guess at it.

/// A packet passed at most `early_ms` before the time that it is given, and at most `late_ms` after it.
///
/// Counts go by the time that it is given. A span proves a flood only by the packets that lie inside it whichever time is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Slack {
    pub early_ms: u16,
    pub late_ms: u16,
}

impl Slack {
    pub const NONE: Self = Self { early_ms: 0, late_ms: 0 };

    /// The width of the interval.
    #[inline]
    pub const fn ms(self) -> i64 {
        self.early_ms as i64 + self.late_ms as i64
    }
}

//! How far a packet's true time may lie from the best guess at it.

/// A packet passed at most `early_ms` before the time that it is given, and at most `late_ms` after it.
///
/// Counts go by the time that it is given. A span proves a flood only by the packets that lie inside it whichever time is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Slack {
    pub early_ms: u16,
    pub late_ms: u16,
    /// How much earlier and later still it passed, if a disturbance has hidden a second fault. A limit must be crossed even
    /// so. The test of chance leaves this out, since a weak flood that is only delayed needs all its samples there.
    pub caution_ms: [u16; 2],
}

impl Slack {
    pub const NONE: Self = Self { early_ms: 0, late_ms: 0, caution_ms: [0; 2] };
    /// Caution widens no interval beyond this, so that twice a limit for two seconds still crosses it.
    pub const MOST_CAUTIOUS_MS: i64 = 1_800;

    /// The same with as much of some more caution as a flood can bear.
    #[inline]
    pub fn with_caution(mut self, caution_ms: [i64; 2]) -> Self {
        for (side, ms) in caution_ms.into_iter().enumerate() {
            self.caution_ms[side] += ms.min(Self::MOST_CAUTIOUS_MS - self.cautious().ms()).max(0) as u16;
        }
        self
    }

    /// The interval in which a crossing counts the packet.
    #[inline]
    pub const fn cautious(self) -> Self {
        let [early, late] = self.caution_ms;
        Self {
            early_ms: self.early_ms.saturating_add(early),
            late_ms: self.late_ms.saturating_add(late),
            ..Self::NONE
        }
    }

    /// The width of the interval.
    #[inline]
    pub const fn ms(self) -> i64 {
        self.early_ms as i64 + self.late_ms as i64
    }
}

//! Whether a router sends its bursts by a timer. Only then can one of them be early, or a little late.
//!
//! A cache that is scanned whenever its router has time can be even for a few scans by chance, but its scans wander away
//! from any one period. So bursts that have ever wandered have a timer only if they have kept it too closely, or for too long,
//! for chance.

use super::STEADY;
use crate::span::Ms;

/// So many pauses in a row show a timer.
const SHOWN_BY: usize = 6;
/// Scans that wander hardly ever keep their phase to within this for so many pauses.
const CLOSELY: Ms = 35;

#[derive(Default)]
pub(super) struct Timer {
    /// The last pauses between bursts, newest first.
    pauses: [Ms; SHOWN_BY],
    /// How many of the last bursts in a row have shown it.
    kept_for: usize,
    has_wandered: bool,
    is_proved: bool,
}

impl Timer {
    pub(super) fn last_pause(&self) -> Ms {
        self.pauses[0]
    }

    pub(super) fn is_shown(&self) -> bool {
        self.is_proved || !(self.has_wandered || self.pauses.contains(&0))
    }

    /// Whether there have been enough pauses to show one, and they do not.
    pub(super) fn is_absent(&self) -> bool {
        self.has_wandered && !self.is_proved
    }

    pub(super) fn observe(&mut self, pause: Ms) {
        self.pauses.rotate_right(1);
        self.pauses[0] = pause;
        if self.pauses.contains(&0) {
            return;
        }
        let period = self.pauses.iter().sum::<Ms>() / SHOWN_BY as Ms;
        let (mut phase, mut least, mut most) = (0, 0, 0);
        for pause in self.pauses {
            phase += pause - period;
            (least, most) = (phase.min(least), phase.max(most));
        }
        let is_kept = most - least <= STEADY;
        self.has_wandered |= !is_kept;
        self.kept_for = if is_kept { self.kept_for + 1 } else { 0 };
        self.is_proved |= is_kept && (most - least <= CLOSELY || self.kept_for > SHOWN_BY);
    }
}

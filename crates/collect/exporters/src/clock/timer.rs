//! Whether a router sends its bursts by a timer. Only then can one of them be early, or a little late.
//!
//! A cache that is scanned whenever its router has time can be even for a few scans by chance, but its scans wander away
//! from any one period.

use super::STEADY;
use crate::span::Ms;

/// So many pauses in a row show a timer.
const SHOWN_BY: usize = 6;

#[derive(Default)]
pub(super) struct Timer {
    /// The last pauses between bursts, newest first.
    pauses: [Ms; SHOWN_BY],
    pub(super) is_shown: bool,
}

impl Timer {
    pub(super) fn last_pause(&self) -> Ms {
        self.pauses[0]
    }

    pub(super) fn observe(&mut self, pause: Ms) {
        self.pauses.rotate_right(1);
        self.pauses[0] = pause;
        let period = self.pauses.iter().sum::<Ms>() / SHOWN_BY as Ms;
        let (mut phase, mut least, mut most) = (0, 0, 0);
        for pause in self.pauses {
            phase += pause - period;
            (least, most) = (phase.min(least), phase.max(most));
        }
        self.is_shown |= most - least <= STEADY && !self.pauses.contains(&0);
    }
}

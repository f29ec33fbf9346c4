//! Whether a new agent's first datagrams are a turn.
//!
//! A turn may hold a second of samples, and takes up to a tenth of that to leave. An agent that sends at once begins just
//! so, but then goes on at the same pace. So what follows the very first datagrams waits until the two differ.

use crate::clock::{EXACT, STEADY};
use crate::placer::GRAIN;
use crate::span::Ms;

/// The time that is watched is in so many parts, each of which has a datagram of a prompt agent.
const PARTS: usize = 5;
const PART: Ms = EXACT;

pub(crate) struct Opening {
    began: Ms,
    samples: [usize; PARTS],
    /// Its datagrams must wait.
    pub(crate) is_unsure: bool,
}

impl Opening {
    pub(crate) fn new(began: Ms) -> Self {
        Self { began, samples: [0; PARTS], is_unsure: false }
    }

    pub(crate) fn observe(&mut self, samples: usize, arrived: Ms) {
        let since = (arrived - self.began).max(0);
        if let Some(part) = self.samples.get_mut((since / PART) as usize) {
            *part += samples;
            self.is_unsure |= samples > 0 && (GRAIN..=STEADY).contains(&since);
        }
    }

    pub(crate) fn is_over(&self, now: Ms) -> bool {
        now - self.began >= PART * PARTS as Ms
    }

    /// Whether it has kept its first pace, as far as a few datagrams in each part can show that.
    pub(crate) fn is_prompt(&self) -> bool {
        let most = self.samples[0].max(self.samples[1]);
        self.is_unsure && self.samples.iter().all(|samples| 3 * samples > most)
    }
}

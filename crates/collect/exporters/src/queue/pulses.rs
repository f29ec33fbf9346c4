//! Tells when an agent's silences may well be for lack of traffic, because all that it has comes in pulses.
//!
//! Pulses send the same samples as an agent that stalls again and again, each time before it has caught up. But twice a limit for
//! two seconds is owed its block. So the backlog that such an agent may have is only caution, which that flood bears.
//!
//! One stall never looks so. An agent that sends counters in a silence, and then still nothing, has no queue to send. And a drain
//! ends by slowing down, while a pulse lies between two silences.

use super::{HOLD, LULL, QUICK};
use crate::span::{LONG_AGO, Ms, SECOND};

/// How long a pulse lasts. An agent that gets a moment of processor time is done sooner, and traffic that lasts longer is steady.
const PULSE: std::ops::RangeInclusive<Ms> = 3 * SECOND / 2..=10 * SECOND;
/// Caution covers a stall of this length, so counters are believed in it at once.
const COVERED: Ms = 2 * HOLD + LULL;
/// Two stalls can come close together, so an agent must have so many pulses in a row, unless it was idle before.
const ENOUGH: u8 = 2;

/// Its times are the agent's own.
#[derive(Default)]
pub(super) struct Pulses {
    sampled_at: Ms,
    /// When it first sent only counters since then.
    counted_at: Option<Ms>,
    /// When its last long silence ended, unless that has proved to be a stall, and whether no samples were due in it.
    resumed: (Ms, bool),
    /// How many of its last runs may have been pulses.
    count: u8,
}

impl Pulses {
    /// Takes a datagram of an agent that may be one which `sends_at_once`, and that `is_idle` if it has next to no traffic.
    #[inline]
    pub(super) fn observe(&mut self, has_samples: bool, (sends_at_once, is_idle): (bool, bool), now: Ms) {
        if !has_samples {
            self.counted_at = self.counted_at.or((now - self.sampled_at > LULL).then_some(now));
            return;
        }
        let (silence, run) = (now - self.sampled_at, self.sampled_at - self.resumed.0);
        let has_counted = self.counted_at.take().is_some_and(|at| now - at > LULL) && silence > QUICK;
        self.sampled_at = now;
        if !(silence > HOLD + LULL || (has_counted && (sends_at_once || self.are_likely()))) {
            return;
        }
        let is_brief = run <= *PULSE.end();
        self.count = if has_counted && sends_at_once && (is_brief || silence <= COVERED) {
            ENOUGH
        } else if PULSE.contains(&run) && (self.resumed.0 > 0 || run < silence) {
            // Nothing is known of the time before its first run, so that must be the shorter.
            if self.resumed.1 { ENOUGH } else { ENOUGH.min(self.count + 1) }
        } else {
            self.count * u8::from(is_brief)
        };
        self.resumed = (now, is_idle);
    }

    pub(super) fn are_likely(&self) -> bool {
        self.count == ENOUGH && self.sampled_at - self.resumed.0 <= *PULSE.end()
    }

    /// It has sent a backlog, and has caught up.
    pub(super) fn note_drained(&mut self) {
        (self.resumed, self.count) = ((LONG_AGO, false), 0);
    }
}

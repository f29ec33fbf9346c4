//! Tells traffic that has all but ceased from an agent that is falling behind.
//!
//! An agent with a queue fills its datagrams, however seldom it runs. So one has no queue if it keeps sending a small part of its
//! usual samples, a few at a time and with pauses between.

use super::stall::{DATAGRAM, Tally};
use super::{HOLD, RECURRING, Turn};
use crate::clock::STEADY;

/// A trickle is under this part of the usual pace.
const PART: f32 = 0.2;

/// Whether so many samples after so many `pauses` are a trickle, where far more were `due`.
pub(super) fn is_trickle(samples: f32, pauses: u32, due: f32) -> bool {
    pauses >= RECURRING && samples <= DATAGRAM * pauses as f32 && samples < PART * due
}

/// An agent's last turns, each of which had only that part of its samples.
#[derive(Default)]
pub(super) struct Trickle {
    turns: Tally,
    /// How many of them followed a pause.
    pauses: u32,
}

impl Trickle {
    /// Takes a turn that has ended, of an agent with this usual `pace`. Returns its new pace, once it has proved to be idle.
    pub(super) fn observe(&mut self, turn: &Turn, pace: f32) -> Option<f32> {
        if turn.samples == 0.0 {
            return None;
        }
        self.turns.add(turn.samples, turn.idle);
        self.pauses += u32::from(turn.idle > STEADY);
        let (all, is_thin) = (self.turns, turn.samples < PART * pace * turn.idle as f32);
        let is_idle = is_thin && is_trickle(all.samples, self.pauses, all.at(pace));
        if is_idle || !is_thin || self.pauses == 0 {
            *self = Self::default();
        }
        // So few samples say little of the pace, and too high a one would make stalls of its gaps.
        is_idle.then(|| all.samples / 2.0 / all.time.max(HOLD) as f32)
    }
}

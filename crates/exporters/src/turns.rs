//! Keeps a one-second span from holding one turn too many of an agent that sends on a timer.
//!
//! Its samples all have their datagram's time. With four turns a second, a correction or a jitter of a millisecond can
//! move a fifth into the same span, which is a quarter more traffic. That turn is placed a little later, in the next span.
//! If that is too far to move it, it is counted where it is, but is no evidence.

use std::collections::VecDeque;

use floodwall_model::Time;
use floodwall_wire::alarm::SLICE_MS;

use crate::clock::{EXACT, STEADY, Stamp};
use crate::span::{Ms, SECOND};
use crate::stall::LEAST;

/// One more turn of this length cannot lift 0.9 times a limit over it.
const SHORT: Ms = 100;
/// The datagrams of one turn leave within this time.
const BURST: Ms = 20;
/// The slices in one of the detector's spans.
const SLICES: i64 = SECOND / SLICE_MS;

struct Turn {
    stamp: Stamp,
    /// The time since the datagram before, which its samples were taken in.
    length: Ms,
    /// Where its last datagram was placed.
    placed: Time,
    is_evidence: bool,
    samples: usize,
}

/// The long turns of the last span.
#[derive(Default)]
pub(crate) struct Turns {
    long: VecDeque<Turn>,
    newest: Option<Stamp>,
}

fn slice(time: Time) -> i64 {
    time.0.div_euclid(SLICE_MS)
}

impl Turn {
    /// Whether a span with this turn in it has no room for a shorter one, as when a timer quickens in a flood.
    fn crowds_out(&self, stamp: Stamp, length: Ms, placed: Time) -> bool {
        let since = stamp - self.stamp;
        self.is_evidence
            && self.samples as f32 >= LEAST
            && (length * 5 / 4..2 * SECOND).contains(&self.length)
            && since >= BURST
            && slice(placed) - slice(self.placed) < SLICES
            && since + self.length > SECOND + SECOND / 4
    }
}

impl Turns {
    /// Takes a datagram's stamp and place, and its samples unless they are a backlog. If its samples are evidence, returns how much later they must be placed.
    pub(crate) fn admit(&mut self, stamp: Stamp, placed: Time, samples: usize) -> Option<Ms> {
        if self.newest.is_some_and(|newest| (1..SECOND).contains(&(newest - stamp))) {
            // It was overtaken.
            return Some(0);
        }
        let length = self.newest.replace(stamp).map_or(0, |last| stamp - last);
        let is_crowded_out = self.long.iter().any(|turn| turn.crowds_out(stamp, length, placed));
        if length < SHORT {
            let Some(turn) = self.long.back_mut().filter(|turn| (0..BURST).contains(&(stamp - turn.stamp)))
            else {
                return (!is_crowded_out).then_some(0);
            };
            (turn.placed, turn.samples) = (turn.placed.max(placed), turn.samples + samples);
            return turn.is_evidence.then_some((turn.placed.0 - placed.0).min(EXACT));
        }
        self.long.retain(|turn| (0..SLICES).contains(&(slice(placed) - slice(turn.placed))));
        if self.long.len() as i64 == SLICES {
            self.long.pop_front();
        }
        let is_one_too_many = |first: &&Turn| {
            stamp - first.stamp >= SECOND - STEADY
                && stamp - first.stamp + first.length > SECOND + SHORT + SHORT / 10
        };
        let crowded = self
            .long
            .front()
            .filter(is_one_too_many)
            .filter(|_| self.long.iter().all(|turn| turn.is_evidence));
        let later = crowded.map_or(0, |first| (slice(first.placed) + SLICES) * SLICE_MS - placed.0);
        let later = Some(later).filter(|later| *later < EXACT && !is_crowded_out);
        self.long.push_back(Turn {
            stamp,
            length,
            placed: placed.plus_ms(later.unwrap_or(0)),
            is_evidence: later.is_some(),
            samples,
        });
        later
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_span_of_the_detector_gets_a_fifth_turn_after_a_correction_at_any_phase() {
        for phase in 0..100 {
            let mut turns = Turns::default();
            let evidence = (0..16).map(|turn| turn * 250).filter_map(|stamp| {
                let placed = stamp + phase - i64::from(stamp >= 2_000);
                turns.admit(Stamp(stamp), Time(placed), 1).map(|later| (placed + later) / SLICE_MS)
            });
            let slices: Vec<_> = evidence.collect();
            assert!(slices.len() >= 15, "phase {phase}: {slices:?}");
            assert!(slices.windows(5).all(|five| five[4] - five[0] >= SLICES), "phase {phase}");
        }
    }
}

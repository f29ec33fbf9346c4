//! Keeps a one-second span from holding one turn too many of an agent that sends on a timer.
//!
//! Its samples all have their datagram's time. With four turns a second, a correction of a millisecond can move a
//! fifth into the same span, which is a quarter more traffic. That turn is counted, but is no evidence.

use std::collections::VecDeque;

use floodwall_model::Time;
use floodwall_wire::alarm::SLICE_MS;

use crate::clock::Stamp;
use crate::span::{Ms, SECOND};

/// One more turn of this length cannot lift 0.9 times a limit over it.
const SHORT: Ms = 100;
/// The slices in one of the detector's spans.
const SLICES: i64 = SECOND / SLICE_MS;

struct Turn {
    stamp: Stamp,
    slice: i64,
    is_evidence: bool,
}

/// The long turns of the last span.
#[derive(Default)]
pub(crate) struct Turns {
    long: VecDeque<Turn>,
    newest: Option<Stamp>,
}

impl Turns {
    /// Takes a datagram's stamp and place, and returns whether its samples are evidence.
    pub(crate) fn admit(&mut self, stamp: Stamp, placed: Time) -> bool {
        if self.newest.replace(stamp).is_none_or(|last| stamp - last < SHORT) {
            return self.long.back().is_none_or(|turn| turn.stamp != stamp || turn.is_evidence);
        }
        let slice = placed.0.div_euclid(SLICE_MS);
        self.long.retain(|turn| (0..SLICES).contains(&(slice - turn.slice)));
        if self.long.len() as i64 == SLICES {
            self.long.pop_front();
        }
        let is_crowded = self.long.front().is_some_and(|first| stamp - first.stamp >= SECOND);
        let is_evidence = !is_crowded || self.long.iter().any(|turn| !turn.is_evidence);
        self.long.push_back(Turn { stamp, slice, is_evidence });
        is_evidence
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
                turns.admit(Stamp(stamp), Time(placed)).then_some(placed / SLICE_MS)
            });
            let slices: Vec<_> = evidence.collect();
            assert!(slices.len() >= 15, "phase {phase}: {slices:?}");
            assert!(slices.windows(5).all(|five| five[4] - five[0] >= SLICES), "phase {phase}");
        }
    }
}

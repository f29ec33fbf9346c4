//! Keeps a one-second span from holding one turn too many of an agent that sends on a timer.
//!
//! Its samples all have their datagram's time. With four turns a second, a correction of a millisecond can move a
//! fifth into the same span, which is a quarter more traffic. That turn is counted, but is no evidence.

use std::collections::VecDeque;

use floodwall_model::{SLICES, Time};

use crate::span::{Ms, SECOND, Span};

/// One more turn of this length cannot lift 0.9 times a limit over it.
const SHORT: Ms = 100;

struct Turn {
    stamp: i64,
    slice: i64,
    is_evidence: bool,
}

/// The long turns of the last span.
#[derive(Default)]
pub(crate) struct Turns(VecDeque<Turn>);

impl Turns {
    pub(crate) fn is_long(stamps: Span) -> bool {
        stamps.to - stamps.from >= SHORT
    }

    /// Takes a long turn's stamp and place, and returns whether its samples are evidence.
    pub(crate) fn admit(&mut self, stamp: i64, placed: Time) -> bool {
        if let Some(turn) = self.0.iter().find(|turn| turn.stamp == stamp) {
            return turn.is_evidence;
        }
        let slice = placed.epoch() * SLICES as i64 + i64::from(placed.slice());
        self.0.retain(|turn| (0..SLICES as i64).contains(&(slice - turn.slice)));
        if self.0.len() == SLICES {
            self.0.pop_front();
        }
        let is_crowded = self.0.front().is_some_and(|first| stamp - first.stamp >= SECOND);
        let is_evidence = !is_crowded || self.0.iter().any(|turn| !turn.is_evidence);
        self.0.push_back(Turn { stamp, slice, is_evidence });
        is_evidence
    }
}

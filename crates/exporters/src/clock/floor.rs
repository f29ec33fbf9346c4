//! How far a whole-second clock's offset may be below its estimate.
//!
//! The estimate is an upper bound, from the datagram that came soonest after a tick. The one that came latest
//! before a tick gives a lower bound, if it was prompt. Bursts at uneven intervals bring the two together
//! within some seconds. Bursts on a timer meet the second at much the same point, and do so slowly or never.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use super::EXACT;
use crate::span::{LONG_AGO, Ms, SECOND};

/// The bound sinks by a millisecond in this many, which is a poor crystal's drift.
const DRIFT_RATIO: Ms = 5_000;
/// What a prompt datagram's delay may vary by.
const JITTER: Ms = 20;
/// So many ticks at the same point show a timer.
const TICKS: usize = 4;
/// So do this many pauses between bursts, if most of them are within `TIMER_JITTER` of their median.
const PAUSES: RangeInclusive<usize> = 3..=16;
const TIMER_JITTER: Ms = 15;
const REMEMBERED: usize = 64;

struct Second {
    /// The arrival of its first datagram, less the header.
    first: Ms,
    /// The highest lower bound that it gave, and when.
    bound: Ms,
    at: Ms,
}

pub(super) struct Floor {
    seconds: VecDeque<Second>,
    /// The highest bound of the seconds that have ended.
    highest: Ms,
    pauses: VecDeque<Ms>,
    pauses_are_even: bool,
}

impl Floor {
    pub(super) fn new() -> Self {
        Self { seconds: VecDeque::new(), highest: LONG_AGO, pauses: VecDeque::new(), pauses_are_even: false }
    }

    /// `delay` is how much later than the quickest this datagram is thought to be.
    pub(super) fn observe(&mut self, header: i64, arrived: Ms, ticks: bool, delay: Ms, offset: Ms) {
        // A bound above the estimate came from a datagram that was not prompt, or the clock has drifted.
        let is_sound = |bound: &Ms| *bound <= offset + JITTER;
        if ticks || self.seconds.is_empty() {
            let sunk = self.seconds.iter().map(|second| second.bound - (arrived - second.at) / DRIFT_RATIO);
            self.highest = sunk.filter(is_sound).max().unwrap_or(LONG_AGO);
            if self.seconds.len() == REMEMBERED {
                self.seconds.pop_front();
            }
            self.seconds.push_back(Second { first: arrived - header, bound: LONG_AGO, at: arrived });
        }
        let bound = arrived - delay - header - SECOND;
        if let Some(second) = self.seconds.back_mut().filter(|_| is_sound(&bound)) {
            second.bound = second.bound.max(bound);
        }
    }

    /// Takes the time since the datagram before.
    pub(super) fn observe_pause(&mut self, pause: Ms) {
        if pause < EXACT - TIMER_JITTER {
            return;
        }
        if self.pauses.len() == *PAUSES.end() {
            self.pauses.pop_front();
        }
        self.pauses.push_back(pause);
        let mut sorted = Vec::from(self.pauses.clone());
        sorted.sort_unstable();
        let median = sorted[sorted.len() / 2];
        let even = sorted.iter().filter(|pause| (*pause - median).abs() <= TIMER_JITTER).count();
        self.pauses_are_even = PAUSES.contains(&sorted.len()) && 2 * even > sorted.len();
    }

    pub(super) fn depth(&self, offset: Ms) -> Ms {
        (offset - self.highest).clamp(0, SECOND)
    }

    pub(super) fn is_on_a_timer(&self) -> bool {
        let firsts = || self.seconds.iter().rev().take(TICKS).map(|second| second.first);
        self.pauses_are_even
            || (self.seconds.len() >= TICKS && firsts().max() <= firsts().min().map(|least| least + JITTER))
    }
}

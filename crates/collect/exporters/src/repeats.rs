//! Notices a router that used to repeat its sampling rates, and has stopped.
//!
//! Its sampling may have been turned off, or it may only repeat them less often. So they are believed for as long as the
//! slowest router could take, and are unknown after that. A router that never repeated them shows nothing by its silence.

use crate::span::{Ms, SECOND};

/// Three and a half times the slowest period that routers have by default.
const LONGEST_SILENCE: Ms = 6_300 * SECOND;
/// Rates that have come in this many rounds are being repeated.
const ROUNDS: u8 = 3;
/// Statements this close are one round.
const ROUND: Ms = SECOND;
/// Health says nothing of a shorter silence.
const SHORT: Ms = 60 * SECOND;

#[derive(Default)]
pub(crate) struct Repeats {
    statements: u64,
    rounds: u8,
    round_began: Ms,
    period: Ms,
}

impl Repeats {
    /// Takes how often the router has stated a rate so far. Returns whether its rates lapse now.
    pub(crate) fn have_ceased(&mut self, statements: u64, now: Ms) -> bool {
        let pause = now - self.round_began;
        if std::mem::replace(&mut self.statements, statements) < statements
            && (self.rounds == 0 || pause >= ROUND)
        {
            self.period = if self.rounds == 0 { 0 } else { pause };
            (self.rounds, self.round_began) = (self.rounds.saturating_add(1), now);
        }
        let have_ceased = self.is_overdue(LONGEST_SILENCE, now);
        if have_ceased {
            self.rounds = 0;
        }
        have_ceased
    }

    fn is_overdue(&self, least: Ms, now: Ms) -> bool {
        self.rounds >= ROUNDS && now - self.round_began > least.max(self.period * 7 / 2)
    }

    pub(crate) fn warning(&self, now: Ms) -> Option<String> {
        let silence = (now - self.round_began) / SECOND;
        self.is_overdue(SHORT, now).then(|| {
            format!("has not repeated its sampling rate for {silence} s: if that has changed, set sampling_rate for it")
        })
    }
}

//! Notices when an agent that sends on a slow timer may have held samples over to a later turn.
//!
//! Its turn is then on time but thin, so no pause shows the stall, and a later turn has the rest. A dip in the traffic
//! with a flood after it sends the same bytes. So until the shortfall has been made up, a turn is evidence only for as
//! many samples as the turns before the thin one had.
//!
//! Large turns of uneven lengths hold traffic over as well, from one window to the next.

use crate::span::{LONG_AGO, Ms, Span};
use crate::stall::LEAST;
use crate::turns::{BURST, LONGEST_TURN, SHORT};

/// A shorter turn that is held over cannot lift three quarters of a limit over it, and nor can a smaller part of one.
const SLOW: Ms = 300;
const THIN: f32 = 0.75;
/// Leaves room for chance.
const PACE: f32 = 1.15;
/// No agent that keeps its timer holds samples for longer.
const LONGEST: Ms = 2_500;

#[derive(Clone, Copy)]
struct Debt {
    /// When the thin turn was sent, and the samples a millisecond of the turn before it.
    since: Ms,
    rate: f32,
    samples: f32,
}

pub(crate) struct Holdover {
    /// From the end of the turn before to the present one's last datagram, its first datagram, and its samples.
    turn: Span,
    began: Ms,
    samples: f32,
    /// The samples a millisecond of the turn before, if that was a large burst.
    rate: f32,
    /// The last large burst, from the turn before it.
    large: Span,
    debt: Option<Debt>,
}

/// Since when samples may have been held over.
pub(crate) struct HeldOver {
    pub(crate) since: Ms,
    pub(crate) is_evidence: bool,
}

impl Holdover {
    pub(crate) const NONE: Self = Self {
        turn: Span::at(LONG_AGO),
        began: LONG_AGO,
        samples: 0.0,
        rate: 0.0,
        large: Span::at(LONG_AGO),
        debt: None,
    };

    /// Takes a datagram's place and samples.
    pub(crate) fn observe(&mut self, at: Ms, samples: usize) -> Option<HeldOver> {
        if at - self.turn.to >= BURST {
            self.end_turn();
            self.began = at;
        }
        (self.turn.to, self.samples) = (self.turn.to.max(at), self.samples + samples as f32);
        self.debt.take_if(|debt| at - debt.since > LONGEST);
        let allowed =
            |debt: &Debt| PACE * debt.rate * (self.turn.to - self.turn.from).min(LONGEST_TURN) as f32;
        let debt = self.debt.filter(|debt| self.samples > allowed(debt));
        debt.map(|debt| HeldOver { since: debt.since, is_evidence: false })
            .or_else(|| self.is_uneven().then_some(HeldOver { since: self.large.to, is_evidence: true }))
    }

    fn is_uneven(&self) -> bool {
        let (length, before) = (self.began - self.turn.from, self.large.to - self.large.from);
        self.turn.from - self.large.to < SLOW
            && self.samples >= LEAST
            && self.turn.to - self.began < SHORT
            && (length - before).abs() > SLOW
            && length.max(before) <= LONGEST_TURN + SHORT
    }

    fn end_turn(&mut self) {
        let (length, samples) = (self.turn.to - self.turn.from, std::mem::take(&mut self.samples));
        if let Some(debt) = &mut self.debt {
            debt.samples += debt.rate * length as f32 - samples;
        }
        self.debt.take_if(|debt| debt.samples < LEAST);
        let is_burst = self.turn.to - self.began < SHORT;
        // A longer pause shows by itself.
        let is_slow = is_burst && (SLOW..=LONGEST_TURN + SHORT).contains(&length);
        let due = self.rate * length as f32;
        if is_slow && samples < THIN * due && due - samples >= LEAST {
            self.debt = Some(Debt { since: self.turn.to, rate: self.rate, samples: due - samples });
        }
        self.rate = if is_burst && samples >= LEAST { samples / length.max(1) as f32 } else { 0.0 };
        self.large = if self.rate > 0.0 { self.turn } else { self.large };
        self.turn.from = self.turn.to;
    }
}

//! Tells the longer pauses of an agent that sends when its buffer is full from a stall.
//!
//! Such an agent, as pmacct is, pauses for longer as its traffic falls, up to the second of its timer. An agent with a
//! backlog must send larger turns than before, or send them faster.

use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::turns::{BURST, SHORT};
use crate::usual::Usual;

/// A turn with fewer samples is not taken for a full buffer. pmacct's has about 1,200.
const SMALLEST: i64 = 500;
/// An agent's fastest pace is remembered for this long at least.
const MEMORY: Ms = 10 * SECOND;

/// The samples in an agent's full buffer, and the most that it has lately sent in a second.
#[derive(Clone, Copy)]
pub(crate) struct Habit {
    size: i64,
    pace: i64,
}

pub(crate) struct Buffer {
    /// The first and last datagram of the present turn, and its samples.
    turn: Span,
    samples: i64,
    /// The samples of the largest turn in a middling second.
    full: Usual,
    /// The pause before the present turn, and the most samples a second that a large turn has lately stood for.
    pause: Ms,
    fastest: RecentMax,
}

impl Buffer {
    pub(crate) fn new(now: Ms) -> Self {
        Self {
            turn: Span::at(LONG_AGO),
            samples: 0,
            full: Usual::new(now),
            pause: SECOND,
            fastest: RecentMax::new(MEMORY, now),
        }
    }

    /// Takes a datagram's place and samples.
    pub(crate) fn observe(&mut self, at: Ms, samples: usize) {
        if at - self.turn.to > BURST {
            let is_large = self.is_burst() && self.samples >= SMALLEST;
            self.full.observe(if is_large { self.samples } else { 0 }, at);
            self.fastest.observe(if is_large { self.pace() } else { 0 }, at);
            (self.pause, self.turn, self.samples) = (at - self.turn.to, Span::at(at), 0);
        }
        (self.turn.to, self.samples) = (at, self.samples + samples as i64);
    }

    /// The agent's habit, if its turns are large enough to show a buffer.
    pub(crate) fn habit(&self) -> Option<Habit> {
        (self.full.get() > 0).then(|| Habit { size: self.full.get(), pace: self.fastest.get() })
    }

    /// Whether the present turn may so far be one buffer, which has filled no faster than those before.
    pub(crate) fn keeps_to(&self, habit: Habit) -> bool {
        // Up to a quarter more cannot lift three quarters of a limit over it. A turn after a short pause takes no room in
        // its span, so only the ration can limit it.
        let is_fast =
            self.samples >= SMALLEST && (self.pace() > habit.pace * 5 / 4 || self.pause < 2 * SHORT);
        self.is_burst() && (1..=habit.size * 6 / 5).contains(&self.samples) && !is_fast
    }

    /// The samples a second that the present turn stands for.
    fn pace(&self) -> i64 {
        self.samples * SECOND / (self.pause + self.turn.to - self.turn.from)
    }

    fn is_burst(&self) -> bool {
        self.turn.to - self.turn.from < SHORT
    }
}

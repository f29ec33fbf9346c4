//! Finds the stalls of an agent whose samples carry no time of their own.
//!
//! An sFlow agent that stalls and then catches up stamps its backlog with the time of catching up. Its sequence
//! numbers and sample pool rise just as they would in a real burst. What gives it away is the silence before:
//! a router that has been sampling steadily does not fall wholly silent because its traffic did.
//!
//! So a silence is taken to *owe* the samples that it would usually have held, going by the agent's [`Habits`]. A
//! [`Stall`] deals with what follows, until that has been made up. A stream that has not been silent is never touched.

mod habits;
mod stall;

use floodwall_flow::Datagram;

use self::habits::Habits;
pub(crate) use self::stall::{LOOK, Stall};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A shorter stall cannot lift traffic at 0.9 times a limit over it.
const SHORTEST_STALL: Ms = 85;
/// A pause may be this much longer than usual, and a quarter besides.
const JITTER: Ms = 35;
const LONGEST_STALL: Ms = 120 * SECOND;
/// A silence that owes fewer samples may be chance, and could not prove a crossing.
const LEAST_DEBT: f32 = 10.0;
/// A datagram whose number is further behind than this comes from a restarted agent.
const OVERTAKEN: i32 = 1_000;
/// Stalls that keep coming for this long are the stream's way of sending. A calm of `SETTLED` ends a run of them.
const HABIT: Ms = 60 * SECOND;
const SETTLED: Ms = 5 * SECOND;

pub(crate) struct Backlog {
    sent: Option<Ms>,
    /// The newest datagram's number.
    sequence: u32,
    /// The present run of stalls. The usual pause is not learned from it.
    stalling: Span,
    habits: Habits,
    stall: Option<Box<Stall>>,
}

impl Backlog {
    pub(crate) fn new() -> Self {
        Self { sent: None, sequence: 0, stalling: Span::at(LONG_AGO), habits: Habits::new(), stall: None }
    }

    /// A silence into which samples may still be spread.
    pub(crate) fn silence(&self) -> Option<Span> {
        self.stall.as_ref().map(|stall| stall.silence())
    }

    /// Whether a datagram belongs with those just before it, which must all be observed before any is placed.
    pub(crate) fn is_looking(&self, sent: Span) -> bool {
        self.stall.as_ref().is_some_and(|stall| stall.is_looking(sent.to))
    }

    pub(crate) fn observe(&mut self, datagram: &Datagram, sent: Span, usual_pause: Ms) {
        let lost = self.lost_before(datagram);
        // Time that ran back under the newest datagram would never end a stall.
        if lost >= 0 && self.sent.take_if(|last| *last - sent.to > SHORTEST_STALL).is_some() {
            self.stall = None;
        }
        let last = self.sent.unwrap_or(sent.to);
        let now = last.max(sent.to);
        self.sent = Some(now);
        if let Some(moved_at) = self.stall.as_ref().and_then(|stall| stall.moved_at()) {
            let from = if moved_at - self.stalling.to > SETTLED { moved_at } else { self.stalling.from };
            self.stalling = Span { from, to: moved_at };
        }
        if now - self.stalling.to > SETTLED || now - self.stalling.from > HABIT {
            self.habits.pause = usual_pause;
        }
        if !self.is_looking(sent) {
            self.watch_silence(last, sent.from);
        }
        match &mut self.stall {
            Some(stall) if !stall.precedes(sent) => {}
            Some(stall) => stall.observe(&datagram.records, lost, now),
            None => self.habits.observe(&datagram.records, now - last),
        }
    }

    /// The stall that a datagram ends or follows, ready to judge its samples. `edge` is the start of its window.
    pub(crate) fn stall(&mut self, sent: Span, edge: Ms) -> Option<&mut Stall> {
        let stall = self.stall.as_deref_mut().filter(|stall| stall.precedes(sent) && !stall.is_loss())?;
        stall.prepare(edge);
        Some(stall)
    }

    /// How many datagrams this one's number has skipped, or minus one if it was skipped itself.
    fn lost_before(&mut self, datagram: &Datagram) -> i32 {
        let ahead = datagram.header.sequence.wrapping_sub(self.sequence).cast_signed();
        if (-OVERTAKEN..0).contains(&ahead) {
            return -1;
        }
        self.sequence = datagram.header.sequence;
        ahead.max(1) - 1
    }

    /// Begins a stall if the pause between two datagrams was one, and ends one that is over.
    fn watch_silence(&mut self, last: Ms, now: Ms) {
        let silence = Span { from: last.max(now - LONGEST_STALL), to: now };
        let expected = self.habits.rate() * (now - silence.from) as f32;
        let is_stall =
            now - last > SHORTEST_STALL.max(self.habits.pause * 5 / 4 + JITTER) && expected >= LEAST_DEBT;
        if let Some(stall) = self.stall.as_mut().filter(|stall| is_stall && stall.may_go_on(now)) {
            stall.fall_silent_again(silence);
            return;
        }
        if let Some(over) = self.stall.take_if(|stall| is_stall || stall.is_over(now)) {
            over.teach(&mut self.habits);
        }
        if is_stall {
            self.stall = Some(Box::new(Stall::new(silence, &self.habits)));
        }
    }
}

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
use crate::pace::Pace;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A shorter stall cannot lift traffic at 0.9 times a limit over it.
const SHORTEST_STALL: Ms = 85;
/// A pause may be this much longer than usual, and a quarter besides.
const JITTER: Ms = 35;
const LONGEST_STALL: Ms = 120 * SECOND;
/// A silence that owes fewer samples may be chance, and could not prove a crossing.
const LEAST_DEBT: f32 = 10.0;
/// Missing datagrams explain this much more of a silence than they usually take: traffic may have dipped in it.
const LOSS_ALLOWANCE: f32 = 1.25;
/// Stalls that keep coming for this long are the stream's way of sending. A calm of `SETTLED` ends a run of them.
const HABIT: Ms = 60 * SECOND;
const SETTLED: Ms = 5 * SECOND;

/// How a datagram's samples are to be placed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Standing {
    AsStamped,
    /// It follows a silence, and must be judged with those that were sent within a [`LOOK`] of this own time.
    Judged(Ms),
    /// It may be part of a backlog, but came too late to be judged.
    NoEvidence,
}

/// The last datagram that was not overtaken.
#[derive(Clone, Copy)]
struct Newest {
    sent: Ms,
    arrived: Ms,
    sequence: u32,
    step: u32,
}

pub(crate) struct Backlog {
    newest: Option<Newest>,
    /// The present run of stalls. The usual pause is not learned from it.
    stalling: Span,
    /// In its own time, where the path adds nothing to a pause.
    pace: Pace,
    habits: Habits,
    stall: Option<Box<Stall>>,
}

impl Backlog {
    pub(crate) fn new() -> Self {
        Self {
            newest: None,
            stalling: Span::at(LONG_AGO),
            pace: Pace::new(0),
            habits: Habits::new(),
            stall: None,
        }
    }

    /// A silence into which samples may still be spread.
    pub(crate) fn silence(&self) -> Option<Span> {
        self.stall.as_ref().map(|stall| stall.silence())
    }

    /// Whether a datagram belongs with those just before it, which must all be observed before any is placed.
    pub(crate) fn is_looking(&self, sent: Span) -> bool {
        self.stall.as_ref().is_some_and(|stall| stall.is_looking(sent.to))
    }

    /// `sent` is in the agent's own time, and `arrived` in ours.
    pub(crate) fn observe(&mut self, datagram: &Datagram, sent: Span, arrived: Ms) -> Standing {
        let (sequence, step) = (datagram.header.sequence, datagram.sequence_step().unwrap_or(0));
        let this = Newest { sent: sent.to, arrived, sequence, step };
        let last = self.newest.unwrap_or(this);
        let ahead = sequence.wrapping_sub(last.sequence).cast_signed();
        if ahead < 0 && sent.to <= last.sent {
            return if self.stall.is_some() { Standing::NoEvidence } else { Standing::AsStamped };
        }
        // Time that ran back would never end a stall.
        let last = if self.newest.is_none() || last.sent - sent.to > SHORTEST_STALL {
            (self.pace, self.stall) = (Pace::new(sent.to), None);
            this
        } else {
            last
        };
        let now = last.sent.max(sent.to);
        self.newest = Some(Newest { sent: now, ..this });
        self.learn_pause(now);

        let mut pause = Span { from: last.sent, to: sent.from.max(last.sent) };
        // A clock that is set back during a stall hides part of it.
        let hidden = Some(arrived - last.arrived - (now - last.sent)).filter(|more| *more > SHORTEST_STALL);
        if self.is_stall(pause) {
            self.excuse_loss(&mut pause, (ahead as f32 - last.step as f32).max(0.0));
        }
        if !self.is_looking(sent) {
            self.watch_silence(pause, hidden.unwrap_or(0));
        }
        match &mut self.stall {
            Some(stall) => stall.observe(&datagram.records, step, now),
            None => self.habits.observe(&datagram.records, step, now - pause.from),
        }
        if self.stall.is_some() { Standing::Judged(sent.to) } else { Standing::AsStamped }
    }

    /// The stall that the last look follows, ready to judge its samples. `edge` is the start of their window.
    pub(crate) fn stall(&mut self, edge: Ms) -> Option<&mut Stall> {
        self.stall.as_mut()?.prepare(edge);
        self.stall.take_if(|stall| stall.is_disproved());
        self.stall.as_deref_mut()
    }

    fn learn_pause(&mut self, now: Ms) {
        self.pace.observe(now, 0, 0);
        if let Some(moved_at) = self.stall.as_ref().and_then(|stall| stall.moved_at()) {
            let from = if moved_at - self.stalling.to > SETTLED { moved_at } else { self.stalling.from };
            self.stalling = Span { from, to: moved_at };
        }
        if now - self.stalling.to > SETTLED || now - self.stalling.from > HABIT {
            self.habits.pause = self.pace.median_pause();
        }
    }

    fn is_stall(&self, pause: Span) -> bool {
        let length = pause.to - pause.from;
        length > SHORTEST_STALL.max(self.habits.pause * 5 / 4 + JITTER)
            && self.habits.rate() * length.min(LONGEST_STALL) as f32 >= LEAST_DEBT
    }

    /// Takes from a pause the time that its `lost` sequence numbers stand for. The agent was not silent then.
    fn excuse_loss(&mut self, pause: &mut Span, lost: f32) {
        let length = ((LOSS_ALLOWANCE * lost / self.habits.number_rate()) as Ms).min(pause.to - pause.from);
        pause.from += length;
        self.stall.iter_mut().for_each(|stall| stall.excuse(length));
    }

    /// Begins a stall if the pause between two datagrams was one, and ends one that is over.
    fn watch_silence(&mut self, pause: Span, hidden: Ms) {
        let (now, is_stall) = (pause.to, self.is_stall(pause));
        let silence = Span { from: pause.from.max(now - LONGEST_STALL), to: now };
        let hidden = hidden.min(LONGEST_STALL);
        if let Some(stall) = self.stall.as_mut().filter(|stall| is_stall && stall.may_go_on(now)) {
            stall.fall_silent_again(silence, hidden);
            return;
        }
        if let Some(over) = self.stall.take_if(|stall| is_stall || stall.is_over(now)) {
            over.teach(&mut self.habits);
        }
        if is_stall {
            self.stall = Some(Box::new(Stall::new(silence, hidden, &self.habits)));
        } else if self.stall.is_none() && self.is_stall(Span { from: pause.from - hidden, ..pause }) {
            self.stall = Some(Box::new(Stall::suspected(silence, hidden, &self.habits)));
        }
    }
}

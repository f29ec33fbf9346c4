//! An agent that may have a backlog, from a turn that was late or thin until it shows that nothing is left.
//!
//! An agent that is behind sends as fast as it can. So it has caught up once it has kept to its usual pace for a second,
//! or once it has made up what it owed and sends far more slowly than it has just shown that it can.

use super::{CATCH_UP, HOLD, QUICK, Turn};
use crate::clock::{EXACT, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::usual::Rate;

/// A pace of up to the first times the usual one is usual, if chance cannot have made it out of the second.
const USUAL: (f32, f32) = (1.1, 1.3);
/// An agent that has slowed to this part of its pace since a silence is no longer draining its queue.
const SLOWED: f32 = 0.6;
/// So many samples beyond the usual pace are a backlog. Chance seldom gives them.
const SURPLUS: f32 = 15.0;
/// About the samples of a full datagram.
const DATAGRAM: f32 = 6.0;
/// Samples that are this much later than usual may count in the wrong window, as a steady agent's may.
const TOLERATED: Ms = 140;
/// Samples that are later still are counted in the silence.
const LONG: Ms = 200;

/// Some turns in a row.
#[derive(Clone, Copy, Default)]
struct Tally {
    turns: u32,
    samples: f32,
    time: Ms,
}

impl Tally {
    fn add(&mut self, samples: f32, time: Ms) {
        *self = Self { turns: self.turns + 1, samples: self.samples + samples, time: self.time + time };
    }
}

pub(super) struct Stall {
    pub(super) began: Ms,
    /// The agent's samples in a millisecond, and the gap between its turns, until then.
    pub(super) pace: f32,
    usual_gap: Ms,
    last_gap: Ms,
    /// The samples that the pace would have given since, and how many of them have not come.
    due: f32,
    short: f32,
    /// The turns since the last silence, and the last of them, which have been no faster than `calm_pace`.
    resumed: Tally,
    calm: Tally,
    calm_pace: f32,
    calm_since: Ms,
    /// The last turns, none of which filled a datagram.
    idle: Tally,
    /// The part of the last silence that no backlog has been counted in.
    room: Span,
    /// How many of its last turns have each followed a silence.
    pub(super) silences: u32,
    is_long: bool,
    /// What it has lately sent beyond its pace, and when. If that was never much, the traffic may only have paused.
    surplus: (f32, Ms),
    backlog_at: Option<Ms>,
    /// The pace at which it has lately sent, and the highest so far.
    speed: Rate,
    fastest: f32,
    late_until: Ms,
}

impl Stall {
    pub(super) fn new(began: Ms, pace: f32, usual_gap: Ms) -> Self {
        let pace = pace.max(1.0 / SECOND as f32);
        let mut speed = Rate::default();
        speed.observe(pace * SECOND as f32, SECOND);
        Self {
            began,
            pace,
            usual_gap,
            last_gap: 0,
            due: 0.0,
            short: 0.0,
            resumed: Tally::default(),
            calm: Tally::default(),
            calm_pace: pace,
            calm_since: began,
            idle: Tally::default(),
            room: Span::at(began),
            silences: 0,
            is_long: false,
            surplus: (0.0, began),
            backlog_at: None,
            speed,
            fastest: 0.0,
            late_until: LONG_AGO,
        }
    }

    /// A silence `is_total` if not even counters came, for longer than a sample may be held.
    pub(super) fn note_silence(&mut self, silence: Span, is_total: bool) {
        self.idle = if is_total { Tally::default() } else { self.idle };
        self.silences += 1;
        (self.resumed, self.room) = (Tally::default(), silence);
        let length = silence.to - silence.from;
        // The gaps of a stream that has become thin are as long as this by chance.
        if length > QUICK || 4.0 * self.calm.samples > self.pace * self.calm.time as f32 {
            (self.calm, self.calm_since) = (Tally::default(), silence.to);
        }
        self.calm_pace = self.pace;
        self.is_long |= length > self.usual_gap + LONG;
    }

    pub(super) fn silent_since(&self) -> Option<Ms> {
        self.is_long.then_some(self.began)
    }

    /// The time whose samples a backlog has put elsewhere, and whether that may be far away.
    pub(super) fn misplaced(&self) -> Option<(Span, bool)> {
        let is_far = self.is_long || self.usual_gap > LONG;
        let from = self.began + if is_far { 0 } else { self.usual_gap + TOLERATED };
        let backlog_at = self.backlog_at?;
        let to = self.late_until.min(if self.owed() > QUICK {
            self.calm_since.max(backlog_at)
        } else {
            backlog_at
        });
        (from <= to).then_some((Span { from, to }, is_far))
    }

    /// Where a datagram's samples count. Those that the usual pace has no room for fill the silence.
    pub(super) fn place(&mut self, samples: f32, sent: Ms, lag: Ms) -> Ms {
        let pace = self.pace * if self.owed() > 0 { USUAL.0 } else { USUAL.1 };
        let earlier = (self.surplus.0 - pace * (sent - self.surplus.1).max(0) as f32).max(0.0);
        let is_backlog = earlier + samples > self.pace * (self.usual_gap * 5 / 4 + EXACT) as f32 + SURPLUS;
        self.surplus = (earlier + if is_backlog { 0.0 } else { samples }, sent);
        if lag > self.usual_gap + EXACT {
            self.late_until = sent;
        }
        if !is_backlog {
            return sent;
        }
        self.backlog_at = Some(sent);
        if !self.is_long || self.room.from >= self.room.to {
            return sent;
        }
        self.room.from = (self.room.from + (samples / self.pace).ceil() as Ms).min(self.room.to);
        self.room.from.min(sent)
    }

    /// A backlog that comes in no order shows only as datagrams that were overtaken just after the silence.
    pub(super) fn note_overtaken(&mut self, sent: Ms) {
        if (0..STEADY).contains(&(sent - self.room.to + EXACT)) {
            self.backlog_at = self.backlog_at.max(Some(sent));
        }
    }

    /// Whether a turn shows a drain just after a silence that found the agent behind already. Traffic that falls and
    /// rises seldom looks so.
    pub(super) fn has_relapsed(&mut self, turn: &Turn) -> bool {
        let before = std::mem::replace(&mut self.last_gap, turn.gap);
        before > self.usual_gap + LONG
            && turn.lag > before + QUICK
            && turn.samples > CATCH_UP * self.pace * turn.gap as f32
    }

    /// The most samples that a millisecond of its backlog can hold, if it has been gaining at its fastest.
    pub(super) fn densest(&self) -> f32 {
        self.pace.max(self.fastest / CATCH_UP)
    }

    /// The time that its usual pace would take to send what has not come, beyond what chance explains.
    pub(super) fn owed(&self) -> Ms {
        ((self.short - 2.0 * self.due.sqrt()).max(0.0) / self.pace) as Ms
    }

    /// Takes a turn that was `sent`, and the gap after it. Returns whether the agent has caught up. If it `was_silent`
    /// for longer than one that runs can be, it may be throttled, and then look thin or usual.
    pub(super) fn observe(&mut self, turn: &Turn, next_gap: Ms, sent: Ms, was_silent: bool) -> bool {
        let due = self.pace * turn.gap as f32;
        (self.due, self.short) = (self.due + due, (self.short + due - turn.samples).max(0.0));
        self.idle.add(turn.samples, if self.idle.turns > 0 { turn.gap } else { 0 });
        if turn.samples > DATAGRAM {
            self.idle = Tally::default();
        } else if self.idle.time >= HOLD.max(Ms::from(self.idle.turns) * STEADY) {
            self.calm = self.idle;
            return true;
        }
        // The first turn after a silence took as long to send as the next one.
        let ran =
            if self.resumed.turns > 0 { turn.gap } else { turn.gap.min(turn.ended - turn.began + next_gap) };
        self.resumed.add(turn.samples, ran);
        self.speed.observe(turn.samples, turn.gap);
        self.fastest = self.fastest.max(self.speed.get());
        self.calm.add(turn.samples, ran);
        let (Tally { turns, samples, time }, is_made_up) = (self.calm, self.owed() <= STEADY);
        let usual = self.calm_pace * time as f32;
        if samples > USUAL.0 * usual {
            let drain = self.resumed.samples / self.resumed.time.max(1) as f32;
            // An agent with slow turns sends in bursts anyway, which say little of its top speed.
            self.calm_pace =
                self.pace.max(if is_made_up && self.usual_gap <= STEADY { SLOWED * drain } else { 0.0 });
            (self.calm, self.calm_since) = (Tally::default(), self.calm_since.max(sent));
            return false;
        }
        let has_lasted = if self.calm_pace > 2.0 * self.pace {
            time >= (self.resumed.time - time).clamp(STEADY, SECOND)
        } else {
            turns >= 2
                && time + STEADY >= if self.backlog_at.is_some() && !is_made_up { 2 * SECOND } else { SECOND }
        };
        let is_thin = 4.0 * samples < 3.0 * self.pace * time as f32;
        let came_at_once = is_made_up && self.resumed.time - time <= HOLD;
        let may_be_throttled = was_silent && (is_thin || (!came_at_once && time > Ms::from(turns) * STEADY));
        let is_racing = turn.samples - 2.0 * turn.samples.sqrt() > USUAL.1 * self.calm_pace * ran as f32;
        if !has_lasted || is_racing || samples + 2.0 * samples.sqrt() > USUAL.1 * usual {
            return false;
        }
        // Its windows wait no longer for a backlog that does not show. Their precision says that there may be one.
        (self.began, self.is_long, self.backlog_at) = (sent, false, None);
        !may_be_throttled
    }

    /// The pace at which it has caught up. A short calm says too little to replace the old one.
    pub(super) fn present_pace(&self) -> Rate {
        let (mut pace, rest) = (Rate::default(), (SECOND - self.calm.time).max(0));
        pace.observe(self.calm.samples + self.pace * rest as f32, self.calm.time + rest);
        pace
    }
}

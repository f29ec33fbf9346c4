//! An agent that may have a backlog, from a turn that was late or thin until it shows that nothing is left.
//!
//! An agent that is behind sends as fast as it can. So it has caught up once it sends far more slowly than it has just
//! shown that it can, by making up what it owed or by sending a backlog at once. What is still missing then was lost. If it
//! shows no such speed, either its traffic paused or it is starved. Only one that keeps its old pace for as long as it was
//! silent is believed.

use super::{CATCH_UP, HOLD, QUICK, Turn};
use crate::clock::{EXACT, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::usual::Rate;

/// A pace of up to the first times the usual one is usual, if chance cannot have made it out of the second.
const USUAL: (f32, f32) = (1.1, 1.3);
/// An agent that has slowed to this part of its pace since a silence is no longer draining its queue.
const SLOWED: f32 = 0.6;
/// Under this part of its usual pace, an agent that was silent may be starved.
const THIN: f32 = 0.75;
/// A drain is faster than usual if this part of its samples is.
const SLOW_DRAIN: f32 = 0.85;
/// The longest for which an agent must keep its pace. Its windows wait meanwhile.
pub(super) const LONGEST_CALM: Ms = 3 * SECOND;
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

    /// The samples that its time holds at a pace.
    fn at(self, pace: f32) -> f32 {
        pace * self.time as f32
    }

    /// Its samples, less what chance may have added.
    fn fewest(self) -> f32 {
        self.samples - 2.0 * self.samples.sqrt()
    }
}

pub(super) struct Stall {
    pub(super) began: Ms,
    /// The agent's samples in a millisecond, and the gap between its turns, until then.
    pub(super) pace: f32,
    usual_gap: Ms,
    /// What that pace may be without a flood that has ended meanwhile.
    least_pace: f32,
    last_gap: Ms,
    /// The samples that the pace would have given since, and how many of them have not come.
    due: f32,
    short: f32,
    /// The turns since the last silence, and the last of them, which have been no faster than `calm_pace`.
    resumed: Tally,
    calm: Tally,
    /// The last of those, which have yet to fill a second.
    latest: Tally,
    /// The last of those that has.
    last_second: Option<Tally>,
    calm_pace: f32,
    calm_since: Ms,
    /// The last turns, none of which filled a datagram.
    idle: Tally,
    /// For how long those must last, which is as long as it was stopped.
    least_idle: Ms,
    /// The part of the last silence that no backlog has been counted in.
    room: Span,
    /// How many of its last turns have each followed a silence.
    pub(super) silences: u32,
    /// By how much its long silences have together exceeded the usual gap.
    silent: Ms,
    /// What it has lately sent beyond its pace, and when. If that was never much, the traffic may only have paused.
    surplus: (f32, Ms),
    backlog_at: Option<Ms>,
    /// When a turn was last fuller than usual while it may have been behind. Only windows go by so little.
    hurried_at: Option<Ms>,
    /// The pace at which it has lately sent, and the highest so far.
    speed: Rate,
    fastest: f32,
    late_until: Ms,
    /// It has been silent for longer than an agent that runs may be.
    pub(super) was_stopped: bool,
    /// Its [`Aftermath`](super::Aftermath) has seen the old pace kept too.
    pub(super) may_have_paused: bool,
    /// A whole second has been thinner or faster than usual.
    has_wavered: bool,
    /// For how long it has since its last silence sent promptly and no faster than usual, with no backlog showing.
    unhurried: Ms,
    /// It is over by then, whatever the samples show.
    pub(super) ends_by: Ms,
}

impl Stall {
    pub(super) fn new(began: Ms, pace: f32, lasting_pace: f32, usual_gap: Ms) -> Self {
        let pace = pace.max(1.0 / SECOND as f32);
        let mut speed = Rate::default();
        speed.observe(pace * SECOND as f32, SECOND);
        Self {
            began,
            pace,
            least_pace: lasting_pace.clamp(THIN * pace, pace),
            usual_gap,
            last_gap: 0,
            due: 0.0,
            short: 0.0,
            resumed: Tally::default(),
            calm: Tally::default(),
            latest: Tally::default(),
            last_second: None,
            calm_pace: pace,
            calm_since: began,
            idle: Tally::default(),
            least_idle: HOLD,
            room: Span::at(began),
            silences: 0,
            silent: 0,
            surplus: (0.0, began),
            backlog_at: None,
            hurried_at: None,
            speed,
            fastest: 0.0,
            late_until: LONG_AGO,
            was_stopped: false,
            may_have_paused: false,
            has_wavered: false,
            unhurried: 0,
            ends_by: Ms::MAX,
        }
    }

    /// A silence `is_total` if not even counters came, for longer than a sample may be held.
    pub(super) fn note_silence(&mut self, silence: Span, is_total: bool) {
        if is_total {
            (self.idle, self.least_idle) = (Tally::default(), (silence.to - silence.from).min(LONGEST_CALM));
        }
        self.was_stopped |= is_total;
        self.silences += 1;
        self.unhurried = if silence.to - silence.from > QUICK { 0 } else { self.unhurried };
        (self.resumed, self.room) = (Tally::default(), silence);
        let length = silence.to - silence.from;
        // The gaps of a stream that has become thin are as long as this by chance.
        if length > QUICK || 4.0 * self.calm.samples > self.pace * self.calm.time as f32 {
            self.unsettle(silence.to);
        }
        self.calm_pace = self.pace;
        // Traffic that swings can hide the backlog of a missed turn.
        if self.usual_gap > STEADY && length > HOLD + LONG {
            self.backlog_at = Some(silence.to);
        }
        self.silent += Some(length - self.usual_gap).filter(|excess| *excess > LONG).unwrap_or(0);
    }

    /// Since when windows wait for a backlog. They do not wait long for one that does not show, though the slack stays.
    /// Their precision then says that there may be one.
    pub(super) fn silent_since(&self) -> Option<Ms> {
        (self.silent > 0 && self.unhurried < LONGEST_CALM).then_some(self.began)
    }

    /// The time whose samples a backlog has put elsewhere, and whether that may be far away.
    pub(super) fn misplaced(&self) -> Option<(Span, bool)> {
        let is_far = self.silent > 0 || self.usual_gap > LONG;
        let from = self.began + if is_far { 0 } else { self.usual_gap + TOLERATED };
        let Some(backlog_at) = self.backlog_at.or(self.hurried_at) else {
            let is_lost = self.was_stopped && self.has_wavered && from < self.room.to;
            return is_lost.then_some((Span { from, to: self.room.to }, true));
        };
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
        // A thin stream's whole backlog may be fewer samples than chance gives.
        let half = if self.silent > 0 { self.pace * self.silent as f32 / 2.0 } else { SURPLUS };
        let usual = self.pace * (self.usual_gap * 5 / 4 + EXACT) as f32;
        let is_backlog = earlier + samples > usual + half.clamp(SURPLUS / 3.0, SURPLUS);
        self.surplus = (earlier + if is_backlog { 0.0 } else { samples }, sent);
        if lag > self.usual_gap + EXACT {
            self.late_until = sent;
        }
        if !is_backlog {
            return sent;
        }
        self.backlog_at = Some(sent);
        if self.silent == 0 || self.room.from >= self.room.to {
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
        self.usual_gap <= QUICK
            && (turn.gap..before - LONG).contains(&self.usual_gap)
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
        if self.is_idle(turn) || sent > self.ends_by {
            return true;
        }
        // The first turn after a silence took as long to send as the next one.
        let ran =
            if self.resumed.turns > 0 { turn.gap } else { turn.gap.min(turn.ended - turn.began + next_gap) };
        let is_full = turn.samples > USUAL.0 * due
            && self.resumed.samples > DATAGRAM.max(THIN * self.resumed.at(self.pace));
        if self.is_behind(turn) && self.ends_by == Ms::MAX && is_full {
            self.hurried_at = Some(sent);
        }
        // Slow turns that still pay off its debt are a drain, however little they gain.
        if turn.gap > STEADY && turn.samples > due.max(DATAGRAM) && self.owed() > QUICK {
            self.calm_since = self.calm_since.max(sent);
        }
        self.speed.observe(turn.samples, turn.gap);
        self.fastest = self.fastest.max(self.speed.get());
        for tally in [&mut self.resumed, &mut self.calm, &mut self.latest] {
            tally.add(turn.samples, ran);
        }
        if self.calm.samples > USUAL.0 * self.calm.at(self.calm_pace) {
            self.hurry(turn, sent);
            return false;
        }
        let is_sure = Tally { turns: 1, samples: turn.samples, time: ran }.fewest()
            <= USUAL.1 * self.calm_pace * ran as f32
            && self.calm.samples + 2.0 * self.calm.samples.sqrt() <= USUAL.1 * self.calm.at(self.calm_pace);
        let has_kept_pace = self.judge_second(sent, was_silent);
        is_sure && (has_kept_pace || self.has_slowed(was_silent))
    }

    /// Whether it has sent so seldom for a second that it cannot have had more to send, and no more than usual.
    fn is_idle(&mut self, turn: &Turn) -> bool {
        let is_first = self.idle.turns == 0;
        self.idle.add(turn.samples, if is_first { 0 } else { turn.gap });
        self.idle.turns -= u32::from(turn.samples == 0.0 && !is_first);
        if turn.samples > DATAGRAM {
            self.idle = Tally::default();
        }
        let is_idle = self.idle.time >= self.least_idle.max(Ms::from(self.idle.turns) * STEADY)
            && self.idle.fewest() <= USUAL.0 * self.idle.at(self.pace);
        self.calm = if is_idle { self.idle } else { self.calm };
        is_idle
    }

    /// Takes a turn that has made it faster than an agent which has caught up.
    fn hurry(&mut self, turn: &Turn, sent: Ms) {
        let Tally { samples, time, .. } = self.resumed;
        let came_at_once =
            sent <= self.room.to + STEADY && samples > self.pace * (HOLD / 2 + 3 * self.usual_gap) as f32;
        let has_shown_speed = came_at_once || self.has_promptly_made_up();
        let time = if came_at_once { time.max(self.usual_gap) } else { time };
        self.calm_pace =
            self.pace.max(if has_shown_speed { SLOWED * samples / time.max(1) as f32 } else { 0.0 });
        // A slow drain is never much at a time, but it adds up.
        let repays = self.resumed.fewest().min(SLOW_DRAIN * samples) > self.resumed.at(self.pace);
        if repays && self.is_behind(turn) {
            self.backlog_at = self.backlog_at.max(Some(sent));
        }
        self.unsettle(sent);
    }

    fn is_behind(&self, turn: &Turn) -> bool {
        turn.lag > self.usual_gap + STEADY && self.short > self.pace * EXACT as f32
    }

    fn is_made_up(&self) -> bool {
        self.owed() <= STEADY
    }

    /// An agent with slow turns sends in bursts anyway, which say little of its top speed.
    fn has_promptly_made_up(&self) -> bool {
        self.is_made_up() && self.usual_gap <= STEADY
    }

    fn has_slowed(&self, was_silent: bool) -> bool {
        let Tally { samples, time, .. } = self.calm;
        self.calm_pace > 2.0 * self.pace
            && time
                >= (self.resumed.time - time)
                    .clamp(if self.has_promptly_made_up() { STEADY } else { SECOND }, LONGEST_CALM)
            && !(was_silent && samples < THIN * self.calm.at(self.pace))
    }

    /// Returns whether a second has ended by which it has kept its pace for long enough. Each is judged by itself, or a
    /// thin one and a fast one would pass for two usual ones.
    fn judge_second(&mut self, sent: Ms, was_silent: bool) -> bool {
        if self.latest.turns < 2 || self.latest.time + STEADY < SECOND {
            return false;
        }
        let (second, Tally { turns, samples, time }) = (std::mem::take(&mut self.latest), self.calm);
        let is_thin = second.samples + second.samples.sqrt() < THIN * second.at(self.least_pace);
        let is_fast = second.fewest() > USUAL.0 * second.at(self.calm_pace);
        let before = self
            .last_second
            .replace(second)
            .map_or(second.samples, |it| second.at(it.samples / it.time as f32));
        let is_uneven =
            (second.samples - before).abs() > (1.0 - THIN) * before.min(second.samples) + 3.0 * before.sqrt();
        if was_silent && self.was_stopped && !self.is_made_up() && (is_uneven || is_fast) {
            self.backlog_at = Some(sent);
        }
        let is_unhurried = self.backlog_at.is_none()
            && second.samples <= USUAL.0 * second.at(self.pace)
            && second.time <= Ms::from(second.turns) * STEADY;
        self.unhurried = if is_unhurried { self.unhurried + SECOND } else { 0 };
        if self.unhurried >= LONGEST_CALM {
            self.began = sent;
        }
        if is_fast || (was_silent && is_thin) {
            self.has_wavered = true;
            self.unsettle(sent);
            return false;
        }
        let is_prompt = time <= Ms::from(turns) * STEADY;
        if self.is_made_up() {
            let drained_for = self.resumed.time - time;
            let is_long = time + QUICK >= drained_for.min(LONGEST_CALM);
            return !was_silent || (is_prompt && is_long) || drained_for <= HOLD;
        }
        let has_drained = self.backlog_at > Some(self.room.to + QUICK.max(self.usual_gap));
        let is_as_before = USUAL.0 * (samples + 2.0 * samples.sqrt()) >= self.calm.at(self.least_pace);
        let was_paused =
            (is_prompt || time + STEADY >= LONGEST_CALM) && is_as_before && !self.has_wavered && !has_drained;
        let least = if self.backlog_at.is_some() { 2 * SECOND } else { 0 };
        (!was_silent || (was_paused && self.may_have_paused))
            && time + QUICK >= self.owed().min(self.silent).clamp(least, LONGEST_CALM)
    }

    fn unsettle(&mut self, sent: Ms) {
        (self.calm, self.latest) = Default::default();
        self.calm_since = self.calm_since.max(sent);
    }

    /// The pace at which it has caught up. A short calm says too little to replace the old one.
    pub(super) fn present_pace(&self) -> Rate {
        let (mut pace, rest) = (Rate::default(), (SECOND - self.calm.time).max(0));
        pace.observe(self.calm.samples + self.pace * rest as f32, self.calm.time + rest);
        pace
    }
}

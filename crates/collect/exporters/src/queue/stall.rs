//! An agent that may have a backlog, from a turn that was late or thin until it is steady again.
//!
//! No datagram proves a queue empty, and an agent that has lost its backlog is owed its blocks. But a disturbance may delay
//! those by its own length. So for that long after a silence, nothing is assumed of the queue, and whatever is blocked later
//! is owed to the agent that sends the same bytes and has no queue. A *stop* is a silence that no steady agent of its kind
//! has, and its doubt is slack. That of any other is caution.
//!
//! The stall then lasts until the slowest harmful drain is over. It ends sooner only if the agent is plainly steady:
//!
//! - It has next to nothing to send.
//! - Only the collector has been seen to fall silent, so the traffic may just have fallen meanwhile. And no backlog follows.
//! - It has sent a backlog, and has slowed down for as long as that took.
//! - It has come back at its old pace, and has kept that for as long as its missing samples would fill.

use super::backlog::Backlog;
use super::{CATCH_UP, HABIT, HOLD, LULL, QUICK, RECURRING, SLOWEST, Turn, USUAL};
use crate::clock::{EXACT, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::usual::Rate;

/// An agent that has slowed to this part of its pace since a silence is no longer draining its queue.
pub(super) const SLOWED: f32 = 0.6;
/// Under this part of its usual pace, an agent that was stopped may be starved.
const THIN: f32 = 0.75;
/// A drain is faster than usual if this part of its samples is.
const SLOW_DRAIN: f32 = 0.85;
/// The longest for which an agent must keep its pace. Its windows wait meanwhile.
pub(super) const LONGEST_CALM: Ms = 3 * SECOND;
/// The most that a silence adds, so that an agent is not doubted for minutes after an outage.
const LONGEST_UNKNOWN: Ms = 10 * SECOND;
/// A leap of the agent's clock may hide a silence, if a delay ended meanwhile. But a step may cost only five seconds.
const STEP_DOUBT: Ms = 4_500;
/// Behind slower turns, no flood is promised a block that caution could cost.
const PROMISED: Ms = 400;
/// About the samples of a full datagram.
pub(super) const DATAGRAM: f32 = 6.0;

/// Some turns in a row.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    turns: u32,
    pub(super) samples: f32,
    pub(super) time: Ms,
}

impl Tally {
    pub(super) fn add(&mut self, samples: f32, time: Ms) {
        *self = Self { turns: self.turns + 1, samples: self.samples + samples, time: self.time + time };
    }

    /// The samples that its time holds at a pace.
    pub(super) fn at(self, pace: f32) -> f32 {
        pace * self.time as f32
    }

    /// Its samples, less what chance may have added.
    pub(super) fn fewest(self) -> f32 {
        self.samples - 2.0 * self.samples.sqrt()
    }

    /// Its samples, and what chance may have taken away.
    fn most(self) -> f32 {
        self.samples + 2.0 * self.samples.sqrt()
    }

    pub(super) fn is_prompt(self) -> bool {
        self.time <= Ms::from(self.turns) * STEADY
    }
}

pub(super) struct Stall {
    /// When the last turn before it was sent, and the agent's own time then.
    began: (Ms, Ms),
    /// When its last silence ended, by the agent's time.
    resumed_at: Ms,
    /// Until then any sample may be as old as the stall, for its silences and for those of them that were stops.
    unknown_until: [Ms; 2],
    /// Until then the slowest drain of its stops goes on.
    stopped_until: Ms,
    /// It is over by then, whatever the samples show.
    ends_by: Ms,
    /// The agent's samples in a millisecond, and the gap between its turns, until then.
    pub(super) pace: f32,
    pub(super) usual_gap: Ms,
    /// What that pace may be without a flood that has ended meanwhile.
    least_pace: f32,
    last_gap: Ms,
    /// The samples that the pace would have given since, and how many of them have not come.
    due: f32,
    short: f32,
    /// For how long it has been sending since.
    ran: Ms,
    /// The turns since the last silence, and the last of them, which have been no faster than `calm_pace`.
    resumed: Tally,
    calm: Tally,
    calm_pace: f32,
    /// The last of those, which have yet to fill a second.
    latest: Tally,
    /// A whole second has been thinner or faster than usual.
    has_wavered: bool,
    /// The last turns, none of which filled a datagram.
    idle: Tally,
    /// For how long those must last, which is as long as not even counters came.
    least_idle: Ms,
    /// The pauses among its last turns, and their samples, while those have come in ones and twos.
    lone: Tally,
    is_idle: bool,
    /// How many of its last turns have each followed a silence.
    pub(super) silences: u32,
    /// The collector did not listen in its silence.
    pub(super) may_be_none: bool,
    pub(super) backlog: Backlog,
}

impl Stall {
    pub(super) fn new(began: (Ms, Ms), pace: f32, lasting_pace: f32, usual_gap: Ms) -> Self {
        let pace = pace.max(1.0 / SECOND as f32);
        Self {
            began,
            resumed_at: began.1,
            unknown_until: [LONG_AGO; 2],
            ends_by: Ms::MAX,
            stopped_until: LONG_AGO,
            pace,
            usual_gap,
            least_pace: lasting_pace.clamp(THIN * pace, pace),
            last_gap: 0,
            due: 0.0,
            short: 0.0,
            ran: 0,
            resumed: Tally::default(),
            calm: Tally::default(),
            calm_pace: pace,
            latest: Tally::default(),
            has_wavered: false,
            idle: Tally::default(),
            least_idle: HOLD,
            lone: Tally::default(),
            is_idle: false,
            silences: 0,
            may_be_none: false,
            backlog: Backlog::new(began.0, pace, usual_gap),
        }
    }

    /// Its samples in a millisecond, if it has proved to be idle.
    pub(super) fn idle_pace(&self) -> Option<f32> {
        self.is_idle.then(|| self.calm.samples / self.calm.time as f32)
    }

    /// Whether it has sent a sample or two between long pauses.
    pub(super) fn has_idled(&self) -> bool {
        self.lone.turns > 1
    }

    /// How old a sample can be that is `sent` now. The agent's clock may have stepped or been corrected, so both times count.
    pub(super) fn age(&self, sent: Ms, now: Ms) -> Ms {
        (sent - self.began.0).max(now - self.began.1)
    }

    /// Whether the agent is surely not steady.
    pub(super) fn is_stop(&self, now: Ms) -> bool {
        now < self.stopped_until
    }

    /// Samples may have waited through this stretch of the agent's time.
    pub(super) fn prolong(&mut self, waited: Span, is_stop: bool) {
        let length = waited.to - waited.from;
        let end = waited.to + length.clamp(SECOND, LONGEST_UNKNOWN).min(SLOWEST * length);
        self.unknown_until[..=usize::from(is_stop)].iter_mut().for_each(|until| *until = end.max(*until));
        if is_stop {
            self.note_stop(waited);
        }
        self.resumed_at = waited.to;
    }

    /// A part of that time may have been noted already.
    fn note_stop(&mut self, waited: Span) {
        let from = waited.from.max(self.resumed_at);
        let until = self.stopped_until.max(from) + (SLOWEST + 1) * (waited.to - from);
        self.stopped_until = until.max(waited.to + SLOWEST * (waited.to - waited.from));
    }

    /// A silence that only the agent's clock shows `has_leapt`, and may cost no more than a step, or than the time by which
    /// the agent was `behind` already.
    pub(super) fn limit(&mut self, silence: Span, behind: Ms, has_leapt: bool) {
        self.ends_by = match has_leapt {
            true => silence.to + STEP_DOUBT.max(SLOWEST * behind),
            false => self.ends_by.max(silence.to).saturating_add((SLOWEST + 1) * (silence.to - silence.from)),
        };
    }

    /// A silence `is_total` if not even counters came, for longer than a sample may be held.
    pub(super) fn note_silence(&mut self, silence: Span, is_total: bool) {
        let length = silence.to - silence.from;
        if is_total {
            (self.idle, self.least_idle) = (Tally::default(), length.min(LONGEST_CALM));
        }
        (self.silences, self.resumed, self.calm_pace) = (self.silences + 1, Tally::default(), self.pace);
        // The gaps of a stream that has become thin are as long as this by chance.
        if length > QUICK || 4.0 * self.calm.samples > self.calm.at(self.pace) {
            self.unsettle(silence.to);
        }
        self.backlog.note_silence(silence, is_total);
    }

    /// Whether a turn shows a drain just after a silence that found the agent behind already. Traffic that falls and
    /// rises seldom looks so.
    fn has_relapsed(&mut self, turn: &Turn) -> bool {
        let before = std::mem::replace(&mut self.last_gap, turn.gap);
        self.usual_gap <= QUICK
            && (turn.gap..before - 2 * STEADY).contains(&self.usual_gap)
            && turn.lag > before + QUICK
            && turn.samples > CATCH_UP * self.pace * turn.gap as f32
    }

    /// The time that its usual pace would take to send what has not come, beyond what chance explains.
    pub(super) fn owed(&self) -> Ms {
        ((self.short - 2.0 * self.due.sqrt()).max(0.0) / self.pace) as Ms
    }

    /// Its samples in a millisecond since the last silence. Its traffic may have risen to that.
    pub(super) fn speed(&self) -> f32 {
        if self.resumed.time < STEADY { 0.0 } else { self.resumed.samples / self.resumed.time as f32 }
    }

    /// See [`Backlog::misplaced`].
    pub(super) fn misplaced(&self, now: Ms) -> Option<(Span, bool)> {
        self.backlog.misplaced(self.owed() > QUICK || self.is_stop(now))
    }

    /// Whether nothing is assumed of its queue, and whether that is for a stop.
    pub(super) fn is_unknown(&self, now: Ms) -> [bool; 2] {
        self.unknown_until.map(|until| now < until)
    }

    pub(super) fn was_silent(&self) -> bool {
        self.unknown_until[0] > LONG_AGO
    }

    /// Takes a turn that was `sent`, and the gap after it. Returns whether it shows the agent to be steady again.
    pub(super) fn observe(&mut self, turn: &Turn, next_gap: Ms, sent: Ms) -> bool {
        let due = self.pace * turn.gap as f32;
        let was_behind = turn.lag > self.usual_gap + STEADY && self.short > self.pace * EXACT as f32;
        (self.due, self.short) = (self.due + due, (self.short + due - turn.samples).max(0.0));
        if self.has_relapsed(turn) {
            self.stopped_until = self.stopped_until.max(turn.ended + SLOWEST * turn.lag);
        }
        self.is_idle = self.is_idle(turn);
        if self.is_idle || sent > self.ends_by {
            return true;
        }
        // The first turn after a silence took as long to send as the next one.
        let ran =
            if self.resumed.turns > 0 { turn.gap } else { turn.gap.min(turn.ended - turn.began + next_gap) };
        let first_sent = sent - (turn.ended - turn.began);
        let is_full = turn.samples > USUAL.0 * due
            && self.resumed.samples > DATAGRAM.max(THIN * self.resumed.at(self.pace));
        if was_behind && self.ends_by == Ms::MAX && is_full {
            self.backlog.note_hurry(first_sent);
        }
        // Slow turns that still pay off its debt are a drain, however little they gain.
        if turn.gap > STEADY && turn.samples > due.max(DATAGRAM) && self.owed() > QUICK {
            self.backlog.unsettle(sent);
        }
        self.ran += ran;
        for tally in [&mut self.resumed, &mut self.calm, &mut self.latest] {
            tally.add(turn.samples, ran);
        }
        self.may_be_none &=
            self.resumed.fewest() <= USUAL.0 * self.resumed.at(self.pace) || self.ran < STEADY;
        if self.may_be_none && self.ran >= HOLD {
            return true;
        }
        if self.calm.samples > USUAL.0 * self.calm.at(self.calm_pace) {
            self.hurry(turn, first_sent, was_behind);
            return false;
        }
        let last = Tally { turns: 1, samples: turn.samples, time: ran };
        let is_sure = last.fewest() <= USUAL.1 * last.at(self.calm_pace)
            && self.calm.most() <= USUAL.1 * self.calm.at(self.calm_pace);
        // Traffic that swings can pass for a relapse, so that ends as easily as a thin turn.
        let is_stop = self.is_stop(turn.ended) && self.unknown_until[1] > LONG_AGO;
        // A turn that is about to come early may bring what this one has left.
        let is_whole = is_stop || self.usual_gap <= QUICK || next_gap + LULL >= self.usual_gap.min(HOLD);
        let has_kept_pace =
            is_whole && self.ends_a_usual_second(sent, is_stop) && self.is_calm_for_long(is_stop, turn.ended);
        is_sure && (has_kept_pace || self.has_slowed(is_stop, turn.ended))
    }

    /// Whether it has sent so seldom for a second that it cannot have had more to send, and no more than usual.
    fn is_idle(&mut self, turn: &Turn) -> bool {
        // Small turns at its usual pace are no idle time, so a silence after them may be another stall.
        let was_busy = self.idle.turns > RECURRING
            && self.idle.is_prompt()
            && self.idle.samples >= THIN * self.idle.at(self.pace);
        if was_busy && turn.gap > QUICK {
            self.idle = Tally::default();
        }
        let is_first = self.idle.turns == 0;
        self.idle.add(turn.samples, if is_first { 0 } else { turn.gap });
        self.idle.turns -= u32::from(turn.samples == 0.0 && !is_first);
        if turn.samples > DATAGRAM {
            self.idle = Tally::default();
        }
        let is_idle = self.idle.time >= self.least_idle.max(Ms::from(self.idle.turns) * STEADY)
            && self.idle.fewest() <= USUAL.0 * self.idle.at(self.pace);
        let is_lone = self.is_lone(turn);
        self.calm = if is_idle {
            self.idle
        } else if is_lone {
            self.lone
        } else {
            self.calm
        };
        is_idle || is_lone
    }

    /// An agent with a queue fills its datagrams, however seldom it runs. So pauses of any length are idle ones if several in
    /// a row have each ended with a sample or two.
    fn is_lone(&mut self, turn: &Turn) -> bool {
        let pauses = self.lone.turns + u32::from(turn.samples > 0.0 && turn.idle > self.usual_gap + LULL);
        self.lone.add(turn.samples, turn.gap);
        self.lone.turns = pauses;
        if self.lone.samples > 2.0 * pauses as f32 {
            self.lone = Tally::default();
        }
        self.lone.turns >= RECURRING && self.lone.time >= HOLD
    }

    /// Takes a turn that has made it faster than an agent which has caught up.
    fn hurry(&mut self, turn: &Turn, sent: Ms, was_behind: bool) {
        let Tally { samples, time, .. } = self.resumed;
        let came_at_once = turn.ended <= self.resumed_at + STEADY
            && samples > self.pace * (HOLD / 2 + 3 * self.usual_gap) as f32;
        let has_shown_speed = came_at_once || self.has_promptly_made_up();
        let time = if came_at_once { time.max(self.usual_gap) } else { time };
        self.calm_pace =
            self.pace.max(if has_shown_speed { SLOWED * samples / time.max(1) as f32 } else { 0.0 });
        // A slow drain is never much at a time, but it adds up.
        let repays = self.resumed.fewest().min(SLOW_DRAIN * samples) > self.resumed.at(self.pace);
        if repays && was_behind {
            self.backlog.show(sent);
        }
        self.unsettle(sent);
    }

    /// Whether it has sent all that its silences held back.
    pub(super) fn has_drained(&self) -> bool {
        self.backlog.has_shown() && self.is_made_up()
    }

    fn is_made_up(&self) -> bool {
        self.owed() <= STEADY
    }

    /// An agent with slow turns sends in bursts anyway, which say little of its top speed.
    fn has_promptly_made_up(&self) -> bool {
        self.is_made_up() && self.usual_gap <= STEADY
    }

    fn has_slowed(&self, is_stop: bool, now: Ms) -> bool {
        let Tally { samples, time, .. } = self.calm;
        let least =
            if self.has_promptly_made_up() { (self.ran - time).clamp(STEADY, SECOND) } else { SECOND };
        self.calm_pace > 2.0 * self.pace
            && time >= (self.resumed.time - time).clamp(least, LONGEST_CALM)
            && !(is_stop && samples < THIN * self.calm.at(self.pace))
            && (!self.is_still_fast() || self.has_promptly_made_up() || now >= self.unknown_until[0])
    }

    fn is_still_fast(&self) -> bool {
        self.calm.fewest() > USUAL.1 * self.calm.at(self.pace)
    }

    /// Each second is judged by itself, or a thin one and a fast one would pass for two usual ones.
    fn ends_a_usual_second(&mut self, sent: Ms, is_stop: bool) -> bool {
        if (self.latest.turns < 2 && !is_stop) || self.latest.time + STEADY < SECOND {
            return false;
        }
        let second = std::mem::take(&mut self.latest);
        let is_thin = second.samples + second.samples.sqrt() < THIN * second.at(self.least_pace);
        let is_usual = second.fewest() <= USUAL.0 * second.at(self.calm_pace) && !(is_stop && is_thin);
        self.backlog.note_second(second, sent, is_usual, is_stop && !self.is_made_up());
        if !is_usual {
            self.has_wavered = true;
            self.unsettle(sent);
        }
        is_usual
    }

    fn is_calm_for_long(&self, is_stop: bool, now: Ms) -> bool {
        let (time, is_prompt) = (self.calm.time, self.calm.is_prompt());
        let drained_for = self.resumed.time - time;
        if self.is_made_up() {
            let is_long = time + QUICK >= drained_for.min(LONGEST_CALM);
            return !is_stop || (is_prompt && is_long) || drained_for <= HOLD;
        }
        let surplus = self.resumed.samples - self.calm.samples - self.pace * drained_for as f32;
        let has_drained = drained_for > QUICK.max(2 * self.usual_gap) && surplus > self.pace * QUICK as f32;
        let has_only_paused = (is_prompt || time + STEADY >= LONGEST_CALM)
            && USUAL.0 * self.calm.most() >= self.calm.at(self.least_pace)
            && now + STEADY >= self.unknown_until[0]
            && !(self.has_wavered || has_drained);
        let is_unfinished = self.usual_gap <= EXACT && self.backlog.has_shown() && time + QUICK < 2 * SECOND;
        (!is_stop || has_only_paused) && !is_unfinished
    }

    fn unsettle(&mut self, sent: Ms) {
        (self.calm, self.latest) = Default::default();
        self.backlog.unsettle(sent);
    }

    /// The pace at which it has caught up. A short calm says too little to replace the old one.
    pub(super) fn present_pace(&self) -> Rate {
        let (mut pace, rest) = (Rate::default(), (SECOND - self.calm.time).max(0));
        pace.observe(self.calm.samples + self.pace * rest as f32, self.calm.time + rest);
        pace
    }
}

/// The backlog that an agent has if its last stall was ended by mistake. Samples get it as caution.
#[derive(Default)]
pub(super) struct Aftermath {
    backlog: Ms,
    until: Ms,
    drained_by: Ms,
}

impl Aftermath {
    /// Takes a stall that ends while the slowest drain would still be `behind`.
    pub(super) fn follow(&mut self, stall: &Stall, behind: Ms, usual_gap: Ms, now: Ms) {
        if stall.may_be_none {
            return;
        }
        if behind == 0 && stall.was_silent() && usual_gap <= STEADY {
            self.drained_by = now + stall.ran / 8;
        }
        let is_unpaid = usual_gap > STEADY && !stall.is_made_up() && !stall.is_stop(now);
        let has_only_kept_pace =
            stall.is_stop(now) && stall.ends_by == Ms::MAX && stall.calm_pace <= 2.0 * stall.pace;
        let lasts = if stall.was_silent() && (usual_gap > PROMISED || is_unpaid) {
            (SLOWEST * behind).min(2 * LONGEST_UNKNOWN)
        } else if stall.is_still_fast() || has_only_kept_pace {
            SECOND.max(stall.unknown_until[1] - now)
        } else {
            return;
        };
        (self.backlog, self.until) = (behind.max(self.backlog(now)), self.until.max(now + lasts));
    }

    /// A stall does not show if next to nothing was due in it, and traffic may have begun meanwhile.
    pub(super) fn note_idle(&mut self, gap: Ms, now: Ms) {
        if now >= self.until {
            (self.backlog, self.until) = (QUICK, now + SLOWEST * gap.min(HOLD));
        }
    }

    /// What the slowest drain has left if chance has made it a little longer. That is likely enough to be slack.
    pub(super) fn tail(&self, now: Ms) -> Ms {
        ((self.drained_by - now) / SLOWEST).clamp(0, HABIT)
    }

    pub(super) fn backlog(&self, now: Ms) -> Ms {
        if now < self.until { self.backlog } else { 0 }
    }
}

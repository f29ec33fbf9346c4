//! How far behind an agent may be whose records have no time but their datagram's, as in sFlow.
//!
//! An agent that stalls stamps its backlog with the time of catching up, and a flood after a real silence sends the
//! same bytes. So this file keeps only an upper bound on the agent's lag, and [`Ration`] limits evidence to rates that
//! are proved whatever the lag is below that bound.
//!
//! - The bound **rises** by each silence. It is also never less than the time that the usual rate would take to send
//!   what the stream has fallen short by.
//! - It **falls** by a quarter of the time that passes. A drain that is slower cannot lift 0.75 times a limit over it.
//! - It is **dropped** when the agent shows that it has nothing left. It has kept to its usual pace for a second, or it
//!   has made up what it owed and now sends far more slowly than it has shown that it can.
//! - It is **no stall** if its pauses recur, or it stays thin, with no backlog. The traffic has fallen, or comes in that way.
//! - It **limits no evidence** while no pause is over a second, and each turn keeps to the habit of the agent's [`Buffer`].

use std::collections::VecDeque;
use std::net::IpAddr;

use crate::buffer::{Buffer, Habit};
use crate::clock::{EXACT, STEADY};
use crate::ration::{Moment, Ration};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::turns::LONGEST_TURN;

/// Fewer samples than this, on top of innocent traffic, do not beat chance.
pub(crate) const LEAST: f32 = 50.0;
/// A stream that is no faster than this times its usual rate is sending no backlog.
const USUAL: f32 = 1.1;
/// An agent that has slowed to this part of its fastest pace is no longer throttled.
const SLOWED: f32 = 0.65;
/// A stream is thin at under half of its usual rate, if what a lull owes then takes this long to send, and once it lacks
/// this many samples. Chance seldom does that.
const HARMFUL: f32 = 300.0;
const THIN: f32 = 15.0;
/// Samples are spread over a silence only while they come this much faster than usual.
const FAST: f32 = 1.75;
/// A sample that is this much later than usual may count in the wrong window, like one from a steady agent.
const TOLERATED: Ms = 140;
/// Samples that are less late than this are counted at their stamps.
const SHORT: Ms = 200;
/// The pace of a stream with few samples is judged over this long at most.
const LONGEST_LOOK: Ms = 4 * SECOND;
/// A shorter pause is a steady agent's, whatever follows it.
pub(crate) const LULL: Ms = 90;
/// A backlog shows within this time of its silence, even if other traffic dips.
const SHOWN_IN: Ms = 400;
/// No agent holds samples for longer.
pub(crate) const LONGEST: Ms = 30 * SECOND;

/// The time from one datagram to the next.
#[derive(Clone, Copy)]
pub(crate) struct Pause {
    /// Where samples are placed, and how much longer it may have been by one of the two clocks.
    pub(crate) placed: Span,
    pub(crate) hidden: Ms,
    /// How long it was for the agent, whose time goes on while a correction of its clock holds the places still.
    pub(crate) passed: Ms,
    /// Whether it is a silence by the agent's clock or as it is placed, and whether it is one at least by ours.
    pub(crate) is_silence: bool,
    pub(crate) may_be_silence: bool,
    /// The samples of the datagrams that are missing in it, and the time in which those are usually sent.
    pub(crate) missing: f32,
    pub(crate) lost: Ms,
}

/// When an agent's samples were late. If they were not very late, only an edge of a window in here does harm.
pub(crate) struct Late {
    pub(crate) span: Span,
    pub(crate) is_long: bool,
}

/// What had been sent by the end of a turn, where that is placed, and for how long the agent had been sending.
#[derive(Clone, Copy)]
struct Look {
    sent: f32,
    at: Ms,
    sending: Ms,
}

/// An agent that may have a backlog. Amounts of samples are in milliseconds of its usual rate.
pub(crate) struct Stall {
    usual: f32,
    usual_pause: Ms,
    /// The bound on its lag, and what it has fallen short of its usual rate by.
    lag: f32,
    short: f32,
    sent: f32,
    /// The agent's own time since the first pause began.
    passed: f32,
    /// The length of the first pause, the shortfall against the rate of a [`THIN`] stream, and when it had first made up for its last silence.
    lull: f32,
    thin: f32,
    made_up_at: Option<Ms>,
    /// What it has lately sent beyond its usual pace. If that was never much, traffic may only have paused.
    surplus: f32,
    has_surplus: bool,
    moment: Moment,
    /// One for each turn of the last second, or since the last silence.
    looks: VecDeque<Look>,
    /// The length of the last silence, what had been sent before it, and what came at once after it.
    silence: Ms,
    sent_before: f32,
    at_once: f32,
    /// Its fastest pace since then, and the start of the second by which its present pace is judged.
    fastest: f32,
    settled: Ms,
    /// From when the lag may be more than harmless.
    ration: Option<Box<Ration>>,
    /// When the first pause began.
    pub(crate) began: Ms,
    /// From when the bound was over [`TOLERATED`] until it was a steady agent's lag again.
    late: Option<Span>,
    /// Samples may be over [`SHORT`] late.
    pub(crate) is_long: bool,
    /// The habit of the agent's [`Buffer`], while each turn may have been one that left on time.
    buffer: Option<Habit>,
    /// Windows have waited for the last silence, so samples may be spread over it.
    may_spread: bool,
    /// How many pauses of at least a [`LULL`] there have been, the longest, and when the last one ended.
    pauses: (u32, Ms, Ms),
}

impl Stall {
    /// `usual` is the stream's rate, in samples a millisecond.
    pub(crate) fn new(began: Ms, usual: f32, usual_pause: Ms, buffer: Option<Habit>) -> Self {
        Self {
            usual,
            usual_pause,
            lag: 0.0,
            short: 0.0,
            sent: 0.0,
            passed: 0.0,
            lull: 0.0,
            thin: 0.0,
            made_up_at: None,
            surplus: 0.0,
            has_surplus: false,
            moment: Moment::default(),
            looks: [Look { sent: 0.0, at: began, sending: 0 }].into(),
            silence: 0,
            sent_before: 0.0,
            at_once: 0.0,
            fastest: 0.0,
            settled: began,
            ration: None,
            began,
            late: None,
            is_long: false,
            buffer,
            may_spread: false,
            pauses: (0, 0, began),
        }
    }

    pub(crate) fn rations(&self) -> bool {
        self.ration.is_some()
    }

    /// Whether so much of one turn can be evidence that it needs room in its span.
    pub(crate) fn admits_large_turns(&self) -> bool {
        self.buffer.is_some() || self.usual_pause > STEADY
    }

    /// Whether a datagram with this place is one that it must judge.
    pub(crate) fn covers(&self, at: Ms) -> bool {
        self.rations() && (self.began + 1..=self.moment.now).contains(&at)
    }

    /// Where a sample is evidence, if anywhere.
    pub(crate) fn judge(&mut self, destination: IpAddr) -> Option<Span> {
        let mut newest = self.looks.iter().rev();
        let is_fast = newest.next().zip(newest.next()).is_none_or(|(last, before)| {
            last.sent - before.sent > FAST * (last.sending - before.sending) as f32
        });
        let may_spread = self.may_spread && self.has_surplus && is_fast;
        // The ration follows every sample, since a later turn may yet show a backlog.
        let rationed = self.ration.as_mut()?.admit(destination, &self.moment, may_spread);
        if self.buffer.is_some() { Some(Span::at(self.moment.now)) } else { rationed }
    }

    /// The stream's rate and longest pause, if by `now` they have turned out to be its new habits.
    pub(crate) fn new_habits(&self, now: Ms) -> Option<(f32, Ms)> {
        let (count, longest, last) = self.pauses;
        let has_recurred = count >= if longest <= SHORT { 2 } else { 3 } && longest <= SECOND + STEADY;
        let since = self.passed - self.lull;
        let has_thinned = longest <= SHOWN_IN && since >= 2.0 * SHOWN_IN as f32 && 2.0 * self.sent < since;
        ((has_recurred || has_thinned) && now - last >= LULL && !self.has_surplus && since >= SHOWN_IN as f32)
            .then(|| (self.sent * self.usual / self.passed, longest))
    }

    /// Takes the pause before a datagram, and returns whether the backlog is over.
    pub(crate) fn wait(&mut self, pause: Pause) -> bool {
        let (length, now) = (pause.placed.to - pause.placed.from, pause.placed.to);
        let passed = pause.passed;
        let is_over = passed > 0 && !pause.may_be_silence && self.has_nothing_left();
        self.passed += passed as f32;
        self.short = (self.short + (passed - pause.lost) as f32).min(LONGEST as f32);
        self.lag = if pause.may_be_silence || self.moment.elapsed == 0.0 {
            (self.lag + (length + pause.hidden) as f32).min(LONGEST as f32)
        } else {
            self.lag - passed as f32 / 4.0
        };
        if self.rations() || self.thin * self.usual >= THIN {
            self.lag = self.lag.max(self.short);
        }
        *if self.moment.elapsed > 0.0 { &mut self.thin } else { &mut self.lull } +=
            (passed - pause.lost) as f32;

        let moment = &mut self.moment;
        moment.elapsed += (length + pause.hidden).min(LONGEST) as f32;
        moment.earliest = (moment.elapsed - self.lag - self.usual_pause as f32).max(0.0);
        moment.now = now;
        if is_over || self.has_run_out() {
            return true;
        }

        let excess = self.lag as Ms - self.usual_pause;
        if excess > TOLERATED || (self.late.is_some() && self.lag > STEADY as f32) {
            self.late.get_or_insert(Span::at(now - excess + TOLERATED)).to = now;
        }
        self.is_long |= excess > SHORT;
        self.may_spread |= self.is_long && (pause.is_silence || now - self.began <= SECOND);
        if passed - pause.lost >= LULL {
            self.pauses = (self.pauses.0 + 1, self.pauses.1.max(passed), now);
        }
        if pause.is_silence || self.is_long {
            self.ration.get_or_insert_with(|| Box::new(Ration::new(self.usual_pause)));
        }
        self.surplus = (self.surplus - USUAL * passed as f32).max(0.0);
        if pause.is_silence {
            let silence = Span { from: (pause.placed.from + 1).max(now - LONGEST), to: now };
            self.ration.iter_mut().for_each(|ration| ration.spread_over(silence));
            (self.silence, self.sent_before, self.at_once) = (length + pause.hidden, self.sent, 0.0);
            (self.fastest, self.settled, self.made_up_at) = (0.0, now, None);
            self.looks = [Look { sent: self.sent, at: now, sending: 0 }].into();
        } else if passed > 0 {
            self.moment.room += length as f32;
            // A lull would make a drain seem slower than it is.
            let is_lull = passed <= self.usual_pause + SHORT;
            // An agent that falters again has not shown that its burst was its last.
            self.at_once *= f32::from(passed < self.usual_pause + pause.lost + STEADY / 4);
            let sending = if is_lull { passed.min(self.usual_pause + pause.lost) } else { passed };
            let sending = sending + self.looks.back().map_or(0, |last| last.sending);
            self.looks.push_back(Look { sent: self.sent, at: now, sending });
        }
        false
    }

    /// Takes a datagram's samples, after its pause.
    pub(crate) fn send(&mut self, records: usize, pause: Pause) {
        let (arrived, missing) = (records as f32 / self.usual, pause.missing / self.usual);
        (self.sent, self.surplus) = (self.sent + arrived + missing, self.surplus + arrived + missing);
        self.short = (self.short - arrived - (missing - pause.lost as f32).max(0.0)).max(0.0);
        self.thin = (self.thin - arrived * (HARMFUL / self.lull.max(1.0)).max(2.0)).max(0.0);
        if self.is_made_up() {
            self.made_up_at.get_or_insert(self.moment.now);
        }
        self.has_surplus |= self.surplus > ((self.usual_pause + STEADY / 2) as f32).max(THIN / self.usual);
        if let Some(last) = self.looks.back_mut() {
            last.sent = self.sent;
            self.at_once += if last.sending < 20 { arrived } else { 0.0 };
        }
    }

    /// Takes the present turn, and the pause before its last datagram by whichever clock makes that longer.
    pub(crate) fn check_turn(&mut self, buffer: &Buffer, pause: Ms) {
        self.buffer.take_if(|habit| !buffer.keeps_to(*habit) || pause > LONGEST_TURN + EXACT);
        if let Some(ration) = self.ration.as_mut().filter(|_| self.buffer.is_some()) {
            ration.keep_clear_of(pause);
        }
    }

    /// The time in which its samples have been late, as far as is known. The last second is still in doubt.
    pub(crate) fn late(&self) -> Option<Late> {
        let Span { from, to } = self.late.filter(|_| self.has_surplus)?;
        // The usual rate says when a backlog was sent only if that was soon, and the traffic has not risen.
        let is_known = self.made_up_at.is_some_and(|at| at - self.began < SECOND)
            && self.sent <= USUAL * self.moment.elapsed;
        let to = if self.has_run_out() && !is_known {
            to
        } else {
            to.min(self.settled.max(self.made_up_at.unwrap_or(LONG_AGO)))
        };
        let to = to.max(self.ration.as_ref().map_or(LONG_AGO, |ration| ration.spread_until));
        let from = if self.is_long { self.began } else { from };
        (from <= to).then_some(Late { span: Span { from, to }, is_long: self.is_long })
    }

    /// Whether the bound is no more than every sample's wait for its datagram.
    fn has_run_out(&self) -> bool {
        self.lag <= self.usual_pause as f32
    }

    fn is_made_up(&self) -> bool {
        self.short <= STEADY as f32 + 3.0 / self.usual
    }

    fn has_nothing_left(&mut self) -> bool {
        let now = self.looks.back().map_or(0, |last| last.sending);
        let is_made_up = self.is_made_up();
        // One second says little of a drain whose rate swings.
        let length = if self.has_surplus && !is_made_up { 2 * SECOND } else { SECOND };
        let is_enough = |look: &Look| {
            now - look.sending >= LONGEST_LOOK
                || now - look.sending >= length
                    && (is_made_up || (self.sent - look.sent) * self.usual >= LEAST)
        };
        while self.looks.get(1).is_some_and(|look| is_enough(look) && now - look.sending >= 2 * SECOND) {
            self.looks.pop_front();
        }
        let calm = USUAL * (self.sent / self.moment.elapsed).max(1.0);
        let pace = (self.sent - self.sent_before - self.at_once) / now as f32;
        let enough = self.looks.partition_point(is_enough);
        let first = self.looks[enough.saturating_sub(1)];
        let lately = (self.sent - first.sent - 1.0 / self.usual) / (now - first.sending) as f32;
        self.settled = first.at;
        self.fastest = self.fastest.max(if enough > 0 {
            lately
        } else if now >= STEADY {
            pace
        } else {
            0.0
        });
        let has_kept_pace = enough > 0 && (lately <= calm || (is_made_up && lately <= SLOWED * self.fastest));

        let was_at_once =
            self.silence > 0 && self.at_once >= (self.silence as f32 / 2.0).max(pace * STEADY as f32);
        has_kept_pace || (was_at_once && now >= STEADY && (is_made_up || pace <= calm))
    }
}

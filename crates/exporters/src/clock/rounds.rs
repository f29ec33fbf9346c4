//! Lets an offset rise: a little for drift, or a lot if datagrams stay late for no other reason.
//!
//! A rise puts the clock in *doubt*, and the old offset stays. A backlog drains, and ends the doubt. A step
//! shows as a sudden rise that holds level, with no pause in arrivals to explain it. A queue that fills makes no
//! pause either, but its delay grows by degrees.

use std::collections::VecDeque;

use super::dial::{Dial, Residual};
use super::{EXACT, STEP};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// The offset is the least residual of this many rounds, each a second or longer.
const ROUNDS: usize = 3;
const LONGEST_ROUND: Ms = 15_000;
/// A delay that has stayed within `LEVEL` for this long is taken for a step after all: a clock does not wander.
const LONGEST_LEVEL: Ms = 20_000;
const LEVEL: Ms = STEP * 3 / 4;
/// So is any that is not draining by now, since windows cannot wait for ever.
const LONGEST_DOUBT: Ms = 120_000;
/// On coarse evidence the offset rises by a millisecond in this many, which is five times a poor crystal's drift.
const DRIFT_RATIO: Ms = 1_000;

#[derive(Clone, Copy)]
struct Round {
    began: Ms,
    datagrams: u32,
    low: Residual,
    longest_pause: Ms,
    /// The most that one datagram was later than the one before, if their times were fine enough to show it.
    steepest: Option<Ms>,
}

impl Round {
    fn new(began: Ms) -> Self {
        Self {
            began,
            datagrams: 0,
            low: Residual { value: Ms::MAX, slack: 0 },
            longest_pause: 0,
            steepest: None,
        }
    }
}

struct Doubt {
    since: Ms,
    /// Arrivals paused for long enough to explain it, or it came by degrees, or it has moved since.
    is_like_delay: bool,
    /// Where it has stood, and since when.
    plateau: (Residual, Ms),
}

/// A new estimate of the offset.
pub(super) enum Rise {
    Drift(Residual),
    Step { to: Residual, when: Span },
}

pub(super) struct Rounds {
    current: Round,
    ended: VecDeque<Round>,
    doubt: Option<Doubt>,
    last_age: Option<Ms>,
    /// The least that the last datagram's residual can have been.
    last: Ms,
}

impl Rounds {
    pub(super) fn new(now: Ms) -> Self {
        Self { current: Round::new(now), ended: VecDeque::new(), doubt: None, last_age: None, last: LONG_AGO }
    }

    pub(super) fn doubted_since(&self) -> Option<Ms> {
        self.doubt.as_ref().map(|doubt| doubt.since)
    }

    /// Whether its datagrams are late, and not because its clock stepped.
    pub(super) fn is_delayed(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.is_like_delay)
    }

    /// How long the next datagram is surely held up. The delay may drain by as much as the router pauses.
    pub(super) fn delay(&self, offset: Ms) -> Option<Ms> {
        let usual_pause = self.ended.iter().map(|round| round.longest_pause).min().unwrap_or(SECOND);
        Some(self.last - offset - usual_pause).filter(|delay| *delay > 0 && self.is_delayed())
    }

    /// In the last second or two.
    pub(super) fn longest_pause(&self) -> Ms {
        self.current.longest_pause.max(self.ended.back().map_or(0, |round| round.longest_pause))
    }

    /// Whether datagrams that are this much later than they were are known to have been held up.
    pub(super) fn explains(&self, lateness: Ms) -> bool {
        let pauses = || self.ended.iter().chain([&self.current]).map(|round| round.longest_pause);
        let usual = self.ended.iter().map(|round| round.longest_pause).min();
        let has_paused = pauses()
            .max()
            .zip(usual)
            .is_some_and(|(longest, usual)| longest - usual >= STEP.max(lateness / 2));
        has_paused || self.doubt.as_ref().is_some_and(|doubt| doubt.is_like_delay)
    }

    pub(super) fn observe(&mut self, residual: Residual, pause: Ms, offset: Ms) {
        if residual.least() - offset <= STEP {
            self.doubt = None;
        }
        self.last = residual.least();
        let round = &mut self.current;
        round.datagrams += 1;
        (round.low, round.longest_pause) = (round.low.lower(residual), round.longest_pause.max(pause));
    }

    /// Takes a datagram's arrival less the latest time in it, where that time is finer than a second.
    pub(super) fn observe_age(&mut self, age: Ms) {
        let rise = self.last_age.replace(age).map(|last| age - last);
        self.current.steepest = self.current.steepest.max(rise);
    }

    /// Ends the round if it has had its time.
    pub(super) fn handle_time(&mut self, now: Ms, dial: &Dial, offset: Ms) -> Option<Rise> {
        let round = self.current;
        let enough = if dial.whole_seconds { 40 } else { 4 };
        if now - round.began < if round.datagrams >= enough { SECOND } else { LONGEST_ROUND } {
            return None;
        }
        self.current = Round::new(now);
        if self.ended.len() == ROUNDS {
            self.ended.pop_front();
        }
        self.ended.push_back(round);

        let best = self.ended.iter().map(|round| round.low).reduce(Residual::lower)?;
        let excess = round.low.least() - offset;
        if !dial.runs {
            return Some(Rise::Drift(best));
        }
        if excess > STEP {
            return self.weigh_doubt(round, best, offset, now);
        }
        // A coarse sample is an upper bound, and no reason to give up an estimate that it allows.
        let drifted = (offset + (now - round.began) / DRIFT_RATIO).clamp(best.least(), best.value);
        let value = if best.slack > EXACT { drifted } else { best.value };
        // Slack can make up most of a rise, and then it says nothing about the clock.
        // Nor does the tail of a delay that is draining.
        let was_delayed = self.ended.iter().any(|round| round.low.least() - offset > STEP);
        (best.value - offset <= STEP && !was_delayed).then_some(Rise::Drift(Residual { value, ..best }))
    }

    fn weigh_doubt(&mut self, last: Round, best: Residual, offset: Ms, now: Ms) -> Option<Rise> {
        let pauses = || self.ended.iter().map(|round| round.longest_pause);
        let usual_pause = if self.ended.len() > 1 { pauses().min()? } else { 0 };
        let half = (last.low.least() - offset) / 2;
        let is_gradual = self.ended.iter().all(|round| round.steepest.is_some_and(|rise| rise < half));
        let is_like_delay = is_gradual || pauses().max()? - usual_pause >= half;
        let since = last.began - SECOND;
        let doubt = self.doubt.get_or_insert(Doubt { since, is_like_delay, plateau: (last.low, since) });
        let (height, _) = doubt.plateau;
        if (last.low.least() - height.value).max(height.least() - last.low.value) > LEVEL {
            (doubt.plateau, doubt.is_like_delay) = ((last.low, since), true);
        }
        let level = self.ended.len() == ROUNDS
            && self.ended.iter().all(|round| round.low.least() - best.value <= LEVEL);
        let draining = self.ended[0].low.value - last.low.value > STEP / 2;
        let has_lasted = now - doubt.plateau.1 > LONGEST_LEVEL || now - doubt.since > LONGEST_DOUBT;
        let is_step = (level && !doubt.is_like_delay) || (has_lasted && !draining);
        let when = Span::between(doubt.since - (best.value - offset).min(SECOND), now);
        is_step.then_some(Rise::Step { to: best, when })
    }
}

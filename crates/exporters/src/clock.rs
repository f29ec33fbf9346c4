//! Where one of a router's clocks stands against ours.
//!
//! Each datagram gives a *residual*: its arrival less the reading in its header. That is the clock's offset
//! plus the datagram's delay, plus up to a second if the header has whole seconds. Neither extra is ever
//! negative, so the offset is the least recent residual.
//!
//! The hard part is a residual that jumps. A clock set back by 3 s and an exporter that stalls for 3 s both
//! raise it by 3 s, and taking the stall for a step would squeeze its backlog into a burst. So:
//!
//! - A *fall* is believed at once, since nothing arrives before it is sent.
//! - A *rise* is believed at once only if the readings ran backwards while the sequence ran forwards.
//!   Delay cannot do that.
//!   Whole seconds hide a step back of under a second, but then the flows' [`Front`] falls behind
//!   while they keep coming.
//! - Any other rise puts the clock in *doubt*, and the old offset stays. A backlog drains, and ends the
//!   doubt. A step shows as a rise that holds level, with no pause in arrivals to explain it.
//!
//! After a first datagram or a step the estimate is still falling, and records placed by it would pile up
//! on those that follow. The clock is then *settling*, and its stream holds records back.

use std::collections::VecDeque;

use crate::floor::Floor;
use crate::front::{Front, Stamps};
use crate::sequence::Order;
use crate::span::{Ms, SECOND, Span};
use crate::step::Lags;

/// A smaller change of offset is drift or jitter.
const STEP: Ms = 80;
/// Records are promised to land within this of their true time.
pub(crate) const EXACT: Ms = 50;
/// On coarse evidence the offset rises by a millisecond in this many, which is five times a poor crystal's drift.
const DRIFT_RATIO: Ms = 1_000;
/// The estimate has settled once it has not fallen by `CREEP` for `CALM`.
const CREEP: Ms = 30;
const CALM: Ms = 200;
/// A whole-second clock ticks within this time, or is not going to.
const LONGEST_TICK: Ms = 1_200;
const LONGEST_SETTLING: Ms = 2_000;
/// The offset is the least residual of this many rounds, each a second or longer.
const ROUNDS: usize = 3;
const LONGEST_ROUND: Ms = 15_000;
/// A delay that has not begun to drain by now is taken for a step after all.
const LONGEST_DOUBT: Ms = 20_000;
/// Without a usable sequence, a reading up to this much behind the newest is taken for reordering.
const LONGEST_REORDERING: Ms = 5_000;
/// Records stamped before a step can be exported this long after it.
const STEP_MEMORY: Ms = 180_000;
/// Time already given to records is taken back at a twelfth of real time, so traffic at 0.9 times a limit
/// stays under it.
const SLEW_RATIO: Ms = 12;

/// What one datagram says of a clock.
pub(crate) struct Reading {
    pub(crate) header: i64,
    /// Only for a whole-second header. Its latest flow end shows how far into the second it was written.
    pub(crate) stamps: Option<Stamps>,
    pub(crate) arrived: Ms,
    pub(crate) order: Order,
}

/// The best sample of a round.
#[derive(Clone, Copy)]
struct Round {
    began: Ms,
    datagrams: u32,
    low: Ms,
    /// By how much `low` may be too high because the header has whole seconds.
    slack: Ms,
    longest_pause: Ms,
}

impl Round {
    fn new(began: Ms) -> Self {
        Self { began, datagrams: 0, low: Ms::MAX, slack: 0, longest_pause: 0 }
    }
}

struct Settling {
    since: Ms,
    fell_at: Ms,
    fell_to: Ms,
    ticked: bool,
    last_tick: Option<Ms>,
}

impl Settling {
    fn new(now: Ms, offset: Ms) -> Self {
        Self { since: now, fell_at: now, fell_to: offset, ticked: false, last_tick: None }
    }
}

/// A tick that came while the front was behind. A prompt datagram can still show that the clock is right.
#[derive(Clone, Copy)]
struct Trial {
    at: Ms,
    /// The least residual since, with its slack.
    low: Ms,
    slack: Ms,
}

struct Doubt {
    since: Ms,
    /// Arrivals paused for long enough to explain it.
    after_pause: bool,
}

/// The offset that held until a step.
#[derive(Clone, Copy)]
pub(crate) struct Era {
    pub(crate) offset: Ms,
    /// It ended at some moment in here.
    pub(crate) ended: Span,
    /// How old its flows were when they left, if that was measured.
    pub(crate) lags: Option<Lags>,
    /// It ended in a restart, which no flow outlives.
    pub(crate) restarted: bool,
}

pub(crate) struct Clock {
    offset: Ms,
    slack: Ms,
    first: (i64, Ms),
    newest: i64,
    newest_arrived: Ms,
    /// The last arrival with a reading below `newest`. The current whole second began after it.
    ticked_after: Ms,
    /// It has been seen to advance. Some exporters send a constant.
    runs: bool,
    whole_seconds: bool,
    odd_steps: u8,
    round: Round,
    rounds: VecDeque<Round>,
    settling: Option<Settling>,
    doubt: Option<Doubt>,
    previous: Option<Era>,
    /// While it lasts, the offset in use is above the estimate: see [`SLEW_RATIO`].
    slewing: Span,
    has_seen_flows: bool,
    front: Front,
    floor: Floor,
    /// Since when records have waited for the front to return, or for a tick.
    unsure_since: Option<Ms>,
    trial: Option<Trial>,
}

impl Clock {
    pub(crate) fn new(header: i64, arrived: Ms) -> Self {
        let offset = arrived - header;
        Self {
            offset,
            slack: SECOND,
            first: (header, arrived),
            newest: header,
            newest_arrived: arrived,
            ticked_after: arrived - SECOND,
            runs: false,
            whole_seconds: header % SECOND == 0,
            odd_steps: 0,
            round: Round::new(arrived),
            rounds: VecDeque::new(),
            settling: Some(Settling::new(arrived, offset)),
            doubt: None,
            previous: None,
            slewing: Span::at(arrived),
            has_seen_flows: false,
            front: Front::new(),
            floor: Floor::new(),
            unsure_since: None,
            trial: None,
        }
    }

    /// A 32-bit uptime as the nearest reading that does not wrap.
    pub(crate) fn unwrap(&self, uptime: u32) -> i64 {
        self.newest + i64::from(uptime.wrapping_sub(self.newest as u32) as i32)
    }

    /// How far behind the newest reading this one is.
    pub(crate) fn age(&self, header: i64) -> Ms {
        self.newest - header
    }

    /// How long after its reading a header may have been written.
    pub(crate) fn grain(&self) -> Ms {
        if self.whole_seconds && self.runs { SECOND - 1 } else { 0 }
    }

    pub(crate) fn has_whole_seconds(&self) -> bool {
        self.whole_seconds
    }

    /// Monotonic time less this clock's reading.
    pub(crate) fn offset(&self) -> Ms {
        self.offset
    }

    /// By how much the offset may be wrong, the path's own delay aside.
    pub(crate) fn precision(&self) -> Ms {
        if self.runs && self.whole_seconds { self.floor.depth(self.offset) } else { 0 }
    }

    pub(crate) fn is_on_a_timer(&self) -> bool {
        self.floor.is_on_a_timer()
    }

    /// Whether records are being placed well after where the estimate says.
    pub(crate) fn is_slewing(&self) -> bool {
        self.slewing.to - self.newest_arrived > (EXACT - self.precision()).max(CREEP / 3) * SLEW_RATIO
    }

    /// Whether records placed now could land on others.
    pub(crate) fn is_settling(&self) -> bool {
        self.settling.is_some() || self.unsure_since.is_some() || self.trial.is_some()
    }

    /// Since when its datagrams have been late for a reason not yet known.
    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        self.doubt.as_ref().map(|doubt| doubt.since)
    }

    pub(crate) fn previous_era(&self, now: Ms) -> Option<Era> {
        self.previous.filter(|era| !era.restarted && now - era.ended.to < STEP_MEMORY)
    }

    /// Whether this in-order reading shows that the clock was set back.
    pub(crate) fn steps_back(&self, header: i64, arrived: Ms, order: Order) -> bool {
        let ran_back = match order {
            Order::Next => header < self.newest,
            Order::Restart => true,
            Order::Unknown => self.age(header) > LONGEST_REORDERING,
            Order::Late => false,
        };
        self.runs && ran_back && arrived - header - self.offset > self.grain() + STEP
    }

    /// The offset by which to place the records of a datagram that was observed earlier.
    pub(crate) fn offset_for(&self, header: i64, arrived: Ms) -> Ms {
        let residual = arrived - header;
        if !self.runs {
            return residual;
        }
        match self.previous {
            // Sent before a step, and overtaken.
            Some(era)
                if arrived - era.ended.to < LONGEST_REORDERING
                    && (-STEP..=self.grain() + LONGEST_REORDERING).contains(&(residual - era.offset))
                    && !(-STEP..=self.grain() + STEP).contains(&(residual - self.offset))
                    && (residual - era.offset).abs() < (residual - self.offset).abs() =>
            {
                era.offset
            }
            _ if self.slewing.contains(arrived) => self.offset + (self.slewing.to - arrived) / SLEW_RATIO,
            _ => self.offset,
        }
    }

    /// Takes in a datagram. If that reveals a step, returns when the datagrams it affects were sent.
    pub(crate) fn observe(&mut self, reading: &Reading) -> Option<Span> {
        let &Reading { header, arrived, order, .. } = reading;
        let stepped_back = self.steps_back(header, arrived, order);
        if order == Order::Late || (header < self.newest && !stepped_back) {
            return None;
        }
        let (last_arrived, ticks) = (self.newest_arrived, header > self.newest);
        self.advance(header, arrived);
        let stamps =
            reading.stamps.filter(|stamps| !stepped_back && !self.may_be_old(stamps.latest_end, arrived));
        let reading = &Reading { stamps, ..*reading };
        let (residual, slack) = self.residual(reading);

        let step = if stepped_back {
            let when = Span::between(last_arrived - self.grain(), arrived);
            self.begin_era(residual, slack, when, order == Order::Restart);
            self.settle_again(arrived);
            Some(when)
        } else if residual < self.offset {
            self.fall(residual, slack, arrived, last_arrived)
        } else {
            None
        };
        self.watch_front(reading, ticks, residual, slack);
        if residual - slack - self.offset <= STEP {
            self.doubt = None;
        }
        self.round.datagrams += 1;
        self.round.longest_pause = self.round.longest_pause.max(arrived - last_arrived);
        if self.whole_seconds {
            // Flows in no order leave the front behind too, but a delay needs a pause before it.
            let pause =
                self.round.longest_pause.max(self.rounds.back().map_or(0, |round| round.longest_pause));
            let delay = stamps.map_or(0, |_| self.front.delay().min((pause - CREEP).max(0)));
            self.floor.observe(header, arrived, ticks, delay, self.offset);
        }
        if residual < self.round.low {
            (self.round.low, self.round.slack) = (residual, slack);
        }
        step.or(self.handle_time(arrived)).or_else(|| self.end_round(arrived))
    }

    /// Ends any wait whose time has come. Returns the same as [`Self::observe`].
    pub(crate) fn handle_time(&mut self, now: Ms) -> Option<Span> {
        let is_silent = now - self.newest_arrived >= LONGEST_TICK;
        self.unsure_since.take_if(|since| is_silent || now - *since >= LONGEST_SETTLING);
        self.end_settling(now);
        self.end_trial(now)
    }

    fn end_settling(&mut self, now: Ms) {
        let Some(settling) = &self.settling else { return };
        let waited = now - settling.since;
        let pinned = self.runs && (settling.ticked || !self.whole_seconds);
        let calm = now - settling.fell_at >= CALM;
        if waited >= LONGEST_SETTLING || (calm && (pinned || (!self.runs && waited >= LONGEST_TICK))) {
            self.settling = None;
        }
    }

    /// Moves to a new reading, and learns from the step whether the clock runs and how finely.
    fn advance(&mut self, header: i64, arrived: Ms) {
        let step = header - self.newest;
        if step != 0 {
            if step % SECOND != 0 {
                // One odd step is what the wrap of a whole-second uptime looks like.
                self.odd_steps = self.odd_steps.saturating_add(1);
                self.whole_seconds &= self.odd_steps < 2;
            } else {
                self.odd_steps = 0;
                self.whole_seconds |= step == SECOND && arrived - self.newest_arrived < SECOND / 2;
            }
            self.ticked_after = self.newest_arrived;
            if let Some(settling) = &mut self.settling {
                // A tick in a backlog, which comes at once or too soon after the last, pins nothing.
                let too_soon = settling.last_tick.is_some_and(|last| arrived - last < SECOND - CALM);
                // Nor does one that fell somewhere in the silence before a lagging router's first records.
                let unseen = arrived - self.newest_arrived > STEP && !self.has_seen_flows;
                settling.ticked = arrived - settling.since >= CALM && !too_soon && !unseen;
                settling.last_tick = Some(arrived);
            }
        }
        (self.newest, self.newest_arrived) = (header, arrived);
        let advanced = header - self.first.0;
        self.runs |= advanced >= CALM / 2 && 2 * advanced >= arrived - self.first.1;
    }

    /// Whether a flow may have been stamped before the last step, and so says nothing of the clock now.
    fn may_be_old(&self, end: i64, arrived: Ms) -> bool {
        self.previous_era(arrived).is_some_and(|era| {
            let longest_lag = era.lags.map_or(SECOND, |lags| lags.end.to);
            (arrived - longest_lag - STEP..=era.ended.to + STEP).contains(&(end + era.offset))
        })
    }

    /// The residual, and by how much whole seconds may have raised it.
    fn residual(&self, reading: &Reading) -> (Ms, Ms) {
        let residual = reading.arrived - reading.header;
        if !self.whole_seconds {
            return (residual, 0);
        }
        // The header was written after its flows ended. Some flows end in the future, though, so believe
        // no more than arrivals allow.
        let most = (reading.arrived - self.ticked_after).clamp(0, SECOND - 1);
        let into_second =
            reading.stamps.map_or(0, |stamps| stamps.latest_end - reading.header).clamp(0, most);
        (residual - into_second, most - into_second)
    }

    fn fall(&mut self, residual: Ms, slack: Ms, arrived: Ms, last_arrived: Ms) -> Option<Span> {
        let fall = self.offset - residual;
        if let Some(settling) = &mut self.settling {
            if settling.fell_to - residual > CREEP {
                (settling.fell_at, settling.fell_to) = (arrived, residual);
            }
        } else if fall > STEP && self.runs {
            let is_step = fall > CREEP + self.slack;
            // A coarse estimate has been placing records too late.
            if self.whole_seconds && (!is_step || self.slack > STEP) {
                let owed = (self.slewing.to - arrived).max(0) + fall.min(self.slack + STEP) * SLEW_RATIO;
                self.slewing = Span { from: arrived, to: arrived + owed.min(SECOND * SLEW_RATIO) };
            }
            if is_step {
                let when = Span::between(last_arrived - self.grain(), arrived);
                self.begin_era(residual, slack, when, false);
                self.settle_again(arrived);
                return Some(when);
            }
        }
        (self.offset, self.slack) = (residual, slack);
        None
    }

    /// Holds records while the front is out of place, and lets the next tick say whether the clock stepped.
    fn watch_front(&mut self, reading: &Reading, ticks: bool, residual: Ms, slack: Ms) {
        let arrived = reading.arrived;
        if let Some(stamps) = reading.stamps {
            self.has_seen_flows = true;
            self.front.observe(stamps, arrived);
        }
        self.unsure_since = self.front.is_out_of_place().then(|| self.unsure_since.unwrap_or(arrived));
        // A step ahead just before a tick hardly moves that tick. The next one shows it.
        let too_soon = self.front.is_in_the_future(self.offset)
            && self.unsure_since.is_some_and(|since| arrived - since < SECOND);
        if ticks && !too_soon && self.trial.is_none() {
            self.trial = Some(Trial { at: arrived, low: residual, slack });
        }
        let Some(trial) = &mut self.trial else { return };
        if residual < trial.low {
            (trial.low, trial.slack) = (residual, slack);
        }
        if !self.front.is_behind() || trial.low - self.offset <= EXACT {
            self.acquit();
        }
    }

    fn acquit(&mut self) {
        self.front.vouch();
        (self.trial, self.unsure_since) = (None, None);
    }

    /// Decides whether the clock was set back, once the datagrams after a tick have had time to come.
    fn end_trial(&mut self, now: Ms) -> Option<Span> {
        let trial = self.trial.take_if(|trial| now - trial.at >= CALM)?;
        let step = trial.low - self.offset;
        let is_late = step - trial.slack > CREEP;
        if !self.front.shows_step_back(step, is_late) {
            self.acquit();
            return None;
        }
        let when =
            self.front.stopped(self.offset, if trial.slack <= STEP { trial.at - step } else { trial.at });
        self.begin_era(trial.low, trial.slack, when, false);
        Some(Span { to: now, ..when })
    }

    fn begin_era(&mut self, offset: Ms, slack: Ms, when: Span, restarted: bool) {
        let from =
            self.front.sure_until(self.offset).map_or(when.from, |sure| sure.clamp(when.from, when.to));
        let lags = self.front.lags(self.offset).or(self.previous.and_then(|era| era.lags));
        self.previous = Some(Era { offset: self.offset, ended: Span { from, ..when }, lags, restarted });
        (self.offset, self.slack) = (offset, slack);
        self.round = Round::new(when.to);
        (self.front, self.floor) = (Front::new(), Floor::new());
        self.rounds.clear();
        (self.doubt, self.unsure_since, self.trial) = (None, None, None);
    }

    fn settle_again(&mut self, now: Ms) {
        self.settling = Some(Settling::new(now, self.offset));
    }

    /// Lets the offset rise: a little for drift, or a lot if a doubt proves to be a step.
    fn end_round(&mut self, now: Ms) -> Option<Span> {
        let round = self.round;
        let enough = if self.whole_seconds { 40 } else { 4 };
        if now - round.began < if round.datagrams >= enough { SECOND } else { LONGEST_ROUND } {
            return None;
        }
        self.round = Round::new(now);
        if self.rounds.len() == ROUNDS {
            self.rounds.pop_front();
        }
        self.rounds.push_back(round);

        let best = *self.rounds.iter().min_by_key(|round| round.low)?;
        let excess = round.low - round.slack - self.offset;
        if excess <= STEP || !self.runs {
            // Slack can make up most of a rise, and then it says nothing about the clock.
            if best.low - self.offset <= STEP || !self.runs {
                // A coarse sample is an upper bound, and no reason to give up an estimate that it allows.
                let drifted = self.offset + (now - round.began) / DRIFT_RATIO;
                let coarse = self.runs && best.slack > EXACT;
                self.offset = if coarse { drifted.clamp(best.low - best.slack, best.low) } else { best.low };
                self.slack = best.slack;
            }
            return None;
        }
        let pauses = || self.rounds.iter().map(|round| round.longest_pause);
        let usual_pause = if self.rounds.len() > 1 { pauses().min()? } else { 0 };
        let after_pause = pauses().max()? - usual_pause >= excess / 2;
        let doubt = self.doubt.get_or_insert(Doubt { since: round.began - SECOND, after_pause });
        let level = self.rounds.len() == ROUNDS
            && self.rounds.iter().all(|round| round.low - round.slack - best.low <= STEP * 3 / 4);
        let draining = self.rounds[0].low - round.low > STEP / 2;
        if (level && !doubt.after_pause) || (now - doubt.since > LONGEST_DOUBT && !draining) {
            let when = Span::between(doubt.since - (best.low - self.offset).min(SECOND), now);
            self.begin_era(best.low, best.slack, when, false);
            return Some(when);
        }
        None
    }
}

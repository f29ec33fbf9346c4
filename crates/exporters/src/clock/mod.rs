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
//! - Any other rise is weighed over several [`Rounds`].
//!
//! The stream holds its records back while the clock is [`Settling`], or its front is out of place. The
//! [`Floor`] says how exact the estimate is.

mod dial;
mod floor;
mod front;
mod overlap;
mod rounds;
mod settling;

use self::dial::{Dial, Residual};
use self::floor::Floor;
pub(crate) use self::front::Stamps;
use self::front::{BURST, Front};
use self::overlap::Overlap;
use self::rounds::{Rise, Rounds};
use self::settling::Settling;
use crate::sequence::Order;
use crate::span::{Ms, SECOND, Span};
use crate::step::{Lags, STEP_MEMORY};

/// A smaller change of offset is drift or jitter.
const STEP: Ms = 80;
/// Records are promised to land within this of their true time.
pub(crate) const EXACT: Ms = 50;
/// A flow that ends this soon before its header is as good as under way.
const PROMPT: Ms = 10;
/// The estimate has settled once it has not fallen by `CREEP` for `CALM`.
const CREEP: Ms = 30;
const CALM: Ms = 200;
/// A whole-second clock ticks within this time, or is not going to.
const LONGEST_TICK: Ms = 1_200;
/// Delayed bursts make an estimate seem more precise than it is, by up to this much. More would take over five
/// seconds to make up, if it turned out to be a step.
const OVERSTATED: Ms = 250;
/// Records wait no longer than this for a tick, or for the estimate to settle.
const LONGEST_WAIT: Ms = 2_000;
/// Without a usable sequence, a reading up to this much behind the newest is taken for reordering.
const LONGEST_REORDERING: Ms = 5_000;

/// What one datagram says of a clock.
pub(crate) struct Reading {
    pub(crate) header: i64,
    /// Only for a whole-second header. Its latest flow end shows how far into the second it was written.
    pub(crate) stamps: Option<Stamps>,
    pub(crate) arrived: Ms,
    pub(crate) order: Order,
    /// Those just before it are missing.
    pub(crate) skips: bool,
}

/// A tick that came while the front was behind. A prompt datagram can still show that the clock is right.
#[derive(Clone, Copy)]
struct Trial {
    at: Ms,
    /// It is decided then, unless the case is plain.
    until: Ms,
    /// The least residual since.
    low: Residual,
    /// A step back of this much may leave a coarse estimate standing.
    depth: Ms,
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
    pub(crate) was_set_back: bool,
}

pub(crate) struct Clock {
    offset: Ms,
    slack: Ms,
    dial: Dial,
    rounds: Rounds,
    settling: Option<Settling>,
    previous: Option<Era>,
    has_seen_flows: bool,
    front: Front,
    floor: Floor,
    overlap: Overlap,
    /// Since when records have waited for the front to return, or for a tick.
    unsure_since: Option<Ms>,
    trial: Option<Trial>,
    burst_began: Ms,
}

impl Clock {
    pub(crate) fn new(header: i64, arrived: Ms) -> Self {
        let offset = arrived - header;
        Self {
            offset,
            slack: SECOND,
            dial: Dial::new(header, arrived),
            rounds: Rounds::new(arrived),
            settling: Some(Settling::new(arrived, offset)),
            previous: None,
            has_seen_flows: false,
            front: Front::new(),
            floor: Floor::new(),
            overlap: Overlap::new(arrived),
            unsure_since: None,
            trial: None,
            burst_began: arrived,
        }
    }

    /// A 32-bit uptime as the nearest reading that does not wrap.
    pub(crate) fn unwrap(&self, uptime: u32) -> i64 {
        self.dial.newest + i64::from(uptime.wrapping_sub(self.dial.newest as u32) as i32)
    }

    /// How far behind the newest reading this one is.
    pub(crate) fn age(&self, header: i64) -> Ms {
        self.dial.newest - header
    }

    /// How long after its reading a header may have been written.
    pub(crate) fn grain(&self) -> Ms {
        if self.dial.whole_seconds && self.runs() { SECOND - 1 } else { 0 }
    }

    /// A whole-second clock that stamps flows is taken to run until its first tick is overdue.
    pub(crate) fn runs(&self) -> bool {
        self.dial.runs || (self.has_seen_flows && self.dial.watched_for() < LONGEST_TICK)
    }

    pub(crate) fn has_whole_seconds(&self) -> bool {
        self.dial.whole_seconds
    }

    /// Monotonic time less this clock's reading.
    pub(crate) fn offset(&self) -> Ms {
        self.offset
    }

    /// By how much the offset may be wrong, the path's own delay aside.
    pub(crate) fn precision(&self) -> Ms {
        if self.grain() > 0 { self.floor.depth(self.offset) } else { 0 }
    }

    /// By how much the offset may fall for no other reason than that its headers have whole seconds.
    pub(crate) fn coarseness(&self) -> Ms {
        if self.grain() > 0 { self.precision().max(self.rounds.longest_pause().min(OVERSTATED)) } else { 0 }
    }

    /// How far below its estimate the offset may plausibly be. `right` is the offset of a clock with no error.
    ///
    /// Bursts on a timer may never say more than [`Self::precision`]. A router whose flows lag by less than that
    /// sends the very same datagrams as a prompt one whose clock is slower. So it is taken to be prompt if it can be,
    /// unless it can also be a lagging one that has the right time.
    pub(crate) fn play(&self, right: Option<Ms>) -> Ms {
        let precision = self.precision();
        let may_be_prompt = || self.front.lags(self.offset).is_some_and(|lags| lags.end.from <= PROMPT);
        if precision <= CREEP || !(self.floor.is_on_a_timer() && may_be_prompt()) {
            return precision;
        }
        right.map(|right| self.offset - right).filter(|lag| (0..precision).contains(lag)).unwrap_or(0)
    }

    /// Gives up the wait for a better estimate, because records must be placed now. A later fall is then slewed.
    pub(crate) fn stop_settling(&mut self) {
        self.settling = None;
    }

    /// Whether records placed now could land on others.
    pub(crate) fn is_settling(&self) -> bool {
        self.settling.is_some() || self.unsure_since.is_some() || self.trial.is_some()
    }

    /// Since when its datagrams have been late for a reason not yet known.
    pub(crate) fn doubted_since(&self) -> Option<Ms> {
        self.rounds.doubted_since()
    }

    /// Stamps up to this one may have been used twice.
    pub(crate) fn overlap(&self) -> Option<i64> {
        self.overlap.through()
    }

    pub(crate) fn last_era(&self) -> Option<Era> {
        self.previous
    }

    /// Whether this in-order reading shows that the clock was set back.
    pub(crate) fn steps_back(&self, header: i64, arrived: Ms, order: Order) -> bool {
        let ran_back = match order {
            Order::Next => header < self.dial.newest,
            Order::Restart => true,
            Order::Unknown => self.age(header) > LONGEST_REORDERING,
            Order::Late => false,
        };
        self.dial.runs && ran_back && arrived - header - self.offset > self.grain() + STEP
    }

    /// The offset that held for a datagram that was observed earlier.
    pub(crate) fn offset_for(&self, header: i64, arrived: Ms) -> Ms {
        let residual = arrived - header;
        if !self.runs() {
            return residual;
        }
        match self.previous {
            // Sent before a step, and overtaken.
            Some(era)
                if arrived - era.ended.to < LONGEST_REORDERING
                    && header + era.offset <= era.ended.to + STEP
                    && (-STEP..=self.grain() + LONGEST_REORDERING).contains(&(residual - era.offset))
                    && !(-STEP..=self.grain() + STEP).contains(&(residual - self.offset))
                    && (residual - era.offset).abs() < (residual - self.offset).abs() =>
            {
                era.offset
            }
            _ => self.offset,
        }
    }

    /// Takes in a datagram. If that reveals a step, returns when the datagrams it affects were sent.
    pub(crate) fn observe(&mut self, reading: &Reading) -> Option<Span> {
        let &Reading { header, arrived, order, .. } = reading;
        let stepped_back = self.steps_back(header, arrived, order);
        if order == Order::Late || (header < self.dial.newest && !stepped_back) {
            return None;
        }
        let (pause, ticks) = (arrived - self.dial.newest_arrived, header > self.dial.newest);
        if let Some(settling) = &mut self.settling {
            let is_unseen =
                (pause > STEP && (reading.skips || !self.has_seen_flows)) || settling.is_outage(pause);
            if header != self.dial.newest {
                settling.handle_tick(arrived, is_unseen);
            }
            if self.has_seen_flows {
                settling.handle_pause(pause);
            }
        }
        if pause > STEP {
            self.burst_began = arrived;
        }
        self.dial.advance(header, arrived);
        let stamps =
            reading.stamps.filter(|stamps| !stepped_back && !self.may_be_old(stamps.latest_end, arrived));
        // The first flows can lower a coarse estimate by most of a second, and their burst must be seen whole.
        if stamps.is_some() && !self.has_seen_flows && self.precision() > EXACT {
            self.settling.get_or_insert(Settling::after_a_tick(arrived, self.offset));
        }
        let residual = self.dial.residual(stamps.map(|stamps| stamps.latest_end));

        let stepped = stepped_back || (residual.value < self.offset && self.fall(residual, arrived));
        let delay = self.rounds.delay(self.offset).filter(|_| stepped_back);
        let sent = arrived - delay.unwrap_or(0);
        let step = stepped.then(|| Span::between(sent - pause - self.grain(), arrived));
        if let Some(when) = step {
            let to = delay.map_or(residual, |delay| self.less_delay(residual, delay, reading));
            self.begin_era(
                to,
                Span { to: sent, ..when },
                stepped_back,
                stepped_back && order == Order::Restart,
            );
            self.settling = Some(Settling::new(arrived, self.offset));
        }
        // The datagram that shows a step ahead may itself hold only flows from before it.
        let stamps = stamps.filter(|stamps| !stepped || !self.may_be_old(stamps.latest_end, arrived));
        self.watch_front(stamps, ticks, residual, arrived);
        self.rounds.observe(residual, pause, self.offset);
        let latest =
            if self.dial.whole_seconds { stamps.map(|stamps| stamps.latest_end) } else { Some(header) };
        if let Some(latest) = latest.filter(|latest| latest % SECOND != 0) {
            self.rounds.observe_age(arrived - latest);
        }
        if self.dial.whole_seconds {
            // Flows in no order leave the front behind too, but a delay needs a pause before it.
            let delay =
                stamps.map_or(0, |_| self.front.delay().min((self.rounds.longest_pause() - CREEP).max(0)));
            self.floor.observe(header, arrived, ticks, delay, self.offset);
            self.floor.observe_pause(pause);
        }
        step.or(self.handle_time(arrived)).or_else(|| self.rise(arrived))
    }

    /// Ends any wait whose time has come. Returns the same as [`Self::observe`].
    pub(crate) fn handle_time(&mut self, now: Ms) -> Option<Span> {
        let is_silent = now - self.dial.newest_arrived >= LONGEST_TICK;
        self.unsure_since.take_if(|since| is_silent || now - *since >= LONGEST_WAIT);
        self.settling.take_if(|settling| settling.is_over(&self.dial, now));
        self.end_trial(now)
    }

    /// A delay that is known is no part of a step back. No prompter datagram will soon lower the estimate, so the
    /// flows must say how far into its second this one was written.
    fn less_delay(&self, residual: Residual, delay: Ms, reading: &Reading) -> Residual {
        let into_second = reading.stamps.map_or(0, |stamps| (stamps.latest_end - reading.header).max(0));
        Residual { value: (residual.value - delay - into_second).max(self.offset), ..residual }
    }

    /// Whether a flow may have been stamped before the last step, and so says nothing of the clock now.
    fn may_be_old(&self, end: i64, arrived: Ms) -> bool {
        self.previous.filter(|era| !era.restarted && arrived - era.ended.to < STEP_MEMORY).is_some_and(
            |era| {
                let longest_lag = era.lags.map_or(SECOND, |lags| lags.end.to);
                (arrived - longest_lag - STEP..=era.ended.to + STEP).contains(&(end + era.offset))
            },
        )
    }

    /// A stamp from before a step ahead seems older by that step, which is no habit of its router.
    fn less_step_ahead(&self, stamps: Stamps) -> Stamps {
        let Some(era) = self.previous.filter(|era| !era.was_set_back) else { return stamps };
        let step = era.offset - self.offset;
        let [from, to] = [stamps.oldest.from, stamps.oldest.to].map(|stamp| {
            if stamp + self.offset < era.ended.from { (stamp + step).min(stamps.latest_end) } else { stamp }
        });
        Stamps { oldest: Span { from, to }, ..stamps }
    }

    /// Follows a residual below the offset, unless it shows a step ahead. Returns whether it does.
    fn fall(&mut self, residual: Residual, arrived: Ms) -> bool {
        let fall = self.offset - residual.value;
        if let Some(settling) = self.settling.as_mut().filter(|_| fall <= LONGEST_REORDERING) {
            settling.handle_fall(residual.value, arrived);
        } else if fall > STEP.max(CREEP + self.slack) && self.dial.runs {
            return true;
        }
        (self.offset, self.slack) = (residual.value, residual.slack);
        false
    }

    fn rise(&mut self, now: Ms) -> Option<Span> {
        match self.rounds.handle_time(now, &self.dial, self.offset)? {
            Rise::Drift(to) => {
                (self.offset, self.slack) = (to.value, to.slack);
                None
            }
            Rise::Step { to, when } => {
                self.begin_era(to, when, true, false);
                Some(when)
            }
        }
    }

    /// Holds records while the front is out of place, and lets the next tick say whether the clock stepped.
    fn watch_front(&mut self, stamps: Option<Stamps>, ticks: bool, residual: Residual, arrived: Ms) {
        if let Some(stamps) = stamps {
            self.has_seen_flows = true;
            self.front.observe(self.less_step_ahead(stamps), arrived);
            self.overlap.observe(stamps, arrived, self.offset);
        }
        self.unsure_since = self.front.is_out_of_place().then(|| self.unsure_since.unwrap_or(arrived));
        // A step ahead just before a tick hardly moves that tick. The next one shows it.
        let too_soon = self.front.is_in_the_future(self.offset)
            && self.unsure_since.is_some_and(|since| arrived - since < SECOND);
        if ticks && self.rounds.is_delayed() {
            return self.acquit();
        }
        if ticks && !too_soon && self.trial.is_none() {
            // Flows in no order can leave the front behind by chance, but hardly for a second on end.
            let latest = self.unsure_since.unwrap_or(arrived) + LONGEST_WAIT;
            let until = (arrived + LONGEST_TICK).min(latest).max(arrived + CALM);
            let depth = (self.precision() - EXACT).max(0);
            self.trial = Some(Trial { at: arrived, until, low: residual, depth });
        }
        let Some(trial) = &mut self.trial else { return };
        trial.low = trial.low.lower(residual);
        if !self.front.is_behind() || trial.low.value - self.offset + trial.depth <= EXACT {
            self.acquit();
        }
    }

    fn acquit(&mut self) {
        self.front.vouch();
        (self.trial, self.unsure_since) = (None, None);
    }

    /// Decides whether the clock was set back, once the datagrams after a tick have had time to come.
    fn end_trial(&mut self, now: Ms) -> Option<Span> {
        // In the middle of a burst, the front is behind by the flows that are still to come.
        let trial = self.trial.filter(|_| now - self.burst_began > BURST)?;
        let step = trial.low.value - self.offset;
        let is_late = step - trial.low.slack > CREEP;
        let is_plain = is_late || self.front.is_plainly_behind();
        if now < if is_plain { trial.at + CALM } else { trial.until } {
            return None;
        }
        let was_held_up = self.rounds.explains(step);
        // A longer step would have turned the header back.
        let may_be_hidden = step <= SECOND;
        let is_step = if self.front.is_new() {
            // Just after another step, the tick is the only witness.
            self.previous.is_some() && is_late && may_be_hidden && !was_held_up
        } else {
            (may_be_hidden || !was_held_up)
                && self.front.shows_step_back(
                    step + trial.depth,
                    is_late,
                    was_held_up,
                    self.overlap.longest_step(),
                )
        };
        if !is_step {
            self.acquit();
            return None;
        }
        // A backlog of traffic that has risen leaves a surplus too. The tick that fell in its silence says nothing.
        if was_held_up && !is_late && now < trial.until {
            return None;
        }
        let when =
            self.front.stopped(self.offset, if trial.low.slack <= STEP { trial.at - step } else { trial.at });
        self.begin_era(trial.low, when, true, false);
        Some(Span { to: now, ..when })
    }

    fn begin_era(&mut self, to: Residual, when: Span, was_set_back: bool, restarted: bool) {
        let sure = self.front.sure_until(self.offset);
        let from = sure.map_or(when.from, |sure| sure.clamp(when.from, when.to));
        let from = self.previous.map_or(from, |era| from.max(era.ended.from));
        let lags = self.front.lags(self.offset).or(self.previous.and_then(|era| era.lags));
        self.previous = Some(Era {
            offset: self.offset,
            ended: Span { from, to: when.to.max(from) },
            lags,
            restarted,
            was_set_back,
        });
        self.overlap.forget_front(self.dial.newest_arrived, to.value - self.offset);
        (self.offset, self.slack) = (to.value, to.slack);
        (self.rounds, self.front, self.floor) = (Rounds::new(when.to), Front::new(), Floor::new());
        (self.unsure_since, self.trial) = (None, None);
    }
}

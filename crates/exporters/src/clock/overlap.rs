//! Says up to when a clock's stamps may have been used twice, whether or not a step is ever proved.
//!
//! Deciding that a whole-second clock was set back takes a tick and a calm stream, and can fail. Safety need not wait
//! for it. No delay or stall makes flows end further behind those that left before them, so flows that *recede*
//! further than is usual for their cache are reason enough for doubt. What then lands in time that is already filled
//! is counted, but is no evidence of a flood. Later time is judged as ever.

use super::Stamps;
use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND};

/// Flows may recede by this much, and an eighth, more than usual. A smaller step cannot lift 0.9 times a limit over it.
const LEEWAY: Ms = 60;
/// What is usual is known once the front has moved this far, and is kept for `MEMORY`.
const ACQUAINTED: Ms = 3 * SECOND;
const MEMORY: Ms = 10 * SECOND;
/// A step's flows go on receding until the front has moved on by this much.
const EPISODE: Ms = 300;
/// Flows that recede more than twice in this time have a new habit, which must not hide a lasting flood.
const RECURRENCE: Ms = 6 * SECOND;
const RISE_RATIO: Ms = 50;

pub(super) struct Overlap {
    /// The latest flow end so far.
    front: i64,
    usual: RecentMax,
    /// The same over the last episode or two, by the front's own time.
    lately: RecentMax,
    /// The same over the last few seconds, usual or not.
    deepest: RecentMax,
    /// The least distance of the front from the time of arrival, which rises by a part in `RISE_RATIO` of the time.
    promptest: Option<Ms>,
    flows_since: Ms,
    flows_at: Ms,
    /// When flows last receded and where the front was, and when they did before that.
    receded: (Ms, i64),
    receded_before: Ms,
    through: Option<i64>,
}

impl Overlap {
    pub(super) fn new(now: Ms) -> Self {
        Self {
            front: LONG_AGO,
            usual: RecentMax::new(MEMORY, now),
            lately: RecentMax::new(EPISODE, LONG_AGO),
            deepest: RecentMax::new(ACQUAINTED, now),
            promptest: None,
            flows_since: now,
            flows_at: LONG_AGO,
            receded: (LONG_AGO, LONG_AGO),
            receded_before: LONG_AGO,
            through: None,
        }
    }

    pub(super) fn through(&self) -> Option<i64> {
        self.through
    }

    /// No recent step back was longer than this, since its first flows would have receded by as much.
    pub(super) fn longest_step(&self) -> Ms {
        self.deepest.get() + LEEWAY
    }

    /// The clock has stepped, so its stamps cannot be compared with earlier ones. A step far back has its own doubt.
    pub(super) fn forget_front(&mut self, now: Ms, back: Ms) {
        self.through.take_if(|_| back > SECOND);
        self.promptest = self.promptest.filter(|_| back.abs() <= SECOND).map(|least| least + back.max(0));
        (self.front, self.receded) = (LONG_AGO, (now, LONG_AGO));
    }

    pub(super) fn observe(&mut self, stamps: Stamps, arrived: Ms, offset: Ms) {
        if arrived - self.flows_at > MEMORY {
            self.flows_since = stamps.latest_end + offset;
        }
        // A backlog leaves a cache in better order than usual, which would hide a step.
        let is_backlog =
            self.promptest.is_some_and(|least| self.flows_at - self.front - least > self.usual.get());
        let usual = if is_backlog { self.lately.get().min(self.usual.get()) } else { self.usual.get() };
        let risen = (arrived - self.flows_at).min(SECOND) / RISE_RATIO;
        self.flows_at = arrived;
        let depth = stamps.disorder.max(self.front - stamps.oldest.to);
        self.front = self.front.max(stamps.latest_end);
        self.promptest =
            Some(self.promptest.map_or(Ms::MAX, |least| least + risen).min(arrived - self.front));
        self.deepest.observe(depth, arrived);
        self.lately.observe(depth, self.front + offset);
        let (receded_at, front_then) = self.receded;
        if depth <= usual + usual / 8 + LEEWAY {
            // The flows of a step that recede a little less would raise it by degrees.
            if arrived - receded_at > ACQUAINTED {
                self.usual.observe(depth, arrived);
            }
        } else if self.front - front_then > EPISODE {
            if self.front + offset - self.flows_since < ACQUAINTED
                || arrived - self.receded_before < RECURRENCE
            {
                return self.usual.observe(depth, arrived);
            }
            (self.receded, self.receded_before) = ((arrived, self.front), receded_at);
            self.through = Some(self.front + LEEWAY);
        }
    }
}

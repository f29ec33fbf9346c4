//! Backlogs that an sFlow agent's export hides.
//!
//! A starved agent's whole export is also that of its *twin*, which is silent at the same times and has no other fault.
//! The twin's traffic passed just before it was sent, so it has nothing left once a silence has ended. A block that the
//! twin is owed is the only answer to those bytes. What it is owed follows from the promises, and not from the tracker.

use std::ops::Range;

use floodwall_model::Slack;

use crate::detector::Evidence;
use crate::mix::{END, STEADY};
use crate::world::{FEW, FIRST_FAULT, Truth};

/// sFlow lets an agent that saves its samples up hold them for so long.
const HOLD: i64 = 1_000;

pub(crate) struct Twin {
    truth: Vec<Truth>,
    turns: Vec<i64>,
    /// When it sent anything, counters included.
    sends: Vec<i64>,
    timer: i64,
    /// The gaps between turns that are longer than a steady agent's.
    silences: Vec<Range<i64>>,
}

impl Twin {
    pub(crate) fn new(mut truth: Vec<Truth>, sends: Vec<i64>, timer: i64) -> Self {
        truth.retain(|it| it.sent < END);
        let mut turns: Vec<_> = truth.iter().map(|it| it.sent).collect();
        turns.dedup();
        let mut twin = Self { truth, turns, sends, timer, silences: Vec::new() };
        let is_silence = |gap: &Range<i64>| {
            let length = gap.end - gap.start;
            length > STEADY + if timer <= STEADY { timer } else { HOLD }
                && gap.end > FIRST_FAULT
                && twin.pace(gap.start - 2_000..gap.start) * length as f64 > FEW
        };
        twin.silences = twin.turns.windows(2).map(|pair| pair[0]..pair[1]).filter(is_silence).collect();
        twin
    }

    /// It is steady as soon as it sends again. But a disturbance may add its own length to a block.
    fn doubted(&self, silence: &Range<i64>) -> Range<i64> {
        silence.start..silence.end + (silence.end - silence.start - self.timer)
    }

    fn turn_before(&self, at: i64) -> i64 {
        self.turns[self.turns.partition_point(|sent| *sent < at).max(1) - 1]
    }

    /// The victim's samples, of which each that was sent in doubt may be as old as all of that. A flood that even these
    /// prove is owed its block.
    pub(crate) fn evidence(&self) -> Vec<Evidence> {
        let read = |it: &Truth| {
            let earlier =
                |since, gap: &Range<i64>| if self.doubted(gap).contains(&since) { gap.start } else { since };
            let since = self.silences.iter().rfold(self.turn_before(it.sent), earlier);
            let slack = Slack { early_ms: (it.sent - since - 25).max(0) as u16, ..Slack::NONE };
            Evidence { slack, ..Evidence::exact(it.sent, it.sent, it.arrived, 1) }
        };
        self.truth.iter().filter(|it| it.is_victims).map(read).collect()
    }

    /// Those of the turns that followed two seconds of nothing but counters. The twin was never silent then, and only idle.
    pub(crate) fn evidence_after_counters(&self) -> Vec<Evidence> {
        let follows_counters = |it: &&Truth| {
            let since = self.turn_before(it.sent);
            let between = |pair: &&[i64]| since <= pair[0] && pair[1] <= it.sent;
            it.sent - since > 2 * HOLD + STEADY
                && self.sends.windows(2).filter(between).all(|pair| pair[1] - pair[0] <= HOLD + STEADY)
        };
        let slack = Slack { early_ms: HOLD as u16 - 25, ..Slack::NONE };
        let read = |it: &Truth| Evidence { slack, ..Evidence::exact(it.sent, it.sent, it.arrived, 1) };
        self.truth.iter().filter(|it| it.is_victims).filter(follows_counters).map(read).collect()
    }

    /// The samples a millisecond of the turns in some time.
    fn pace(&self, time: Range<i64>) -> f64 {
        let [from, to] = [time.start, time.end].map(|at| self.turn_before(at + 1));
        let before = |at| self.truth.partition_point(|it| it.sent <= at);
        (before(to) - before(from)) as f64 / (to - from).max(1) as f64
    }
}
